//! Which of a cycle's full branches grows.
//!
//! The smallest keeps memory bounded whenever it can be, but grows like branches in step where one would do. So a job
//! that runs out of memory on a cycle with several is tried once more, with the largest growing. So is one that
//! runs out on several cycles, which then take turns: one that has all it needs can end, and leave its memory to the next.
//! And so is one that has lent memory to like queues, since that order lends none.

use kahn_protocol::finding::Cycle;
use kahn_protocol::ledger::Job;

#[derive(Clone, Default)]
pub(super) struct Order {
    pub grows_largest: bool,
    /// What the job had saved when the order last changed.
    changed_at: Option<u64>,
}

impl Order {
    /// Whether the other order is untried since the job last got further.
    pub fn may_change(&self, job: &Job) -> bool {
        self.changed_at.is_none_or(|before| saved(job) > before)
    }

    pub fn change(&mut self, job: &Job) {
        *self = Self { grows_largest: !self.grows_largest, changed_at: Some(saved(job)) };
    }
}

fn saved(job: &Job) -> u64 {
    job.sinks.values().map(|sink| sink.position.bytes).sum()
}

/// Whether a full queue lacks memory that may only be lent out.
pub(super) fn is_beside_loans(cycle: &Cycle) -> bool {
    let mut full = cycle.hops.iter().flat_map(|hop| &hop.full);
    full.any(|full| full.near.has_lent || full.far.is_some_and(|far| far.has_lent))
}

/// Whether the order matters: the cycle has several full branches, and the largest is not nearly all of its backlog.
pub(super) fn has_rival_branches(cycle: &Cycle) -> bool {
    let rows = cycle.hops.split(|hop| hop.full.is_none());
    let mut branches: Vec<u64> =
        rows.map(|row| row.iter().flat_map(|hop| &hop.full).map(|full| full.fill()).sum()).collect();
    if branches.len() > 1 && cycle.hops.len() == cycle.processes.len() {
        branches[0] += branches.pop().unwrap_or(0);
    }
    let is_listed_enough = cycle.hops.iter().any(|hop| hop.full.is_none());
    is_listed_enough && branches.into_iter().max().is_some_and(|largest| largest < cycle.backlog / 8 * 7)
}
