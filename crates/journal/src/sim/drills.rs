//! Set faults, among listeners that miss nothing unless they are told to. No frame is excused here.

mod crowds;
mod full_disks;
mod lost_listeners;

use std::time::Duration;

use fastrand::Rng;
use tokio::time::{Instant, sleep_until};

use super::job::{Broken, Job};
use super::world::{APART, Node, Sim, Trigger, address};
use super::{FIRST_BLOCK, STATIONS, milliseconds, set_up};
use crate::planted::{Bug, PLANTED};
use crate::{Block, Doubt, Reader, backlog};

/// The job reads one block at a time, at about ten times the pace of the sky.
const READING_700_SECONDS: u64 = 80;

struct Drill {
    sim: Sim,
    dusk: Instant,
    job: Job,
}

impl Drill {
    /// Every antenna sends to the `listeners`. The job keeps all of the night.
    fn new(seed: u64, count: usize, listeners: &[usize]) -> Self {
        Self::start_job(seed, count, listeners, false)
    }

    fn start_job(seed: u64, count: usize, listeners: &[usize], trims: bool) -> Self {
        let (sim, dusk) = set_up(&mut Rng::with_seed(seed), count, false);
        (0..count).for_each(|machine| sim.stop(machine));
        {
            let state = &mut *sim.lock();
            state.listeners.values_mut().for_each(|all| *all = listeners.into());
            state.machines.iter_mut().for_each(|it| (it.lateness, it.loss) = (milliseconds(300), 0.0));
            (state.has_odd_frames, state.silence) = (false, 0..0);
        }
        (0..count).for_each(|machine| sim.start(machine));
        Self { job: Job::start(&sim, dusk, trims), sim, dusk }
    }

    /// The job reads and keeps nothing.
    fn have_no_job(&self) {
        self.sim.lock().keep = Block::MAX;
        let job = self.job.clone();
        tokio::spawn(async move { job.pause(Duration::from_secs(9999)).await });
    }

    async fn at(&self, second: u64) {
        sleep_until(self.dusk + Duration::from_secs(second)).await;
    }

    fn stop(&self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.sim.stop(machine));
    }

    /// Calls to a machine that is `destroyed` get no answer, and otherwise a refusal.
    fn kill(&self, machines: &[usize], is_destroyed: bool) {
        self.stop(machines);
        machines.iter().for_each(|&it| self.sim.lock().machines[it].is_silent = is_destroyed);
    }

    fn start(&self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.sim.start(machine));
    }

    fn wipe(&self, machines: &[usize]) {
        for &index in machines {
            let machine = &mut self.sim.lock().machines[index];
            machine.disk.clear();
            machine.disk_id += 100;
        }
    }

    /// Cuts the `far` machines off from the others until a second.
    fn cut(&self, far: &[usize], second: u64, are_deaf: bool) {
        let (state, until) = (&mut *self.sim.lock(), self.dusk + Duration::from_secs(second));
        for &one in far {
            state.machines[one].deaf_until = are_deaf.then_some(until);
            let near = (0..state.machines.len()).filter(|other| !far.contains(other));
            state.cuts.extend(near.map(|other| ((one.min(other), one.max(other)), until)));
        }
    }

    /// Gives every antenna these listeners. Those that are new begin to hear it at their next start.
    fn remap(&self, listeners: &[usize]) {
        let mut news = Vec::new();
        for (index, machine) in self.sim.lock().machines.iter_mut().enumerate() {
            if let Some(life) = machine.life.as_mut().filter(|_| !listeners.contains(&index)) {
                life.listener
                    .listen_to(&[], |station, heard| news.push((life.holder.clone(), station, heard)));
            }
        }
        news.into_iter().for_each(|(holder, station, heard)| holder.hear(station, heard));
        let state = &mut *self.sim.lock();
        let date = state.date();
        for (&station, all) in &mut state.listeners {
            let dropped = std::mem::replace(all, listeners.into()).into_iter().filter(|it| !all.contains(it));
            state.dropped.entry(station).or_default().extend(dropped.map(|it| (address(it), date)));
        }
    }

    fn cut_from_the_log(&self, machine: usize, second: u64) {
        self.sim.lock().cuts.insert((machine, APART), self.dusk + Duration::from_secs(second));
    }

    fn pause(&self, machine: usize, second: u64) {
        self.cut(&[machine], second, false);
        self.cut_from_the_log(machine, second);
    }

    /// The other listeners miss a third of the frames from now on, and this one none.
    fn leave_frames_to(&self, listener: usize) {
        (0..)
            .zip(&mut self.sim.lock().machines)
            .for_each(|(index, it)| it.loss = if index == listener { 0.0 } else { 0.3 });
    }

    fn end_losses(&self) {
        self.sim.lock().machines.iter_mut().for_each(|machine| machine.loss = 0.0);
    }

    /// What `drain` would wait for of the first antenna.
    async fn backlog(&self, machine: usize) -> u64 {
        let history = self.sim.lock().logs[&0].clone();
        let read = self.sim.lock().read[0];
        backlog(&Node::apart(&self.sim), (address(machine), 0), &history, read)
            .await
            .into_iter()
            .flatten()
            .count() as u64
    }

    /// Checks that nothing was invented or has changed, and that the holders list just the gaps that were read.
    async fn assert_flaws_are_listed_gaps(&self) {
        self.job.check_gaps().unwrap();
        self.job.replay().await.unwrap();
        self.job.compare_listed_gaps().await.unwrap();
    }

    /// Checks that these seconds were read whole, and can be read again.
    async fn assert_whole(&self, seconds: std::ops::Range<usize>) {
        self.job.catch_up().await.unwrap();
        (0..STATIONS)
            .for_each(|station| assert_eq!(self.job.flaws(station, seconds.clone()), 0, "{seconds:?}"));
        self.job.replay().await.unwrap();
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        let count = self.sim.lock().machines.len();
        (0..count).for_each(|machine| self.sim.stop(machine));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stretch_waits_for_good_disks_however_late_while_later_blocks_are_released() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.job.pause(Duration::from_secs(20)).await;
    drill.stop(&[0, 1, 2, 3, 4]);
    drill.wipe(&[0]);
    drill.start(&[0, 3, 4]);
    drill.at(700).await;
    assert!(drill.sim.lock().logs[&0].iter().any(|epoch| epoch.doubt == Some(Doubt::Tail)));
    assert!(drill.sim.lock().read[0] < FIRST_BLOCK + 150);
    drill.start(&[1, 2]);
    drill.at(700 + READING_700_SECONDS).await;
    drill.assert_whole(0..14).await;
    drill.assert_whole(16..700).await;
}

