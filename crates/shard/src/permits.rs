//! Having the log permit what users' sinks do outside the store, before they do it.
//!
//! A worker that was paused or cut off cannot know that its run has been replaced, but the log takes nothing from that
//! run. [`Channels`](crate::channels::Channels) keeps what each sink may read; here the shard asks and is answered.
//!
//! Tokens wait for their permit in the sink's queue, so it reads at most one queueful for each commit. A queue with no
//! stated capacity widens for that. Behind a stated one, the sink has the log hurry.
//!
//! The design is explained in `journal/decisions/stated-capacity-before-a-users-sink.md`.

use kahn_protocol::directive::{Notice, Permit};
use kahn_protocol::time::{Clock, SECOND, Time};

use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Wait;
use crate::{Phase, Shard};

/// Leave to start afresh is good for this long after it was asked for, which is less than it takes to replace a silent
/// worker. It doubles whenever the log was slower than that.
const FRESH_FOR: Time = SECOND;
/// A sink's queue widens until it keeps the sink busy for this many waits for the log.
const WAITS_OF_WORK: u64 = 4;
/// How long tokens that no run has read may keep a replay from being over.
const LONGEST_WAIT_TO_COMPARE: Time = 5 * SECOND;
/// How long they may put off the checkpoint before a sink's failure.
const LONGEST_WAIT_WHEN_STOPPED: Time = 3 * SECOND;

#[derive(Default)]
pub(crate) struct Permits {
    /// The sinks that have started, and need them.
    pub sinks: Vec<ProcessIndex>,
    is_asking: bool,
    /// A sink has used its permit up. The next is asked for once its writer has had a turn, so that it covers more.
    pub is_wanted: bool,
    /// When the last one that came was asked for, and how many have been too old for a fresh start.
    last: Option<Time>,
    stale: u32,
    /// One that was asked for before this time is no leave to start afresh.
    leave_since: Time,
    /// How long the last one took to come.
    waited: Time,
}

impl Permits {
    /// A fresh start has come up, of which the leader must hear before it gives leave.
    pub fn forget_leave(&mut self, now: Time) {
        self.leave_since = now;
    }
}

impl Shard {
    /// Starts sinks afresh, if the log has just shown that this run is the job's latest. If not, this asks.
    pub(crate) fn with_leave_to_start(&mut self, clock: &impl Clock, start: impl FnOnce(&mut Self)) {
        let last = self.permits.last.take().filter(|&asked_at| asked_at >= self.permits.leave_since);
        let Some(asked_at) = last else { return self.ask_for_permit() };
        clock.unless_paused(|| {
            if clock.now() < asked_at + (FRESH_FOR << self.permits.stale) {
                return start(self);
            }
            self.permits.stale += 1;
            self.ask_for_permit();
        });
    }

    /// One request is for all of the shard's sinks, and only one is under way.
    pub(crate) fn ask_for_permit(&mut self) {
        if std::mem::replace(&mut self.permits.is_asking, true) {
            return;
        }
        let mut sinks = vec![];
        for &index in &self.permits.sinks {
            let process = &self.processes[index];
            if !process.is_open() {
                continue;
            } else if self.channels.wait_to_compare(self.now, process.output(0)) >= LONGEST_WAIT_TO_COMPARE {
                // This reaches the log before any stop or change that it lets happen.
                sinks.push((process.id, self.channels.forgo_comparison(process.output(0))));
            } else if self.channels.firings_permitted(process.output(0)) < u64::MAX {
                match self.channels.claim_input(process.output(0)) {
                    Ok(claim) => sinks.push((process.id, claim)),
                    Err(_) => return self.halt(Notice::Diverged(process.id)),
                }
            }
        }
        let mut inputs = self.permits.sinks.iter().flat_map(|&index| self.processes[index].inputs());
        let is_pressing = inputs.any(|queue| self.capacity.is_stated(queue));
        self.outbox.notify(Notice::AskFor(Permit {
            thread: self.slot.thread,
            asked_at: self.now,
            sinks,
            is_pressing,
        }));
    }

    pub(crate) fn take_permit(&mut self, permit: Permit) {
        (self.permits.is_asking, self.permits.last) = (false, Some(permit.asked_at));
        // One long wait is an outage, which no queue widens for.
        let waited = self.now - permit.asked_at;
        let wait = std::mem::replace(&mut self.permits.waited, waited).min(waited);
        for (id, consumed) in permit.sinks {
            let index = self.processes.find(id).expect("it asked for its own");
            self.widen_for_permits(index, &consumed.positions, wait);
            self.channels.permit(self.processes[index].output(0), consumed.positions);
        }
        for index in self.permits.sinks.clone() {
            self.release(index);
        }
    }

