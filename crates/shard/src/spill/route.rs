//! What the shard does when tokens go to the disk or come back.

use kahn_protocol::directive::Notice;
use kahn_protocol::finding::Finding;

use super::{DiskReply, DiskRequest, Spill};
use crate::alarms::Alarm;
use crate::index::QueueIndex;
use crate::processes::Wait;
use crate::{Phase, Shard};

impl Shard {
    /// Moves every spilling queue's tokens on. It is done between turns, so that firings pay nothing for it.
    #[inline]
    pub(crate) fn attend_spills(&mut self) {
        if self.spills.calls != self.capacity.account().calls() {
            self.answer_calls();
        }
        if !self.spills.is_empty() && matches!(self.phase, Phase::Running { .. }) {
            let indexes = Vec::from_iter(self.spills.queues.keys().copied());
            indexes.into_iter().for_each(|index| self.attend_spill(index));
        }
    }

    #[cold]
    fn answer_calls(&mut self) {
        let (sheds, repayments) = std::mem::replace(&mut self.spills.calls, self.capacity.account().calls());
        if repayments != self.spills.calls.1 {
            self.spills.queues.values_mut().for_each(Spill::repay);
        }
        if sheds != self.spills.calls.0 {
            self.shed();
        }
    }

    fn shed(&mut self) {
        for index in self
            .channels
            .indexes()
            .filter(|_| matches!(self.phase, Phase::Running { .. }))
            .collect::<Vec<_>>()
        {
            if self.spills.shed(self.now, &mut self.channels, &mut self.capacity, index) {
                self.outbox.notify(Notice::Finding(Finding::Shed(self.channels[index].channel)));
            }
        }
    }

    fn attend_spill(&mut self, index: QueueIndex) {
        let (share, reader) = (self.channels[index].share, self.channels[index].owner());
        if self.spills.queues[&index].would_send(self.channels.queue(index), share) {
            self.with_snapshots(|snapshots, cx| snapshots.note_spilling(cx, index));
            self.channels.sum_entered(index);
            if self.processes[reader].is_sink {
                self.channels.unsum_input(self.processes[reader].output(0));
            }
        }
        let (spill, queue) =
            (self.spills.queues.get_mut(&index).expect("it spills"), self.channels.queue_mut(index));
        let has_returned = spill.fetch(queue, &mut self.outbox.disk);
        if has_returned && self.processes[reader].wait == Wait::Read(index) {
            self.wake(reader);
            // The shard may already have said that it is idle.
            self.alarms.set(self.now, Alarm::Turn);
        }
        let (spill, queue) =
            (self.spills.queues.get_mut(&index).expect("it spills"), self.channels.queue_mut(index));
        if has_returned && spill.would_send(queue, share) {
            return self.attend_spill(index);
        }
        spill.send(index.raw(), queue, share, &mut self.outbox.disk);
    }

    pub(crate) fn take_disk_reply(&mut self, reply: DiskReply) {
        let id = match reply {
            DiskReply::Lost(why) => return self.halt(Notice::DiskLost(why)),
            DiskReply::Written(id)
            | DiskReply::Refused(id, _)
            | DiskReply::Read(id, _)
            | DiskReply::Copied(id, _) => id,
        };
        if let Phase::Restoring(restore) = &mut self.phase {
            if !restore.spilled.take_reply(&reply) {
                self.halt(Notice::DiskLost("it refuses the tokens of the checkpoint".into()));
            }
            return;
        }
        let index = QueueIndex::from_raw(id.queue);
        match (reply, self.spills.queues.get_mut(&index)) {
            (DiskReply::Written(_), Some(spill)) => {
                spill.note_written(self.channels.queue_mut(index), id);
                self.spills.written_at = self.now;
            }
            (DiskReply::Copied(_, batch), Some(spill)) => {
                spill.note_copied(id);
                self.with_snapshots(|snapshots, cx| snapshots.save_chunk(cx, index, id.first, batch));
            }
            (DiskReply::Refused(_, batch), Some(spill)) => spill.note_refused(id, batch),
            (DiskReply::Read(_, batch), Some(spill)) => spill.note_read(id, batch),
            (DiskReply::Written(_) | DiskReply::Copied(..), None) => {
                return self.outbox.disk.push(DiskRequest::Free(id));
            }
            _ => return,
        }
        if matches!(self.phase, Phase::Running { .. }) {
            self.attend_spill(index);
            self.save_tokens(index);
            self.capacity.follow_down(&mut self.channels, index);
            self.note_room(index);
            // A probe may have stopped at this wait because the disk was busy.
            if let Some(writer) = self.channels[index].writer
                && self.processes[writer].wait == Wait::Write(index)
            {
                self.processes.renew_wait(writer, self.now);
                self.watch(writer);
            }
        }
    }

    /// A queue's reader has gone.
    pub(crate) fn end_spill(&mut self, index: QueueIndex) {
        if let Some(spill) = self.spills.queues.remove(&index) {
            self.outbox.disk.extend(spill.into_stored().map(DiskRequest::Free));
            self.capacity.unpin(index);
        }
    }

    pub(crate) fn review_spills(&mut self) {
        self.spills.review(self.now, &mut self.channels, &mut self.capacity);
        if self.spills.all_stored() > 0 && self.capacity.budget().disk.is_recalled() {
            if !matches!(self.phase, Phase::Failed) {
                self.halt(Notice::DiskLost("live input needs the room".into()));
            }
            // Only the leader ends the run, and it may be out of reach for longer than samples can wait.
            let indexes = Vec::from_iter(self.spills.queues.keys().copied());
            indexes.into_iter().for_each(|index| self.end_spill(index));
        }
    }
}
