//! Each queue's share of its channel's capacity: how it is granted, raised and taken back.
//!
//! Whoever raises a share must then tell the queue's writer that there is room.

use index_vec::IndexVec;
use kahn_network::ChannelId;
use kahn_protocol::budget::{Account, Budget, Claim};
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use crate::channels::{Channels, Far};
use crate::index::QueueIndex;
use crate::message::{Outbox, Report};

/// A grown queue is reviewed this often, and half as often after each time that shrinking it was a mistake.
const DECAY_PERIOD: Time = 10 * SECOND;
/// Even when memory is short, a queue keeps this much of the share that it started with.
const KEPT_SHARE: u64 = 64 << 10;
const LARGE_QUEUE: u64 = 16 << 20;
const RECLAIM_GAP: Time = 10 * MILLISECOND;
/// With more like queues than this on a worker, each step costs many detections.
const MANY_ALIKE: u64 = 8;

/// The memory behind one queue's share, and the share's history.
#[derive(Default)]
struct Grant {
    /// The share for which memory is reserved. After a shrink it follows the queue down to its share.
    granted: u64,
    base: u64,
    /// The channel's stated capacity, or 0. It is more than `base` if that would take too much memory.
    stated: u64,
    /// The share before the last shrink, to go straight back to if the need returns.
    remembered: u64,
    reviewed_at: Time,
    regrowths: u32,
    /// The position at which it last lacked the memory to grow, and since when.
    refused: Option<(u64, Time)>,
    /// The queue will never hold a token again, and its least memory has gone back too.
    is_retired: bool,
}

/// A request for a larger share.
pub(crate) struct Raise<'a> {
    /// The share that frees the writer.
    pub least: u64,
    /// How much more to give if memory is plentiful.
    pub step: u64,
    pub claim: Claim,
    /// When room is short, queues other than these give some back.
    pub spared: &'a [ChannelId],
}

pub(crate) struct Capacity {
    grants: IndexVec<QueueIndex, Grant>,
    account: Account,
    /// What placement reserved for restored tokens, until they have it.
    for_restored: u64,
    reclaimed_at: Time,
}

impl Capacity {
    pub fn new(plan: &ShardPlan, mut account: Account) -> Self {
        account.note_granted(0, plan.windows);
        let grants =
            plan.ends.iter().map(|end| Grant { base: end.share, stated: end.stated, ..Grant::default() });
        Self { grants: grants.collect(), account, for_restored: plan.restored, reclaimed_at: 0 }
    }

    pub fn budget(&self) -> &Budget {
        self.account.budget()
    }

    /// The share for which a queue has memory.
    pub fn granted(&self, index: QueueIndex) -> u64 {
        self.grants[index].granted
    }

    /// All the memory that is reserved for a queue.
    pub fn reserved(&self, channels: &Channels, index: QueueIndex) -> u64 {
        let (grant, footprint) = (&self.grants[index], channels[index].footprint);
        footprint.grant(grant.granted) + if grant.is_retired { 0 } else { footprint.least() }
    }

    /// A queue's share if that is more than it started with, or else 0.
    pub fn grown_share(&self, channels: &Channels, index: QueueIndex) -> u64 {
        let share = channels[index].share;
        if share > self.grants[index].base { share } else { 0 }
    }

    /// Gives restored tokens the memory that was reserved for them, and then each queue its first share.
    pub fn start(&mut self, channels: &mut Channels, grown_share: impl Fn(QueueIndex) -> u64) {
        let mut unspent = std::mem::take(&mut self.for_restored);
        for (grant, (end, queue)) in self.grants.iter_mut().zip(channels.iter()) {
            grant.granted = queue.weight().saturating_sub(end.footprint.write_weight());
            unspent = unspent.saturating_sub(end.footprint.grant(grant.granted));
        }
        self.account.release(unspent);
        for index in channels.indexes() {
            self.grant_first_share(channels, index, grown_share(index));
        }
    }

