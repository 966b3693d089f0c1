//! When a put may have gone to older objects than the log's, and so must wait for a look at the marks.
//!
//! Looking after every put would double the store's calls. But a server gets another drive only by restarting, and a
//! process sees that: a put fails, or after a pause one needs a new connection.

use std::time::Duration;

use tokio::time::Instant;

use crate::s3;

/// No server restarts in less.
const PAUSE: Duration = Duration::from_millis(500);
/// A proxy may hide a restart, so a process that puts looks this often anyway. No put waits for that.
const ROUTINE: Duration = Duration::from_secs(10);

pub struct Doubts {
    /// When a put last succeeded, and how many connections had been opened by then.
    last_put: (Instant, u64),
    has_failed: bool,
    /// Since when puts have waited for a look that has yet to end.
    since: Option<Instant>,
    looked_at: Instant,
}

/// What a put that has succeeded must do.
pub enum Duty {
    None,
    Look,
    /// Also wait for that, since a doubt arose at this time.
    Wait(Instant),
}

impl Doubts {
    /// The marks have just been looked at.
    pub fn new() -> Self {
        let now = Instant::now();
        Self { last_put: (now, s3::connections()), has_failed: false, since: None, looked_at: now }
    }

    pub fn note_failure(&mut self) {
        self.has_failed = true;
    }

    pub fn note_put(&mut self) -> Duty {
        let now = Instant::now();
        let (last, connections) = std::mem::replace(&mut self.last_put, (now, s3::connections()));
        if std::mem::take(&mut self.has_failed) || (connections != self.last_put.1 && now >= last + PAUSE) {
            self.since = Some(now);
        }
        match self.since {
            Some(since) => Duty::Wait(since),
            None if now >= self.looked_at + ROUTINE => Duty::Look,
            None => Duty::None,
        }
    }

    /// Returns false if a look has begun since this one was asked for.
    pub fn begin_look(&mut self, asked_at: Instant) -> bool {
        let is_needed = self.looked_at <= asked_at;
        if is_needed {
            self.looked_at = Instant::now();
        }
        is_needed
    }

    pub fn end_look(&mut self) {
        self.since.take_if(|since| *since <= self.looked_at);
    }
}
