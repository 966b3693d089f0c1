//! Sums of tokens' checksums, by which a replay is compared with what was read before.

use std::ops::Range;

use twox_hash::XxHash3_64;

use super::Queue;
use crate::engine::Run;

/// The checksum of the token with this index. Checkpoints store sums of these, so it must never change.
pub fn checksum(index: u64, token: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(index, token)
}

fn sum<'a>(first: u64, tokens: impl Iterator<Item = &'a [u8]>) -> u64 {
    tokens.zip(first..).map(|(token, index)| checksum(index, token)).fold(0, u64::wrapping_add)
}

impl Queue {
    /// The sum over those of its tokens that lie in a range.
    pub fn checksum(&self, indexes: Range<u64>) -> u64 {
        let first = indexes.start.max(self.head);
        let tokens = self.runs().flat_map(Run::tokens).take(indexes.end.saturating_sub(self.head) as usize);
        sum(first, tokens.skip((first - self.head) as usize))
    }

    /// Starts [`Queue::read_checksum`] afresh, over the tokens from this index on.
    pub fn sum_reads_from(&mut self, first: u64) {
        (self.summed_from, self.read_checksum) = (first, 0);
    }

    /// The sum over the tokens that firings have consumed, from that index on.
    pub fn read_checksum(&self) -> u64 {
        self.read_checksum
    }

    /// The sum over the tokens that were pushed below the head, and so dropped.
    pub fn dropped_checksum(&self) -> u64 {
        self.dropped_checksum
    }

    #[cold]
    pub(super) fn sum_taken(&mut self) {
        let sum = self.checksum(self.summed_from..self.head + self.taken);
        self.read_checksum = self.read_checksum.wrapping_add(sum);
    }

    #[cold]
    pub(super) fn drop_pushed(&mut self, run: Run) {
        // Nobody asks about a closed queue.
        if self.head < u64::MAX {
            self.dropped_checksum = self.dropped_checksum.wrapping_add(sum(self.pushed, run.tokens()));
        }
        self.pushed += run.shape().1 as u64;
    }
}
