//! The probe that lists waits.

use kahn_network::placement::Slot;
use kahn_protocol::finding::Hop;
use serde::{Deserialize, Serialize};

use super::inquiry::Summary;
use crate::view::Local;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub origin: (Slot, Purpose),
    /// The chain from where the trace began.
    pub summary: Summary,
    pub hops: Vec<Hop>,
    /// How many of them come before the cycle in which the chain ends, once that is known.
    pub way: Option<u32>,
}

/// Who wants a trace.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// A sink, in the wait with this number.
    Sink(Local, u32),
    /// A person, with the number of the question.
    Person(u64),
}
