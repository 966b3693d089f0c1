//! Queues that start with room for seconds of their stream, so that one late process does not stop all others.
//!
//! The inputs of a process that [may wait](kahn_process::Declaration::may_wait) get as long as it declares. The channels
//! of an *exchange*, in which every reader needs many writers and every writer feeds many readers, get 7 s. Two things
//! come first, and make them shallower:
//!
//! - **Floors.** A token that waits in a queue is also kept by the writers before it. So all queues of a job are cut by
//!   one factor, until every worker can keep what it sends in that time in a quarter of its memory.
//! - **Backlogs and guests.** The room comes from the discretionary part, and leaves half of a worker's memory free: for
//!   floors, for loans, and for processes that move there.
//!
//! The design is explained in `journal/decisions/room-for-late-workers.md`.

use kahn_network::placement::{Host, Slot};
use kahn_network::{Graph, GraphChannel};
use kahn_protocol::budget::discretionary;
use kahn_protocol::limits::FLOOR_PERIOD;
use kahn_protocol::plan::{Beyond, EndPlan, ShardPlan, largest_where};
use kahn_protocol::time::SECOND;

use super::Planner;
use super::sizing::{LARGEST_CAPACITY, PORT_TOKENS};

/// An exchange's writers and readers each have at least so many ports.
const EXCHANGE_PORTS: usize = 8;
/// Most slow spells of a shared machine cost it less than this.
const EXCHANGE_SECONDS: f64 = 7.0;
/// An unpaced job keeps its queues full, which takes memory and makes checkpoints rarer. That pays only among so many
/// workers that one is often late.
const FEWEST_UNPACED_WORKERS: usize = 8;
/// An unpaced job with cores to spare has run at about so many times its declared traffic.
const LIKELY_PACE: f64 = 2.0;
/// Loans leave floors one of so many parts of a worker's budget.
const FLOOR_PARTS: f64 = 4.0;
/// With no backlog, a token is kept until its reader's next floor, and then until the release has come back.
const KEPT_SECONDS: f64 = 1.5 * FLOOR_PERIOD as f64 / SECOND as f64;

/// What deep queues may take on a worker that has `room` after its reservations, and has `given` some of that to queues.
pub(super) fn allowance(memory: u64, room: u64, given: u64) -> u64 {
    ((discretionary(room) - given) / 4 * 3).min(room.saturating_sub(given + memory / 2))
}

/// Whether an unpaced job's workers could keep what they send from one floor to the next. If not, floors would only slow
/// it, and it is better off with the whole depth.
pub(crate) fn can_keep_unpaced(graph: &Graph, slots: &[Slot], hosts: &[Host]) -> bool {
    let threads: f64 = hosts.iter().map(|host| f64::from(host.threads)).sum();
    let pace = LIKELY_PACE.min(threads / graph.processes.iter().map(|process| process.cost).sum::<f64>());
    let mut left = Vec::from_iter(hosts.iter().map(|host| host.memory as f64 / FLOOR_PARTS));
    for channel in graph.channels.iter().filter(|channel| !channel.is_traffic_guessed) {
        let [from, to] = [channel.writer, channel.reader].map(|process| slots[process as usize]);
        left[from.worker as usize] -= if from == to { 0.0 } else { channel.traffic * pace * KEPT_SECONDS };
    }
    left.into_iter().all(|bytes| bytes >= 0.0)
}

pub(super) struct Depths<'a> {
    planner: &'a Planner<'a>,
    /// The part of its seconds that each queue may have.
    part: f64,
}

impl<'a> Depths<'a> {
    pub fn new(planner: &'a Planner, slots: &[Slot]) -> Self {
        let whole = Self { planner, part: 1.0 };
        // A job that states no pace is taken to have none, until a run has found otherwise.
        let is_paced = planner.job.is_paced || planner.pace().is_some();
        let has_run_out = planner.grows_largest;
        if has_run_out || !is_paced && planner.workers.len() < FEWEST_UNPACED_WORKERS {
            Self { part: 0.0, ..whole }
        } else if is_paced && planner.keeps() {
            Self { part: whole.part_that_can_be_kept(slots, planner.pace().unwrap_or(1.0)), ..whole }
        } else if planner.job.may_outrun_machines(planner.workers)
            && can_keep_unpaced(planner.graph, slots, planner.hosts)
        {
            Self { part: whole.part_that_can_be_kept(slots, 0.0), ..whole }
        } else {
            whole
        }
    }

