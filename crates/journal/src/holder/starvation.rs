//! Noticing that this machine keeps being held up, as when its host withholds the core.
//!
//! Others see that only once it has stalled their antennas, and would see it again each time that it came back.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Holder, State};
use crate::World;

const TICK: Duration = Duration::from_millis(200);
/// A tick that comes this late counts as a hold-up.
const LATE: Duration = Duration::from_millis(400);
/// It is starved while its last few were all within this time. One long pause says nothing of the future.
const MEMORY: Duration = Duration::from_secs(40);
pub const HOLD_UPS: usize = 3;

impl State {
    /// Whether this machine has stood still since then, even if its watch has yet to notice.
    pub fn was_held_up_since(&self, then: Instant) -> bool {
        self.held_up_at[HOLD_UPS - 1] > Some(then) || self.ticked_at.elapsed() > TICK + LATE
    }

    pub fn is_starved(&self) -> bool {
        self.held_up_at[0].is_some_and(|at| at.elapsed() < MEMORY)
    }
}

impl<W: World> Holder<W> {
    pub(super) async fn watch_for_hold_ups(&self) {
        loop {
            let began = Instant::now();
            self.lock().ticked_at = began;
            sleep(TICK).await;
            if began.elapsed() > TICK + LATE {
                let times = &mut self.lock().held_up_at;
                times[0] = Some(Instant::now());
                times.rotate_left(1);
            }
        }
    }
}
