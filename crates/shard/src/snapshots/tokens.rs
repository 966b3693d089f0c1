//! Saving the tokens that lie between a reader's snapshot and its writer's.
//!
//! The reader saves those that it has received, and the writer the rest. No token leaves its queue before
//! it is saved, so a checkpoint needs no memory but staging room.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Batch, Queue};
use kahn_protocol::checkpoint::{Piece, TokenSpan};

use super::{Context, Effect, Snapshots};
use crate::index::QueueIndex;
use crate::message::{CheckpointMessage, Report};
use crate::staging::Waiter;

/// How much a process may read past its snapshot while it lacks a marker. All of it must be restored at once.
const LOGGED_WEIGHT: u64 = 16 << 10;
/// A piece is at most this heavy, and a small part of the staging room: each thread may pass that by one.
const PIECE_WEIGHT: u64 = 1 << 20;
/// A lighter backlog is saved afresh, which costs less than to keep an older object for it.
const KEPT_WEIGHT: u64 = 16 << 10;

/// A queue's part in the checkpoint.
#[derive(Default)]
pub(super) struct QueueState {
    /// It saves no token from here on: the marker, or where the writer took over.
    pub until: Option<u64>,
    /// The writer gave an older snapshot.
    pub is_rewound: bool,
    /// Its ending came before its marker.
    pub had_ended: bool,
    pub pending: Pending,
    pub has_asked: bool,
    /// For a writer's end: it saves the tokens from here on itself, which makes this its reader's marker.
    pub handed_off: Option<u64>,
    /// For a writer's end: the present life of its reader lacks that marker.
    pub owes_marker: bool,
    /// An earlier life took the snapshot at one of its ends.
    pub is_inherited: bool,
    awaits_staging: bool,
    /// A checkpoint in which it saved tokens, and up to where the next may keep them.
    saved: (u64, u64),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Pending {
    #[default]
    None,
    /// The writer has taken its snapshot. What it sends becomes the reader's to save.
    Sending,
    Saving {
        next: u64,
        consumed_before: u64,
    },
}

impl QueueState {
    /// Forgets the checkpoint, but not what was saved in it.
    pub fn clear(&mut self) {
        *self = Self { saved: self.saved, ..Self::default() };
    }

    /// Whether some of the tokens that its reader would have to save are on the disk.
    pub fn is_spilled(&self, queue: &Queue) -> bool {
        queue.hole().start < self.until.unwrap_or(u64::MAX)
    }

    /// The first token in the queue that must be saved before it leaves.
    fn first_unsaved(&self, queue: &Queue) -> Option<u64> {
        let Pending::Saving { next, .. } = self.pending else { return None };
        (next < queue.pushed().min(self.until.unwrap_or(u64::MAX))).then_some(next)
    }
}

impl Snapshots {
    /// Whether it saves tokens that are on the disk.
    pub(super) fn saves_spilled(&self, cx: &Context) -> bool {
        !cx.spills.is_empty() && cx.spills.are_saved(cx.now, cx.capacity.budget(), self.is_frozen)
    }

    /// Whether a queue holds tokens that must be saved before they leave it. None beyond its hole can leave yet.
    #[inline]
    pub fn holds_tokens(&self, index: QueueIndex, queue: &Queue) -> bool {
        self.is_active()
            && self.queues[index].first_unsaved(queue).is_some_and(|first| first < queue.hole().start)
    }

    pub(super) fn holds_reader(&mut self, cx: &mut Context, index: QueueIndex) -> bool {
        let (state, queue) = (&self.queues[index], cx.channels.queue(index));
        let next_read = cx.channels[index].footprint.read_weight();
        let lacks_marker = matches!(state.pending, Pending::Saving { consumed_before, .. } if state.until.is_none()
            && queue.consumed_weight() - consumed_before + next_read > LOGGED_WEIGHT);
        if lacks_marker {
            self.hurry(cx, index);
        }
        lacks_marker || self.holds_tokens(index, queue)
    }

    /// Goes on saving, now that staging has room.
    pub fn resume_saving(&mut self, cx: &mut Context, index: QueueIndex) {
        self.queues[index].awaits_staging = false;
        self.save_tokens(cx, index);
        self.effects.push_back(Effect::ReleaseQueue(index));
    }

    /// See [`crate::Order::SaveAgain`].
    pub fn save_again(&mut self, cx: &Context, committed: u64, from: &BTreeMap<(ProcessId, ChannelId), u64>) {
        for (index, state) in
            self.queues.iter_mut_enumerated().filter(|(_, state)| state.saved.0 == committed)
        {
            let end = &cx.channels[index];
            if let Some(&first) = from.get(&(cx.processes[end.owner()].id, end.channel)) {
                state.saved.1 = first;
            }
        }
    }

