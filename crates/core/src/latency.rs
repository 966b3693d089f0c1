//! How long something usually takes, and when to stop waiting for it.

use kahn_protocol::time::Time;

/// A smoothed mean and deviation, as TCP keeps of its round trips (RFC 6298).
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Latency {
    mean: Time,
    deviation: Time,
}

impl Latency {
    pub fn note(&mut self, sample: Time) {
        if self.mean == 0 {
            self.mean = sample;
        } else {
            self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
            self.mean = (7 * self.mean + sample) / 8;
        }
    }

    pub fn mean(self) -> Time {
        self.mean
    }

    /// Hardly anything that works takes longer.
    pub fn timeout(self) -> Time {
        self.mean + 4 * self.deviation
    }
}
