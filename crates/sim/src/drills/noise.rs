//! Whether moves pay, among many machines whose speeds wander.

use fastrand::Rng;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Pipelines, after, scenario, seeds};
use crate::faults::{Fault, Trap};
use crate::scenario::AMPLE_MEMORY;
use crate::world::{Weather, World};

const WORKERS: u32 = 12;
const MACHINES: u32 = WORKERS + 6;
const SECONDS: u64 = 60;
const TOKENS_A_SECOND: u64 = 8;

/// Every 4 s some machine falls to between 15 and 55% of its speed, for 2 s on average. Such a spell is mostly over
/// by the time that a move has been made.
fn short_spells(random: &mut Rng) -> Weather {
    let mut weather = Weather { cold_start: 600 * MILLISECOND, ..Weather::default() };
    for _ in 0..SECONDS / 4 {
        let (from, length) = (random.u64(..SECONDS * SECOND), -2.0 * (1.0 - random.f64()).ln());
        let spell = (from..from + (length * SECOND as f64) as Time, 0.15 + 0.4 * random.f64());
        weather.spells.entry(random.usize(..MACHINES as usize)).or_default().push(spell);
    }
    weather
}

/// The mean lag of the sink that is furthest behind, as for a beam, which needs every seat. Each is half busy.
fn mean_lag(seed: u64, balance: bool, traps: &[Trap]) -> Time {
    let light = Pipelines::light(WORKERS, SECONDS);
    let job = Pipelines {
        tokens_a_second: TOKENS_A_SECOND,
        firing_time: SECOND / (6 * TOKENS_A_SECOND),
        options: JobOptions { balance, ..light.options },
        ..light
    };
    let scenario = scenario(MACHINES, (AMPLE_MEMORY, 0), vec![job.workload(0)], traps);
    let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
    world.weather = short_spells(&mut Rng::with_seed(seed));
    let summary = world.run();
    assert_eq!(summary.tally.count("restarts"), 0, "seed {seed}");
    let lag = |token: u64| {
        let saved_at =
            |saves: &Vec<(Time, u64)>| saves.iter().rfind(|(_, from)| *from <= 8 * token).unwrap().0;
        summary.saves.values().map(saved_at).max().unwrap() - token * SECOND / TOKENS_A_SECOND
    };
    (0..SECONDS * TOKENS_A_SECOND).map(lag).sum::<Time>() / (SECONDS * TOKENS_A_SECOND)
}

/// By seed: in milliseconds, with moves and without.
fn mean_lags(traps: &[Trap]) -> Vec<[Time; 2]> {
    let both = |seed| [true, false].map(|balance| mean_lag(seed, balance, traps) / MILLISECOND);
    let lags = seeds(4).into_par_iter().map(both).collect();
    println!("{lags:?}");
    lags
}

#[test]
fn moves_for_short_slow_spells_cost_under_a_quarter_of_a_second() {
    assert!(mean_lags(&[]).iter().all(|&[with, without]| with < without + 250));
}

#[test]
fn a_machine_that_stays_slow_is_replaced_among_short_slow_spells() {
    let lags = mean_lags(&[after(30, Fault::SlowMachine, 500)]);
    assert!(lags.iter().all(|&[with, without]| with < 1500 && without > 5000));
}
