//! Letting one worker go: by a [new life](super::seats) in its seat while the others run on, or else by a new run.

use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::attendance;
use super::lifecycle::Interruption;
use super::purpose::Purpose;
use super::state::{Job, State};
use crate::leader::scope::Scope;

impl Job {
    /// A worker's seat and the spare that would take it, if the run can go on in that way.
    pub(super) fn successor(&self, scope: &Scope, worker: Contact) -> Option<(Seat, Contact)> {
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
}
