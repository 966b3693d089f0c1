//! Whether a copy has caught up with the logged life, and whether it ever will.

use std::collections::BTreeMap;

use kahn_protocol::directive::{Reached, Trail};
use kahn_protocol::time::{SECOND, Time};

/// A copy that has gained nothing for this long will not become level.
const PATIENCE: Time = SECOND;

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Wait,
    TakeOver(&'static str),
    Drop(String),
}

#[derive(Default)]
pub(super) struct Race {
    /// By thread: the last answers of the logged life, and of the copy.
    pub reached: BTreeMap<u32, Reached>,
    trails: BTreeMap<u32, Trail>,
    /// How many answers the logged life owes.
    pub unanswered: usize,
    /// The least that the copy has trailed by, and since when.
    best: Option<(u64, Time)>,
    /// Since then, by how many its answers with nothing to do have outnumbered the others.
    idleness: i64,
}

impl Race {
    pub fn note(&mut self, trail: Trail) {
        if trail.left > 0 {
            self.idleness += if trail.is_busy { -1 } else { 1 };
        }
        self.trails.insert(trail.thread, trail);
    }

    /// For a copy that runs, on so many threads.
    pub fn judge(&mut self, now: Time, shards: usize) -> Verdict {
        let left = self.trails.values().map(|trail| trail.left).fold(0, u64::saturating_add);
        // With no answer of the logged life's, it is not known to gain.
        let left = if self.trails.len() == shards { left } else { u64::MAX };
        if self.best.is_none_or(|(least, _)| left < least) {
            (self.best, self.idleness) = (Some((left, now)), 0);
        }
        match self.best {
            _ if left == 0 => Verdict::TakeOver("it is level"),
            Some((_, since)) if now < since + PATIENCE => Verdict::Wait,
            _ if left == u64::MAX => Verdict::TakeOver("the logged life does not answer"),
            // It may need the room that a replay gets, once its readers know of it.
            _ if self.idleness > 0 => Verdict::TakeOver("it only waits"),
            Some((least, _)) if left > least => Verdict::Drop("it was slower".into()),
            _ => Verdict::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first verdict that is not to wait, and its tenth of a second.
    fn outcome(trail: impl Fn(u64) -> Option<(u64, bool)>) -> Option<(u64, Verdict)> {
        let mut race = Race::default();
        (0..50).find_map(|tenth| {
            trail(tenth)
                .into_iter()
                .for_each(|(left, is_busy)| race.note(Trail { thread: 0, left, is_busy }));
            Some((tenth, race.judge(tenth * SECOND / 10, 1))).filter(|(_, verdict)| *verdict != Verdict::Wait)
        })
    }

    #[test]
    fn a_copy_is_waited_for_only_while_that_may_help() {
        let takes_over = |outcome| matches!(outcome, Some((10, Verdict::TakeOver(_))));
        assert_eq!(outcome(|tenth| Some((30 - tenth, true))), Some((30, Verdict::TakeOver("it is level"))));
        assert!(takes_over(outcome(|_| None)), "the logged life is frozen");
        assert!(takes_over(outcome(|tenth| Some((5 + tenth, tenth % 3 == 0)))), "the copy lacks room");
        assert!(matches!(outcome(|tenth| Some((5 + tenth, true))), Some((10, Verdict::Drop(_)))));
        assert_eq!(outcome(|_| Some((5, true))), None, "both are in long firings");
    }
}
