//! One antenna's clock and route, beside others that are right.

use super::*;

impl Night {
    /// States the first antenna's delay, or has it measured again.
    pub fn state(&mut self, id: u64, delay: Option<i64>) {
        self.assembler.follow(0, Statement { id, delay: delay.map(span) }, None);
    }
}

#[test]
fn a_long_lateness_admits_a_slower_route_but_no_step_back() {
    let mut night = Night::new(4, 0, true);
    night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
    for now in 0..10 * SECOND {
        night.send(0, if now < 300 { 0 } else { -SECOND }, 1);
        if !(300..400).contains(&now) {
            night.send(1, if now < 300 { 0 } else { -SECOND }, 1);
        }
        (2..4).for_each(|station| night.send(station, 0, 1));
        night.step();
    }
    let (gaps, wrong) = night.flaws(0);
    assert_eq!((gaps.first(), wrong, night.flaws(1).0), (Some(&300), vec![], vec![]));
}

#[test]
fn a_clock_that_is_set_right_is_heard_again() {
    for (stations, date_error, error) in
        [(2, 0, -50), (4, 0, -80), (4, 99 * HOUR, -50), (4, 0, 50), (3, 99 * HOUR, 50)]
    {
        let mut night = Night::new(stations, date_error, true);
        night.assembler.set_lateness(span(SECOND), 1 << 20);
        night.state(1, Some(0));
        night.run(30 * SECOND, |station, now| Some(if station == 0 && now < 1500 { error } else { 0 }));
        night.assert_lacks(0, 0..1500);
        night.assert_lacks(1, 0..0);
    }
}

/// Each route delays by so many frames, and carries those that are sent within a range.
fn send_by_routes(night: &mut Night, station: Station, routes: &[(i64, Range<i64>)]) {
    let now = night.now;
    for sent in routes.iter().filter(|(delay, sent)| sent.contains(&(now - delay))).map(|it| now - it.0) {
        let (position, samples) = ((DUSK + sent) as u64 * FRAME, samples(sent, 1).to_vec().into());
        _ = night.assembler.hear(Frame { station, position, samples }, ([10, 0, 0, 1], 1).into(), span(now));
    }
}

#[test]
fn a_change_of_route_within_the_lateness_costs_nothing() {
    for (stations, others_delay, date_error) in
        [(1, 0, 0), (2, 0, 0), (4, 0, 0), (4, 0, 99 * HOUR), (4, 50, 0)]
    {
        for routes in [
            [(50, 0..2000), (0, 2000..9999)],
            [(80, 0..2000), (0, 1500..9999)],
            [(0, 0..2000), (50, 2000..9999)],
            [(0, 0..2000), (50, 1500..9999)],
        ] {
            let mut night = Night::new(stations, date_error, true);
            night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
            for _ in 0..30 * SECOND {
                send_by_routes(&mut night, 0, &routes);
                (1..stations).for_each(|it| send_by_routes(&mut night, it, &[(others_delay, 0..9999)]));
                night.step();
            }
            assert_eq!(night.flaws(0), (vec![], vec![]), "{stations}, {others_delay}, {routes:?}");
            assert!(night.journal[&0].len() as u64 >= 2900 * FRAME);
        }
    }
}

#[test]
fn antennas_on_a_slow_route_do_not_shut_a_timely_one_out() {
    for (stations, silence) in [(2, 400..500), (2, 0..400), (4, 400..500), (4, 0..400)] {
        let mut night = Night::new(stations, 0, true);
        night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
        for _ in 0..20 * SECOND {
            send_by_routes(&mut night, 0, &[(0, 0..silence.start), (0, silence.end..9999)]);
            (1..stations).for_each(|it| send_by_routes(&mut night, it, &[(120, 0..9999)]));
            night.step();
        }
        night.assert_lacks(0, silence);
        assert_eq!(night.flaws(1), (vec![], vec![]));
        assert!(night.journal[&1].len() as u64 >= 1880 * FRAME);
    }
}

#[test]
fn a_wrong_clock_is_not_taken_for_a_quicker_route() {
    // The date only happens to agree with the one that leaps.
    for (delay, first_heard, date_error) in [(0, 500, 0), (120, 0, 0), (0, 0, SECOND)] {
        let mut night = Night::new(3, date_error, true);
        night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
        for now in 0..20 * SECOND {
            if now >= first_heard + delay {
                night.send(0, if now < 500 { 0 } else { SECOND } - delay, 1);
            }
            (1..3).for_each(|it| send_by_routes(&mut night, it, &[(delay, 0..9999)]));
            night.step();
        }
        let gaps = night.flaws(0).0;
        assert!((500..1500).all(|it| gaps.contains(&it)), "{delay}, {first_heard}, {date_error}");
    }
}

