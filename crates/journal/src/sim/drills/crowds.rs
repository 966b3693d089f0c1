//! Many antennas on machines whose links are narrow, slow or lossy.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::Station;
use crate::sim::links::Offered;
use crate::sim::{RATE, setting};

/// What an antenna sends in a second.
const ANTENNA: f64 = 2.0 * RATE.0 as f64;

/// Each machine owns the same number of antennas, and a job reads all of them.
struct Crowd {
    sim: Sim,
    count: usize,
    stations: usize,
    /// The positions of the frames that were read as zeros.
    gaps: Arc<Mutex<BTreeSet<(Station, u64)>>>,
    read: Arc<Mutex<Vec<Block>>>,
}

/// What happened in a stretch of time.
#[derive(Clone, Debug)]
struct Spell {
    /// The slowest antenna's, in blocks, for each second.
    lags: Vec<u64>,
    changes: usize,
    calls: u64,
    /// As shares of what the antennas sent.
    sent: f64,
    written: f64,
}

impl Spell {
    /// The worst from a second on.
    fn lag(&self, from: usize) -> u64 {
        *self.lags[from..].iter().max().unwrap()
    }
}

impl Crowd {
    async fn new(seed: u64, count: usize, owned: usize) -> Self {
        let (sim, _) = set_up(&mut Rng::with_seed(seed), count, false);
        (0..count).for_each(|machine| sim.stop(machine));
        let stations = count * owned;
        {
            let state = &mut *sim.lock();
            let listeners = |it: usize| [0, 1, 3].map(|step| (it + step * (1 + it / count)) % count).into();
            state.listeners = (0..stations).map(|it| (it as Station, listeners(it))).collect();
            state.machines.iter_mut().for_each(|it| (it.lateness, it.loss) = (milliseconds(2000), 0.0));
            (state.has_odd_frames, state.silence, state.arrived) = (false, 0..0, Some(BTreeSet::new()));
        }
        for machine in 0..count {
            sim.start(machine);
            let state = &mut *sim.lock();
            state.machines[machine]
                .life
                .as_mut()
                .unwrap()
                .listener
                .assembler
                .set_overtaking(milliseconds(300));
        }
        let read = Arc::new(Mutex::new(vec![FIRST_BLOCK; stations]));
        let crowd = Self { sim, count, stations, gaps: Arc::default(), read };
        (0..stations).for_each(|station| crowd.keep_reading(station));
        crowd.watch(5).await;
        crowd
    }

    fn keep_reading(&self, station: usize) {
        let (node, read, gaps) = (Node::apart(&self.sim), self.read.clone(), self.gaps.clone());
        let reader = Reader::new(station as Station, None);
        tokio::spawn(async move {
            let read_block = async |block| loop {
                if let Ok(Some(samples)) = reader.read(&node, block).await {
                    break samples;
                }
            };
            loop {
                let next = read.lock().unwrap()[station];
                let blocks = next..reader.released(next).max(next + 1);
                for (block, samples) in blocks.clone().zip(join_all(blocks.map(&read_block)).await) {
                    for (at, position) in (0..).step_by(8).zip(RATE.positions(block).step_by(8)) {
                        let frame = samples.get(at..at + 8).filter(|it| *it != [0; 8]);
                        assert!(frame.is_none_or(|it| it == crate::sim::frame(position, 1)));
                        gaps.lock()
                            .unwrap()
                            .extend(frame.is_none().then_some((station as Station, position)));
                    }
                    read.lock().unwrap()[station] = block + 1;
                }
            }
        });
    }

    /// Lets time pass, in which the job takes checkpoints.
    async fn watch(&self, seconds: u64) -> Spell {
        self.watch_while(seconds, |_| {}).await
    }

    async fn watch_while(&self, seconds: u64, mut each_second: impl FnMut(&Self)) -> Spell {
        let epochs = || self.sim.lock().logs.values().map(Vec::len).sum::<usize>();
        let (before, mut lags) = (epochs(), Vec::new());
        self.sim.lock().offered = Offered::default();
        for _ in 0..seconds {
            each_second(self);
            sleep(Duration::from_secs(1)).await;
            let read = *self.read.lock().unwrap().iter().min().unwrap();
            let (plan, holders) = {
                let state = &mut *self.sim.lock();
                lags.push(state.date() - read);
                state.keep = state.keep.max(read - state.checkpoint_lag);
                (
                    state.plan(),
                    Vec::from_iter(state.machines.iter().flat_map(|it| &it.life).map(|it| it.holder.clone())),
                )
            };
            holders.iter().for_each(|holder| holder.follow(plan.clone()));
        }
        let Offered { calls, sent_bytes, written_bytes } = self.sim.lock().offered;
        let share = |bytes| bytes as f64 / (ANTENNA * (self.stations as u64 * seconds) as f64);
        let spell = Spell {
            lags,
            changes: epochs() - before,
            calls,
            sent: share(sent_bytes),
            written: share(written_bytes),
        };
        if setting("KAHN_SEED").is_some() || setting("KAHN_SEEDS").is_some() {
            println!("{spell:.2?}");
        }
        spell
    }

