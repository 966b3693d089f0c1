//! The shard as its deadlock detector sees it.

use std::collections::BTreeMap;

use kahn_detector::{
    Blocked, Detector, Judgement, Local, Medium, Member, Need, Overfull, Peer, QueueState, Queues, Waits,
    Work,
};
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::Ending;
use kahn_protocol::budget::Claim;
use kahn_protocol::directive::Notice;
use kahn_protocol::finding::{Activity, DiskUse, Evidence, Finding, Grew};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::lives::Epoch;
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{Clock, MILLISECOND, NEVER, Time};

use crate::capacity::{Capacity, Raise};
use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{Chase, FullEnd};
use crate::processes::{Process, Processes, Wait};
use crate::snapshots::{Older, Snapshots};
use crate::spill::Spills;
use crate::{Message, Outbox, Phase, Shard};

/// A firing that has lasted this long is taken to hold up its thread.
const LONG_FIRING: Time = 500 * MILLISECOND;
/// A row of full queues gains this many times what it holds.
const GAIN: u64 = 3;

/// The detector, and what it has cost.
pub(crate) struct Detection {
    pub detector: Detector,
    is_enabled: bool,
    /// The epoch with which the shard began, or took over.
    pub life: Epoch,
    /// The ends of channels, in order of channel.
    ends: Vec<(ChannelId, QueueIndex)>,
    pub nanoseconds: Time,
    pub bytes: u64,
}

impl Detection {
    pub fn new(plan: &ShardPlan, processes: &Processes, channels: &Channels) -> Self {
        let member = |process: &Process| Member { id: process.id, is_sink: process.is_sink };
        let mut detector = Detector::new(plan.slot, &Vec::from_iter(processes.iter().map(member)));
        if plan.grows_largest {
            detector.grow_largest();
        }
        let ends = channels.indexes().filter(|&index| channels[index].is_channel());
        let mut ends: Vec<_> = ends.map(|index| (channels[index].channel, index)).collect();
        ends.sort_unstable();
        Self { detector, is_enabled: plan.detect, life: plan.life, ends, nanoseconds: 0, bytes: 0 }
    }
}

impl Shard {
    /// Tells the detector that a process has begun a wait.
    #[inline]
    pub(crate) fn watch(&mut self, index: ProcessIndex) {
        let process = &self.processes[index];
        if let Wait::Read(queue) | Wait::Write(queue) = process.wait
            && (self.channels[queue].on_cycle || process.is_sink)
            && self.detection.is_enabled
            && let Some(blocked) = blocked(process, &self.channels)
        {
            self.detection.detector.note_wait(index.raw(), &blocked);
        }
    }

    /// Begins a new wait if a queue's writer is blocked on it, since tokens have left or its reader has attached.
    pub(crate) fn watch_writer(&mut self, queue: QueueIndex) {
        let writer = self.channels[queue].owner();
        if self.processes[writer].wait == Wait::Write(queue) {
            self.processes.renew_wait(writer, self.now);
            self.watch(writer);
        }
    }

    /// Stops those of these processes that were seen stuck in this life. Any other gets there by itself: it reads to
    /// the mark of a stuck writer, or its deadlock is proven again.
    pub(crate) fn stick(&mut self, processes: &BTreeMap<ProcessId, Epoch>) {
        let seen = processes
            .iter()
            .filter(|&(_, &epoch)| self.detection.life <= epoch || Planted::StickAnyLife.is_on());
        let stuck = seen.filter_map(|(&id, _)| Some((self.processes.find(id)?, Ending::Stuck)));
        self.end_processes(stuck.collect());
    }

    /// A copy sees only its own side of each wait, so it leaves them all until it has taken over.
    #[inline]
    pub(crate) fn next_detection(&self) -> Time {
        if self.channels.copy.is_some() { NEVER } else { self.detection.detector.next_alarm() }
    }

    /// Lets the detector do all that is due.
    #[inline]
    pub(crate) fn detect(&mut self, clock: &impl Clock) {
        if self.next_detection() > self.now {
            return;
        }
        let began = self.now;
        while self.detection.detector.next_alarm() <= self.now {
            self.attend_detector();
        }
        self.now = clock.now();
        self.detection.nanoseconds += self.now - began;
    }

