//! Firing the processes that the agenda chooses: quick ones in bursts, and others outside the shard.

use std::time::Duration;

use anyhow::{Result, ensure};
use kahn_network::ProcessId;
use kahn_process::engine::{Blocked, Ending, Ports, Process, Quantum, Queue, guarded};
use kahn_protocol::time::{Clock, MICROSECOND, MILLISECOND, Time};

use super::sources::Limit;
use super::{Alarm, Shard, Wait};

/// A process keeps the thread about this long. One firing that takes longer happens outside the shard.
pub(super) const QUANTUM: Time = 100 * MICROSECOND;
/// A burst that is scattered costs a message for each output, however few tokens it has.
const SCATTERING_QUANTUM: Time = 10 * QUANTUM;
const QUANTUM_FIRINGS: u64 = 4096;
/// A source's burst is what travels down a chain together. Short tokens fill one page, and long ones the
/// first-level cache.
const SHORT_SOURCE_BURST_BYTES: u32 = 15 << 10;
const LONG_SOURCE_BURST_BYTES: u32 = 31 << 10;
const STAGE_BURST_BYTES: u32 = 128 << 10;
/// [`Shard::run`] returns after this long or this many quanta, for messages to be sent and taken.
const SLICE: Time = 200 * MICROSECOND;
const SLICE_QUANTA: u32 = 256;

/// What [`Shard::run`] leaves to its driver.
pub enum Turn {
    /// Nothing can run until a message or the next alarm.
    Idle,
    /// There is more to run.
    Busy,
    /// A firing that may be long. Call [`Firing::fire`], during which other threads may attend to the
    /// shard, and then [`Shard::complete`].
    Fire(Firing),
}

/// A fire phase, with all that it needs from the shard.
pub struct Firing {
    slot: usize,
    process: Box<dyn Process>,
    ports: Ports,
    queues: Vec<Queue>,
    result: Result<()>,
}

impl Firing {
    /// Runs the kind's code.
    pub fn fire(&mut self) {
        self.result = guarded(|| self.process.fire(&mut self.queues, &mut self.ports));
    }
}

impl Shard {
    /// Runs processes for a short while. `entering` is told of each process before its code runs, so that
    /// one that never returns can be named.
    pub fn run(&mut self, clock: &impl Clock, entering: impl Fn(ProcessId)) -> Turn {
        self.attend(clock);
        self.report_growths();
        self.idleness.end(self.now);
        let until = self.now + SLICE;
        let mut turn = Turn::Busy;
        for _ in 0..SLICE_QUANTA {
            let Some(slot) = self.started.and_then(|_| self.choose()) else {
                self.idleness.begin(self.now);
                turn = Turn::Idle;
                break;
            };
            entering(self.slots[slot].id);
            if !self.may_fire(slot) {
                continue;
            }
            if self.slots[slot].pace.firing_time < QUANTUM {
                if !self.relay(slot, clock, &entering) {
                    self.run_burst(slot, clock);
                }
            } else if let Some(firing) = self.begin_firing(slot) {
                turn = Turn::Fire(firing);
                break;
            }
            if self.now >= until {
                break;
            }
        }
        self.send_credit();
        turn
    }

    /// Takes back a firing, with what it wrote.
    pub fn complete(&mut self, now: Time, mut firing: Firing) {
        let (index, began) = (firing.slot, self.slots[firing.slot].since);
        self.now = now;
        self.agenda.firing = None;
        if let Err(error) = &firing.result {
            return self.fail(index, error);
        }
        let slot = &mut self.slots[index];
        (slot.process, slot.wait) = (Some(firing.process), Wait::Ready);
        slot.ports.take_writes(&mut self.queues, &mut firing.ports, &firing.queues);
        drop(firing.queues);

        self.note_firings(index, 1, now - began);
        self.settle(index, None);
        if self.slots[index].pace.stick_after_firing {
            self.finish(vec![(index, Ending::Stuck)]);
        }
    }

    #[inline]
    pub(super) fn block(&mut self, index: usize, wait: Wait) {
        let slot = &mut self.slots[index];
        (slot.wait, slot.since, slot.wait_number) = (wait, self.now, slot.wait_number.wrapping_add(1));
        self.watch(index);
    }

    pub(super) fn job_age(&self) -> Duration {
        Duration::from_nanos(self.started.map_or(0, |(age, at)| age + (self.now - at)))
    }

    /// A source that knows its end goes there at full speed.
    fn age_for_pacing(&self, index: usize) -> Duration {
        if matches!(self.slots[index].limit, Limit::End(_)) { Duration::MAX } else { self.job_age() }
    }

    fn may_fire(&mut self, slot: usize) -> bool {
        if self.block_if_overfull(slot) || self.halt_at_limit(slot) {
            return false;
        }
        let is_held = self.is_held_by_checkpoint(slot);
        if is_held {
            self.block(slot, Wait::Saving);
        }
        if self.is_auditing && !is_held {
            self.audit(slot);
        }
        !is_held && self.started.is_some()
    }

