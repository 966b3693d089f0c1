//! The queues at the edge of a network: from a sink to the store, and from the journal to a live source.

use kahn_network::ProcessId;
use kahn_process::engine::{Batch, Ending};
use kahn_protocol::ledger::SinkPosition;

use super::consumed::InputSum;
use super::{Channels, End, Far};
use crate::index::QueueIndex;
use crate::message::{JournalRead, Output, Report};
use crate::outbox::Outbox;
use crate::staging::{Staging, Waiter};

/// A sink's output.
pub(crate) struct SinkEnd {
    /// How much has left the queue.
    pub written: SinkPosition,
    /// How much was saved before this run. A replay writes it again, which is checked and dropped.
    saved: SinkPosition,
    pub saved_ending: Option<Ending>,
    ending_reported: bool,
    is_waiting: bool,
    /// Set for a sink that may write outside the store.
    pub(super) input_sum: Option<Box<InputSum>>,
}

impl SinkEnd {
    pub fn new(saved: SinkPosition, saved_ending: Option<Ending>) -> Self {
        let ending_reported = saved_ending.is_some();
        Self {
            written: SinkPosition::default(),
            saved,
            saved_ending,
            ending_reported,
            is_waiting: false,
            input_sum: None,
        }
    }

    /// The saved bytes that this run has yet to write again.
    pub fn unreplayed(&self) -> u64 {
        if self.ending_reported { 0 } else { self.saved.bytes.saturating_sub(self.written.bytes) }
    }

    /// Moves past a batch. Returns where its new bytes start, or `None` if it differs from what is saved.
    fn advance(&mut self, batch: &Batch) -> Option<SinkPosition> {
        let mut from = self.written;
        for run in batch.runs() {
            let replayed = self.saved.bytes.saturating_sub(self.written.bytes).min(run.bytes().len() as u64);
            let (old, new) = run.bytes().split_at(replayed as usize);
            if !old.is_empty() {
                self.written.advance(old);
                from = self.written;
                if from.bytes == self.saved.bytes && from != self.saved {
                    return None;
                }
            }
            self.written.advance(new);
        }
        Some(from)
    }
}

/// A live source's input.
pub(crate) struct JournalEnd {
    source: String,
    pub(super) process: ProcessId,
    /// The tokens that it is asking for.
    asked: Option<u64>,
    /// A read has found too few, so this run has had all that any earlier one could.
    pub has_caught_up: bool,
}

impl JournalEnd {
    pub fn new(source: String) -> Self {
        Self { source, process: 0, asked: None, has_caught_up: false }
    }
}

/// A sink's replay differs from what it saved in an earlier run.
pub(crate) struct Diverged;

impl End {
    /// Where a live source's token with this index lies in the journal.
    pub fn offset_of(&self, index: u64) -> u64 {
        index.saturating_mul(self.footprint.sizes.heaviest())
    }

    pub fn sink(&self) -> Option<&SinkEnd> {
        if let Far::Store(sink) = &self.far { Some(sink) } else { None }
    }
}

impl Channels {
    /// Puts a sink's output where its snapshot had it.
    pub fn resume_output(&mut self, index: QueueIndex, written: SinkPosition) {
        if let Far::Store(sink) = &mut self.ends[index].far {
            sink.written = written;
        }
    }

    /// More of a sink is saved than its plan had. The worker compares that with what has already left the queue.
    pub fn raise_saved(&mut self, index: QueueIndex, saved: SinkPosition) {
        if let Far::Store(sink) = &mut self.ends[index].far {
            sink.saved = saved;
        }
    }

    /// Notes that staging has room for an output that waited.
    pub fn admit_output(&mut self, index: QueueIndex) {
        if let Far::Store(sink) = &mut self.ends[index].far {
            sink.is_waiting = false;
        }
    }

    /// Hands a sink's bytes to the worker, if there is room for them.
    pub fn stage_output(
        &mut self,
        index: QueueIndex,
        process: ProcessId,
        staging: &mut Staging,
        outbox: &mut Outbox,
    ) -> Result<(), Diverged> {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let Far::Store(sink) = &mut end.far else { panic!("only a sink has output") };
        if sink.ending_reported || sink.is_waiting {
            return Ok(());
        }
        if !queue.is_empty() && !staging.admit(Waiter::Output(index)) {
            sink.is_waiting = true;
            return Ok(());
        }
        let (batch, ending) = (queue.copy(queue.head(), u64::MAX, 0, u64::MAX), queue.ending());
        let weight = queue.weight();
        queue.drop_below(queue.pushed());
        let from = sink.advance(&batch).ok_or(Diverged)?;
        if ending.is_some() && sink.written.bytes < sink.saved.bytes {
            return Err(Diverged);
        }
        sink.ending_reported = ending.is_some();
        if from.bytes < sink.written.bytes || ending.is_some() {
            let staged = staging.charge(end.footprint.staged(weight));
            let output = Output { sink: process, from, to: sink.written, batch, ending, staged };
            outbox.reports.push(Report::Output(output));
        }
        Ok(())
    }

    pub(super) fn ask_journal(&mut self, index: QueueIndex, outbox: &mut Outbox) {
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let Far::Journal(journal) = &mut end.far else { panic!("only a live source reads the journal") };
        if 2 * queue.weight() <= end.share && journal.asked.is_none() {
            let token_bytes = end.footprint.sizes.heaviest();
            // Short tokens are copied into the queue, and both copies must fit in its share.
            let room = (end.share - queue.weight()) / if end.footprint.sizes.packs() { 2 } else { 1 };
            outbox.reports.push(Report::ReadJournal(JournalRead {
                end: index.raw(),
                process: journal.process,
                source: journal.source.clone(),
                offset: queue.pushed() * token_bytes,
                token_bytes,
                tokens: *journal.asked.insert((room / token_bytes).max(1)),
                may_wait: journal.has_caught_up,
            }));
        }
    }

    pub fn take_fed(&mut self, index: QueueIndex, batch: &Batch, is_last: bool) {
        let Far::Journal(journal) = &mut self.ends[index].far else { panic!("only a live source is fed") };
        journal.has_caught_up |= Some(batch.len()) < journal.asked.take();
        self.queues[index].append(batch.runs());
        if is_last {
            self.queues[index].end(Ending::Ended);
        }
        self.owe_credit(index);
    }
}
