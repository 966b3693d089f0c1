//! How two networks differ, and whether a job can go from one to the other at all.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kahn_network::{ChannelId, Graph, GraphProcess, ProcessId};
use kahn_process::engine::Ending;
use kahn_process::{Registry, Role};

use super::streams::{Origin, origins};
use crate::ledger::{Checkpoint, Job, Mend, Seam, Sink, Submission};

/// A network, as a job has it or is to have it.
#[derive(Clone, Copy)]
pub struct Version<'a> {
    /// Its graph.
    pub graph: &'a Graph,
    /// Its kinds' versions and code.
    pub submission: &'a Submission,
}

/// Two networks, side by side.
pub struct Difference<'a> {
    pub(super) old: Version<'a>,
    pub(super) new: Version<'a>,
    pub(super) registry: &'a Registry,
    /// By new process: the old one of its name. And the reverse.
    pub(super) before: Vec<Option<ProcessId>>,
    pub(super) after: Vec<Option<ProcessId>>,
    /// By new channel.
    pub(super) origins: Vec<Origin>,
    /// The new processes that start from their first state, though they have an old one.
    pub(super) afresh: BTreeSet<ProcessId>,
    /// Those that keep theirs, though they may get another share of a stream.
    pub(super) kept: BTreeSet<ProcessId>,
    /// The sinks that may clear their destinations.
    pub(super) cleared: BTreeSet<ProcessId>,
    /// The new processes that differ in themselves.
    pub(super) changed: BTreeSet<ProcessId>,
    /// Those that may write other tokens than they would have, for any reason.
    pub(super) affected: BTreeSet<ProcessId>,
    /// The job came with a copy of a store that has not taken over, so nothing outside the store may be changed.
    pub is_in_copy: bool,
}

impl<'a> Difference<'a> {
    /// Whether a process is among those that are to start afresh, by its name or its stage's.
    pub fn is_named(afresh: &[String], process: &str) -> bool {
        afresh.iter().any(|name| name == process || *name == kahn_network::stage_of(process))
    }

