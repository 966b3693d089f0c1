//! The memory of the ledger, which has every job until it is removed.

use std::sync::Arc;

use kahn_protocol::budget::{Account, Budget};
use kahn_protocol::ledger::Ledger;

/// A small job's record, and its part of a snapshot. A large one's is counted with its graph, or archived.
const JOB_BYTES: u64 = 16 << 10;
/// So much fits in the allocator's slack.
const FREE_BYTES: u64 = 1 << 20;

pub(super) struct History {
    account: Account,
    paid: u64,
}

impl History {
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self { account: Account::new(budget), paid: 0 }
    }

    /// Returns what the ledger takes of the budget. What queues hold now is paid for as they give it back.
    pub fn review(&mut self, ledger: &Ledger) -> u64 {
        let due = (ledger.jobs.len() as u64 * JOB_BYTES).saturating_sub(FREE_BYTES);
        self.account.release(self.paid.saturating_sub(due));
        let more = due.saturating_sub(self.paid).min(self.account.budget().room());
        self.paid = self.paid.min(due) + if self.account.try_reserve(more) { more } else { 0 };
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::log::tests::ledger_of;

    #[test]
    fn many_jobs_are_paid_for_as_there_is_room_and_until_they_are_removed() {
        let budget = Arc::new(Budget::new(40 << 20, 0));
        let (mut history, mut queues, ledger) =
            (History::new(&budget), Account::new(&budget), ledger_of(1600));
        assert!(queues.try_reserve(30 << 20));
        assert_eq!((history.review(&ledger), budget.room()), (24 << 20, 0));
        drop(queues);
        assert_eq!((history.review(&ledger), budget.room()), (24 << 20, 16 << 20));
        assert_eq!((history.review(&ledger_of(64)), budget.room()), (0, budget.limit()));
    }
}
