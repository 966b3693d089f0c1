//! Saving the tokens that lie between a reader's cut and its writer's.
//!
//! The reader saves those that it has received, and the writer the rest. No token leaves its queue before
//! it is saved, so a checkpoint needs no memory but staging room.

use kahn_process::engine::Queue;
use kahn_protocol::checkpoint::{Piece, TokenSpan};
use kahn_protocol::directive::Notice;

use crate::outside::StoreWaiter;
use crate::{Report, Shard, WaveMessage};

/// How much a process may read past its cut while it lacks a marker. All of it must be restored at once.
const LOGGED_WEIGHT: u64 = 16 << 10;
/// A piece is at most this heavy, and a small part of the staging room: each thread may pass that by one.
const PIECE_WEIGHT: u64 = 1 << 20;

/// An end's part in the wave.
#[derive(Default)]
pub(crate) struct EndCut {
    /// This end saves no token from here on: the marker, or where the writer took over.
    pub(super) until: Option<u64>,
    pub(super) duty: Duty,
    has_asked: bool,
    awaits_staging: bool,
    /// A wave in which this end saved tokens, and up to where.
    saved: (u64, u64),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Duty {
    #[default]
    None,
    /// The writer has cut. What it sends becomes the reader's to save.
    Sending,
    Saving {
        next: u64,
        consumed_at_cut: u64,
    },
}

impl EndCut {
    /// Forgets the wave, but not what was saved in it.
    pub(super) fn clear(&mut self) {
        *self = Self { saved: self.saved, ..Self::default() };
    }

    /// Whether the queue holds tokens that must be saved before they leave it.
    pub fn has_unsaved(&self, queue: &Queue) -> bool {
        matches!(self.duty, Duty::Saving { next, .. } if next < queue.pushed().min(self.until.unwrap_or(u64::MAX)))
    }
}

impl Shard {
    pub(super) fn holds_reader(&mut self, index: usize) -> bool {
        let lacks_marker = |shard: &Self| {
            let (end, queue) = (&shard.ends[index], &shard.queues[index]);
            matches!(end.cut.duty, Duty::Saving { consumed_at_cut, .. } if end.cut.until.is_none()
                && queue.consumed_weight() - consumed_at_cut + end.footprint.read_weight() > LOGGED_WEIGHT)
        };
        if lacks_marker(self) {
            self.hurry(index);
        }
        lacks_marker(self) || self.ends[index].cut.has_unsaved(&self.queues[index])
    }

    /// Lets tokens leave a queue again, now that they need not be saved first.
    pub(super) fn release_held(&mut self, end: usize) {
        match self.ends[end].reader {
            Some(reader) => self.unhold(reader),
            None => {
                self.send_tokens(end);
                self.note_room(end);
            }
        }
    }

    pub(crate) fn resume_saving(&mut self, end: usize) {
        self.ends[end].cut.awaits_staging = false;
        self.save_tokens(end);
        self.release_held(end);
    }

    pub(super) fn begin_saving(&mut self, index: usize) {
        let (process, wave) = (self.slots[self.ends[index].owner()].id, self.wave.number);
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let mut next = queue.head();
        // What the last checkpoint saved of this backlog need not be written again.
        if Some(end.cut.saved.0) == self.wave.committed && end.cut.saved.1 > next {
            self.outbox.reports.push(Report::Keep { wave, process, channel: end.channel, first: next });
            next = end.cut.saved.1;
        }
        end.cut.duty = Duty::Saving { next, consumed_at_cut: queue.consumed_weight() };
        self.save_tokens(index);
    }

    /// Saves the tokens that are this end's to save, as far as they have come and there is room.
    #[inline]
    pub(crate) fn save_tokens(&mut self, end: usize) {
        if self.ends[end].cut.duty != Duty::None {
            self.do_duty(end);
        }
    }

    fn do_duty(&mut self, index: usize) {
        while self.ends[index].cut.has_unsaved(&self.queues[index]) {
            let (end, queue) = (&mut self.ends[index], &self.queues[index]);
            let Duty::Saving { next, .. } = &mut end.cut.duty else { unreachable!() };
            if end.cut.awaits_staging {
                break;
            } else if !self.account.budget().may_stage() {
                end.cut.awaits_staging = true;
                self.awaiting_store.push_back(StoreWaiter::Tokens(index));
                break;
            }
            let most = PIECE_WEIGHT.min(self.account.budget().staging_limit() / 32);
            let (first, batch) = (*next, queue.copy(*next, end.cut.until.unwrap_or(u64::MAX), 1, most));
            *next += batch.len();
            let weight =
                batch.runs().map(|run| run.shape()).map(|(len, count)| queue.weigh(len) * count as u64).sum();
            let span = TokenSpan { channel: end.channel, indexes: first..*next, weight };
            let (bytes, piece) =
                (end.footprint.staged(weight), Piece::Tokens { channel: end.channel, first, batch });
            self.report_piece(self.ends[index].owner(), Some(span), piece, bytes);
        }
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let Some(until) = end.cut.until else { return };
        let done_up_to = if let Duty::Saving { next, .. } = end.cut.duty { next } else { queue.head() };
        if done_up_to >= until {
            if end.cut.duty != Duty::Sending {
                end.cut.saved = (self.wave.number, done_up_to);
            }
            end.cut.duty = Duty::None;
            if let Some(reader) = end.reader {
                let saving = &mut self.slots[reader].cut.saving;
                if let Some(position) = saving.iter().rposition(|&end| end == index) {
                    saving.swap_remove(position);
                }
            }
            self.finish_duty();
        } else if end.writer.is_none()
            && queue.pushed() < until
            && !std::mem::replace(&mut end.cut.has_asked, true)
        {
            // The rest may never get credit, so the writer must save it.
            self.send_on_wave(index, WaveMessage::SaveRest);
        }
    }

    /// A reader that goes away between its cut and the saving of its input takes needed tokens with it.
    pub(crate) fn close_in_wave(&mut self, end: usize) {
        match self.ends[end].cut.duty {
            Duty::None => {}
            Duty::Sending => {
                self.ends[end].cut.duty = Duty::None;
                self.finish_duty();
            }
            Duty::Saving { .. } => {
                self.notify(Notice::Spoiled(self.wave.number));
                self.abandon_wave(self.wave.number);
            }
        }
    }
}
