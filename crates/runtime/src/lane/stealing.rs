//! Work stealing: several lanes for each thread, and a thread with nothing to do takes another's.
//!
//! `KAHN_LANES_PER_THREAD` above 1 turns it on. A lane is the unit, since its shards use no locks or atomics.
//! A lane whose process doesn't return keeps its thread, and no other takes its other runs over.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use kahn_core::time::{Clock, MILLISECOND, NEVER, SECOND, Time};

use super::{Lane, Lanes, NICENESS, Stage, lock};
use crate::memory;

/// A thread goes on to its next lane after this long.
const TURN: Time = 2 * MILLISECOND;

pub(crate) fn lanes_per_thread() -> u32 {
    std::env::var("KAHN_LANES_PER_THREAD").ok().and_then(|text| text.parse().ok()).unwrap_or(1).max(1)
}

/// A lane, as the threads see it.
#[derive(Default)]
pub(super) struct Claim {
    owner: AtomicUsize,
    is_held: AtomicBool,
    has_work: AtomicBool,
    alarm: AtomicU64,
}

#[derive(Default)]
pub(super) struct Thief {
    thread: OnceLock<Thread>,
    is_asleep: AtomicBool,
}

impl Lanes {
    pub(super) fn start_thieves(self: &Arc<Self>) -> std::io::Result<()> {
        let each = self.lanes.len() / self.thieves.len();
        self.lanes.iter().enumerate().for_each(|(index, lane)| lane.claim.owner.store(index / each, SeqCst));
        for (index, thief) in self.thieves.iter().enumerate() {
            let (lanes, builder) = (self.clone(), std::thread::Builder::new().name(format!("lane-{index}")));
            let spawned = builder.stack_size(8 << 20).spawn(move || lanes.steal(index))?;
            thief.thread.get_or_init(|| spawned.thread().clone());
        }
        Ok(())
    }

    /// Wakes the lane's owner, or if that is busy with another lane, any thread that sleeps.
    pub(super) fn offer(&self, lane: &Lane) {
        lane.claim.has_work.store(true, SeqCst);
        if !lane.claim.is_held.load(SeqCst) {
            let mut thieves = [&self.thieves[lane.claim.owner.load(SeqCst)]].into_iter().chain(&self.thieves);
            let woken =
                thieves.find(|thief| thief.is_asleep.load(SeqCst) && thief.is_asleep.swap(false, SeqCst));
            woken.and_then(|thief| thief.thread.get()).into_iter().for_each(Thread::unpark);
        }
    }

    fn steal(&self, me: usize) {
        _ = rustix::process::nice(NICENESS);
        let (thief, count, mut last) = (&self.thieves[me], self.lanes.len(), 0);
        let is_mine = |index: &usize| self.lanes[*index].claim.owner.load(SeqCst) == me;
        let is_due = |index: &usize, now: Time| {
            let claim = &self.lanes[*index].claim;
            !claim.is_held.load(SeqCst) && (claim.has_work.load(SeqCst) || claim.alarm.load(SeqCst) <= now)
        };
        loop {
            memory::tidy();
            let now = self.clock.now();
            let due = (1..=count).map(|step| (last + step) % count).filter(|index| is_due(index, now));
            let mut due = due.clone().filter(is_mine).chain(due);
            if let Some(index) = due.find(|&index| !self.lanes[index].claim.is_held.swap(true, SeqCst)) {
                last = index;
                let lane = &self.lanes[index];
                lane.claim.owner.store(me, SeqCst);
                if let Some(other) = (0..count).filter(is_mine).find(|other| is_due(other, now)) {
                    self.offer(&self.lanes[other]);
                }
                self.work_on(lane, now + TURN);
                lane.claim.is_held.store(false, SeqCst);
                continue;
            }
            thief.is_asleep.store(true, SeqCst);
            if !(0..count).any(|index| is_due(&index, now)) {
                let alarms =
                    (0..count).filter(is_mine).map(|index| self.lanes[index].claim.alarm.load(SeqCst));
                std::thread::park_timeout(self.clock.until(alarms.fold(now + SECOND, Time::min)));
            }
            thief.is_asleep.store(false, SeqCst);
        }
    }

    fn work_on(&self, lane: &Lane, until: Time) {
        *lock(&lane.thread) = Some(std::thread::current());
        let mut shards = lock(&lane.shards);
        loop {
            lane.claim.has_work.store(false, SeqCst);
            self.open_mail(lane, &mut shards);
            let mut is_busy = false;
            for run in shards.keys().copied().collect::<Vec<_>>() {
                if shards.contains_key(&run) {
                    let (relocked, was_busy) = self.take_turn(lane, shards, run).expect("the lane is held");
                    (shards, is_busy) = (relocked, is_busy || was_busy);
                }
            }
            if !is_busy || self.clock.now() >= until {
                let alarms = shards.values().map(|hosted| {
                    if let Stage::Built(shard) = &hosted.stage { shard.next_alarm() } else { NEVER }
                });
                lane.claim.alarm.store(alarms.fold(NEVER, Time::min), SeqCst);
                lane.claim.has_work.fetch_or(is_busy, SeqCst);
                return;
            }
        }
    }
}
