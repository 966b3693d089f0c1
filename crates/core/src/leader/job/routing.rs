//! The leader's calls on a job, each passed to the part that its state has for it.

use kahn_protocol::control::{Control, RunReport};
use kahn_protocol::directive::Directive;
use kahn_protocol::lives::Epoch;
use kahn_protocol::plan::Contact;
use kahn_protocol::usage::Usage;

use super::lifecycle::Interruption;
use super::placement::Placement;
use super::purpose::Purpose;
use super::state::{Job, State};
use super::twins;
use crate::election::Loss;
use crate::io::{Link, Reply, Ticket};
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;

impl Job {
    pub fn note_usage(&mut self, link: Link, life: Epoch, mut usage: Usage) {
        if let State::Placed(run) = &mut self.state
            && let Some(seat) = run.roster.seat_of(link, life)
        {
            let delays = usage.delays.values_mut().flat_map(|delays| delays.values_mut());
            delays.for_each(|delay| delay.worker = Some(run.roster.worker(seat).address));
            run.usage.insert(seat, usage);
        }
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.loader.owns(ticket)
            || self.manifests.owns(ticket)
            || self.cleanup.owns(ticket)
            || self.fed.owns(ticket)
            || self.loss.owns(ticket)
    }

    pub fn take_answer(&mut self, scope: &mut Scope, ticket: Ticket, result: Result<Reply, String>) {
        if self.cleanup.owns(ticket) {
            self.cleanup.take_answer(scope, ticket, result);
        } else if self.fed.owns(ticket) {
            self.fed.take_answer(scope, ticket, result);
        } else if self.loss.owns(ticket) {
            self.loss.take_answer(scope.io, ticket, result);
        } else if self.manifests.owns(ticket) {
            if let Err(error) = self.manifests.take_answer(scope, ticket, result) {
                (self.manifests.damage, self.manifests.is_damage_new) = (Some(format!("{error:#}")), true);
            }
        } else {
            self.loader.take_answer(scope, ticket, result);
            self.take_graph(scope);
        }
    }

    fn take_graph(&mut self, scope: &mut Scope) {
        match self.loader.take_graph(scope) {
            Ok(None) => {}
            Ok(Some(loaded)) => self.placement = Some(Placement::new(loaded)),
            Err(error) => self.fail(scope, format!("its network cannot be loaded: {error:#}")),
        }
    }

    pub fn take_report(&mut self, scope: &Scope, link: Link, report: RunReport) {
        if let State::Adopting(adoption) = &mut self.state
            && report.life == scope.job.lives.of(report.index)
        {
            adoption.take_report(scope.io.now, link, report);
        }
    }

    pub fn lose_worker(&mut self, scope: &mut Scope, link: Link, worker: Contact, loss: Loss) {
        let is_hit = match &self.state {
            State::Placed(run) => !run.roster.seats_of(worker).is_empty(),
            State::Adopting(adoption) => adoption.has(link),
            _ => false,
        };
        if is_hit {
            self.spreads = Default::default();
            self.replace(scope, worker, Interruption::Lost(vec![(worker, loss)]));
        }
    }

    pub fn take_commit(&mut self, scope: &mut Scope, action: OnCommit) {
        match (action, &mut self.state, &mut self.placement) {
            (OnCommit::Prepare, State::Beginning, _) => {
                self.manifests.gather(scope);
                self.enter(State::Preparing(scope.io.now));
            }
            (OnCommit::Seat(seat), State::Placed(run), _) => {
                run.seats.note_logged(seat);
                run.retirees.note_logged(scope);
                run.keepers.iter_mut().for_each(|keepers| keepers.note_logged(scope, &run.roster));
            }
            (OnCommit::Farewell(seat, life), State::Placed(run), Some(placement)) => {
                run.frontier.settle(scope, placement.graph(), (seat, life))
            }
            (OnCommit::Acknowledge(link, number), ..) => {
                scope.io.send(link, Control::Committed(self.run, number))
            }
            (OnCommit::Stick(processes), State::Placed(run), _) => {
                // Only now is the report known to count: the log ignores one from a run that was cancelled.
                self.deadlocks.insert(processes.keys().copied().collect());
                self.cleanup.has_deadlock = true;
                run.roster.direct(scope.io, &Directive::Stick(processes));
            }
            (OnCommit::FollowCheckpoint(objects), State::Placed(run), Some(placement)) => {
                run.checkpoints
                    .note_committed(scope.io.now, scope.health.store_latency.max(self.cleanup.duration));
                self.cleanup.recall_spare(scope, &self.manifests);
                self.manifests.note_committed(scope, &run.roster.layout);
                self.manifests.twins.follow_checkpoint(scope, &objects);
                let pieces = self.manifests.pieces().expect("a run's own checkpoints need no reading");
                placement.note_checkpoint(pieces);
                self.cleanup.follow_checkpoint(scope, placement, pieces, twins::with_twins(objects));
                // A restart loses least now.
                run.checkpoints.urged_at = None;
                run.seats.note_checkpoint();
                run.frontier.is_freeing = false;
                if run.keepers.is_some() && run.findings.has_endings() {
                    run.roster.direct(scope.io, &Directive::Committed(run.checkpoints.last()));
                }
                run.balance.as_mut().expect("the run has started").note_cycle(scope.io.now);
                let began = run.checkpoints.began;
                self.move_after(scope, true, began);
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, scope: &mut Scope) {
        self.take_graph(scope);
        self.take_answered_steps(scope);
        self.cleanup.advance(scope.io);
        if matches!(self.state, State::Placed(_)) {
            self.fed.advance(scope);
        }
        if matches!(self.state, State::Placed(_) | State::Tidying(_)) {
            self.cleanup.drop_tails(scope);
        }
        let has_ended = || scope.job.sinks.values().all(|sink| sink.ending.is_some());
        if matches!(self.state, State::Preparing(_) | State::Placed(_))
            && !has_ended()
            && self.advance_pause(scope)
        {
            return;
        }
        match &self.state {
            State::Beginning | State::Stopping => {}
            &State::Tidying(deadline) if scope.io.now >= deadline || self.cleanup.is_done() => {
                self.conclude(scope)
            }
            State::Tidying(_) => {}
            _ if has_ended() => self.tidy_up(scope),
            _ if let Purpose::Audit { divergence: found, until } = &self.purpose
                && scope.io.now >= *until =>
            {
                let is_live = !scope.job.submission.live_sources.is_empty();
                let or_lost = if is_live {
                    ", unless `kahn give-up` has made gaps of input that it had used"
                } else {
                    ""
                };
                self.fail(scope, format!("{found}, so a process that feeds it is not deterministic, or differs between machines{or_lost}"));
            }
            State::Adopting(_) => self.adopt(scope),
            &State::Preparing(since) => self.prepare(scope, since),
            State::Placed(_) => self.advance_run(scope),
        }
    }
}
