//! Going back to an earlier restore point, when the latest cannot be restored.
//!
//! The order is the floors of the last run or of an earlier one, the checkpoint, and then the checkpoint before for a
//! live or mended job, or the beginning for any other.

use kahn_protocol::ledger::{RunChange, RunId};

use super::lifecycle::Interruption;
use super::state::Job;
use crate::leader::scope::Scope;

impl Job {
    /// Goes back to the spare checkpoint, or else to the beginning, unless live input has been freed since.
    pub(super) fn lose_checkpoint(&mut self, scope: &mut Scope, error: &str) {
        let cause = format!("its checkpoint cannot be read: {error}");
        // The two change places. If both are lost they change back, for the user may yet put the newer one back.
        if let Some(spare) = scope.job.spare_checkpoint.clone() {
            self.manifests.forget(scope.io);
            scope.commit(RunChange::Checkpoint(spare));
            if !scope.job.has_fallen_back() {
                return self.restart(
                    scope,
                    Interruption::Failure(format!("{cause}; it goes back to the one before").into()),
                );
            }
        }
        if scope.job.mends > 0 {
            return self.miss_every_checkpoint(
                scope,
                format!("{cause}, and it had another network at its beginning"),
            );
        }
        let fed = Vec::from_iter(
            scope.job.checkpoint.iter().flat_map(|last| &last.fed).filter(|(_, offset)| *offset > 0),
        );
        let live = scope.job.submission.live_sources.iter();
        let read = live.filter(|(source, _)| fed.iter().any(|(read, _)| read == source));
        let mut freed = Vec::from_iter(read.map(|(_, name)| name.clone()));
        // A first checkpoint frees nothing, unless an earlier release took it.
        if !freed.is_empty() && scope.job.spare_checkpoint.is_none() {
            match self.loss.freed(scope, error) {
                Some(sources) => freed = sources,
                None if self.placed().is_some() => {
                    return self.restart(scope, Interruption::Failure(cause.into()));
                }
                None => return,
            }
        }
        if let Some(name) = freed.first() {
            return self.miss_every_checkpoint(
                scope,
                format!("{cause}, and the source `{name}` no longer holds all of its input"),
            );
        }
        self.manifests.forget(scope.io);
        scope.commit(RunChange::DropCheckpoint);
        self.restart(scope, Interruption::Failure(format!("{cause}; it replays from its beginning").into()));
    }

    /// It has nothing to start from. It keeps looking, since a store may only be denying what it has.
    fn miss_every_checkpoint(&mut self, scope: &mut Scope, cause: String) {
        self.manifests.forget(scope.io);
        self.loss.cancel(scope.io);
        self.retries.note_error(scope.io.now, cause.clone());
        self.restart(scope, Interruption::Failure(cause.into()));
    }

    /// Goes back from a run's floors to the next restore point. A new leader doesn't know whose they were, and tries again.
    pub(super) fn lose_floors(&mut self, scope: &mut Scope, of: Option<RunId>, why: &str) {
        of.into_iter().for_each(|run| scope.commit(RunChange::DropFloors(run)));
        self.restart(scope, Interruption::Failure(format!("its floors cannot be restored: {why}").into()));
    }
}
