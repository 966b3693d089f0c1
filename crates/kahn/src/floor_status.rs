//! What `status` says of a job's floors.

use kahn_runtime::FloorUsage;
use serde::Serialize;

/// What the loss of a worker would cost.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Floors {
    replay_seconds: f64,
    missing: u32,
    incomplete: u32,
    bytes: u64,
}

impl From<FloorUsage> for Floors {
    fn from(FloorUsage { replay, missing, incomplete, bytes }: FloorUsage) -> Self {
        Self { replay_seconds: replay as f64 / 1e9, missing, incomplete, bytes }
    }
}

impl std::fmt::Display for Floors {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.missing, self.incomplete) {
            (0, 0) => write!(f, "a lost worker repeats up to {:.1} s of work", self.replay_seconds),
            (0, threads) => {
                write!(f, "incomplete on {threads} of its threads, so a failure may restart the whole job")
            }
            (threads, _) => {
                write!(f, "none on {threads} of its threads, so a failure may go back to the checkpoint")
            }
        }
    }
}
