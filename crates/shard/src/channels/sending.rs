//! The writer's end of a channel between shards: it sends what the reader has given credit for.

use anyhow::Result;
use kahn_protocol::plan::Place;
use kahn_protocol::time::Time;

use super::packing::CodecId;
use super::{Channels, Far};
use crate::flush::Urgency;
use crate::index::QueueIndex;
use crate::message::{ChannelMessage, Credit, Packed};
use crate::outbox::Outbox;

/// About the most weight in one message, so that no message holds up a connection or a thread for long.
const MESSAGE_WEIGHT: u64 = 256 << 10;
/// Credit comes back for each half of a window, so with this many writes in one, it is rare beside them.
const WRITES_IN_A_WINDOW: u64 = 8;

pub(crate) struct Outbound {
    pub reader: Place,
    /// `None` until the first has come, which says where the reader is.
    pub(super) credit: Option<Credit>,
    pub(super) window: u64,
    pub(super) codec: Option<CodecId>,
    sent_weight: u64,
    ending_sent: bool,
    /// Its window has held it up, or is too small for large writes and rare credit, although the reader was keeping up.
    is_short_of_window: bool,
}

impl Outbound {
    pub(super) fn new(reader: Place) -> Self {
        let (ending_sent, is_short_of_window) = (false, false);
        Self { reader, credit: None, window: 0, codec: None, sent_weight: 0, ending_sent, is_short_of_window }
    }
}

impl Channels {
    fn outbound(&mut self, index: QueueIndex) -> &mut Outbound {
        let Far::Reader(outbound) = &mut self.ends[index].far else { panic!("it is not a writer's end") };
        outbound
    }

    /// Packs only the tokens that go to these workers.
    pub fn pack_only_for(&mut self, is_elsewhere: impl Fn(u32) -> bool) {
        for end in &mut self.ends {
            if let Far::Reader(outbound) = &mut end.far {
                outbound.codec.take_if(|_| !is_elsewhere(outbound.reader.slot.worker));
            }
        }
    }

    pub fn take_credit(&mut self, index: QueueIndex, credit: Credit) {
        let outbound = self.outbound(index);
        outbound.window = credit.window.max(outbound.window);
        match outbound.credit.replace(credit) {
            Some(before) => assert!(credit.weight_limit >= before.weight_limit, "credit is never taken back"),
            None => self.replay_until(index, credit.received),
        }
    }

    /// Lets more weight be in flight. The writer's worker must have the memory for it. The reader is told when
    /// credit is next issued.
    pub fn raise_window(&mut self, index: QueueIndex, window: u64) {
        let before = std::mem::replace(&mut self.outbound(index).window, window);
        assert!(window > before, "a window only rises");
        self.owed_credit.push(index);
    }

    /// Whether a writer's end has been held up by its window, or would do with fewer writes in a wider one, since the last call.
    pub fn take_short_of_window(&mut self, index: QueueIndex) -> bool {
        std::mem::take(&mut self.outbound(index).is_short_of_window)
    }

    /// Sends what the reader has given credit for, and then the ending. Returns whether any token left.
    pub fn send_tokens(&mut self, now: Time, index: QueueIndex, outbox: &mut Outbox) -> Result<bool> {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let Far::Reader(outbound) = &mut end.far else { panic!("it is not a writer's end") };
        let Some(credit) = outbound.credit else { return Ok(false) };
        let (held, sizes, mut held_weight) = (&mut outbox.held, end.footprint.sizes, 0);
        let room = |outbound: &Outbound| credit.weight_limit.saturating_sub(outbound.sent_weight);
        while queue
            .first_weight()
            .is_some_and(|next| next <= room(outbound) || queue.head() < credit.token_limit)
        {
            let (first, before) = (queue.head(), queue.weight());
            let (held_before, most) = (held.weight(index), room(outbound).min(MESSAGE_WEIGHT));
            let last = held.last_held(index).filter(|_| held_before < MESSAGE_WEIGHT);
            let count = if let Some(ChannelMessage::Tokens(last)) = last {
                queue.copy_to(last, first..u64::MAX, 1, most)
            } else {
                let batch = queue.copy(first, u64::MAX, 1, most);
                let count = batch.len();
                match (last, outbound.codec) {
                    (_, None) => held.hold(index, outbound.reader, ChannelMessage::Tokens(batch)),
                    (Some(ChannelMessage::Packed(last)), Some(codec)) => {
                        self.codecs.pack(codec, first, &batch, last)?
                    }
                    (_, Some(codec)) => {
                        let mut packed = Box::<Packed>::default();
                        self.codecs.pack(codec, first, &batch, &mut packed)?;
                        held.hold(index, outbound.reader, ChannelMessage::Packed(packed));
                    }
                }
                count
            };
            queue.drop_below(first + count);
            let weight = before - queue.weight();
            outbound.sent_weight += weight;
            if outbound.reader.slot.worker != self.slot.worker {
                self.token_bytes += weight;
            }
            held.add_weight(index, weight);
            held_weight = held.weight(index);
        }
        let (room, has_sent) = (room(outbound), held_weight > 0);
        let is_out_of_credit = room < sizes.heaviest();
        // The reader cannot give credit for what it has not seen.
        let window = credit.window.min(credit.share);
        let is_urgent = is_out_of_credit || 2 * held_weight >= window;
        let needs_much_credit = WRITES_IN_A_WINDOW * held_weight.min(MESSAGE_WEIGHT) > window;
        outbound.is_short_of_window |= (is_urgent || needs_much_credit) && credit.is_keeping_up;
        if has_sent {
            held.schedule(now, index, if is_urgent { Urgency::Now } else { Urgency::Soon });
        }
        // A burst may run on for as long as there is credit for what it writes.
        let unusable = if sizes.uniform { room % sizes.heaviest() } else { sizes.heaviest() - 1 };
        queue.pause_above = end.share + room.saturating_sub(unusable);
        if let Some(ending) = queue.ending().filter(|_| queue.is_empty() && !end.closed)
            && !std::mem::replace(&mut outbound.ending_sent, true)
        {
            self.tell(index, ChannelMessage::End(ending), outbox);
        }
        Ok(has_sent)
    }
}
