//! Costs are linear in the graph.

use kahn_protocol::finding::{ChainEnd, Finding};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::{MILLISECOND, SECOND};

use crate::world::Step::*;
use crate::world::{Cost, World};

/// Checks that four times the size costs little more than four times as much.
fn assert_linear(size: u32, cost: impl Fn(u32) -> Cost) {
    let (small, large) = (cost(size), cost(4 * size));
    assert!(large.looks < 6 * small.looks && large.bytes < 6 * small.bytes, "{small:?}, {large:?}");
}

/// A chain behind a quiet source, with a sink at every tenth stage.
fn taps(stages: u32, worker: impl Fn(u32) -> u32) -> Cost {
    let mut world = World::new();
    let mut stream = world.paced(0, 7 * SECOND);
    for first in (0..stages).step_by(10) {
        let [tap, onward] = world.fork(worker(first), stream, false);
        world.sink(worker(first), tap);
        stream = world.line(onward, (first + 1..first + 10).map(&worker));
    }
    world.sink(0, stream);
    world.run_until(8 * SECOND);

    let is_stall = |(at, finding): &&(_, Finding)| match finding {
        Finding::Stall { chain, .. } => matches!(chain.end, ChainEnd::Process(0, ..)) && *at < 6 * SECOND,
        _ => false,
    };
    assert_eq!(world.findings.iter().filter(is_stall).count() as u32, stages / 10 + 1);
    assert_eq!(world.channels[stream as usize].read, 1);
    world.cost
}

#[test]
fn many_sinks_share_a_long_chain() {
    assert_linear(10_000, |stages| taps(stages, |stage| stage * 8 / stages));
}

#[test]
fn many_sinks_share_a_chain_that_crosses_at_every_stage() {
    assert_linear(500, |stages| taps(stages, |stage| stage % 4));
}

/// A loop with no token, and a sink at every hundredth stage.
fn empty_loop(stages: u32, worker: impl Fn(u32) -> u32) -> Cost {
    let mut world = World::new();
    let back = world.channel(true);
    let mut stream = back;
    for first in (0..stages).step_by(100) {
        let input = world.line(stream, (first..first + 99).map(&worker));
        let tap = world.channel(false);
        stream = if first + 100 == stages { back } else { world.channel(true) };
        world.process(worker(first + 99), &[], &[Read(input, 1), Write(stream, 1), Write(tap, 1)]);
        world.sink(worker(first + 99), tap);
    }
    world.run_until(2 * SECOND);

    let Some((_, Finding::Deadlock(cycle))) = world.findings.first() else { panic!("{:?}", world.findings) };
    assert_eq!(cycle.processes.len() as u32, stages);
    assert!(cycle.processes[1..].is_sorted_by(|a, b| a > b), "each waits on the one before it");
    world.cost
}

#[test]
fn a_true_deadlock_of_100_000_is_reported_whole() {
    assert_linear(25_000, |stages| empty_loop(stages, |stage| stage * 8 / stages));
}

#[test]
fn a_cycle_that_crosses_at_every_stage_is_not_copied_at_each() {
    let cost = empty_loop(3000, |stage| stage % 4);
    assert!(cost.longest_message < 8000 && cost.bytes < 3000 * 1500, "{cost:?}");
}

#[test]
fn an_artificial_deadlock_of_100_000_is_broken() {
    assert_linear(25_000, |stages| {
        let mut world = World::new();
        let numbers = world.source(0, 50);
        let [early, late] = world.fork(0, numbers, true);
        let late = world.skip(0, late, 40);
        let late = world.line(late, (0..stages).map(|stage| stage * 8 / stages));
        let joined = world.zip(7, late, early);
        world.sink(7, joined);
        world.run_until(4 * SECOND);
        assert_eq!(world.channels[joined as usize].read, 10);
        world.cost
    });
}

#[test]
fn a_long_row_of_full_queues_grows_as_a_whole_with_small_messages() {
    let mut world = World::new();
    let numbers = world.source(0, 5000);
    let [early, late] = world.fork(0, numbers, true);
    let early = world.line(early, (0..2000).map(|stage| stage / 250));
    let late = world.skip(0, late, 4990);
    let joined = world.zip(7, late, early);
    world.sink(7, joined);
    world.run_until(4 * SECOND);

    assert_eq!((world.channels[joined as usize].read, world.growths().len()), (10, 1));
    assert!(world.cost.longest_message < 40_000, "{:?}", world.cost);
}

#[test]
fn deadlocks_in_series_take_milliseconds_each_without_any_allowance() {
    let (mut world, stages) = (World::new(), 1000);
    let mut stream = world.source(0, 3001);
    for stage in 0..stages {
        stream = world.uneven([stage % 4, (stage + 1) % 4, stage % 4], stream, 3);
    }
    world.sink(0, stream);
    world.run_until(u64::from(stages) * 10 * MILLISECOND);

    assert_eq!(world.channels[stream as usize].read, 1);
    assert!(world.cost.messages < u64::from(stages) * 100, "{:?}", world.cost);
}

#[test]
fn a_prediction_frees_a_series_with_no_further_detection() {
    let mut world = World::new();
    let mut stream = world.source(0, 301);
    for stage in 0..100 {
        stream = world.uneven([stage % 4, (stage + 1) % 4, stage % 4], stream, 3);
    }
    world.sink(0, stream);
    world.run_until(MILLISECOND);
    world.predict(8);
    world.run_until(2 * MILLISECOND);

    assert_eq!(world.channels[stream as usize].read, 1);
    assert!(world.growths().iter().all(|(_, grew)| grew.reason == GrowthReason::Predicted));
}

#[test]
fn thousands_of_deadlocks_at_once_share_their_messages() {
    let mut world = World::new();
    for _ in 0..5000 {
        let numbers = world.source(0, 10);
        let joined = world.uneven([0, 1, 2], numbers, 3);
        world.sink(2, joined);
    }
    world.run_until(20 * MILLISECOND);

    assert_eq!(world.growths().len(), 5000);
    assert!(world.cost.messages < 20, "{:?}", world.cost);
}
