//! Each queue's share of its channel's capacity: how it is granted, raised and taken back.
//!
//! Whoever raises a share must then tell the queue's writer that there is room.
//!
//! # Grants
//!
//! Grants that no sink has been proved to need share the *discretionary part* of the budget: 30% of it less 8 MiB, or
//! a tenth if that is more. Tokens cannot be taken back out of a queue, so that limit is what keeps the promise that a
//! backlog of up to half of `--memory` always fits.
//!
//! - No stated capacity: 32 KiB within a thread, and otherwise 512 KiB or two tokens, and less if the writer has many
//!   outputs. If over three quarters of those go to other threads, the rest get as much. A busy channel gets more: 0.3
//!   ms of its traffic within a thread, up to 128 KiB, and otherwise 30 ms, up to 16 MiB. If together they would pass
//!   half of the discretionary part, or an eighth of what is free, those times are shortened, and then the largest get
//!   less.
//! - Before a process that may wait, and in an exchange: seconds of traffic, in three quarters of what the others leave of
//!   that part, while half of the budget stays free.
//! - A stated capacity: As stated, while together they fit in three quarters of what is left of that part. The largest
//!   start smaller, and get the rest when a deadlock or a starved sink needs it, with no `grow` event. With
//!   `--no-detection` nothing could grow them, so placement counts them in full, and a job is refused if they do not
//!   fit.
//! - Slack: Only from the discretionary part, while half of the budget is free. A [replay](crate::catching_up) that
//!   needs more is treated as a starved queue.
//! - A loan: Slack until three eighths of the budget are left, and predicted growth as for a deadlock that a sink waits
//!   on.
//! - Output that waits for a slow store, beyond the fortieth: Up to half of the discretionary part.
//! - A deadlock that no sink is known to wait on: Only from the discretionary part. In a run that only repeats for a
//!   mend, every deadlock counts as one that a sink waits on.
//! - A starved queue: Until a quarter of the budget is left. After 30 s unread it is treated as a deadlock that a sink
//!   waits on, unless its reader waits for a quiet source. On a worker that has queues on a cycle, those that wait for a
//!   quiet source together get only as much as the discretionary part.
//! - A predicted queue: Until an eighth is left, in fair parts for like queues.
//! - A deadlock that a sink waits on: All that is free, and then an overdraft.
//!
//! # Growth and decay
//!
//! A queue grows fourfold while the discretionary part lasts, and then by a sixth, or by half if its worker has many
//! like it. Of several full queues in a row, the one grows in which the backlog takes the fewest bytes, to within a
//! tenth, at whichever end has more room. So it lies before a stage that expands its tokens, and before a fork whose
//! branches would each hold a copy.
//!
//! Queues that grow side by side, as a fork's branches do, get equal parts of the room. For 0.1 s none is cut below
//! twice such a part, and for twice as long after each growth that it had no chance to use.
//!
//! When memory comes back, and how much:
//!
//! - A growth finds memory short: Every other unused grant on that worker, of any job. If a sink waits, full queues
//!   also drain to 64 KiB, unless they have not been read since they grew. Starting capacities return once half of the
//!   budget is free.
//! - A grown queue has stayed under a quarter full for 10 s: All but twice its highest fill, unless it has a loan.
//! - A grown queue is read, but its writer keeps it full: Half of it, or what is read in 2 s if that is less, every
//!   10 s, unless it is of use as slack.
//! - A queue's reader has ended: Its grant, and its reservation once the writer has ended too.
//!
//! A queue remembers what it had, and one deadlock brings that back, up to half of the free memory. It then waits twice
//! as long before it shrinks again.

mod contest;
mod growth;
mod loans;
mod slack;
mod spilling;

use std::collections::{BTreeMap, BTreeSet};

use index_vec::IndexVec;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::{Account, Budget, Claim, discretionary};
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use self::contest::Contest;
use self::growth::{Need, Room};
use self::slack::{Meter, Rank};
use crate::channels::{Channels, Far};
use crate::index::QueueIndex;
use crate::message::Report;
use crate::outbox::Outbox;
use crate::processes::Processes;
use crate::spill::Sizes;

