//! Letting a user's sink fail alone.
//!
//! A sink's first temporary error ends the run, since the tokens that it had read and not synced are gone. The leader then
//! has it [set apart](crate::processes) in the job's later runs, where **its tokens leave their queue only once `sync` has
//! returned for them**. So checkpoints, stops and mends always find it at a sound state, whether its destination is up or not,
//! and its backlog is that of any slow reader.
//!
//! After an error it syncs after one firing, and after twice as many each time that succeeds.
//!
//! The design is explained in `journal/decisions/sinks-that-fail-alone.md`.

use std::collections::BTreeMap;

use anyhow::Error;
use kahn_process::engine::{Blocked, Burst};
use kahn_process::{Start, Temporary};
use kahn_protocol::directive::Notice;
use kahn_protocol::limits::HUNG;
use kahn_protocol::retries::{FIRST_RETRY, LOCKS_LINGER, LONGEST_RETRY};
use kahn_protocol::time::Time;

use crate::Shard;
use crate::alarms::Alarm;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::Report;
use crate::processes::{Attempt, Wait};

/// For each sink that is set apart.
pub(crate) type Attempts = BTreeMap<ProcessIndex, Course>;

/// How one sink's attempts have gone.
#[derive(Default)]
pub(crate) struct Course {
    out_since: Option<Time>,
    /// It waits for the shard's own thread.
    returned: Option<Attempt>,
    /// Why the last ones failed, how many did in a row, and when the next is due.
    failure: Option<(String, u32, Time)>,
    /// The next has twice as many firings for each of these.
    successes: u32,
}

impl Shard {
    fn course(&mut self, index: ProcessIndex) -> &mut Course {
        self.attempts.entry(index).or_default()
    }

    pub(crate) fn start_apart(&mut self, index: ProcessIndex, start: Start) {
        let output = self.processes[index].output(0);
        self.channels.require_permits(output);
        self.permits.sinks.push(index);
        self.processes.start_apart(index, start, self.channels.permitted_earlier(output));
        self.course(index);
    }

    /// Why a sink that is set apart gets nowhere, if it does not.
    pub(crate) fn why_down(&self, index: ProcessIndex) -> Option<String> {
        let course = self.attempts.get(&index).filter(|_| self.processes[index].is_open())?;
        let is_hung = course.out_since.is_some_and(|since| self.now >= since + HUNG);
        let error = course.failure.as_ref().map(|(error, ..)| error.clone());
        error.or(is_hung.then(|| "its code has not returned".into()))
    }

    /// The leader is told again and again, so that a new one needs nothing kept for it.
    pub(crate) fn report_attempts(&mut self) {
        for &index in self.attempts.keys() {
            self.outbox.notify(Notice::Down(self.processes[index].id, self.why_down(index)));
        }
    }

    pub(crate) fn take_attempt(&mut self, index: ProcessIndex, attempt: Attempt) {
        let course = self.course(index);
        (course.out_since, course.returned) = (None, Some(attempt));
        if matches!(self.processes[index].wait, Wait::Timer | Wait::Saving) {
            self.wake_later(index);
        }
    }

    /// The turn of a sink that is set apart.
    #[cold]
    pub(crate) fn tend(&mut self, index: ProcessIndex) {
        if let Some(attempt) = self.course(index).returned.take() {
            return self.conclude(index, attempt);
        }
        let (now, course) = (self.now, self.course(index));
        if course.out_since.is_some() || course.failure.as_ref().is_some_and(|&(.., due)| now < due) {
            return self.rest(index);
        }
        let successes = course.successes;
        if !self.may_fire(index) {
            return;
        } else if self.processes[index].awaits_fresh_start() {
            self.fresh_sinks.push(index);
            self.permits.forget_leave(now);
            self.alarms.set(now, Alarm::Turn);
            return self.rest(index);
        }
        let firings = self.most_firings(index).min(2_u64.saturating_pow(successes)) as u32;
        let is_doomed = self.pausing.as_ref().is_some_and(|pausing| pausing.fires_singly(index));
        let firings = if is_doomed { 1 } else { firings };
        if self.sum_input(index, firings) {
            let until = self.channels.permit_of(self.processes[index].output(0));
            let attempt = self.processes.begin_attempt(index, self.channels.queues(), until, firings);
            self.outbox.reports.push(Report::Save(attempt.into()));
            self.course(index).out_since = Some(now);
            self.rest(index);
        }
    }