    /// Gives a queue the share that it was planned or had grown to have, as far as memory allows.
    fn grant_first_share(&mut self, channels: &mut Channels, index: QueueIndex, grown: u64) {
        let (grant, footprint) = (&mut self.grants[index], channels[index].footprint);
        if !channels[index].is_channel() {
            grant.granted = grant.base;
            return channels.set_share(index, grant.base);
        }
        let (held, budget) = (footprint.grant(grant.granted), self.account.budget());
        let share = footprint.affordable(grant.base, held + budget.room());
        let share = share.max(footprint.affordable(grown, held + budget.room_for(Claim::Spare) / 2));
        grant.remembered = if share < grown { grown } else { 0 };
        self.account.note_granted(0, held);
        if !self.set_share(channels, index, share) {
            self.set_share(channels, index, 0);
        }
    }

    /// The further memory that a share would take.
    fn cost(&self, channels: &Channels, index: QueueIndex, share: u64) -> u64 {
        let footprint = channels[index].footprint;
        footprint.grant(share).saturating_sub(footprint.grant(self.grants[index].granted))
    }

    /// Returns the new share, or `None` if there is no room.
    pub fn raise(
        &mut self,
        now: Time,
        channels: &mut Channels,
        index: QueueIndex,
        Raise { least, step, claim, spared }: Raise,
        outbox: &mut Outbox,
    ) -> Option<u64> {
        let (footprint, alike) = (channels[index].footprint, u64::from(channels[index].alike));
        let budget = self.account.budget().clone();
        if 2 * self.cost(channels, index, least.saturating_add(step)) > budget.room()
            && now >= self.reclaimed_at + RECLAIM_GAP
        {
            let squeeze = claim == Claim::Needed && budget.room() < budget.limit() / 4;
            self.reclaimed_at = now;
            self.reclaim(now, channels, squeeze, spared);
            outbox.reports.push(Report::ShortOfMemory { squeeze });
        }
        // Refuse a tiny growth of a large queue: it would block again at once, and delay the report.
        let (grant, position) = (&mut self.grants[index], channels.queue(index).pushed());
        let refused = grant.refused.filter(|&(at, _)| at == position);
        if refused.is_some_and(|(_, since)| now >= since + 2 * SECOND)
            && least >= LARGE_QUEUE
            && budget.room_for(claim) < least / 16
        {
            return None;
        }
        grant.refused = refused.or(Some((position, now)));
        // A fast writer fills whatever it is given, so a step is bold only if every like queue could take it
        // from memory that no other backlog is promised.
        let room = budget.room_for(claim);
        let bold = budget.room_for(Claim::Unclaimed).clamp(room / 16, room / 2) / alike;
        let careful = step / if alike > MANY_ALIKE { 6 } else { 18 };
        let step = bold.clamp(careful, step);
        let wish = least.saturating_add(step).max(grant.remembered);
        let wish = if least <= grant.stated { wish.min(grant.stated) } else { wish };
        let spend = if room < budget.limit() / 64 { room } else { room / 2 };
        let share = footprint.affordable(wish, footprint.grant(grant.granted) + spend).max(least);
        self.raise_to(now, channels, index, share, claim).then_some(share)
    }

    /// Raises a share to exactly this, if there is room.
    pub fn raise_to(
        &mut self,
        now: Time,
        channels: &mut Channels,
        index: QueueIndex,
        share: u64,
        claim: Claim,
    ) -> bool {
        if self.cost(channels, index, share) > self.budget().room_for(claim)
            || !self.set_share(channels, index, share)
        {
            return false;
        }
        let grant = &mut self.grants[index];
        grant.regrowths += u32::from(std::mem::take(&mut grant.remembered) > 0);
        (grant.reviewed_at, grant.refused) = (now, None);
        true
    }

