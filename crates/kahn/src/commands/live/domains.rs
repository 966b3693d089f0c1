//! What failure domains mean for a map of antennas.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::Result;
use kahn_ingest::{AntennaMap, Journal, Route};
use kahn_retry::{Domains, Whereabouts};
use kahn_runtime::WorkerView;

use crate::terminal::counted;

/// As these workers name them. One that is down stays where it last was.
pub async fn learn(journal: &Journal, views: &[WorkerView]) -> Result<Domains> {
    let mut domains = Domains::clone(&*journal.array().domains().await?);
    for view in views {
        let worker = view.address.parse()?;
        domains.remove(&worker);
        domains.extend(view.domain.clone().map(|domain| (worker, domain)));
    }
    Ok(domains)
}

/// Takes some workers out, the earlier ones first. They lie apart, so that the leader has a standby among them wherever it
/// is. Those that are `listening` already go last.
pub fn without_spares(
    mut workers: Vec<(SocketAddr, u32)>,
    count: usize,
    listening: &BTreeSet<SocketAddr>,
    domains: &Domains,
) -> Vec<(SocketAddr, u32)> {
    let (of, mut spares) = (|worker| Whereabouts::among(worker, domains), vec![]);
    for _ in 0..count {
        let rank = |worker| (listening.contains(&worker), of(worker).shared_risk(spares.iter().copied()));
        let best = (0..workers.len()).min_by_key(|&index| rank(workers[index].0));
        spares.extend(best.map(|index| of(workers.remove(index).0)));
    }
    workers
}

/// What one failure could cost a night with this map, in words.
pub fn weaknesses(map: &AntennaMap, domains: &Domains) -> impl Iterator<Item = String> {
    let of = |&worker: &SocketAddr| Whereabouts::among(worker, domains);
    let is_crowded = |Route { listeners, .. }: &&Route| {
        (1..listeners.len()).any(|at| of(&listeners[at]).shared_risk(listeners[..at].iter().map(of)) > 0)
    };
    let (crowded, unit) = (
        map.routes.values().filter(is_crowded).count(),
        if domains.is_empty() { "machine" } else { "domain" },
    );
    let crowded = (crowded > 0).then(|| {
        format!("the loss of one {unit} would take two listeners of {}", counted(crowded as u64, "antenna"))
    });
    // Each of a domain's listeners needs a spare from outside it.
    let mut sizes = BTreeMap::<_, usize>::new();
    map.machines()
        .iter()
        .filter_map(|it| domains.get(it))
        .for_each(|name| *sizes.entry(name).or_default() += 1);
    let largest = sizes.iter().max_by_key(|(_, size)| **size).filter(|_| sizes.len() > 1);
    let short = largest.filter(|(_, size)| **size > map.spares.len()).map(|(name, size)| {
        format!("the loss of domain `{name}` would restart a night on the other workers; with {size} spares, only its own work would move")
    });
    crowded.into_iter().chain(short)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_are_the_first_worker_and_others_from_every_domain() {
        let workers = Vec::from_iter((0..12).map(|host| (SocketAddr::from(([10, 0, 0, host], 1)), 1)));
        let domains =
            workers.iter().zip(0..).map(|(worker, index)| (worker.0, (index / 4).to_string())).collect();
        let spares = |domains| {
            let left = without_spares(workers.clone(), 4, &[workers[4].0].into(), domains);
            Vec::from_iter((0..12).filter(|&index| !left.contains(&workers[index])))
        };
        assert_eq!([&domains, &Domains::new()].map(spares), [[0, 1, 5, 8], [0, 1, 2, 3]]);
    }
}
