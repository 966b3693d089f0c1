//! Turns a graph, a checkpoint and a set of workers into each worker's plan.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use kahn_network::changes::Placed;
use kahn_network::placement::{self, DoesNotFit, Host, Slot};
use kahn_network::{ChannelId, Graph, GraphChannel, GraphProcess, ProcessId};
use kahn_process::Role;
use kahn_protocol::budget::memory_for;
use kahn_protocol::checkpoint::{PieceEntry, is_of_mend};
use kahn_protocol::ledger::Job;
use kahn_protocol::plan::{Beyond, Contact, EndPlan, Place, ProcessPlan, ShardPlan, WorkerPlan};
use kahn_protocol::usage::StageId;

use super::depths::{self, Depths};
use super::memory::{
    END_BYTES, PEER_BYTES, certain_memory, footprint, lasting_memory, outside_footprint, passing_bytes,
    process_bytes, reservations, transient_memory,
};
use super::sizing::{LARGEST_CAPACITY, agree_on_windows};

/// State that a kind need not declare.
const FREE_STATE_BYTES: u64 = 1024;
/// What an initial token takes on its way to its queue, in the plan and in the message that brings that.
const INITIAL_BYTES: u64 = 12;
/// A smaller worker has too little margin to be kept under its cap by measuring alone.
const OVERDRAWING_BUDGET: u64 = 256 << 20;
/// How often processes are placed again, when a worker turns out to be too full.
const MOST_PLACINGS: usize = 4;

pub(super) type Weights = BTreeMap<(ChannelId, ProcessId), u64>;

/// Why a job cannot be placed.
#[derive(Debug)]
pub(crate) struct Unfit(pub String);

/// Where a run's processes are.
#[derive(Debug)]
pub(crate) struct Layout {
    /// The shard and index of each process.
    pub places: Vec<Place>,
    /// The memory that each worker reserves.
    pub reserved: Vec<u64>,
}

pub(crate) struct Planner<'a> {
    pub job: &'a Job,
    pub graph: &'a Graph,
    pub classes: &'a [u32],
    /// By process.
    pub stages: &'a [StageId],
    pub pieces: &'a [PieceEntry],
    pub workers: &'a [Contact],
    pub hosts: &'a [Host],
    /// By process: the worker that it must have, unless a wish says otherwise.
    pub bound: &'a [Option<usize>],
    /// Whether any has a disk, and so needs a larger `--memory` for the same budget.
    pub has_disks: bool,
    pub audit: bool,
    /// As in [`ProcessPlan::is_apart`].
    pub apart: &'a BTreeSet<ProcessId>,
    /// Whether no more memory is to be had by waiting. If its reservations don't fit, the job then starts in the
    /// hope that its queues won't all fill at once, and its workers stop it if they do.
    pub may_overdraw: bool,
    pub grows_largest: bool,
}

