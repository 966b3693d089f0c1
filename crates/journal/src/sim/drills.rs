//! Set faults, among listeners that miss nothing unless they are told to. No frame is excused here.

use std::time::Duration;

use fastrand::Rng;
use tokio::time::{Instant, sleep_until};

use super::job::Job;
use super::world::Sim;
use super::{FIRST_BLOCK, STATIONS, milliseconds, set_up};
use crate::Doubt;
use crate::planted::{Bug, PLANTED};

struct Drill {
    sim: Sim,
    dusk: Instant,
    job: Job,
}

impl Drill {
    /// Every antenna sends to the `listeners`. The job keeps all of the night.
    fn new(seed: u64, count: usize, listeners: &[usize]) -> Self {
        let (sim, dusk) = set_up(&mut Rng::with_seed(seed), count, false);
        (0..count).for_each(|machine| sim.stop(machine));
        {
            let state = &mut *sim.lock();
            state.listeners.values_mut().for_each(|all| *all = listeners.into());
            state.machines.iter_mut().for_each(|it| (it.lateness, it.loss) = (milliseconds(300), 0.0));
            (state.has_odd_frames, state.silence) = (false, 0..0);
        }
        (0..count).for_each(|machine| sim.start(machine));
        Self { job: Job::start(&sim, dusk, false), sim, dusk }
    }

    async fn at(&self, second: u64) {
        sleep_until(self.dusk + Duration::from_secs(second)).await;
    }

    fn stop(&self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.sim.stop(machine));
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
async fn a_dead_listener_holds_up_neither_a_dead_antenna_nor_lost_packets() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.sim.lock().ahead[1] = None;
    drill.at(5).await;
    drill.sim.lock().machines.iter_mut().for_each(|machine| machine.loss = 0.3);
    drill.stop(&[0]);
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
    let drill = Drill::new(1, 4, &[0, 1, 2]);
    drill.sim.lock().listeners.insert(1, vec![3, 0, 1]);
    drill.sim.lock().ahead[1] = None;
    drill.stop(&[0, 1, 2, 3]);
    drill.start(&[0, 1, 2, 3]);
    drill.at(3).await;
    drill.sim.lock().ahead[1] = Some(Duration::from_secs(1));
    drill.at(20).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!([0, 1].map(|station| drill.job.flaws(station, 3..20)), [0, 17 * 50]);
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
