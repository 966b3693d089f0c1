//! Floors: the snapshots from which each shard would start again, which are kept in the workers' memory.
//!
//! A floor has the same pieces as a durable checkpoint, and also the output that its sinks had written but not yet
//! saved. Its worker holds it, and so does one other, its keeper. No floor outlives a build, so none of this is a stored
//! format.

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Snapshot, TokenSpan};
use crate::ledger::{RunId, SinkPosition};
use crate::lives::{Epoch, Tenure};
use crate::plan::Contact;

/// Names one shard's floor, however far it has risen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FloorId {
    /// The shard's run.
    pub run: RunId,
    /// Its seat and thread.
    pub slot: Slot,
    /// Its worker's life in that seat.
    pub life: Epoch,
}

impl FloorId {
    /// The life that raises it.
    pub fn tenure(self) -> Tenure {
        Tenure { run: self.run, life: self.life }
    }
}

/// How far a floor has risen: its shard's number for it, from 1.
pub type Height = u64;

/// What a leader must know of a floor, to check it and to plan from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// How far it has risen.
    pub height: Height,
    /// What it holds.
    pub items: Vec<(ProcessId, Item)>,
}

/// One thing in a floor. The first two are encoded [pieces](crate::checkpoint::Piece).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// A process.
    Snapshot(Stand),
    /// Tokens that it owes.
    Tokens(TokenSpan),
    /// A sink's unsaved output, up to this position.
    Output(SinkPosition),
}

/// Where a process stood at its snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stand {
    /// It will never fire again.
    pub is_over: bool,
    /// By port.
    pub inputs: Vec<Read>,
    /// By port: the index of the next token that it writes.
    pub outputs: Vec<u64>,
    /// For a live source: the offset from which it reads.
    pub fed: Option<u64>,
}

/// How many tokens a process had read from an input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Read {
    /// It may read more.
    Open(u64),
    /// It will read no more. The number is 0 if it is unknown.
    Closed(u64),
}

impl Stand {
    /// That of a snapshot.
    pub fn of(snapshot: &Snapshot, fed: Option<u64>) -> Self {
        let inputs = snapshot.inputs.iter().map(|port| match (port.position, port.closed_at) {
            (u64::MAX, u64::MAX) => Read::Closed(0),
            (u64::MAX, closed_at) => Read::Closed(closed_at),
            (position, _) => Read::Open(position),
        });
        let outputs = snapshot.outputs.iter().map(|port| port.position).collect();
        Self { is_over: snapshot.ending.is_some(), inputs: inputs.collect(), outputs, fed }
    }
}

/// Says what some bytes of a floor are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    /// No other item of the same life has it.
    pub serial: u64,
    /// The process that they are restored with.
    pub process: ProcessId,
    /// What they are.
    pub item: Item,
}

/// Some bytes of an item.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// The bytes.
    pub bytes: Bytes,
    /// Set if they are its last.
    pub ends: Option<Label>,
}

/// A message between two workers. The one that dialled numbers its calls.
#[derive(Debug, Serialize, Deserialize)]
pub enum Transfer {
    /// The next bytes for [`Transfer::Keep`], or of the answer to [`Transfer::Want`].
    Fragments(u64, Vec<Fragment>),
    /// The floor has risen. It has the items with these serials, of which the keeper had all but those just sent.
    /// With none, it is given up.
    Keep(u64, FloorId, Height, Vec<u64>),
    /// The floor has another keeper. This has no answer.
    Forget(FloorId),
    /// Send the items of these processes, if the floor has this height.
    Want(u64, FloorId, Height, Vec<ProcessId>),
    /// The call is over.
    Answer(u64, Result<(), Refusal>),
}

/// Why a call has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    /// The floor is not there as the caller knows it.
    Missing,
    /// One of the two workers is short of memory. If that is the keeper, it has no copy now.
    NoMemory,
    /// A copy is starting from the floor, so it does not rise for now.
    Pinned,
    /// The floor's run or life is over, so it rises no more.
    Sealed,
    /// The other worker cannot be reached.
    Unreachable,
}

/// A floor that a worker restores some of its processes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorSource {
    /// Which floor.
    pub id: FloorId,
    /// Its height, as it was checked.
    pub height: Height,
    /// Which processes.
    pub processes: Vec<ProcessId>,
    /// The other workers that may hold it. The last is asked first.
    pub holders: Vec<Contact>,
}

/// A floor that a worker holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// Which floor.
    pub id: FloorId,
    /// Whether it holds it as the keeper.
    pub is_copy: bool,
    /// Its shard's processes. A new leader knows no other way where those of a lost worker were.
    pub processes: Vec<ProcessId>,
}
