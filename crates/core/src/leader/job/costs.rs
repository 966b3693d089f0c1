//! Putting measured costs in the place of declared ones, and telling slow workers from heavy processes.

use std::collections::BTreeMap;

use kahn_network::placement::{Host, Seat};
use kahn_network::{ChannelId, Graph, GraphProcess};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MICROSECOND, SECOND, Time};

use super::gauge::Window;
use super::speeds::median;

/// What was declared keeps this part of its say, so that idle branches still stay whole and are spread.
const DECLARED_PART: f64 = 0.03;
/// The time of a shorter firing depends on how many come in a burst, and says little of the machine.
const STEADY_FIRING: Time = 50 * MICROSECOND;
/// Like processes on fewer workers give no majority.
const FEWEST_WITNESSES: usize = 3;
/// A worker whose speed is this near to what was expected is taken to have that.
const SAME_SPEED: std::ops::Range<f64> = 0.9..1.11;
/// What a byte of a token may add to a firing by being in another core's cache.
const SECONDS_PER_COLD_BYTE: f64 = 0.1e-9;

/// What the leader has learnt of a job's costs.
pub(super) struct Costs {
    declared_costs: Vec<f64>,
    declared_traffic: Vec<f64>,
    /// By process. Those of one kind, declared cost and size of tokens should take the same time over a firing.
    likeness: Vec<u32>,
    /// Workers' speeds, over what their timings promise.
    corrections: BTreeMap<WorkerId, f64>,
    /// How many times recent moves have doubled what the next must gain.
    pub doublings: f64,
}

fn ports(process: &GraphProcess) -> impl Iterator<Item = ChannelId> {
    process.inputs.iter().chain(&process.outputs).copied()
}

impl Costs {
    pub fn new(graph: &Graph) -> Self {
        let mut numbers = BTreeMap::new();
        let likeness = graph.processes.iter().map(|process| {
            let next = numbers.len() as u32;
            let longest = ports(process).map(|id| graph.channel(id).sizes.largest).max();
            *numbers.entry((process.kind.as_str(), process.cost.to_bits(), longest)).or_insert(next)
        });
        Self {
            declared_costs: graph.processes.iter().map(|process| process.cost).collect(),
            declared_traffic: graph.channels.iter().map(|channel| channel.traffic).collect(),
            likeness: likeness.collect(),
            corrections: BTreeMap::new(),
            doublings: 0.0,
        }
    }

    /// Corrects what a worker was expected to offer.
    pub fn host(&self, worker: WorkerId, expected: Host) -> Host {
        Host { speed: expected.speed * self.correction(worker), ..expected }
    }

    pub fn is_slow(&self, worker: WorkerId) -> bool {
        self.correction(worker) < 1.0
    }

    fn correction(&self, worker: WorkerId) -> f64 {
        self.corrections.get(&worker).copied().unwrap_or(1.0)
    }

    /// Gives the graph the costs and the traffic of a window. The run's workers come with their expected speeds.
    pub fn learn(&mut self, graph: &mut Graph, window: &Window, seats: &[Seat], workers: &[(Contact, f64)]) {
        let corrections = self.corrections_in(window, seats, workers);
        let cost = |(index, seat): (usize, &Seat)| {
            let worker = seat.worker as usize;
            let busy = window.process(index).nanoseconds as f64 / SECOND as f64 / window.seconds();
            busy * workers[worker].1 * corrections[worker]
        };
        let mut costs: Vec<f64> = seats.iter().enumerate().map(cost).collect();
        self.leave_out_caches(&mut costs, graph, window);
        let (measured, declared) = (costs.iter().sum::<f64>(), self.declared_costs.iter().sum::<f64>());
        if measured == 0.0 {
            return;
        }
        let scale = if declared > 0.0 { DECLARED_PART * measured / declared } else { 0.0 };
        for ((process, cost), declared) in graph.processes.iter_mut().zip(costs).zip(&self.declared_costs) {
            process.cost = cost + scale * declared;
        }
        for (index, (channel, declared)) in graph.channels.iter_mut().zip(&self.declared_traffic).enumerate()
        {
            channel.traffic = window.written(index) as f64 / window.seconds() + scale * declared;
        }
        self.corrections = workers.iter().map(|(contact, _)| contact.id).zip(corrections).collect();
    }

    /// Brings each short firing's cost towards that of its like, as far as cache misses could explain the gap.
    /// The stage after a cut pays for them, and would otherwise take that cost along when the cut moves.
    fn leave_out_caches(&self, costs: &mut [f64], graph: &Graph, window: &Window) {
        let mut alike = BTreeMap::<u32, Vec<(usize, f64)>>::new();
        for (index, &likeness) in self.likeness.iter().enumerate() {
            let load = window.process(index);
            if load.nanoseconds < load.firings * STEADY_FIRING {
                alike.entry(likeness).or_default().push((index, load.firings as f64));
            }
        }
        for alike in alike.values().filter(|alike| alike.len() >= FEWEST_WITNESSES) {
            let usual = median(alike.iter().map(|&(index, firings)| costs[index] / firings).collect());
            for &(index, firings) in alike {
                let bytes: u64 = ports(&graph.processes[index]).map(|id| window.written(id as usize)).sum();
                let misses = bytes as f64 * SECONDS_PER_COLD_BYTE / window.seconds();
                costs[index] += (usual * firings - costs[index]).clamp(-misses, misses);
            }
        }
    }

