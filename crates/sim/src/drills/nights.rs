//! Long jobs that lose worker after worker, and never restart.

use fastrand::Rng;
use kahn_protocol::time::{MICROSECOND, SECOND};
use serde_json::json;

use super::lives::{draft, repeat, source};
use super::{Pipelines, after, scenario};
use crate::faults::{Fault, Trap};
use crate::pick;
use crate::scenario::{AMPLE_MEMORY, Scenario};

const FAULTS: u64 = 8;
const SECONDS_APART: u64 = 15;

/// Three workers and one spare. Each fault is one of these, and lasts 6 s.
fn night(random: &mut Rng, faults: &[Fault]) -> Scenario {
    let mut draft = draft(None);
    let source = source(&mut draft, random, (FAULTS + 1) * SECONDS_APART);
    let added = (0..4).fold(source, |stream, _| draft.add("add", json!({}), &[stream]));
    let workload = draft.finish(&[added], 1, 20 * MICROSECOND, 3);
    let trap = |_| Trap { delay: random.u64(..SECOND), ..after(SECONDS_APART, pick(random, faults), 6) };
    scenario(4, (AMPLE_MEMORY, 0), vec![workload], &Vec::from_iter((0..FAULTS).map(trap)))
}

#[test]
fn a_worker_that_was_given_up_is_the_spare_for_the_next() {
    let (seeds, tally) = repeat(|random| night(random, &[Fault::Unheard]));
    let counts = ["restarts", "lives"].map(|count| tally.count(count));
    assert_eq!(counts, [0, seeds * FAULTS], "{tally}");
    assert!(tally.count("shards on a worker that had an earlier life") >= seeds * (FAULTS - 1), "{tally}");
}

#[test]
fn one_spare_lasts_through_faults_of_every_sort() {
    use Fault::*;
    let faults = [SeatCrash, LeaderCrash, KeeperCrash, PowerCut, Pause, Unheard, Drain];
    let (seeds, tally) = repeat(|random| night(random, &faults));
    assert!(tally.count("restarts") == 0 && tally.count("lives") >= seeds * FAULTS / 2, "{tally}");
}

/// Eight pipelines, each on two of eight workers.
fn pauses(fault: Fault, seconds: u64) -> (u64, u64) {
    let (seeds, tally) = repeat(|random| {
        let workload = Pipelines { tokens_a_second: 20, ..Pipelines::light(8, 12) }.workload(0);
        let trap = Trap { delay: random.u64(..SECOND), ..after(3, fault, seconds) };
        scenario(10, (AMPLE_MEMORY, 0), vec![workload], &[trap])
    });
    assert_eq!(tally.count("restarts"), 0, "{tally}");
    (seeds, tally.count("pauses of a sink for half a second"))
}

#[test]
fn only_the_sinks_that_need_a_silent_worker_pause() {
    let (seeds, pauses) = pauses(Fault::Unheard, 20);
    assert!((seeds..=2 * seeds).contains(&pauses), "{pauses} in {seeds} seeds");
}

#[test]
fn no_sink_pauses_for_half_a_second_when_a_worker_or_the_leader_is_killed() {
    assert_eq!([Fault::SeatCrash, Fault::LeaderCrash].map(|fault| pauses(fault, 20).1), [0, 0]);
}

/// Its connections come back one by one.
#[test]
fn a_leader_that_is_cut_off_restarts_nothing_however_long_that_lasts() {
    for seconds in [2, 3, 4, 5, 7, 12] {
        pauses(Fault::DeafLeader, seconds);
    }
}
