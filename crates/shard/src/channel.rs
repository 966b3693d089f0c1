//! Moving tokens along a channel, within a shard and by credit between shards.
//!
//! A channel between shards has a queue at each end, and its capacity is the sum of their shares. The
//! writer's queue holds what the reader has given no credit for.

use kahn_network::ChannelId;
use kahn_process::engine::Queue;
use kahn_protocol::plan::{Beyond, EndPlan, Footprint, Place};
use kahn_protocol::time::Time;
use kahn_protocol::usage::StageId;

use super::batching::{LONGEST_DELAY, MOST_HELD_CREDITS};
use super::cut::EndCut;
use super::outside::{JournalEnd, SinkEnd};
use super::share::Share;
use super::{ChannelMessage, Credit, Message, Shard, Wait};

/// The most weight in one message, so that no message holds up a connection or a thread for long.
const MESSAGE_WEIGHT: u64 = 256 << 10;

/// The shard's notes on one queue.
pub(super) struct End {
    pub channel: ChannelId,
    pub writer: Option<usize>,
    pub reader: Option<usize>,
    pub far: Far,
    pub footprint: Footprint,
    pub share: Share,
    pub feedback: bool,
    pub on_cycle: bool,
    pub class: u32,
    pub alike: u32,
    pub stages: (StageId, StageId),
    /// When its reader last took a token.
    pub moved_at: Time,
    /// Its reader will never read again.
    pub closed: bool,
    pub cut: EndCut,
    owes_credit: bool,
}

/// What lies beyond a queue.
pub(super) enum Far {
    Nothing,
    Writer(Inbound),
    Reader(Outbound),
    Store(SinkEnd),
    Journal(JournalEnd),
}

/// The reader's end of a channel between shards.
pub(super) struct Inbound {
    pub writer: Place,
    window: u64,
    received_weight: u64,
    issued: Option<Credit>,
    issued_at: Time,
}

/// The writer's end of a channel between shards.
pub(super) struct Outbound {
    pub reader: Place,
    credit: Credit,
    sent_weight: u64,
    /// The first credit has come, which says where the reader is.
    is_open: bool,
    ending_sent: bool,
    /// The number of the writer's wait that a send last renewed, and when the first such wait began.
    renewed: Option<(u32, Time)>,
}

impl End {
    pub fn new(plan: &EndPlan) -> Self {
        let far = match plan.beyond.clone() {
            Beyond::Nothing => Far::Nothing,
            Beyond::Writer { end, window } => {
                Far::Writer(Inbound { writer: end, window, received_weight: 0, issued: None, issued_at: 0 })
            }
            Beyond::Reader(reader) => Far::Reader(Outbound {
                reader,
                credit: Credit::default(),
                sent_weight: 0,
                renewed: None,
                is_open: false,
                ending_sent: false,
            }),
            Beyond::Store { saved, ending } => Far::Store(SinkEnd::new(saved, ending)),
            Beyond::Journal { source } => Far::Journal(JournalEnd::new(source)),
        };
        Self {
            channel: plan.channel,
            writer: None,
            reader: None,
            far,
            footprint: plan.footprint,
            share: Share::new(plan.share, plan.stated),
            feedback: plan.feedback,
            on_cycle: plan.on_cycle,
            class: plan.class,
            alike: plan.alike,
            stages: plan.stages,
            moved_at: 0,
            closed: false,
            cut: EndCut::default(),
            owes_credit: false,
        }
    }

    pub fn has_short_tokens(&self) -> bool {
        self.footprint.sizes.largest < 1 << 10
    }

    pub fn is_channel(&self) -> bool {
        !matches!(self.far, Far::Store(_) | Far::Journal(_))
    }

    /// The process that answers for it: its reader, unless that is elsewhere.
    pub fn owner(&self) -> usize {
        self.reader.or(self.writer).expect("a queue has a process")
    }

    /// The reader's share of the capacity, if that is in another shard.
    pub fn far_share(&self) -> u64 {
        if let Far::Reader(outbound) = &self.far { outbound.credit.share } else { 0 }
    }

    /// The channel's other end, if that is in another shard.
    pub fn far_place(&self) -> Option<Place> {
        match &self.far {
            Far::Writer(inbound) => Some(inbound.writer),
            Far::Reader(outbound) => Some(outbound.reader),
            _ => None,
        }
    }

