//! Backlogs that flow slowly through many checkpoints.

use fastrand::Rng;
use kahn_protocol::time::MICROSECOND;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::{run, simulate};
use crate::Tally;
use crate::backlogs::{Draft, with_faults};
use crate::faults::{Fault, Occasion, Trap};
use crate::pick;
use crate::scenario::Workload;

/// A stream of a minute that waits for half of that, behind a loop so that no older snapshot could write it again.
fn delay_line(mut draft: Draft, (rate, size): (u64, u64), workers: u32) -> Workload {
    let source = draft.add("count", json!({ "tokens": 60 * rate, "rate": rate }), &[]);
    let hash = draft.add("zip", json!({ "size": size }), &[source]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&hash));
    draft.network.connect_named(format!("{fork}.0"), format!("{hash}.1")).initial([0]);
    let late = draft.add("slice", json!({ "skip": 30 * rate }), &[format!("{fork}.1")]);
    let mut workload = draft.finish(&[late, format!("{fork}.2")], 1, MICROSECOND, workers);
    workload.needed_backlog = Some((30 * rate + 1) * size);
    workload
}

#[test]
fn a_slow_delay_line_keeps_few_objects_of_earlier_checkpoints() {
    let tally = run(1, 1, 16 << 20, vec![delay_line(Draft::new(vec![]), (20, 104), 1)], &[]);
    let (checkpoints, kept) =
        (tally.count("checkpoints that keep earlier tokens"), tally.count("objects kept"));
    assert!(checkpoints > 10 && kept <= 4 * checkpoints, "{tally}");
}

#[test]
fn a_slow_delay_line_is_saved_again_and_restored_among_faults() {
    let delayed = |seed: u64| {
        let random = &mut Rng::with_seed(seed);
        let machines = pick(random, &[1, 2, 3]);
        let draft = Draft::new((0..8).map(|_| Some(random.u32(..machines).to_string())).collect());
        let workload = delay_line(draft, pick(random, &[(20, 104), (5, 1000), (10, 4096)]), machines);
        let mut scenario = with_faults(random, workload, machines, (700 << 10, 1 << 30));
        let late = Trap { occasion: Occasion::Tick, skips: random.u64(40..200), ..Trap::draw(random) };
        scenario.traps.insert(0, Trap { fault: Fault::Crash, ..late });
        simulate(seed, &scenario)
    };
    let tally = (0..100).into_par_iter().map(delayed).reduce(Tally::default, Tally::merge);
    for reached in ["queues told to save tokens again", "backlogs restored onto a disk"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}
