//! A thread that runs shards.
//!
//! The lane's thread holds its shards' lock while it runs short firings, and lets go for a long one. Then
//! whoever brings mail attends to the shards, so that probes and credit never queue behind a firing.

mod gather;
mod mail;
mod receiver;
mod watch;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::Thread;

use kahn_process::Registry;
use kahn_protocol::ledger::RunId;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{Clock, SECOND, Time};
use kahn_shard::{Shard, ShardSeed, Turn};

pub(crate) use self::mail::Mail;
use crate::clock::RealClock;
use crate::inputs::Inputs;
use crate::memory;
use crate::peers::{Connection, Peers};

/// Lanes yield to the threads that carry heartbeats, probes and credit.
const NICENESS: i32 = 5;

enum Stage {
    /// The shard is yet to be built, or being built, and its mail waits.
    Building(Option<Box<ShardSeed>>, Vec<Mail>),
    Built(Box<Shard>),
}

struct Hosted {
    stage: Stage,
    /// A thread is building it, or is in one of its long firings.
    is_busy: bool,
    /// This worker's index in `workers`.
    index: u32,
    workers: Arc<[Contact]>,
    connections: BTreeMap<u32, Connection>,
    gathered: gather::Gathered,
}

type Shards = BTreeMap<RunId, Hosted>;

fn built(shards: &mut Shards) -> impl Iterator<Item = &mut Shard> {
    shards.values_mut().filter_map(|hosted| match &mut hosted.stage {
        Stage::Built(shard) => Some(&mut **shard),
        Stage::Building(..) => None,
    })
}

#[derive(Default)]
struct Lane {
    inbox: Mutex<Vec<Mail>>,
    readable: Mutex<Vec<receiver::Readable>>,
    shards: Mutex<Shards>,
    /// The thread that drives it.
    thread: Mutex<Option<Thread>>,
    /// When that thread let go of the shards for a long firing, or 0.
    firing_since: AtomicU64,
    running: watch::Running,
}

/// All of a worker's lanes.
pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    registry: Arc<Registry>,
    pub peers: Arc<Peers>,
    inputs: Inputs,
    clock: RealClock,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in the runtime ends the worker")
}

/// Gives this thread a lane's priority.
pub(crate) fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::warn!("a lane's priority cannot be lowered: {error}");
    }
}

impl Lane {
    fn wake(&self) {
        lock(&self.thread).iter().for_each(Thread::unpark);
    }

    fn is_driven_here(&self) -> bool {
        lock(&self.thread).as_ref().is_some_and(|thread| thread.id() == std::thread::current().id())
    }
}

impl Lanes {
    pub fn start(
        threads: u32,
        registry: Arc<Registry>,
        peers: impl FnOnce(Weak<Lanes>) -> Arc<Peers>,
        inputs: Inputs,
        clock: RealClock,
    ) -> std::io::Result<Arc<Self>> {
        let lanes = Arc::new_cyclic(|lanes| Self {
            lanes: (0..threads).map(|_| Lane::default()).collect(),
            registry,
            peers: peers(lanes.clone()),
            inputs,
            clock,
        });
        (0..threads as usize).try_for_each(|index| lanes.give_new_thread(index))?;
        Ok(lanes)
    }

    fn give_new_thread(self: &Arc<Self>, index: usize) -> std::io::Result<()> {
        let (lanes, mut thread) = (self.clone(), lock(&self.lanes[index].thread));
        let spawned = std::thread::Builder::new().name(format!("lane-{index}")).stack_size(8 << 20).spawn(
            move || {
                // A lane that died would leave its jobs frozen, while a dead worker is replaced.
                if catch_unwind(AssertUnwindSafe(|| lanes.drive(&lanes.lanes[index]))).is_err() {
                    std::process::abort();
                }
            },
        )?;
        *thread = Some(spawned.thread().clone());
        self.lanes[index].firing_since.store(0, SeqCst);
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.lanes.len() as u32
    }

