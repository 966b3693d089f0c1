//! The user, who submits the job, and submits it again with more memory if it runs out.

use bytes::Bytes;
use kahn_network::changes::SettingChange;
use kahn_protocol::ledger::{self, Change, JobChange, JobState, Record, Submission};
use kahn_protocol::time::{MILLISECOND, SECOND};

use super::{Event, World};
use crate::calm::Reach;
use crate::check::Checker;
use crate::kinds::REGISTRY;
use crate::networks::Feed;
use crate::scenario::{AMPLE_MEMORY, Workload};

impl World<'_> {
    pub(super) fn submit(&mut self, workload: &Workload) {
        let Workload { network, graph, .. } = workload;
        let json = Bytes::from(network.to_json());
        let mut submission = Submission::new(workload.folder(), network, &json, graph, &REGISTRY);
        self.storage.objects.extend([submission.attach_graph(graph)]);
        self.storage.objects.insert(submission.network.object.clone(), json);
        self.append_as_client(Change::Submit(workload.network.name.clone(), submission, workload.options));
    }

    fn append_as_client(&mut self, change: Change) {
        self.append(ledger::encode(&Record { author: 0, time: 0.0, changes: vec![change] }));
    }

    /// Whether every job has stopped for good, and every worker has let go of its memory.
    pub(super) fn is_done(&mut self) -> bool {
        for job in 0..self.checkers.len() {
            if self.checkers[job].job().state == JobState::Failed {
                self.resubmit(job);
            }
        }
        let lacks_memory =
            |checker: &Checker| checker.job().state == JobState::OutOfMemory || checker.is_starved_of_memory;
        if self.checkers.iter().any(lacks_memory) {
            self.add_memory();
        }
        if !self.checkers.iter().all(|checker| checker.job().state.is_final()) {
            return false;
        }
        let is_free = self.workers.iter().flatten().all(|worker| {
            worker.absence.is_none()
                && worker.budget.room() == worker.budget.limit()
                && worker.budget.staged() == 0
        });
        let waited =
            self.now.saturating_sub(self.mishaps.calm.since.max(*self.stopped_at.get_or_insert(self.now)));
        assert!(
            is_free || waited < 15 * SECOND,
            "a worker keeps memory, or fails to leave, after the job has stopped"
        );
        is_free
    }

    fn add_memory(&mut self) {
        self.tally.add("submitted again with more memory", 1);
        for machine in 0..self.machines.len() {
            let memory = &mut self.machines[machine].hardware.memory;
            assert!(*memory < AMPLE_MEMORY, "out of memory with memory to spare");
            *memory = (*memory * 3).min(AMPLE_MEMORY);
            self.kill(machine);
            let delay = self.random.u64(..50 * MILLISECOND);
            self.schedule(self.now + delay, Event::Boot { machine });
        }
        self.mishaps.calm.disturb(Reach::Log, self.now);
        self.availability.excuse(0..self.checkers.len(), self.now);
        for job in 0..self.checkers.len() {
            self.checkers[job].least_memory =
                self.machines.iter().map(|machine| machine.hardware.memory).min().unwrap_or(0);
            self.checkers[job].is_starved_of_memory = false;
            self.checkers[job].restarts += 1;
            self.resubmit(job);
        }
    }

    pub(super) fn ask_to_stop(&mut self, job: usize) {
        self.change_job(job, JobChange::AskToStop { fed: Default::default() });
        // The client may die here.
        if self.now.is_multiple_of(3) {
            return;
        }
        let Workload { graph, feeds, .. } = &self.scenario.workloads[job];
        let durable = |(name, feed): (&String, &Feed)| {
            Some((graph.find(name)?, feed.arrivals.iter().rfind(|(time, _)| *time <= self.now)?.1))
        };
        self.change_job(job, JobChange::AskToStop { fed: feeds.iter().filter_map(durable).collect() });
    }

    /// Asks for a few changes, to any processes that have settings.
    pub(super) fn ask_to_set(&mut self, job: usize) {
        let (graph, random) = (&self.scenario.workloads[job].graph, &mut self.random);
        let change = |process: &kahn_network::GraphProcess| {
            let key =
                [("map", "add"), ("add", "amount")].into_iter().find(|(kind, _)| *kind == process.kind)?.1;
            let values = [(key.into(), random.u64(..1000).into())].into_iter().collect();
            random.bool().then(|| SettingChange::new(process.name.clone(), values, None))
        };
        let changes = graph.processes.iter().filter_map(change).take(3).collect();
        self.change_job(job, JobChange::AskToSet(changes));
    }

    pub(super) fn ask_to_set_filters(&mut self, job: usize) {
        let (graph, random) = (&self.scenario.workloads[job].graph, &mut self.random);
        let change = |process: &kahn_network::GraphProcess| {
            let modulus = process.params.get("modulus")?.as_u64()?;
            let values = [("high".into(), random.u64(1..=modulus).into())].into_iter().collect();
            Some(SettingChange::new(process.name.clone(), values, None))
        };
        let changes = graph.processes.iter().filter_map(change).collect();
        self.change_job(job, JobChange::AskToSet(changes));
    }

    pub(super) fn resubmit(&mut self, job: usize) {
        let options = self.scenario.workloads[job].options;
        let archive =
            self.checkers[job].job().archive.as_ref().map(|extent| &self.storage.objects[&extent.object]);
        let archive = archive.map(|bytes| ledger::decode(bytes).expect("an archive can be read"));
        self.change_job(
            job,
            archive.map_or(JobChange::Resubmit(options), |archive| JobChange::Reopen(options, archive)),
        );
    }

    pub(super) fn change_job(&mut self, job: usize, change: JobChange) {
        self.append_as_client(Change::Job(job.to_string(), change));
    }
}
