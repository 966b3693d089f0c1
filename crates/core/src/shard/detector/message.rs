//! What shards tell each other, and the leader, about waits.

use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::budget::Claim;
use crate::ledger::GrowthReason;
use crate::plan::Place;
use crate::time::{Time, scramble};

/// A message between detectors.
#[derive(Debug, Serialize, Deserialize)]
pub struct DetectorMessage(pub(super) Body);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// A probe that has followed a wait to the far end of its channel.
    Probe { end: u32, evidence: Evidence, errand: Errand },
    /// Begin the second lap at this process.
    Prove { slot: u32, proof: Proof },
    /// To the process that decides for a proven cycle.
    Decide(Verdict),
    /// To the shard of the first candidate.
    Grow(Growth),
    /// To the writer's end, once the reader's has grown.
    Grown { grew: Grew, seen_at: Time },
    /// To whoever asked for a growth: no candidate has room.
    NoRoom { slot: u32, signature: u64 },
    /// To a sink: where its inquiry ended.
    Answer { asker: Asker, chain: Chain },
    /// To a sink: the cycle that it waits on cannot grow.
    Parked { asker: Asker, signature: u64, cycle: Vec<Hop>, claim: Claim },
}

/// What a blocked process knew of its channel. The far end judges whether the wait really holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Evidence {
    /// It needs every token below this index.
    Read { wanted: u64 },
    /// It has sent every token below this index, and has no credit for the next.
    Write { sent: u64, next_weight: u64 },
}

/// Why a probe follows waits.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Errand {
    Scout(Scout),
    Proof(Proof),
    Inquiry { asker: Asker, manner: Manner, hops: Vec<Hop> },
}

/// How far an inquiry goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Manner {
    /// Until it meets a process that has just moved, or one that another sink is asking about.
    Routine,
    /// To the end.
    Thorough,
    /// To the end, where memory is lacking. Every sink must find that for itself.
    Alarmed,
}

/// The first lap, which looks for a cycle and has a fixed size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Scout {
    /// It has found a cycle if it comes back here. The anchor moves up at doubling intervals, so that a
    /// cycle which it only runs into is found too.
    pub anchor: ProcessId,
    pub span: u32,
    /// Of the waits since the anchor.
    pub length: u32,
    pub signature: u64,
    /// For how many milliseconds the processes that it meets should scout when they next block.
    pub lease: u16,
}

/// The second lap, which must find the same waits, and gathers what a decision needs.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Proof {
    pub length: u32,
    pub signature: u64,
    pub is_wanted: bool,
    pub asker: Option<Asker>,
    /// By the first process's clock.
    pub began: Time,
    pub hops: Vec<Hop>,
}

/// A proven cycle with a full queue on it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub slot: u32,
    pub proof: Proof,
    pub lap_time: Time,
}

/// Who wants to know where a chain of waits ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Asker {
    pub place: Place,
    pub wait_number: u32,
    /// Set if it is a person, through the leader.
    pub question: Option<u64>,
}

/// One blocked process, as a probe saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The process.
    pub process: ProcessId,
    /// Where it is.
    pub place: Place,
    pub(super) wait_number: u32,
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
    pub(super) fn signature(&self) -> u64 {
        wait_signature(self.process, self.wait_number)
    }
}

/// These are summed, so that a set of waits has one signature wherever a lap begins.
pub(super) fn wait_signature(process: ProcessId, wait_number: u32) -> u64 {
    scramble(u64::from(process) << 32 | u64::from(wait_number))
}

/// A full queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Full {
    /// The writer's end.
    pub near: Side,
    /// The reader's end, if that is in another shard.
    pub far: Option<Side>,
    pub(super) evidence: Evidence,
    /// The weight of the whole tokens that must leave the writer's end, for it to go on.
    pub(super) excess: u64,
    /// By the writer's clock.
    pub(super) seen_at: Time,
    /// Weight written and read in this run.
    pub(super) written: u64,
    pub(super) consumed: u64,
    /// How long the reader has taken nothing.
    pub(super) unmoved: Time,
    /// How long its writer has been kept from running.
    pub(super) waited: Time,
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

/// A decision to grow the first of some queues that has room.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Growth {
    /// The best is last.
    pub candidates: Vec<Candidate>,
    pub claim: Claim,
    pub reason: GrowthReason,
    pub cycle: Vec<ProcessId>,
    pub full_channels: Vec<ChannelId>,
    pub asked_by: Place,
    pub signature: u64,
}

/// One end of a full queue that could grow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub end: Place,
    pub wait_number: u32,
    pub full: Full,
    /// How much more than frees the writer it should gain.
    pub step: u64,
    /// For how long everything had been blocked when its writer was seen.
    pub stalled: Time,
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
