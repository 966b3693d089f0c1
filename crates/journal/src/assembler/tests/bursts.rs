//! Random nights of senders whose frames come unevenly.

use super::*;

const LENGTH: i64 = 16 * SECOND;

/// Numbers are frames. The first antenna's clock is the one that steps.
#[derive(Debug)]
struct Plan {
    stations: Station,
    lateness: i64,
    burst: i64,
    /// How many times quicker than the sky a burst is sent.
    pace: i64,
    jitter: i64,
    /// Whether some frames are `held_up`, or come again by then.
    reorders: bool,
    held_up: i64,
    /// Whether the other antennas have the same bursts, and the same losses.
    shares: (bool, bool),
    losses: Vec<Range<i64>>,
    /// The listener reads what came meanwhile at its end.
    pause: Range<i64>,
    step: i64,
    fault: Range<i64>,
}

impl Plan {
    fn new(random: &mut fastrand::Rng) -> Self {
        let lateness = [40, SECOND, 2 * SECOND][random.usize(..3)];
        let (from, paused) = (random.i64(400..600), random.i64(300..700));
        let loss = |second| {
            let first = second * SECOND + random.i64(0..SECOND);
            random.bool().then(|| first..first + random.i64(1..60))
        };
        Self {
            losses: (3..13).step_by(2).filter_map(loss).collect(),
            stations: [1, 3, 4][random.usize(..3)],
            lateness,
            burst: [1, random.i64(2..12), random.i64(4..(lateness / 2).min(45))][random.usize(..3)],
            pace: [2, 5, 1000, 1000][random.usize(..4)],
            jitter: [0, 0, 1, 2][random.usize(..4)],
            reorders: random.u8(..4) == 0,
            held_up: 5,
            shares: (random.bool(), random.bool()),
            pause: paused..paused + random.i64(-300..300),
            step: random.i64(7..60) * if random.bool() { 1 } else { -1 },
            fault: from..from + random.i64(300..600),
        }
    }

    fn is_lost(&self, station: Station, sent: i64) -> bool {
        (station == 0 || self.shares.1) && self.losses.iter().any(|it| it.contains(&sent))
    }

    /// A doubt lasts until the frames have had no break for the lateness, at most.
    fn near(&self) -> Range<i64> {
        let shown_after = |from| from + self.lateness + self.burst;
        let end = shown_after(self.fault.end + self.step.max(0) + SECOND / 2);
        let later =
            |end: i64, loss: &Range<i64>| if loss.start < end { end.max(shown_after(loss.end)) } else { end };
        self.fault.start - self.lateness - SECOND / 2..self.losses.iter().fold(end, later)
    }

    fn night(&self, random: &mut fastrand::Rng) -> Night {
        // A lone antenna may step towards the date, so that is given its route's delay.
        let delay = (self.burst - 1) / self.pace;
        let (mut night, mut on_the_way) =
            (Night::new(self.stations, -delay, true), BTreeMap::<i64, Vec<_>>::new());
        night.assembler.set_lateness(span(self.lateness), 1 << 20);
        // A burst waits for the next, which shows that its clock had not stepped back.
        for now in 0..LENGTH + self.burst - 1 {
            for station in (0..self.stations).filter(|&it| !self.is_lost(it, now)) {
                let burst = if station == 0 || self.shares.0 { self.burst } else { 1 };
                let at =
                    now + burst - 1 - now % burst + now % burst / self.pace + random.i64(0..=self.jitter);
                let error = self.step * i64::from(station == 0 && self.fault.contains(&now));
                let position = (DUSK + now + error) as u64 * FRAME;
                let frame = Frame { station, position, samples: samples(now, 1).to_vec().into() };
                let delays = match random.u8(..30) {
                    0 if self.reorders => &[self.held_up][..],
                    1 if self.reorders => &[0, self.held_up],
                    _ => &[0],
                };
                delays.iter().for_each(|it| on_the_way.entry(at + it).or_default().push(frame.clone()));
            }
            if self.pause.contains(&now) {
                night.now += 1;
                continue;
            }
            for (at, frames) in on_the_way.extract_if(..=now, |_, _| true) {
                for frame in frames {
                    _ = night.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(at));
                }
            }
            night.step();
        }
        night
    }
}

