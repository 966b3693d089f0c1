//! Which process runs next.
//!
//! A reader that has just been given tokens runs next, so data passes many stages while it is in cache.
//! Everything else takes turns, and so does a chain of readers that goes on too long.

use std::collections::VecDeque;

use kahn_protocol::time::{MILLISECOND, Time};

use super::batching::Batching;
use super::schedule::QUANTUM;
use super::{Shard, Wait};

/// The longest that woken readers may keep the others waiting.
const STREAK: Time = 20 * MILLISECOND;
const STREAK_QUANTA: u32 = 512;

/// The processes that can run. An entry is stale if its process has blocked since.
#[derive(Default)]
pub(super) struct Agenda {
    next: Vec<usize>,
    later: VecDeque<usize>,
    streak_began: Time,
    streak_quanta: u32,
    /// The process in a long firing.
    pub firing: Option<usize>,
}

/// The scheduler's notes on a process.
pub(super) struct Pace {
    /// About the longest that its recent firings took.
    pub firing_time: Time,
    /// It edits in place, and is not a source, which may have to stop at a given token.
    pub may_relay: bool,
    pub batching: Batching,
    in_next: bool,
    in_later: bool,
    /// It became useless during a long firing.
    pub stick_after_firing: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            firing_time: QUANTUM,
            may_relay: false,
            batching: Batching::default(),
            in_next: false,
            in_later: false,
            stick_after_firing: false,
        }
    }
}

impl Shard {
    /// Makes a process the next to run.
    #[inline]
    pub(super) fn wake(&mut self, index: usize) {
        if self.slots[index].pace.batching.is_on(self.now) {
            return self.wake_later(index);
        }
        self.make_ready(index);
        if !std::mem::replace(&mut self.slots[index].pace.in_next, true) {
            self.agenda.next.push(index);
        }
    }

    /// Lets a process run when the others have had their turn.
    #[inline]
    pub(super) fn wake_later(&mut self, index: usize) {
        self.make_ready(index);
        if !std::mem::replace(&mut self.slots[index].pace.in_later, true) {
            self.agenda.later.push_back(index);
        }
    }

    #[inline]
    fn make_ready(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        (slot.wait, slot.since) = (Wait::Ready, self.now);
    }

    #[inline]
    pub(super) fn choose(&mut self) -> Option<usize> {
        let agenda = &mut self.agenda;
        if agenda.streak_quanta >= STREAK_QUANTA || self.now >= agenda.streak_began + STREAK {
            for index in agenda.next.drain(..).rev() {
                let pace = &mut self.slots[index].pace;
                pace.in_next = false;
                if !std::mem::replace(&mut pace.in_later, true) {
                    agenda.later.push_back(index);
                }
            }
        }
        while let Some(index) = agenda.next.pop() {
            self.slots[index].pace.in_next = false;
            if self.slots[index].wait == Wait::Ready {
                agenda.streak_quanta += 1;
                return Some(index);
            }
        }
        (agenda.streak_began, agenda.streak_quanta) = (self.now, 0);
        let mut passes = agenda.later.len();
        while let Some(index) = self.agenda.later.pop_front() {
            if self.slots[index].pace.batching.is_on(self.now) && passes > 0 && self.defers(index) {
                passes -= 1;
                self.agenda.later.push_back(index);
                continue;
            }
            let slot = &mut self.slots[index];
            slot.pace.in_later = false;
            if slot.wait == Wait::Ready {
                return Some(index);
            }
        }
        None
    }
}
