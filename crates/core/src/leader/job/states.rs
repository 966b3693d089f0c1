//! States that have grown past their declarations.
//!
//! Past twice its declaration, a process also needs room for a container to double. When there is none, it moves to a
//! worker that has 3¼ times what it holds free.

use std::collections::BTreeMap;

use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;

use crate::plan::grown_states;

#[derive(Clone, Default)]
pub(super) struct States {
    /// What each has in the last checkpoint, beyond its declaration.
    undeclared: BTreeMap<ProcessId, u64>,
    /// What each held when it last ran out of room.
    held: BTreeMap<ProcessId, u64>,
}

impl States {
    pub fn note_checkpoint(&mut self, graph: &Graph, pieces: &[PieceEntry]) {
        self.undeclared = grown_states(graph, pieces);
        self.undeclared.iter_mut().for_each(|(&id, bytes)| *bytes -= graph.process(id).state_bytes);
    }

    pub fn note_outgrown(&mut self, process: ProcessId, held: u64) {
        self.held.insert(process, held);
    }

    /// The least that it takes besides its reservation.
    pub fn undeclared(&self, process: ProcessId) -> u64 {
        self.undeclared.get(&process).copied().unwrap_or(0)
    }

    /// What a worker must have free, for a process that has run out of room to get further. It is charged for what it
    /// holds, and for a container that doubles.
    pub fn room_for(&self, process: ProcessId) -> u64 {
        self.held.get(&process).map_or(0, |held| 3 * held + held / 4)
    }
}
