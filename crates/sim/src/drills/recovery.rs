//! Drills of what may hold a recovery up, or end it.

use kahn_protocol::time::{MILLISECOND, SECOND};

use super::{Pipelines, after, drill};
use crate::Tally;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_job_outlasts_six_deaths_in_a_row() {
    let kill = Trap {
        occasion: Occasion::Ready,
        skips: 0,
        delay: 30 * MILLISECOND,
        fault: Fault::Crash,
        length: SECOND / 10,
    };
    let job = Pipelines { firing_time: 200 * MILLISECOND, ..Pipelines::light(1, 20) };
    let runs = (0..10).map(|seed| drill(seed, 1, AMPLE_MEMORY, &[job], &[kill; 6]));
    let tally = runs.fold(Tally::default(), Tally::merge);
    assert!(tally.count("jobs finished") == 10 && tally.count("waits after five deaths") > 0, "{tally}");
}

#[test]
fn a_leader_that_is_cut_off_takes_its_broken_connections_for_no_deaths() {
    for (seed, fault) in (0..40).flat_map(|seed| [(seed, Fault::Isolate), (seed, Fault::OneWay)]) {
        drill(seed, 5, AMPLE_MEMORY, &[Pipelines::light(5, 10)], &[after(1, fault, 8)]);
    }
}