/// One antenna's clock is off by so many frames for 4 s.
fn assert_jump_is_a_gap(stations: Station, date_error: i64, error: i64) {
    let (mut night, fault) = (Night::new(stations, date_error, true), 1500..1900);
    let error_of = |station, now| Some(if station == 0 && fault.contains(&now) { error } else { 0 });
    night.run(30 * SECOND, error_of);
    let (gaps, wrong) = night.flaws(0);
    assert!(wrong.is_empty(), "{stations}, {error}: {} frames are saved at a wrong time", wrong.len());
    assert_eq!(gaps, Vec::from_iter(fault), "{stations}, {error}");
    night.assert_lacks(1, 0..0);
}

#[test]
fn a_jump_by_a_fraction_of_a_second_is_a_gap() {
    for (stations, date_error) in [(2, 0), (4, 0), (4, 99 * HOUR)] {
        for error in [-15, -50, -85, 30, 50, 85] {
            assert_jump_is_a_gap(stations, date_error, error);
        }
    }
}

#[test]
fn a_jump_forward_by_under_a_quarter_of_a_second_is_a_gap() {
    assert_jump_is_a_gap(4, 0, 20);
}

#[test]
fn a_jump_back_by_under_a_tenth_of_a_second_is_a_gap() {
    assert_jump_is_a_gap(4, 0, -5);
}

#[test]
fn a_clock_that_is_set_right_on_a_slow_route_is_heard_again() {
    // One that was never heard right needs its delay stated.
    for (fault, stated) in [(500..1500, None), (0..1500, Some(15))] {
        let mut night = Night::new(4, 0, true);
        night.state(1, stated);
        night.run(30 * SECOND, |station, now| {
            Some(if station == 0 { 20 * i64::from(fault.contains(&now)) - 15 } else { 0 })
        });
        let (gaps, _) = night.flaws(0);
        assert!(gaps.iter().all(|&it| it < 1485), "{fault:?}: {:?}", gaps.last());
        assert!(night.journal[&0].len() as u64 >= 2980 * FRAME);
    }
}

#[test]
fn a_step_back_beyond_the_lateness_is_never_believed() {
    let mut night = Night::new(4, 0, true);
    night.run(40 * SECOND, |station, now| {
        Some(if station == 0 && (500..3500).contains(&now) { -50 } else { 0 })
    });
    night.assert_lacks(0, 500..3500);
}

/// Four antennas, of which the first has a route with this delay, and a clock with this error at each frame.
fn night_with_route(delay: i64, is_stated: bool, error: impl Fn(i64) -> i64) -> Night {
    let mut night = Night::new(4, 0, true);
    night.state(1, is_stated.then_some(delay));
    for now in 0..40 * SECOND {
        if let sent @ 0.. = now - delay {
            let (position, samples) = ((DUSK + sent + error(sent)) as u64 * FRAME, samples(sent, 1).to_vec());
            let frame = Frame { station: 0, position, samples: samples.into() };
            _ = night.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now));
        }
        (1..4).for_each(|station| night.send(station, 0, 1));
        night.step();
    }
    night
}

/// The nights come in pairs that give the same timestamps at the same moments.
#[test]
fn a_stated_delay_tells_a_wrong_clock_from_one_that_is_set_right() {
    for (delay, before, after) in [(0, 0, -15), (15, 15, 0), (28, 0, 28), (0, -28, 0)] {
        let (gaps, wrong) =
            night_with_route(delay, true, |sent| if sent < 1500 { before } else { after }).flaws(0);
        assert_eq!(wrong, [], "{delay}, {before}, {after}");
        assert!(gaps.iter().all(|&it| (it < 1500) == (after == 0)), "{delay}, {before}, {after}");
    }
}

#[test]
fn a_step_back_within_the_lateness_is_never_believed() {
    let night = night_with_route(0, false, |sent| if sent < 1500 { 0 } else { -15 });
    assert!(night.flaws(0).1.is_empty(), "saved at a wrong time");
}

