//! A worker's timed chores: looking after its lanes while it has runs, and giving memory back when it has none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kahn_protocol::budget::Budget;
use tokio::sync::watch;

use crate::driver::Runs;
use crate::lane::Lanes;
use crate::memory;

/// How often lanes in long firings are looked at while there are runs.
const WATCH_PERIOD: Duration = Duration::from_millis(20);
/// While every look finds them asleep, the period doubles up to this.
const LONGEST_WATCH_PERIOD: Duration = Duration::from_millis(320);
const FOLLOW_PERIOD: Duration = Duration::from_secs(2);
/// A worker that has had no runs for this long gives back all the memory that it can.
const REST_AFTER: Duration = Duration::from_millis(1500);

pub(crate) async fn keep_watch(lanes: Arc<Lanes>, mut runs: watch::Receiver<Runs>, budget: Arc<Budget>) {
    let has_runs = |runs: &Runs| !runs.is_empty();
    loop {
        if tokio::time::timeout(REST_AFTER, runs.wait_for(has_runs)).await.is_err() {
            lanes.renew();
            // The old threads take a moment to end.
            tokio::time::sleep(5 * WATCH_PERIOD).await;
            memory::rest();
            _ = runs.wait_for(has_runs).await;
        }
        let (mut period, mut follow_at) = (WATCH_PERIOD, Instant::now());
        while has_runs(&runs.borrow()) {
            if Instant::now() >= follow_at {
                memory::follow(&budget);
                follow_at = Instant::now() + FOLLOW_PERIOD;
            }
            tokio::time::sleep(period).await;
            lanes.watch();
            memory::measure_unused(&budget);
            // Near the cap, the program's own pages must be dropped as fast as they come back.
            let is_urgent = lanes.is_any_busy() || budget.room() < budget.limit() / 8;
            period = if is_urgent { WATCH_PERIOD } else { (2 * period).min(LONGEST_WATCH_PERIOD) };
        }
    }
}
