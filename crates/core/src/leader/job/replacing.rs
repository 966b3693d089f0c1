//! Letting one worker go: by a [new life](super::seats) in its seat while the others run on, or else by a new run.

use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::attendance;
use super::lifecycle::Interruption;
use super::moves::Move;
use super::purpose::Purpose;
use super::state::{Job, State};
use crate::leader::scope::Scope;

impl Job {
    /// A worker's seat and the spare that would take it, if the run can go on in that way.
    fn successor(&self, scope: &Scope, worker: Contact) -> Option<(Seat, Contact)> {
        let (run, placement) = self.placed().zip(self.placement.as_ref())?;
        let seat = run.roster.seat_of(worker)?;
        let may_go_on = matches!(self.purpose, Purpose::Work)
            && scope.job.pause.is_none()
            && run.keepers.is_some()
            && attendance::old_start(scope, placement.graph()).is_none()
            && self.deaths.awaited(scope, placement.graph()).is_none();
        Some((seat, may_go_on.then(|| run.seats.spare_for(scope, placement, &run.roster, seat))??))
    }

    pub(super) fn replace(&mut self, scope: &mut Scope, worker: Contact, interruption: Interruption) {
        let (Some((seat, spare)), is_hit) = (self.successor(scope, worker), self.hit_by(&interruption))
        else {
            return self.restart(scope, interruption);
        };
        let (State::Placed(run), Some(placement)) = (&mut self.state, &mut self.placement) else { return };
        tracing::info!("worker {} takes the seat of {} in {}", spare.address, worker.address, scope.name);
        run.unseat(scope, seat, spare);
        self.lifecycle.note_life(seat, worker, spare);
        placement.queued.note_restart();
        self.deaths.tried_at = scope.io.now;
        self.retries.note_end(scope.io.now);
        self.note_interruption(scope, interruption, &is_hit);
    }

    /// Hurries what a worker that is drained waits for. A new life needs only fresh floors.
    pub(super) fn hurry_for(&mut self, scope: &mut Scope, leaver: Contact) {
        let has_successor = self.successor(scope, leaver).is_some();
        let State::Placed(run) = &mut self.state else { return };
        let needs_checkpoint = !has_successor || run.checkpoints.is_overdue() || !run.hangs.is_empty();
        match run.keepers.as_mut().filter(|_| !needs_checkpoint) {
            Some(keepers) => keepers.urge(scope, &run.roster),
            None => run.checkpoints.urge(scope.io.now),
        }
    }

    pub(super) fn make_move(&mut self, scope: &mut Scope, planned: Option<Move>) {
        match (planned, &mut self.placement) {
            (Some(Move::To(layout, cause)), Some(placement)) => {
                placement.wish = Some(layout);
                self.restart(scope, Interruption::Move(cause));
            }
            (Some(Move::Off(leaver, cause)), _) => {
                // Each life abandons a checkpoint, and only those free live input. So one that can wait abandons no second.
                let is_overdue =
                    self.placed().is_some_and(|run| run.is_started() && run.checkpoints.is_overdue());
                if !is_overdue {
                    self.replace(scope, leaver, Interruption::Move(cause));
                }
            }
            _ => {}
        }
    }
}
