//! What is in the log and the store: right when it is committed, and never lost or changed after.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Batch, Ending};
use kahn_protocol::checkpoint::{self, Piece, PieceEntry, PortSnapshot, Snapshot};
use kahn_protocol::ledger::{
    self, Change, Chapter, Checkpoint, EventKind, Extent, JobChange, JobState, Reason, Record, RunChange,
    SavedObject,
};
use kahn_protocol::time::{SECOND, Time};

use super::Checker;
use super::picture::from_least;
use super::restores::checksum;
use super::tokens::covered_from;
use crate::Tally;
use crate::detours::without_stages;
use crate::kinds::MISHAP;

type Objects = BTreeMap<String, Bytes>;

fn read(objects: &Objects, extent: &Extent) -> Bytes {
    let object =
        objects.get(&extent.object).unwrap_or_else(|| panic!("the object {} is missing", extent.object));
    let bytes = object.slice(extent.range.start as usize..extent.range.end as usize);
    extent.verify(&bytes).expect("the store holds what the log names");
    bytes
}

fn read_manifest(objects: &Objects, extent: &Extent) -> Vec<PieceEntry> {
    let (mut entries, _) = checkpoint::decode_manifest(&read(objects, extent)).expect("it can be read");
    checkpoint::locate(&mut entries, extent);
    entries
}

