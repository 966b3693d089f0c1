//! The shard's queues, and moving tokens between them and other shards.
//!
//! A channel between shards has a queue at each end, and its capacity is the sum of their shares. The
//! writer's queue holds what the reader has given no `credit` for. `outside` has the queues to the store and
//! from the journal.

mod credit;
mod outside;

use std::ops::Index;

use index_vec::IndexVec;
use kahn_network::ChannelId;
use kahn_network::placement::Seat;
use kahn_process::Token;
use kahn_process::engine::{Batch, Ending, Queue};
use kahn_protocol::finding::Evidence;
use kahn_protocol::plan::{Beyond, EndPlan, Footprint, Place, ShardPlan};
use kahn_protocol::time::Time;
use kahn_protocol::usage::StageId;

use self::credit::{Inbound, Outbound, always_admitted};
use self::outside::{JournalEnd, SinkEnd};
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{ChannelMessage, Credit, Message, Outbox};

/// The most weight in one message, so that no message holds up a connection or a thread for long.
const MESSAGE_WEIGHT: u64 = 256 << 10;

/// What is known of one queue. Other parts only read it.
pub(crate) struct End {
    pub channel: ChannelId,
    pub writer: Option<ProcessIndex>,
    pub reader: Option<ProcessIndex>,
    pub far: Far,
    pub footprint: Footprint,
    /// Its part of the channel's capacity: the weight above which it is full.
    pub share: u64,
    /// The most that it has held since [`Channels::take_peak`].
    peak: u64,
    pub feedback: bool,
    pub on_cycle: bool,
    pub class: u32,
    pub alike: u32,
    pub stages: (StageId, StageId),
    /// When its reader last took a token.
    pub moved_at: Time,
    /// Its reader will never read again.
    pub closed: bool,
    owes_credit: bool,
}

/// What lies beyond a queue.
pub(crate) enum Far {
    Nothing,
    Writer(Inbound),
    Reader(Outbound),
    Store(SinkEnd),
    Journal(JournalEnd),
}

