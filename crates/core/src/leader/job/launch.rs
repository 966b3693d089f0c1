//! Sending a run's plans to its workers.

use std::collections::BTreeMap;

use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::time::{SECOND, Time};

use super::candidates::candidates;
use super::fitting::search;
use super::floors::Whole;
use super::placement::{Lack, Placement};
use super::planning::{Plans, Shortage};
use super::roster::Roster;
use crate::leader::members::Share;
use crate::leader::scope::Scope;

/// A job that could not be placed is tried again this often, and whenever workers or memory come.
const RETRY: Time = SECOND;

pub(super) fn launch(
    scope: &mut Scope,
    placement: &mut Placement,
    pieces: &[PieceEntry],
    floors: Option<&Whole>,
) -> Result<Roster, Shortage> {
    let now = scope.io.now;
    if placement
        .tried_at
        .is_some_and(|tried_at| now < tried_at + RETRY && scope.members.changed_at() <= tried_at)
    {
        return Err(Shortage::Unknown);
    }
    placement.tried_at = Some(now);
    placement.note_checkpoint(pieces);
    // It has been submitted again, perhaps to larger workers.
    if matches!(placement.lack, Lack::Workers(..)) && scope.job.most_workers == 0 {
        placement.lack = Lack::None;
    }
    let (trusted, all) = (candidates(scope, false), candidates(scope, true));
    if all.windows(2).any(|two| two[0].1.contact().address.ip() != two[1].1.contact().address.ip()) {
        placement.costs.presume_dear_bytes();
    }
    let has_suspects = trusted.len() < all.len();
    let Plans { layout, parts } = match search(scope, placement, trusted, pieces) {
        Err(_) if has_suspects => search(scope, placement, all, pieces),
        plans => plans,
    }?;
    let has_turn = matches!(placement.lack, Lack::Turn(_));
    let mut roster = Roster::new(scope.run, layout.clone(), BTreeMap::new());
    roster.note_windows(placement.graph(), &parts);
    for (index, (link, reserved, mut plan)) in parts.into_iter().enumerate() {
        if !plan.shards.is_empty() {
            floors.inspect(|floors| floors.restore_in(&mut plan));
            scope.members.add_run(
                link,
                scope.run,
                Share { life: (plan.index, 0), reserved, queued: 0, has_turn },
            );
            scope.io.send(link, Control::Prepare(Box::new(plan)));
            roster.links.insert(link, index);
        }
    }
    if has_turn {
        placement.lack = Lack::None;
    }
    (placement.last, placement.wish, placement.tried_at) = (Some(layout), None, None);
    Ok(roster)
}
