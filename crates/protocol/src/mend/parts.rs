//! Whether a process that keeps its state would get another share of a stream that is dealt out.
//!
//! Nothing moves state from one part to another, so totals by key would be split. But a state may just as well be a
//! count of what its part has seen. Only the user can tell.
//!
//! The design is explained in `journal/decisions/parts-need-the-users-word.md`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kahn_network::{ChannelId, Graph, ProcessId, stage_of};
use kahn_process::Role;
use kahn_process::engine::guarded;

use super::pieces::Snapshots;
use super::{Difference, Version};

/// What a process gets of one router's tokens, if that is not all of them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    /// How many of the router's outputs pass it by.
    others: usize,
    /// The first that does not.
    first: usize,
    /// Whether the mend may change which tokens go there.
    is_chosen_anew: bool,
}

/// The processes that a channel's tokens can reach, before they come round to its writer again.
fn reached(graph: &Graph, from: ChannelId) -> BTreeSet<ProcessId> {
    let (mut found, mut pending) = (BTreeSet::new(), vec![from]);
    while let Some(channel) = pending.pop() {
        let reader = graph.channel(channel).reader;
        if reader != graph.channel(from).writer && found.insert(reader) {
            pending.extend(&graph.process(reader).outputs);
        }
    }
    found
}

