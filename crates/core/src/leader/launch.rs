//! Choosing workers for a run, and sending them their plans.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use kahn_network::placement::Host;

use super::job::{Context, Driver, Fetching, Phase};
use super::members::Member;
use super::news::Placed;
use crate::control::Control;
use crate::io::Link;
use crate::ledger::{EventKind, JobState, RunChange};
use crate::plan::{Contact, Layout, Planner, Unfit};
use crate::time::{MILLISECOND, SECOND, Time};

/// When the number of workers to expect is unknown, they are taken to be all there after this long.
const SETTLE: Time = 500 * MILLISECOND;
const RETRY: Time = SECOND;
/// The leader's memory for each process and channel of a job.
const GRAPH_BYTES: (u64, u64) = (3 << 10, 1 << 10);
/// And the most that loading a network takes, for each byte of its JSON.
const LOADING_BYTES: u64 = 24;
pub(super) const CROWDED_OUT: &str = "other jobs hold the memory that its queues need";

impl Driver {
    /// The workers that a run would get now: those it had, then the least loaded, and the leader last.
    pub fn choose_workers<'a>(&self, context: &'a Context) -> Vec<(Link, &'a Member)> {
        let job = self.job(context);
        let before: BTreeMap<Contact, usize> = job.workers.iter().copied().zip(0..).collect();
        let is_fit = |member: &Member| {
            member.profile.can_run(job)
                && !context.members.is_shunned(member.profile.contact.id, context.io.now)
        };
        let mut chosen: Vec<_> = context
            .members
            .iter()
            .filter(|(_, member)| is_fit(member))
            .map(|(&link, member)| (link, member))
            .collect();
        chosen.sort_by_key(|&(link, member)| {
            let load = member.reserved.keys().filter(|name| **name != self.name).count();
            (before.get(&member.profile.contact).copied().unwrap_or(usize::MAX), load, link == Link::Own)
        });
        chosen.truncate(job.options.workers.map_or(usize::MAX, |workers| workers as usize));
        chosen
    }

    fn has_enough_workers(&self, context: &Context) -> bool {
        let job = self.job(context);
        let up: BTreeSet<Contact> = context
            .members
            .iter()
            .filter(|(_, member)| member.profile.can_run(job))
            .map(|(_, member)| member.profile.contact)
            .collect();
        let is_settled = context.io.now >= context.members.changed_at + SETTLE;
        match (job.most_workers, job.options.workers) {
            (0, Some(wanted)) if !self.has_run => up.len() >= wanted as usize,
            (0, None) if !self.has_run => is_settled,
            (most, _) => {
                // A new leader usually means one dead worker: the last leader.
                let missing = job.workers.iter().filter(|worker| !up.contains(worker)).count();
                self.has_run
                    || is_settled
                    || up.len() >= most as usize
                    || (missing == 1 && job.workers.len() > 1)
            }
        }
    }

    pub fn launch(&mut self, context: &mut Context) {
        let Phase::Gathering { manifests: 0, pieces, tried_at } = &self.phase else { return };
        let now = context.io.now;
        if tried_at.is_some_and(|tried_at| now < tried_at + RETRY && context.members.changed_at <= tried_at) {
            return;
        }
        if self
            .salvage
            .as_ref()
            .is_some_and(|salvage| !salvage.awaited.is_empty() && now < salvage.began + SECOND)
        {
            return;
        }
        let salvage =
            self.salvage.take().filter(|salvage| now < salvage.began + 2 * SECOND && !pieces.is_empty());
        let Some(loaded) = &self.loaded else {
            let is_loading = |(name, fetching): &(String, Fetching)| {
                *name == self.name && matches!(fetching, Fetching::Network(_))
            };
            if !context.requests.pending().any(|(purpose, ..)| is_loading(purpose)) {
                self.explain_unloaded(context);
            }
            return;
        };
        if !self.has_enough_workers(context) {
            return;
        }
        let (job, chosen) = (self.job(context), self.choose_workers(context));
        if chosen.is_empty() {
            return self.hold(context, "no worker that has the job's kinds can be reached".into());
        }
        if chosen.len() <= self.too_few_workers && job.most_workers > 0 {
            let cause = format!("its queues do not fit on the {} workers that are left", chosen.len());
            return self.hold(context, cause);
        }
        if context.members.iter().any(|(_, member)| {
            self.crowded_out_of.contains(&member.profile.contact) && member.is_crowded(&self.name)
        }) {
            return self.hold(context, CROWDED_OUT.into());
        }
        let graph = &loaded.graph;
        let graph_bytes =
            graph.processes.len() as u64 * GRAPH_BYTES.0 + graph.channels.len() as u64 * GRAPH_BYTES.1;
        let leaders_own = |link: Link| if link == Link::Own { graph_bytes } else { 0 };
        let host = |&(link, member): &(Link, &Member)| Host {
            threads: member.profile.threads,
            memory: member
                .profile
                .memory
                .saturating_sub(member.reserved.values().sum::<u64>() + leaders_own(link)),
            speed: 1.0,
        };
        let hosts: Vec<Host> = chosen.iter().map(host).collect();
        let workers: Vec<Contact> = chosen.iter().map(|(_, member)| member.profile.contact).collect();
        let is_shared = chosen.iter().any(|(_, member)| !member.reserved.is_empty());
        let links: Vec<Link> = chosen.iter().map(|&(link, _)| link).collect();
        let plan = |pieces, pins| {
            Planner {
                job,
                graph,
                classes: &loaded.classes,
                stages: &loaded.stages,
                pieces,
                workers: &workers,
                hosts: &hosts,
                audit: self.audit.is_some(),
                pins,
            }
            .plan()
        };
        let (mixed, no_pins) = (
            salvage
                .filter(|_| job.stopping.is_none())
                .map(|salvage| salvage.choose(job, graph, pieces, &links)),
            BTreeMap::new(),
        );
        let partial = mixed.as_ref().and_then(|(pieces, pins)| {
            let planned = plan(pieces, pins);
            let mut kinds = BTreeMap::<&str, u32>::new();
            pins.keys().for_each(|&id| *kinds.entry(&graph.processes[id as usize].kind).or_default() += 1);
            tracing::info!("carrying on ({}): {kinds:?}", planned.is_ok());
            planned.ok()
        });
        match partial.map_or_else(|| plan(pieces, &no_pins), Ok) {
            Ok((Layout { places, reserved }, plans)) => {
                self.crowded_out_of.clear();
                let mut busy = BTreeMap::new();
                for (index, mut plan) in
                    plans.into_iter().enumerate().filter(|(_, plan)| !plan.shards.is_empty())
                {
                    let link = links[index];
                    plan.overhead += leaders_own(link);
                    context.members.reserve(link, &self.name, reserved[index] + leaders_own(link));
                    context.io.send(link, Control::Prepare(Box::new(plan)));
                    busy.insert(link, index);
                }
                (self.phase, self.hold) =
                    (Phase::Placed(Box::new(Placed::new(workers, busy, places, now))), None);
            }
            Err(Unfit(why)) if is_shared => {
                self.hold(context, format!("it does not fit beside the other jobs: {why}"))
            }
            Err(Unfit(why))
                if workers.len() < job.most_workers.max(job.options.workers.unwrap_or(0)) as usize =>
            {
                self.hold(
                    context,
                    format!("it does not fit on the {} workers that are left: {why}", workers.len()),
                );
            }
            Err(Unfit(why)) => {
                let cause =
                    format!("it does not fit: {why}. Run it again with a larger --memory, or more workers");
                self.stop(context, JobState::OutOfMemory, Some(cause));
            }
        }
    }

    fn loading_bytes(&self, context: &Context) -> u64 {
        let json = &self.job(context).submission.network.range;
        (json.end - json.start) * LOADING_BYTES
    }

    pub fn can_be_led_here(&self, context: &Context) -> bool {
        let mut own = context.members.iter().filter(|(link, _)| **link == Link::Own);
        own.all(|(_, member)| member.profile.memory >= self.loading_bytes(context))
    }

    fn explain_unloaded(&mut self, context: &mut Context) {
        let needed = self.loading_bytes(context);
        let lack = format!("the leading worker needs {} for a network this large", ByteSize(needed));
        if self.can_be_led_here(context) {
            self.hold(
                context,
                "the leading worker's build lacks some of the job's kinds, or has other versions".into(),
            );
        } else if context.members.iter().any(|(_, member)| member.profile.memory >= needed) {
            self.hold(context, format!("{lack}. Stop the smaller workers, so that a large one leads"));
        } else if self.has_enough_workers(context) {
            self.stop(
                context,
                JobState::OutOfMemory,
                Some(format!("{lack}. Run it again with a larger --memory")),
            );
        }
    }

    pub fn hold(&mut self, context: &mut Context, cause: String) {
        if let Phase::Gathering { tried_at, .. } = &mut self.phase {
            *tried_at = Some(context.io.now);
        }
        if self.hold.as_ref() != Some(&cause) {
            self.commit(context, RunChange::Hold(cause.clone()));
            self.record(context, EventKind::Stall { chain: vec![], cause: cause.clone(), waits: vec![] });
            self.hold = Some(cause);
        }
    }

    /// Spreads the job over workers that have come since it started. Just after a checkpoint that is cheap.
    pub fn use_new_workers(&mut self, context: &mut Context) {
        let Phase::Placed(placed) = &self.phase else { return };
        // All that has run since the checkpoint began is replayed, so the older it is the longer a change must
        // have lasted to be worth that.
        let replay = context.io.now - placed.waves.began;
        let is_settled = context.io.now >= context.members.changed_at + 4 * SETTLE + 10 * replay;
        let could_use_more = placed.links.len() == placed.workers.len();
        if is_settled && could_use_more && self.choose_workers(context).len() > placed.workers.len() {
            self.restart(context, "more workers have joined".into());
        }
    }
}
