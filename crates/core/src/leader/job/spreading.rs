//! Spreading a backlog that has no room where it lies.
//!
//! Each full queue of a branch can grow at either end. So every worker that has one of the branch's processes can hold
//! part of its backlog, and a second process on the same worker adds nothing. Those go to workers that have room.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::finding::Cycle;

use super::moves::Move;
use super::placement::Placement;
use super::roster::Layout;
use crate::leader::scope::Scope;

/// Spreading one backlog can take the room of another, so a job is spread only so often between failures.
pub(super) const MOST_SPREADS: u32 = 8;
/// A worker with this part of its budget free, in memory or on its disk, is worth a move.
const ROOMY_PART: u64 = 4;

/// A move that gives some of these parked cycles more workers.
pub(super) fn for_backlogs(
    scope: &Scope,
    present: &Layout,
    placement: &Placement,
    pieces: &[PieceEntry],
    cycles: &[Arc<Cycle>],
) -> Option<Move> {
    let room = |(index, worker): (u32, &kahn_protocol::plan::Contact)| {
        let (_, member) = scope.members.find(worker.id).filter(|(_, member)| !member.status.is_leaving)?;
        let room = member.status.room + member.status.disk_room;
        (room >= member.profile.memory / ROOMY_PART).then_some((Reverse(room), index))
    };
    let roomy = BTreeSet::from_iter((0..).zip(&present.workers).filter_map(room));
    let mut roomy = Vec::from_iter(roomy.into_iter().map(|(_, worker)| worker));
    let (graph, mut layout) = (placement.graph(), present.clone());
    for cycle in cycles {
        let (taken, spare) = spare_processes(graph, &layout.slots, cycle);
        let others =
            Vec::from_iter(roomy.iter().copied().filter(|worker| !taken.contains(worker)).take(spare.len()));
        // Neighbours go together, so that tokens cross between workers as seldom as they can.
        for (at, &process) in spare.iter().enumerate().filter(|_| !others.is_empty()) {
            layout.slots[process as usize] =
                Slot { worker: others[at * others.len() / spare.len()], thread: 0 };
        }
        roomy.rotate_left(others.len());
    }
    let cause = "a backlog needs the room of more workers".into();
    (layout != *present && placement.fits(scope, &layout, pieces))
        .then_some(Move { cause, layout: Some(layout) })
}

/// The workers that a cycle's full queues touch, and the processes without which they would still touch them all.
fn spare_processes(graph: &Graph, slots: &[Slot], cycle: &Cycle) -> (BTreeSet<u32>, Vec<ProcessId>) {
    let full = cycle.hops.iter().filter(|hop| hop.full.is_some()).map(|hop| graph.channel(hop.channel));
    let readers = Vec::from_iter(full.clone().map(|channel| channel.reader));
    let is_fixed =
        |process: &ProcessId| !readers.contains(process) || graph.process(*process).group.is_some();
    let worker = |process: ProcessId| slots[process as usize].worker;
    let fixed = full.flat_map(|channel| [channel.writer, channel.reader]).filter(is_fixed);
    let mut taken = BTreeSet::from_iter(fixed.map(worker));
    let spare = readers
        .iter()
        .filter(|&reader| !is_fixed(reader) && !taken.insert(worker(*reader)))
        .copied()
        .collect();
    (taken, spare)
}
