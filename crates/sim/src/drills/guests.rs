//! Jobs whose seats move at random several times a second, to spares and to busy workers, many at once.

use fastrand::Rng;
use kahn_process::engine::guarded;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::lives::{draft, source};
use super::{Pipelines, after, scenario};
use crate::faults::{Fault, Trap};
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::world::World;
use crate::{Tally, pick};

const SECONDS: u64 = 30;

/// A line of stages with settings, through a loop and a fork, on three workers. A checkpoint outlasts the gap between moves.
fn job(random: &mut Rng, traps: &[Trap]) -> Scenario {
    let mut draft = draft(pick(random, &[None, Some(24)]));
    let source = source(&mut draft, random, SECONDS);
    let added = (0..4).fold(source, |stream, _| draft.add("add", json!({}), &[stream]));
    let sum = draft.add("zip", json!({}), &[added]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
    draft.network.connect_named(format!("{fork}.0"), format!("{sum}.1")).initial([0]);
    draft.add("sink", json!({}), &[format!("{fork}.1")]);
    let workload = draft.finish(&[format!("{fork}.2")], 1, 20 * MICROSECOND, 3);
    let scenario = scenario(random.u32(3..=5), (AMPLE_MEMORY, 0), vec![workload], traps);
    Scenario { message_time: 30 * MILLISECOND, store_time: 60 * MILLISECOND, ..scenario }
}

/// Returns the number of seeds too.
fn amid_moves(traps: impl Fn(&mut Rng) -> Vec<Trap> + Sync) -> (u64, Tally) {
    let passed = |seed| {
        let mut random = Rng::with_seed(seed);
        let traps = traps(&mut random);
        let scenario = job(&mut random, &traps);
        let mut world = World::new(&scenario, random, std::env::var_os("TRACE").is_some());
        // They outlast the job, so nothing completes only because they have ended.
        world.weather.moves = (1000 * SECOND, 200 * MILLISECOND);
        world.weather.moves_plainly = seed % 2 == 0;
        guarded(|| Ok(world.run().tally)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"))
    };
    let seeds = super::seeds(16);
    (seeds.end - seeds.start, seeds.into_par_iter().map(passed).reduce(Tally::default, Tally::merge))
}

#[test]
fn moves_restart_nothing_and_cost_no_checkpoint() {
    let (seeds, tally) = amid_moves(|_| vec![]);
    let count = |name| tally.count(name);
    assert!(count("lives as guests") > SECONDS * seeds, "{tally}");
    assert!(count("lives while another was starting") > 10 * seeds, "{tally}");
    assert_eq!(count("moves to even the load"), count("lives"), "a move has no event:\n{tally}");
    assert_eq!(["restarts", "recoveries", "gaps of 10 s between checkpoints"].map(count), [0; 3], "{tally}");
    assert!(count("checkpoints of several lives of a seat") > 2 * seeds, "{tally}");
    // As its processes end, a move may cost one.
    assert!(count("checkpoints given up") <= seeds, "{tally}");
}

#[test]
fn a_set_a_stop_and_a_mend_complete_amid_moves() {
    let (seeds, tally) =
        amid_moves(|_| vec![after(3, Fault::Set, 0), after(4, Fault::Mend, 1), after(12, Fault::Stop, 0)]);
    for reached in ["settings that changed output", "mends after a pause", "stops that cut output short"] {
        assert!(4 * tally.count(reached) >= seeds, "few seeds reached `{reached}`:\n{tally}");
    }
}

#[test]
fn workers_with_guests_and_their_leaders_die_or_leave_amid_moves() {
    let faults = [
        Fault::SeatCrash,
        Fault::LeaderCrash,
        Fault::Drain,
        Fault::Pause,
        Fault::Unheard,
        Fault::StoreCutOff,
    ];
    let (_, tally) = amid_moves(|random| {
        let trap = |_| Trap { delay: random.u64(..SECOND), ..after(5, pick(random, &faults), 2) };
        (0..4).map(trap).collect()
    });
    for reached in ["runs adopted", "drains completed", "recoveries"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

#[test]
fn a_move_costs_each_other_seat_little_more_than_one_directive() {
    let (workers, job) = (40, Pipelines { tokens_a_second: 10, ..Pipelines::light(40, 12) });
    let [calm, moving] = [0, 10 * SECOND].map(|until| {
        let scenario = scenario(workers, (AMPLE_MEMORY, 0), vec![job.workload(0)], &[]);
        let mut world = World::new(&scenario, Rng::with_seed(0), false);
        world.weather.moves = (until, 200 * MILLISECOND);
        world.run().tally
    });
    let (moves, more) = (moving.count("lives"), moving.count("directives") - calm.count("directives"));
    println!("{moves} moves cost {more} directives");
    assert!(moves >= 50 && more < 2 * moves * u64::from(workers), "{moves} moves cost {more} directives");
}
