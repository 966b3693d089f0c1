//! A user's sink, which waits for the log, behind a stated capacity of one token and a source that is never short.

use kahn_network::Network;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, Time};
use serde_json::{Value, json};

use super::{after, run};
use crate::Tally;
use crate::faults::{Fault, Trap};
use crate::kinds::OUTSIDE;
use crate::scenario::{AMPLE_MEMORY, Workload};

const WIDENINGS: &str = "widenings of a sink's intake";

/// The capacity never grows. With two machines, the channel goes between them.
fn write(tokens: u64, firing_time: Time, machines: u32, traps: &[Trap]) -> Tally {
    let mut network = Network::new("0");
    let processes =
        [("count", json!({ "id": [0, 0], "tokens": tokens })), ("outside", json!({ "id": [0, 1] }))];
    for (id, (kind, params)) in (0..).zip(processes) {
        let Value::Object(params) = params else { unreachable!() };
        let process = network.add_untyped(format!("p{id}"), kind, params);
        network.group(&(id % machines).to_string(), [process]);
    }
    network.connect_named("p0", "p1").capacity(8);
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
        let tally = write(20_000, MICROSECOND, machines, &[]);
        assert!(tally.count("virtual seconds") < 10 && tally.count(WIDENINGS) > 0, "{tally}");
    }
}

/// A known issue: the intake is room beyond the stated capacity, and has no event.
#[test]
#[should_panic(expected = "a stated capacity is passed in silence")]
fn a_fast_sink_holds_its_writer_to_the_stated_capacity() {
    let tally = write(20_000, MICROSECOND, 1, &[]);
    assert_eq!(tally.count(WIDENINGS), 0, "a stated capacity is passed in silence");
}

#[test]
fn a_slow_sink_holds_its_writer_to_the_stated_capacity() {
    for machines in [1, 2] {
        let tally = write(40, 500 * MILLISECOND, machines, &[]);
        assert_eq!(tally.count(WIDENINGS), 0, "{tally}");
    }
}

#[test]
fn an_outage_of_the_log_gives_a_sink_no_more_room() {
    for (machines, seconds) in [(1, 3), (1, 12), (2, 3), (2, 12)] {
        let tally = write(40, 500 * MILLISECOND, machines, &[after(5, Fault::LogCutOff, seconds)]);
        assert_eq!(tally.count(WIDENINGS), 0, "{tally}");
    }
}
