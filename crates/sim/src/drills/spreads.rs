//! Backlogs that have no room where they lie.

use kahn_protocol::time::MICROSECOND;
use serde_json::json;

use super::lives::repeat;
use super::scenario;
use crate::backlogs::Draft;

/// One reader has a backlog in each of eight queues, and no two of the workers can hold them all. It is worth a move to
/// part the reader from the fork, and one to give either a worker of its own. It is then out of memory, and with more
/// they are parted again.
#[test]
fn a_job_is_not_moved_for_its_backlog_again_and_again() {
    let (seeds, tally) = repeat(|random| {
        let (mut draft, workers) = (Draft::new(vec![]), random.u32(3..6));
        let (late, fork) = draft.delay(json!({ "tokens": 1300, "size": 512 }), 1200);
        let streams = Vec::from_iter([late].into_iter().chain((1..=8).map(|port| format!("{fork}.{port}"))));
        let workload = draft.finish(&streams, 1, 20 * MICROSECOND, workers);
        let mut scenario = scenario(workers, (1 << 20, 1 << 20), vec![workload], &[]);
        scenario.machines.iter_mut().for_each(|machine| machine.disk += random.u64(..100 << 10));
        scenario
    });
    assert_eq!(tally.count("submitted again with more memory"), seeds, "{tally}");
    assert!(tally.count("moves to spread a backlog") <= 3 * seeds, "it is moved for nothing:\n{tally}");
}
