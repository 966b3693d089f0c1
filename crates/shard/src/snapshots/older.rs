//! Older snapshots, which keep a backlog out of a checkpoint if its writers can cheaply write it again.
//!
//! While a [rewindable](super::rewindable) process feeds a backlog, it and all those upstream are saved twice a
//! second. A checkpoint then takes a snapshot from before the reader's position. All the other readers are ahead of
//! that, which is always allowed. Writers in other shards are told beforehand how far back to go.
//!
//! It applies if the writer and everything upstream each declare under 63 KiB of state and lie on no loop. None may be
//! a kind of your own, a Python stage or a command, since this replay is not compared by checksum. An antenna's raw
//! blocks, which wait up to 6 s for a verdict, are such a backlog.
//!
//! The snapshots are kept for 20 s, or for up to two minutes if the backlog is that old. A checkpoint never goes back
//! further than the one before it.
//!
//! The design is explained in `journal/decisions/light-checkpoints.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use super::rewindable::{Rewindable, is_small};
use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{ChannelMessage, Rewind};
use crate::outbox::Outbox;
use crate::processes::{Process, Processes, Wait};

const PERIOD: Time = 500 * MILLISECOND;
const PERIOD_PER_PROCESS: Time = 50 * MICROSECOND;
/// Snapshots are kept this long, since a backlog may yet build.
const KEPT: Time = 20 * SECOND;
/// One that a backlog needs is kept longer, but not for ever, so that live input is freed...
const LONGEST_REWIND: Time = 120 * SECOND;
/// ...and only until its process has written one of so many parts of the worker's memory.
const REWOUND_MEMORY_PARTS: u64 = 4;
/// A process is still saved for this long after its backlog has gone.
const LINGER: Time = 5 * SECOND;
/// A run begins with a snapshot of each process that may be rewindable, unless there are more than this.
const MOST_SEEDED: usize = 4096;
/// Fewer tokens than this are just on their way, unless their reader waits for another input.
const LEAST_TOKENS: u64 = 4;
const ANY: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub(super) enum Backlog {
    /// A checkpoint leaves it out.
    Large,
    /// It may become large, so its writers need snapshots from before it.
    Building,
}

impl Backlog {
    const ALL: [Self; 2] = [Self::Large, Self::Building];

    fn least_weight(self) -> u64 {
        match self {
            Self::Large => 4 << 20,
            Self::Building => 256 << 10,
        }
    }
}

/// A process at an earlier firing boundary.
pub(crate) struct OlderSnapshot {
    pub inputs: Vec<u64>,
    pub outputs: Vec<u64>,
    pub state: Bytes,
    at: Time,
    /// How often the process had fired in this run, and the weight that it had written.
    pub firings: u64,
    written: u64,
    _charge: Staged,
}

impl OlderSnapshot {
    /// Whether it has written no more than this on each output.
    fn is_within(&self, limits: &[u64]) -> bool {
        self.outputs.iter().zip(limits).all(|(position, limit)| position <= limit)
    }
}

#[derive(Default)]
struct History {
    /// Oldest first.
    snapshots: VecDeque<Arc<OlderSnapshot>>,
    /// So many come before one that a durable checkpoint has had. Live input may be freed up to that.
    superseded: usize,
    wanted_at: Time,
}

impl History {
    /// Drops the old snapshots, but for those from `needed` on.
    fn expire(&mut self, now: Time, needed: Time) {
        let is_expired = |at: Time| now >= at + if at >= needed { LONGEST_REWIND } else { KEPT };
        while self.snapshots.pop_front_if(|snapshot| is_expired(snapshot.at)).is_some() {
            self.superseded = self.superseded.saturating_sub(1);
        }
    }
}

pub(crate) struct Older {
    rewindable: Rewindable,
    is_seeded: bool,
    histories: BTreeMap<ProcessIndex, History>,
    /// For the ends of channels between shards: what the reader last asked of the writer, if anything.
    asked: BTreeMap<QueueIndex, Rewind>,
    budget: Arc<Budget>,
    due_at: Time,
}

fn written_weight(process: &Process, channels: &Channels) -> u64 {
    process.outputs().map(|queue| channels.queue(queue).written_weight()).sum()
}

impl Older {
    pub fn new(processes: &Processes, channels: &Channels, budget: Arc<Budget>) -> Self {
        Self {
            rewindable: Rewindable::new(processes, channels),
            is_seeded: processes.iter().filter(|process| is_small(process)).count() <= MOST_SEEDED,
            histories: BTreeMap::new(),
            asked: BTreeMap::new(),
            budget,
            due_at: 0,
        }
    }

    /// A queue's writer, in another shard, can be rewound.
    pub fn note_rewindable(
        &mut self,
        queue: QueueIndex,
        processes: &Processes,
        channels: &Channels,
        outbox: &mut Outbox,
    ) {
        self.rewindable.note_far_writer(channels, queue);
        self.rewindable.extend(processes, channels, outbox);
    }

