//! Nights whose antennas see a common sky.

use std::collections::BTreeSet;

use super::*;

/// A frame's delay and its clock's error, in hundredths of a second, unless it is lost.
type Fate = Option<(i64, i64)>;

type Delays = fn(i64) -> i64;

const FIRST: i64 = 3 * SECOND;

#[derive(Clone, Debug)]
struct Array {
    stations: Station,
    /// Samples a second, and frames in a hundredth of one.
    rate: u32,
    frames: u64,
    /// The share of each antenna's power that is the sky's, and when it sets.
    flux: f32,
    sets_at: i64,
    /// Whether that signal is the same in every frame.
    repeats: bool,
    /// The amplitude of a tone, and of a pulse in every tenth frame, against the noise's 16.
    interference: (f32, f32),
    /// The antenna whose delay is not stated, if the others' are.
    unstated: Option<Station>,
    lateness: i64,
    length: i64,
}

const BRIGHT: Array = Array {
    stations: 4,
    rate: 204_800,
    frames: 1,
    flux: 0.25,
    sets_at: i64::MAX,
    repeats: false,
    interference: (0.0, 0.0),
    unstated: None,
    lateness: 30,
    length: 8 * SECOND,
};

/// Has a deviation of 1.
fn noise(seed: u64, length: usize) -> impl Iterator<Item = f32> {
    let mut bytes = vec![0; length];
    // Neighbouring seeds give related numbers.
    fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..)).fill(&mut bytes);
    bytes.into_iter().map(|it| (f32::from(it) - 127.5) / 73.9)
}

impl Array {
    /// What an antenna samples in a hundredth of a second.
    fn heard(&self, station: Station, time: i64) -> Bytes {
        let (length, (tone, pulse)) = (self.rate as usize / 50, self.interference);
        let flux = if time < self.sets_at { self.flux } else { 0.0 };
        let (weights, pulse) =
            ([flux, 1.0 - flux].map(|it| 16.0 * it.sqrt()), if time % 10 == 0 { pulse } else { 0.0 });
        let sky = noise(if self.repeats { 0 } else { time as u64 }, length);
        let both = sky.zip(noise((u64::from(station) + 1) << 32 | time as u64, length)).enumerate();
        let part = |(at, (sky, own)): (usize, (f32, f32))| {
            let tone = tone * [1.0, 0.0, -0.5, 0.866, -0.5, -0.866][at % 6];
            (weights[0] * sky + weights[1] * own + tone + if at == 256 { pulse } else { 0.0 }) as i8 as u8
        };
        both.map(part).collect()
    }

    /// The hundredths that came in time with a right timestamp and yet are gaps, and those that are saved wrong.
    fn flaws(&self, plan: impl Fn(Station, i64) -> Fate) -> [Vec<(Station, i64)>; 2] {
        let (rate, length) = (Rate(self.rate), u64::from(self.rate) / 50);
        let memory = (self.lateness + 3 * SECOND) as u64 * (length + self.frames * FRAME_OVERHEAD);
        let mut assembler = Assembler::new(rate, 0..self.stations, span(self.lateness), memory);
        let (origin, mut on_the_way) = (DUSK as u64 * length, BTreeMap::<i64, Vec<_>>::new());
        let (mut right, mut journals) = (BTreeSet::new(), vec![vec![]; self.stations.into()]);
        assembler.start_at(origin);
        for station in (0..self.stations).filter(|&it| self.unstated.is_some_and(|other| other != it)) {
            assembler.follow(station, Statement { id: 1, delay: Some(Duration::ZERO) }, None);
        }
        for now in 0..self.length + 4 * SECOND {
            for station in 0..self.stations {
                let Some((delay, error)) = plan(station, now) else { continue };
                right.extend((error == 0 && delay < self.lateness).then_some((station, now)));
                on_the_way.entry(now + delay).or_default().push((
                    station,
                    now + error,
                    self.heard(station, now),
                ));
            }
            for (station, stamp, all) in on_the_way.remove(&now).unwrap_or_default() {
                for offset in (0..length).step_by((length / self.frames) as usize) {
                    let samples = all.slice(offset as usize..(offset + length / self.frames) as usize);
                    let frame = Frame { station, position: (DUSK + stamp) as u64 * length + offset, samples };
                    _ = assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now + 1));
                }
            }
            assembler.tick(Moment { now: span(now + 1), date: span(DUSK + now + 1) });
            (0..)
                .zip(&mut journals)
                .for_each(|(station, bytes)| journal(&mut assembler, station, origin, bytes));
        }
        let [mut lost, mut wrong] = [vec![], vec![]];
        for (station, bytes) in (0..).zip(journals) {
            assert!(bytes.len() as u64 >= self.length as u64 * length, "the night stood still");
            for (time, saved) in (0..self.length).zip(bytes.chunks(length as usize)) {
                let truth = (saved.iter().any(|&it| it != 0)).then(|| self.heard(station, time));
                let frames = saved.chunks((length / self.frames) as usize);
                let is_gap = |frame: &[u8]| frame.iter().all(|&it| it == 0);
                let truths = truth.iter().flat_map(|it| it.chunks((length / self.frames) as usize));
                wrong.extend(
                    frames
                        .clone()
                        .zip(truths)
                        .any(|(it, truth)| it != truth && !is_gap(it))
                        .then_some((station, time)),
                );
                lost.extend(
                    (frames.clone().any(is_gap) && right.contains(&(station, time)))
                        .then_some((station, time)),
                );
            }
        }
        [lost, wrong]
    }

    /// The same plan is followed by so many antennas, and the others are even.
    fn assert_flawless(&self, stations: Station, case: &str, plan: impl Fn(i64) -> Fate) {
        let flaws = self.flaws(|station, sent| if station < stations { plan(sent) } else { Some((0, 0)) });
        let [lost, wrong] = flaws.map(|it| (it.len(), it.first().copied()));
        assert!(lost.0 + wrong.0 == 0, "{case}: lost {lost:?}, wrong {wrong:?}, {self:?}");
    }
}

