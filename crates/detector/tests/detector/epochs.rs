//! New epochs, which lose probes at any step, and whose news reaches each worker in its own time.

use fastrand::Rng;
use kahn_protocol::finding::{Activity, ChainEnd, Finding};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time};

use crate::world::Step::*;
use crate::world::World;

/// Runs a world of three workers once for each seed. Those that are `mortal` are replaced a few times, beginning within a
/// few messages of `busy_at`. It is judged at `end`.
fn among_epochs(
    build: impl Fn() -> World,
    mortal: &[u32],
    (busy_at, end): (Time, Time),
    judge: impl Fn(&World),
) {
    for seed in 0..500 {
        let (mut world, mut random) = (build(), Rng::with_seed(seed));
        world.run_until(busy_at);
        for _ in 0..random.u32(1..5) {
            world.run_until(world.now + random.u64(..1200 * MICROSECOND));
            let longest = random.choice([MICROSECOND, 400 * MICROSECOND, 20 * MILLISECOND]).unwrap();
            let mut news = [0, 1, 2].map(|worker| (worker, random.u64(..longest)));
            random.shuffle(&mut news);
            world.begin_epoch(*random.choice(mortal).unwrap(), &news);
        }
        world.run_until(end);
        judge(&world);
    }
}

fn uneven_fork() -> World {
    let mut world = World::new();
    let numbers = world.source(0, 100);
    let joined = world.uneven([0, 1, 2], numbers, 3);
    world.sink(2, joined);
    world
}

fn quiet_line() -> World {
    let mut world = World::new();
    let numbers = world.paced(0, NEVER);
    let stream = world.line(numbers, [1]);
    world.sink(2, stream);
    world
}

#[test]
fn an_artificial_deadlock_grows_one_queue_once() {
    among_epochs(uneven_fork, &[0, 1, 2], (5 * MILLISECOND, 200 * MILLISECOND), |world| {
        assert_eq!(world.channels.last().unwrap().read, 97);
        // The report dies with its worker, if that is replaced just then.
        assert!(world.findings.len() <= 1 && world.channels[1].capacity == 8, "{:?}", world.findings);
    });
}

#[test]
fn a_true_deadlock_is_proven_in_the_last_epoch() {
    let empty_loop = || {
        let mut world = World::new();
        let (onward, tap) = (world.channel(true), world.channel(false));
        let back = world.line(onward, [1, 2]);
        world.process(0, &[], &[Read(back, 1), Write(onward, 1), Write(tap, 1)]);
        world.sink(1, tap);
        world
    };
    among_epochs(empty_loop, &[0, 1, 2], (100 * MILLISECOND, SECOND), |world| {
        let Some((_, Finding::Deadlock(cycle))) = world.findings.last() else {
            panic!("{:?}", world.findings)
        };
        assert_eq!((&cycle.processes[..], cycle.epoch), (&[0, 2, 1][..], world.epoch()));
    });
}

#[test]
fn a_parked_cycle_is_parked_again() {
    let without_room = || {
        let mut world = uneven_fork();
        world.room = 0;
        world
    };
    among_epochs(without_room, &[0, 1, 2], (500 * MILLISECOND, 3 * SECOND), |world| {
        let mut late = world.findings.iter().filter(|(at, _)| *at > SECOND);
        assert!(late.clone().any(|(_, finding)| matches!(finding, Finding::Parked { .. })));
        assert!(late.any(|(_, finding)| matches!(finding, Finding::Held { .. })));
    });
}

#[test]
fn a_stall_keeps_its_clock_and_is_reported_once() {
    among_epochs(quiet_line, &[0, 1], (4900 * MILLISECOND, 20 * SECOND), |world| {
        let [(at, Finding::Stall { waited, chain, .. })] = &world.findings[..] else {
            panic!("{:?}", world.findings)
        };
        assert!(*at < 5100 * MILLISECOND && at - waited < 100 * MILLISECOND, "{at}, {waited}");
        assert!(matches!(chain.end, ChainEnd::Process(0, Activity::Quiet, _)));
    });
}

#[test]
fn epoch_after_epoch_does_not_hide_a_worker_that_gives_no_answer() {
    let mut world = quiet_line();
    world.deaf = Some(1);
    for second in 1..=5 {
        world.run_until(second * SECOND);
        world.begin_epoch(0, &[(1, 0), (2, 0)]);
    }
    assert!(
        matches!(&world.findings[..], [(_, Finding::Stall { chain, .. })] if chain.end == ChainEnd::Unknown)
    );
}

#[test]
fn a_starved_queue_keeps_its_clock() {
    let neglected = || {
        let mut world = World::new();
        let numbers = world.source(0, 100);
        let [neglected, wanted] = world.fork(0, numbers, false);
        let unread = world.channel(false);
        world.process(1, &[Pause(Activity::Quiet, NEVER)], &[Read(neglected, 1), Write(unread, 1)]);
        world.sink(2, wanted);
        world
    };
    among_epochs(neglected, &[0, 1], (2 * SECOND, 3 * SECOND), |world| {
        assert_eq!(world.channels[2].read, 100);
        assert!(world.growths().iter().all(|(_, grew)| grew.reason == GrowthReason::Starvation));
    });
}

#[test]
fn a_question_gets_one_answer() {
    let asked = || {
        let mut world = quiet_line();
        world.run_until(MILLISECOND);
        world.explain(2, 7);
        world
    };
    among_epochs(asked, &[0, 1], (MILLISECOND, SECOND), |world| {
        assert!(matches!(world.findings[..], [(_, Finding::Why(7, _))]), "{:?}", world.findings);
    });
}
