//! Queues that go on to disk.
//!
//! A queue spills only when the detector asks for that. It keeps its share of memory, and also gets a loan of the
//! worker's disk. Whenever the share is nearly full, tokens leave for the queue's [hole](Queue::hole), and they come
//! back shortly before the reader wants them. So only what doesn't fit in memory passes through the disk.
//!
//! A queue needs some memory in order to spill. If one lacks that, its run's large queues on that worker *shed* half of theirs.
//!
//! The disk is a cache: nothing there is synced, and a failure to read it ends the run. A checkpoint copies what it
//! needs from there to the store.
//!
//! `queue` is one queue's part, `sizes` the memory that it works with, `route` what the shard does about it, and
//! `restored` a backlog's way back from a checkpoint.
//!
//! A checkpoint first waits for a backlog to be read: a second for each 10 MiB, and 120 s at most. A job that is
//! live, or is pausing for a mend, then copies the backlog to the store. Any other does so once it has not grown for
//! 5 s, if it takes under half of the disk's room.
//!
//! The design is explained in `journal/decisions/spilling.md`.

mod queue;
mod restored;
mod route;
mod sizes;

use std::collections::BTreeMap;

use kahn_process::engine::{Batch, Queue};
use kahn_protocol::budget::{Budget, Claim, Loan, Staged};
use kahn_protocol::time::{SECOND, Time};

use self::queue::Spill;
pub(crate) use self::restored::Restored;
pub(crate) use self::sizes::Sizes;
use crate::capacity::{Capacity, Raise};
use crate::channels::Channels;
use crate::index::QueueIndex;

/// Names some consecutive tokens of one of a shard's queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkId {
    queue: u32,
    first: u64,
}

/// What a shard asks of its worker's disk.
#[derive(Debug)]
pub enum DiskRequest {
    /// Keep these tokens.
    Write(ChunkId, Batch),
    /// Give these back, and forget them.
    Read(ChunkId),
    /// Give these back, and keep them.
    Copy(ChunkId),
    /// Forget these. There is no answer.
    Free(ChunkId),
}

/// The answer to a [`DiskRequest`]. Answers may come in any order.
#[derive(Debug)]
pub enum DiskReply {
    /// They are kept.
    Written(ChunkId),
    /// They could not be written, so here they are again.
    Refused(ChunkId, Batch),
    /// Here they are.
    Read(ChunkId, Batch),
    /// Here they are, and they are still kept.
    Copied(ChunkId, Batch),
    /// Tokens that were written cannot be read, for this reason.
    Lost(String),
}

/// A queue with less than this part of the budget has too little to shed.
const SHEDDING_PART: u64 = 64;

/// Backlogs stand once none has sent tokens to the disk for this long.
const STANDING_AFTER: Time = 5 * SECOND;
/// Each saved chunk is an entry in the lists of checkpoints, so a shard saves one for each so many bytes of the budget...
const BUDGET_PER_SAVED_CHUNK: u64 = 32 << 10;
/// ...or this many, which a backlog in memory can have too.
const LEAST_SAVED_CHUNKS: u64 = 1280;

#[derive(Default)]
pub(crate) struct Spills {
    /// The job has live input.
    is_live: bool,
    /// When tokens last reached the disk.
    written_at: Time,
    queues: BTreeMap<QueueIndex, Spill>,
    /// How many of the calls to shed, and to repay, it has answered.
    calls: (u64, u64),
    /// What the worker's queues had on its disk at the last review, and how many seconds it will last.
    used_before: u64,
    pub seconds_left: Option<u64>,
}

impl Spills {
    pub fn new(is_live: bool) -> Self {
        Self { is_live, ..Self::default() }
    }

    /// Whether a durable checkpoint saves what is on the disk, or else waits for that to be read. Unless it frees live
    /// input or `is_needed` for a mend, it only shortens a replay. That is not worth copying a backlog that is still
    /// growing, nor filling a disk that the store may be on.
    pub fn are_saved(&self, now: Time, budget: &Budget, is_needed: bool) -> bool {
        let chunks: usize = self.queues.values().map(Spill::chunks).sum();
        let is_cheap =
            now >= self.written_at + STANDING_AFTER && 2 * budget.disk.used() <= budget.disk.limit();
        (self.is_live || is_needed || is_cheap)
            && chunks as u64 <= LEAST_SAVED_CHUNKS.max(budget.limit() / BUDGET_PER_SAVED_CHUNK)
    }

