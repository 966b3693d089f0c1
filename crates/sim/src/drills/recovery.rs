//! Drills of what may hold a recovery up, or end it.

use kahn_protocol::time::{MILLISECOND, SECOND};

use super::{Pipelines, drill};
use crate::Tally;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_job_outlasts_any_number_of_deaths() {
    let kill = Trap {
        occasion: Occasion::Ready,
        skips: 0,
        delay: 5 * MILLISECOND,
        fault: Fault::Crash,
        length: SECOND / 10,
    };
    let runs = (0..10).map(|seed| drill(seed, 3, AMPLE_MEMORY, &[Pipelines::light(1, 20)], &[kill; 8]));
    let tally = runs.fold(Tally::default(), Tally::merge);
    assert!(tally.count("jobs finished") == 10 && tally.count("waits after five deaths") > 0, "{tally}");
}
