//! Jobs that are stopped.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use serde_json::json;

use super::{after, run};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::{Fault, Trap};
use crate::networks::Feed;
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_source_is_stopped_at_its_position_after_a_mend_has_moved_its_initial_tokens() {
    let stopped = |seed| {
        let mut draft = Draft::new(vec![]);
        let source = draft.add("count", json!({ "tokens": 400, "rate": 50 }), &[]);
        let stage = draft.add("add", json!({}), &[]);
        draft.network.connect_named(source, format!("{stage}.0")).initial([7]);
        let traps = [after(1, Fault::Mend, 1), after(3, Fault::Stop, 1)];
        run(seed, 1, AMPLE_MEMORY, vec![draft.finish(&[stage], 1, MICROSECOND, 1)], &traps)
    };
    let tally = (0..40).map(stopped).fold(Tally::default(), Tally::merge);
    for reached in ["mends that move initial tokens", "stops that cut output short"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

/// The leader holds the sources, and is cut off before the log has their ends. The next follows the live input again.
#[test]
fn a_stop_ends_though_its_leader_is_replaced_while_the_sources_are_held() {
    let stopped = |seed| {
        let mut draft = Draft::new((0..8).map(|id| Some((id % 2).to_string())).collect());
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 16], arrivals: vec![(MILLISECOND, 16)] });
        let generator = draft.add("count", json!({ "tokens": 2000, "rate": 50 }), &[]);
        let both = draft.add("merge", json!({}), &[live, generator]);
        let sum = draft.add("zip", json!({}), &[both]);
        let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
        draft.network.connect_named(format!("{fork}.1"), format!("{sum}.1")).initial([0]);
        let cut = Trap { delay: seed % 50 * 5 * MILLISECOND, ..after(0, Fault::LogCutOff, 6) };
        let workload = draft.finish(&[format!("{fork}.0")], 1, MICROSECOND, 2);
        run(
            seed,
            3,
            AMPLE_MEMORY,
            vec![workload],
            &[Trap { delay: 200 * MILLISECOND, ..after(2, Fault::Stop, 1) }, cut],
        )
    };
    let tally = (0..200).map(stopped).fold(Tally::default(), Tally::merge);
    for reached in ["runs adopted", "stops that cut output short"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

/// Two live tokens wait for a trigger that comes every 15 s.
fn behind_a_rare_trigger(stop: Fault) -> Tally {
    let mut draft = Draft::new(vec![]);
    let live = draft.add("live", json!({ "size": 8 }), &[]);
    draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 16], arrivals: vec![(MILLISECOND, 16)] });
    let clock = draft.add("count", json!({ "tokens": 1000, "rate": 10 }), &[]);
    let trigger = draft.add("filter", json!({ "modulus": 150, "low": 149 }), &[clock]);
    let pair = draft.add("zip", json!({}), &[trigger, live]);
    let workload = draft.finish(&[pair], 1, MICROSECOND, 1);
    run(1, 1, AMPLE_MEMORY, vec![workload], &[after(2, stop, 1)])
}

#[test]
fn a_stop_waits_for_a_rare_trigger_and_says_so() {
    let tally = behind_a_rare_trigger(Fault::Stop);
    assert!(tally.count("virtual seconds") >= 29, "the stop ends before the second trigger:\n{tally}");
    assert_eq!(tally.count("stops that wait for unused input"), 2, "{tally}");
}

#[test]
fn a_stop_gives_a_rare_trigger_up_on_the_users_word() {
    let tally = behind_a_rare_trigger(Fault::StopDropping);
    assert!(tally.count("virtual seconds") < 29, "the stop waits for the second trigger:\n{tally}");
    assert_eq!(tally.count("stops that cut output short"), 1, "{tally}");
}

/// So many live tokens and a heartbeat pass a stage with a state, and are then paired with a generator's.
fn behind_a_state(tokens: u64, stop: Fault) -> Tally {
    let mut draft = Draft::new(vec![]);
    let live = draft.add("live", json!({ "size": 8 }), &[]);
    let feed = Feed { bytes: vec![0; 8 * tokens as usize], arrivals: vec![(MILLISECOND, 8 * tokens)] };
    draft.feeds.insert(live.clone(), feed);
    let clock = json!({ "tokens": 300, "rate": 10 });
    let [beat, clock] = [clock.clone(), clock].map(|params| draft.add("count", params, &[]));
    let mixed = draft.add("gather", json!({}), &[live, beat]);
    let stage = draft.add("trailer", json!({ "take": 1000, "whole": 0 }), &[mixed]);
    run(1, 1, AMPLE_MEMORY, vec![draft.finish(&[stage, clock], 1, MICROSECOND, 1)], &[after(2, stop, 1)])
}

#[test]
fn a_stop_asks_only_about_a_state_that_live_input_has_reached() {
    for (tokens, stop, asks) in [(2, Fault::Stop, 1), (2, Fault::StopDropping, 0), (0, Fault::Stop, 0)] {
        let tally = behind_a_state(tokens, stop);
        assert_eq!(tally.count("stops that wait for unused input"), asks, "{tally}");
        assert_eq!(tally.count("stops that cut output short"), 1 - asks, "{tally}");
    }
}