/// A grown queue is reviewed this often, and half as often after each time that shrinking it was a mistake.
const DECAY_PERIOD: Time = 10 * SECOND;
/// Even when memory is short, a queue keeps this much of the share that it started with.
const KEPT_SHARE: u64 = 64 << 10;
/// A queue whose tokens wait for a [permit](crate::permits) widens by this factor, up to this share.
const FACTOR_FOR_LOG: u64 = 4;
const LARGEST_FOR_LOG: u64 = 16 << 20;
/// A queue that holds a replay up gains this much at a time, or this part of what it has gained so far. Its writer fills
/// whatever it gets, so what the replay did not need stays as a backlog.
const LEAST_FOR_REPLAY: u64 = 16 << 10;
const PART_FOR_REPLAY: u64 = 8;
const RECLAIM_GAP: Time = 10 * MILLISECOND;
/// While cycles take turns, a share above this part of the budget needs the turn, which lasts so long after a growth,
/// and after each write to the grown queue until that is read.
const TURN_PART: u64 = 32;
const TURN: Time = 300 * MILLISECOND;
/// A deadlock is still broken in time, by the least growth that does so.
const LONGEST_WAIT_FOR_TURN: Time = 3 * SECOND;

/// The memory behind one queue's share, and the share's history.
#[derive(Default)]
struct Grant {
    /// The share for which memory is reserved. After a shrink it follows the queue down to its share.
    granted: u64,
    base: u64,
    /// While the queue spills: the weight for which it has memory besides its share.
    pinned: u64,
    /// The channel's stated capacity, or 0. It is more than `base` if that would take too much memory.
    stated: u64,
    /// The share before the last shrink, to go straight back to if the need returns.
    remembered: u64,
    /// The memory that it has gained while its reader waited for a quiet source.
    early: u64,
    /// The part of the share that is there for speed.
    slack: u64,
    /// It has been [lent](loans) slack, which is meant for rare backlogs.
    has_loan: bool,
    meter: Meter,
    /// Since when the queue has been watched, the most that it has held, and whether it has been tight.
    reviewed_at: Time,
    peak: u64,
    was_tight: bool,
    /// The weight that had left it by the last review.
    consumed: u64,
    /// The room that a replay has lately given it, beyond what it held.
    regained: u64,
    regrowths: u32,
    contest: Contest,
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
    /// Whether to leave the memory that queues need in order to spill.
    pub leaves_room: bool,
    /// When room is short, queues other than these give some back.
    pub spared: &'a [ChannelId],
    /// Whose turn it takes.
    pub cycle: ProcessId,
}

pub(crate) struct Capacity {
    grants: IndexVec<QueueIndex, Grant>,
    account: Account,
    /// The queues that have had no [loan](loans) since they last grew, or were found [tight](slack).
    borrowers: BTreeSet<QueueIndex>,
    /// What placement reserved for restored tokens, until they have it.
    for_restored: u64,
    /// The job has run out of memory, and tries another order. Cycles then take turns to grow, and queues don't start
    /// with what they had grown to, as they would only fill up again.
    is_retrying: bool,
    /// The queue for which a cycle last took the turn, that cycle, and the weight that had been written to it.
    filling: Option<(QueueIndex, ProcessId, u64)>,
    reclaimed_at: Time,
    /// The time of the last review, and for how long the shard had been idle by then.
    reviewed: Option<(Time, Time)>,
}

impl Capacity {
    pub fn new(plan: &ShardPlan, mut account: Account) -> Self {
        account.note_granted(0, plan.windows);
        account.note_cycles(plan.ends.iter().any(|end| end.on_cycle));
        let grants =
            plan.ends.iter().map(|end| Grant { base: end.share, stated: end.stated, ..Grant::default() });
        Self {
            grants: grants.collect(),
            account,
            borrowers: BTreeSet::new(),
            for_restored: plan.restored,
            is_retrying: plan.grows_largest,
            filling: None,
            reclaimed_at: 0,
            reviewed: None,
        }
    }

    pub fn budget(&self) -> &std::sync::Arc<Budget> {
        self.account.budget()
    }

    /// Whether it has overdrawn the budget, and the worker has now come to its cap.
    #[inline]
    pub fn must_stop(&self) -> bool {
        self.account.must_stop()
    }

