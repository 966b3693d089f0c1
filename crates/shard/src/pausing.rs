//! Standing still for a checkpoint in which no reader is ahead, from which the job can be mended.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::Queue;
use kahn_protocol::directive::{Doom, Notice};
use kahn_protocol::time::{NEVER, SECOND, Time};

use crate::Shard;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::{Process, Wait};
use crate::repeating::Repeating;
use crate::run::QUANTUM;
use crate::snapshots::Snapshots;

/// The doom of a process whose next firing is known to fail.
const STOPPED: Doom = Doom::HangsAt(0);

/// A replay that lasts this long after a trial has failed may be waiting for that firing.
const SECOND_TRIAL_AFTER: Time = SECOND;

#[derive(Default)]
pub(crate) struct Pausing {
    is_frozen: bool,
    doomed: BTreeMap<ProcessIndex, Doom>,
    /// When each process first failed a trial, or [`NEVER`] once it has had another.
    failed_trials: BTreeMap<ProcessIndex, Time>,
    /// How far channels must be written, since their readers had read that far when they ended.
    owed: BTreeMap<ChannelId, u64>,
    pub repeating: Option<Repeating>,
}

impl Pausing {
    pub fn fires_singly(&self, index: ProcessIndex) -> bool {
        self.doomed.contains_key(&index)
    }
}

/// The tokens that a process has read, or written if it has no inputs.
pub(crate) fn progress(process: &Process, queues: &[Queue]) -> u64 {
    match process.ports.inputs.is_empty() {
        true => process.ports.source_position(queues),
        false => process.inputs().map(|queue| queues[queue.index()].head()).fold(0, u64::saturating_add),
    }
}

impl Shard {
    /// No process fires again. Those that may be changed give no older snapshot, since their readers would be ahead of it.
    pub(crate) fn freeze(&mut self, changed: &[ProcessId]) {
        self.pausing.get_or_insert_default().is_frozen = true;
        self.surrender_permits();
        changed.iter().filter_map(|&id| self.processes.find(id)).for_each(|index| self.older.forget(index));
        self.with_snapshots(Snapshots::wait_for_nothing);
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.pausing.as_ref().is_some_and(|pausing| pausing.is_frozen)
    }

    pub(crate) fn is_stopped(&self, index: ProcessIndex) -> bool {
        self.pausing.as_ref().is_some_and(|pausing| pausing.doomed.get(&index) == Some(&STOPPED))
    }

    /// Whether it will have no other trial either.
    pub(crate) fn is_stopped_for_good(&self, index: ProcessIndex) -> bool {
        let failed_at = self.pausing.as_ref().and_then(|pausing| pausing.failed_trials.get(&index));
        self.is_stopped(index) && failed_at.is_none_or(|&at| at == NEVER)
    }

    pub(crate) fn note_owed(&mut self, owed: &[(ChannelId, u64)]) {
        if !owed.is_empty() {
            self.pausing.get_or_insert_default().owed.extend(owed.iter().copied());
        }
    }

    /// The tokens that a process has yet to write again, of those that its ended readers had read.
    pub(crate) fn left_owed(&self, index: ProcessIndex) -> u64 {
        let Some(Pausing { owed, .. }) = self.pausing.as_ref().filter(|it| !it.owed.is_empty()) else {
            return 0;
        };
        let left = |queue: QueueIndex| {
            let (end, queue) = (&self.channels[queue], self.channels.queue(queue));
            let is_open = end.is_channel() && self.processes[index].ending().is_none();
            Some(owed.get(&end.channel).filter(|_| is_open)?.saturating_sub(queue.pushed()))
        };
        self.processes[index].outputs().filter_map(left).sum()
    }

    pub(crate) fn doom(&mut self, id: ProcessId, doom: Doom) {
        if let Some(index) = self.processes.find(id) {
            self.pausing.get_or_insert_default().doomed.insert(index, doom);
        }
    }

