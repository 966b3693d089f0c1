//! The frames that an operator vouches for, by saying that an antenna's clock is right.
//!
//! That is said of the clock as it now is. So it covers earlier frames only as far back as nothing shows a step.

use std::net::SocketAddr;
use std::ops::Range;

use super::Arrival;
use super::pace::Pace;
use super::strays::Limits;

const MOST_STRAYS: usize = 256;

/// One sender's frames since their timestamps last went back, or came back from a break with another delay.
pub struct Spell {
    sender: SocketAddr,
    pace: Pace,
    /// No frame of an earlier spell has claimed a position from its start on.
    positions: Range<u64>,
    strays: Vec<Range<u64>>,
    /// Whether the operator has spoken since it began, and nothing has come of that yet.
    pub is_vouched_for: bool,
}

impl Spell {
    pub fn new(arrival @ Arrival { frame, sender, .. }: &Arrival) -> Self {
        let (pace, positions) = (Pace::new(arrival), frame.position..frame.end());
        Self { sender: *sender, pace, positions, strays: Vec::new(), is_vouched_for: false }
    }

    pub fn hear(&mut self, arrival @ Arrival { frame, .. }: &Arrival, limits: Limits) {
        let (last, end) = (self.pace.last.0, self.positions.end);
        let is_loss = frame.position > last && arrival.lead.abs_diff(self.pace.quickest) <= limits.jitter;
        if arrival.sender == self.sender && (frame.position.abs_diff(last) <= limits.jitter || is_loss) {
            self.pace.hear(arrival);
            self.positions.end = end.max(frame.end());
        } else {
            // Frames that are further ahead were not set aside.
            let start = if end < frame.position + 4 * limits.reach { end } else { 0 }.max(frame.position);
            let (positions, strays) = (start..start.max(frame.end()), std::mem::take(&mut self.strays));
            *self = Self { positions, strays, ..Self::new(arrival) };
        }
    }

    /// Notes that two frames have come for one time.
    pub fn step(&mut self) {
        (self.positions.start, self.is_vouched_for) = (self.positions.end, false);
    }

    /// Leaves out the time that a stray frame has claimed.
    pub fn except(&mut self, Arrival { frame, .. }: &Arrival) {
        self.strays.retain(|it| it.end > self.positions.start);
        self.strays.push(frame.position..frame.end());
        self.strays.sort_by_key(|it| it.start);
        if self.strays.len() > MOST_STRAYS {
            self.positions.start = self.strays.remove(0).end;
        }
    }

    /// What the operator has vouched for, once its frames are kept again. They are up to `kept`.
    pub fn take_accepted(&mut self, kept: u64) -> Vec<Range<u64>> {
        let Range { mut start, end } = self.positions;
        if !self.is_vouched_for || kept <= start || kept > end {
            return Vec::new();
        }
        self.is_vouched_for = false;
        let before = |stray: &Range<u64>| {
            let run = start..stray.start.min(kept);
            start = start.max(stray.end);
            run
        };
        self.strays.iter().chain([&(kept..kept)]).map(before).filter(|it| !it.is_empty()).collect()
    }
}
