//! When a message for another shard leaves: the one rule that makes writes few and large.
//!
//! A write costs much the same whatever its size, so messages gather for each destination, in order. They all
//! leave together as soon as any of these holds:
//!
//! 1. there are enough bytes;
//! 2. one is urgent: a probe, or something that the other end may be blocked on;
//! 3. one has waited as long as it may.
//!
//! A channel's message normally waits only while the shard has other work. But a channel that sends often is also
//! made to wait while the shard is idle, so that a paced job gathers too. That is right only if more keeps coming.
//! In a loop nothing does, since the next token depends on this one, and the channel then stops waiting.
//!
//! If a channel's tokens follow the job's clock, that wait ends with each *round* of so many tokens. Like writers then all
//! send the same tokens together, so a reader that needs them all waits once, and not for whichever began its wait last.
//!
//! To the rest of the protocol a held message is already on its way, over a slow network.
//!
//! The design is explained in `journal/decisions/flush.md` and `rounds.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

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
/// After a harmful wait a channel waits no more for this many times as long, and twice that after each further one.
const BACKOFF: Time = 8;
const MOST_DOUBLINGS: u32 = 8;
/// So many good waits are remembered, and each excuses a harmful one.
const MOST_TRUST: u32 = 8;

/// How soon a channel's message must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Now,
    /// When the channel's wait is over.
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
    /// When they leave if the shard has nothing else to do.
    idle_due: Time,
    is_in_use: bool,
}

/// What one end of a channel has held, and how long it has learnt to wait.
#[derive(Default)]
struct Sender {
    destination: usize,
    /// The longest wait, if all the destinations of channels between the same two stages are in use.
    longest_wait: Time,
    /// The tokens in a round, or 0 if it has none.
    round: u64,
    /// The index of its last held message.
    last_message: Option<usize>,
    /// The weight of its held tokens.
    weight: u64,
    /// When the first of them began to wait.
    held_since: Option<Time>,
    sent_at: Option<Time>,
    /// About the longest recent time between two of its sends.
    gap: Time,
    /// How long it waits in an idle shard.
    wait: Time,
    /// When its last wait ended, if nothing came in half of that wait's length.
    vain_until: Option<Time>,
    /// Good waits, less harmful ones.
    trust: u32,
    backoffs: u32,
    retry_at: Time,
}

impl Sender {
    fn note_send(&mut self, now: Time, longest_wait: Time) {
        let gap = self.sent_at.replace(now).map_or(longest_wait, |before| (now - before).min(longest_wait));
        if gap > 0 {
            self.gap = gap.max(self.gap * 3 / 4);
        }
        if let Some(ended) = self.vain_until.take() {
            self.judge_vain_wait(now, now - ended);
        }
        if self.held_since.is_none() {
            self.held_since = Some(now);
            if self.wait == 0 && now >= self.retry_at && 2 * self.gap <= longest_wait {
                self.wait = 3 * self.gap;
            }
            self.wait = self.wait.min(longest_wait);
        }
    }

    /// A wait did harm if the next token came soon after its end, as if it had been waiting for that. A stream that
    /// runs in fits and starts has such waits too, but more good ones.
    fn judge_vain_wait(&mut self, now: Time, silence: Time) {
        let is_harmful = 2 * silence < self.wait;
        if self.trust > 0 {
            self.trust -= u32::from(is_harmful);
            // A stream that has slowed needs a longer wait to gather anything.
            self.wait = if is_harmful { self.wait } else { self.wait.max(3 * self.gap) };
        } else {
            self.retry_at = now + self.backoff();
            (self.wait, self.backoffs) = (0, MOST_DOUBLINGS.min(self.backoffs + u32::from(is_harmful)));
        }
    }

    fn note_flush(&mut self, now: Time) {
        (self.last_message, self.weight) = (None, 0);
        let (Some(since), Some(sent_at), 1..) = (self.held_since.take(), self.sent_at, self.wait) else {
            return;
        };
        let ended = now.min(since + self.wait);
        if 2 * ended.saturating_sub(sent_at) > self.wait {
            self.vain_until = Some(now);
        } else if 2 * (ended - since) > self.wait {
            if now >= self.retry_at + self.backoff() {
                self.backoffs = 0;
            }
            (self.wait, self.trust) = (2 * self.wait, MOST_TRUST.min(self.trust + 1));
        }
    }

