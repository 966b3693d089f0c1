//! Spreading a backlog that has no room where it lies.
//!
//! Each full queue of a branch can grow at either end. So every worker that has one of the branch's processes can hold
//! part of its backlog, and a second process on the same worker adds nothing. Those go to workers that have room.
//! A backlog that cannot be spread, as in a group, goes whole to a worker that has more room than its own could give. So
//! does a state that has outgrown its worker.
//!
//! A worker of the job has room if a quarter of its budget is free. The leader spreads up to eight times in a row.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::finding::Cycle;
use kahn_protocol::ledger::Reason;
use kahn_protocol::time::{SECOND, Time};

use super::candidates::candidates;
use super::fitting::{fits, refitted};
use super::moves::Move;
use super::placement::Placement;
use super::roster::Layout;
use crate::leader::members::Member;
use crate::leader::scope::Scope;

/// Spreading one backlog can take the room of another, so a cycle is spread only so often in a row.
const MOST_SPREADS: u32 = 8;
/// A row ends after this long without one.
const CALM: Time = 600 * SECOND;
/// A worker with this part of its budget free, in memory or on its disk, is worth a move.
const ROOMY_PART: u64 = 4;

/// By a cycle's least member, or a process that has outgrown its worker: how often it has been moved in a row, and when last.
#[derive(Default)]
pub(super) struct Spreads(BTreeMap<ProcessId, (u32, Time)>);

impl Spreads {
    /// Whether it may be moved again.
    pub fn allows(&mut self, now: Time, process: ProcessId) -> bool {
        self.0.retain(|_, (_, at)| now < *at + CALM);
        self.0.get(&process).is_none_or(|(count, _)| *count < MOST_SPREADS)
    }

    pub fn note(&mut self, now: Time, process: ProcessId) {
        let (count, at) = self.0.entry(process).or_default();
        (*count, *at) = (*count + 1, now);
    }
}

/// A move that gives some of these parked cycles more workers, or a larger one.
pub(super) fn for_backlogs(
    scope: &Scope,
    present: &Layout,
    placement: &Placement,
    pieces: &[PieceEntry],
    cycles: &[Arc<Cycle>],
) -> Option<Move> {
    let (present, graph) = (&present.for_new_run(scope), placement.graph());
    let as_move = |layout: Layout, cause: &str| {
        (layout != *present && fits(scope, placement, &layout, pieces))
            .then(|| Move::To(layout, Reason::Backlog.saying(cause)))
    };
    let (spread, more) = (spread(scope, present, graph, cycles), "a backlog needs the room of more workers");
    let to_larger = || {
        let layout = cycles.iter().find_map(|cycle| on_larger(scope, present, placement, cycle))?;
        as_move(layout, "a backlog needs the room of a larger worker")
    };
    // Other backlogs can fill the worker that it leaves so far that its checkpoint could not be restored there.
    let afresh =
        || as_move((spread != *present).then(|| refitted(scope, placement, &spread, pieces))??, more);
    as_move(spread.clone(), more).or_else(to_larger).or_else(afresh)
}

fn spread(scope: &Scope, present: &Layout, graph: &Graph, cycles: &[Arc<Cycle>]) -> Layout {
    let room = |(index, worker): (u32, &kahn_protocol::plan::Contact)| {
        let (_, member) = scope.members.find(worker.id).filter(|(_, member)| !member.status.is_leaving)?;
        let room = member.status.room + member.status.disk_room;
        (room >= member.profile.memory / ROOMY_PART).then_some((Reverse(room), index))
    };
    let roomy = BTreeSet::from_iter((0..).zip(&present.workers).filter_map(room));
    let mut roomy = Vec::from_iter(roomy.into_iter().map(|(_, worker)| worker));
    let mut layout = present.clone();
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
    layout
}

