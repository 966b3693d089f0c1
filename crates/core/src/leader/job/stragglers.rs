//! Finding the seat whose machine has become too slow for it.
//!
//! The design is explained in `journal/decisions/stragglers.md`.

use std::collections::BTreeMap;

use kahn_protocol::lives::Seat;
use kahn_protocol::time::{SECOND, Time};

use super::costs::SLOW;
use super::gauge::Window;

/// A seat that follows a clock, and is this busy, is falling behind it.
const FULL: f64 = 0.9;
/// A seat may only seem slow, since its caches are cold or its data is dear. So each life that it has had since it last
/// showed the usual speed makes it wait this many times as long.
const PATIENCE: Time = 4;

#[derive(Default)]
pub(super) struct Stragglers(BTreeMap<Seat, Standing>);

struct Standing {
    /// For how long it must be full and slow.
    patience: Time,
    since: Option<Time>,
}

impl Default for Standing {
    fn default() -> Self {
        Self { patience: PATIENCE * SECOND, since: None }
    }
}

impl Stragglers {
    pub fn note_life(&mut self, seat: Seat) {
        let patience = self.0.entry(seat).or_default().patience.saturating_mul(PATIENCE);
        self.0.insert(seat, Standing { patience, since: None });
    }

    /// Takes the latest window, and each seat's part of the usual speed in it. Returns the slowest that should move.
    pub fn review(&mut self, window: &Window, speeds: &[Option<f64>]) -> Option<(Seat, f64)> {
        let mut is_full = vec![false; speeds.len()];
        window.whole_loads().for_each(|(seat, load)| is_full[seat] |= load >= FULL);
        let due = (0..).zip(speeds).zip(is_full).filter_map(|((seat, &speed), is_full)| {
            let standing = self.0.entry(seat).or_default();
            if speed >= Some(SLOW) {
                standing.patience = SECOND;
            }
            let speed = speed.filter(|&speed| is_full && speed < SLOW);
            standing.since = speed.and(standing.since.or(Some(window.end() - window.span())));
            (window.end() - standing.since? >= standing.patience).then_some((seat, speed?))
        });
        due.min_by(|one, other| one.1.total_cmp(&other.1))
    }
}
