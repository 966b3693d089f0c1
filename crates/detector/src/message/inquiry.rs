//! The question of where a chain of waits ends, and its answer.

use kahn_network::placement::Slot;
use kahn_protocol::finding::ChainEnd;
use kahn_protocol::time::{NEVER, Time};
use serde::{Deserialize, Serialize};

use super::lap::{Address, Lap};
use super::proof::Refusal;
use crate::view::Local;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    pub asker: (Slot, Asker),
    pub mode: Mode,
    pub label: u64,
    /// In [`Mode::Demand`], a reader that has waited less than this has just moved.
    pub youth: Time,
    /// The waits that its label has passed, and the last parked cycle that it has met.
    pub lap: Lap,
    pub refusal: Option<Refusal>,
}

/// What an inquiry does on its way. Only inquiries of one mode share an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Mode {
    /// It has come from a sink by reads alone. It marks each writer as awaited, and stops at a reader that has
    /// just moved. At a full queue it becomes plain, since growing that may be all that the sink needs.
    Demand,
    /// It goes to the end.
    Plain,
    /// It comes from a sink whose full queues cannot grow, and marks every process as wanted.
    Insistent,
    /// It comes from a root and looks only for a cycle, so it stops at a bridge.
    Root,
}

/// Who is to be answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Asker {
    /// A sink, in the wait with this number.
    Sink(Local, u32),
    /// A root, likewise.
    Root(Local, u32),
    /// A person who asks about this process, with the number of the question.
    Person(Local, u64),
    /// A junction, with the label that it sent.
    Junction(Local, Mode, u64),
}

/// A chain of waits, in a fixed size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub length: u32,
    /// The age of its youngest wait.
    pub still_for: Time,
    pub first_full: Option<FirstFull>,
    /// The longest that any full queue on it has not been read.
    pub unmoved: Time,
    pub end: ChainEnd,
    /// Set if it ends in a parked cycle.
    pub refusal: Option<Refusal>,
    /// How long junctions have kept it.
    pub kept_for: Time,
}

/// The first process on a chain that waits to write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FirstFull {
    pub writer: Address,
    /// How many waits come before it.
    pub distance: u32,
    /// The signature of the last proof that passed it.
    pub cycle: u64,
}

impl Summary {
    /// Of no waits.
    pub fn ending(end: ChainEnd) -> Self {
        Self { length: 0, still_for: NEVER, first_full: None, unmoved: 0, end, refusal: None, kept_for: 0 }
    }

    /// These waits, and then the rest.
    pub fn then(self, rest: Self) -> Self {
        let later = |full: FirstFull| FirstFull { distance: self.length + full.distance, ..full };
        Self {
            length: self.length + rest.length,
            still_for: self.still_for.min(rest.still_for),
            first_full: self.first_full.or(rest.first_full.map(later)),
            unmoved: self.unmoved.max(rest.unmoved),
            ..rest
        }
    }
}
