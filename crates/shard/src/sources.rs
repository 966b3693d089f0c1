//! Where the shard's sources stand, and where they must end when the job is stopped.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_process::engine::{Ending, guarded};
use kahn_protocol::directive::{Notice, Survey};
use kahn_protocol::time::Time;

use super::channel::Far;
use super::{Shard, Slot, Wait};

/// How far a source may go, as a [position](kahn_process::engine::Ports::source_position).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Limit {
    #[default]
    None,
    /// It waits here while the leader chooses where it ends.
    Hold(u64),
    End(u64),
}

impl Shard {
    fn sources(&self) -> Vec<usize> {
        let is_source = |&slot: &usize| {
            self.slots[slot].ports.inputs.iter().all(|port| !self.ends[port.queue].is_channel())
        };
        (0..self.slots.len()).filter(is_source).collect()
    }

    /// How far a paced source is behind its clock. One that has written its last token may panic when asked.
    pub(super) fn lag(&self, source: &Slot) -> Option<Time> {
        let process = source.process.as_ref()?;
        let due = guarded(|| Ok(process.due())).ok()??;
        Some(self.job_age().saturating_sub(due).as_nanos() as Time)
    }

    pub(super) fn survey(&mut self, holds: bool) {
        let mut reached = vec![];
        for index in self.sources() {
            let slot = &mut self.slots[index];
            let position = match slot.wait {
                Wait::Firing => slot.ports.source_position_after_firing(&self.queues),
                _ => slot.ports.source_position(&self.queues),
            };
            if holds {
                slot.limit = Limit::Hold(position);
            }
            reached.push((slot.id, position));
        }
        let is_replaying =
            self.ends.iter().any(|end| matches!(&end.far, Far::Store(sink) if sink.unreplayed() > 0));
        self.notify(Notice::Surveyed(Survey { reached, is_replaying }));
    }

    pub(super) fn end_sources_at(&mut self, positions: &BTreeMap<ProcessId, u64>) {
        for index in self.sources() {
            let slot = &mut self.slots[index];
            slot.limit = positions.get(&slot.id).map_or(Limit::None, |&position| Limit::End(position));
            // A live source may be waiting for a token that it no longer needs.
            if matches!(slot.wait, Wait::Timer | Wait::Read(_)) {
                self.wake_later(index);
            }
        }
    }

    /// The firings that cannot take a process past its limit.
    #[inline]
    pub(super) fn firings_allowed(&self, index: usize) -> u64 {
        match self.slots[index].limit {
            Limit::None => u64::MAX,
            Limit::Hold(position) | Limit::End(position) => {
                self.slots[index].ports.firings_to_reach(position, &self.queues)
            }
        }
    }

    /// Holds or ends a source that is at its limit, and returns whether it did.
    #[inline]
    pub(super) fn halt_at_limit(&mut self, index: usize) -> bool {
        match (self.firings_allowed(index), self.slots[index].limit) {
            (0, Limit::End(_)) => self.finish(vec![(index, Ending::Ended)]),
            (0, _) => self.block(index, Wait::Timer),
            _ => return false,
        }
        true
    }
}
