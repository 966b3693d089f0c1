//! One run as it really is: both ends of every channel at the same instant.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_protocol::budget::{Budget, Claim};
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::{Footprint, ShardPlan};
use kahn_protocol::time::{SECOND, Time};
use kahn_shard::{QueueView, Shard, WaitView};

use super::lives::Seats;

/// A queue from which nothing is taken for this long has stopped moving. A shard's clock runs a little
/// ahead of the checker's within a step.
const STILL_AFTER: Time = SECOND * 19 / 10;

#[derive(Clone)]
pub struct Process {
    pub wait: WaitView,
    /// When it last read or wrote.
    pub moved_at: Time,
    /// When it last turned to another wait.
    pub stirred_at: Time,
    /// When it was last seen waiting for the store.
    pub held_at: Option<Time>,
    /// For a sink: since when the audits have found it starved by a queue that has room to grow.
    pub starved_since: Option<Time>,
    pub host: Option<(Slot, Arc<Budget>)>,
    is_going: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct End {
    pub head: u64,
    pub pushed: u64,
    wanted: u64,
    weight: u64,
    sent: u64,
    next_weight: u64,
    share: u64,
    loan: u64,
    pinned: u64,
    awaits_disk: bool,
    pub reserved: u64,
    pub is_being_saved: bool,
}

#[derive(Clone, Default)]
pub struct Channel {
    /// The writer's and the reader's. In one shard they are the same.
    pub ends: [End; 2],
    footprints: [Option<Footprint>; 2],
    is_local: bool,
    read_at: Time,
    written_at: Time,
    /// Its writer's positions, and when an audit first found each.
    trail: Vec<(u64, Time)>,
    /// When a read last ended a long stillness.
    stirred_at: Option<Time>,
    /// How often its capacity has risen, or an end closed, while it was still, less the growths reported.
    pub still_rises: u32,
    /// The tokens that had reached its reader's end just before that, whether or not it was still.
    pub received_before_rise: u64,
    /// The largest capacity that it has had.
    pub most_room: u64,
    /// When its capacity rose, if no growth has been reported since.
    pub unreported_since: Option<Time>,
    /// The tokens written once its last growth is of use, its capacity after that, and how many in a row were of none.
    pub last_growth: (u64, u64, u32),
}

/// A deadlock, from its forming until anything on it changes.
#[derive(Clone)]
pub struct Episode {
    /// From its least process.
    pub cycle: Vec<ProcessId>,
    state: Vec<(WaitView, [u64; 3])>,
    pub is_true: bool,
    pub is_open: bool,
    began: Time,
    pub lasted: Time,
    /// The channels whose capacity rose while it stood.
    pub risen: Vec<ChannelId>,
    /// A queue has grown because of it.
    pub is_spent: bool,
    /// Since when the audits have found that it ought to be broken or reported.
    pub due_since: Option<Time>,
}

#[derive(Clone)]
pub struct Picture<'a> {
    pub graph: &'a Graph,
    pub processes: Vec<Process>,
    pub channels: Vec<Channel>,
    pub episodes: Vec<Episode>,
    /// The channels that have grown for a deadlock.
    pub proved: BTreeSet<ChannelId>,
    pub(super) seats: Seats,
    /// When it was last audited as a whole.
    audited_at: Time,
    pub changed_at: Time,
    /// Since when probes have been counted, and how many.
    pub idle_probes: (Time, usize),
    /// When a piece of a checkpoint last set out for the store.
    pub saved_at: Time,
    /// An audit has found every sink over, or behind a deadlock that there is no memory to break.
    pub was_out_of_memory: bool,
    /// Scratch, by process: the walk that first reached it.
    walks: Vec<ProcessId>,
}

