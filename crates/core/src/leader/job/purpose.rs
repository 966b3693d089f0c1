//! What a job's runs are for.

use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Reason, RunChange};
use kahn_protocol::time::Time;

use super::dooms::Dooms;
use super::roster::Roster;
use crate::leader::scope::Scope;

/// A job only ever goes on to one that is later in this list, unless a user ends its pause.
#[derive(Default)]
pub(super) enum Purpose {
    #[default]
    Work,
    /// A user waits for it to stand still, and it waits for a mend until then. Processes that hang are stopped in time.
    Pause { until: Time, dooms: Dooms },
    /// A process has failed. Runs stop it in time, for a checkpoint just before that, and then the job fails.
    Rescue(Rescue),
    /// A replay has gone wrong in this way. Runs save nothing, and try until then to catch the process at fault.
    Audit { divergence: String, until: Time },
}

pub(super) struct Rescue {
    pub failure: String,
    pub dooms: Dooms,
    /// After a failure any process may be mended, so none gives an older snapshot, until a backlog leaves no choice.
    pub may_rewind: bool,
    /// When its last run began, or got further with its replay.
    pub gained_at: Time,
}

impl Purpose {
    pub fn is_audit(&self) -> bool {
        matches!(self, Self::Audit { .. })
    }

    /// Whether a run is one of the job's own, and not one that deals with a fault.
    pub fn is_ordinary(&self) -> bool {
        !self.is_audit() && self.hold().is_none()
    }

    pub fn dooms(&mut self) -> Option<&mut Dooms> {
        match self {
            Self::Pause { dooms, .. } | Self::Rescue(Rescue { dooms, .. }) => Some(dooms),
            Self::Work | Self::Audit { .. } => None,
        }
    }

    /// What the log says while runs stop some process in time.
    pub fn hold(&self) -> Option<RunChange> {
        let cause = match self {
            Self::Pause { dooms, .. } if !dooms.is_empty() => "a process doesn't return",
            Self::Rescue(rescue) => &rescue.failure,
            _ => return None,
        };
        Some(RunChange::Hold(
            Reason::Rescue.saying(format!("{cause}; a checkpoint is being taken just before that")),
        ))
    }

    /// For a run that is about to start.
    pub fn restrain(&mut self, scope: &mut Scope, roster: &Roster) {
        if scope.job.pause.as_ref().is_some_and(|pause| pause.stopped.is_some()) {
            roster.direct(scope.io, &Directive::OnlyRepeat);
        }
        self.dooms().into_iter().for_each(|dooms| dooms.tell(scope.io, roster));
        // Whatever else has held it up meanwhile is over.
        self.hold().into_iter().for_each(|hold| scope.commit(hold));
    }
}
