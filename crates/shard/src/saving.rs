//! Saving processes for checkpoints. This runs kinds' code, so only the shard's own thread begins it.

use kahn_network::ProcessId;
use kahn_protocol::light::Home;

use crate::Shard;
use crate::index::ProcessIndex;
use crate::message::Report;
use crate::processes::Saving;
use crate::snapshots::{HOMES, LARGEST_OLDER_STATE};

impl Shard {
    pub(crate) fn take_older_snapshots(&mut self, entering: impl Fn(ProcessId)) {
        for index in self.older.review(self.now, &self.processes, &self.channels, &mut self.outbox) {
            entering(self.processes[index].id);
            match self.processes.save_small(index, LARGEST_OLDER_STATE) {
                Ok(Some(state)) => {
                    self.older.add(self.now, index, &self.processes[index], &self.channels, state.into())
                }
                Ok(None) => {}
                Err(error) => return self.fail(index, &error),
            }
        }
    }

    pub(crate) fn take_snapshots(&mut self, home: Home, entering: impl Fn(ProcessId)) {
        while let Some((process, may_wait)) =
            self.with_snapshots(home, |snapshots, cx| snapshots.next_due(cx))
        {
            entering(self.processes[process].id);
            if (may_wait && !self.processes.is_cheap_to_save(process))
                || !self.with_snapshots(home, |snapshots, cx| snapshots.admit(cx, process))
            {
                continue;
            }
            let ready = self.snapshots.of(home).ready_state(process);
            let most = self.capacity.budget().large_state();
            let save = || Ok(self.processes.save_small(process, most)?.map(Into::into));
            match ready.map_or_else(save, |state| Ok(Some(state))) {
                Ok(Some(state)) => {
                    self.with_snapshots(home, |snapshots, cx| snapshots.record(cx, process, state, None))
                }
                Ok(None) => self.begin_saving(home, process),
                Err(error) => return self.fail(process, &error),
            }
        }
    }

    fn begin_saving(&mut self, home: Home, process: ProcessIndex) {
        if let Some(room) = self.with_snapshots(home, |snapshots, cx| snapshots.room_for_copy(cx, process)) {
            let checkpoint = (home, self.snapshots.of(home).number());
            let saving = self.processes.begin_saving(process, checkpoint, room);
            self.outbox.reports.push(Report::Save(saving.into()));
        }
    }

    /// The process has not fired while it was away, so its positions are still those of its state.
    pub(crate) fn end_saving(&mut self, saving: Saving) {
        let (process, (home, number)) = (saving.process, saving.checkpoint);
        match self.processes.end_saving(saving) {
            Ok((state, charge)) => self.with_snapshots(home, |snapshots, cx| {
                snapshots.record_large(cx, number, process, state.into(), charge)
            }),
            Err(error) => return self.fail(process, &error),
        }
        self.closing.extend(self.closing_later.extract_if(.., |(index, _)| *index == process));
        HOMES.into_iter().for_each(|home| self.snapshots.of(home).consider(process));
        self.release(process);
    }
}