    /// Returns the call's result, the queues that it has grown, and those that it wants flushed.
    fn with_view<T>(
        &mut self,
        call: impl FnOnce(&mut Detector, &mut View) -> T,
    ) -> (T, Vec<QueueIndex>, Vec<QueueIndex>) {
        let Self {
            now,
            phase,
            processes,
            channels,
            capacity,
            spills,
            snapshots,
            older,
            outbox,
            detection,
            ..
        } = self;
        let mut view = View {
            now: *now,
            is_running: matches!(phase, Phase::Running { .. }),
            ends: &detection.ends,
            rooms: [Claim::Predicted, Claim::Needed].map(|claim| capacity.budget().room_for(claim)),
            processes,
            snapshots,
            older,
            channels,
            capacity,
            spills,
            outbox,
            grown: vec![],
            to_flush: vec![],
        };
        (call(&mut detection.detector, &mut view), view.grown, view.to_flush)
    }

    /// Grows the full queue of a chase that has ended at a source, if it is still full.
    pub(crate) fn grow_for_replay(&mut self, Chase { chain, waited, full, .. }: Chase) {
        let FullEnd { queue, far_share, .. } = full.expect("it has passed a full queue");
        let index = QueueIndex::from_raw(queue);
        let end = &self.channels[index];
        let (channel, heaviest) = (end.channel, end.footprint.sizes.heaviest());
        let is_full = !end.closed && self.channels.is_full(index) && !self.spills.is_busy(index);
        if !is_full || !self.detection.is_enabled || !matches!(self.phase, Phase::Running { .. }) {
            return;
        }
        let (grew, ..) = self.with_view(|_, view| {
            let QueueState { share, fill, disk, .. } = view.queue(channel);
            // What it held before the replay says nothing of how much that needs.
            let backlog = view.capacity.regain(index, heaviest).min(fill);
            let (least, spared, cycle) = (fill.max(share) + heaviest, &[channel], chain[0]);
            let need = |medium| Need { least, backlog, claim: Claim::Spare, medium, spared, cycle };
            let grow = |&medium: &Medium| Some((view.grow(channel, need(medium))?, medium));
            let (to, medium) = Medium::to_try(disk).iter().find_map(grow)?;
            view.capacity.regain(index, to.saturating_sub(least));
            Some(Grew {
                channel,
                from: far_share + share,
                to: far_share + to,
                reason: GrowthReason::Starvation,
                has_spilled: medium == Medium::Disk && disk != DiskUse::Spilling,
                stalled: waited.unwrap_or(0),
                cycle: chain,
            })
        });
        if let Some(grew) = grew {
            self.note_room(index);
            self.outbox.notify(Notice::Finding(Finding::Grew(vec![grew])));
        }
    }

    fn attend_detector(&mut self) {
        let firing_time = self.processes.tallies().iter().map(|tally| tally.nanoseconds).sum();
        let work = Work { firing_time, token_bytes: self.channels.token_bytes() };
        let (output, grown, to_flush) =
            self.with_view(|detector, view| detector.attend(view.now, work, view));

        if !grown.is_empty() {
            self.lend();
        }
        // Tokens and credit go first, so that a probe does not find them still on their way.
        let awaited = [grown, to_flush].concat();
        awaited.iter().for_each(|&queue| self.note_room(queue));
        self.channels.issue_credit(self.now, &mut self.outbox);
        awaited.iter().for_each(|&queue| self.outbox.held.hurry(queue));
        for (slot, message) in output.messages {
            if slot.worker != self.slot.worker {
                let size = postcard::serialize_with_flavor(&message, postcard::ser_flavors::Size::default());
                self.detection.bytes += size.expect("counting bytes cannot fail") as u64;
            }
            self.outbox.held.send(slot, Message::Detector(message));
        }
        for finding in output.findings {
            self.outbox.notify(Notice::Finding(finding));
        }
    }

    pub(crate) fn lend(&mut self) {
        for queue in self.capacity.lend(&self.processes, &mut self.channels, &self.older) {
            self.note_room(queue);
        }
    }

    /// Reports growths, now that the thread is free to run their writers.
    pub(crate) fn report_growths(&mut self) {
        if let Some(growths) = self.detection.detector.take_growths(self.now) {
            self.outbox.notify(Notice::Finding(growths));
        }
    }
}

