//! Random nights of a sender that stalls for seconds and catches up, while two in five of its packets are lost.

use std::collections::BTreeSet;

use super::*;

const LENGTH: i64 = 17 * SECOND;
const LOSSY: Range<i64> = 0..13 * SECOND;

/// Numbers are frames. The first antenna's clock is the one that steps.
#[derive(Debug)]
struct Plan {
    /// The antennas of the sender that stalls, and those of another that is even and loses nothing.
    stations: (Station, Station),
    lateness: i64,
    stall: Range<i64>,
    /// How many times quicker than the sky its backlog is sent.
    pace: u32,
    step: i64,
    fault: Range<i64>,
}

impl Plan {
    fn new(random: &mut fastrand::Rng) -> Self {
        let from = [0, random.i64(2 * SECOND..3 * SECOND)][random.usize(..2)];
        let stall = from..from + random.i64(1..5 * SECOND);
        Self {
            stations: (random.u16(1..5), [0, 0, 1, 4][random.usize(..4)]),
            lateness: [30, SECOND, 2 * SECOND][random.usize(..3)],
            pace: [3, 10, 30, 100][random.usize(..4)],
            step: 0,
            fault: random.i64(stall.clone())..LOSSY.end + SECOND,
            stall,
        }
    }

    /// Whether it is one of two frames that get the same stamp. Losses of all such would hide a step back.
    fn shows_step(&self, number: i64) -> bool {
        let at = if self.step < 0 { self.fault.start } else { self.fault.end };
        self.step != 0 && [at, at - self.step.abs()].contains(&number)
    }

    /// The frames that came within the lateness and yet are gaps, and those that are saved at a wrong time.
    fn flaws(&self, random: &mut fastrand::Rng) -> [Vec<(Station, i64)>; 2] {
        let (stalled, all) = (self.stations.0, self.stations.0 + self.stations.1);
        let (mut arrivals, mut at) = (vec![], Duration::ZERO);
        for number in 0..LENGTH {
            let sent = if self.stall.contains(&number) { self.stall.end } else { number };
            at = span(sent).max(at + span(1) / self.pace);
            let came = (0..stalled)
                .filter(|_| !LOSSY.contains(&number) || random.u8(..5) >= 2 || self.shows_step(number));
            arrivals.extend(came.map(|station| (at, number, station)));
            arrivals.extend((stalled..all).map(|station| (span(number), number, station)));
        }
        arrivals.sort_unstable();
        let (mut night, mut in_time) = (Night::new(all, 0, true), BTreeSet::new());
        // It has a worker's memory, which a long backlog does not fit.
        let memory = (self.lateness + 3 * SECOND) as u64 * (FRAME + FRAME_OVERHEAD);
        night.assembler.set_lateness(span(self.lateness), memory);
        for (at, number, station) in arrivals {
            while span(night.now) < at {
                night.step();
            }
            let error = self.step * i64::from(station == 0 && self.fault.contains(&number));
            let position = (DUSK + number + error) as u64 * FRAME;
            let frame = Frame { station, position, samples: samples(number, 1).to_vec().into() };
            _ = night.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), at);
            in_time.extend((at < span(number + self.lateness)).then_some((station, number)));
        }
        let [mut lost, mut wrong] = [vec![], vec![]];
        for station in 0..all {
            assert!(night.journal[&station].len() as u64 >= (LENGTH - 5 * SECOND) as u64 * FRAME, "{self:?}");
            let flaws = night.flaws(station);
            lost.extend(flaws.0.into_iter().map(|it| (station, it)).filter(|it| in_time.contains(it)));
            wrong.extend(flaws.1.into_iter().map(|it| (station, it)));
        }
        [lost, wrong]
    }
}

/// No frame is at a wrong time, and none that came in time is a gap, unless its clock steps in that night.
fn check(change: impl Fn(&mut Plan, &mut fastrand::Rng)) {
    check_but_for(|plan, _| plan.step != 0, change);
}

/// `is_excused` says which of the first antenna's frames may be gaps.
fn check_but_for(is_excused: fn(&Plan, i64) -> bool, change: impl Fn(&mut Plan, &mut fastrand::Rng)) {
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    // These have rare coincidences.
    let rare = [249, 315, 699, 783, 896, 1085, 1346, 1388, 1469, 2603, 500468];
    let mut bad = vec![];
    for seed in (0..200).chain(rare).chain((500_000..).take(more)) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut plan = Plan::new(&mut random);
        change(&mut plan, &mut random);
        let [mut lost, wrong] = plan.flaws(&mut random);
        lost.retain(|&(station, number)| station > 0 || !is_excused(&plan, number));
        if !lost.is_empty() || !wrong.is_empty() {
            let [lost, wrong] = [lost, wrong].map(|it| (it.len(), it.first().copied()));
            bad.push(format!("seed {seed}: lost {lost:?}, wrong {wrong:?}, {plan:?}"));
        }
    }
    assert!(bad.is_empty(), "{} nights failed:\n{}", bad.len(), bad.join("\n"));
}

/// A clock must be right when it is first heard, so a sender that begins late has no step.
fn with_step(plan: &mut Plan, random: &mut fastrand::Rng) {
    plan.step = random.i64(7..60) * if random.bool() { 1 } else { -1 } * i64::from(plan.stall.start > 0);
}

#[test]
fn a_lossy_sender_that_stalls_loses_no_frame_that_came_in_time() {
    check(|_, _| {});
}

#[test]
fn a_step_within_a_backlog_is_never_saved() {
    check(with_step);
}

#[test]
fn a_step_within_a_backlog_costs_no_more_than_the_lateness_around_it() {
    let is_near = |plan: &Plan, number| {
        plan.step != 0 && (plan.fault.start - plan.lateness..plan.fault.end + plan.lateness).contains(&number)
    };
    check_but_for(is_near, with_step);
}

#[test]
fn a_step_within_a_backlog_is_not_saved_because_it_is_soon_set_right() {
    check(|plan, random| {
        with_step(plan, random);
        plan.fault.end = plan.fault.start + random.i64(10..4 * SECOND);
    });
}

#[test]
fn a_sender_that_sticks_at_one_frame_after_a_break_holds_no_gap_back() {
    let mut night = Night::new(3, 0, true);
    for now in 0..6 * SECOND {
        if now >= 5 * SECOND {
            let (position, samples) = ((DUSK + 480) as u64 * FRAME, samples(480, 1).to_vec().into());
            _ = night.assembler.hear(
                Frame { station: 0, position, samples },
                ([10, 0, 0, 1], 1).into(),
                span(now),
            );
        }
        night.run(1, |station, _| (station > 0 || now < 4 * SECOND).then_some(0));
    }
    assert!(night.journal[&0].len() as u64 >= 570 * FRAME);
}
