//! Choosing workers for a run, and sending them their plans.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::control::Control;
use kahn_protocol::ledger::{JobState, RunChange};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::job::{Context, Driver, Phase};
use super::members::is_crowd;
use super::run::Placed;
use super::seating::{MANY_WORKERS, leaders_memory};
use crate::io::Link;
use crate::plan::{Layout, Planner, Unfit};

/// When the number of workers to expect is unknown, they are taken to be all there after this long.
pub(super) const SETTLE: Time = 500 * MILLISECOND;
/// Many workers find a new leader less promptly.
const SETTLE_PER_WORKER: Time = 5 * MILLISECOND;
const RETRY: Time = SECOND;
pub(super) const CROWDED_OUT: &str = "other jobs hold the memory that its queues need";

impl Driver {
    pub fn has_enough_workers(&self, context: &Context) -> bool {
        let job = self.job(context);
        let up: BTreeSet<Contact> = context
            .members
            .iter()
            .filter(|(_, member)| member.profile.can_run(job))
            .map(|(_, member)| member.profile.contact)
            .collect();
        let settle = SETTLE.max(job.workers.len() as Time * SETTLE_PER_WORKER);
        let is_settled = context.io.now >= context.members.changed_at + settle;
        match (job.most_workers, job.options.workers) {
            (0, Some(wanted)) if !self.has_run => up.len() >= wanted as usize,
            (0, None) if !self.has_run => is_settled,
            (most, _) => {
                // A new leader usually means one dead worker: the last leader.
                let missing = job.workers.iter().filter(|worker| !up.contains(worker)).count();
                // A crowd that has gone at once is likelier to come straight back than to be dead.
                let is_crowd_due = is_crowd(missing, job.workers.len())
                    && !(is_settled
                        && self.pause.as_ref().is_none_or(|pause| context.io.now >= pause.since + settle));
                // While a large run's workers stream in to a new leader, spares must not take their places.
                let is_arriving = job.workers.len() >= MANY_WORKERS
                    && missing > 0
                    && context.io.now < context.members.changed_at + SETTLE;
                ((self.has_run || is_settled) && !is_crowd_due)
                    || (up.len() >= most as usize && !is_arriving)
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
        let Some(loaded) = &self.loaded else { return self.explain_unloaded(context) };
        if !self.has_enough_workers(context) {
            return;
        }
        let (job, chosen) = (self.job(context), self.choose_workers(context));
        if chosen.is_empty() {
            return self.hold(context, "no worker that has the job's kinds can be reached".into());
        }
        if job.most_workers == 0 {
            // It has been submitted again, perhaps to larger workers.
            self.too_few_workers = 0;
        }
        if chosen.len() <= self.too_few_workers {
            let cause = format!("its queues do not fit on the {} workers that are left", chosen.len());
            return self.hold(context, cause);
        }
        if context.members.iter().any(|(_, member)| {
            self.crowded_out_of.contains(&member.profile.contact) && member.is_crowded(&self.name)
        }) {
            return self.hold(context, CROWDED_OUT.into());
        }
        let graph = &loaded.graph;
        let leaders_own = |link: Link| leaders_memory(graph, link);
        let hosts = self.hosts(&chosen);
        let workers: Vec<Contact> = chosen.iter().map(|(_, member)| member.profile.contact).collect();
        let is_shared = chosen.iter().any(|(_, member)| !member.reserved.is_empty());
        let links: Vec<Link> = chosen.iter().map(|&(link, _)| link).collect();
        let is_short_handed = workers.len() < job.most_workers.max(job.options.workers.unwrap_or(0)) as usize;
        match (Planner {
            job,
            graph,
            classes: &loaded.classes,
            stages: &loaded.stages,
            pieces,
            workers: &workers,
            hosts: &hosts,
            audit: self.audit.is_some(),
            may_overdraw: !is_shared && !is_short_handed,
        })
        .plan(self.wished_seats(graph, &workers, &hosts).as_deref())
        {
            Ok((Layout { places, reserved }, plans)) => {
                self.crowded_out_of.clear();
                self.wish = None;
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
                let speeds = || hosts.iter().map(|host| host.speed).collect::<Vec<_>>();
                tracing::debug!("{} is placed on workers of speeds {:.2?}", self.name, speeds());
                (self.phase, self.hold) =
                    (Phase::Placed(Box::new(Placed::new(workers, busy, places, now))), None);
            }
            Err(Unfit(why)) if is_shared => {
                self.hold(context, format!("it does not fit beside the other jobs: {why}"))
            }
            Err(Unfit(why)) if is_short_handed => {
                self.hold(
                    context,
                    format!("it does not fit on the {} workers that are left: {why}", workers.len()),
                );
            }
            Err(Unfit(why)) => {
                let cause = format!("it does not fit: {why}");
                self.stop(context, JobState::OutOfMemory, Some(cause));
            }
        }
    }

    pub fn hold(&mut self, context: &mut Context, cause: String) {
        if let Phase::Gathering { tried_at, .. } = &mut self.phase {
            *tried_at = Some(context.io.now);
        }
        if self.hold.as_ref() != Some(&cause) {
            self.commit(context, RunChange::Hold(cause.clone()));
            self.record_stall(context, vec![], cause.clone());
            self.hold = Some(cause);
        }
    }
}
