//! The workers that a job could run on.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::plan::Contact;

use crate::io::Link;
use crate::leader::members::Member;
use crate::leader::scope::Scope;

pub(super) type Chosen<'a> = Vec<(Link, &'a Member)>;

/// By worker: the memory that jobs which are about to move will take beyond what they have there.
pub(in crate::leader) type Promised = BTreeMap<Link, u64>;

/// What a run takes on a worker besides its processes and queues. The first few fit in the allocator's slack.
const RUN_BYTES: u64 = 64 << 10;
const FREE_RUNS: usize = 16;

/// What the job's run must pay for itself on this worker.
pub(super) fn run_bytes(scope: &Scope, member: &Member) -> u64 {
    if member.other_runs(scope.run).nth(FREE_RUNS - 1).is_some() { RUN_BYTES } else { 0 }
}

/// The workers that the job could run on, but for suspects unless those are asked for.
pub(super) fn candidates<'a>(scope: &'a Scope, with_suspects: bool) -> Chosen<'a> {
    let is_fit = |(_, member): &(Link, &Member)| {
        !member.status.is_leaving
            && member.profile.can_run(scope.job)
            && (with_suspects || !scope.health.is_suspect(member.contact().id, scope.io.now))
    };
    scope.members.iter().filter(is_fit).collect()
}

/// A key that puts first the workers that have never lost a seat in the job, and last the one that did so most recently.
pub(super) fn last_unseating(scope: &Scope, member: &Member) -> Option<usize> {
    scope.job.unseated.iter().position(|&id| id == member.contact().id)
}

/// The budget of those of these workers that are up.
pub(super) fn memory_of(scope: &Scope, workers: &[Contact]) -> u64 {
    BTreeSet::from_iter(workers)
        .iter()
        .filter_map(|worker| scope.members.find(worker.id))
        .map(|(_, member)| member.profile.memory)
        .sum()
}

/// Whether the job has run on more workers than these, or on more memory, since it was submitted.
pub(super) fn has_had_more(scope: &Scope, workers: &[Contact]) -> bool {
    BTreeSet::from_iter(workers).len() < scope.job.most_workers as usize
        || memory_of(scope, workers) < scope.job.most_memory
}

pub(super) fn contacts(chosen: &Chosen) -> Vec<Contact> {
    chosen.iter().map(|(_, member)| member.contact()).collect()
}

/// These workers, in their order, if all are candidates.
pub(super) fn among<'a>(candidates: &Chosen<'a>, workers: &[Contact]) -> Option<Chosen<'a>> {
    let by_contact: BTreeMap<_, _> =
        candidates.iter().map(|&candidate| (candidate.1.contact(), candidate)).collect();
    workers.iter().map(|worker| by_contact.get(worker).copied()).collect()
}
