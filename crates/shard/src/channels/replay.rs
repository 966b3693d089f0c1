//! Checking what a restored writer writes again for a reader that is ahead.
//!
//! Those tokens are dropped, which is right only if they are the ones that the reader had. So a reader sums the
//! checksums of what it reads past a marker, until its own snapshot, and a restored writer subtracts those of
//! what it drops. Each saves its part. The two parts of a checkpoint always add up to the sum over the tokens
//! from the writer's position to the reader's, and so to zero once the writer has caught up.

use kahn_process::engine::Ending;
use kahn_protocol::light::Home;

use super::{Channels, Far};
use crate::index::QueueIndex;

/// One queue's parts of the sum.
#[derive(Default)]
pub(super) struct Replay {
    /// The reader's part in the checkpoint that was restored.
    pub read_before: u64,
    /// The writer's part, but for what the queue has dropped since.
    written_before: u64,
    /// The checkpoint was taken without the writer's part, so this replay cannot be checked.
    is_unknown: bool,
    /// Where the writer was restored.
    from: u64,
    /// The reader's position, until the writer has reached it.
    until: Option<u64>,
    /// The reader has ended, and the queue is closed once that is reached.
    is_closing: bool,
}

impl Channels {
    /// The reader's part for a snapshot.
    pub fn reader_checksum(&self, home: Home, index: QueueIndex) -> u64 {
        self.ends[index].replay.read_before.wrapping_add(self.queues[index].read_checksum(home as usize))
    }

    /// The writer's part for a snapshot. It is not known before the reader has said where it is.
    pub fn writer_checksum(&self, index: QueueIndex) -> Option<u64> {
        let end = &self.ends[index];
        if let Some(sink) = end.sink() {
            // Its output has no reader, so that port has room for the checksum of its input.
            return sink.input_sum.as_ref().map(|input| input.consumed(self.queues()).checksum);
        }
        let is_open = !matches!(&end.far, Far::Reader(outbound) if outbound.credit.is_none());
        let sum = end.replay.written_before.wrapping_sub(self.queues[index].dropped_checksum());
        (is_open && !end.replay.is_unknown).then_some(sum)
    }

    /// Sums what the reader reads from this index on, in place of any earlier sum.
    pub fn sum_reads_from(&mut self, home: Home, index: QueueIndex, first: u64) {
        self.queues[index].sum_reads_from(home as usize, first);
    }

    pub fn restore_reader_checksum(&mut self, index: QueueIndex, sum: u64) {
        self.ends[index].replay.read_before = sum;
    }

    pub fn restore_closed_at(&mut self, index: QueueIndex, tokens: u64) {
        self.ends[index].closed_at = tokens;
    }

    pub fn restore_writer_checksum(&mut self, index: QueueIndex, position: u64, sum: Option<u64>) {
        if self.ends[index].sink().is_some() {
            return self.restore_input_sum(index, sum);
        }
        let replay = &mut self.ends[index].replay;
        (replay.from, replay.written_before, replay.is_unknown) = (position, sum.unwrap_or(0), sum.is_none());
    }

    /// Drops the tokens that the reader has had, now and when they are written.
    pub fn replay_until(&mut self, index: QueueIndex, position: u64) {
        let (replay, queue) = (&mut self.ends[index].replay, &mut self.queues[index]);
        if position > queue.head() {
            replay.written_before = replay.written_before.wrapping_sub(queue.checksum(replay.from..position));
            queue.drop_below(position);
        }
        replay.until = Some(position);
    }

    /// The tokens that a queue's writer has yet to write again for its reader, or 1 until it has learnt how many.
    pub fn reader_ahead_by(&self, index: QueueIndex) -> u64 {
        let (end, queue) = (&self.ends[index], &self.queues[index]);
        if end.closed || queue.ending().is_some() {
            0
        } else if self.awaits_reader(index) {
            1
        } else {
            queue.head().saturating_sub(queue.pushed())
        }
    }

    /// Whether a queue's writer has yet to learn where its reader, in another shard, stands.
    pub fn awaits_reader(&self, index: QueueIndex) -> bool {
        let end = &self.ends[index];
        !end.closed && matches!(&end.far, Far::Reader(outbound) if outbound.credit.is_none())
    }

    /// Whether a queue's writer has yet to write again tokens that its reader is known to have had.
    pub fn is_being_checked(&self, index: QueueIndex) -> bool {
        self.ends[index].replay.until.is_some_and(|until| until < u64::MAX) && self.reader_ahead_by(index) > 0
    }

    /// Leaves a queue whose reader has ended open, while its replay is being checked. Returns whether it is.
    pub fn close_after_replay(&mut self, index: QueueIndex) -> bool {
        self.ends[index].replay.is_closing = self.is_being_checked(index);
        self.ends[index].replay.is_closing
    }

    /// Whether such a queue's time has just come.
    #[inline]
    pub fn is_due_to_close(&mut self, index: QueueIndex) -> bool {
        self.ends[index].replay.is_closing && !self.close_after_replay(index)
    }

    /// Whether the writer has been found to write other tokens than the reader had.
    #[inline]
    pub fn has_diverged(&mut self, index: QueueIndex) -> bool {
        self.ends[index].replay.until.is_some_and(|until| self.finish_replay(index, until))
    }

    #[cold]
    fn finish_replay(&mut self, index: QueueIndex, until: u64) -> bool {
        let (sum, queue) = (self.writer_checksum(index), &self.queues[index]);
        let end = &mut self.ends[index];
        if end.closed || until == u64::MAX {
            return false;
        } else if queue.pushed() < until {
            return queue.ending() == Some(Ending::Ended);
        }
        let Replay { read_before, from, .. } = end.replay;
        let written_before = queue.dropped_checksum().wrapping_sub(read_before);
        end.replay = Replay { written_before, is_unknown: false, until: None, ..end.replay };
        from < until && sum.is_some_and(|sum| sum.wrapping_add(read_before) != 0)
    }
}
