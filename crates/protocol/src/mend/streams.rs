//! Which old channel each new one goes on from, and whether that loses or repeats a token.
//!
//! A stream belongs to the port that writes it, so its unread tokens go to whichever reader that now has. They were bound
//! for some inputs of processes that stay, directly or through processes that go. If they would now reach just those,
//! directly or through new processes, all is well. Otherwise there must be none, and no reader may be ahead.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use kahn_network::{ChannelId, Graph, ProcessId};

use super::pieces::{Snapshots, old_ends};
use super::{Difference, Unaligned};

/// The old channels whose place a new one takes.
#[derive(Clone, Copy, Default)]
pub(super) struct Origin {
    /// At its writer's end.
    pub written: Option<ChannelId>,
    /// At its reader's end.
    pub read: Option<ChannelId>,
}

impl Origin {
    /// The old channel, if it is the same at both ends.
    pub fn same(self) -> Option<ChannelId> {
        self.written.filter(|_| self.written == self.read)
    }
}

/// An old channel that the new network doesn't have as it was.
struct Rewired {
    channel: ChannelId,
    /// Its tokens were bound for an input that stays.
    is_needed: bool,
    /// They would now miss such an input, or reach another.
    is_diverted: bool,
    /// The old processes that they would now reach, and were not bound for.
    new_readers: Vec<ProcessId>,
}

/// By new channel. Ports are numbered without holes, so a channel between the same two processes is still the same if
/// one of its ports has another number. A source's are not moved, since its settings count what it writes to the first.
pub(super) fn origins(old: &Graph, new: &Graph, before: &[Option<ProcessId>]) -> Vec<Origin> {
    let old_process = |id: ProcessId| before[id as usize].map(|id| old.process(id));
    let (mut origins, mut taken) = (vec![], BTreeSet::new());
    for channel in &new.channels {
        let written = old_process(channel.writer).and_then(|it| it.outputs.get(channel.writer_port as usize));
        let read = old_process(channel.reader).and_then(|it| it.inputs.get(channel.reader_port as usize));
        origins.push(Origin { written: written.copied(), read: read.copied() });
    }
    taken.extend(origins.iter().filter_map(|origin| origin.same()));
    for (channel, origin) in new.channels.iter().zip(&mut origins).filter(|(_, it)| it.same().is_none()) {
        let ends = [channel.writer, channel.reader].map(|id| before[id as usize]);
        let read = origin.read.filter(|_| !new.process(channel.writer).inputs.is_empty());
        let mut candidates = [origin.written, read].into_iter().flatten();
        let same = candidates.find(|&id| {
            [old.channel(id).writer, old.channel(id).reader].map(Some) == ends && taken.insert(id)
        });
        if same.is_some() {
            *origin = Origin { written: same, read: same };
        }
    }
    for Origin { written, read } in origins.iter_mut().filter(|origin| origin.same().is_none()) {
        written.take_if(|id| taken.contains(id));
        read.take_if(|id| taken.contains(id));
    }
    origins
}

/// The channels at which a channel's tokens come to a process that is in both networks.
fn destinations(graph: &Graph, namesakes: &[Option<ProcessId>], from: ChannelId) -> Vec<ChannelId> {
    let (mut found, mut pending, mut passed) = (vec![], vec![from], BTreeSet::new());
    while let Some(channel) = pending.pop() {
        let reader = graph.channel(channel).reader;
        if namesakes[reader as usize].is_some() {
            found.push(channel);
        } else if passed.insert(reader) {
            pending.extend(&graph.process(reader).outputs);
        }
    }
    found
}

/// By channel: whether its tokens can reach one of these, which count too.
fn upstream(graph: &Graph, last: &[ChannelId]) -> Vec<bool> {
    let (mut found, mut pending) = (vec![false; graph.channels.len()], last.to_vec());
    let mut passed = vec![false; graph.processes.len()];
    while let Some(channel) = pending.pop() {
        found[channel as usize] = true;
        let writer = graph.channel(channel).writer;
        if !std::mem::replace(&mut passed[writer as usize], true) {
            pending.extend(&graph.process(writer).inputs);
        }
    }
    found
}

