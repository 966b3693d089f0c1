//! A store that crawls for a time must be offered no more than before, and nobody is to blame for it.

use std::ops::Range;

use fastrand::Rng;
use kahn_protocol::time::{SECOND, Time};

use super::{Pipelines, after, scenario, seeds};
use crate::Tally;
use crate::faults::{Fault, Trap};
use crate::scenario::AMPLE_MEMORY;
use crate::world::{USUAL_WORK, WORK_IN_SPELL, World};

/// Runs 40 paced pipelines beside 14 spares. Also returns the second of the last save.
fn run(seed: u64, seconds: u64, traps: &[Trap], store: Option<(u64, Range<Time>)>) -> (Tally, u64) {
    let scenario = scenario(54, (AMPLE_MEMORY, 0), vec![Pipelines::light(40, seconds).workload(0)], traps);
    let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
    world.weather.store = store;
    let summary = world.run();
    let saved_at = summary.saves.values().flatten().map(|&(at, _)| at / SECOND).max();
    (summary.tally, saved_at.unwrap())
}

#[test]
fn a_store_that_crawls_is_offered_no_more_than_before() {
    for seed in seeds(2) {
        let (tally, saved_at) = run(seed, 55, &[], Some((2, 25 * SECOND..45 * SECOND)));
        assert!(10 * tally.count(WORK_IN_SPELL) <= 13 * tally.count(USUAL_WORK), "{tally}");
        assert!(tally.count("recoveries") == 0 && saved_at <= 56, "saved after {saved_at} s: {tally}");
    }
}

/// More are cut off than there are turns to try the store.
#[test]
fn many_workers_that_the_store_refuses_are_all_moved_off() {
    for seed in seeds(2) {
        let cut_off = |count| after(if count == 0 { 3 } else { 0 }, Fault::KeyRevoked, 40);
        let (tally, saved_at) = run(seed, 24, &Vec::from_iter((0..12).map(cut_off)), None);
        assert!(tally.count("lives") > 6 && saved_at <= 26, "saved after {saved_at} s: {tally}");
    }
}
