//! What a job does about the news and the [outcomes](Outcome) of its run.

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_protocol::control::News;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::{JobState, Reason, RunChange};
use kahn_protocol::lives::Tenure;
use kahn_protocol::time::{SECOND, Time};

use super::candidates::{has_had_more, memory_of};
use super::checkpoints::Complete;
use super::fitting::could_restore;
use super::lifecycle::Interruption;
use super::moves::Move;
use super::placement::Lack;
use super::purpose::Purpose;
use super::run::Outcome;
use super::state::{Job, State};
use super::{findings, moves, news, spreading};
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;
use crate::worker::{awaits_commit, lasting_part};

const AUDIT_TIME: Time = 20 * SECOND;

impl Job {
    pub fn take_news(&mut self, scope: &mut Scope, link: Link, number: u64, news: News) {
        let Some(news) = self.take_copys_news(scope, link, number, news) else { return };
        let is_awaited = awaits_commit(&news);
        match (&mut self.state, &self.placement) {
            (State::Adopting(adoption), _) => {
                if let Some(News::Output(Some(output), _)) = adoption.defer(scope.run, link, number, news) {
                    news::save(scope, output);
                }
            }
            (State::Placed(_), _) if self.purpose.is_audit() && matches!(news, News::Output(..)) => {}
            // Nothing of a life that has been replaced is committed or acknowledged.
            (State::Placed(run), Some(placement))
                if let Some(seat) = run.sender(scope, link, number, &news) =>
            {
                // Output is known by its offsets, but nothing tells a finding from its repeat.
                let finder =
                    Some(u64::from(seat)).filter(|_| is_awaited && !matches!(news, News::Output(..)));
                let is_repeat = finder.is_some_and(|finder| scope.job.heard.get(&finder) >= Some(&number));
                scope.commits.is_urgent |=
                    matches!(&news, News::Notice(Notice::AskFor(permit)) if permit.is_pressing);
                let news = if is_repeat { lasting_part(news) } else { Some(news) };
                let outcome = news.and_then(|news| run.take_news(scope, placement, seat, news));
                if let Some(finder) = finder.filter(|_| !is_repeat) {
                    scope.commit(RunChange::Heard(finder, number));
                }
                if is_awaited {
                    scope.then(OnCommit::Acknowledge(link, number));
                }
                self.take_outcome(scope, outcome);
            }
            (State::Placed(run), _) => {
                let sender = (link, Tenure::of_news(scope.run, number).life);
                run.retirees.take_news(scope, (&mut run.checkpoints, &mut run.frontier), sender, news);
            }
            _ => {}
        }
    }

    pub(super) fn advance_run(&mut self, scope: &mut Scope) {
        if let Some(run) = self.placed()
            && let Some(leaver) = run.roster.leaver(scope)
        {
            if run.is_starting() || self.purpose.is_audit() {
                return self.make_move(scope, Some(moves::for_leaver(leaver)));
            }
            Vec::from_iter(run.roster.leavers(scope)).into_iter().for_each(|it| self.hurry_for(scope, it));
        }
        self.hand_over(scope);
        self.advance_copies(scope);
        if self.placed().is_some() {
            self.manifests.advance(scope.io);
        }
        self.spread_backlogs(scope);
        self.relieve_late_seats(scope);
        let (State::Placed(run), Some(placement)) = (&mut self.state, &self.placement) else { return };
        let is_audit = self.purpose.is_audit();
        if self.purpose.is_ordinary() {
            let pause_cause = run.store_waits.pause_cause(scope);
            self.lifecycle.review(
                scope,
                pause_cause,
                run.is_in_service().then_some(&run.roster.layout.workers),
            );
        }
        run.findings.exhaustion.may_retry = placement.order.may_change(scope.job);
        let outcome = run.advance(scope, placement, is_audit);
        self.take_outcome(scope, outcome);
    }

