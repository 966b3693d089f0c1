//! The new checkpoint's pieces.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kahn_network::{ChannelId, Graph, GraphProcess, ProcessId};
use kahn_process::Role;
use kahn_process::engine::{Batch, Ending, guarded};

use super::Difference;
use super::layouts::{Layouts, Side};
use super::streams::Origin;
use crate::checkpoint::{Piece, PieceEntry, PortSnapshot, Snapshot, TokenSpan};
use crate::ledger::{Job, JobState};

/// This checkpoint won't do, but one that is taken while the job stands still would.
#[derive(Debug, thiserror::Error)]
#[error("its checkpoint is behind what the job has done, so it must replay first: {0}")]
pub struct Unaligned(pub(super) String);

impl Unaligned {
    const ENDED_AHEAD: &str =
        "its reader has ended on tokens that have yet to be written again; let the job run until they are";

    /// Whether the job must run on first, since a stand doesn't wait for a reader that has ended.
    pub fn outlasts_a_stand(&self) -> bool {
        self.0 == Self::ENDED_AHEAD
    }
}

/// A piece of the new checkpoint.
pub enum Carried {
    /// It stays where it is stored.
    Kept(PieceEntry),
    /// Its tokens must be stored again, under the entry's channel.
    Moved(PieceEntry),
    /// It must be stored.
    New(ProcessId, Option<TokenSpan>, Piece),
}

const UNUSED: PortSnapshot =
    PortSnapshot { position: 0, grown_share: 0, checksum: None, closed_at: 0, written_at_end: None };

/// By old process.
pub(super) type Snapshots = BTreeMap<ProcessId, Snapshot>;

/// Where an old channel's writer and its reader stand.
pub(super) fn old_ends(graph: &Graph, snapshots: &Snapshots, channel: ChannelId) -> [PortSnapshot; 2] {
    let old = graph.channel(channel);
    [
        snapshots.get(&old.writer).map_or(UNUSED, |writer| writer.outputs[old.writer_port as usize]),
        snapshots.get(&old.reader).map_or(UNUSED, |reader| reader.inputs[old.reader_port as usize]),
    ]
}

