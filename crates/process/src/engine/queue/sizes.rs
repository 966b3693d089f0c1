//! What a channel's tokens weigh, and what they cost in memory.

use serde::{Deserialize, Serialize};

use super::{PAGE_BYTES, RUN_HEADER_BYTES, Segment};
use crate::engine::batch::PACK_BELOW;

/// The largest page for tokens of this length in a queue of this capacity. It holds at least 16 of them, so that
/// little of it is wasted, or else it is as large as pages come.
pub(super) fn largest_page(capacity: u64, len: usize) -> usize {
    let half = (capacity / 2).min(PAGE_BYTES as u64) as usize;
    let least = (16 * len + RUN_HEADER_BYTES).next_power_of_two();
    (1 << half.max(least).ilog2()).min(PAGE_BYTES)
}

/// The sizes of a channel's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSizes {
    /// No token is longer.
    pub largest: u32,
    /// Whether the tokens are all that long, so that they can be stored most tightly.
    pub uniform: bool,
}

impl TokenSizes {
    /// The weight of the longest token. A token's weight is what it counts towards a capacity: its length,
    /// but no less than [`TokenSizes::lightest`].
    pub fn heaviest(self) -> u64 {
        u64::from(self.largest).max(self.lightest())
    }

    /// The least that a token weighs.
    pub fn lightest(self) -> u64 {
        if self.uniform { u64::from(self.largest).max(1) } else { 8 }
    }

    /// Bytes of memory for each 1,024 of weight in a queue, at worst.
    pub fn memory_per_kib(self) -> u64 {
        /// The reference count, and a slot in a deque that is being reallocated.
        const BOOKKEEPING: u64 = 48 + 2 * size_of::<Segment>() as u64;
        let len = self.heaviest();
        let (memory, weight) = match len as usize {
            // Lengths that alternate at their worst take 4% more, which the allocator's slack covers.
            _ if !self.uniform => (7, 5),
            ..PACK_BELOW => (PAGE_BYTES as u64 + BOOKKEEPING, (PAGE_BYTES as u64 - 8) / len * len),
            // Allocators round up to one of four sizes between powers of two, or to 64 KiB.
            _ => (len.next_multiple_of((len.next_power_of_two() / 8).min(1 << 20)) + BOOKKEEPING, len),
        };
        (memory * 1024).div_ceil(weight)
    }

    /// The most memory in the part-filled pages at the ends of a queue that holds up to `weight`.
    pub fn page_slack(self, weight: u64) -> u64 {
        let longest = (self.largest as usize).min(PACK_BELOW - 1);
        if self.packs() { 2 * (2 * weight).min(largest_page(weight, longest) as u64) } else { 0 }
    }

    /// Whether some tokens may be short enough to be stored back to back.
    pub fn packs(self) -> bool {
        !self.uniform || (self.largest as usize) < PACK_BELOW
    }
}