#[tokio::test(start_paused = true)]
async fn two_old_disks_do_not_outvote_a_good_one_that_is_late() {
    for bug in [Some(Bug::Absent), None] {
        PLANTED.set(bug);
        let drill = Drill::new(1, 5, &[0, 1, 2]);
        let copy = async {
            drill.at(5).await;
            [0, 1].map(|index| drill.sim.lock().machines[index].disk.clone())
        };
        let ((), old) = tokio::join!(drill.job.pause(Duration::from_secs(20)), copy);
        drill.stop(&[0, 1, 2, 3, 4]);
        (0..).zip(old).for_each(|(index, disk)| drill.sim.lock().machines[index].disk = disk);
        // Rule out that it is waited for as a listener.
        drill.sim.lock().listeners.values_mut().for_each(|all| *all = vec![0, 1]);
        drill.start(&[0, 1, 3, 4]);
        drill.at(60).await;
        drill.start(&[2]);
        drill.job.catch_up().await.unwrap();
        assert_eq!(drill.job.flaws(0, 0..14) > 0, bug.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn three_empty_disks_make_the_job_wait_until_they_are_given_up() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    drill.job.pause(Duration::from_secs(20)).await;
    drill.stop(&[0, 1, 2]);
    drill.wipe(&[0, 1, 2]);
    drill.start(&[0, 1, 2]);
    drill.at(100).await;
    assert!(drill.sim.lock().read[0] < FIRST_BLOCK + 10);
    drill.job.give_up().await;
    drill.assert_whole(16..100).await;
}

#[tokio::test(start_paused = true)]
async fn what_new_disks_have_heard_is_not_called_lost() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    drill.job.pause(Duration::from_secs(20)).await;
    drill.stop(&[0, 1, 2]);
    drill.wipe(&[0, 1, 2]);
    drill.start(&[0, 1, 2]);
    drill.at(40).await;
    let lost = crate::find_unwitnessed(&Node::apart(&drill.sim), 0, 0..Block::MAX, &[]).await.unwrap();
    drill.job.give_up().await;
    drill.job.catch_up().await.unwrap();
    assert_eq!(
        drill.job.flaws(0, 0..40) as u64,
        5 * lost.iter().map(|run| run.end - run.start.max(FIRST_BLOCK)).sum::<u64>()
    );
}

#[tokio::test(start_paused = true)]
async fn a_stretch_that_no_job_keeps_is_settled_once_its_disks_are_back() {
    let drill = Drill::new(1, 4, &[0, 1, 2]);
    drill.have_no_job();
    drill.at(5).await;
    drill.stop(&[0, 1, 2]);
    drill.start(&[0, 1]);
    drill.at(20).await;
    let has_doubt = || drill.sim.lock().logs[&0].iter().any(|epoch| epoch.doubt.is_some());
    assert!(has_doubt());
    drill.start(&[2]);
    drill.at(28).await;
    assert!(!has_doubt());
}

#[tokio::test(start_paused = true)]
async fn what_holders_release_after_a_map_has_dropped_them_unheard_never_changes() {
    let drill = Drill::new(1, 6, &[0, 1, 2]);
    drill.at(5).await;
    drill.cut(&[0, 1, 2], 999, false);
    drill.stop(&[3, 4, 5]);
    for machine in 0..3 {
        let machines = &mut drill.sim.lock().machines;
        (machines[machine].is_unmapped, machines[machine].has_old_plan, machines[machine + 3].loss) =
            (true, true, 0.5);
    }
    drill.sim.lock().listeners.values_mut().for_each(|all| *all = (0..6).collect());
    drill.start(&[3, 4, 5]);
    drill.at(60).await;
    drill.job.replay().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lost_domain_costs_no_frame_and_its_stand_ins_are_in_another() {
    for seed in 0..4 {
        let drill = Drill::new(seed, 8, &[0, 2, 4]);
        drill.stop(&Vec::from_iter(0..8));
        drill.sim.lock().domains =
            std::sync::Arc::new((0..8).map(|it| (address(it), (it / 2).to_string())).collect());
        drill.start(&Vec::from_iter(0..8));
        drill.at(10).await;
        drill.cut(&[0, 1], 1000, true);
        drill.stop(&[0, 1]);
        drill.at(30).await;
        drill.assert_whole(3..30).await;
        for history in drill.sim.lock().logs.values() {
            let [first, second, third] = history.last().unwrap().addresses();
            assert!([first, second] == [2, 4].map(address) && (6..8).any(|it| address(it) == third));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn disks_are_found_at_other_addresses() {
    let drill = Drill::new(1, 6, &[0, 1, 2]);
    drill.job.pause(Duration::from_secs(20)).await;
    drill.stop(&[0, 1, 2, 3, 4, 5]);
    drill.sim.lock().machines.rotate_left(3);
    drill.start(&[0, 1, 2, 3, 4, 5]);
    drill.assert_whole(0..14).await;
}

#[tokio::test(start_paused = true)]
async fn holders_that_are_mapped_away_while_they_are_off_keep_their_stretch() {
    let drill = Drill::new(1, 6, &[0, 1, 2]);
    drill.job.pause(Duration::from_secs(20)).await;
    drill.stop(&[0, 1, 2, 3, 4, 5]);
    drill.sim.lock().listeners.values_mut().for_each(|all| *all = vec![3, 4, 5]);
    drill.start(&[3, 4, 5]);
    drill.at(700).await;
    drill.start(&[0, 1, 2]);
    drill.at(700 + READING_700_SECONDS).await;
    drill.assert_whole(0..14).await;
    drill.assert_whole(16..700).await;
}

#[tokio::test(start_paused = true)]
async fn a_rack_that_is_cut_off_from_the_antennas_seals_no_gap() {
    for (seed, listeners) in (0..12).zip([[0, 1, 3], [3, 0, 1], [0, 3, 4], [3, 4, 0]].iter().cycle()) {
        let drill = Drill::new(seed, 6, listeners);
        drill.at(5).await;
        drill.cut(&[3, 4, 5], 35, true);
        drill.at(40).await;
        drill.assert_whole(0..40).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lossy_listener_neither_wins_a_partition_nor_its_end() {
    for (seed, seconds) in [(1, 15), (2, 15), (3, 640)] {
        let drill = Drill::new(seed, 6, &[3, 0, 1]);
        drill.sim.lock().machines[3].loss = 0.3;
        drill.at(5).await;
        drill.cut(&[3, 4, 5], 5 + seconds, false);
        drill.at(15 + seconds).await;
        drill.assert_whole(0..15 + seconds as usize).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_listener_that_heard_is_waited_for() {
    for late in [2, 30] {
        let drill = Drill::new(late, 4, &[0, 1, 2]);
        drill.at(5).await;
        drill.stop(&[0, 1]);
        drill.at(15).await;
        drill.stop(&[2]);
        drill.start(&[0, 1]);
        drill.at(15 + late).await;
        drill.start(&[2]);
        drill.assert_whole(0..14).await;
    }
}

#[tokio::test(start_paused = true)]
async fn calling_a_lost_listeners_stretch_a_silence_is_caught() {
    for bug in [Some(Bug::CutOff), None] {
        PLANTED.set(bug);
        let drill = Drill::new(1, 4, &[0, 1, 2]);
        drill.at(5).await;
        drill.cut(&[2], 15, false);
        drill.sim.lock().machines[..2].iter_mut().for_each(|machine| machine.loss = 1.0);
        drill.at(15).await;
        drill.kill(&[2], false);
        drill.end_losses();
        drill.at(45).await;
        drill.start(&[2]);
        drill.job.catch_up().await.unwrap();
        assert_eq!(matches!(drill.job.check_gaps(), Err(Broken::FalseGap(..))), bug.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_listener_holds_up_neither_a_dead_antenna_nor_lost_packets() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.sim.lock().ahead[1] = None;
    drill.at(5).await;
    drill.sim.lock().machines.iter_mut().for_each(|machine| machine.loss = 0.3);
    drill.kill(&[0], false);
    drill.at(20).await;
    assert!(drill.job.lag() < Duration::from_secs(2));
    drill.sim.lock().ahead[0] = None;
    drill.at(40).await;
    assert!(drill.job.lag() < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_hears_only_one_frame_is_heard() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    drill.sim.lock().machines[2].loss = 1.0;
    let hears_alone = |is_so: bool| {
        let machines = &mut drill.sim.lock().machines;
        (0..3).for_each(|index| machines[index].loss = f64::from((index == 2) != is_so));
    };
    sleep_until(drill.dusk + milliseconds(20_010)).await;
    hears_alone(true);
    sleep_until(drill.dusk + milliseconds(20_030)).await;
    hears_alone(false);
    drill.at(30).await;
    drill.assert_whole(0..30).await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_a_day_ahead_costs_later_frames_nothing() {
    for (lasts, restarts) in [(1, false), (1, true), (60, false)] {
        let drill = Drill::new(1, 3, &[0, 1, 2]);
        drill.sim.lock().ahead = [Some(Duration::from_secs(86_400)), None];
        drill.at(lasts).await;
        drill.sim.lock().ahead = [None; STATIONS];
        drill.at(70).await;
        if restarts {
            drill.stop(&[0, 1, 2]);
            drill.start(&[0, 1, 2]);
        }
        drill.at(80).await;
        drill.sim.lock().ahead = [Some(Duration::ZERO); STATIONS];
        drill.at(90).await;
        drill.assert_whole(81..90).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_hears_no_other_antenna_is_outvoted_on_a_wrong_clock() {
    assert_a_wrong_clock_is_outvoted(4, [3, 0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn one_listener_with_a_confirmed_time_outvotes_two_that_hear_no_other_antenna() {
    assert_a_wrong_clock_is_outvoted(5, [3, 4, 0]).await;
}

async fn assert_a_wrong_clock_is_outvoted(count: usize, listeners: [usize; 3]) {
    let drill = Drill::new(1, count, &[0, 1, 2]);
    drill.sim.lock().listeners.insert(1, listeners.into());
    drill.sim.lock().ahead[1] = None;
    drill.stop(&Vec::from_iter(0..count));
    drill.start(&Vec::from_iter(0..count));
    drill.at(3).await;
    drill.sim.lock().ahead[1] = Some(Duration::from_secs(1));
    drill.at(20).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!([0, 1].map(|station| drill.job.flaws(station, 3..20)), [0, 17 * 50]);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_a_new_disk_took_on_trust_is_outvoted_after_a_restart_too() {
    for life in (200..2000).step_by(100) {
        let drill = Drill::new(1, 4, &[0, 1]);
        drill.at(3).await;
        drill.sim.lock().ahead[1] = Some(milliseconds(200));
        drill.at(6).await;
        drill.stop(&[1]);
        drill.wipe(&[1]);
        drill.start(&[1]);
        tokio::time::sleep(milliseconds(life)).await;
        drill.stop(&[1]);
        drill.start(&[1]);
        drill.at(15).await;
        drill.job.catch_up().await.unwrap();
        assert_eq!([0, 1].map(|station| drill.job.flaws(station, 4..15)), [0, 11 * 50], "{life} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_is_on_the_disks_as_soon_as_it_is_heard() {
    for millisecond in [5010, 5110, 5210, 5310] {
        let drill = Drill::new(1, 3, &[0, 1, 2]);
        sleep_until(drill.dusk + milliseconds(millisecond)).await;
        drill.stop(&[0, 1, 2]);
        drill.at(8).await;
        drill.start(&[0, 1, 2]);
        drill.job.catch_up().await.unwrap();
        assert_eq!(drill.job.flaws(0, 5..6) as u64, 50 - (millisecond - 5010) / 20);
        assert_eq!(drill.job.flaws(0, 0..5), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_has_been_deaf_for_hours_holds_no_gap_up() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    drill.at(5).await;
    drill.sim.lock().machines[2].loss = 1.0;
    drill.at(3610).await;
    drill.sim.lock().machines[..2].iter_mut().for_each(|machine| machine.loss = 0.3);
    drill.at(3640).await;
    assert!(drill.job.lag() < Duration::from_secs(2) && drill.sim.lock().logs[&0].len() < 8);
}

#[tokio::test(start_paused = true)]
async fn frames_that_only_a_cut_off_or_paused_listener_hears_wait_for_it() {
    for (listener, is_paused) in [(0, false), (2, false), (0, true), (1, true)] {
        let drill = Drill::new(1, 5, &[0, 1, 2]);
        drill.at(5).await;
        drill.leave_frames_to(listener);
        drill.cut(&[listener], 60, false);
        if is_paused {
            drill.pause(listener, 60);
        }
        drill.at(62).await;
        drill.assert_whole(0..62).await;
        assert!(drill.sim.lock().logs[&0].len() < 8);
    }
}

#[tokio::test(start_paused = true)]
async fn frames_that_only_a_restarting_listener_has_wait_for_it() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.leave_frames_to(2);
    drill.cut(&[2], 7, false);
    drill.at(6).await;
    drill.end_losses();
    sleep_until(drill.dusk + milliseconds(6200)).await;
    drill.stop(&[2]);
    drill.at(10).await;
    drill.start(&[2]);
    drill.assert_whole(0..10).await;
}

/// The disks have room for 320 s of drafts.
#[tokio::test(start_paused = true)]
async fn a_listener_that_dies_behind_a_cut_is_waited_for_until_it_is_given_up() {
    for has_operator in [true, false] {
        let drill = Drill::start_job(1, 5, &[0, 1, 2], !has_operator);
        if !has_operator {
            drill.stop(&[0, 1]);
            drill.sim.lock().machines[..2].iter_mut().for_each(|it| it.capacity = 900_000);
            drill.start(&[0, 1]);
        }
        drill.at(5).await;
        drill.leave_frames_to(2);
        drill.cut(&[2], 999, false);
        drill.at(30).await;
        drill.stop(&[2]);
        drill.at(60).await;
        assert!(drill.sim.lock().read[0] < FIRST_BLOCK + 70);
        if has_operator {
            drill.job.give_up().await;
        } else {
            drill.end_losses();
            drill.at(400).await;
            drill.assert_whole(61..400).await;
        }
        drill.job.catch_up().await.unwrap();
        drill.job.compare_listed_gaps().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_released_by_new_listeners_that_hear_nothing() {
    for is_paused in [false, true] {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        drill.at(4).await;
        assert_eq!(drill.backlog(2).await, 0);
        drill.stop(&[0, 3, 4, 5]);
        drill.at(10).await;
        drill.leave_frames_to(2);
        drill.at(16).await;
        drill.sim.lock().ahead = [None; STATIONS];
        drill.at(17).await;
        drill.remap(&[3, 4, 5]);
        drill.at(19).await;
        assert!(drill.backlog(2).await >= 120);
        drill.start(&[3, 4, 5]);
        if is_paused {
            while drill.sim.lock().read[0] < FIRST_BLOCK + 45 && drill.dusk.elapsed().as_secs() < 30 {
                tokio::time::sleep(milliseconds(10)).await;
            }
            drill.pause(2, 40);
        }
        drill.at(50).await;
        assert_eq!([0, 1].map(|station| drill.job.flaws(station, 0..16)), [0, 0], "{is_paused}");
        assert_eq!(drill.backlog(2).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn holders_that_restart_still_wait_for_a_paused_listener_that_was_dropped() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.pause(2, 60);
    drill.at(15).await;
    drill.leave_frames_to(2);
    drill.at(20).await;
    drill.end_losses();
    drill.remap(&[0, 1, 3]);
    drill.at(25).await;
    for machine in [0, 1, 3, 4] {
        drill.stop(&[machine]);
        drill.start(&[machine]);
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
    drill.at(62).await;
    drill.assert_whole(0..62).await;
}

#[tokio::test(start_paused = true)]
async fn what_only_a_listener_that_shows_no_life_has_heard_waits_for_it() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.leave_frames_to(2);
    drill.cut(&[2], 20, false);
    drill.cut_from_the_log(2, 20);
    drill.at(30).await;
    drill.assert_whole(0..30).await;
    drill.assert_flaws_are_listed_gaps().await;
}

#[tokio::test(start_paused = true)]
async fn the_block_that_is_being_heard_at_a_power_cut_is_a_listed_gap() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    sleep_until(drill.dusk + milliseconds(5050)).await;
    drill.stop(&[0, 1, 2]);
    drill.at(8).await;
    drill.start(&[0, 1, 2]);
    drill.job.catch_up().await.unwrap();
    assert_eq!([0..5, 5..6].map(|seconds| drill.job.flaws(0, seconds)), [0, 50]);
    drill.assert_flaws_are_listed_gaps().await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_just_after_a_block_loses_none_of_it() {
    for blocks in 0..10 {
        let drill = Drill::new(1, 3, &[0, 1, 2]);
        sleep_until(drill.dusk + milliseconds(5030 + 100 * blocks)).await;
        drill.stop(&[0, 1, 2]);
        drill.at(8).await;
        drill.start(&[0, 1, 2]);
        drill.job.catch_up().await.unwrap();
        // A block has five frames.
        assert_eq!([0..5, 5..6].map(|seconds| drill.job.flaws(0, seconds) as u64), [0, 50 - 5 * blocks]);
    }
}

/// The old disk has all that the job's log knows to be released, but not all that was.
async fn with_an_old_disk_beside_two_new_ones() -> Drill {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    let copy = async {
        drill.at(5).await;
        drill.sim.lock().machines[0].disk.clone()
    };
    let ((), old) = tokio::join!(drill.job.pause(Duration::from_secs(20)), copy);
    drill.stop(&[0, 1, 2]);
    drill.wipe(&[1, 2]);
    drill.sim.lock().machines[0].disk = old;
    (0..3).for_each(|index| drill.sim.lock().note_lost_drafts(index, index as u64, true));
    drill.start(&[0, 1, 2]);
    drill.at(40).await;
    drill
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "released samples have become a gap")]
async fn what_an_old_disk_beside_two_new_ones_lacks_is_waited_for() {
    let drill = with_an_old_disk_beside_two_new_ones().await;
    let waits = drill.sim.lock().read[0] <= FIRST_BLOCK + 55;
    assert!(waits || drill.job.flaws(0, 5..15) == 0, "released samples have become a gap");
}

#[tokio::test(start_paused = true)]
async fn what_an_old_disk_beside_two_new_ones_lacks_is_a_listed_gap() {
    let drill = with_an_old_disk_beside_two_new_ones().await;
    assert_eq!([0..4, 5..15, 16..39].map(|seconds| drill.job.flaws(0, seconds)), [0, 500, 0]);
    drill.assert_flaws_are_listed_gaps().await;
}

/// After a power cut, only the third holder has an epoch's last blocks. The `trigger` empties its disk, and the job gets
/// stuck only with the `bug`.
async fn assert_a_lone_tail_needs(bug: Bug, trigger: Trigger) {
    for bug in [Some(bug), None] {
        PLANTED.set(bug);
        let drill = Drill::new(1, 3, &[0, 1, 2]);
        drill.at(5).await;
        let synced = [0, 1].map(|index| {
            let machine = &mut drill.sim.lock().machines[index];
            machine.sync_time = Duration::from_secs(9);
            (index, machine.disk.clone())
        });
        drill.at(6).await;
        drill.stop(&[0, 1, 2]);
        for (index, disk) in synced {
            let machine = &mut drill.sim.lock().machines[index];
            (machine.disk, machine.sync_time) = (disk, milliseconds(5));
        }
        drill.sim.lock().trigger = Some(trigger);
        drill.start(&[0, 1, 2]);
        assert_eq!(drill.job.catch_up().await.is_err(), bug.is_some());
        assert!(drill.sim.lock().trigger.is_none());
    }
}

fn wipe_the_third(sim: &Sim) {
    sim.lock().trigger = None;
    sim.stop(2);
    sim.lock().machines[2].disk.clear();
    sim.start(2);
}

/// It lists them, and comes back empty before they are copied.
#[tokio::test(start_paused = true)]
async fn a_tail_that_vanishes_is_decided_again() {
    assert_a_lone_tail_needs(Bug::SameLife, |sim, machine, _| {
        if machine == 2 {
            wipe_the_third(sim);
        }
    })
    .await;
}

/// It comes back empty just after the next epoch has begun.
#[tokio::test(start_paused = true)]
async fn a_tail_that_is_not_copied() {
    assert_a_lone_tail_needs(Bug::CopyTail, |sim, _, _| {
        if sim.lock().logs.values().any(|history| history.len() > 1) {
            wipe_the_third(sim);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_an_earlier_version_did_not_name_are_found_at_other_addresses() {
    for (turn, replaced) in (1..6).flat_map(|turn| [(turn, &[][..]), (turn, &[1])]) {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        let replace_one = async {
            drill.at(7).await;
            drill.stop(replaced);
        };
        tokio::join!(drill.job.pause(Duration::from_secs(20)), replace_one);
        drill.stop(&[0, 1, 2, 3, 4, 5]);
        {
            let state = &mut *drill.sim.lock();
            state
                .logs
                .values_mut()
                .flatten()
                .flat_map(|epoch| &mut epoch.holders)
                .for_each(|it| it.disk = None);
            state.machines.rotate_left(turn);
        }
        drill.start(&[0, 1, 2, 3, 4, 5]);
        drill.at(25).await;
        drill.assert_whole(0..14).await;
    }
}

/// The second antenna's clock is a second ahead, and its listeners hear no other. Every date is right.
fn with_a_mistimed_lone_antenna() -> Drill {
    let drill = Drill::new(1, 6, &[0, 1, 2]);
    drill.sim.lock().listeners.insert(1, vec![3, 4, 5]);
    drill.sim.lock().ahead[1] = Some(Duration::from_secs(1));
    drill.stop(&[0, 1, 2, 3, 4, 5]);
    drill.start(&[0, 1, 2, 3, 4, 5]);
    drill
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_is_not_believed_while_answers_about_the_date_are_late() {
    let drill = with_a_mistimed_lone_antenna();
    drill.cut(&[3, 4, 5], 5, false);
    drill.at(20).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!(drill.job.flaws(1, 8..20), 12 * 50, "it was believed after the answers came");
    assert_eq!(drill.job.flaws(1, 0..8), 8 * 50, "saved at a wrong time");
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_is_noticed_where_no_listener_hears_another() {
    let drill = with_a_mistimed_lone_antenna();
    drill.at(20).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!(drill.job.flaws(1, 0..20), 20 * 50, "it was believed");
    drill.sim.lock().ahead[1] = Some(Duration::ZERO);
    drill.at(40).await;
    drill.assert_whole(24..40).await;
    assert_eq!(drill.job.flaws(0, 1..40), 0);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_date_makes_no_gap_where_no_listener_hears_another() {
    for other in [Some(Duration::from_secs(1)), None] {
        let drill = Drill::new(1, 6, &[0, 1, 2]);
        drill.sim.lock().listeners.insert(1, vec![3, 4, 5]);
        drill.sim.lock().ahead = [Some(Duration::from_secs(1)), other];
        drill.stop(&[0, 1, 2, 3, 4, 5]);
        drill.start(&[0, 1, 2, 3, 4, 5]);
        drill.at(20).await;
        assert_eq!(drill.job.flaws(0, 1..19), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_date_makes_no_gap_while_answers_about_it_are_late() {
    let drill = with_a_mistimed_lone_antenna();
    drill.sim.lock().ahead[0] = Some(Duration::from_secs(1));
    drill.cut(&[3, 4, 5], 5, false);
    drill.at(20).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!([0, 1].map(|station| drill.job.flaws(station, 1..19)), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn frames_that_wait_for_answers_about_the_date_outlast_a_restart() {
    let drill = with_a_mistimed_lone_antenna();
    drill.sim.lock().ahead[0] = Some(Duration::from_secs(1));
    drill.cut(&[3, 4, 5], 30, false);
    drill.at(20).await;
    drill.stop(&[3, 4, 5]);
    drill.start(&[3, 4, 5]);
    drill.at(40).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!(drill.job.flaws(1, 1..19), 0, "they were only in memory");
}

#[tokio::test(start_paused = true)]
async fn frames_of_a_wrong_clock_that_wait_for_answers_are_not_believed_after_a_restart() {
    let drill = with_a_mistimed_lone_antenna();
    drill.cut(&[3, 4, 5], 30, false);
    drill.at(20).await;
    drill.stop(&[3, 4, 5]);
    drill.start(&[3, 4, 5]);
    drill.at(35).await;
    drill.sim.lock().ahead[1] = Some(Duration::ZERO);
    drill.at(50).await;
    drill.assert_whole(40..50).await;
    assert_eq!(drill.job.flaws(1, 0..35), 35 * 50, "saved at a wrong time");
}

/// The check of gaps must not excuse one by what befalls a disk after it was sealed.
#[tokio::test(start_paused = true)]
async fn a_false_gap_is_found_though_its_frames_are_lost_before_it_is_read() {
    for bug in [Some(Bug::AskAll), None] {
        PLANTED.set(bug);
        let drill = Drill::new(1, 3, &[0, 1, 2]);
        let lose_frames = async {
            drill.at(5).await;
            drill.leave_frames_to(2);
            drill.sim.lock().machines[1].loss = 1.0;
            drill.at(6).await;
            drill.end_losses();
        };
        tokio::join!(drill.job.pause(Duration::from_secs(20)), lose_frames);
        drill.stop(&[2]);
        drill.wipe(&[2]);
        drill.sim.lock().note_lost_drafts(2, 2, true);
        drill.start(&[2]);
        drill.job.catch_up().await.unwrap();
        assert_eq!(drill.job.check_gaps().is_err(), bug.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_jump_does_not_outvote_the_right_frames_for_its_time() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    drill.at(5).await;
    drill.sim.lock().ahead[1] = Some(Duration::from_secs(5));
    drill.at(9).await;
    drill.sim.lock().ahead[1] = Some(Duration::ZERO);
    drill.sim.lock().machines[1..].iter_mut().for_each(|machine| machine.loss = 1.0);
    drill.at(16).await;
    drill.end_losses();
    drill.assert_whole(10..16).await;
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_began_at_a_fast_date_goes_back_to_the_antennas() {
    let drill = Drill::new(1, 4, &[0, 1, 2]);
    drill.sim.lock().date_error = 36_000;
    drill.at(15).await;
    drill.stop(&[0, 1, 2, 3]);
    drill.sim.lock().ahead = [None; STATIONS];
    drill.start(&[0, 1, 3]);
    drill.at(30).await;
    assert!(drill.sim.lock().logs[&0].last().unwrap().first_sealed > FIRST_BLOCK + 36_000);
    drill.start(&[2]);
    drill.at(35).await;
    drill.sim.lock().ahead = [Some(Duration::ZERO); STATIONS];
    drill.at(100).await;
    drill.assert_whole(36..100).await;
    assert!(drill.sim.lock().logs[&0].len() < 12 && drill.job.flaws(0, 1..14) == 0);
}

#[tokio::test(start_paused = true)]
async fn the_first_sender_is_kept_after_all_its_listeners_have_restarted() {
    let drill = Drill::new(1, 3, &[0, 1, 2]);
    for second in [5, 30] {
        drill.at(second).await;
        drill.sim.lock().has_impostor = true;
        drill.at(second + 3).await;
        drill.stop(&[0, 1, 2]);
        drill.start(&[0, 1, 2]);
        drill.at(second + 20).await;
        drill.assert_whole(second as usize + 4..second as usize + 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_told_which_listener_it_waits_for() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.leave_frames_to(2);
    drill.cut(&[2], 60, false);
    drill.at(20).await;
    let (reader, next) = (Reader::new(0, None), drill.sim.lock().read[0]);
    let error = reader.read(&Node::apart(&drill.sim), next).await.unwrap_err();
    assert!(error.to_string().contains("only 10.0.0.2:1 may have heard it"), "{error}");
    assert!(error.to_string().contains("give-up"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_plain_kill_is_no_reason_to_give_up() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.leave_frames_to(2);
    drill.at(6).await;
    drill.kill(&[2], false);
    drill.at(20).await;
    let stalls = drill.sim.lock().stalls.clone();
    assert!(!stalls.is_empty() && !stalls.iter().any(|why| why.contains("give-up")), "{stalls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_cannot_call_out_does_not_stop_the_job() {
    for (count, holder) in [(5, 0), (5, 1), (3, 0), (3, 2)] {
        let drill = Drill::new(1, count, &[0, 1, 2]);
        drill.at(5).await;
        drill.sim.lock().machines[holder].cannot_call = true;
        drill.at(200).await;
        assert!(drill.job.lag() < Duration::from_secs(15), "{holder} of {count}: {:?}", drill.job.lag());
        drill.assert_whole(0..200).await;
    }
}

/// A listener that restarts three times a second comes back into each epoch.
#[tokio::test(start_paused = true)]
async fn changes_of_holders_back_off() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    for _ in 0..180 {
        drill.stop(&[2]);
        drill.start(&[2]);
        tokio::time::sleep(milliseconds(330)).await;
    }
    let epochs = drill.sim.lock().logs[&0].len();
    assert!(epochs < 70, "{epochs} in a minute");
    drill.assert_whole(0..64).await;
}

#[tokio::test(start_paused = true)]
async fn no_listener_is_waited_for_while_the_others_have_every_frame_between_them() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.at(5).await;
    drill.cut(&[2], 999, false);
    for turn in 0..500 {
        (0..2).for_each(|index| drill.sim.lock().machines[index].loss = f64::from(index == turn % 2));
        tokio::time::sleep(milliseconds(40)).await;
    }
    assert!(drill.job.lag() < Duration::from_secs(2));
}

/// Replacing two takes 7 s, since their side would win if they were only cut off. A reader may add one silence to that.
#[tokio::test(start_paused = true)]
async fn a_reader_follows_the_holders_that_replace_two_silent_ones() {
    for (silent, most) in [(&[0][..], 6), (&[0, 1], 11), (&[1, 2], 11), (&[0, 2], 11)] {
        let (drill, mut lag) = (Drill::new(1, 8, &[0, 1, 2]), Duration::ZERO);
        drill.at(5).await;
        drill.stop(silent);
        silent.iter().for_each(|&machine| drill.sim.lock().machines[machine].is_silent = true);
        for _ in 0..200 {
            tokio::time::sleep(milliseconds(100)).await;
            lag = lag.max(drill.job.lag());
        }
        assert!(lag < Duration::from_secs(most), "{silent:?}: {lag:?}");
        drill.assert_whole(0..25).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_slow_disks_are_both_replaced() {
    for slow in [[0, 1], [1, 2], [0, 2]] {
        let drill = Drill::new(1, 5, &[0, 1, 2]);
        drill.at(5).await;
        slow.iter().for_each(|&it| drill.sim.lock().machines[it].sync_time = milliseconds(1200));
        drill.at(120).await;
        assert!(drill.job.lag() < Duration::from_secs(2), "{slow:?}: {:?}", drill.job.lag());
        drill.assert_whole(0..120).await;
    }
}
