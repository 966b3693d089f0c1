//! The real clocks.

use std::time::{Duration, Instant, SystemTime};

use kahn_protocol::time::{Clock, Moment, Time};

/// Time since the worker started.
#[derive(Clone, Copy)]
pub(crate) struct RealClock(Instant);

impl RealClock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn moment(self) -> Moment {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Moment { now: self.now(), unix }
    }

    pub fn until(self, time: Time) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.now()))
    }
}

impl Clock for RealClock {
    #[inline]
    fn now(&self) -> Time {
        self.0.elapsed().as_nanos() as Time
    }
}
