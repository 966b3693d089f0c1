//! One end's share of a channel's capacity: how it is granted, raised and taken back.

use kahn_network::ChannelId;
use kahn_process::engine::Queue;
use kahn_protocol::budget::Claim;
use kahn_protocol::plan::Footprint;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::channel::Far;
use super::{Report, Shard, Wait};

/// A grown queue is reviewed this often, and half as often after each time that shrinking it was a mistake.
const DECAY_PERIOD: Time = 10 * SECOND;
/// Even when memory is short, a queue keeps this much of the share that it started with.
const KEPT_SHARE: u64 = 64 << 10;
const LARGE_QUEUE: u64 = 16 << 20;
const RECLAIM_GAP: Time = 10 * MILLISECOND;
/// With more like queues than this on a worker, each step costs many detections.
const MANY_ALIKE: u64 = 8;

pub(super) struct Share {
    /// The weight above which the queue is full.
    pub limit: u64,
    /// The share for which memory is reserved. After a shrink it follows the queue down to `limit`.
    pub granted: u64,
    base: u64,
    /// The channel's stated capacity, or 0. It is more than `base` if that would take too much memory.
    stated: u64,
    /// The limit before the last shrink, to go straight back to if the need returns.
    remembered: u64,
    peak: u64,
    reviewed_at: Time,
    regrowths: u32,
    /// The position at which it last lacked the memory to grow, and since when.
    refused: Option<(u64, Time)>,
    /// The queue will never hold a token again, and its least memory has gone back too.
    pub is_retired: bool,
}

impl Share {
    pub fn new(base: u64, stated: u64) -> Self {
        Self {
            limit: 0,
            granted: 0,
            base,
            stated,
            remembered: 0,
            peak: 0,
            reviewed_at: 0,
            regrowths: 0,
            refused: None,
            is_retired: false,
        }
    }

    #[inline]
    pub fn note_fill(&mut self, weight: u64) {
        self.peak = self.peak.max(weight);
    }

    pub fn grown_limit(&self) -> u64 {
        if self.limit > self.base { self.limit } else { 0 }
    }

    /// Takes over the memory that placement reserved for restored tokens, and returns how much that is.
    pub fn hold_restored(&mut self, footprint: Footprint, weight: u64) -> u64 {
        self.granted = weight.saturating_sub(footprint.write_weight());
        footprint.grant(self.granted)
    }
}

impl Shard {
    /// Gives a queue the share that it was planned or had grown to have, as far as memory allows.
    pub(super) fn grant_first_share(&mut self, index: usize, grown: u64) {
        let end = &mut self.ends[index];
        let (base, footprint) = (end.share.base, end.footprint);
        if !end.is_channel() {
            (end.share.limit, end.share.granted, self.queues[index].pause_above) = (base, base, base);
            return;
        }
        let (held, budget) = (footprint.grant(end.share.granted), self.account.budget());
        let share = footprint.affordable(base, held + budget.room());
        let share = share.max(footprint.affordable(grown, held + budget.room_for(Claim::Spare) / 2));
        self.account.note_granted(0, held);
        self.ends[index].share.remembered = if share < grown { grown } else { 0 };
        if !self.set_limit(index, share) {
            self.set_limit(index, 0);
        }
    }

    /// Raises a share to at least `least`, and by `step` more if memory is plentiful. Returns the new
    /// share, or `None` if there is no room. When room is short, queues other than `spared` give some back.
    pub(super) fn raise(
        &mut self,
        index: usize,
        least: u64,
        step: u64,
        claim: Claim,
        spared: &[ChannelId],
    ) -> Option<u64> {
        let (footprint, alike) = (self.ends[index].footprint, u64::from(self.ends[index].alike));
        let budget = self.account.budget().clone();
        let cost = |shard: &Self, share| {
            footprint.grant(share).saturating_sub(footprint.grant(shard.ends[index].share.granted))
        };
        if 2 * cost(self, least.saturating_add(step)) > budget.room() {
            self.reclaim_everywhere(claim == Claim::Needed && budget.room() < budget.limit() / 4, spared);
        }
        // After a long wait for memory, crumbs would only move a large queue's wait a few tokens on.
        let position = self.queues[index].pushed();
        let refused = self.ends[index].share.refused.filter(|&(at, _)| at == position);
        if refused.is_some_and(|(_, since)| self.now >= since + 2 * SECOND)
            && least >= LARGE_QUEUE
            && budget.room_for(claim) < least / 16
        {
            return None;
        }
        self.ends[index].share.refused = refused.or(Some((position, self.now)));
        // A fast writer fills whatever it is given, so a step is bold only if every like queue could take it
        // from memory that no other backlog is promised.
        let room = budget.room_for(claim);
        let bold = budget.room_for(Claim::Unclaimed).clamp(room / 16, room / 2) / alike;
        let careful = step / if alike > MANY_ALIKE { 6 } else { 18 };
        let step = bold.clamp(careful, step);
        let wish = least.saturating_add(step).max(self.ends[index].share.remembered);
        let stated = self.ends[index].share.stated;
        let wish = if least <= stated { wish.min(stated) } else { wish };
        let spend = if room < budget.limit() / 64 { room } else { room / 2 };
        let share =
            footprint.affordable(wish, footprint.grant(self.ends[index].share.granted) + spend).max(least);
        self.raise_to(index, share, claim).then_some(share)
    }

