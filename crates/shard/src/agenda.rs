//! Which process runs next.
//!
//! A reader that has just been given tokens runs next, so data passes many stages while it is in cache.
//! Everything else takes turns, and so does a chain of readers that goes on too long.

use std::collections::VecDeque;

use index_vec::{IndexVec, index_vec};
use kahn_protocol::time::{MILLISECOND, Time};

use crate::index::ProcessIndex;
use crate::run::QUANTUM;

/// The longest that woken readers may keep the others waiting.
const STREAK: Time = 20 * MILLISECOND;
const STREAK_TURNS: u32 = 512;

/// The processes that can run. An entry is stale if its process has blocked since.
pub(crate) struct Agenda {
    next: Vec<ProcessIndex>,
    later: VecDeque<ProcessIndex>,
    listed: IndexVec<ProcessIndex, Listed>,
    streak_began: Time,
    streak_turns: u32,
    idle_time: Time,
    idle_since: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Listed {
    next: bool,
    later: bool,
}

impl Agenda {
    pub fn new(processes: usize) -> Self {
        Self {
            next: vec![],
            later: VecDeque::new(),
            listed: index_vec![Listed::default(); processes],
            streak_began: 0,
            streak_turns: 0,
            idle_time: 0,
            idle_since: None,
        }
    }

    /// Makes a process the next to run.
    #[inline]
    pub fn add_next(&mut self, process: ProcessIndex) {
        if !std::mem::replace(&mut self.listed[process].next, true) {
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
        if !std::mem::replace(&mut self.listed[process].later, true) {
            self.later.push_back(process);
        }
    }

    #[inline]
    pub fn choose(&mut self, now: Time, is_ready: impl Fn(ProcessIndex) -> bool) -> Option<ProcessIndex> {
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

    pub fn is_idle(&self) -> bool {
        self.idle_since.is_some()
    }

    /// The time for which it has had nothing to fire.
    pub fn idle_time(&self, now: Time) -> Time {
        self.idle_time + self.idle_since.map_or(0, |since| now.saturating_sub(since))
    }
}
