//! Checking what a restored writer writes again for a reader that is ahead.
//!
//! The reader does not get those tokens again, which is right only if they are the ones that it had. So each end's
//! snapshot has a sum of tokens' checksums, and the two sums differ by those of the tokens between their positions.
//!
//! - A *running* sum counts every token, so that this holds for any two snapshots, as floors need.
//! - Other channels hash almost nothing. The writer's sum stands still, and the reader adds only what it reads past a
//!   checkpoint's marker.
//!
//! Only the difference matters, so ends that have nothing to compare just agree on a sum. A reader's sum includes the
//! tokens that its queue began with, since no writer starts from before those.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Result;
use kahn_process::engine::{Batch, Ending, Queue, checksum};

use super::sending::MESSAGE_WEIGHT;
use super::{Channels, Far};
use crate::index::QueueIndex;
use crate::message::{Attach, ChannelMessage};
use crate::outbox::Outbox;

/// The sum over the tokens below an index.
#[derive(Clone, Copy, Default)]
pub(super) struct Sum {
    pub below: u64,
    pub value: u64,
}

/// One queue's sums.
#[derive(Default)]
pub(super) struct Replay {
    pub is_running: bool,
    /// The reader's sum at the start.
    pub began: Sum,
    /// The sum over what has entered the queue. It is brought up to date only when it is needed.
    entered: Cell<Sum>,
    /// The writer's snapshot had no sum, so it takes the reader's once it has caught up.
    is_unknown: bool,
    /// The reader has no sum that its writer's could be compared with. This matters only once it is closed.
    pub is_unsummed: bool,
    /// The reader's snapshot had no sum, as when two lives took the snapshots of a channel with no running one. It has none until
    /// its writer sends [`ChannelMessage::Rebase`].
    pub lacks_readers_sum: bool,
    /// Where the writer was restored.
    from: u64,
    /// What the reader has had, until the writer has written all that.
    pub until: Option<Attach>,
    /// The reader has ended, and the queue is closed once that is reached.
    pub is_closing: bool,
}

/// The sum over a batch whose first token has this index.
pub(super) fn sum_batch(first: u64, batch: &Batch) -> u64 {
    (first..).zip(batch.tokens()).map(|(index, token)| checksum(index, token)).fold(0, u64::wrapping_add)
}

/// The tokens may lie beyond the queue's hole.
fn sum_queued(queue: &Queue, Range { mut start, end }: Range<u64>) -> u64 {
    let mut sum = 0u64;
    while start < end {
        let batch = queue.copy(start, end, 1, MESSAGE_WEIGHT);
        assert!(!batch.is_empty(), "tokens are summed before they leave memory");
        (sum, start) = (sum.wrapping_add(sum_batch(start, &batch)), start + batch.len());
    }
    sum
}

impl Replay {
    /// Adds the tokens that are about to leave a writer's queue. `known` is their sum, if that costs nothing.
    pub fn sum_leaving(&self, queue: &Queue, tokens: Range<u64>, known: impl FnOnce() -> u64) {
        let Sum { below, value } = self.entered.get();
        let more = if below == tokens.start { known() } else { sum_queued(queue, below..tokens.end) };
        self.entered.set(Sum { below: below.max(tokens.end), value: value.wrapping_add(more) });
    }
}

impl Channels {
    /// Sets out from what has been restored. `is_doubted` says whether a local channel's replay from a floor is checked.
    pub(super) fn begin_sums(&mut self, index: QueueIndex, is_doubted: bool) {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let is_local = matches!(end.far, Far::Nothing);
        let is_running = self.keeps && end.is_channel() && (is_doubted || !is_local);
        let replay = &mut end.replay;
        replay.is_unknown |= is_local && std::mem::take(&mut replay.lacks_readers_sum);
        (replay.is_running, replay.from) = (is_running, queue.pushed());
        replay.began.below = queue.head().max(queue.pushed());
        replay.entered.get_mut().below = queue.pushed();
        if end.writer.is_none() {
            replay.entered.set(replay.began);
        } else if is_local && (queue.pushed() + 1..u64::MAX).contains(&queue.head()) {
            let (received, checksum) = (queue.head(), Some(replay.began.value));
            replay.until =
                Some(Attach { received, checksum, is_unknown: false, has_ended: false, is_final: false });
        } else if is_local {
            (replay.began.value, replay.is_unknown) = (replay.entered.get().value, false);
        }
        if is_running && end.reader.is_some() {
            queue.sum_reads_from(replay.began.below);
        }
    }

