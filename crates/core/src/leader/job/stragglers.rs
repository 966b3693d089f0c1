//! Finding the seat whose machine has become too slow for it.
//!
//! The usual speed is that of like processes on the median worker. A process that has no like on two other workers is
//! compared with its own past. A share that seems as slow on its next worker waits four times as long for each further
//! move.
//!
//! The design is explained in `journal/decisions/stragglers.md`.

use std::collections::BTreeMap;

use kahn_protocol::lives::Seat;
use kahn_protocol::time::{SECOND, Time};

use super::costs::SLOW;
use super::gauge::Window;

/// A seat that follows a clock, and is this busy, is falling behind it.
const FULL: f64 = 0.9;
/// It moves once a machine that was only just [`SLOW`] would have gained this many seconds on it: about what a move costs.
const PRICE: f64 = 0.6;
/// Each new life of the run adds as much again, which fades over this many seconds. Among hundreds of machines one is
/// always in a short slow spell, and all must catch up after each move.
const FADING: f64 = 20.0;
const MOST_COUNTED: f64 = 4.0;
/// A seat may only seem slow, since its caches are cold or its data is dear. So each life that it has had since it last
/// showed the usual speed multiplies the price by this.
const DOUBT: f64 = 4.0;

#[derive(Default)]
pub(super) struct Stragglers {
    seats: BTreeMap<Seat, Standing>,
    reviewed_to: Time,
    recent_lives: f64,
}

struct Standing {
    price: f64,
    /// What it has lost since it was last not full.
    loss: f64,
}

impl Default for Standing {
    fn default() -> Self {
        Self { price: DOUBT * PRICE, loss: 0.0 }
    }
}

impl Stragglers {
    pub fn note_life(&mut self, seat: Seat) {
        self.recent_lives += 1.0;
        let standing = self.seats.entry(seat).or_default();
        *standing = Standing { price: DOUBT * standing.price, loss: 0.0 };
    }

    /// Takes the latest window, and each seat's part of the usual speed in it. Returns the slowest that should move.
    pub fn review(&mut self, window: &Window, speeds: &[Option<f64>]) -> Option<(Seat, f64)> {
        let step = window.end() - std::mem::replace(&mut self.reviewed_to, window.end());
        self.recent_lives *= (-(step.min(window.span()) as f64) / SECOND as f64 / FADING).exp();
        let mut is_full = vec![false; speeds.len()];
        window.whole_loads().for_each(|(seat, load)| is_full[seat] |= load >= FULL);
        let due = (0..).zip(speeds).zip(is_full).filter_map(|((seat, &speed), is_full)| {
            let (Standing { price, loss }, speed) = (self.seats.entry(seat).or_default(), speed?);
            let span = if *loss > 0.0 { step.min(window.span()) } else { window.span() };
            *loss =
                if is_full { (*loss + (SLOW - speed) * span as f64 / SECOND as f64).max(0.0) } else { 0.0 };
            if speed >= SLOW {
                *price = PRICE;
            }
            (*loss >= *price * (1.0 + self.recent_lives.min(MOST_COUNTED)) && speed < SLOW)
                .then_some((seat, speed))
        });
        due.min_by(|one, other| one.1.total_cmp(&other.1))
    }
}