    fn part_that_can_be_kept(&self, slots: &[Slot], pace: f64) -> f64 {
        let Planner { graph, hosts, .. } = self.planner;
        let longest = |sort: fn(&Self, &GraphChannel) -> f64| {
            graph.channels.iter().map(|channel| sort(self, channel)).fold(0.0, f64::max)
        };
        // On its way a token may wait in one queue of each sort.
        let deepest = longest(Self::for_waiting) + longest(Self::for_exchange);
        let always = KEPT_SECONDS * pace;
        // By worker: the bytes that it has left for deep queues, and those that they would have it keep.
        let mut kept = Vec::from_iter(hosts.iter().map(|host| (host.memory as f64 / FLOOR_PARTS, 0.0)));
        for channel in &graph.channels {
            let [from, to] = [channel.writer, channel.reader].map(|process| slots[process as usize]);
            let (waiting, own) = (self.for_waiting(channel), self.seconds(channel));
            // A guess can be a hundred times too high, and would cut every queue of the job.
            if from != to && (own > 0.0 || !channel.is_traffic_guessed) {
                let (left, wanted) = &mut kept[from.worker as usize];
                *left -= channel.traffic * always;
                *wanted += channel.traffic * if waiting > 0.0 { own } else { deepest };
            }
        }
        let parts = kept.into_iter().filter(|&(_, wanted)| wanted > 0.0).map(|(left, wanted)| left / wanted);
        parts.fold(1.0, f64::min).max(0.0)
    }

    fn seconds(&self, channel: &GraphChannel) -> f64 {
        self.for_waiting(channel) + self.for_exchange(channel)
    }

    fn for_waiting(&self, channel: &GraphChannel) -> f64 {
        self.planner.graph.process(channel.reader).may_wait
    }

    fn for_exchange(&self, channel: &GraphChannel) -> f64 {
        let [writer, reader] = [channel.writer, channel.reader].map(|id| self.planner.graph.process(id));
        let is_exchange = writer.outputs.len().min(reader.inputs.len()) >= EXCHANGE_PORTS;
        if is_exchange && self.planner.workers.len() > 1 { EXCHANGE_SECONDS } else { 0.0 }
    }

    /// The share that an end would like, or the window if it is a writer's.
    fn wish(&self, end: &EndPlan) -> u64 {
        if end.stated > 0 || matches!(end.beyond, Beyond::Store { .. } | Beyond::Journal { .. }) {
            return 0;
        }
        let channel = self.planner.channel(end.channel);
        let weight = |seconds: f64| LARGEST_CAPACITY.min((self.part * seconds * channel.traffic) as u64);
        let backlog = weight(self.for_waiting(channel));
        let exchanged = weight(self.for_exchange(channel)).min(PORT_TOKENS * channel.sizes.heaviest());
        match end.beyond {
            // A shard takes tokens while their reader waits, but not while its machine is late.
            Beyond::Reader(_) => backlog.min(2 * end.footprint.write_weight()).max(exchanged),
            _ => backlog + exchanged,
        }
    }

    /// Raises the shares of one worker's ends, all to the same part of their wishes, by no more memory than is `allowed`.
    pub fn deepen(&self, shards: &mut [&mut ShardPlan], allowed: u64) {
        let ends = shards.iter_mut().flat_map(|shard| &mut shard.ends).map(|end| (self.wish(end), end));
        let mut ends = Vec::from_iter(ends.filter(|(wish, end)| *wish > end.share));
        let share = |wish: u64, end: &EndPlan, percent: u64| end.share.max(wish * percent / 100);
        let percent = largest_where(100, |percent| {
            let cost = |(wish, end): &(u64, &mut EndPlan)| {
                end.footprint.grant(share(*wish, end, percent)) - end.footprint.grant(end.share)
            };
            ends.iter().map(cost).fold(0, u64::saturating_add) <= allowed
        });
        ends.iter_mut().for_each(|(wish, end)| end.share = share(*wish, end, percent));
    }
}
