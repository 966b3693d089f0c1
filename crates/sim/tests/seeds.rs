//! A quick batch of seeds.

use kahn_sim::{Tally, simulate};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

fn summary(seed: u64) -> kahn_sim::Summary {
    simulate(seed, false).unwrap_or_else(|error| panic!("seed {seed} {error:#}"))
}

#[test]
fn a_batch_keeps_every_promise_and_reaches_the_rare_paths() {
    let tally =
        (0..2000).into_par_iter().map(|seed| summary(seed).tally).reduce(Tally::default, Tally::merge);
    for reached in [
        "growths: deadlock",
        "live sources that are freed short of their end",
        "growths: starvation",
        "growths: predicted",
        "jobs finished",
        "jobs deadlocked",
        "out of memory: running",
        "checkpoints with tokens",
        "checkpoints spoiled",
        "checkpoints that keep earlier tokens",
        "jobs failed by a panic",
        "restores",
        "floors that owe tokens",
        "floors given up",
        "floors with unsaved output",
        "restores of floors",
        "lives",
        "shards on a worker that had an earlier life",
        "restores that had lost a floor",
        "large states saved",
        "older snapshots",
        "runs adopted",
        "outages measured",
        "replays for a lost checkpoint",
        "drains completed",
        "moves for workers that come or go",
        "moves to even the load",
        "stops that cut output short",
        "stalls reported",
        "stalls on long chains",
        "long deadlocks",
        "looks at a job that the store holds up",
        "log compactions",
        "spills",
        "objects of tails deleted",
        "mends after a pause",
        "mends that changed output",
        "settings that changed output",
        "spilled chunks lost",
        "writes that a disk refused",
        "moves to spread a backlog",
    ] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

/// A seed keeps its meaning only until the schedule shifts. After that these are just a few more seeds.
#[test]
fn seeds_that_once_stalled_in_silence_do_not() {
    let seeds = [
        71904145, // A sink gets no turn on its thread.
        71890618, // The same, after a long firing.
        71968243, // A quiet source is due, and gets no turn.
        71971198, // The same, once its stall is reported.
        71223579, // The cause of a flood of stalls changes.
        71160297, // A new leader cannot read a job's graph.
    ];
    seeds.into_par_iter().for_each(|seed| drop(summary(seed)));
}

#[test]
fn a_restore_from_floors_on_full_workers_loses_no_run_for_nothing() {
    // Under an eighth is free; under a sixteenth; too little for the part; the holders have dropped it.
    for seed in [71235454, 71337952, 71181116, 71658095, 71984811, 71111649] {
        summary(seed);
    }
}

#[test]
fn a_mended_job_restores_no_floors_of_its_old_network() {
    [510338, 522986].into_iter().for_each(|seed| drop(summary(seed)));
}

#[test]
fn a_slow_worker_is_not_moved_while_its_floors_need_tokens_that_are_gone() {
    [3005006, 3011814, 3026209].into_iter().for_each(|seed| drop(summary(seed)));
}

/// A worker and its keeper die while a former keeper, which has an old copy, is cut off.
#[test]
fn floors_have_every_token_that_a_restore_needs() {
    summary(8006718);
}

/// Each has a drill too.
#[test]
fn a_backlog_causes_no_needless_pause_or_moves() {
    [9010585, 9108418].into_par_iter().for_each(|seed| drop(summary(seed)));
}

#[test]
fn a_seed_replays_exactly() {
    let forwards: Vec<_> = (0..100).map(summary).collect();
    let shuffled_over_threads: Vec<_> = (0..100).into_par_iter().map(summary).collect();
    assert_eq!(forwards, shuffled_over_threads);
    assert_ne!(forwards[0].digest, forwards[1].digest);
}
