//! A user who mends a job, by giving one `map` another factor, or by leading a channel through other stages.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_network::changes::{Positions, SettingChange};
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::{self, PieceEntry, Snapshot};
use kahn_protocol::ledger::{Checkpoint, Consumed, Extent, Job, JobChange, JobState, Submission};
use kahn_protocol::mend::{self, Carried, Difference, Packer, Unaligned, Version};

use super::World;
use crate::calm::Reach;
use crate::kinds::{OUTAGES, REGISTRY};
use crate::scenario::Workload;

fn has_late_initial(workload: &Workload) -> bool {
    workload.detour.is_some_and(|detour| detour.has_late_initial)
}

/// How that user goes about it.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(dead_code, reason = "only drills have the other habits")]
pub enum Habit {
    Pauses,
    /// The job is cancelled, where another would have it stand still.
    Cancels,
    /// As in `renumbering`.
    Renumbers,
}

#[derive(Clone, Copy)]
pub(super) enum Wish<'a> {
    Factor(ProcessId),
    Network(&'a Workload),
}

impl<'a> World<'a> {
    pub(super) fn ask_to_mend(&mut self, job: usize) {
        let (first, random) = (&self.scenario.workloads[job], &mut self.random);
        let maps = (0..).zip(&first.graph.processes).filter(|(_, process)| process.kind == "map");
        let wishes = match random.choice(Vec::from_iter(maps.map(|(id, _)| id))).filter(|_| random.bool()) {
            Some(process) => vec![Wish::Factor(process)],
            None => {
                let detours = first.detours.get_or_init(|| crate::detours::draw(first, random));
                (0..4).map(|_| Wish::Network(&detours[random.usize(..detours.len())])).collect()
            }
        };
        self.mends.entry(job).or_insert(wishes);
        self.go_on_mending();
    }

    /// Tries each job's checkpoint as it is, and otherwise asks for one that will do.
    pub(super) fn go_on_mending(&mut self) {
        for index in 0..self.checkers.len() {
            if self.habit == Habit::Cancels && self.checkers[index].job().state == JobState::Cancelled {
                self.resubmit(index);
                self.mishaps.calm.disturb(Reach::Log, self.now);
            }
        }
        for (index, mut wishes) in std::mem::take(&mut self.mends) {
            let job = self.checkers[index].job().clone();
            if job.state.is_final() || self.checkers[index].checkpoint_lost_until > 0 {
                self.end_pause(index, &job);
                continue;
            }
            // After one mend, the job often gets further before the next.
            let is_resting = job.mends > 0 && job.pause.is_none() && self.random.bool();
            if !is_resting {
                wishes.pop_if(|&mut wish| !self.try_to_mend(index, &job, wish));
            }
            if !wishes.is_empty() {
                self.mends.insert(index, wishes);
            }
        }
    }

    fn read(&self, extent: &Extent) -> Bytes {
        self.storage.objects[&extent.object].slice(extent.range.start as usize..extent.range.end as usize)
    }

    /// The submission of the job's next mend, and the object that holds its graph.
    pub(super) fn next_submission(job: &Job, graph: &Graph) -> (Submission, (String, Bytes)) {
        let mut submission = job.submission.clone();
        submission.folder += &format!("/mends/{}", job.mends);
        let object = submission.attach_graph(graph);
        submission.folder.clone_from(&job.submission.folder);
        (submission, object)
    }

    pub(super) fn read_checkpoint(&self, job: &Job) -> (Vec<PieceEntry>, BTreeMap<ProcessId, Snapshot>) {
        let mut entries = vec![];
        for manifest in job.checkpoint.iter().flat_map(|last| &last.manifests) {
            let (mut own, _) = checkpoint::decode_manifest(&self.read(manifest)).expect("it can be read");
            checkpoint::locate(&mut own, manifest);
            entries.extend(own);
        }
        let parts = entries.iter().filter(|entry| entry.tokens.is_none());
        let snapshots: BTreeMap<_, _> =
            mend::snapshots(parts.map(|entry| (entry.process, self.read(&entry.extent))))
                .expect("they can be read");
        (entries, snapshots)
    }

    pub(super) fn store_checkpoint(&mut self, job: &Job, carried: Vec<Carried>) -> Option<Checkpoint> {
        job.checkpoint.as_ref().map(|last| {
            let mut packer = Packer::new(&job.submission.folder, last, job.mends.into());
            for carried in carried {
                match carried {
                    Carried::Kept(entry) => packer.entries.push(entry),
                    Carried::New(process, tokens, piece) => {
                        self.storage.objects.extend(packer.add(process, tokens, &piece))
                    }
                    Carried::Moved(entry) => {
                        let object =
                            packer.add_moved(&entry, &self.read(&entry.extent)).expect("they are tokens");
                        self.storage.objects.extend(object)
                    }
                }
            }
            let (object, checkpoint) = packer.finish(last);
            self.storage.objects.extend([object]);
            checkpoint
        })
    }