    /// Lowers a share. The writer is held back until the queue has drained to it; no credit is revoked.
    pub fn shrink(&mut self, channels: &mut Channels, index: QueueIndex, share: u64) {
        let (grant, before) = (&mut self.grants[index], channels[index].share);
        if !channels[index].is_channel() {
            return;
        }
        if share < before && before > grant.base {
            grant.remembered = grant.remembered.max(before);
        }
        self.set_share(channels, index, share.min(before));
    }

    fn set_share(&mut self, channels: &mut Channels, index: QueueIndex, share: u64) -> bool {
        let (grant, footprint) = (&mut self.grants[index], channels[index].footprint);
        let granted = share.max(grant.granted.min(channels.occupancy(index)));
        let (before, after) = (footprint.grant(grant.granted), footprint.grant(granted));
        if after < before {
            self.account.release(before - after);
        } else if !self.account.try_reserve(after - before) {
            return false;
        }
        grant.granted = granted;
        channels.set_share(index, share);
        self.account.note_granted(before, after);
        true
    }

    /// Gives back unused grants. With `squeeze`, full queues also drain to their starting size.
    pub fn reclaim(&mut self, now: Time, channels: &mut Channels, squeeze: bool, spared: &[ChannelId]) {
        for index in channels.indexes() {
            self.retire_if_over(channels, index);
            let (grant, end) = (&self.grants[index], &channels[index]);
            let kept = grant.base.min(KEPT_SHARE);
            if grant.granted <= kept || spared.contains(&end.channel) {
                continue;
            }
            // A queue that has just grown is plainly needed, and would only have to grow again.
            let is_needed = end.share > grant.base && now < grant.reviewed_at + 100 * MILLISECOND;
            let in_use = if squeeze && !is_needed { 0 } else { channels.occupancy(index) };
            self.shrink(channels, index, kept.max(in_use));
        }
    }

    fn retire_if_over(&mut self, channels: &Channels, index: QueueIndex) {
        if channels.is_over(index) && !std::mem::replace(&mut self.grants[index].is_retired, true) {
            self.account.release(channels[index].footprint.least());
        }
    }

    /// Gives a queue back the share that it started with, once memory is no longer short.
    fn restore_base(&mut self, channels: &mut Channels, index: QueueIndex) -> bool {
        let (base, budget) = (self.grants[index].base, self.budget());
        channels[index].share < base
            && !channels[index].closed
            && budget.room() >= budget.limit() / 2
            && self.cost(channels, index, base) <= budget.room_for(Claim::Unclaimed)
            && self.set_share(channels, index, base)
    }

    /// The review of every share, once a second. Returns the queues whose shares it has raised.
    pub fn review(&mut self, now: Time, channels: &mut Channels) -> Vec<QueueIndex> {
        let mut raised = vec![];
        for index in channels.indexes() {
            self.retire_if_over(channels, index);
            if self.restore_base(channels, index) {
                raised.push(index);
            }
            self.decay(now, channels, index);
        }
        raised
    }

    /// Shrinks a grown queue that has stayed nearly empty, or that is full only because its writer is the
    /// faster. If the capacity was needed after all, a deadlock brings it back in one step.
    fn decay(&mut self, now: Time, channels: &mut Channels, index: QueueIndex) {
        let grant = &mut self.grants[index];
        if grant.granted <= grant.base {
            return;
        }
        let mut share = channels[index].share;
        if now >= grant.reviewed_at + (DECAY_PERIOD << grant.regrowths.min(10)) {
            let (peak, end) = (channels.take_peak(index), &channels[index]);
            let is_moving = matches!(end.far, Far::Reader(_)) || end.moved_at + SECOND > now;
            if peak <= share / 4 {
                share = grant.base.max(2 * peak);
            } else if is_moving && peak + end.footprint.sizes.heaviest() > share {
                share = grant.base.max(share / 2);
            }
            grant.reviewed_at = now;
        }
        self.shrink(channels, index, share);
    }
}
