//! Users' sinks whose destination goes away, and comes back.
//!
//! Only a sink's first error excuses a lost run. Every other check holds through the outage: no other sink starves, the status
//! has a stall, checkpoints hold the backlog, and no input that it needs is freed. The sink itself sees that it never goes on
//! from beyond what it has synced, and that no run writes other bytes.

use std::ops::Range;

use fastrand::Rng;
use kahn_process::engine::guarded;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::after;
use super::mends::replace_kind;
use crate::backlogs::Draft;
use crate::faults::{Fault, Trap};
use crate::kinds::{OUTAGES, OUTSIDE, Outages};
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::world::World;
use crate::{Summary, Tally};

fn simulate(seed: u64, scenario: &Scenario, spans: Vec<(Range<Time>, u64)>) -> Summary {
    let trace = std::env::var_os("TRACE").is_some();
    trace!(trace, 0, "{scenario}\noutages {spans:?}");
    OUTSIDE.take();
    OUTAGES.set(Outages { spans, ..Outages::default() });
    let outcome = guarded(|| Ok(World::new(scenario, Rng::with_seed(seed), trace).run()));
    OUTAGES.take();
    let outcome = outcome.unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    let is_left_over = OUTSIDE.take().values().any(|rows| rows.written.len() > rows.synced);
    let has_ended = outcome.tally.count("stops that leave a loop running") == 0;
    assert!(!(is_left_over && has_ended), "seed {seed}: a sink has not synced all that it wrote");
    outcome
}

fn for_seeds(usual: u64, drill: impl Fn(u64) -> Tally + Send + Sync) -> Tally {
    let tally = super::seeds(usual).into_par_iter().map(drill).reduce(Tally::default, Tally::merge);
    println!("{tally}");
    tally
}

/// Forty seconds of tokens go to a built-in sink and to a user's, whose queue fills within one. Returns the number of the first too.
fn fork(random: &mut Rng, traps: &[Trap]) -> (Scenario, u32) {
    let mut draft = Draft::new(Vec::from_iter((0..8).map(|_| Some(random.u32(..2).to_string()))));
    let numbers = draft.add("count", json!({ "tokens": 2000, "rate": 50 }), &[]);
    let passed = draft.add("filter", json!({ "modulus": 10 }), &[numbers]);
    let scaled = draft.add("map", json!({ "size": 2048 }), &[passed]);
    let fork = draft.add("fork", json!({}), &[scaled]);
    draft.add("outside", json!({}), &[format!("{fork}.0")]);
    let workload = draft.finish(&[format!("{fork}.1")], 1, 20 * MICROSECOND, 2);
    let plain = workload.graph.sinks().last().expect("it has two");
    (super::scenario(3, (AMPLE_MEMORY, 0), vec![workload], traps), plain)
}

fn outage(random: &mut Rng, from: Time, longest: Time) -> (Range<Time>, u64) {
    let start = random.u64(from..from + 3 * SECOND);
    (start..start + random.u64(longest / 2..longest), crate::pick(random, &[1, 1, 3, 17]))
}

#[test]
fn outages_cost_one_run_and_the_other_sink_keeps_its_delay() {
    let tally = for_seeds(48, |seed| {
        let random = &mut Rng::with_seed(seed);
        let (scenario, plain) = fork(random, &[]);
        let spans = vec![outage(random, 0, 12 * SECOND), outage(random, 25 * SECOND, 12 * SECOND)];
        let Summary { tally, saves, .. } = simulate(seed, &scenario, spans);
        let counts = ["sinks that ended a run", "jobs finished"].map(|what| tally.count(what));
        assert_eq!(counts, [1, 1], "seed {seed}:\n{tally}");
        let longest = saves[&(0, plain)].windows(2).map(|two| two[1].0 - two[0].0).max();
        assert!(longest < Some(1000 * MILLISECOND), "seed {seed}: the other sink waited {longest:?} ns");
        tally
    });
    assert!(tally.count("reports of sinks that are down") > 0, "{tally}");
}

#[test]
fn changes_stops_and_deaths_come_while_a_sink_is_down() {
    use Fault::*;
    let tally = for_seeds(200, |seed| {
        let random = &mut Rng::with_seed(seed);
        let faults =
            [SetFilters, SetFilters, Mend, Mend, Stop, SeatCrash, LeaderCrash, CrashAll, Cancel, Pause];
        let traps = [(); 4].map(|()| after(random.u64(1..6), crate::pick(random, &faults), random.u64(1..6)));
        simulate(seed, &fork(random, &traps).0, vec![outage(random, 0, 30 * SECOND)]).tally
    });
    for reached in ["settings that changed output", "mends that changed output"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

#[test]
fn any_networks_sinks_ride_out_outages_among_other_faults() {
    let tally = for_seeds(500, |seed| {
        let random = &mut Rng::with_seed(seed);
        let mut scenario = if seed.is_multiple_of(4) {
            crate::backlogs::draw(random, false)
        } else {
            Scenario::draw(random)
        };
        replace_kind(&mut scenario, "sink", "outside");
        simulate(seed, &scenario, vec![outage(random, 0, 10 * SECOND)]).tally
    });
    assert!(tally.count("reports of sinks that are down") > 0, "{tally}");
}