impl Difference<'_> {
    /// Turns the pieces of a job's checkpoint, and its snapshots, into those of the new network. Both are empty if it
    /// has none.
    pub fn carry(&self, job: &Job, entries: &[PieceEntry], snapshots: &Snapshots) -> Result<Vec<Carried>> {
        self.check_destinations(job)?;
        self.check_sinks(job, snapshots)?;
        self.check_settings_ahead(job, snapshots)?;
        if snapshots.is_empty() {
            return Ok(vec![]);
        }
        let (mut carried, channels) = (vec![], 0..self.new.graph.channels.len() as ChannelId);
        let describe = |channel| format!("the channel {}", self.new.graph.channel_name(channel));
        let ends = channels.map(|id| self.ends(id, snapshots).with_context(|| describe(id)));
        let mut ends: Vec<_> = ends.collect::<Result<_>>()?;
        self.check_streams(snapshots)?;
        self.check_parts(snapshots)?;
        self.count_in_step(&mut ends);
        for channel in self.still_to_fill(snapshots)? {
            let (new, [writer, _]) = (self.new.graph.channel(channel), &mut ends[channel as usize]);
            let (first, mut batch) = (writer.position, Batch::default());
            new.initial.iter().for_each(|value| batch.push_bytes(&value.to_le_bytes()));
            writer.position += batch.len();
            let weight = batch.len() * new.sizes.lightest().max(8);
            let span = TokenSpan { channel, indexes: first..writer.position, weight, shared: [].into() };
            carried.push(Carried::New(new.reader, Some(span), Piece::Tokens { channel, first, batch }));
        }
        let (successors, mut layouts) = (self.successors(), Layouts::new(self));
        for entry in entries {
            let Some(span) = &entry.tokens else {
                let kept = self.after[entry.process as usize].filter(|id| !self.affected.contains(id));
                carried.extend(kept.map(|process| Carried::Kept(PieceEntry { process, ..entry.clone() })));
                continue;
            };
            let old = self.old.graph.channel(span.channel);
            let Some(&channel) = successors.get(&span.channel) else { continue };
            let new = self.new.graph.channel(channel);
            ensure!(
                old.sizes == new.sizes || old.sizes.largest <= new.sizes.largest && !new.sizes.uniform,
                "{} holds tokens of its old size; try again when it is empty",
                describe(channel)
            );
            ensure!(
                !layouts.differ(span.channel, channel),
                "{} holds tokens of its old type; try again when it is empty",
                describe(channel)
            );
            let process = if entry.process == old.reader { new.reader } else { new.writer };
            let entry =
                PieceEntry { process, tokens: Some(TokenSpan { channel, ..span.clone() }), ..entry.clone() };
            carried.push(if channel == span.channel { Carried::Kept(entry) } else { Carried::Moved(entry) });
        }
        for &id in &self.affected {
            let name = || format!("process `{}`", self.new.graph.process(id).name);
            let snapshot = self.snapshot(job, id, snapshots, &ends, &mut layouts).with_context(name)?;
            carried.extend(snapshot.map(|snapshot| Carried::New(id, None, Piece::Snapshot(snapshot))));
        }
        Ok(carried)
    }

    fn check_sinks(&self, job: &Job, snapshots: &Snapshots) -> Result<()> {
        let affected = self.affected.iter().filter_map(|&new| Some((self.before[new as usize]?, new)));
        for (id, new) in affected.filter(|&(id, _)| self.old.graph.process(id).role == Role::Sink) {
            let (sink, snapshot) = (job.sink(id), snapshots.get(&id));
            let read = |port: usize| snapshot.map_or(0, |snapshot| snapshot.inputs[port].position);
            let mut consumed =
                sink.consumed.iter().flat_map(|consumed| consumed.positions.iter().enumerate());
            if snapshot.is_some_and(|snapshot| snapshot.ending.is_some()) {
                continue;
            }
            if sink.position != snapshot.map(|snapshot| snapshot.written).unwrap_or_default()
                || sink.ending.is_some()
                || consumed.clone().any(|(port, &position)| position > read(port))
                    && !self.is_at_its_limit(job, new)
                || self.is_ahead_outside(job, new, snapshot)
            {
                let name = &sink.name;
                let advice = format!(
                    ", and now fails; add `--keep-state {name}` if the new one may write that again from the checkpoint"
                );
                let advice = if self.is_failed_sink(job, new) { &advice } else { "" };
                bail!(Unaligned(format!("sink `{name}` has saved more since{advice}")));
            }
            let is_changed = |(port, &position): (usize, &u64)| {
                position > read(port)
                    && !(self.keeps_its_record(new) && self.keeps_tokens(new, port, position, snapshots))
            };
            if !self.afresh.contains(&new) && consumed.any(is_changed) {
                bail!(Unaligned(format!(
                    "sink `{}` may have written tokens that this would change; mend only that sink first, and let it get past them",
                    sink.name
                )));
            }
        }
        Ok(())
    }

    /// Whether a user's sink is what the job has failed for.
    fn is_failed_sink(&self, job: &Job, id: ProcessId) -> bool {
        let sink = self.new.graph.process(id);
        let blame = format!("process `{}` failed", sink.name);
        self.is_own_sink(sink)
            && job.state == JobState::Failed
            && job.cause.as_ref().is_some_and(|cause| cause.starts_with(&blame))
    }

    /// Whether a user's sink has been taken as far as its old code can get. If that gives no checkpoint, as when its destination has
    /// moved, the new code writes again what the old has written. Only the user can tell whether that comes to the same.
    fn is_at_its_limit(&self, job: &Job, id: ProcessId) -> bool {
        let is_rescued = job.state == JobState::Failed
            && job.checkpoint.as_ref().is_some_and(|last| last.run == job.last_run());
        self.registry.is_own(&self.new.graph.process(id).kind)
            && (is_rescued || job.pause.as_ref().is_some_and(|pause| pause.is_ready))
            || self.kept.contains(&id) && self.is_failed_sink(job, id)
    }

    /// Whether a user's sink reads on in the same channels, so that the log's record of what it may have read still holds.
    pub(super) fn keeps_its_record(&self, id: ProcessId) -> bool {
        let (Some(old), new) = (self.old_process(id), self.new.graph.process(id)) else { return false };
        let origins = new.inputs.iter().map(|&input| self.origins[input as usize].same());
        self.registry.is_own(&new.kind)
            && !self.afresh.contains(&id)
            && origins.eq(old.inputs.iter().copied().map(Some))
    }

    /// Whether such a sink's tokens below an index stay as they are, since their writer does or has already written them.
    fn keeps_tokens(&self, id: ProcessId, port: usize, below: u64, snapshots: &Snapshots) -> bool {
        let old = self.old_process(id).expect("it stays").inputs[port];
        !self.affected.contains(&self.new.graph.channel(self.new.graph.process(id).inputs[port]).writer)
            || old_ends(self.old.graph, snapshots, old)[0].position >= below
    }

    /// Whether a sink that stays as it is may have written more outside the store, of which the log hears only later.
    fn is_ahead_outside(&self, job: &Job, id: ProcessId, snapshot: Option<&Snapshot>) -> bool {
        let (new, old) = (self.new.graph.process(id), self.old_process(id).expect("it stays"));
        let stands_still = job.last_run() == 0 || job.pause.as_ref().is_some_and(|pause| pause.is_ready);
        let is_other = old.params != new.params && !self.has_moved_its_file(job, id);
        if stands_still || self.afresh.contains(&id) || is_other {
            return false;
        }
        // A job that has never started may be unable to replay.
        self.has_gone_beyond(job, new, snapshot.map(|snapshot| &snapshot.state[..]))
            .unwrap_or(job.started_run > 0 && !self.is_at_its_limit(job, id))
    }

    /// Where a new channel's writer and its reader stand.
    fn ends(&self, channel: ChannelId, snapshots: &Snapshots) -> Result<[PortSnapshot; 2]> {
        let new = self.new.graph.channel(channel);
        let old_ends = |channel| old_ends(self.old.graph, snapshots, channel);
        let Origin { written, read } = self.origins[channel as usize];
        let has_ended = |old: Option<ChannelId>| old.is_some_and(|old| old_ends(old)[1].position == u64::MAX);
        ensure!(
            written == read || !has_ended(written) && !has_ended(read),
            "it cannot take the place of one whose reader has ended"
        );
        let Some([writer, reader]) = written.map(old_ends) else {
            let position = read.map_or(0, |read| old_ends(read)[1].position);
            return Ok([PortSnapshot { position, ..UNUSED }; 2]);
        };
        if !self.affected.contains(&new.writer) {
            return Ok([writer, reader]);
        }
        if (writer.position + 1..u64::MAX).contains(&reader.position) {
            bail!(Unaligned("its reader is ahead".into()));
        }
        let old_writer = self.before[new.writer as usize].and_then(|id| snapshots.get(&id));
        let is_all_written = old_writer.is_some_and(|writer| writer.ending == Some(Ending::Ended));
        if reader.position == u64::MAX && reader.closed_at > writer.position && !is_all_written {
            ensure!(
                reader.closed_at < u64::MAX,
                "its reader has ended, and no checkpoint says how far it had read; leave what leads to it as it is, \
                 or start another job"
            );
            bail!(Unaligned(Unaligned::ENDED_AHEAD.into()));
        }
        // With no reader ahead there is no replay to check.
        Ok([writer, reader].map(|port| PortSnapshot { checksum: None, ..port }))
    }

    /// A branch that is new counts on from where it leaves the rest, since in lockstep a position is a block, the same for all.
    fn count_in_step(&self, ends: &mut [[PortSnapshot; 2]]) {
        let graph = self.new.graph;
        let is_new = |channel: ChannelId| {
            let Origin { written, read } = self.origins[channel as usize];
            written.or(read).is_none()
        };
        let is_old_writer = |channel: &ChannelId| self.old_process(graph.channel(*channel).writer).is_some();
        let mut pending =
            Vec::from_iter((0..ends.len() as ChannelId).filter(|id| !is_new(*id) || is_old_writer(id)));
        while let Some(id) = pending.pop() {
            let channel = graph.channel(id);
            let (writer, reader) = (graph.process(channel.writer), graph.process(channel.reader));
            // A source's position is the sum of its outputs'.
            if is_new(id) && reader.role != Role::Sink && !writer.inputs.is_empty() {
                let position = match is_old_writer(&id) {
                    true => writer
                        .outputs
                        .iter()
                        .map(|&output| ends[output as usize][0].position)
                        .filter(|&at| at < u64::MAX)
                        .max(),
                    false => Some(ends[writer.inputs[0] as usize][1].position),
                };
                ends[id as usize] = [PortSnapshot { position: position.unwrap_or(0), ..UNUSED }; 2];
            }
            if channel.reader_port == 0 && self.old_process(channel.reader).is_none() {
                pending.extend(reader.outputs.iter().filter(|&&output| is_new(output)));
            }
        }
    }

    /// A new process that starts from nothing needs none.
    fn snapshot(
        &self,
        job: &Job,
        id: ProcessId,
        snapshots: &Snapshots,
        ends: &[[PortSnapshot; 2]],
        layouts: &mut Layouts,
    ) -> Result<Option<Snapshot>> {
        let (new, old) =
            (self.new.graph.process(id), self.before[id as usize].and_then(|id| snapshots.get(&id)));
        // Its inputs may now end elsewhere, and its first output be another.
        let input = |&input: &ChannelId| PortSnapshot { written_at_end: None, ..ends[input as usize][1] };
        let mut inputs = Vec::from_iter(new.inputs.iter().map(input));
        let mut outputs = Vec::from_iter(new.outputs.iter().map(|&output| ends[output as usize][0]));
        match (new.role, old) {
            (Role::Sink, Some(old)) if self.keeps_its_record(id) => outputs.push(old.outputs[0]),
            (Role::Sink, _) => {
                // The checksum of what it reads begins again, as the log forgets the old one.
                outputs.push(PortSnapshot { checksum: Some(0), ..old.map_or(UNUSED, |old| old.outputs[0]) })
            }
            (Role::Live { .. }, _) => inputs.push(old.map_or(UNUSED, |old| old.inputs[0])),
            (Role::Stage, _) => {}
        }
        let Some(old) = old else {
            let is_at_start = inputs.iter().chain(&outputs).all(|port| port.position == 0);
            let (written, state) = (Default::default(), self.state(new, None)?);
            return Ok((!is_at_start).then_some(Snapshot {
                ending: None,
                is_first: true,
                inputs,
                outputs,
                written,
                state,
            }));
        };
        let is_renumbered = inputs.iter().zip(&old.inputs).any(|(new, old)| new.position != old.position);
        let has_settings = job.settings.iter().any(|change| change.position(&new.name).is_some());
        // Without an input that was counted, the process would be further back than a change that it has been given.
        let read =
            |ports: &[PortSnapshot]| ports.iter().map(|port| port.position).fold(0, u64::saturating_add);
        let mut positions = job.settings.iter().filter_map(|change| change.position(&new.name));
        let is_set_back = job.counts_all_inputs()
            && read(&inputs) < read(&old.inputs)
            && positions.any(|at| read(&inputs) < at);
        ensure!(
            !(is_renumbered && has_settings || is_set_back),
            "its changes of settings count tokens of its old inputs; rename it"
        );
        let state = if old.ending.is_some() {
            let before = self.old_process(id).expect("it has a snapshot");
            let is_alike = (&before.params, before.inputs.len(), before.outputs.len())
                == (&new.params, new.inputs.len(), new.outputs.len());
            ensure!(
                is_alike && !self.afresh.contains(&id),
                "it has ended, so it cannot be changed; leave it as it was"
            );
            Bytes::new()
        } else if self.changed.contains(&id) {
            let follows_an_end = |&input: &ChannelId| {
                let origin = self.origins[input as usize];
                let replaced = origin.read.filter(|_| origin.same().is_none());
                let writer = replaced.and_then(|old| snapshots.get(&self.old.graph.channel(old).writer));
                writer.is_some_and(|writer| writer.ending.is_some())
            };
            let state = self.state(new, Some(&old.state).filter(|_| !self.afresh.contains(&id)))?;
            ensure!(
                !(self.loses_ports(id) || new.inputs.iter().any(follows_an_end))
                    || state == self.state(new, None)?,
                "its state may refer to a port that is gone, has another number, or had ended; {}",
                self.advice_to_do_without(new)
            );
            state
        } else {
            old.state.clone()
        };
        ensure!(
            old.ending.is_some()
                || !self.may_hold_unfit_tokens(id, layouts)
                || state == self.state(new, None)?,
            "it may hold a token of the old size or type; {}",
            self.advice_to_do_without(new)
        );
        Ok(Some(Snapshot {
            ending: old.ending,
            is_first: old.is_first || self.cleared.contains(&id),
            inputs,
            outputs,
            written: old.written,
            state,
        }))
    }

    /// Whether a process that stays keeps tokens in its state, and those of one of its inputs become smaller, or of another type.
    fn may_hold_unfit_tokens(&self, id: ProcessId, layouts: &mut Layouts) -> bool {
        let (new, old) = (self.new.graph.process(id), self.old_process(id).expect("it stays"));
        layouts.declaration(Side::New, id).is_some_and(|declared| declared.holds_input_tokens)
            && old.inputs.iter().zip(&new.inputs).any(|(&old, &new)| {
                self.new.graph.channel(new).sizes.largest < self.old.graph.channel(old).sizes.largest
                    || layouts.differ(old, new)
            })
    }

    /// A process's first state, or an old one if it can read that.
    fn state(&self, process: &GraphProcess, old: Option<&Bytes>) -> Result<Bytes> {
        let kind = self.registry.get(&process.kind).context("this build lacks its kind")?;
        let mut instance = guarded(|| (kind.instantiate)(&process.params))?;
        let Some(old) = old else { return guarded(|| Ok(instance.save()?.into())) };
        let advice = || format!("it cannot read its old state; {}", self.advice_to_do_without(process));
        guarded(|| instance.can_restore(old)).with_context(advice).map(|()| old.clone())
    }
}
