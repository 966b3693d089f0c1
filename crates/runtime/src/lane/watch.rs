//! Looking after lanes from other threads.
//!
//! A lane in a long firing has its mail and timers seen to. If the firing doesn't return, a new thread takes the
//! lane over, so that other runs go on.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use kahn_core::io::Input;
use kahn_protocol::ledger::RunId;
use kahn_protocol::time::{Clock, SECOND, Time};

use super::{Lane, Lanes, Stage, lock};

/// A lane that holds its lock this long is stuck in a process that used to be quick.
const HUNG_AFTER: Time = 4 * SECOND;
/// Other runs wait no longer than this for one run's firing.
const TAKE_OVER_AFTER: Time = 2 * SECOND;
const NO_PROCESS: u32 = u32::MAX;

/// A lane's present call of `Shard::run`.
#[derive(Default)]
pub(super) struct Running {
    /// 0 between calls.
    since: AtomicU64,
    run: AtomicU64,
    process: AtomicU32,
}

impl Running {
    pub fn begin(&self, now: Time, run: RunId) {
        self.run.store(run, Relaxed);
        // The last may have been another job's.
        self.process.store(NO_PROCESS, Relaxed);
        self.since.store(now, Release);
    }

    #[inline]
    pub fn enter(&self, process: u32) {
        self.process.store(process, Relaxed);
    }

    pub fn end(&self) {
        self.since.store(0, Relaxed);
    }

    /// Names the process once, if the call has lasted too long.
    fn take_hung(&self, now: Time) -> Option<(RunId, u32)> {
        let since = self.since.load(Acquire);
        let (run, process) = (self.run.load(Relaxed), self.process.load(Relaxed));
        let is_hung = since > 0 && now > since + HUNG_AFTER && process != NO_PROCESS;
        (is_hung && self.since.compare_exchange(since, 0, Relaxed, Relaxed).is_ok()).then_some((run, process))
    }
}

impl Lanes {
    /// Gives each lane that has no shards a new thread. What the kinds kept for the old one goes with it.
    pub fn renew(self: &Arc<Self>) {
        for (index, lane) in self.lanes.iter().enumerate() {
            let old = lock(&lane.thread).clone();
            if let (Some(old), Ok(shards)) = (old, lane.shards.try_lock())
                && shards.is_empty()
                && self.give_new_thread(index).is_ok()
            {
                old.unpark();
            }
        }
    }

    pub fn is_any_busy(&self) -> bool {
        self.lanes
            .iter()
            .any(|lane| lane.firing_since.load(Relaxed) > 0 || lane.running.since.load(Relaxed) > 0)
    }

    /// Keeps the timers of lanes in long firings going, and names processes that don't return.
    pub fn watch(self: &Arc<Self>) {
        for (index, lane) in self.lanes.iter().enumerate() {
            lane.read_sockets();
            self.stand_in(lane);
            let is_overdue = || {
                (1..self.clock.now().saturating_sub(TAKE_OVER_AFTER))
                    .contains(&lane.firing_since.load(SeqCst))
            };
            if is_overdue()
                && let Ok(shards) = lane.shards.try_lock()
                && is_overdue()
                && shards.values().any(|hosted| !hosted.is_busy)
                && let Err(error) = self.give_new_thread(index)
            {
                tracing::warn!("no thread can take over from a process that doesn't return: {error}");
            }
            if let Some((run, process)) = lane.running.take_hung(self.clock.now()) {
                self.inputs.give(Input::Hung(run, process));
            }
        }
    }

    /// Does what a lane's own thread would, but for firing, while that is in a long firing.
    pub(super) fn stand_in(&self, lane: &Lane) {
        if lane.firing_since.load(SeqCst) > 0
            && let Ok(mut shards) = lane.shards.try_lock()
        {
            self.open_mail(lane, &mut shards);
            for (&run, hosted) in shards.iter_mut() {
                if let Stage::Built(shard) = &mut hosted.stage {
                    shard.attend(&self.clock);
                    self.send(run, hosted, false);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The leader would look for it among the wrong job's processes.
    #[test]
    fn a_process_of_the_run_before_is_not_named() {
        let running = Running::default();
        running.begin(1, 1);
        running.enter(900);
        running.end();
        running.begin(2, 2);
        assert_eq!(running.take_hung(2 * HUNG_AFTER), None);
        running.enter(3);
        assert_eq!([(); 2].map(|()| running.take_hung(2 * HUNG_AFTER)), [Some((2, 3)), None]);
    }
}