/// Takes a cycle's full queues from the smallest of their workers for which some candidate has more room.
fn on_larger(scope: &Scope, present: &Layout, placement: &Placement, cycle: &Cycle) -> Option<Layout> {
    let graph = placement.graph();
    let full = cycle.hops.iter().filter(|hop| hop.full.is_some()).map(|hop| graph.channel(hop.channel));
    let ends = BTreeSet::from_iter(full.clone().flat_map(|channel| [channel.writer, channel.reader]));
    let worker = |process: ProcessId| present.slots[process as usize].worker;
    let size = |&process: &ProcessId| {
        let (_, member) = scope.members.find(present.workers[worker(process) as usize].id)?;
        let held = member.held(scope.run);
        Some((member.profile.memory.max(held), worker(process)))
    };
    BTreeSet::from_iter(ends.iter().filter_map(size)).into_iter().find_map(|(size, from)| {
        // Only a reader's disk takes a backlog. Processes bring all their queues, of which a cycle may have just one.
        let queued =
            ends.iter().filter(|&&end| worker(end) == from).map(|&end| placement.queued.of(end as usize));
        let spilled = full
            .clone()
            .any(|channel| worker(channel.reader) == from)
            .then(|| cycle.backlog.max(queued.sum()));
        Some(handing_over(present, graph, &ends, from, larger(scope, present, from, size, spilled)?))
    })
}

/// The roomiest candidate that has more than this `size` in memory, or with its disk clearly more than is `spilled`.
fn larger<'a>(
    scope: &'a Scope,
    present: &Layout,
    from: u32,
    size: u64,
    spilled: Option<u64>,
) -> Option<&'a Member> {
    let others = candidates(scope, false).into_iter().map(|(_, member)| member);
    let (_, own) = scope.members.find(present.workers[from as usize].id)?;
    // A spare would take over just what lies here, so it must offer more than this worker does.
    let is_like_spare = |member: &Member| {
        !present.workers.contains(&member.contact())
            && own.other_runs(scope.run).next().is_none()
            && member.profile.memory <= own.profile.memory
            // A worker that has spilled offers a little less than its empty twin.
            && member.disk <= own.disk.saturating_add(own.disk / 8)
    };
    let others = others.filter(|member| member.contact() != own.contact() && !is_like_spare(member));
    let room = |member: &&Member| member.status.room + member.status.disk_room;
    // A like worker's empty disk would only fill up as this one has.
    let is_larger = |member: &&Member| {
        member.status.room > size || spilled.is_some_and(|spilled| room(member) > size.max(spilled / 2 * 3))
    };
    others.filter(is_larger).max_by_key(room)
}

/// Takes some processes, with their groups, from the worker with this index to another. A spare takes its place.
fn handing_over(
    present: &Layout,
    graph: &Graph,
    leaving: &BTreeSet<ProcessId>,
    from: u32,
    larger: &Member,
) -> Layout {
    let mut layout = present.clone();
    let to = present.workers.iter().position(|&worker| worker == larger.contact());
    if to.is_none() {
        layout.workers[from as usize] = larger.contact();
    }
    let groups = BTreeSet::from_iter(leaving.iter().filter_map(|&id| graph.process(id).group.as_ref()));
    let goes = |process: ProcessId| {
        to.is_none()
            || leaving.contains(&process)
            || graph.process(process).group.as_ref().is_some_and(|group| groups.contains(group))
    };
    for (_, slot) in
        (0..).zip(&mut layout.slots).filter(|(process, slot)| slot.worker == from && goes(*process))
    {
        *slot =
            Slot { worker: to.map_or(from, |to| to as u32), thread: slot.thread % larger.profile.threads };
    }
    layout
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

/// A move that takes a process which has run out of room, with its group, to the roomiest worker that would do.
pub(super) fn for_outgrown(
    scope: &Scope,
    present: &Layout,
    placement: &Placement,
    pieces: &[PieceEntry],
    process: ProcessId,
) -> Option<Move> {
    let (present, graph) = (&present.for_new_run(scope), placement.graph());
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
    let candidates = candidates(scope, false).into_iter().map(|(_, member)| member);
    let to = candidates.filter(would_do).max_by_key(|member| member.status.room)?;
    let layout = handing_over(present, graph, &BTreeSet::from([process]), from, to);
    let cause = format!("process `{}` needs the room of another worker", graph.process(process).name);
    fits(scope, placement, &layout, pieces).then_some(Move::To(layout, cause.into()))
}
