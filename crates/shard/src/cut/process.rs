//! When one process is cut, and what its cut holds.

use anyhow::ensure;
use bytes::Bytes;
use kahn_process::engine::guarded;
use kahn_protocol::checkpoint::{Cut, Piece, PortCut};

use super::saving::Duty;
use crate::channel::Far;
use crate::outside::StoreWaiter;
use crate::{Shard, Wait, WaveMessage};

/// Saving this little is cheaper than waiting for it to be read.
const TRIFLING_WEIGHT: u64 = 512;

/// A process's part in the wave.
#[derive(Default)]
pub(crate) struct CutProgress {
    state_bytes: u64,
    pub(super) is_pending: bool,
    pub(super) is_hurried: bool,
    awaits_staging: bool,
    /// The inputs before this one need no more waiting for.
    next_input: usize,
    /// Inputs whose tokens are being saved.
    pub(super) saving: Vec<usize>,
}

impl CutProgress {
    pub fn new(state_bytes: u64) -> Self {
        Self { state_bytes, ..Self::default() }
    }

    /// Forgets the last wave.
    pub(super) fn reset(&mut self, is_pending: bool) {
        *self = Self { is_pending, ..Self::new(self.state_bytes) };
    }

    /// Whether the wave needs nothing more of it.
    pub fn is_idle(&self) -> bool {
        !self.is_pending && !self.is_logging()
    }

    pub fn is_logging(&self) -> bool {
        !self.saving.is_empty()
    }
}

impl Shard {
    /// Whether a process must not fire yet: its cut is due but has no room, or it would consume tokens
    /// that are still to be saved.
    #[inline]
    pub(crate) fn is_held_by_checkpoint(&mut self, slot: usize) -> bool {
        self.try_cut(slot);
        let cut = &self.slots[slot].cut;
        cut.awaits_staging
            || (cut.is_logging() && cut.saving.clone().into_iter().any(|end| self.holds_reader(end)))
    }

    pub(super) fn unhold(&mut self, slot: usize) {
        if self.slots[slot].wait == Wait::Saving {
            self.wake_later(slot);
        }
    }

    pub(crate) fn resume_cut(&mut self, slot: usize) {
        self.slots[slot].cut.awaits_staging = false;
        self.try_cut(slot);
        self.unhold(slot);
    }

    pub(super) fn cut_all(&mut self) {
        (0..self.slots.len()).for_each(|slot| self.try_cut(slot));
    }

    /// Cuts a process if it is time, and then any in this shard that were waiting for its markers.
    #[inline]
    pub(crate) fn try_cut(&mut self, slot: usize) {
        if !self.slots[slot].cut.is_pending || !self.is_time_to_cut(slot) {
            return;
        }
        let mut due = vec![slot];
        while let Some(slot) = due.pop() {
            if !self.slots[slot].cut.is_pending || !self.is_time_to_cut(slot) {
                continue;
            }
            // A sink's position is only known once its queue to the store is empty.
            let has_output = self.slots[slot].watch.is_sink()
                && !self.queues[self.slots[slot].ports.outputs[0].queue].is_empty();
            if has_output || !self.account.budget().may_stage() {
                self.slots[slot].cut.awaits_staging = true;
                self.awaiting_store.extend((!has_output).then_some(StoreWaiter::Cut(slot)));
            } else if let Err(error) = self.cut(slot, &mut due) {
                return self.fail(slot, &error);
            }
        }
    }

    fn is_time_to_cut(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        if !self.wave.is_active
            || self.wave.committed.is_none()
            || slot.wait == Wait::Firing
            || slot.cut.awaits_staging
        {
            return false;
        }
        let Some(process) = slot.process.as_ref().filter(|_| !slot.cut.is_hurried) else { return true };
        while let Some(port) = slot.ports.inputs.get(slot.cut.next_input) {
            let (end, queue) = (&self.ends[port.queue], &self.queues[port.queue]);
            let unread = |marker: u64| {
                marker.saturating_sub(queue.head()).saturating_mul(end.footprint.sizes.heaviest())
            };
            let is_reached = end
                .cut
                .until
                .is_some_and(|marker| self.wave.is_impatient || unread(marker) <= TRIFLING_WEIGHT);
            if !is_reached && !end.feedback && end.is_channel() {
                return false;
            }
            slot.cut.next_input += 1;
        }
        self.wave.is_overdue || guarded(|| Ok(process.is_cheap_to_save())).unwrap_or(true)
    }

    /// Adds to `woken` the readers in this shard that get a marker.
    fn cut(&mut self, index: usize, woken: &mut Vec<usize>) -> anyhow::Result<()> {
        let slot = &mut self.slots[index];
        slot.cut.is_pending = false;
        let state = match &mut slot.process {
            Some(process) => guarded(|| process.sync().and_then(|()| process.save()))?,
            None => vec![],
        };
        let declared = slot.cut.state_bytes;
        ensure!(
            state.len() as u64 <= declared,
            "its state takes {} bytes, but it declared {declared}",
            state.len()
        );
        let inputs: Vec<usize> = slot.ports.inputs.iter().map(|port| port.queue).collect();
        let outputs: Vec<usize> = slot.ports.outputs.iter().map(|port| port.queue).collect();
        let input = |&end: &usize| PortCut {
            position: self.queues[end].head(),
            grown_share: self.ends[end].share.grown_limit(),
        };
        let output = |&end: &usize| PortCut {
            position: self.queues[end].pushed(),
            grown_share: if self.ends[end].reader.is_none() { self.ends[end].share.grown_limit() } else { 0 },
        };
        let cut = Cut {
            ending: if let Wait::Over(ending) = slot.wait { Some(ending) } else { None },
            inputs: inputs.iter().map(input).collect(),
            outputs: outputs.iter().map(output).collect(),
            written: match outputs.first().map(|&end| &self.ends[end].far) {
                Some(Far::Store(sink)) => sink.written,
                _ => Default::default(),
            },
            state: Bytes::from(state),
        };
        let bytes = cut.state.len() + size_of::<PortCut>() * (inputs.len() + outputs.len());
        self.report_piece(index, None, Piece::Cut(cut), bytes as u64);

        for end in outputs {
            let marker = self.queues[end].pushed();
            match self.ends[end].far {
                Far::Nothing => woken.push(self.take_marker(end, marker)),
                Far::Reader(_) => {
                    self.send_on_wave(end, WaveMessage::Marker(marker));
                    (self.ends[end].cut.until, self.ends[end].cut.duty) = (Some(marker), Duty::Sending);
                    self.wave.unfinished += 1;
                    self.save_tokens(end);
                }
                _ => {}
            }
        }
        for end in inputs {
            if !self.ends[end].is_channel() {
                let offset =
                    self.queues[end].head().saturating_mul(self.ends[end].footprint.sizes.heaviest());
                self.wave.fed.push((self.slots[index].id, offset));
            } else if !self.ends[end].closed {
                self.slots[index].cut.saving.push(end);
                self.wave.unfinished += 1;
                self.begin_saving(end);
            }
        }
        self.finish_duty();
        Ok(())
    }
}