    fn heard_by(&self, machine: usize) -> usize {
        self.sim.lock().listeners.values().filter(|all| all.contains(&machine)).count()
    }

    /// Gives a machine's link room for a multiple of what its antennas send, each way.
    fn narrow(&self, machine: usize, room: Option<f64>) {
        let capacity = room.map(|it| it * ANTENNA * self.heard_by(machine) as f64);
        self.sim.lock().machines[machine].links.iter_mut().for_each(|it| it.capacity = capacity);
    }

    fn lose_everywhere(&self, loss: f64) {
        self.sim.lock().machines.iter_mut().for_each(|it| it.loss = loss);
    }

    /// How many frames have become gaps, though they reached a listener.
    fn lost(&self) -> usize {
        self.gaps.lock().unwrap().intersection(self.sim.lock().arrived.as_ref().unwrap()).count()
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        (0..self.count).for_each(|machine| self.sim.stop(machine));
    }
}

/// Three of twelve machines are in trouble, and each antenna has one of them as a listener at most.
#[tokio::test(start_paused = true)]
async fn listeners_in_trouble_are_replaced_once_and_taken_back_once() {
    // Its loss, the room of its link, its delay, and the blocks of lag that it may cost by being asked about gaps.
    for (loss, room, delay, lag) in [(0.7, Some(0.6), 0, 25), (0.5, None, 300, 35), (0.1, Some(0.6), 0, 55)] {
        let crowd = Crowd::new(1, 12, 1).await;
        let set = |loss, room, delay| {
            for machine in [0, 4, 8] {
                crowd.narrow(machine, room);
                let machine = &mut crowd.sim.lock().machines[machine];
                (machine.loss, machine.delay) = (loss, milliseconds(delay));
            }
        };
        crowd.lose_everywhere(0.1);
        set(loss, room, delay);
        let trouble = crowd.watch(50).await;
        // Each of nine antennas needs one stand-in, which is sent every block and those that are kept.
        assert!(trouble.changes <= 12 && trouble.lag(20) <= lag && trouble.sent < 1.1, "{trouble:?}");
        set(0.1, None, 0);
        let after = crowd.watch(30).await;
        assert!(after.changes == 9 && after.lag(10) < 10 && after.sent < 0.7, "{after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn offered_load_never_rises_with_delay() {
    let mut healthy = None::<Spell>;
    for delay in [0, 50, 100, 200, 400] {
        let crowd = Crowd::new(1, 6, 1).await;
        let set = |delay| crowd.sim.lock().machines.iter_mut().for_each(|it| it.delay = milliseconds(delay));
        crowd.lose_everywhere(0.1);
        set(delay);
        let spell = crowd.watch(40).await;
        set(0);
        let after = crowd.watch(15).await;
        assert!(spell.changes + after.changes == 0 && after.lag(8) < 10, "{delay}: {spell:?} {after:?}");
        let Spell { calls, sent, written, .. } = *healthy.get_or_insert(spell.clone());
        assert!(
            spell.calls <= calls && spell.sent < sent + 0.03 && spell.written < written + 0.03,
            "{spell:?}"
        );
        assert_eq!(crowd.lost(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn loss_that_all_share_changes_no_holder_and_a_mended_block_is_written_once() {
    for loss in [0.1, 0.4] {
        let crowd = Crowd::new(1, 6, 1).await;
        crowd.lose_everywhere(loss);
        let spell = crowd.watch(30).await;
        // A draft has zeros in its gaps.
        assert!(spell.changes == 0 && spell.lag(0) < 15 && spell.written < 3.05 * (1.0 + loss), "{spell:?}");
    }
}

/// The stand-in's link has room for the antennas that it stands in for, and for half as much again.
#[tokio::test(start_paused = true)]
async fn copies_of_the_past_take_only_what_live_samples_leave() {
    let drill = Drill::new(1, 4, &[0, 1, 2]);
    drill.sim.lock().machines[3].links[0].capacity = Some(1.5 * STATIONS as f64 * ANTENNA);
    drill.at(30).await;
    drill.kill(&[2], false);
    drill.at(40).await;
    let lag = drill.worst_lag(40).await;
    assert!(lag < milliseconds(1500), "{lag:?}");
    drill.at(200).await;
    drill.job.count_copies().await.unwrap();
}

/// Its memory holds 4 s, and each of its writes takes 10. Only it hears some of the frames.
#[tokio::test(start_paused = true)]
async fn a_listener_whose_disk_hangs_passes_its_frames_on_from_memory() {
    let drill = Drill::new(1, 5, &[0, 1, 2]);
    drill.stop(&[2]);
    drill.sim.lock().machines[2].memory = Some(4 * STATIONS as u64 * ANTENNA as u64);
    drill.start(&[2]);
    drill.at(10).await;
    drill.sim.lock().machines[2].sync_time = Duration::from_secs(10);
    drill.at(14).await;
    (0..2).for_each(|it| drill.sim.lock().machines[it].loss = 0.2);
    drill.at(60).await;
    drill.assert_whole(0..60).await;
}
