//! Queues that grow side by side.
//!
//! A fork moves only once all of its full branches have grown, one deadlock each. If each growth took back what the last
//! had been given, the fork would gain a token a round. So a queue that has just grown *contends*: contenders get equal
//! parts of their worker's room, and none is cut far below such a part.

use kahn_process::engine::Queue;
use kahn_protocol::budget::{Budget, Claim};
use kahn_protocol::time::{MILLISECOND, Time};

/// A queue contends for this long, and twice as long after each growth that it had no chance to use.
const LEAST_TIME: Time = 100 * MILLISECOND;
const MOST_DOUBLINGS: u32 = 12;

/// One queue's latest growth.
#[derive(Clone, Copy, Default)]
pub(super) struct Contest {
    ends_at: Time,
    doublings: u32,
    /// Once this weight has been written in all, the growth has been of use.
    used_at: u64,
    /// The weight that had been read by then.
    read_before: Option<u64>,
    /// It is among its budget's contenders.
    pub is_counted: bool,
}

impl Contest {
    /// Notes that a queue has grown to this share.
    pub fn enter(&mut self, now: Time, queue: &Queue, share: u64) {
        let (written, room) = (queue.written_weight(), share.saturating_sub(queue.weight()));
        self.read_before = Some(queue.consumed_weight());
        self.doublings = match written < self.used_at {
            true => MOST_DOUBLINGS.min(self.doublings + 1),
            false => self.doublings.saturating_sub(1),
        };
        (self.ends_at, self.used_at) = (now + (LEAST_TIME << self.doublings), written + room / 4);
    }

    /// Whether the queue has grown, and has not been read since.
    pub fn is_unread(self, queue: &Queue) -> bool {
        self.read_before == Some(queue.consumed_weight())
    }

    pub fn is_on(self, now: Time) -> bool {
        now < self.ends_at
    }
}

/// The unused memory that a contender keeps when others are short. The room falls by over half while all take their
/// parts, so the first needs twice the part of the last.
pub(super) fn kept_part(budget: &Budget) -> u64 {
    2 * (budget.room_for(Claim::Needed) / budget.contenders().max(1))
}
