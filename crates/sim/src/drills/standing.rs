//! Restores of a backlog that stands on a disk for 20 s, on workers that only just hold the rest.

use kahn_protocol::time::MICROSECOND;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::{after, run_with_disks, scenario, simulate};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::Fault;
use crate::scenario::{Scenario, Workload};

/// Each of its eight processes has one of the groups.
fn standing(tokens: u64, size: u64, groups: [u32; 8], workers: u32) -> Workload {
    let mut draft = Draft::new(groups.iter().rev().map(|group| Some(group.to_string())).collect());
    let source = draft.add("count", json!({ "tokens": tokens }), &[]);
    let hash = draft.add("zip", json!({ "size": size }), &[source]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&hash));
    draft.network.connect_named(format!("{fork}.0"), format!("{hash}.1")).initial([0]);
    let last = draft.add("slice", json!({ "skip": tokens - 1 }), &[format!("{fork}.1")]);
    let clock = draft.add("count", json!({ "tokens": 40, "rate": 2 }), &[]);
    let all = draft.add("gather", json!({ "counts": [1, 41, 1] }), &[last, clock, format!("{fork}.2")]);
    draft.finish(&[all], 1, 45 * MICROSECOND, workers)
}

/// The second run has two workers, and its writer holds part of the backlog in memory. The third has a newcomer too.
#[test]
fn a_checkpoint_is_restored_where_it_was_taken_if_it_fits_nowhere_else() {
    let restored = |seed| {
        let workload = standing(1900, 600, [1, 0, 1, 2, 0, 0, 2, 0], 3);
        let traps = [after(3, Fault::Crash, 1), after(15, Fault::BadDisk, 4)];
        let mut scenario = scenario(3, (627_588, 1 << 28), vec![workload], &traps);
        for machine in &mut scenario.machines {
            (machine.threads, machine.staging, machine.is_as_timed) = (2, 20_000, false);
        }
        scenario.machines[1].disk = 0;
        simulate(
            seed,
            &Scenario { message_time: 100 * MICROSECOND, store_time: 230 * MICROSECOND, ..scenario },
        )
    };
    let tally = (0..100).into_par_iter().map(restored).reduce(Tally::default, Tally::merge);
    assert!(tally.count("backlogs restored onto a disk") > 0, "{tally}");
}

/// It must not wait for a disk that it has.
#[test]
fn a_mend_that_leaves_no_memory_for_a_backlog_on_disk_is_out_of_memory() {
    let mended = |seed: u64| {
        let (workload, memory) = (standing(494, 4096, [0; 8], 1), (536 + seed) << 10);
        run_with_disks(seed, 1, (memory, 1 << 30), vec![workload], &[after(10, Fault::Mend, 1)])
    };
    let tally = (0..40).into_par_iter().map(mended).reduce(Tally::default, Tally::merge);
    assert!(tally.count("mends that add a stage") > 0, "{tally}");
}

/// The disk has begun to refuse writes, which nothing shows until the restore makes one.
#[test]
fn a_disk_that_refuses_a_restore_costs_one_restart() {
    let restarts = |seed| {
        let traps = [after(8, Fault::BadDisk, 6), after(0, Fault::Cancel, 0)];
        let tally =
            run_with_disks(seed, 1, (700 << 10, 1 << 30), vec![standing(494, 4096, [0; 8], 1)], &traps);
        (tally.count("writes that a disk refused") > 0).then(|| tally.count("failures"))
    };
    let restarts: Vec<_> = super::seeds(12).into_par_iter().filter_map(restarts).collect();
    assert!(!restarts.is_empty() && restarts.iter().all(|&count| count <= 1), "{restarts:?}");
}
