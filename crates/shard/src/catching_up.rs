//! Giving a replay the room that the first run had, so that it never waits for a clock or for new input.
//!
//! Slack, windows and late growths are in no snapshot, yet saved output comes to rest on them. So from a second into a run, each process
//! that has something to repeat sends a *chase* along its waits. The first full queue that can have slack gets a little more, whether
//! or not it is being read, until the replay is over.
//!
//! A stated capacity has no slack. But a source waits only once it is beyond all that an earlier run had of it. So a chase that
//! ends at one has shown that the earlier run had more room on the way, and its first full queue grows, as for a starved sink.
//!
//! The design is explained in `journal/decisions/room-for-a-replay.md`.

use std::collections::BTreeSet;

use kahn_detector::MOST_HOPS;
use kahn_protocol::time::{MILLISECOND, Time};

use crate::alarms::Alarm;
use crate::channels::Far;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{ChannelMessage, Chase, FullEnd, Message};
use crate::processes::Wait;
use crate::{Phase, Shard};

/// A queue gains little each time, so that it gets hardly more than the replay needs.
const CHASE_GAP: Time = 50 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Chases {
    /// The processes that some have lately passed, each with the queue that it might grow. No other need pass them.
    passed: BTreeSet<(ProcessIndex, Option<FullEnd>, bool)>,
    passed_since: Time,
    /// [`Alarm::Chase`] is set.
    is_due: bool,
}

impl Shard {
    /// `may_grow` is set once a second. In between, chases only give slack.
    pub(crate) fn make_room_to_catch_up(&mut self, may_grow: bool) {
        let (chase, mut is_behind) = (Chase { may_grow, ..Chase::default() }, false);
        for index in self.processes.indexes() {
            if self.repeats_earlier_run(index) {
                self.chase(index, chase.clone());
                is_behind = true;
            }
        }
        // A new life does not know that it has yet to take kept tokens, or to end.
        for queue in self.channels.indexes() {
            if self.channels.has_reader_behind(queue) {
                let unsent = self.channels.weigh_sent_again(queue);
                let chain = vec![self.processes[self.channels[queue].owner()].id];
                self.pass_chase_on(queue, unsent, Chase { chain, ..chase.clone() });
            }
        }
        self.chases.is_due &= may_grow;
        if is_behind && !std::mem::replace(&mut self.chases.is_due, true) {
            self.alarms.set(self.now + CHASE_GAP, Alarm::Chase);
        }
    }

    fn repeats_earlier_run(&self, index: ProcessIndex) -> bool {
        let outputs = || self.processes[index].outputs();
        !outputs().any(|queue| self.channels.awaits_reader(queue))
            && (self.written_to_replay(index) > 0
                || outputs().any(|queue| self.channels.permitted_to_replay(queue) > 0))
    }

    fn pass_chase_on(&mut self, queue: QueueIndex, unsent: u64, chase: Chase) {
        let (share, chase) = (self.channels[queue].share, chase.into());
        self.channels.tell(queue, ChannelMessage::Chase { chase, unsent, share }, &mut self.outbox);
    }

    /// See [`ChannelMessage::Chase`].
    pub(crate) fn take_chase(&mut self, queue: QueueIndex, mut chase: Chase, unsent: u64, far_share: u64) {
        let index = self.channels[queue].owner();
        let is_in_flight = [Wait::Read(queue), Wait::Write(queue)].contains(&self.processes[index].wait);
        if is_in_flight || self.channels[queue].closed || !matches!(self.phase, Phase::Running { .. }) {
            return;
        } else if unsent > 0 {
            if self.widen_for_replay(queue, unsent) {
                return;
            }
            chase.full.get_or_insert(FullEnd { slot: self.slot, queue: queue.raw(), far_share });
        }
        self.chase(index, chase);
    }

    pub(crate) fn chase(&mut self, mut index: ProcessIndex, mut chase: Chase) {
        if self.now >= self.chases.passed_since + CHASE_GAP / 2 {
            (self.chases.passed, self.chases.passed_since) = (BTreeSet::new(), self.now);
        }
        // One that comes round is the detector's business, or has met waits that did not hold together.
        while !chase.chain.contains(&self.processes[index].id)
            && self.chases.passed.insert((index, chase.full, chase.may_grow))
        {
            let process = &self.processes[index];
            if chase.full.is_none() && chase.chain.len() == MOST_HOPS / 2 {
                chase.chain.drain(1..MOST_HOPS / 4);
            } else if chase.chain.len() == MOST_HOPS {
                return;
            }
            chase.chain.push(process.id);
            let waited = self.now.saturating_sub(process.blocked_since);
            chase.waited = Some(chase.waited.map_or(waited, |least| least.min(waited)));
            match process.wait {
                _ if process.is_quiet() && self.is_source(index) => return self.end_chase(index, chase),
                Wait::Read(queue) => match self.channels[queue].writer {
                    Some(writer) => index = writer,
                    None => return self.pass_chase_on(queue, 0, chase),
                },
                Wait::Write(queue) if self.lacks_room(queue) => {
                    if self.widen_for_replay(queue, 0) {
                        return;
                    }
                    let Some(reader) = self.channels[queue].reader else {
                        return self.pass_chase_on(queue, self.channels.queue(queue).weight(), chase);
                    };
                    chase.full.get_or_insert(FullEnd { slot: self.slot, queue: queue.raw(), far_share: 0 });
                    index = reader;
                }
                _ => return,
            }
        }
    }

    /// Whether a queue's writer waits for its reader, and not for the store, the disk or a connection.
    fn lacks_room(&self, queue: QueueIndex) -> bool {
        self.channels[queue].is_channel()
            && !self.channels.awaits_reader(queue)
            && !self.spills.is_busy(queue)
            && !self.snapshots.holds_tokens(queue, self.channels.queue(queue))
    }

    fn widen_for_replay(&mut self, queue: QueueIndex, unsent: u64) -> bool {
        let is_wider = self.capacity.widen_for_replay(self.now, &mut self.channels, queue, unsent);
        if is_wider {
            self.note_room(queue);
        }
        is_wider
    }

    /// A source may be short of where an earlier run was, if the leader holds it or it only waits for its journal.
    fn end_chase(&mut self, source: ProcessIndex, chase: Chase) {
        let (process, queues) = (&self.processes[source], self.channels.queues());
        let is_held = process.is_at_hold(queues) || process.firings_allowed(queues) == 0;
        let is_reading = |queue| matches!(&self.channels[queue].far, Far::Journal(end) if !end.has_caught_up);
        match chase.full.filter(|_| chase.may_grow && !is_held && !process.inputs().any(is_reading)) {
            Some(full) if full.slot == self.slot => self.grow_for_replay(chase),
            Some(FullEnd { slot, queue, .. }) => {
                self.outbox.held.send(slot, Message::Channel(queue, ChannelMessage::Grow(chase.into())))
            }
            None => {}
        }
    }
}
