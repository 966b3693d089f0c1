//! What the detector tells the leader about waits.

use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::ledger::GrowthReason;
use crate::plan::Place;
use crate::time::{Time, scramble};

/// What a blocked process knew of its channel. The far end judges whether the wait really holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Evidence {
    /// It needs every token below this index.
    Read {
        /// That index.
        wanted: u64,
    },
    /// It has sent every token below this index, and has no credit for the next.
    Write {
        /// That index.
        sent: u64,
        /// The next token's weight.
        next_weight: u64,
    },
}

/// One blocked process, as a probe saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The process.
    pub process: ProcessId,
    /// Where it is.
    pub place: Place,
    /// Differs for every wait of the process.
    pub wait_number: u32,
    /// How long it had waited.
    pub age: Time,
    /// What it waits on.
    pub channel: ChannelId,
    /// The index of the next token that it would read or write.
    pub position: u64,
    /// Set if it waits to write.
    pub full: Option<Box<Full>>,
}

impl Hop {
    /// Names this wait.
    pub fn signature(&self) -> u64 {
        wait_signature(self.process, self.wait_number)
    }
}

/// These are summed, so that a set of waits has one signature wherever a lap begins.
pub fn wait_signature(process: ProcessId, wait_number: u32) -> u64 {
    scramble(u64::from(process) << 32 | u64::from(wait_number))
}

/// A full queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Full {
    /// The writer's end.
    pub near: Side,
    /// The reader's end, if that is in another shard.
    pub far: Option<Side>,
    /// What the writer knew.
    pub evidence: Evidence,
    /// The weight of the whole tokens that must leave the writer's end, for it to go on.
    pub excess: u64,
    /// By the writer's clock.
    pub seen_at: Time,
    /// Weight written in this run.
    pub written: u64,
    /// Weight read in this run.
    pub consumed: u64,
    /// How long the reader has taken nothing.
    pub unmoved: Time,
    /// How long its writer has been kept from running.
    pub waited: Time,
}

impl Full {
    /// The weight at both ends.
    pub fn fill(&self) -> u64 {
        self.near.fill + self.far.map_or(0, |far| far.fill)
    }

    /// The shares of both ends.
    pub fn capacity(&self) -> u64 {
        self.near.share + self.far.map_or(0, |far| far.share)
    }
}

/// One end of a full queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Side {
    /// The end.
    pub place: Place,
    /// Its share of the capacity.
    pub share: u64,
    /// The weight that it holds.
    pub fill: u64,
    /// Its worker's free memory.
    pub room: u64,
}

/// A chain of waits, each on the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    /// The waits.
    pub hops: Vec<Hop>,
    /// What the last one waits on.
    pub end: ChainEnd,
}

/// Where a chain of waits ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainEnd {
    /// Tokens or credit on their way.
    InFlight,
    /// The hop with this index.
    Cycle(u32),
    /// A process that doesn't wait on a channel: what it does instead, and for how long it has.
    Process(ProcessId, Activity, Time),
    /// A reader beyond which there was no need to look.
    Unexplored,
    /// No answer came.
    Unknown,
}

/// What the process at the end of a chain does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// It runs.
    Running,
    /// It is a source with nothing to give yet.
    Quiet,
    /// It waits for the store.
    Saving,
    /// This process, maybe another, has its thread and doesn't return.
    HeldUpBy(ProcessId),
    /// It will never fire again.
    Over,
}

/// A queue that has grown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grew {
    /// Its channel.
    pub channel: ChannelId,
    /// Its capacity before.
    pub from: u64,
    /// Its capacity now.
    pub to: u64,
    /// Why.
    pub reason: GrowthReason,
    /// From the last of the processes blocking to the writer's thread being free to run it.
    pub stalled: Time,
    /// The processes, each waiting on the next.
    pub cycle: Vec<ProcessId>,
}

/// What the detector tells the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// Queues have grown.
    Grew(Vec<Grew>),
    /// A cycle of empty reads.
    Deadlock(Vec<Hop>),
    /// A sink waits on a cycle whose full queues have no room to grow.
    Held {
        /// The sink.
        sink: ProcessId,
        /// Changes if the sink or any process on the cycle has moved.
        signature: u64,
        /// The cycle.
        cycle: Vec<Hop>,
    },
    /// A sink has waited long on something that doesn't move.
    Stall {
        /// The sink.
        sink: ProcessId,
        /// Its chain of waits.
        chain: Chain,
        /// Whether a queue on the chain would grow if there were memory.
        lacks_memory: bool,
    },
    /// The answer to the question with this number.
    Why(u64, Chain),
}