/// A right clock whose delay changes across a hole, or its twin, which has the same packets because its clock steps.
fn across_a_hole(
    before: impl Fn(i64) -> i64,
    hole: i64,
    after: impl Fn(i64) -> i64,
    step: i64,
) -> impl Fn(i64) -> Fate {
    move |sent| match sent {
        ..FIRST => (sent + step.min(0) < FIRST).then(|| (before(sent), 0)),
        _ => (sent + step >= FIRST + hole).then(|| (after(sent + step) + step, step)),
    }
}

/// It swells and ebbs by 80 ms.
fn wandering(sent: i64) -> i64 {
    16 + (sent / 25 % 16 - 8).abs()
}

/// Delays before a hole, its length, the delays after it, and the step that explains them too.
const TWINS: [(&str, Delays, i64, Delays, i64); 4] = [
    ("a route returns slower", |_| 0, 10, |_| 6, -6),
    ("a lag is dropped whole", |_| 20, 20, |_| 0, 20),
    (
        "a wandering lag drops packets",
        |it| wandering(it) * i64::from(it > 100),
        10,
        |it| wandering(it) - 10,
        10,
    ),
    ("a lag grows across a drop", |_| 0, 30, wandering, -15),
];

fn check_twins(array: &Array, stations: Station) {
    for (case, before, hole, after, step) in TWINS {
        array.assert_flawless(stations, case, across_a_hole(before, hole, after, 0));
        array.assert_flawless(
            stations,
            &format!("the twin of {case}"),
            across_a_hole(before, hole, after, step),
        );
    }
}

#[test]
fn twins_have_the_same_packets() {
    for (case, before, hole, after, step) in TWINS {
        let packets = |step| {
            let plan = across_a_hole(before, hole, after, step);
            Vec::from_iter(
                (0..).filter_map(|it| plan(it).map(|(delay, error)| (it + delay, it + error))).take(900),
            )
        };
        assert_eq!(packets(0), packets(step), "{case}");
    }
}

#[test]
fn the_sky_tells_a_step_from_a_delay() {
    check_twins(&BRIGHT, 1);
}

#[test]
fn one_partner_is_enough() {
    check_twins(&Array { stations: 2, ..BRIGHT }, 1);
}

#[test]
fn frames_may_be_shorter_than_a_spectrum() {
    check_twins(&Array { frames: 32, ..BRIGHT }, 1);
}

#[test]
fn a_faint_sky_will_do_at_the_full_rate() {
    check_twins(
        &Array { stations: 3, rate: 2_500_000, frames: 10, flux: 0.06, length: 5 * SECOND, ..BRIGHT },
        1,
    );
}

#[test]
fn loud_interference_proves_nothing() {
    check_twins(&Array { interference: (60.0, 127.0), ..BRIGHT }, 1);
}

