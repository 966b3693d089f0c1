//! One station's progress against this machine's monotonic clock.

use std::time::Duration;

use super::Arrival;

#[derive(Clone, Copy)]
pub struct Pace {
    /// The end of its last frame, and when that came.
    pub last: (u64, Duration),
    /// That frame's [lead](Arrival::lead).
    pub latest: i64,
    /// The greatest lead of late. It is nearest to the station's clock, since the network only delays.
    pub quickest: i64,
    /// The least lead of late.
    pub slowest: i64,
    /// The median lead of late.
    pub typical: i64,
}

impl Pace {
    pub fn new(&Arrival { ref frame, at, lead, .. }: &Arrival) -> Self {
        Self { last: (frame.end(), at), latest: lead, quickest: lead, slowest: lead, typical: lead }
    }

    pub fn hear(&mut self, &Arrival { ref frame, at, lead, .. }: &Arrival) {
        let length = frame.samples.len() as i64;
        self.quickest = (self.quickest - length / 64).max(lead);
        self.slowest = (self.slowest + length / 64).min(lead);
        self.typical = lead.clamp(self.typical - length / 8, self.typical + length / 8);
        (self.last, self.latest) = ((frame.end(), at.max(self.last.1)), lead);
    }
}
