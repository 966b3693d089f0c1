//! What shards tell each other, and the leader, about waits.

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Chain, Evidence, Full, Grew, Hop};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::plan::Place;
use kahn_protocol::time::Time;
use serde::{Deserialize, Serialize};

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
