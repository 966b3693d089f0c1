//! The memory with which a queue works while it spills.

use std::sync::Arc;

use kahn_protocol::budget::{Account, Budget};

use super::Capacity;
use crate::channels::Channels;
use crate::index::QueueIndex;

/// Growth leaves this part of the budget for queues that must spill, until the disk is full.
pub(super) const SPILLING_PART: u64 = 16;
/// More would make the disk no faster.
const MOST_GAINED: u64 = 64 << 20;

impl Capacity {
    #[inline]
    pub fn account(&self) -> &Account {
        &self.account
    }

    pub fn shared_budget(&self) -> &Arc<Budget> {
        self.account.budget()
    }

    /// The weight for which a queue could have memory, with its part of what is left for spilling.
    pub fn reach_for_spilling(&self, channels: &Channels, index: QueueIndex) -> u64 {
        let (end, granted) = (&channels[index], self.grants[index].granted);
        let fair = self.budget().room() / (u64::from(end.alike.clamp(1, 16)) + 1);
        let least = end.footprint.least_to_spill(end.footprint.sizes.heaviest());
        let reach = |more: u64, wish| end.footprint.affordable(wish, end.footprint.grant(granted) + more);
        reach(fair, granted + MOST_GAINED).max(reach(self.budget().room(), least))
    }

    /// Gives a queue a share that never shrinks, and memory for `pinned` more. With 0 it is an ordinary one again.
    pub fn pin(&mut self, channels: &mut Channels, index: QueueIndex, share: u64, pinned: u64) -> bool {
        let before = std::mem::replace(&mut self.grants[index].pinned, pinned);
        let is_paid = self.set_share(channels, index, share, None);
        let grant = &mut self.grants[index];
        (grant.pinned, grant.slack) = if is_paid { (pinned, 0) } else { (before, grant.slack) };
        is_paid
    }

    /// Gives back the memory of what a queue has sent to the disk since its share was lowered.
    pub fn follow_down(&mut self, channels: &mut Channels, index: QueueIndex) {
        self.set_share(channels, index, channels[index].share, None);
    }

    pub fn is_stated(&self, index: QueueIndex) -> bool {
        self.grants[index].stated > 0
    }

    pub fn pinned(&self, index: QueueIndex) -> u64 {
        self.grants[index].pinned
    }

    pub fn unpin(&mut self, index: QueueIndex) {
        self.grants[index].pinned = 0;
    }
}
