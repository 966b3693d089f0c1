//! A checkpoint's backlog that doesn't fit in memory. Each of its pieces goes straight to the disk, as one chunk.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_network::ChannelId;
use kahn_process::engine::Batch;
use kahn_protocol::budget::{Budget, Claim, Loan, Staged};
use kahn_protocol::plan::ShardPlan;

use super::{ChunkId, DiskReply, DiskRequest, Sizes, Spill, Spills};
use crate::capacity::Capacity;
use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};

struct Backlog {
    queue: QueueIndex,
    sizes: Sizes,
    loan: Loan,
    /// By first token: where each chunk ends, and its weight.
    chunks: BTreeMap<ChunkId, (u64, u64)>,
}

#[derive(Default)]
pub(crate) struct Restored {
    backlogs: BTreeMap<ChannelId, Backlog>,
    /// No more is fetched from the store than the disk keeps up with.
    writing: BTreeMap<ChunkId, Staged>,
}

impl Restored {
    pub fn new(plan: &ShardPlan, budget: &Arc<Budget>) -> Self {
        let ends = plan.ends.iter().enumerate().filter(|(_, end)| end.restored_chunk > 0);
        let backlogs = ends.map(|(index, end)| {
            let sizes = Sizes::smallest(end.restored_chunk, end.footprint);
            let (loan, chunks) = (Loan::new(budget), BTreeMap::new());
            (end.channel, Backlog { queue: index.into(), sizes, loan, chunks })
        });
        Self { backlogs: backlogs.collect(), writing: BTreeMap::new() }
    }

    /// Whether a process's tokens on this channel go to the disk. The few that its writer saved follow them in memory.
    pub fn takes(&self, channels: &Channels, process: ProcessIndex, channel: ChannelId) -> bool {
        self.backlogs.get(&channel).is_some_and(|backlog| channels[backlog.queue].reader == Some(process))
    }

    /// `None` if the disk has no room for them.
    pub fn write(
        &mut self,
        channels: &Channels,
        (channel, first, batch): (ChannelId, u64, Batch),
        staged: Staged,
    ) -> Option<DiskRequest> {
        let Backlog { queue, loan, chunks, .. } = self.backlogs.get_mut(&channel).expect("it is taken");
        let (id, weight) = (ChunkId { queue: queue.raw(), first }, channels.queue(*queue).weigh_all(&batch));
        loan.raise(loan.used() + weight, 0, Claim::Needed).then(|| loan.set_used(loan.used() + weight))?;
        chunks.insert(id, (first + batch.len(), weight));
        self.writing.insert(id, staged);
        Some(DiskRequest::Write(id, batch))
    }

    /// Returns whether the tokens are kept.
    pub fn take_reply(&mut self, reply: &DiskReply) -> bool {
        matches!(reply, DiskReply::Written(id) if self.writing.remove(id).is_some())
    }

    pub fn is_written(&self) -> bool {
        self.writing.is_empty()
    }

    /// Makes each backlog the hole of its queue, which is empty and at its reader's position.
    pub fn open_holes(&self, channels: &mut Channels) {
        for Backlog { queue, chunks, .. } in self.backlogs.values() {
            let (queue, mut chunks) = (channels.queue_mut(*queue), chunks.iter());
            let (first, &(mut end, _)) = chunks.next().expect("a backlog has tokens");
            assert!(
                (first.first..end).contains(&queue.head()),
                "a backlog is saved from its reader's position"
            );
            for (id, &(next_end, _)) in chunks {
                assert_eq!(id.first, std::mem::replace(&mut end, next_end), "saved tokens leave no gap");
            }
            queue.open_hole(end);
        }
    }

    /// The sizes for which placement has reserved memory.
    pub fn sizes(&self) -> BTreeMap<QueueIndex, Sizes> {
        self.backlogs.values().map(|backlog| (backlog.queue, backlog.sizes)).collect()
    }

    /// Has the queues go on as any that spill, with more memory if there is some.
    pub fn start(self, spills: &mut Spills, channels: &mut Channels, capacity: &mut Capacity) {
        for Backlog { queue: index, sizes, loan, chunks } in self.backlogs.into_values() {
            let (total, footprint) =
                (capacity.reach_for_spilling(channels, index), channels[index].footprint);
            let sizes = Sizes::holding(sizes.chunk, total, footprint)
                .filter(|larger| channels.queue(index).weight() <= larger.share)
                .filter(|larger| capacity.pin(channels, index, larger.share, larger.returning()))
                .unwrap_or(sizes);
            let chunks = chunks.into_iter().map(|(id, (_, weight))| (id, weight));
            spills.queues.insert(index, Spill::restored(loan, sizes, chunks, channels.queue(index)));
        }
    }
}
