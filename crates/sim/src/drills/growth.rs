//! Backlogs that fit a worker only if the right queues grow, and keep what they are given.

use kahn_protocol::time::MICROSECOND;
use serde_json::json;

use super::run;
use crate::backlogs::Draft;

const MEMORY: u64 = 4 << 20;

/// Whether one worker is too small for a stream that is `lag` tokens late, beside those that `held` makes of its fork.
fn is_out_of_memory(size: u64, lag: u64, held: impl Fn(&mut Draft, &str) -> Vec<String>) -> bool {
    let mut draft = Draft::new(vec![]);
    let (late, fork) = draft.delay(json!({ "tokens": lag + 10, "size": size }), lag);
    let streams = [vec![late], held(&mut draft, &fork)].concat();
    let tally = run(1, 1, MEMORY, vec![draft.finish(&streams, 1, MICROSECOND, 1)], &[]);
    tally.count("submitted again with more memory") > 0
}

fn ports(fork: &str, numbers: std::ops::Range<u64>) -> Vec<String> {
    numbers.map(|port| format!("{fork}.{port}")).collect()
}

#[test]
fn many_branches_of_a_fork_fill_the_memory_together_and_then_are_reported() {
    for branches in [3, 8, 16] {
        let ends = [80, 150].map(|percent| {
            let lag = MEMORY * percent / 100 / 64 / branches;
            is_out_of_memory(64, lag, |_, fork| ports(fork, 1..branches + 1))
        });
        assert_eq!(ends, [false, true], "{branches} branches");
    }
}

#[test]
fn a_backlog_lies_before_a_fork_that_would_copy_it() {
    for branches in [2, 16] {
        let fanned = |draft: &mut Draft, fork: &str| {
            let fan = draft.add("fork", json!({}), &ports(fork, 1..2));
            ports(&fan, 0..branches).into_iter().map(|port| draft.add("add", json!({}), &[port])).collect()
        };
        assert!(!is_out_of_memory(512, MEMORY * 6 / 10 / 512, fanned), "{branches} branches");
    }
}

#[test]
fn a_backlog_lies_before_a_stage_that_expands_it_by_half() {
    let expanded =
        |draft: &mut Draft, fork: &str| vec![draft.add("map", json!({ "size": 768 }), &ports(fork, 1..2))];
    assert!(!is_out_of_memory(512, MEMORY * 7 / 10 / 512, expanded));
}
