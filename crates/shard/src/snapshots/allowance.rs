//! How much unread input a light checkpoint saves, in place of waiting for it to be read.
//!
//! A job that is behind has all its queues full, and least to spare for copying them. So a backlog that flows is
//! mostly waited for. One that stands is saved, since no wait would end.

use kahn_protocol::time::{MILLISECOND, SECOND, Time};

/// A process may always save this weight, and twice as much after each review.
const FIRST_WEIGHT: u64 = 16 << 10;
pub(super) const REVIEW_PERIOD: Time = 125 * MILLISECOND;
/// Of queues that flow, a whole shard saves no more than this for each second that the checkpoint has taken...
const FLOWING_PER_SECOND: u64 = 1 << 20;
/// ...up to this many. A longer wait is for full queues, of which a few megabytes would hardly shorten it.
const FLOWING_TIME: Time = 1500 * MILLISECOND;
/// Once a queue has stood still for this long, the shard may save this much for each further second. A job that
/// is held up for a moment then copies little.
const STANDING_AFTER: Time = 2 * SECOND;
const STANDING_PER_SECOND: u64 = 4 << 20;
/// All that a shard saves may take one of so many parts of the worker's memory.
const MEMORY_PARTS: u64 = 32;

#[derive(Default)]
pub(super) struct Allowance {
    began: Time,
    most: u64,
    saved: u64,
}

impl Allowance {
    pub fn new(now: Time, budget: u64) -> Self {
        Self { began: now, most: budget / MEMORY_PARTS, saved: 0 }
    }

    pub fn spend(&mut self, weight: u64) {
        self.saved += weight;
    }

    /// The weight that a process may save, if the input that it waits for last moved then.
    pub fn weight(&self, now: Time, moved_at: Time) -> u64 {
        let waited = now - self.began;
        let earned = |per_second: u64, time: Time| per_second * (time / MILLISECOND) / 1000;
        let standing = earned(STANDING_PER_SECOND, now.saturating_sub(moved_at + STANDING_AFTER));
        let most = self.most.min(earned(FLOWING_PER_SECOND, waited.min(FLOWING_TIME)) + standing);
        let doubled = FIRST_WEIGHT << (waited / REVIEW_PERIOD).min(32);
        doubled.min(most.saturating_sub(self.saved)).max(FIRST_WEIGHT.min(self.most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_backlog_is_saved_only_if_it_stands_and_fits() {
        let (mut allowance, later) = (Allowance::new(0, 2 << 30), 30 * SECOND);
        assert_eq!(allowance.weight(0, 0), 16 << 10);
        assert_eq!(allowance.weight(later, later), 3 << 19);
        assert_eq!(allowance.weight(later, later - 3 * SECOND), (3 << 19) + (4 << 20));
        assert_eq!(allowance.weight(later, 0), 64 << 20);
        allowance.spend(60 << 20);
        assert_eq!(allowance.weight(later, later), 16 << 10);
        assert_eq!(allowance.weight(later, 0), 4 << 20);
    }
}
