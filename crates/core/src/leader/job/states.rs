//! States that have grown past their declarations, and moving one for which its worker has no more room.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;

use super::moves::Move;
use super::placement::Placement;
use super::roster::Layout;
use super::spreading::handing_over;
use crate::leader::members::Member;
use crate::leader::scope::Scope;
use crate::plan::grown_states;

#[derive(Default)]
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

/// A move that takes a process which has run out of room, with its group, to the roomiest worker that would do.
pub(super) fn for_outgrown(
    scope: &Scope,
    present: &Layout,
    placement: &Placement,
    pieces: &[PieceEntry],
    process: ProcessId,
) -> Option<Move> {
    let (present, graph) = (&present.with_live_idlers(scope), placement.graph());
    let from = present.slots[process as usize].worker;
    let (_, own) = scope.members.find(present.workers[from as usize].id)?;
    // A spare takes all that the job has on that worker.
    let others: u64 = own.other_runs(scope.run).map(|share| share.reserved + share.queued).sum();
    let had = own.profile.memory.saturating_sub(others);
    let would_do = |member: &&Member| {
        let is_spare = !present.workers.contains(&member.contact());
        member.contact() != own.contact()
            && member.status.room >= placement.states.room_for(process)
            && (!is_spare || member.status.room > had)
    };
    let candidates = Placement::candidates(scope, false).into_iter().map(|(_, member)| member);
    let to = candidates.filter(would_do).max_by_key(|member| member.status.room)?;
    let layout = handing_over(present, graph, &BTreeSet::from([process]), from, to);
    let cause = format!("process `{}` needs the room of another worker", graph.process(process).name);
    placement.fits(scope, &layout, pieces).then_some(Move { cause, layout: Some(layout) })
}
