//! Whether other workers have room for a job as it runs now, with its backlogs.

use std::collections::BTreeMap;

use kahn_network::placement::place;
use kahn_protocol::usage::Usage;

use super::candidates::{Chosen, Promised};
use super::placement::Placement;
use super::roster::Layout;
use crate::io::Link;
use crate::leader::members::Member;
use crate::leader::scope::Scope;
use crate::plan::can_keep_unpaced;

/// By process, without its backlogs.
fn needs_of_memory(placement: &Placement) -> Vec<u64> {
    let reserved = placement.loaded.least_memory.iter().zip(0..);
    reserved.map(|(bytes, process)| bytes + placement.states.undeclared(process)).collect()
}

/// By process.
fn needs(placement: &Placement) -> Vec<u64> {
    let own = needs_of_memory(placement).into_iter().enumerate();
    own.map(|(process, bytes)| bytes + placement.queued.of(process)).collect()
}

/// What each of the job's workers has set aside beyond its processes' own, such as for the tokens of a firing.
fn overhead(scope: &Scope, placement: &Placement) -> u64 {
    let shares = scope.members.iter().flat_map(|(_, member)| member.shares(scope.run));
    let (reserved, workers) =
        shares.fold((0, 0), |(bytes, count), share| (bytes + share.reserved, count + 1));
    reserved.saturating_sub(placement.loaded.least_memory.iter().sum()) / u64::max(workers, 1)
}

/// Says why, if the job could not go on with only these workers. Otherwise adds what it would take.
pub(super) fn check(
    scope: &Scope,
    placement: &Placement,
    candidates: Chosen,
    promised: &mut Promised,
) -> Result<(), String> {
    let usual = placement.choose(scope, candidates.clone());
    let taken = try_on(scope, placement, &usual, promised)
        .or_else(|_| try_on(scope, placement, &placement.roomiest(scope, candidates, promised), promised))?;
    taken.into_iter().for_each(|(link, bytes)| *promised.entry(link).or_default() += bytes);
    Ok(())
}

/// What the job would take on just these workers.
pub(super) fn try_on(
    scope: &Scope,
    placement: &Placement,
    chosen: &Chosen,
    promised: &Promised,
) -> Result<Promised, String> {
    if let Some(why) = placement.known_lack(scope, chosen) {
        return Err(why);
    }
    let (needs, mut hosts) = (needs(placement), placement.hosts(scope, chosen));
    let overhead = overhead(scope, placement);
    for (host, (link, member)) in hosts.iter_mut().zip(chosen) {
        let queued: u64 = member.other_runs(scope.run).map(|share| share.queued).sum();
        // It holds no more of that than the memory which is not free.
        let unreserved = host.memory.saturating_sub(member.status.room);
        let promised = promised.get(link).copied().unwrap_or(0);
        // A job that is alone may overdraw for that.
        let is_shared = promised > 0 || member.other_runs(scope.run).next().is_some();
        let taken = queued.min(unreserved) + promised + if is_shared { overhead } else { 0 };
        host.memory = host.memory.saturating_sub(taken);
    }
    // Only backlogs can go to a disk.
    if chosen.iter().any(|(_, member)| member.status.disk_room > 0) {
        place(placement.graph(), &needs_of_memory(placement), &hosts).map_err(|why| why.to_string())?;
        hosts.iter_mut().zip(chosen).for_each(|(host, (_, member))| host.memory += member.status.disk_room);
    }
    let slots = place(placement.graph(), &needs, &hosts).map_err(|why| why.to_string())?;
    let mut taken = vec![0; chosen.len()];
    slots.iter().zip(needs).for_each(|(slot, bytes)| taken[slot.worker as usize] += bytes);
    let beyond = |((link, member), bytes): (&(Link, &Member), u64)| {
        let held = member.held(scope.run);
        (*link, if bytes > 0 { (bytes + overhead).saturating_sub(held) } else { 0 })
    };
    Ok(chosen.iter().zip(taken).map(beyond).collect())
}

/// Whether each worker to which a move brings processes has room for all of its share, in memory or on its disk.
pub(super) fn has_room(scope: &Scope, placement: &Placement, present: &Layout, next: &Layout) -> bool {
    let mut shares = BTreeMap::<_, (u64, bool)>::new();
    let needs =
        needs(placement).into_iter().zip(0..).map(|(bytes, id)| bytes.max(placement.states.room_for(id)));
    for ((slot, before), bytes) in next.slots.iter().zip(&present.slots).zip(needs) {
        let (share, gains) = shares.entry(next.workers[slot.worker as usize]).or_default();
        *share += bytes;
        *gains |= next.workers[slot.worker as usize] != present.workers[before.worker as usize];
    }
    shares.into_iter().filter(|(_, (_, gains))| *gains).all(|(worker, (share, _))| {
        scope.members.find(worker.id).is_some_and(|(_, member)| {
            let held = member.held(scope.run);
            share <= member.status.room + member.status.disk_room + held
        })
    })
}

/// Whether a worker that takes a seat with this usage, beside seats with those, could go on keeping the floors and tokens of
/// all. Otherwise it would drop some, and those seats could then neither move nor be replaced.
pub(super) fn leaves_floors<'a>(host: &Member, guest: &Usage, own: impl Iterator<Item = &'a Usage>) -> bool {
    let floors = |usage: &Usage| usage.floors.map_or(0, |floors| floors.bytes);
    // Each seat reports the floors of its whole worker.
    let Some(kept) = own.map(floors).max().map(|kept| kept + floors(guest)) else { return true };
    let (limit, queued) =
        (host.profile.memory, guest.kinds.values().map(|kind| kind.queued_bytes).sum::<u64>());
    kept <= limit / 2 && floors(guest) + queued + (kept / 2).max(limit / 8) <= host.status.room
}

/// Whether an unpaced run has the memory to take up floors.
pub(super) fn could_keep(scope: &Scope, placement: &Placement, layout: &Layout) -> bool {
    let workers: Option<Chosen> = layout.workers.iter().map(|worker| scope.members.find(worker.id)).collect();
    workers.is_some_and(|workers| {
        can_keep_unpaced(placement.graph(), &layout.slots, &placement.hosts(scope, &workers))
    })
}
