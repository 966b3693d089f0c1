//! Disks that fill with what jobs keep.

use super::*;
use crate::Claim;
use crate::sim::world::{LARGE_DISK, machine_at};
use crate::sim::{RATE, frame, setting};

/// What a second of both antennas takes of a disk.
const SECOND: u64 = 3360;

impl Drill {
    /// The job's checkpoint is `lag` seconds behind what it has read. With none, it keeps all of the night.
    fn with_disks<const MACHINES: usize>(capacities: [u64; MACHINES], lag: Option<u64>) -> Self {
        Self::seeded_with_disks(1, capacities, lag)
    }

    fn seeded_with_disks<const MACHINES: usize>(
        seed: u64,
        capacities: [u64; MACHINES],
        lag: Option<u64>,
    ) -> Self {
        let drill = Self::start_job(seed, MACHINES, &[0, 1, 2], lag.is_some());
        let all = Vec::from_iter(0..MACHINES);
        drill.stop(&all);
        {
            let state = &mut *drill.sim.lock();
            state.machines.iter_mut().zip(capacities).for_each(|(it, capacity)| it.capacity = capacity);
            state.checkpoint_lag = 10 * lag.unwrap_or(0);
        }
        drill.start(&all);
        drill
    }

    fn assert_within_sizes(&self) {
        let least = self.sim.lock().machines.iter().flat_map(|it| it.rooms.values()).min().copied();
        assert!(least >= Some(0), "it has passed its size");
    }

    fn claim(&self, from: u64, to: u64, is_expendable: bool) {
        let blocks = FIRST_BLOCK + 10 * from..FIRST_BLOCK + 10 * to;
        self.sim.lock().claims.push(Claim { blocks, is_expendable });
    }

