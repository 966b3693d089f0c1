//! Which process runs next.
//!
//! A reader that has just been given tokens runs next, so data passes many stages while it is in cache.
//! Everything else takes turns, and so does a chain of readers that goes on too long.
//!
//! Processes that [may wait](kahn_process::Declaration::may_wait) run when nothing else can, or when a writer is blocked on
//! them. However busy the others are, they have an eighth of the thread, so a wait for them is never a stall.

use std::collections::VecDeque;

use index_vec::IndexVec;
use kahn_protocol::time::{MILLISECOND, Time};

use crate::index::ProcessIndex;
use crate::run::QUANTUM;

/// The longest that woken readers may keep the others waiting.
const STREAK: Time = 20 * MILLISECOND;
const STREAK_TURNS: u32 = 512;
/// After a turn of one that may wait, the others go first for so many times as long, but for no longer than this.
const PRECEDENCE: Time = 7;
const LONGEST_PRECEDENCE: Time = 250 * MILLISECOND;

/// The processes that can run. An entry is stale if its process has blocked since.
pub(crate) struct Agenda {
    next: Vec<ProcessIndex>,
    later: VecDeque<ProcessIndex>,
    last: VecDeque<ProcessIndex>,
    listed: IndexVec<ProcessIndex, Listed>,
    /// When the present turn began, if it was taken from `last`.
    last_began: Option<Time>,
    /// For how long others may go before those in `last`, and since when they have.
    precedence: Time,
    passed_since: Option<Time>,
    streak_began: Time,
    streak_turns: u32,
    idle_time: Time,
    idle_since: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Listed {
    next: bool,
    later: bool,
    last: bool,
    may_wait: bool,
}

impl Agenda {
    /// Takes whether each process may wait.
    pub fn new(may_wait: impl Iterator<Item = bool>) -> Self {
        Self {
            next: vec![],
            later: VecDeque::new(),
            last: VecDeque::new(),
            listed: may_wait.map(|may_wait| Listed { may_wait, ..Listed::default() }).collect(),
            last_began: None,
            precedence: LONGEST_PRECEDENCE,
            passed_since: None,
            streak_began: 0,
            streak_turns: 0,
            idle_time: 0,
            idle_since: None,
        }
    }

    pub fn may_wait(&self, process: ProcessIndex) -> bool {
        self.listed[process].may_wait
    }

    /// Makes a process the next to run.
    #[inline]
    pub fn add_next(&mut self, process: ProcessIndex) {
        if self.listed[process].may_wait {
            self.add_last(process);
        } else if !std::mem::replace(&mut self.listed[process].next, true) {
            self.next.push(process);
        }
    }

    /// Has a process that could go on do so after those that it is about to wake, while their state is still in the
    /// cache. Together they keep the thread no longer than it could alone.
    #[inline]
    pub fn repeat(&mut self, process: ProcessIndex, now: Time) {
        if now < self.streak_began + QUANTUM {
            self.add_next(process);
        }
    }

    /// Lets a process run when the others have had their turn.
    #[inline]
    pub fn add_later(&mut self, process: ProcessIndex) {
        if self.listed[process].may_wait { self.add_last(process) } else { self.add_in_turn(process) }
    }

    /// A writer is blocked on this process, which may therefore wait no longer.
    #[inline]
    pub fn note_full_input(&mut self, process: ProcessIndex) {
        if self.listed[process].last {
            self.add_in_turn(process);
        }
    }

    #[inline]
    fn add_in_turn(&mut self, process: ProcessIndex) {
        if !std::mem::replace(&mut self.listed[process].later, true) {
            self.later.push_back(process);
        }
    }

    fn add_last(&mut self, process: ProcessIndex) {
        if !std::mem::replace(&mut self.listed[process].last, true) {
            self.last.push_back(process);
        }
    }

    #[inline]
    pub fn choose(&mut self, now: Time, is_ready: impl Fn(ProcessIndex) -> bool) -> Option<ProcessIndex> {
        if let Some(began) = self.last_began.take() {
            self.precedence = LONGEST_PRECEDENCE.min(PRECEDENCE * now.saturating_sub(began));
        }
        if !self.last.is_empty()
            && now > *self.passed_since.get_or_insert(now) + self.precedence
            && let Some(process) = self.choose_last(now, &is_ready)
        {
            return Some(process);
        }
        self.choose_first(now, &is_ready).or_else(|| self.choose_last(now, &is_ready))
    }

    fn choose_last(&mut self, now: Time, is_ready: impl Fn(ProcessIndex) -> bool) -> Option<ProcessIndex> {
        self.passed_since = None;
        while let Some(process) = self.last.pop_front() {
            self.listed[process].last = false;
            if is_ready(process) {
                self.last_began = Some(now);
                return Some(process);
            }
        }
        None
    }

    #[inline]
    fn choose_first(&mut self, now: Time, is_ready: impl Fn(ProcessIndex) -> bool) -> Option<ProcessIndex> {
        if self.streak_turns >= STREAK_TURNS || now >= self.streak_began + STREAK {
            while let Some(process) = self.next.pop() {
                self.listed[process].next = false;
                self.add_later(process);
            }
        }
        while let Some(process) = self.next.pop() {
            self.listed[process].next = false;
            if is_ready(process) {
                self.streak_turns += 1;
                return Some(process);
            }
        }
        (self.streak_began, self.streak_turns) = (now, 0);
        while let Some(process) = self.later.pop_front() {
            self.listed[process].later = false;
            if is_ready(process) {
                return Some(process);
            }
        }
        None
    }

    /// Notes whether the shard has nothing to fire from now on.
    pub fn set_idle(&mut self, now: Time, is_idle: bool) {
        (self.idle_time, self.idle_since) = (self.idle_time(now), is_idle.then_some(now));
    }

    /// Whether it has nothing to fire but what may wait, for which no message should be held.
    pub fn is_at_leisure(&self) -> bool {
        self.idle_since.is_some()
            || self.last_began.is_some() && self.next.is_empty() && self.later.is_empty()
    }

    /// The time for which it has had nothing to fire.
    pub fn idle_time(&self, now: Time) -> Time {
        self.idle_time + self.idle_since.map_or(0, |since| now.saturating_sub(since))
    }
}
