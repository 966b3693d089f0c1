//! Frames that came in time after a break, until they have shown their delay.
//!
//! One frame shows little: it may have waited in its sender or on the way, by just as much as its clock has stepped
//! forward. Only the quickest has not waited, and in a burst that is the last.

use std::collections::VecDeque;

use super::Arrival;
use super::pace::Pace;
use super::route::Terms;

/// Frames have shown their delay once they last this many times as long as their leads differ.
const SPREADS: i64 = 4;

/// The [leads](Arrival::lead) of the first frames after a break.
pub struct Envelope {
    pub quickest: i64,
    /// The most that a frame has gained on an earlier one.
    pub rise: i64,
    /// Whether enough have come that none will be much quicker.
    pub is_known: bool,
}

pub struct Trial {
    /// That of the frames before the break.
    pub before: Option<Pace>,
    /// The least [lag](Terms::lag) that the stations have had since.
    pub lag: i64,
    /// The position of the frame that came last.
    pub last: u64,
    /// By position. There may be further breaks between them.
    pub frames: VecDeque<Arrival>,
}

impl Trial {
    pub fn new(before: Option<Pace>, terms: &Terms) -> Self {
        Self { before, lag: terms.lag, last: 0, frames: VecDeque::new() }
    }

    pub fn covers(&self, position: u64) -> bool {
        self.before.is_none_or(|it| it.last.0 <= position)
    }

    pub fn add(&mut self, arrival: Arrival) {
        self.last = arrival.frame.position;
        self.frames.insert(self.frames.partition_point(|it| it.frame.position <= self.last), arrival);
    }

    /// Takes out the first frame, as a right one.
    pub fn pass(&mut self) -> Option<Arrival> {
        let arrival = self.frames.pop_front()?;
        if self.covers(arrival.frame.position) {
            self.before.get_or_insert(Pace::new(&arrival)).hear(&arrival);
        }
        Some(arrival)
    }

    /// # Panics
    /// If it has no frames.
    pub fn envelope(&self, terms: &Terms) -> Envelope {
        let (mut slowest, mut end, mut length) = (self.frames[0].lead, self.frames[0].frame.end(), 0);
        let mut envelope = Envelope { quickest: slowest, rise: 0, is_known: false };
        for &Arrival { ref frame, lead, .. } in &self.frames {
            if frame.position < end {
                continue;
            }
            (slowest, end, length) = (slowest.min(lead), frame.end(), length + frame.samples.len() as i64);
            envelope.quickest = envelope.quickest.max(lead);
            envelope.rise = envelope.rise.max(lead - slowest);
            if length >= terms.jitter.max(SPREADS.saturating_mul(envelope.quickest - slowest)) {
                return Envelope { is_known: true, ..envelope };
            }
        }
        envelope
    }
}
