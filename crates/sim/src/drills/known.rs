//! Open bugs, each of which is a line of `docs/known-issues.md`.

use fastrand::Rng;
use kahn_protocol::time::MILLISECOND;
use serde_json::json;

use super::lives::{draft, repeat};
use super::{Pipelines, after, scenario};
use crate::faults::Fault;
use crate::scenario::{AMPLE_MEMORY, Scenario};

#[test]
#[should_panic(expected = "the job restarted")]
fn two_deaths_at_once_restart_nothing() {
    let (_, tally) = repeat(|_| {
        let workload = Pipelines::light(4, 6).workload(0);
        scenario(7, (AMPLE_MEMORY, 0), vec![workload], &[after(3, Fault::CrashWithKeeper, 6)])
    });
    assert_eq!(tally.count("restarts"), 0, "the job restarted");
}

/// Its queues are full, and too heavy for a floor to hold.
#[test]
#[should_panic(expected = "not all had fresh floors")]
fn a_job_that_has_fallen_behind_restarts_from_fresh_floors() {
    let (seeds, tally) = repeat(|_| {
        let mut draft = draft(Some(1 << 20));
        let source = draft.add("count", json!({ "tokens": 300, "rate": 50, "size": 40_000 }), &[]);
        let passed = (0..3).fold(source, |stream, _| draft.add("slice", json!({}), &[stream]));
        let many = draft.add("repeat", json!({ "times": 4 }), &[passed]);
        let last = draft.add("slice", json!({ "skip": 1199 }), &[many]);
        let workload = draft.finish(&[last], 1, 40 * MILLISECOND, 3);
        scenario(3, (AMPLE_MEMORY, 0), vec![workload], &[after(40, Fault::SeatCrash, 1)])
    });
    let counts = ["restores of floors", "floors restored that were over 5 s old"];
    assert_eq!(counts.map(|count| tally.count(count)), [seeds, 0], "not all had fresh floors:\n{tally}");
}

#[test]
#[should_panic(expected = "the drain is slow")]
fn an_unpaced_job_with_full_queues_is_drained_within_half_a_second() {
    let (seeds, tally) = repeat(|_| {
        let mut draft = draft(Some(1 << 20));
        let source = draft.add("count", json!({ "tokens": 200, "size": 40_000 }), &[]);
        let source = draft.add("users_fork", json!({}), &[source]) + ".0";
        let passed = (0..3).fold(source, |stream, _| draft.add("slice", json!({}), &[stream]));
        let many = draft.add("repeat", json!({ "times": 4 }), &[passed]);
        let last = draft.add("slice", json!({ "skip": 799 }), &[many]);
        let workload = draft.finish(&[last], 1, 40 * MILLISECOND, 3);
        scenario(3, (24 << 20, 0), vec![workload], &[after(20, Fault::Drain, 1)])
    });
    let quarters = tally.count("quarters of a second in which a worker drains");
    assert!(quarters <= 2 * seeds, "the drain is slow: {} ms", 250 * quarters / seeds);
}

/// In this seed a new life owes too many tokens to have a floor, and dies a second later. Any change of the code shifts its
/// schedule, so it runs under many.
#[test]
fn no_life_begins_from_a_floor_that_the_last_one_has_passed() {
    repeat(|_| Scenario::draw(&mut Rng::with_seed(1000195)));
}