    /// Returns whether to try again.
    fn try_to_mend(&mut self, index: usize, job: &Job, wish: Wish<'a>) -> bool {
        let stored = job.submission.graph.as_ref().expect("it was stored");
        let old: Graph = kahn_protocol::graph::decode(&self.read(&stored.extent)).expect("it can be read");
        let (mut new, factor) = (old.clone(), self.random.u64(2..1000));
        let workload = match wish {
            Wish::Factor(process) => {
                new.processes[process as usize].params.insert("mul".into(), factor.into());
                self.checkers[index].workload
            }
            Wish::Network(workload) if job.checkpoint.is_none() && has_late_initial(workload) => {
                self.end_pause(index, job);
                return false;
            }
            Wish::Network(workload) => {
                new = workload.graph.clone();
                let maps = new.processes.iter_mut().zip(&old.processes).filter(|(new, _)| new.kind == "map");
                maps.for_each(|(new, old)| new.params.clone_from(&old.params));
                workload
            }
        };
        let (submission, graph) = Self::next_submission(job, &new);
        let versions = [
            Version { graph: &old, submission: &job.submission },
            Version { graph: &new, submission: &submission },
        ];
        let Ok(difference) = Difference::new(job, versions, &[], &REGISTRY) else {
            self.end_pause(index, job);
            return false;
        };
        let (entries, snapshots) = self.read_checkpoint(job);
        let is_ready = job.pause.as_ref().is_some_and(|pause| pause.is_ready);
        let carried = match difference.carry(job, &entries, &snapshots) {
            Ok(carried) => carried,
            Err(why) if is_ready && why.is::<Unaligned>() && is_behind_and_down(job, &old, &snapshots) => {
                self.tally.add("mends refused for a sink that is down", 1);
                self.end_pause(index, job);
                return false;
            }
            Err(why)
                if why.downcast_ref::<Unaligned>().is_some_and(|it| !(is_ready && it.outlasts_a_stand())) =>
            {
                assert!(!is_ready, "it stands still, but {why:#}");
                if job.pause.is_none() && !job.state.has_stopped() {
                    // The leader may give a pause up, and so does the user in the end.
                    if self.random.u32(..8) == 0 {
                        return false;
                    }
                    if self.habit == Habit::Cancels {
                        self.change_job(index, JobChange::Cancel);
                        self.change_job(index, JobChange::ResumeToPause(difference.affected(), None));
                    } else {
                        self.change_job(index, JobChange::AskToPause(difference.affected()));
                    }
                }
                self.mishaps.calm.disturb(Reach::Log, self.now);
                return true;
            }
            Err(_) => {
                self.tally.add("mends refused", 1);
                self.end_pause(index, job);
                return false;
            }
        };
        let mut change = None;
        if let Wish::Factor(process) = wish {
            let position = snapshots.get(&process).map_or(0, |snapshot| snapshot.inputs[0].position);
            // To the reference, it is as if a setting had changed where the process was saved.
            let (at, values) =
                (Some(Positions::All(position)), [("mul".into(), factor.into())].into_iter().collect());
            change = Some(SettingChange::new(old.process(process).name.clone(), values, at));
        } else if job.checkpoint.is_some() {
            let name = match new.processes.len().cmp(&old.processes.len()) {
                Ordering::Greater => "mends that add a stage",
                Ordering::Less => "mends that remove a stage",
                Ordering::Equal => "mends that rename or reorder stages",
            };
            self.tally.add(name, (new.channels != old.channels || new.processes != old.processes).into());
            self.tally.add("mends that move initial tokens", has_late_initial(workload).into());
            let is_handed_on = |entry: &PieceEntry| {
                entry.tokens.as_ref().is_some_and(|span| {
                    old.channel(span.channel).reader
                        != new.channels.get(span.channel as usize).map_or(0, |it| it.reader)
                })
            };
            self.tally.add("mends that hand on a backlog", entries.iter().any(is_handed_on).into());
        }
        self.storage.objects.extend([graph]);
        let roundabout = match self.habit {
            Habit::Renumbers => self.mend_by_way_of_other_ids(index, job, versions),
            _ => None,
        };
        let mend = roundabout.unwrap_or_else(|| difference.record(job, self.store_checkpoint(job, carried)));
        self.checkers[index].note_mend(workload, change, mend.checkpoint.as_ref(), &self.storage.objects);
        self.tally.add(if job.pause.is_some() { "mends after a pause" } else { "mends without a pause" }, 1);
        let was_stopped = job.pause.as_ref().is_some_and(|pause| pause.stopped.is_some());
        self.tally.add("mends of a cancelled job", was_stopped.into());
        self.change_job(index, JobChange::Mend(mend.into()));
        self.mishaps.calm.disturb(Reach::Log, self.now);
        false
    }

    fn end_pause(&mut self, index: usize, job: &Job) {
        if job.pause.is_some() {
            self.change_job(index, JobChange::EndPause);
        }
    }
}

/// Whether a user's sink may have done more than its snapshot has, and an outage has kept it from repeating that.
fn is_behind_and_down(job: &Job, graph: &Graph, snapshots: &BTreeMap<ProcessId, Snapshot>) -> bool {
    let is_behind = |(&id, snapshot): (&ProcessId, &Snapshot)| {
        let has_read_more = |consumed: &Consumed| consumed.positions[0] > snapshot.inputs[0].position;
        graph.process(id).kind == "outside"
            && (job.sink(id).position != snapshot.written
                || job.sink(id).consumed.as_ref().is_some_and(has_read_more))
    };
    OUTAGES.with_borrow(|outages| outages.has_failed) && snapshots.iter().any(is_behind)
}
