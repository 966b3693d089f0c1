//! A worker's memory, shared by its threads and jobs.
//!
//! Memory is *reserved* for the most that a process or queue can take, which keeps the resident size under the cap.
//! But much is never touched, and a token that two queues share is reserved twice. So a backlog that a sink needs may
//! also *overdraw* the budget, by as much as the worker is measured to have unused.
//!
//! The design is explained in `journal/decisions/memory.md`.

mod account;
mod disk;
mod excess;
mod staging;
#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, OnceLock};

use serde::{Deserialize, Serialize};

pub use self::account::Account;
pub use self::disk::{DiskRoom, FileSystem, Loan};
pub use self::excess::Excess;
pub use self::staging::Staged;
use self::staging::Staging;

const MIB: u64 = 1 << 20;

/// Why memory is asked for, which decides how much of it may be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// A sink waits on the deadlock. It may have all the room, and overdraw.
    Needed,
    /// Like queues have proved to need it. It leaves an eighth of the budget for queues that prove their own.
    Predicted,
    /// A starved or restored queue. It leaves a quarter of the budget for real deadlocks.
    Spare,
    /// A starved queue whose reader waits for a quiet source, and so will come back. As [`Claim::Spare`], but while a
    /// deadlock could want the promised half, such queues together get no more than the [`discretionary`] part.
    Early,
    /// It is for speed, or for a deadlock on which no sink is known to wait. It may have only the
    /// [`discretionary`] part.
    Unclaimed,
}

/// The part of a budget that queues may hold without proof that a sink needs it: starting capacities, windows, slack,
/// bold steps and unclaimed growth. Tokens in a queue cannot be taken back, so the rest must cover the half of
/// the worker's memory that needed backlogs are promised, with the allocator's rounding.
pub fn discretionary(limit: u64) -> u64 {
    (limit / 10 * 3).saturating_sub(8 * MIB).max(limit / 10)
}

/// The `--memory` that gives a worker this budget, rounded up to 64 MiB. One with a disk sets an eighth aside.
pub fn memory_for(limit: u64, threads: u32, has_disk: bool) -> u64 {
    let memory = (limit.saturating_add(program_bytes(threads)) / 73).saturating_mul(80);
    let memory = memory.saturating_add(if has_disk { memory / 7 } else { 0 });
    memory.saturating_add(MIB).checked_next_multiple_of(64 * MIB).unwrap_or(u64::MAX)
}

fn program_bytes(threads: u32) -> u64 {
    27 * MIB / 2 + u64::from(threads) * (MIB / 8)
}

/// The memory that a worker may give to processes and queues, and to bytes on their way to the store.
#[derive(Debug, Default)]
pub struct Budget {
    limit: u64,
    reserved: AtomicU64,
    /// The part of `reserved` that counts against the discretionary part.
    granted: AtomicU64,
    /// The part of `granted` that [`Claim::Early`] has had.
    early: AtomicU64,
    /// How many accounts have queues on a cycle.
    with_cycles: AtomicU64,
    /// The most that the runs' firings take and give back, which a measurement may not have seen.
    transient: AtomicU64,
    contenders: AtomicU64,
    /// How much more may be reserved past the limit.
    allowance: AtomicU64,
    is_exhausted: AtomicBool,
    /// The part of `reserved` that processes hold beyond their declarations.
    undeclared: AtomicU64,
    /// Those of the processes that are far past their declarations, in order of size.
    headrooms: Mutex<Vec<u64>>,
    /// What the program takes, outside the budget.
    program: u64,
    set_aside: u64,
    resident: AtomicU64,
    gauge: OnceLock<fn()>,
    staging: Staging,
    /// What backlogs may have besides.
    pub disk: DiskRoom,
}

impl Budget {
    /// The budget of a worker whose resident size must stay under `memory`.
    pub fn for_worker(memory: u64, threads: u32) -> Self {
        let allocator_slack = (memory / 16).max(4 * MIB);
        let staging = memory / 40;
        let program = program_bytes(threads);
        Self { program, ..Self::new(memory.saturating_sub(program + allocator_slack + staging), staging) }
    }

    /// The same if so much of `memory` is set aside for antennas.
    pub fn setting_aside(set_aside: u64, memory: u64, threads: u32) -> Self {
        Self { set_aside, ..Self::for_worker(memory - set_aside, threads) }
    }

    /// What the worker has set aside for antennas.
    pub fn set_aside(&self) -> u64 {
        self.set_aside
    }

    /// A budget with exactly these limits.
    pub fn new(limit: u64, staging_limit: u64) -> Self {
        Self { limit, staging: Staging::new(staging_limit), ..Self::default() }
    }

    /// All that processes and queues may reserve.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// What they have not been given.
    pub fn room(&self) -> u64 {
        self.limit.saturating_sub(self.reserved.load(SeqCst))
    }

    /// How much a claim may have now.
    pub fn room_for(&self, claim: Claim) -> u64 {
        // Floors are dropped before the memory that is left for others runs out.
        let leaving = |bytes: u64| self.room().min((self.room() + self.floors()).saturating_sub(bytes));
        match claim {
            Claim::Needed => self.room().max(self.allowance.load(SeqCst)),
            Claim::Predicted => leaving(self.limit / 8),
            Claim::Spare => leaving(self.limit / 4),
            Claim::Early if self.with_cycles.load(SeqCst) == 0 => self.room_for(Claim::Spare),
            Claim::Early => self
                .room_for(Claim::Spare)
                .min(discretionary(self.limit).saturating_sub(self.early.load(SeqCst))),
            Claim::Unclaimed => {
                self.room().min(discretionary(self.limit).saturating_sub(self.granted.load(SeqCst)))
            }
        }
    }

    /// How many queues have just grown, and so share its room.
    pub fn contenders(&self) -> u64 {
        self.contenders.load(SeqCst)
    }

    /// Whether more is reserved than the limit, so that only measuring keeps the worker under its cap.
    pub fn is_overdrawn(&self) -> bool {
        self.reserved.load(SeqCst) > self.limit
    }

    /// Whether a needed backlog may soon want to overdraw.
    pub fn is_short(&self) -> bool {
        self.room() < self.limit / 2
    }

    /// The most that firings may take beyond what a measurement has seen.
    pub fn transient(&self) -> u64 {
        self.transient.load(SeqCst)
    }

    /// Records how much more the worker could make resident, which sets how far it may overdraw.
    pub fn note_unused(&self, bytes: u64) {
        let unstaged = self.staging_limit().saturating_sub(self.staged());
        let margin = (self.limit / 10).min(8 * MIB);
        // Twice, so that firings in progress don't make it look exhausted.
        self.allowance.store(bytes.saturating_sub(2 * self.transient() + unstaged + margin), SeqCst);
    }

    /// Records whether one more firing could take the worker past its cap.
    pub fn note_exhausted(&self, is_exhausted: bool) {
        self.is_exhausted.store(is_exhausted, SeqCst);
    }

    /// Whether memory that was overdrawn has turned out to be wanted. Whoever overdrew must stop at once.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(SeqCst) && self.is_overdrawn()
    }

    /// Records the worker's resident size.
    pub fn note_resident(&self, bytes: u64) {
        self.resident.store(bytes, SeqCst);
    }

    /// Sets the function that gives free memory back and then records the resident size.
    pub fn set_gauge(&self, gauge: fn()) {
        _ = self.gauge.set(gauge);
    }

    fn measure_resident(&self) {
        self.gauge.get().inspect(|gauge| gauge());
    }

    /// The resident size that was last recorded.
    pub fn resident(&self) -> u64 {
        self.resident.load(SeqCst)
    }
}