impl End {
    fn new(plan: &EndPlan) -> Self {
        let far = match plan.beyond.clone() {
            Beyond::Nothing => Far::Nothing,
            Beyond::Writer { end, window } => Far::Writer(Inbound::new(end, window)),
            Beyond::Reader(reader) => Far::Reader(Outbound::new(reader)),
            Beyond::Store { saved, ending } => Far::Store(SinkEnd::new(saved, ending)),
            Beyond::Journal { source } => Far::Journal(JournalEnd::new(source)),
        };
        Self {
            channel: plan.channel,
            writer: None,
            reader: None,
            far,
            footprint: plan.footprint,
            share: 0,
            peak: 0,
            feedback: plan.feedback,
            on_cycle: plan.on_cycle,
            class: plan.class,
            alike: plan.alike,
            stages: plan.stages,
            moved_at: 0,
            closed: false,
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
    pub fn owner(&self) -> ProcessIndex {
        self.reader.or(self.writer).expect("a queue has a process")
    }

    /// The reader's share of the capacity, if that is in another shard.
    pub fn far_share(&self) -> u64 {
        if let Far::Reader(Outbound { credit: Some(credit), .. }) = &self.far { credit.share } else { 0 }
    }

    /// The channel's other end, if that is in another shard.
    pub fn far_place(&self) -> Option<Place> {
        match &self.far {
            Far::Writer(inbound) => Some(inbound.writer),
            Far::Reader(outbound) => Some(outbound.reader),
            _ => None,
        }
    }

    /// Sends a message to the channel's other end.
    pub fn tell(&self, message: ChannelMessage, outbox: &mut Outbox) {
        let far = self.far_place().expect("the channel has another end");
        outbox.messages.push((far.seat, Message::Channel(far.index, message)));
    }
}

pub(crate) struct Channels {
    seat: Seat,
    /// Apart from `ends`, so that a firing can borrow them all.
    queues: IndexVec<QueueIndex, Queue>,
    ends: IndexVec<QueueIndex, End>,
    /// Ends whose credit may have changed.
    owed_credit: Vec<QueueIndex>,
    token_bytes: u64,
}

impl Index<QueueIndex> for Channels {
    type Output = End;

    #[inline]
    fn index(&self, index: QueueIndex) -> &End {
        &self.ends[index]
    }
}

impl Channels {
    pub fn new(plan: &ShardPlan) -> Self {
        let mut ends: IndexVec<QueueIndex, End> = plan.ends.iter().map(End::new).collect();
        for (index, process) in plan.processes.iter().enumerate() {
            for &input in &process.inputs {
                let end = &mut ends[input as usize];
                end.reader = Some(index.into());
                if let Far::Journal(journal) = &mut end.far {
                    journal.process = process.id;
                }
            }
            process.outputs.iter().for_each(|&end| ends[end as usize].writer = Some(index.into()));
        }
        let queues = plan.ends.iter().map(|end| {
            let mut queue = Queue::new(end.footprint.sizes);
            end.initial.iter().for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
            // The reader's end has the initial tokens, and the writer's counts on from them.
            if matches!(end.beyond, Beyond::Reader(_)) {
                queue.drop_below(queue.pushed());
            }
            queue
        });
        Self { seat: plan.seat, queues: queues.collect(), ends, owed_credit: vec![], token_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn indexes(&self) -> impl Iterator<Item = QueueIndex> + use<> {
        (0..self.len()).map(QueueIndex::new)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&End, &Queue)> {
        self.ends.iter().zip(&self.queues)
    }

    #[inline]
    pub fn queue(&self, index: QueueIndex) -> &Queue {
        &self.queues[index]
    }

    /// For putting back what a checkpoint saved.
    pub fn queue_mut(&mut self, index: QueueIndex) -> &mut Queue {
        &mut self.queues[index]
    }

    /// As a process's ports index them.
    #[inline]
    pub fn queues(&self) -> &[Queue] {
        &self.queues.raw
    }

    /// For a firing.
    #[inline]
    pub fn queues_mut(&mut self) -> &mut [Queue] {
        &mut self.queues.raw
    }

    /// The weight that it has sent to other workers.
    pub fn token_bytes(&self) -> u64 {
        self.token_bytes
    }

    /// Whether a queue holds more than its share, so that its writer must not fire.
    #[inline]
    pub fn is_overfull(&self, index: QueueIndex) -> bool {
        let (queue, end) = (&self.queues[index], &self.ends[index]);
        queue.weight() > end.share && (end.reader.is_none() || queue.pushed() > always_admitted(queue))
    }

    /// The weight that a queue holds, and that the credit it has issued may still bring.
    pub fn occupancy(&self, index: QueueIndex) -> u64 {
        let expected = match &self.ends[index] {
            End { far: Far::Writer(inbound), closed: false, .. } => inbound.expected_weight(),
            _ => 0,
        };
        self.queues[index].weight() + expected
    }

    /// Whether a queue will never hold a token again.
    pub fn is_over(&self, index: QueueIndex) -> bool {
        let end = &self.ends[index];
        end.closed && (end.writer.is_none() || self.queues[index].ending().is_some())
    }

    /// Whether the wait at the far end of a channel is real, given what that end knew.
    pub fn holds(&self, index: QueueIndex, evidence: Evidence) -> bool {
        let (end, queue) = (&self.ends[index], &self.queues[index]);
        match (evidence, &end.far) {
            (Evidence::Read { wanted }, _) => queue.pushed() < wanted && queue.ending().is_none(),
            (Evidence::Write { sent, next_weight }, Far::Writer(inbound)) => {
                !end.closed && queue.pushed() == sent && !inbound.admits(queue, end.share, next_weight)
            }
            (Evidence::Write { .. }, _) => unreachable!("a write is judged at the reader's end"),
        }
    }

    pub fn set_share(&mut self, index: QueueIndex, share: u64) {
        (self.ends[index].share, self.queues[index].pause_above) = (share, share);
    }

    #[inline]
    pub fn note_fill(&mut self, index: QueueIndex) {
        let peak = &mut self.ends[index].peak;
        *peak = self.queues[index].weight().max(*peak);
    }

    /// The most that a queue has held since the last call.
    pub fn take_peak(&mut self, index: QueueIndex) -> u64 {
        std::mem::replace(&mut self.ends[index].peak, self.queues[index].weight())
    }

    #[inline]
    pub fn note_moved(&mut self, index: QueueIndex, now: Time) {
        self.ends[index].moved_at = now;
    }

    /// Says that a queue's writer will write no more.
    pub fn end(&mut self, index: QueueIndex, ending: Ending) {
        self.queues[index].end(ending);
    }

    /// Drops a queue's tokens, now and for ever.
    pub fn close(&mut self, index: QueueIndex, outbox: &mut Outbox) {
        let end = &mut self.ends[index];
        assert!(!std::mem::replace(&mut end.closed, true), "a queue is closed once");
        self.queues[index].drop_below(u64::MAX);
        if matches!(end.far, Far::Writer(_)) {
            end.tell(ChannelMessage::Close, outbox);
        }
    }

    /// Notes that a queue which is written elsewhere may have more room.
    #[inline]
    pub fn owe_credit(&mut self, index: QueueIndex) {
        let end = &mut self.ends[index];
        if end.writer.is_none() && !std::mem::replace(&mut end.owes_credit, true) {
            self.owed_credit.push(index);
        }
    }

    pub fn send_credit(&mut self, outbox: &mut Outbox) {
        while let Some(index) = self.owed_credit.pop() {
            let (end, queue) = (&mut self.ends[index], &self.queues[index]);
            end.owes_credit = false;
            match &mut end.far {
                _ if end.closed || queue.ending().is_some() => {}
                Far::Writer(inbound) => {
                    if let Some(credit) = inbound.issue(queue, end.share, end.footprint.sizes.heaviest()) {
                        end.tell(ChannelMessage::Credit(credit), outbox);
                    }
                }
                _ => self.ask_journal(index, outbox),
            }
        }
    }

    pub fn take_credit(&mut self, index: QueueIndex, credit: Credit) {
        let Far::Reader(outbound) = &mut self.ends[index].far else {
            panic!("credit goes to a writer's end")
        };
        let before = outbound.credit.replace(credit).unwrap_or_default();
        assert!(credit.weight_limit >= before.weight_limit, "credit is never taken back");
        if credit.received > self.queues[index].head() {
            self.queues[index].drop_below(credit.received);
        }
    }

    /// Sends what the reader has given credit for, and then the ending. Returns whether any token left.
    pub fn send_tokens(&mut self, index: QueueIndex, outbox: &mut Outbox) -> bool {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let Far::Reader(outbound) = &mut end.far else { return false };
        let Some(Credit { weight_limit, token_limit, .. }) = outbound.credit else { return false };
        let (first, reader) = (queue.head(), outbound.reader);
        let mut tell = |message| outbox.messages.push((reader.seat, Message::Channel(reader.index, message)));
        while let Some(next) = queue.first_weight() {
            let room = weight_limit.saturating_sub(outbound.sent_weight);
            if token_limit <= queue.head() && next > room {
                break;
            }
            let batch = queue.copy(queue.head(), u64::MAX, 1, room.min(MESSAGE_WEIGHT));
            let weight = queue.weight();
            queue.drop_below(queue.head() + batch.len());
            outbound.sent_weight += weight - queue.weight();
            if reader.seat.worker != self.seat.worker {
                self.token_bytes += weight - queue.weight();
            }
            tell(ChannelMessage::Tokens(batch));
        }
        if let Some(ending) = queue.ending().filter(|_| queue.is_empty() && !end.closed)
            && !std::mem::replace(&mut outbound.ending_sent, true)
        {
            tell(ChannelMessage::End(ending));
        }
        // A burst may run on for as long as there is credit for what it writes.
        let (room, sizes) = (weight_limit.saturating_sub(outbound.sent_weight), end.footprint.sizes);
        let unusable = if sizes.uniform { room % sizes.heaviest() } else { sizes.heaviest() - 1 };
        queue.pause_above = end.share + room.saturating_sub(unusable);
        queue.head() > first
    }

    pub fn take_tokens(&mut self, index: QueueIndex, batch: Batch) {
        let Far::Writer(inbound) = &mut self.ends[index].far else { panic!("tokens go to a reader's end") };
        let queue = &mut self.queues[index];
        assert!(queue.ending().is_none(), "no token follows a channel's ending");
        let weight = queue.weight();
        queue.append(batch.runs());
        inbound.received_weight += queue.weight() - weight;
        self.owe_credit(index);
    }
}
