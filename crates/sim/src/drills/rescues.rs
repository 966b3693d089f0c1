//! A job with live input fails, and is paused for a checkpoint just before the failure.

use std::collections::BTreeMap;

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use serde_json::json;

use super::{Pipelines, after, scenario, simulate};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::networks::Feed;
use crate::scenario::{AMPLE_MEMORY, Scenario};

/// A live stream comes in some bursts over 20 s, and is joined with itself `lag` tokens later. A process panics after 8 s.
fn failing((tokens, bursts): (u64, u64), lag: u64, later: &[Trap]) -> Scenario {
    let mut draft = Draft::new((0..6).map(|group| Some((group % 2).to_string())).collect());
    let source = draft.add("live", json!({ "size": 8 }), &[]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&source));
    let late = draft.add("slice", json!({ "skip": lag }), &[format!("{fork}.0")]);
    let arrivals =
        (1..=bursts).map(|burst| (burst * 20 * SECOND / bursts, 8 * tokens * burst / bursts)).collect();
    let feed = Feed { bytes: (0..tokens).flat_map(u64::to_le_bytes).collect(), arrivals };
    draft.feeds = BTreeMap::from([(source, feed)]);
    let workload = draft.finish(&[late, format!("{fork}.1")], 1, 200 * MICROSECOND, 2);
    scenario(2, (AMPLE_MEMORY, 0), vec![workload], &[&[after(8, Fault::Panic, 0)], later].concat())
}

/// One of the firings around the failure takes 8 s.
fn with_long_firings(later: &[Trap]) -> Tally {
    let napping = |seed| {
        let mut scenario = failing((200, 2), 0, later);
        scenario.workloads[0].paces[seed as usize % 3].nap = Some((3 + seed % 8, 8 * SECOND));
        simulate(seed, &scenario)
    };
    (0..32).map(napping).fold(Tally::default(), Tally::merge)
}

#[test]
fn a_failure_is_reported_once_a_long_firing_lets_its_checkpoint_be_taken() {
    let tally = with_long_firings(&[]);
    assert!(tally.count("looks at a long pause before a failure") > 0, "{tally}");
}

#[test]
fn a_restart_in_that_pause_is_not_given_as_its_cause() {
    let reset = Trap { occasion: Occasion::Ready, skips: 0, delay: 0, fault: Fault::Reset, length: 0 };
    let crash = Trap { fault: Fault::Crash, length: 10 * MILLISECOND, ..reset };
    let tally = with_long_firings(&[reset]).merge(with_long_firings(&[crash]));
    assert!(tally.count("looks at a long pause before a failure") > 0, "{tally}");
}

#[test]
fn that_pause_lasts_while_a_backlog_is_slowly_saved() {
    let slow = |seed| {
        let mut scenario = failing((8000, 200), 3000, &[]);
        scenario.machines.iter_mut().for_each(|machine| (machine.staging, machine.memory) = (1, 1 << 20));
        scenario.store_time = 50 * MILLISECOND;
        simulate(seed, &scenario)
    };
    let tally = (0..4).map(slow).fold(Tally::default(), Tally::merge);
    assert!(tally.count("looks at a long pause before a failure") > 0, "{tally}");
}

/// The second panic has every firing of its process tried, and the third strikes a trial that the replay must pass.
#[test]
fn a_trial_that_fails_by_chance_does_not_hold_that_checkpoint_up() {
    let panic = Trap { occasion: Occasion::Ready, skips: 0, delay: 0, fault: Fault::Panic, length: 0 };
    for seed in 0..200 {
        let later = [Trap { skips: seed % 2, ..panic }, Trap { skips: seed / 2 % 2, ..panic }];
        simulate(seed, &failing((400, 100), 50, &later));
    }
}

/// It has no live input, and its store is so slow that the restore and the checkpoint take far over five seconds.
#[test]
fn a_failed_job_gets_that_checkpoint_however_slow_its_restore() {
    let job = Pipelines { count: 100, tokens_a_second: 1, ..Pipelines::light(1, 60) };
    let mut scenario = scenario(1, (AMPLE_MEMORY, 0), vec![job.workload(0)], &[after(40, Fault::Panic, 0)]);
    (scenario.machines[0].staging, scenario.store_time) = (1, 100 * MILLISECOND);
    let tally = simulate(1, &scenario);
    assert_eq!(tally.count("jobs failed at a checkpoint of their last run"), 1, "{tally}");
}

/// The replay spills, and the disk is full once it has the backlog. So the checkpoint that is under way when the run
/// comes to its stand is refused, as one that could not be restored.
#[test]
fn the_checkpoint_before_a_failure_goes_on_after_a_fault_of_the_spill_disk() {
    let (_, tally) = super::lives::repeat(|random| {
        let mut draft = Draft::new(vec![]);
        let (late, fork) = draft.delay(json!({ "tokens": 7000, "size": 600 }), 2700);
        let workload = draft.finish(&[late, format!("{fork}.1")], 1, 250 * MICROSECOND, 1);
        let at = |occasion, fault, length| Trap { occasion, ..after(0, fault, length) };
        // The harmless jumps only make the next fault wait: for some output, and for the replay.
        let traps = [
            at(Occasion::Output, Fault::ClockJump, 0),
            Trap { delay: random.u64(..5 * SECOND), ..at(Occasion::Output, Fault::Panic, 0) },
            at(Occasion::Ready, Fault::ClockJump, 0),
            at(Occasion::Output, Fault::FullDisk, 4),
        ];
        let mut scenario = scenario(1, (750 << 10, 1 << 30), vec![workload], &traps);
        scenario.machines[0].staging = 20_000;
        scenario
    });
    assert!(tally.count("jobs failed by a panic") > 0, "{tally}");
}
