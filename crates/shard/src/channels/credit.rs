//! The reader's end of a channel between shards: it takes tokens, and gives credit for more.
//!
//! The design is explained in `journal/decisions/credit.md`.

use anyhow::Result;
use kahn_process::engine::{Batch, Ending, Queue};
use kahn_protocol::plan::Place;
use kahn_protocol::time::Time;

use super::sending::Outbound;
use super::{Channels, Far};
use crate::flush::Urgency;
use crate::index::QueueIndex;
use crate::message::{ChannelMessage, Credit, Packed};
use crate::outbox::Outbox;

pub(crate) struct Inbound {
    pub writer: Place,
    pub(super) window: u64,
    /// The window for which every life of the writer has memory.
    first_window: u64,
    pub(super) released: u64,
    /// If it was closed while attached: the tokens and the ending that it had then had.
    pub(super) had_at_close: Option<(u64, Option<Ending>)>,
    /// It is a copy's that has started, and it awaits no answer.
    pub(super) may_fetch: bool,
    received_weight: u64,
    /// The latest credit, which may still be held.
    issued: Option<Credit>,
    /// The latest that is known to have left.
    sent: Option<Credit>,
}

/// Tokens below this index are in the queue whatever they weigh: the first, and any that the reader's
/// next firing has asked for.
#[inline]
pub(super) fn always_admitted(queue: &Queue) -> u64 {
    queue.head().saturating_add(1).max(queue.wanted())
}

impl Inbound {
    pub(super) fn new(writer: Place, window: u64) -> Self {
        let (first_window, had_at_close) = (window, None);
        Self {
            writer,
            window,
            first_window,
            released: 0,
            had_at_close,
            may_fetch: false,
            received_weight: 0,
            issued: None,
            sent: None,
        }
    }

    /// The credit from which a life of the writer counts.
    pub(super) fn first_credit(&mut self, queue: &Queue, share: u64, takes_more: bool) -> Credit {
        (self.window, self.received_weight, self.issued) = (self.first_window, 0, None);
        let credit = if takes_more { self.credit(queue, share) } else { Credit::default() };
        (self.issued, self.sent) = (Some(credit), Some(credit));
        credit
    }

    /// A copy has asked for this weight.
    pub(super) fn expect(&mut self, weight: u64) {
        self.issued = Some(Credit { weight_limit: self.received_weight + weight, ..Credit::default() });
    }

    pub(super) fn note_closing(&mut self, queue: &Queue) {
        self.had_at_close = self.issued.map(|_| (queue.pushed(), queue.ending()));
    }

    /// The weight that the credit which it has issued may still bring.
    pub(super) fn expected_weight(&self) -> u64 {
        self.issued.map_or(0, |issued| issued.weight_limit.saturating_sub(self.received_weight))
    }

    /// The highest credit that has been issued or is owed.
    fn credit(&self, queue: &Queue, share: u64) -> Credit {
        let issued = self.issued.unwrap_or_default();
        let room = share.saturating_sub(queue.weight()).min(self.window);
        Credit {
            received: queue.pushed(),
            weight_limit: issued.weight_limit.max(self.received_weight + room),
            token_limit: issued.token_limit.max(always_admitted(queue).min(queue.pushed().saturating_add(1))),
            share,
            window: self.window,
            is_keeping_up: 2 * queue.weight() < share,
        }
    }

    /// Whether that credit lets the writer send its next token, of this weight.
    pub(super) fn admits(&self, queue: &Queue, share: u64, weight: u64) -> bool {
        let credit = self.credit(queue, share);
        queue.pushed() < credit.token_limit || self.received_weight + weight <= credit.weight_limit
    }

    /// Whether the writer needs to hear of a credit, and how soon.
    ///
    /// Half a window goes at once. Less is worth a write only if the writer may be waiting, and even then a
    /// reader with tokens in hand lets it add up: a credit for each token would get a write for each token.
    fn urgency(&self, credit: Credit, heaviest: u64) -> Option<Urgency> {
        let sent = self.sent?;
        let (gained, window) =
            (credit.weight_limit - sent.weight_limit, self.window.min(credit.share).max(1));
        let may_be_waiting = sent.weight_limit < self.received_weight + heaviest;
        if may_be_waiting && credit.token_limit > sent.token_limit.max(credit.received) {
            Some(Urgency::Now)
        } else if gained == 0 || credit.weight_limit <= self.received_weight {
            None
        } else if 2 * gained >= window {
            Some(Urgency::Now)
        } else if may_be_waiting {
            Some(Urgency::Soon)
        } else {
            (4 * gained >= window).then_some(Urgency::Never)
        }
    }
}

impl Channels {
    /// Notes that a queue which is written elsewhere may have more room.
    #[inline]
    pub fn owe_credit(&mut self, index: QueueIndex) {
        let end = &mut self.ends[index];
        if end.writer.is_none() && !std::mem::replace(&mut end.owes_credit, true) {
            self.owed_credit.push(index);
        }
    }

    pub fn issue_credit(&mut self, now: Time, outbox: &mut Outbox) {
        while let Some(index) = self.owed_credit.pop() {
            let is_copied = self.is_copied(index);
            let (end, queue) = (&mut self.ends[index], &self.queues[index]);
            end.owes_credit = false;
            if end.closed || queue.ending().is_some() {
                continue;
            }
            let inbound = match &mut end.far {
                Far::Writer(_) if is_copied => {
                    self.fetch(index, outbox);
                    continue;
                }
                Far::Writer(inbound) => inbound,
                &mut Far::Reader(Outbound { window, .. }) => {
                    self.tell(index, ChannelMessage::Window(window), outbox);
                    continue;
                }
                _ => {
                    self.ask_journal(index, outbox);
                    continue;
                }
            };
            if outbox.held.last_held(index).is_none() {
                inbound.sent = inbound.issued;
            }
            let credit = inbound.credit(queue, end.share);
            let Some(urgency) = inbound.urgency(credit, end.footprint.sizes.heaviest()) else { continue };
            inbound.issued = Some(credit);
            match outbox.held.last_held(index) {
                Some(ChannelMessage::Credit(held)) => *held = credit,
                _ => outbox.held.hold(index, inbound.writer, ChannelMessage::Credit(credit)),
            }
            outbox.held.schedule(now, index, urgency);
        }
    }

    pub fn take_window(&mut self, index: QueueIndex, window: u64) {
        let Far::Writer(inbound) = &mut self.ends[index].far else {
            panic!("a window goes to a reader's end")
        };
        inbound.window = window.max(inbound.window);
        self.owe_credit(index);
    }

    pub fn take_tokens(&mut self, index: QueueIndex, batch: Batch) {
        let Far::Writer(inbound) = &mut self.ends[index].far else { panic!("tokens go to a reader's end") };
        let queue = &mut self.queues[index];
        assert!(queue.ending().is_none(), "no token follows a channel's ending");
        let weight = queue.weight();
        queue.push_batch(batch);
        inbound.received_weight += queue.weight() - weight;
        self.owe_credit(index);
    }

    pub fn take_packed(&mut self, index: QueueIndex, packed: Packed) -> Result<()> {
        if !self.ends[index].closed {
            self.take_tokens(index, self.codecs.unpack(self.queues[index].pushed(), &packed)?);
        }
        Ok(())
    }
}