    /// A sink is left out, since it may write outside the store.
    fn audit(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        let Some(process) = slot.process.as_mut().filter(|_| !slot.watch.is_sink()) else { return };
        let checked = guarded(|| {
            let is_repeatable = process.is_repeatable(&mut self.queues, &mut slot.ports)?;
            ensure!(
                is_repeatable,
                "it is not deterministic: from the same state and tokens it wrote different bytes"
            );
            Ok(())
        });
        checked.unwrap_or_else(|error| self.fail(index, &error));
    }

    pub(super) fn block_if_overfull(&mut self, slot: usize) -> bool {
        while let Some(&end) = self.slots[slot].overfull.last() {
            if self.is_overfull(end) {
                self.block(slot, Wait::Write(end));
                return true;
            }
            self.slots[slot].overfull.pop();
        }
        false
    }

    fn run_burst(&mut self, index: usize, clock: &impl Clock) {
        let (began, elapsed, allowed) = (self.now, self.age_for_pacing(index), self.firings_allowed(index));
        let slot = &mut self.slots[index];
        let most = if slot.cut.is_logging() || self.is_auditing { 1 } else { QUANTUM_FIRINGS.min(allowed) };
        let time = if slot.pace.batching.is_on(began) { SCATTERING_QUANTUM } else { QUANTUM };
        let quantum = Quantum {
            firings: (time / slot.pace.firing_time.max(1)).clamp(1, most) as u32,
            bytes: match (&slot.ports.inputs[..], &slot.ports.outputs[..]) {
                ([], [output, ..]) if !self.ends[output.queue].has_short_tokens() => LONG_SOURCE_BURST_BYTES,
                ([], _) => SHORT_SOURCE_BURST_BYTES,
                _ => STAGE_BURST_BYTES,
            },
            elapsed,
        };
        let process = slot.process.as_mut().expect("a ready process is in its slot");
        let burst = guarded(|| process.run(&mut self.queues, &mut slot.ports, quantum));
        self.now = clock.now();
        match burst {
            Ok(burst) => {
                self.note_firings(index, burst.firings, self.now - began);
                self.settle(index, burst.blocked);
            }
            Err(error) => self.fail(index, &error),
        }
    }

    fn begin_firing(&mut self, index: usize) -> Option<Firing> {
        let elapsed = self.age_for_pacing(index);
        let slot = &mut self.slots[index];
        let process = slot.process.as_mut().expect("a ready process is in its slot");
        match guarded(|| Ok(process.read(&mut self.queues, &mut slot.ports, elapsed))) {
            Ok(None) => {
                let process = slot.process.take()?;
                let (ports, queues) = slot.ports.detached_outputs();
                (slot.wait, slot.since) = (Wait::Firing, self.now);
                self.agenda.firing = Some(index);
                self.settle_inputs(index);
                return Some(Firing { slot: index, process, ports, queues, result: Ok(()) });
            }
            Ok(blocked) => self.settle(index, blocked),
            Err(error) => self.fail(index, &error),
        }
        None
    }

    #[inline]
    pub(super) fn note_firings(&mut self, index: usize, firings: u32, took: Time) {
        let slot = &mut self.slots[index];
        let tally = &mut self.tallies[slot.tally];
        tally.firings += u64::from(firings);
        tally.nanoseconds += took;
        slot.load.firings += u64::from(firings);
        slot.load.nanoseconds += took;
        if let Some(each) = took.checked_div(firings.into()) {
            // Quick to rise, so that a process with occasional long firings stays out of the shard.
            slot.pace.firing_time = each.max(slot.pace.firing_time * 3 / 4);
        }
    }

    fn settle_inputs(&mut self, slot: usize) {
        while let Some(port) = self.slots[slot].ports.pop_consumed() {
            let end = self.slots[slot].ports.inputs[port].queue;
            self.ends[end].moved_at = self.now;
            self.note_room(end);
        }
    }

    /// Tells a process's neighbours what it read and wrote, and decides what it waits for next.
    pub(super) fn settle(&mut self, slot: usize, blocked: Option<Blocked>) {
        self.settle_inputs(slot);
        while let Some(port) = self.slots[slot].ports.pop_written() {
            let end = self.slots[slot].ports.outputs[port].queue;
            self.note_tokens(end);
            if self.is_overfull(end) {
                self.slots[slot].overfull.push(end);
            }
        }
        if let Some(Blocked::Reading(port)) = blocked {
            // A blocked reader has room for the token that it wants, whatever the capacity.
            self.note_room(self.slots[slot].ports.inputs[port].queue);
        }
        match blocked {
            Some(Blocked::Ended) => self.finish(vec![(slot, Ending::Ended)]),
            Some(Blocked::Stuck) => self.finish(vec![(slot, Ending::Stuck)]),
            _ if self.block_if_overfull(slot) => {}
            Some(Blocked::Reading(port)) => {
                self.block(slot, Wait::Read(self.slots[slot].ports.inputs[port].queue))
            }
            Some(Blocked::Until(due)) => {
                let delay = u64::try_from(due.saturating_sub(self.job_age()).as_nanos()).unwrap_or(Time::MAX);
                self.block(slot, Wait::Timer);
                // Fast paced sources are woken for several tokens at a time.
                self.set_alarm(self.now.saturating_add(delay.max(MILLISECOND / 2)), Alarm::Due(slot));
            }
            None => self.wake_later(slot),
        }
        self.try_cut(slot);
    }
}
