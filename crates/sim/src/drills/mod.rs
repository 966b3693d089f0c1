//! Scenarios that are set up by hand, since a seed would hardly draw them. Every check of a seed applies.
//!
//! `lives.rs` aims faults at floors and lives: a second death during a replay, a dead keeper or leader, a replaced
//! worker that runs on, and a death during a `set`, a `stop`, a mend, a proof or a spill. Each runs with spares, and
//! with none, so that the whole job restarts. `KAHN_SEEDS=N` runs more seeds, and `TRACE=N` traces one. `nights.rs` has
//! eight faults in a row beside one spare, and watches which sinks pause. `planted.rs` turns on each wrong rule of
//! `protocol/src/planted.rs`, and expects a drill to fail. It needs debug assertions.

mod copies;
mod delays;
mod detection;
mod domains;
mod endings;
mod growth;
mod guests;
mod holdups;
mod input;
mod known;
mod lives;
mod mends;
mod misjudged;
mod moves;
mod nights;
mod noise;
mod outages;
mod overload;
mod own_sinks;
mod planning;
#[cfg(debug_assertions)]
mod planted;
mod recovery;
mod relief;
mod replays;
mod rescues;
mod slack;
mod spreads;
mod standing;
mod stops;
mod storms;

use kahn_network::Network;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use serde_json::{Value, json};

use crate::Tally;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::{AMPLE_MEMORY, Hardware, Scenario, Workload};
use crate::world::World;

/// Like pipelines of a source, a stage and a sink.
#[derive(Clone, Copy)]
struct Pipelines {
    count: usize,
    seconds: u64,
    tokens_a_second: u64,
    token_bytes: u64,
    firing_time: Time,
    /// If set, each source is on one of so many workers, and the rest of its pipeline on the next.
    ring: Option<usize>,
    options: JobOptions,
}

impl Pipelines {
    fn light(workers: u32, seconds: u64) -> Self {
        let (count, options) =
            (workers as usize, JobOptions { workers: Some(workers), ..JobOptions::default() });
        Self {
            count,
            seconds,
            tokens_a_second: 2,
            token_bytes: 8,
            firing_time: 10 * MICROSECOND,
            ring: Some(count),
            options,
        }
    }

    fn workload(self, job: usize) -> Workload {
        let mut network = Network::new(job.to_string());
        for pipeline in 0..self.count {
            let source = json!({ "tokens": self.seconds * self.tokens_a_second, "rate": self.tokens_a_second, "size": self.token_bytes });
            let stages = [("count", source), ("zip", json!({})), ("sink", json!({}))];
            let mut last = None;
            for (step, (kind, params)) in stages.into_iter().enumerate() {
                let (id, Value::Object(mut params)) = (network.processes.len(), params) else {
                    unreachable!()
                };
                params.insert("id".into(), json!([job, id]));
                let process = network.add_untyped(format!("p{id}"), kind, params);
                if let Some(workers) = self.ring {
                    network.group(&((pipeline + step.min(1)) % workers).to_string(), [process]);
                }
                if let Some(writer) = last.replace(format!("p{id}")) {
                    network.connect_named(writer, format!("p{id}"));
                }
            }
        }
        Workload::with_even_pace(network, Default::default(), self.firing_time, self.options)
    }
}

/// A fault that strikes so many seconds after the last.
fn after(seconds: u64, fault: Fault, length: u64) -> Trap {
    Trap { occasion: Occasion::Tick, skips: 4 * seconds, delay: 0, fault, length: length * SECOND }
}

fn drill(seed: u64, machines: u32, memory: u64, jobs: &[Pipelines], traps: &[Trap]) -> Tally {
    let workloads = jobs.iter().enumerate().map(|(job, pipelines)| pipelines.workload(job));
    run(seed, machines, memory, workloads.collect(), traps)
}

fn run(seed: u64, machines: u32, memory: u64, workloads: Vec<Workload>, traps: &[Trap]) -> Tally {
    run_with_disks(seed, machines, (memory, 0), workloads, traps)
}

fn run_with_disks(
    seed: u64,
    machines: u32,
    (memory, disk): (u64, u64),
    workloads: Vec<Workload>,
    traps: &[Trap],
) -> Tally {
    simulate(seed, &scenario(machines, (memory, disk), workloads, traps))
}

fn scenario(machines: u32, (memory, disk): (u64, u64), workloads: Vec<Workload>, traps: &[Trap]) -> Scenario {
    Scenario {
        workloads,
        machines: vec![
            Hardware {
                threads: 1,
                memory,
                staging: 2 << 20,
                disk,
                is_as_timed: true,
                domain: None
            };
            machines as usize
        ],
        message_time: MILLISECOND,
        store_time: 10 * MILLISECOND,
        traps: traps.to_vec(),
    }
}

