//! How long each hop takes, on the way from a sample to its saved output. Only clients are told.
//!
//! The design is explained in `journal/decisions/lag-by-hop.md`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::time::{SECOND, Time};
use crate::usage::TREND_SPAN;

/// A mean covers about this long.
const SMOOTHING: Time = TREND_SPAN / 4;

/// A stretch of the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hop {
    /// From a token's last sample until a stage writes it, if the first sample was taken as the job first started.
    Written,
    /// From a sink's write until its worker sends that to the store.
    Held,
    /// From then until the store has it, and all that must be saved before it.
    Stored,
    /// From then until the log names it.
    Committed,
}

/// The recent delays of some processes at one hop, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delay {
    /// How many processes.
    pub count: u32,
    /// The sum of their means.
    pub sum: f64,
    /// The greatest of their means.
    pub slowest: f64,
    /// Whose that is. The leader adds this.
    pub worker: Option<SocketAddr>,
    /// The longest single delay, within [`TREND_SPAN`].
    pub longest: f64,
}

impl Delay {
    /// Adds more processes.
    pub fn add(&mut self, other: &Self) {
        if other.slowest > self.slowest {
            (self.slowest, self.worker) = (other.slowest, other.worker);
        }
        (self.count, self.sum) = (self.count + other.count, self.sum + other.sum);
        self.longest = self.longest.max(other.longest);
    }

    /// The mean over the processes.
    pub fn mean(&self) -> f64 {
        self.sum / f64::from(self.count)
    }
}

/// One process's recent delays at one hop, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    weight: f64,
    mean: f64,
    longest: (f64, Time),
    noted_at: Time,
}

impl Meter {
    /// Takes so many delays that have ended now, with their mean and the longest.
    pub fn note(&mut self, now: Time, count: u64, mean: f64, longest: f64) {
        if self.weight == 0.0 || longest >= self.longest.0 || now >= self.longest.1 + TREND_SPAN {
            self.longest = (longest, now);
        }
        let kept = SMOOTHING as f64 / (SMOOTHING + now.saturating_sub(self.noted_at)) as f64;
        (self.weight, self.noted_at) = (self.weight * kept + count as f64, now);
        self.mean += (mean - self.mean) * count as f64 / self.weight;
    }

    /// `open` is the oldest delay that has not ended. It counts once the process stands still.
    pub fn read(&self, now: Time, open: Option<f64>) -> Option<Delay> {
        let noted = (self.weight > 0.0).then_some(self.mean);
        let open = open.filter(|_| now >= self.noted_at + SECOND);
        let mean = noted.into_iter().chain(open).reduce(f64::max)?;
        let longest = noted.map_or(mean, |_| self.longest.0.max(mean));
        Some(Delay { count: 1, sum: mean, slowest: mean, worker: None, longest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_meter_forgets_an_old_delay_and_shows_one_that_does_not_end() {
        let mut meter = Meter::default();
        assert_eq!(meter.read(SECOND, None), None);
        meter.note(0, 100, 5.0, 10.0);
        (1..=100).for_each(|round| meter.note(round * SECOND / 2, 4, 0.5, 0.7));
        let steady = meter.read(50 * SECOND, Some(0.6)).unwrap();
        assert!((steady.mean() - 0.5).abs() < 0.01 && steady.longest == 0.7, "{steady:?}");
        let stalled = meter.read(53 * SECOND, Some(3.3)).unwrap();
        assert_eq!((stalled.mean(), stalled.longest), (3.3, 3.3));
    }
}
