//! Credit: how the reader of a channel between shards tells the writer what it may send.

use kahn_process::engine::Queue;
use kahn_protocol::plan::Place;

use crate::message::Credit;

/// The reader's end of a channel between shards.
pub(crate) struct Inbound {
    pub writer: Place,
    window: u64,
    pub(super) received_weight: u64,
    issued: Option<Credit>,
}

/// The writer's end of a channel between shards.
pub(crate) struct Outbound {
    pub reader: Place,
    /// `None` until the first has come, which says where the reader is.
    pub(super) credit: Option<Credit>,
    pub(super) sent_weight: u64,
    pub(super) ending_sent: bool,
}

impl Outbound {
    pub(super) fn new(reader: Place) -> Self {
        Self { reader, credit: None, sent_weight: 0, ending_sent: false }
    }
}

/// Tokens below this index are in the queue whatever they weigh: the first, and any that the reader's
/// next firing has asked for.
#[inline]
pub(super) fn always_admitted(queue: &Queue) -> u64 {
    queue.head().saturating_add(1).max(queue.wanted())
}

impl Inbound {
    pub(super) fn new(writer: Place, window: u64) -> Self {
        Self { writer, window, received_weight: 0, issued: None }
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
        }
    }

    /// Whether that credit lets the writer send its next token, of this weight.
    pub(super) fn admits(&self, queue: &Queue, share: u64, weight: u64) -> bool {
        let credit = self.credit(queue, share);
        queue.pushed() < credit.token_limit || self.received_weight + weight <= credit.weight_limit
    }

    /// The credit to send now. It goes out in lumps, unless the writer may be waiting for it.
    pub(super) fn issue(&mut self, queue: &Queue, share: u64, heaviest: u64) -> Option<Credit> {
        let credit = self.credit(queue, share);
        let is_worth_sending = self.issued.is_none_or(|issued| {
            let gained = credit.weight_limit - issued.weight_limit;
            if issued.weight_limit < self.received_weight + heaviest {
                (gained > 0 && credit.weight_limit > self.received_weight)
                    || credit.token_limit > issued.token_limit.max(credit.received)
            } else {
                2 * gained >= self.window.min(share).max(1)
            }
        });
        is_worth_sending.then(|| *self.issued.insert(credit))
    }
}