    /// Returns if another thread has taken the lane over.
    fn drive(&self, lane: &Lane) {
        lower_priority();
        let (mut last_run, mut idle_runs, mut tidy_at) = (0, 0, 0);
        let mut shards = lock(&lane.shards);
        loop {
            lane.read_sockets();
            if self.open_mail(lane, &mut shards) {
                idle_runs = 0;
            }
            if memory::is_cramped() {
                self.lanes.iter().for_each(Lane::wake);
                memory::relieve(self.lanes.len(), || built(&mut shards).for_each(Shard::relocate_tokens));
            }
            if self.clock.now() >= tidy_at {
                memory::tidy();
                tidy_at = self.clock.now() + SECOND;
            }
            // Runs take turns, until each has found nothing to do.
            let next = shards.range(last_run + 1..).chain(&*shards).next().map(|(&run, _)| run);
            let Some(run) = next.filter(|_| idle_runs < shards.len()) else {
                let wake_at = built(&mut shards).map(|shard| shard.next_alarm()).fold(tidy_at, Time::min);
                drop(shards);
                std::thread::park_timeout(self.clock.until(wake_at));
                (shards, idle_runs) = (lock(&lane.shards), 0);
                if !lane.is_driven_here() {
                    return;
                }
                continue;
            };
            let Some((relocked, was_busy)) = self.take_turn(lane, shards, run) else { return lane.wake() };
            shards = relocked;
            (last_run, idle_runs) = (run, if was_busy { 0 } else { idle_runs + 1 });
        }
    }

    /// Returns the lock and whether the run had work, or `None` if the lane was taken over meanwhile.
    fn take_turn<'a>(
        &self,
        lane: &'a Lane,
        mut shards: MutexGuard<'a, Shards>,
        run: RunId,
    ) -> Option<(MutexGuard<'a, Shards>, bool)> {
        let hosted = shards.get_mut(&run).expect("the run was just found");
        let shard = match &mut hosted.stage {
            Stage::Built(shard) if hosted.is_busy => {
                shard.attend(&self.clock);
                self.send(run, hosted, true);
                return Some((shards, false));
            }
            Stage::Built(shard) => shard,
            Stage::Building(seed, _) => {
                let Some(seed) = seed.take() else { return Some((shards, false)) };
                let build = || Box::new(Shard::new(*seed, &self.registry, |_| {}));
                return self.unlocked(lane, shards, run, build, |stage, shard| {
                    if let Stage::Building(_, mail) = std::mem::replace(stage, Stage::Built(shard)) {
                        lock(&lane.inbox).splice(..0, mail);
                    }
                });
            }
        };
        lane.running.begin(self.clock.now(), run);
        let turn = shard.run(&self.clock, |process| lane.running.enter(process));
        lane.running.end();
        self.send(run, hosted, matches!(turn, Turn::Idle));
        let Turn::Fire(mut firing) = turn else { return Some((shards, matches!(turn, Turn::Busy))) };
        let fire = || {
            firing.fire();
            firing
        };
        self.unlocked(lane, shards, run, fire, |stage, firing| {
            if let Stage::Built(shard) = stage {
                shard.complete(self.clock.now(), firing);
            }
        })
    }

    /// Does a run's `work` without the lock, and gives the result to `finish` if the run is still there.
    fn unlocked<'a, T>(
        &self,
        lane: &'a Lane,
        mut shards: MutexGuard<'a, Shards>,
        run: RunId,
        work: impl FnOnce() -> T,
        finish: impl FnOnce(&mut Stage, T),
    ) -> Option<(MutexGuard<'a, Shards>, bool)> {
        shards.entry(run).and_modify(|hosted| hosted.is_busy = true);
        drop(shards);
        lane.firing_since.store(self.clock.now(), SeqCst);
        lane.read_sockets();
        if !lock(&lane.inbox).is_empty() {
            self.stand_in(lane);
        }
        let result = work();
        let mut shards = lock(&lane.shards);
        if let Some(hosted) = shards.get_mut(&run) {
            hosted.is_busy = false;
            finish(&mut hosted.stage, result);
        }
        lane.is_driven_here().then(|| {
            lane.firing_since.store(0, SeqCst);
            (shards, true)
        })
    }
}