/// So many seeds, or as many as `KAHN_SEEDS` says, or the one that `TRACE` names.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    number("TRACE").map_or(0..number("KAHN_SEEDS").unwrap_or(usual), |seed| seed..seed + 1)
}

fn simulate(seed: u64, scenario: &Scenario) -> Tally {
    World::new(scenario, fastrand::Rng::with_seed(seed), std::env::var_os("TRACE").is_some()).run().tally
}

#[test]
fn four_hundred_workers_ride_out_slow_paths_slow_keys_and_their_leaders() {
    let traps = [
        after(2, Fault::SlowPaths, 3),
        after(0, Fault::LeaderCrash, 1),
        after(20, Fault::LeaderCrash, 1),
        after(6, Fault::LeaderCrash, 1),
        after(4, Fault::SlowKeys, 10),
    ];
    let tally = drill(1, 403, AMPLE_MEMORY, &[Pipelines::light(400, 45)], &traps);
    // The job starts as soon as it has its workers, so the first leader may be one of them.
    assert!(tally.count("runs adopted") >= 2 && tally.count("recoveries") <= 1, "{tally}");
}

#[test]
fn a_job_that_needs_every_worker_gets_them_as_soon_as_a_cut_heals() {
    let job = Pipelines { token_bytes: 1 << 20, tokens_a_second: 1, ..Pipelines::light(3, 70) };
    let traps = [after(3, Fault::Pair, 40), after(60, Fault::Crash, 2)];
    let waits = (0..10).map(|seed| drill(seed, 3, 6500 << 10, &[job], &traps));
    assert!(waits.fold(Tally::default(), Tally::merge).count("waits for workers") > 0);
}

#[test]
fn a_job_that_needs_every_worker_gets_them_beside_five_others() {
    let small = Pipelines::light(3, 70);
    let jobs =
        [Pipelines { token_bytes: 1 << 20, tokens_a_second: 1, ..small }, small, small, small, small, small];
    let traps = [after(3, Fault::Pair, 45), after(60, Fault::Crash, 2)];
    let waits = (0..4).map(|seed| drill(seed, 3, 6500 << 10, &jobs, &traps));
    assert!(waits.fold(Tally::default(), Tally::merge).count("waits for workers") > 0);
}

#[test]
fn slow_keys_cost_no_recovery() {
    let tally = drill(1, 8, AMPLE_MEMORY, &[Pipelines::light(6, 60)], &[after(3, Fault::SlowKeys, 50)]);
    assert_eq!(tally.count("recoveries"), 0, "{tally}");
}

#[test]
fn a_worker_that_the_store_refuses_costs_one_recovery() {
    let tally = drill(1, 4, AMPLE_MEMORY, &[Pipelines::light(4, 100)], &[after(3, Fault::KeyRevoked, 200)]);
    assert_eq!(tally.count("recoveries"), 1, "{tally}");
}

#[test]
fn a_slow_machine_is_relieved_or_replaced_at_every_size() {
    for (workers, spares) in [(16, 0), (16, 2), (70, 0), (70, 2)] {
        let light = Pipelines::light(workers, 30);
        // Each worker is half busy, and the slow one would need twice its time.
        let pipelines = Pipelines {
            count: 4 * light.count,
            tokens_a_second: 4,
            firing_time: 10 * MILLISECOND,
            ring: None,
            ..light
        };
        let seconds = [true, false].map(|balance| {
            let job = Pipelines { options: JobOptions { balance, ..light.options }, ..pipelines };
            let tally =
                drill(1, workers + spares, AMPLE_MEMORY, &[job], &[after(5, Fault::SlowMachine, 100)]);
            (tally.count("virtual seconds"), tally.count("moves to even the load"))
        });
        assert!(matches!(seconds, [(..=32, 1..=2), (50.., 0)]), "{workers} and {spares}: {seconds:?}");
    }
}

#[test]
fn a_leader_that_is_a_spare_is_replaced_within_two_seconds() {
    let traps = [after(8, Fault::LeaderCrash, 1), after(20, Fault::LeaderCrash, 1)];
    let runs = (0..10).map(|seed| drill(seed, 7, AMPLE_MEMORY, &[Pipelines::light(4, 45)], &traps));
    let tally = runs.fold(Tally::default(), Tally::merge);
    assert!(tally.count("leaders replaced within 2 s") >= 5, "{tally}");
}