impl Checker<'_> {
    /// Takes in the next record of the log. Returns whether it commits a checkpoint.
    pub fn read_record(&mut self, now: Time, record: &[u8], objects: &Objects) -> bool {
        let Record { author, time, changes } = ledger::decode(record).expect("a record can be read");
        let is_from_leader = self.ledger.leader.is_some_and(|leader| leader.id == author);
        let is_claim = matches!(changes[..], [Change::Lead(_)]);
        assert!(author == 0 || is_from_leader || is_claim, "a deposed leader has appended");

        let mut has_checkpoint = false;
        for change in changes {
            let mut before_stale = None;
            match &change {
                Change::Job(name, _) if *name != self.workload.network.name => continue,
                Change::Job(_, JobChange::Begin(run)) => {
                    self.begun.push(*run);
                    self.floors.note_sources((*run, 0), self.job().floors.clone());
                    self.graphs.insert(*run, &self.workload.graph);
                }
                Change::Job(_, JobChange::InRun(run, change))
                    if *run == self.job().run && !self.job().state.has_stopped() =>
                {
                    self.check_change(now, change, objects);
                    has_checkpoint |= matches!(change, RunChange::Checkpoint(_));
                }
                Change::Job(_, JobChange::InRun(..)) => before_stale = Some(ledger::encode(self.job())),
                _ => {}
            }
            let is_archiving = matches!(change, Change::Job(_, JobChange::Archive(..)));
            let whole = is_archiving.then(|| ledger::encode(&self.job().to_archive()));
            self.ledger.apply(&Record { author, time, changes: vec![change] });
            if let Some(job) =
                self.ledger.jobs.get_mut(&self.workload.network.name).filter(|job| job.lacks_archive())
            {
                let stored = read(objects, job.archive.as_ref().expect("it has one"));
                assert!(whole.as_ref() == Some(&stored), "the archive is not what the log had");
                job.fill_from(ledger::decode(&stored).expect("an archive can be read"));
                self.tally.add("jobs archived", 1);
            }
            assert!(
                before_stale.is_none_or(|before| before == ledger::encode(self.job())),
                "a run that was over has changed its job"
            );
        }
        has_checkpoint
    }

    fn check_change(&mut self, now: Time, change: &RunChange, objects: &Objects) {
        if matches!(change, RunChange::Checkpoint(_) | RunChange::Stop { .. }) {
            let gap = now - std::mem::replace(&mut self.checkpointed_at, now);
            self.tally.add("gaps of 10 s between checkpoints", (gap >= 10 * SECOND).into());
        }
        match change {
            RunChange::Save(output) => {
                self.note_saves(now, output);
                self.check_output(output, objects);
                let job = &self.ledger.jobs[&self.workload.network.name];
                self.freeing.check(job, output, objects[&output.object].len() as u64)
            }
            RunChange::EndSink { sink, at, ending } => {
                let name = &self.workload.graph.process(*sink).name;
                let right =
                    (self.right.outputs[*sink as usize].len() as u64, self.right.meaning.sinks[name].ending);
                assert_eq!((at.bytes, Some(*ending)), right, "{name} ends wrongly");
            }
            // Once every sink has ended nothing is restored, and the objects may be gone already.
            RunChange::Checkpoint(_) if self.has_ended() => {}
            RunChange::Light(_) => panic!("only old logs have this record"),
            RunChange::DropFloors(_) | RunChange::DropEarlierLives(_) => {}
            RunChange::Checkpoint(checkpoint) => {
                let last = self.job().checkpoint.as_ref().filter(|last| last.run == checkpoint.run);
                let skipped = checkpoint.number.saturating_sub(last.map_or(0, |last| last.number) + 1);
                let is_shared = checkpoint.manifests.len() > self.job().workers.len();
                self.tally.add("checkpoints given up", skipped);
                self.tally.add("checkpoints of several lives of a seat", is_shared.into());
                self.check_checkpoint(checkpoint, objects, false)
            }
            RunChange::Event(event) => match &event.kind {
                EventKind::Deadlock { cycle, .. } => {
                    self.reported.insert(from_least(without_stages(cycle.clone())));
                }
                EventKind::Stall { chain, .. } => {
                    self.tally.add("stalls reported", 1);
                    self.stalls.extend(chain.first().map(|sink| (sink.clone(), now)));
                }
                EventKind::Move { cause, .. } if cause.reason == Reason::Backlog => {
                    self.tally.add("moves to spread a backlog", 1)
                }
                EventKind::Move { cause, .. } if cause.reason == Reason::UnevenLoad => {
                    self.tally.add("moves to even the load", 1)
                }
                EventKind::Move { cause, .. } if cause.reason == Reason::CopyDropped => {
                    self.tally.add("copies dropped", 1)
                }
                EventKind::Move { .. } => self.tally.add("moves for workers that come or go", 1),
                EventKind::Recovery { .. } => self.tally.add("recoveries", 1),
                _ => {}
            },
            RunChange::Stop { state: JobState::OutOfMemory, .. } => self.judge_out_of_memory(self.job().run),
            RunChange::Stop { state: JobState::Failed, cause: Some(cause), .. } if cause.contains(MISHAP) => {
                self.tally.add("jobs failed by a panic", 1)
            }
            RunChange::Stop { state, cause, .. } => {
                assert!(state.is_final(), "the job is {state:?}: {cause:?}")
            }
            RunChange::Running { .. } => {
                let (job, is_new) = (self.job(), self.job().started_run != self.job().run);
                let (is_restored, is_adopted) =
                    (is_new && job.checkpoint.is_some(), !is_new && job.state == JobState::Running);
                self.tally.add("restores", is_restored.into());
                self.tally.add("runs adopted", is_adopted.into());
                if is_new && !self.has_ended() {
                    self.check_restored();
                }
            }
            RunChange::EndSourcesAt(positions) => {
                assert!(self.job().stop_positions().is_none(), "the stop's positions are chosen twice");
                self.change_course_in_run(
                    Some(positions.clone()),
                    self.job().settings.clone(),
                    "stops that cut output short",
                );
            }
            RunChange::SettingAt(number, at) => {
                let mut settings = self.job().settings.clone();
                settings[*number].at.get_or_insert(at.clone());
                self.change_course_in_run(
                    self.job().stop_positions().cloned(),
                    settings,
                    "settings that changed output",
                );
            }
            RunChange::Looping(_) => self.tally.add("loops that go on after a stop", 1),
            RunChange::Unread(channel) => {
                self.tally.add("stops that wait for unused input", channel.is_some().into())
            }
            RunChange::Swept(_) => self.tally.add("runs swept", 1),
            RunChange::DropCheckpoint => {
                assert!(self.checkpoint_lost_until > 0, "a checkpoint that can be read is dropped");
                self.needed.clear();
                self.tally.add("replays for a lost checkpoint", 1);
            }
            RunChange::Hold(cause) if matches!(cause.reason, Reason::TooFewWorkers(1..)) => {
                self.tally.add("waits for workers", 1)
            }
            RunChange::Hold(cause) if let Reason::Deaths(runs) = cause.reason => {
                assert!(
                    self.scenario.traps.len() + self.restarts >= runs as usize,
                    "a job is blamed for more faults than it had: {cause}"
                );
                self.tally.add("waits after five deaths", (runs == 5).into())
            }
            RunChange::Life(seat, host) => self.note_life(*seat, *host, None),
            RunChange::Takeover(seat, host, copy) => self.note_life(*seat, *host, Some(*copy)),
            RunChange::Copy(_) => self.tally.add("copies", 1),
            RunChange::Unsurveyed => self.note_unsurveyed(now),
            RunChange::Hold(_)
            | RunChange::Dropped(_)
            | RunChange::Standing
            | RunChange::Reached(_)
            | RunChange::Taken(_)
            | RunChange::DurableAtEnd(_)
            | RunChange::SettingsReached(_)
            | RunChange::SettingCountsAll(_)
            | RunChange::Consumed(_)
            | RunChange::WritesOutside(_)
            | RunChange::Aged(_)
            | RunChange::Paced
            | RunChange::Stalled(_)
            | RunChange::Heard(..)
            | RunChange::FormerKeeper(..)
            | RunChange::WorkerDied => {}
        }
    }

    fn check_output(&self, output: &SavedObject, objects: &Objects) {
        let object = objects.get(&output.object).expect("saved output is in the store");
        for (place, (segment, range)) in output.ranges().enumerate() {
            let right = self.right.outputs[segment.sink as usize]
                .get(segment.from.bytes as usize..segment.to.bytes as usize);
            let saved = &object[range.start as usize..range.end as usize];
            assert!(output.copies.get(place, segment).is_none_or(|copy| copy == saved), "a copy is wrong");
            assert!(
                right == Some(saved),
                "sink {} saves wrong bytes from {}",
                segment.sink,
                segment.from.bytes
            );
        }
    }

    /// Every checkpoint must be fit to restore, not only the few that a crash happens to try.
    pub(super) fn check_checkpoint(&mut self, checkpoint: &Checkpoint, objects: &Objects, is_carried: bool) {
        self.read_to.extend(checkpoint.fed.iter().copied().filter(|&(_, offset)| offset < u64::MAX));
        let (mut pieces, mut stored) = (vec![], BTreeMap::<ProcessId, Vec<u8>>::new());
        let manifests = checkpoint.manifests.iter().map(|manifest| manifest.object.clone()).collect();
        let needed_before = std::mem::replace(&mut self.needed, manifests);
        for entry in checkpoint.manifests.iter().flat_map(|manifest| read_manifest(objects, manifest)) {
            let bytes = read(objects, &entry.extent);
            self.needed.insert(entry.extent.object);
            let Some(span) = entry.tokens else {
                stored.entry(entry.process).or_default().extend(bytes);
                continue;
            };
            let piece = Piece::decode(&bytes).expect("a piece can be read");
            let Piece::Tokens { channel, first, batch } = &piece else {
                panic!("the manifest lists no snapshot here")
            };
            assert_eq!((span.channel, span.indexes), (*channel, *first..first + batch.len()));
            pieces.push((entry.process, piece));
        }
        for (process, bytes) in stored {
            let piece = Piece::decode(&bytes.into()).expect("a piece can be read");
            assert!(matches!(piece, Piece::Snapshot(_)), "the manifest lists all tokens");
            pieces.push((process, piece));
        }
        self.restores.durable = pieces.iter().map(|(_, piece)| checksum(piece)).collect();
        // A process that a mend adds needs no snapshot, if none of its streams has begun.
        let saved =
            BTreeSet::from_iter(pieces.iter().filter(|it| matches!(it.1, Piece::Snapshot(_))).map(|it| it.0));
        for (id, process) in
            (0..).zip(&self.workload.graph.processes).filter(|(id, _)| is_carried && !saved.contains(id))
        {
            let ports = |channels: &[_]| vec![PortSnapshot::default(); channels.len()];
            let (inputs, outputs, (written, state)) =
                (ports(&process.inputs), ports(&process.outputs), Default::default());
            pieces.push((
                id,
                Piece::Snapshot(Snapshot { ending: None, is_first: true, inputs, outputs, written, state }),
            ));
        }
        let ends = Vec::from_iter(pieces.iter().filter_map(|(_, piece)| match piece {
            Piece::Tokens { channel, first, batch } => Some((*channel, first + batch.len())),
            Piece::Snapshot(_) => None,
        }));
        let (count, snapshots) = (pieces.len(), self.check_pieces(pieces));
        for (id, end) in ends {
            let channel = self.workload.graph.channel(id);
            let written = snapshots[&channel.writer].outputs[channel.writer_port as usize].position;
            assert!(
                end <= written,
                "a checkpoint has tokens of channel {id} up to {end}, beyond its writer at {written}"
            );
        }
        if !is_carried {
            self.check_setting_bounds(&snapshots);
        }
        let has_ended = |(source, _): &&(u32, u64)| snapshots[source].ending == Some(Ending::Ended);
        self.read_to.extend(checkpoint.fed.iter().filter(has_ended).copied());
        let kept = self.needed.intersection(&needed_before).count() as u64;
        for (id, sink) in &self.job().sinks {
            assert!(
                snapshots[id].written.bytes <= sink.position.bytes,
                "a checkpoint is ahead of {}",
                sink.name
            );
        }
        let is_merged = checkpoint.manifests[0].object.ends_with("-all");
        self.tally.add(if is_merged { "checkpoints merged" } else { "checkpoints" }, 1);
        self.tally.add("checkpoints that keep earlier tokens", (kept > 0).into());
        self.tally.add("objects kept", kept);
        self.tally.add("checkpoints with tokens", (count > snapshots.len()).into());
    }

    pub(super) fn check_tokens(&mut self, channel: ChannelId, first: u64, batch: &Batch) {
        self.right_tokens.check(self.first_channel(channel), first, batch);
    }

    /// The channel of the job's first network that has the same tokens.
    pub(super) fn first_channel(&self, channel: ChannelId) -> ChannelId {
        let is_detour = channel as usize >= self.first.graph.channels.len();
        self.workload.detour.filter(|_| is_detour).map_or(channel, |detour| detour.channel)
    }

    /// Returns the snapshots, by process.
    pub(super) fn check_pieces(&mut self, pieces: Vec<(ProcessId, Piece)>) -> BTreeMap<ProcessId, Snapshot> {
        let (mut snapshots, mut spans) = (BTreeMap::new(), vec![]);
        for (process, piece) in pieces {
            match piece {
                Piece::Snapshot(snapshot) => {
                    assert!(snapshots.insert(process, snapshot).is_none(), "a process has two snapshots")
                }
                Piece::Tokens { channel, first, batch } => {
                    self.check_tokens(channel, first, &batch);
                    spans.push((channel, first..first + batch.len()));
                }
            }
        }
        assert_eq!(snapshots.len(), self.workload.graph.processes.len(), "a checkpoint lacks snapshots");
        for (id, channel) in (0..).zip(&self.workload.graph.channels) {
            let written = snapshots[&channel.writer].outputs[channel.writer_port as usize].position;
            let read = snapshots[&channel.reader].inputs[channel.reader_port as usize].position;
            let saved = covered_from(id, read, spans.iter());
            assert!(saved >= written, "a checkpoint lacks tokens {saved}..{written} of channel {id}");
        }
        snapshots
    }

    pub(super) fn check_setting_bounds(&self, snapshots: &BTreeMap<ProcessId, Snapshot>) {
        for (id, process) in (0..).zip(&self.workload.graph.processes) {
            let settings = crate::kinds::REGISTRY.get(&process.kind).expect("it has been resolved").settings;
            if let Some(input) =
                snapshots[&id].inputs.get(settings.input).filter(|_| !settings.names.is_empty())
            {
                let bound = self.job().settings_reached.get(&id).copied().unwrap_or(0);
                assert!(
                    input.position <= bound,
                    "{} could get a change that its checkpoint has passed",
                    process.name
                );
            }
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        self.job().sinks.values().all(|sink| sink.ending.is_some())
    }

    pub fn allow_deletion(&self, object: &str) {
        assert!(
            self.has_ended() || !self.needed.contains(object),
            "{object} is deleted, but the checkpoint needs it"
        );
    }

    /// It is enough that the leader asks, since a store that is away doesn't keep a job from its end.
    pub fn note_trimming(&mut self, needed: &BTreeMap<String, u64>) {
        self.input.note_trimming(needed);
    }

    pub fn allow_trimming(&self, source: &str, offset: u64) {
        let id = self.workload.graph.find(source).expect("it is one of the job's sources");
        let needed = self.read_to.get(&id).copied().unwrap_or(0);
        let is_finished = self.has_ended() && self.right.meaning.is_finished();
        let needed = if is_finished { needed.max(self.input.most_used(source)) } else { needed };
        assert!(offset <= needed, "{source} is trimmed to {offset}, but needed from {needed}");
    }

    /// Reads the whole job back as a client would, once it has stopped for good.
    pub fn conclude(mut self, objects: &Objects) -> Tally {
        if self.right.meaning.is_finished() {
            self.input.assert_freed(&self.job().clone(), &mut self.tally);
        }
        let (job, meaning) = (self.job(), &self.right.meaning);
        let right = if meaning.is_finished() { JobState::Finished } else { JobState::Deadlocked };
        self.check_deadlock_times();
        assert_eq!(job.state, right, "the job stops in the wrong state");
        for cycle in &meaning.cycles {
            assert!(
                self.reported.contains(&from_least(without_stages(cycle.clone()))),
                "the deadlock {cycle:?} is not reported"
            );
        }

        let (lengths, dropped) = self.read_history(objects);
        assert!(
            lengths.into_iter().eq(self.right.outputs.iter().map(|bytes| bytes.len() as u64)),
            "output is lost"
        );
        self.tally.add("objects of tails deleted", dropped);
        self.tally.add(if right == JobState::Finished { "jobs finished" } else { "jobs deadlocked" }, 1);
        self.tally
    }

    /// Reads back all that the job has saved so far. Returns each process's length, and how many objects of tails are gone.
    pub fn read_history(&self, objects: &Objects) -> (Vec<u64>, u64) {
        let job = self.job();
        let earlier = |chapter: &Chapter| {
            Some(ledger::decode(&read(objects, chapter.previous.as_ref()?)).expect("a chapter can be read"))
        };
        let chapters: Vec<Chapter> = std::iter::successors(Some(job.recent.clone()), earlier).collect();
        let (mut lengths, mut dropped) = (vec![0; self.right.outputs.len()], 0);
        for output in chapters.iter().rev().flat_map(|chapter| &chapter.outputs) {
            if output.segments.iter().any(|segment| segment.to.bytes > job.first_kept(segment.sink)) {
                self.check_output(output, objects);
            } else {
                assert!(job.sinks[&output.segments[0].sink].tail.is_some(), "output is freed unasked");
                dropped += u64::from(!objects.contains_key(&output.object));
            }
            for segment in &output.segments {
                let length = std::mem::replace(&mut lengths[segment.sink as usize], segment.to.bytes);
                assert_eq!(length, segment.from.bytes, "sink {} has a gap or an overlap", segment.sink);
            }
        }
        (lengths, dropped)
    }
}