#[test]
fn most_antennas_may_break_at_once() {
    check_twins(&Array { stations: 40, length: 5 * SECOND, ..BRIGHT }, 37);
}

#[test]
fn a_clock_that_is_set_right_is_heard_with_nothing_stated() {
    let flaws = BRIGHT.flaws(|station, sent| Some((0, -20 * i64::from(station == 0 && sent < FIRST))));
    assert!(flaws[0].is_empty() && flaws[1].iter().all(|it| it.1 < FIRST), "{flaws:?}");
}

#[test]
fn a_signal_that_repeats_does_not_vouch_for_a_step() {
    let array = Array { repeats: true, ..BRIGHT };
    for step in [-20, 20, SECOND] {
        array.assert_flawless(1, "a step", |sent| Some((0, step * i64::from(sent >= FIRST))));
    }
    array.assert_flawless(1, "a loss", across_a_hole(|_| 0, 10, |_| 0, 0));
}

#[test]
fn a_sky_that_sets_at_a_loss_costs_nothing() {
    for array in [2, 4].map(|stations| Array { stations, sets_at: FIRST, ..BRIGHT }) {
        array.assert_flawless(1, "a loss", across_a_hole(|_| 0, 10, |_| 0, 0));
    }
}

#[test]
fn an_array_whose_clocks_are_set_right_together_is_heard_again() {
    let plan = |station, sent| Some((15 * i64::from(station >= 2), 20 * i64::from(sent < FIRST)));
    let [lost, _] = Array { stations: 5, ..BRIGHT }.flaws(plan);
    assert!(lost.iter().all(|it| it.1 < FIRST + SECOND), "{:?}", lost.last());
}

#[test]
fn a_signal_that_repeats_does_not_vouch_for_a_step_just_after_an_outage() {
    let [_, wrong] = Array { repeats: true, ..BRIGHT }.flaws(|station, sent| match (station, sent) {
        (_, 200..320) | (0, 350..380) => None,
        _ => Some((0, -20 * i64::from(station == 0 && sent >= 350))),
    });
    assert_eq!(wrong, []);
}

/// So it is at a capture that restarts, and is told to measure one of two antennas again.
#[test]
fn an_antenna_that_was_taken_on_trust_does_not_vouch_for_one_with_the_same_step() {
    let array = Array { stations: 5, unstated: Some(1), length: 14 * SECOND, ..BRIGHT };
    let [_, wrong] = array.flaws(|station, _| Some((0, -20 * i64::from(station < 2))));
    assert_eq!(wrong.iter().find(|it| it.0 == 0), None);
}

fn assert_none_is_wrong(plan: impl Fn(i64) -> Fate) {
    let [_, wrong] = BRIGHT.flaws(|station, sent| if station == 0 { plan(sent) } else { Some((0, 0)) });
    assert!(wrong.is_empty(), "saved at a wrong time");
}

#[test]
#[should_panic(expected = "saved at a wrong time")]
fn a_clock_that_is_wrong_when_first_heard_is_never_saved() {
    assert_none_is_wrong(|_| Some((0, -20)));
}

#[test]
#[should_panic(expected = "saved at a wrong time")]
fn a_step_by_under_the_jitter_is_never_saved() {
    assert_none_is_wrong(|sent| Some((0, 2 * i64::from(sent >= FIRST))));
}

#[test]
#[should_panic(expected = "saved at a wrong time")]
fn a_step_back_behind_a_loss_is_never_saved() {
    assert_none_is_wrong(|sent| {
        (!(FIRST..FIRST + 10).contains(&sent)).then_some((0, -10 * i64::from(sent >= FIRST)))
    });
}

#[test]
#[should_panic(expected = "saved at a wrong time")]
fn a_step_back_just_as_its_route_gets_quicker_is_never_saved() {
    assert_none_is_wrong(|sent| Some(if sent < FIRST { (20, 0) } else { (0, -20) }));
}