    /// The capacity that its queues have for speed.
    pub fn slack(&self) -> u64 {
        self.grants.iter().map(|grant| grant.slack).sum()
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

    /// A queue's share without its slack, if that is more than it started with, or else 0.
    pub fn grown_share(&self, channels: &Channels, index: QueueIndex) -> u64 {
        let share = channels[index].share - self.grants[index].slack;
        if share > self.grants[index].base { share } else { 0 }
    }

    /// Gives restored tokens the memory that was reserved for them, and then each queue its first share. Those
    /// whose backlogs are on the disk get these sizes.
    pub fn start(
        &mut self,
        channels: &mut Channels,
        spilled: &BTreeMap<QueueIndex, Sizes>,
        grown_share: impl Fn(QueueIndex) -> u64,
    ) {
        let mut unspent = std::mem::take(&mut self.for_restored);
        for ((index, grant), (end, queue)) in self.grants.iter_mut_enumerated().zip(channels.iter()) {
            grant.granted = match spilled.get(&index) {
                Some(sizes) => queue.weight() + sizes.share + sizes.returning(),
                None => queue.weight().saturating_sub(end.footprint.write_weight()),
            };
            unspent = unspent.saturating_sub(end.footprint.grant(grant.granted));
        }
        self.account.release(unspent);
        for (&index, sizes) in spilled {
            self.account.note_granted(0, channels[index].footprint.grant(self.grants[index].granted));
            assert!(self.pin(channels, index, sizes.share, sizes.returning()), "less costs nothing");
        }
        for index in channels.indexes().filter(|index| !spilled.contains_key(index)) {
            self.grant_first_share(channels, index, if self.is_retrying { 0 } else { grown_share(index) });
        }
        for index in channels.indexes().filter(|index| !spilled.contains_key(index)) {
            self.restore_slack(channels, index);
        }
    }

    /// Tokens that overfill a restored queue lay in slack. Without that, its writer would wait until they are all read.
    fn restore_slack(&mut self, channels: &mut Channels, index: QueueIndex) {
        let (end, held) = (&channels[index], channels.queue(index).weight());
        let has_room = !self.is_retrying && !self.budget().is_short();
        if has_room
            && end.is_channel()
            && !self.is_stated(index)
            && held > end.share + end.footprint.write_weight()
        {
            self.raise_slack(channels, index, held - end.share, Claim::Spare);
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
        self.borrowers.extend((grown > 0).then_some(index));
        self.account.note_granted(0, held);
        if !self.set_share(channels, index, share, None) {
            self.set_share(channels, index, 0, None);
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
        Raise { least, step, claim, leaves_room, spared, cycle }: Raise,
        outbox: &mut Outbox,
    ) -> Option<u64> {
        let room = self.budget().room_for(claim);
        let plenty = if claim == Claim::Needed { room } else { self.budget().room() };
        if 2 * self.cost(channels, index, least.saturating_add(step)) > plenty
            && now >= self.reclaimed_at + RECLAIM_GAP
        {
            let squeeze = claim == Claim::Needed && room < self.budget().limit() / 4;
            self.reclaimed_at = now;
            self.reclaim(now, channels, squeeze, spared);
            // A step that is only wished for is not worth a job's floors.
            let needs_floors = claim == Claim::Needed || 2 * self.cost(channels, index, least) > plenty;
            outbox.reports.push(Report::ShortOfMemory { squeeze, needs_floors });
        }
        let lacks_turn =
            self.needs_turn(least) && self.account.turn(now).is_some_and(|holder| holder != cycle);
        let (grant, end, budget) = (&mut self.grants[index], &channels[index], self.account.budget());
        let position = channels.queue(index).pushed();
        grant.refused.take_if(|&mut (at, _)| at != position);
        let (_, refused_at) = *grant.refused.get_or_insert((position, now));
        if lacks_turn && now < refused_at + LONGEST_WAIT_FOR_TURN {
            return None;
        }
        let Grant { granted, pinned, remembered, stated, contest, .. } = *grant;
        let (step, remembered) = if lacks_turn { (0, 0) } else { (step, remembered) };
        let (least, left) =
            (least + pinned, budget.room().saturating_sub(budget.limit() / spilling::SPILLING_PART));
        let (footprint, alike, refused_for) = (end.footprint, end.alike.into(), now - refused_at);
        let share = growth::grown_share(
            Need { footprint, least, step, granted, remembered, stated, alike, refused_for },
            Room {
                claimable: budget.room_for(claim).min(if leaves_room { left } else { u64::MAX }),
                discretionary: budget.room_for(Claim::Unclaimed),
                budget: budget.limit(),
                contenders: budget.contenders() + u64::from(!contest.is_counted),
            },
        )? - pinned;
        self.raise_to(now, channels, index, share, claim).then_some(())?;
        if self.needs_turn(share) && !lacks_turn {
            self.account.give_turn(cycle, now + TURN);
            self.filling = Some((index, cycle, channels.queue(index).written_weight()));
        }
        Some(share)
    }

    /// Lets a cycle keep the turn while its backlog is still being written, as by a paced source.
    #[inline]
    pub fn renew_turn(&mut self, now: Time, channels: &Channels) {
        let Some((index, cycle, written)) = self.filling else { return };
        let queue = channels.queue(index);
        let keeps = self.account.turn(now) == Some(cycle) && self.grants[index].contest.is_unread(queue);
        self.filling = keeps.then(|| (index, cycle, queue.written_weight()));
        if keeps && queue.written_weight() > written {
            self.account.give_turn(cycle, now + TURN);
        }
    }

    fn needs_turn(&self, share: u64) -> bool {
        self.is_retrying && share > self.budget().limit() / TURN_PART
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
        if claim == Claim::Predicted && self.needs_turn(share)
            || !self.set_share(channels, index, share, Some(claim))
        {
            return false;
        }
        let grant = &mut self.grants[index];
        grant.regrowths += u32::from(std::mem::take(&mut grant.remembered) > 0);
        grant.watch_from(now);
        (grant.slack, grant.refused) = (0, None);
        grant.contest.enter(now, channels.queue(index), share);
        self.borrowers.insert(index);
        self.recount(now, index);
        true
    }

    /// Returns whether a queue contends, and has the budget count it just if it does.
    fn recount(&mut self, now: Time, index: QueueIndex) -> bool {
        let contest = &mut self.grants[index].contest;
        let is_on = contest.is_on(now);
        if std::mem::replace(&mut contest.is_counted, is_on) != is_on {
            self.account.note_contenders(u64::from(!is_on), u64::from(is_on));
        }
        is_on
    }

    /// Lowers a share. The writer is held back until the queue has drained to it; no credit is revoked.
    pub fn shrink(&mut self, channels: &mut Channels, index: QueueIndex, share: u64) {
        let (grant, before) = (&mut self.grants[index], channels[index].share);
        if !channels[index].is_channel() || grant.pinned > 0 {
            return;
        }
        // Slack goes first, and is not worth remembering.
        let needed = before - grant.slack;
        if share < needed && needed > grant.base {
            grant.remembered = grant.remembered.max(needed);
        }
        grant.slack = grant.slack.min(share.saturating_sub(needed));
        grant.has_loan &= share >= before;
        self.set_share(channels, index, share.min(before), None);
    }

    /// Without a claim, it takes whatever room there is.
    fn set_share(
        &mut self,
        channels: &mut Channels,
        index: QueueIndex,
        share: u64,
        claim: Option<Claim>,
    ) -> bool {
        let (grant, footprint) = (&mut self.grants[index], channels[index].footprint);
        let granted = (share + grant.pinned).max(grant.granted.min(channels.occupancy(index) + grant.pinned));
        let (before, after) = (footprint.grant(grant.granted), footprint.grant(granted));
        let is_paid = match claim {
            _ if after <= before => {
                self.account.release(before - after);
                true
            }
            Some(claim) => self.account.try_claim(after - before, claim),
            None => self.account.try_reserve(after - before),
        };
        if !is_paid {
            return false;
        }
        let early = match claim {
            // On no cycle, it can have needed nothing of what an earlier run has left it.
            Some(Claim::Early) if !channels[index].on_cycle => {
                after.saturating_sub(footprint.grant(grant.base))
            }
            Some(Claim::Early) => (grant.early + after).saturating_sub(before),
            _ => grant.early.saturating_sub(before.saturating_sub(after)),
        };
        self.account.note_early(std::mem::replace(&mut grant.early, early), early);
        grant.granted = granted;
        channels.set_share(index, share);
        self.account.note_granted(before, after);
        true
    }

    /// Gives back unused grants. With `squeeze`, full queues also drain to their starting size.
    pub fn reclaim(&mut self, now: Time, channels: &mut Channels, squeeze: bool, spared: &[ChannelId]) {
        for index in channels.indexes() {
            self.retire_if_over(channels, index);
            let contends = self.recount(now, index);
            let (grant, end) = (&self.grants[index], &channels[index]);
            let kept = grant.base.min(KEPT_SHARE);
            if grant.granted <= kept || spared.contains(&end.channel) {
                continue;
            }
            // A queue that has just grown, or is unread since, is plainly needed, and would only have to grow again.
            let in_use = match channels.occupancy(index) {
                occupancy if contends => occupancy + contest::kept_part(self.budget()),
                _ if squeeze && !grant.contest.is_unread(channels.queue(index)) => 0,
                occupancy => occupancy,
            };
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
        let Grant { base, pinned, .. } = self.grants[index];
        // One that spills has the rest of its capacity on the disk.
        channels[index].share < base
            && pinned == 0
            && !channels[index].closed
            && !self.budget().is_short()
            && self.set_share(channels, index, base, Some(Claim::Unclaimed))
    }

    /// The review of every share, once a second, of a shard that has been `idle` for so long in all. Returns the
    /// queues whose shares it has raised.
    pub fn review(
        &mut self,
        now: Time,
        idle: Time,
        processes: &Processes,
        channels: &mut Channels,
    ) -> Vec<QueueIndex> {
        let (elapsed, idle) =
            self.reviewed.replace((now, idle)).map_or((SECOND, idle), |last| (now - last.0, idle - last.1));
        let (mut raised, mut wishes) = (vec![], BTreeMap::<Rank, Vec<_>>::new());
        for index in channels.indexes() {
            self.retire_if_over(channels, index);
            self.recount(now, index);
            if self.restore_base(channels, index) {
                raised.push(index);
            }
            let (peak, grant) = (channels.take_peak(index), &mut self.grants[index]);
            grant.meter.read(channels.queue(index).written_weight(), elapsed);
            // Restored tokens were never written, so the queue has noted no peak for them.
            grant.peak = grant.peak.max(peak).max(channels.queue(index).weight());
            if let Some((rank, wish)) = slack::wish(index, channels, processes, grant.meter, grant.slack)
                && grant.stated == 0
                && slack::is_underused(idle, elapsed)
            {
                grant.was_tight = true;
                self.borrowers.extend((rank == Rank::Branch && !grant.has_loan).then_some(index));
                wishes.entry(rank).or_default().push((index, wish));
            }
            self.decay(now, channels, index);
        }
        for (rank, mut wishes) in wishes {
            let budget = self.budget();
            slack::share_out(
                &mut wishes,
                rank.room(budget.room_for(Claim::Unclaimed), discretionary(budget.limit())),
            );
            wishes.retain(|&(index, more)| self.add_slack(channels, index, more));
            raised.extend(wishes.into_iter().map(|(index, _)| index));
        }
        raised
    }

    /// Widens a queue with no stated capacity, for tokens that the log already has. Returns whether it has.
    pub fn widen_to_compare(
        &mut self,
        now: Time,
        channels: &mut Channels,
        index: QueueIndex,
        more: u64,
    ) -> bool {
        self.grants[index].watch_from(now);
        !self.is_stated(index) && self.raise_slack(channels, index, more, Claim::Spare)
    }

    /// Gives slack to a full queue that holds a replay up, for at least so much more weight if there is room. Returns whether
    /// it now has room for a token.
    pub fn widen_for_replay(
        &mut self,
        now: Time,
        channels: &mut Channels,
        index: QueueIndex,
        unsent: u64,
    ) -> bool {
        let (end, held, budget) = (&channels[index], channels.queue(index).weight(), self.budget());
        let (footprint, share) = (end.footprint, end.share);
        let step = (self.grants[index].regained / PART_FOR_REPLAY).max(LEAST_FOR_REPLAY);
        let wish = held + unsent.max(step).max(footprint.sizes.heaviest());
        let room = Rank::Branch.room(budget.room_for(Claim::Unclaimed), discretionary(budget.limit()));
        let wider = footprint.affordable(wish, footprint.grant(self.grants[index].granted) + room);
        let is_wider = wider >= held.max(share) + footprint.sizes.heaviest()
            && !self.is_stated(index)
            && self.grants[index].pinned == 0
            && !budget.is_short()
            && self.raise_slack(channels, index, wider - share, Claim::Unclaimed);
        if is_wider {
            self.grants[index].watch_from(now);
            self.regain(index, wider - held.max(share));
        }
        is_wider
    }

    /// Notes that a replay has given a queue so much more room, and returns all that it has given lately.
    pub fn regain(&mut self, index: QueueIndex, more: u64) -> u64 {
        self.grants[index].regained += more;
        self.grants[index].regained
    }

    /// Widens a queue with no stated capacity, if tokens fill it. Returns whether it has.
    pub fn widen_if_full(&mut self, channels: &mut Channels, index: QueueIndex) -> bool {
        let (end, budget) = (&channels[index], self.budget());
        let room = Rank::Other.room(budget.room_for(Claim::Unclaimed), discretionary(budget.limit()));
        let share = end.share.max(end.footprint.sizes.heaviest()).saturating_mul(FACTOR_FOR_LOG);
        let more = share.min(LARGEST_FOR_LOG).saturating_sub(end.share).min(room);
        let is_wider = end.is_channel()
            && !self.is_stated(index)
            && self.grants[index].pinned == 0
            && 2 * channels.queue(index).weight() > end.share
            && more >= end.share.max(end.footprint.sizes.heaviest())
            && self.add_slack(channels, index, more);
        // It will stay full, which is no reason to take that back soon.
        self.grants[index].regrowths += u32::from(is_wider);
        is_wider
    }

    /// Returns whether the queue's share has risen.
    fn add_slack(&mut self, channels: &mut Channels, index: QueueIndex, more: u64) -> bool {
        if more == 0 || self.budget().is_short() {
            return false;
        }
        if matches!(channels[index].far, Far::Reader(_)) {
            self.widen_window(channels, index, more);
            return false;
        }
        self.raise_slack(channels, index, more, Claim::Unclaimed)
    }

    fn raise_slack(&mut self, channels: &mut Channels, index: QueueIndex, more: u64, claim: Claim) -> bool {
        let is_added = self.set_share(channels, index, channels[index].share + more, Some(claim));
        self.grants[index].slack += if is_added { more } else { 0 };
        is_added
    }

    /// Tokens in flight wait in the writer's memory for its socket.
    fn widen_window(&mut self, channels: &mut Channels, index: QueueIndex, more: u64) {
        let end = &channels[index];
        let window = end.window().expect("the reader has given credit");
        let cost = end.footprint.memory(window + more) - end.footprint.memory(window);
        if self.account.try_claim(cost, Claim::Unclaimed) {
            self.account.note_granted(0, cost);
            channels.raise_window(index, window + more);
        }
    }

    /// Shrinks a grown queue that has stayed nearly empty, or that is full only because its writer is the
    /// faster. If the capacity was needed after all, a deadlock brings it back in one step.
    fn decay(&mut self, now: Time, channels: &mut Channels, index: QueueIndex) {
        let (grant, end) = (&mut self.grants[index], &channels[index]);
        let (mut share, consumed) = (end.share, channels.queue(index).consumed_weight());
        let read_lately = consumed.saturating_sub(std::mem::replace(&mut grant.consumed, consumed));
        if now >= grant.reviewed_at + (DECAY_PERIOD << grant.regrowths.min(10)) {
            let is_moving = matches!(end.far, Far::Reader(_)) || end.moved_at + SECOND > now;
            let is_useful =
                grant.was_tight && share <= grant.meter.useful_share(end.footprint.sizes.heaviest());
            if grant.peak <= share / 4 && !grant.has_loan {
                share = grant.base.max(2 * grant.peak);
            } else if is_moving && !is_useful && grant.peak + end.footprint.sizes.heaviest() > share {
                // Its writer waits until the difference is read, and so may a sink on another branch.
                share = grant.base.max(share / 2).max(share.saturating_sub(2 * read_lately));
            }
            grant.watch_from(now);
            grant.regained = 0;
        }
        if grant.granted > grant.base {
            self.shrink(channels, index, share);
        }
    }
}

impl Grant {
    fn watch_from(&mut self, now: Time) {
        (self.reviewed_at, self.peak, self.was_tight) = (now, 0, false);
    }
}
