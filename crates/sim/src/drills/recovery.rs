//! Drills of what may hold a recovery up, or end it.

use kahn_protocol::time::{MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Pipelines, after, drill};
use crate::Tally;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_job_outlasts_six_deaths_in_a_row() {
    let kill = Trap {
        occasion: Occasion::Ready,
        skips: 0,
        delay: 30 * MILLISECOND,
        fault: Fault::Crash,
        length: SECOND / 10,
    };
    let job = Pipelines { firing_time: 200 * MILLISECOND, ..Pipelines::light(1, 20) };
    let runs = (0..10).map(|seed| drill(seed, 1, AMPLE_MEMORY, &[job], &[kill; 6]));
    let tally = runs.fold(Tally::default(), Tally::merge);
    assert!(tally.count("jobs finished") == 10 && tally.count("waits after five deaths") > 0, "{tally}");
}

#[test]
fn a_leader_that_is_cut_off_takes_its_broken_connections_for_no_deaths() {
    for (seed, fault) in (0..40).flat_map(|seed| [(seed, Fault::Isolate), (seed, Fault::OneWay)]) {
        drill(seed, 5, AMPLE_MEMORY, &[Pipelines::light(5, 10)], &[after(1, fault, 8)]);
    }
}

/// The old run goes on by itself, and the new one must not be taken to have made its firings.
#[test]
fn a_job_ends_beside_a_run_that_lives_on_in_a_partition() {
    let job = Pipelines { tokens_a_second: 2000, ring: Some(1), ..Pipelines::light(1, 20) };
    let seconds = (0..8).map(|seed| {
        drill(seed, 2, AMPLE_MEMORY, &[job], &[after(1, Fault::Isolate, 20)]).count("virtual seconds")
    });
    assert!(seconds.max() < Some(40));
}

/// A spare loses its power just before it is chosen to replace a slow machine.
#[test]
fn a_move_to_a_spare_that_has_just_died_is_recovered() {
    let job = Pipelines {
        count: 16,
        tokens_a_second: 4,
        firing_time: 10 * MILLISECOND,
        ring: None,
        ..Pipelines::light(4, 20)
    };
    let cut = |seed| {
        let traps =
            [after(5, Fault::SlowMachine, 100), Trap { skips: seed % 24, ..after(0, Fault::PowerCut, 5) }];
        drill(seed, 7, AMPLE_MEMORY, &[job], &traps)
    };
    let tally = (0..96).map(cut).fold(Tally::default(), Tally::merge);
    assert!(tally.count("runs given to a dead worker") > 0, "{tally}");
}

/// The job starts on few workers, and proves to need the rest. No other fault excuses the loss of its run.
#[test]
fn a_spread_onto_an_idle_worker_that_has_just_died_is_recovered() {
    let job = Pipelines {
        count: 1,
        tokens_a_second: 20,
        firing_time: 40 * MILLISECOND,
        ring: None,
        ..Pipelines::light(3, 8)
    };
    let cut = |seed| {
        let traps = [Trap { skips: 5 + seed % 16, ..after(0, Fault::PowerCut, 5) }];
        let mut scenario = super::scenario(3, (AMPLE_MEMORY, 0), vec![job.workload(0)], &traps);
        scenario.machines.iter_mut().for_each(|machine| machine.is_as_timed = false);
        super::simulate(seed, &scenario)
    };
    let tally = (0..96).map(cut).fold(Tally::default(), Tally::merge);
    assert!(tally.count("runs lost only to an earlier death") > 0, "{tally}");
}

/// The worker may fetch only one piece at a time, and one job has a great many.
#[test]
fn a_restore_does_not_wait_for_the_whole_of_another() {
    let small = Pipelines { tokens_a_second: 1, ..Pipelines::light(1, 60) };
    let workloads = vec![Pipelines { count: 300, ..small }.workload(0), small.workload(1)];
    let mut scenario = super::scenario(1, (AMPLE_MEMORY, 0), workloads, &[after(20, Fault::CrashAll, 1)]);
    (scenario.machines[0].staging, scenario.store_time) = (1, 100 * MILLISECOND);
    super::simulate(1, &scenario);
}

/// The same, for a job that is restored from its floors, and so fetches nothing from the store.
#[test]
fn a_restore_from_floors_does_not_wait_for_the_whole_of_another() {
    let small = Pipelines { tokens_a_second: 1, ..Pipelines::light(2, 25) };
    let large = Pipelines { count: 100, tokens_a_second: 1, ..Pipelines::light(1, 25) };
    let restored = |seed| {
        let workloads = vec![large.workload(0), small.workload(1)];
        let mut scenario = super::scenario(2, (AMPLE_MEMORY, 0), workloads, &[after(20, Fault::Crash, 1)]);
        scenario.machines.iter_mut().for_each(|machine| machine.staging = 1);
        super::simulate(seed, &super::Scenario { store_time: 100 * MILLISECOND, ..scenario })
    };
    let tally = (0..6).map(restored).fold(Tally::default(), Tally::merge);
    assert!(tally.count("restores of floors") > 0, "{tally}");
}

/// Only one worker could hold the graph, and it has less than twice the memory of the others.
#[test]
fn a_leader_that_is_too_small_gives_way_to_one_that_is_not() {
    for seed in 0..12 {
        let job = Pipelines { count: 100, ring: None, ..Pipelines::light(1, 1) };
        let mut scenario = super::scenario(3, (1050 << 10, 0), vec![job.workload(0)], &[]);
        scenario.machines[0].memory = 2000 << 10;
        assert_eq!(super::simulate(seed, &scenario).count("jobs finished"), 1);
    }
}

/// The leader acts on a missing checkpoint only once it has the graph, so it must look again.
#[test]
fn a_checkpoint_that_is_back_before_a_slow_graph_is_used() {
    let lose = Trap { delay: 249 * MILLISECOND, ..after(5, Fault::LostCheckpoint, 1) };
    let traps = [lose, after(0, Fault::SlowKeys, 1)];
    (0..600)
        .into_par_iter()
        .for_each(|seed| drop(drill(seed, 2, AMPLE_MEMORY, &[Pipelines::light(1, 8)], &traps)));
}