    pub(super) fn end_running_sum(&mut self, index: QueueIndex) {
        if std::mem::take(&mut self.ends[index].replay.is_running) {
            self.queues[index].sum_reads_from(u64::MAX);
        }
    }

    /// Whether any two snapshots of a channel's ends can be compared. If not, only those of one checkpoint can.
    pub fn has_running_sum(&self, index: QueueIndex) -> bool {
        self.ends[index].replay.is_running
    }

    /// The reader's sum for a snapshot.
    pub fn reader_checksum(&self, index: QueueIndex) -> Option<u64> {
        let end = &self.ends[index];
        (!end.replay.lacks_readers_sum && (!end.closed || !end.replay.is_unsummed))
            .then(|| self.sum_read(index))
    }

    fn sum_read(&self, index: QueueIndex) -> u64 {
        let replay = &self.ends[index].replay;
        replay.began.value.wrapping_add(self.queues[index].read_checksum())
    }

    /// The writer's sum for a snapshot, which is stored negated.
    pub fn writer_checksum(&self, index: QueueIndex) -> Option<u64> {
        let end = &self.ends[index];
        if let Some(sink) = end.sink() {
            // Its output has no reader, so that port has room for the checksum of its input.
            return sink.input_sum.as_ref().map(|input| input.consumed(self.queues()).checksum);
        }
        let is_agreed = end.replay.is_running || !self.awaits_reader(index);
        (is_agreed && !end.replay.is_unknown).then(|| self.sum_entered(index).wrapping_neg())
    }

    /// The sum over all that entered a queue before it was closed. Call it before tokens leave for the disk.
    pub fn sum_entered(&self, index: QueueIndex) -> u64 {
        let (end, queue) = (&self.ends[index], &self.queues[index]);
        let replay = &end.replay;
        if end.reader.is_some() && replay.until.is_some() {
            return replay.entered.get().value.wrapping_add(queue.dropped_checksum());
        } else if replay.is_running && !end.closed {
            let mut sum = replay.entered.get();
            if sum.below < queue.head() {
                sum = Sum { below: queue.head(), value: self.sum_read(index) };
            }
            let value = sum.value.wrapping_add(sum_queued(queue, sum.below..queue.pushed()));
            replay.entered.set(Sum { below: queue.pushed(), value });
        }
        replay.entered.get().value
    }

    /// Sums what the reader reads from this index on, in place of any earlier sum that is not a running one.
    pub fn sum_reads_from(&mut self, index: QueueIndex, first: u64) {
        if !self.ends[index].replay.is_running {
            self.queues[index].sum_reads_from(first);
        }
    }

    pub fn restore_reader_checksum(&mut self, index: QueueIndex, sum: Option<u64>) {
        self.ends[index].replay.is_unsummed = sum.is_none() && self.queues[index].head() == u64::MAX;
        self.rebase(index, sum.unwrap_or(0));
        self.ends[index].replay.lacks_readers_sum = sum.is_none();
    }

    /// Whether a writer has a sum of its own, and need not take its reader's.
    pub(super) fn has_agreed_sum(&self, index: QueueIndex) -> bool {
        !self.ends[index].replay.is_unknown
    }

    /// The writer's sum before a kept token, if it has written none of those before that since it was restored.
    pub(super) fn sum_to_agree_on(&self, index: QueueIndex, first: u64) -> Result<Option<u64>> {
        let (replay, queue) = (&self.ends[index].replay, &self.queues[index]);
        if replay.from < first {
            return Ok(None);
        }
        let Sum { below, value } = replay.entered.get();
        let beyond = sum_queued(queue, queue.head()..below).wrapping_add(self.sum_kept(index, first)?);
        Ok(Some(value.wrapping_sub(beyond)))
    }

