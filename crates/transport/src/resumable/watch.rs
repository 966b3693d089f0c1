//! Whether a path has fallen silent, and for how long a stream has been without a sound one.
//!
//! It counts looks and reads no clock, so a process that was itself held up blames nobody for that time.

use std::time::Duration;

use kahn_protocol::limits::{ORPHAN_TIMEOUT, PATH_LOOK, PATH_TIMEOUT};

/// A process that reads nothing for this long has been given up long ago, and its own runs are over. So ending its stream
/// blames nobody, and frees what waits for it.
const LONGEST_UNREAD: u64 = 2 * ORPHAN_TIMEOUT;

/// What the far machine has answered on a path. It answers for a program that is busy or frozen too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sounding {
    /// It has all the bytes.
    Idle,
    /// It says that it has no room for more.
    Full,
    /// Some are on their way.
    Waiting {
        /// How many it has had so far.
        answered: u64,
        /// The usual time until an answer.
        round_trip: Duration,
    },
}

#[derive(Default)]
pub(super) struct Watch {
    /// What had been answered at the last look, and for how long that has not changed.
    still: Option<(u64, u64)>,
    is_silent: bool,
    /// The time without a path or an answer, since a path last proved sound. A handshake proves nothing, since some
    /// paths drop only large packets.
    trouble: u64,
    full_for: u64,
}

impl Watch {
    /// The stream has no path if there is no sounding. A path is silent after `patience` and two round trips.
    pub fn look(&mut self, sounding: Option<Sounding>, has_unwritten: bool, patience: u64) {
        match (sounding, self.still) {
            (None, _) => self.trouble += PATH_LOOK,
            (Some(Sounding::Waiting { answered, round_trip }), Some((known, span))) if known == answered => {
                self.still = Some((known, span + PATH_LOOK));
                self.is_silent = span + PATH_LOOK >= patience + 2 * round_trip.as_nanos() as u64;
                self.trouble += PATH_LOOK;
            }
            (Some(Sounding::Waiting { answered, .. }), _) => {
                (self.still, self.is_silent) = (Some((answered, 0)), false)
            }
            (Some(Sounding::Idle), _) if has_unwritten => self.begin_anew(),
            (Some(Sounding::Idle), _) => *self = Self::default(),
            (Some(Sounding::Full), _) => {
                *self = Self { full_for: self.full_for + PATH_LOOK, ..Self::default() }
            }
        }
    }

    /// For a new path, or one that has answered.
    pub fn begin_anew(&mut self) {
        (self.still, self.is_silent) = (None, false);
    }

    pub fn was_silent(&self) -> bool {
        self.is_silent
    }

    /// Whether the path was silent at the last look, and still is.
    pub fn is_silent(&self, sound: impl FnOnce() -> Sounding) -> bool {
        let is_known = |answered| self.still.is_some_and(|(known, _)| known == answered);
        self.is_silent && matches!(sound(), Sounding::Waiting { answered, .. } if is_known(answered))
    }

    pub fn is_troubled(&self) -> bool {
        self.trouble > 0
    }

    pub fn has_run_out(&self) -> bool {
        self.trouble >= PATH_TIMEOUT || self.full_for >= LONGEST_UNREAD
    }
}
