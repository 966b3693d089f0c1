//! Letting one worker go: by a [new life](super::seats) in each of its seats while the others run on, or else by a new run.

use kahn_protocol::ledger::Cause;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::attendance;
use super::lifecycle::Interruption;
use super::purpose::Purpose;
use super::seats::Heir;
use super::state::{Job, State};
use crate::leader::scope::Scope;

impl Job {
    /// Whether its run could go on with new lives.
    pub(super) fn may_have_lives(&self, scope: &Scope) -> bool {
        self.placed().zip(self.placement.as_ref()).is_some_and(|(run, placement)| {
            matches!(self.purpose, Purpose::Work)
                && scope.job.pause.is_none()
                && run.keepers.is_some()
                && attendance::old_start(scope, placement.graph()).is_none()
                && self.deaths.awaited(scope, placement.graph()).is_none()
        })
    }

    /// The worker that would take a seat, if the run can go on in that way.
    pub(super) fn successor(&self, scope: &Scope, seat: Seat) -> Option<Contact> {
        let (run, placement) = self.placed().zip(self.placement.as_ref())?;
        // A run that has taken up floors on its way has not kept the tokens from before that.
        let is_served = run.keeps_time(scope) || run.seats.is_safe_to_move(&run.roster, seat);
        (is_served && self.may_have_lives(scope))
            .then(|| run.seats.host_for(scope, placement, (&run.roster, &run.usage), seat))?
    }

    pub(super) fn replace(&mut self, scope: &mut Scope, worker: Contact, interruption: Interruption) {
        let seats = self.placed().map(|run| run.roster.seats_of(worker)).unwrap_or_default();
        self.replace_seats(scope, &seats, interruption);
    }

    /// The job pauses until these have new lives.
    pub(super) fn replace_seats(&mut self, scope: &mut Scope, seats: &[Seat], interruption: Interruption) {
        let is_hit = self.hit_by(&interruption);
        let has_given = |&seat: &Seat| {
            self.take_over(scope, seat, false)
                || self
                    .successor(scope, seat)
                    .map(|host| self.give_seat(scope, seat, (host, None), None))
                    .is_some()
        };
        if seats.is_empty() || !seats.iter().all(has_given) {
            self.restart_run(scope);
        } else {
            self.deaths.tried_at = scope.io.now;
            self.retries.note_end(scope.io.now);
            self.placement.iter_mut().for_each(|placement| placement.queued.note_restart());
        }
        self.note_interruption(scope, interruption, &is_hit);
    }

    /// Logs a seat's next life. With a cause it only moves, and the job does not pause for it.
    pub(super) fn give_seat(
        &mut self,
        scope: &mut Scope,
        seat: Seat,
        heir @ (host, _): Heir,
        moved_for: Option<Cause>,
    ) {
        let State::Placed(run) = &mut self.state else { return };
        let last = run.roster.worker(seat);
        tracing::info!("worker {} takes the seat of {} in {}", host.address, last.address, scope.name);
        if moved_for.is_none() {
            self.lifecycle.note_life(seat, last, host);
        }
        run.unseat(scope, seat, heir, moved_for);
    }
}
