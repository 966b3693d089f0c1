//! Clusters that have more to do than they can. A drill that should panic is an open bug, and a line of `docs/known-issues.md`.

use fastrand::Rng;
use kahn_protocol::time::{MILLISECOND, SECOND};
use serde_json::json;

use super::lives::draft;
use super::{Pipelines, after, scenario, seeds, simulate};
use crate::faults::Fault;
use crate::networks::Feed;
use crate::scenario::AMPLE_MEMORY;
use crate::world::World;

/// For a minute, taking over keeps a worker silent for 6 s. The others soon learn to wait for that.
#[test]
fn the_lead_settles_among_workers_that_are_slow_to_take_it() {
    for seed in seeds(4) {
        let workloads = vec![Pipelines::light(4, 80).workload(0)];
        let scenario = scenario(7, (AMPLE_MEMORY, 0), workloads, &[after(5, Fault::LeaderCrash, 70)]);
        let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
        world.weather.slow_takeovers = (5 * SECOND..65 * SECOND, 6 * SECOND);
        let takeovers = world.run().tally.count("slow takeovers");
        assert!(takeovers <= 3, "the lead keeps passing: {takeovers} times in seed {seed}");
    }
}

/// The night makes a third of real time. A death has cost it a checkpoint, and a slow store holds up the next.
#[test]
#[should_panic(expected = "the drain does nothing")]
fn a_night_that_stays_behind_lets_a_drained_worker_go() {
    const TOKENS: u64 = 400;
    for seed in seeds(24) {
        let mut draft = draft(Some(1 << 20));
        let live = draft.add("live", json!({ "size": 8 }), &[]);
        let arrivals = (1..=TOKENS).map(|token| (token * SECOND / 8, 8 * token)).collect();
        let bytes = (0..TOKENS).flat_map(u64::to_le_bytes).collect();
        draft.feeds.insert(live.clone(), Feed { bytes, arrivals });
        let large = draft.add("zip", json!({ "size": 40_000 }), &[live]);
        let passed = (0..3).fold(large, |stream, _| draft.add("slice", json!({}), &[stream]));
        let many = draft.add("repeat", json!({ "times": 8 }), &[passed]);
        let workload = draft.finish(&[many], 1, 40 * MILLISECOND, 3);
        let traps =
            [after(1, Fault::SlowKeys, 120), after(30, Fault::SeatCrash, 1), after(20, Fault::Drain, 1)];
        let mut scenario = scenario(5, (AMPLE_MEMORY, 0), vec![workload], &traps);
        scenario.machines.iter_mut().for_each(|machine| machine.staging = 20_000);
        let seconds = simulate(seed, &scenario).count("quarters of a second in which a worker drains") / 4;
        assert!(seconds < 5, "the drain does nothing for {seconds} s in seed {seed}");
    }
}
