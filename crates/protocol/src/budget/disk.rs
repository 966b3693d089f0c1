//! The room on a worker's disk that backlogs may borrow.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::{Budget, Claim};
use crate::finding::DiskUse;

/// The file system under a worker's disk. Other workers may count on the same free space.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileSystem {
    /// The same for all workers that are on it.
    pub id: u64,
    /// How much more they may take together.
    pub free: u64,
    /// What this worker's backlogs have taken.
    pub taken: u64,
}

/// What a worker's disk can lend to queues, and what it has. Without a disk that is nothing.
#[derive(Debug, Default)]
pub struct DiskRoom {
    limit: AtomicU64,
    lent: AtomicU64,
    used: AtomicU64,
    is_recalled: AtomicBool,
    /// It has been offered, and the last offer was withdrawn for a failure.
    exists: AtomicBool,
    is_failing: AtomicBool,
    calls_to_repay: AtomicU64,
    file_system: Mutex<Option<FileSystem>>,
}

impl DiskRoom {
    /// Sets how much may be lent in all, and whether live input needs back what has been.
    pub fn offer(&self, limit: u64, is_recalled: bool) {
        self.limit.store(limit, SeqCst);
        self.is_recalled.store(is_recalled, SeqCst);
        self.exists.store(true, SeqCst);
        self.is_failing.store(false, SeqCst);
    }

    /// Records what the disk is on.
    pub fn set_file_system(&self, file_system: Option<FileSystem>) {
        *self.file_system.lock().expect("no holder panics") = file_system;
    }

    /// What the disk is on, if that is known.
    pub fn file_system(&self) -> Option<FileSystem> {
        *self.file_system.lock().expect("no holder panics")
    }

    /// Lends no more until the next offer, since it is full or has failed.
    pub fn withhold(&self, is_failing: bool) {
        self.limit.store(0, SeqCst);
        self.is_failing.store(is_failing, SeqCst);
    }

    /// What a queue that has no loan could do with it.
    pub fn state(&self) -> DiskUse {
        match self.exists.load(SeqCst) {
            false => DiskUse::None,
            true if self.is_failing.load(SeqCst) => DiskUse::Failing,
            true if self.room_for(Claim::Needed) == 0 => DiskUse::Full,
            true => DiskUse::Possible,
        }
    }

    /// Asks queues to give back some of what they have borrowed and not used, if the disk has little else to lend.
    pub fn call_to_repay(&self) {
        let unused = self.lent().saturating_sub(self.used());
        self.calls_to_repay.fetch_add(u64::from(unused > self.room_for(Claim::Needed)), SeqCst);
    }

    /// How often they have been asked.
    #[inline]
    pub fn calls_to_repay(&self) -> u64 {
        self.calls_to_repay.load(SeqCst)
    }

    /// How much may be lent in all.
    pub fn limit(&self) -> u64 {
        self.limit.load(SeqCst)
    }

    /// How much is lent.
    pub fn lent(&self) -> u64 {
        self.lent.load(SeqCst)
    }

    /// How much of that holds tokens.
    pub fn used(&self) -> u64 {
        self.used.load(SeqCst)
    }

    /// Whether whoever has borrowed must stop.
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.load(SeqCst)
    }

    /// How much more a claim may borrow. As in memory, a starved queue leaves a quarter for deadlocks.
    pub fn room_for(&self, claim: Claim) -> u64 {
        let room = self.limit().saturating_sub(self.lent());
        match claim {
            Claim::Needed => room,
            Claim::Spare | Claim::Early => room.saturating_sub(self.limit() / 4),
            Claim::Predicted | Claim::Unclaimed => 0,
        }
    }
}

/// One queue's part of a disk, which goes back when it is dropped.
#[derive(Debug)]
pub struct Loan {
    budget: Arc<Budget>,
    bytes: u64,
    used: u64,
}

impl Loan {
    /// An empty loan.
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), bytes: 0, used: 0 }
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How much the queue has put on the disk, or is writing.
    pub fn used(&self) -> u64 {
        self.used
    }

    /// Raises it to `least`, and by up to `more` beyond that. Returns whether there was room.
    #[must_use]
    pub fn raise(&mut self, least: u64, more: u64, claim: Claim) -> bool {
        let disk = &self.budget.disk;
        let Some(spare) = disk.room_for(claim).checked_sub(least.saturating_sub(self.bytes.max(self.used)))
        else {
            return false;
        };
        // Half is left for the next queue, until so little remains that halving would only add detections.
        let more = more.min(if spare < disk.limit() / 64 { spare } else { spare / 2 });
        self.set(least.max(self.bytes) + more, self.used);
        true
    }

    /// Lowers it. What is used beyond that stays lent until it is freed.
    pub fn lower(&mut self, bytes: u64) {
        self.set(bytes.min(self.bytes), self.used);
    }

    fn set(&mut self, bytes: u64, used: u64) {
        self.budget.disk.lent.fetch_add(bytes.max(used).wrapping_sub(self.bytes.max(self.used)), SeqCst);
        self.budget.disk.used.fetch_add(used.wrapping_sub(self.used), SeqCst);
        (self.bytes, self.used) = (bytes, used);
    }

    /// Records how much is used now.
    pub fn set_used(&mut self, used: u64) {
        self.set(self.bytes, used);
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.set(0, 0);
    }
}
