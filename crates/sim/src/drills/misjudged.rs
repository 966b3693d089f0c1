//! Faults that the checks must count, or they would blame a job that has done right.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use serde_json::json;

use super::{Pipelines, after, drill, run};
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::AMPLE_MEMORY;

/// The user kills the worker to give the second job more memory, which is no trap.
#[test]
fn a_restart_for_more_memory_counts_as_a_death() {
    let slow = Pipelines { firing_time: 200 * MILLISECOND, ..Pipelines::light(1, 5) };
    let jobs = [slow, Pipelines { token_bytes: 1 << 20, ..Pipelines::light(1, 1) }];
    for seed in 0..100 {
        let (occasion, delay) = (Occasion::Ready, (seed + 1) * MILLISECOND);
        let kill = Trap { occasion, skips: 0, delay, fault: Fault::Crash, length: SECOND / 100 };
        drill(seed, 1, 2 << 20, &jobs, &[Trap { skips: 1, ..kill }, kill]);
    }
}

/// The sink first fires, and so panics, long after the trap has sprung. An earlier pause earns it another run.
#[test]
fn a_panic_is_timed_from_when_it_happens() {
    for seed in 0..200 {
        let mut draft = Draft::new(["1", "0", "0"].map(|group| Some(group.into())).into());
        let source = draft.add("count", json!({ "tokens": 3, "rate": 0.02 }), &[]);
        let traps = [after(1, Fault::Pause, 8), after(10, Fault::Panic, 0)];
        run(seed, 3, AMPLE_MEMORY, vec![draft.finish(&[source], 1, MICROSECOND, 2)], &traps);
    }
}

/// The second of two deaths at once ends the run before the log has counted the first.
#[test]
fn two_deaths_at_once_count_once_against_each_process() {
    super::lives::repeat(|_| {
        let third = Trap { occasion: Occasion::Ready, skips: 3, ..after(0, Fault::SeatCrash, 2) };
        let traps = [after(3, Fault::CrashWithKeeper, 2), third];
        super::scenario(8, (AMPLE_MEMORY, 0), vec![Pipelines::light(4, 6).workload(0)], &traps)
    });
}
