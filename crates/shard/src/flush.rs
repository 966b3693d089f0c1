//! When a message for another shard leaves: the one rule that makes writes few and large.
//!
//! A write costs much the same whatever its size, so messages gather for each destination, in order. They all
//! leave together as soon as any of these holds:
//!
//! 1. there are enough bytes;
//! 2. one is urgent: a probe, or something that the other end may be blocked on;
//! 3. one has waited as long as it may.
//!
//! A channel's message waits only while the shard has other work, since waits in idle shards would add up from hop to
//! hop. A paced job gathers once instead, at its sources, which release their tokens in [rounds](Flush::next_round).
//!
//! To the rest of the protocol a held message is already on its way, over a slow network.
//!
//! The design is explained in `journal/decisions/flush.md` and `own-waits.md`.

use std::collections::{BTreeMap, BTreeSet};

use index_vec::IndexVec;
use kahn_network::placement::Slot;
use kahn_protocol::plan::Place;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};
use kahn_protocol::usage::StageId;

use crate::index::QueueIndex;
use crate::message::{ChannelMessage, Message};

const ENOUGH_BYTES: u64 = 256 << 10;
/// A channel's longest wait is this much for each destination in use that its like have. So however many there are,
/// they make about one small write in this time, and a light channel beside a corner turn adds little to a lap.
const WAIT_PER_DESTINATION: Time = 4 * MILLISECOND;
const LONGEST_WAIT: Time = SECOND;
/// A destination is in use if a message has waited for it in the last such period.
const COUNT_PERIOD: Time = SECOND;

/// How soon a channel's message must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Now,
    /// When the shard is idle, or else after the channel's longest wait.
    Soon,
    /// With another message, or else after the channel's longest wait, even in an idle shard.
    Later,
    /// Whenever another message goes the same way.
    Never,
}

/// Another worker, or another thread of this one.
struct Destination {
    messages: Vec<(Slot, Message)>,
    /// The channels that they are about.
    queues: Vec<QueueIndex>,
    bytes: u64,
    due: Time,
    /// They leave once the shard has nothing else to do.
    awaits_idleness: bool,
    is_in_use: bool,
}

/// What one end of a channel has held.
#[derive(Default)]
struct Sender {
    destination: usize,
    /// The longest wait, if all the destinations of channels between the same two stages are in use.
    longest_wait: Time,
    /// The index of its last held message.
    last_message: Option<usize>,
    /// The weight of its held tokens.
    weight: u64,
}

impl Sender {
    fn note_flush(&mut self) {
        (self.last_message, self.weight) = (None, 0);
    }
}

/// The messages that a shard holds.
pub(crate) struct Flush {
    slot: Slot,
    destinations: Vec<Destination>,
    by_slot: BTreeMap<Slot, usize>,
    senders: IndexVec<QueueIndex, Sender>,
    /// Destinations whose messages must leave now.
    urgent: Vec<usize>,
    /// No other destination is due before this.
    next_due: Time,
    /// Whether any destination may be waiting for the shard to be idle.
    awaits_idleness: bool,
    /// Whether the shard was idle at the last release.
    is_idle: bool,
    longest_wait: Time,
    counted_at: Time,
}

impl Flush {
    /// Takes the far end of each queue that has one, and the stages that it joins.
    pub fn new(slot: Slot, far_ends: impl Iterator<Item = Option<(Place, (StageId, StageId))>>) -> Self {
        let mut flush = Self {
            slot,
            destinations: vec![],
            by_slot: BTreeMap::new(),
            senders: IndexVec::new(),
            urgent: vec![],
            next_due: NEVER,
            awaits_idleness: false,
            is_idle: false,
            longest_wait: WAIT_PER_DESTINATION,
            counted_at: 0,
        };
        let routes: Vec<_> =
            far_ends.map(|end| end.map(|(far, stages)| (stages, flush.destination(far.slot)))).collect();
        let mut widths = BTreeMap::<_, Time>::new();
        for (stages, _) in BTreeSet::from_iter(routes.iter().flatten()) {
            *widths.entry(stages).or_default() += 1;
        }
        let sender = |(stages, destination): &(_, usize)| Sender {
            destination: *destination,
            longest_wait: widths[stages] * WAIT_PER_DESTINATION,
            ..Sender::default()
        };
        flush.senders = routes.iter().map(|route| route.as_ref().map(sender).unwrap_or_default()).collect();
        flush
    }

