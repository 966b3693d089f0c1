//! A run that only repeats: it gets back to where its job had stopped, so that the job can be mended there.
//!
//! A process fires only while it has something left to replay, or while one that does waits for it: for its tokens, or for
//! room in its queue. So old code gets hardly further than what is saved had needed of it.

use index_vec::IndexVec;
use kahn_process::engine::Queue;

use crate::Shard;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::ChannelMessage;
use crate::pausing::progress;
use crate::processes::Wait;

/// Each may overshoot by this part of what it has done in the run, so that a long replay goes at full speed.
const OVERSHOOT_PART: u64 = 64;

pub(crate) struct Repeating {
    /// Each process's [`progress`] at the start.
    began: IndexVec<ProcessIndex, u64>,
    queues: IndexVec<QueueIndex, Demand>,
}

struct Demand {
    /// The reader's position at the start.
    began: u64,
    /// The reader wants the tokens below this index.
    tokens: u64,
    /// The writer wants room.
    room: bool,
}

impl Shard {
    /// Makes the run one that only repeats, if it isn't yet: another shard's message may overtake the leader's order.
    pub(crate) fn repeating(&mut self) -> &mut Repeating {
        // Only processes that are needed get as far as a deadlock, and a sink with nothing to repeat asks about none.
        self.detection.detector.need_every_cycle(true);
        let (processes, queues) = (&self.processes, self.channels.queues());
        let demand = |queue: &Queue| Demand { began: queue.head(), tokens: 0, room: false };
        self.pausing.get_or_insert_default().repeating.get_or_insert_with(|| Repeating {
            began: processes.iter().map(|process| progress(process, queues)).collect(),
            queues: queues.iter().map(demand).collect(),
        })
    }

    #[inline]
    pub(crate) fn as_repeating(&self) -> Option<&Repeating> {
        self.pausing.as_ref()?.repeating.as_ref()
    }

    /// The longest burst that it may have.
    #[inline]
    pub(crate) fn firings_to_repeat(&self, index: ProcessIndex) -> u64 {
        self.as_repeating().map_or(u64::MAX, |repeating| {
            let progress = progress(&self.processes[index], self.channels.queues());
            1 + progress.saturating_sub(repeating.began[index]) / OVERSHOOT_PART
        })
    }

    fn is_needed(&self, repeating: &Repeating, index: ProcessIndex) -> bool {
        let process = &self.processes[index];
        let lacks_tokens = |queue: QueueIndex| {
            !self.channels[queue].closed
                && self.channels.queue(queue).pushed() < repeating.queues[queue].tokens
        };
        let lacks_room = |index: QueueIndex| repeating.queues[index].room && self.channels.is_full(index);
        !process.outputs().any(|queue| self.channels.awaits_reader(queue))
            && (process.outputs().any(lacks_tokens)
                || process.inputs().any(lacks_room)
                || self.left_to_stand(index) > 0)
    }

    /// Whether a process may fire. If not, it waits until it is needed.
    pub(crate) fn may_repeat(&mut self, index: ProcessIndex) -> bool {
        if self.as_repeating().is_none_or(|repeating| self.is_needed(repeating, index)) {
            return true;
        }
        self.forget_wants_of_room(index);
        self.block(index, Wait::Timer);
        // A trial read, as for a permit, makes room for the token that it lacks. No real one will now tell the writer.
        for port in 0..self.processes[index].ports.inputs.len() {
            let queue = self.processes[index].input(port);
            if self.channels[queue].writer.is_some() {
                self.note_room(queue);
            }
        }
        false
    }

    /// For a process that is not needed, so that the next one is news.
    fn forget_wants_of_room(&mut self, index: ProcessIndex) {
        for port in 0..self.processes[index].ports.inputs.len() {
            let queue = self.processes[index].input(port);
            self.repeating().queues[queue].room = false;
        }
    }

    /// Has an input's writer get as far as this index, if the run only repeats.
    pub(crate) fn want(&mut self, queue: QueueIndex, tokens: u64) {
        if self.as_repeating().is_none_or(|repeating| repeating.queues[queue].tokens >= tokens) {
            return;
        }
        self.repeating().queues[queue].tokens = tokens;
        match self.channels[queue].writer {
            Some(writer) => self.spur(writer),
            None => self.channels.tell(queue, ChannelMessage::Want(Some(tokens)), &mut self.outbox),
        }
    }

    pub(crate) fn take_want(&mut self, queue: QueueIndex, tokens: Option<u64>) {
        let demand = &mut self.repeating().queues[queue];
        match tokens {
            Some(tokens) => demand.tokens = tokens,
            None if demand.room => return,
            None => demand.room = true,
        }
        self.spur(self.channels[queue].owner());
    }

    /// If a process is needed, sets it going, or else whatever it waits for.
    #[inline]
    pub(crate) fn spur(&mut self, index: ProcessIndex) {
        let mut next = self.as_repeating().map(|_| index);
        while let Some(index) = next {
            next = self.pass_need_on(index);
        }
    }

    /// Returns the process of this shard that is needed for that, and was not before.
    #[cold]
    fn pass_need_on(&mut self, index: ProcessIndex) -> Option<ProcessIndex> {
        if !self.is_needed(self.as_repeating()?, index) {
            self.forget_wants_of_room(index);
            return None;
        }
        let (queue, peer, tokens) = match self.processes[index].wait {
            Wait::Read(queue) if self.channels[queue].is_channel() => {
                let wanted = self.channels.queue(queue).wanted();
                let demand = &mut self.repeating().queues[queue];
                (demand.tokens < wanted).then_some(())?;
                let tokens = wanted + wanted.saturating_sub(demand.began) / OVERSHOOT_PART;
                demand.tokens = tokens;
                (queue, self.channels[queue].writer, Some(tokens))
            }
            Wait::Write(queue) if self.channels[queue].is_channel() && !self.spills.is_busy(queue) => {
                let reader = self.channels[queue].reader;
                let was_wanted = std::mem::replace(&mut self.repeating().queues[queue].room, true);
                (reader.is_none() || !was_wanted).then_some((queue, reader, None))?
            }
            Wait::Timer => {
                self.wake_later(index);
                return None;
            }
            _ => return None,
        };
        if peer.is_none() {
            self.channels.tell(queue, ChannelMessage::Want(tokens), &mut self.outbox);
        }
        peer
    }
}
