//! Putting measured costs in the place of declared ones, and telling slow workers from heavy processes.

use std::collections::BTreeMap;

use kahn_network::placement::{Host, Listening, Slot};
use kahn_network::{ChannelId, Graph, GraphProcess};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::time::{MICROSECOND, SECOND, Time};

use super::gauge::Window;
use super::speeds::median;

/// What was declared keeps this part of its say, so that idle branches still stay whole and are spread.
const DECLARED_PART: f64 = 0.03;
/// The time of a shorter firing depends on how many come in a burst, and says little of the machine.
const STEADY_FIRING: Time = 50 * MICROSECOND;
/// Like processes on fewer workers give no majority.
const FEWEST_WITNESSES: usize = 3;
/// A worker whose speed is this near to what was expected is taken to have that. Short firings must show more.
const SAME_SPEED: std::ops::Range<f64> = 0.9..1.11;
const SLOW_AT_SHORT_FIRINGS: f64 = 0.5;
/// A worker with less of its expected speed is far too slow.
pub(super) const SLOW: f64 = 0.7;
const LEAST_SPEED: f64 = 0.05;
/// A speed is forgotten after this long, since a worker that is left idle cannot show that it has recovered.
const SPEED_MEMORY: Time = 600 * SECOND;
/// What a byte of a token may add to a firing by being in another core's cache.
const SECONDS_PER_COLD_BYTE: f64 = 0.1e-9;
/// With fewer bytes a second to and from other workers, a machine's time says nothing of what they cost.
const TELLING_TRAFFIC: f64 = 2e6;
const TELLING_LOAD: f64 = 0.1;
/// The seconds that a virtual machine spends on a byte to or from another.
const DEAR_CROSSING: f64 = 10e-9;

/// What the leader has learnt of a job's costs.
#[derive(Clone)]
pub(super) struct Costs {
    declared_costs: Vec<f64>,
    declared_traffic: Vec<f64>,
    /// By process. Those of one kind, declared cost and size of tokens should take the same time over a firing.
    likeness: Vec<u32>,
    /// Workers' speeds, over what their timings promise, and when each was measured.
    speeds: BTreeMap<WorkerId, (f64, Time)>,
    /// As in a [`Host`], once it is measured.
    crossing: Option<f64>,
}

