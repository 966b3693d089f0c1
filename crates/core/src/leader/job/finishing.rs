//! A job's last steps: deleting what it no longer needs, and logging how it has ended.

use kahn_process::engine::Ending;
use kahn_protocol::ledger::{EventKind, JobState, RunChange};
use kahn_protocol::limits::STORE_OVERDUE;

use super::state::{Job, State};
use crate::leader::scope::Scope;

impl Job {
    /// A store may hang on an old object for minutes. What is left then stays until the job is removed.
    pub(super) fn tidy_up(&mut self, scope: &mut Scope) {
        self.enter(State::Tidying(scope.io.now + STORE_OVERDUE));
        self.cancel_requests(scope.io);
        scope.members.stop_runs(scope.io, |tenure, _| tenure.run == self.run);
        self.state = State::Tidying(
            scope.io.now + STORE_OVERDUE + self.cleanup.finish(scope, self.placement.as_ref()),
        );
    }

    /// Stops a job whose sinks have all ended or are stuck.
    pub(super) fn conclude(&mut self, scope: &mut Scope) {
        let stuck = scope.job.sinks.values().filter(|sink| sink.ending == Some(Ending::Stuck));
        match &stuck.map(|sink| sink.name.as_str()).collect::<Vec<_>>()[..] {
            [] => self.stop(scope, JobState::Finished, None),
            [first, others @ ..] => {
                let others =
                    if others.is_empty() { String::new() } else { format!(" (like {} more)", others.len()) };
                let cause = format!("sink `{first}`{others} waits on a cycle of empty reads");
                self.stop(scope, JobState::Deadlocked, Some(cause));
            }
        }
    }

    pub(super) fn fail(&mut self, scope: &mut Scope, cause: String) {
        scope.record(EventKind::Failure { cause: cause.as_str().into(), fatal: true });
        self.stop(scope, JobState::Failed, Some(cause));
    }

    pub(super) fn stop(&mut self, scope: &mut Scope, state: JobState, cause: Option<String>) {
        self.enter(State::Stopping);
        self.cancel_requests(scope.io);
        scope.commit(RunChange::Stop { state, cause, usage: self.last_usage.clone() });
    }
}
