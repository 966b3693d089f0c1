//! One holder's part of a budget.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use kahn_network::ProcessId;

use super::{Budget, Claim};
use crate::time::Time;

/// One holder's part of a budget, which goes back when it is dropped.
#[derive(Debug)]
pub struct Account {
    budget: Arc<Budget>,
    reserved: u64,
    granted: u64,
    early: u64,
    has_cycles: bool,
    transient: u64,
    contenders: u64,
    has_overdrawn: bool,
    /// Shared with the accounts that are split from it, as are those of one run.
    calls_to_shed: Arc<AtomicU64>,
    has_lent: Arc<AtomicBool>,
    /// Likewise: the cycle whose turn it is to grow, and until when.
    turn: Arc<Mutex<(ProcessId, Time)>>,
}

impl Account {
    /// An empty account.
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self {
            budget: budget.clone(),
            reserved: 0,
            granted: 0,
            early: 0,
            has_cycles: false,
            transient: 0,
            contenders: 0,
            has_overdrawn: false,
            calls_to_shed: Arc::default(),
            has_lent: Arc::default(),
            turn: Arc::default(),
        }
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

    /// Takes `bytes`, if this claim may have them.
    #[must_use]
    pub fn try_claim(&mut self, bytes: u64, claim: Claim) -> bool {
        if bytes > self.budget.room_for(claim) {
            return false;
        }
        // Until the next measurement, whatever is taken counts as used.
        let spend = |allowance: u64| Some(allowance.saturating_sub(bytes));
        let allowed =
            self.budget.allowance.fetch_update(SeqCst, SeqCst, spend).is_ok_and(|before| before >= bytes);
        if self.try_reserve(bytes) {
            return true;
        }
        let may_overdraw = allowed && claim == Claim::Needed;
        if may_overdraw {
            self.overdraw(bytes);
        }
        may_overdraw
    }

    /// Takes `bytes` that the budget doesn't have.
    pub fn overdraw(&mut self, bytes: u64) {
        self.reserved += bytes;
        self.has_overdrawn |= bytes > 0;
        self.budget.reserved.fetch_add(bytes, SeqCst);
    }

    /// Whether it has overdrawn, and the worker has now come to its cap.
    #[inline]
    pub fn must_stop(&self) -> bool {
        self.has_overdrawn && self.budget.is_exhausted()
    }

    /// Gives `bytes` back.
    pub fn release(&mut self, bytes: u64) {
        self.reserved = self.reserved.checked_sub(bytes).expect("only what is reserved is released");
        self.budget.reserved.fetch_sub(bytes, SeqCst);
    }

    /// Moves `bytes` of this account into a new one.
    pub fn split_off(&mut self, bytes: u64) -> Self {
        self.reserved = self.reserved.checked_sub(bytes).expect("only what is reserved is split off");
        let mut part = Self::new(&self.budget);
        (part.reserved, part.has_overdrawn) = (bytes, self.has_overdrawn);
        part.calls_to_shed = self.calls_to_shed.clone();
        part.has_lent = self.has_lent.clone();
        part.turn = self.turn.clone();
        part
    }

    /// Notes that a queue has, with no proof of its own, memory that backlogs are promised.
    pub fn note_lent(&self) {
        self.has_lent.store(true, SeqCst);
    }

    /// Whether any of its run has had such memory.
    pub fn has_lent(&self) -> bool {
        self.has_lent.load(SeqCst)
    }

    /// The cycle of its run that has the turn to grow, if any, by its least member.
    pub fn turn(&self, now: Time) -> Option<ProcessId> {
        let (cycle, until) = *self.turn.lock().expect("nothing panics with this lock");
        (now < until).then_some(cycle)
    }

    /// Gives a cycle the turn.
    pub fn give_turn(&self, cycle: ProcessId, until: Time) {
        *self.turn.lock().expect("nothing panics with this lock") = (cycle, until);
    }

    /// Asks its run's large queues to move some of their tokens to the disk, since another lacks the memory to spill.
    pub fn call_to_shed(&self) {
        self.calls_to_shed.fetch_add(1, SeqCst);
    }

    /// How often they have been asked to shed, and to [repay](super::DiskRoom::call_to_repay).
    #[inline]
    pub fn calls(&self) -> (u64, u64) {
        (self.calls_to_shed.load(SeqCst), self.budget.disk.calls_to_repay())
    }

    /// Notes that one queue's grant has changed.
    pub fn note_granted(&mut self, before: u64, after: u64) {
        self.granted = self.granted + after - before;
        self.budget.granted.fetch_add(after.wrapping_sub(before), SeqCst);
    }

    /// Notes that the part of one queue's grant which [`Claim::Early`] has had has changed.
    pub fn note_early(&mut self, before: u64, after: u64) {
        self.early = self.early + after - before;
        self.budget.early.fetch_add(after.wrapping_sub(before), SeqCst);
    }

    /// Notes whether any of its queues is on a cycle, and so may have to grow for a deadlock.
    pub fn note_cycles(&mut self, has_cycles: bool) {
        let before = std::mem::replace(&mut self.has_cycles, has_cycles);
        self.budget.with_cycles.fetch_add(u64::from(has_cycles).wrapping_sub(before.into()), SeqCst);
    }

    /// Notes that so many of its queues have ceased to [contend](Budget::contenders), and so many have begun.
    pub fn note_contenders(&mut self, ceased: u64, begun: u64) {
        self.contenders = self.contenders + begun - ceased;
        self.budget.contenders.fetch_add(begun.wrapping_sub(ceased), SeqCst);
    }

    /// Notes that the holder's firings may take this much for a moment.
    pub fn note_transient(&mut self, bytes: u64) {
        self.transient += bytes;
        self.budget.transient.fetch_add(bytes, SeqCst);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.note_granted(self.granted, 0);
        self.note_early(self.early, 0);
        self.note_cycles(false);
        self.note_contenders(self.contenders, 0);
        self.release(self.reserved);
        self.budget.transient.fetch_sub(self.transient, SeqCst);
    }
}
