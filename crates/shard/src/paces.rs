//! How long the tokens in each queue wait, from a look at it once a second.

use std::collections::VecDeque;
use std::ops::Range;

use kahn_process::engine::Queue;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::Backlog;

/// A token's age is known to one part in so many.
const PRECISION: Time = 8;

#[derive(Default)]
pub(crate) struct Paces(Vec<Pace>);

struct Pace {
    /// The reader is timed over the tokens that were waiting at one moment, and then over the next such.
    lap: (Time, Range<u64>),
    /// When the writer had got how far, for tokens that still wait.
    marks: VecDeque<(Time, u64)>,
}

impl Paces {
    pub fn measure(&mut self, queues: &[Queue], now: Time) -> Vec<Backlog> {
        let held = || queues.iter().map(|queue| queue.head()..queue.pushed());
        if self.0.is_empty() {
            self.0 = held().map(|held| Pace { lap: (now, held), marks: VecDeque::new() }).collect();
        }
        self.0.iter_mut().zip(held()).map(|(pace, held)| pace.measure(held, now)).collect()
    }
}

impl Pace {
    fn measure(&mut self, held: Range<u64>, now: Time) -> Backlog {
        let seconds_since = |then: Time| (now - then) as f32 / SECOND as f32;
        let (waiting, taken) =
            (held.end.saturating_sub(held.start), held.start.saturating_sub(self.lap.1.start));
        let seconds = seconds_since(self.lap.0) * waiting as f32 / taken.max(1) as f32;
        if held.start >= self.lap.1.end {
            self.lap = (now, held.clone());
        }
        self.marks.retain(|&(_, written)| written > held.start);
        let oldest = self.marks.front().map_or(now, |mark| mark.0);
        let is_due =
            |&(at, written): &(Time, u64)| written < held.end && now - at >= (now - oldest) / PRECISION;
        if waiting > 0 && self.marks.back().is_none_or(is_due) {
            self.marks.push_back((now, held.end));
        }
        Backlog {
            part: waiting as f32 / held.end.max(1) as f32,
            seconds,
            least_seconds: seconds_since(oldest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_tokens_age_is_known_whatever_came_before_it() {
        let mut pace = Pace { lap: (0, 0..20_000), marks: VecDeque::new() };
        for second in 1..3600 {
            // Four come each second, and one is read.
            let (age, held) = (0.75 * second as f32, 20_000 + second..20_000 + 4 * second);
            let told = pace.measure(held, second * SECOND).least_seconds;
            assert!((0.85 * age - 2.0..=age).contains(&told), "{told} s for {age}");
        }
        assert!(pace.marks.len() < 32);
    }
}