/// A process's wait, if it is on a channel.
#[inline]
fn blocked(process: &Process, channels: &Channels) -> Option<Blocked> {
    let (Wait::Read(index) | Wait::Write(index)) = process.wait else { return None };
    let (end, queue, is_write) =
        (&channels[index], channels.queue(index), process.wait == Wait::Write(index));
    let (evidence, other) = match is_write {
        true => (channels.write_evidence(index), end.reader),
        false => (Evidence::Read { wanted: queue.wanted() }, end.writer),
    };
    Some(Blocked {
        channel: end.channel,
        evidence,
        number: process.wait_number,
        since: process.since,
        peer: match other {
            Some(other) => Peer::Here(other.raw()),
            None => Peer::There(end.far_place()?.slot),
        },
        on_cycle: end.on_cycle,
        is_root: is_write && (process.ports.outputs.len() > 1 || end.feedback),
        class: end.class,
    })
}

struct View<'a> {
    now: Time,
    is_running: bool,
    ends: &'a [(ChannelId, QueueIndex)],
    /// The memory for predictions before this call, which like queues share equally: without a loan, and with one.
    rooms: [u64; 2],
    processes: &'a Processes,
    snapshots: &'a Snapshots,
    older: &'a Older,
    channels: &'a mut Channels,
    capacity: &'a mut Capacity,
    spills: &'a mut Spills,
    outbox: &'a mut Outbox,
    /// Queues whose writers may go on once the detector has returned.
    grown: Vec<QueueIndex>,
    to_flush: Vec<QueueIndex>,
}

impl View<'_> {
    fn end(&self, channel: ChannelId) -> QueueIndex {
        let position = self.ends.binary_search_by_key(&channel, |&(channel, _)| channel);
        self.ends[position.expect("a probe names a channel of this shard")].1
    }

    /// Credit goes out at once. Until it has, the next growth could take the room back.
    fn note_growth(&mut self, index: QueueIndex) {
        self.channels.owe_credit(index);
        self.channels.issue_credit(self.now, self.outbox);
        self.grown.push(index);
    }

    fn activity(&self, process: &Process) -> (Activity, Time) {
        let firing = self.processes.firing().map(|firing| &self.processes[firing]);
        match (process.wait, firing.filter(|firing| self.now >= firing.since + LONG_FIRING)) {
            _ if !self.is_running => (Activity::Running, self.now),
            (Wait::Ready | Wait::Firing, Some(firing)) => (Activity::HeldUpBy(firing.id), firing.since),
            (Wait::Ready | Wait::Firing, None) => (Activity::Running, process.still_since),
            (Wait::Timer | Wait::Read(_), _) => (Activity::Quiet, process.since),
            (Wait::Saving | Wait::Write(_), _) => (Activity::Saving, process.since),
            (Wait::Over(_), _) => (Activity::Over, process.since),
        }
    }
}

