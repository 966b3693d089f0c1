//! What a lost listener costs, beside a dead antenna or lost packets.

use super::*;
use crate::{Cluster, Reply, Request};

impl Drill {
    pub(super) async fn worst_lag(&self, seconds: u32) -> Duration {
        let mut lag = Duration::ZERO;
        for _ in 0..10 * seconds {
            tokio::time::sleep(milliseconds(100)).await;
            lag = lag.max(self.job.lag());
        }
        lag
    }

    /// Returns 5 s after the second antenna has died.
    async fn with_a_dead_antenna(seed: u64) -> Self {
        let drill = Self::new(seed, 6, &[0, 1, 2]);
        drill.at(2).await;
        drill.sim.lock().ahead[1] = None;
        drill.at(7).await;
        drill
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_antenna_waits_only_briefly_for_a_listener_that_signs_or_has_ended() {
    // Signs begin after 1.5 s, and an end is found within 6 s. The lateness and a round come on top.
    type Fault = fn(&Drill, usize);
    let faults: [(Fault, u64); 2] =
        [(|drill, it| drill.cut(&[it], 999, false), 4000), (|drill, it| drill.kill(&[it], false), 7000)];
    for ((number, (fault, most)), listener) in faults.iter().enumerate().flat_map(|it| [(it, 0), (it, 2)]) {
        let drill = Drill::with_a_dead_antenna(1).await;
        fault(&drill, listener);
        let (first, later) = (drill.worst_lag(10).await, drill.worst_lag(30).await);
        assert!(first < milliseconds(*most), "fault {number} of {listener}: {first:?}");
        assert!(later < milliseconds(2000), "fault {number} of {listener}: {later:?}");
        assert_eq!(drill.job.flaws(0, 0..40), 0);
    }
}

/// The disks have room for 320 s of both antennas' drafts.
#[tokio::test(start_paused = true)]
async fn a_dead_antennas_wait_for_a_silent_listener_ends_by_itself_and_loses_nothing() {
    let faults: [fn(&Drill, usize); 3] = [
        |drill, it| drill.pause(it, 9999),
        |drill, it| drill.kill(&[it], true),
        |drill, it| drill.kill(&[it, 1], true),
    ];
    for ((number, fault), listener) in faults.iter().enumerate().flat_map(|it| [(it, 0), (it, 2)]) {
        let drill = Drill::start_job(1, 6, &[0, 1, 2], true);
        drill.stop(&[0, 1, 2]);
        drill.sim.lock().machines[..3].iter_mut().for_each(|it| it.capacity = 900_000);
        drill.start(&[0, 1, 2]);
        drill.at(2).await;
        drill.sim.lock().ahead[1] = None;
        drill.at(7).await;
        fault(&drill, listener);
        drill.at(800).await;
        assert!(drill.job.lag() < milliseconds(2000), "fault {number} of {listener}: {:?}", drill.job.lag());
        assert_eq!(drill.job.flaws(0, 1..798), 0, "fault {number} of {listener}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_antenna_that_returns_to_a_paused_listener_first_loses_nothing() {
    let drill = Drill::with_a_dead_antenna(1).await;
    drill.pause(2, 30);
    drill.at(12).await;
    (0..2).for_each(|it| drill.sim.lock().machines[it].loss = 1.0);
    drill.sim.lock().ahead[1] = Some(Duration::ZERO);
    drill.at(16).await;
    drill.end_losses();
    drill.at(32).await;
    drill.assert_whole(13..32).await;
    drill.job.check_gaps().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_listener_behind_a_firewall_that_refuses_connections_is_waited_for() {
    for listener in 0..3 {
        let drill = Drill::new(1, 5, &[0, 1, 2]);
        drill.at(5).await;
        drill.sim.lock().machines[listener].is_walled_off = true;
        drill.at(6).await;
        drill.leave_frames_to(listener);
        drill.at(40).await;
        drill.sim.lock().machines[listener].is_walled_off = false;
        drill.end_losses();
        drill.at(45).await;
        drill.assert_whole(0..45).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_starts_later_does_not_wait_for_what_an_earlier_one_needs() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.pause(2, 90);
    drill.leave_frames_to(2);
    drill.at(8).await;
    drill.end_losses();
    drill.at(20).await;
    let blocks = FIRST_BLOCK + 200..Block::MAX;
    drill.sim.lock().claims.push(crate::Claim { blocks, is_expendable: false });
    let (reader, node) = (Reader::new(0, None), Node::apart(&drill.sim));
    while !matches!(reader.read(&node, FIRST_BLOCK + 200).await, Ok(Some(_))) {}
    assert!(drill.dusk.elapsed().as_secs() < 35);
    drill.at(95).await;
    drill.assert_whole(0..95).await;
}

#[tokio::test(start_paused = true)]
async fn a_paused_holder_costs_one_silence_whichever_it_is() {
    for holder in 0..3 {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        drill.at(7).await;
        drill.pause(holder, 999);
        let lag = drill.worst_lag(15).await;
        assert!(lag < milliseconds(3500), "{holder}: {lag:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_starts_after_a_holder_is_destroyed_waits_only_for_its_replacement() {
    for (holder, delay) in (0..3).flat_map(|holder| [100, 700, 1300].map(|delay| (holder, delay))) {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        drill.at(7).await;
        drill.kill(&[holder], true);
        let destroyed_at = Instant::now();
        tokio::time::sleep(milliseconds(delay)).await;
        let (reader, node) = (Reader::new(0, None), Node::apart(&drill.sim));
        for block in FIRST_BLOCK + 65..FIRST_BLOCK + 75 {
            while !matches!(reader.read(&node, block).await, Ok(Some(_))) {}
        }
        let waited = destroyed_at.elapsed();
        assert!(waited < milliseconds(2800), "holder {holder}, after {delay} ms: {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_antenna_that_returns_to_a_cut_off_listener_alone_loses_nothing() {
    for (listener, back_at) in [(0, 8), (0, 20), (2, 8), (2, 20)] {
        let drill = Drill::with_a_dead_antenna(1).await;
        drill.cut(&[listener], 50, false);
        drill.at(back_at).await;
        (0..3).for_each(|it| drill.sim.lock().machines[it].loss = f64::from(it != listener));
        drill.sim.lock().ahead[1] = Some(Duration::ZERO);
        drill.at(45).await;
        drill.end_losses();
        drill.at(52).await;
        drill.assert_whole(back_at as usize + 1..52).await;
        drill.job.check_gaps().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_listener_is_waited_for_again_once_the_antenna_is_back() {
    let drill = Drill::with_a_dead_antenna(1).await;
    drill.pause(2, 40);
    drill.at(20).await;
    drill.leave_frames_to(2);
    drill.sim.lock().ahead[1] = Some(Duration::ZERO);
    drill.at(42).await;
    drill.assert_whole(21..42).await;
    drill.job.check_gaps().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_killed_listener_is_awaited_once_and_not_for_each_later_frame() {
    for listener in 0..3 {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        drill.at(5).await;
        drill.kill(&[listener], false);
        tokio::time::sleep(milliseconds(200)).await;
        drill.leave_frames_to(listener);
        let (first, later) = (drill.worst_lag(8).await, drill.worst_lag(10).await);
        assert!(first < milliseconds(6000) && later < milliseconds(1500), "{listener}: {first:?} {later:?}");
        assert!(drill.job.flaws(0, 5..9) > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_keeps_being_killed_is_awaited_for_what_each_life_has_heard() {
    for seed in 0..5 {
        let (drill, mut random) = (Drill::new(seed, 6, &[0, 1, 2]), Rng::with_seed(seed));
        drill.leave_frames_to(2);
        drill.at(5).await;
        for _ in 0..6 {
            for up in [random.u64(100..800), 3000] {
                drill.kill(&[2], false);
                tokio::time::sleep(milliseconds(random.u64(..1200))).await;
                drill.start(&[2]);
                tokio::time::sleep(milliseconds(up)).await;
            }
        }
        drill.job.catch_up().await.unwrap();
        drill.job.check_gaps().unwrap();
    }
}

/// One listener is down for 0.6 s, and the other is lost with what it has heard meanwhile. Then antennas fall silent.
#[tokio::test(start_paused = true)]
async fn a_later_silence_does_not_end_the_wait_for_the_only_listener_that_was_running() {
    for (silent, from, date_error) in [(1, 56, 0), (1, 200, 0), (2, 70, 0), (2, 200, 0), (2, 200, 36_000)] {
        let drill = Drill::new(1, 5, &[0, 1]);
        drill.sim.lock().date_error = date_error;
        drill.at(5).await;
        drill.cut(&[1], 7, false);
        drill.kill(&[0], false);
        sleep_until(drill.dusk + milliseconds(5600)).await;
        drill.start(&[0]);
        let silence = async {
            sleep_until(drill.dusk + crate::BLOCK_TIME * from).await;
            drill.sim.lock().ahead[..silent].fill(None);
        };
        let loss = async {
            drill.at(6).await;
            drill.kill(&[1], true);
        };
        tokio::join!(silence, loss);
        drill.at(40).await;
        drill.sim.lock().ahead.fill(Some(Duration::ZERO));
        drill.start(&[1]);
        drill.job.catch_up().await.unwrap();
        let unsent = 5 * 60usize.saturating_sub(from as usize);
        assert_eq!([0, 1].map(|it| drill.job.flaws(it, 1..6)), [unsent, 0], "{silent} {from} {date_error}");
    }
}

/// Two listeners are down together for 0.6 s, and the third is lost with what it has heard meanwhile. One of the two is then deaf.
#[tokio::test(start_paused = true)]
async fn a_restarted_listener_with_a_slow_date_does_not_pass_for_one_that_was_running() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(2).await;
    drill.kill(&[1], false);
    drill.at(5).await;
    drill.cut(&[2], 7, false);
    drill.kill(&[0], false);
    drill.sim.lock().machines[1].loss = 1.0;
    drill.sim.lock().machines[1].date_lag = 36_000;
    sleep_until(drill.dusk + milliseconds(5600)).await;
    drill.start(&[0, 1]);
    drill.at(6).await;
    drill.kill(&[2], false);
    drill.at(40).await;
    drill.start(&[2]);
    drill.assert_whole(1..40).await;
}

#[tokio::test(start_paused = true)]
async fn a_listener_tells_the_same_start_whatever_it_has_heard_since() {
    for date_error in [0, 50, 36_000] {
        let drill = Drill::with_a_dead_antenna(1).await;
        drill.stop(&[0]);
        drill.sim.lock().date_error = date_error;
        drill.sim.lock().machines[0].lateness = Duration::from_secs(2);
        drill.start(&[0]);
        for second in 9..40 {
            drill.at(second).await;
            drill.sim.lock().ahead[0] = (!(15..30).contains(&second)).then_some(Duration::ZERO);
            for station in [0, 1] {
                let request = Request::Drafts { station, term: None, from: 0, until: 0 };
                let reply = Node::apart(&drill.sim).call(address(0), request).await;
                let Ok(Reply::Drafts(drafts)) = reply else { panic!("{reply:?}") };
                let started = drafts.started - FIRST_BLOCK;
                assert!((70..=71).contains(&started), "{started} at {second} s, of {station}, {date_error}");
            }
        }
    }
}

/// The disks have room for 320 s of drafts. Behind a stretch in doubt those are sealed too, which leaves 200 s.
#[tokio::test(start_paused = true)]
async fn a_listener_is_given_up_only_just_before_the_wait_would_cost_newer_samples() {
    for (back_at, was_alone, waits) in [(250, false, 250), (999, false, 270), (999, true, 160)] {
        let drill = Drill::start_job(1, 5, &[0, 1, 2], true);
        drill.stop(&[0, 1]);
        drill.sim.lock().machines[..2].iter_mut().for_each(|it| it.capacity = 900_000);
        drill.start(&[0, 1]);
        drill.at(5).await;
        drill.pause(2, back_at);
        (0..2).for_each(|it| drill.sim.lock().machines[it].loss = if was_alone { 1.0 } else { 0.3 });
        drill.at(8).await;
        drill.end_losses();
        drill.at(400).await;
        let given_up = drill.sim.lock().given_up.clone();
        assert_eq!(given_up.is_empty(), back_at == 250);
        assert!(
            given_up.iter().all(|&(_, listener, at)| listener == 2 && (at - drill.dusk).as_secs() > waits),
            "{given_up:?}"
        );
        let whole_from = if given_up.is_empty() { 0 } else { 9 };
        assert_eq!([0, 1].map(|station| drill.job.flaws(station, whole_from..398)), [0, 0], "{was_alone}");
    }
}

/// The third listener alone hears some frames, is cut off and given up, and comes back at a second. Returns how many frames
/// are gaps, and how many of those it has not set aside. The `small` disks hold 30 s of what no job keeps.
async fn frames_that_come_too_late(back_at: u64, small: &[usize]) -> (usize, usize) {
    let drill = Drill::start_job(1, 5, &[0, 1, 2], true);
    drill.stop(small);
    small.iter().for_each(|&it| drill.sim.lock().machines[it].capacity = 200_000);
    drill.start(small);
    drill.at(5).await;
    drill.cut(&[2], back_at, false);
    drill.leave_frames_to(2);
    drill.at(10).await;
    drill.end_losses();
    drill.at(15).await;
    drill.job.give_up().await;
    drill.at(back_at + 40).await;
    let (node, mut within, mut found) = (Node::apart(&drill.sim), 0..u64::MAX, 0);
    while let Ok(Reply::Aside(position, samples)) =
        node.call(address(2), Request::Aside { station: 0, within: within.clone() }).await
    {
        within.start = position + samples.len() as u64;
        assert_eq!(
            samples,
            Vec::from_iter((position..within.start).step_by(8).flat_map(|it| crate::sim::frame(it, 1)))
        );
        found += (position..within.start).step_by(8).filter(|&it| drill.job.has_gap(0, it)).count();
    }
    let gaps = drill.job.flaws(0, 0..20);
    (gaps, gaps - found)
}

#[tokio::test(start_paused = true)]
async fn what_a_listener_brings_back_after_it_was_given_up_is_set_aside() {
    let (gaps, lost) = frames_that_come_too_late(25, &[0, 1, 3, 4]).await;
    assert!(gaps > 0 && lost == 0, "{lost} of {gaps}");
}

#[tokio::test(start_paused = true)]
async fn what_a_listener_brings_back_after_the_others_have_gone_round_is_set_aside() {
    assert_eq!(frames_that_come_too_late(200, &[0, 1, 3, 4]).await.1, 0, "no holder knew the gaps");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has overwritten them")]
async fn what_a_listener_alone_has_heard_outlasts_its_own_disks_going_round() {
    assert_eq!(frames_that_come_too_late(200, &[0, 1, 2, 3, 4]).await.1, 0, "it has overwritten them");
}
