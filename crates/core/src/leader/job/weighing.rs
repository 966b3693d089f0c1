//! Steps of a running job that must first be [planned](crate::leader::beside). The run goes on meanwhile.

use kahn_network::ProcessId;
use kahn_protocol::ledger::Reason;
use kahn_protocol::time::Time;

use super::balance::Idea;
use super::fitting::fits;
use super::moves::Move;
use super::roster::Layout;
use super::spreading;
use super::state::{Job, State};
use crate::leader::beside::Pending;
use crate::leader::scope::Scope;

impl Job {
    /// As [`Job::then`], but the answer counts only while the run still has this layout's workers, all at work.
    fn then_if_unchanged<T: Send + 'static>(
        &mut self,
        scope: &mut Scope,
        answer: Pending<Option<T>>,
        step: impl FnOnce(&mut Self, &mut Scope, Option<T>) + Send + 'static,
    ) {
        let seats =
            |job: &Self| job.placed().map(|run| (run.roster.layout.workers.clone(), run.is_started()));
        let before = seats(self);
        self.then(scope, answer, move |job, scope, answer| {
            let is_unchanged = seats(job) == before;
            step(job, scope, answer.filter(|_| is_unchanged))
        });
    }

    /// Looks for a move that gives room to the cycles that have long been parked.
    pub(super) fn spread_backlogs(&mut self, scope: &mut Scope) {
        let (State::Placed(run), Some(placement)) = (&mut self.state, &self.placement) else { return };
        let mut parked = run.findings.exhaustion.take_lasting(scope.io.now);
        parked.retain(|cycle| self.spreads.allows(scope.io.now, cycle.processes[0]));
        if parked.is_empty() || self.purpose.is_audit() {
            return;
        }
        run.findings.exhaustion.is_weighed = true;
        let least: Vec<ProcessId> = parked.iter().map(|cycle| cycle.processes[0]).collect();
        let (layout, pieces) = (run.roster.layout.clone(), self.manifests.pieces().unwrap_or_default());
        let answer = placement.ask(scope, pieces, move |scope, placement, pieces| {
            spreading::for_backlogs(scope, &layout, placement, pieces, &parked)
        });
        self.then_if_unchanged(scope, answer, move |job, scope, planned| {
            if planned.is_some() {
                least.into_iter().for_each(|process| job.spreads.note(scope.io.now, process));
                job.make_move(scope, planned);
            } else if let State::Placed(run) = &mut job.state {
                run.findings.exhaustion.note_weighed(scope.io.now);
            }
        });
    }

    /// Makes any move that is due, now that the run could be restored from where it was when a checkpoint or else a rise
    /// of floors `began`.
    pub(super) fn move_after(&mut self, scope: &mut Scope, is_checkpoint: bool, began: Time) {
        let (State::Placed(run), Some(placement)) = (&self.state, &self.placement) else { return };
        if let Some(leaver) = run.roster.leaver(scope).filter(|_| run.balance.is_some()) {
            return self.make_move(scope, Some(super::moves::for_leaver(leaver)));
        }
        let pieces = self.manifests.pieces().filter(|_| is_checkpoint).unwrap_or_default();
        let answer = match run.wants_newcomers(scope, began) {
            true => placement.ask(scope, pieces, |scope, placement, pieces| {
                placement.with_newcomers(scope, pieces).filter(|next| fits(scope, placement, next, pieces))
            }),
            false => Pending::ready(None),
        };
        self.then_if_unchanged(scope, answer, move |job, scope, layout| {
            if let Some(layout) = layout {
                let cause = Reason::WorkersChanged.saying("more workers have joined");
                job.make_move(scope, Some(Move::To(layout, cause)));
            } else if let (State::Placed(run), Some(placement)) = (&mut job.state, &mut job.placement) {
                let idea = run.idea_after(scope, placement, began);
                job.weigh(scope, idea, is_checkpoint);
            }
        });
    }

    /// Plans what balancing suggests, from the checkpoint or else from floors.
    pub(super) fn weigh(&mut self, scope: &mut Scope, idea: Option<Idea>, is_checkpoint: bool) {
        let (State::Placed(run), Some(placement)) = (&self.state, &self.placement) else { return };
        let pieces = self.manifests.pieces().filter(|_| is_checkpoint).unwrap_or_default();
        match idea {
            None => {}
            Some(Idea::Undo(layout, cause)) => {
                let answer = placement.ask(scope, pieces, move |scope, placement, pieces| {
                    fits(scope, placement, &layout, pieces).then_some(Move::To(layout, cause))
                });
                self.then_if_unchanged(scope, answer, Self::make_move);
            }
            Some(Idea::Improve { window, replay }) => {
                let (present, seen) = (run.roster.layout.clone(), window.clone());
                let answer = placement.ask(scope, pieces, move |scope, placement, pieces| {
                    Some(placement.improve(scope, &present, &seen, pieces))
                });
                self.then_if_unchanged(
                    scope,
                    answer,
                    move |job, scope, better: Option<Option<(Layout, f64)>>| {
                        if let (Some(better), State::Placed(run), Some(placement)) =
                            (better, &mut job.state, &job.placement)
                            && let has_floors = run.may_have_floors()
                            && let Some(balance) = &mut run.balance
                        {
                            // Seats leave a slow machine by themselves.
                            let busiest = window.holdup().map(|at| run.roster.layout.workers[at]);
                            let is_slow =
                                busiest.is_some_and(|it| placement.costs.speed(it.id, scope.io.now) < 1.0);
                            let better = better.filter(|_| !(has_floors && is_slow));
                            let planned =
                                balance.decide(scope, &run.roster, placement, (&window, replay), better);
                            job.make_move(scope, planned);
                        }
                    },
                );
            }
        }
    }
}