    fn backoff(&self) -> Time {
        (self.wait * BACKOFF) << self.backoffs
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
    next_idle_due: Time,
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
            next_idle_due: NEVER,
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
            let (bytes, due, idle_due, is_in_use) = (0, NEVER, NEVER, false);
            self.destinations.push(Destination { messages, queues, bytes, due, idle_due, is_in_use });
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
                sender.note_send(now, longest_wait);
                let destination = &mut self.destinations[index];
                destination.is_in_use = true;
                destination.idle_due = destination.idle_due.min(now + sender.wait);
                self.next_idle_due = self.next_idle_due.min(destination.idle_due);
                self.set_due(index, now + longest_wait);
            }
        }
    }

    /// Gives rounds to a channel that has a token in each such period. They are as long as its longest wait allows, and a
    /// power of two, so that writers with a few destinations more or less still end theirs together.
    pub fn set_period(&mut self, queue: QueueIndex, period: Time) {
        let sender = &mut self.senders[queue];
        sender.round = 1 << (sender.longest_wait.min(LONGEST_WAIT) / period.max(1)).max(1).ilog2();
    }

    /// If these tokens of a channel end a round, they wait only while the shard has other work.
    pub fn note_tokens(&mut self, queue: QueueIndex, tokens: Range<u64>) {
        let Sender { round, destination, .. } = self.senders[queue];
        if round > 0 && tokens.start / round < tokens.end / round {
            (self.destinations[destination].idle_due, self.next_idle_due) = (0, 0);
        }
    }

    /// Sends at once whatever a channel has held.
    pub fn hurry(&mut self, queue: QueueIndex) {
        if self.senders[queue].last_message.is_some() {
            self.set_due(self.senders[queue].destination, 0);
        }
    }

    /// Drops what is held for some other workers.
    pub fn forget(&mut self, now: Time, is_gone: impl Fn(u32) -> bool) {
        for (_, &index) in self.by_slot.iter().filter(|(slot, _)| is_gone(slot.worker)) {
            let destination = &mut self.destinations[index];
            destination.queues.drain(..).for_each(|queue| self.senders[queue].note_flush(now));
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
        let due = if self.is_idle { self.next_due.min(self.next_idle_due) } else { self.next_due };
        if self.urgent.is_empty() { due } else { 0 }
    }

    /// Lets go of every destination's messages that cannot wait for the next call, which is expected by `until`.
    pub fn release(&mut self, now: Time, until: Time, is_idle: bool, mut out: impl FnMut((Slot, Message))) {
        self.is_idle = is_idle;
        if self.next_due <= until || (is_idle && self.next_idle_due <= until) {
            (self.next_due, self.next_idle_due) = (NEVER, NEVER);
            for index in 0..self.destinations.len() {
                let Destination { due, idle_due, .. } = self.destinations[index];
                if due <= until || (is_idle && idle_due <= until) {
                    self.set_due(index, 0);
                } else {
                    (self.next_due, self.next_idle_due) =
                        (self.next_due.min(due), self.next_idle_due.min(idle_due));
                }
            }
        }
        for index in self.urgent.drain(..) {
            let destination = &mut self.destinations[index];
            (destination.bytes, destination.due, destination.idle_due) = (0, NEVER, NEVER);
            destination.queues.drain(..).for_each(|queue| self.senders[queue].note_flush(now));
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
    use kahn_protocol::time::{MICROSECOND, scramble};

    use super::*;

    /// A shard with one channel to each of some workers, which is idle between sends.
    struct Rig {
        flush: Flush,
        now: Time,
        writes: u64,
    }

    fn place(worker: usize) -> Place {
        Place { slot: Slot { worker: worker as u32 + 1, thread: 0 }, index: 0 }
    }

    impl Rig {
        fn new(workers: usize) -> Self {
            let flush = Flush::new(Slot::default(), (0..workers).map(|worker| Some((place(worker), (0, 1)))));
            Self { flush, now: SECOND, writes: 0 }
        }

        fn send_to_all(&mut self, weight: u64) {
            for queue in self.flush.senders.indices() {
                self.flush.hold(queue, place(queue.index()), ChannelMessage::Close);
                self.flush.add_weight(queue, weight);
                self.flush.schedule(self.now, queue, Urgency::Soon);
            }
            self.release();
        }

        fn release(&mut self) {
            let mut out = vec![];
            self.flush.release(self.now, self.now, true, |message| out.push(message));
            self.writes += out.chunk_by(|a, b| a.0 == b.0).count() as u64;
        }

        fn idle_until(&mut self, time: Time) {
            while self.flush.next_due() <= time {
                self.now = self.flush.next_due();
                self.release();
            }
            self.now = time;
        }

        fn holds_any(&self) -> bool {
            self.flush.destinations.iter().any(|destination| !destination.messages.is_empty())
        }
    }

    #[test]
    fn a_paced_corner_turn_gathers_several_blocks_in_a_write() {
        let mut rig = Rig::new(256);
        for _ in 0..600 {
            rig.send_to_all(20 << 10);
            rig.idle_until(rig.now + 105 * MILLISECOND);
        }
        assert!(rig.writes < 600 * 256 / 4, "{} writes", rig.writes);
        rig.idle_until(rig.now + LONGEST_WAIT);
        assert!(!rig.holds_any());
    }

    #[test]
    fn so_does_one_that_runs_in_fits_and_starts() {
        let mut rig = Rig::new(256);
        for block in 0..2000 {
            rig.send_to_all(13 << 10);
            let pause = [3000, 600, 400, 300, 300].get(scramble(block) as usize % 40).unwrap_or(&40);
            rig.idle_until(rig.now + pause * MILLISECOND);
        }
        assert!(rig.writes < 2000 * 256 / 4, "{} writes", rig.writes / 256);
    }

    #[test]
    fn and_it_gathers_again_after_standing_still_or_slowing_down() {
        for (pause, gap_before) in [(3 * SECOND, 105), (0, 2)] {
            let mut rig = Rig::new(256);
            let stream = |rig: &mut Rig, gap: Time| {
                rig.writes = 0;
                for _ in 0..600 {
                    rig.send_to_all(1 << 10);
                    rig.idle_until(rig.now + gap * MILLISECOND);
                }
            };
            stream(&mut rig, gap_before);
            for _ in 0..pause / SECOND {
                rig.idle_until(rig.now + SECOND);
                rig.release();
            }
            stream(&mut rig, 105);
            assert!(rig.writes < 600 * 256 / 4, "{} writes", rig.writes / 256);
        }
    }

    #[test]
    fn writers_that_began_at_other_tokens_send_in_the_same_rounds() {
        for (workers, first) in [(256, 0), (255, 3), (230, 13)] {
            let (mut rig, mut sent_after) = (Rig::new(workers), vec![]);
            let queues = rig.flush.senders.indices();
            queues.clone().for_each(|queue| rig.flush.set_period(queue, 105 * MILLISECOND));
            for token in first..200 {
                let before = rig.writes;
                rig.send_to_all(6 << 10);
                queues.clone().for_each(|queue| rig.flush.note_tokens(queue, token..token + 1));
                rig.release();
                sent_after.extend((token >= 40 && !rig.holds_any()).then_some(token + 1));
                rig.idle_until(rig.now + 105 * MILLISECOND);
                assert!(token < 40 || rig.writes == before || token % 8 == 7, "{token} of {workers}");
            }
            assert_eq!(sent_after, Vec::from_iter((48..=200).step_by(8)));
        }
    }

    #[test]
    fn a_busy_shard_holds_for_the_longest_wait_whatever_it_has_learnt() {
        let (mut rig, mut out) = (Rig::new(256), vec![]);
        rig.send_to_all(8);
        rig.idle_until(rig.now + MILLISECOND);
        rig.send_to_all(8);
        rig.flush.release(rig.now, rig.now + LONGEST_WAIT / 2, false, |message| out.push(message));
        assert!(out.is_empty() && rig.flush.next_due() >= rig.now + LONGEST_WAIT / 2);
        rig.flush.release(rig.now, rig.now + LONGEST_WAIT / 2, true, |message| out.push(message));
        assert_eq!(out.len(), 256);
    }

    #[test]
    fn a_light_channel_beside_a_corner_turn_does_not_wait() {
        let ends = (0..257).map(|worker| Some((place(worker), (0, worker as StageId / 256))));
        let mut rig = Rig { flush: Flush::new(Slot::default(), ends), now: SECOND, writes: 0 };
        for _ in 0..100 {
            rig.send_to_all(8);
            assert!(rig.flush.destinations[256].messages.is_empty());
            rig.idle_until(rig.now + 105 * MILLISECOND);
        }
        assert!(rig.writes < 100 * 257 / 3, "{} writes", rig.writes);
    }

    #[test]
    fn a_rare_token_never_waits() {
        let mut rig = Rig::new(3);
        for _ in 0..1000 {
            rig.send_to_all(8);
            assert!(!rig.holds_any());
            rig.idle_until(rig.now + 10 * MILLISECOND);
        }
    }

    #[test]
    fn a_loop_loses_little_time_however_wide_it_is_and_however_many_tokens_go_round() {
        const LAP: Time = 100 * MICROSECOND;
        for (workers, tokens) in [(1, 1), (1, 20), (100, 1), (100, 3)] {
            let mut rig = Rig::new(workers);
            let (began, laps) = (rig.now, 20_000);
            for _ in 0..laps {
                for _ in 0..tokens {
                    rig.idle_until(rig.now + LAP / tokens);
                    rig.send_to_all(8);
                }
                while rig.holds_any() {
                    rig.idle_until(rig.flush.next_due());
                }
            }
            let slowdown = (rig.now - began) as f64 / (laps * LAP) as f64;
            assert!(slowdown < 1.05, "{workers} workers and {tokens} tokens take {slowdown} times as long");
        }
    }

    #[test]
    fn an_urgent_message_takes_those_before_it_along_in_order() {
        let (mut flush, mut out) = (Rig::new(2).flush, vec![]);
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
