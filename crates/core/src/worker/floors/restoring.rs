//! Restoring a run or a life from floors: from this worker's memory, or else from a holder's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::Batch;
use kahn_protocol::budget::Budget;
use kahn_protocol::floors::{FloorSource, Item, Refusal, Transfer};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::WorkerPlan;
use kahn_shard::{Order, Output};

use super::floor::Entry;
use super::keeper::Keeper;
use super::unsaved::saved_positions;
use crate::io::{Action, Io};
use crate::worker::restore::Copies;

pub(in crate::worker) struct Restoring {
    copies: Copies,
    /// The floors that are not here yet, each with the call that asks for it and why earlier tries failed.
    awaited: Vec<(FloorSource, Option<u64>, Refusal)>,
    /// Those that are, as far as no shard has them yet.
    arrived: VecDeque<Arc<Entry>>,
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
            awaited: plan.floors.drain(..).map(|source| (source, None, Refusal::Missing)).collect(),
            arrived: VecDeque::new(),
            outputs: vec![],
        }
    }

    /// Gives the shards as many pieces as there is room for. Returns whether it has given any.
    pub fn advance(&mut self, io: &mut Io, run: Tenure, keeper: &mut Keeper) -> Result<bool> {
        for (mut source, call, refusal) in std::mem::take(&mut self.awaited) {
            let (id, height) = (source.id, source.height);
            let outcome = match call {
                Some(call) => keeper.calls.poll(io, call),
                None => Some(keeper.get(io.now, id, height).map(|floor| floor.entries.clone())),
            };
            match outcome {
                None => self.awaited.push((source, call, refusal)),
                Some(Ok(entries)) => self.arrived.extend(entries),
                Some(Err(why)) => {
                    let holder = source.holders.pop().context(match refusal.max(why) {
                        Refusal::NoMemory => "there is no memory for one of them",
                        _ => "no worker delivers one of them",
                    })?;
                    let want = |call| Transfer::Want(call, id, height, source.processes.clone());
                    let call = keeper.calls.call(io, (run, holder), vec![], want);
                    self.awaited.push((source, Some(call), refusal.max(why)));
                }
            }
        }
        let mut has_given = false;
        while let Some(entry) = self.arrived.pop_front_if(|_| keeper.budget().may_fetch()) {
            self.deliver(io, run, keeper.budget(), &entry)?;
            has_given = true;
        }
        Ok(has_given)
    }

    pub fn is_delivered(&self) -> bool {
        self.awaited.is_empty() && self.arrived.is_empty()
    }

    fn deliver(&mut self, io: &mut Io, run: Tenure, budget: &Arc<Budget>, entry: &Entry) -> Result<()> {
        let process = entry.label.process;
        let Some(&(thread, index)) = self.places.get(&process) else { return Ok(()) };
        let chunks: Vec<&[u8]> = entry.chunks.iter().map(|chunk| &chunk[..]).collect();
        if let Item::Output(written) = entry.label.item {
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
        let mut saved = length.checked_sub(unsaved).context("a floor lacks unsaved output")? as usize;
        if unsaved > 0 {
            let staged =
                budget.stage_fetched_floor(unsaved).context("there is no memory for its unsaved output")?;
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
