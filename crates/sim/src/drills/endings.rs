//! A worker falls silent just after a stream has ended, and a user changes the job before it is replaced.
//!
//! The last tokens before that end are dropped, so no count of tokens shows that a reader has seen it.

use fastrand::Rng;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::lives::attempt;
use super::{after, scenario, seeds};
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::{Tally, spread};

fn after_an_end(random: &mut Rng, command: Fault) -> Scenario {
    let mut draft = Draft::new((0..8).map(|_| Some(random.u32(..2).to_string())).collect());
    let tokens = random.u64(60..100);
    let numbers = draft.add("count", json!({ "tokens": tokens, "rate": 20 }), &[]);
    let stage = match command {
        Fault::Stop => draft.add("trailer", json!({ "take": tokens / 2, "whole": tokens }), &[numbers]),
        _ => draft.add("filter", json!({ "modulus": 30, "high": random.u32(1..=30) }), &[numbers]),
    };
    let next = match random.u32(..3) {
        0 => draft.add("slice", json!({ "take": random.u64(5..tokens / 2) }), &[stage]),
        1 => draft.add("map", json!({}), &[stage]),
        _ => {
            let others = draft.add("count", json!({ "tokens": 200, "rate": 20 }), &[]);
            draft.add("gather", json!({}), &[stage, others])
        }
    };
    let clock = draft.add("count", json!({ "tokens": 100, "rate": random.u32(3..10) }), &[]);
    let workload = draft.finish(&[next, clock], 1, 20 * MICROSECOND, 2);
    let (skips, delay) = (random.u64(..2), spread(random, 10 * MILLISECOND, SECOND / 2));
    let traps = [
        Trap { occasion: Occasion::Over, skips, delay, ..after(0, Fault::PowerCut, 6) },
        Trap { skips: random.u64(..4), ..after(0, command, 6) },
    ];
    scenario(random.u32(2..=3), (AMPLE_MEMORY, 0), vec![workload], &traps)
}

fn assert_right(command: Fault, reached: &str) {
    let passed = |seed| {
        let outcome = attempt(|random| after_an_end(random, command), seed);
        outcome.unwrap_or_else(|error| panic!("seed {seed} {error:#}"))
    };
    let tally = seeds(600).into_par_iter().map(passed).reduce(Tally::default, Tally::merge);
    for reached in [reached, "restores of floors", "lives"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

#[test]
fn a_filter_is_set_beyond_an_end_that_its_reader_has_seen() {
    assert_right(Fault::SetFilters, "settings that changed output");
}

#[test]
fn a_stop_loses_nothing_that_a_stage_writes_at_its_end() {
    assert_right(Fault::Stop, "stops that cut output short");
}
