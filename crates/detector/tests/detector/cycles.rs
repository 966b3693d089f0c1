//! Breaking and reporting deadlocks.

use kahn_protocol::finding::{Activity, Finding};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::{MILLISECOND, SECOND};

use crate::world::Step::*;
use crate::world::World;

/// The deadlock that the crate's documentation works through.
#[test]
fn an_uneven_fork_grows_its_one_full_queue_once() {
    let mut world = World::new();
    let numbers = world.source(0, 100);
    let joined = world.uneven([0, 1, 2], numbers, 3);
    world.sink(2, joined);
    world.run_until(SECOND);

    assert_eq!(world.channels[joined as usize].read, 97);
    let [(at, grew)] = world.growths()[..] else { panic!("{:?}", world.findings) };
    assert_eq!((grew.channel, grew.from, grew.to, grew.reason), (1, 1, 8, GrowthReason::Deadlock));
    assert_eq!(grew.cycle, [1, 3, 2]);
    assert!(at < 10 * MILLISECOND && grew.stalled.abs_diff(at) < MILLISECOND, "{at}, {grew:?}");
}

#[test]
fn backpressure_grows_nothing_and_soon_costs_next_to_nothing() {
    let mut world = World::new();
    for _ in 0..100 {
        let numbers = world.source(0, u64::MAX);
        let joined = world.uneven([0, 1, 2], numbers, 0);
        world.process(2, &[], &[Read(joined, 1), Pause(Activity::Running, 100 * MILLISECOND)]);
    }
    world.run_until(10 * SECOND);
    let before = world.cost;
    world.run_until(110 * SECOND);

    assert!(world.findings.is_empty(), "{:?}", world.findings);
    // Each of the 100,000 tokens has blocked a fork.
    assert!(world.cost.messages - before.messages < 1000, "{before:?}, {:?}", world.cost);
}

#[test]
fn a_deadlock_that_no_sink_waits_on_is_broken_without_any_allowance() {
    let mut world = World::new();
    // Too long for a scout to get round for free.
    let numbers = world.source(0, 10);
    let [early, late] = world.fork(0, numbers, true);
    let late = world.line(late, (0..2000).map(|index| index % 2));
    let late = world.skip(0, late, 3);
    let joined = world.zip(0, late, early);
    let unread = world.channel(false);
    world.process(0, &[], &[Read(joined, 1), Write(unread, 0)]);
    world.run_until(5 * SECOND);

    assert_eq!(world.channels[joined as usize].read, 7);
}

#[test]
fn a_cycle_of_reads_is_reported_from_its_least_member() {
    let mut world = World::new();
    let (back, onward, tap) = (world.channel(true), world.channel(true), world.channel(false));
    world.sink(1, tap);
    let round = world.line(onward, [0, 1, 2]);
    world.process(1, &[], &[Read(round, 1), Write(back, 1)]);
    world.process(0, &[], &[Read(back, 1), Write(onward, 1), Write(tap, 1)]);
    world.run_until(SECOND);

    let [(_, Finding::Deadlock(cycle))] = &world.findings[..] else { panic!("{:?}", world.findings) };
    assert_eq!(cycle.processes, [1, 5, 4, 3, 2]);
    assert_eq!(cycle.hops.len(), 5);
}

#[test]
fn a_token_that_is_held_back_is_asked_for_and_is_no_deadlock() {
    let mut world = World::new();
    let (back, onward, tap) = (world.channel(true), world.channel(true), world.channel(false));
    world.channels[onward as usize].holds_back = true;
    world.process(0, &[], &[Write(onward, 1), Read(back, 1), Write(tap, 1)]);
    world.process(1, &[], &[Read(onward, 1), Write(back, 1)]);
    world.sink(0, tap);
    world.run_until(10 * SECOND);

    assert!(world.findings.is_empty(), "{:?}", world.findings);
    assert!(world.channels[tap as usize].read >= 10);
}

#[test]
fn a_cycle_without_memory_holds_its_sink_until_there_is_some() {
    let mut world = World::new();
    world.room = 0;
    let numbers = world.source(0, 100);
    let joined = world.uneven([0, 1, 2], numbers, 3);
    let sink = world.sink(2, joined);
    world.run_until(3 * SECOND);

    let parked = world.findings.iter().find_map(|(_, finding)| match finding {
        Finding::Parked { signature, cycle } => Some((*signature, cycle)),
        _ => None,
    });
    let (signature, cycle) = parked.unwrap();
    assert_eq!((&cycle.processes[..], cycle.backlog), (&[1, 3, 2][..], 2));
    let is_held = |(_, finding): &&(_, Finding)| matches!(*finding, Finding::Held { sink: held, cycle, .. } if (held, cycle) == (sink, signature));
    assert!(world.findings.iter().filter(is_held).count() >= 4, "{:?}", world.findings);

    world.room = 100;
    world.run_until(4 * SECOND);
    assert_eq!(world.channels[joined as usize].read, 97);
}

#[test]
fn the_smallest_branch_grows_however_many_others_there_are() {
    // Each fork is blocked on a join that waits for the next fork, all the way round.
    let (mut world, forks, smallest) = (World::new(), 1000, 617);
    let pairs: Vec<_> = (0..forks).map(|_| (world.channel(true), world.channel(true))).collect();
    for (index, &(full, empty)) in pairs.iter().enumerate() {
        world.channels[full as usize].capacity = if index == smallest { 2 } else { 3 };
        let (worker, unread) = (index as u32 / 250, world.channel(false));
        let quiet = [Pause(Activity::Quiet, u64::MAX)];
        world.process(worker, &[Write(full, 4), Write(empty, 1)], &quiet);
        world.process(
            worker,
            &[Read(pairs[(index + 1) % forks].1, 1), Read(full, 4), Write(unread, 0)],
            &quiet,
        );
    }
    world.run_until(5 * SECOND);

    let grown: Vec<_> = world.growths().iter().map(|(_, grew)| (grew.channel, grew.cycle.len())).collect();
    assert_eq!(grown, [(pairs[smallest].0, 2 * forks)]);
}
