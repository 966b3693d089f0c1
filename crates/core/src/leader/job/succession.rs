//! Where a run's processes go in the next.
//!
//! They stay where they were, unless new places would be much better. A newcomer takes over the whole share of a worker
//! that has gone.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::Graph;
use kahn_network::placement::{Host, Slot, bottleneck, is_on_holders, place, rebalance};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::plan::Contact;

use super::roster::Layout;
use super::speeds;
use crate::plan::{reservations, reservations_if_grown};

/// Processes stay unless the busiest thread would have this much more to do than with new places.
const STAYING_ALLOWANCE: f64 = 1.15;

/// The slots of a run's successor on these workers.
pub(super) fn slots_after(
    last: &Layout,
    graph: &Graph,
    pieces: &[PieceEntry],
    workers: &[Contact],
    hosts: &[Host],
) -> Option<Vec<Slot>> {
    if can_succeed(last, graph, workers, hosts) {
        return Some(last.slots.clone());
    }
    let both = |memory: Vec<u64>| {
        Some((
            rebalance(graph, &memory, hosts, &kept(last, workers)).ok()?,
            place(graph, &memory, hosts).ok()?,
        ))
    };
    let (staying, fresh) =
        reservations_if_grown(graph, pieces).chain([reservations(graph, true)]).find_map(both)?;
    let may_stay = bottleneck(graph, &staying, hosts) <= STAYING_ALLOWANCE * bottleneck(graph, &fresh, hosts);
    Some(if may_stay { staying } else { fresh })
}

/// The last run's slots among these workers, if each of its processes still has its worker or a newcomer in its place.
pub(super) fn same_slots(last: &Layout, workers: &[Contact]) -> Option<Vec<Slot>> {
    let places = kept(last, workers).into_iter().zip(&last.slots);
    places.map(|(worker, slot)| Some(Slot { worker: worker? as u32, ..*slot })).collect()
}

/// By process: the index of its last worker among these, or of the newcomer that has that one's place.
pub(super) fn kept(last: &Layout, workers: &[Contact]) -> Vec<Option<usize>> {
    let (indexes, before): (BTreeMap<_, _>, BTreeSet<_>) =
        (workers.iter().zip(0..).collect(), last.workers.iter().collect());
    let successor = |(at, worker): (usize, &Contact)| {
        let has_newcomer = || workers.get(at).is_some_and(|newcomer| !before.contains(newcomer));
        indexes.get(worker).copied().or_else(|| has_newcomer().then_some(at))
    };
    let successors: Vec<_> = last.workers.iter().enumerate().map(successor).collect();
    last.slots.iter().map(|slot| successors[slot.worker as usize]).collect()
}

/// Whether each worker is the one that had its place, or has as many threads and the usual speed, and no
/// antenna's source would be away from its listeners.
fn can_succeed(last: &Layout, graph: &Graph, workers: &[Contact], hosts: &[Host]) -> bool {
    if workers.len() != last.workers.len() || !is_on_holders(graph, &last.slots, hosts) {
        return false;
    }
    let mut threads = vec![0; workers.len()];
    for slot in &last.slots {
        threads[slot.worker as usize] = threads[slot.worker as usize].max(slot.thread + 1);
    }
    let usual = speeds::median(hosts.iter().map(|host| host.speed).collect());
    (0..workers.len()).all(|at| {
        workers[at] == last.workers[at]
            || hosts[at].threads == threads[at] && hosts[at].speed * STAYING_ALLOWANCE >= usual
    })
}
