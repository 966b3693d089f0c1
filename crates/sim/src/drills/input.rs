//! Live input that a job frees at its end.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use serde_json::json;

use super::lives::{draft, repeat};
use super::{after, run, scenario};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::Fault;
use crate::networks::Feed;
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_source_with_two_outputs_is_freed_as_far_as_both_were_read() {
    for (seed, take, is_short) in (0..10).flat_map(|seed| [(seed, 3, 1), (seed, 20, 0)]) {
        let mut draft = Draft::new((0..5).map(|id| Some((id % 2).to_string())).collect());
        let live = draft.add("live_fork", json!({}), &[]);
        draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 80], arrivals: vec![(MILLISECOND, 80)] });
        draft.add("sink", json!({}), &[format!("{live}.0")]);
        let some = draft.add("slice", json!({ "take": take }), &[format!("{live}.1")]);
        let tally = run(seed, 2, AMPLE_MEMORY, vec![draft.finish(&[some], 1, MICROSECOND, 2)], &[]);
        assert_eq!(tally.count("live sources that are freed short of their end"), is_short, "{tally}");
    }
}

/// The reader's thread stands still until the leader has given up the last survey, so what it has taken is unknown.
#[test]
fn input_is_kept_if_a_thread_hangs_at_the_jobs_end() {
    let hang = |seed| {
        let mut draft = Draft::new(["1", "1", "1", "0", "0"].map(|group| Some(group.into())).into());
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        let arrivals = vec![(MILLISECOND, 32), (100 * SECOND, 40)];
        draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 40], arrivals });
        let reader = draft.add("add", json!({}), &[live]);
        let clock = draft.add("count", json!({ "tokens": 2, "rate": 1 }), &[]);
        let workload = draft.finish(&[clock, reader], 1, MICROSECOND, 2);
        run(seed, 2, AMPLE_MEMORY, vec![workload], &[after(0, Fault::Freeze, 20)])
    };
    let unsurveyed = Vec::from_iter(
        (0..40).map(hang).filter(|tally| tally.count("jobs that end with no last survey") > 0),
    );
    assert!(!unsurveyed.is_empty(), "the reader's thread never hung");
    for tally in unsurveyed {
        assert!(
            tally.count("jobs finished") == 1 && tally.count("live sources that keep used input") == 1,
            "{tally}"
        );
    }
}

/// A checkpoint has the source's end, and only a floor has its reader's.
fn mend_and_restart_as_input_ends() -> Tally {
    repeat(|_| {
        let mut draft = draft(Some(4096));
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 8 * 12], arrivals: vec![(0, 8 * 12)] });
        let clock = draft.add("count", json!({ "tokens": 13, "rate": 1 }), &[]);
        let reader = draft.add("zip", json!({}), &[live, clock]);
        let slow = draft.add("count", json!({ "tokens": 13, "rate": 0.5 }), &[]);
        let workload = draft.finish(&[reader, slow], 1, 20 * MICROSECOND, 3);
        let traps =
            [after(0, Fault::Mend, 0), after(10, Fault::StoreCutOff, 4), after(3, Fault::SeatCrash, 1)];
        scenario(3, (AMPLE_MEMORY, 0), vec![workload], &traps)
    })
    .1
}

#[test]
fn a_mended_job_that_restarts_as_its_live_input_ends_frees_that() {
    let tally = mend_and_restart_as_input_ends();
    assert!(tally.count("restores of floors") > 0, "{tally}");
    assert_eq!(tally.count("live sources that keep used input"), 0);
    // Only a stream that is freed as ended lets a job's antennas go.
    assert_eq!(tally.count("live sources that are freed short of their end"), 0, "it is not freed as ended");
}