/// The later ones have rare coincidences.
fn seeds() -> impl Iterator<Item = u64> {
    let rare = [1552, 1855, 4697, 7020, 7581, 8781, 9286, 10248, 12559, 14079, 14127, 100012, 103491];
    let rarer = [104247, 105798, 109161, 111717, 117376, 203192, 206446, 318244, 401025, 404242];
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    (0..3000).chain(rare).chain(rarer).chain((500_000..).take(more))
}

/// No frame is at a wrong time, and none that came is a gap unless it is `near` a fault.
fn check(seeds: impl IntoIterator<Item = u64>, change: impl Fn(&mut Plan)) {
    check_within(Plan::near, seeds, change);
}

fn check_within(
    near: fn(&Plan) -> Range<i64>,
    seeds: impl IntoIterator<Item = u64>,
    change: impl Fn(&mut Plan),
) {
    let mut bad = vec![];
    for seed in seeds {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut plan = Plan::new(&mut random);
        change(&mut plan);
        let night = plan.night(&mut random);
        for station in 0..plan.stations {
            let (mut gaps, wrong) = night.flaws(station);
            let near = near(&plan);
            gaps.retain(|it| {
                !(plan.is_lost(station, *it) || station == 0 && plan.step != 0 && near.contains(it))
            });
            let is_short = night.journal[&station].len() as u64 <= (LENGTH - SECOND) as u64 * FRAME;
            if !gaps.is_empty() || !wrong.is_empty() || is_short {
                let [gaps, wrong] = [gaps, wrong].map(|it| (it.len(), it.first().copied()));
                bad.push(format!("seed {seed}, station {station}: lost {gaps:?}, wrong {wrong:?}, {plan:?}"));
            }
        }
    }
    assert!(bad.is_empty(), "{} failed:\n{}", bad.len(), bad.join("\n"));
}

#[test]
fn an_uneven_sender_loses_only_its_lost_packets() {
    check(seeds(), |plan| plan.step = 0);
}

#[test]
fn an_uneven_senders_step_is_a_gap() {
    check(seeds(), |plan| plan.losses.clear());
}

#[test]
#[should_panic(expected = "1 failed:\nseed 247, station 0: lost (2,")]
fn an_uneven_senders_step_costs_no_more_than_the_lateness_around_it() {
    let near = |plan: &Plan| plan.fault.start - plan.lateness..plan.fault.end + plan.lateness;
    check_within(near, 0..300, |plan| plan.losses.clear());
}

#[test]
#[should_panic(expected = "1 failed:\nseed 401872, station 0: lost (1,")]
fn rare_nights_of_bursts_keep_their_margins() {
    check([401872, 501416], |plan| plan.losses.clear());
    check([401872, 501416], without_hiding_losses);
}

#[test]
#[should_panic(expected = "seed 109031, station 0: lost (0, None), wrong (571,")]
fn a_step_back_within_a_silence_after_a_late_packet_is_a_gap() {
    check([109031], without_hiding_losses);
}

fn with_overtaking(plan: &mut Plan) {
    plan.losses.clear();
    (plan.reorders, plan.held_up, plan.step) = (true, 15, -7 - plan.step.abs() % 8);
}

#[test]
fn a_step_back_is_a_gap_though_its_frames_overtake_the_right_ones() {
    check(seeds().filter(|&it| it != 1040), with_overtaking);
}

#[test]
#[should_panic(expected = "seed 1040, station 0: lost (1, Some(9)), wrong (0, None)")]
fn a_lone_antennas_frame_that_is_held_up_as_the_night_begins_is_kept() {
    check([1040], with_overtaking);
}

/// A step back by as much as is lost with it leaves the timestamps of a route that got slower.
fn without_hiding_losses(plan: &mut Plan) {
    let (at, size) = (if plan.step < 0 { plan.fault.start } else { plan.fault.end }, plan.step.abs());
    let is_wider = |it: &Range<i64>| it.contains(&at) && it.end - it.start > size + 3;
    plan.losses.retain(|it| it.end + size < at || it.start > at + size || is_wider(it));
}

#[test]
fn an_uneven_senders_step_is_a_gap_among_losses() {
    check(seeds(), without_hiding_losses);
}