    /// The chunk that has this token of a queue's hole, and its first index, if it is at hand. Otherwise the disk
    /// will answer for that chunk, and if it must be asked to, `charge` pays for a copy of such a weight.
    pub fn copy(
        &mut self,
        index: QueueIndex,
        token: u64,
        charge: impl FnOnce(u64) -> Staged,
        requests: &mut Vec<DiskRequest>,
    ) -> Option<(u64, Batch)> {
        self.queues.get_mut(&index).expect("a queue with a hole spills").copy(token, charge, requests)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// A queue's loan of the disk, if it spills.
    pub fn loan(&self, index: QueueIndex) -> Option<&Loan> {
        self.queues.get(&index).map(|spill| &spill.loan)
    }

    /// The weight of a queue's tokens that are on the disk and no longer in memory.
    pub fn stored(&self, index: QueueIndex) -> u64 {
        self.queues.get(&index).map_or(0, Spill::stored)
    }

    /// The same for all queues.
    pub fn all_stored(&self) -> u64 {
        self.queues.values().map(Spill::stored).sum()
    }

    /// Whether the disk may yet give a queue room or tokens, with no process moving. A wait on it then doesn't hold.
    pub fn is_busy(&self, index: QueueIndex) -> bool {
        self.queues.get(&index).is_some_and(Spill::is_busy)
    }

    /// Lets a queue hold `raise.least` in all, by a loan of the disk. Returns whether there was room.
    pub fn raise(
        &mut self,
        now: Time,
        channels: &mut Channels,
        capacity: &mut Capacity,
        index: QueueIndex,
        Raise { least, step, claim, .. }: Raise,
    ) -> bool {
        let end = &channels[index];
        if end.reader.is_none() {
            return false;
        }
        if let Some(spill) = self.queues.get_mut(&index) {
            return spill.raise(now, least.saturating_sub(end.share), step, claim);
        }
        let Some(sizes) = Sizes::within(capacity.reach_for_spilling(channels, index), end.footprint) else {
            // No shedding helps a queue whose tokens are too large for the worker.
            let (least, budget) =
                (end.footprint.least_to_spill(end.footprint.sizes.heaviest()), capacity.budget());
            if claim == Claim::Needed && least < budget.limit() {
                capacity.account().call_to_shed();
            }
            return false;
        };
        let mut spill = Spill::new(Loan::new(capacity.shared_budget()), sizes);
        let has_room = spill.raise(now, least.max(end.share).saturating_sub(sizes.share), step, claim)
            && capacity.pin(channels, index, sizes.share, sizes.returning());
        self.queues.extend(has_room.then_some((index, spill)));
        has_room
    }

    /// Moves half of a large queue's capacity from memory to the disk. Returns whether it has only now begun to spill.
    fn shed(
        &mut self,
        now: Time,
        channels: &mut Channels,
        capacity: &mut Capacity,
        index: QueueIndex,
    ) -> bool {
        let (end, fill) = (&channels[index], channels.queue(index).weight());
        // One that is draining to a lower share holds more, but a stated capacity is never passed in silence.
        let is_draining = !self.queues.contains_key(&index) && !capacity.is_stated(index);
        let held = if is_draining { fill.min(capacity.granted(index)) } else { 0 };
        let (share, footprint) = (end.share.max(held), end.footprint);
        if !end.is_channel()
            || end.reader.is_none()
            || share.min(fill) < capacity.budget().limit() / SHEDDING_PART
        {
            return false;
        }
        let known = self.queues.get(&index).map(|spill| spill.halved(footprint));
        let sizes = known.unwrap_or_else(|| Sizes::within(share / 2, footprint));
        let Some(sizes) = sizes.filter(|sizes| sizes.share < share) else { return false };
        let mut spill = self
            .queues
            .remove(&index)
            .unwrap_or_else(|| Spill::new(Loan::new(capacity.shared_budget()), sizes));
        let has_shed = spill.shed(now, share, sizes);
        assert!(
            !has_shed || capacity.pin(channels, index, sizes.share, sizes.returning()),
            "less costs nothing"
        );
        self.queues.extend((has_shed || known.is_some()).then_some((index, spill)));
        has_shed && known.is_none()
    }

    /// Once a second: takes back the loans that are no longer needed.
    pub fn review(&mut self, now: Time, channels: &mut Channels, capacity: &mut Capacity) {
        self.queues.retain(|&index, spill| {
            let is_over = spill.decay(now, channels[index].moved_at + SECOND > now);
            !(is_over && capacity.pin(channels, index, channels[index].share, 0))
        });
        let disk = &capacity.budget().disk;
        let gained = disk.used().saturating_sub(std::mem::replace(&mut self.used_before, disk.used()));
        self.seconds_left =
            disk.limit().saturating_sub(disk.used()).checked_div(gained).filter(|_| !self.is_empty());
    }

    /// Whether a reader waits for a token that has been written, and is not in memory.
    pub fn is_awaited(queue: &Queue) -> bool {
        queue.wanted() > queue.hole().start
    }
}