impl Difference<'_> {
    /// Lets these processes, by name or stage, keep their states whatever share of a stream they now get.
    pub fn keep_states(&mut self, names: &[String]) -> Result<()> {
        self.kept = self.named(names, "keep its state")?;
        Ok(())
    }

    pub(super) fn check_parts(&self, snapshots: &Snapshots) -> Result<()> {
        let old_shares = self.shares(self.old, |_| false);
        let new_shares = self.shares(self.new, |router| self.chooses_anew(router));
        let repicked = self.repicked();
        let (mut stages, mut sinks) = (BTreeSet::new(), BTreeSet::new());
        for &id in self.affected.difference(&self.afresh).filter(|id| !self.kept.contains(id)) {
            if let Some(old) = self.before[id as usize]
                && (old_shares.get(&old) != new_shares.get(&id) || repicked.contains(&id))
                && !self.is_plain_sink(self.new, id)
                && let Some(snapshot) = snapshots.get(&old).filter(|snapshot| snapshot.ending.is_none())
                && !self.is_blank(id, &snapshot.state)
            {
                let process = self.new.graph.process(id);
                if self.is_own_sink(process) { &mut sinks } else { &mut stages }
                    .insert(stage_of(&process.name));
            }
        }
        let [stages, sinks] = [stages, sinks].map(|names| Vec::from_iter(names).join(","));
        let advice = [
            (!stages.is_empty()).then(|| {
                format!(
                    "add `--afresh '{stages}'` to do without those states, or `--keep-state '{stages}'` if they are still right"
                )
            }),
            (!sinks.is_empty())
                .then(|| format!("add `--keep-state '{sinks}'` if those sinks may go on from their positions")),
        ];
        let advice = Vec::from_iter(advice.into_iter().flatten()).join("; and ");
        ensure!(
            advice.is_empty(),
            "a stream may be dealt to its parts otherwise than before, and no state moves with its keys; {advice}"
        );
        Ok(())
    }

    /// Whether the mend may change anything that picks a router's output.
    fn chooses_anew(&self, router: ProcessId) -> bool {
        let (graph, process) = (self.new.graph, self.new.graph.process(router));
        let is_affected = |id| self.affected.contains(&id);
        match &*process.kind {
            // Any earlier stage may have computed the hash.
            _ if self.is_users_code(self.new, router) => is_affected(router),
            "switch" => is_affected(graph.channel(process.inputs[0]).writer),
            "deal" => {
                self.afresh.contains(&router)
                    || self.old_process(router).is_none_or(|old| old.params != process.params)
            }
            _ => self.dealt_outputs(self.new, router).iter().any(|&id| is_affected(graph.channel(id).reader)),
        }
    }

    /// Users' stages on a fork may each pick their own keys, or just as well read everything. A key can move only if two of them
    /// change, come or go. These are the processes that only some of those stages feed.
    fn repicked(&self) -> BTreeSet<ProcessId> {
        let (graph, mut repicked) = (self.new.graph, BTreeSet::new());
        for (id, fork) in (0..).zip(&graph.processes).filter(|(_, process)| process.kind == "fork") {
            let has_other_input = self.affected.contains(&graph.channel(fork.inputs[0]).writer);
            let is_changed =
                |line: &Vec<_>| has_other_input || line.iter().any(|id| self.changed.contains(id));
            let changed =
                self.picking_lines(self.new, id).filter(is_changed).filter_map(|mut line| line.pop());
            let old_lines =
                self.before[id as usize].into_iter().flat_map(|old| self.picking_lines(self.old, old));
            let gone = old_lines.filter(|line| line.iter().any(|&old| self.after[old as usize].is_none()));
            let changed = Vec::from_iter(changed);
            if changed.len() + gone.count() > 1 {
                let fed = |&output: &ChannelId| reached(graph, output);
                let joined = fork.outputs.iter().map(fed).reduce(|all, one| &all & &one);
                let joined = joined.filter(|_| fork.outputs.len() > 1).unwrap_or_default();
                repicked.extend(graph.downstream_of(changed).difference(&joined));
            }
        }
        repicked
    }

    /// Each branch of a fork up to its first user's code, if it is neither joined nor forked before that.
    fn picking_lines(&self, version: Version, fork: ProcessId) -> impl Iterator<Item = Vec<ProcessId>> {
        let graph = version.graph;
        graph.process(fork).outputs.iter().filter_map(move |&(mut channel)| {
            let mut line = vec![];
            loop {
                let &mut id = line.push_mut(graph.channel(channel).reader);
                match (&graph.process(id).inputs[..], &graph.process(id).outputs[..]) {
                    _ if self.is_users_code(version, id) => return Some(line),
                    (&[_], &[output]) => channel = output,
                    _ => return None,
                }
            }
        })
    }

    /// By process, in no order of routers, so that one may be renamed.
    fn shares(
        &self,
        version: Version,
        chooses_anew: impl Fn(ProcessId) -> bool,
    ) -> BTreeMap<ProcessId, Vec<Share>> {
        let (graph, mut shares) = (version.graph, BTreeMap::<_, Vec<_>>::new());
        for router in 0..graph.processes.len() as ProcessId {
            let (outputs, mut own) = (self.dealt_outputs(version, router), BTreeMap::new());
            for (first, &output) in outputs.iter().enumerate().filter(|_| outputs.len() > 1) {
                // A token cannot change to an output of another type.
                let is_alike = |&other: &ChannelId| {
                    other != output && graph.channel(other).element == graph.channel(output).element
                };
                let is_chosen_anew = chooses_anew(router) && outputs.iter().any(is_alike);
                for id in reached(graph, output) {
                    own.entry(id).or_insert(Share { others: outputs.len(), first, is_chosen_anew }).others -=
                        1;
                }
            }
            for (id, share) in own.into_iter().filter(|(_, share)| share.others > 0) {
                shares.entry(id).or_default().push(share);
            }
        }
        shares.values_mut().for_each(|shares| shares.sort());
        shares
    }

    /// The outputs among which a process may deal its tokens. A user's code may do so with any that it does not just save, and
    /// filters do so with a fork's.
    fn dealt_outputs(&self, version: Version, id: ProcessId) -> Vec<ChannelId> {
        let (process, is_users) = (version.graph.process(id), self.is_users_code(version, id));
        let is_dealt = |&output: &ChannelId| {
            let reader = version.graph.channel(output).reader;
            match &*process.kind {
                _ if is_users => !self.is_plain_sink(version, reader),
                "fork" => version.graph.process(reader).kind == "filter",
                kind => ["deal", "switch"].contains(&kind),
            }
        };
        process.outputs.iter().copied().filter(is_dealt).collect()
    }

    fn is_users_code(&self, version: Version, id: ProcessId) -> bool {
        let kind = &version.graph.process(id).kind;
        version.submission.code.contains_key(kind)
            || self.registry.get(kind).is_none_or(|kind| kind.runs_other_code)
    }

    fn is_plain_sink(&self, version: Version, id: ProcessId) -> bool {
        version.graph.process(id).role == Role::Sink && !self.is_users_code(version, id)
    }

    /// Whether a state holds nothing that its tokens have put there.
    fn is_blank(&self, id: ProcessId, state: &[u8]) -> bool {
        let process = self.new.graph.process(id);
        let Some(kind) = self.registry.get(&process.kind) else { return false };
        let ask = || {
            let mut instance = (kind.instantiate)(&process.params)?;
            Ok(instance.save()? == state || instance.restore(state).is_ok() && instance.is_blank())
        };
        guarded(ask).unwrap_or(false)
    }
}
