//! Moving seats from workers that are drained, slow or silent, and have not been lost. Any number move at once.
//!
//! [`relief`](super::relief) says which are slow. A spare takes over from a silent one after 1.2 s, or longer if its
//! heartbeats have been irregular. If over a tenth of the others are silent too, or it has a sink that writes outside the
//! store, it is instead lost after 3 s.
//!
//! Each takeover abandons the checkpoint that is under way, and only checkpoints free live input. So once a live job
//! has had none for 20 s, only a lost worker makes it abandon a second one.
//!
//! The design is explained in `journal/decisions/stragglers.md`.

use kahn_protocol::ledger::Cause;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::NEVER;

use super::candidates::candidates;
use super::lifecycle::Interruption;
use super::moves::{self, Handover, Move};
use super::seats::{has_floors, has_room_for, plan_lives};
use super::state::{Job, State};
use crate::election::Loss;
use crate::leader::scope::Scope;

impl Job {
    /// As [`Job::successor`], for a life that could also wait.
    fn relief(&self, scope: &Scope, seat: Seat) -> Option<Contact> {
        self.placed().filter(|run| run.checkpoints.may_lose_another(scope))?;
        // A host that is in trouble itself is better than none only once the worker is lost.
        let is_heard =
            |host: &Contact| scope.members.find(host.id).is_some_and(|(_, it)| !it.is_quiet(scope.io.now));
        self.successor(scope, seat).filter(is_heard)
    }

    /// A worker has been silent for a moment. A needless life costs less than waiting until it is surely lost.
    pub fn doubt_worker(&mut self, scope: &mut Scope, worker: Contact) {
        // To what a user's sink writes, it would be a crash and a second writer.
        let Some(run) = self.placed() else { return };
        let writes_outside = |seat| {
            let mut sinks = scope.job.sinks_by_process();
            sinks.any(|(process, sink)| sink.writes_outside && run.roster.index_of(process) as Seat == seat)
        };
        let may_host = |host| scope.own.spreads_seats || run.roster.seats_of(host).is_empty();
        let is_free = |&seat: &Seat| self.relief(scope, seat).is_some_and(may_host) && !writes_outside(seat);
        // One at a time, since the next may then have nowhere to go.
        if let Some(seat) = run.roster.seats_of(worker).into_iter().find(is_free) {
            self.replace_seats(scope, &[seat], Interruption::Lost(vec![(worker, Loss::Silent)]));
        }
    }

    /// Hurries what a worker that is drained waits for: its own fresh floors, or else a checkpoint.
    pub(super) fn hurry_for(&mut self, scope: &mut Scope, leaver: Contact) {
        for seat in self.placed().map(|run| run.roster.seats_of(leaver)).unwrap_or_default() {
            let has_relief =
                self.placed().is_some_and(|run| !run.is_moving(seat)) && self.relief(scope, seat).is_some();
            let State::Placed(run) = &mut self.state else { return };
            if has_relief && run.hangs.is_empty() {
                run.begin_handover(scope, seat, None, moves::drain_of(leaver));
            } else if run.is_started() && !run.is_moving(seat) {
                run.checkpoints.urge(scope.io.now);
            }
        }
    }

    /// Whether a seat could move now, at no risk of a restart.
    pub(super) fn may_move(&self, scope: &Scope, seat: Seat) -> bool {
        self.placed().is_some_and(|run| !run.is_moving(seat)) && self.is_free_to_go(scope, seat)
    }

    pub(super) fn is_free_to_go(&self, scope: &Scope, seat: Seat) -> bool {
        self.placed().is_some_and(|run| {
            run.roster
                .posts
                .get(&seat)
                .is_some_and(|post| has_floors(scope, &run.roster, seat, Some(post.life)))
                && self.may_have_lives(scope)
                && !run.awaits_calm(scope)
                && run.seats.is_safe_to_move(&run.roster, seat)
        })
    }

    /// Whether a worker could take a seat now, beside any that it has.
    pub(super) fn may_host(&self, scope: &Scope, seat: Seat, host: Contact) -> bool {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return false };
        let member = candidates(scope, false).into_iter().find(|(_, member)| member.contact() == host);
        member.is_some_and(|(_, member)| {
            host != run.roster.worker(seat)
                && !member.is_quiet(scope.io.now)
                && has_room_for(scope, placement, &run.roster, seat, member)
        })
    }

    /// Begins to move a seat, by a [copy](super::copies) if it may have one, and returns whether it could. The seat stays if that has changed once its floors are fresh.
    pub fn move_seat(&mut self, scope: &mut Scope, seat: Seat, host: Contact, cause: Cause) -> bool {
        let may_move = self.may_move(scope, seat) && self.may_host(scope, seat, host);
        if may_move
            && !self.begin_copy(scope, seat, host, &cause)
            && let State::Placed(run) = &mut self.state
        {
            run.begin_handover(scope, seat, Some(host), cause);
        }
        may_move
    }

    /// Goes on with the seats whose floors are fresh, or have been waited for.
    pub(super) fn hand_over(&mut self, scope: &mut Scope) {
        while let State::Placed(run) = &mut self.state
            && let Some((&seat, handover)) =
                run.handovers.iter_mut().find(|(_, it)| scope.io.now >= it.deadline)
        {
            handover.deadline = NEVER;
            let Handover { host, cause, .. } = handover.clone();
            match host {
                Some(host) => {
                    if !self.begin_copy(scope, seat, host, &cause) {
                        self.try_plan(scope, seat, host, cause)
                    }
                }
                None => {
                    run.handovers.remove(&seat);
                    if self.successor(scope, seat).is_some() {
                        self.replace_seats(scope, &[seat], Interruption::Move(cause));
                    }
                }
            }
        }
    }

    /// A seat that need not move is not worth a restart, so it goes only if it is known to fit.
    fn try_plan(&mut self, scope: &mut Scope, seat: Seat, host: Contact, cause: Cause) {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return };
        let (mut workers, post) = (run.roster.layout.workers.clone(), run.roster.posts[&seat]);
        workers[seat as usize] = host;
        let answer = plan_lives(scope, placement, (&run.roster, &workers), &[seat], &[]);
        self.then(scope, answer, move |job, scope, plans| {
            let State::Placed(run) = &mut job.state else { return };
            if run.roster.posts.get(&seat) != Some(&post) {
                return;
            }
            run.handovers.remove(&seat);
            // The plan took no account of another that is on its way there.
            let is_promised = run.roster.seats_of(host).iter().any(|&other| !run.seats.is_planned(other));
            if plans.is_ok()
                && !is_promised
                && job.is_free_to_go(scope, seat)
                && job.may_host(scope, seat, host)
            {
                job.give_seat(scope, seat, (host, None), Some(cause));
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
                    let awaits_floors = run.hangs.is_empty()
                        && run
                            .roster
                            .seats_of(leaver)
                            .iter()
                            .any(|&seat| self.successor(scope, seat).is_some());
                    run.is_in_service() && (awaits_floors || !run.checkpoints.may_lose_another(scope))
                });
                if !must_wait {
                    self.replace(scope, leaver, Interruption::Move(cause));
                }
            }
            _ => {}
        }
    }
}
