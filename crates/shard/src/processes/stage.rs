//! Every call of a kind's code. Such a call may block or panic, so only the shard's own thread makes it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kahn_process::engine::{Blocked, Burst, Ports, Process, Quantum, Queue, Scope, guarded};
use kahn_process::{Registry, Start, Temporary, is_defined};
use kahn_protocol::budget::{Budget, Excess};
use kahn_protocol::directive::Notice;
use kahn_protocol::plan::ProcessPlan;
use kahn_protocol::time::Time;

use super::apart::{Apart, discard};
use super::settings::{Maker, Settable};
use super::{Processes, Wait};
use crate::batches::BATCH_TIME;
use crate::index::ProcessIndex;

/// A source's gaps are told again when they have grown by this.
const DAMAGE_FACTOR: u64 = 10;

/// The error of a process that holds more than it declared, when its worker has no room for that.
#[derive(Debug)]
pub(crate) struct Outgrown {
    pub held: u64,
    /// `None` if it is a program, of which only what was not declared is counted.
    declared: Option<u64>,
}

impl std::error::Error for Outgrown {}

impl std::fmt::Display for Outgrown {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [held, declared] =
            [self.held, self.declared.unwrap_or(0)].map(|bytes| bytes as f64 / f64::from(1 << 20));
        if self.declared.is_none() {
            return write!(
                f,
                "its program holds {held:.1} MiB more than the stages in it declared, and its worker has no room for more; \
                 look for a leak, or give the workers more `--memory` and submit it again"
            );
        }
        write!(
            f,
            "it holds {held:.1} MiB of memory, but declared {declared:.1} MiB, and its worker has no room for more. Give \
             the workers more `--memory`, and submit it again. A larger `state_bytes` or `table_bytes` also helps"
        )
    }
}

/// A fire phase, with all that it needs from the shard.
pub struct Firing {
    process: ProcessIndex,
    id: kahn_network::ProcessId,
    instance: Box<dyn Process>,
    ports: Ports,
    queues: Vec<Queue>,
    expected_time: Time,
    result: Result<()>,
}

impl Firing {
    /// Whose firing it is.
    pub fn process_id(&self) -> kahn_network::ProcessId {
        self.id
    }

    /// About the longest that its process's recent firings took.
    pub fn expected_time(&self) -> Time {
        self.expected_time
    }

    pub(crate) fn written_ports(&self) -> impl Iterator<Item = usize> {
        self.ports.written().iter().copied()
    }

    /// Runs the kind's code.
    pub fn fire(&mut self) {
        self.result = guarded(|| self.instance.fire(&mut self.queues, &mut self.ports));
    }
}

impl Processes {
    /// One whose settings have been changed [waits for its position](Self::open_in_place).
    pub fn open(
        &mut self,
        index: ProcessIndex,
        plan: &ProcessPlan,
        registry: &Registry,
        budget: &Arc<Budget>,
    ) -> Result<()> {
        let kind =
            registry.get(&plan.kind).with_context(|| format!("this build has no kind `{}`", plan.kind))?;
        let process = &mut self.all[index];
        let is_own_sink = process.is_sink && registry.is_own(&plan.kind);
        if is_own_sink && Scope::current().run().is_in_copy() {
            let cause = "this job came with a copy of a store, and the original may yet write what this sink writes; if this \
                         is to take its place, run `kahn init --restored --take-over`";
            return Err(anyhow::anyhow!(cause).context(Temporary));
        }
        process.is_own_sink = is_own_sink;
        let (maker, params) = (Maker::new(kind, plan), serde_json::from_str(&plan.params)?);
        match plan.is_apart {
            true => process.apart = Some(Apart::new(maker, params)?),
            false => process.instance = Some(guarded(|| maker.make(params))?),
        }
        self.all[index].settable = Settable::new(kind, plan);
        self.all[index].runs_users_code = !kind.is_trusted || kind.runs_other_code;
        self.all[index].left_outside =
            (self.all[index].is_sink && registry.may_write_outside(&plan.kind)).into();
        self.all[index].excess = match kind.is_trusted {
            true => kind.runs_other_code.then(|| Box::new(Excess::of_program(budget))),
            false => Some(Box::new(Excess::new(budget, plan.heap_bytes))),
        };
        match plan.is_apart || self.all[index].settable.as_ref().is_some_and(|settable| settable.is_unopened)
        {
            true => Ok(()),
            false => self.open_instance(index),
        }
    }

    pub(super) fn open_instance(&mut self, index: ProcessIndex) -> Result<()> {
        let opened = self.call(index, |instance, _| Ok((is_defined(|| instance.open())?, instance.step())));
        let process = &mut self.all[index];
        process.fires_in_batches = process.instance.as_ref().is_some_and(|it| it.fires_in_batches());
        opened.map(|it| (process.has_own_open, process.step) = it).inspect_err(|_| self.discard(index))
    }