    /// A trial can fail by chance, in a firing that an earlier run has passed. So each gets a second, if the replay lasts.
    pub(crate) fn repeat_trials(&mut self) {
        let Some(Pausing { doomed, failed_trials, .. }) = &mut self.pausing else { return };
        let due =
            failed_trials.iter_mut().filter(|(_, at)| self.now >= at.saturating_add(SECOND_TRIAL_AFTER));
        let again = due.map(|(&index, at)| {
            *at = NEVER;
            doomed.insert(index, Doom::FailsAt(0));
            index
        });
        for index in Vec::from_iter(again) {
            if self.processes[index].wait == Wait::Timer {
                self.wake_later(index);
            }
        }
    }

    pub(crate) fn report_hang(&mut self, least: Time) {
        let Some(index) =
            self.processes.firing().filter(|&index| self.now >= self.processes[index].since + least)
        else {
            return;
        };
        // It has done its reading, but its writes are still with it.
        let process = &self.processes[index];
        let unwritten = if process.ports.inputs.is_empty() { self.longest_step(index) } else { 0 };
        let progress = progress(process, self.channels.queues()).saturating_add(unwritten);
        self.outbox.notify(Notice::HangsAt(process.id, progress));
    }

    /// The most that one firing adds to a process's [`progress`].
    fn longest_step(&self, index: ProcessIndex) -> u64 {
        let (process, footprint) = (&self.processes[index], |queue| self.channels[queue].footprint);
        match process.ports.inputs.is_empty() {
            true => process.outputs().map(|queue| u64::from(footprint(queue).write_tokens)).sum(),
            false => process.inputs().map(|queue| u64::from(footprint(queue).read_tokens)).sum(),
        }
    }

    /// Keeps a doomed process from a change of settings that would fail, as from such a firing.
    #[cold]
    pub(crate) fn stops_before_setting(&mut self, index: ProcessIndex) -> bool {
        let (process, queues) = (&self.processes[index], self.channels.queues());
        let doom = self.pausing.as_ref().and_then(|pausing| pausing.doomed.get(&index));
        let stops = match doom.filter(|_| process.has_change_due(queues)) {
            Some(&STOPPED) => true,
            Some(&Doom::FailsAt(at)) if at <= progress(process, queues) => match process.is_own_sink {
                true => self.written_to_replay(index) == 0,
                false => self.processes.try_change(index, queues).is_err(),
            },
            _ => false,
        };
        if stops {
            self.pausing.get_or_insert_default().doomed.insert(index, STOPPED);
            self.block(index, Wait::Timer);
        }
        stops
    }

    /// Whether a process may fire. If not, this also sets what it waits for.
    #[cold]
    pub(crate) fn may_fire_while_pausing(&mut self, index: ProcessIndex) -> bool {
        if !self.may_repeat(index) {
            return false;
        }
        let Some(Pausing { is_frozen, doomed, .. }) = &self.pausing else { return true };
        let process = &self.processes[index];
        if *is_frozen {
            self.block(index, Wait::Saving);
            return false;
        }
        let Some(&doom) = doomed.get(&index).filter(|_| !process.is_away) else { return true };
        let reach = progress(process, self.channels.queues()).saturating_add(self.longest_step(index));
        let is_sound = match doom {
            Doom::HangsAt(u64::MAX) => {
                // Only a firing outside the shard leaves it free to answer.
                self.processes.expect_firing_time(index, QUANTUM);
                return true;
            }
            Doom::FailsAt(at) | Doom::HangsAt(at) if reach < at => return true,
            // The trial of a user's sink might write outside the store. What it has done before, it survives.
            Doom::FailsAt(_) if process.is_own_sink => Ok(self.written_to_replay(index) > 0),
            Doom::FailsAt(_) => self.processes.try_firing(index, self.channels.queues_mut()),
            Doom::HangsAt(_) => Ok(false),
        };
        match is_sound {
            Ok(true) => return true,
            Ok(false) => {
                let (is_trial, pausing) = (
                    matches!(doom, Doom::FailsAt(_)) && !self.processes[index].is_own_sink,
                    self.pausing.get_or_insert_default(),
                );
                pausing.doomed.insert(index, STOPPED);
                if is_trial {
                    pausing.failed_trials.entry(index).or_insert(self.now);
                }
                self.block(index, Wait::Timer);
            }
            Err(error) => self.fail(index, &error),
        }
        false
    }
}
