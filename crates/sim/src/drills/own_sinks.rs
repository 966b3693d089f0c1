//! A user's sink, which waits for the log, behind a source that is never short.

use kahn_network::Network;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, Time};
use serde_json::{Value, json};

use super::{after, run};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::kinds::OUTSIDE;
use crate::scenario::{AMPLE_MEMORY, Workload};

/// The capacity never grows, and the checker sees that it is not passed. With two machines, the channel goes between them.
fn write((tokens, queued): (u64, Option<u64>), firing_time: Time, machines: u32, traps: &[Trap]) -> Tally {
    let mut network = Network::new("0");
    let processes =
        [("count", json!({ "id": [0, 0], "tokens": tokens })), ("outside", json!({ "id": [0, 1] }))];
    for (id, (kind, params)) in (0..).zip(processes) {
        let Value::Object(params) = params else { unreachable!() };
        let process = network.add_untyped(format!("p{id}"), kind, params);
        network.group(&(id % machines).to_string(), [process]);
    }
    let channel = network.connect_named("p0", "p1");
    if let Some(queued) = queued {
        channel.capacity(8 * queued);
    }
    let options = JobOptions { workers: Some(machines), ..JobOptions::default() };
    let mut workload = Workload::with_even_pace(network, Default::default(), MICROSECOND, options);
    workload.paces[1].firing_time = firing_time;
    OUTSIDE.take();
    let tally = run(1, machines, AMPLE_MEMORY, vec![workload], traps);
    assert!(tally.count("jobs finished") == 1 && !tally.to_string().contains("growths"), "{tally}");
    tally
}

#[test]
fn a_fast_sink_is_not_held_to_a_token_for_each_commit() {
    for machines in [1, 2] {
        let tally = write((20_000, None), MICROSECOND, machines, &[]);
        assert!(tally.count("virtual seconds") < 10, "{tally}");
    }
}

/// It still reads a queueful for every commit or two, each of which takes 5 ms or more.
#[test]
fn a_fast_sink_holds_its_writer_to_the_stated_capacity() {
    for (machines, queued) in [(1, 1), (1, 16), (1, 64), (2, 1), (2, 16), (2, 64)] {
        let tally = write((600 * queued, Some(queued)), MICROSECOND, machines, &[]);
        assert!(tally.count("virtual seconds") <= 8, "{queued} on {machines}:\n{tally}");
    }
}

#[test]
fn a_slow_sink_holds_its_writer_to_the_stated_capacity() {
    for machines in [1, 2] {
        write((40, Some(1)), 500 * MILLISECOND, machines, &[]);
    }
}

#[test]
fn an_outage_of_the_log_gives_a_sink_no_more_room() {
    for (machines, seconds) in [(1, 3), (1, 12), (2, 3), (2, 12)] {
        for (tokens, firing_time) in [(40, 500 * MILLISECOND), (2000, MICROSECOND)] {
            write((tokens, Some(1)), firing_time, machines, &[after(5, Fault::LogCutOff, seconds)]);
        }
    }
}

/// The sink fails, and fails again as soon as it replays. A change is asked for in that run, or in one of the next.
#[test]
fn no_change_lands_before_what_a_sink_that_fails_twice_has_written() {
    let drill = |random: &mut fastrand::Rng| {
        let mut draft = Draft::new(["1", "0", "0", "0"].map(|group| Some(group.into())).into());
        draft.network.capacity = Some(kahn_network::ByteSize(32));
        let numbers = draft.add("count", json!({ "tokens": 400, "rate": 100 }), &[]);
        let passed = draft.add("filter", json!({ "modulus": 10 }), &[numbers]);
        let workload = draft.finish(&[passed], 1, 20 * MICROSECOND, 2);
        let upon_start = |skips, fault| Trap { occasion: Occasion::Start, skips, ..after(0, fault, 0) };
        let traps = [
            Trap { delay: random.u64(..1000 * MILLISECOND), ..after(1, Fault::Panic, 0) },
            upon_start(0, Fault::Panic),
            upon_start(random.u64(..5), Fault::SetFilters),
        ];
        let mut scenario = super::scenario(2, (AMPLE_MEMORY, 0), vec![workload], &traps);
        super::mends::replace_kind(&mut scenario, "sink", "outside");
        scenario
    };
    let passed =
        |seed| super::lives::attempt(drill, seed).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    let tally = super::seeds(200).map(passed).fold(Tally::default(), Tally::merge);
    for reached in ["jobs failed by a panic", "settings that changed output"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}
