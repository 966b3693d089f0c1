//! A worker's memory, shared by its threads and jobs.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;

/// Why memory is asked for, which decides how much of it may be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// A sink waits on the deadlock. It may have all the room.
    Needed,
    /// Like queues have proved to need it. It leaves an eighth of the budget for queues that prove their own.
    Predicted,
    /// A starved or restored queue. It leaves a quarter of the budget for real deadlocks.
    Spare,
    /// No sink is known to wait on the deadlock, so the work may be useless. It may have only the
    /// [`discretionary`] part.
    Unclaimed,
}

/// The part of a budget that queues may hold without proof that a sink needs it: starting capacities, windows, bold
/// steps and unclaimed growth. Tokens in a queue cannot be taken back, so the rest must cover the half of
/// the worker's memory that needed backlogs are promised, with the allocator's rounding.
pub fn discretionary(limit: u64) -> u64 {
    (limit / 10 * 3).saturating_sub(8 * MIB).max(limit / 10)
}

/// The memory that a worker may give to processes and queues, and to bytes on their way to the store.
#[derive(Debug)]
pub struct Budget {
    limit: u64,
    reserved: AtomicU64,
    /// The part of `reserved` that queues have as shares and windows.
    granted: AtomicU64,
    staging_limit: u64,
    outgoing: AtomicU64,
    incoming: AtomicU64,
    staging_awaited: AtomicBool,
    resident: AtomicU64,
}

impl Budget {
    /// The budget of a worker whose resident size must stay under `memory`.
    pub fn for_worker(memory: u64, threads: u32) -> Self {
        let program = 12 * MIB + u64::from(threads) * (MIB / 8);
        let allocator_slack = (memory / 16).max(4 * MIB);
        let staging = memory / 40;
        Self::new(memory.saturating_sub(program + allocator_slack + staging), staging)
    }

    /// A budget with exactly these limits.
    pub fn new(limit: u64, staging_limit: u64) -> Self {
        let (reserved, granted, outgoing, incoming, resident) = Default::default();
        Self {
            limit,
            reserved,
            granted,
            staging_limit,
            outgoing,
            incoming,
            resident,
            staging_awaited: AtomicBool::new(false),
        }
    }

    /// All that processes and queues may have.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// What they have not been given.
    pub fn room(&self) -> u64 {
        self.limit.saturating_sub(self.reserved.load(SeqCst))
    }

    /// Records the worker's resident size, which only operators look at.
    pub fn note_resident(&self, bytes: u64) {
        self.resident.store(bytes, SeqCst);
    }

    /// The resident size that was last recorded.
    pub fn resident(&self) -> u64 {
        self.resident.load(SeqCst)
    }

    /// How much a claim may have now.
    pub fn room_for(&self, claim: Claim) -> u64 {
        match claim {
            Claim::Needed => self.room(),
            Claim::Predicted => self.room().saturating_sub(self.limit / 8),
            Claim::Spare => self.room().saturating_sub(self.limit / 4),
            Claim::Unclaimed => {
                self.room().min(discretionary(self.limit).saturating_sub(self.granted.load(SeqCst)))
            }
        }
    }

    /// How many bytes may be on their way to or from the store. Each thread may pass it by one piece, and a
    /// restore beside another job by half.
    pub fn staging_limit(&self) -> u64 {
        self.staging_limit
    }

    /// How many are.
    pub fn staged(&self) -> u64 {
        self.outgoing.load(SeqCst) + self.incoming.load(SeqCst)
    }

    /// A restore takes any room first, so it counts for at most half, or other jobs would save nothing meanwhile.
    fn has_outgoing_room(&self) -> bool {
        self.outgoing.load(SeqCst) + self.incoming.load(SeqCst).min(self.staging_limit / 2)
            < self.staging_limit
    }

    /// Whether more may be staged. After a no, the worker tells its shards when there is room again.
    pub fn may_stage(&self) -> bool {
        self.has_outgoing_room() || {
            self.staging_awaited.store(true, SeqCst);
            self.has_outgoing_room()
        }
    }

    /// Whether room has come back since somebody was refused it.
    pub fn take_staging_awaited(&self) -> bool {
        self.has_outgoing_room() && self.staging_awaited.swap(false, SeqCst)
    }

    /// Charges bytes that go to the store.
    pub fn stage(self: &Arc<Self>, bytes: u64) -> Staged {
        self.outgoing.fetch_add(bytes, SeqCst);
        Staged { budget: self.clone(), bytes, is_incoming: false }
    }

    /// Whether a restore may read more.
    pub fn may_fetch(&self) -> bool {
        self.staged() < self.staging_limit
    }

    /// Charges bytes that come from the store.
    pub fn stage_fetched(self: &Arc<Self>, bytes: u64) -> Staged {
        self.incoming.fetch_add(bytes, SeqCst);
        Staged { budget: self.clone(), bytes, is_incoming: true }
    }
}

/// Bytes on their way to or from the store. They count until this is dropped.
#[derive(Debug)]
pub struct Staged {
    budget: Arc<Budget>,
    bytes: u64,
    is_incoming: bool,
}

impl Staged {
    /// How many.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        let count = if self.is_incoming { &self.budget.incoming } else { &self.budget.outgoing };
        count.fetch_sub(self.bytes, SeqCst);
    }
}

/// One holder's part of a budget, which goes back when it is dropped.
#[derive(Debug)]
pub struct Account {
    budget: Arc<Budget>,
    reserved: u64,
    granted: u64,
}

impl Account {
    /// An empty account.
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), reserved: 0, granted: 0 }
    }

    /// The budget that it is part of.
    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    /// Takes `bytes` from the budget, if they are there.
    #[must_use]
    pub fn try_reserve(&mut self, bytes: u64) -> bool {
        let add = |reserved: u64| reserved.checked_add(bytes).filter(|&sum| sum <= self.budget.limit);
        let granted = bytes == 0 || self.budget.reserved.fetch_update(SeqCst, SeqCst, add).is_ok();
        self.reserved += if granted { bytes } else { 0 };
        granted
    }

    /// Gives `bytes` back.
    pub fn release(&mut self, bytes: u64) {
        self.reserved -= bytes;
        self.budget.reserved.fetch_sub(bytes, SeqCst);
    }

    /// Moves `bytes` of this account into a new one.
    pub fn split_off(&mut self, bytes: u64) -> Self {
        self.reserved -= bytes;
        Self { budget: self.budget.clone(), reserved: bytes, granted: 0 }
    }

    /// Notes that one queue's grant has changed.
    pub fn note_granted(&mut self, before: u64, after: u64) {
        self.granted = self.granted + after - before;
        self.budget.granted.fetch_add(after.wrapping_sub(before), SeqCst);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.note_granted(self.granted, 0);
        self.release(self.reserved);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_leaves_other_jobs_half_of_the_way_to_the_store() {
        let budget = Arc::new(Budget::new(0, 100));
        let restoring = budget.stage_fetched(120);
        assert!(!budget.may_fetch() && budget.may_stage());
        let _saving = budget.stage(50);
        assert!(!budget.may_stage());
        drop(restoring);
        assert!(budget.take_staging_awaited() && budget.may_fetch());
    }
}