    fn destination(&mut self, slot: Slot) -> usize {
        let slot = if slot.worker == self.slot.worker { slot } else { Slot { thread: 0, ..slot } };
        *self.by_slot.entry(slot).or_insert_with(|| {
            let (messages, queues) = (vec![], vec![]);
            let (bytes, due, awaits_idleness, is_in_use) = (0, NEVER, false, false);
            self.destinations.push(Destination { messages, queues, bytes, due, awaits_idleness, is_in_use });
            self.destinations.len() - 1
        })
    }

    /// Sends an urgent message that is about no channel.
    pub fn send(&mut self, slot: Slot, message: Message) {
        let destination = self.destination(slot);
        self.destinations[destination].messages.push((slot, message));
        self.set_due(destination, 0);
    }

    /// Holds a message for a channel's other end. [`Flush::schedule`] says for how long.
    pub fn hold(&mut self, queue: QueueIndex, far: Place, message: ChannelMessage) {
        let sender = &mut self.senders[queue];
        let destination = &mut self.destinations[sender.destination];
        if sender.last_message.replace(destination.messages.len()).is_none() {
            destination.queues.push(queue);
        }
        destination.messages.push((far.slot, Message::Channel(far.index, message)));
    }

    /// A channel's last message if that is still held, so that the next can be merged into it.
    pub fn last_held(&mut self, queue: QueueIndex) -> Option<&mut ChannelMessage> {
        let sender = &self.senders[queue];
        match &mut self.destinations[sender.destination].messages[sender.last_message?].1 {
            Message::Channel(_, message) => Some(message),
            Message::Detector(_) => unreachable!("a channel sends only its own messages"),
        }
    }

    /// Counts tokens that a channel has added.
    pub fn add_weight(&mut self, queue: QueueIndex, weight: u64) {
        let sender = &mut self.senders[queue];
        sender.weight += weight;
        let index = sender.destination;
        self.destinations[index].bytes += weight;
        if self.destinations[index].bytes >= ENOUGH_BYTES {
            self.set_due(index, 0);
        }
    }

    /// The weight of the tokens that a channel has held.
    pub fn weight(&self, queue: QueueIndex) -> u64 {
        self.senders[queue].weight
    }

    /// Says when what a channel has held must leave at the latest.
    pub fn schedule(&mut self, now: Time, queue: QueueIndex, urgency: Urgency) {
        let sender = &mut self.senders[queue];
        let index = sender.destination;
        match urgency {
            Urgency::Now => self.hurry(queue),
            Urgency::Never => {}
            Urgency::Later => self.set_due(index, now + self.senders[queue].longest_wait.min(LONGEST_WAIT)),
            Urgency::Soon => {
                let longest_wait = sender.longest_wait.min(self.longest_wait);
                let destination = &mut self.destinations[index];
                (destination.is_in_use, destination.awaits_idleness, self.awaits_idleness) =
                    (true, true, true);
                self.set_due(index, now + longest_wait);
            }
        }
    }

    /// Sends at once whatever a channel has held.
    pub fn hurry(&mut self, queue: QueueIndex) {
        if self.senders[queue].last_message.is_some() {
            self.set_due(self.senders[queue].destination, 0);
        }
    }

    /// Drops what is held for some other workers.
    pub fn forget(&mut self, is_gone: impl Fn(u32) -> bool) {
        for (_, &index) in self.by_slot.iter().filter(|(slot, _)| is_gone(slot.worker)) {
            let destination = &mut self.destinations[index];
            destination.queues.drain(..).for_each(|queue| self.senders[queue].note_flush());
            destination.messages.clear();
        }
    }

    fn set_due(&mut self, index: usize, due: Time) {
        let destination = &mut self.destinations[index];
        if due < destination.due {
            destination.due = due;
            if due == 0 { self.urgent.push(index) } else { self.next_due = self.next_due.min(due) }
        }
    }

    /// When [`Flush::release`] next has something to do, if the shard stays as busy or idle as it was.
    pub fn next_due(&self) -> Time {
        if !self.urgent.is_empty() || (self.is_idle && self.awaits_idleness) { 0 } else { self.next_due }
    }

    /// The job's age at which a paced source is woken for a token that is `due`. One that is quicker than the shard's rounds
    /// waits for the next, so that a write has several of its tokens. All sources have their rounds together.
    pub fn next_round(&self, age: Time, due: Time) -> Time {
        let round = self.longest_wait / 2;
        if due.saturating_sub(age) < round { due.next_multiple_of(round) } else { due }
    }

