//! Older snapshots, which keep a backlog out of a checkpoint if this shard alone can write it again.
//!
//! A process can be *rewound* if everything upstream of it is in this shard. While such a process feeds a backlog,
//! it and all those upstream are saved twice a second. A checkpoint then takes a snapshot from before the reader's
//! position. All the other readers are ahead of that, which is always allowed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::checkpoint::Snapshot;
use kahn_protocol::light::Home;
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Processes;

const PERIOD: Time = 500 * MILLISECOND;
const PERIOD_PER_PROCESS: Time = 50 * MICROSECOND;
/// A backlog that is older than this is saved, so that a replay stays short and live input is freed.
const LONGEST_REWIND: Time = 20 * SECOND;
/// A process is still saved for this long after its backlog has gone.
const LINGER: Time = 5 * SECOND;
const LARGEST_STATE: u64 = 64 << 10;
/// A run begins with a snapshot of each process that can be rewound, unless there are more than this.
const MOST_SEEDED: usize = 4096;
/// Fewer tokens than this are just on their way.
const LEAST_TOKENS: u64 = 4;

/// A process at an earlier firing boundary.
pub(crate) struct OlderSnapshot {
    pub inputs: Vec<u64>,
    pub outputs: Vec<u64>,
    pub state: Bytes,
    _charge: Staged,
}

#[derive(Default)]
struct History {
    /// Oldest first, each with the last time at which the process was there.
    snapshots: VecDeque<(Time, Arc<OlderSnapshot>)>,
    /// So many come before one that a durable checkpoint has had. Live input may be freed up to that.
    superseded: usize,
    wanted_at: Time,
}

pub(crate) struct Older {
    /// The processes that can be rewound, writers first.
    order: Vec<ProcessIndex>,
    histories: BTreeMap<ProcessIndex, History>,
    budget: Arc<Budget>,
    due_at: Time,
}

impl Older {
    pub fn new(plan: &ShardPlan, processes: &Processes, channels: &Channels, budget: Arc<Budget>) -> Self {
        let channel_inputs = |index: ProcessIndex| {
            processes[index].inputs().filter(|&queue| channels[queue].is_channel()).count()
        };
        let mut unordered: Vec<usize> = processes.indexes().map(channel_inputs).collect();
        let mut ready: Vec<_> = processes.indexes().filter(|index| unordered[index.index()] == 0).collect();
        let mut order = vec![];
        while let Some(index) = ready.pop() {
            if processes[index].is_sink || plan.processes[index.index()].state_bytes > LARGEST_STATE {
                continue;
            }
            order.push(index);
            for reader in processes[index].outputs().filter_map(|queue| channels[queue].reader) {
                unordered[reader.index()] -= 1;
                ready.extend((unordered[reader.index()] == 0).then_some(reader));
            }
        }
        Self { order, histories: BTreeMap::new(), budget, due_at: 0 }
    }

    /// A light checkpoint is taken often, so it avoids smaller backlogs than a durable one.
    fn has_backlog(&self, channels: &Channels, queue: QueueIndex, home: Home) -> bool {
        let least = (self.budget.limit() / 256).min(if home == Home::Light { 256 << 10 } else { 4 << 20 });
        channels.queue(queue).len() >= LEAST_TOKENS && channels.queue(queue).weight() >= least
    }

