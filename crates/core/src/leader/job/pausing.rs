//! Bringing a run to a stand, at a checkpoint from which the job can be mended.
//!
//! Once nothing is being replayed, no reader is ahead of its writer. Every process is then frozen, so the next checkpoint
//! keeps that, and has each sink at just what it has saved. A user asks for this, or a process has failed: then another
//! run takes it up to the failing firing, while the workers still have its code. One that hangs is treated alike.
//!
//! The design is explained in `journal/decisions/waits-for-a-rescue-and-the-store.md`.

mod dooms;

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::RunChange;
use kahn_protocol::limits::{HUNG, LONGEST_PAUSE, STALL};
use kahn_protocol::time::{SECOND, Time};

use self::dooms::Dooms;
use super::run::Run;
use super::{Job, State};
use crate::leader::scope::Scope;

/// In a replay, a long firing may be one that the saved output needs. So it takes this long to count as a hang.
const HUNG_IN_REPLAY: Time = 20 * SECOND;

/// Runs that stop some processes in time, for a checkpoint just before they would fail or hang.
#[derive(Default)]
pub(super) struct Rescue {
    dooms: Dooms,
    /// The failure that is logged once there is such a checkpoint. With none, a user waits for it.
    pub failure: Option<String>,
    /// When its last run began.
    began: Time,
    /// After a failure any process may be mended, so none gives an older snapshot, until a backlog leaves no choice.
    may_rewind: bool,
}

impl Rescue {
    fn hold(&self) -> RunChange {
        let cause = self.failure.as_deref().unwrap_or("a process doesn't return");
        RunChange::Hold(format!("{cause}; a checkpoint is being taken just before that"))
    }
}

/// A run's processes that don't return.
#[derive(Default)]
pub(super) struct Hangs {
    /// Each with where, unless it keeps its shard from saying so.
    pub processes: BTreeMap<ProcessId, Option<u64>>,
    ask_at: Time,
}

impl Job {
    /// Fails the job, at once or after a rescue.
    pub(super) fn fail_in(&mut self, scope: &mut Scope, cause: String) {
        let failed_at = self.placed().and_then(|run| run.failed_at).filter(|_| self.audit.is_none());
        let mut rescue = self.rescue.take().unwrap_or_default();
        let cause = rescue.failure.get_or_insert(cause);
        match failed_at.zip(self.placement.as_ref()) {
            Some((failed_at, placement)) if rescue.dooms.note_failure(placement.graph(), failed_at) => {
                self.run_for(scope, rescue)
            }
            _ => self.fail(scope, cause.clone()),
        }
    }

    fn run_for(&mut self, scope: &mut Scope, rescue: Rescue) {
        self.begin(scope);
        scope.commit(rescue.hold());
        self.rescue = Some(Rescue { began: scope.io.now, ..rescue });
    }

    /// For a run that is about to start.
    pub(super) fn restrain(rescue: &Option<Rescue>, scope: &mut Scope, run: &Run) {
        if scope.job.pause.as_ref().is_some_and(|pause| pause.stopped.is_some()) {
            run.roster.direct(scope.io, &Directive::OnlyRepeat);
        }
        let Some(rescue) = rescue else { return };
        rescue.dooms.tell(scope.io, &run.roster);
        // Whatever else has held it up meanwhile is over.
        scope.commit(rescue.hold());
    }

    /// A process that doesn't return cannot be saved. Returns whether a new run has begun, that stops it in time.
    fn escape_hangs(&mut self, scope: &mut Scope) -> bool {
        let State::Placed(run) = &mut self.state else { return false };
        let Hangs { processes, ask_at } = &mut run.hangs;
        if scope.io.now >= *ask_at && !run.is_standing {
            *ask_at = scope.io.now + SECOND;
            let least = if run.frozen_after.is_some() { HUNG } else { HUNG_IN_REPLAY };
            run.roster.direct(scope.io, &Directive::ReportHang(least));
        }
        if processes.is_empty() {
            return false;
        }
        let mut rescue = self.rescue.take().unwrap_or_default();
        let is_news =
            processes.iter().fold(false, |is_news, (&id, &at)| rescue.dooms.note_hang(id, at) | is_news);
        match is_news {
            true => self.run_for(scope, rescue),
            false => self.rescue = Some(rescue),
        }
        is_news
    }

    /// Returns whether the job stands still, or its run has ended.
    pub(super) fn advance_pause(&mut self, scope: &mut Scope) -> bool {
        let now = scope.io.now;
        if self.rescue.is_none() && scope.job.pause.is_none() {
            self.pause_until = None;
            return false;
        } else if scope.job.pause.is_some() && self.audit.is_none() && self.escape_hangs(scope) {
            return true;
        }
        let failed = self.rescue.as_ref().filter(|rescue| rescue.failure.is_some());
        let mut is_ready = false;
        if let State::Placed(run) = &mut self.state
            && run.is_started()
            && run.settings.is_replayed(scope, &run.roster)
        {
            let frozen_after = *run.frozen_after.get_or_insert_with(|| {
                let changed = match failed {
                    Some(rescue) if rescue.may_rewind => rescue.dooms.processes(),
                    Some(_) => (0..run.roster.layout.slots.len() as ProcessId).collect(),
                    None => scope.job.pause.iter().flat_map(|pause| &pause.changed).copied().collect(),
                };
                run.roster.direct(scope.io, &Directive::Freeze(changed));
                run.checkpoints.last()
            });
            let last = scope.job.checkpoint.as_ref();
            is_ready = last.is_some_and(|last| last.run == self.run && last.number > frozen_after);
            if !is_ready {
                run.checkpoints.urge(now);
            } else if failed.is_none() && !std::mem::replace(&mut run.is_standing, true) {
                scope.commit(RunChange::Standing);
            }
        }
        let is_hopeless = !is_ready && self.placed().is_some_and(|run| run.cannot_stand);
        let is_awaited = scope.job.pause.is_some() || !scope.job.submission.live_sources.is_empty();
        // A rescue goes on for as long as it gets anywhere. Unless much depends on it, it waits for no workers and no stall.
        let gained_at = self.placed().map_or(0, |run| run.settings.gained_at);
        let is_stuck = self.placed().map_or(self.is_held(), |run| {
            run.frozen_after.is_none() && run.settings.is_replay_doomed(scope.job)
        });
        let patience = if is_stuck && !is_awaited { STALL } else { LONGEST_PAUSE };
        let is_over = |rescue: &mut Rescue| {
            rescue.failure.is_some()
                && (is_ready || is_hopeless || now >= rescue.began.max(gained_at) + patience)
        };
        let has_failed = failed.is_some();
        match self.rescue.take_if(is_over) {
            Some(rescue) if is_hopeless && !rescue.may_rewind => {
                self.run_for(scope, Rescue { may_rewind: true, ..rescue })
            }
            Some(Rescue { failure: Some(cause), .. }) => self.fail(scope, cause),
            _ if !has_failed
                && (is_hopeless || now >= *self.pause_until.get_or_insert(now + LONGEST_PAUSE)) =>
            {
                self.leave_state(State::Stopping);
                scope.commits.push(scope.name, kahn_protocol::ledger::JobChange::EndPause);
            }
            _ => return is_ready,
        }
        true
    }
}
