//! Standing still for a checkpoint in which no reader is ahead, from which the job can be mended.

use kahn_network::ProcessId;
use kahn_process::engine::Queue;
use kahn_protocol::light::Home;

use crate::Shard;
use crate::index::ProcessIndex;
use crate::processes::{Process, Wait};
use crate::snapshots::Snapshots;

#[derive(Default)]
pub(crate) struct Pausing {
    is_frozen: bool,
    /// A process that failed in the last run, and its [`progress`] then. It is 0 once the failing firing is next.
    doomed: Option<(ProcessIndex, u64)>,
}

impl Pausing {
    pub fn fires_singly(&self, index: ProcessIndex) -> bool {
        self.doomed.is_some_and(|(doomed, _)| doomed == index)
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
        changed.iter().filter_map(|&id| self.processes.find(id)).for_each(|index| self.older.forget(index));
        self.with_snapshots(Home::Durable, Snapshots::wait_for_nothing);
    }

    pub(crate) fn doom(&mut self, id: ProcessId, progress: u64) {
        if let Some(index) = self.processes.find(id) {
            self.pausing.get_or_insert_default().doomed = Some((index, progress.max(1)));
        }
    }

    /// Whether a process may fire. If not, this also sets what it waits for.
    #[cold]
    pub(crate) fn may_fire_while_pausing(&mut self, index: ProcessIndex) -> bool {
        let Some(Pausing { is_frozen, doomed }) = &mut self.pausing else { return true };
        let process = &self.processes[index];
        if *is_frozen {
            self.block(index, Wait::Saving);
            return false;
        }
        let Some((_, failed_at)) = doomed.as_mut().filter(|(doomed, _)| *doomed == index && !process.is_away)
        else {
            return true;
        };
        let footprints =
            process.inputs().chain(process.outputs()).map(|queue| self.channels[queue].footprint);
        let step: u64 = match process.ports.inputs.len() {
            0 => footprints.map(|footprint| u64::from(footprint.write_tokens)).sum(),
            inputs => footprints.take(inputs).map(|footprint| u64::from(footprint.read_tokens)).sum(),
        };
        if progress(process, self.channels.queues()) + step < *failed_at {
            return true;
        }
        // The trial of a user's sink might write outside the store.
        let is_sound = *failed_at > 0 && (process.is_trusted || !process.is_sink);
        match if is_sound { self.processes.try_firing(index, self.channels.queues_mut()) } else { Ok(false) }
        {
            Ok(true) => return true,
            Ok(false) => {
                *failed_at = 0;
                self.block(index, Wait::Timer);
            }
            Err(error) => self.fail(index, &error),
        }
        false
    }
}
