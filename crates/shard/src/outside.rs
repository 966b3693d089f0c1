//! The queues at the edge of a network: from a sink to the store, and from the journal to a live source.

use kahn_process::engine::{Batch, Ending};
use kahn_protocol::directive::Notice;
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::time::{SECOND, Time};

use super::channel::Far;
use super::{Hunger, Output, Report, Shard};

const SLOW_REPLAY: Time = 4 * SECOND;

/// What a batch costs while it is staged, besides its tokens.
pub(super) const STAGED_BATCH_BYTES: u64 = 256;

/// A sink's output.
pub(super) struct SinkEnd {
    /// How much has left the queue.
    pub written: SinkPosition,
    /// How much was saved before this run. A replay writes it again, which is checked and dropped.
    saved: SinkPosition,
    pub saved_ending: Option<Ending>,
    ending_reported: bool,
    is_waiting: bool,
}

impl SinkEnd {
    pub fn new(saved: SinkPosition, saved_ending: Option<Ending>) -> Self {
        let ending_reported = saved_ending.is_some();
        Self { written: SinkPosition::default(), saved, saved_ending, ending_reported, is_waiting: false }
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
pub(super) struct JournalEnd {
    source: String,
    is_asking: bool,
}

impl JournalEnd {
    pub fn new(source: String) -> Self {
        Self { source, is_asking: false }
    }
}

/// Something that found no room to stage bytes for the store.
#[derive(Clone, Copy)]
pub(super) enum StoreWaiter {
    Output(usize),
    Tokens(usize),
    Cut(usize),
}

impl Shard {
    /// Hands a sink's bytes to the worker, if there is room for them.
    pub(super) fn stage_output(&mut self, index: usize) {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let (Far::Store(sink), Some(slot)) = (&mut end.far, end.writer) else { return };
        if sink.ending_reported || sink.is_waiting {
            return;
        }
        if !queue.is_empty() && !self.account.budget().may_stage() {
            sink.is_waiting = true;
            return self.awaiting_store.push_back(StoreWaiter::Output(index));
        }
        let (batch, ending) = (queue.copy(queue.head(), u64::MAX, 0, u64::MAX), queue.ending());
        let weight = queue.weight();
        queue.drop_below(queue.pushed());
        let from = sink.advance(&batch);
        let Some(from) = from.filter(|_| ending.is_none() || sink.written.bytes >= sink.saved.bytes) else {
            return self.halt(Notice::Diverged(self.slots[slot].id));
        };
        sink.ending_reported = ending.is_some();
        if from.bytes < sink.written.bytes || ending.is_some() {
            let staged = self.account.budget().stage(end.footprint.staged(weight) + STAGED_BATCH_BYTES);
            let output = Output { sink: self.slots[slot].id, from, to: sink.written, batch, ending, staged };
            self.outbox.reports.push(Report::Output(output));
        }
    }

    /// A sink that is replaying isn't waiting, yet it saves nothing, and that must not go unexplained.
    pub(super) fn report_slow_replay(&mut self) {
        if self.started.is_none_or(|(_, at)| self.now < at + SLOW_REPLAY) {
            return;
        }
        let replaying = self.ends.iter().find_map(|end| match &end.far {
            Far::Store(sink) if sink.unreplayed() > 0 => {
                Some(Notice::Replaying(self.slots[end.writer?].id, sink.unreplayed()))
            }
            _ => None,
        });
        replaying.into_iter().for_each(|notice| self.notify(notice));
    }

    /// Serves those who waited for staging room, longest first.
    pub(super) fn resume_staging(&mut self) {
        while !self.awaiting_store.is_empty() && self.account.budget().may_stage() {
            match self.awaiting_store.pop_front().expect("one is waiting") {
                StoreWaiter::Output(end) => {
                    if let Far::Store(sink) = &mut self.ends[end].far {
                        sink.is_waiting = false;
                    }
                    self.stage_output(end);
                    self.note_room(end);
                    self.ends[end].writer.into_iter().for_each(|sink| self.resume_cut(sink));
                }
                StoreWaiter::Tokens(end) => self.resume_saving(end),
                StoreWaiter::Cut(slot) => self.resume_cut(slot),
            }
        }
    }

    pub(super) fn ask_journal(&mut self, index: usize) {
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let Far::Journal(journal) = &mut end.far else { return };
        if 2 * queue.weight() <= end.share.limit && !std::mem::replace(&mut journal.is_asking, true) {
            let token_bytes = end.footprint.sizes.heaviest();
            self.outbox.reports.push(Report::Hungry(Hunger {
                end: index as u32,
                process: self.slots[end.reader.expect("a source reads its journal")].id,
                source: journal.source.clone(),
                offset: queue.pushed() * token_bytes,
                token_bytes,
                tokens: ((end.share.limit - queue.weight()) / token_bytes).max(1),
            }));
        }
    }

    pub(super) fn take_fed(&mut self, index: usize, batch: &Batch, is_last: bool) {
        if let Far::Journal(journal) = &mut self.ends[index].far {
            journal.is_asking = false;
        }
        self.queues[index].append(batch.runs());
        if is_last {
            self.queues[index].end(Ending::Ended);
        }
        self.note_tokens(index);
        self.owe_credit(index);
    }
}
