//! Paths that have broken between a run's workers, and which worker is to blame.

use kahn_protocol::ledger::Cause;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, Time};

use crate::leader::scope::Scope;

/// A broken path usually means a dead worker, which the leader learns of a moment later.
const GRACE: Time = 150 * MILLISECOND;

/// Each with when to act on it. A worker tells of one only once.
#[derive(Default)]
pub(super) struct BrokenPaths(Vec<([Contact; 2], Time)>);

impl BrokenPaths {
    pub fn note(&mut self, now: Time, from: Contact, to: Contact) {
        self.0.push(([from, to], now + GRACE));
    }

    pub fn forget(&mut self, worker: Contact) {
        self.0.retain(|(ends, _)| !ends.contains(&worker));
    }

    /// The end of the first that is more likely at fault. One that stays is a suspect at its next, so it is never all of a
    /// bad worker's peers that go. The run has had these workers `since` then.
    pub fn blame(&self, scope: &mut Scope, since: Time) -> Option<(Contact, Cause)> {
        let now = scope.io.now;
        let &([from, to], _) = self.0.first().filter(|(_, due)| now >= *due)?;
        scope.health.blame_path(now, since, [from.id, to.id]);
        let guilt = |end: &Contact| {
            (
                scope.health.is_suspect(end.id, now),
                self.0.iter().filter(|(ends, _)| ends.contains(end)).count(),
            )
        };
        let cause = format!("worker {} cannot reach worker {}", from.address, to.address);
        Some((std::cmp::max_by_key(from, to, guilt), cause.into()))
    }
}
