//! The probe of a second lap, and what it sends back.

use kahn_network::ProcessId;
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::Hop;
use kahn_protocol::time::Time;
use serde::{Deserialize, Serialize};

use super::lap::{Address, Lap};
use crate::choice::Choice;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// The least member, and the wait in which the lap found it.
    pub origin: Address,
    pub first_wait: u32,
    /// What the first lap found, and what this one has so far.
    pub expected: Lap,
    pub lap: Lap,
    /// The members that it has passed since it last sent some to the origin.
    pub part: Part,
    /// The wait along which it is crossing to another shard.
    pub crossing: Option<Hop>,
    pub choice: Choice,
    pub youngest: (u32, Time),
    pub claim: Claim,
    /// Whether the cycle is parked, so that its members have nothing new to expect.
    pub is_retry: bool,
}

/// Members in a row. A proof sends them ahead, so that a long cycle is not copied at every crossing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Part {
    /// Differs for every proof.
    pub attempt: u64,
    /// The position of the first.
    pub start: u32,
    pub processes: Vec<ProcessId>,
    pub hops: Vec<Hop>,
}

/// A cycle whose growth was refused, as inquiries tell it to the sinks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub signature: u64,
    pub claim: Claim,
}
