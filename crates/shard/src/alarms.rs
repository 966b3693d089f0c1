//! What a shard has to do at set times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use kahn_protocol::time::{NEVER, Time};

use crate::index::ProcessIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Alarm {
    /// A paced source is due.
    Due(ProcessIndex),
    /// See whether a checkpoint has waited long enough.
    Checkpoint,
    /// Report how far the sinks that may write outside the store have read.
    Consumed,
    /// A process has become ready at the end of a turn.
    Turn,
    /// Let grown queues decay, and report usage.
    Housekeeping,
    /// A replay may need more room.
    Chase,
}

#[derive(Default)]
pub(crate) struct Alarms(BinaryHeap<Reverse<(Time, Alarm)>>);

impl Alarms {
    pub fn set(&mut self, due: Time, alarm: Alarm) {
        self.0.push(Reverse((due, alarm)));
    }

    pub fn next(&self) -> Time {
        self.0.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    /// The earliest that is due.
    pub fn pop_due(&mut self, now: Time) -> Option<Alarm> {
        if self.next() <= now { self.0.pop().map(|Reverse((_, alarm))| alarm) } else { None }
    }
}
