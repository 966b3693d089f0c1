//! A whole run at one tick, and where each process's waits end in it.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::glance::{Doing, Glance, Scene, Sight};
use kahn_protocol::holdup::Root;

/// Full queues are followed this far, which bounds the time that a long line of them takes.
const LONGEST_JAM: usize = 32;

/// Where each process is in the glances.
pub(super) struct Places<'a> {
    pub graph: &'a Graph,
    /// The run's shards.
    pub slots: Vec<Slot>,
    /// By process: its shard among those, and its place in that.
    indexes: Vec<(u32, u32)>,
}

impl<'a> Places<'a> {
    pub fn new(graph: &'a Graph, slots: &[Slot]) -> Self {
        let (mut shards, mut known) = (vec![], BTreeMap::new());
        let indexes = slots.iter().map(|&slot| {
            let (shard, count) = known.entry(slot).or_insert_with(|| {
                shards.push(slot);
                (shards.len() as u32 - 1, 0)
            });
            *count += 1;
            (*shard, *count - 1)
        });
        Self { graph, indexes: indexes.collect(), slots: shards }
    }

    pub fn slot(&self, process: ProcessId) -> Slot {
        self.slots[self.indexes[process as usize].0 as usize]
    }
}

/// Every shard's scene, unpacked when it is first needed.
pub(super) struct Picture<'a> {
    places: &'a Places<'a>,
    shards: Vec<(Option<&'a Glance>, OnceCell<Option<Scene>>)>,
}

impl<'a> Picture<'a> {
    pub fn new(places: &'a Places, glance: impl Fn(Slot) -> Option<&'a Glance>) -> Self {
        Self { places, shards: places.slots.iter().map(|&slot| (glance(slot), OnceCell::new())).collect() }
    }

    pub fn scene_of(&self, process: ProcessId) -> Option<&Scene> {
        let (glance, scene) = &self.shards[self.places.indexes[process as usize].0 as usize];
        scene.get_or_init(|| glance.and_then(Glance::scene)).as_ref()
    }

    pub fn doing(&self, process: ProcessId) -> Option<Doing> {
        Some(self.of(process)?.doing)
    }

    /// Where a walk goes on that has ended at a process. One that has only just stopped waiting leads to what it waited
    /// for, unless that was a link.
    pub fn onwards(&self, process: ProcessId, before: &Picture) -> ProcessId {
        match self.doing(process) {
            Some(Doing::Work(Some((channel, _)))) if self.in_transit(process, before) == 0 => {
                let channel = self.places.graph.channel(channel);
                if channel.reader == process { channel.writer } else { channel.reader }
            }
            _ => process,
        }
    }

    /// How many tokens that a process lacks, of the channel that it last waited for, another worker has written as of that
    /// picture.
    pub fn in_transit(&self, process: ProcessId, of_writer: &Picture) -> u64 {
        let Some(Doing::Read(channel, given) | Doing::Work(Some((channel, given)))) = self.doing(process)
        else {
            return 0;
        };
        let writer = self.places.graph.channel(channel).writer;
        let is_far = self.places.slot(writer).worker != self.places.slot(process).worker;
        of_writer
            .scene_of(writer)
            .filter(|_| is_far)
            .map_or(0, |it| it.written_to(channel).saturating_sub(given))
    }

    /// Whether a process waits for a token that has yet to be written.
    pub fn is_starved(&self, process: ProcessId) -> bool {
        matches!(self.doing(process), Some(Doing::Read(..))) && self.in_transit(process, self) == 0
    }

    /// Whether a process waits for room behind one that waits for another input. Its backlog may then be there by design.
    pub fn is_held_for_a_join(&self, process: ProcessId) -> bool {
        let readers = std::iter::successors(Some(process), |&process| match self.doing(process)? {
            Doing::Write(channel) => Some(self.places.graph.channel(channel).reader),
            _ => None,
        });
        let last = readers.skip(1).take(LONGEST_JAM).last();
        last.is_some_and(|it| self.is_starved(it))
    }

