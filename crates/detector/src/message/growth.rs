//! Requests to grow a queue.

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::Claim;
use kahn_protocol::time::Time;
use serde::{Deserialize, Serialize};

use crate::choice::Candidate;
use crate::view::Local;

/// A decision to grow one queue. It goes from candidate to candidate until one has room.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Growth {
    /// The best is last.
    pub candidates: Vec<(Candidate, crate::Medium)>,
    pub spared: Vec<ChannelId>,
    pub claim: Claim,
    pub processes: Vec<ProcessId>,
    pub requester: (Slot, Requester),
    pub timing: Timing,
}

/// Who asked for a growth.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Requester {
    /// The least member of a proven cycle.
    Cycle(Local),
    /// A starved sink, in the wait with this number.
    Sink(Local, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// A queue has grown, or a wait had ended so that none needed to.
    Moved,
    NoRoom,
}

/// When the waits were seen. No two workers share a clock, so each is taken to have been seen in its turn.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// How long it took to see them all.
    pub lap_time: Time,
    /// The position and the age of the wait that began last.
    pub youngest: (u32, Time),
}

/// A full queue, as its writer's end knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shortfall {
    pub channel: ChannelId,
    pub excess: u64,
    pub writers_share: u64,
    pub readers_share: u64,
}
