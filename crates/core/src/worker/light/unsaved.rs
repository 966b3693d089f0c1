//! A run's output, kept until the log has it, so that a light checkpoint need not wait for the store.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::Run;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::light::Item;
use kahn_protocol::plan::{Beyond, WorkerPlan};
use kahn_shard::Output;

use super::parts::{Contents, FRAGMENT_BYTES};
use crate::worker::window::LEAST_BYTES;

/// Bytes that a sink wrote at once.
struct Stretch {
    from: u64,
    to: SinkPosition,
    chunks: Vec<Bytes>,
    charge: Arc<Staged>,
}

struct Sink {
    saved: SinkPosition,
    /// They have no gaps, but may begin after `saved`.
    stretches: VecDeque<Stretch>,
}

pub(super) struct Unsaved {
    sinks: BTreeMap<ProcessId, Sink>,
    /// A run that takes no light checkpoints keeps nothing.
    pub is_kept: bool,
}

/// How much of each of a plan's sinks is saved.
pub(super) fn saved_positions(plan: &WorkerPlan) -> impl Iterator<Item = (ProcessId, SinkPosition)> {
    plan.shards.iter().flat_map(|shard| {
        shard.processes.iter().filter_map(|process| {
            match shard.ends[*process.outputs.first()? as usize].beyond {
                Beyond::Store { saved, .. } => Some((process.id, saved)),
                _ => None,
            }
        })
    })
}

impl Unsaved {
    pub fn new(plan: &WorkerPlan) -> Self {
        let sinks = saved_positions(plan).map(|(id, saved)| (id, Sink { saved, stretches: VecDeque::new() }));
        Self { sinks: sinks.collect(), is_kept: !plan.parts.is_empty() }
    }

    pub fn note_written(&mut self, budget: &Arc<Budget>, output: &Output) {
        let (from, to) = (output.from.bytes, output.to.bytes);
        let Some(sink) = self.sinks.get_mut(&output.sink).filter(|_| self.is_kept && from < to) else {
            return;
        };
        let bytes = output.batch.payload_bytes() + FRAGMENT_BYTES * output.batch.runs().count() as u64;
        let Some(charge) = budget.stage_light(bytes) else { return sink.stretches.clear() };
        let mut replayed = (output.batch.payload_bytes() - (to - from)) as usize;
        let chunks = output.batch.runs().map(|run| {
            let skipped = replayed.min(run.bytes().len());
            replayed -= skipped;
            match run {
                Run::Packed { bytes, .. } => Bytes::copy_from_slice(&bytes[skipped..]),
                Run::Whole(buffer) => Bytes::from_owner(buffer.clone()).slice(skipped..),
            }
        });
        sink.stretches.push_back(Stretch {
            from,
            to: output.to,
            chunks: chunks.collect(),
            charge: charge.into(),
        });
    }

    pub fn note_saved(&mut self, sink: ProcessId, saved: SinkPosition) {
        let Some(sink) = self.sinks.get_mut(&sink) else { return };
        sink.saved = saved;
        while sink.stretches.pop_front_if(|stretch| stretch.to.bytes <= saved.bytes).is_some() {}
    }

    pub fn drop_all(&mut self) {
        self.is_kept = false;
        self.sinks.values_mut().for_each(|sink| sink.stretches.clear());
    }

    /// Adds what a process had written at its snapshot, and is not saved. Returns whether all of that was kept.
    #[must_use]
    pub fn add_to(&self, contents: &mut Contents, process: ProcessId, written: SinkPosition) -> bool {
        let Some(sink) = self.sinks.get(&process).filter(|sink| sink.saved.bytes < written.bytes) else {
            return true;
        };
        if sink.stretches.front().is_none_or(|first| first.from > sink.saved.bytes) {
            return false;
        }
        let needed =
            Vec::from_iter(sink.stretches.iter().take_while(|stretch| stretch.to.bytes <= written.bytes));
        assert_eq!(needed.last().map(|last| last.to), Some(written), "output precedes its snapshot");
        // The next run can cut its objects only between items.
        for item in needed.chunk_by(|one, next| one.from / LEAST_BYTES == next.from / LEAST_BYTES) {
            let chunks = item.iter().flat_map(|stretch| stretch.chunks.clone());
            contents.push(process, Item::Output(item[item.len() - 1].to), chunks);
        }
        contents.charges.extend(needed.iter().map(|stretch| stretch.charge.clone()));
        true
    }
}
