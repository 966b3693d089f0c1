//! Keeping the bursts of a writer with many outputs long.
//!
//! Given room or input a little at a time, it would send a crumb to each of its readers, and each crumb costs a
//! message and a wake-up. So its turn, or the credit that it waits for, is put off while a longer burst is on
//! its way. Only a shard with other work puts anything off, and to a probe it is just a slow schedule.

use super::{Shard, Slot, Wait};
use crate::time::{MILLISECOND, Time};

pub(super) const LONGEST_DELAY: Time = 10 * MILLISECOND;
/// Each end whose credit is held back is looked at again after every slice.
pub(super) const MOST_HELD_CREDITS: usize = 32;
/// A process with this many outputs of short tokens scatters...
const LEAST_OUTPUTS: usize = 32;
/// ...and would rather wait for this much input.
const ENOUGH_WEIGHT: u64 = 24 << 10;

impl Shard {
    pub(super) fn is_scatterer(&self, slot: &Slot) -> bool {
        let outputs = &slot.ports.outputs;
        outputs.len() >= LEAST_OUTPUTS && outputs.iter().all(|port| self.ends[port.queue].has_short_tokens())
    }

    /// Whether a scatterer had better let the others go first.
    pub(super) fn should_defer(&self, slot: &Slot) -> bool {
        let Some(input) = slot.ports.inputs.first().map(|port| port.queue) else { return false };
        let is_scant = self.queues[input].weight() < ENOUGH_WEIGHT.min(self.ends[input].share.limit);
        self.now < self.ends[input].moved_at + LONGEST_DELAY
            && (is_scant || slot.pace.last_full.is_some_and(|end| self.is_draining(end)))
    }

    /// Whether the queue is over half full, and its reader is about to take more without its writer's help.
    pub(super) fn is_draining(&self, end: usize) -> bool {
        let reader_wait = |end: usize| self.ends[end].reader.map(|reader| self.slots[reader].wait);
        2 * self.queues[end].weight() > self.ends[end].share.limit
            && self.agenda.firing.is_none()
            && match reader_wait(end) {
                Some(Wait::Write(next)) => reader_wait(next) == Some(Wait::Ready),
                wait => wait == Some(Wait::Ready),
            }
    }
}
