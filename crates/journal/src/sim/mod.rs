//! A seeded simulation of the holders, under a job that checks what it reads.
//!
//! `KAHN_SEEDS=N` runs more seeds, and `KAHN_SEED=N` runs one and prints its holders' notices, and what it broke.

mod drafts;
mod drills;
mod excuses;
mod faults;
mod job;
mod links;
mod world;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use tokio::time::{Instant, sleep};

use self::drafts::Drafted;
use self::job::{Broken, Job};
use self::world::{LARGE_DISK, Machine, Sim, State, address};
use crate::assembler::{Frame, Moment, Rate};
use crate::planted::{Bug, PLANTED};
use crate::{Block, Heard, Station};

const STATIONS: usize = 2;
/// A block is five frames of 8 bytes.
const RATE: Rate = Rate(200);
const FRAME_TIME: Duration = Duration::from_millis(20);
const DUSK: Duration = Duration::from_secs(1_800_000_000);
const FIRST_BLOCK: Block = DUSK.as_secs() * 10;

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A frame's samples. Its last byte tells apart frames that differ though they have one time.
fn frame(position: u64, twin: u8) -> [u8; 8] {
    (position | u64::from(twin) << 56).to_le_bytes()
}

/// Sends every antenna's frames to its listeners, late or not at all, with one long silence.
async fn shine(sim: Sim, dusk: Instant) {
    let mut random = sim.lock().random.fork();
    let mut on_the_way = BTreeMap::<Duration, Vec<(usize, Frame)>>::new();
    for number in 0u32.. {
        tokio::time::sleep_until(dusk + FRAME_TIME * number).await;
        let (now, listeners) = (FRAME_TIME * number, sim.lock().listeners.clone());
        let is_silent = sim.lock().silence.contains(&RATE.block(RATE.bytes(DUSK + now)));
        let mut listeners = Vec::from_iter(listeners.iter().filter(|_| !is_silent));
        // A full queue would otherwise always drop the same antennas' packets.
        if listeners.len() > STATIONS {
            random.shuffle(&mut listeners);
        }
        for (&station, machines) in listeners {
            let Some(ahead) = sim.lock().ahead[usize::from(station) % STATIONS] else { continue };
            let position = RATE.bytes(DUSK + now + ahead);
            for &machine in machines {
                let is_odd = sim.lock().has_odd_frames;
                let samples = frame(position, 1 + u8::from(random.u8(..100) == 0 && is_odd)).to_vec().into();
                let delay = FRAME_TIME * if random.u8(..50) == 0 && is_odd { random.u32(..12) } else { 0 };
                let receiver = &mut sim.lock().machines[machine];
                if random.f64() >= receiver.loss
                    && let Some(queued) = receiver.links[0].pass(8)
                {
                    on_the_way
                        .entry(now + delay + FRAME_TIME * queued.div_duration_f64(FRAME_TIME) as u32)
                        .or_default()
                        .push((machine, Frame { station, position, samples }));
                }
            }
        }
        for (machine, frame) in on_the_way.remove(&now).unwrap_or_default() {
            let samples = self::frame(frame.position, 3).to_vec().into();
            let false_frame =
                Some(Frame { samples, ..frame }).filter(|it| it.station == 0 && sim.lock().has_impostor);
            sim.lock().arrived.iter_mut().for_each(|it| _ = it.insert((frame.station, frame.position)));
            let machine = &mut sim.lock().machines[machine];
            if let Some(life) = machine.life.as_mut().filter(|_| machine.deaf_until < Some(Instant::now())) {
                _ = life.listener.assembler.hear(frame, address(99), now);
                false_frame.into_iter().for_each(|it| _ = life.listener.assembler.hear(it, address(98), now));
            }
        }
        sim.lock().note_the_lifeless();
        let count = sim.lock().machines.len();
        (0..count).for_each(|machine| draft(&sim, machine, Moment { now, date: DUSK + now }));
    }
}