    /// Charges a process for what it holds beyond its declaration. Memory can be touched long after it is allocated,
    /// so now and then this is done even if its heap has not grown.
    #[inline]
    pub fn review_heap(&mut self, index: ProcessIndex, only_if_grown: bool) -> Result<()> {
        let process = &mut self.all[index];
        let Some(excess) = &mut process.excess else { return Ok(()) };
        let count = process.instance.as_ref().map(|instance| instance.heap_bytes());
        let Some(count) = count.or_else(|| process.apart.as_ref()?.heap_bytes()) else { return Ok(()) };
        if only_if_grown && !excess.has_grown(count) {
            return Ok(());
        }
        excess.review(count).map_err(|held| Outgrown { held, declared: excess.declared() }.into())
    }

    pub fn restore(&mut self, index: ProcessIndex, state: &[u8]) -> Result<()> {
        self.all[index].saved_bytes = state.len() as u64;
        if let Some(apart) = &mut self.all[index].apart {
            apart.state = state.into();
            return Ok(());
        }
        self.call(index, |instance, _| instance.restore(state))
    }

    /// Tells a restored process's inputs whose ends it had found, in case its snapshot doesn't say what it had then written.
    pub fn note_ended_inputs(&mut self, index: ProcessIndex, queues: &mut [Queue]) -> Result<()> {
        for port in self.ask(index, |instance| instance.ended_inputs())?.unwrap_or_default() {
            if let Some(input) = self.all[index].ports.inputs.get(port) {
                queues[input.queue].note_end_seen(u64::MAX);
            }
        }
        Ok(())
    }

    /// Returns whether it is a user's sink that writes outside the store, which takes an `open`, a `start` or a `sync`.
    pub fn start(&mut self, index: ProcessIndex, start: Start) -> Result<bool> {
        let has_own_start = self.call(index, |instance, _| is_defined(|| instance.start(start)))?;
        self.all[index].is_blank = self.call(index, |instance, _| Ok(instance.is_blank()))?;
        self.review_replay(index)?;
        let &super::Process { id, is_own_sink, has_own_open, .. } = &self.all[index];
        if !is_own_sink {
            return Ok(false);
        }
        let has_own_sync = self.call(index, |instance, _| is_defined(|| instance.sync()))?;
        if has_own_sync {
            ensure!(
                has_own_start || start != Start::Fresh,
                "it would keep any earlier output, since it has no `start` to clear that away; give its kind one, which may be \
                 empty if that output is to stay"
            );
            self.notices.push(Notice::WritesOutside(id));
        }
        Ok(has_own_open || has_own_start || has_own_sync)
    }

    /// After a sink's firings.
    #[inline]
    fn review_replay(&mut self, index: ProcessIndex) -> Result<()> {
        if self.all[index].left_outside > 0 {
            self.all[index].left_outside = self.call(index, |instance, _| Ok(instance.left_to_replay()))?;
        }
        Ok(())
    }

    /// After firings. Only the state of other code can become blank, or cease to be, and only its calls can be dear.
    #[inline]
    fn review_state(&mut self, index: ProcessIndex) -> Result<()> {
        if self.all[index].runs_users_code {
            let (is_blank, overhead) = self.call(index, |it, _| Ok((it.is_blank(), it.take_overhead())))?;
            (self.all[index].is_blank, self.all[index].overhead) = (is_blank, overhead.as_nanos() as Time);
        }
        Ok(())
    }

    /// Notes a source's gaps for the leader, if they are over `factor` times those that it has been told of.
    #[inline]
    fn review_damage(&mut self, index: ProcessIndex, factor: u64) -> Result<()> {
        let process = &mut self.all[index];
        if let Some(instance) = process.instance.as_ref().filter(|_| process.ports.inputs.is_empty())
            && let Some(damage) = guarded(|| Ok(instance.damage()))?
            && damage.gap_bytes > process.gaps_told.saturating_mul(factor)
        {
            process.gaps_told = damage.gap_bytes;
            self.notices.push(Notice::Damaged(process.id, damage.gap_bytes, damage.cause));
        }
        Ok(())
    }

    /// Fires a quick process repeatedly.
    #[inline]
    pub fn burst(&mut self, index: ProcessIndex, queues: &mut [Queue], quantum: Quantum) -> Result<Burst> {
        let in_batches = self.all[index].fires_in_batches;
        let burst = self.call(index, |instance, ports| match in_batches {
            true => instance.run_for(queues, ports, quantum, Duration::from_nanos(BATCH_TIME)),
            false => instance.run(queues, ports, quantum),
        })?;
        self.review_damage(index, DAMAGE_FACTOR)?;
        self.review_state(index)?;
        self.review_replay(index).map(|()| burst)
    }

