//! Frames that come quicker after a break, because a clock has stepped forward or a sender has recovered.

use super::routes::planned_night;
use super::*;

/// A frame's delay and its clock's error, unless it is lost.
type Fate = Option<(i64, i64)>;

fn beside_four_others(plan: impl Fn(i64) -> Fate) -> Night {
    planned_night(5, 0, |station, sent| if station == 0 { plan(sent) } else { Some((0, 0)) })
}

/// When each of the first packets comes, and its timestamp.
fn packets(plan: impl Fn(i64) -> Fate) -> Vec<(i64, i64)> {
    (0..)
        .filter_map(|sent| plan(sent).map(|(delay, error)| (sent + delay, sent + error)))
        .take(3900)
        .collect()
}

/// A sender that lags, drops some frames, and is then on time.
fn recovery(lag: impl Fn(i64) -> i64, dropped: Range<i64>) -> impl Fn(i64) -> Fate {
    move |sent| (!dropped.contains(&sent)).then(|| (if sent < dropped.start { lag(sent) } else { 0 }, 0))
}

/// A lag that swells and ebbs by 80 ms.
fn wandering(least: i64) -> impl Fn(i64) -> i64 + Copy {
    move |sent| least + (sent / 25 % 16 - 8).abs()
}

#[test]
fn a_sender_that_is_starved_when_first_heard_loses_only_what_it_drops() {
    for (least, until) in [6, 12, 20].into_iter().flat_map(|it| [100, 150, 300, 600, 3000].map(|n| (it, n))) {
        for dropped in [4, 10, 20, 150].map(|count| until..until + count) {
            let night = beside_four_others(recovery(wandering(least), dropped.clone()));
            assert_eq!(night.flaws(0), (dropped.clone().collect(), vec![]), "{least}, {dropped:?}");
            night.assert_lacks(0, dropped);
        }
    }
}

#[test]
fn a_sender_that_gains_more_than_it_drops_has_not_stepped() {
    for (lag, count) in [(8, 4), (12, 4), (25, 4), (25, 20)] {
        for dropped in [150, 600, 3000].map(|until| until..until + count) {
            beside_four_others(recovery(|_| lag, dropped.clone())).assert_lacks(0, dropped);
        }
    }
}

#[test]
fn a_step_that_looks_like_a_dropped_lag_is_a_gap() {
    for (lag, silence) in [(6, 0), (25, 0), (12, 30)] {
        let sender = recovery(move |_| lag, 300..300 + silence + lag);
        let step =
            |sent| (!(300..300 + silence).contains(&sent)).then_some((lag, lag * i64::from(sent >= 300)));
        assert_eq!(packets(&sender), packets(step));
        assert_eq!(beside_four_others(step).flaws(0), (Vec::from_iter(300..3970), vec![]));
    }
}

#[test]
#[should_panic(expected = "right frames are lost")]
fn with_no_sky_a_steady_lag_that_is_dropped_whole_costs_nothing_more() {
    let (gaps, _) = beside_four_others(recovery(|_| 12, 300..312)).flaws(0);
    assert!(gaps.len() == 12, "right frames are lost");
}

#[test]
fn a_stated_delay_holds_though_its_sender_is_starved() {
    let mut night = Night::new(5, 0, true);
    night.state(1, Some(12));
    let night = night.planned(|station, sent| match (station, sent) {
        (0, ..600) => Some((wandering(12)(sent + 200), 0)),
        (0, _) => Some((12, 12)),
        _ => Some((0, 0)),
    });
    assert_eq!(night.flaws(0), (Vec::from_iter(600..3970), vec![]));
}

#[test]
fn a_starved_senders_step_past_the_other_antennas_is_a_gap() {
    let night = beside_four_others(|sent| Some((wandering(6)(sent), 20 * i64::from(sent >= 600))));
    assert_eq!(night.flaws(0), (Vec::from_iter(600..3970), vec![]));
}

fn later_lag(sent: i64) -> i64 {
    if sent < 500 { 0 } else { wandering(16)(sent) }
}

fn step_within_a_lag(sent: i64) -> Fate {
    Some((later_lag(sent), 10 * i64::from(sent >= 900)))
}

#[test]
fn a_drop_within_a_wandering_lag_costs_nothing_more() {
    let sender = |sent| match sent {
        ..900 => Some((later_lag(sent), 0)),
        900..910 => None,
        _ => Some((later_lag(sent - 10) - 10, 0)),
    };
    assert_eq!(packets(sender), packets(step_within_a_lag));
    assert_eq!(beside_four_others(sender).flaws(0), (Vec::from_iter(900..910), vec![]));
}

