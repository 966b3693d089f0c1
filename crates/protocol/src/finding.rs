//! What the detector tells the leader about waits.

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::ledger::GrowthReason;
use crate::lives::Epoch;
use crate::time::Time;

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
    pub slot: Slot,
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

/// A full queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Full {
    /// The writer's end.
    pub near: Side,
    /// The reader's end, if that is in another shard.
    pub far: Option<Side>,
    /// The writer's index in its shard.
    pub writer: u32,
    /// What the writer knew.
    pub evidence: Evidence,
    /// The weight of the whole tokens that must leave the writer's end, for it to go on.
    pub excess: u64,
    /// By the writer's clock.
    pub seen_at: Time,
    /// Weight written in this run.
    pub written: u64,
    /// The same for its writer's other outputs that have been seen full too.
    pub written_beside: u64,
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
    /// Its shard.
    pub slot: Slot,
    /// Its share of the capacity.
    pub share: u64,
    /// The weight that it holds.
    pub fill: u64,
    /// Its worker's free memory.
    pub room: u64,
    /// Whether its run has lent memory there that backlogs are promised.
    pub has_lent: bool,
    /// What it could do with its worker's disk.
    pub disk: DiskUse,
}

/// What a queue has to do with its worker's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskUse {
    /// There is none.
    #[default]
    None,
    /// It is full.
    Full,
    /// It has just failed to write or read.
    Failing,
    /// It has room.
    Possible,
    /// The queue goes on there. Its share and its weight include that part.
    Spilling,
}

/// A proven cycle of waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cycle {
    /// Every member, each waiting on the next. The least is first.
    pub processes: Vec<ProcessId>,
    /// Their waits. Of a long cycle, only the first.
    pub hops: Vec<Hop>,
    /// The weight in all of its full queues.
    pub backlog: u64,
    /// The epoch in which it was proven.
    pub epoch: Epoch,
}

/// A chain of waits, each on the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    /// The waits. Of a long chain, only the first.
    pub hops: Vec<Hop>,
    /// How many more waits follow them.
    pub omitted: u32,
    /// What the last one waits on.
    pub end: ChainEnd,
}

/// Where a chain of waits ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainEnd {
    /// Tokens or credit on their way.
    InFlight,
    /// The waits come round to this process.
    Cycle(ProcessId),
    /// A process that doesn't wait on a channel: what it does instead, and for how long it has.
    Process(ProcessId, Activity, Time),
    /// A process that has just moved, so there was no need to look further.
    Moving,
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
    /// It waits for a backlog to go to its worker's disk, or to come back.
    Spilling,
    /// It waits to write this channel, whose reader has yet to say where it stands.
    Unattached(ChannelId),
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
    /// Whether it has just gone on to disk.
    pub has_spilled: bool,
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
    /// A queue has gone on to disk, to leave its memory to another.
    Shed(ChannelId),
    /// A cycle of empty reads. Repeated while it stands.
    Deadlock(Cycle),
    /// A sink needs a cycle to move, and none of its full queues has room to grow. Repeated while that lasts.
    Parked {
        /// Changes if any process on the cycle has moved.
        signature: u64,
        /// The cycle.
        cycle: Cycle,
    },
    /// Nothing but a parked cycle keeps a sink waiting. Repeated while that lasts.
    Held {
        /// The sink.
        sink: ProcessId,
        /// Changes if the sink has moved.
        wait_number: u32,
        /// The cycle's signature.
        cycle: u64,
    },
    /// A sink has waited long on something that doesn't move, or the cause of that has changed.
    Stall {
        /// The sink.
        sink: ProcessId,
        /// How long it has waited with nothing moving.
        waited: Time,
        /// Its chain of waits.
        chain: Chain,
        /// Whether a queue on the chain would grow if there were memory.
        lacks_memory: bool,
    },
    /// This sink's stall is over.
    Resumed(ProcessId),
    /// The answer to the question with this number.
    Why(u64, Chain),
}
