//! Telling when a run has reached its pace. Until then its loads show which paths have opened and which queues
//! have grown, and nothing about its placement.

use kahn_protocol::time::{SECOND, Time};

use super::gauge::Gauge;
use super::roster::Roster;

/// Paths between machines have taken this many times as long to open as their run took to start.
const OPENING: Time = 12;
const LONGEST: Time = 30 * SECOND;
/// The pace is steady once it rises by less than this from one window to the next.
const RISE: f64 = 1.15;

pub(super) struct WarmUp {
    began: Time,
    least: Time,
    window: Time,
    /// Firings a second in the last window.
    pace: Option<f64>,
}

impl WarmUp {
    pub fn new(now: Time, roster: &Roster, start_time: Time) -> Self {
        let workers = &roster.layout.workers;
        let is_spread = workers.iter().any(|worker| worker.address.ip() != workers[0].address.ip());
        let least = (start_time * if is_spread { OPENING } else { 1 }).min(LONGEST);
        Self { began: now, least, window: least / 4, pace: None }
    }

    /// Once it is over, returns how long it took, and the time that it lost.
    pub fn review(&mut self, now: Time, gauge: &mut Gauge) -> Option<(Time, Time)> {
        let (pace, length) = (gauge.take_brief(self.window.max(1))?.pace(), now - self.began);
        let is_steady = self.pace.replace(pace).is_some_and(|before| pace > 0.0 && pace <= RISE * before);
        (is_steady && length >= self.least || length >= LONGEST)
            .then(|| (length, (length as f64 * (1.0 - gauge.whole().pace() / pace)) as Time))
    }
}