    pub(super) fn take_outcome(&mut self, scope: &mut Scope, outcome: Option<Outcome>) {
        let (Some(outcome), State::Placed(run), Some(placement)) =
            (outcome, &mut self.state, &mut self.placement)
        else {
            return;
        };
        let now = scope.io.now;
        match outcome {
            Outcome::Ready => {
                run.findings.known_deadlocks = self.deadlocks.clone();
                self.purpose.restrain(scope, &run.roster);
                run.start(scope, placement, std::mem::take(&mut self.moves));
                if self.purpose.is_ordinary() {
                    self.stall.take().into_iter().for_each(|stall| run.findings.inherit(scope, stall));
                    self.lifecycle.note_running(scope, &run.roster.layout.workers);
                }
            }
            Outcome::Seated(seat) => {
                let is_awaited = run.go_on(scope, placement, seat);
                placement.last = Some(run.roster.layout.clone());
                if is_awaited && run.is_in_service() {
                    self.lifecycle.note_running(scope, &run.roster.layout.workers);
                }
            }
            // Tokens that queues share are restored once for each, so a job can hold more than it could restore.
            Outcome::Checkpoint(complete) => {
                let answer = could_restore(scope, placement, &run.roster, &complete.pieces);
                self.then(scope, answer, |job, scope, fits| job.take_checkpoint(scope, complete, fits));
            }
            Outcome::Reading => {
                placement.queued.note_reading(now, run.queued().collect());
                if run.stays_put(scope) {
                    return;
                }
                let (Some(balance), Some(_)) = (&mut run.balance, self.manifests.pieces()) else {
                    return;
                };
                if balance.wants_checkpoint() {
                    run.checkpoints.urge(now);
                }
                let idea = balance.after_reading(scope, &run.roster, placement);
                self.weigh(scope, idea, true);
            }
            Outcome::Broken(cause) => self.restart(scope, Interruption::Failure(cause)),
            Outcome::Unfit(worker, cause) => self.replace(scope, worker, Interruption::Failure(cause)),
            Outcome::NoRoom(worker) => {
                placement.note_full(worker);
                let cause = Reason::NoRoomToStart
                    .saying(format!("other jobs hold the memory of worker {}", worker.address));
                self.restart(scope, Interruption::Failure(cause));
            }
            // It might fit alone, so it makes way and waits its turn.
            Outcome::OutOfMemory(crowded) if !crowded.is_empty() => {
                placement.lack = Lack::Turn(crowded);
                self.restart(
                    scope,
                    Interruption::Failure(
                        Reason::NoRoomToGrow.saying("other jobs hold the memory that its queues need"),
                    ),
                );
            }
            Outcome::OutOfMemory(_) if run.findings.exhaustion.wants_retry => {
                placement.order.change(scope.job);
                let cause = "its queues do not fit, so it restarts to grow them in another order";
                self.restart(scope, Interruption::Failure(Reason::QueuesTooLarge.saying(cause)));
            }
            Outcome::OutOfMemory(_) if has_had_more(scope, &run.roster.layout.workers) => self.await_workers(
                scope,
                (Reason::QueuesTooLarge, "its queues do not fit"),
                "its queues need more memory".into(),
            ),
            Outcome::OutOfMemory(_) => {
                let advice = findings::memory_to_try(scope, run.roster.layout.workers.iter().copied());
                let cause = format!("a queue must grow, and there is no memory left; try {advice}");
                self.stop(scope, JobState::OutOfMemory, Some(cause));
            }
            Outcome::Unreadable(error) => self.lose_checkpoint(scope, &error),
            Outcome::FloorsLost(why) => {
                let of = run.floors_of;
                self.lose_floors(scope, of, &why)
            }
            Outcome::Raised(began) => self.move_after(scope, false, began),
            Outcome::Down(sink, cause) if !self.purpose.is_audit() => {
                if !placement.apart.insert(sink) {
                    self.retries.note_error(now, cause.clone());
                }
                self.restart(scope, Interruption::Failure(cause.into()));
            }
            Outcome::Failed { cause, is_temporary, is_sink }
                if !self.purpose.is_audit()
                    && (is_temporary || is_sink && self.retries.may_be_locked(now, run.is_started())) =>
            {
                self.retries.note_error(now, cause.clone());
                self.restart(scope, Interruption::Failure(cause.into()));
            }
            Outcome::Outgrown { process, held, cause } => {
                placement.states.note_outgrown(process, held);
                let (layout, pieces) =
                    (run.roster.layout.clone(), self.manifests.pieces().unwrap_or_default());
                let answer = match self.purpose.is_ordinary() && self.spreads.allows(now, process) {
                    true => placement.ask(scope, pieces, move |scope, placement, pieces| {
                        spreading::for_outgrown(scope, &layout, placement, pieces, process)
                    }),
                    false => Pending::ready(None),
                };
                self.then(scope, answer, move |job, scope, planned| {
                    job.take_outgrown(scope, (process, held), cause, planned)
                });
            }
            Outcome::Failed { cause, .. } | Outcome::Down(_, cause) => self.fail_in(scope, cause),
            Outcome::Replaying => {
                if let Purpose::Rescue(rescue) = &mut self.purpose {
                    rescue.gained_at = now;
                }
            }
            Outcome::Diverged(_) if let Purpose::Audit { until, .. } = &mut self.purpose => {
                *until = (now + SECOND).min(*until)
            }
            // A floor may hold what was made of input that has since been given up, though nothing saved does.
            Outcome::Diverged(divergence)
                if let of @ Some(_) = run.floors_of
                    && !scope.job.lost.is_empty() =>
            {
                self.lose_floors(scope, of, &divergence)
            }
            Outcome::Diverged(divergence) => {
                placement.is_audit = true;
                self.purpose = Purpose::Audit { divergence: divergence.clone(), until: now + AUDIT_TIME };
                self.restart(scope, Interruption::Failure(divergence.into()));
            }
        }
    }

