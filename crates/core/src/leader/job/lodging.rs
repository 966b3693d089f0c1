//! Which busy workers could take a seat that has lost its worker, when no spare can.
//!
//! The design is explained in `journal/decisions/guests.md`.

use std::collections::BTreeMap;

use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;
use kahn_protocol::usage::Usage;

use super::candidates::{Chosen, candidates};
use super::roster::Roster;
use crate::leader::members::Member;
use crate::leader::scope::Scope;

/// A restart spreads the work evenly, where a guest doubles one worker's. With fewer workers it sets little more back.
const FEWEST_WORKERS: usize = 8;
/// The part of a thread's time that firings may take, with the guest's. Its messages need the rest.
const MOST_LOAD: f64 = 0.8;

/// Those whose threads have the time, the least busy first. A seat that has yet to report is taken to be like the rest.
pub(super) fn busy_hosts<'a>(
    scope: &'a Scope,
    roster: &Roster,
    usage: &BTreeMap<Seat, Usage>,
    guest: Seat,
) -> Chosen<'a> {
    if roster.layout.workers.len() < FEWEST_WORKERS {
        return vec![];
    }
    let measured = |(&seat, usage): (_, &Usage)| {
        let firing: u64 = usage.stages.values().map(|stage| stage.nanoseconds).sum();
        (usage.shard_nanoseconds > 0).then(|| (seat, firing as f64 / usage.shard_nanoseconds as f64))
    };
    let measured = BTreeMap::from_iter(usage.iter().filter_map(measured));
    let usual = measured.values().sum::<f64>() / measured.len().max(1) as f64;
    let load = |seat| measured.get(&seat).copied().unwrap_or(usual);
    let mut hosts = BTreeMap::<Contact, (usize, f64)>::new();
    for (seat, &worker) in (0..).zip(&roster.layout.workers).filter(|(_, it)| **it != roster.worker(guest)) {
        let (seats, total) = hosts.entry(worker).or_default();
        (*seats, *total) = (*seats + 1, *total + load(seat));
    }
    let strain = |host: &Member| Some((hosts.get(&host.contact())?.1 + load(guest)) / host.expected_speed());
    let mut chosen = candidates(scope, false);
    chosen.retain(|(_, it)| strain(it).is_some_and(|strain| strain <= MOST_LOAD));
    chosen.sort_by_cached_key(|(_, it)| {
        (it.is_quiet(scope.io.now), hosts[&it.contact()].0, strain(it).map(f64::to_bits))
    });
    chosen
}
