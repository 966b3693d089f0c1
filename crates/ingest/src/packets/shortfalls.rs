//! Noticing an antenna that samples slower than it should, where its frames state no rate.
//!
//! Each of its seconds ends early. So does one whose last frames are lost, but those leave a pause.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kahn_journal::Station;
use kahn_journal::assembler::{Frame, Rate};

const SECOND: Duration = Duration::from_secs(1);
/// A sender that has been silent for this long may have been set right.
const MEMORY: Duration = Duration::from_millis(2500);

/// Any frame of a sender whose seconds keep ending early.
#[derive(Debug, thiserror::Error)]
#[error(
    "station {0} sends too few frames to fill a second, and with no pause, so its sample rate is another"
)]
pub struct TooSlow(Station);

/// One sender's present second.
#[derive(Clone, Copy)]
struct Second {
    number: u64,
    /// When its first frame came, and its last.
    heard: (Duration, Duration),
    longest_pause: Duration,
    /// The bytes from its start to the end of its furthest frame.
    filled: u64,
    before: Ending,
}

/// How a second has ended. Frames that the next one's have overtaken still count for it. Numbers are bytes.
#[derive(Clone, Copy, Default)]
struct Ending {
    lack: u64,
    /// The longest pause, and the length of a frame.
    slack: u64,
    length: u64,
    /// What the second before it [lacked](Ending::lacked), and was [refused for](Ending::refused_for).
    earlier: (Option<u64>, Option<u64>),
}

impl Ending {
    /// What it lacks, if no pause explains that.
    fn lacked(self) -> Option<u64> {
        (self.lack >= self.length && 2 * self.slack < self.lack).then_some(self.lack)
    }

    /// What two in a row have lacked. It holds until half of that is made up, whatever is lost or held up.
    fn refused_for(self) -> Option<u64> {
        let is_repeated = |lack: &u64| self.earlier.0.is_some_and(|it| it.abs_diff(*lack) <= self.length);
        self.earlier.1.filter(|it| 2 * self.lack > *it).or(self.lacked().filter(is_repeated))
    }
}

/// By station and sender.
#[derive(Default)]
pub struct Shortfalls(BTreeMap<(Station, SocketAddr), Second>);

impl Shortfalls {
    pub fn vet(
        &mut self,
        frame: &Frame,
        sender: SocketAddr,
        now: Duration,
        rate: Rate,
    ) -> Result<(), TooSlow> {
        let (whole, length, key) = (rate.bytes(SECOND), frame.samples.len() as u64, (frame.station, sender));
        let number = frame.position / whole;
        let new = Second {
            number,
            heard: (now, now),
            longest_pause: Duration::ZERO,
            filled: 0,
            before: Ending::default(),
        };
        if self.0.get(&key).is_none_or(|it| it.heard.1 + MEMORY < now) {
            self.0.retain(|_, it| now <= it.heard.1 + MEMORY);
        }
        let second = self.0.entry(key).or_insert(new);
        second.longest_pause = second.longest_pause.max(now.saturating_sub(second.heard.1));
        second.heard.1 = now;
        if number == second.number + 1 {
            let lack = whole.saturating_sub(second.filled);
            let slack =
                rate.bytes(second.longest_pause.max(SECOND.abs_diff(now.saturating_sub(second.heard.0))));
            let earlier = (second.before.lacked(), second.before.refused_for());
            *second = Second { before: Ending { lack, slack, length, earlier }, ..new };
        } else if number.abs_diff(second.number) > 1 {
            // Nothing is known of the second before, so a refusal stands.
            let earlier = (None, second.before.refused_for());
            *second = Second { before: Ending { lack: whole, slack: whole, length, earlier }, ..new };
        }
        let filled = frame.position % whole + length;
        if number == second.number {
            second.filled = second.filled.max(filled);
        } else {
            second.before.lack = second.before.lack.min(whole.saturating_sub(filled));
        }
        second.before.refused_for().map_or(Ok(()), |_| Err(TooSlow(frame.station)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which frames are refused. The right rate has 100 frames a second. `plan` gives how many a second
    /// has, and how many of those are lost at its end. They come `burst` at a time.
    fn refused(burst: u32, plan: impl Fn(u32) -> (u32, u32)) -> Vec<u32> {
        let (mut shortfalls, sender) = (Shortfalls::default(), ([127, 0, 0, 1], 1).into());
        let is_refused = |&second: &u32| {
            let (count, lost) = plan(second);
            let outcomes = (0..count - lost).map(|number| {
                let position = u64::from(100 * second + number) * 128;
                let now = SECOND * second + SECOND * (number + 1).next_multiple_of(burst) / count;
                shortfalls.vet(
                    &Frame { station: 7, position, samples: vec![0; 128].into() },
                    sender,
                    now,
                    Rate(6400),
                )
            });
            outcomes.filter(Result::is_err).count() > 0
        };
        (0..10).filter(is_refused).collect()
    }

    #[test]
    fn a_slower_sender_is_refused_until_it_is_set_right() {
        for (count, burst) in [(80, 1), (80, 4), (96, 1), (50, 10)] {
            let plan = |second| if second < 7 { (count, 9 * u32::from(second == 4)) } else { (100, 0) };
            assert_eq!(refused(burst, plan), [2, 3, 4, 5, 6, 7], "{count}, {burst}");
        }
    }

    #[test]
    fn frames_that_the_next_second_has_overtaken_count_for_their_own() {
        for (count, by) in [(100, 3), (100, 12), (100, 60), (80, 12)] {
            let (mut shortfalls, sender) = (Shortfalls::default(), ([127, 0, 0, 1], 1).into());
            let turn = |sent: u32| if sent.is_multiple_of(count) { sent } else { sent + by };
            let mut all = Vec::from_iter((0..6 * count).map(|sent| (turn(sent), sent)));
            all.sort_unstable();
            all.retain(|&(turn, sent)| {
                let position = u64::from(sent / count * 100 + sent % count) * 128;
                let frame = Frame { station: 7, position, samples: vec![0; 128].into() };
                shortfalls.vet(&frame, sender, SECOND * turn / count, Rate(6400)).is_err()
            });
            assert!(if count == 100 { all.is_empty() } else { all.len() > 3 * 80 }, "{count}, {by}");
        }
    }

    #[test]
    fn frames_that_are_lost_at_every_seconds_end_show_no_other_rate() {
        for (lost, burst) in [(1, 1), (20, 1), (3, 10), (20, 10), (60, 25), (20, 100)] {
            assert_eq!(refused(burst, |_| (100, lost)), [0; 0], "{lost}, {burst}");
        }
    }
}
