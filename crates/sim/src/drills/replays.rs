//! A backlog stands before a slow clock when a worker is lost. The replay must not go at that clock's pace.

use fastrand::Rng;
use kahn_protocol::time::{MICROSECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::lives::{attempt, repeat};
use super::{after, scenario, seeds};
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::networks::Feed;
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::{Tally, pick};

/// The clock would take so many seconds to read the backlog.
const SLOW_SECONDS: u64 = 150;

/// A fork feeds a sink, and a zip whose clock ticks once and then rests for 6 s. So the sink starves, and the zip's queue
/// grows. The faults come once the clock reads that slowly.
fn behind_a_slow_clock(random: &mut Rng, traps: &[Trap]) -> Scenario {
    let groups = ["0", "0", "0", "1", "1", "1", "1", "1", "1"];
    let mut draft = Draft::new(groups.iter().rev().map(|&group| Some(group.into())).collect());
    draft.network.capacity = pick(random, &[None, Some(kahn_network::ByteSize(4096))]);
    let numbers = draft.add("count", json!({ "tokens": 4 * SLOW_SECONDS, "size": 4096 }), &[]);
    let fork = draft.add("fork", json!({}), &[numbers]);
    draft.add("sink", json!({}), &[format!("{fork}.0")]);
    let clock = draft.add("count", json!({ "tokens": 4 * SLOW_SECONDS, "rate": 4 }), &[]);
    let late = draft.add("slice", json!({ "skip": 24 }), &[clock]);
    let workload = draft.finish(&[format!("{fork}.1"), late], 1, 20 * MICROSECOND, 2);
    let mut scenario = scenario(random.u32(2..=3), (AMPLE_MEMORY, 0), vec![workload], traps);
    scenario.machines.iter_mut().for_each(|machine| machine.is_as_timed = false);
    scenario
}

fn loss(random: &mut Rng) -> Trap {
    let delay: Time = random.u64(..4 * SECOND);
    Trap { delay, ..after(random.u64(3..12), pick(random, &[Fault::SeatCrash, Fault::Drain]), 30) }
}

#[test]
fn checkpoints_go_on_after_a_recovery_behind_a_slow_clock() {
    let (_, tally) = repeat(|random| {
        let traps = [loss(random)];
        behind_a_slow_clock(random, &traps)
    });
    for reached in ["lives", "restarts"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
    assert_eq!(tally.count("gaps of 10 s between checkpoints"), 0, "{tally}");
}

/// The fork's sink waits behind the zip's full queue, and that behind a live source whose journal is slow to read.
#[test]
fn no_queue_grows_while_a_replay_only_waits_for_its_journal() {
    let (_, tally) = repeat(|random| {
        let mut draft = Draft::new(vec![]);
        draft.network.capacity = Some(kahn_network::ByteSize(4096));
        let numbers = draft.add("count", json!({ "tokens": 2000, "size": 4096 }), &[]);
        let fork = draft.add("fork", json!({}), &[numbers]);
        draft.add("sink", json!({}), &[format!("{fork}.0")]);
        let live = draft.add("live", json!({ "size": 4096 }), &[]);
        let feed = Feed { bytes: vec![0; 2000 * 4096], arrivals: vec![(0, 2000 * 4096)] };
        draft.feeds.insert(live.clone(), feed);
        let workload = draft.finish(&[format!("{fork}.1"), live], 1, 20 * MICROSECOND, 1);
        let crash = after(random.u64(3..8), Fault::Crash, 1);
        Scenario { store_time: SECOND / 2, ..scenario(1, (AMPLE_MEMORY, 0), vec![workload], &[crash]) }
    });
    assert!(tally.count("restores") > 0, "{tally}");
}

/// Its steps are fourfold, since nothing records what it had.
#[test]
#[should_panic(expected = "it has grown too far")]
fn a_replay_gets_no_more_room_than_its_queue_had() {
    let drill = |random: &mut Rng| {
        // Output may have come to rest on the growth, which no checkpoint has yet.
        let (skips, delay) = (random.u64(..3), random.u64(..SECOND / 10));
        let traps = [Trap { occasion: Occasion::Growth, skips, delay, ..after(0, Fault::CrashAll, 1) }];
        behind_a_slow_clock(random, &traps)
    };
    let tally = seeds(200).into_par_iter().map(|seed| attempt(drill, seed).unwrap());
    let tally = tally.reduce(Tally::default, Tally::merge);
    let beyond = tally.count("growths: for a replay, beyond the room that the queue had");
    assert_eq!(beyond, 0, "it has grown too far:\n{tally}");
}
