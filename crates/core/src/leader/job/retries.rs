//! Which errors of a process are worth another run, and when.
//!
//! The whole job starts again from its checkpoint, so a sink is opened afresh and replays what it had not synced.

use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use kahn_retry::Backoff;

const FIRST_DELAY: Time = 250 * MILLISECOND;
const LONGEST_DELAY: Time = 8 * SECOND;
/// A run that has lasted this long was a success, and the delay starts again.
const CALM: Time = 60 * SECOND;
/// A worker that was left for dead may only be paused, with its sinks' locks still held. For this long, any error of
/// a sink is put down to that.
const ZOMBIE_TIME: Time = 120 * SECOND;

pub(super) struct Retries {
    zombie_until: Time,
    backoff: Backoff<Time>,
    /// The last error, and when the next run may be placed.
    last: Option<(String, Time)>,
}

impl Default for Retries {
    fn default() -> Self {
        Self { zombie_until: 0, backoff: Backoff::new(FIRST_DELAY, LONGEST_DELAY), last: None }
    }
}

impl Retries {
    /// A run has ended with workers that may still be alive.
    pub fn note_zombie(&mut self, now: Time) {
        self.zombie_until = now + ZOMBIE_TIME;
    }

    pub fn may_have_zombie(&self, now: Time) -> bool {
        now < self.zombie_until
    }

    pub fn note_error(&mut self, now: Time, cause: String) {
        if self.last.as_ref().is_some_and(|(_, due)| now >= due + CALM) {
            self.backoff.reset();
        }
        self.last = Some((cause, now + self.backoff.pause()));
    }

    /// The error that the job is waiting out.
    pub fn awaited(&self, now: Time) -> Option<String> {
        self.last.as_ref().filter(|(_, due)| now < *due).map(|(cause, _)| cause.clone())
    }
}
