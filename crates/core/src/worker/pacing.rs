//! When a worker sends output that doesn't fill an object, and who gathers its small objects with others'.

use kahn_protocol::limits::SHORTEST_OUTPUT_GAP;
use kahn_protocol::lives::{Lives, Seat};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use crate::io::{Gathering, Io};

/// More would make a gatherer's share of the traffic a burden to its own processes.
const WORKERS_PER_GATHERER: usize = 50;

pub(super) struct Pacing {
    /// As the leader last said.
    pub gap: Time,
    gatherer: Option<(Seat, Contact)>,
    next: Time,
}

impl Pacing {
    pub fn new(workers: &[Contact], index: u32) -> Self {
        // Neighbours tend to have like sinks, so they are dealt to different gatherers.
        let gatherers = workers.len().div_ceil(WORKERS_PER_GATHERER);
        let seat = (workers.len() > 1).then(|| workers.len() - 1 - index as usize % gatherers);
        Self { gap: SHORTEST_OUTPUT_GAP, gatherer: seat.map(|seat| (seat as Seat, workers[seat])), next: 0 }
    }

    /// Gathering goes with the seat.
    pub fn follow(&mut self, lives: &Lives) {
        for (seat, life) in lives.iter() {
            self.gatherer.iter_mut().filter(|(own, _)| *own == seat).for_each(|it| it.1 = life.worker);
        }
    }

    /// Each put under way after the first adds a gap, so a slow store gets fewer and not more.
    pub fn due(&self, in_flight: usize) -> Time {
        self.next + in_flight.saturating_sub(1) as Time * self.gap
    }

    /// The next is due at a multiple of the gap by the date, so that all workers' output reaches its gatherer at
    /// once. If their dates differ, it is only gathered less well.
    pub fn note_sent(&mut self, io: &Io) {
        let wait = self.gap - (io.unix * SECOND as f64) as Time % self.gap;
        // A timer may fire just before the date reaches the multiple.
        self.next = io.now + if wait < self.gap / 8 { wait + self.gap } else { wait };
    }

    pub fn gather_output(&self, group: String) -> Option<Gathering> {
        self.gather(group, self.gap / 8)
    }

    /// A checkpoint's parts come further apart, and nobody reads them soon.
    pub fn gather_part(&self, group: String) -> Option<Gathering> {
        self.gather(group, self.gap / 2)
    }

    pub fn gatherer(&self) -> Option<Contact> {
        self.gatherer.map(|(_, by)| by)
    }

    fn gather(&self, group: String, window: Time) -> Option<Gathering> {
        self.gatherer().map(|by| Gathering { by, group, window })
    }
}
