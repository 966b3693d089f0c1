//! How far a job's sources are behind.

use kahn_core::ledger::Job;
use kahn_core::shard::Usage;
use serde::Serialize;

/// How far a job's sources are behind.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Lag {
    /// How far the latest paced source is behind its clock.
    pub lag_seconds: Option<f64>,
    /// The bytes in the journal that live sources have yet to read.
    pub unread_bytes: Option<u64>,
}

impl Lag {
    /// Takes the job's counters if it is running, and the bytes that its live sources have been fed. A job
    /// that isn't running will read on from its checkpoint, unless it is over for good.
    pub fn of(job: &Job, usage: Option<&Usage>, durable_bytes: Option<u64>) -> Self {
        let checkpointed =
            || job.checkpoint.iter().flat_map(|last| &last.fed).map(|(_, offset)| offset).sum();
        let read = usage.and_then(Usage::fed_bytes).unwrap_or(0).max(checkpointed());
        Self {
            lag_seconds: usage.and_then(Usage::lag_nanoseconds).map(|lag| lag as f64 / 1e9),
            unread_bytes: durable_bytes.filter(|_| !job.state.is_final()).map(|fed| fed.saturating_sub(read)),
        }
    }
}
