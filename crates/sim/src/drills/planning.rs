//! Networks that take the leader long to plan.

use fastrand::Rng;
use kahn_protocol::time::{MILLISECOND, SECOND};

use super::{Pipelines, after, scenario, seeds};
use crate::faults::Fault;
use crate::scenario::AMPLE_MEMORY;
use crate::world::World;

/// Each plan takes longer than a leader may be silent. The worker that dies has a part of only one job.
#[test]
fn the_leader_stays_and_another_job_saves_while_one_is_planned() {
    for seed in seeds(6) {
        let workloads = vec![Pipelines::light(2, 40).workload(0), Pipelines::light(2, 40).workload(1)];
        let scenario = scenario(6, (AMPLE_MEMORY, 0), workloads, &[after(12, Fault::SeatCrash, 1)]);
        let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
        world.weather.planning = Some(3200 * MILLISECOND..3400 * MILLISECOND);
        world.weather.slow_takeovers = (0..100 * SECOND, 0);
        let summary = world.run();
        assert_eq!(summary.tally.count("slow takeovers"), 1, "the lead has passed in seed {seed}");
        let pause = |job| {
            let sinks = summary.saves.iter().filter(|((of, _), _)| *of == job);
            sinks.flat_map(|(_, saves)| saves.windows(2).map(|two| two[1].0 - two[0].0)).max().unwrap()
        };
        let pauses = [pause(0), pause(1)];
        assert!(pauses[0].min(pauses[1]) < 3 * SECOND / 2, "seed {seed}: {pauses:?}");
    }
}