impl Difference<'_> {
    /// By old channel: the new one that gets its unread tokens.
    pub(super) fn successors(&self) -> BTreeMap<ChannelId, ChannelId> {
        (0..).zip(&self.origins).filter_map(|(id, origin)| Some((origin.written?, id))).collect()
    }

    fn rewired(&self) -> Vec<Rewired> {
        let successors = self.successors();
        let still_read = BTreeSet::from_iter(self.origins.iter().filter_map(|origin| origin.read));
        let judge = |old: ChannelId| {
            let successor = successors.get(&old);
            if successor.is_some_and(|&new| self.origins[new as usize].same().is_some()) {
                return None;
            }
            let was = destinations(self.old.graph, &self.after, old).into_iter();
            let was = BTreeSet::from_iter(was.filter(|id| still_read.contains(id)));
            let is = successor.into_iter().flat_map(|&new| destinations(self.new.graph, &self.before, new));
            let is = BTreeSet::from_iter(is.filter_map(|id| self.origins[id as usize].read));
            let new_readers = is.difference(&was).map(|&id| self.old.graph.channel(id).reader).collect();
            Some(Rewired { channel: old, is_needed: !was.is_empty(), is_diverted: was != is, new_readers })
        };
        (0..self.old.graph.channels.len() as ChannelId).filter_map(judge).collect()
    }

    /// The old channels whose tokens would go astray.
    pub(super) fn diverted(&self) -> impl Iterator<Item = ChannelId> {
        let (old, mut diverted) = (self.old.graph, BTreeSet::new());
        for Rewired { channel, new_readers, .. } in self.rewired().into_iter().filter(|it| it.is_diverted) {
            diverted.insert(channel);
            // If a process now follows one that it came before, what is between them would pass one twice or never. On a
            // loop, nothing else shows that.
            if !new_readers.is_empty() {
                let (after, before) = (
                    old.downstream_of(new_readers),
                    upstream(old, &old.process(old.channel(channel).writer).inputs),
                );
                diverted.extend(
                    (0..)
                        .zip(&old.channels)
                        .filter(|&(id, it)| before[id as usize] && after.contains(&it.writer))
                        .map(|it| it.0),
                );
            }
        }
        // An input that is fed from elsewhere gains or loses all that waits on the way, however far off.
        for (id, origin) in (0..).zip(&self.origins).filter(|(_, origin)| origin.same().is_none()) {
            let Some(read) = origin.read else { continue };
            let mut differs = upstream(old, &[read]);
            for (origin, _) in
                self.origins.iter().zip(upstream(self.new.graph, &[id])).filter(|(_, is_before)| *is_before)
            {
                origin.written.into_iter().for_each(|written| differs[written as usize] ^= true);
            }
            diverted.extend((0..).zip(differs).filter(|(_, differs)| *differs).map(|it| it.0));
        }
        diverted.extend((0..self.origins.len() as ChannelId).flat_map(|id| self.overtaken_by(id)));
        diverted.into_iter()
    }

    /// If this is a new output of a process that stays: the old channels between that and any process at which its tokens
    /// come to a new input. They would pass all that waits there.
    fn overtaken_by(&self, channel: ChannelId) -> Vec<ChannelId> {
        let (old, new) = (self.old.graph, self.new.graph);
        let is_new = self.origins[channel as usize].written.is_none();
        let Some(writer) = self.before[new.channel(channel).writer as usize].filter(|_| is_new) else {
            return vec![];
        };
        let mut ends = destinations(new, &self.before, channel);
        ends.retain(|&end| self.origins[end as usize].read.is_none());
        let readers = ends.iter().filter_map(|&end| self.old_process(new.channel(end).reader));
        let inputs = Vec::from_iter(readers.flat_map(|reader| &reader.inputs).copied());
        if inputs.is_empty() {
            return vec![];
        }
        let (after, before) = (old.downstream_of([writer]), upstream(old, &inputs));
        (0..)
            .zip(&old.channels)
            .filter(|&(id, it)| before[id as usize] && after.contains(&it.writer))
            .map(|it| it.0)
            .collect()
    }

    /// Says why, if a process that stays would miss a token, or get one twice or out of order.
    pub(super) fn check_streams(&self, snapshots: &Snapshots) -> Result<()> {
        let mut waiting = None;
        for channel in self.diverted() {
            let [written, read] = old_ends(self.old.graph, snapshots, channel).map(|port| port.position);
            let name = self.old.graph.channel_name(channel);
            if read < written {
                waiting.get_or_insert(name);
            } else if read > written && read < u64::MAX {
                bail!(Unaligned(format!("the reader of the channel {name} is ahead")));
            }
        }
        match waiting {
            Some(name) => bail!(
                "tokens wait in the channel {name}, and would be lost, repeated or put out of order; try again when it \
                 is empty"
            ),
            None => Ok(()),
        }
    }

    /// The new channels whose `initial` tokens are still to be put in. Those that are in the job already stay in it, so the
    /// new network must have them too, at the same writer or reader.
    pub(super) fn still_to_fill(&self, snapshots: &Snapshots) -> Result<BTreeSet<ChannelId>> {
        let (old, new) = (self.old.graph, self.new.graph);
        let having = self.rewired().into_iter().filter(|it| !old.channel(it.channel).initial.is_empty());
        let mut unmatched = BTreeMap::from_iter(having.map(|it| (it.channel, it.is_needed)));
        let mut take = |channel: ChannelId, initial: &[u64]| {
            old.channel(channel).initial == initial && unmatched.remove(&channel).is_some()
        };
        let mut empty = BTreeSet::new();
        for ((id, channel), origin) in (0..).zip(&new.channels).zip(&self.origins) {
            if let Some(same) = origin.same() {
                ensure!(
                    old.channel(same).initial == channel.initial,
                    "the channel {} has begun, so its `initial` cannot be changed",
                    new.channel_name(id)
                );
            } else if !channel.initial.is_empty()
                && !origin.written.is_some_and(|written| take(written, &channel.initial))
            {
                empty.insert(id);
            }
        }
        for id in std::mem::take(&mut empty) {
            let (origin, initial) = (self.origins[id as usize], &new.channel(id).initial);
            match origin.read.filter(|&read| take(read, initial)) {
                Some(read) => ensure!(
                    old_ends(old, snapshots, read)[1].position >= initial.len() as u64,
                    "the `initial` tokens of the channel {} are unread; try again when they have been read",
                    old.channel_name(read)
                ),
                None => {
                    ensure!(
                        origin.written.is_none(),
                        "the channel {} goes on from one that has begun, so it can have no other `initial` than that",
                        new.channel_name(id)
                    );
                    empty.insert(id);
                }
            }
        }
        if let Some((&channel, _)) = unmatched.iter().find(|(_, is_needed)| **is_needed) {
            bail!(
                "the `initial` tokens of the channel {} cannot be taken back; keep them, at its writer or its reader",
                old.channel_name(channel)
            );
        }
        Ok(empty)
    }
}