    /// Says why, if no checkpoint could be carried over. The processes in `afresh`, by name or stage, lose their state.
    pub fn new(
        job: &Job,
        [old, new]: [Version<'a>; 2],
        afresh: &[String],
        registry: &'a Registry,
    ) -> Result<Self> {
        let sources = |graph: &'a Graph| {
            let sources = graph.processes.iter().filter(|process| process.inputs.is_empty());
            BTreeSet::from_iter(sources.map(|process| (&process.name, process.outputs.len())))
        };
        ensure!(
            job.stop_positions().is_none() || sources(old.graph) == sources(new.graph),
            "it has been asked to stop, and its sources' ends are settled, so they must stay"
        );
        // The leader is then deleting its checkpoint and its live input.
        ensure!(job.running_sinks().next().is_some(), "all its sinks have ended");
        let namesakes = |from: &Graph, to: &Graph| {
            Vec::from_iter(from.processes.iter().map(|process| to.find(&process.name)))
        };
        let (before, after) = (namesakes(new.graph, old.graph), namesakes(old.graph, new.graph));
        let (afresh_ids, kept, cleared, changed, affected) = Default::default();
        let origins = origins(old.graph, new.graph, &before);
        let mut this = Self {
            old,
            new,
            registry,
            before,
            after,
            origins,
            afresh: afresh_ids,
            kept,
            cleared,
            changed,
            affected,
            is_in_copy: false,
        };
        this.afresh = this.named(afresh, "start afresh")?;
        let live = |graph: &'a Graph| {
            graph.processes.iter().filter(|process| matches!(process.role, Role::Live { .. }))
        };
        for (graph, other) in [(old.graph, new.graph), (new.graph, old.graph)] {
            for GraphProcess { name, params, kind, role, .. } in live(graph) {
                let namesake = other.find(name).map(|id| other.process(id));
                let is_kept =
                    namesake.is_some_and(|it| (&it.params, &it.kind, &it.role) == (params, kind, role));
                ensure!(
                    is_kept,
                    "live source `{name}` must stay as it is; other input needs a job of its own"
                );
            }
        }
        let settings = this.settings(job);
        for (id, process) in (0..).zip(&new.graph.processes) {
            let checked = this.check(job, id).and_then(|()| this.check_last_settings(job, id, &settings));
            checked.with_context(|| format!("process `{}`", process.name))?;
        }
        let is_changed = |&id: &ProcessId| this.is_changed(id) || this.goes_by_its_file(job, id);
        this.changed = (0..new.graph.processes.len() as ProcessId).filter(is_changed).collect();
        let differs =
            |&id: &ProcessId| !this.has_moved_its_file(job, id) || this.is_changed_besides_parameters(id);
        this.affected = new.graph.downstream_of(this.changed.iter().copied().filter(differs));
        Ok(this)
    }

    /// The new processes with these names or stages, each of which must have some.
    pub(super) fn named(&self, names: &[String], purpose: &str) -> Result<BTreeSet<ProcessId>> {
        let mut named = BTreeSet::new();
        for name in names.chunks(1) {
            let all = (0..).zip(&self.new.graph.processes);
            let meant =
                Vec::from_iter(all.filter(|(_, it)| Self::is_named(name, &it.name)).map(|(id, _)| id));
            ensure!(!meant.is_empty(), "there is no process `{}` to {purpose}", name[0]);
            named.extend::<Vec<ProcessId>>(meant);
        }
        Ok(named)
    }

    fn check(&self, job: &Job, id: ProcessId) -> Result<()> {
        let new = self.new.graph.process(id);
        if self.old_process(id).is_none() || self.afresh.contains(&id) {
            self.check_written_file(job, new)?;
            ensure!(
                job.checkpoint.is_none() || !self.is_tied_to_time(id),
                "it cannot start afresh in the middle of a job, since all that follows would be for the wrong time; \
                 stop this job, and start another"
            );
        }
        let Some(old) = self.old_process(id) else {
            let is_taken = new.role == Role::Sink && job.sinks.values().any(|sink| sink.name == new.name);
            ensure!(!is_taken, "a sink that was removed still has its output under that name; use another");
            return Ok(());
        };
        ensure!(
            (old.role == Role::Sink) == (new.role == Role::Sink),
            "a sink must stay a sink; use another name"
        );
        if self.new.submission.tails.iter().any(|&(tail, _)| tail == id) {
            // Those bytes lie in objects that other sinks share, and that no tail has a list of.
            let sink = job.sink(self.before[id as usize].expect("it stays"));
            ensure!(
                sink.is_tail() || sink.position.bytes == 0,
                "a tail would let go of what this sink has saved, and never delete it; give the tail another name"
            );
        }
        let version = |side: Version, kind: &String| side.submission.kinds.get(kind).copied();
        ensure!(
            self.afresh.contains(&id)
                || old.kind == new.kind && version(self.old, &old.kind) == version(self.new, &new.kind),
            "its state is that of another kind or version; {}",
            self.advice_to_do_without(new)
        );
        if old.kind == new.kind {
            self.check_port_names(id)?;
        }
        if !self.afresh.contains(&id) {
            self.registry.check_mend(&new.kind, &old.params, &new.params)?;
        }
        // An upgrade asks for `--afresh`, but nobody has asked for its input twice.
        let is_upgraded =
            old.kind == new.kind && version(self.old, &old.kind) != version(self.new, &new.kind);
        ensure!(
            !(is_upgraded && new.inputs.is_empty() && job.checkpoint.is_some())
                || self.registry.is_own(&new.kind),
            "it would give again what the job has used; finish the job with its old build, or start another"
        );
        Ok(())
    }

    /// For a process whose state cannot be kept.
    pub(super) fn advice_to_do_without(&self, process: &GraphProcess) -> String {
        match self.is_own_sink(process) {
            true => {
                format!("add `--clear {}` to have it clear its destination and begin again", process.name)
            }
            false => format!("add `--afresh {}` to do without that", process.name),
        }
    }

    /// Whether a process counts the time by its tokens, or is a source of one that does.
    fn is_tied_to_time(&self, id: ProcessId) -> bool {
        let graph = self.new.graph;
        let keeps_time = |id| self.registry.get(&graph.process(id).kind).is_some_and(|kind| kind.keeps_time);
        keeps_time(id)
            || graph.process(id).inputs.is_empty() && graph.downstream_of([id]).into_iter().any(keeps_time)
    }

    /// Channels are known by their ports' numbers, and so may a state be. A row that only grows or shrinks may move the
    /// ports after it, but cannot change their order.
    fn check_port_names(&self, id: ProcessId) -> Result<()> {
        let before = self.before[id as usize].expect("it stays");
        let (old, new) = (self.old.graph.process(before), self.new.graph.process(id));
        let is_rebuilt = self.old.submission.code.get(&old.kind) != self.new.submission.code.get(&new.kind);
        let is_only_resized =
            !is_rebuilt && old.params == new.params && old.port_counts() != new.port_counts();
        let is_unknown = self.old.submission.graph.is_none()
            || self.old.graph.channels.iter().all(|channel| channel.port_names.is_none());
        let can_swap = [(&new.inputs, 1), (&new.outputs, 0)].into_iter().any(|(channels, end)| {
            let name = |&id: &ChannelId| Some(self.new.graph.channel(id).port_names?[end]);
            channels.iter().any(|channel| name(channel) != name(&channels[0]))
        });
        // A new version cannot be accepted, and starts afresh.
        let has_its_version =
            self.old.submission.kinds.get(&old.kind) == self.new.submission.kinds.get(&new.kind);
        ensure!(
            !(is_unknown && is_rebuilt && can_swap && has_its_version),
            "an earlier release did not store its ports' names; if they have their old numbers, first submit the old network \
             with --accept-new-build"
        );
        match self.old.graph.moved_port(before, self.new.graph, id) {
            Some(moved) if !is_only_resized => anyhow::bail!(moved),
            _ => Ok(()),
        }
    }

    pub(super) fn old_process(&self, id: ProcessId) -> Option<&'a GraphProcess> {
        self.before[id as usize].map(|id| self.old.graph.process(id))
    }

    /// Whether one of a new process's inputs now has the positions of another stream.
    fn is_renumbered(&self, id: ProcessId) -> bool {
        let mut origins = self.new.graph.process(id).inputs.iter().map(|&input| self.origins[input as usize]);
        origins.any(|origin| origin.same().is_none() && (origin.written.is_some() || origin.read.is_none()))
    }

    /// Whether one of a process's old ports is gone, or its channel is now at another.
    pub(super) fn loses_ports(&self, id: ProcessId) -> bool {
        let (Some(old), new) = (self.old_process(id), self.new.graph.process(id)) else { return false };
        let is_moved = |old: &[ChannelId], new: &[ChannelId]| {
            let mut kept = new
                .iter()
                .enumerate()
                .filter_map(|(port, &id)| Some((port, self.origins[id as usize].same()?)));
            old.len() > new.len() || kept.any(|(port, same)| old.get(port) != Some(&same))
        };
        is_moved(&old.inputs, &new.inputs) || is_moved(&old.outputs, &new.outputs)
    }

    fn is_changed(&self, id: ProcessId) -> bool {
        self.old_process(id).is_some_and(|old| old.params != self.new.graph.process(id).params)
            || self.is_changed_besides_parameters(id)
    }

    fn is_changed_besides_parameters(&self, id: ProcessId) -> bool {
        let (Some(old), new) = (self.old_process(id), self.new.graph.process(id)) else { return true };
        let origin = |&channel: &ChannelId| self.origins[channel as usize];
        let has_other_initial = |(&old, &new): (&ChannelId, &ChannelId)| {
            self.old.graph.channel(old).initial != self.new.graph.channel(new).initial
        };
        self.afresh.contains(&id)
            || self.old.submission.code.get(&old.kind) != self.new.submission.code.get(&new.kind)
            || new.inputs.iter().map(|input| origin(input).same()).ne(old.inputs.iter().copied().map(Some))
            || new.outputs.iter().map(|output| origin(output).written).ne(old
                .outputs
                .iter()
                .copied()
                .map(Some))
            || old.inputs.iter().zip(&new.inputs).any(has_other_initial)
    }

    /// The old processes that must be saved just where their readers are.
    pub fn affected(&self) -> Vec<ProcessId> {
        let writers = self.diverted().map(|channel| self.old.graph.channel(channel).writer);
        let affected = self.affected.iter().filter_map(|&id| self.before[id as usize]);
        BTreeSet::from_iter(affected.chain(writers)).into_iter().collect()
    }

    /// The record that gives a job the new network, and a checkpoint that was [carried](Self::carry) from its own.
    pub fn record(&self, job: &Job, checkpoint: Option<Checkpoint>) -> Mend {
        let name = |&id: &ProcessId| self.new.graph.process(id).name.clone();
        let is_new = |id: &&ProcessId| self.before[**id as usize].is_none();
        let gone = self.old.graph.processes.iter().zip(&self.after).filter(|(_, after)| after.is_none());
        let mut seam = Seam {
            changed: self.changed.iter().filter(|id| !is_new(id)).map(name).collect(),
            added: self.changed.iter().filter(is_new).map(name).collect(),
            removed: gone.map(|(process, _)| process.name.clone()).collect(),
            sinks: BTreeMap::new(),
        };
        let (mut sinks, mut sink_numbers) = (job.sinks.clone(), BTreeMap::new());
        for sink in sinks.values_mut().filter(|sink| seam.removed.contains(&sink.name)) {
            (sink.ending, sink.is_removed) = (Some(Ending::Ended), true);
            sink.left_file =
                self.old.graph.find(&sink.name).and_then(|id| self.written_file(self.old.graph.process(id)));
        }
        for id in self.new.graph.sinks() {
            let unused = || sinks.keys().next_back().map_or(0, |last| last + 1);
            let number = self.before[id as usize].map_or_else(unused, |old| job.sink_number(old));
            let sink = sinks.entry(number).or_insert_with(|| Sink::new(name(&id)));
            sink.keep_as(self.new.submission, id);
            if self.affected.contains(&id) {
                sink.consumed.take_if(|_| !self.keeps_its_record(id));
                seam.sinks.insert(name(&id), sink.position.bytes);
            }
            sink_numbers.insert(id, number);
        }
        let renamed = |(&id, &value): (&ProcessId, &u64)| Some((self.after[id as usize]?, value));
        let settings_reached = job.settings_reached.iter().filter_map(renamed);
        // One that ended after the checkpoint may now go on.
        let still_holds = |&(id, bound): &(ProcessId, u64)| {
            let inputs = self.new.graph.process(id).inputs.len();
            let counts_fewer =
                self.old_process(id).is_some_and(|old| inputs < old.inputs.len()) && job.counts_all_inputs();
            !(self.is_renumbered(id) || counts_fewer && bound < u64::MAX)
                && (bound < u64::MAX || !self.affected.contains(&id))
        };
        Mend {
            seam,
            first_indexes: self.first_indexes(job, checkpoint.is_some()),
            submission: Submission { sinks: vec![], ..self.new.submission.clone() },
            checkpoint: checkpoint.map(|checkpoint| {
                let fed = checkpoint.fed.iter().filter_map(|(id, offset)| renamed((id, offset))).collect();
                Checkpoint { fed, ..checkpoint }
            }),
            sinks,
            sink_numbers,
            reached: job.reached.iter().filter_map(renamed).collect(),
            settings_reached: settings_reached.filter(still_holds).collect(),
            settings: Some(self.settings(job)),
        }
    }

    /// See [`Job::first_index`]. A job that has no checkpoint begins again.
    fn first_indexes(&self, job: &Job, has_checkpoint: bool) -> BTreeMap<String, Vec<u64>> {
        let first = |&id: &ChannelId| match self.origins[id as usize].written.filter(|_| has_checkpoint) {
            Some(old) => job.first_index(self.old.graph, old),
            None => Some(self.new.graph.channel(id).initial.len() as u64),
        };
        let of = |(source, name): &(ProcessId, String)| {
            Some((
                name.clone(),
                self.new.graph.process(*source).outputs.iter().map(first).collect::<Option<_>>()?,
            ))
        };
        self.new.submission.live_sources.iter().filter_map(of).collect()
    }
}
