//! The room that live input leaves to backlogs.
//!
//! Queues get half of the room that samples don't need, and their run ends 4 s before samples would lack room.

use std::path::PathBuf;

use kahn_journal::HolderStatus;

use super::Service;

/// A run that has borrowed must have let go within this long.
const RECALL_SECONDS: u64 = 4;

impl Service {
    /// Where its disk is.
    pub fn directory(&self) -> PathBuf {
        self.holder.world().disk.path().into()
    }

    /// Does without `lent` bytes of its disk, of which `used` are taken already. Returns how much it could lend in
    /// all, and whether it is about to need that back. It blocks.
    pub fn lend(&self, lent: u64, used: u64) -> (u64, bool) {
        let size = self.holder.world().disk.lend(lent, used).unwrap_or(0);
        let HolderStatus { capacity_bytes, kept_bytes, bytes_per_second, .. } = self.holder.status(0..0);
        offer(size.saturating_sub(kept_bytes), lent, [capacity_bytes, kept_bytes, bytes_per_second])
    }
}

/// Of the disk's `unkept` bytes. Samples have a `capacity` beside what is `lent`, and beside their reserve.
fn offer(unkept: u64, lent: u64, [capacity, kept, per_second]: [u64; 3]) -> (u64, bool) {
    if per_second == 0 {
        return (unkept, false);
    }
    match capacity.checked_sub(kept + RECALL_SECONDS * per_second) {
        // Half is for the samples that pile up while a backlog holds up their job's checkpoints.
        Some(spare) => ((unkept / 2).min(lent + spare), false),
        None => (0, true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_loan_leaves_samples_the_time_of_a_recall() {
        let (size, per_second) = (240 << 20, 4 << 20);
        let capacity = |lent| kahn_journal::held_bytes(size - lent)[1];
        for kept in (0..160).map(|it| it << 20) {
            let (most, _) = offer(size - kept, 0, [capacity(0), kept, per_second]);
            assert!(most > 0 && capacity(most) >= kept + RECALL_SECONDS * per_second, "{kept}");
        }
    }
}
