//! What each process and channel of a shard has cost, which the leader asks for to balance the job.

use std::collections::BTreeSet;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::lives::Seat;
use crate::time::Time;

/// A shard's counters since the start of its run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// The shard.
    pub slot: Slot,
    /// How long it has run.
    pub elapsed: Time,
    /// For how much of that it has had something to fire.
    pub busy: Time,
    /// Whether a paced or live source is held up now, if it has any.
    pub is_late: Option<bool>,
    /// Its processes.
    pub processes: Vec<(ProcessId, ProcessLoad)>,
    /// The weight written to each channel that it writes.
    pub written: Vec<(ChannelId, u64)>,
    /// The seats that could not start from their floors: others that need tokens which it has dropped, and its own if
    /// its floor is from before a sink's end.
    pub unserved: BTreeSet<Seat>,
}

/// One process's counters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessLoad {
    /// Firings.
    pub firings: u64,
    /// Time spent in them, by the clock.
    pub nanoseconds: Time,
    /// The weight now in its inputs, and in its own ends of channels to other shards, in memory or on disk, and what it holds undeclared.
    pub queued: u64,
}

/// A whole machine's time since it started, in any unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineTime {
    /// The part in which it was not idle.
    pub busy: u64,
    /// All of it.
    pub all: u64,
}

/// What a worker's threads for processes have had of their cores in the last second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoreTime {
    /// The mean part of the time for which they ran, in firings or on sockets.
    pub running: f32,
    /// That for which they could have, but other threads had the cores.
    pub queued: f32,
    /// The part of what the whole machine asked for that its host withheld.
    pub withheld: f32,
}

impl std::fmt::Display for CoreTime {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [running, queued, withheld] = [self.running, self.queued, self.withheld].map(|part| 100.0 * part);
        write!(
            f,
            "CPU: {running:.0}% running, {queued:.0}% queued for a core, {withheld:.0}% withheld by the host"
        )
    }
}