#[test]
fn a_jump_by_just_the_routes_delay_is_never_believed() {
    let night = night_with_route(28, false, |sent| if sent < 1500 { 0 } else { 28 });
    assert!(night.flaws(0).1.is_empty(), "saved at a wrong time");
}

#[test]
fn a_clock_that_is_set_back_on_a_slow_route_loses_nothing() {
    let night = night_with_route(15, true, |sent| if sent < 1485 { 15 } else { 0 });
    assert!(night.flaws(0).0.iter().all(|&it| it < 1485), "right frames are lost");
}

#[test]
#[should_panic(expected = "right frames are lost")]
fn with_no_sky_a_clock_that_was_wrong_when_it_was_measured_is_heard_once_it_is_set_right() {
    let night = planned_night(5, 0, |station, sent| Some((0, -20 * i64::from(station == 0 && sent < 1500))));
    assert!(night.flaws(0).0.last() < Some(&2500), "right frames are lost");
}

#[test]
fn a_clock_that_was_wrong_when_it_was_measured_is_heard_once_it_is_measured_again() {
    for (stations, date_error, error) in [(2, 0, -50), (4, 0, -80), (4, 0, 50), (2, 99 * HOUR, 50)] {
        let mut night = Night::new(stations, date_error, true);
        night.assembler.set_lateness(span(SECOND), 1 << 20);
        night.run(20 * SECOND, |station, now| Some(if station == 0 && now < 1500 { error } else { 0 }));
        let is_reported = night.dropped.last() == Some(&Dropped::Doubted { station: 0, late_ms: 10 * error });
        assert!(is_reported || !night.flaws(0).0.contains(&1700), "{stations}, {error}");
        night.state(1, None);
        night.run(10 * SECOND, |_, _| Some(0));
        let (gaps, wrong) = night.flaws(0);
        assert!(gaps.iter().chain(&wrong).all(|&it| it < 2000), "{stations}, {error}");
        assert!(!wrong.contains(&1700), "{stations}, {error}");
        assert_eq!(night.journal[&0].len() as u64, night.now as u64 * FRAME);
    }
}

#[test]
fn a_lone_antenna_that_steps_away_from_the_date_is_a_gap() {
    for error in [-20, -5, 5, 20] {
        let mut night = Night::new(1, 0, true);
        night.run(30 * SECOND, |_, now| Some(if (500..2500).contains(&now) { error } else { 0 }));
        night.assert_lacks(0, 500..2500);
    }
}

/// Two senders of three antennas each. They stall for up to 0.8 s, and catch up within the lateness.
fn check_stalls(seeds: Range<u64>, stalls: impl Fn(i64, i64, &mut fastrand::Rng) -> bool) {
    for seed in seeds {
        let (mut night, mut random) = (Night::new(6, 0, true), fastrand::Rng::with_seed(seed));
        night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
        let (mut arrivals, chance) = (BTreeMap::<i64, Vec<_>>::new(), [0.0, 0.03, 0.2][seed as usize % 3]);
        for stations in [0..3, 3..6] {
            let (mut half_frames, off_from) = (0, random.i64(500..2000));
            for sent in (0..3500).filter(|it| !(off_from..off_from + 400).contains(it)) {
                let stall = if stalls(sent, off_from, &mut random) { random.i64(0..80) } else { 0 };
                half_frames = (half_frames + 1).max(2 * (sent + stall));
                for station in stations.clone() {
                    let [is_lost, is_overtaken, is_repeated] = [(); 3].map(|()| random.f64() < chance);
                    for (delay, comes) in [(0, !is_overtaken), (5, is_overtaken || is_repeated)] {
                        let frame = (comes && !is_lost).then_some((station, sent));
                        arrivals.entry(half_frames / 2 + delay).or_default().extend(frame);
                    }
                }
            }
        }
        for now in 0..3500 {
            for &(station, sent) in arrivals.get(&now).into_iter().flatten() {
                send_by_routes(&mut night, station, &[(now - sent, sent..sent + 1)]);
            }
            night.step();
        }
        let came = std::collections::BTreeSet::from_iter(arrivals.into_values().flatten());
        for station in 0..6 {
            let (mut gaps, wrong) = night.flaws(station);
            gaps.retain(|&it| came.contains(&(station, it)));
            assert_eq!((gaps, wrong), (vec![], vec![]), "seed {seed}, station {station}");
            assert!(night.journal[&station].len() as u64 > 3100 * FRAME);
        }
    }
}

