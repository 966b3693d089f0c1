//! Nights that no program can tell apart. With no common signal, samples are noise, and any are as likely as any others.
//!
//! The right clocks are those of the scripts in `tests/bugs/known`. Each twin sends the same bytes at the same moments.

use super::routes::planned_night;
use super::*;

/// A frame's delay and its clock's error, unless it is lost.
type Plan = fn(i64) -> Option<(i64, i64)>;

/// When each packet comes, its timestamp, and its samples. `noise` gives those by the time at which they were taken.
fn packets(plan: Plan, noise: impl Fn(i64) -> [u8; FRAME as usize]) -> Vec<(i64, i64, [u8; FRAME as usize])> {
    let packet = |sent| plan(sent).map(|(delay, error)| (sent + delay, sent + error, noise(sent)));
    (0..).filter_map(packet).take(3000).collect()
}

fn noise(time: i64) -> [u8; FRAME as usize] {
    let mut samples = ZEROS;
    fastrand::Rng::with_seed(time as u64).fill(&mut samples);
    samples
}

/// From 6 s on, the one has a right clock and must be saved, and the other has not and must not be.
fn assert_twins(right: Plan, stepped: Plan) {
    assert!((650..3000).all(|it| right(it).unwrap().1 == 0 && stepped(it).unwrap().1 != 0));
    let sent = |plan: Plan| (0..).filter(move |&it| plan(it).is_some()).take(3000);
    // The twin's antenna happens to hear, at each of its times, the noise that the other does at one of its own.
    let times = BTreeMap::from_iter(sent(stepped).zip(sent(right)));
    assert!(packets(right, noise) == packets(stepped, |time| noise(times[&time])));
    let night = planned_night(5, 0, |station, sent| if station == 0 { stepped(sent) } else { Some((0, 0)) });
    assert_eq!(night.flaws(0).1, []);
}

/// From 40 ms up to 200, and back to 120.
fn swinging(sent: i64) -> i64 {
    if sent < 40 { 4 + sent * 2 / 5 } else { (28 - sent / 5).max(12) }
}

#[test]
fn a_sender_that_is_starved_at_first_has_a_twin_whose_clock_steps() {
    assert_twins(
        |sent| (!(600..612).contains(&sent)).then(|| (swinging(sent) * i64::from(sent < 600), 0)),
        |sent| Some((swinging(sent), 12 * i64::from(sent >= 600))),
    );
}

/// The twin's route takes as long as the other's clock is slow.
#[test]
fn a_clock_that_is_set_right_has_a_twin_whose_clock_steps() {
    assert_twins(
        |sent| (sent >= 20).then_some((0, -20 * i64::from(sent < 250))),
        |sent| Some((20, 20 * i64::from(sent >= 230))),
    );
}

/// The twin's clock steps back by the least of that lag, as it drops more. They part only when the lag is worked off,
/// long after their frames were due.
#[test]
fn a_sender_that_falls_behind_across_a_drop_has_a_twin_for_as_long_as_it_lags() {
    fn lag(sent: i64) -> i64 {
        10 + (sent / 10 % 20 - 10).abs()
    }
    assert_twins(
        |sent| (!(500..505).contains(&sent)).then(|| (lag(sent) * i64::from(sent >= 500), 0)),
        |sent| {
            (!(500..515).contains(&sent))
                .then(|| if sent < 500 { (0, 0) } else { (lag(sent - 10) - 10, -10) })
        },
    );
}
