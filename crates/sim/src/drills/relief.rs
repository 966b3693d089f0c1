//! Which seats leave their machines, in a corner turn with no spare. Each worker is half busy, and the job takes 24 s.

use fastrand::Rng;
use kahn_protocol::time::{SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::holdups::{corner_turn, seconds};
use super::lives::{attempt, repeat};
use super::{after, scenario, seeds};
use crate::faults::{Fault, Trap};
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::world::World;
use crate::{Tally, pick};

fn balanced(workers: usize, spares: usize, is_paced: bool, traps: &[Trap]) -> Scenario {
    let mut workload = corner_turn(workers, is_paced);
    workload.options.balance = true;
    scenario((workers + spares) as u32, (AMPLE_MEMORY, 0), vec![workload], traps)
}

fn play(seed: u64, scenario: &Scenario, harm: impl FnOnce(&mut World)) -> Tally {
    let mut world = World::new(scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
    harm(&mut world);
    world.run().tally
}

fn counts(tally: &Tally) -> [u64; 2] {
    ["lives", "restarts"].map(|name| tally.count(name))
}

/// With no move it would take 100 s. Guests may move on, to hosts whose own seats are lighter.
#[test]
fn many_seats_leave_slow_machines_at_once_and_nothing_restarts() {
    seeds(4).into_par_iter().for_each(|seed| {
        let (is_paced, is_withheld) = (seed % 2 == 0, seed % 4 < 2);
        let tally = play(seed, &balanced(16, 0, is_paced, &[]), |world| {
            let slow = Rng::with_seed(seed).choose_multiple(0..16, 4);
            world.weather.spells.extend(slow.into_iter().map(|it| (it, vec![(2 * SECOND..Time::MAX, 0.1)])));
            world.weather.is_withheld = is_withheld;
        });
        println!("seed {seed}: {:?} in {} s", counts(&tally), tally.count("virtual seconds"));
        assert!(
            matches!(counts(&tally), [4..=12, 0]) && tally.count("virtual seconds") < 45,
            "seed {seed}:\n{tally}"
        );
    });
}

#[test]
fn like_machines_move_nothing_and_an_unpaced_job_raises_no_floors_on_them() {
    for is_paced in [true, false] {
        let tally = play(0, &balanced(8, 2, is_paced, &[]), |world| {
            world.weather.spells.extend((0..10).map(|it| (it, vec![(seconds(4..12), 0.4)])));
            world.weather.is_withheld = true;
        });
        assert_eq!((counts(&tally), tally.count("floors") > 0), ([0, 0], is_paced), "{tally}");
    }
}

/// The slow machine would keep up.
#[test]
fn a_slow_store_or_a_narrow_link_moves_nothing() {
    seeds(4).into_par_iter().for_each(|seed| {
        let slow_keys = [after(3, Fault::SlowKeys, 10)];
        let by_store = play(seed, &balanced(8, 2, true, &slow_keys), |world| {
            world.weather.spells.insert(seed as usize % 8, vec![(seconds(2..30), 0.65)]);
        });
        let by_link = play(seed, &balanced(8, 2, true, &[]), |world| {
            world.watching.narrow_links.insert(seed as usize % 8, (100_000, 0));
        });
        assert_eq!([counts(&by_store), counts(&by_link)], [[0, 0]; 2], "seed {seed}");
    });
}

#[test]
fn an_unpaced_job_meets_faults_and_changes_as_it_takes_up_floors() {
    use Fault::{CrashWithKeeper, Drain, LeaderCrash, Mend, Pause, SeatCrash, Set, Stop};
    let drill = |random: &mut fastrand::Rng| {
        let fault = pick(random, &[SeatCrash, CrashWithKeeper, LeaderCrash, Drain, Pause, Set, Stop, Mend]);
        let second = Trap { delay: random.u64(..15 * SECOND), ..after(1, fault, 6) };
        balanced(4, random.usize(..3), false, &[after(1, Fault::SlowMachine, 100), second])
    };
    // Few seeds restart the job while its floors are of use.
    let passed = |seed| attempt(drill, seed).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    let tally = seeds(96).into_par_iter().map(passed).reduce(Tally::default, Tally::merge);
    assert!(tally.count("lives") > 0 && tally.count("restores of floors") > 0, "{tally}");
}

/// A new run on one machine would keep no sums, but a copy must.
#[test]
fn an_unpaced_job_moves_onto_one_machine() {
    let (_, tally) = repeat(|_| balanced(2, 0, false, &[after(6, Fault::SlowMachine, 100)]));
    assert!(tally.count("lives as guests") > 0 && tally.count("restarts") == 0, "{tally}");
}
