//! Rates of counters, over the last few seconds.

use std::collections::VecDeque;

use kahn_protocol::usage::TREND_SPAN;

/// Recent readings of some counters, each with the time on their own clock.
#[derive(Default)]
pub struct Window<T>(VecDeque<(f64, T)>);

impl<T: Default> Window<T> {
    /// Adds a reading of counters that were zero at time zero, so that even the first gives rates.
    pub fn push_from_zero(&mut self, seconds: f64, counters: T) {
        if self.0.back().is_none_or(|(last, _)| seconds < *last) {
            self.0 = [(0.0, T::default())].into();
        }
        self.push(seconds, counters);
    }

    pub fn push(&mut self, seconds: f64, counters: T) {
        self.0.retain(|(earlier, _)| *earlier < seconds);
        self.0.push_back((seconds, counters));
        while self.0.len() > 2 && self.0[0].0 < seconds - TREND_SPAN as f64 / 1e9 {
            self.0.pop_front();
        }
    }

    /// The oldest reading, once there are two.
    pub fn earlier(&self) -> Option<&T> {
        self.0.front().filter(|_| self.0.len() > 1).map(|(_, counters)| counters)
    }

    pub fn into_last(mut self) -> Option<T> {
        self.0.pop_back().map(|(_, counters)| counters)
    }

    /// How much a counter rises in a second, once there are two readings.
    pub fn rate(&self, counter: impl Fn(&T) -> u64) -> Option<f64> {
        let ((began, first), (ended, last)) = (self.0.front()?, self.0.back()?);
        (ended > began).then(|| counter(last).saturating_sub(counter(first)) as f64 / (ended - began))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_recent_and_survive_a_restart() {
        let mut window = Window::default();
        let mut read = |seconds, counter: u64| {
            window.push_from_zero(seconds, counter);
            window.rate(|&counter| counter)
        };
        assert_eq!(read(0.0, 0), None);
        assert_eq!(read(100.0, 700), Some(7.0));
        assert_eq!(read(100.0, 700), Some(7.0));
        assert_eq!(read(102.0, 702), Some(1.0));
        assert_eq!(read(2.0, 6), Some(3.0));
    }
}
