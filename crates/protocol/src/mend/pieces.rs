//! The new checkpoint's pieces.
//!
//! A stream belongs to the port that writes it. Its numbering and its unread tokens go to whichever reader it now has.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kahn_network::{ChannelId, GraphProcess, ProcessId};
use kahn_process::Role;
use kahn_process::engine::{Batch, guarded};

use super::Difference;
use crate::checkpoint::{Piece, PieceEntry, PortSnapshot, Snapshot, TokenSpan};
use crate::ledger::Job;

/// This checkpoint won't do, but one that is taken while the job stands still would.
#[derive(Debug, thiserror::Error)]
#[error("its checkpoint was taken on the move: {0}")]
pub struct Unaligned(String);

/// A piece of the new checkpoint.
pub enum Carried {
    /// It stays where it is stored.
    Kept(PieceEntry),
    /// Its tokens must be stored again, under the entry's channel.
    Moved(PieceEntry),
    /// It must be stored.
    New(ProcessId, Option<TokenSpan>, Piece),
}

const UNUSED: PortSnapshot = PortSnapshot { position: 0, grown_share: 0, checksum: None };

/// By old process.
type Snapshots = BTreeMap<ProcessId, Snapshot>;

impl Difference<'_> {
    /// Turns the pieces of a job's checkpoint, and its snapshots, into those of the new network. Both are empty if it
    /// has none.
    pub fn carry(&self, job: &Job, entries: &[PieceEntry], snapshots: &Snapshots) -> Result<Vec<Carried>> {
        self.check_sinks(job, snapshots)?;
        if snapshots.is_empty() {
            return Ok(vec![]);
        }
        let (mut carried, channels) = (vec![], 0..self.new.graph.channels.len() as ChannelId);
        let describe = |channel| format!("the channel {}", self.new.graph.channel_name(channel));
        let ends =
            channels.clone().map(|id| self.ends(id, snapshots, &mut carried).with_context(|| describe(id)));
        let ends: Vec<_> = ends.collect::<Result<_>>()?;
        let successors = BTreeMap::from_iter(channels.filter_map(|id| Some((self.old_channels(id)[0]?, id))));
        for entry in entries {
            let Some(span) = &entry.tokens else {
                let kept = self.after[entry.process as usize].filter(|id| !self.affected.contains(id));
                carried.extend(kept.map(|process| Carried::Kept(PieceEntry { process, ..entry.clone() })));
                continue;
            };
            let old = self.old.graph.channel(span.channel);
            let Some(&channel) = successors.get(&span.channel) else {
                let reader = self.after[old.reader as usize].map(|id| self.new.graph.process(id));
                if let Some(reader) = reader.filter(|reader| (old.reader_port as usize) < reader.inputs.len())
                {
                    let writer = &self.old.graph.process(old.writer).name;
                    bail!(
                        "`{}` has yet to read tokens of `{writer}`, which would be lost; try again when it has",
                        reader.name
                    );
                }
                continue;
            };
            let new = self.new.graph.channel(channel);
            ensure!(
                old.sizes == new.sizes || old.sizes.largest <= new.sizes.largest && !new.sizes.uniform,
                "{} holds tokens of its old size; try again when it is empty",
                describe(channel)
            );
            let process = if entry.process == old.reader { new.reader } else { new.writer };
            let entry =
                PieceEntry { process, tokens: Some(TokenSpan { channel, ..span.clone() }), ..entry.clone() };
            carried.push(if channel == span.channel { Carried::Kept(entry) } else { Carried::Moved(entry) });
        }
        for &id in &self.affected {
            let name = || format!("process `{}`", self.new.graph.process(id).name);
            let snapshot = self.snapshot(job, id, snapshots, &ends).with_context(name)?;
            carried.extend(snapshot.map(|snapshot| Carried::New(id, None, Piece::Snapshot(snapshot))));
        }
        Ok(carried)
    }

    fn check_sinks(&self, job: &Job, snapshots: &Snapshots) -> Result<()> {
        for id in self.affected().into_iter().filter(|&id| self.old.graph.process(id).role == Role::Sink) {
            let (sink, snapshot) = (job.sink(id), snapshots.get(&id));
            let read = |port: usize| snapshot.map_or(0, |snapshot| snapshot.inputs[port].position);
            let mut consumed =
                sink.consumed.iter().flat_map(|consumed| consumed.positions.iter().enumerate());
            if snapshot.is_some_and(|snapshot| snapshot.ending.is_some()) {
                continue;
            }
            if sink.position != snapshot.map(|snapshot| snapshot.written).unwrap_or_default()
                || sink.ending.is_some()
                || consumed.any(|(port, &position)| position > read(port))
            {
                bail!(Unaligned(format!("sink `{}` has saved more since", sink.name)));
            }
        }
        Ok(())
    }

    /// Where a new channel's writer and its reader stand.
    fn ends(
        &self,
        channel: ChannelId,
        snapshots: &Snapshots,
        carried: &mut Vec<Carried>,
    ) -> Result<[PortSnapshot; 2]> {
        let new = self.new.graph.channel(channel);
        let old_ends = |channel: ChannelId| {
            let old = self.old.graph.channel(channel);
            let port = |process, ports: fn(&Snapshot) -> &[PortSnapshot], port: u32| {
                snapshots.get(&process).map_or(UNUSED, |snapshot| ports(snapshot)[port as usize])
            };
            [
                port(old.writer, |it| &it.outputs, old.writer_port),
                port(old.reader, |it| &it.inputs, old.reader_port),
            ]
        };
        let [written, read] = self.old_channels(channel);
        let has_ended = |old: Option<ChannelId>| old.is_some_and(|old| old_ends(old)[1].position == u64::MAX);
        ensure!(
            written == read || !has_ended(written) && !has_ended(read),
            "it cannot take the place of one whose reader has ended"
        );
        let Some([writer, reader]) = written.map(old_ends) else {
            let first = read.map_or(0, |read| old_ends(read)[1].position);
            let mut batch = Batch::default();
            new.initial.iter().for_each(|value| batch.push_bytes(&value.to_le_bytes()));
            let indexes = first..first + batch.len();
            let ends = [indexes.end, first].map(|position| PortSnapshot { position, ..UNUSED });
            if !batch.is_empty() {
                let span = TokenSpan { channel, indexes, weight: batch.len() * new.sizes.lightest().max(8) };
                carried.push(Carried::New(new.reader, Some(span), Piece::Tokens { channel, first, batch }));
            }
            return Ok(ends);
        };
        if !self.affected.contains(&new.writer) {
            return Ok([writer, reader]);
        }
        if (writer.position + 1..u64::MAX).contains(&reader.position) {
            bail!(Unaligned("its reader is ahead".into()));
        }
        // With no reader ahead there is no replay to check.
        Ok([writer, reader].map(|port| PortSnapshot { checksum: None, ..port }))
    }

    /// A new process that starts from nothing needs none.
    fn snapshot(
        &self,
        job: &Job,
        id: ProcessId,
        snapshots: &Snapshots,
        ends: &[[PortSnapshot; 2]],
    ) -> Result<Option<Snapshot>> {
        let (new, old) =
            (self.new.graph.process(id), self.before[id as usize].and_then(|id| snapshots.get(&id)));
        let mut inputs = Vec::from_iter(new.inputs.iter().map(|&input| ends[input as usize][1]));
        let mut outputs = Vec::from_iter(new.outputs.iter().map(|&output| ends[output as usize][0]));
        match new.role {
            Role::Sink => {
                outputs.push(PortSnapshot { checksum: None, ..old.map_or(UNUSED, |old| old.outputs[0]) })
            }
            Role::Live { .. } => inputs.push(old.map_or(UNUSED, |old| old.inputs[0])),
            Role::Stage => {}
        }
        let Some(old) = old else {
            let is_at_start = inputs.iter().chain(&outputs).all(|port| port.position == 0);
            let (written, state) = (Default::default(), self.state(new, None)?);
            return Ok((!is_at_start).then_some(Snapshot { ending: None, inputs, outputs, written, state }));
        };
        let is_renumbered = inputs.iter().zip(&old.inputs).any(|(new, old)| new.position != old.position);
        let has_settings = job.settings.iter().any(|change| change.is_for(&new.name));
        ensure!(
            !(is_renumbered && has_settings),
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
            self.state(new, Some(&old.state).filter(|_| !self.afresh.contains(&id)))?
        } else {
            old.state.clone()
        };
        Ok(Some(Snapshot { ending: old.ending, inputs, outputs, written: old.written, state }))
    }

    /// A process's first state, or an old one if it can read that.
    fn state(&self, process: &GraphProcess, old: Option<&Bytes>) -> Result<Bytes> {
        let kind = self.registry.get(&process.kind).context("this build lacks its kind")?;
        let mut instance = guarded(|| (kind.instantiate)(&process.params))?;
        let Some(old) = old else { return guarded(|| Ok(instance.save()?.into())) };
        let advice =
            || format!("it cannot read its old state; add `--afresh {}` to do without that", process.name);
        guarded(|| instance.can_restore(old)).with_context(advice).map(|()| old.clone())
    }
}