    /// It has been as still as a quiet source since it last got anywhere, so its queue grows for sinks that wait behind it.
    fn rest(&mut self, index: ProcessIndex) {
        self.block(index, Wait::Timer);
        self.processes.stay_quiet(index);
        for port in 0..self.processes[index].ports.inputs.len() {
            self.widen_for_attempts(self.processes[index].input(port));
        }
    }

    /// A queue grows only after seconds of standing still. Until then, slack keeps the sinks beside this one going.
    #[cold]
    pub(crate) fn widen_for_attempts(&mut self, input: QueueIndex) {
        if self.capacity.widen_if_full(&mut self.channels, input) {
            self.note_room(input);
        }
    }

    fn conclude(&mut self, index: ProcessIndex, attempt: Attempt) {
        // A mend must find the sink where its snapshot is.
        if self.is_frozen() {
            return self.block(index, Wait::Saving);
        }
        let (is_connecting, is_sound) = (attempt.is_connecting(), !attempt.has_failed());
        if is_sound
            && (self.processes[index].is_away
                || self.with_snapshots(|snapshots, cx| snapshots.holds_process(cx, index)))
        {
            self.course(index).returned = Some(attempt);
            return self.block(index, Wait::Saving);
        }
        // Going to a disk takes tokens out of the sum.
        if !self.sum_input(index, attempt.firings()) {
            return;
        }
        match self.processes.end_attempt(index, attempt, self.channels.queues_mut()) {
            Ok(Some(burst)) => self.note_burst(index, burst),
            Ok(None) => self.go_on_quietly(index),
            Err(error) => self.note_error(index, &error, is_connecting),
        }
    }

    fn go_on_quietly(&mut self, index: ProcessIndex) {
        self.rest(index);
        self.wake_later(index);
    }

    fn note_burst(&mut self, index: ProcessIndex, Burst { firings, blocked }: Burst) {
        self.processes.count_firings(index, firings, 0);
        // The copies may have ended where the real queue goes on.
        let blocked = blocked.filter(|&blocked| {
            let Blocked::Reading(port) = blocked else { return true };
            let queue = self.channels.queue(self.processes[index].input(port));
            queue.head() + queue.readable() < queue.wanted()
                && (queue.ending().is_none() || !queue.hole().is_empty())
        });
        let course = self.course(index);
        course.successes = course.successes.saturating_add((firings > 0).into());
        if (firings > 0 || blocked.is_some()) && course.failure.take().is_some() {
            self.report_attempts();
        }
        self.settle(index, blocked);
    }

    /// Under the guard of any other fresh start.
    pub(crate) fn start_apart_afresh(&mut self, index: ProcessIndex) {
        if !self.processes[index].awaits_fresh_start() {
            return;
        }
        match self.processes.start_apart_afresh(index) {
            Ok(()) => self.wake_later(index),
            Err(error) => self.note_error(index, &error, true),
        }
    }

    /// An earlier run may still hold the sink's locks, so for a while any error in connecting may pass.
    fn note_error(&mut self, index: ProcessIndex, error: &Error, is_connecting: bool) {
        if !(error.is::<Temporary>() || is_connecting && self.running_time() < LOCKS_LINGER) {
            return self.fail(index, error);
        }
        let (now, course) = (self.now, self.course(index));
        let earlier = course.failure.as_ref().map_or(0, |&(_, count, _)| count);
        let due = now + FIRST_RETRY.saturating_mul(2_u64.saturating_pow(earlier)).min(LONGEST_RETRY);
        (course.failure, course.successes) = (Some((format!("{error:#}"), earlier + 1, due)), 0);
        self.alarms.set(due, Alarm::Due(index));
        self.report_attempts();
        self.rest(index);
    }
}