    pub fn is_rewindable(&self, index: ProcessIndex) -> bool {
        self.rewindable.has(index)
    }

    /// A channel's other end has a new life, which has been told nothing and has asked for nothing.
    pub fn meet_again(&mut self, queue: QueueIndex, channels: &Channels, outbox: &mut Outbox) {
        self.asked.remove(&queue);
        if channels[queue].writer.is_some_and(|writer| self.is_rewindable(writer)) {
            channels.tell(queue, ChannelMessage::Rewindable, outbox);
        }
    }

    /// Notes what a queue's reader asks for. Returns whether that has changed.
    pub fn note_asked(&mut self, queue: QueueIndex, rewind: Rewind) -> bool {
        if rewind == [ANY; 2] {
            self.asked.remove(&queue).is_some()
        } else {
            self.asked.insert(queue, rewind) != Some(rewind)
        }
    }

    /// The position that a queue's writer must go back to, to leave out its backlog.
    fn backlog_start(
        &self,
        processes: &Processes,
        channels: &Channels,
        index: QueueIndex,
        backlog: Backlog,
    ) -> u64 {
        let least = (self.budget.limit() / 256).min(backlog.least_weight());
        let queue = channels.queue(index);
        let waits_for_other = |reader| matches!(processes[reader].wait, Wait::Read(input) if input != index);
        let stands = queue.len() >= LEAST_TOKENS || channels[index].reader.is_some_and(waits_for_other);
        let own = if stands && queue.weight() >= least { queue.head() } else { ANY };
        let asked = self.asked.get(&index).filter(|_| channels[index].reader.is_none());
        asked.map_or(own, |asked| own.min(asked[backlog as usize]))
    }

    #[inline]
    pub fn due_at(&self) -> Time {
        self.due_at
    }

    /// Tells writers in other shards how far back to go, and forgets what is no longer needed. Returns the
    /// processes that should be saved now.
    pub fn review(
        &mut self,
        now: Time,
        processes: &Processes,
        channels: &Channels,
        outbox: &mut Outbox,
    ) -> Vec<ProcessIndex> {
        self.rewindable.extend(processes, channels, outbox);
        let mut due = vec![];
        // A backlog that builds from the start needs a snapshot from then, before other shards have been heard.
        if self.due_at == 0 && self.is_seeded {
            let is_seed = |&index: &ProcessIndex| is_small(&processes[index]);
            due.extend(processes.indexes().filter(is_seed).chain(self.rewindable.order().iter().copied()));
            due.iter().for_each(|&index| self.histories.entry(index).or_default().wanted_at = now);
        }
        self.due_at = now + PERIOD.max(self.rewindable.order().len() as Time * PERIOD_PER_PROCESS);
        for &index in self.rewindable.order().iter().rev() {
            let is_wanted = processes[index].outputs().any(|queue| {
                let history = channels[queue].reader.and_then(|reader| self.histories.get(&reader));
                history.is_some_and(|history| history.wanted_at == now)
                    || self.backlog_start(processes, channels, queue, Backlog::Building) != ANY
            });
            if is_wanted {
                self.histories.entry(index).or_default().wanted_at = now;
            }
        }
        self.histories.retain(|_, history| now < history.wanted_at + LINGER);
        if !self.histories.is_empty() || !self.rewindable.far_inputs().is_empty() {
            let chosen =
                Backlog::ALL.map(|backlog| self.choose(backlog, processes, channels, |_| true, |_| Some(0)));
            self.ask_far_writers(&chosen, processes, channels, outbox);
            self.expire(now, &chosen, processes, channels);
        }
        due.extend(self.rewindable.order().iter().filter(|index| self.histories.contains_key(index)));
        due.sort();
        due.dedup();
        due.retain(|&index| processes[index].is_open() && !processes[index].is_away);
        due
    }

    fn ask_far_writers(
        &mut self,
        chosen: &[Chosen; 2],
        processes: &Processes,
        channels: &Channels,
        outbox: &mut Outbox,
    ) {
        for queue in self.rewindable.far_inputs().to_vec() {
            let reader = channels[queue].owner();
            let rewind = Backlog::ALL.map(|backlog| match chosen[backlog as usize].get(&reader) {
                Some(snapshot) => {
                    let port = processes[reader].inputs().position(|input| input == queue);
                    snapshot.inputs[port.expect("a queue is an input of its reader")]
                }
                None => self.backlog_start(processes, channels, queue, backlog),
            });
            if self.note_asked(queue, rewind) && !channels[queue].closed {
                channels.tell(queue, ChannelMessage::Rewind(rewind), outbox);
            }
        }
    }

    fn expire(&mut self, now: Time, chosen: &[Chosen; 2], processes: &Processes, channels: &Channels) {
        let most = self.budget.limit() / REWOUND_MEMORY_PARTS;
        for (index, history) in &mut self.histories {
            let needed = chosen.iter().filter_map(|chosen| chosen.get(index));
            let needed = needed
                .filter(|snapshot| written_weight(&processes[*index], channels) <= snapshot.written + most);
            history.expire(now, needed.map(|snapshot| snapshot.at).min().unwrap_or(now));
        }
    }