#[test]
fn senders_that_stall_and_restart_lose_only_what_never_came() {
    check_stalls(0..60, |sent, off_from, _| sent % 200 == off_from % 200);
}

#[test]
#[should_panic(expected = "seed 77, station 3")]
fn with_no_sky_stalls_that_follow_each_other_lose_only_what_never_came() {
    check_stalls(0..300, |_, _, random| random.u8(..200) == 0);
}

#[test]
fn a_step_is_a_gap_though_packets_are_lost_and_overtaken() {
    for (seed, error) in (0..60).zip([-100, -20, -5, 5, 20, 100].into_iter().cycle()) {
        let (mut night, mut random) = (Night::new(4, 0, true), fastrand::Rng::with_seed(seed));
        let mut on_the_way = BTreeMap::<i64, Vec<_>>::new();
        for now in 0..2000 {
            let position = (DUSK + now + if (500..1500).contains(&now) { error } else { 0 }) as u64 * FRAME;
            let frame = Frame { station: 0, position, samples: samples(now, 1).to_vec().into() };
            // A frame that is lost or held up just at the step can hide it.
            let [is_lost, is_overtaken] =
                [(); 2].map(|()| random.u8(..10) == 0 && (520..1450).contains(&now));
            on_the_way
                .entry(now + 5 * i64::from(is_overtaken))
                .or_default()
                .extend((!is_lost).then_some(frame));
            for frame in on_the_way.remove(&now).unwrap_or_default() {
                _ = night.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now));
            }
            (1..4).for_each(|station| night.send(station, 0, 1));
            night.step();
        }
        night.assert_lacks(0, 500..1500);
    }
}

#[test]
fn a_first_frame_that_was_held_up_does_not_set_the_delay() {
    for first in [10, 500] {
        let mut night = Night::new(3, 0, true);
        for _ in 0..1000 {
            send_by_routes(&mut night, 0, &[(8, first - 9..first - 8), (0, first..9999)]);
            (1..3).for_each(|station| night.send(station, 0, 1));
            night.step();
        }
        assert_eq!(night.flaws(0).0.last(), Some(&(first - 1)));
    }
}

impl Night {
    /// Runs for 40 s. `plan` gives the delay and the clock's error of each station's frames, or nothing for a lost one.
    pub fn planned(mut self, mut plan: impl FnMut(Station, i64) -> Option<(i64, i64)>) -> Self {
        let mut on_the_way = BTreeMap::<i64, Vec<_>>::new();
        for now in 0..40 * SECOND {
            for station in Vec::from_iter(self.assembler.stations()) {
                let Some((delay, error)) = plan(station, now) else { continue };
                let (position, samples) =
                    ((DUSK + now + error) as u64 * FRAME, samples(now, 1).to_vec().into());
                on_the_way.entry(now + delay).or_default().push(Frame { station, position, samples });
            }
            for frame in on_the_way.remove(&now).unwrap_or_default() {
                _ = self.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now));
            }
            self.step();
        }
        self
    }
}

pub fn planned_night(
    stations: Station,
    date_error: i64,
    plan: impl FnMut(Station, i64) -> Option<(i64, i64)>,
) -> Night {
    Night::new(stations, date_error, true).planned(plan)
}

#[test]
fn a_change_of_route_costs_only_the_packets_that_it_drops() {
    for (before, after) in [(15, 0), (0, 15), (25, 10), (5, 0)] {
        for lost in [497, 499, 500, 515].into_iter().flat_map(|first| [first..first + 1, first..first + 3]) {
            let night = planned_night(4, 0, |station, sent| match station {
                0 if lost.contains(&sent) => None,
                0 => Some((if sent < 500 { before } else { after }, 0)),
                _ => Some((0, 0)),
            });
            assert_eq!(night.flaws(0), (lost.collect(), vec![]), "from {before} to {after}");
        }
    }
}

#[test]
fn routes_may_change_while_packets_are_lost_and_overtaken() {
    let mut bad = vec![];
    for seed in 0..70 {
        let (mut random, mut delay, mut lost) = (fastrand::Rng::with_seed(seed), 25, vec![]);
        let night = planned_night(4, 0, |station, sent| {
            if station > 0 {
                return Some((0, 0));
            }
            delay = if sent % 500 == 499 { random.i64(0..25) } else { delay };
            let is_lost = sent % 3 > 0 && sent < 3900 && random.u8(..10) == 0;
            lost.extend(is_lost.then_some(sent));
            (!is_lost).then(|| (delay + random.i64(0..=seed as i64 % 3), 0))
        });
        let (mut gaps, wrong) = night.flaws(0);
        gaps.retain(|it| !lost.contains(it));
        if !gaps.is_empty() || !wrong.is_empty() {
            bad.push((seed, gaps.first().copied(), gaps.len()));
        }
    }
    assert_eq!(bad, [], "seeds, each with its first lost frame and their count");
}

