//! The part of a job that one worker is sent.

mod footprint;

use std::collections::BTreeSet;
use std::net::SocketAddr;

pub use footprint::{Footprint, largest_where};
use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::Ending;
use serde::{Deserialize, Serialize};

use crate::checkpoint::PieceEntry;
use crate::floors::FloorSource;
use crate::ledger::{RunId, SinkPosition, WorkerId};
use crate::lives::{Epoch, Life, Tenure};
use crate::usage::StageId;

/// An end or a process of some shard, by its index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The shard.
    pub slot: Slot,
    /// The index in that shard.
    pub index: u32,
}

/// How to reach a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// Each start of a worker has a new id, so a reused address is never mistaken for it.
    pub id: WorkerId,
    /// Where it listens.
    pub address: SocketAddr,
}

/// One worker's part of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerPlan {
    /// The prefix of the job's objects.
    pub folder: String,
    /// The run.
    pub run: RunId,
    /// This worker's index in `workers`, as in a [`Slot`].
    pub index: u32,
    /// The number of its life in that seat.
    pub life: Epoch,
    /// The run's workers.
    pub workers: Vec<Contact>,
    /// Its threads that have processes.
    pub shards: Vec<ShardPlan>,
    /// Memory that it needs besides the shards', such as for connections.
    pub overhead: u64,
    /// The most that its firings and checkpoints take for a moment.
    pub transient: u64,
    /// By how much its reservations overdraw the budget.
    pub overdraft: u64,
    /// What to read from the checkpoint, with the thread and process index that each piece goes to.
    pub restore: Vec<(u32, u32, PieceEntry)>,
    /// Whether a [mend](crate::checkpoint::is_of_mend) has made that checkpoint.
    pub is_of_mend: bool,
    /// What to read instead, if it starts from floors.
    pub floors: Vec<FloorSource>,
}

impl WorkerPlan {
    /// What its worker knows it by.
    pub fn tenure(&self) -> Tenure {
        Tenure { run: self.run, life: self.life }
    }

    /// The workers at the far ends of its channels.
    pub fn neighbours(&self) -> Vec<Contact> {
        let far = |end: &EndPlan| match end.beyond {
            Beyond::Writer { end, .. } | Beyond::Reader(end) => Some(self.workers[end.slot.worker as usize]),
            _ => None,
        };
        BTreeSet::from_iter(self.shards.iter().flat_map(|shard| &shard.ends).filter_map(far))
            .into_iter()
            .collect()
    }

    /// Makes it the plan of this copy of its seat.
    pub fn make_copy(&mut self, copy: Life) {
        self.life = copy.number;
        self.shards.iter_mut().for_each(|shard| (shard.life, shard.copy) = (copy.number, Some(copy)));
    }
}

/// One thread's part of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardPlan {
    /// The prefix of its job's objects, which no other job has.
    pub folder: String,
    /// Which thread.
    pub slot: Slot,
    /// The number of its worker's life. [`Directive::Lives`](crate::directive::Directive::Lives) has the others'.
    pub life: Epoch,
    /// Set if that life is a copy, and so is not yet in the log.
    pub copy: Option<Life>,
    /// Its processes.
    pub processes: Vec<ProcessPlan>,
    /// Its queues.
    pub ends: Vec<EndPlan>,
    /// Memory for its processes, for its queues at their least, and for the tokens that it restores.
    pub reserved: u64,
    /// The part of `reserved` that is for restored tokens.
    pub restored: u64,
    /// The part that is for windows, beyond one token each.
    pub windows: u64,
    /// Whether it looks for deadlocks.
    pub detect: bool,
    /// Whether it tries every firing twice, to find a process that is not deterministic.
    pub audit: bool,
    /// Whether the largest of a cycle's full branches grows, and not the smallest, and cycles take turns to grow.
    pub grows_largest: bool,
    /// Whether the job has live input, which only a checkpoint frees.
    pub is_live: bool,
    /// Whether it keeps the tokens that it sends, and raises floors, unless it is told to
    /// [keep nothing](crate::directive::Directive::KeepNothing).
    pub keeps: bool,
    /// The seconds of signal that its job's sources give in a second, if they follow a clock.
    pub pace: Option<f64>,
}

impl ShardPlan {
    /// Whether one of its processes writes to the store.
    pub fn is_sink(&self, process: &ProcessPlan) -> bool {
        process.outputs.iter().any(|&end| matches!(self.ends[end as usize].beyond, Beyond::Store { .. }))
    }
}

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessPlan {
    /// Its index in the graph.
    pub id: ProcessId,
    /// Its kind.
    pub kind: String,
    /// The stage under which it is counted.
    pub stage: StageId,
    /// Its parameters, as JSON.
    pub params: String,
    /// The changes to them that are in the log: each one's number, its position, and its values as JSON.
    pub changes: Vec<(u32, u64, String)>,
    /// As in [`Job::counts_all_inputs`](crate::ledger::Job::counts_all_inputs).
    pub counts_all_inputs: bool,
    /// The most that its serialized state may take.
    pub state_bytes: u64,
    /// All the memory that it declared.
    pub heap_bytes: u64,
    /// Whether its thread runs other processes first.
    pub may_wait: bool,
    /// It is a user's sink that has had a temporary error, and from now on fails alone.
    pub is_apart: bool,
    /// Indexes of ends, by port.
    pub inputs: Vec<u32>,
    /// Indexes of ends, by port.
    pub outputs: Vec<u32>,
}

/// What lies beyond a queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Beyond {
    /// Nothing: the writer and the reader are both in this shard.
    Nothing,
    /// The writer's end, in another shard.
    Writer {
        /// That end.
        end: Place,
        /// The most weight that may be in flight.
        window: u64,
    },
    /// The reader's end, in another shard.
    Reader(Place),
    /// The store: this is a sink's output.
    Store {
        /// How much of it is saved already.
        saved: SinkPosition,
        /// Whether only its end is kept, so that it needs objects of its own.
        is_tail: bool,
        /// Set if that is all of it.
        ending: Option<Ending>,
        /// How far it had read in an earlier run, if it may write outside the store.
        consumed: Option<crate::ledger::Consumed>,
    },
    /// The journal: this is a live source's input.
    Journal {
        /// The source's name.
        source: String,
    },
}

/// One queue: a whole channel, or one end of a channel between shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndPlan {
    /// The channel. It means nothing for the store or the journal.
    pub channel: ChannelId,
    /// What lies beyond.
    pub beyond: Beyond,
    /// What it costs in memory.
    pub footprint: Footprint,
    /// The part of the channel's capacity that this end starts with.
    pub share: u64,
    /// The capacity that the network states for the channel, or 0.
    pub stated: u64,
    /// Tokens that are in it at the start of the job. They are at the reader's end.
    pub initial: Vec<u64>,
    /// How many of those are at the far end. This one counts on from them.
    pub initial_beyond: u64,
    /// If its reader's saved tokens are restored onto the disk, the weight of their heaviest piece. Otherwise 0.
    pub restored_chunk: u64,
    /// As in the graph.
    pub feedback: bool,
    /// As in the graph. Only such a channel can be part of a deadlock.
    pub on_cycle: bool,
    /// Whether its writer is a live source.
    pub is_live: bool,
    /// Channels between the same kinds and ports have the same class.
    pub class: u32,
    /// How many channels of its class have an end on this worker.
    pub alike: u32,
    /// The stages of its writer and its reader.
    pub stages: (StageId, StageId),
}
