//! Restoring a run from a light checkpoint: from this worker's memory, or else from a holder's.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::Batch;
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::{RunId, SinkPosition};
use kahn_protocol::light::{Fragment, Item, PartSource};
use kahn_protocol::plan::WorkerPlan;
use kahn_shard::{Order, Output};

use super::parts::{Contents, Failed, Parts};
use super::unsaved::saved_positions;
use crate::io::{Action, Io};
use crate::worker::restore::Copies;

pub(in crate::worker) struct Restoring {
    copies: Copies,
    /// The parts that are not here yet, each with the call that asks for it and why earlier tries failed.
    awaited: Vec<(PartSource, Option<u64>, Option<Failed>)>,
    /// Those that are, each with its next fragment.
    arrived: Vec<(Arc<Contents>, usize)>,
    /// The thread and index of each process.
    places: BTreeMap<ProcessId, (u32, u32)>,
    /// How much of each sink is saved, or in `outputs`.
    saved: BTreeMap<ProcessId, SinkPosition>,
    /// What sinks had written before their snapshots, and is still not saved.
    pub outputs: Vec<Output>,
}

impl Restoring {
    pub fn new(plan: &mut WorkerPlan) -> Self {
        let places = plan.shards.iter().flat_map(|shard| {
            shard.processes.iter().zip(0..).map(|(process, index)| (process.id, (shard.slot.thread, index)))
        });
        Self {
            copies: Copies::new(plan),
            places: places.collect(),
            saved: saved_positions(plan).collect(),
            awaited: plan.parts.drain(..).map(|source| (source, None, None)).collect(),
            arrived: vec![],
            outputs: vec![],
        }
    }

    /// Gives the shards as many pieces as there is room for. Returns whether it has given any.
    pub fn advance(&mut self, io: &mut Io, run: RunId, parts: &mut Parts) -> Result<bool> {
        for (mut source, call, mut failed) in std::mem::take(&mut self.awaited) {
            let contents = match call.map(|call| parts.poll(io, call)) {
                Some(None) => {
                    self.awaited.push((source, call, failed));
                    continue;
                }
                Some(Some(Ok(contents))) => Some(Arc::new(contents)),
                Some(Some(Err(why))) => {
                    failed = failed.max(Some(why));
                    None
                }
                None => {
                    failed = parts.is_abstaining(io.now).then_some(Failed::NoMemory);
                    parts.get(source.id)
                }
            };
            if let Some(contents) = contents {
                self.arrived.push((contents, 0));
            } else {
                let holder = source.holders.pop().context(match failed {
                    Some(Failed::NoMemory) => "there is no memory for one of its parts",
                    _ => "no worker delivers one of its parts",
                })?;
                let call = parts.fetch(io, run, holder, source.id, source.processes.clone());
                self.awaited.push((source, Some(call), failed));
            }
        }
        let mut has_given = false;
        while let Some((contents, next)) = self.arrived.pop_if(|_| parts.budget().may_fetch()) {
            let rest = &contents.fragments[next..];
            if let Some(last) = rest.iter().position(|fragment| fragment.ends.is_some()) {
                self.deliver(io, run, parts.budget(), &rest[..=last])?;
                self.arrived.push((contents, next + last + 1));
                has_given = true;
            }
        }
        Ok(has_given)
    }

    pub fn is_delivered(&self) -> bool {
        self.awaited.is_empty() && self.arrived.is_empty()
    }

    fn deliver(&mut self, io: &mut Io, run: RunId, budget: &Arc<Budget>, item: &[Fragment]) -> Result<()> {
        let Fragment { process, ends, .. } = item[item.len() - 1];
        let Some(&(thread, index)) = self.places.get(&process) else { return Ok(()) };
        let chunks: Vec<&[u8]> = item.iter().map(|fragment| &fragment.bytes[..]).collect();
        if let Some(Item::Output(written)) = ends {
            return self.resume_output(budget, process, written, &chunks);
        }
        let bytes = Bytes::from(chunks.concat());
        let order =
            Order::Restore(index, self.copies.decode(&bytes)?, budget.stage_fetched(bytes.len() as u64));
        io.act(Action::Order(run, thread, order));
        Ok(())
    }

    fn resume_output(
        &mut self,
        budget: &Arc<Budget>,
        sink: ProcessId,
        written: SinkPosition,
        chunks: &[&[u8]],
    ) -> Result<()> {
        let (from, length) = (self.saved[&sink], chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>());
        let unsaved = written.bytes.saturating_sub(from.bytes);
        let mut saved = length.checked_sub(unsaved).context("a part lacks unsaved output")? as usize;
        if unsaved > 0 {
            let staged =
                budget.stage_fetched_light(unsaved).context("there is no memory for its unsaved output")?;
            let (mut batch, mut to) = (Batch::default(), from);
            for chunk in chunks {
                let skipped = saved.min(chunk.len());
                saved -= skipped;
                to.advance(&chunk[skipped..]);
                batch.push_bytes(&chunk[skipped..]);
            }
            ensure!(to == written, "its unsaved output does not follow what is saved");
            self.saved.insert(sink, to);
            self.outputs.push(Output { sink, from, to, batch, ending: None, staged });
        }
        Ok(())
    }
}
