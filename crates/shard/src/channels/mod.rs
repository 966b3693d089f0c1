//! The shard's queues, and moving tokens between them and other shards.
//!
//! A channel between shards has a queue at each end, and its capacity is the sum of their shares. The
//! writer's queue holds what the reader has given no credit for. `credit` is the reader's end, and `sending` the
//! writer's. `attach` joins the two, and `fetching` feeds a copy. `outside` has the queues to the store and from the journal.

mod attach;
mod consumed;
mod credit;
mod fetching;
mod kept;
mod outside;
mod packing;
mod permits;
mod replay;
mod sending;

use std::ops::Index;
use std::sync::Arc;

use index_vec::IndexVec;
use kahn_network::ChannelId;
use kahn_network::placement::Slot;
use kahn_process::engine::{Ending, Queue};
use kahn_process::{Registry, Token};
use kahn_protocol::budget::Budget;
use kahn_protocol::directive::Taken;
use kahn_protocol::finding::Evidence;
use kahn_protocol::lives::Life;
use kahn_protocol::plan::{Beyond, EndPlan, Footprint, Place, ShardPlan};
use kahn_protocol::time::Time;
use kahn_protocol::usage::StageId;

pub(crate) use self::attach::Gone;
use self::consumed::InputSum;
use self::credit::{Inbound, always_admitted};
use self::kept::KeptMemory;
use self::outside::{JournalEnd, SinkEnd};
use self::packing::Codecs;
use self::replay::Replay;
use self::sending::Outbound;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::ChannelMessage;
use crate::outbox::Outbox;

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
    /// For a channel from a live source: how many tokens had been read when it was closed, which its queue forgets.
    taken: Option<u64>,
    /// How many tokens its reader had read when it was closed, in this run or an earlier one.
    pub closed_at: u64,
    owes_credit: bool,
    replay: Replay,
}

/// What lies beyond a queue.
pub(crate) enum Far {
    Nothing,
    Writer(Inbound),
    Reader(Outbound),
    Store(SinkEnd),
    Journal(JournalEnd),
}

/// See [`Taken::tokens`]. A closed queue no longer knows.
fn taken_from(queue: &Queue) -> Option<u64> {
    let is_used_up = queue.is_empty() && queue.ending() == Some(Ending::Ended);
    (queue.head() < u64::MAX).then_some(if is_used_up { u64::MAX } else { queue.head() })
}

