//! Whether a sender is still catching up.
//!
//! Each frame of a backlog is quicker than the last, so none shows its clock's error. Only those that follow it do.

use std::time::Duration;

use super::Arrival;
use super::route::Terms;

/// How far some frames have kept getting quicker, from their first on.
#[derive(Clone, Copy)]
pub struct Gain {
    /// When the last one came that had gained over the jitter. The first counts as one.
    pub at: Duration,
    lead: i64,
    /// That one's end, and the end of the furthest since.
    since: (u64, u64),
    is_first: bool,
}

impl Gain {
    pub fn new(&Arrival { ref frame, at, lead, .. }: &Arrival) -> Self {
        Self { at, lead, since: (frame.end(), frame.end()), is_first: true }
    }

    pub fn hear(&mut self, arrival: &Arrival, terms: &Terms) {
        if self.has_ended(terms) {
            // What gains after that may be a clock that is set right.
            return;
        }
        if arrival.lead > self.lead + terms.jitter {
            *self = Self { is_first: false, ..Self::new(arrival) };
        } else {
            self.since.1 = self.since.1.max(arrival.frame.end());
        }
    }

    fn has_ended(&self, terms: &Terms) -> bool {
        self.since.1 - self.since.0 >= terms.proof(terms.jitter as u64)
    }

    /// Whether the frames got quicker up to their last.
    pub fn goes_on(&self, terms: &Terms) -> bool {
        !self.is_first && !self.has_ended(terms)
    }

    /// Whether quicker ones may yet come.
    pub fn may_go_on(&self, now: Duration, terms: &Terms) -> bool {
        !self.has_ended(terms) && now <= self.at + terms.patience
    }
}