#[test]
fn doubted_antennas_are_not_believed_because_the_others_fall_silent() {
    for (doubted, error, date_error) in
        [(2, 20, 0), (2, -20, 0), (2, SECOND, 0), (1, 20, 20), (1, 20, 99 * HOUR)]
    {
        let night = planned_night(5, date_error, |station, sent| match station < doubted {
            true => Some((0, if (300..3000).contains(&sent) { error } else { 0 })),
            false => (!(600..900).contains(&sent)).then_some((0, 0)),
        });
        night.assert_lacks(0, 300..3000);
        night.assert_lacks(4, 600..900);
    }
}

#[test]
fn a_slow_spell_of_the_other_routes_does_not_hide_a_later_step() {
    let night = planned_night(4, 0, |station, sent| match station {
        0 => Some((0, if (2500..3500).contains(&sent) { 10 } else { 0 })),
        _ => Some((if (500..2000).contains(&sent) { 20 } else { 0 }, 0)),
    });
    night.assert_lacks(0, 2500..3500);
    night.assert_lacks(1, 0..0);
}

#[test]
fn a_sender_of_most_antennas_that_lags_and_restarts_costs_the_others_nothing() {
    let night = planned_night(4, 0, |station, sent| match (station, sent) {
        (1.., 500..2000) => Some((20, 0)),
        (1.., 2000..2200) => None,
        _ => Some((0, 0)),
    });
    night.assert_lacks(0, 0..0);
    night.assert_lacks(1, 2000..2200);
}

/// The sender's lag grows or shrinks by a tenth to a half of the time that passes, up to 1.5 s.
#[test]
fn an_antenna_that_returns_while_its_sender_lags_loses_nothing_more() {
    for (seed, delays) in
        (0..60).zip([&[0, 0, 0, 0][..], &[50, 0], &[120, 0], &[170, 60]].into_iter().cycle())
    {
        let (mut night, mut random) =
            (Night::new(delays.len() as Station, 0, true), fastrand::Rng::with_seed(seed));
        night.assembler.set_lateness(span(2 * SECOND), 1 << 20);
        let (mut lag, mut slope, mut next) = (0, 0, 0);
        for now in 0..2500 {
            slope = if now % 200 == 0 && now > 300 { random.i64(-5..=5) } else { slope };
            lag = (lag + slope).clamp(0, 1500);
            while next <= now - lag / 10 {
                for (station, delay) in
                    (0..).zip(delays).filter(|it| it.0 != 1 || !(900..1000).contains(&next))
                {
                    send_by_routes(&mut night, station, &[(now - next + delay, 0..9999)]);
                }
                next += 1;
            }
            night.step();
        }
        assert_eq!([0, 1].map(|station| night.flaws(station).0.len()), [0, 100], "seed {seed}");
    }
}

#[test]
fn a_lag_of_the_others_ends_no_doubt() {
    let night = planned_night(4, 0, |station, sent| match station {
        0 => Some((0, if (1100..3500).contains(&sent) { -10 } else { 0 })),
        _ => Some((if sent % 1000 < 150 && sent > 500 { 20 } else { 0 }, 0)),
    });
    night.assert_lacks(0, 1100..3500);
}

/// A burst's first frame has waited, so it comes when it is due.
#[test]
fn a_step_forward_by_no_more_than_a_senders_burst_is_a_gap() {
    let mut night = planned_night(4, 0, |station, sent| {
        Some((9 - sent % 10, 10 * i64::from(station == 0 && (500..3000).contains(&sent))))
    });
    // The last burst waits for its sender to be on time.
    night.run(4, |_, _| Some(0));
    night.assert_lacks(0, 500..3010);
    night.assert_lacks(1, 0..0);
}

