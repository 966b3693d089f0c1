//! Which process runs next.
//!
//! A reader that has just been given tokens runs next, so data passes many stages while it is in cache.
//! Everything else takes turns, and so does a chain of readers that goes on too long.
//!
//! Lengthy firings are spread out among the rest. They are limited by arithmetic and the rest by memory, so
//! workers that did each in one run, at the same time as all others, would wait for a memory that is idle in between.

use std::collections::VecDeque;

use super::schedule::QUANTUM;
use super::{Shard, Wait};
use crate::time::{MILLISECOND, Time};

/// The longest that woken readers may keep the others waiting.
const STREAK: Time = 20 * MILLISECOND;
const STREAK_QUANTA: u32 = 512;
const LENGTHY: Time = 6 * MILLISECOND;

/// The processes that can run. An entry is stale if its process has blocked since.
#[derive(Default)]
pub(super) struct Agenda {
    next: Vec<usize>,
    later: VecDeque<usize>,
    lengthy: VecDeque<usize>,
    /// Until then a lengthy firing starts only if nothing else can.
    lengthy_at: Time,
    streak_began: Time,
    streak_quanta: u32,
    /// The process in a long firing.
    pub firing: Option<usize>,
}

/// The scheduler's notes on a process.
pub(super) struct Pace {
    /// About the longest that its recent firings took.
    pub firing_time: Time,
    in_next: bool,
    in_later: bool,
    in_lengthy: bool,
    /// It became useless during a long firing.
    pub stick_after_firing: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            firing_time: QUANTUM,
            in_next: false,
            in_later: false,
            in_lengthy: false,
            stick_after_firing: false,
        }
    }
}

impl Shard {
    /// Makes a process the next to run.
    #[inline]
    pub(super) fn wake(&mut self, index: usize) {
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
        while let Some(index) = self.agenda.next.pop() {
            self.slots[index].pace.in_next = false;
            if self.may_start_now(index) {
                self.agenda.streak_quanta += 1;
                return Some(index);
            }
        }
        (self.agenda.streak_began, self.agenda.streak_quanta) = (self.now, 0);
        loop {
            let agenda = &mut self.agenda;
            if (self.now >= agenda.lengthy_at || agenda.later.is_empty())
                && let Some(index) = agenda.lengthy.pop_front()
            {
                self.slots[index].pace.in_lengthy = false;
                if self.slots[index].wait == Wait::Ready {
                    return Some(index);
                }
            } else {
                let index = agenda.later.pop_front()?;
                self.slots[index].pace.in_later = false;
                if self.may_start_now(index) {
                    return Some(index);
                }
            }
        }
    }

    /// Whether a process is ready and quick. One that is ready but lengthy is put in line.
    #[inline]
    fn may_start_now(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        let (is_ready, is_lengthy) = (slot.wait == Wait::Ready, slot.pace.firing_time >= LENGTHY);
        if is_ready && is_lengthy && !std::mem::replace(&mut slot.pace.in_lengthy, true) {
            self.agenda.lengthy.push_back(index);
        }
        is_ready && !is_lengthy
    }

    /// After a lengthy firing, gives the others as long on average.
    pub(super) fn space_out(&mut self, index: usize, took: Time) {
        if self.slots[index].pace.firing_time >= LENGTHY {
            // The clock's last digits keep workers out of step.
            self.agenda.lengthy_at = self.now + self.now % 256 * took / 128;
        }
    }
}