    /// Lets go of every destination's messages that cannot wait for the next call, which is expected by `until`.
    pub fn release(&mut self, now: Time, until: Time, is_idle: bool, mut out: impl FnMut((Slot, Message))) {
        self.is_idle = is_idle;
        if self.next_due <= until || (is_idle && self.awaits_idleness) {
            (self.next_due, self.awaits_idleness) = (NEVER, false);
            for index in 0..self.destinations.len() {
                let Destination { due, awaits_idleness, .. } = self.destinations[index];
                if due <= until || (is_idle && awaits_idleness) {
                    self.set_due(index, 0);
                } else {
                    self.next_due = self.next_due.min(due);
                    self.awaits_idleness |= awaits_idleness;
                }
            }
        }
        for index in self.urgent.drain(..) {
            let destination = &mut self.destinations[index];
            (destination.bytes, destination.due, destination.awaits_idleness) = (0, NEVER, false);
            destination.queues.drain(..).for_each(|queue| self.senders[queue].note_flush());
            destination.messages.drain(..).for_each(&mut out);
        }
        if now >= self.counted_at + COUNT_PERIOD {
            let in_use =
                self.destinations.iter_mut().map(|destination| std::mem::take(&mut destination.is_in_use));
            let in_use = in_use.filter(|&is_in_use| is_in_use).count() as Time;
            // A shard that has stood still will carry on as it was.
            if in_use > 0 {
                self.longest_wait = (in_use * WAIT_PER_DESTINATION).min(LONGEST_WAIT);
            }
            self.counted_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(worker: usize) -> Place {
        Place { slot: Slot { worker: worker as u32 + 1, thread: 0 }, index: 0 }
    }

    /// It has one channel to each worker. The first 256 join the same two stages.
    fn fan_out(workers: usize) -> Flush {
        let ends = (0..workers).map(|worker| Some((place(worker), (0, worker as StageId / 256))));
        Flush::new(Slot::default(), ends)
    }

    fn send_to_all(flush: &mut Flush, now: Time) {
        for queue in flush.senders.indices() {
            flush.hold(queue, place(queue.index()), ChannelMessage::Close);
            flush.schedule(now, queue, Urgency::Soon);
        }
    }

    fn writes(flush: &mut Flush, now: Time, is_idle: bool) -> usize {
        let mut out = vec![];
        flush.release(now, now, is_idle, |message| out.push(message));
        out.chunk_by(|a, b| a.0 == b.0).count()
    }

    #[test]
    fn an_idle_shard_holds_nothing_however_often_it_sends() {
        let mut flush = fan_out(256);
        for now in (SECOND..4 * SECOND).step_by(10 * MILLISECOND as usize) {
            send_to_all(&mut flush, now);
            assert_eq!(writes(&mut flush, now, true), 256);
            assert_eq!(flush.next_due(), NEVER);
        }
        send_to_all(&mut flush, 4 * SECOND);
        assert_eq!(flush.next_due(), 0);
    }

    #[test]
    fn a_busy_shard_holds_a_corner_turn_for_the_longest_wait_but_not_a_light_channel_beside_it() {
        let mut flush = fan_out(257);
        send_to_all(&mut flush, SECOND);
        writes(&mut flush, SECOND, true);
        for block in 0..9 {
            let now = 2 * SECOND + block * 105 * MILLISECOND;
            send_to_all(&mut flush, now);
            assert_eq!(writes(&mut flush, now + WAIT_PER_DESTINATION, false), 1);
        }
        assert_eq!(writes(&mut flush, 2 * SECOND + LONGEST_WAIT, false), 256);
    }

    #[test]
    fn rounds_grow_with_the_destinations_and_outlast_a_standstill() {
        for (workers, round) in [(3, 6 * MILLISECOND), (256, SECOND / 2)] {
            let mut flush = fan_out(workers);
            send_to_all(&mut flush, SECOND);
            for second in 1..5 {
                writes(&mut flush, second * SECOND, true);
                assert_eq!([1, round + 1].map(|due| flush.next_round(0, due)), [round, round + 1]);
            }
        }
    }

    #[test]
    fn an_urgent_message_takes_those_before_it_along_in_order() {
        let (mut flush, mut out) = (fan_out(2), vec![]);
        for queue in [0, 1] {
            flush.hold(queue.into(), place(queue), ChannelMessage::Window(1));
            flush.schedule(SECOND, queue.into(), Urgency::Soon);
        }
        flush.send(place(1).slot, Message::Channel(0, ChannelMessage::Close));
        flush.release(SECOND, SECOND, false, |message| out.push(message));
        assert!(out.iter().all(|(slot, _)| *slot == place(1).slot));
        let messages: Vec<_> = out.into_iter().map(|(_, message)| message).collect();
        assert!(matches!(
            messages[..],
            [Message::Channel(_, ChannelMessage::Window(_)), Message::Channel(_, ChannelMessage::Close)]
        ));
    }
}
