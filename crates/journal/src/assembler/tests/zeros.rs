//! Delays that were recalled or stated, beside antennas with other routes than they were counted from.

use super::*;

/// Five antennas, of which the first two were measured alone in the listener's last life.
fn restarted(old_delay: i64) -> Night {
    let mut old = Night::new(2, 0, true);
    (0..2).for_each(|it| old.assembler.follow(it, Statement::default(), None));
    let (old, mut new) = (old.planned(|_, _| Some((old_delay, 0))), Night::new(5, 0, true));
    (0..5).for_each(|it| new.assembler.follow(it, Statement::default(), old.assembler.measurement(it)));
    new
}

#[test]
fn new_antennas_do_not_shut_the_recalled_ones_out() {
    for (old, new, from) in [(0, 10, 100), (0, 10, 0), (10, 0, 100), (10, 0, 0), (5, 25, 700)] {
        let night = restarted(old).planned(|station, sent| {
            if station < 2 { (sent >= from).then_some((old, 0)) } else { Some((new, 0)) }
        });
        for station in 0..5 {
            let silence = Vec::from_iter(0..from * i64::from(station < 2));
            assert_eq!(night.flaws(station), (silence, vec![]), "{old}, {new}, {from}");
        }
    }
}

#[test]
fn new_antennas_do_not_hide_that_one_of_the_recalled_has_stepped() {
    for step in [-10, 10] {
        let night = restarted(0).planned(|station, _| Some((0, step * i64::from(station == 0))));
        assert_eq!([0, 1].map(|it| night.flaws(it).1), [[], []]);
        night.assert_lacks(1, 0..0);
    }
}

#[test]
fn a_true_delay_may_be_stated_where_all_antennas_have_it() {
    for (stations, error) in [(2, 0), (3, 0), (3, 7)] {
        let mut night = Night::new(stations, 0, true);
        night.state(1, Some(15));
        let night = night.planned(|station, _| Some((15, error * i64::from(station == 0))));
        let (gaps, wrong) = night.flaws(0);
        assert_eq!((gaps.is_empty(), wrong), (error == 0, vec![]), "{stations}, {error}");
    }
}
