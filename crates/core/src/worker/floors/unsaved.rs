//! A run's output, kept until the log has it, so that a floor need not wait for the store.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::Run;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::floors::{Item, Label};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::plan::{Beyond, WorkerPlan};
use kahn_shard::Output;

use super::floor::{CHUNK_BYTES, Entry};
use crate::io::Io;
use crate::worker::window::LEAST_BYTES;

/// Bytes that a sink wrote at once.
struct Stretch {
    from: u64,
    to: SinkPosition,
    chunks: Vec<Bytes>,
    charge: Arc<Staged>,
}

#[derive(Default)]
struct Sink {
    saved: u64,
    /// What is kept runs from here on with no gaps, first as entries of floors with their ends, and then as stretches.
    from: u64,
    entries: VecDeque<(u64, Arc<Entry>)>,
    stretches: VecDeque<Stretch>,
}

impl Sink {
    fn clear(&mut self) {
        *self = Self { saved: self.saved, from: u64::MAX, ..Self::default() };
    }
}

/// A run that raises no floors has no sinks here.
#[derive(Default)]
pub(super) struct Unsaved {
    sinks: BTreeMap<ProcessId, Sink>,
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
        let sink = |saved| Sink { saved, from: u64::MAX, ..Sink::default() };
        Self { sinks: saved_positions(plan).map(|(id, saved)| (id, sink(saved.bytes))).collect() }
    }

    /// With no budget it is not kept.
    pub fn note_written(&mut self, budget: Option<&Arc<Budget>>, output: &Output) {
        let (from, to) = (output.from.bytes, output.to.bytes);
        let Some(sink) = self.sinks.get_mut(&output.sink).filter(|_| from < to) else { return };
        let bytes = output.batch.payload_bytes() + CHUNK_BYTES * output.batch.runs().count() as u64;
        let Some(charge) = budget.and_then(|budget| budget.stage_floor(bytes)) else { return sink.clear() };
        sink.from = sink.from.min(from);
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
        sink.saved = saved.bytes;
        while sink.entries.pop_front_if(|(to, _)| *to <= saved.bytes).is_some() {}
        while sink.stretches.pop_front_if(|stretch| stretch.to.bytes <= saved.bytes).is_some() {}
    }

    pub fn drop_all(&mut self) {
        self.sinks.values_mut().for_each(Sink::clear);
    }

    /// Whether all that a process had written at its snapshot is saved or kept.
    pub fn covers(&self, process: ProcessId, written: u64) -> bool {
        self.sinks.get(&process).is_none_or(|sink| written <= sink.saved || sink.from <= sink.saved)
    }

    /// The part of that which is not saved.
    pub fn entries(&mut self, io: &mut Io, process: ProcessId, written: u64) -> Vec<Arc<Entry>> {
        let Some(sink) = self.sinks.get_mut(&process).filter(|sink| sink.saved < written) else {
            return vec![];
        };
        let count = sink.stretches.partition_point(|stretch| stretch.to.bytes <= written);
        let stretches = Vec::from_iter(sink.stretches.drain(..count));
        // The next run can cut its objects only between items.
        for item in stretches.chunk_by(|one, next| one.from / LEAST_BYTES == next.from / LEAST_BYTES) {
            let to = item[item.len() - 1].to;
            let entry = Entry {
                label: Label { serial: io.number(), process, item: Item::Output(to) },
                chunks: item.iter().flat_map(|stretch| stretch.chunks.clone()).collect(),
                _charges: item.iter().map(|stretch| stretch.charge.clone()).collect(),
            };
            sink.entries.push_back((to.bytes, entry.into()));
        }
        let needed = Vec::from_iter(sink.entries.iter().take_while(|(to, _)| *to <= written));
        assert_eq!(needed.last().map(|(to, _)| *to), Some(written), "output precedes its snapshot");
        needed.into_iter().map(|(_, entry)| entry.clone()).collect()
    }
}
