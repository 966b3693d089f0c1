//! Processes that will never fire again, and the queues that nobody will read.

use kahn_network::ProcessId;
use kahn_process::engine::{Ending, guarded};
use kahn_protocol::directive::Notice;

use super::channel::Far;
use super::{ChannelMessage, Shard, Wait};

impl Shard {
    /// Ends processes, or leaves them stuck, and then any whose every reader is over.
    pub(super) fn finish(&mut self, mut pending: Vec<(usize, Ending)>) {
        // Those given go first, so that none of them is taken for useless and given the wrong ending.
        let mut useless = vec![];
        let mut over = vec![];
        while let Some((index, ending)) = pending.pop().or_else(|| useless.pop()) {
            let slot = &mut self.slots[index];
            match slot.wait {
                Wait::Over(_) => continue,
                Wait::Firing => {
                    slot.pace.stick_after_firing = true;
                    continue;
                }
                _ => (slot.wait, slot.since) = (Wait::Over(ending), self.now),
            }
            over.push(slot.id);
            if let Some(Err(error)) = slot.process.take().map(|mut process| guarded(move || process.sync())) {
                return self.fail(index, &error);
            }
            let mut inputs = self.slots[index].ports.inputs.iter();
            if ending == Ending::Ended && inputs.any(|port| !self.ends[port.queue].is_channel()) {
                self.notify(Notice::InputUsed(self.slots[index].id));
            }
            for port in 0..self.slots[index].ports.inputs.len() {
                useless.extend(self.close(self.slots[index].ports.inputs[port].queue));
            }
            for port in 0..self.slots[index].ports.outputs.len() {
                let end = self.slots[index].ports.outputs[port].queue;
                self.queues[end].end(ending);
                self.note_tokens(end);
            }
            self.try_cut(index);
        }
        if !over.is_empty() {
            self.notify(Notice::Over(over));
        }
    }

    /// Drops a queue's tokens, now and for ever. Returns its writer if that is left with no reader at all.
    pub(super) fn close(&mut self, index: usize) -> Option<(usize, Ending)> {
        if std::mem::replace(&mut self.ends[index].closed, true) {
            return None;
        }
        self.close_in_wave(index);
        self.queues[index].drop_below(u64::MAX);
        self.shrink(index, 0);
        if matches!(self.ends[index].far, Far::Writer(_)) {
            self.send_on_channel(index, ChannelMessage::Close);
        }
        let writer = self.ends[index].writer?;
        self.note_room(index);
        self.slots[writer].open_outputs -= 1;
        (self.slots[writer].open_outputs == 0).then_some((writer, Ending::Stuck))
    }

    pub(super) fn stick(&mut self, processes: &[ProcessId]) {
        let slots = processes.iter().filter_map(|&process| self.slot_of(process));
        self.finish(slots.map(|slot| (slot, Ending::Stuck)).collect());
    }
}