    /// Commits a checkpoint that `fits` its workers.
    fn take_checkpoint(&mut self, scope: &mut Scope, complete: Complete, fits: bool) {
        let State::Placed(run) = &mut self.state else { return };
        if !run.checkpoints.note_complete(&complete) {
            return;
        }
        let Complete { checkpoint, objects, pieces, .. } = complete;
        let number = checkpoint.number;
        if fits {
            self.manifests.note_complete((checkpoint.run, number), pieces);
            run.frontier.cover(RunChange::Checkpoint(checkpoint), Some(OnCommit::FollowCheckpoint(objects)));
            run.endings.follow_checkpoint(&mut run.frontier, number);
        } else {
            tracing::warn!(
                "{} keeps its last checkpoint, since its workers could not restore its backlog",
                scope.name
            );
            run.checkpoints.refuse(scope.io.now);
            run.stand.miss_checkpoint(number);
            run.roster.direct(scope.io, &Directive::Abandon(number));
        }
    }

    /// A process that holds so much has outgrown its worker, and this move would give it room.
    fn take_outgrown(
        &mut self,
        scope: &mut Scope,
        (process, held): (ProcessId, u64),
        cause: String,
        planned: Option<Move>,
    ) {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return };
        if planned.is_some() {
            self.spreads.note(scope.io.now, process);
            self.make_move(scope, planned);
        } else if self.purpose.is_ordinary() && has_had_more(scope, &run.roster.layout.workers) {
            let (name, held) = (&placement.graph().process(process).name, ByteSize(held));
            let lack = format!("process `{name}` holds {held}, and needs more memory");
            self.await_workers(scope, (Reason::Other, "its states do not fit"), lack);
        } else if let Purpose::Rescue(rescue) = &self.purpose {
            // No one firing is at fault, so a run that tried each on a copy of this state would take hours for nothing.
            self.fail(scope, rescue.failure.clone());
        } else {
            self.fail_in(scope, cause);
        }
    }

    /// It ran on more or larger workers before a failure, so it waits for them instead of giving up.
    fn await_workers(&mut self, scope: &mut Scope, (reason, what): (Reason, &str), lack: String) {
        let (State::Placed(run), Some(placement)) = (&self.state, &mut self.placement) else { return };
        let workers = &Vec::from_iter(run.roster.layout.distinct_workers());
        placement.lack = Lack::Workers(workers.len(), memory_of(scope, workers), lack);
        let cause = format!("{what} on the {} workers that are left", workers.len());
        self.restart(scope, Interruption::Failure(reason.saying(cause)));
    }
}
