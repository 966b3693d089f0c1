//! Backlogs that fit a worker only if the right queues grow, and keep what they are given.

use kahn_protocol::time::MICROSECOND;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::{run, run_with_disks, simulate};
use crate::Tally;
use crate::backlogs::Draft;
use crate::scenario::Workload;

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

/// Each sends a block, and then the token that lets the next read its own. Any one queue could hold a block.
#[test]
fn a_ring_whose_branches_do_not_all_fit_grows_only_one() {
    let (mut draft, block) = (Draft::new(vec![]), MEMORY / 3 / 512);
    let sender = |_| {
        let source = draft.add("count", json!({ "tokens": block + 1, "size": 512 }), &[]);
        draft.add("deal", json!({ "counts": [block, 1] }), &[source])
    };
    let senders: Vec<_> = (0..8).map(sender).collect();
    let receiver = |at: usize| {
        let inputs = [format!("{}.1", senders[(at + 1) % 8]), format!("{}.0", senders[at])];
        let received = draft.add("gather", json!({ "counts": [1, block] }), &inputs);
        draft.add("zip", json!({ "counts": [block + 1] }), &[received])
    };
    let sums: Vec<_> = (0..8).map(receiver).collect();
    let tally = run(1, 1, MEMORY, vec![draft.finish(&sums, 1, MICROSECOND, 1)], &[]);
    assert_eq!(
        (tally.count("submitted again with more memory"), tally.count("recoveries")),
        (0, 1),
        "{tally}"
    );
}

/// Each of some pipelines needs so many percent of one worker for a backlog, and then ends.
fn fit_in_turn(pipelines: usize, percent: u64, rate: Option<u64>) {
    let (mut draft, lag) = (Draft::new(vec![]), MEMORY * percent / 100 / 2048);
    let lagged = |draft: &mut Draft| {
        let (late, fork) = draft.delay(json!({ "tokens": lag + 10, "size": 2048, "rate": rate }), lag);
        [late, format!("{fork}.1")]
    };
    for _ in 1..pipelines {
        let streams = lagged(&mut draft);
        let zip = draft.add("zip", json!({}), &streams);
        draft.add("sink", json!({}), &[zip]);
    }
    let streams = lagged(&mut draft);
    let tally = run(1, 1, MEMORY, vec![draft.finish(&streams, 1, MICROSECOND, 1)], &[]);
    assert_eq!(tally.count("submitted again with more memory"), 0, "{pipelines} took no turns: {tally}");
}

#[test]
fn pipelines_whose_backlogs_fit_only_in_turn_take_turns() {
    [(2, 60), (3, 45), (8, 30)]
        .into_iter()
        .for_each(|(pipelines, percent)| fit_in_turn(pipelines, percent, None));
}

#[test]
fn paced_pipelines_whose_backlogs_fit_only_in_turn_take_turns() {
    fit_in_turn(4, 45, Some(50));
}

#[test]
#[should_panic(expected = "out of memory with an empty disk")]
fn a_backlog_of_very_large_tokens_spills() {
    let tally = run_with_disks(1, 1, (MEMORY, 1 << 30), vec![in_turn(&[40], MEMORY / 10 / 8 * 8)], &[]);
    assert_eq!(tally.count("out of memory: placing"), 0, "{tally}");
    assert_eq!(tally.count("out of memory: running"), 0, "out of memory with an empty disk");
}

/// The first backlog has spilled, or has only just found room in memory, by the time that the others come.
#[test]
fn a_large_backlog_leaves_others_the_memory_with_which_to_spill() {
    for first in [300, 160] {
        let workload = in_turn(&[&[first][..], &[15; 14]].concat(), 16384);
        let tally = run_with_disks(1, 1, (MEMORY, 1 << 30), vec![workload], &[]);
        assert_eq!(tally.count("submitted again with more memory"), 0, "{first}: {tally}");
    }
}

#[test]
fn a_loan_of_the_disk_that_is_unused_goes_to_the_next_backlog() {
    for first in [900, 1050, 1200, 1350, 1500] {
        let tally =
            run_with_disks(1, 1, (MEMORY / 4, 2 * MEMORY), vec![in_turn(&[first, 2000 - first], 4096)], &[]);
        assert_eq!(tally.count("submitted again with more memory"), 0, "{first}: {tally}");
    }
}

