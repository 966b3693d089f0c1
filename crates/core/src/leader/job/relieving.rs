//! Letting a worker go that is drained, slow or silent, and has not been lost.
//!
//! A spare takes over from a worker in two cases:
//!
//! - It is 90% busy, at under 70% of like workers' speed: after 1.5 s at a quarter of that speed, 3 s at half, or 6 s
//!   at 60%. Recent moves make that longer. It stays if every spare was slow in the last 30 s, or the job has
//!   `--no-balancing`.
//! - It is silent: after 1.2 s, or longer if its heartbeats have been irregular. If over a tenth of the others are
//!   silent too, or it has a sink that writes outside the store, it is instead lost after 3 s.
//!
//! Each takeover abandons the checkpoint that is under way, and only checkpoints free live input. So once a live job
//! has had none for 20 s, only a lost worker makes it abandon a second one.
//!
//! The design is explained in `journal/decisions/stragglers.md`.

use kahn_protocol::ledger::{Cause, Reason};
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::lifecycle::Interruption;
use super::moves::{self, Move};
use super::seats::plan_lives;
use super::state::{Job, State};
use crate::election::Loss;
use crate::leader::scope::Scope;

impl Job {
    /// As [`Job::successor`], for a life that could also wait.
    fn relief(&self, scope: &Scope, worker: Contact) -> Option<(Seat, Contact)> {
        self.placed().filter(|run| run.checkpoints.may_lose_another(scope))?;
        // A spare that is in trouble itself is better than none only once the worker is lost.
        let is_heard =
            |spare: Contact| scope.members.find(spare.id).is_some_and(|(_, it)| !it.is_quiet(scope.io.now));
        self.successor(scope, worker).filter(|&(_, spare)| is_heard(spare))
    }

    /// A worker has been silent for a moment. A needless life costs less than waiting until it is surely lost.
    pub fn doubt_worker(&mut self, scope: &mut Scope, worker: Contact) {
        let (Some(run), Some((seat, _))) = (self.placed(), self.relief(scope, worker)) else { return };
        // To what a user's sink writes, it would be a crash and a second writer.
        let writes_outside = |process| scope.job.sinks.get(process).is_some_and(|sink| sink.writes_outside);
        if !run.roster.processes_of(seat).iter().any(writes_outside) {
            self.replace(scope, worker, Interruption::Lost(vec![(worker, Loss::Silent)]));
        }
    }

    /// Hurries what a worker that is drained waits for: its own fresh floors, or else a checkpoint.
    pub(super) fn hurry_for(&mut self, scope: &mut Scope, leaver: Contact) {
        if self.placed().is_some_and(|run| run.handover.is_some()) {
            return;
        }
        let has_relief = self.relief(scope, leaver).is_some();
        let State::Placed(run) = &mut self.state else { return };
        if has_relief && run.hangs.is_empty() {
            run.begin_handover(scope, leaver, moves::drain_of(leaver));
        } else {
            run.checkpoints.urge(scope.io.now);
        }
    }

    /// Looks for a slow machine in the latest reading.
    pub(super) fn relieve_straggler(&mut self, scope: &mut Scope) {
        let (State::Placed(run), Some(placement)) = (&mut self.state, &mut self.placement) else { return };
        let is_watched = run.is_started() && scope.job.options.balance;
        let Some(window) = run.balance.as_ref().filter(|_| is_watched).and_then(|it| it.last_second()) else {
            return;
        };
        let speeds = placement.seat_speeds(scope, &run.roster.layout, &window);
        let Some((seat, speed)) = run.stragglers.review(&window, &speeds).filter(|_| run.handover.is_none())
        else {
            return;
        };
        let (worker, now) = (run.roster.layout.workers[seat as usize], scope.io.now);
        let Some((_, spare)) = self.relief(scope, worker) else { return };
        let (State::Placed(run), Some(placement)) = (&mut self.state, &mut self.placement) else { return };
        if !placement.costs.was_just_slow(spare.id, now) {
            placement.costs.limit_speed(worker.id, speed, now);
            let cause = format!("worker {} had {:.0}% of the usual speed", worker.address, 100.0 * speed);
            run.begin_handover(scope, worker, Reason::UnevenLoad.saying(cause));
        }
    }

    /// Its floors are fresh, or have been waited for. If the spare has gone meanwhile, nothing happens. A worker that is only
    /// slow is not worth a restart.
    pub(super) fn hand_over(&mut self, scope: &mut Scope, worker: Contact, cause: Cause) {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return };
        let Some(next @ (seat, spare)) = self.successor(scope, worker) else { return };
        if cause.reason != Reason::UnevenLoad {
            return self.replace(scope, worker, Interruption::Move(cause));
        } else if !run.seats.is_safe_to_move(seat) {
            return;
        }
        let mut workers = run.roster.layout.workers.clone();
        workers[seat as usize] = spare;
        let answer = plan_lives(scope, placement, (&run.roster, &workers), &[seat], &[]);
        self.then(scope, answer, move |job, scope, plans| {
            let is_safe = job.placed().is_some_and(|run| run.seats.is_safe_to_move(seat));
            if plans.is_ok() && is_safe && job.successor(scope, worker) == Some(next) {
                job.replace(scope, worker, Interruption::Move(cause));
            }
        });
    }

    pub(super) fn make_move(&mut self, scope: &mut Scope, planned: Option<Move>) {
        match (planned, &mut self.placement) {
            (Some(Move::To(layout, cause)), Some(placement)) => {
                placement.wish = Some(layout);
                self.restart(scope, Interruption::Move(cause));
            }
            (Some(Move::Off(leaver, cause)), _) => {
                let must_wait = self.placed().is_some_and(|run| {
                    let awaits_floors = run.hangs.is_empty() && self.successor(scope, leaver).is_some();
                    run.is_started() && (awaits_floors || !run.checkpoints.may_lose_another(scope))
                });
                if !must_wait {
                    self.replace(scope, leaver, Interruption::Move(cause));
                }
            }
            _ => {}
        }
    }
}
