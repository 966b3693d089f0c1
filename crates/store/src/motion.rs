//! Whether a call's bytes still move.
//!
//! Time alone cannot tell a put that is stuck, which a second copy would overtake, from one on a full link, which a
//! second copy would only slow. So a call's limits count from when its bytes last moved.
//!
//! | call | gives up after |
//! | --- | --- |
//! | etcd | 5 s |
//! | put | 30 s, plus 1 s for each MB; up to eight times that while puts are slow |
//! | get, delete | 30 s, or 5 s of silence in a download |

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

tokio::task_local! {
    static WATCHERS: Vec<Motion>;
}

/// Says when a transfer's bytes last moved, if it is under way.
pub(crate) type Gauge = Arc<dyn Fn() -> Option<Instant> + Send + Sync>;

/// The progress of the uploads that a call makes.
#[derive(Clone, Default)]
pub struct Motion(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    moved_at: Option<Instant>,
    gauges: Vec<Gauge>,
}

impl Motion {
    /// Runs the call.
    pub async fn watch<T>(&self, call: impl Future<Output = T>) -> T {
        let mut watchers = WATCHERS.try_with(Vec::clone).unwrap_or_default();
        watchers.push(self.clone());
        WATCHERS.scope(watchers, call).await
    }

    /// Shows a transfer to whoever watches the present call.
    pub(crate) fn report(gauge: Gauge) {
        _ = WATCHERS.try_with(|all| all.iter().for_each(|motion| motion.seen().gauges.push(gauge.clone())));
    }

    /// When its bytes last moved, or `start` if that is later.
    pub fn still_since(&self, start: Instant) -> Instant {
        let mut seen = self.seen();
        seen.moved_at = seen.gauges.iter().map(|gauge| gauge()).fold(seen.moved_at, Option::max);
        seen.moved_at.map_or(start, |moved_at| moved_at.max(start))
    }

    /// Returns once nothing has moved for so long after `start`.
    pub(crate) async fn still_for(&self, start: Instant, length: Duration) {
        loop {
            let end = self.still_since(start) + length;
            if end <= Instant::now() {
                return;
            }
            sleep_until(end).await;
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("no holder panics")
    }
}
