//! Keeping the bursts of a writer with many outputs long.
//!
//! Given room or input a little at a time, it would send a crumb to each of its readers, and each crumb costs a
//! message and a wake-up. So its turn, or the credit that it waits for, is put off while a longer burst is on
//! its way. Only a shard with other work puts anything off, and to a probe it is just a slow schedule.

use kahn_protocol::time::{MILLISECOND, NEVER, Time};

use super::{Shard, Wait};

pub(super) const LONGEST_DELAY: Time = 10 * MILLISECOND;
/// Each end whose credit is held back is looked at again after every slice.
pub(super) const MOST_HELD_CREDITS: usize = 32;
/// A process with this many outputs of short tokens scatters...
const LEAST_OUTPUTS: usize = 32;
/// ...and would rather wait for this much input.
const ENOUGH_WEIGHT: u64 = 24 << 10;
/// Input that never becomes enough may depend on the scatterer's own output. After so many vain waits in a row,
/// each is followed by a time in which it is scheduled like any other process.
const MOST_VAIN_WAITS: u32 = 8;
const RESPITE: Time = 10 * LONGEST_DELAY;

/// Whether a process's turns are put off.
pub(super) struct Batching {
    /// Never, unless it scatters.
    from: Time,
    vain_waits: u32,
    /// The output for which it last waited.
    pub last_full: Option<usize>,
}

impl Default for Batching {
    fn default() -> Self {
        Self { from: NEVER, vain_waits: 0, last_full: None }
    }
}

impl Batching {
    #[inline]
    pub fn is_on(&self, now: Time) -> bool {
        now >= self.from
    }
}

impl Shard {
    pub(super) fn batch_if_scatterer(&mut self, index: usize) {
        let outputs = &self.slots[index].ports.outputs;
        if outputs.len() >= LEAST_OUTPUTS
            && outputs.iter().all(|port| self.ends[port.queue].has_short_tokens())
        {
            self.slots[index].pace.batching.from = 0;
        }
    }

    /// Whether a scatterer had better let the others go first.
    pub(super) fn defers(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        let Some(input) = slot.ports.inputs.first().map(|port| port.queue) else { return false };
        let is_scant = self.queues[input].weight() < ENOUGH_WEIGHT.min(self.ends[input].share.limit);
        let is_overdue = self.now >= self.ends[input].moved_at + LONGEST_DELAY;
        let batching = &mut slot.pace.batching;
        if !is_scant {
            batching.vain_waits = 0;
        } else if is_overdue && batching.vain_waits < MOST_VAIN_WAITS {
            batching.vain_waits += 1;
        } else if is_overdue {
            batching.from = self.now + RESPITE;
        }
        !is_overdue && (is_scant || batching.last_full.is_some_and(|end| self.is_draining(end)))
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
