//! Restoring the tokens that a fork's branches share.
//!
//! Each queue reserves memory for all of its tokens, so a job whose branches hold the same ones overdraws. Its
//! checkpoint has them once for each queue. A worker that restores it overdrawn keeps equal tokens only once.
//!
//! That works only for tokens from 1 KiB. A checkpoint says which were [shared](Shared). Floors do not, so in those it
//! counts only for queues that come straight from a `fork`, and whose tokens are all of one size.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, Graph};
use kahn_process::engine::TokenSizes;
use kahn_protocol::checkpoint::Shared;
use kahn_protocol::plan::WorkerPlan;

use super::memory::lasting_memory;
use super::{Layout, Planner};

/// What each further copy of a token still takes, in its queue and while it is restored.
const HANDLE_BYTES: u64 = 128;
/// Among tokens of mixed sizes, it may also end a page of short ones.
const MIXED_HANDLE_BYTES: u64 = 512;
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
        let (mut forked, mut numbered) = (Streams::new(), Streams::new());
        for (piece, span) in self.pieces.iter().filter_map(|piece| Some((piece, piece.tokens.as_ref()?))) {
            let (worker, sizes) =
                (slots[piece.process as usize].worker as usize, self.channel(span.channel).sizes);
            for Shared { numbers, length } in &span.shared {
                numbered
                    .entry((worker, 0))
                    .or_default()
                    .push((numbers.clone(), saved_by_copy(sizes, *length)));
            }
            // Short tokens are packed into each queue's own pages.
            if !sizes.packs() {
                let spans = forked.entry((worker, before_forks(self.graph, span.channel))).or_default();
                spans.push((span.indexes.clone(), saved_by_copy(sizes, sizes.largest)));
            }
        }
        let [forked, numbered] = [forked, numbered].map(|streams| {
            let mut saved = vec![0; self.hosts.len()];
            streams.into_iter().for_each(|((worker, _), spans)| saved[worker] += saved_in(spans));
            saved
        });
        let saved = self.hosts.iter().zip(forked).zip(numbered);
        saved
            .map(
                |((host, forked), numbered)| {
                    if host.memory < LEAST_BUDGET { 0 } else { forked.max(numbered) }
                },
            )
            .collect()
    }
}

/// By worker and stream: stretches of tokens that are equal where they overlap, each with what one copy saves.
type Streams = BTreeMap<(usize, ChannelId), Vec<(Range<u64>, u64)>>;

fn saved_in(mut spans: Vec<(Range<u64>, u64)>) -> u64 {
    spans.sort_by_key(|(span, _)| span.start);
    let (mut end, mut saved) = (0, 0);
    for (span, each) in spans {
        saved += each * span.end.min(end).saturating_sub(span.start);
        end = end.max(span.end);
    }
    saved
}

/// The part of a token's reservation that a further copy of it does not take.
fn saved_by_copy(sizes: TokenSizes, length: u32) -> u64 {
    let handle = if sizes.uniform { HANDLE_BYTES } else { MIXED_HANDLE_BYTES };
    (u64::from(length) * sizes.memory_per_kib() / 1024).saturating_sub(handle)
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
