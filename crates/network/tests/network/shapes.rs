//! Networks of stand-in stages that only declare their cost and traffic.

use kahn_network::placement::{Host, Slot};
use kahn_network::{Graph, Network, ProcessHandle};
use kahn_process::Registry;
use kahn_process::prelude::*;

/// Each `STAGE` is another kind.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
pub struct StandIn<const STAGE: usize> {
    pub cost: f64,
    pub traffic: f64,
    pub scratch: usize,
}

impl<const STAGE: usize> Kind for StandIn<STAGE> {
    const NAME: &str = ["light", "antenna", "correlator", "search"][STAGE];
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let connected = declare.connected;
        declare.input_row(In::<u8>::new(0, "in"), connected.inputs);
        let size = Size::Exactly(self.traffic as usize / 10);
        declare.output_row(Out::<u8>::new(0, "out"), connected.outputs, size).traffic(self.traffic);
        (declare.cost, declare.scratch_bytes) = (Some(self.cost), self.scratch);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        reads.end()
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        Ok(())
    }
}

pub fn registry() -> Registry {
    let mut registry = kahn_kinds::registry();
    registry.add::<StandIn<0>>().add::<StandIn<1>>().add::<StandIn<2>>().add::<StandIn<3>>();
    registry
}

/// Numbers ports in the order in which they are connected.
pub struct Sketch {
    pub network: Network,
    handles: Vec<ProcessHandle>,
    ports: Vec<(usize, usize)>,
}

impl Sketch {
    pub fn new() -> Self {
        Self { network: Network::new("sketch"), handles: vec![], ports: vec![] }
    }

    pub fn add(&mut self, name: impl Into<String>, kind: impl Kind, writers: &[usize]) -> usize {
        self.handles.push(self.network.add(name, kind));
        self.ports.push((0, 0));
        let process = self.handles.len() - 1;
        writers.iter().for_each(|&writer| self.connect(writer, process));
        process
    }

    pub fn connect(&mut self, writer: usize, reader: usize) {
        let from = self.handles[writer].output_at(self.ports[writer].1);
        self.network.connect(from, self.handles[reader].input_at(self.ports[reader].0));
        self.ports[writer].1 += 1;
        self.ports[reader].0 += 1;
    }

    pub fn graph(&self) -> Graph {
        self.network.resolve(&registry()).unwrap()
    }
}

fn stage<const STAGE: usize>(cost: f64, traffic: f64) -> StandIn<STAGE> {
    StandIn { cost, traffic, scratch: 0 }
}

/// The shape of a full observation. `antenna_error` multiplies the cost that the antennas' stages declare.
pub fn observation(antenna_error: f64) -> Sketch {
    let mut sketch = Sketch::new();
    let (mut gates, mut filters, mut calibrators) = (vec![], vec![], vec![]);
    for a in 0..1200 {
        let source = sketch.add(format!("a{a}-source"), stage::<1>(4e-3 * antenna_error, 5e6), &[]);
        let bank = sketch.add(format!("a{a}-bank"), stage::<1>(7e-3 * antenna_error, 2e7), &[source]);
        gates.push(sketch.add(format!("a{a}-gate"), stage::<0>(1e-6, 5e4), &[source]));
        filters.push(sketch.add(format!("a{a}-filter"), stage::<1>(2e-3 * antenna_error, 2e7), &[bank]));
        calibrators.push(sketch.add(
            format!("a{a}-gain"),
            stage::<1>(2e-3 * antenna_error, 5e6),
            &filters[a..],
        ));
    }
    let packers = calibrators.chunks(10).enumerate();
    let packers = packers.map(|(p, ten)| sketch.add(format!("packer{p}"), stage::<0>(5e-3, 195e3), ten));
    let packers: Vec<_> = packers.collect();
    let (mut solvers, mut formers) = (vec![], vec![]);
    for c in 0..256 {
        let turn = sketch.add(format!("c{c}-turn"), stage::<0>(4e-3, 6e6), &packers);
        let tiles = (0..26).map(|t| sketch.add(format!("c{c}-tile{t}"), stage::<2>(7e-3, 2e4), &[turn]));
        let tiles: Vec<_> = tiles.collect();
        let sum = sketch.add(format!("c{c}-sum"), stage::<0>(1e-4, 6e5), &tiles);
        sketch.add(format!("c{c}-save"), kahn_kinds::Sink {}, &[sum]);
        solvers.push(sketch.add(format!("c{c}-solve"), stage::<0>(2e-3, 1e3), &[sum]));
        formers.push(sketch.add(format!("c{c}-former"), stage::<0>(6e-3, 2.4e3), &[turn]));
    }
    let gains = sketch.add("gains", stage::<0>(1e-4, 200.0), &solvers);
    calibrators.iter().for_each(|&calibrator| sketch.connect(gains, calibrator));
    let sifters = (0..32).map(|b| {
        let beam = sketch.add(format!("b{b}-beam"), stage::<0>(2e-4, 6e5), &formers);
        sketch.add(format!("b{b}-save"), kahn_kinds::Sink {}, &[beam]);
        let trials = (0..24).map(|t| sketch.add(format!("b{b}-trial{t}"), stage::<3>(2e-4, 100.0), &[beam]));
        let trials: Vec<_> = trials.collect();
        sketch.add(format!("b{b}-sift"), stage::<0>(1e-5, 100.0), &trials)
    });
    let sifters: Vec<_> = sifters.collect();
    let verdict = sketch.add("verdict", stage::<0>(1e-4, 80.0), &sifters);
    gates.iter().for_each(|&gate| sketch.connect(verdict, gate));
    for (d, thirty) in gates.chunks(30).enumerate() {
        let dump = sketch.add(format!("dump{d}"), stage::<0>(1e-5, 1.5e6), thirty);
        sketch.add(format!("dump{d}-save"), kahn_kinds::Sink {}, &[dump]);
    }
    sketch
}

pub fn hosts(workers: usize, threads: u32) -> Vec<Host> {
    vec![Host::new(threads, 2 << 30, 1.0); workers]
}

/// The cost on the busiest thread, over the mean.
pub fn imbalance(graph: &Graph, slots: &[Slot], hosts: &[Host]) -> f64 {
    let mut busy = std::collections::BTreeMap::<Slot, f64>::new();
    for (process, &slot) in graph.processes.iter().zip(slots) {
        *busy.entry(slot).or_default() += process.cost / hosts[slot.worker as usize].speed;
    }
    let speed: f64 = hosts.iter().map(|host| host.speed * f64::from(host.threads)).sum();
    let cost: f64 = graph.processes.iter().map(|process| process.cost).sum();
    busy.into_values().fold(0.0, f64::max) / (cost / speed)
}

/// The fewest and the most processes with this in their names, over the workers.
pub fn shares(graph: &Graph, slots: &[Slot], workers: usize, part: &str) -> (usize, usize) {
    let mut counts = vec![0; workers];
    for (process, slot) in graph.processes.iter().zip(slots) {
        counts[slot.worker as usize] += usize::from(process.name.contains(part));
    }
    counts.sort_unstable();
    (counts[0], counts[workers - 1])
}

/// How many channels into processes with this in their names join two threads.
pub fn cut_channels(graph: &Graph, slots: &[Slot], part: &str) -> usize {
    let into = graph.channels.iter().filter(|channel| graph.process(channel.reader).name.contains(part));
    into.filter(|channel| slots[channel.writer as usize] != slots[channel.reader as usize]).count()
}