#[test]
fn a_listener_that_knows_the_delay_doubts_a_stepped_clocks_first_burst() {
    for pace in [2, 5, 1000] {
        let mut night = Night::new(4, 0, true);
        night.state(1, Some(19 / pace));
        let night = night.planned(|station, sent| {
            Some(if station == 0 { (19 - sent % 20 + sent % 20 / pace, 8) } else { (0, 0) })
        });
        assert_eq!(night.flaws(0), (Vec::from_iter(0..3970), vec![]), "{pace}");
    }
}

#[test]
fn a_step_forward_during_a_stall_is_a_gap() {
    let night = planned_night(4, 0, |station, sent| match (station, sent) {
        (0, 500..3000) => Some(((520 - sent).max(0), 15)),
        _ => Some((0, 0)),
    });
    night.assert_lacks(0, 500..3000);
}

#[test]
fn a_step_back_does_not_fill_the_hole_of_a_lost_packet() {
    let night = planned_night(4, 0, |station, sent| match (station, sent) {
        (0, 480..483) => None,
        (0, 500..3000) => Some((0, -20)),
        _ => Some((0, 0)),
    });
    assert_eq!(night.flaws(0), ((480..483).chain(500..3000).collect(), vec![]));
}

#[test]
fn an_even_senders_frames_do_not_wait_after_a_break() {
    let mut night = Night::new(4, 0, true);
    for now in 0..600 {
        night.run(1, |station, now| (station > 0 || !(500..510).contains(&now)).then_some(0));
        let is_kept = night.assembler.stream_mut(0).last_end() == (DUSK + now + 1) as u64 * FRAME;
        assert!(is_kept || now < 10 || (500..510).contains(&now), "{now}");
    }
}

/// Each pair of nights gives the same timestamps at the same moments.
#[test]
fn a_step_that_looks_like_a_route_that_returns_with_another_delay_is_a_gap() {
    for change in [-6, 6] {
        let route =
            |sent: i64| (!(500..510).contains(&sent)).then_some((10 + change * i64::from(sent > 500), 0i64));
        let step = |sent: i64| {
            (!(500..510 + change).contains(&sent)).then_some((10, -change * i64::from(sent > 500)))
        };
        let [by_route, by_step] = [&route as &dyn Fn(i64) -> Option<(i64, i64)>, &step].map(|plan| {
            let packets =
                (0..).filter_map(|sent| plan(sent).map(|(delay, error)| (sent + delay, sent + error)));
            Vec::from_iter(packets.take(3900))
        });
        assert_eq!(by_route, by_step);
        let night = planned_night(4, 0, |station, sent| if station == 0 { step(sent) } else { Some((0, 0)) });
        assert_eq!(night.flaws(0), (Vec::from_iter(500..3970), vec![]));
    }
}

#[test]
#[should_panic(expected = "right frames are lost")]
fn with_no_sky_a_route_that_returns_with_another_delay_costs_only_what_it_drops() {
    let night = planned_night(4, 0, |station, sent| match (station, sent) {
        (0, 500..510) => None,
        (0, 510..) => Some((6, 0)),
        _ => Some((0, 0)),
    });
    assert!(night.flaws(0).0.len() == 10, "right frames are lost");
}

#[test]
fn a_stall_of_all_senders_hides_no_step_back_from_a_new_listener() {
    let mut bad = vec![];
    for (from, stall) in (0..30).flat_map(|from| [10, 20, 40].map(|stall| (from, stall))) {
        let mut night = Night::new(4, 0, true);
        night.state(1, Some(0));
        let night = night.planned(|station, sent| {
            let delay = if sent < from { 0 } else { (stall - (sent - from) / 2).max(0) };
            Some((delay, if station == 0 { -20 } else { 0 }))
        });
        bad.extend((!night.flaws(0).1.is_empty()).then_some((from, stall)));
    }
    assert_eq!(bad, []);
}