impl End {
    fn new(plan: &EndPlan) -> Self {
        let far = match plan.beyond.clone() {
            Beyond::Nothing => Far::Nothing,
            Beyond::Writer { end, window } => Far::Writer(Inbound::new(end, window)),
            Beyond::Reader(reader) => Far::Reader(Outbound::new(reader)),
            Beyond::Store { saved, ending, .. } => Far::Store(SinkEnd::new(saved, ending)),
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
            taken: plan.is_live.then_some(0),
            closed_at: 0,
            owes_credit: false,
            replay: Replay::default(),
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

    /// The most weight that may be in flight, if the channel goes between shards. A writer's end knows it from
    /// the first credit on.
    pub fn window(&self) -> Option<u64> {
        match &self.far {
            Far::Writer(inbound) => Some(inbound.window),
            Far::Reader(outbound) => outbound.credit.map(|_| outbound.window),
            _ => None,
        }
    }
}

pub(crate) struct Channels {
    slot: Slot,
    /// Apart from `ends`, so that a firing can borrow them all.
    queues: IndexVec<QueueIndex, Queue>,
    ends: IndexVec<QueueIndex, End>,
    /// Ends whose credit may have changed.
    owed_credit: Vec<QueueIndex>,
    token_bytes: u64,
    codecs: Codecs,
    keeps: bool,
    /// It keeps only the sums for now, and its shard raises no floors.
    pub is_dormant: bool,
    is_later_life: bool,
    /// As [`ShardPlan::copy`], until it takes over.
    pub copy: Option<Life>,
    kept_memory: KeptMemory,
    /// The outputs of the sinks that have an [`InputSum`].
    checked_sinks: Vec<QueueIndex>,
}

impl Index<QueueIndex> for Channels {
    type Output = End;

    #[inline]
    fn index(&self, index: QueueIndex) -> &End {
        &self.ends[index]
    }
}

impl Channels {
    pub fn new(plan: &ShardPlan, registry: &Registry, budget: Arc<Budget>) -> Self {
        let (codecs, mut checked_sinks) = (Codecs::new(registry), vec![]);
        let mut ends: IndexVec<QueueIndex, End> = plan.ends.iter().map(End::new).collect();
        for (index, process) in plan.processes.iter().enumerate() {
            for &input in &process.inputs {
                let end = &mut ends[input as usize];
                end.reader = Some(index.into());
                if let Far::Journal(journal) = &mut end.far {
                    journal.process = process.id;
                }
            }
            for (port, &output) in process.outputs.iter().enumerate() {
                let end = &mut ends[output as usize];
                end.writer = Some(index.into());
                if let Far::Reader(outbound) = &mut end.far {
                    outbound.codec = codecs.find(&process.kind, port);
                } else if let (Far::Store(sink), Beyond::Store { consumed, .. }) =
                    (&mut end.far, &plan.ends[output as usize].beyond)
                    && registry.may_write_outside(&process.kind)
                {
                    sink.input_sum =
                        Some(Box::new(InputSum::new(process.id, &process.inputs, consumed.clone())));
                    checked_sinks.push(QueueIndex::from_raw(output));
                }
            }
        }
        let queues = plan.ends.iter().map(|end| {
            let mut queue = Queue::new(end.footprint.sizes);
            end.initial.iter().for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
            for _ in 0..end.initial_beyond {
                queue.push(Token::from_slice(&[0; 8]));
                queue.drop_below(queue.pushed());
            }
            queue
        });
        Self {
            slot: plan.slot,
            queues: queues.collect(),
            ends,
            owed_credit: vec![],
            token_bytes: 0,
            codecs,
            keeps: plan.keeps,
            is_dormant: false,
            is_later_life: plan.life > 0,
            copy: plan.copy,
            kept_memory: KeptMemory::new(budget),
            checked_sinks,
        }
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

    /// Whether a reader's end keeps its writer waiting.
    pub fn is_full(&self, index: QueueIndex) -> bool {
        let (queue, end) = (&self.queues[index], &self.ends[index]);
        match end.writer {
            Some(_) => self.is_overfull(index),
            None => !queue.is_empty() && queue.weight() + end.footprint.sizes.heaviest() > end.share,
        }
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
            (Evidence::Read { wanted }, _) => {
                queue.pushed() < wanted && queue.ending().is_none() && !end.closed
            }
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
        if self.queues[index].head() < u64::MAX {
            self.ends[index].closed_at = self.queues[index].head().max(self.ends[index].closed_at);
        }
        self.sum_entered(index);
        match &mut self.ends[index].far {
            Far::Reader(_) => self.keep_rest(index),
            Far::Writer(inbound) => inbound.note_closing(&self.queues[index]),
            _ => {}
        }
        let end = &mut self.ends[index];
        assert!(!std::mem::replace(&mut end.closed, true), "a queue is closed once");
        let restored = Some(end.closed_at).filter(|&tokens| tokens < u64::MAX);
        end.taken = end.taken.and(taken_from(&self.queues[index]).or(restored));
        self.queues[index].close();
        match end.far {
            // Its writer may have a new life too. The leader checks the floors of a whole run.
            Far::Writer(Inbound { had_at_close: None, .. }) if self.is_later_life => {
                self.attach(index, outbox)
            }
            Far::Writer(Inbound { had_at_close, .. }) => {
                // With no attachment, its writer stops summing wherever it stands.
                self.ends[index].replay.is_unsummed |= had_at_close.is_none();
                self.tell(index, ChannelMessage::Close, outbox)
            }
            _ => {}
        }
    }

    /// What the readers here have taken from live sources. One that was restored as over no longer knows whether that was all.
    pub fn taken(&self) -> Vec<Taken> {
        let taken = |(end, queue): (&End, &Queue)| {
            let at_close = end.reader.and(end.taken)?;
            let tokens = if end.closed { at_close } else { taken_from(queue)? };
            Some(Taken { channel: end.channel, tokens, is_all: end.closed || tokens == u64::MAX })
        };
        self.iter().filter_map(taken).collect()
    }

    /// Sends an urgent message to a channel's other end.
    pub fn tell(&self, index: QueueIndex, message: ChannelMessage, outbox: &mut Outbox) {
        outbox.held.hold(index, self.ends[index].far_place().expect("the channel has another end"), message);
        outbox.held.hurry(index);
    }
}
