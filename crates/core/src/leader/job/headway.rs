//! Whether a run has got far enough beyond the earlier ones to be ended for a better balance.
//!
//! A checkpoint that leaves a backlog out goes back to older snapshots, perhaps to those that its run began with. A
//! move then replays far more than it was priced at, and a series of them would keep the job from its end.

use kahn_protocol::ledger::Job;
use kahn_protocol::time::Time;

pub(super) struct Headway {
    began: Time,
    /// How far the earlier runs had come.
    record: u128,
    /// For how long this one was seen to be no further.
    replay: Time,
}

/// It rises whenever a source or a sink gets further than ever.
fn progress(job: &Job) -> u128 {
    let saved = job.sinks.values().map(|sink| sink.position.bytes);
    job.reached.values().copied().chain(saved).map(u128::from).sum()
}

impl Headway {
    pub fn new(now: Time, job: &Job) -> Self {
        Self { began: now, record: progress(job), replay: 0 }
    }

    /// Call it as each checkpoint is committed. A run must do new work for as long as it has replayed.
    pub fn allows_move(&mut self, now: Time, job: &Job) -> bool {
        let (age, is_further) = (now - self.began, progress(job) > self.record);
        if !is_further {
            self.replay = age;
        }
        is_further && age >= 2 * self.replay
    }
}
