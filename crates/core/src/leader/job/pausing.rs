//! Bringing a run to a stand, at a checkpoint from which the job can be mended.
//!
//! Once nothing is being replayed, no reader is ahead of its writer. Every process is then frozen, so the next checkpoint
//! keeps that, and has each sink at just what it has saved. A user asks for this, or a process has failed: then one more
//! run takes it up to the failing firing, while the workers still have its code.

use kahn_network::ProcessId;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::RunChange;
use kahn_protocol::limits::LONGEST_PAUSE;
use kahn_protocol::time::{SECOND, Time};

use super::run::Run;
use super::{Job, State};
use crate::leader::scope::Scope;

/// A failure is reported no later than this. A job without live input loses less if it cannot be mended.
const RESCUE_TIME: Time = 5 * SECOND;

/// A failure that is logged once there is a checkpoint just before it.
pub(super) struct Rescue {
    cause: String,
    doomed: (ProcessId, u64),
    until: Time,
}

impl Job {
    /// Fails the job, at once or after a rescue.
    pub(super) fn fail_in(&mut self, scope: &mut Scope, cause: String) {
        let doomed = self.placed().and_then(|run| run.failed_at).filter(|_| self.audit.is_none());
        match (self.rescue.take(), doomed) {
            (None, Some(doomed)) => {
                let is_live = !scope.job.submission.live_sources.is_empty();
                let until = scope.io.now + if is_live { LONGEST_PAUSE } else { RESCUE_TIME };
                self.begin(scope);
                scope.commit(RunChange::Hold(format!(
                    "{cause}; a checkpoint is being taken just before that"
                )));
                self.rescue = Some(Rescue { cause, doomed, until });
            }
            (rescue, _) => self.fail(scope, rescue.map_or(cause, |rescue| rescue.cause)),
        }
    }

    /// For a run that is about to start.
    pub(super) fn doom(rescue: &Option<Rescue>, scope: &mut Scope, run: &Run) {
        if let &Some(Rescue { doomed: (process, progress), .. }) = rescue {
            run.roster.direct(scope.io, &Directive::Doom(process, progress));
        }
    }

    /// Returns whether the job stands still, or has been stopped.
    pub(super) fn advance_pause(&mut self, scope: &mut Scope) -> bool {
        let now = scope.io.now;
        let changed = match (&self.rescue, &scope.job.pause) {
            (Some(rescue), _) => std::slice::from_ref(&rescue.doomed.0),
            (None, Some(pause)) => &pause.changed,
            (None, None) => {
                self.pause_until = None;
                return false;
            }
        };
        let mut is_ready = false;
        if let State::Placed(run) = &mut self.state
            && run.is_started()
            && run.settings.is_replayed(scope, &run.roster)
        {
            let frozen_after = *run.frozen_after.get_or_insert_with(|| {
                run.roster.direct(scope.io, &Directive::Freeze(changed.to_vec()));
                run.checkpoints.last()
            });
            let last = scope.job.checkpoint.as_ref();
            is_ready = last.is_some_and(|last| last.run == self.run && last.number > frozen_after);
            if !is_ready {
                run.checkpoints.urge(now);
            } else if self.rescue.is_none() && !std::mem::replace(&mut run.is_standing, true) {
                scope.commit(RunChange::Standing);
            }
        }
        let is_hopeless = !is_ready && self.placed().is_some_and(|run| run.cannot_stand);
        if let Some(rescue) = self.rescue.take_if(|rescue| is_ready || is_hopeless || now >= rescue.until) {
            self.fail(scope, rescue.cause);
            return true;
        }
        if self.rescue.is_none()
            && (is_hopeless || now >= *self.pause_until.get_or_insert(now + LONGEST_PAUSE))
        {
            self.leave_state(State::Stopping);
            scope.commits.push(scope.name, kahn_protocol::ledger::JobChange::EndPause);
            return true;
        }
        is_ready
    }
}
