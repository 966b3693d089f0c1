//! Two mends in place of one. The first gives every process and channel another id, by a stage whose name sorts first.
//! It also gives one process a parameter that means nothing, and starts one with no state afresh. The second undoes that.
//!
//! The checker knows a process by its id in the job's first network, so the job never runs between the two.

use kahn_network::{ChannelSpec, Graph, ProcessId};
use kahn_protocol::ledger::{Change, Job, JobChange, Ledger, Mend, Record, Submission};
use kahn_protocol::mend::{Difference, Version};
use serde_json::json;

use super::World;
use crate::kinds::REGISTRY;

const FIRST: &str = "A";
const STATELESS: [&str; 6] = ["map", "add", "filter", "fork", "switch", "select"];

impl World<'_> {
    /// The second mend's record, unless one of the two is refused.
    pub(super) fn mend_by_way_of_other_ids(
        &mut self,
        index: usize,
        job: &Job,
        [old, new]: [Version; 2],
    ) -> Option<Mend> {
        let mut graph = self.with_first_stage(index, old.graph)?;
        let changed = self.random.usize(1..graph.processes.len());
        graph.processes[changed].params.insert("unused".into(), true.into());
        let stateless = old.graph.processes.iter().filter(|it| STATELESS.contains(&it.kind.as_str()));
        let afresh = Vec::from_iter(self.random.choice(Vec::from_iter(stateless)).map(|it| it.name.clone()));
        let shifted = |id: ProcessId| graph.find(&old.graph.process(id).name).expect("it stays");
        let submission = Submission {
            tails: old.submission.tails.iter().map(|&(id, keep)| (shifted(id), keep)).collect(),
            live_sources: old
                .submission
                .live_sources
                .iter()
                .map(|(id, name)| (shifted(*id), name.clone()))
                .collect(),
            ..old.submission.clone()
        };
        let between = Version { graph: &graph, submission: &submission };

        let first_indexes = |(source, name): &(ProcessId, String)| {
            let outputs = old.graph.process(*source).outputs.iter();
            (name.clone(), outputs.filter_map(|&channel| job.first_index(old.graph, channel)).collect())
        };
        let first_indexes = old.submission.live_sources.iter().map(first_indexes).collect();
        // Each has objects of its own, whose names go by the count of mends. A job with such a count has `first_indexes`.
        let job = Job { mends: job.mends + (1 << 16), first_indexes, ..job.clone() };
        let first = JobChange::Mend(self.carry_over(&job, [old, between], &afresh)?.into());
        let mut ledger = Ledger { jobs: [(String::new(), job)].into(), ..Ledger::default() };
        ledger.apply(&Record { author: 0, time: 0.0, changes: vec![Change::Job(String::new(), first)] });
        let job = ledger.jobs.remove("").expect("it is still there");
        let job = Job { mends: job.mends + (1 << 16), ..job };
        let second = self.carry_over(&job, [between, new], &[])?;

        let ((entries, snapshots), changed) = (self.read_checkpoint(&job), changed as ProcessId);
        let has_state = snapshots.get(&changed).is_some_and(|it| !it.state.is_empty());
        self.tally.add("mends that renumber", (!snapshots.is_empty()).into());
        self.tally.add("mends that renumber a backlog", entries.iter().any(|it| it.tokens.is_some()).into());
        self.tally.add("mends that change a stateful stage", has_state.into());
        self.tally.add("mends afresh", (!snapshots.is_empty() && !afresh.is_empty()).into());
        Some(second)
    }

    /// The job's graph, with a stage that changes nothing in one of its channels.
    fn with_first_stage(&mut self, index: usize, old: &Graph) -> Option<Graph> {
        let mut network = self.checkers[index].workload.network.clone();
        let ChannelSpec { from, to, capacity, initial } =
            network.channels.remove(self.random.usize(..network.channels.len()));
        network.add_untyped(FIRST, "slice", [("id".into(), json!([index, 0]))].into_iter().collect());
        network.channels.push(ChannelSpec { from, to: FIRST.into(), capacity, initial });
        network.channels.push(ChannelSpec { from: FIRST.into(), to, capacity, initial: vec![] });
        let mut graph =
            network.resolve(&REGISTRY).expect("a stage that passes its tokens on fits any channel");
        assert!(graph.processes[0].name == FIRST, "it sorts first");
        for process in &mut graph.processes[1..] {
            let old = old.process(old.find(&process.name)?);
            (process.kind, process.params) = (old.kind.clone(), old.params.clone());
        }
        Some(graph)
    }

    fn carry_over(&mut self, job: &Job, versions: [Version; 2], afresh: &[String]) -> Option<Mend> {
        let difference = Difference::new(job, versions, afresh, &REGISTRY).ok()?;
        let (entries, snapshots) = self.read_checkpoint(job);
        let carried = difference.carry(job, &entries, &snapshots).ok()?;
        Some(difference.record(job, self.store_checkpoint(job, carried)))
    }
}