fn draft(sim: &Sim, machine: usize, moment: Moment) {
    let mut news = Vec::new();
    let Some(holder) = sim.lock().machines[machine].life.as_ref().map(|life| life.holder.clone()) else {
        return;
    };
    let (is_date_right, rulings) = (holder.is_date_right(), holder.take_rulings());
    if let Some(life) = &mut sim.lock().machines[machine].life {
        life.listener.heed_with(is_date_right, rulings);
        life.listener.tick(moment, |station, heard| news.push((station, heard)));
    }
    for (station, heard) in news {
        let mut draft = None;
        {
            let state = &mut *sim.lock();
            let closed = state.closed.entry((machine, station)).or_default();
            match &heard {
                Heard::Over(over, _) => *closed = (*closed).max(*over),
                // Whatever comes for a block after its machine has closed it is later than the lateness allows.
                Heard::Draft(block, content) if block >= closed => {
                    draft = Some((*block, content.digest.clone()))
                }
                _ => {}
            }
            state.machines[machine].dropped_draft = false;
        }
        holder.hear(station, heard);
        let state = &mut *sim.lock();
        let Machine { disk_id: disk, dropped_draft, process, .. } = state.machines[machine];
        state.heard.extend(draft.as_ref().map(|(block, _)| (station, *block, machine)));
        if let Some((block, digest)) = draft.filter(|_| !dropped_draft) {
            state.drafted.entry((station, block)).or_default().push(Drafted {
                machine,
                process,
                disk,
                digest,
                at: Instant::now(),
                was_due: None,
                lost_at: BTreeMap::new(),
            });
        }
    }
}

/// Starts the machines and the antennas.
fn set_up(random: &mut Rng, count: usize, has_small_disks: bool) -> (Sim, Instant) {
    let machine = |index| Machine {
        disk_id: index as u64,
        capacity: if has_small_disks { random.u64(60_000..200_000) } else { LARGE_DISK },
        sync_time: milliseconds(5),
        // A fast clock gives frames up early.
        lateness: milliseconds(if random.u8(..5) == 0 { 0 } else { 300 }),
        loss: 0.05,
        ..Machine::default()
    };
    let machines = (0..count).map(machine).collect();
    let listeners = |station| {
        let mut machines = Vec::from_iter(0..count);
        random.shuffle(&mut machines);
        machines.truncate(random.usize(2..=3));
        (station, machines)
    };
    let listeners = (0..STATIONS as Station).map(listeners).collect();
    let (dropped, logs, cuts, drafted, decisions, heard, closed) = Default::default();
    let (dusk, silent_from) = (Instant::now(), FIRST_BLOCK + random.u64(60..800));
    let sim = Sim(Arc::new(Mutex::new(State {
        random: random.fork(),
        machines,
        listeners,
        dropped,
        statements: BTreeMap::new(),
        domains: Arc::default(),
        logs,
        cuts,
        straggling: 0.0,
        has_odd_frames: true,
        date_error: 0,
        has_impostor: false,
        trigger: None,
        allowance: 0,
        marks: [FIRST_BLOCK; STATIONS],
        keep: FIRST_BLOCK,
        claims: Vec::new(),
        checkpoint_lag: 150,
        dusk,
        read: [FIRST_BLOCK; STATIONS],
        drafted,
        decisions,
        heard,
        closed,
        silence: silent_from..silent_from + 160,
        ahead: [Some(Duration::ZERO); STATIONS],
        stalls: Default::default(),
        given_up: Vec::new(),
        supplied_bytes: 0,
        offered: Default::default(),
        arrived: None,
    })));
    (0..count).for_each(|machine| sim.start(machine));
    tokio::spawn(shine(sim.clone(), dusk));
    (sim, dusk)
}

