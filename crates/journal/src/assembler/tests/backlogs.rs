//! Random nights of one sender for all antennas. Its clock is right, but it begins late and sends its backlog.

use std::collections::BTreeSet;

use super::*;

const LENGTH: i64 = 14 * SECOND;
/// By this frame every sender has caught up.
const CALM: i64 = 10 * SECOND;
/// All of these are lost, so that what follows is judged by the delays that were learnt.
const BREAK: Range<i64> = 11 * SECOND..11 * SECOND + 10;

/// How many frames from [`CALM`] on came and yet are gaps, if two in five of the `lossy` ones are lost on the way.
fn lasting_loss(seed: u64, lossy: &Range<i64>) -> usize {
    let mut random = fastrand::Rng::with_seed(seed);
    let (stations, pace) = (random.u16(2..5), [3, 10, 30, 100][random.usize(..4)]);
    let (mut night, mut came) = (Night::new(stations, 0, true), BTreeSet::new());
    night.assembler.set_lateness(span(SECOND), 1 << 20);
    let mut at = span(random.i64(0..5 * SECOND));
    for number in (0..LENGTH).filter(|it| !BREAK.contains(it)) {
        at = span(number).max(at + span(1) / pace);
        while span(night.now) < at {
            night.step();
        }
        for station in (0..stations).filter(|_| !lossy.contains(&number) || random.u8(..5) >= 2) {
            let (position, samples) = ((DUSK + number) as u64 * FRAME, samples(number, 1).to_vec().into());
            _ = night.assembler.hear(Frame { station, position, samples }, ([10, 0, 0, 1], 1).into(), at);
            came.insert((station, number));
        }
    }
    let lost = |station| {
        let (gaps, wrong) = night.flaws(station);
        assert_eq!(wrong, [], "seed {seed}");
        assert!(night.journal[&station].len() as u64 >= (BREAK.end + SECOND) as u64 * FRAME, "seed {seed}");
        gaps.into_iter().filter(|&it| it >= CALM && came.contains(&(station, it))).count()
    };
    (0..stations).map(lost).sum()
}

fn check(lossy: Range<i64>) {
    let seeds = std::env::var("KAHN_SEEDS").map_or(100, |it| it.parse().expect("a number"));
    let bad = Vec::from_iter((0..seeds).filter(|&seed| lasting_loss(seed, &lossy) > 0));
    assert!(bad.is_empty(), "a right clock stays doubted in {} nights: {bad:?}", bad.len());
}

#[test]
fn breaks_in_a_senders_backlog_leave_no_antenna_doubted() {
    check(SECOND..3 * SECOND);
}

#[test]
fn breaks_in_a_backlog_by_which_delays_are_first_measured_leave_no_antenna_doubted() {
    check(0..3 * SECOND);
}

#[test]
fn breaks_that_outlast_a_backlog_leave_no_antenna_doubted() {
    check(0..8 * SECOND);
}
