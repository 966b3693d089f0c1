//! What a job's next run may start from.

use super::Job;
use crate::ledger::{Checkpoint, RunId};
use crate::lives::Lives;

/// Something that a run may start from.
#[derive(Clone, Copy, Debug)]
pub enum RestorePoint<'a> {
    /// A run's floors, but for those of earlier lives than these. Only the workers know whether they still hold them.
    Floors(RunId, &'a Lives),
    /// A checkpoint in the store.
    Durable(&'a Checkpoint),
}

impl Job {
    /// The newest comes first, and a run starts from the first that is whole. With none, it starts from the beginning.
    pub fn restore_points(&self) -> impl Iterator<Item = RestorePoint<'_>> {
        let floors = self.floors.iter().rev().map(|(&run, lives)| RestorePoint::Floors(run, lives));
        let spare = self.spare_checkpoint.iter().filter(|_| !self.has_fallen_back());
        floors.chain(self.checkpoint.iter().chain(spare).map(RestorePoint::Durable))
    }

    /// Leaves only the floors of the latest run.
    pub(super) fn drop_earlier_floors(&mut self) {
        self.floors.retain(|&run, _| run == self.run);
    }

    /// A change takes effect where the present lives stand. Any other life may have gone beyond that without it.
    pub(super) fn drop_others_floors(&mut self) {
        self.drop_earlier_floors();
        self.floors.values_mut().for_each(|lives| lives.clone_from(&self.lives));
    }
}