/// Returns a digest of what the job read.
async fn night(seed: u64) -> Result<u32, Broken> {
    let mut random = Rng::with_seed(seed);
    let (count, has_small_disks, is_beyond_bound) = (random.usize(3..=6), seed % 5 == 3, seed % 5 == 4);
    let (sim, dusk) = set_up(&mut random, count, has_small_disks);
    let job = Job::start(&sim, dusk, has_small_disks || random.bool());

    let outcome = async {
        sleep(Duration::from_secs(3)).await;
        if is_beyond_bound {
            return job.meet_disaster().await;
        }
        for round in 0..3 {
            if has_small_disks {
                job.pause(Duration::from_secs(random.u64(10..50))).await;
            }
            match round {
                1 if random.bool() => sim.black_out().await,
                1 => sim.cut_off_rack().await,
                _ => sim.storm(2).await,
            }
            if sim.has_destroyed() && sim.can_do_without_the_destroyed() {
                job.catch_up_without_the_destroyed().await?;
            }
            sim.replace_destroyed().await;
            job.catch_up().await?;
            sim.finish_lost_races().await;
            job.await_copies().await;
            if !has_small_disks {
                job.count_copies().await?;
            }
            job.replay().await?;
            job.compare_listed_gaps().await?;
        }
        if seed % 5 == 2 {
            sim.lose_the_only_hearer().await;
            job.catch_up().await?;
        }
        job.check_sizes()?;
        job.check_gaps()
    };
    let outcome = outcome.await.and_then(|()| job.digest());
    if let Some(broken) = outcome.as_ref().err().filter(|_| setting("KAHN_SEED").is_some()) {
        sim.lock().describe(broken.place());
    }
    // The machines and the simulation refer to each other.
    (0..count).for_each(|machine| sim.stop(machine));
    outcome
}

fn run(seed: u64) -> Result<u32, Broken> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(night(seed))
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

#[test]
fn no_seed_breaks_a_promise() {
    let seeds = setting("KAHN_SEED").map_or(0..setting("KAHN_SEEDS").unwrap_or(100), |seed| seed..seed + 1);
    let broken: Vec<_> = seeds.filter_map(|seed| Some((seed, run(seed).err()?))).take(10).collect();
    assert!(broken.is_empty(), "{broken:?}");
}

/// A holder that takes 1.5 s to sync would let the job fall behind by half of the time that passes.
#[tokio::test(start_paused = true)]
async fn a_slow_or_deaf_listener_does_not_set_the_pace() {
    for (seed, sync_time, loss) in [(1, 1500, 0.0), (2, 1500, 0.2), (3, 5, 0.9), (4, 5, 1.0)] {
        let (sim, dusk) = set_up(&mut Rng::with_seed(seed), 5, false);
        let bad = sim.lock().listeners[&0][seed as usize % 2];
        sim.lock().machines[bad].sync_time = milliseconds(sync_time);
        sim.lock().machines[bad].loss = loss;
        let (job, mut lags) = (Job::start(&sim, dusk, true), Vec::new());
        for _ in 0..200 {
            sleep(Duration::from_secs(1)).await;
            lags.push(job.lag());
        }
        lags.sort();
        assert!(
            lags[100] < Duration::from_secs(1) && lags[199] < Duration::from_secs(8),
            "seed {seed}: {lags:?}"
        );
        assert!(sim.lock().logs[&0].len() < 16);
        job.check_gaps().unwrap();
        (0..5).for_each(|machine| sim.stop(machine));
    }
}

#[tokio::test(start_paused = true)]
async fn a_deaf_listener_or_slow_owner_is_replaced_and_taken_back_once_it_is_well() {
    for (rank, loss, delay) in [(0, 0.7, 0), (1, 1.0, 0), (0, 0.0, 280)] {
        let (sim, dusk) = set_up(&mut Rng::with_seed(1), 5, false);
        let bad = sim.lock().listeners[&0][rank];
        sim.lock().machines.iter_mut().for_each(|machine| machine.loss = 0.0);
        let (job, holds) =
            (Job::start(&sim, dusk, true), |it: &crate::Epoch| it.addresses().contains(&address(bad)));
        sleep(Duration::from_secs(2)).await;
        sim.lock().machines[bad].loss = loss;
        sim.lock().machines[bad].delay = milliseconds(delay);
        sleep(Duration::from_secs(60)).await;
        let history = sim.lock().logs[&0].clone();
        assert!(holds(&history[0]) && !history.iter().all(holds), "{rank} {loss} {delay}");
        assert!(delay > 0 || !holds(history.last().unwrap()), "{rank} {loss}: {history:?}");
        sim.lock().machines[bad].loss = 0.0;
        sim.lock().machines[bad].delay = Duration::ZERO;
        sleep(Duration::from_secs(60)).await;
        assert!(holds(sim.lock().logs[&0].last().unwrap()) && job.lag() < Duration::from_secs(1));
        job.check_gaps().unwrap();
        (0..5).for_each(|machine| sim.stop(machine));
    }
}

