//! How long a kind of call usually takes, and so when one is late.

use std::time::Duration;

/// Below this, a late answer is more likely this machine's doing than the server's.
const SHORTEST_DELAY: Duration = Duration::from_millis(250);

/// A smoothed mean and deviation, as TCP keeps them for its round trip (RFC 6298).
#[derive(Clone, Copy)]
pub struct Latency {
    mean: Duration,
    deviation: Duration,
}

impl Latency {
    /// Starts from one measurement, or a guess.
    pub fn new(first: Duration) -> Self {
        Self { mean: first, deviation: first / 2 }
    }

    /// Takes another in.
    pub fn note(&mut self, taken: Duration) {
        self.deviation = (3 * self.deviation + self.mean.abs_diff(taken)) / 4;
        self.mean = (7 * self.mean + taken) / 8;
    }

    /// A call that has taken this long is late.
    pub fn limit(self) -> Duration {
        (self.mean + self.mean.max(4 * self.deviation)).max(SHORTEST_DELAY)
    }
}
