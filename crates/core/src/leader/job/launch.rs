//! Having a run's plans made, and sending them to its workers.

use std::collections::BTreeMap;

use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::lives::Seat;
use kahn_protocol::time::{SECOND, Time};

use super::attempt::{Attempt, Basis};
use super::candidates::candidates;
use super::fitting::search;
use super::floors::Whole;
use super::placement::{Lack, Placement};
use super::planning::{Plans, Shortage};
use super::roster::{Post, Roster};
use crate::leader::beside::Place;
use crate::leader::members::Share;
use crate::leader::scope::Scope;

/// A job that could not be placed is tried again whenever workers or memory come, and otherwise after the longer of
/// these rests.
const LEAST_REST: Time = SECOND;
const REST_PER_WORK: Time = 4;

/// A try that is under way, or waits for its turn.
pub(super) struct Try {
    /// Large jobs take turns. Side by side they would all take the same workers, and share out the same free memory.
    place: Option<Place>,
    attempt: Option<Attempt<Result<Plans, Shortage>>>,
}

impl Try {
    fn has_turn(&self, scope: &Scope) -> bool {
        self.place.as_ref().is_none_or(|place| scope.own.launches.is_first(place))
    }
}

#[derive(Default)]
pub(super) struct Launch {
    /// A job that comes to wait for anything else must drop it.
    pub open: Option<Try>,
    began: Time,
    /// Set while the last try stands refused.
    retry_at: Option<Time>,
}

impl Launch {
    pub fn is_planning(&self, scope: &Scope) -> bool {
        self.open.as_ref().is_some_and(|open| {
            !open.has_turn(scope) || open.attempt.as_ref().is_some_and(|attempt| !attempt.answer.is_ready())
        })
    }

    pub fn is_refused(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn advance(
        &mut self,
        scope: &mut Scope,
        open: Option<Try>,
        placement: &mut Placement,
        pieces: &[PieceEntry],
        floors: Option<&Whole>,
    ) -> Result<Roster, Shortage> {
        let now = scope.io.now;
        let is_resting = self.retry_at.is_some_and(|at| now < at) && scope.members.changed_at() <= self.began;
        if is_resting && open.is_none() {
            return Err(Shortage::Unknown);
        }
        let fresh =
            || Try { place: placement.is_large(scope).then(|| scope.own.launches.join()), attempt: None };
        let mut open = open.unwrap_or_else(fresh);
        let basis = |job| Basis::new(job, floors.map_or(&[], std::slice::from_ref), |_| true);
        if open.attempt.is_none() && open.has_turn(scope) {
            (open.attempt, self.began) = (Some(attempt(scope, placement, pieces, basis(scope.job))), now);
        }
        let Some((answer, attempt)) = Attempt::finish(&mut open.attempt) else {
            self.open = Some(open);
            return Err(Shortage::Unknown);
        };
        self.retry_at = None;
        let present = basis(scope.job);
        match answer {
            Ok(plans) if attempt.still_fits(scope, placement, &present, &plans.parts) => {
                Ok(send(scope, placement, plans, floors))
            }
            Err(shortage) if attempt.is_of_present(scope, &present) => {
                self.retry_at = Some(now + LEAST_REST.max(REST_PER_WORK * (now - self.began)));
                Err(shortage)
            }
            _ => Err(Shortage::Unknown),
        }
    }
}

fn attempt(
    scope: &mut Scope,
    placement: &mut Placement,
    pieces: &[PieceEntry],
    basis: Basis,
) -> Attempt<Result<Plans, Shortage>> {
    placement.note_checkpoint(pieces);
    // It has been submitted again, perhaps to larger workers.
    if matches!(placement.lack, Lack::Workers(..)) && scope.job.most_workers == 0 {
        placement.lack = Lack::None;
    }
    let all = candidates(scope, true);
    if all.windows(2).any(|two| two[0].1.contact().address.ip() != two[1].1.contact().address.ip()) {
        placement.costs.presume_dear_bytes();
    }
    let answer = placement.ask(scope, pieces, |scope, placement, pieces| {
        let (trusted, all) = (candidates(scope, false), candidates(scope, true));
        let has_suspects = trusted.len() < all.len();
        match search(scope, placement, trusted, pieces) {
            Err(_) if has_suspects => search(scope, placement, all, pieces),
            plans => plans,
        }
    });
    Attempt::new(scope, placement, basis, answer)
}

fn send(scope: &mut Scope, placement: &mut Placement, plans: Plans, floors: Option<&Whole>) -> Roster {
    let Plans { layout, parts } = plans;
    let has_turn = matches!(placement.lack, Lack::Turn(_));
    let mut roster = Roster::new(scope.run, layout.clone(), BTreeMap::new());
    roster.note_windows(placement.graph(), &parts);
    for (index, (link, reserved, mut plan)) in parts.into_iter().enumerate() {
        if !plan.shards.is_empty() {
            floors.inspect(|floors| floors.restore_in(&mut plan));
            scope.members.add_run(
                link,
                plan.tenure(),
                Share { seat: plan.index, reserved, has_turn, ..Share::default() },
            );
            scope.io.send(link, Control::Prepare(Box::new(plan)));
            roster.posts.insert(index as Seat, Post { link, life: 0, is_briefed: true });
        }
    }
    if has_turn {
        placement.lack = Lack::None;
    }
    (placement.last, placement.wish) = (Some(layout), None);
    roster
}