/// So many of five routes get slower at 5 s, with no break. At `until` the first antenna falls silent for 1.5 s, and
/// the listener restarts meanwhile or not.
fn assert_slower_routes_lose_nothing(slower: Station, by: i64, until: i64, restarts: bool) {
    let (mut night, case) = (Night::new(5, 0, true), format!("{slower}, {by}, {until}, {restarts}"));
    let listener = |old: &Assembler| {
        let mut new = Assembler::new(RATE, 0..5, span(SECOND), 1 << 20);
        (0..5).for_each(|it| new.follow(it, Statement::default(), old.measurement(it)));
        new
    };
    night.assembler = listener(&night.assembler);
    for now in 0..20 * SECOND {
        for station in 0..5 {
            let (by, back) = (by * i64::from(station < slower), until + 150 * i64::from(station == 0));
            send_by_routes(&mut night, station, &[(0, 0..500), (by, 500..until), (by, back + 5..9999)]);
            // Its first frames after that are held up, and come together.
            for sent in (back..back + 5).filter(|_| now == back + by + 4) {
                send_by_routes(&mut night, station, &[(now - sent, sent..sent + 1)]);
            }
        }
        night.step();
        if restarts && now == until + 40 {
            night.assembler = listener(&night.assembler);
        }
    }
    assert_eq!(night.flaws(0), (Vec::from_iter(until..until + 150), vec![]), "{case}");
    (1..5).for_each(|station| assert_eq!(night.flaws(station), (vec![], vec![]), "{case}"));
}

#[test]
fn a_route_that_has_lately_got_slower_is_known_after_a_silence_or_a_restart() {
    for (slower, by) in [1, 2, 3, 5].into_iter().flat_map(|it| [5, 12, 25].map(|by| (it, by))) {
        for (until, restarts) in [700, 900].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            assert_slower_routes_lose_nothing(slower, by, until, restarts);
        }
    }
}

#[test]
fn a_listener_that_is_told_that_a_clock_is_wrong_doubts_it_until_it_is_right_and_notes_that() {
    for (stations, error) in [(2, 20), (3, 20), (5, -20)] {
        let mut night = Night::new(stations, 0, true);
        let follow = |new: &mut Assembler, old: &Assembler| {
            (0..stations).for_each(|it| new.follow(it, Statement::default(), old.measurement(it)))
        };
        follow(&mut night.assembler, &Night::new(stations, 0, true).assembler);
        let clock = |station, now| Some(error * i64::from(station == 0 && now < 900));
        night.run(300, clock);
        let objection = Objection { late_by: -error * FRAME as i64, ..Objection::default() };
        night.assembler.adopt(0, Ruling::Wrong(night.assembler.evidence(0).0.unwrap(), objection));
        night.run(300, clock);
        let old = std::mem::replace(&mut night.assembler, Night::new(stations, 0, true).assembler);
        follow(&mut night.assembler, &old);
        night.run(600, clock);
        let (gaps, wrong) = night.flaws(0);
        assert!(
            wrong.last() < Some(&320) && gaps.last() < Some(&950),
            "{stations}, {error}: {:?}, {:?}",
            wrong.last(),
            gaps.last()
        );
    }
}

#[test]
fn a_delay_that_is_stated_later_shows_a_clock_to_be_slow() {
    let mut night = Night::new(4, 0, true);
    let clock = |station, _| Some(-20 * i64::from(station == 0));
    night.run(300, clock);
    night.state(1, Some(0));
    night.run(600, clock);
    assert!(night.flaws(0).1.last() < Some(&300));
}

#[test]
fn a_listener_that_is_told_that_a_clock_is_right_keeps_its_frames() {
    let mut night = Night::new(4, 0, true);
    for now in 0..900 {
        if now == 600 {
            night.assembler.adopt(0, Ruling::Right(night.assembler.evidence(0).1));
        }
        send_by_routes(&mut night, 0, &[(0, 0..300), (6, 310..999)]);
        night.run(1, |station, _| (station > 0).then_some(0));
    }
    assert_eq!(night.flaws(0), (Vec::from_iter(300..594), vec![]));
}

#[test]
fn a_step_forward_by_less_than_its_route_has_slowed_is_a_gap() {
    let night = planned_night(5, 0, |station, sent| match station {
        0 => Some((25 * i64::from(sent >= 500), 12 * i64::from(sent >= 3000))),
        _ => Some((0, 0)),
    });
    assert!(night.flaws(0).1.is_empty(), "saved at a wrong time");
}

#[test]
fn a_clock_that_is_set_right_soon_after_its_route_got_slower_is_heard_again() {
    for (by, error) in [(11, -20), (11, 40), (25, -7), (25, 60)] {
        let night = planned_night(5, 0, |station, sent| match station {
            0 => Some((by * i64::from(sent >= 500), error * i64::from((850..950).contains(&sent)))),
            _ => Some((0, 0)),
        });
        // A doubt ends within the lateness.
        let (gaps, wrong) = night.flaws(0);
        assert!(gaps.iter().all(|it| (850..980).contains(it)) && wrong.is_empty(), "{by}, {error}");
    }
}