    /// The weight that it holds, and that the credit it has issued may still bring.
    pub fn occupancy(&self, queue: &Queue) -> u64 {
        match &self.far {
            Far::Writer(Inbound { issued: Some(issued), received_weight, .. }) if !self.closed => {
                queue.weight() + issued.weight_limit.saturating_sub(*received_weight)
            }
            _ => queue.weight(),
        }
    }
}

/// Tokens below this index are in the queue whatever they weigh: the first, and any that the reader's
/// next firing has asked for.
fn always_admitted(queue: &Queue) -> u64 {
    queue.head().saturating_add(1).max(queue.wanted())
}

impl Inbound {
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
    pub fn admits(&self, queue: &Queue, share: u64, weight: u64) -> bool {
        let credit = self.credit(queue, share);
        queue.pushed() < credit.token_limit || self.received_weight + weight <= credit.weight_limit
    }

    fn is_lump(&self, credit: Credit) -> bool {
        self.issued.is_none_or(|issued| {
            2 * (credit.weight_limit - issued.weight_limit) >= self.window.min(credit.share).max(1)
        })
    }

    /// Credit goes out in lumps, unless the writer may be waiting for it.
    fn is_worth_sending(&self, credit: Credit, heaviest: u64) -> bool {
        let Some(issued) = self.issued else { return true };
        let gained = credit.weight_limit - issued.weight_limit;
        let may_be_waiting = issued.weight_limit < self.received_weight + heaviest;
        let admits_more = (gained > 0 && credit.weight_limit > self.received_weight)
            || credit.token_limit > issued.token_limit.max(credit.received);
        if may_be_waiting { admits_more } else { self.is_lump(credit) }
    }
}

impl Shard {
    /// Whether the queue holds more than its share, so that its writer must not fire.
    #[inline]
    pub(super) fn is_overfull(&self, end: usize) -> bool {
        let (queue, end) = (&self.queues[end], &self.ends[end]);
        queue.weight() > end.share.limit && (end.reader.is_none() || queue.pushed() > always_admitted(queue))
    }

    /// Passes on the news that a queue has more tokens, or has ended.
    pub(super) fn note_tokens(&mut self, index: usize) {
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        end.share.note_fill(queue.weight());
        let Some(reader) = end.reader else {
            return if matches!(end.far, Far::Store(_)) {
                self.stage_output(index)
            } else {
                self.send_tokens(index)
            };
        };
        let can_read = queue.pushed() >= queue.wanted() || queue.ending().is_some();
        match self.slots[reader].wait {
            Wait::Read(awaited) if awaited == index && can_read => self.wake(reader),
            Wait::Ready if end.writer != Some(reader) => self.wake(reader),
            _ => {}
        }
        self.save_tokens(index);
    }

    /// Passes on the news that a queue may have more room.
    #[inline]
    pub(super) fn note_room(&mut self, end: usize) {
        match self.ends[end].writer {
            Some(writer) if self.slots[writer].wait == Wait::Write(end) && !self.is_overfull(end) => {
                if !self.block_if_overfull(writer) {
                    self.slots[writer].pace.batching.last_full = Some(end);
                    self.wake_later(writer);
                }
            }
            Some(_) => {}
            None => self.owe_credit(end),
        }
    }

    pub(super) fn owe_credit(&mut self, end: usize) {
        if self.ends[end].writer.is_none() && !std::mem::replace(&mut self.ends[end].owes_credit, true) {
            self.owed_credit.push(end);
        }
    }

    pub(super) fn send_credit(&mut self) {
        let mut held = vec![];
        while let Some(index) = self.owed_credit.pop() {
            let may_hold = held.len() < MOST_HELD_CREDITS && self.is_draining(index);
            let (end, queue) = (&mut self.ends[index], &self.queues[index]);
            end.owes_credit = false;
            match &mut end.far {
                _ if end.closed || queue.ending().is_some() => {}
                Far::Writer(inbound) => {
                    let credit = inbound.credit(queue, end.share.limit);
                    if !inbound.is_worth_sending(credit, end.footprint.sizes.heaviest()) {
                        continue;
                    }
                    if may_hold && !inbound.is_lump(credit) && self.now < inbound.issued_at + LONGEST_DELAY {
                        held.push(index);
                    } else {
                        (inbound.issued, inbound.issued_at) = (Some(credit), self.now);
                        self.send_on_channel(index, ChannelMessage::Credit(credit));
                    }
                }
                _ => self.ask_journal(index),
            }
        }
        held.into_iter().for_each(|index| self.owe_credit(index));
    }

