//! Whether a process that keeps its state would get another share of a stream that is dealt out.
//!
//! Nothing moves state from one part to another, so totals by key would be split. But a state may just as well be a
//! count of what its part has seen. Only the user can tell.
//!
//! The design is explained in `journal/decisions/parts-need-the-users-word.md`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kahn_network::{ChannelId, Graph, GraphProcess, ProcessId, stage_of};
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

    /// Users' stages anywhere behind a fork may each pick their own keys, or just as well read everything. A key can move only
    /// if two of them change, come or go, in the old network or in the new. These are the processes that they feed, and that some
    /// branch passes by.
    fn repicked(&self) -> BTreeSet<ProcessId> {
        let old = self.repicked_in(self.old, |id| self.after[id as usize]);
        let old = old.into_iter().filter_map(|id| self.after[id as usize]);
        old.chain(self.repicked_in(self.new, Some)).collect()
    }

    /// The same in one network, given what each of its processes is in the new one.
    fn repicked_in(
        &self,
        version: Version,
        new_id: impl Fn(ProcessId) -> Option<ProcessId>,
    ) -> BTreeSet<ProcessId> {
        let (graph, mut repicked) = (version.graph, BTreeSet::new());
        let is_among = |ids: &BTreeSet<ProcessId>, id| new_id(id).is_none_or(|id| ids.contains(&id));
        let all = 0..graph.processes.len() as ProcessId;
        let users = BTreeSet::from_iter(
            all.filter(|&id| is_among(&self.affected, id) && self.is_users_code(version, id)),
        );
        let way = graph.upstream_of(users.iter().copied());
        for (id, fork) in way.iter().map(|&id| (id, graph.process(id))).filter(|(_, it)| it.kind == "fork") {
            let branches = Vec::from_iter(fork.outputs.iter().map(|&output| reached(graph, output)));
            let behind = BTreeSet::from_iter(branches.iter().flatten().copied().chain([id]));
            let has_other_input = |process: &GraphProcess| {
                let mut writers = process.inputs.iter().map(|&input| graph.channel(input).writer);
                writers.any(|id| is_among(&self.affected, id) && !behind.contains(&id))
            };
            // The first user's code that comes at or after a change.
            let pickers = |&output: &ChannelId| {
                let (mut found, mut seen) = (BTreeSet::new(), BTreeSet::new());
                let mut pending =
                    vec![(output, is_among(&self.affected, graph.channel(fork.inputs[0]).writer))];
                while let Some((channel, is_behind_change)) = pending.pop() {
                    let (id, process) =
                        (graph.channel(channel).reader, graph.process(graph.channel(channel).reader));
                    if !way.contains(&id) || !seen.insert((id, is_behind_change)) {
                        continue;
                    }
                    let is_changed =
                        is_behind_change || is_among(&self.changed, id) || has_other_input(process);
                    if is_changed && users.contains(&id) {
                        found.insert(id);
                    } else {
                        pending.extend(process.outputs.iter().map(|&output| (output, is_changed)));
                    }
                }
                found
            };
            let by_branch =
                Vec::from_iter(fork.outputs.iter().map(pickers).filter(|found| !found.is_empty()));
            let pickers = BTreeSet::from_iter(by_branch.iter().flatten().copied());
            if by_branch.len() > 1 && pickers.len() > 1 {
                let is_passed_by = |id: &ProcessId| !branches.iter().all(|branch| branch.contains(id));
                // All branches reach a part that another feeds, and yet it picks from its own.
                let feed_each_other = pickers
                    .iter()
                    .any(|id| !is_passed_by(id) && !by_branch.iter().all(|own| own.contains(id)));
                repicked.extend(
                    graph.downstream_of(pickers).into_iter().filter(|id| feed_each_other || is_passed_by(id)),
                );
            }
        }
        repicked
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
