//! Whether a delay is steady.
//!
//! A route gives its quickest frames the same delay in every half second. A sender that is short of CPU does not.

use super::Arrival;
use super::pace::Pace;
use super::route::Terms;
use super::run::SPREADS;

/// The quickest leads of some frames, span by [span](Terms::measured_over).
#[derive(Clone, Copy, Default)]
pub struct Floor {
    last: Option<i64>,
    present: Option<i64>,
    /// The samples of the present span.
    bytes: u64,
    /// Whether the last span differed from the one before.
    has_moved: bool,
    /// By how much the leads have differed, in whichever of the last spans that was least.
    pub spread: i64,
    spreads: [i64; SPREADS as usize],
    slowest: Option<i64>,
    /// The quickest lead of all.
    pub record: Option<i64>,
    /// The delay of the last span that agreed with the one before.
    pub steady_delay: Option<i64>,
    /// Positive while such spans are over [`SPREADS`] times as many as the others.
    pub steadiness: i64,
}

impl Floor {
    pub fn new(steadiness: i64) -> Self {
        Self { steadiness, ..Self::default() }
    }

    pub fn hear(&mut self, arrival: &Arrival, pace: &Pace, terms: &Terms) {
        let present = self.present.map_or(arrival.lead, |it| it.max(arrival.lead));
        (self.present, self.record) = (Some(present), self.record.max(Some(present)));
        let slowest = *self.slowest.insert(self.slowest.map_or(arrival.lead, |it| it.min(arrival.lead)));
        self.bytes += arrival.frame.samples.len() as u64;
        if self.bytes < terms.measured_over {
            return;
        }
        if let Some(last) = self.last {
            self.has_moved = (last - present).abs() > terms.tremor(present, pace.typical);
            if self.has_moved {
                self.steadiness -= SPREADS as i64;
            } else {
                self.steadiness += 1;
                self.steady_delay = Some(terms.time - terms.lag - present);
            }
        }
        self.spreads.rotate_left(1);
        self.spreads[0] = present - slowest;
        self.spread = self.spreads.into_iter().fold(i64::MAX, i64::min);
        (self.last, self.slowest, self.bytes) = (self.present.take(), None, 0);
    }

    /// The lead at which the frames have settled, if they have.
    pub fn settled(&self, terms: &Terms) -> Option<i64> {
        self.last.filter(|it| !self.has_moved && self.present <= Some(it + terms.jitter))?;
        self.last.max(self.present)
    }
}
