//! How long something usually takes, and so when it is late.

use std::marker::PhantomData;
use std::time::Duration;

use crate::Span;

/// A smoothed mean and deviation, as TCP keeps of its round trips (RFC 6298). They are 0 until the first sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency<T = Duration> {
    mean: Duration,
    deviation: Duration,
    unit: PhantomData<T>,
}

impl<T: Span> Latency<T> {
    /// Starts from a guess, or a measurement that may be far from usual.
    pub fn around(guess: T) -> Self {
        Self { mean: guess.duration(), deviation: guess.duration() / 2, unit: PhantomData }
    }

    /// Takes in a measurement.
    pub fn note(&mut self, sample: T) {
        let sample = sample.duration();
        if self.mean.is_zero() {
            self.mean = sample;
        } else {
            self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
            self.mean = (7 * self.mean + sample) / 8;
        }
    }

    /// The usual time.
    pub fn mean(self) -> T {
        T::from_duration(self.mean)
    }

    /// Hardly anything that works takes longer.
    pub fn timeout(self) -> T {
        T::from_duration(self.mean + 4 * self.deviation)
    }

    /// When to make a call again while the first may yet succeed. However steady it is, that costs a whole call.
    pub fn second_try_after(self) -> T {
        T::from_duration(self.mean + self.mean.max(4 * self.deviation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_follows_the_samples_and_their_spread() {
        let after = |samples: [u64; 2]| {
            let mut latency = Latency::default();
            samples.into_iter().cycle().take(100).for_each(|sample| latency.note(sample));
            (latency.timeout(), latency.second_try_after())
        };
        assert_eq!(after([1000, 1000]), (1000, 2000));
        assert!(matches!(after([500, 1500]), (2900..3300, 2900..3300)));
    }
}
