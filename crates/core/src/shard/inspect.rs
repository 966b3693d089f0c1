//! Read-only views of a shard, for metrics and for the simulator's checker.

use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Ending, Queue};

use super::channel::Far;
use super::{Shard, Usage, Wait};
use crate::plan::Footprint;

/// What a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitView {
    /// It runs, or waits on something other than a channel.
    Free,
    /// It waits for a token.
    Read(ChannelId),
    /// It waits for room.
    Write(ChannelId),
    /// It waits for the store to take its part of a checkpoint.
    Saving,
    /// It will never fire again.
    Over(Ending),
}

/// One process.
#[derive(Clone, Copy, Debug)]
pub struct ProcessView {
    /// Its index in the graph.
    pub id: ProcessId,
    /// What it is doing.
    pub wait: WaitView,
}

/// One queue.
#[derive(Clone, Copy, Debug)]
pub struct QueueView<'a> {
    /// `None` for a sink's queue to the store, or a live source's from the journal.
    pub channel: Option<ChannelId>,
    /// Its writer, if that is in this shard.
    pub writer: Option<ProcessId>,
    /// Its reader, if that is in this shard.
    pub reader: Option<ProcessId>,
    /// The tokens.
    pub queue: &'a Queue,
    /// This end's share of the capacity.
    pub share: u64,
    /// What its tokens cost.
    pub footprint: Footprint,
    /// The memory that is reserved for it.
    pub reserved: u64,
}

impl Shard {
    /// Its processes.
    pub fn processes(&self) -> impl Iterator<Item = ProcessView> {
        self.slots.iter().map(|slot| {
            let wait = match slot.wait {
                Wait::Read(end) if self.ends[end].is_channel() => WaitView::Read(self.ends[end].channel),
                Wait::Write(end) if self.ends[end].is_channel() => WaitView::Write(self.ends[end].channel),
                Wait::Over(ending) => WaitView::Over(ending),
                Wait::Saving => WaitView::Saving,
                _ => WaitView::Free,
            };
            ProcessView { id: slot.id, wait }
        })
    }

    /// Its queues.
    pub fn queues(&self) -> impl Iterator<Item = QueueView<'_>> {
        self.ends.iter().zip(&self.queues).map(|(end, queue)| QueueView {
            channel: end.is_channel().then_some(end.channel),
            writer: end.writer.map(|slot| self.slots[slot].id),
            reader: end.reader.map(|slot| self.slots[slot].id),
            queue,
            share: end.share.limit,
            footprint: end.footprint,
            reserved: if end.share.is_retired { 0 } else { end.footprint.least() }
                + end.footprint.grant(end.share.granted),
        })
    }

    /// Its counters.
    pub fn usage(&self) -> Usage {
        let mut kinds = self.kinds.clone();
        for (end, queue) in self.ends.iter().zip(&self.queues) {
            let Some(writer) = end.writer else { continue };
            let usage = &mut kinds[self.slots[writer].kind].1;
            let far_share = if let Far::Reader(outbound) = &end.far { outbound.credit.share } else { 0 };
            usage.written_bytes += queue.consumed_weight() + queue.weight();
            usage.queued_bytes += queue.weight();
            usage.capacity_bytes += (end.share.limit + far_share).max(end.footprint.sizes.heaviest());
        }
        for slot in self.slots.iter().filter(|slot| slot.ports.inputs.is_empty()) {
            if let Some(due) = slot.process.as_ref().and_then(|process| process.due()) {
                let lag = &mut kinds[slot.kind].1.lag_nanoseconds;
                *lag = (self.job_age().saturating_sub(due).as_nanos() as u64).max(*lag);
            }
        }
        Usage {
            kinds: kinds.into_iter().collect(),
            detector_nanoseconds: self.detector.nanoseconds,
            detector_bytes: self.detector.bytes,
            token_bytes: self.token_bytes,
        }
    }
}