    /// Does a read phase. Unless that is blocked, the process leaves the shard for its fire phase.
    pub fn begin_firing(
        &mut self,
        index: ProcessIndex,
        queues: &mut [Queue],
        elapsed: Duration,
        now: Time,
    ) -> Result<Result<Firing, Blocked>> {
        if let Some(blocked) =
            self.call(index, |instance, ports| Ok(instance.read(queues, ports, elapsed)))?
        {
            return Ok(Err(blocked));
        }
        assert!(self.firing.replace(index).is_none(), "a shard has one long firing at a time");
        let process = &mut self.all[index];
        let instance = process.instance.take().expect("it has just read");
        let (ports, queues) = process.ports.detached_outputs();
        (process.wait, process.since) = (Wait::Firing, now);
        Ok(Ok(Firing {
            process: index,
            id: process.id,
            instance,
            ports,
            queues,
            expected_time: process.firing_time,
            result: Ok(()),
        }))
    }

    /// Takes back a process, and what it wrote.
    pub fn end_firing(&mut self, mut firing: Firing, queues: &mut [Queue], took: Time) -> Result<()> {
        assert_eq!(self.firing.take(), Some(firing.process), "a firing returns to its own shard");
        let process = &mut self.all[firing.process];
        (process.instance, process.wait) = (Some(firing.instance), Wait::Ready);
        firing.result?;
        process.ports.take_writes(queues, &mut firing.ports, &mut firing.queues);
        self.review_damage(firing.process, DAMAGE_FACTOR)?;
        self.review_state(firing.process)?;
        self.count_firings(firing.process, 1, took);
        self.review_replay(firing.process)?;
        self.review_heap(firing.process, true)
    }

    /// Tries the next firing twice. A sink is left out, since it may write outside the store.
    pub fn audit(&mut self, index: ProcessIndex, queues: &mut [Queue]) -> Result<()> {
        ensure!(
            self.all[index].is_sink
                || self.call(index, |instance, ports| instance.is_repeatable(queues, ports))?,
            "it is not deterministic: from the same state and tokens it wrote different bytes"
        );
        Ok(())
    }

    pub fn reads_below(&mut self, index: ProcessIndex, queues: &mut [Queue], limits: &[u64]) -> Result<bool> {
        let process = &self.all[index];
        if process.is_apart() {
            // Only an attempt can tell, so this goes by what the last one lacked.
            return Ok(process
                .inputs()
                .zip(limits)
                .all(|(queue, &limit)| queues[queue.index()].wanted() <= limit));
        }
        self.call(index, |instance, ports| Ok(instance.reads_below(queues, ports, limits)))
    }

    /// Whether the next firing would succeed. Either way it leaves the state and the queues as they were.
    pub fn try_firing(&mut self, index: ProcessIndex, queues: &mut [Queue]) -> Result<bool> {
        let state = self.call(index, |instance, _| instance.save())?;
        let is_sound = self.call(index, |instance, ports| instance.is_repeatable(queues, ports)).is_ok();
        if !is_sound {
            self.all[index].ports.rewind(queues);
            self.restore(index, &state)?;
        }
        Ok(is_sound)
    }

    /// What a sink has yet to write again outside the store.
    pub fn left_outside(&self, index: ProcessIndex) -> u64 {
        if matches!(self.all[index].wait, Wait::Over(_)) { 0 } else { self.all[index].left_outside }
    }

    pub fn is_paced(&mut self, index: ProcessIndex) -> bool {
        matches!(self.ask(index, |instance| instance.is_paced()), Ok(Some(true)))
    }

    pub fn is_cheap_to_save(&mut self, index: ProcessIndex) -> bool {
        !matches!(self.ask(index, |instance| instance.is_cheap_to_save()), Ok(Some(false)))
    }

    /// Gives nothing for a process whose instance is not here.
    fn ask<T>(&mut self, index: ProcessIndex, question: impl FnOnce(&dyn Process) -> T) -> Result<Option<T>> {
        let is_here = self.all[index].instance.is_some();
        is_here.then(|| self.call(index, |instance, _| Ok(question(instance)))).transpose()
    }

    /// Syncs a process that will never fire again, and drops it.
    pub fn close(&mut self, index: ProcessIndex) -> Result<()> {
        self.review_damage(index, 1)?;
        let process = &mut self.all[index];
        let instance = process.instance.take_if(|_| !process.ports.is_failing);
        self.discard(index);
        let Some(mut instance) = instance else { return Ok(()) };
        guarded(move || instance.sync())
    }

    /// Drops a process that has nothing to sync, because it ended in an earlier run or this run has stopped.
    pub fn discard(&mut self, index: ProcessIndex) {
        let process = &mut self.all[index];
        process.excess = None;
        discard((process.instance.take(), process.apart.take()));
    }

    #[inline]
    pub(super) fn call<T>(
        &mut self,
        index: ProcessIndex,
        call: impl FnOnce(&mut dyn Process, &mut Ports) -> Result<T>,
    ) -> Result<T> {
        let process = &mut self.all[index];
        let instance = process.instance.as_deref_mut().expect("the process is open, and in the shard");
        let outcome = guarded(|| call(instance, &mut process.ports))?;
        self.review_heap(index, true).map(|()| outcome)
    }
}

impl Drop for Processes {
    /// A kind that panics as it is dropped must not end the worker.
    fn drop(&mut self) {
        self.indexes().for_each(|index| self.discard(index));
    }
}
