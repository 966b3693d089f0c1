//! All that a seed settles before the first step: the networks and their meanings, the machines and the faults.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::OnceLock;

use fastrand::Rng;
use kahn_network::changes::SettingChange;
use kahn_network::reference::{self, Meaning};
use kahn_network::{Graph, GraphProcess, Network};
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use crate::faults::Trap;
use crate::kinds::{METER, Meter, Pace, REGISTRY};
use crate::networks::{self, Feed};
use crate::{pick, spread};

/// A network that needs more is drawn again: it is endless, or its seed would be slow.
const MOST_FIRINGS: u64 = 4000;
pub const AMPLE_MEMORY: u64 = 2 << 30;

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub threads: u32,
    pub memory: u64,
    pub staging: u64,
    /// What its disk lends to backlogs.
    pub disk: u64,
    /// Otherwise its timings at the start are nonsense.
    pub is_as_timed: bool,
    pub domain: Option<usize>,
}

/// One job.
pub struct Workload {
    pub network: Network,
    pub graph: Graph,
    pub feeds: BTreeMap<String, Feed>,
    pub right: Right,
    pub paces: Vec<Pace>,
    pub options: JobOptions,
    /// The weight that its best queues must hold at once, where that is known.
    pub needed_backlog: Option<u64>,
    /// Set if this is not the job's first network, but one of that's `detours`, which are drawn when it is first mended.
    pub detour: Option<crate::detours::Detour>,
    pub detours: OnceLock<Vec<Workload>>,
}

/// What the reference executor makes of a job.
#[derive(Clone)]
pub struct Right {
    pub meaning: Meaning,
    /// By process: what it saves, if it is a sink.
    pub outputs: Vec<Vec<u8>>,
}

impl Right {
    /// `None` if that takes more than `most_firings`.
    fn of(
        graph: &Graph,
        feeds: &BTreeMap<String, Feed>,
        logged: (&BTreeMap<String, u64>, &[SettingChange]),
        most_firings: u64,
    ) -> Option<Self> {
        let fed = feeds.iter().map(|(name, feed)| (name.clone(), feed.bytes.clone())).collect();
        let mut outputs = vec![vec![]; graph.processes.len()];
        let meaning =
            reference::stream_changed(graph, &REGISTRY, &fed, logged, Some(most_firings), |sink, bytes| {
                outputs[sink as usize].extend_from_slice(bytes);
                Ok(())
            });
        let meaning = meaning.expect("the reference runs");
        meaning.sinks.values().all(|sink| sink.ending.is_some()).then_some(Self { meaning, outputs })
    }
}

pub struct Scenario {
    /// Each is named by its index.
    pub workloads: Vec<Workload>,
    pub machines: Vec<Hardware>,
    /// The longest that a message and a request to the store take, when nothing is wrong.
    pub message_time: Time,
    pub store_time: Time,
    pub traps: Vec<Trap>,
}

impl Scenario {
    pub fn draw(random: &mut Rng) -> Self {
        let lot = random.clone().u64(..);
        if lot.is_multiple_of(25) || lot % 50 == 1 {
            return crate::backlogs::draw(random, lot % 50 == 1);
        } else if lot % 100 == 2 {
            return crate::backlogs::draw_standing(random);
        } else if lot % 5 == 3 {
            return crate::clocked::draw(random);
        }
        let (machines, is_tight) = (pick(random, &[1, 2, 2, 3, 3, 4, 5, 6]), random.u32(..4) == 0);
        let machines = match random.u32(..1000) {
            0 => 400,
            1..10 => 48,
            _ => machines,
        };
        let (sizes, scale): (&[u64], u64) = match random.u32(..50) {
            0 => (&[8, 8, 1024, 20_000, 40_000], 6),
            _ if is_tight => (&[8, 512, 1024, 4096, 4096], 1),
            _ => (&[8, 8, 8, 8, 64, 72, 1024], 1),
        };
        let jobs = if random.u32(..6) == 0 { pick(random, &[2, 2, 3, 5]) } else { 1 };
        let mut attempt = |job| {
            let workers = if random.u32(..4) == 0 { random.u32(1..=machines) } else { machines };
            Workload::attempt(random, job, (workers, None), sizes)
        };
        let workload = |job| std::iter::repeat_with(|| attempt(job)).flatten().next();
        let workloads: Vec<_> = (0..jobs).flat_map(workload).collect();
        // A long network is tight in far more memory, and its leader must be able to hold it.
        let processes: usize = workloads.iter().map(|workload| workload.graph.processes.len()).sum();
        let scale = if processes > 100 { 30 } else { scale };

        let tight_memory = scale * spread(random, 100 << 10, 1 << 20) + u64::from(machines - 1) * (100 << 10);
        let staging = pick(random, &[1, 1000, 20_000, 2 << 20, 2 << 20]);
        let disk = if is_tight { pick(random, &[0, tight_memory / 2, 4 * tight_memory, 1 << 30]) } else { 0 };
        let machine = |_| Hardware {
            domain: None,
            threads: pick(random, &[1, 1, 2, 3]),
            memory: if is_tight { random.u64(tight_memory..tight_memory * 3 / 2) } else { AMPLE_MEMORY },
            staging,
            disk,
            is_as_timed: false,
        };
        let mut scenario = Self {
            workloads,
            machines: (0..machines).map(machine).collect(),
            message_time: spread(random, 50 * MICROSECOND, 10 * MILLISECOND),
            store_time: spread(random, 200 * MICROSECOND, 20 * MILLISECOND),
            traps: (0..pick(random, &[0, 1, 1, 2, 3, 4, 8])).map(|_| Trap::draw(random)).collect(),
        };
        let spill_traps = if disk > 0 { random.usize(..4) } else { 0 };
        scenario.traps.extend((0..spill_traps).map(|_| Trap::draw_for_spill(random)));
        scenario
    }
}

