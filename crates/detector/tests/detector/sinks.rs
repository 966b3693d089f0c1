//! Starved queues, stalls, and why a process waits.

use kahn_protocol::finding::{Activity, Chain, ChainEnd, Finding};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};

use crate::world::Step::*;
use crate::world::World;

fn only_stall(world: &World) -> (Time, Time, &Chain) {
    match &world.findings[..] {
        [(at, Finding::Stall { waited, chain, .. })] => (*at, *waited, chain),
        findings => panic!("{findings:?}"),
    }
}

#[test]
fn a_stall_has_its_cause_and_its_length_and_an_end() {
    let mut world = World::new();
    let numbers = world.paced(0, 20 * SECOND);
    let stream = world.line(numbers, [1, 2]);
    let sink = world.sink(0, stream);
    world.run_until(19 * SECOND);

    let (at, waited, chain) = only_stall(&world);
    assert!(at <= 5 * SECOND && at - waited < 10 * MILLISECOND, "{at}, {waited}");
    assert_eq!(Vec::from_iter(chain.hops.iter().map(|hop| hop.process)), [3, 2, 1]);
    assert!(matches!(chain.end, ChainEnd::Process(0, Activity::Quiet, idle) if idle > 4 * SECOND));
    world.run_until(23 * SECOND);
    assert!(matches!(world.findings[1..], [(_, Finding::Resumed(resumed))] if resumed == sink));
}

#[test]
fn a_process_that_saves_piece_after_piece_is_a_stall() {
    let mut world = World::new();
    let output = world.channel(false);
    world.process(0, &[], &[Pause(Activity::Saving, 700 * MILLISECOND), Write(output, 0)]);
    world.sink(1, output);
    world.run_until(30 * SECOND);

    let (at, _, chain) = only_stall(&world);
    assert!(at <= 5 * SECOND && matches!(chain.end, ChainEnd::Process(0, Activity::Saving, _)));
}

#[test]
fn a_stall_begins_when_the_chain_stops_and_not_when_the_sink_was_last_fed() {
    let mut world = World::new();
    let numbers = world.channel(false);
    let minute = [Pause(Activity::Quiet, SECOND), Write(numbers, 1)].repeat(60);
    world.process(0, &minute, &[Pause(Activity::Quiet, NEVER)]);
    let nothing = world.skip(1, numbers, u64::MAX);
    world.sink(2, nothing);
    world.run_until(70 * SECOND);

    let (at, waited, _) = only_stall(&world);
    assert!(at <= 65 * SECOND && (at - waited).abs_diff(60 * SECOND) < 10 * MILLISECOND, "{at}, {waited}");
}

#[test]
fn a_filter_that_passes_nothing_is_no_stall() {
    let mut world = World::new();
    let numbers = world.paced(0, 100 * MILLISECOND);
    let nothing = world.skip(1, numbers, u64::MAX);
    world.sink(2, nothing);
    world.run_until(30 * SECOND);

    assert!(world.findings.is_empty(), "{:?}", world.findings);
}

#[test]
fn a_worker_that_does_not_answer_is_a_stall_and_grows_nothing() {
    let mut world = World::new();
    let numbers = world.source(0, 100);
    let joined = world.uneven([0, 1, 2], numbers, 3);
    world.sink(2, joined);
    world.deaf = Some(1);
    world.run_until(30 * SECOND);

    let (at, _, chain) = only_stall(&world);
    assert!(at <= 5 * SECOND && chain.end == ChainEnd::Unknown);
}

/// A fork feeds a sink through so many stages, and a reader that does something else for ever.
fn neglected_fork(stages: u32, activity: Activity) -> (World, u32) {
    let mut world = World::new();
    let numbers = world.source(0, 100);
    let [neglected, wanted] = world.fork(0, numbers, false);
    let unread = world.channel(false);
    world.process(1, &[Pause(activity, NEVER)], &[Read(neglected, 1), Write(unread, 1)]);
    let stream = world.line(wanted, (0..stages).map(|stage| stage / 100));
    let sink = world.sink(0, stream);
    world.run_until(4 * SECOND);
    (world, sink)
}

#[test]
fn a_starved_queue_grows_however_far_it_is_from_the_sink() {
    for stages in [1, 1000] {
        let (world, sink) = neglected_fork(stages, Activity::Quiet);
        assert_eq!(world.channels.last().unwrap().read, 100);
        for (at, grew) in world.growths() {
            assert!(at >= 2 * SECOND && grew.reason == GrowthReason::Starvation);
            assert_eq!((grew.cycle[0], &grew.cycle[grew.cycle.len() - 2..]), (sink, &[1, 2][..]));
        }
    }
}

#[test]
fn a_queue_behind_a_slow_store_does_not_grow() {
    assert!(neglected_fork(1, Activity::Saving).0.growths().is_empty());
}

#[test]
fn a_long_chain_is_explained_by_its_first_waits_and_its_end() {
    let mut world = World::new();
    let numbers = world.paced(0, NEVER);
    let stream = world.line(numbers, (0..999).map(|stage| stage / 100));
    let sink = world.sink(0, stream);
    world.run_until(MILLISECOND);
    world.explain(sink, 7);
    world.run_until(SECOND);

    let [(_, Finding::Why(7, chain))] = &world.findings[..] else { panic!("{:?}", world.findings) };
    assert_eq!((chain.hops.len(), chain.omitted), (256, 744));
    assert!(matches!(chain.end, ChainEnd::Process(0, Activity::Quiet, _)));
}
