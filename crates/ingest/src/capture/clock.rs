//! What time it is for the antennas, which decides when a missing frame is overdue.
//!
//! The machine's own date is never used, so setting it makes no gap. Nor does a stray timestamp.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const READING_EVERY: Duration = Duration::from_millis(100);
const FRAMES_PER_READING: usize = 256;
/// A time more than a second from the last is believed after this many readings in a row agree.
const READINGS_TO_JUMP: u32 = 3;
/// When every antenna is silent, the clock stands for this long and then runs on by itself.
const COAST_AFTER: Duration = Duration::from_secs(2);

/// Times are positions in an antenna's stream.
pub struct Clock {
    bytes_per_second: u64,
    heard: VecDeque<u64>,
    read_at: Instant,
    believed: Option<(u64, Instant)>,
    doubted: Vec<u64>,
    /// The earliest of the readings that first set it.
    pub first: Option<u64>,
}

impl Clock {
    pub fn new(bytes_per_second: u64, now: Instant) -> Self {
        Self {
            bytes_per_second,
            heard: VecDeque::new(),
            read_at: now,
            believed: None,
            doubted: Vec::new(),
            first: None,
        }
    }

    pub fn hear(&mut self, position: u64, now: Instant) {
        if self.heard.len() == FRAMES_PER_READING {
            self.heard.pop_front();
        }
        self.heard.push_back(position);
        if now - self.read_at >= READING_EVERY {
            // The lower quartile, since running late only delays a gap and running early makes one.
            let rank = (self.heard.len() - 1) / 4;
            let reading = *self.heard.make_contiguous().select_nth_unstable(rank).1;
            self.heard.clear();
            self.read_at = now;
            self.weigh(reading, now);
        }
    }

    fn weigh(&mut self, reading: u64, now: Instant) {
        let is_near = |other: u64| other.abs_diff(reading) <= self.bytes_per_second;
        if !self.doubted.last().copied().is_some_and(is_near) {
            self.doubted.clear();
        }
        self.doubted.push(reading);
        if self.time(now).is_some_and(is_near) || self.doubted.len() as u32 == READINGS_TO_JUMP {
            self.first.get_or_insert(self.doubted[0]);
            self.believed = Some((reading, now));
            self.doubted.clear();
        }
    }

    /// Unknown until the antennas have been heard for a moment.
    pub fn time(&self, now: Instant) -> Option<u64> {
        let (position, heard_at) = self.believed?;
        Some(position + self.span((now - heard_at).saturating_sub(COAST_AFTER)))
    }

    /// The bytes of the whole samples in a duration.
    pub fn span(&self, duration: Duration) -> u64 {
        (duration.as_secs_f64() * self.bytes_per_second as f64) as u64 & !1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_antennas_ignores_strays_and_coasts_through_silence() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut clock = Clock::new(1000, start);
        clock.hear(u64::MAX / 2, at(100));
        assert_eq!(clock.time(at(100)), None);
        for time in 101..1000 {
            clock.hear(50_000 + time, at(time));
            clock.hear(900_000 + time, at(time));
        }
        let time = clock.time(at(1000)).unwrap();
        assert!((50_800..51_000).contains(&time) && clock.first.unwrap() / 1000 == 50);
        (1..=4).for_each(|stray| clock.hear(stray << 40, at(1000 + 200 * stray)));
        assert!(clock.time(at(2900)).unwrap() < 51_000);
        assert!((57_500..58_200).contains(&clock.time(at(10_000)).unwrap()));
        (10_000..10_500).for_each(|time| clock.hear(700_000 + time, at(time)));
        assert_eq!(clock.time(at(10_500)).unwrap() / 1000, 710);
    }
}
