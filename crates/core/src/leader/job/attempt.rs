//! Plans that are being made, and whether they still hold when they come.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_protocol::ledger::{self, Job};
use kahn_protocol::plan::WorkerPlan;

use super::floors::Whole;
use super::placement::Placement;
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::scope::Scope;

/// All that plans take from the log and from floors.
#[derive(PartialEq)]
pub(super) struct Basis(Bytes);

impl Basis {
    /// For the plans of the processes that `is_meant` picks.
    pub fn new(job: &Job, floors: &[Whole], is_meant: impl Fn(ProcessId) -> bool) -> Self {
        let sinks = Vec::from_iter(job.sinks_by_process().filter(|(sink, _)| is_meant(*sink)));
        let floors = Vec::from_iter(floors.iter().flat_map(Whole::heights));
        let wishes = (job.options, job.most_workers, job.most_memory, job.may_follow_clock());
        Self(ledger::encode(&(wishes, &job.settings, &job.checkpoint, sinks, floors)))
    }
}

#[derive(Clone, Copy)]
struct Offer {
    is_leaving: bool,
    memory: u64,
}

pub(super) struct Attempt<T> {
    basis: Basis,
    offers: BTreeMap<Link, Offer>,
    pub answer: Pending<T>,
}

fn offers(scope: &Scope, placement: &Placement) -> BTreeMap<Link, Offer> {
    let offer = |(link, member)| {
        let memory = placement.memory_on(scope, link, member);
        (link, Offer { memory, is_leaving: member.status.is_leaving })
    };
    scope.members.iter().map(offer).collect()
}

impl<T: Send + 'static> Attempt<T> {
    pub fn new(scope: &Scope, placement: &Placement, basis: Basis, answer: Pending<T>) -> Self {
        Self { basis, offers: offers(scope, placement), answer }
    }

    /// Takes one that has its answer.
    pub fn finish(attempt: &mut Option<Self>) -> Option<(T, Self)> {
        Some((attempt.as_ref()?.answer.take()?, attempt.take()?))
    }

    /// Whether these plans may be sent. Other jobs may come and go meanwhile, or a large one would never start.
    pub fn still_fits<'a>(
        &self,
        scope: &Scope,
        placement: &Placement,
        basis: &Basis,
        parts: impl IntoIterator<Item = &'a (Link, u64, WorkerPlan)>,
    ) -> bool {
        let present = offers(scope, placement);
        let has_room = |(link, _, plan): &(Link, u64, WorkerPlan)| {
            let (Some(offer), before) = (present.get(link), self.offers[link]) else { return false };
            let needed = plan.overhead + plan.shards.iter().map(|shard| shard.reserved).sum::<u64>();
            // Without detection it needs its stated capacities too.
            let least = if scope.job.options.detect { needed.min(before.memory) } else { before.memory };
            offer.is_leaving == before.is_leaving && offer.memory >= least
        };
        self.basis == *basis && parts.into_iter().filter(|(.., plan)| !plan.shards.is_empty()).all(has_room)
    }

    /// Whether a refusal is of this job on these workers.
    pub fn is_of_present(&self, scope: &Scope, basis: &Basis) -> bool {
        let present = scope.members.iter().map(|(link, member)| (link, member.status.is_leaving));
        self.basis == *basis && present.eq(self.offers.iter().map(|(&link, offer)| (link, offer.is_leaving)))
    }
}