    /// Adds a snapshot of a process as it is now.
    pub fn add(
        &mut self,
        now: Time,
        index: ProcessIndex,
        process: &Process,
        channels: &Channels,
        state: Bytes,
    ) {
        let inputs = Vec::from_iter(process.inputs().map(|queue| channels.queue(queue).head()));
        let outputs = Vec::from_iter(process.outputs().map(|queue| channels.queue(queue).pushed()));
        let (firings, written) = (process.load.firings, written_weight(process, channels));
        let snapshots = &mut self.histories.get_mut(&index).expect("it has a history").snapshots;
        let bytes = state.len() + 8 * (inputs.len() + outputs.len()) + 2 * size_of::<OlderSnapshot>();
        if let Some(_charge) = self.budget.stage_floor(bytes as u64) {
            snapshots.push_back(
                OlderSnapshot { inputs, outputs, state, at: now, firings, written, _charge }.into(),
            );
        }
    }

    /// Gives its memory back.
    pub fn clear(&mut self) {
        self.histories.clear();
    }

    pub fn forget(&mut self, index: ProcessIndex) {
        self.histories.remove(&index);
    }

    pub fn has_history(&self, index: ProcessIndex) -> bool {
        self.histories.contains_key(&index)
    }

    /// A durable checkpoint has this snapshot of a process, or else a fresh one. No later one may go back further.
    pub fn note_durable(&mut self, index: ProcessIndex, taken: Option<&Arc<OlderSnapshot>>) {
        if let Some(History { snapshots, superseded, .. }) = self.histories.get_mut(&index) {
            let is_taken = |snapshot| taken.is_some_and(|taken| Arc::ptr_eq(taken, snapshot));
            *superseded = snapshots.iter().position(is_taken).unwrap_or(snapshots.len());
        }
    }

    /// A chosen snapshot, and then its process's later ones.
    pub fn since<'a>(
        &'a self,
        index: ProcessIndex,
        chosen: &'a Arc<OlderSnapshot>,
    ) -> impl Iterator<Item = &'a Arc<OlderSnapshot>> {
        let snapshots = self.histories.get(&index).into_iter().flat_map(|history| &history.snapshots);
        [chosen].into_iter().chain(snapshots.filter(|snapshot| snapshot.at > chosen.at))
    }

    /// The latest snapshots that leave the backlogs out, among processes that are still to be saved. None of them
    /// is behind its writer's, since the tokens between the two are gone. `far_back` is how far back a writer in
    /// another shard goes, if it does.
    pub(super) fn choose(
        &self,
        backlog: Backlog,
        processes: &Processes,
        channels: &Channels,
        is_pending: impl Fn(ProcessIndex) -> bool,
        far_back: impl Fn(QueueIndex) -> Option<u64>,
    ) -> Chosen {
        // By queue: how far back its writer can go, and then how far back it must.
        let far = self.rewindable.far_inputs().iter().filter_map(|&queue| Some((queue, far_back(queue)?)));
        let (mut earliest, mut latest) = (BTreeMap::from_iter(far), BTreeMap::new());
        let mut usable = vec![];
        for &index in self.rewindable.order().iter().filter(|&&index| is_pending(index)) {
            let (Some(history), process) = (self.histories.get(&index), &processes[index]) else { continue };
            let is_usable = |snapshot: &OlderSnapshot| {
                process.inputs().zip(&snapshot.inputs).all(|(queue, position)| {
                    !channels[queue].is_channel()
                        || earliest.get(&queue).is_some_and(|first| first <= position)
                })
            };
            // If one is usable, so are all after it.
            let first = history.snapshots.partition_point(|snapshot| !is_usable(snapshot));
            let first = match backlog {
                Backlog::Large => first.max(history.superseded),
                Backlog::Building => first,
            };
            if let Some(snapshot) = history.snapshots.get(first) {
                earliest.extend(process.outputs().zip(snapshot.outputs.iter().copied()));
                usable.push((index, history.snapshots.range(first..)));
            }
        }
        let mut chosen = Chosen::new();
        for (index, mut snapshots) in usable.into_iter().rev() {
            let limit = |queue: QueueIndex| {
                let start = self.backlog_start(processes, channels, queue, backlog);
                latest.get(&queue).copied().unwrap_or(if earliest[&queue] <= start { start } else { ANY })
            };
            let limits: Vec<u64> = processes[index].outputs().map(limit).collect();
            if limits.iter().any(|&limit| limit < ANY) {
                let snapshot = snapshots.rfind(|snapshot| snapshot.is_within(&limits));
                let snapshot = snapshot.expect("the earliest is within every limit");
                latest.extend(processes[index].inputs().zip(snapshot.inputs.iter().copied()));
                chosen.insert(index, snapshot.clone());
            }
        }
        chosen
    }
}

/// The processes that give older snapshots.
pub(crate) type Chosen = BTreeMap<ProcessIndex, Arc<OlderSnapshot>>;