    /// Takes [`ChannelMessage::Rebase`].
    pub fn rebase(&mut self, index: QueueIndex, more: u64) {
        let replay = &mut self.ends[index].replay;
        (replay.began.value, replay.lacks_readers_sum) = (replay.began.value.wrapping_add(more), false);
        if self.ends[index].writer.is_none() {
            let entered = self.ends[index].replay.entered.get_mut();
            entered.value = entered.value.wrapping_add(more);
        }
    }

    pub fn restore_closed_at(&mut self, index: QueueIndex, tokens: u64) {
        self.ends[index].closed_at = tokens;
    }

    pub fn restore_writer_checksum(&mut self, index: QueueIndex, position: u64, sum: Option<u64>) {
        if self.ends[index].sink().is_some() {
            return self.restore_input_sum(index, sum);
        }
        let replay = &mut self.ends[index].replay;
        replay.entered.set(Sum { below: position, value: sum.unwrap_or(0).wrapping_neg() });
        replay.is_unknown = sum.is_none();
    }

    /// The tokens that a queue's writer has yet to write again for its reader, or 1 until it has learnt how many.
    pub fn reader_ahead_by(&self, index: QueueIndex) -> u64 {
        let (end, queue) = (&self.ends[index], &self.queues[index]);
        if end.closed || queue.ending().is_some() {
            0
        } else if self.awaits_reader(index) {
            1
        } else {
            end.replay.until.map_or(0, |until| until.received.saturating_sub(queue.pushed()).max(1))
        }
    }

    /// Whether a queue's writer has yet to write again tokens, or an ending, that its reader is known to have had.
    pub fn is_being_checked(&self, index: QueueIndex) -> bool {
        self.ends[index].replay.until.is_some() && self.reader_ahead_by(index) > 0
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

    /// Passes over what a writer has written again. Returns whether that is other than the reader had.
    #[inline]
    pub fn has_diverged(&mut self, index: QueueIndex, outbox: &mut Outbox) -> Result<bool> {
        self.ends[index].replay.until.map_or(Ok(false), |until| self.replay(index, until, outbox))
    }

    #[cold]
    fn replay(&mut self, index: QueueIndex, until: Attach, outbox: &mut Outbox) -> Result<bool> {
        if self.ends[index].closed {
            return Ok(false);
        }
        let is_local = self.ends[index].reader.is_some();
        if !is_local {
            self.pass_over(index, until.received);
        }
        let (replay, queue) = (&self.ends[index].replay, &self.queues[index]);
        let (pushed, ending, Sum { below, value }) = (queue.pushed(), queue.ending(), replay.entered.get());
        if pushed < until.received {
            return Ok(ending == Some(Ending::Ended) && until.checksum.is_some());
        }
        let Some(had) = until.checksum else {
            self.ends[index].replay.until = None;
            return Ok(false);
        };
        let is_checked = replay.from < until.received && !replay.is_unknown && !until.is_unknown;
        // Floors may have the writer's running sum, so it is the reader's that changes.
        let stands = !is_local && replay.is_running && !replay.is_unknown;
        let beyond = match (is_local, replay.is_running) {
            (true, _) => queue.dropped_checksum().wrapping_neg(),
            (false, true) => {
                sum_queued(queue, queue.head()..below).wrapping_add(self.sum_kept(index, until.received)?)
            }
            (false, false) => 0,
        };
        let difference = value.wrapping_sub(beyond).wrapping_sub(had);
        let replay = &mut self.ends[index].replay;
        let checksum = had.wrapping_add(if stands { difference } else { 0 });
        replay.until = (until.has_ended && ending.is_none()).then_some(Attach {
            checksum: Some(checksum),
            is_unknown: false,
            ..until
        });
        replay.is_unknown = false;
        replay.entered.set(match is_local {
            true => Sum { below: until.received, value: checksum },
            false => Sum { below, value: checksum.wrapping_add(beyond) },
        });
        if until.is_unknown || stands && !is_checked && difference != 0 {
            self.tell(index, ChannelMessage::Rebase(if stands { difference } else { 0 }), outbox);
        }
        Ok(is_checked && difference != 0 || until.has_ended && pushed > until.received)
    }
}
