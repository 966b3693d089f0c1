//! How far a job's sources are behind.

use std::collections::BTreeMap;

use kahn_ingest::Progress;
use kahn_network::ProcessId;
use kahn_protocol::ledger::Job;
use kahn_protocol::usage::Usage;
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
    /// Takes the job's counters if it is running, and its journal if it has one.
    pub fn of(job: &Job, usage: Option<&Usage>, journal: Option<&BTreeMap<String, Progress>>) -> Self {
        Self {
            lag_seconds: usage.and_then(Usage::lag_nanoseconds).map(|lag| lag as f64 / 1e9),
            unread_bytes: journal
                .filter(|_| !job.state.is_final())
                .map(|journal| unread(job, usage, journal)),
        }
    }
}

/// Where each live source stands in the job's checkpoint. One that has ended is at `u64::MAX`.
pub(crate) fn checkpointed(job: &Job) -> BTreeMap<ProcessId, u64> {
    job.checkpoint.iter().flat_map(|last| &last.fed).copied().collect()
}

/// A job that isn't running will read on from its checkpoint.
fn unread(job: &Job, usage: Option<&Usage>, journal: &BTreeMap<String, Progress>) -> u64 {
    let offsets = checkpointed(job);
    let (mut durable, mut since_checkpoint) = (0, 0);
    for (id, name) in &job.submission.live_sources {
        let bytes = journal.get(name).map_or(0, |progress| progress.durable);
        durable += bytes;
        since_checkpoint += bytes.saturating_sub(offsets.get(id).copied().unwrap_or(0));
    }
    since_checkpoint.min(durable.saturating_sub(usage.and_then(Usage::fed_bytes).unwrap_or(0)))
}
