//! Bytes on their way to or from the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::{Account, Budget, Claim, discretionary};

#[derive(Debug, Default)]
pub(super) struct Staging {
    limit: u64,
    outgoing: AtomicU64,
    incoming: AtomicU64,
    /// Outgoing bytes that are paid for from the budget instead.
    borrowed: AtomicU64,
    /// Bytes of floors and kept tokens, which are paid for from the budget too.
    floors: AtomicU64,
    is_awaited: AtomicBool,
    /// 1 while a large state has a copy, for which each shard has memory of its own.
    copies: AtomicU64,
    is_copy_awaited: AtomicBool,
}

#[derive(Clone, Copy, Debug)]
enum Pool {
    Outgoing,
    Incoming,
    Borrowed,
    Floors,
    Copy,
}

impl Staging {
    pub fn new(limit: u64) -> Self {
        Self { limit, ..Self::default() }
    }

    fn count(&self, pool: Pool) -> &AtomicU64 {
        match pool {
            Pool::Outgoing => &self.outgoing,
            Pool::Incoming => &self.incoming,
            Pool::Borrowed => &self.borrowed,
            Pool::Floors => &self.floors,
            Pool::Copy => &self.copies,
        }
    }

    /// A restore takes any room first, so it counts for at most half, or other jobs would save nothing meanwhile.
    fn outgoing_room(&self) -> u64 {
        self.limit.saturating_sub(self.outgoing.load(SeqCst) + self.incoming.load(SeqCst).min(self.limit / 2))
    }
}

impl Budget {
    /// Serializing a larger state would hold other processes up.
    pub const LARGE_STATE: u64 = 8 << 20;

    /// A state of more than this is saved on a thread of its own, and takes no staging room.
    pub fn large_state(&self) -> u64 {
        Self::LARGE_STATE.min(self.staging.limit / 2)
    }

    /// Gives leave to copy a large state for the store, unless there is such a copy. After a no, the worker tells
    /// its shards when that has gone.
    pub fn stage_copy(self: &Arc<Self>) -> Option<Staged> {
        if self.staging.copies.compare_exchange(0, 1, SeqCst, SeqCst).is_ok() {
            return Some(Staged { account: Account::new(self), bytes: 1, pool: Pool::Copy });
        }
        self.staging.is_copy_awaited.store(true, SeqCst);
        None
    }

    /// How many bytes are set aside for what is on its way to or from the store. Each thread may pass that by one
    /// piece, and a restore beside another job by half.
    pub fn staging_limit(&self) -> u64 {
        self.staging.limit
    }

    /// How many of them are in use.
    pub fn staged(&self) -> u64 {
        self.staging.outgoing.load(SeqCst) + self.staging.incoming.load(SeqCst)
    }

    /// Whether more may be staged. After a no, the worker tells its shards when there is room again.
    pub fn may_stage(&self) -> bool {
        self.staging.outgoing_room() > 0 || {
            self.staging.is_awaited.store(true, SeqCst);
            self.staging.outgoing_room() > 0
        }
    }

    /// Whether room has come back since somebody was refused it.
    pub fn take_staging_awaited(&self) -> bool {
        let Staging { is_awaited, copies, is_copy_awaited, .. } = &self.staging;
        (self.staging.outgoing_room() > 0 && is_awaited.swap(false, SeqCst))
            | (copies.load(SeqCst) == 0 && is_copy_awaited.swap(false, SeqCst))
    }

    /// Charges bytes that go to the store. What would use up the room that is set aside is borrowed from the
    /// discretionary part, up to half of it, so that a slow store holds nothing up while there is memory.
    pub fn stage(self: &Arc<Self>, bytes: u64) -> Staged {
        let mut account = Account::new(self);
        let borrows = bytes >= self.staging.outgoing_room()
            && self.staging.borrowed.load(SeqCst) + bytes <= discretionary(self.limit) / 2
            && !self.is_short()
            && account.try_claim(bytes, Claim::Unclaimed);
        if borrows {
            account.note_granted(0, bytes);
        }
        Staged::new(account, bytes, if borrows { Pool::Borrowed } else { Pool::Outgoing })
    }

    /// How much more floors and kept tokens may take. They may have half the budget, but leave free half as much as they
    /// have, and an eighth of the budget at least.
    fn floor_room(&self) -> u64 {
        let (room, floors) = (self.room(), self.floors());
        let in_proportion = room.saturating_sub(floors / 2) / 3 * 2;
        in_proportion.min(room.saturating_sub(self.limit / 8)).min((self.limit / 2).saturating_sub(floors))
    }

    /// Charges bytes of floors, if there is room.
    pub fn stage_floor(self: &Arc<Self>, bytes: u64) -> Option<Staged> {
        let mut account = Account::new(self);
        let is_granted = bytes <= self.floor_room() && account.try_claim(bytes, Claim::Needed);
        is_granted.then(|| Staged::new(account, bytes, Pool::Floors))
    }

    /// Charges more kept tokens, for a shard that has so many. They leave room for floors, which must rise before any is released.
    pub fn stage_kept(self: &Arc<Self>, held: u64, more: u64) -> Option<Staged> {
        (more + ((held + more) / 2).min(self.limit / 16) <= self.floor_room())
            .then(|| self.stage_floor(more))?
    }

    /// Charges bytes that a run fetches from floors. They may have all the room, as they are given back
    /// before it starts, or if they are output, as soon as that is saved.
    pub fn stage_fetched_floor(self: &Arc<Self>, bytes: u64) -> Option<Staged> {
        let mut account = Account::new(self);
        let is_granted = bytes <= self.room() && account.try_claim(bytes, Claim::Needed);
        is_granted.then(|| Staged::new(account, bytes, Pool::Floors))
    }

    /// The bytes of floors and kept tokens, which the worker drops if anything else needs them.
    pub fn floors(&self) -> u64 {
        self.staging.floors.load(SeqCst)
    }

    /// Whether a restore may read more. A copy of a large state may be that of a run whose memory has been given
    /// to this one.
    pub fn may_fetch(&self) -> bool {
        self.staged() < self.staging.limit && !self.has_copy()
    }

    /// Whether a large state has a copy on its way to the store.
    pub fn has_copy(&self) -> bool {
        self.staging.copies.load(SeqCst) > 0
    }

    /// Charges bytes that come from the store.
    pub fn stage_fetched(self: &Arc<Self>, bytes: u64) -> Staged {
        Staged::new(Account::new(self), bytes, Pool::Incoming)
    }
}

/// Bytes on their way to or from the store. They count until this is dropped.
#[derive(Debug)]
pub struct Staged {
    account: Account,
    bytes: u64,
    pool: Pool,
}

impl Staged {
    fn new(account: Account, bytes: u64, pool: Pool) -> Self {
        account.budget().staging.count(pool).fetch_add(bytes, SeqCst);
        Self { account, bytes, pool }
    }

    /// Whether it stands for the copy of a large state.
    pub fn is_copy(&self) -> bool {
        matches!(self.pool, Pool::Copy)
    }

    /// Takes more from the budget for as long as it lasts, if that is there.
    #[must_use]
    pub fn reserve_more(&mut self, bytes: u64) -> bool {
        self.account.try_reserve(bytes)
    }

    /// How many.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.account.budget().staging.count(self.pool).fetch_sub(self.bytes, SeqCst);
    }
}
