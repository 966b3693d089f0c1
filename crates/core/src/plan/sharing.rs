//! Restoring the tokens that a fork's branches share.
//!
//! Each queue reserves memory for all of its tokens, so a job whose branches hold the same ones overdraws. Its
//! checkpoint has them once for each queue. A worker that restores it overdrawn keeps equal tokens only once.
//!
//! That works only for queues that come straight from a `fork`, and only if their tokens are all of one size, from 1
//! KiB.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, Graph};
use kahn_protocol::plan::WorkerPlan;

use super::memory::{footprint, lasting_memory};
use super::{Layout, Planner};

/// What each further copy of a token still takes, in its queue and while it is restored.
const HANDLE_BYTES: u64 = 128;
/// An overdrawn queue grows by what the worker is measured to have unused, less a margin. A smaller one has none.
const LEAST_BUDGET: u64 = 16 << 20;

impl Planner<'_> {
    pub(super) fn plan_sharing(&self, wish: Option<&[Slot]>) -> Option<(Layout, Vec<WorkerPlan>)> {
        let restored = Some(self.restored_weights()).filter(|restored| !restored.is_empty())?;
        let with = |slots: &[Slot]| {
            let saved =
                Some(self.saved_by_sharing(slots)).filter(|saved| saved.iter().any(|&bytes| bytes > 0))?;
            self.overdrawing(&saved, |planner| planner.lay_out(slots, &restored, false).ok())
        };
        wish.and_then(with).or_else(|| with(&self.slots_on_roomiest(&lasting_memory(self.graph))?))
    }

    /// By worker: the memory that is reserved for second copies of its tokens.
    fn saved_by_sharing(&self, slots: &[Slot]) -> Vec<u64> {
        let mut streams = BTreeMap::<(u32, ChannelId), Vec<Range<u64>>>::new();
        for (piece, span) in self.pieces.iter().filter_map(|piece| Some((piece, piece.tokens.as_ref()?))) {
            let worker = slots[piece.process as usize].worker;
            streams
                .entry((worker, before_forks(self.graph, span.channel)))
                .or_default()
                .push(span.indexes.clone());
        }
        let mut saved = vec![0; self.hosts.len()];
        for ((worker, stream), mut spans) in streams {
            let channel = self.channel(stream);
            // Short tokens are packed into each queue's own pages.
            if channel.sizes.packs() || self.hosts[worker as usize].memory < LEAST_BUDGET {
                continue;
            }
            spans.sort_by_key(|span| span.start);
            let (mut end, mut copies) = (0, 0);
            for span in spans {
                copies += span.end.min(end).saturating_sub(span.start);
                end = end.max(span.end);
            }
            let bytes = footprint(channel, false, false).memory(copies * channel.sizes.heaviest());
            saved[worker as usize] += bytes.saturating_sub(copies * HANDLE_BYTES) * u64::from(copies > 0);
        }
        saved
    }
}

/// The first channel that has the same tokens as this one.
fn before_forks(graph: &Graph, channel: ChannelId) -> ChannelId {
    let earlier = |&channel: &ChannelId| {
        let channel = graph.channel(channel);
        let writer = graph.process(channel.writer);
        (writer.kind == "fork" && channel.initial.is_empty() && !channel.feedback).then(|| writer.inputs[0])
    };
    std::iter::successors(Some(channel), earlier).last().unwrap_or(channel)
}
