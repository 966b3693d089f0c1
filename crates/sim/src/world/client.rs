//! The user, who submits the job, and submits it again with more memory if it runs out.

use bytes::Bytes;
use kahn_core::ledger::{self, Change, Extent, JobChange, JobState, Record, Submission};
use kahn_core::time::{MILLISECOND, SECOND};
use kahn_process::Role;

use super::{Event, World};
use crate::kinds::REGISTRY;
use crate::scenario::AMPLE_MEMORY;

impl World<'_> {
    pub(super) fn submit(&mut self) {
        let (scenario, folder) = (self.scenario, "jobs/job");
        let (object, json) = (format!("{folder}/network"), Bytes::from(scenario.network.to_json()));
        let having = |is_meant: fn(Role) -> bool| {
            let meant = (0..).zip(&scenario.graph.processes).filter(|(_, process)| is_meant(process.role));
            meant.map(|(id, process)| (id, process.name.clone())).collect()
        };
        let submission = Submission {
            folder: folder.into(),
            network: Extent::whole(object.clone(), &json),
            kinds: REGISTRY.iter().take(1).map(|kind| (kind.name.to_owned(), kind.version)).collect(),
            sinks: having(|role| role == Role::Sink),
            live_sources: having(|role| matches!(role, Role::Live { .. })),
        };
        self.storage.objects.insert(object, json);
        self.append_as_client(Change::Submit(scenario.network.name.clone(), submission, scenario.options));
    }

    fn append_as_client(&mut self, change: Change) {
        self.append(ledger::encode(&Record { author: 0, time: 0.0, changes: vec![change] }));
    }

    /// Whether the job has stopped for good, and every worker has let go of its memory.
    pub(super) fn is_done(&mut self) -> bool {
        let state = self.checker.job().state;
        if state == JobState::OutOfMemory || std::mem::take(&mut self.checker.is_starved_of_memory) {
            self.add_memory();
        }
        if !state.is_final() {
            return false;
        }
        let is_free = self
            .workers
            .iter()
            .flatten()
            .all(|worker| worker.budget.room() == worker.budget.limit() && worker.budget.staged() == 0);
        let waited =
            self.now.saturating_sub(self.mishaps.calm_since.max(*self.stopped_at.get_or_insert(self.now)));
        assert!(is_free || waited < 15 * SECOND, "a worker keeps memory after the job has stopped");
        is_free
    }

    fn add_memory(&mut self) {
        self.checker.tally.add("submitted again with more memory", 1);
        for machine in 0..self.machines.len() {
            let memory = &mut self.machines[machine].hardware.memory;
            assert!(*memory < AMPLE_MEMORY, "out of memory with memory to spare");
            *memory = (*memory * 3).min(AMPLE_MEMORY);
            self.kill(machine);
            let delay = self.random.u64(..50 * MILLISECOND);
            self.schedule(self.now + delay, Event::Boot { machine });
        }
        self.mishaps.disturb(self.now);
        self.checker.least_memory =
            self.machines.iter().map(|machine| machine.hardware.memory).min().unwrap_or(0);
        self.resubmit();
    }

    pub(super) fn resubmit(&mut self) {
        self.change_job(JobChange::Resubmit(self.scenario.options));
    }

    pub(super) fn change_job(&mut self, change: JobChange) {
        self.append_as_client(Change::Job(self.scenario.network.name.clone(), change));
    }
}