impl<'a> Picture<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        let process = Process {
            wait: WaitView::Free,
            moved_at: 0,
            stirred_at: 0,
            held_at: None,
            starved_since: None,
            host: None,
            is_going: false,
        };
        Self {
            graph,
            processes: vec![process; graph.processes.len()],
            channels: vec![Channel::default(); graph.channels.len()],
            episodes: vec![],
            proved: BTreeSet::new(),
            seats: Seats::default(),
            audited_at: 0,
            changed_at: 0,
            idle_probes: (0, 0),
            saved_at: 0,
            was_out_of_memory: false,
            walks: vec![0; graph.processes.len()],
        }
    }

    pub fn place(&mut self, plan: &ShardPlan, budget: Arc<Budget>) {
        for process in plan.processes.iter().filter(|_| self.seats.start(plan.slot.worker, plan.life)) {
            self.processes[process.id as usize].host = Some((plan.slot, budget.clone()));
        }
    }

    pub fn go(&mut self, now: Time, id: FloorId, worker: WorkerId, shard: &Shard) {
        if !self.seats.is_going(id) {
            self.seats.go(id, worker);
            self.vacate(id.slot.worker);
        }
        for view in shard.processes() {
            let process = &mut self.processes[view.id as usize];
            (process.is_going, process.moved_at, process.stirred_at) = (true, now, now);
            for &input in &self.graph.process(view.id).inputs {
                self.channels[input as usize].read_at = now;
            }
        }
    }

    /// Forgets what was seen of a seat's last life. No other position may go back.
    fn vacate(&mut self, seat: u32) {
        let is_seated =
            |process: &Process| process.host.as_ref().is_some_and(|(slot, _)| slot.worker == seat);
        for (process, spec) in self.processes.iter_mut().zip(&self.graph.processes) {
            if !(process.is_going && is_seated(process)) {
                continue;
            }
            (process.is_going, process.wait, process.starved_since) = (false, WaitView::Free, None);
            for (side, channels) in [&spec.outputs, &spec.inputs].into_iter().enumerate() {
                for &id in channels {
                    let channel = &mut self.channels[id as usize];
                    (channel.ends[side], channel.footprints[side]) = Default::default();
                    (channel.unreported_since, channel.last_growth) = Default::default();
                }
            }
        }
    }

    /// Notes how far each channel is written, while the run is whole.
    pub fn note_positions(&mut self, now: Time) {
        self.audited_at = now;
        for Channel { ends: [writer, _], trail, .. } in &mut self.channels {
            trail.truncate(trail.partition_point(|&(written, _)| written <= writer.pushed));
            if trail.last().is_none_or(|&(written, _)| written < writer.pushed) {
                trail.push((writer.pushed, now));
            }
        }
    }

    /// For how long the run went on, once a channel had been written beyond this position.
    pub fn time_beyond(&self, channel: ChannelId, position: u64) -> Time {
        let passed = self.channels[channel as usize].trail.iter().find(|&&(written, _)| written > position);
        passed.map_or(0, |(_, at)| self.audited_at - at)
    }

    pub fn is_running(&self) -> bool {
        self.seats.is_whole() && self.processes.iter().all(|process| process.is_going)
    }

    /// Takes in one shard's present state. Returns whether that has changed.
    pub fn observe(&mut self, now: Time, shard: &Shard) -> bool {
        let mut has_changed = false;
        for view in shard.processes() {
            let process = &mut self.processes[view.id as usize];
            if !process.is_going {
                return false;
            }
            if [process.wait, view.wait].contains(&WaitView::Saving) {
                process.held_at = Some(now);
            }
            if process.wait != view.wait {
                (process.wait, process.stirred_at, has_changed) = (view.wait, now, true);
            }
        }
        shard.queues().for_each(|view| has_changed |= self.observe_queue(now, view));
        if has_changed {
            self.changed_at = now;
            self.find_deadlocks();
        }
        has_changed
    }

    fn observe_queue(&mut self, now: Time, view: QueueView) -> bool {
        let QueueView {
            queue, share, loan, pinned, awaits_disk, reserved, footprint, is_being_saved, ..
        } = view;
        let (head, pushed, wanted, weight) = (queue.head(), queue.pushed(), queue.wanted(), queue.weight());
        let end = End {
            head,
            pushed,
            wanted,
            weight,
            share,
            loan,
            pinned,
            awaits_disk,
            reserved,
            is_being_saved,
            sent: view.next_to_send.0,
            next_weight: 0,
        };
        let channel = view.channel.map(|id| &mut self.channels[id as usize]);
        let side = usize::from(view.writer.is_none());
        let is_same = |known: &Channel| {
            known.footprints[side].is_some() && End { next_weight: 0, ..known.ends[side] } == end
        };
        if channel.as_deref().is_some_and(is_same) {
            return false;
        }
        let memory = footprint.memory(weight);
        assert!(memory <= reserved, "channel {:?} holds {memory} bytes in {reserved} reserved", view.channel);
        let Some(channel) = channel else { return false };

        let before = channel.ends[side];
        assert!(
            before.head <= head && before.pushed <= pushed,
            "channel {:?} goes back within a life",
            view.channel
        );
        if share + loan > before.share + before.loan && channel.footprints[side].is_some() {
            // A share that was cut down for lack of memory may come back to what was stated, unannounced.
            let stated = view.channel.and_then(|id| self.graph.channel(id).capacity);
            if stated.is_some_and(|stated| share + loan > stated || view.reader.is_none()) {
                channel.unreported_since.get_or_insert(now);
            }
            channel.note_rise(now);
            self.episodes
                .iter_mut()
                .filter(|episode| episode.is_open)
                .for_each(|episode| episode.risen.extend(view.channel));
        } else if head == u64::MAX && before.head != head {
            // A queue that is closed in the call that grew it is never seen to rise.
            channel.note_rise(now);
        }
        let end = End { next_weight: view.next_to_send.1, ..end };
        channel.is_local = view.writer.is_some() && view.reader.is_some();
        if let Some(writer) = view.writer {
            (channel.ends[0], channel.footprints[0]) = (end, Some(footprint));
            if pushed != before.pushed {
                (channel.written_at, self.processes[writer as usize].moved_at) = (now, now);
            }
        }
        if let Some(reader) = view.reader {
            (channel.ends[1], channel.footprints[1]) = (end, Some(footprint));
            if head != before.head {
                channel.stirred_at =
                    (now >= channel.read_at + STILL_AFTER).then_some(now).or(channel.stirred_at);
                (channel.read_at, self.processes[reader as usize].moved_at) = (now, now);
            }
        }
        let ends = &channel.ends[usize::from(channel.is_local)..];
        channel.most_room = channel.most_room.max(ends.iter().map(|end| end.share + end.loan).sum());
        true
    }

    /// The process that must move first, if this one waits for something that is not already on its way.
    pub fn awaited(&self, process: ProcessId) -> Option<ProcessId> {
        match self.processes[process as usize].wait {
            WaitView::Read(id) => {
                let [writer, reader] = &self.channels[id as usize].ends;
                (writer.pushed < reader.wanted).then(|| self.graph.channel(id).writer)
            }
            WaitView::Write(id) => {
                self.channels[id as usize].is_full().then(|| self.graph.channel(id).reader)
            }
            WaitView::Free | WaitView::Saving | WaitView::Over(_) => None,
        }
    }

    /// Since when none of these processes has done anything, or been sent anything that it waits for.
    pub fn still_since(&self, processes: &[ProcessId]) -> Time {
        let still_since = |&process: &ProcessId| {
            let Process { wait, moved_at, stirred_at, .. } = self.processes[process as usize];
            let answered_at = match wait {
                WaitView::Read(id) => self.channels[id as usize].written_at,
                WaitView::Write(id) => self.channels[id as usize].read_at,
                WaitView::Saving => self.saved_at,
                WaitView::Free | WaitView::Over(_) => 0,
            };
            moved_at.max(stirred_at).max(answered_at)
        };
        processes.iter().map(still_since).max().unwrap_or(0)
    }

    /// A process, and all that it waits on in turn.
    pub fn chain(&self, process: ProcessId) -> Vec<ProcessId> {
        let mut is_seen = vec![false; self.processes.len()];
        let chain = std::iter::successors(Some(process), |&last| self.awaited(last));
        chain.take_while(|&next| !std::mem::replace(&mut is_seen[next as usize], true)).collect()
    }

    fn find_deadlocks(&mut self) {
        let mut standing = vec![];
        self.walks.fill(ProcessId::MAX);
        for start in 0..self.processes.len() as ProcessId {
            let mut next = Some(start);
            while let Some(at) = next.filter(|&at| self.walks[at as usize] == ProcessId::MAX) {
                self.walks[at as usize] = start;
                next = self.awaited(at);
            }
            if let Some(member) = next.filter(|&member| self.walks[member as usize] == start) {
                standing.push(self.episode_of(from_least(self.chain(member))));
            }
        }
        for (index, episode) in self.episodes.iter_mut().enumerate() {
            if episode.is_open {
                episode.lasted = self.changed_at.saturating_sub(episode.began);
            }
            episode.is_open = standing.contains(&index);
        }
    }

    fn episode_of(&mut self, cycle: Vec<ProcessId>) -> usize {
        let state = |&process: &ProcessId| {
            let wait = self.processes[process as usize].wait;
            let (WaitView::Read(id) | WaitView::Write(id)) = wait else { unreachable!() };
            let [writer, reader] = self.channels[id as usize].ends;
            (wait, [writer.pushed, reader.pushed, reader.head])
        };
        let state: Vec<_> = cycle.iter().map(state).collect();
        self.episodes.iter().rposition(|episode| episode.is_open && episode.state == state).unwrap_or_else(
            || {
                let is_true = state.iter().all(|(wait, _)| matches!(wait, WaitView::Read(_)));
                self.episodes.push(Episode {
                    cycle,
                    state,
                    is_true,
                    is_open: true,
                    began: self.changed_at,
                    lasted: 0,
                    risen: vec![],
                    is_spent: false,
                    due_since: None,
                });
                self.episodes.len() - 1
            },
        )
    }

    /// For each end of each full queue that these processes wait on, if it has not been read since some time:
    /// the memory with which it would let its writer go on, and its worker's budget.
    pub fn remedies(&self, processes: &[ProcessId], unread_since: Time) -> Vec<(u64, &Budget)> {
        let full = processes.iter().filter_map(|&process| match self.processes[process as usize].wait {
            WaitView::Write(id) if self.channels[id as usize].read_at <= unread_since => Some(id),
            _ => None,
        });
        let remedy = |id: ChannelId, side: usize| {
            let (channel, spec) = (&self.channels[id as usize], self.graph.channel(id));
            let ([writer, reader], footprint) = (channel.ends, channel.footprints[side]?);
            // Only whole tokens can leave the writer's end.
            let unsent =
                (writer.weight.saturating_sub(writer.share) + footprint.sizes.heaviest()).min(writer.weight);
            let is_far = side == 1 && !channel.is_local;
            let pinned = channel.ends[side].pinned;
            let share = pinned + if is_far { reader.weight + unsent } else { writer.weight };
            let weight = |tokens: u32| u64::from(tokens) * footprint.sizes.heaviest();
            let memory =
                footprint.memory(share.max(weight(footprint.read_tokens)) + weight(footprint.write_tokens));
            let (_, budget) = self.processes[[spec.writer, spec.reader][side] as usize].host.as_ref()?;
            // A queue that spills needs no memory to go on.
            let memory =
                if pinned > 0 && budget.disk.room_for(Claim::Spare) >= budget.limit() { 0 } else { memory };
            Some((memory.saturating_sub(channel.ends[side].reserved), &**budget))
        };
        full.flat_map(|id| [remedy(id, 0), remedy(id, 1)]).flatten().collect()
    }
}

