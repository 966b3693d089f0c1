//! Memory that a process holds beyond what it declared.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{Budget, MIB};

/// The charge for one process's undeclared memory, which goes back when it is dropped.
///
/// A count of its allocations can be too high: a vector's spare capacity is never touched, and another thread may
/// free what the process hands to it. So the count is believed only as far as the worker has resident memory that
/// nothing else accounts for.
#[derive(Debug)]
pub struct Excess {
    budget: Arc<Budget>,
    declared: u64,
    is_program: bool,
    charged: u64,
    /// Room for its state to double, or to be copied. Processes take turns at that, so only the worker's largest is reserved.
    headroom: u64,
    /// The count at which it is next reviewed.
    review_at: u64,
}

impl Excess {
    /// For a process that has declared so many bytes.
    pub fn new(budget: &Arc<Budget>, declared: u64) -> Self {
        Self {
            budget: budget.clone(),
            declared,
            is_program: false,
            charged: 0,
            headroom: 0,
            review_at: tolerated(declared),
        }
    }

    /// For a process that runs a program, and counts only what that holds beyond its declaration.
    pub fn of_program(budget: &Arc<Budget>) -> Self {
        let mut excess = Self::new(budget, 0);
        excess.is_program = true;
        excess
    }

    /// The count beyond which spare capacity cannot explain a process's heap.
    pub fn limit(declared: u64) -> u64 {
        declared.saturating_mul(2).saturating_add(MIB)
    }

    /// What the process declared, if its count includes that.
    pub fn declared(&self) -> Option<u64> {
        (!self.is_program).then_some(self.declared)
    }

    /// What it is charged.
    pub fn charged(&self) -> u64 {
        self.charged
    }

    /// The size of a copy of its state that the charge pays for, if the process is far past its declaration.
    pub fn copy(&self) -> u64 {
        if self.headroom > 0 { (self.headroom + self.declared) / 2 } else { 0 }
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
            self.budget.measure_resident();
        }
        let held = self.believed(count);
        // A process that is far past its declaration is likely to go on. A copy of what it declared is reserved already.
        let headroom = if held > Self::limit(self.declared) { 2 * held - self.declared } else { 0 };
        if self.set_charges(self.charge_for(held), headroom) { Ok(()) } else { Err(held) }
    }

    /// Returns whether there was room.
    fn set_charges(&mut self, charge: u64, headroom: u64) -> bool {
        if (charge, headroom) == (self.charged, self.headroom) {
            return true;
        }
        let budget = &self.budget;
        let mut all = budget.headrooms.lock().expect("nothing panics with this lock");
        let mut after = all.clone();
        if let Ok(own) = after.binary_search(&self.headroom) {
            after.remove(own);
        }
        after.extend((headroom > 0).then_some(headroom));
        after.sort_unstable();
        let [old, new] =
            [(self.charged, &*all), (charge, &after)].map(|(own, all)| own + all.last().unwrap_or(&0));
        let replace =
            |reserved: u64| Some(reserved - old + new).filter(|&sum| new <= old || sum <= budget.limit);
        if budget.reserved.fetch_update(SeqCst, SeqCst, replace).is_err() {
            return false;
        }
        budget.undeclared.fetch_add(new.wrapping_sub(old), SeqCst);
        (*all, self.charged, self.headroom) = (after, charge, headroom);
        true
    }

    fn believed(&self, count: u64) -> u64 {
        let budget = &self.budget;
        // A state is reserved twice, for the copy that saving it makes. While spare capacity could explain the
        // count, that copy is taken to be resident.
        let copies = if count > Self::limit(self.declared) { 2 } else { 1 };
        let own = budget.undeclared.load(SeqCst).saturating_add(self.declared.saturating_mul(copies));
        let others = budget.reserved.load(SeqCst).saturating_sub(own) + budget.staged() + budget.program;
        count.min(budget.resident().saturating_sub(others))
    }

    fn charge_for(&self, held: u64) -> u64 {
        let is_far_past = held > Self::limit(self.declared);
        held.saturating_sub(if is_far_past { self.declared } else { tolerated(self.declared) })
    }
}

impl Budget {
    /// The most that all processes could hold beyond their declarations, with what they hold now.
    pub fn room_for_undeclared(&self) -> u64 {
        self.room() + self.floors() + self.undeclared.load(SeqCst)
    }
}

impl Drop for Excess {
    fn drop(&mut self) {
        self.set_charges(0, 0);
    }
}

fn tolerated(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 8 + MIB)
}