    /// A permit covers only tokens that have arrived, so a small queue would hold its sink to a few for each commit.
    fn widen_for_permits(&mut self, index: ProcessIndex, permitted: &[u64], wait: Time) {
        let process = &self.processes[index];
        let unread = |(queue, until): (QueueIndex, &u64)| {
            (queue, until.saturating_sub(self.channels.queue(queue).head()))
        };
        let unread = Vec::from_iter(process.inputs().zip(permitted).map(unread));
        let work = unread.iter().map(|&(queue, tokens)| self.time_to_read(index, queue, tokens)).max();
        // Its firings have been timed only once it has read some tokens, and come back for more.
        let is_held_back = process.wait == Wait::Saving
            && self.channels.has_read_lately(process.output(0))
            && work < Some(WAITS_OF_WORK * wait);
        for (queue, tokens) in unread.into_iter().filter(|_| is_held_back) {
            if 2 * tokens >= self.channels.queue(queue).len()
                && self.capacity.widen_if_full(&mut self.channels, queue)
            {
                self.note_room(queue);
            }
        }
    }

    fn time_to_read(&self, index: ProcessIndex, queue: QueueIndex, tokens: u64) -> Time {
        let firings = tokens / u64::from(self.channels[queue].footprint.read_tokens.max(1));
        firings.saturating_mul(self.processes[index].firing_time)
    }

    /// Whether a process may fire, as far as permits go. If not, it waits for one.
    #[inline]
    pub(crate) fn has_permit(&mut self, index: ProcessIndex) -> bool {
        self.firings_permitted(index) > 0 || self.has_permit_for_next(index)
    }

    /// Its permit doesn't cover the most that it has declared, but its next firing may read far less.
    #[cold]
    fn has_permit_for_next(&mut self, index: ProcessIndex) -> bool {
        let process = &self.processes[index];
        let rest = self.channels.rest_of_permit(process.output(0)).filter(|_| !process.is_away);
        match rest.map(|until| self.processes.reads_below(index, self.channels.queues_mut(), &until)) {
            Some(Ok(true)) => return true,
            Some(Err(error)) => self.fail(index, &error),
            Some(Ok(false)) | None => {
                self.block(index, Wait::Saving);
                self.permits.is_wanted = true;
            }
        }
        false
    }

    #[inline]
    pub(crate) fn firings_permitted(&self, index: ProcessIndex) -> u64 {
        let process = &self.processes[index];
        if process.is_own_sink { self.channels.firings_permitted(process.output(0)) } else { u64::MAX }
    }

    pub(crate) fn check_permitted(&mut self) {
        for index in self.permits.sinks.clone() {
            let (process, is_running) = (&self.processes[index], matches!(self.phase, Phase::Running { .. }));
            let (id, output) = (process.id, process.output(0));
            if !is_running || !process.is_open() {
                continue;
            } else if self.channels.check_permitted(output).is_err() {
                return self.halt(Notice::Diverged(id));
            }
            for (queue, tokens) in self.channels.unread_to_compare(output) {
                self.make_room_to_compare(queue, tokens);
            }
            if self.channels.wait_to_compare(self.now, output) >= LONGEST_WAIT_TO_COMPARE {
                self.ask_for_permit();
            }
        }
    }

    /// The queue may be smaller than it was in the earlier run.
    fn make_room_to_compare(&mut self, index: QueueIndex, tokens: u64) {
        let (end, queue) = (&self.channels[index], self.channels.queue(index));
        let (from, each) = (end.share, queue.weight().div_ceil(queue.len().max(1)));
        let to = tokens.saturating_mul(each).max(from) + end.footprint.sizes.heaviest();
        if end.is_channel()
            && 2 * queue.weight() > from
            && self.capacity.pinned(index) == 0
            && self.capacity.widen_to_compare(self.now, &mut self.channels, index, to - from)
        {
            self.note_room(index);
        }
    }

    /// A sink that is kept from a firing cannot repeat all that earlier runs may have read. But a mend changes no token that is
    /// written. So this returns how many of those have yet to come, as far as its queues can hold them. They may be far
    /// off, or behind a deadlock that no sink now waits on, and without them a mend is only refused. So it soon gives up.
    pub(crate) fn await_permitted(&mut self, index: ProcessIndex) -> u64 {
        if self.now >= self.processes[index].blocked_since + LONGEST_WAIT_WHEN_STOPPED {
            return 0;
        }
        let mut left = 0;
        for (input, until) in self.channels.permitted_to_arrive(self.processes[index].output(0)) {
            if self.channels.is_full(input) {
                self.make_room_to_compare(input, until - self.channels.queue(input).head());
            }
            if !self.channels.is_full(input) {
                left += until - self.channels.queue(input).pushed();
                self.want(input, until);
            }
        }
        left
    }

    /// For a shard that is frozen, so that a mend finds each sink just where the log has it.
    pub(crate) fn surrender_permits(&mut self) {
        let read = |&index: &ProcessIndex| {
            let process =
                Some(&self.processes[index]).filter(|it| !it.has_tried_more(self.channels.queues()))?;
            Some((process.id, self.channels.surrender_permit(process.output(0))?))
        };
        let consumed = Vec::from_iter(self.permits.sinks.iter().filter_map(read));
        if !consumed.is_empty() && matches!(self.phase, Phase::Running { .. }) {
            self.outbox.notify(Notice::Consumed(consumed));
        }
    }
}
