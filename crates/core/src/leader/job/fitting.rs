//! Looking for workers on which a job [has a plan](plan).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::lives::Seat;

use super::candidates::{Chosen, Promised, among, candidates, contacts};
use super::placement::Placement;
use super::planning::{Plans, Shortage, Terms, plan};
use super::room;
use super::roster::{Layout, Post, Roster};
use super::succession::same_slots;
use crate::leader::beside::Pending;
use crate::leader::members::Member;
use crate::leader::scope::Scope;

/// Tries the layout that a move wants, and then the usual workers, the roomiest, the largest, and those with disks.
pub(super) fn search(
    scope: &Scope,
    placement: &Placement,
    candidates: Chosen,
    pieces: &[PieceEntry],
) -> Result<Plans, Shortage> {
    let wished =
        placement.wish.as_ref().and_then(|wish| laid_out(scope, placement, &candidates, wish, pieces));
    if let Some(plans) = wished {
        return Ok(plans);
    }
    let on = |chosen: Chosen| plan(scope, placement, pieces, &chosen, Terms::Anywhere);
    let usual = placement.choose(scope, candidates.clone());
    let roomiest = placement.roomiest(scope, candidates.clone(), &Promised::new());
    let is_other = roomiest.iter().any(|(link, _)| !usual.iter().any(|(taken, _)| taken == link));
    let holds = |chosen| room::try_on(scope, placement, chosen, &Promised::new()).is_ok();
    let needs_roomiest = is_other && !holds(&usual) && holds(&roomiest);
    let (first, second) = if needs_roomiest { (roomiest, usual) } else { (usual, roomiest) };
    let planned = match on(first) {
        Err(Shortage::Lasting(_)) if is_other => on(second),
        Err(shortage) if is_other => on(second).or(Err(shortage)),
        planned => planned,
    };
    let Err(mut shortage) = planned else { return planned };
    let wanted = scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize);
    let mut largest = candidates;
    largest.sort_by_key(|(_, member)| Reverse(member.profile.memory));
    // Larger workers may only be busy with other jobs.
    if shortage.is_of_size() {
        match on(placement.choose(scope, largest.iter().copied().take(wanted).collect())) {
            Err(other) => shortage = other,
            planned => return planned,
        }
    }
    let has_tokens = pieces.iter().any(|piece| piece.tokens.is_some());
    for chosen in with_disks(&largest, wanted).filter(|_| has_tokens) {
        match on(placement.choose(scope, chosen)) {
            Err(other) if shortage.is_of_size() && !other.is_of_size() => shortage = other,
            Err(_) => {}
            planned => return planned,
        }
    }
    Err(shortage)
}

fn laid_out(
    scope: &Scope,
    placement: &Placement,
    candidates: &Chosen,
    layout: &Layout,
    pieces: &[PieceEntry],
) -> Option<Plans> {
    let layout = layout.for_new_run(scope);
    plan(scope, placement, pieces, &among(candidates, &layout.workers)?, Terms::Exactly(&layout.slots)).ok()
}

/// Whether a run could be restored with just this layout. A move is only made to one that could.
pub(super) fn fits(scope: &Scope, placement: &Placement, layout: &Layout, pieces: &[PieceEntry]) -> bool {
    laid_out(scope, placement, &candidates(scope, true), layout, pieces).is_some()
}

/// This layout, or if these pieces don't fit in that, any of the same workers in which they do.
pub(super) fn refitted(
    scope: &Scope,
    placement: &Placement,
    layout: &Layout,
    pieces: &[PieceEntry],
) -> Option<Layout> {
    let chosen = among(&candidates(scope, true), &layout.workers)?;
    Some(plan(scope, placement, pieces, &chosen, Terms::Alone(Some(&layout.slots))).ok()?.layout)
}

/// Whether a run's workers could restore these pieces, or those that a drain leaves could.
pub(super) fn could_restore(
    scope: &mut Scope,
    placement: &Placement,
    roster: &Roster,
    pieces: &[PieceEntry],
) -> Pending<bool> {
    let restored = roster.layout.restored_weights(pieces);
    // Planning is dear, and no token takes twice its weight.
    let is_roomy = |(&seat, &Post { link, .. }): (&Seat, &Post)| {
        scope.members.get(link).is_none_or(|member| {
            let reserved: u64 = member.runs.values().map(|share| share.reserved).sum();
            let taken = reserved + scope.members.leading_bytes();
            2 * restored[seat as usize] <= member.profile.memory.saturating_sub(taken)
        })
    };
    if roster.posts.iter().all(is_roomy) {
        return Pending::ready(true);
    }
    let (layout, has_leaver) = (roster.layout.clone(), roster.leaver(scope).is_some());
    placement.ask(scope, pieces, move |scope, placement, pieces| {
        // A worker that has gone had none of its processes.
        let members: Chosen =
            layout.workers.iter().filter_map(|worker| scope.members.find(worker.id)).collect();
        let slots = same_slots(&layout, &contacts(&members));
        // A restore waits for what other jobs hold, and a job that doesn't fit with no tokens gains nothing by a refusal.
        let fits = |pieces| plan(scope, placement, pieces, &members, Terms::Alone(slots.as_deref())).is_ok();
        fits(pieces)
            || !fits(&[])
            || has_leaver && search(scope, placement, candidates(scope, true), pieces).is_ok()
    })
}

/// Choices of so many of these, which are in order of memory. Ever more of them are taken for their disks instead.
fn with_disks<'a>(largest: &Chosen<'a>, wanted: usize) -> impl Iterator<Item = Chosen<'a>> {
    // One that has just joined has yet to say what room it has.
    let unknown = |member: &Member| member.profile.set_aside > 0 && member.most_disk.unwrap_or(0) == 0;
    let mut disks = largest.clone();
    disks.retain(|(_, member)| largest.len() > wanted && (member.disk > 0 || unknown(member)));
    disks.sort_by_key(|(_, member)| Reverse(member.disk));
    let most = disks.len().min(wanted);
    let counts = std::iter::successors((most > 0).then_some(1), move |&count| {
        (count < most).then(|| most.min(2 * count))
    });
    counts.map(move |count| {
        let taken = BTreeSet::from_iter(disks[..count].iter().map(|&(link, _)| link));
        let others = largest.iter().filter(|(link, _)| !taken.contains(link));
        disks[..count].iter().chain(others).take(wanted).copied().collect()
    })
}