    /// Compares the time that each worker took over long firings with what like ones took elsewhere.
    fn corrections_in(&self, window: &Window, seats: &[Seat], workers: &[(Contact, f64)]) -> Vec<f64> {
        let mut sums = BTreeMap::<u32, BTreeMap<usize, (f64, f64)>>::new();
        let mut all = vec![0.0; workers.len()];
        for (index, seat) in seats.iter().enumerate() {
            let (load, worker) = (window.process(index), seat.worker as usize);
            let work = load.nanoseconds as f64 * workers[worker].1;
            all[worker] += work;
            if load.firings > 0 && load.nanoseconds >= load.firings * STEADY_FIRING {
                let sum = sums.entry(self.likeness[index]).or_default().entry(worker).or_default();
                *sum = (sum.0 + load.firings as f64, sum.1 + work);
            }
        }
        let (mut usual, mut taken) = (vec![0.0; workers.len()], vec![0.0; workers.len()]);
        for alike in sums.values().filter(|alike| alike.len() >= FEWEST_WITNESSES) {
            let each = median(alike.values().map(|(firings, work)| work / firings).collect());
            for (&worker, (firings, work)) in alike {
                usual[worker] += firings * each;
                taken[worker] += work;
            }
        }
        let correction = |worker: usize| {
            let ratio = usual[worker] / taken[worker];
            if taken[worker] > all[worker] / 2.0 && !SAME_SPEED.contains(&ratio) { ratio } else { 1.0 }
        };
        (0..workers.len()).map(correction).collect()
    }
}

#[cfg(test)]
mod tests {
    use kahn_network::GraphChannel;
    use kahn_process::engine::TokenSizes;
    use kahn_protocol::load::{Load, ProcessLoad};

    use super::super::gauge::Gauge;
    use super::*;

    /// The costs and the speeds that are learnt from like processes, each on its own worker for a second.
    /// Each writes so many bytes to itself.
    fn learnt(firings_and_milliseconds: [(u64, Time); 4], bytes: u64) -> ([f64; 4], [f64; 4]) {
        let process = GraphProcess {
            name: String::new(),
            kind: String::new(),
            params: Default::default(),
            group: None,
            role: Default::default(),
            inputs: vec![],
            outputs: vec![],
            state_bytes: 0,
            table_bytes: 0,
            scratch_bytes: 0,
            cost: 0.0,
            saved: None,
        };
        let channel = |id| GraphChannel {
            writer: id,
            writer_port: 0,
            reader: id,
            reader_port: 0,
            capacity: None,
            initial: vec![],
            sizes: TokenSizes { largest: 8, uniform: true },
            write_tokens: 1,
            read_tokens: 1,
            traffic: 0.0,
            feedback: true,
            on_cycle: true,
        };
        let processes = (0..4).map(|id| GraphProcess { outputs: vec![id], ..process.clone() }).collect();
        let mut graph = Graph { name: String::new(), processes, channels: (0..4).map(channel).collect() };
        let (mut costs, mut gauge) = (Costs::new(&graph), Gauge::new(0, &graph, 4));
        let places = [0, 1, 2, 3].map(|worker| Seat { worker, thread: 0 });
        gauge.begin(SECOND, &graph);
        for (seat, (firings, milliseconds)) in places.into_iter().zip(firings_and_milliseconds) {
            let busy = milliseconds * SECOND / 1000;
            let processes = vec![(seat.worker, ProcessLoad { firings, nanoseconds: busy, queued: 0 })];
            gauge.take(
                Load {
                    seat,
                    elapsed: SECOND,
                    busy,
                    is_late: None,
                    processes,
                    written: vec![(seat.worker, bytes)],
                },
                SECOND,
            );
        }
        let workers = [0, 1, 2, 3].map(|id| (Contact { id, address: ([127, 0, 0, 1], 0).into() }, 1.0));
        costs.learn(&mut graph, &gauge.whole(), &places, &workers);
        ([0, 1, 2, 3].map(|index| graph.processes[index].cost), [0, 1, 2, 3].map(|id| costs.correction(id)))
    }

    #[test]
    fn slower_firings_mean_a_slow_worker_and_more_firings_a_heavy_process() {
        let usual = (10, 250);
        assert_eq!(learnt([usual, usual, usual, (10, 500)], 0), ([0.25; 4], [1.0, 1.0, 1.0, 0.5]));
        assert_eq!(learnt([usual, usual, usual, (20, 500)], 0), ([0.25, 0.25, 0.25, 0.5], [1.0; 4]));
    }

    #[test]
    fn a_short_firing_is_forgiven_only_what_cache_misses_explain() {
        let usual = (100_000, 250);
        let (costs, _) = learnt([usual, usual, (100_000, 300), (100_000, 900)], 1_000_000_000);
        assert_eq!(costs.map(|cost| (cost * 1e3).round()), [250.0, 250.0, 250.0, 800.0]);
    }
}