/// A listener that is held up loses all antennas' packets at once, as its socket overflows. That comes before the twins
/// part, at that moment, or after it.
#[test]
fn a_listener_that_overflows_still_tells_a_step_from_a_delay() {
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    let mut bad = vec![];
    for seed in (0..120).chain((500_000..).take(more)) {
        let (mut random, mut deaf) = (fastrand::Rng::with_seed(seed), vec![]);
        let mut from = random.i64(150..450);
        for _ in 0..random.u8(1..4) {
            deaf.push(from..from + [random.i64(4..30), random.i64(30..250)][random.usize(..2)]);
            from = deaf[deaf.len() - 1].end + random.i64(30..100);
        }
        let (case, before, hole, after, step) = TWINS[seed as usize % 4];
        let step = step * i64::from(random.bool());
        let (plan, array) =
            (across_a_hole(before, hole, after, step), Array { length: from + SECOND, ..BRIGHT });
        let [mut lost, wrong] = array.flaws(|station, sent| {
            let fate = if station == 0 { plan(sent) } else { Some((0, 0)) };
            fate.filter(|(delay, _)| !deaf.iter().any(|it| it.contains(&(sent + delay))))
        });
        // Between an overflow and a step, there may be too few samples to tell on which side of the step they are.
        lost.retain(|it| step == 0 || it.0 > 0 || !(FIRST - array.lateness..FIRST).contains(&it.1));
        let [lost, wrong] = [lost, wrong].map(|it| (it.len(), it.first().copied()));
        if lost.0 + wrong.0 > 0 {
            bad.push(format!(
                "seed {seed}: lost {lost:?}, wrong {wrong:?}; {case}, {step}, deaf in {deaf:?}"
            ));
        }
    }
    assert!(bad.is_empty(), "{} nights failed:\n{}", bad.len(), bad.join("\n"));
}

/// A sender whose lag wanders and drops runs of packets from the first or later, and whose clock may step and be set
/// right. No hole hides that.
fn random_night(seed: u64) -> Option<String> {
    let mut random = fastrand::Rng::with_seed(seed);
    let (stations, starved) = (random.u16(3..6), [0, 2 * SECOND][random.usize(..2)]..random.i64(300..700));
    let array =
        Array { stations, rate: 102_400, flux: 0.35, lateness: [30, SECOND][random.usize(..2)], ..BRIGHT };
    let (from, step) = (random.i64(250..500), random.i64(7..60) * random.i64(-1..=1));
    let (fault, drops) = (from..from + random.i64(50..900), [50, 200, 10_000][random.usize(..3)]);
    let (mut fates, mut lag, mut resumes_at, mut at) = (vec![], 0, 0, 0);
    for sent in 0..array.length + 4 * SECOND {
        if starved.contains(&sent) {
            lag = if random.u8(..25) == 0 { random.i64(4..26) } else { lag };
            resumes_at = if random.u32(..drops) == 0 { sent + random.i64(4..30) } else { resumes_at };
        } else if sent == starved.end {
            (lag, resumes_at) = (0, sent + random.i64(4..30));
        }
        let shows_step = [fault.start, fault.end].iter().any(|it| (it - step.abs()..=*it).contains(&sent));
        at = at.max(sent + lag);
        fates.push(
            (sent >= resumes_at || shows_step)
                .then_some((at - sent, step * i64::from(fault.contains(&sent)))),
        );
    }
    let [mut lost, wrong] =
        array.flaws(|station, sent| if station == 0 { fates[sent as usize] } else { Some((0, 0)) });
    // Right frames are doubted where the stepped clock has stamped others with their times, or may have.
    let is_near = |time: i64| {
        [fault.start, fault.end].iter().any(|it| it.abs_diff(time) as i64 <= step.abs() + array.lateness)
    };
    // So are those after it that are too few for a fringe, until some have had one.
    let unbroken = fates.windows(40).skip(fault.end as usize).position(|it| it.iter().all(Option::is_some));
    let unproved = fault.end..fault.end + unbroken.unwrap_or(0) as i64;
    lost.retain(|&(station, time)| station > 0 || step == 0 || !is_near(time) && !unproved.contains(&time));
    let [lost, wrong] = [lost, wrong].map(|it| (it.len(), it.first().copied()));
    (lost.0 + wrong.0 > 0).then(|| format!("seed {seed}: lost {lost:?}, wrong {wrong:?}; {step} in {fault:?}, starved in {starved:?}, {drops}, {}", array.lateness))
}

#[test]
fn a_starved_sender_under_a_sky_loses_no_right_frame_and_saves_no_wrong_one() {
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    let bad = Vec::from_iter((0..150).chain((500_000..).take(more)).filter_map(random_night));
    assert!(bad.is_empty(), "{} nights failed:\n{}", bad.len(), bad.join("\n"));
}
