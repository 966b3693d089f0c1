//! Random nights of a sender that is short of CPU for a while. Its lag wanders, and it drops runs of packets.

use std::collections::BTreeSet;

use super::*;

/// Numbers are frames. All clocks are right.
#[derive(Debug)]
struct Plan {
    /// The antennas of the starved sender, and those of another that is even and loses nothing.
    stations: (Station, Station),
    lateness: i64,
    starved: Range<i64>,
    lags: Range<i64>,
    /// How many times quicker than the sky it sends while its lag falls.
    pace: u32,
    /// One frame in so many begins a drop.
    drops: u32,
}

impl Plan {
    fn new(from: i64, random: &mut fastrand::Rng) -> Self {
        let (lateness, least) = ([30, SECOND, 2 * SECOND][random.usize(..3)], random.i64(4..15));
        Self {
            stations: (random.u16(1..4), [1, 4, 8][random.usize(..3)]),
            lateness,
            starved: from..from + random.i64(150..1200),
            lags: least..random.i64(least + 6..lateness.min(60) - 4),
            pace: [2, 5, 100][random.usize(..3)],
            drops: [50, 200, 10_000][random.usize(..3)],
        }
    }

    fn arrivals(&self, random: &mut fastrand::Rng) -> Vec<(Duration, i64, Station)> {
        let (starved, all) = (self.stations.0, self.stations.0 + self.stations.1);
        let (mut arrivals, mut at, mut lag) = (vec![], Duration::ZERO, Duration::ZERO);
        let (mut changes_at, mut resumes_at) = (self.starved.start, 0);
        for number in 0..self.starved.end + 6 * SECOND {
            if number == self.starved.end {
                (lag, resumes_at) = (Duration::ZERO, number + random.i64(4..30));
            } else if self.starved.contains(&number) {
                if number == changes_at {
                    lag = span(random.i64(self.lags.clone())) + span(1).mul_f64(random.f64());
                    changes_at += random.i64(5..50);
                }
                if random.u32(..self.drops) == 0 {
                    resumes_at = number + random.i64(4..30);
                }
            }
            if number >= resumes_at {
                at = (span(number) + lag).max(at + span(1) / self.pace);
                arrivals.extend((0..starved).map(|station| (at, number, station)));
            }
            arrivals.extend((starved..all).map(|station| (span(number), number, station)));
        }
        arrivals.sort_unstable();
        arrivals
    }

    /// The frames that came and yet are gaps.
    fn lost(&self, random: &mut fastrand::Rng) -> Vec<i64> {
        let all = self.stations.0 + self.stations.1;
        let (mut night, mut came) = (Night::new(all, 0, true), BTreeSet::new());
        night.assembler.set_lateness(span(self.lateness), 1 << 20);
        for (at, number, station) in self.arrivals(random) {
            while span(night.now) < at {
                night.step();
            }
            let (position, samples) = ((DUSK + number) as u64 * FRAME, samples(number, 1).to_vec().into());
            _ = night.assembler.hear(Frame { station, position, samples }, ([10, 0, 0, 1], 1).into(), at);
            came.insert((station, number));
        }
        let lost = |station| {
            let (mut gaps, wrong) = night.flaws(station);
            assert_eq!(wrong, [], "{self:?}");
            assert!(night.journal[&station].len() as u64 >= (self.starved.end + 3 * SECOND) as u64 * FRAME);
            gaps.retain(|&it| came.contains(&(station, it)));
            gaps
        };
        (0..all).flat_map(lost).collect()
    }
}

/// The share of nights in which an antenna is still doubted a second after its sender has recovered, and all the frames
/// that came and yet are gaps.
fn losses(starved_from: i64) -> (f64, usize) {
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    let (mut nights, mut lossy, mut lasting, mut frames) = (0, 0, 0, 0);
    // In the two later ones, the starved antennas outvote the other.
    for seed in (0..148).chain([372, 410]).chain((500_000..).take(more)) {
        let mut random = fastrand::Rng::with_seed(seed);
        let plan = Plan::new(starved_from, &mut random);
        let lost = plan.lost(&mut random);
        (nights, frames) = (nights + 1, frames + lost.len());
        lossy += u32::from(!lost.is_empty());
        lasting += u32::from(lost.iter().any(|&it| it > plan.starved.end + SECOND));
    }
    println!("of {nights} nights, {lossy} lost {frames} frames, and {lasting} did so to their end");
    (f64::from(lasting) / f64::from(nights), frames)
}

/// A few lags happen to be steady until they are dropped, which looks like a step.
#[test]
fn a_sender_that_is_starved_from_the_first_is_heard_once_it_has_recovered() {
    assert!(losses(0).0 < 0.03);
}

#[test]
fn a_sender_that_is_starved_later_is_heard_once_it_has_recovered() {
    assert_eq!(losses(3 * SECOND).0, 0.0);
}

#[test]
#[should_panic(expected = "right frames are lost")]
fn with_no_sky_a_sender_that_is_starved_from_the_first_loses_no_frame_that_came() {
    assert!(losses(0).1 == 0, "right frames are lost");
}

#[test]
#[should_panic(expected = "right frames are lost")]
fn with_no_sky_a_sender_that_is_starved_later_loses_no_frame_that_came() {
    assert!(losses(3 * SECOND).1 == 0, "right frames are lost");
}
