//! The room that live input leaves to backlogs.
//!
//! Queues get half of the room that samples don't need, and their run ends 4 s before samples would lack room.

use std::path::PathBuf;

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
        let status = self.holder.status(0..0);
        let limit = size.saturating_sub(status.kept_bytes);
        if status.bytes_per_second == 0 {
            return (limit, false);
        }
        // Half is for the samples that pile up while a backlog holds up their job's checkpoints.
        let is_short = status.kept_bytes + RECALL_SECONDS * status.bytes_per_second > status.capacity_bytes;
        (if is_short { 0 } else { limit / 2 }, is_short)
    }
}
