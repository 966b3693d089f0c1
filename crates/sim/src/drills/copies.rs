//! Seats that are copied: all the time amid faults and changes, and when their machines are slow.

use fastrand::Rng;
use kahn_process::engine::guarded;
use kahn_protocol::time::{MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::lives::*;
use super::mends::replace_kind;
use super::{after, seeds};
use crate::faults::{Fault, Trap};
use crate::kinds::OUTSIDE;
use crate::scenario::Scenario;
use crate::world::World;
use crate::{Tally, pick};

/// Some seat is asked to move about ten times a second.
pub(super) fn amid_moves(drill: Drill, seed: u64) -> anyhow::Result<Tally> {
    OUTSIDE.take();
    guarded(|| {
        let scenario = drill(&mut Rng::with_seed(seed));
        let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
        world.weather.moves = (20 * SECOND, 200 * MILLISECOND);
        Ok(world.run().tally)
    })
}

fn assert_reaches(drill: Drill, counts: &[&str]) -> Tally {
    let passed = |seed| amid_moves(drill, seed).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    let tally = seeds(24).into_par_iter().map(passed).reduce(Tally::default, Tally::merge);
    for reached in counts.iter().chain(&["copies that took over"]) {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
    tally
}

pub(super) fn changes(random: &mut Rng) -> Scenario {
    let change = |fault| Trap { delay: random.u64(..SECOND), ..after(1, fault, 0) };
    let changes = [Fault::Set, Fault::Set, Fault::Set, Fault::Stop].map(change);
    beside_spares(stream(random), &changes)
}

pub(super) fn users_sinks(random: &mut Rng) -> Scenario {
    let mut scenario = beside_spares(stream(random), &[]);
    replace_kind(&mut scenario, "sink", "outside");
    replace_kind(&mut scenario, "fork", "users_fork");
    scenario
}

#[test]
fn copies_restart_nothing_and_checkpoints_go_on() {
    let tally = assert_reaches(|random| beside_spares(stream(random), &[]), &["lives as guests"]);
    assert_eq!(["restarts", "gaps of 10 s between checkpoints"].map(|it| tally.count(it)), [0, 0], "{tally}");
}

#[test]
fn sets_and_stops_drop_copies_and_complete() {
    let reached = ["settings that changed output", "stops that cut output short", "copies dropped"];
    assert_reaches(changes, &reached);
}

#[test]
fn a_job_is_mended_amid_copies() {
    assert_reaches(
        |random| beside_spares(stream(random), &[midway(random, Fault::Mend)]),
        &["mends after a pause"],
    );
}

#[test]
fn seats_with_users_sinks_move_plainly() {
    let tally = assert_reaches(users_sinks, &[]);
    assert!(tally.count("lives") > tally.count("copies that took over"), "{tally}");
}

#[test]
fn leaders_keepers_and_workers_fail_amid_copies() {
    let drill = |random: &mut Rng| {
        let faults = [Fault::LeaderCrash, Fault::KeeperCrash, Fault::SeatCrash, Fault::Pause, Fault::Freeze];
        let fault = pick(random, &faults);
        beside_spares(stream(random), &[midway(random, fault), after(2, Fault::LeaderCrash, 3)])
    };
    assert_reaches(drill, &["runs adopted", "recoveries", "copies dropped"]);
}