impl Workload {
    /// With a `span`, every source follows the clock, and gives its tokens in about that time.
    pub fn attempt(
        random: &mut Rng,
        job: usize,
        (workers, span): (u32, Option<Time>),
        sizes: &'static [u64],
    ) -> Option<Self> {
        let (mut network, feeds) = networks::draw(random, job, (workers, span), sizes);
        network.lockstep = random.bool();
        let graph =
            network.resolve(&REGISTRY).unwrap_or_else(|error| panic!("a drawn network is wrong: {error}"));

        METER.set(Meter {
            paces: vec![vec![Pace::default(); graph.processes.len()]; job + 1],
            ..Meter::default()
        });
        let right = Right::of(&graph, &feeds, (&BTreeMap::new(), &[]), MOST_FIRINGS)?;
        // Only quick firings come in bursts of whole pages.
        let longest_quick = pick(random, &[2, 120, 120]) * MICROSECOND;
        let pace = |(counted, process): (&Pace, &GraphProcess)| {
            // Only very quick stages edit whole pages of tokens.
            let longest_quick = if process.kind == "add" { 2 * MICROSECOND } else { longest_quick };
            draw_pace(random, counted.fired, longest_quick)
        };
        let paces = METER.take().paces[job].iter().zip(&graph.processes).map(pace).collect();
        let options =
            JobOptions { workers: (random.u32(..8) > 0).then_some(workers), ..JobOptions::default() };
        Some(Self {
            network,
            graph,
            feeds,
            right,
            paces,
            options,
            needed_backlog: None,
            detour: None,
            detours: OnceLock::new(),
        })
    }

    /// A job in which every firing takes the same time.
    pub fn with_even_pace(
        network: Network,
        feeds: BTreeMap<String, Feed>,
        firing_time: Time,
        options: JobOptions,
    ) -> Self {
        let graph = network.resolve(&REGISTRY).expect("the network is right");
        let job: usize = network.name.parse().expect("a job is named by its index");
        METER.set(Meter {
            paces: vec![vec![Pace::default(); graph.processes.len()]; job + 1],
            ..Meter::default()
        });
        let right = Right::of(&graph, &feeds, (&BTreeMap::new(), &[]), u64::MAX).expect("it ends");
        let pace = |counted: &Pace| Pace { firing_time, needed: counted.fired, ..Pace::default() };
        let paces = METER.take().paces[job].iter().map(pace).collect();
        Self {
            network,
            graph,
            feeds,
            right,
            paces,
            options,
            needed_backlog: None,
            detour: None,
            detours: OnceLock::new(),
        }
    }

    /// What it saves if its sources end at these positions, and its settings change so. That can leave a loop running for ever.
    pub fn right_if_changed(
        &self,
        stops: &BTreeMap<String, u64>,
        settings: &[SettingChange],
    ) -> Option<Right> {
        let meter = METER.with_borrow(Meter::clone);
        let right = Right::of(
            &self.graph,
            &self.feeds,
            (stops, settings),
            2 * MOST_FIRINGS.max(self.right.meaning.firings),
        );
        METER.set(meter);
        right
    }

    /// How long its slowest paced source takes to give all that is needed of it.
    pub fn paced_time(&self) -> Time {
        let rates = self.graph.processes.iter().map(|process| process.params.get("rate")?.as_f64());
        let times = rates
            .zip(&self.paces)
            .filter_map(|(rate, pace)| Some((pace.needed as f64 / rate?) as Time * SECOND));
        times.max().unwrap_or(0)
    }

    /// The prefix of its objects in the store.
    pub fn folder(&self) -> String {
        format!("jobs/{}", self.network.name)
    }
}

fn draw_pace(random: &mut Rng, needed: u64, longest_quick: Time) -> Pace {
    let slow = (spread(random, 100 * MILLISECOND, 2 * SECOND) / needed.max(20)).max(100 * MICROSECOND);
    let (firing_time, nap) = match random.u32(..100) {
        0 => (slow, Some((random.u64(1..=needed.max(1)), spread(random, SECOND / 2, 8 * SECOND)))),
        1..20 => (slow, None),
        _ => (spread(random, MICROSECOND / 2, longest_quick), None),
    };
    Pace { firing_time, nap, needed, ..Pace::default() }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Workload { network, graph, paces, right, options, .. } in &self.workloads {
            writeln!(f, "{}", network.to_toml().map_err(|_| fmt::Error)?)?;
            for (process, pace) in graph.processes.iter().zip(paces) {
                writeln!(f, "{}: {pace:?}", process.name)?;
            }
            for id in 0..graph.channels.len() as u32 {
                writeln!(f, "channel {id}: {}", graph.channel_name(id))?;
            }
            writeln!(f, "{:?}\n{options:?}", right.meaning)?;
        }
        write!(f, "{:?}\n{:?}", self.machines, self.traps)
    }
}