    /// Starts a history with a restored snapshot, since the backlog that it left out is about to come back.
    pub fn seed(&mut self, now: Time, index: ProcessIndex, snapshot: &Snapshot) {
        if snapshot.ending.is_none() && self.order.len() <= MOST_SEEDED && self.order.contains(&index) {
            let [inputs, outputs] = [&snapshot.inputs, &snapshot.outputs]
                .map(|ports| ports.iter().map(|port| port.position).collect());
            self.histories.insert(index, History { wanted_at: now, ..History::default() });
            self.add(now, index, inputs, outputs, Bytes::copy_from_slice(&snapshot.state));
        }
    }

    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.due_at
    }

    /// Forgets what is no longer needed, and returns the processes that should be saved now.
    pub fn review(&mut self, now: Time, processes: &Processes, channels: &Channels) -> Vec<ProcessIndex> {
        // A backlog that builds from the start needs a snapshot from then.
        let wants_all = self.due_at == 0 && self.order.len() <= MOST_SEEDED;
        self.due_at = now + PERIOD.max(self.order.len() as Time * PERIOD_PER_PROCESS);
        for &index in self.order.iter().rev() {
            let is_wanted = processes[index].outputs().any(|queue| {
                let history = channels[queue].reader.and_then(|reader| self.histories.get(&reader));
                history.is_some_and(|history| history.wanted_at == now)
                    || self.has_backlog(channels, queue, Home::Light)
            });
            if is_wanted || wants_all {
                self.histories.entry(index).or_default().wanted_at = now;
            }
        }
        self.histories.retain(|_, history| now < history.wanted_at + LINGER);
        for history in self.histories.values_mut() {
            while history.snapshots.pop_front_if(|(at, _)| now >= *at + LONGEST_REWIND).is_some() {
                history.superseded = history.superseded.saturating_sub(1);
            }
        }
        self.histories.keys().copied().filter(|&index| processes[index].is_open()).collect()
    }

    pub fn add(&mut self, now: Time, index: ProcessIndex, inputs: Vec<u64>, outputs: Vec<u64>, state: Bytes) {
        let snapshots = &mut self.histories.get_mut(&index).expect("it has a history").snapshots;
        let bytes = state.len() + 8 * (inputs.len() + outputs.len()) + 2 * size_of::<OlderSnapshot>();
        if let Some(charge) = self.budget.stage_light(bytes as u64) {
            snapshots.push_back((now, OlderSnapshot { inputs, outputs, state, _charge: charge }.into()));
        }
    }

    /// Gives its memory back.
    pub fn clear(&mut self) {
        self.histories.clear();
    }

    pub fn has_history(&self, index: ProcessIndex) -> bool {
        self.histories.contains_key(&index)
    }

    /// A durable checkpoint has this snapshot of a process, or else a fresh one. No later one may go back further.
    pub fn note_durable(&mut self, index: ProcessIndex, taken: Option<&Arc<OlderSnapshot>>) {
        if let Some(History { snapshots, superseded, .. }) = self.histories.get_mut(&index) {
            let is_taken = |(_, snapshot): &(_, _)| taken.is_some_and(|taken| Arc::ptr_eq(taken, snapshot));
            *superseded = snapshots.iter().position(is_taken).unwrap_or(snapshots.len());
        }
    }

    /// The latest snapshots that leave the backlogs out, among processes that are still to be saved. None of them
    /// is behind its writer's, since the tokens between the two are gone.
    pub fn choose(
        &self,
        home: Home,
        processes: &Processes,
        channels: &Channels,
        is_pending: impl Fn(ProcessIndex) -> bool,
    ) -> Vec<(ProcessIndex, Arc<OlderSnapshot>)> {
        // By queue: how far back its writer can go, and then how far back it must.
        let (mut earliest, mut latest) = (BTreeMap::new(), BTreeMap::new());
        let mut usable = vec![];
        for &index in self.order.iter().filter(|&&index| is_pending(index)) {
            let (Some(history), process) = (self.histories.get(&index), &processes[index]) else { continue };
            let is_fed = |snapshot: &&Arc<OlderSnapshot>| {
                process.inputs().zip(&snapshot.inputs).all(|(queue, position)| {
                    !channels[queue].is_channel()
                        || earliest.get(&queue).is_some_and(|first| first <= position)
                })
            };
            let allowed =
                history.snapshots.range(if home == Home::Durable { history.superseded } else { 0 }..);
            let snapshots: Vec<_> = allowed.map(|(_, snapshot)| snapshot).filter(is_fed).collect();
            if let Some(first) = snapshots.first() {
                earliest.extend(process.outputs().zip(first.outputs.iter().copied()));
                usable.push((index, snapshots));
            }
        }
        let mut chosen = vec![];
        for (index, snapshots) in usable.into_iter().rev() {
            let limit = |queue: QueueIndex| {
                let head = channels.queue(queue).head();
                let is_avoidable = self.has_backlog(channels, queue, home) && earliest[&queue] <= head;
                latest.get(&queue).copied().or(is_avoidable.then_some(head)).unwrap_or(u64::MAX)
            };
            let limits: Vec<u64> = processes[index].outputs().map(limit).collect();
            if limits.iter().any(|&limit| limit < u64::MAX) {
                let fits = |snapshot: &&Arc<OlderSnapshot>| {
                    snapshot.outputs.iter().zip(&limits).all(|(a, b)| a <= b)
                };
                let snapshot = snapshots.into_iter().rfind(fits).expect("the earliest is within every limit");
                latest.extend(processes[index].inputs().zip(snapshot.inputs.iter().copied()));
                chosen.push((index, snapshot.clone()));
            }
        }
        chosen
    }
}