/// A worker of a run.
pub(super) struct Machine {
    pub id: WorkerId,
    pub threads: u32,
    /// What its timings promise.
    pub speed: f64,
    pub listening: Listening,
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
            speeds: BTreeMap::new(),
            crossing: None,
        }
    }

    /// Corrects what a worker was expected to offer.
    pub fn host(&self, worker: WorkerId, expected: Host, now: Time) -> Host {
        let crossing = self.crossing.map_or(expected.crossing, |measured| measured.max(expected.crossing));
        Host { speed: expected.speed * self.speed(worker, now), crossing, ..expected }
    }

    /// Until bytes between machines have been priced they are taken to be dear, since that mistake costs less. The
    /// map of antennas does the same.
    pub fn presume_dear_bytes(&mut self) {
        self.crossing.get_or_insert(DEAR_CROSSING);
    }

    /// The part of its expected speed that a worker has.
    pub fn speed(&self, worker: WorkerId, now: Time) -> f64 {
        self.speeds.get(&worker).filter(|(_, at)| now < at + SPEED_MEMORY).map_or(1.0, |(speed, _)| *speed)
    }

    pub fn limit_speed(&mut self, worker: WorkerId, most: f64, now: Time) {
        self.speeds.insert(worker, (self.speed(worker, now).min(most).max(LEAST_SPEED), now));
    }

    pub fn is_slow(&self, worker: WorkerId, now: Time) -> bool {
        self.speed(worker, now) < SLOW
    }

    /// Goes back to what was declared.
    pub fn forget(&mut self, graph: &mut Graph) {
        graph.processes.iter_mut().zip(&self.declared_costs).for_each(|(process, &cost)| process.cost = cost);
        graph
            .channels
            .iter_mut()
            .zip(&self.declared_traffic)
            .for_each(|(channel, &traffic)| channel.traffic = traffic);
        self.speeds.clear();
    }

    /// Gives the graph the costs and the traffic of a window.
    pub fn learn(
        &mut self,
        now: Time,
        graph: &mut Graph,
        window: &Window,
        slots: &[Slot],
        workers: &[Machine],
    ) {
        let speeds = self.speeds_in(window, slots, workers);
        let cost = |(index, slot): (usize, &Slot)| {
            let worker = slot.worker as usize;
            let busy = window.process(index).nanoseconds as f64 / SECOND as f64 / window.seconds();
            busy * workers[worker].speed * speeds[worker].unwrap_or(self.speed(workers[worker].id, now))
        };
        let mut costs: Vec<f64> = slots.iter().enumerate().map(cost).collect();
        self.leave_out_caches(&mut costs, graph, window);
        let (measured, declared) = (costs.iter().sum::<f64>(), self.declared_costs.iter().sum::<f64>());
        if measured == 0.0 {
            return;
        }
        let machines = self.learn_machines(graph, window, slots, workers, &costs);
        for ((worker, by_firings), by_machine) in workers.iter().zip(speeds).zip(machines) {
            self.speeds
                .extend(by_machine.or(by_firings).map(|speed| (worker.id, (speed.max(LEAST_SPEED), now))));
        }
        let scale = if declared > 0.0 { DECLARED_PART * measured / declared } else { 0.0 };
        for ((process, cost), declared) in graph.processes.iter_mut().zip(costs).zip(&self.declared_costs) {
            process.cost = cost + scale * declared;
        }
        for (index, (channel, declared)) in graph.channels.iter_mut().zip(&self.declared_traffic).enumerate()
        {
            channel.traffic = window.written(index) as f64 / window.seconds() + scale * declared;
        }
    }

    /// What a machine spends outside its firings is put down to its bytes, at the median machine's price. Returns
    /// the speed of each whose whole time is known: what its work should take, over what it took.
    fn learn_machines(
        &mut self,
        graph: &Graph,
        window: &Window,
        slots: &[Slot],
        workers: &[Machine],
        costs: &[f64],
    ) -> Vec<Option<f64>> {
        let (mut work, mut bytes) =
            (vec![0.0; workers.len()], Vec::from_iter(workers.iter().map(|it| it.listening.traffic())));
        slots.iter().zip(costs).for_each(|(slot, cost)| work[slot.worker as usize] += cost);
        for (index, channel) in graph.channels.iter().enumerate() {
            let ends =
                [channel.writer, channel.reader].map(|process| slots[process as usize].worker as usize);
            if ends[0] != ends[1] {
                ends.into_iter()
                    .for_each(|end| bytes[end] += window.written(index) as f64 / window.seconds());
            }
        }
        let taken = |worker: usize| {
            Some(window.machine(worker)? * f64::from(workers[worker].threads) * workers[worker].speed)
        };
        let telling = (0..workers.len()).filter(|&worker| bytes[worker] >= TELLING_TRAFFIC);
        let prices: Vec<f64> = telling
            .filter_map(|worker| Some((taken(worker)? - work[worker]).max(0.0) / bytes[worker]))
            .collect();
        if prices.len() >= FEWEST_WITNESSES {
            self.crossing = Some(median(prices));
        }
        let due = |worker: usize| work[worker] + bytes[worker] * self.crossing.unwrap_or(0.0);
        // A machine that is mostly idle has overheads, but no speed to measure.
        let is_telling = |worker: usize| {
            work[worker] > 0.0 && window.machine(worker).is_some_and(|busy| busy >= TELLING_LOAD)
        };
        let ratios: Vec<_> = (0..workers.len())
            .map(|worker| Some(due(worker) / taken(worker).filter(|_| is_telling(worker))?))
            .collect();
        let known: Vec<f64> = ratios.iter().flatten().copied().collect();
        let Some(usual) = (known.len() >= FEWEST_WITNESSES).then(|| median(known)) else {
            return vec![None; workers.len()];
        };
        ratios.into_iter().map(|ratio| Some(rounded(ratio? / usual))).collect()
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

    /// By likeness, for those that enough workers have: the median worker's time over a firing, at full speed.
    fn usual_firings(&self, window: &Window, slots: &[Slot], workers: &[Machine]) -> BTreeMap<u32, f64> {
        let mut sums = BTreeMap::<u32, BTreeMap<usize, (f64, f64)>>::new();
        for (index, slot) in slots.iter().enumerate() {
            let (load, worker) = (window.process(index), slot.worker as usize);
            if load.firings > 0 {
                let sum = sums.entry(self.likeness[index]).or_default().entry(worker).or_default();
                *sum = (sum.0 + load.firings as f64, sum.1 + load.nanoseconds as f64 * workers[worker].speed);
            }
        }
        sums.retain(|_, alike| alike.len() >= FEWEST_WITNESSES);
        let each = |alike: BTreeMap<_, (f64, f64)>| alike.into_values().map(|(firings, work)| work / firings);
        sums.into_iter().map(|(likeness, alike)| (likeness, median(each(alike).collect()))).collect()
    }

    /// Compares the time that each worker took over its firings with what like ones took elsewhere. Short firings
    /// count only for the worker that holds the job up: they are longer wherever bursts are short.
    pub fn speeds_in(&self, window: &Window, slots: &[Slot], workers: &[Machine]) -> Vec<Option<f64>> {
        let (usual, mut all) = (self.usual_firings(window, slots, workers), vec![0.0; workers.len()]);
        // By worker, for long firings and for all: the usual time, and the time taken.
        let mut times = vec![[(0.0, 0.0); 2]; workers.len()];
        for (index, slot) in slots.iter().enumerate() {
            let (load, worker) = (window.process(index), slot.worker as usize);
            let work = load.nanoseconds as f64 * workers[worker].speed;
            all[worker] += work;
            let Some(&each) = usual.get(&self.likeness[index]).filter(|_| load.firings > 0) else { continue };
            for (usual, taken) in &mut times[worker][usize::from(each < STEADY_FIRING as f64)..] {
                (*usual, *taken) = (*usual + load.firings as f64 * each, *taken + work);
            }
        }
        let holdup = window.holdup();
        let speed = |worker: usize| {
            let [long, any] =
                times[worker].map(|(usual, taken)| (taken > all[worker] / 2.0).then(|| usual / taken));
            let any =
                any.map(
                    |ratio| if ratio < SLOW_AT_SHORT_FIRINGS && holdup == Some(worker) { ratio } else { 1.0 },
                );
            long.map(rounded).or(any.filter(|&ratio| ratio < 1.0 || holdup == Some(worker)))
        };
        (0..workers.len()).map(speed).collect()
    }
}

