//! What a paced job's output lags when workers are drained, join, freeze or slow down.

use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Pipelines, after, scenario, seeds};
use crate::Tally;
use crate::faults::{Fault, Trap};
use crate::scenario::AMPLE_MEMORY;
use crate::world::World;

const TOKENS_A_SECOND: u64 = 10;

/// Each worker is half busy, and sends to the next.
fn half_busy(workers: u32, seconds: u64) -> Pipelines {
    let light = Pipelines::light(workers, seconds);
    Pipelines {
        count: 2 * light.count,
        tokens_a_second: TOKENS_A_SECOND,
        firing_time: 8 * MILLISECOND,
        ..light
    }
}

/// Also returns the most by which any sink's lag passed its least, after the first three seconds of output.
fn lag(seed: u64, job: Pipelines, spares: u32, traps: &[Trap]) -> (Time, Tally) {
    let scenario =
        scenario(job.options.workers.unwrap() + spares, (AMPLE_MEMORY, 0), vec![job.workload(0)], traps);
    let summary =
        World::new(&scenario, fastrand::Rng::with_seed(seed), std::env::var_os("TRACE").is_some()).run();
    let of_sink = |saves: &Vec<(Time, u64)>| {
        let lags = saves.iter().map(|&(at, bytes)| (bytes / 8 * SECOND / TOKENS_A_SECOND, at));
        let lags = Vec::from_iter(lags.filter(|&(due, _)| due >= 3 * SECOND).map(|(due, at)| at - due));
        lags.iter().max().unwrap() - lags.iter().min().unwrap()
    };
    (summary.saves.values().map(of_sink).max().unwrap(), summary.tally)
}

/// No seed may restart the job or pass the limit. Returns their number too.
fn assert_lag(job: Pipelines, traps: &[Trap], limit: Time) -> (u64, Tally) {
    let runs: Vec<_> = seeds(12).into_par_iter().map(|seed| lag(seed, job, 4, traps)).collect();
    let lags = Vec::from_iter(runs.iter().map(|(lag, _)| lag / MILLISECOND));
    let tally = runs.into_iter().map(|(_, tally)| tally).fold(Tally::default(), Tally::merge);
    println!("lags in ms: {lags:?}");
    assert!(lags.iter().all(|&lag| lag < limit / MILLISECOND) && tally.count("restarts") == 0, "{tally}");
    (lags.len() as u64, tally)
}

#[test]
fn a_slow_machine_costs_one_life_and_under_a_second_and_a_half() {
    // Two workers have no like processes to be compared with.
    for workers in [2, 8] {
        let (seeds, tally) =
            assert_lag(half_busy(workers, 20), &[after(6, Fault::SlowMachine, 100)], 1500 * MILLISECOND);
        assert_eq!([tally.count("lives"), tally.count("moves to even the load")], [seeds; 2], "{tally}");
    }
}

#[test]
fn a_slow_machine_that_keeps_up_is_left_alone() {
    let job = Pipelines { firing_time: 3 * MILLISECOND, ..half_busy(8, 20) };
    let (_, tally) = assert_lag(job, &[after(6, Fault::SlowMachine, 100)], SECOND / 2);
    assert_eq!(tally.count("lives"), 0, "{tally}");
}

#[test]
fn a_job_that_is_too_heavy_for_every_worker_is_not_moved() {
    let job = Pipelines { firing_time: 25 * MILLISECOND, ..half_busy(4, 20) };
    assert_eq!(assert_lag(job, &[], 20 * SECOND).1.count("lives"), 0);
}

#[test]
fn a_worker_that_joins_is_a_spare_unless_the_job_stays_late() {
    let restarts = |firing_time| {
        let job = Pipelines { firing_time, ring: None, ..half_busy(4, 40) };
        // The first crash leaves it short of a worker, which is back six seconds later.
        let tally = super::drill(1, 4, AMPLE_MEMORY, &[job], &[after(3, Fault::SeatCrash, 6)]);
        (tally.count("recoveries"), tally.count("moves for workers that come or go"))
    };
    assert_eq!([2, 16].map(|milliseconds| restarts(milliseconds * MILLISECOND)), [(1, 0), (1, 1)]);
}

#[test]
fn a_silent_worker_costs_under_two_seconds() {
    let (seeds, tally) = assert_lag(half_busy(8, 20), &[after(6, Fault::Unheard, 8)], 2 * SECOND);
    assert_eq!(tally.count("lives"), seeds, "{tally}");
}

#[test]
fn a_pause_of_half_a_second_costs_no_life_even_if_it_is_the_leaders() {
    let pause = Trap { length: SECOND / 2, ..after(1, Fault::Pause, 0) };
    assert_eq!(assert_lag(half_busy(2, 30), &[pause; 24], 2 * SECOND).1.count("lives"), 0);
}

#[test]
fn workers_are_drained_and_come_back_in_turn_for_under_a_second() {
    let drains = [&[after(5, Fault::Drain, 1)][..], &[after(3, Fault::Drain, 1); 15]].concat();
    let (seeds, tally) = assert_lag(half_busy(4, 55), &drains, SECOND);
    assert!(tally.count("lives") >= 2 * seeds, "{tally}");
}

/// A share that went back to the slow machine would have to move again.
#[test]
fn a_new_leader_gives_no_share_to_a_machine_that_was_left_as_slow() {
    let needless_moves = [Fault::SeatCrash, Fault::CrashWithKeeper].map(|fault| {
        let traps = [after(4, Fault::SlowMachine, 40), after(6, Fault::LeaderCrash, 30), after(4, fault, 26)];
        let moves = |seed| {
            super::drill(seed, 10, AMPLE_MEMORY, &[half_busy(4, 30)], &traps).count("moves to even the load")
        };
        seeds(24).into_par_iter().map(|seed| moves(seed).abs_diff(1)).sum::<u64>()
    });
    assert_eq!(needless_moves, [0, 0], "after a new life, and after a restart");
}
