//! When a worker sends output that doesn't fill an object, and who gathers its small objects with others'.

use kahn_protocol::control::Gatherers;
use kahn_protocol::limits::SHORTEST_OUTPUT_GAP;
use kahn_protocol::time::{SECOND, Time};

use super::class::Class;
use crate::io::{Gathering, Io};

pub(super) struct Pacing {
    /// As the leader last said.
    gap: Time,
    pub gatherers: Option<Gatherers>,
    /// A run of one worker has nobody to share objects with.
    is_alone: bool,
}

impl Pacing {
    pub fn new(workers: usize) -> Self {
        Self { gap: SHORTEST_OUTPUT_GAP, gatherers: None, is_alone: workers == 1 }
    }

    pub fn obey(&mut self, gap: Time, gatherers: Option<Gatherers>) {
        (self.gap, self.gatherers) = (gap, gatherers.filter(|_| !self.is_alone));
    }

    /// Each put under way after the first adds a gap, so a slow store gets fewer and not more.
    pub fn delay(&self, in_flight: usize) -> Time {
        in_flight.saturating_sub(1) as Time * self.gap
    }

    /// The next is due at a multiple of the gap by the date, so that all workers' output reaches its gatherer at
    /// once. If their dates differ, it is only gathered less well.
    pub fn next_round(&self, io: &Io) -> Time {
        let wait = self.gap - (io.unix * SECOND as f64) as Time % self.gap;
        // A timer may fire just before the date reaches the multiple.
        io.now + if wait < self.gap / 8 { wait + self.gap } else { wait }
    }

    /// How long output waits for more that comes with it.
    pub fn window(&self) -> Time {
        self.gap / 8
    }

    /// A checkpoint's parts come further apart, and nobody reads them soon.
    pub fn gather(&self, group: String, class: Class, patience: Time) -> Option<Gathering> {
        let window = if class == Class::Checkpoint { self.gap / 2 } else { self.window() };
        self.gatherers.map(|by| Gathering { by, group, window, patience })
    }
}
