//! Memory that a process holds beyond what it declared.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{Account, Budget, MIB};

/// The charge for one process's undeclared memory, which goes back when it is dropped.
///
/// A count of its allocations can be too high: a vector's spare capacity is never touched, and another thread may
/// free what the process hands to it. So the count is believed only as far as the worker has resident memory that
/// nothing else accounts for.
#[derive(Debug)]
pub struct Excess {
    account: Account,
    declared: u64,
    charged: u64,
    /// The count at which it is next reviewed.
    review_at: u64,
}

impl Excess {
    /// For a process that has declared so many bytes.
    pub fn new(budget: &Arc<Budget>, declared: u64) -> Self {
        Self { account: Account::new(budget), declared, charged: 0, review_at: tolerated(declared) }
    }

    /// The count beyond which spare capacity cannot explain a process's heap.
    pub fn limit(declared: u64) -> u64 {
        declared.saturating_mul(2).saturating_add(MIB)
    }

    /// What the process declared.
    pub fn declared(&self) -> u64 {
        self.declared
    }

    /// What it is charged.
    pub fn charged(&self) -> u64 {
        self.charged
    }

    /// The size of a copy of its state that the charge pays for, if the process is far past its declaration.
    pub fn copy(&self) -> u64 {
        if self.charged > Self::limit(self.declared) { self.charged / 3 } else { 0 }
    }

    /// Whether the count has risen enough for a review.
    #[inline]
    pub fn has_grown(&self, count: u64) -> bool {
        count > self.review_at
    }

    /// Charges the budget for a process with this count. If there is no room, the error is the bytes that it holds.
    pub fn review(&mut self, count: u64) -> Result<(), u64> {
        self.review_at = tolerated(self.declared.max(count));
        if self.charge_for(self.believed(count)) > self.charged {
            self.account.budget().measure_resident();
        }
        let held = self.believed(count);
        let charge = self.charge_for(held);
        match charge.checked_sub(self.charged) {
            Some(more) if !self.account.try_reserve(more) => return Err(held),
            Some(_) => {}
            None => self.account.release(self.charged - charge),
        }
        self.account.budget().undeclared.fetch_add(charge.wrapping_sub(self.charged), SeqCst);
        self.charged = charge;
        Ok(())
    }

    fn believed(&self, count: u64) -> u64 {
        let budget = self.account.budget();
        // A state is reserved twice, for the copy that saving it makes. While spare capacity could explain the
        // count, that copy is taken to be resident.
        let copies = if count > Self::limit(self.declared) { 2 } else { 1 };
        let own = budget.undeclared.load(SeqCst).saturating_add(self.declared.saturating_mul(copies));
        let others = budget.reserved.load(SeqCst).saturating_sub(own) + budget.staged() + budget.program;
        count.min(budget.resident().saturating_sub(others))
    }

    /// A process that is far past its declaration is likely to go on, so it needs room for a container to double.
    fn charge_for(&self, held: u64) -> u64 {
        if held > Self::limit(self.declared) {
            3 * held - 2 * self.declared
        } else {
            held.saturating_sub(tolerated(self.declared))
        }
    }
}

impl Drop for Excess {
    fn drop(&mut self) {
        self.account.budget().undeclared.fetch_sub(self.charged, SeqCst);
    }
}

fn tolerated(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 8 + MIB)
}