#[test]
#[should_panic(expected = "saved at a wrong time")]
fn with_no_sky_a_step_by_less_than_a_wandering_lag_is_never_saved() {
    assert!(beside_four_others(step_within_a_lag).flaws(0).1.is_empty(), "saved at a wrong time");
}

#[test]
fn a_step_that_hid_in_a_lag_is_a_gap_once_that_lag_ends_and_until_it_is_set_right() {
    let night = beside_four_others(|sent| {
        let lag = later_lag(sent.min(1200)) - (sent - 1200).max(0) / 2;
        Some((lag.max(0), 10 * i64::from((900..3000).contains(&sent))))
    });
    let (gaps, wrong) = night.flaws(0);
    assert!(wrong.last() < Some(&1260) && gaps.last() < Some(&3050), "{:?}, {:?}", wrong.last(), gaps.last());
}

/// So many of five routes get slower at 5 s, and later the first antenna's clock is ahead for 4 s.
#[test]
fn a_step_forward_on_a_slowed_route_is_a_gap_until_it_is_set_right() {
    let mut bad = vec![];
    for (slower, burst) in [1, 2, 3, 5].into_iter().flat_map(|it| [(it, 1), (it, 5)]) {
        for (by, step) in [(10, 5), (24, 5), (24, 12), (24, 19)] {
            for fault in [650, 900, 1500, 2200, 3000].map(|from| from..from + 4 * SECOND) {
                let night = planned_night(5, 0, |station, sent| {
                    let delay = by * i64::from(station < slower && sent >= 500) + burst - 1 - sent % burst;
                    Some((delay, step * i64::from(station == 0 && fault.contains(&sent))))
                });
                let (mut gaps, wrong) = night.flaws(0);
                gaps.retain(|it| !(fault.start..fault.end + 30).contains(it));
                if !gaps.is_empty() || !wrong.is_empty() || night.flaws(1) != (vec![], vec![]) {
                    bad.push((slower, burst, by, step, fault.start, gaps.len(), wrong.len()));
                }
            }
        }
    }
    assert_eq!(bad, []);
}

#[test]
fn a_step_forward_on_a_slowed_route_is_reported_also_by_a_restarted_listener() {
    let mut night = Night::new(5, 0, true);
    night.state(0, None);
    for now in 0..20 * SECOND {
        let sent = if now < 500 { now } else { now - 25 };
        if !(500..525).contains(&now) {
            let position = (DUSK + sent + 12 * i64::from(sent >= 1000)) as u64 * FRAME;
            let frame = Frame { station: 0, position, samples: samples(sent, 1).to_vec().into() };
            let outcome = night.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now));
            if [1400, 1900].contains(&now) {
                assert!(matches!(outcome, Err(Dropped::Doubted { late_ms: -130..=-110, .. })), "{outcome:?}");
            }
        }
        night.run(1, |station, _| (station > 0).then_some(0));
        if now == 1500 {
            let measured = night.assembler.measurement(0);
            night.assembler = Night::new(5, 0, true).assembler;
            night.assembler.follow(0, Statement::default(), measured);
        }
    }
    assert_eq!(night.flaws(0), (Vec::from_iter(1000..1970), vec![]));
}

#[test]
fn a_slowed_route_may_return_from_a_break_at_either_of_its_delays() {
    for (after, until) in [0, 25].into_iter().flat_map(|it| [700, 1500, 3000].map(|n| (it, n))) {
        let night = beside_four_others(|sent| match sent {
            ..500 => Some((0, 0)),
            _ if sent < until => Some((25, 0)),
            _ => (sent >= until + SECOND).then_some((after, 0)),
        });
        assert_eq!(night.flaws(0), (Vec::from_iter(until..until + SECOND), vec![]), "{after}, {until}");
    }
}

#[test]
fn a_lone_antennas_step_forward_on_a_slowed_route_is_a_gap() {
    for from in [900, 2000, 3000] {
        let plan = |_, sent| Some((25 * i64::from(sent >= 500), 12 * i64::from(sent >= from)));
        assert_eq!(planned_night(1, 0, plan).flaws(0).1, [], "{from}");
    }
}

#[test]
fn an_unbroken_antenna_loses_nothing_when_most_return_with_another_delay() {
    for (before, after) in [(20, 0), (0, 20)] {
        let night = planned_night(4, 0, |station, sent| match (station, sent) {
            (0, _) => Some((0, 0)),
            (_, ..500) => Some((before, 0)),
            _ => (sent >= 530).then_some((after, 0)),
        });
        night.assert_lacks(0, 0..0);
    }
}
