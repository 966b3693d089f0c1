//! Which errors of a process are worth another run, and when.
//!
//! The whole job starts again from its checkpoint. For a user's sink it does so only once, and at once: the sink is then set
//! apart, and its shard has it try again alone.
//!
//! A worker that has fallen silent may only be paused, and still hold a sink's locks. So for two minutes after one is
//! lost in that way, every error of a sink counts as temporary. A live worker drops a sink only after its present
//! firing. So for two minutes after any restart, and for 5 s after a job is submitted again, so does an error in its
//! `open` or `start`.

use kahn_protocol::retries::{FIRST_RETRY, LOCKS_LINGER, LONGEST_RETRY};
use kahn_protocol::time::{SECOND, Time};
use kahn_retry::Backoff;

/// A run that has lasted this long was a success, and the delay starts again.
const CALM: Time = 60 * SECOND;
/// A job that is submitted again may have been stopped a moment ago. But its user waits to hear whether it can start.
const STOPPED_TIME: Time = 5 * SECOND;

pub(super) struct Retries {
    zombie_until: Time,
    lingering_until: Time,
    backoff: Backoff<Time>,
    /// The last error, and when the next run may be placed.
    last: Option<(String, Time)>,
}

impl Default for Retries {
    fn default() -> Self {
        Self {
            zombie_until: 0,
            lingering_until: 0,
            backoff: Backoff::new(FIRST_RETRY, LONGEST_RETRY),
            last: None,
        }
    }
}

impl Retries {
    /// A run has ended with workers that may still be alive.
    pub fn note_zombie(&mut self, now: Time) {
        self.zombie_until = now + LOCKS_LINGER;
    }

    /// A run that had started has ended.
    pub fn note_end(&mut self, now: Time) {
        self.lingering_until = now + LOCKS_LINGER;
    }

    /// The job had run, and has been submitted again.
    pub fn note_resubmission(&mut self, now: Time) {
        self.lingering_until = now + STOPPED_TIME;
    }

    /// Whether an earlier run may still hold what a sink has failed for, in a run that has started or not.
    pub fn may_be_locked(&self, now: Time, is_started: bool) -> bool {
        now < self.zombie_until || !is_started && now < self.lingering_until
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
