//! One frame with a wrong timestamp, or lost packets, among right clocks.

use super::*;

/// All antennas send so many frames at a time. `error` gives that of the first one's frames, or nothing for a lost one.
fn night(stations: Station, date_error: i64, burst: i64, error: impl Fn(i64) -> Option<i64>) -> Night {
    Night::new(stations, date_error, true).planned(|station, sent| {
        Some((burst - 1 - sent % burst, if station == 0 { error(sent)? } else { 0 }))
    })
}

#[test]
fn a_stray_costs_only_its_own_frame() {
    let mut bad = vec![];
    for (stations, date_error, burst) in
        [(1, 0, 1), (1, 5 * SECOND, 1), (3, 0, 1), (1, 0, 10), (3, 99 * HOUR, 10)]
    {
        for at in [0, 1, 2, 16, 70, 250, 255, 259] {
            for by in [1, 2, 8, 9, 25, SECOND, HOUR, -1, -2, -8, -SECOND, -HOUR] {
                // A frame from before an antenna's first contradicts none.
                if at != 1 && at + by < 0 && by > -HOUR || at == 0 && by < 0 {
                    continue;
                }
                let flaws =
                    night(stations, date_error, burst, |sent| Some(by * i64::from(sent == at))).flaws(0);
                if flaws != (vec![at], vec![]) {
                    bad.push((stations, date_error, burst, at, by, flaws.0.len(), flaws.1.len()));
                }
            }
        }
    }
    assert_eq!(bad, []);
}

#[test]
fn a_stray_is_not_saved_though_the_right_frame_for_its_time_is_lost() {
    for (date_error, at, by) in [(0, 1, 8), (0, 300, 8), (5 * SECOND, 70, SECOND), (0, 300, SECOND)] {
        let night = night(1, date_error, 1, |sent| (sent != at + by).then_some(by * i64::from(sent == at)));
        assert_eq!(night.flaws(0), (vec![at, at + by], vec![]), "{date_error}, {at}, {by}");
    }
}

#[test]
fn an_old_repeat_costs_a_bursty_antenna_nothing() {
    let mut night = Night::new(1, 0, true);
    for now in 0..12 * SECOND {
        let burst = (now - 9..=now).filter(|_| now % 10 == 9);
        burst.chain((now % 300 == 6 && now > 500).then_some(now - 400)).for_each(|it| night.deliver(it, it));
        night.step();
    }
    assert!(night.journalled() > 11 * SECOND);
    assert_eq!(night.flaws(0), (vec![], vec![]));
}

#[test]
fn a_link_that_passes_only_parts_of_bursts_costs_no_frame_that_came() {
    for (stations, part) in [1, 3].into_iter().flat_map(|it| [0..5, 0..1, 2..6, 5..10].map(|part| (it, part)))
    {
        let is_lost = |sent: &i64| (190..320).contains(sent) && !part.contains(&(sent % 20));
        let night = night(stations, 0, 10, |sent| (!is_lost(&sent)).then_some(0));
        assert_eq!(night.flaws(0), ((0..400).filter(is_lost).collect(), vec![]), "{stations}, {part:?}");
    }
}

#[test]
fn a_link_that_comes_and_goes_costs_no_frame_that_came() {
    let mut bad = vec![];
    for seed in 0..300 {
        let (mut random, mut is_down) = (fastrand::Rng::with_seed(seed), false);
        let (burst, flips) = (random.i64(1..=15), [3, 6, 20][random.usize(..3)]);
        let mut is_lost = |_: &i64| {
            is_down ^= random.u8(..flips) == 0;
            is_down
        };
        let lost = Vec::from_iter((300..900).filter(&mut is_lost));
        let night =
            night([1, 3][seed as usize % 2], 0, burst, |sent| lost.binary_search(&sent).err().map(|_| 0));
        let (gaps, wrong) = night.flaws(0);
        bad.extend((gaps != lost || !wrong.is_empty()).then(|| (seed, burst, gaps.len() - lost.len())));
    }
    assert_eq!(bad, [], "seeds, with their bursts and the frames that came and are gaps");
}
