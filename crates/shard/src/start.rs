//! Building a shard from its plan, and restoring it from a checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use kahn_network::ChannelId;
use kahn_process::engine::{Batch, Ending, InputPort, OutputPort, Ports, Process, Queue, guarded};
use kahn_process::{Registry, Start, Token};
use kahn_protocol::budget::Account;
use kahn_protocol::checkpoint::{Cut, Piece};
use kahn_protocol::plan::{Beyond, ProcessPlan, ShardPlan};
use kahn_protocol::time::{SECOND, Time};

use super::channel::{End, Far};
use super::cut::CutProgress;
use super::detector::Detector;
use super::usage::Tally;
use super::{Alarm, Report, Shard, Slot, Wait};

/// What a thread needs to build a shard.
#[derive(Debug)]
pub struct ShardSeed {
    /// Its plan.
    pub plan: ShardPlan,
    /// The memory that the plan asks for.
    pub account: Account,
}

/// What has arrived of a checkpoint. Pieces come in any order, so they are put together at the end.
#[derive(Default)]
pub(super) struct Restoring {
    reserved: u64,
    tokens: BTreeMap<ChannelId, BTreeMap<u64, Batch>>,
    /// By end.
    written: BTreeMap<usize, u64>,
    grown_shares: BTreeMap<usize, u64>,
    over: Vec<(usize, Ending)>,
    resumed: BTreeSet<usize>,
    failed: bool,
}

impl Shard {
    /// Makes and opens the processes, which may take a while.
    pub fn new(ShardSeed { plan, mut account }: ShardSeed, registry: &Registry) -> Self {
        account.note_granted(0, plan.windows);
        let mut shard = Shard {
            seat: plan.seat,
            slots: Vec::with_capacity(plan.processes.len()),
            queues: plan.ends.iter().map(|end| Queue::new(end.footprint.sizes)).collect(),
            ends: plan.ends.iter().map(End::new).collect(),
            tallies: vec![],
            account,
            now: 0,
            started: None,
            agenda: Default::default(),
            line: vec![],
            idleness: Default::default(),
            alarms: Default::default(),
            owed_credit: vec![],
            awaiting_store: Default::default(),
            restoring: Restoring { reserved: plan.restored, ..Restoring::default() },
            wave: Default::default(),
            detector: Detector::new(plan.detect),
            is_auditing: plan.audit,
            token_bytes: 0,
            outbox: Default::default(),
        };
        for (queue, end) in shard.queues.iter_mut().zip(&plan.ends) {
            end.initial.iter().for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
            // The reader's end has the initial tokens, and the writer's counts on from them.
            if matches!(end.beyond, Beyond::Reader(_)) {
                queue.drop_below(queue.pushed());
            }
        }
        for (index, process) in plan.processes.iter().enumerate() {
            shard.add_slot(process);
            shard.batch_if_scatterer(index);
            match guarded(|| open(process, registry)) {
                Ok(opened) => {
                    let reads_channel =
                        process.inputs.iter().all(|&end| shard.ends[end as usize].is_channel());
                    shard.slots[index].pace.may_relay = opened.edits_in_place() && reads_channel;
                    shard.slots[index].process = Some(opened);
                }
                Err(error) => shard.fail_to_start(index, &error),
            }
        }
        shard
    }

    fn add_slot(&mut self, plan: &ProcessPlan) {
        let (index, ends) = (self.slots.len(), &mut self.ends);
        let inputs = plan.inputs.iter().map(|&end| {
            ends[end as usize].reader = Some(index);
            InputPort::new(end as usize, ends[end as usize].footprint.read_tokens)
        });
        let inputs = inputs.collect();
        let outputs = plan.outputs.iter().map(|&end| {
            ends[end as usize].writer = Some(index);
            let footprint = ends[end as usize].footprint;
            OutputPort::new(end as usize, footprint.write_tokens, footprint.sizes.largest as usize)
        });
        let ports = Ports::new(inputs, outputs.collect());
        let tally = self.tallies.iter().position(|tally| tally.stage == plan.stage).unwrap_or_else(|| {
            self.tallies.push(Tally {
                stage: plan.stage,
                kind: plan.kind.clone(),
                firings: 0,
                nanoseconds: 0,
            });
            self.tallies.len() - 1
        });
        let is_sink = plan.outputs.iter().any(|&end| matches!(self.ends[end as usize].far, Far::Store(_)));
        self.slots.push(Slot {
            id: plan.id,
            process: None,
            ports,
            wait: Wait::Ready,
            since: 0,
            wait_number: 0,
            overfull: vec![],
            open_outputs: plan.outputs.len(),
            tally,
            pace: Default::default(),
            load: Default::default(),
            limit: Default::default(),
            cut: CutProgress::new(plan.state_bytes),
            watch: super::detector::Watch::new(is_sink),
        });
    }

    fn fail_to_start(&mut self, slot: usize, error: &anyhow::Error) {
        if !std::mem::replace(&mut self.restoring.failed, true) {
            self.fail(slot, error);
        }
    }