/// With a long lateness, a listener that lacks one frame must not be sent the following blocks whole.
#[tokio::test(start_paused = true)]
async fn a_lossy_listener_is_sent_only_what_it_lacks() {
    let (sim, dusk) = set_up(&mut Rng::with_seed(1), 3, false);
    for machine in 0..3 {
        sim.stop(machine);
        let state = &mut *sim.lock();
        state.listeners.values_mut().for_each(|all| *all = vec![0, 1, 2]);
        (state.machines[machine].lateness, state.machines[machine].loss) = (milliseconds(2000), 0.0);
    }
    sim.lock().machines[1].loss = 0.02;
    sim.lock().has_odd_frames = false;
    (0..3).for_each(|machine| sim.start(machine));
    let job = Job::start(&sim, dusk, true);
    sleep(Duration::from_secs(100)).await;
    let (supplied, sky) = (sim.lock().supplied_bytes, STATIONS as u64 * RATE.bytes(Duration::from_secs(100)));
    assert!(supplied < sky / 30 && job.lag() < Duration::from_secs(1), "{supplied} of {sky}");
    (0..3).for_each(|machine| sim.stop(machine));
}

/// In this seed, the antennas fall silent during that wait.
#[test]
fn a_stretch_that_only_an_absent_listener_may_have_heard_waits_for_it() {
    run(1312).unwrap();
}

/// In this seed a listener is destroyed beside small disks. The job goes on, but catches up too slowly.
#[test]
#[should_panic(expected = "Stuck(0, 412)")]
fn a_job_catches_up_in_time_though_holders_keep_filling() {
    run(714_838).unwrap();
}

#[test]
fn a_seed_replays() {
    (0..5).for_each(|seed| assert_eq!(run(seed), run(seed)));
}

/// The search for a seed that catches a bug starts at the one that did last, or at `KAHN_FROM`.
macro_rules! is_caught {
    ($($test:ident: $bug:ident $seed:literal,)*) => {$(
        #[test]
        fn $test() {
            PLANTED.set(Some(Bug::$bug));
            // Other bugs may only confuse the check of gaps, which is not to catch them.
            let makes_gaps = matches!(Bug::$bug, Bug::AskAll | Bug::AllClocks | Bug::AskHolders | Bug::Vigil | Bug::CutOff);
            let is_telling = |broken: &Broken| makes_gaps == matches!(broken, Broken::FalseGap(..));
            let first = setting("KAHN_FROM").unwrap_or($seed);
            let caught = (first..first + 400).find_map(|seed| Some((seed, run(seed).err().filter(is_telling)?)));
            let (seed, broken) = caught.expect("some seed catches it");
            println!("{:?}: seed {seed}, {broken:?}", PLANTED.take());
            run(seed).expect("the seed breaks nothing without the bug");
        }
    )*};
}

is_caught! {
    an_owner_that_asks_only_itself: AskAll 6,
    an_owner_that_trusts_only_its_own_clock: AllClocks 3,
    a_holder_that_compares_no_checksum: Checksum 0,
    holders_that_do_not_sync: SyncAll 11,
    records_that_are_not_synced: SyncRecord 1,
    one_place_for_all_epochs: KeepEpochsApart 227,
    a_release_before_all_have_synced: AllThree 20,
    a_restarted_process_that_stays_in_its_epoch: Named 11,
    a_listing_without_a_fence: Fence 963,
    a_tail_beyond_a_hole: FirstHole 431,
    an_append_that_ignores_a_race: Compare 496,
    believing_a_restarted_holder: Witness 20,
    asking_no_listener_but_the_holders: AskHolders 8,
    taking_the_absent_for_lost: Vigil 17,
    calling_a_lost_listeners_stretch_a_silence: CutOff 7,
    ignoring_the_mark: Mark 1049,
    reading_any_epoch: EpochFromLog 3661,
    a_replaced_holder_that_deletes: KeepOnLeaving 42,
    freeing_what_is_kept: NoOverwrite 18,
    a_disk_without_a_reserve: Reserve 3,
    history_that_is_not_copied: Recopy 0,
}
