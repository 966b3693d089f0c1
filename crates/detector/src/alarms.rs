//! At most one live alarm for each process.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use kahn_protocol::time::{NEVER, Time};

use crate::view::Local;

/// An alarm is only ever brought forward, so a process that blocks a million times a second sets few. Whoever
/// it wakes works out what is really due.
pub(crate) struct Alarms {
    due: Vec<Time>,
    heap: BinaryHeap<Reverse<(Time, Local)>>,
}

impl Alarms {
    pub fn new(processes: usize) -> Self {
        Self { due: vec![NEVER; processes], heap: BinaryHeap::new() }
    }

    #[inline]
    pub fn set(&mut self, process: Local, due: Time) {
        if due < self.due[process as usize] {
            self.due[process as usize] = due;
            self.heap.push(Reverse((due, process)));
        }
    }

    pub fn next(&self) -> Time {
        self.heap.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    pub fn pop(&mut self, now: Time) -> Option<Local> {
        while self.next() <= now {
            let Reverse((due, process)) = self.heap.pop()?;
            if self.due[process as usize] == due {
                self.due[process as usize] = NEVER;
                return Some(process);
            }
        }
        None
    }
}

/// A time between half of `delay` and all of it after `from`. Many processes get the same one, so that their
/// probes share a wake-up and a message.
pub(crate) fn shared_time(from: Time, delay: Time) -> Time {
    let due = from + delay;
    due - due % (delay / 2)
}