    pub(super) fn begin_saving(&mut self, cx: &mut Context, index: QueueIndex) {
        let (state, end, queue) = (&mut self.queues[index], &cx.channels[index], cx.channels.queue(index));
        let mut next = queue.head();
        // What the last checkpoint saved of this backlog need not be written again.
        if Some(state.saved.0) == self.checkpoint.committed
            && state.saved.1 > next
            && queue.weight() + cx.spills.stored(index) >= KEPT_WEIGHT
        {
            let (number, process) = (self.checkpoint.number, cx.processes[end.owner()].id);
            cx.outbox.reports.push(Report::Keep {
                number,
                process,
                channel: end.channel,
                tokens: next..state.saved.1,
            });
            next = state.saved.1;
        }
        state.pending = Pending::Saving { next, consumed_before: queue.consumed_weight() };
        self.save_tokens(cx, index);
    }

    /// Saves the tokens that are this queue's to save, as far as they have come and there is room.
    pub fn save_tokens(&mut self, cx: &mut Context, index: QueueIndex) {
        if self.queues[index].pending == Pending::None {
            return;
        }
        let (end, queue) = (&cx.channels[index], cx.channels.queue(index));
        while let Some(first) = self.queues[index].first_unsaved(queue) {
            let state = &mut self.queues[index];
            if state.awaits_staging || !cx.staging.admit(Waiter::Tokens(index)) {
                state.awaits_staging = true;
                break;
            }
            let (start, batch) = if queue.hole().contains(&first) {
                let charge = |weight| cx.staging.charge(end.footprint.staged(weight));
                let Some(chunk) = cx.spills.copy(index, first, charge, &mut cx.outbox.disk) else { break };
                chunk
            } else {
                let most = PIECE_WEIGHT.min(cx.staging.budget().staging_limit() / 32);
                (first, queue.copy(first, state.until.unwrap_or(u64::MAX), 1, most))
            };
            self.save_chunk(cx, index, start, batch);
        }
        let state = &mut self.queues[index];
        let Some(until) = state.until else { return };
        let done_up_to = if let Pending::Saving { next, .. } = state.pending { next } else { queue.head() };
        if done_up_to >= until {
            if state.pending != Pending::Sending && !state.is_inherited {
                state.saved = (self.checkpoint.number, done_up_to);
            }
            state.pending = Pending::None;
            if let Some(reader) = end.reader {
                self.processes[reader].saving -= 1;
            }
            self.finish_one(cx);
        } else if end.writer.is_none()
            && queue.pushed() < until
            && !std::mem::replace(&mut state.has_asked, true)
        {
            // The rest may never get credit, so the writer must save it.
            self.tell(cx, index, CheckpointMessage::SaveRest);
        }
    }

    /// Saves what it needs of some of a queue's tokens, which begin at index `start`.
    pub fn save_chunk(&mut self, cx: &mut Context, index: QueueIndex, start: u64, batch: Batch) {
        let (state, end, queue) = (&mut self.queues[index], &cx.channels[index], cx.channels.queue(index));
        let Some(first) =
            state.first_unsaved(queue).filter(|first| (start..start + batch.len()).contains(first))
        else {
            return;
        };
        let batch = batch.into_part(first - start..state.until.unwrap_or(u64::MAX) - start);
        let (indexes, weight) = (first..first + batch.len(), queue.weigh_all(&batch));
        if let Pending::Saving { next, .. } = &mut state.pending {
            *next = indexes.end;
        }
        let span = TokenSpan { channel: end.channel, indexes, weight, shared: [].into() };
        let piece = Piece::Tokens { channel: end.channel, first, batch };
        self.report_piece(cx, end.owner(), Some(span), piece, (end.footprint.staged(weight), None));
    }

    /// Some of a queue's tokens are about to go to the disk.
    pub fn note_spilling(&mut self, cx: &mut Context, index: QueueIndex) {
        if !self.saves_spilled(cx) {
            self.close(cx, index);
        }
    }

    /// Tokens that are dropped between their reader's snapshot and their saving are lost to the checkpoint.
    pub fn close(&mut self, cx: &mut Context, index: QueueIndex) {
        match self.queues[index].pending {
            Pending::None if self.ends_ahead(cx, index) => self.spoil(cx),
            Pending::None => {}
            Pending::Sending => {
                self.queues[index].pending = Pending::None;
                self.finish_one(cx);
            }
            Pending::Saving { .. } => self.spoil(cx),
        }
    }

    /// Whether a guarded reader ends on what came after its marker. Its snapshot would have no checksum of that.
    fn ends_ahead(&self, cx: &Context, index: QueueIndex) -> bool {
        let (state, queue) = (&self.queues[index], cx.channels.queue(index));
        let is_ahead = |marker| {
            queue.head() > marker || queue.head() == marker && queue.ending().is_some() && !state.had_ended
        };
        let is_pending = |reader| cx.processes[reader].is_guarded && self.processes[reader].is_pending;
        self.is_active()
            && cx.channels[index].reader.is_some_and(is_pending)
            && state.until.is_some_and(is_ahead)
    }
}
