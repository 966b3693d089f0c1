//! Why a job is not running, and for how long it has not been: its state and events in the log.
//!
//! The design is explained in `journal/decisions/recovery.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::ledger::{Cause, EventKind, JobState, Reason, RunChange};
use kahn_protocol::limits::{LEADER_ABSENCE, ORPHAN_TIMEOUT, STALL, START_OVERDUE};
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{Time, milliseconds};

use super::candidates::memory_of;
use super::wait::Wait;
use crate::election::Loss;
use crate::leader::scope::Scope;

fn new_leader() -> Cause {
    Reason::NewLeader.saying("a new leader took over")
}

/// Why a run ends before its job does.
pub(super) enum Interruption {
    /// These workers of the run are lost.
    Lost(Vec<(Contact, Loss)>),
    /// The new leader could not find all of the run.
    NewLeader,
    Failure(Cause),
    /// The leader ends it on purpose, just after a checkpoint.
    Move(Cause),
}

impl Interruption {
    /// The workers whose processes are known to have ended.
    pub fn dead(&self) -> Vec<Contact> {
        let Self::Lost(lost) = self else { return vec![] };
        lost.iter().filter(|(_, loss)| *loss == Loss::Died).map(|&(worker, _)| worker).collect()
    }

    /// Whether some of the run's processes may live on, out of the leader's reach.
    pub fn may_leave_zombie(&self) -> bool {
        match self {
            Self::Lost(lost) => lost.iter().any(|(_, loss)| *loss != Loss::Died),
            other => matches!(other, Self::NewLeader),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sort {
    Takeover,
    Resubmission,
    Failure,
    Move,
}

/// The time until the job runs again.
struct Outage {
    sort: Sort,
    cause: Cause,
    lost: BTreeSet<String>,
    /// How long it had lasted at some time, and that time.
    length: (Time, Time),
}

#[derive(Default)]
pub(super) struct Lifecycle {
    /// What the log says, and since when it has had some wait.
    wait: Option<(Wait, Time)>,
    outage: Option<Outage>,
    /// The seats that have changed hands in that time, with no restart: the worker that each had, and the one that it has.
    replaced: BTreeMap<Seat, [Contact; 2]>,
    /// The job has been submitted again while it ran, and its workers are on their way into the log once more.
    is_recounting: bool,
    /// When it last logged a new wait.
    wait_changed_at: Time,
    /// The last leader waited for the store too, and since then the job has neither run nor gone back to another checkpoint.
    has_inherited_store_wait: bool,
}

impl Lifecycle {
    /// `silence` is for how long the last leader had gone unheard, which unlike its date can be trusted.
    pub fn new(scope: &Scope, silence: Option<Time>) -> Self {
        let has_inherited_store_wait =
            scope.job.cause.as_ref().is_some_and(|it| it.reason == Reason::StoreSilent);
        let fresh = Self { has_inherited_store_wait, ..Self::default() };
        let by_date = scope.job.paused_at.map(|at| ((scope.io.unix - at) * 1e9) as Time);
        let (sort, cause, length) = match scope.job.state {
            JobState::Running => (Sort::Takeover, new_leader(), silence.or(by_date)),
            JobState::Paused => {
                (Sort::Takeover, scope.job.cause.clone().unwrap_or_else(new_leader), silence.max(by_date))
            }
            _ if by_date.is_some() => (Sort::Resubmission, "it was submitted again".into(), by_date),
            _ => return fresh,
        };
        let outage =
            Outage { sort, cause, lost: BTreeSet::new(), length: (length.unwrap_or(0), scope.io.now) };
        Self { outage: Some(outage), ..fresh }
    }

    pub fn waits_for(&self) -> Option<&Wait> {
        self.wait.as_ref().map(|(wait, _)| wait)
    }

    /// Logs a wait, unless the log has it.
    pub fn wait(&mut self, scope: &mut Scope, mut wait: Wait) {
        let cause = wait.cause();
        if self.waits_for().is_none_or(|known| !known.is_like(&wait)) {
            self.wait_changed_at = scope.io.now;
            scope.commit(RunChange::Hold(cause.clone()));
            // What holds a run up has had an event of its own, which names a process.
            if !matches!(wait, Wait::HeldUp(_) | Wait::Starting | Wait::Start) {
                scope.record_stall(vec![], cause);
            }
        }
        // Its own server may be alone in denying an object. So the first leader gives way before it believes that,
        // and the next one stays until it does.
        if let Wait::Store { is_hopeless } = &mut wait {
            *is_hopeless |=
                !self.has_inherited_store_wait && scope.io.now >= self.wait_changed_at + ORPHAN_TIMEOUT;
        }
        self.wait = Some((wait, self.wait.as_ref().map_or(scope.io.now, |(_, since)| *since)));
    }

    /// Logs a wait for workers that began at this time, unless it is as short as they usually are.
    pub fn wait_for_workers(&mut self, scope: &mut Scope, wait: Wait, since: Time) {
        // A job that has had no leader for long showed as paused, and must not seem to run for having one again.
        let is_long_unled =
            self.outage.as_ref().is_some_and(|Outage { sort, length: (before, at), .. }| {
                *sort == Sort::Takeover && before.saturating_add(scope.io.now - at) >= LEADER_ABSENCE
            });
        let is_overdue = is_long_unled || scope.io.now >= since + START_OVERDUE;
        // The state of a job that has yet to start says as much, unless its cause says otherwise.
        let is_plain = scope.job.state == JobState::Waiting && self.waits_for() != Some(&Wait::Start);
        if is_overdue && (!is_plain || matches!(wait, Wait::OldStart(_))) {
            self.wait(scope, wait);
        }
    }

    /// The job is on its workers, which is an end to any wait for them.
    pub fn note_placed(&mut self) {
        self.wait = None;
    }

    pub fn note_life(&mut self, seat: Seat, last: Contact, next: Contact) {
        self.replaced.entry(seat).or_insert([last, next])[1] = next;
    }

    pub fn note_new_run(&mut self) {
        self.replaced.clear();
    }

    /// The next run or life has been begun.
    pub fn interrupt(&mut self, scope: &mut Scope, interruption: Interruption) {
        self.has_inherited_store_wait &= !matches!(interruption, Interruption::Failure(_));
        let (sort, cause, lost) = match interruption {
            Interruption::Lost(lost) => {
                let (first, loss) = lost.first().expect("some worker is lost");
                (
                    Sort::Failure,
                    Reason::WorkerLost(first.address).saying(format!("worker {} {loss}", first.address)),
                    lost,
                )
            }
            Interruption::NewLeader => (Sort::Failure, new_leader(), vec![]),
            Interruption::Failure(cause) => (Sort::Failure, cause, vec![]),
            Interruption::Move(cause) => (Sort::Move, cause, vec![]),
        };
        if self.replaced.is_empty() {
            tracing::info!("restarting {}: {cause}", scope.name);
        }
        // What held the job up may be why the lead has passed on, and is likely to last.
        if cause.reason != Reason::NewLeader
            || scope.job.cause.is_none()
            || self.waits_for() == Some(&Wait::OwnWorkers)
        {
            let hint = if self.replaced.is_empty() {
                ""
            } else {
                "; a spare is taking over while the others run on"
            };
            scope.commit(RunChange::Hold(cause.reason.clone().saying(format!("{cause}{hint}"))));
            if sort == Sort::Failure {
                scope.record(EventKind::Failure { cause: cause.clone(), fatal: false });
            }
        }
        let since = self.wait.take().map_or(scope.io.now, |(_, since)| since);
        if scope.job.state == JobState::Waiting
            && scope.job.started_run != scope.job.run
            && self.outage.is_none()
        {
            return;
        }
        let fresh = || Outage { sort, cause: cause.clone(), lost: BTreeSet::new(), length: (0, since) };
        let outage = self.outage.get_or_insert_with(fresh);
        if sort == Sort::Failure && matches!(outage.sort, Sort::Move | Sort::Takeover) {
            if outage.sort == Sort::Move || cause.reason != Reason::NewLeader {
                outage.cause = cause;
            }
            outage.sort = sort;
        }
        outage.lost.extend(lost.iter().map(|(worker, _)| worker.address.to_string()));
    }

    /// Logs that the job runs on these workers, and the end of whatever kept it from that.
    pub fn note_running(&mut self, scope: &mut Scope, workers: &[Contact]) {
        self.has_inherited_store_wait = false;
        let now = scope.io.now;
        let origin = scope.job.origin.unwrap_or(scope.io.unix);
        let memory = memory_of(scope, workers);
        scope.commit(RunChange::Running { workers: workers.to_vec(), origin, memory });
        if let Some((Wait::HeldUp(cause), since)) = self.wait.take() {
            let cause = format!("it is no longer held up: {cause}");
            scope.record(EventKind::Resume { paused_ms: milliseconds(now - since), cause });
        }
        let Some(Outage { sort, cause, mut lost, length: (before, since) }) = self.outage.take() else {
            return;
        };
        let (length, paused_ms) = (before + (now - since), milliseconds(before + (now - since)));
        let addresses = |[last, next]: [Contact; 2]| (last.address.to_string(), next.address.to_string());
        let seats = std::mem::take(&mut self.replaced);
        let replaced = seats.values().copied().map(addresses).collect();
        match sort {
            Sort::Takeover if let Some((leader, loss)) = scope.members.lost_leader => {
                let cause = format!("the leader {} {loss}, and {cause}", leader.address);
                scope.record(EventKind::Resume { paused_ms, cause });
            }
            Sort::Takeover if length < STALL => {}
            Sort::Takeover | Sort::Resubmission => {
                scope.record(EventKind::Resume { paused_ms, cause: cause.words })
            }
            Sort::Move => scope.record(EventKind::Move { replaced, paused_ms, cause }),
            Sort::Failure => {
                let had = scope.job.workers.iter().chain(seats.values().map(|[last, _]| last));
                let gone = had.filter(|worker| scope.members.link_of(worker.id).is_none());
                lost.extend(gone.map(|worker| worker.address.to_string()));
                scope.record(EventKind::Recovery {
                    lost: lost.into_iter().collect(),
                    replaced,
                    paused_ms,
                    cause,
                });
            }
        }
    }

    /// Keeps a job that is on its workers paused in the log, for just as long as something keeps it from saving.
    pub fn review(&mut self, scope: &mut Scope, pause_cause: Option<Cause>, running_on: Option<&[Contact]>) {
        // Submitting it clears the count of its workers. It would wait for all of them after any outage.
        let is_uncounted = scope.job.most_workers == 0 && scope.job.state == JobState::Running;
        let must_recount = !std::mem::replace(&mut self.is_recounting, is_uncounted) && is_uncounted;
        match (pause_cause, running_on) {
            (Some(cause), _) => self.wait(scope, Wait::HeldUp(cause)),
            (None, Some(workers)) if self.wait.is_some() || self.outage.is_some() || must_recount => {
                self.note_running(scope, workers)
            }
            (None, None) if self.wait.is_some() => self.wait(scope, Wait::Starting),
            (None, _) => {}
        }
    }
}