    /// Sends what the reader has given credit for, and then the ending.
    pub(super) fn send_tokens(&mut self, index: usize) {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let Far::Reader(outbound) = &mut end.far else { return };
        if !outbound.is_open || end.cut.has_unsaved(queue) {
            return;
        }
        let to = |message| (outbound.reader.seat, Message::Channel(outbound.reader.index, message));
        let (first, Credit { weight_limit, token_limit, .. }) = (queue.head(), outbound.credit);
        while !queue.is_empty() {
            let room = weight_limit.saturating_sub(outbound.sent_weight);
            let must_go =
                token_limit > queue.head() || queue.first_weight().is_some_and(|weight| weight <= room);
            if !must_go {
                break;
            }
            let batch = queue.copy(queue.head(), u64::MAX, 1, room.min(MESSAGE_WEIGHT));
            let weight = queue.weight();
            queue.drop_below(queue.head() + batch.len());
            outbound.sent_weight += weight - queue.weight();
            if outbound.reader.seat.worker != self.seat.worker {
                self.token_bytes += weight - queue.weight();
            }
            self.outbox.messages.push(to(ChannelMessage::Tokens(batch)));
        }
        if let Some(ending) = queue.ending().filter(|_| queue.is_empty() && !end.closed)
            && !std::mem::replace(&mut outbound.ending_sent, true)
        {
            self.outbox.messages.push(to(ChannelMessage::End(ending)));
        }
        // A burst may run on for as long as there is credit for what it writes.
        let (room, sizes) = (weight_limit.saturating_sub(outbound.sent_weight), end.footprint.sizes);
        let unusable = if sizes.uniform { room % sizes.heaviest() } else { sizes.heaviest() - 1 };
        queue.pause_above = end.share.limit + room.saturating_sub(unusable);
        let (has_sent, writer) = (queue.head() > first, end.writer);
        self.save_tokens(index);
        // What a probe saw of this wait no longer holds, so if it goes on it is a new wait.
        if let Some(writer) =
            writer.filter(|&writer| has_sent && self.slots[writer].wait == Wait::Write(index))
        {
            let since = self.full_since(writer, index);
            self.block(writer, Wait::Write(index));
            if let Far::Reader(outbound) = &mut self.ends[index].far {
                outbound.renewed = Some((self.slots[writer].wait_number, since));
            }
        }
    }

    /// When a writer blocked on this end, however many tokens its reader has been sent since.
    pub(super) fn full_since(&self, writer: usize, end: usize) -> Time {
        let slot = &self.slots[writer];
        match self.ends[end].far {
            Far::Reader(Outbound { renewed: Some((wait, since)), .. }) if wait == slot.wait_number => since,
            _ => slot.since,
        }
    }

    pub(super) fn send_on_channel(&mut self, end: usize, message: ChannelMessage) {
        let far = self.ends[end].far_place().expect("the channel has another end");
        self.outbox.messages.push((far.seat, Message::Channel(far.index, message)));
    }

    pub(super) fn receive_on_channel(&mut self, index: usize, message: ChannelMessage) {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        match (message, &mut end.far) {
            (ChannelMessage::Tokens(batch), Far::Writer(inbound)) => {
                let weight = queue.weight();
                queue.append(batch.runs());
                inbound.received_weight += queue.weight() - weight;
                drop(batch);
                self.owe_credit(index);
                self.note_tokens(index);
            }
            (ChannelMessage::End(ending), _) => {
                queue.end(ending);
                self.note_tokens(index);
            }
            (ChannelMessage::Credit(credit), Far::Reader(outbound)) => {
                (outbound.credit, outbound.is_open) = (credit, true);
                if credit.received > queue.head() {
                    queue.drop_below(credit.received);
                }
                self.send_tokens(index);
                self.note_room(index);
            }
            (ChannelMessage::Close, _) => {
                let useless = self.close(index);
                self.finish(useless.into_iter().collect());
            }
            (ChannelMessage::Wave(wave, message), _) => self.receive_on_wave(index, wave, message),
            (message, _) => unreachable!("{message:?} came to the wrong end of its channel"),
        }
    }
}