fn rounded(speed: f64) -> f64 {
    if SAME_SPEED.contains(&speed) { 1.0 } else { speed }
}

#[cfg(test)]
mod tests {
    use kahn_network::GraphChannel;
    use kahn_process::engine::TokenSizes;
    use kahn_protocol::load::{Load, MachineTime, ProcessLoad};

    use super::super::gauge::Gauge;
    use super::*;

    /// What is learnt from like processes, each on its own worker for a second. Each writes so many bytes to the next,
    /// and its machine may be known to have been busy for some milliseconds.
    fn learn(
        firings_and_milliseconds: [(u64, Time); 4],
        bytes: u64,
        machines: [Option<u64>; 4],
    ) -> (Graph, Costs) {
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
            may_wait: 0.0,
        };
        let channel = |id| GraphChannel {
            writer: id,
            writer_port: 0,
            reader: (id + 1) % 4,
            reader_port: 0,
            capacity: None,
            initial: vec![],
            sizes: TokenSizes { largest: 8, uniform: true },
            write_tokens: 1,
            read_tokens: 1,
            traffic: 0.0,
            feedback: true,
            on_cycle: true,
            port_names: None,
            element: None,
            is_traffic_guessed: false,
        };
        let processes = (0..4).map(|id| GraphProcess { outputs: vec![id], ..process.clone() }).collect();
        let mut graph = Graph { name: String::new(), processes, channels: (0..4).map(channel).collect() };
        let (mut costs, mut gauge) = (Costs::new(&graph), Gauge::new(4));
        let slots = [0, 1, 2, 3].map(|worker| Slot { worker, thread: 0 });
        for seconds in [0, 1] {
            gauge.begin(seconds * SECOND, &graph);
            for (slot, (firings, milliseconds)) in slots.into_iter().zip(firings_and_milliseconds) {
                let (firings, busy) = (seconds * firings, seconds * milliseconds * SECOND / 1000);
                let processes = vec![(slot.worker, ProcessLoad { firings, nanoseconds: busy, queued: 0 })];
                let written = vec![(slot.worker, seconds * bytes)];
                let load = Load {
                    slot,
                    elapsed: seconds * SECOND,
                    busy,
                    is_late: None,
                    processes,
                    written,
                    unserved: Default::default(),
                };
                let time =
                    |busy: Option<u64>| Some(MachineTime { busy: seconds * busy?, all: seconds * 1000 });
                gauge.take(load, || machines.map(time).into(), SECOND);
            }
        }
        let workers =
            [0, 1, 2, 3].map(|id| Machine { id, threads: 1, speed: 1.0, listening: Listening::default() });
        costs.learn(0, &mut graph, &gauge.whole(), &slots, &workers);
        (graph, costs)
    }

    /// The processes' costs, and the workers' speeds.
    fn learnt(firings_and_milliseconds: [(u64, Time); 4], bytes: u64) -> ([f64; 4], [f64; 4]) {
        let (graph, costs) = learn(firings_and_milliseconds, bytes, [None; 4]);
        ([0, 1, 2, 3].map(|index| graph.processes[index].cost), [0, 1, 2, 3].map(|id| costs.speed(id, 0)))
    }

    #[test]
    fn a_machines_time_outside_firings_prices_bytes_and_its_excess_is_its_own() {
        let (_, costs) = learn([(10, 250); 4], 10_000_000, [450, 450, 450, 900].map(Some));
        let hosts = [0, 3].map(|id| costs.host(id, Host::new(1, 0, 1.0), 0));
        assert_eq!(
            hosts.map(|host| [host.crossing * 1e9, host.speed * 100.0].map(f64::round)),
            [[10.0, 100.0], [10.0, 50.0]]
        );
    }

    #[test]
    fn short_firings_show_only_a_very_slow_worker() {
        let usual = (100_000, 200);
        assert_eq!(learnt([usual, usual, (100_000, 600), (100_000, 800)], 0).1, [1.0, 1.0, 1.0, 0.25]);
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
        let (costs, _) = learnt([usual, usual, (100_000, 300), (100_000, 700)], 1_000_000_000);
        assert_eq!(costs.map(|cost| (cost * 1e3).round()), [250.0, 250.0, 250.0, 600.0]);
    }
}