impl Episode {
    pub fn has_full(&self, channel: ChannelId) -> bool {
        self.state.iter().any(|(wait, _)| *wait == WaitView::Write(channel))
    }
}

impl Channel {
    /// The weight in memory at its ends.
    pub fn fill(&self) -> u64 {
        self.ends[0].weight + if self.is_local { 0 } else { self.ends[1].weight }
    }

    /// Whether a blocked writer would stay so when everything in flight has arrived.
    fn is_full(&self) -> bool {
        let [writer, reader] = &self.ends;
        let has_all_it_asked_for = reader.pushed > reader.head && reader.pushed >= reader.wanted;
        let lacks_room = match self.is_local {
            true => reader.weight > reader.share,
            false => reader.pushed == writer.sent && reader.weight + writer.next_weight > reader.share,
        };
        has_all_it_asked_for && lacks_room && !reader.awaits_disk
    }

    fn note_rise(&mut self, now: Time) {
        self.still_rises += u32::from(self.is_still(now));
        self.received_before_rise = self.ends[1].pushed;
    }

    /// It has stopped moving, or had when its writer last wrote.
    fn is_still(&self, now: Time) -> bool {
        now >= self.read_at + STILL_AFTER || self.stirred_at.is_some_and(|at| at >= self.written_at)
    }
}

/// A cycle in the one form in which it can be compared.
pub fn from_least<T: Ord>(mut cycle: Vec<T>) -> Vec<T> {
    let least = (0..cycle.len()).min_by_key(|&index| &cycle[index]).unwrap_or(0);
    cycle.rotate_left(least);
    cycle
}

impl fmt::Display for Picture<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (id, process) in self.processes.iter().enumerate() {
            write!(f, "p{id}:{:?}", process.wait)?;
            if let WaitView::Read(channel) | WaitView::Write(channel) = process.wait {
                let [writer, reader] = self.channels[channel as usize].ends;
                write!(
                    f,
                    "[{}>{}>{} in {}+{}]",
                    writer.pushed, reader.pushed, reader.head, writer.share, reader.share
                )?;
            }
            write!(f, " ")?;
        }
        self.episodes
            .iter()
            .filter(|episode| episode.is_open)
            .try_for_each(|episode| write!(f, "{:?}", episode.cycle))
    }
}
