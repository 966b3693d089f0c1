//! Frames of a clock that has stepped back, which overtake the right ones for their time.

use super::routes::planned_night;
use super::*;

/// That of a [`Night`], in frames.
const LATENESS: i64 = 30;

/// The first antenna's frames of these times are held up, and from 500 on its clock is behind.
fn overtaken(held_up: Range<i64>, by: i64, step: i64, length: i64) -> Night {
    planned_night(4, 0, |station, sent| match station {
        0 if held_up.contains(&sent) => Some((by, 0)),
        0 if (500..500 + length).contains(&sent) => Some((0, -step)),
        _ => Some((0, 0)),
    })
}

#[test]
fn a_frame_that_steps_back_and_overtakes_the_right_one_is_never_saved() {
    for (step, length) in [4, 5, 10, 25].into_iter().flat_map(|it| [1, 2, 4, 20, 300].map(|n| (it, n))) {
        for (count, by) in
            [1, step].into_iter().flat_map(|it| [step + 1, step + 3, LATENESS - 1].map(|by| (it, by)))
        {
            let held_up = 500 - step..500 - step + count;
            let (gaps, wrong) = overtaken(held_up.clone(), by, step, length).flaws(0);
            let case = format!("a step of {step} for {length}, with {held_up:?} late by {by}");
            assert_eq!(wrong, [], "{case}");
            let is_near = |it: &i64| held_up.contains(it) || (500..500 + length + LATENESS).contains(it);
            assert!(gaps.iter().all(is_near), "{case}: {gaps:?}");
        }
    }
}

impl Night {
    /// Gives the first antenna a frame with this stamp, and the samples of that time.
    pub fn deliver(&mut self, stamp: i64, sampled: i64) {
        let (position, samples) = ((DUSK + stamp) as u64 * FRAME, samples(sampled, 1).to_vec().into());
        let frame = Frame { station: 0, position, samples };
        _ = self.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(self.now));
    }

    pub fn journalled(&self) -> i64 {
        self.journal[&0].len() as i64 / FRAME as i64
    }
}

/// It is 510, and the first antenna's last frame was 499.
fn stalled(stations: Station) -> Night {
    let mut night = Night::new(stations, 0, true);
    night.run(510, |station, now| (station > 0 || now < 500).then_some(0));
    night
}

#[test]
fn a_repeat_does_not_bring_back_a_frame_that_was_taken_back() {
    let mut night = stalled(3);
    [510, 500, 510].into_iter().for_each(|sampled| night.deliver(500, sampled));
    night.run(SECOND, |station, _| (station > 0).then_some(0));
    let (gaps, wrong) = night.flaws(0);
    assert_eq!((gaps.first(), wrong), (Some(&500), vec![]));
}

#[test]
fn the_frames_of_a_stall_wait_only_until_their_sender_has_been_on_time_for_the_jitter() {
    let mut night = stalled(3);
    (500..510).for_each(|it| night.deliver(it, it));
    night.run(5, |_, _| Some(0));
    night.assert_lacks(0, 0..0);
}

#[test]
fn a_route_that_gets_slower_waits_only_once() {
    let mut night = stalled(3);
    for sent in 500..502 + LATENESS + 4 {
        night.deliver(sent, sent);
        night.run(1, |station, _| (station > 0).then_some(0));
    }
    assert_eq!((night.journalled(), night.flaws(0)), (night.now - 10, (vec![], vec![])));
}

#[test]
fn the_late_last_frames_of_a_sender_that_stops_are_saved_within_the_lateness() {
    for stations in [1, 3] {
        let mut night = stalled(stations);
        (500..505).for_each(|it| night.deliver(it, it));
        night.run(LATENESS + 2, |station, _| (station > 0).then_some(0));
        let (gaps, wrong) = night.flaws(0);
        assert!(night.journalled() >= 505 && gaps.iter().all(|&it| it >= 505) && wrong.is_empty());
    }
}

/// A sender lags for longer than the lateness, and its clock steps back at each of these times while it catches up.
fn step_back_after_a_long_lag(paces: &[i64], times: &[i64]) {
    for (pace, from) in paces.iter().flat_map(|&it| times.iter().map(move |&from| (it, from))) {
        let night = planned_night(5, 0, |station, sent| {
            let lag = if sent < 500 { 0 } else { (60 - (sent - 700) + (sent - 700) / pace).clamp(0, 60) };
            match station {
                0 if (from - 7..from).contains(&sent) => Some((lag + 4, 0)),
                0 if (from..from + SECOND).contains(&sent) => Some((lag, -7)),
                _ => Some((lag, 0)),
            }
        });
        assert_eq!(night.flaws(0).1, [], "saved at a wrong time: {pace}, {from}");
        night.assert_lacks(1, 0..0);
    }
}

/// The sender has gained more than the step by then, and the right frames come before they are overdue.
#[test]
fn a_step_back_is_not_saved_once_its_sender_has_made_up_some_of_a_long_lag() {
    step_back_after_a_long_lag(&[2, 3, 5], &[720, 730, 740]);
}

#[test]
fn a_step_back_is_never_saved_while_its_sender_catches_up_after_a_long_lag() {
    step_back_after_a_long_lag(&[2, 5, 100], &[710, 720, 730, 740]);
}

fn step_back_in_random_recoveries(seeds: impl IntoIterator<Item = u64>) {
    let mut bad = vec![];
    for seed in seeds {
        let mut random = fastrand::Rng::with_seed(seed);
        let (most, pace) = (random.i64(LATENESS + 1..120), [2, 3, 5, 10, 100][random.usize(..5)]);
        let until = [600, 700, 3000][random.usize(..3)];
        let (from, step, by) = (until + random.i64(0..most + 20), random.i64(4..25), random.i64(1..28));
        let night = planned_night(5, 0, |station, sent| {
            let lag = (most - (sent - until) + (sent - until) / pace).clamp(0, most) * i64::from(sent >= 500);
            match station {
                0 if (from - step..from).contains(&sent) => Some((lag + by, 0)),
                0 if (from..from + SECOND).contains(&sent) => Some((lag, -step)),
                _ => Some((lag, 0)),
            }
        });
        let (gaps, wrong) = night.flaws(0);
        if !wrong.is_empty() || gaps.last() > Some(&(from + 3 * SECOND)) || night.flaws(1) != (vec![], vec![])
        {
            let case =
                format!("a lag of {most} until {until}, at {pace}; a step of {step} at {from}, by {by}");
            bad.push(format!("seed {seed}: {} wrong, gaps to {:?}; {case}", wrong.len(), gaps.last()));
        }
    }
    assert!(bad.is_empty(), "{} nights failed:\n{}", bad.len(), bad.join("\n"));
}

#[test]
fn a_step_back_in_the_midst_of_a_recovery_is_not_saved() {
    let more = std::env::var("KAHN_SEEDS").map_or(0, |it| it.parse().expect("a number"));
    step_back_in_random_recoveries((0..250).chain((500_000..).take(more)));
}

#[test]
fn a_step_back_is_not_saved_just_as_a_recovery_begins_or_ends() {
    step_back_in_random_recoveries([500174, 500770, 501001, 501445, 501474]);
}
