//! What a life that only moves leaves to the next, so that the checkpoint under way goes on.

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use crate::directive::Survey;

/// A shard's answer to [`Directive::Retire`](crate::directive::Directive::Retire).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Farewell {
    /// Where it has stopped.
    pub survey: Survey,
    /// The processes that have given their snapshots for the last checkpoint that it was ordered to take.
    pub saved: Vec<Saved>,
}

/// A process whose snapshot an earlier life has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// The process.
    pub process: ProcessId,
    /// By port: the index from which tokens have yet to be saved, and the marker if that has come.
    pub inputs: Vec<Option<(u64, Option<u64>)>>,
    /// By port, unless it leads to the store.
    pub outputs: Vec<Option<Marker>>,
    /// For a sink: the bytes that it had written, which the log must have before the checkpoint.
    pub written: u64,
}

/// What the reader of a channel is told of its writer's snapshot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Marker {
    /// The reader saves what it has not read below this index.
    pub position: u64,
    /// The snapshot is an older one.
    pub is_older: bool,
    /// The reader may yet have the writer save some of those tokens, since they have not been sent.
    pub is_open: bool,
}