/// Two live streams are joined, for a minute. The second passes a stage, and also has a sink that pulls it ahead.
fn two_streams(join: &str, first: Vec<(Time, u64)>, second: Vec<(Time, u64)>, traps: &[Trap]) -> Tally {
    let mut draft = Draft::new(vec![]);
    let [first, second] = [first, second].map(|arrivals| {
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        let bytes = vec![0; arrivals.last().expect("it is fed").1 as usize];
        draft.feeds.insert(live.clone(), Feed { bytes, arrivals });
        live
    });
    let fork = draft.add("fork", json!({}), &[second]);
    draft.add("sink", json!({}), &[format!("{fork}.1")]);
    let joined = draft.add(join, json!({}), &[first, format!("{fork}.0")]);
    run(1, 1, AMPLE_MEMORY, vec![draft.finish(&[joined], 1, MICROSECOND, 1)], traps)
}

#[test]
fn a_stop_keeps_what_the_longer_of_two_streams_has_before_their_join() {
    let fed = |bytes| vec![(MILLISECOND, bytes), (60 * SECOND, bytes + 8)];
    let stop = [after(50, Fault::Stop, 1)];
    for (join, traps, kept) in [("zip", &stop[..], 1), ("zip", &[], 0), ("gather", &stop, 0)] {
        let tally = two_streams(join, fed(80), fed(8000), traps);
        assert_eq!(tally.count("live sources that keep used input"), kept, "{join}: {tally}");
        assert!(tally.count("bytes freed of those") <= 88, "unpaired input is freed:\n{tally}");
    }
}

#[test]
fn the_input_of_two_joined_streams_is_freed_though_one_is_always_ahead() {
    let fed = |ahead| (0..60).map(|second| (MILLISECOND + second * SECOND, 80 * second + ahead)).collect();
    let [paired, gathered] =
        ["zip", "gather"].map(|join| two_streams(join, fed(8), fed(160), &[]).count("trims that free input"));
    assert!(gathered > 8 && 4 * paired >= 3 * gathered, "{paired} trims, and {gathered} with no pairing");
}

/// For a minute, a `select` passes one live stream. So many bytes of a second wait at its other input. Both pass a stage first.
fn beside_a_waiting_stream(waiting: u64) -> Tally {
    let mut draft = Draft::new(vec![]);
    let busy = (0..60).map(|second| (MILLISECOND + second * SECOND, 80 * second + 8)).collect();
    let [busy, spare] = [busy, vec![(MILLISECOND, waiting), (60 * SECOND, waiting + 8)]].map(|arrivals| {
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        let bytes = vec![0; arrivals.last().expect("it is fed").1 as usize];
        draft.feeds.insert(live.clone(), Feed { bytes, arrivals });
        draft.add("add", json!({}), &[live])
    });
    let which = draft.add("count", json!({ "tokens": 600, "step": 0 }), &[]);
    let picked = draft.add("select", json!({}), &[which, busy, spare]);
    run(1, 1, AMPLE_MEMORY, vec![draft.finish(&[picked], 1, MICROSECOND, 1)], &[])
}

#[test]
fn a_token_that_waits_at_a_join_keeps_none_of_another_stream() {
    let [beside, alone] = [8, 0].map(|bytes| beside_a_waiting_stream(bytes).count("trims that free input"));
    assert!(alone > 8 && 4 * beside >= 3 * alone, "{beside} trims, and {alone} with no token waiting");
}

/// A known issue: each loop that never drains is given up on only after the one before it.
#[test]
#[should_panic(expected = "the stop takes over a minute")]
fn a_stop_is_quick_behind_many_loops_that_never_drain() {
    let mut draft = Draft::new(vec![]);
    let live = draft.add("live", json!({ "size": 8 }), &[]);
    draft.feeds.insert(live.clone(), Feed { bytes: vec![0; 16], arrivals: vec![(MILLISECOND, 16)] });
    let generator = draft.add("count", json!({ "tokens": 600, "rate": 4 }), &[]);
    let mut last = draft.add("gather", json!({}), &[live, generator]);
    for _ in 0..15 {
        let entry = draft.add("gather", json!({}), &[last]);
        let exit = draft.add("deal", json!({}), std::slice::from_ref(&entry));
        draft.network.connect_named(format!("{exit}.0"), format!("{entry}.1")).initial([0]);
        last = format!("{exit}.1");
    }
    let workload = draft.finish(&[last], 1, MICROSECOND, 1);
    let tally = run(1, 1, AMPLE_MEMORY, vec![workload], &[after(2, Fault::StopDropping, 1)]);
    assert_eq!(tally.count("stops that cut output short"), 1, "{tally}");
    assert!(tally.count("virtual seconds") < 62, "the stop takes over a minute:\n{tally}");
}
