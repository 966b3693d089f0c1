//! Scenarios whose jobs follow the clock for some seconds, beside spares, so that faults find their floors risen.

use fastrand::Rng;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};

use crate::faults::Trap;
use crate::scenario::{AMPLE_MEMORY, Hardware, Scenario, Workload};
use crate::{pick, spread};

pub fn draw(random: &mut Rng) -> Scenario {
    let (workers, spares) = (pick(random, &[2, 2, 3, 3, 4, 5]), pick(random, &[0, 1, 2, 3, 3]));
    let (span, is_tight) = (spread(random, 3 * SECOND, 12 * SECOND), random.u32(..5) == 0);
    // Some last long enough for workers that were given up to come back, and to have another life.
    let is_night = random.u32(..4) == 0;
    let (span, spares) = if is_night { (span + 20 * SECOND, spares.clamp(1, 2)) } else { (span, spares) };
    let draw_traps = if is_night { Trap::draw_for_night } else { Trap::draw_for_floors };
    let sizes: &[u64] = if is_tight { &[8, 512, 4096, 4096] } else { &[8, 8, 8, 72, 1024] };
    let workload = |job| {
        let attempt = || Workload::attempt(random, job, (workers, Some(span)), sizes);
        std::iter::repeat_with(attempt).flatten().find(|workload| workload.graph.processes.len() <= 100)
    };
    let workloads = Vec::from_iter((0..1 + usize::from(span.is_multiple_of(8))).flat_map(workload));
    let memory = if is_tight { spread(random, 1 << 20, 4 << 20) } else { AMPLE_MEMORY };
    let (staging, disk) = (pick(random, &[1000, 20_000, 2 << 20]), pick(random, &[0, 1 << 30]));
    let machine = |_| Hardware {
        threads: pick(random, &[1, 1, 2, 3]),
        memory,
        staging,
        disk,
        is_as_timed: false,
        domain: None,
    };
    Scenario {
        workloads,
        machines: (0..workers + spares).map(machine).collect(),
        message_time: spread(random, 50 * MICROSECOND, 10 * MILLISECOND),
        store_time: spread(random, 200 * MICROSECOND, 20 * MILLISECOND),
        traps: (0..random.u32(1..=4) + 3 * u32::from(is_night)).flat_map(|_| draw_traps(random)).collect(),
    }
}