impl Waits for View<'_> {
    fn wait(&self, process: Local) -> kahn_detector::Wait {
        let process = &self.processes[ProcessIndex::from_raw(process)];
        let (activity, since) = match (blocked(process, self.channels), process.wait) {
            (_, Wait::Read(queue)) if Spills::is_awaited(self.channels.queue(queue)) => {
                (Activity::Spilling, process.since)
            }
            (_, Wait::Write(queue)) if self.spills.is_busy(queue) => (Activity::Spilling, process.since),
            // Its queue has grown within this call.
            (Some(_), Wait::Write(queue)) if !self.channels.is_overfull(queue) => {
                (Activity::Running, self.now)
            }
            (_, Wait::Write(queue)) if self.channels.awaits_reader(queue) => {
                (Activity::Unattached(self.channels[queue].channel), process.since)
            }
            (Some(blocked), _) => return kahn_detector::Wait::Channel(blocked),
            (None, _) => self.activity(process),
        };
        kahn_detector::Wait::Outside(activity, since)
    }

    fn judge(&self, channel: ChannelId, evidence: Evidence) -> Judgement {
        let index = self.end(channel);
        let end = &self.channels[index];
        let process = match evidence {
            Evidence::Read { .. } => end.writer.expect("a read is judged at the writer's end"),
            Evidence::Write { .. } => end.reader.expect("a write is judged at the reader's end"),
        };
        if self.channels.holds(index, evidence) && !self.spills.is_busy(index) {
            Judgement::Holds(process.raw())
        } else if end.reader.is_none() && self.snapshots.holds_tokens(index, self.channels.queue(index)) {
            Judgement::Saving(process.raw())
        } else {
            Judgement::InFlight
        }
    }

    fn queue(&self, channel: ChannelId) -> QueueState {
        let index = self.end(channel);
        let (end, queue) = (&self.channels[index], self.channels.queue(index));
        let stored = self.spills.stored(index);
        QueueState {
            share: end.share + self.spills.loan(index).map_or(0, |loan| loan.bytes().max(stored)),
            fill: queue.weight() + stored,
            disk: self.spills.loan(index).map_or(self.capacity.budget().disk.state(), |_| DiskUse::Spilling),
            room: self.capacity.budget().room(),
            has_lent: self.capacity.has_lent(),
            position: queue.pushed(),
            written: queue.written_weight(),
            consumed: queue.consumed_weight(),
            read_at: (self.is_running && end.reader.is_some()).then_some(end.moved_at),
        }
    }

    fn written(&self, class: u32) -> Vec<ChannelId> {
        let ends = self.channels.iter().map(|(end, _)| end);
        let ends =
            ends.filter(|end| end.class == class && end.on_cycle && end.writer.is_some() && end.is_channel());
        ends.map(|end| end.channel).collect()
    }

    fn overfull(&self, channel: ChannelId) -> Option<Overfull> {
        let index = Some(self.end(channel)).filter(|&index| self.channels.is_overfull(index))?;
        let (end, queue) = (&self.channels[index], self.channels.queue(index));
        let over = queue.weight() - end.share;
        let (mut excess, mut runs) = (0, queue.runs());
        while excess < over
            && let Some((len, count)) = runs.next().map(|run| run.shape())
        {
            let each = queue.weigh(len);
            excess += each * (over - excess).div_ceil(each).min(count as u64);
        }
        excess += self.channels.weigh_sent_again(index);
        let far = end.far_place().map(|far| (far.slot, end.far_share()));
        Some(Overfull { excess, far, since: self.processes[end.writer?].blocked_since })
    }
}

impl Queues for View<'_> {
    fn flush(&mut self, channel: ChannelId) {
        self.to_flush.push(self.end(channel));
    }

    fn grow(
        &mut self,
        channel: ChannelId,
        Need { least, backlog, claim, medium, spared, cycle }: Need,
    ) -> Option<u64> {
        let (index, leaves_room) = (self.end(channel), medium == Medium::SpareMemory);
        if medium == Medium::Disk {
            let raise = Raise { least, step: backlog / 2, claim, leaves_room, spared, cycle };
            self.spills.raise(self.now, self.channels, self.capacity, index, raise).then_some(())?;
        } else {
            let on_disk = self.spills.stored(index);
            let raise = Raise {
                least: least - on_disk,
                step: backlog.saturating_mul(GAIN),
                claim,
                leaves_room,
                spared,
                cycle,
            };
            let share = self.capacity.raise(self.now, self.channels, index, raise, self.outbox);
            if share.is_none() && claim == Claim::Needed {
                self.capacity.budget().disk.call_to_repay();
            }
            share?;
        }
        self.note_growth(index);
        Some(self.queue(channel).share)
    }

    fn grow_as_predicted(&mut self, channel: ChannelId, least: u64, wish: u64) -> Option<u64> {
        let index = self.end(channel);
        let end = &self.channels[index];
        let (room, claim) = match self.capacity.may_borrow(index, self.processes, self.channels, self.older) {
            false => (self.rooms[0], Claim::Predicted),
            true => (self.rooms[1], Claim::Needed),
        };
        // If the first took all that is predicted, the last would get nothing, and need a detection each.
        let fair = room / u64::from(end.alike.max(1));
        let share = end.footprint.affordable(wish, end.footprint.grant(self.capacity.granted(index)) + fair);
        if share < least || end.closed || self.spills.loan(index).is_some() {
            return None;
        }
        if claim == Claim::Needed {
            self.capacity.note_loan(self.channels, index, share, Claim::Predicted);
        }
        self.capacity.raise_to(self.now, self.channels, index, share, claim).then_some(())?;
        self.note_growth(index);
        Some(share)
    }
}