    /// Raises a share to exactly this, if there is room.
    pub(super) fn raise_to(&mut self, index: usize, share: u64, claim: Claim) -> bool {
        let end = &self.ends[index];
        let cost = end.footprint.grant(share).saturating_sub(end.footprint.grant(end.share.granted));
        if cost > self.account.budget().room_for(claim) || !self.set_limit(index, share) {
            return false;
        }
        let share = &mut self.ends[index].share;
        share.regrowths += u32::from(std::mem::take(&mut share.remembered) > 0);
        (share.reviewed_at, share.refused) = (self.now, None);
        self.note_room(index);
        true
    }

    /// Lowers a share. The writer is held back until the queue has drained to it; no credit is revoked.
    pub(super) fn shrink(&mut self, index: usize, limit: u64) {
        let end = &mut self.ends[index];
        if !end.is_channel() {
            return;
        }
        if limit < end.share.limit && end.share.limit > end.share.base {
            end.share.remembered = end.share.remembered.max(end.share.limit);
        }
        let limit = limit.min(end.share.limit);
        self.set_limit(index, limit);
    }

    fn set_limit(&mut self, index: usize, limit: u64) -> bool {
        let (end, queue) = (&mut self.ends[index], &mut self.queues[index]);
        let granted = limit.max(end.share.granted.min(end.occupancy(queue)));
        let (before, after) = (end.footprint.grant(end.share.granted), end.footprint.grant(granted));
        if after < before {
            self.account.release(before - after);
        } else if !self.account.try_reserve(after - before) {
            return false;
        }
        (end.share.limit, end.share.granted, queue.pause_above) = (limit, granted, limit);
        self.account.note_granted(before, after);
        true
    }

    /// Moves every queued token to a new allocation. A few tokens that stay can pin the pages of many that
    /// have gone, which no grant covers.
    pub fn relocate_tokens(&mut self) {
        self.queues.iter_mut().for_each(Queue::relocate);
    }

    fn reclaim_everywhere(&mut self, squeeze: bool, spared: &[ChannelId]) {
        if self.now >= self.detector.reclaimed_at + RECLAIM_GAP {
            self.detector.reclaimed_at = self.now;
            self.reclaim(squeeze, spared);
            self.outbox.reports.push(Report::ShortOfMemory { squeeze });
        }
    }

    pub(super) fn reclaim(&mut self, squeeze: bool, spared: &[ChannelId]) {
        for index in 0..self.ends.len() {
            self.retire_if_over(index);
            let end = &self.ends[index];
            let kept = end.share.base.min(KEPT_SHARE);
            if end.share.granted <= kept || spared.contains(&end.channel) {
                continue;
            }
            // A queue that has just grown is plainly needed, and would only have to grow again.
            let is_needed =
                end.share.limit > end.share.base && self.now < end.share.reviewed_at + 100 * MILLISECOND;
            let in_use = if squeeze && !is_needed { 0 } else { end.occupancy(&self.queues[index]) };
            self.shrink(index, kept.max(in_use));
        }
    }

    fn retire_if_over(&mut self, index: usize) {
        let end = &mut self.ends[index];
        let is_over =
            end.closed && end.writer.is_none_or(|slot| matches!(self.slots[slot].wait, Wait::Over(_)));
        if is_over && !std::mem::replace(&mut end.share.is_retired, true) {
            self.account.release(end.footprint.least());
        }
    }

    /// Gives a queue back the share that it started with, once memory is no longer short.
    fn restore_base(&mut self, index: usize) {
        let (end, budget) = (&self.ends[index], self.account.budget());
        if end.share.limit >= end.share.base || end.closed || budget.room() < budget.limit() / 2 {
            return;
        }
        let cost = end.footprint.grant(end.share.base).saturating_sub(end.footprint.grant(end.share.granted));
        if cost <= budget.room_for(Claim::Unclaimed) && self.set_limit(index, end.share.base) {
            self.note_room(index);
        }
    }

    /// Shrinks grown queues that have stayed nearly empty, or that are full only because their writer is
    /// the faster. If the capacity was needed after all, a deadlock brings it back in one step.
    pub(super) fn decay(&mut self) {
        for index in 0..self.ends.len() {
            self.retire_if_over(index);
            self.restore_base(index);
            let (end, weight) = (&mut self.ends[index], self.queues[index].weight());
            let share = &mut end.share;
            if share.granted <= share.base {
                continue;
            }
            let mut limit = share.limit;
            if self.now >= share.reviewed_at + (DECAY_PERIOD << share.regrowths.min(10)) {
                let is_moving = matches!(end.far, Far::Reader(_)) || end.moved_at + SECOND > self.now;
                if share.peak <= limit / 4 {
                    limit = share.base.max(2 * share.peak);
                } else if is_moving && share.peak + end.footprint.sizes.heaviest() > limit {
                    limit = share.base.max(limit / 2);
                }
                (share.reviewed_at, share.peak) = (self.now, weight);
            }
            self.shrink(index, limit);
        }
    }
}