    /// Each process that waits for tokens on their way, and their writer.
    pub fn transits(&self, before: &Picture) -> impl Iterator<Item = [ProcessId; 2]> {
        (0..self.places.indexes.len() as ProcessId).filter_map(move |process| match self.doing(process)? {
            Doing::Read(channel, _) | Doing::Work(Some((channel, _)))
                if self.in_transit(process, before) > 0 =>
            {
                Some([process, self.places.graph.channel(channel).writer])
            }
            _ => None,
        })
    }

    /// `None` if its shard is silent.
    pub fn of(&self, process: ProcessId) -> Option<Sight> {
        self.scene_of(process)?.processes.get(self.places.indexes[process as usize].1 as usize).copied()
    }
}

/// The end of a chain of waits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct End {
    pub process: ProcessId,
    pub root: Root,
    /// For [`Root::Network`], the process at the other end.
    pub peer: Option<ProcessId>,
}

enum Step {
    To(ProcessId),
    End(Option<End>),
}

#[derive(Clone, Copy)]
enum Mark {
    Unseen,
    /// It is at this place in the chain that is being followed.
    InChain(usize),
    Ends(Option<End>),
}

/// Follows the waits of one tick, each only once.
pub(super) struct Chains<'a> {
    now: &'a Picture<'a>,
    before: &'a Picture<'a>,
    marks: Vec<Mark>,
}

impl<'a> Chains<'a> {
    pub fn new(now: &'a Picture, before: &'a Picture) -> Self {
        Self { now, before, marks: vec![Mark::Unseen; now.places.indexes.len()] }
    }

    /// `None` if that process is over, or no worker is to blame.
    pub fn end_of(&mut self, mut process: ProcessId) -> Option<End> {
        let mut chain = vec![];
        let end = loop {
            match self.marks[process as usize] {
                Mark::Ends(end) => break end,
                Mark::InChain(first) => break self.end_of_cycle(&chain[first..]),
                Mark::Unseen => self.marks[process as usize] = Mark::InChain(chain.len()),
            }
            chain.push(process);
            match self.step(process) {
                Step::To(next) => process = next,
                Step::End(end) => break end,
            }
        };
        chain.into_iter().for_each(|process| self.marks[process as usize] = Mark::Ends(end));
        end
    }

    fn step(&self, process: ProcessId) -> Step {
        let (places, end) = (self.now.places, |root, peer| Step::End(Some(End { process, root, peer })));
        let Some(doing) = self.now.doing(process) else { return end(Root::Silence, None) };
        // Shards' ticks differ a little, so a token is on its way only if it was written a whole tick ago.
        let is_late = |writer| self.now.in_transit(process, self.before) > 0 && self.now.of(writer).is_some();
        match doing {
            Doing::Read(channel, _) | Doing::Work(Some((channel, _)))
                if is_late(places.graph.channel(channel).writer) =>
            {
                end(Root::Network, Some(places.graph.channel(channel).writer))
            }
            Doing::Read(channel, _) => Step::To(places.graph.channel(channel).writer),
            Doing::Write(channel) => Step::To(places.graph.channel(channel).reader),
            Doing::Work(_) => end(Root::Cpu, None),
            Doing::Clock => end(Root::Clock, None),
            Doing::Input => end(Root::Input, None),
            Doing::Store => end(Root::Store, None),
            Doing::Disk => end(Root::Disk, None),
            Doing::Over => Step::End(None),
        }
    }

    /// A cycle is no deadlock, or the detector would end it. So something is on its way between two of its workers.
    fn end_of_cycle(&self, cycle: &[ProcessId]) -> Option<End> {
        let seat = |process| self.now.places.slot(process).worker;
        let waits = cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1));
        let crossings = Vec::from_iter(waits.filter(|&(process, next)| seat(process) != seat(next)));
        let is_sent = |&&(process, _): &&(ProcessId, _)| self.now.in_transit(process, self.now) > 0;
        let is_write =
            |&&(process, _): &&(ProcessId, _)| matches!(self.now.doing(process), Some(Doing::Write(_)));
        let crossings = || crossings.iter();
        let &(process, next) =
            crossings().find(is_sent).or(crossings().find(is_write)).or(crossings().next())?;
        Some(End { process, root: Root::Network, peer: Some(next) })
    }
}