    async fn holds(&self, second: u64) -> bool {
        let read = Reader::new(0, None).read(&Node::apart(&self.sim), FIRST_BLOCK + 10 * second).await;
        read.is_ok_and(|samples| samples.is_some_and(|samples| !samples.is_empty()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_disk_keeps_to_its_size() {
    let drill = Drill::with_disks([LARGE_DISK, LARGE_DISK, 60_000], None);
    drill.at(100).await;
    drill.assert_within_sizes();
    assert!(drill.sim.lock().stalls.iter().any(|why| why.contains("10.0.0.2:1 is full")));

    // The others have kept all meanwhile.
    drill.stop(&[2]);
    drill.sim.lock().machines[2].capacity = LARGE_DISK;
    drill.start(&[2]);
    drill.at(130).await;
    drill.assert_whole(0..130).await;
}

#[tokio::test(start_paused = true)]
async fn records_of_gaps_do_not_take_a_disk_past_its_size() {
    let drill = Drill::with_disks([20 * SECOND; 3], None);
    drill.at(600).await;
    drill.assert_within_sizes();
    assert!(drill.job.lag() < Duration::from_secs(15));
    assert_eq!(drill.job.flaws(0, 0..14), 0);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has passed its size")]
async fn records_of_gaps_do_not_take_the_smallest_of_unequal_disks_past_its_size() {
    let drill = Drill::with_disks([20, 25, 30].map(|it| it * SECOND), None);
    drill.at(100).await;
    drill.job.check_sizes().unwrap();
    drill.assert_within_sizes();
}

#[tokio::test(start_paused = true)]
async fn a_spare_replaces_a_holder_whose_disk_is_too_small() {
    let drill = Drill::with_disks([LARGE_DISK, LARGE_DISK, 60_000, LARGE_DISK], None);
    drill.at(100).await;
    drill.job.check_gaps().unwrap();
    let lag = drill.job.lag();
    assert!(lag < Duration::from_secs(15), "the full disk holds the job up: it is {lag:?} behind");
}

#[tokio::test(start_paused = true)]
async fn a_stand_in_that_frees_nothing_is_replaced() {
    let drill = Drill::with_disks([60 * SECOND; 5], Some(5));
    drill.at(5).await;
    drill.stop(&[2]);
    drill.at(15).await;
    let stand_in = machine_at(drill.sim.lock().logs[&0].last().unwrap().addresses()[2]);
    drill.sim.lock().machines[stand_in].has_old_plan = true;
    drill.cut_from_the_log(stand_in, 999);
    drill.at(400).await;
    drill.assert_whole(0..400).await;
    let history = drill.sim.lock().logs[&0].clone();
    assert!(
        history.len() < 8 && !history.last().unwrap().addresses().contains(&address(stand_in)),
        "{stand_in} {history:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_all_full_do_not_take_turns() {
    let drill = Drill::with_disks([20 * SECOND; 5], None);
    drill.at(300).await;
    drill.assert_within_sizes();
    // A silence on full disks takes an epoch every 10 s.
    assert!(drill.sim.lock().logs[&0].len() < 45);
}

#[tokio::test(start_paused = true)]
async fn full_listeners_do_not_take_turns_beside_spares_with_room() {
    let small = 20 * SECOND;
    let drill = Drill::with_disks([small, small, small, LARGE_DISK, LARGE_DISK, LARGE_DISK], None);
    drill.at(300).await;
    let epochs = drill.sim.lock().logs[&0].len();
    assert!(epochs < 45, "{epochs}");
}

/// The disks hold so many seconds, and the job keeps 140.
async fn assert_gaps_and_not_the_night_are_lost(seconds: [u64; 3]) {
    for seed in 0..setting("KAHN_SEEDS").unwrap_or(4) {
        let drill = Drill::seeded_with_disks(seed, seconds.map(|it| it * SECOND), Some(140));
        drill.at(1500).await;
        drill.job.check_sizes().unwrap();
        drill.job.check_gaps().unwrap();
        let whole = (600..1200).filter(|&second| drill.job.flaws(0, second..second + 1) == 0).count();
        assert!(whole > 60, "{whole} s of 600 at seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_too_small_for_a_jobs_checkpoints_cost_gaps_and_not_the_night() {
    assert_gaps_and_not_the_night_are_lost([90, 100, 110]).await;
}

#[tokio::test(start_paused = true)]
async fn one_disk_that_is_too_small_costs_gaps_and_not_the_night() {
    assert_gaps_and_not_the_night_are_lost([90, 250, 250]).await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_just_too_small_cost_gaps_and_not_the_night() {
    assert_gaps_and_not_the_night_are_lost([175, 180, 190]).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_nothing_beyond_its_end() {
    let drill = Drill::with_disks([60 * SECOND; 3], Some(5));
    drill.claim(3, 4, false);
    drill.at(200).await;
    drill.stop(&[0, 1]);
    drill.wipe(&[0, 1]);
    drill.start(&[0, 1]);
    drill.at(220).await;
    drill.stop(&[2]);
    drill.wipe(&[2]);
    drill.start(&[2]);
    drill.at(240).await;
    drill.assert_whole(0..240).await;
    assert!(drill.holds(3).await && !drill.holds(100).await);
}

#[tokio::test(start_paused = true)]
async fn expendable_samples_go_after_spent_ones_and_before_any_other() {
    let drill = Drill::with_disks([60 * SECOND; 3], Some(5));
    drill.claim(3, 4, true);
    drill.at(100).await;
    assert!(drill.holds(3).await);
    drill.claim(100, 9999, true);
    drill.at(300).await;
    drill.assert_whole(0..300).await;
    assert!(!drill.holds(100).await);
}

#[tokio::test(start_paused = true)]
async fn what_the_present_holders_have_overwritten_can_be_given_up() {
    let drill = Drill::with_disks([60 * SECOND; 3], Some(5));
    drill.at(100).await;
    let (node, blocks) = (Node::apart(&drill.sim), FIRST_BLOCK + 100..FIRST_BLOCK + 200);
    let lost = crate::find_lost(&node, 0, blocks.clone()).await.unwrap();
    assert_eq!(lost, std::slice::from_ref(&blocks));
    assert_eq!(crate::find_lost(&node, 0, FIRST_BLOCK + 900..Block::MAX).await.unwrap(), []);
    crate::give_up_lost(&node, 0, &lost).await.unwrap();
    assert!(Reader::new(0, None).read(&node, blocks.start).await.unwrap().unwrap().is_empty());
    drill.at(110).await;
    drill.stop(&[0]);
    drill.start(&[0]);
    drill.at(120).await;
    drill.assert_whole(0..120).await;
}

/// Slow disks keep the owners at under half of the sky's pace.
#[tokio::test(start_paused = true)]
async fn a_backlog_that_no_job_keeps_costs_a_later_job_nothing() {
    let drill = Drill::with_disks([60 * SECOND; 3], None);
    drill.have_no_job();
    drill.sim.lock().machines.iter_mut().for_each(|it| it.sync_time = milliseconds(1200));
    drill.at(300).await;
    drill.claim(302, 307, false);
    let (reader, node) = (Reader::new(0, None), Node::apart(&drill.sim));
    for block in FIRST_BLOCK + 3020..FIRST_BLOCK + 3070 {
        let samples = loop {
            assert!(drill.dusk.elapsed().as_secs() < 345, "the job waits for the backlog");
            if let Ok(Some(samples)) = reader.read(&node, block).await {
                break samples;
            }
        };
        let sent = RATE.positions(block).step_by(8).flat_map(|position| frame(position, 1));
        assert_eq!(samples, Vec::from_iter(sent));
    }
}

#[tokio::test(start_paused = true)]
async fn samples_that_no_job_keeps_are_handed_on_as_far_as_no_newer_ones_go_for_them() {
    for (capacity, first_held) in [(LARGE_DISK, 1), (60 * SECOND, 88)] {
        let drill = Drill::with_disks([LARGE_DISK, LARGE_DISK, LARGE_DISK, capacity], Some(1));
        drill.at(100).await;
        drill.kill(&[2], false);
        drill.at(105).await;
        let (history, blocks) = (drill.sim.lock().logs[&0].clone(), FIRST_BLOCK + 10..FIRST_BLOCK + 990);
        let (node, blocks) = (Node::apart(&drill.sim), Vec::from_iter(blocks));
        assert_eq!(crate::hand_over(&node, (address(0), 0), &history, &blocks, &[address(3)]).await, 0);
        let holder = drill.sim.lock().machines[3].life.as_ref().unwrap().holder.clone();
        let has = |second: u64| holder.has_sealed(0, FIRST_BLOCK + 10 * second, history[0].id);
        assert!(
            (first_held..99).all(has) && has(1) == (first_held == 1),
            "{:?}",
            (1..99).find(|&it| has(it))
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the disks were full")]
async fn a_night_that_stays_behind_loses_no_sample() {
    let drill = Drill::with_disks([60 * SECOND; 3], Some(100));
    drill.at(120).await;
    drill.job.catch_up().await.unwrap();
    assert_eq!(drill.job.flaws(0, 0..120), 0, "the disks were full");
}