#[test]
fn a_backlog_that_fills_memory_and_disk_is_not_moved_to_a_like_worker() {
    let mut draft = Draft::new(vec![Some("all".into()); 8]);
    let (late, fork) = draft.delay(json!({ "tokens": 1010, "size": 4096 }), 1000);
    let workload = draft.finish(&[late, format!("{fork}.1")], 1, MICROSECOND, 1);
    let tally = run_with_disks(1, 2, (MEMORY / 4, MEMORY / 4), vec![workload], &[]);
    assert!(
        tally.count("out of memory: running") > 0 && tally.count("moves to spread a backlog") == 0,
        "{tally}"
    );
}

#[test]
fn a_backlog_that_stands_on_disk_is_saved_and_restored_among_faults() {
    let standing = |seed: u64| {
        let mut random = fastrand::Rng::with_seed(seed);
        simulate(seed, &crate::backlogs::draw_standing(&mut random))
    };
    let tally = (0..200).into_par_iter().map(standing).reduce(Tally::default, Tally::merge);
    for reached in ["spilled chunks saved", "backlogs restored onto a disk"] {
        assert!(tally.count(reached) > 50, "few seeds reached `{reached}`:\n{tally}");
    }
}

/// Backlogs of so many tokens, one after another, none of which is read until all are whole.
fn in_turn(counts: &[u64], size: u64) -> Workload {
    let (mut draft, last) = (Draft::new(vec![]), counts.len() as u64);
    let source = draft.add("count", json!({ "tokens": counts.iter().sum::<u64>() + 1, "size": size }), &[]);
    let deal = draft.add("deal", json!({ "counts": ([counts, &[1]].concat()) }), &[source]);
    let inputs = [ports(&deal, last..last + 1), ports(&deal, 0..last)].concat();
    let all = draft.add("gather", json!({ "counts": ([&[1], counts].concat()) }), &inputs);
    draft.finish(&[all], 1, MICROSECOND, 1)
}

/// The fork's other reader waits for ever for a token that an endless source never gives.
#[test]
fn a_sink_that_is_starved_for_good_gets_the_last_quarter_of_the_memory() {
    let (mut draft, tokens) = (Draft::new(vec![]), MEMORY * 8 / 10 / 2048);
    let source = draft.add("count", json!({ "tokens": tokens, "size": 2048 }), &[]);
    let fork = draft.add("fork", json!({}), &[source]);
    let endless = draft.add("count", json!({}), &[]);
    let never = draft.add("filter", json!({ "modulus": 2, "low": 0, "high": 0 }), &[endless]);
    let busy = draft.add("zip", json!({}), &[never, format!("{fork}.1")]);
    let small = draft.add("map", json!({}), &ports(&fork, 0..1));
    let all = draft.add("gather", json!({ "counts": [tokens, 1] }), &[small, busy]);
    let first = draft.add("slice", json!({ "take": tokens }), &[all]);
    let tally = run(1, 1, MEMORY, vec![draft.finish(&[first], 1, MICROSECOND, 1)], &[]);
    assert!(
        tally.count("growths: starvation") > 0 && tally.count("submitted again with more memory") == 0,
        "{tally}"
    );
}

#[test]
#[should_panic(expected = "took no turns")]
fn pipelines_of_two_tokens_a_second_take_turns() {
    fit_in_turn(4, 45, Some(2));
}

/// Seven branches of a fork hold more than two workers can, and the spare is no larger than they are.
#[test]
fn a_backlog_is_not_moved_to_a_spare_that_is_just_as_small() {
    let (mut draft, memory) = (Draft::new(vec![]), 700 << 10);
    let (late, fork) = draft.delay(json!({ "tokens": 4463, "size": 72 }), 4436);
    let held = (0..3).fold(format!("{fork}.1"), |held, _| draft.add("add", json!({}), &[held]));
    let mut workload = draft.finish(&[vec![late, held], ports(&fork, 2..9)].concat(), 1, MICROSECOND, 2);
    workload.paces.iter_mut().for_each(|pace| pace.needed = 4463);
    let mut scenario = super::scenario(3, (memory, memory), vec![workload], &[]);
    scenario.machines.iter_mut().for_each(|machine| machine.staging = 20_000);
    for seed in 0..4 {
        let tally = simulate(seed, &scenario);
        assert!(tally.count("moves to spread a backlog") <= 2, "{tally}");
    }
}