    pub(super) fn restore(&mut self, slot: usize, piece: Piece) {
        match piece {
            Piece::Tokens { channel, first, batch } => {
                let known = self.restoring.tokens.entry(channel).or_default().entry(first).or_default();
                if batch.len() > known.len() {
                    *known = batch;
                }
            }
            Piece::Cut(cut) => {
                if let Err(error) = self.restore_cut(slot, &cut) {
                    self.fail_to_start(slot, &error.context("its saved state cannot be restored"));
                }
            }
        }
    }

    fn restore_cut(&mut self, index: usize, cut: &Cut) -> Result<()> {
        let slot = &mut self.slots[index];
        for (port, saved) in slot.ports.inputs.iter().zip(&cut.inputs) {
            self.queues[port.queue].drop_below(saved.position);
            self.queues[port.queue].resume_at(saved.position);
            *self.restoring.grown_shares.entry(port.queue).or_default() += saved.grown_share;
        }
        for (port, saved) in slot.ports.outputs.iter().zip(&cut.outputs) {
            self.restoring.written.insert(port.queue, saved.position);
            *self.restoring.grown_shares.entry(port.queue).or_default() += saved.grown_share;
            if let Far::Store(sink) = &mut self.ends[port.queue].far {
                sink.written = cut.written;
            }
        }
        self.restoring.over.extend(cut.ending.map(|ending| (index, ending)));
        match &mut slot.process {
            Some(process) if cut.ending.is_none() => {
                self.restoring.resumed.insert(index);
                guarded(|| process.restore(&cut.state))
            }
            _ => {
                slot.process = None;
                Ok(())
            }
        }
    }

    /// A sink that has ended is not started, since it would take its complete output for an old job's.
    fn start_processes(&mut self) {
        for index in 0..self.slots.len() {
            let slot = &mut self.slots[index];
            let has_ended = |port: &OutputPort| matches!(&self.ends[port.queue].far, Far::Store(sink) if sink.saved_ending.is_some());
            slot.process.take_if(|_| slot.ports.outputs.iter().any(has_ended));
            let start = if self.restoring.resumed.contains(&index) { Start::Restored } else { Start::Fresh };
            if !self.restoring.failed
                && let Some(process) = &mut slot.process
                && let Err(error) = guarded(|| process.start(start))
            {
                self.fail_to_start(index, &error);
            }
        }
    }

    /// Puts the saved tokens in their queues, and gives each queue its memory.
    pub(super) fn arm(&mut self) {
        self.start_processes();
        if self.restoring.failed {
            return;
        }
        let mut unspent = self.restoring.reserved;
        for (index, (end, queue)) in self.ends.iter_mut().zip(&mut self.queues).enumerate() {
            let tokens = self.restoring.tokens.remove(&end.channel).unwrap_or_default();
            let written = self.restoring.written.get(&index).copied();
            if end.reader.is_none()
                && let Some(written) = written
            {
                queue.drop_below(tokens.keys().next().map_or(written, |&first| first));
                queue.resume_at(queue.head());
            }
            for (first, batch) in tokens {
                queue.append_from(first, &batch);
            }
            if let Some(written) = written.filter(|&written| written < queue.head()) {
                queue.resume_at(written);
            }
            unspent = unspent.saturating_sub(end.share.hold_restored(end.footprint, queue.weight()));
        }
        self.account.release(unspent);
        for end in 0..self.ends.len() {
            let grown_share = self.restoring.grown_shares.get(&end).copied().unwrap_or(0);
            self.grant_first_share(end, grown_share);
        }
        self.outbox.reports.push(Report::Ready);
    }

    pub(super) fn go(&mut self, age: Time) {
        self.started = Some((age, self.now));
        self.idleness = Default::default();
        self.set_alarm(self.now + SECOND, Alarm::Housekeeping);
        for end in 0..self.ends.len() {
            self.ends[end].moved_at = self.now;
            self.owe_credit(end);
            // Restored and initial tokens may overfill a queue before its writer has fired at all.
            if let Some(writer) = self.ends[end].writer
                && self.is_overfull(end)
            {
                self.slots[writer].overfull.push(end);
            }
        }
        for slot in 0..self.slots.len() {
            if self.slots[slot].wait == Wait::Ready {
                self.wake_later(slot);
            }
        }
        let mut over = std::mem::take(&mut self.restoring).over;
        over.extend(self.ends.iter().filter_map(|end| match &end.far {
            Far::Store(sink) => end.writer.zip(sink.saved_ending),
            _ => None,
        }));
        self.finish(over);
        // Before any message of a checkpoint: a first credit may drop tokens that the writer would be saving.
        self.send_credit();
    }
}

fn open(plan: &ProcessPlan, registry: &Registry) -> Result<Box<dyn Process>> {
    let kind = registry.get(&plan.kind).with_context(|| format!("this build has no kind `{}`", plan.kind))?;
    let mut process = kahn_network::instantiate_checked(kind, serde_json::from_str(&plan.params)?)?;
    process.open()?;
    Ok(process)
}