impl Planner<'_> {
    /// Numbers the channels by the kinds and ports at their ends. The ports of a wide row count as one.
    pub fn classes(graph: &Graph) -> Vec<u32> {
        let mut numbers = BTreeMap::new();
        let end =
            |process: ProcessId, port: u32| (graph.processes[process as usize].kind.as_str(), port.min(2));
        let number = |channel: &GraphChannel| {
            let key = (end(channel.writer, channel.writer_port), end(channel.reader, channel.reader_port));
            let next = numbers.len() as u32;
            *numbers.entry(key).or_insert(next)
        };
        graph.channels.iter().map(number).collect()
    }

    /// Takes the wished slots if they fit. Backlogs go to disks only if memory cannot hold them.
    pub fn plan(&self, wish: Option<&[Slot]>) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        let restored = self.restored_weights();
        self.plan_restoring(wish, &restored).or_else(|Unfit(why)| {
            self.plan_on_disks(wish)
                .or_else(|| self.plan_sharing(wish))
                .ok_or_else(|| Unfit(why + &self.disk_advice()))
        })
    }

    /// For new lives in some seats of a run that has these slots. The other seats' plans would only give the
    /// [`windows`](super::windows) of the channels that they write, so they are left empty if those are known.
    pub fn plan_seats(
        &self,
        slots: &[Slot],
        seats: &[u32],
        windows: &[u64],
    ) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        let (layout, mut plans) =
            self.lay_out_for(slots, &self.restored_weights(), self.may_overdraw, Some(seats), windows)?;
        // The run has floors, even if this move brings all of it onto one machine.
        plans.iter_mut().flat_map(|plan| &mut plan.shards).for_each(|shard| shard.keeps = true);
        Ok((layout, plans))
    }

    /// What a channel costs depends on where its ends are, so placement first assumes the worst. If that doesn't fit
    /// it assumes the best, and the result is checked.
    pub(super) fn plan_restoring(
        &self,
        wish: Option<&[Slot]>,
        restored: &Weights,
    ) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        let assuming = |remote| self.place(reservations(self.graph, remote), restored);
        // Channels between workers can cost more than a second worker has.
        let together = || {
            let memory = self.with_tokens(reservations(self.graph, false), restored);
            self.lay_out(&self.slots_on_roomiest(&memory)?, restored, false).ok()
        };
        let overdrawn = || {
            let memory = self.may_overdraw.then(|| self.with_tokens(lasting_memory(self.graph), restored))?;
            self.lay_out(&self.slots(&memory, self.hosts).ok()?, restored, true).ok()
        };
        match wish.map(|slots| self.lay_out(slots, restored, false)) {
            Some(Ok(planned)) => Ok(planned),
            _ => assuming(true)
                .or_else(|_| assuming(false))
                .or_else(|unfit| together().or_else(overdrawn).ok_or(unfit)),
        }
    }

    /// Restores a checkpoint that was taken on workers without disks, by overdrawing what each has set aside for
    /// antennas and doesn't use.
    pub fn plan_with_loans(&self, wish: Option<&[Slot]>, idle: &[u64]) -> Option<(Layout, Vec<WorkerPlan>)> {
        if self.restored_weights().is_empty() || idle.iter().all(|&bytes| bytes == 0) {
            return None;
        }
        self.overdrawing(idle, |planner| planner.plan(wish).ok())
    }

    /// Plans as if each worker had so much more memory, and has it overdraw what it lacks.
    pub(super) fn overdrawing(
        &self,
        more: &[u64],
        plan: impl FnOnce(&Planner) -> Option<(Layout, Vec<WorkerPlan>)>,
    ) -> Option<(Layout, Vec<WorkerPlan>)> {
        let larger = |(host, more): (&Host, &u64)| Host { memory: host.memory + more, ..host.clone() };
        let hosts = Vec::from_iter(self.hosts.iter().zip(more).map(larger));
        let (layout, mut plans) = plan(&Planner { hosts: &hosts, ..*self })?;
        for (plan, host) in plans.iter_mut().zip(self.hosts) {
            let reserved = plan.overhead + plan.shards.iter().map(|shard| shard.reserved).sum::<u64>();
            plan.overdraft = reserved.saturating_sub(host.memory);
        }
        Some((layout, plans))
    }

    /// A worker needs more than its processes do, by an amount that depends on which they are. So if one turns out to
    /// be too full, they are placed again, with each worker's memory less what it was seen to need besides.
    fn place(&self, memory: Vec<u64>, restored: &Weights) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        let (memory, mut hosts) = (self.with_tokens(memory, restored), self.hosts.to_vec());
        let mut slots = self.slots(&memory, &hosts)?;
        let first = self.lay_out(&slots, restored, false);
        for _ in (0..MOST_PLACINGS).take_while(|_| first.is_err()) {
            let (mut shards, places) = self.shards(&slots, restored, None);
            let plans = self.worker_plans(&places, &shards);
            let need =
                |plan: &WorkerPlan| self.needed(plan, &Vec::from_iter(on_worker(&mut shards, plan.index))).0;
            let mut besides = Vec::from_iter(plans.iter().map(need));
            for (slot, &bytes) in slots.iter().zip(&memory) {
                besides[slot.worker as usize] = besides[slot.worker as usize].saturating_sub(bytes);
            }
            for ((host, whole), besides) in hosts.iter_mut().zip(self.hosts).zip(besides) {
                host.memory = host.memory.min(whole.memory.saturating_sub(besides));
            }
            let Ok(again) = self.slots(&memory, &hosts) else { break };
            if let Ok(planned) = self.lay_out(&again, restored, false) {
                return Ok(planned);
            }
            slots = again;
        }
        first
    }

    /// Adds to each process's memory that of its restored tokens and promised capacities.
    pub(super) fn with_tokens(&self, mut memory: Vec<u64>, restored: &Weights) -> Vec<u64> {
        for (&(channel, process), &weight) in restored {
            memory[process as usize] += footprint(self.channel(channel), true, true).grant_to_hold(weight);
        }
        for channel in &self.graph.channels {
            let (memory, promised) = (&mut memory[channel.reader as usize], self.promised(channel));
            *memory = memory.saturating_add(footprint(channel, true, true).grant(promised));
        }
        memory
    }

    pub(super) fn slots(&self, memory: &[u64], hosts: &[Host]) -> Result<Vec<Slot>, Unfit> {
        placement::place_bound(self.graph, memory, hosts, self.bound).map_err(|error| {
            let advice = match &error {
                DoesNotFit::NoWorkers => String::new(),
                DoesNotFit::TooLarge { needed, .. } => self.advice(2 * needed.0),
                DoesNotFit::Full { needed, total_needed, .. } => {
                    self.advice(total_needed.0 / self.hosts.len() as u64 + 2 * needed.0)
                }
            };
            Unfit(format!("{error}{advice}"))
        })
    }

    /// Slots that are all on the worker with the most memory.
    pub(super) fn slots_on_roomiest(&self, memory: &[u64]) -> Option<Vec<Slot>> {
        let roomiest = (0..self.hosts.len()).max_by_key(|&worker| self.hosts[worker].memory)?;
        let only = |(worker, host): (usize, &Host)| Host {
            memory: if worker == roomiest { host.memory } else { 0 },
            ..host.clone()
        };
        let fits = memory.iter().copied().fold(0, u64::saturating_add) <= self.hosts[roomiest].memory;
        fits.then(|| self.slots(memory, &Vec::from_iter(self.hosts.iter().enumerate().map(only))).ok())?
    }

    /// Without detection nothing would restore a stated capacity that started smaller, and the job could hang.
    pub(super) fn promised(&self, channel: &GraphChannel) -> u64 {
        channel.capacity.filter(|_| !self.job.options.detect).map_or(0, |stated| stated.min(LARGEST_CAPACITY))
    }

    /// Names a `--memory` that has this budget, besides whatever else a worker holds now.
    fn advice(&self, budget: u64) -> String {
        let budgets = || self.hosts.iter().map(|host| host.memory);
        let held = budgets().max().unwrap_or(0) - budgets().min().unwrap_or(0);
        let threads = self.hosts.iter().map(|host| host.threads).max().unwrap_or(1);
        let memory =
            memory_for(budget.saturating_add(held).saturating_add(budget / 8), threads, self.has_disks);
        format!("; try --memory {}MiB", memory >> 20)
    }

    /// All the memory that a worker needs for these shards, and the part that is for promised capacities.
    fn needed(&self, plan: &WorkerPlan, shards: &[&mut ShardPlan]) -> (u64, u64) {
        let promised = shards.iter().flat_map(|shard| &shard.ends).map(|end| self.promised_grant(end));
        let promised = promised.fold(0, u64::saturating_add);
        let reserved = plan.overhead + shards.iter().map(|shard| shard.reserved).sum::<u64>();
        (reserved.saturating_add(promised), promised)
    }

    pub(super) fn lay_out(
        &self,
        slots: &[Slot],
        restored: &Weights,
        may_overdraw: bool,
    ) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        self.lay_out_for(slots, restored, may_overdraw, None, &[])
    }

    fn lay_out_for(
        &self,
        slots: &[Slot],
        restored: &Weights,
        may_overdraw: bool,
        seats: Option<&[u32]>,
        windows: &[u64],
    ) -> Result<(Layout, Vec<WorkerPlan>), Unfit> {
        let (mut shards, places) = self.shards(slots, restored, seats.filter(|_| !windows.is_empty()));
        let (mut plans, ports) = (self.worker_plans(&places, &shards), self.port_limits());
        let depths = Depths::new(self, slots);
        for (plan, host) in plans.iter_mut().zip(self.hosts) {
            let mut own: Vec<_> = on_worker(&mut shards, plan.index).collect();
            let (needed, promised) = self.needed(plan, &own);
            plan.transient = transient_memory(self.graph, &own);
            plan.overdraft = needed.saturating_sub(host.memory);
            let certain = || plan.overhead + 2 * plan.transient + certain_memory(self.graph, &own);
            let can_overdraw = may_overdraw
                && promised == 0
                && host.memory >= OVERDRAWING_BUDGET
                && certain() <= host.memory;
            if plan.overdraft > 0 && !can_overdraw && seats.is_none_or(|seats| seats.contains(&plan.index)) {
                return Err(Unfit(format!(
                    "worker {} would need {} for processes and queues, but has {}{}",
                    plan.index,
                    ByteSize(needed),
                    ByteSize(host.memory),
                    self.advice(needed)
                )));
            }
            let room = host.memory.saturating_sub(needed);
            let given = self.size_queues(&mut own, &ports, room);
            depths.deepen(&mut own, depths::allowance(host.memory, room, given));
        }
        agree_on_windows(&mut shards, windows);
        for shard in shards.into_values() {
            plans[shard.slot.worker as usize].shards.push(shard);
        }
        let lasting = |shard: &ShardPlan| shard.reserved - shard.restored;
        let reserved = plans.iter().map(|plan| plan.overhead + plan.shards.iter().map(lasting).sum::<u64>());
        Ok((Layout { places, reserved: reserved.collect() }, plans))
    }

    pub(super) fn channel(&self, id: ChannelId) -> &GraphChannel {
        &self.graph.channels[id as usize]
    }

    /// As [`ShardPlan::pace`].
    pub(super) fn pace(&self) -> Option<f64> {
        match self.job.submission.live_sources.is_empty() {
            true => kahn_network::slowest_pace(self.graph.processes.iter().map(|process| &process.params)),
            false => Some(1.0),
        }
    }

    /// As [`ShardPlan::keeps`].
    pub(super) fn keeps(&self) -> bool {
        let follows_clock = self.workers.len() > 1 && self.job.may_follow_clock();
        !self.audit && (follows_clock || self.job.may_outrun_machines(self.workers))
    }

    /// The weight of the tokens that each process starts with, on each of its channels.
    pub(super) fn restored_weights(&self) -> Weights {
        let mut weights = BTreeMap::new();
        for piece in self.pieces {
            if let Some(tokens) = &piece.tokens {
                *weights.entry((tokens.channel, piece.process)).or_default() += tokens.weight;
            }
        }
        let channels = (0..).zip(&self.graph.channels);
        for (id, channel) in
            channels.filter(|(_, channel)| self.pieces.is_empty() && !channel.initial.is_empty())
        {
            weights
                .insert((id, channel.reader), channel.initial.len() as u64 * channel.sizes.lightest().max(8));
        }
        weights
    }

    /// Those of some seats, or of all, and the place of every process.
    fn shards(
        &self,
        slots: &[Slot],
        restored: &Weights,
        seats: Option<&[u32]>,
    ) -> (BTreeMap<Slot, ShardPlan>, Vec<Place>) {
        let (detect, audit) = (self.job.options.detect, self.audit);
        let pace = self.pace();
        let empty = |slot: Slot| ShardPlan {
            pace,
            folder: self.job.submission.folder.clone(),
            slot,
            life: self.job.lives.of(slot.worker),
            processes: vec![],
            ends: vec![],
            reserved: 0,
            restored: 0,
            windows: 0,
            detect,
            audit,
            copy: None,
            grows_largest: self.grows_largest,
            is_live: !self.job.submission.live_sources.is_empty(),
            keeps: self.keeps(),
        };
        let is_meant = |slot: &&Slot| seats.is_none_or(|seats| seats.contains(&slot.worker));
        let meant = BTreeSet::from_iter(slots.iter().filter(is_meant));
        let mut shards = BTreeMap::from_iter(meant.into_iter().map(|&slot| (slot, empty(slot))));
        let channel_ends = self.add_channels(&mut shards, slots, restored);
        let (mut passing, changes) = (BTreeMap::<Slot, u64>::new(), Placed::new(&self.job.settings));
        let mut indexes = Indexes::new(self.workers.len());
        let places = Vec::from_iter(slots.iter().map(|&slot| indexes.take(slot)));
        for ((id, process), &slot) in (0..).zip(&self.graph.processes).zip(slots) {
            let Some(shard) = shards.get_mut(&slot) else { continue };
            let mut inputs: Vec<u32> =
                process.inputs.iter().map(|&input| channel_ends[input as usize].1).collect();
            let mut outputs: Vec<u32> =
                process.outputs.iter().map(|&output| channel_ends[output as usize].0).collect();
            if let Some(end) = self.outside_end(id, process) {
                if process.role == Role::Sink { &mut outputs } else { &mut inputs }
                    .push(shard.ends.len() as u32);
                shard.reserved += end.footprint.grant(end.share);
                shard.ends.push(end);
            }
            let most = passing.entry(slot).or_default();
            *most = passing_bytes(process, &inputs, &outputs, &shard.ends).max(*most);
            shard.reserved += process_bytes(process);
            shard.processes.push(ProcessPlan {
                id,
                kind: process.kind.clone(),
                stage: self.stages[id as usize],
                params: serde_json::to_string(&process.params).expect("parameters are JSON"),
                changes: changes.of(&process.name),
                counts_all_inputs: self.job.counts_all_inputs(),
                state_bytes: process.state_bytes + FREE_STATE_BYTES,
                heap_bytes: process.state_bytes + process.table_bytes + process.scratch_bytes,
                may_wait: process.may_wait > 0.0,
                is_apart: self.apart.contains(&id),
                inputs,
                outputs,
            });
        }
        shards.values_mut().for_each(|shard| shard.reserved += passing[&shard.slot]);
        (shards, places)
    }

    /// Returns the index of each channel's end at its writer and at its reader.
    fn add_channels(
        &self,
        shards: &mut BTreeMap<Slot, ShardPlan>,
        slots: &[Slot],
        restored: &Weights,
    ) -> Vec<(u32, u32)> {
        let (mut is_planned, mut indexes) =
            (vec![false; self.workers.len()], Indexes::new(self.workers.len()));
        shards.keys().for_each(|slot| is_planned[slot.worker as usize] = true);
        let is_planned = |workers: [u32; 2]| workers.iter().any(|&worker| is_planned[worker as usize]);
        let mut alike = BTreeMap::<(u32, u32), u32>::new();
        for (channel, &class) in self.graph.channels.iter().zip(self.classes) {
            let ends @ [writer, reader] =
                [channel.writer, channel.reader].map(|id| slots[id as usize].worker);
            if is_planned(ends) {
                *alike.entry((writer, class)).or_default() += 1;
                *alike.entry((reader, class)).or_default() += u32::from(reader != writer);
            }
        }
        let add = |(id, channel): (ChannelId, &GraphChannel)| {
            let (writer, to) = (indexes.take(slots[channel.writer as usize]), slots[channel.reader as usize]);
            let reader = if to == writer.slot { writer } else { indexes.take(to) };
            if !is_planned([writer.slot.worker, to.worker]) {
                return (writer.index, reader.index);
            }
            let class = self.classes[id as usize];
            let mut add_end = |slot: Slot, beyond, writes: bool, reads: bool| {
                let Some(shard) = shards.get_mut(&slot) else { return };
                let footprint = footprint(channel, writes, reads);
                let owners =
                    BTreeSet::from_iter([writes.then_some(channel.writer), reads.then_some(channel.reader)]);
                let weight = owners.into_iter().filter_map(|owner| restored.get(&(id, owner?))).sum();
                let in_flight = if reads { 0 } else { footprint.memory(channel.sizes.heaviest()) };
                let initial = if self.pieces.is_empty() { &channel.initial[..] } else { &[] };
                let (initial, beyond_end) = if reads { (initial, &[][..]) } else { (&[][..], initial) };
                let restored = footprint.grant_to_hold(weight) + INITIAL_BYTES * initial.len() as u64;
                shard.restored += restored;
                shard.reserved += footprint.least() + restored + in_flight + END_BYTES;
                shard.ends.push(EndPlan {
                    channel: id,
                    beyond,
                    footprint,
                    share: 0,
                    stated: channel.capacity.unwrap_or(0),
                    initial: initial.to_vec(),
                    initial_beyond: beyond_end.len() as u64,
                    restored_chunk: 0,
                    feedback: channel.feedback,
                    on_cycle: channel.on_cycle,
                    is_live: matches!(self.graph.process(channel.writer).role, Role::Live { .. }),
                    class,
                    alike: alike.get(&(slot.worker, class)).copied().unwrap_or(1),
                    stages: (self.stages[channel.writer as usize], self.stages[channel.reader as usize]),
                });
            };
            if writer.slot == reader.slot {
                add_end(writer.slot, Beyond::Nothing, true, true);
            } else {
                add_end(writer.slot, Beyond::Reader(reader), true, false);
                add_end(reader.slot, Beyond::Writer { end: writer, window: 0 }, false, true);
            }
            (writer.index, reader.index)
        };
        (0..).zip(&self.graph.channels).map(add).collect()
    }

    /// A sink's queue to the store, or a live source's from the journal.
    fn outside_end(&self, id: ProcessId, process: &GraphProcess) -> Option<EndPlan> {
        let (beyond, share) = match process.role {
            Role::Stage => return None,
            Role::Sink => {
                let sink = self.job.sink(id);
                (
                    Beyond::Store {
                        saved: sink.position,
                        is_tail: sink.tail.as_ref().is_some_and(|tail| tail.keep.is_some()),
                        ending: sink.ending,
                        consumed: sink.consumed.clone(),
                    },
                    16 << 10,
                )
            }
            // Room for a few tokens, so that one read of the journal brings them all.
            Role::Live { token_bytes } => (
                Beyond::Journal { source: process.name.clone() },
                (token_bytes as u64).saturating_mul(4).clamp(256 << 10, 2 << 20),
            ),
        };
        Some(EndPlan {
            channel: ChannelId::MAX,
            beyond,
            footprint: outside_footprint(process)?,
            share,
            stated: 0,
            initial: vec![],
            initial_beyond: 0,
            restored_chunk: 0,
            feedback: false,
            on_cycle: false,
            is_live: false,
            class: u32::MAX,
            alike: 1,
            stages: (self.stages[id as usize], self.stages[id as usize]),
        })
    }

    fn worker_plans(&self, places: &[Place], shards: &BTreeMap<Slot, ShardPlan>) -> Vec<WorkerPlan> {
        let mut peers = vec![BTreeSet::new(); self.workers.len()];
        for shard in shards.values() {
            peers[shard.slot.worker as usize].extend(shard.ends.iter().filter_map(|end| match end.beyond {
                Beyond::Reader(far) | Beyond::Writer { end: far, .. } => Some(far.slot.worker),
                _ => None,
            }));
        }
        let manifests = self.job.checkpoint.as_ref().map_or(&[][..], |last| &last.manifests);
        let plan = |(index, peers): (u32, &BTreeSet<u32>)| WorkerPlan {
            folder: self.job.submission.folder.clone(),
            run: self.job.run,
            index,
            life: self.job.lives.of(index),
            workers: self.workers.to_vec(),
            shards: vec![],
            overhead: (peers.len() - usize::from(peers.contains(&index))) as u64 * PEER_BYTES,
            transient: 0,
            overdraft: 0,
            restore: vec![],
            is_of_mend: manifests.iter().any(|manifest| is_of_mend(&manifest.object)),
            floors: vec![],
        };
        let mut plans: Vec<WorkerPlan> = (0..).zip(&peers).map(plan).collect();
        for piece in self.pieces {
            let Place { slot, index } = places[piece.process as usize];
            plans[slot.worker as usize].restore.push((slot.thread, index, piece.clone()));
        }
        plans
    }
}

/// By worker and thread: how many places have been given out.
struct Indexes(Vec<Vec<u32>>);

impl Indexes {
    fn new(workers: usize) -> Self {
        Self(vec![vec![]; workers])
    }

    fn take(&mut self, slot: Slot) -> Place {
        let (counts, thread) = (&mut self.0[slot.worker as usize], slot.thread as usize);
        counts.resize(counts.len().max(thread + 1), 0);
        counts[thread] += 1;
        Place { slot, index: counts[thread] - 1 }
    }
}

fn on_worker(shards: &mut BTreeMap<Slot, ShardPlan>, worker: u32) -> impl Iterator<Item = &mut ShardPlan> {
    shards.range_mut(Slot { worker, thread: 0 }..=Slot { worker, thread: u32::MAX }).map(|(_, shard)| shard)
}
