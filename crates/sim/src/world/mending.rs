//! A user who mends a job, by giving one `map` another factor.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_network::changes::{Positions, SettingChange};
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::{self, PieceEntry};
use kahn_protocol::ledger::{Extent, Job, JobChange};
use kahn_protocol::mend::{self, Carried, Difference, Packer, Unaligned, Version};

use super::World;
use crate::kinds::REGISTRY;

impl World<'_> {
    pub(super) fn ask_to_mend(&mut self, job: usize) {
        let graph = &self.scenario.workloads[job].graph;
        let maps = (0..).zip(&graph.processes).filter(|(_, process)| process.kind == "map");
        if let Some(process) = self.random.choice(Vec::from_iter(maps.map(|(id, _)| id))) {
            self.mends.entry(job).or_insert(process);
            self.go_on_mending();
        }
    }

    /// Tries each job's checkpoint as it is, and otherwise asks for one that will do.
    pub(super) fn go_on_mending(&mut self) {
        for (index, process) in std::mem::take(&mut self.mends) {
            let job = self.checkers[index].job().clone();
            if job.state.is_final() || self.checkers[index].checkpoint_lost_until > 0 {
                self.end_pause(index, &job);
                continue;
            }
            if !self.try_to_mend(index, &job, process) {
                continue;
            }
            self.mends.insert(index, process);
        }
    }

    fn read(&self, extent: &Extent) -> Bytes {
        self.storage.objects[&extent.object].slice(extent.range.start as usize..extent.range.end as usize)
    }

    /// Returns whether to try again.
    fn try_to_mend(&mut self, index: usize, job: &Job, process: ProcessId) -> bool {
        let stored = job.submission.graph.as_ref().expect("it was stored");
        let old: Graph = kahn_protocol::graph::decode(&self.read(&stored.extent)).expect("it can be read");
        let (mut new, factor) = (old.clone(), self.random.u64(2..1000));
        new.processes[process as usize].params.insert("mul".into(), factor.into());
        let mut submission = job.submission.clone();
        submission.folder += &format!("/mends/{}", job.mends);
        let graph = submission.attach_graph(&new);
        submission.folder.clone_from(&job.submission.folder);
        let versions = [
            Version { graph: &old, submission: &job.submission },
            Version { graph: &new, submission: &submission },
        ];
        let Ok(difference) = Difference::new(job, versions, &[], &REGISTRY) else {
            self.end_pause(index, job);
            return false;
        };
        let mut entries = vec![];
        for manifest in job.checkpoint.iter().flat_map(|last| &last.manifests) {
            let (mut own, _) =
                checkpoint::decode::<Vec<PieceEntry>>(&self.read(manifest)).expect("it can be read");
            checkpoint::locate(&mut own, manifest);
            entries.extend(own);
        }
        let parts = entries.iter().filter(|entry| entry.tokens.is_none());
        let snapshots: BTreeMap<_, _> =
            mend::snapshots(parts.map(|entry| (entry.process, self.read(&entry.extent))))
                .expect("they can be read");
        let carried = match difference.carry(job, &entries, &snapshots) {
            Ok(carried) => carried,
            Err(why) if why.is::<Unaligned>() => {
                assert!(
                    !job.pause.as_ref().is_some_and(|pause| pause.is_ready),
                    "it stands still, but {why:#}"
                );
                if job.pause.is_none() && !job.state.has_stopped() {
                    // The leader may give a pause up, and so does the user in the end.
                    if self.random.u32(..8) == 0 {
                        return false;
                    }
                    self.change_job(index, JobChange::AskToPause(difference.affected()));
                }
                self.mishaps.disturb(self.now);
                return true;
            }
            Err(_) => {
                self.end_pause(index, job);
                return false;
            }
        };
        // An ended sink keeps what it saved, which the reference cannot express if that came from later firings.
        let position = snapshots.get(&process).map_or(0, |snapshot| snapshot.inputs[0].position);
        let has_ended = snapshots.values().any(|snapshot| snapshot.ending.is_some());
        if has_ended && job.settings_reached.get(&process).is_some_and(|&reached| reached > position + 1) {
            self.end_pause(index, job);
            return false;
        }
        self.storage.objects.extend([graph]);
        let checkpoint = job.checkpoint.as_ref().map(|last| {
            let mut packer = Packer::new(&job.submission.folder, last, job.mends.into());
            for carried in carried {
                match carried {
                    Carried::Kept(entry) => packer.entries.push(entry),
                    Carried::New(process, tokens, piece) => {
                        self.storage.objects.extend(packer.add(process, tokens, &piece))
                    }
                    Carried::Moved(_) => unreachable!("the channels are the same"),
                }
            }
            let (object, checkpoint) = packer.finish(last);
            self.storage.objects.extend([object]);
            checkpoint
        });
        // To the reference, it is as if a setting had changed where the process was saved.
        let at = Some(Positions::All(position));
        let values = [("mul".into(), factor.into())].into_iter().collect();
        let change = SettingChange { processes: old.process(process).name.clone(), values, at };
        self.checkers[index].note_mend(change, checkpoint.as_ref(), &self.storage.objects);
        self.tally.add(if job.pause.is_some() { "mends after a pause" } else { "mends without a pause" }, 1);
        self.change_job(index, JobChange::Mend(difference.record(job, checkpoint).into()));
        self.mishaps.disturb(self.now);
        false
    }

    fn end_pause(&mut self, index: usize, job: &Job) {
        if job.pause.is_some() {
            self.change_job(index, JobChange::EndPause);
        }
    }
}
