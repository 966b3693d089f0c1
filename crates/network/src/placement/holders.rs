//! Keeping a live antenna's source, and its first stages, on a worker that has its samples anyway.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::spread::Task;
use super::{Host, Seat, WIDE};
use crate::{Graph, GraphProcess};

/// A byte that is heard in a datagram and journalled costs this much more than one between workers.
const LISTENING_COST: f64 = 1.4;

/// The antennas that a worker listens to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listening {
    /// Each station, and the worker's place among its listeners. The owner's is 0.
    pub stations: Vec<(u16, u8)>,
    /// What they send together.
    pub bytes_per_second: u64,
}

impl Listening {
    /// The bytes a second between workers that would cost as much.
    pub fn traffic(&self) -> f64 {
        LISTENING_COST * self.bytes_per_second as f64
    }
}

/// The station whose samples a live source reads from the workers' journal.
pub fn station_of(process: &GraphProcess) -> Option<u16> {
    let antenna = process.params.get("antenna").filter(|_| process.kind == "live")?;
    antenna.get("station")?.as_u64()?.try_into().ok()
}

/// Each source that some host listens for, with those hosts. The owner is first.
fn holders(graph: &Graph, hosts: &[Host]) -> Vec<(usize, Vec<usize>)> {
    let mut by_station = BTreeMap::<u16, BTreeMap<u8, usize>>::new();
    for (index, host) in hosts.iter().enumerate() {
        for &(station, rank) in &host.listening.stations {
            by_station.entry(station).or_default().insert(rank, index);
        }
    }
    let with_holders =
        |(index, process)| Some((index, by_station.get(&station_of(process)?)?.values().copied().collect()));
    graph.processes.iter().enumerate().filter_map(with_holders).collect()
}

/// Whether every source that could be on one of its listeners is.
pub fn is_on_holders(graph: &Graph, seats: &[Seat], hosts: &[Host]) -> bool {
    holders(graph, hosts).iter().all(|(source, holders)| holders.contains(&(seats[*source].worker as usize)))
}

/// Pins each source to a holder: the one that it is `kept` on, or else the first. A source that comes to a holder
/// brings its first stages, which `kept` gains. Returns whether anything is pinned.
pub(super) fn pin(graph: &Graph, hosts: &[Host], tasks: &mut [Task], kept: &mut [Option<usize>]) -> bool {
    let holders = holders(graph, hosts);
    // By process: the worker that it goes to, and the work from the source up to it.
    let mut going = vec![None::<(usize, f64)>; kept.len()];
    for (source, holders) in &holders {
        let staying = kept[*source].filter(|worker| holders.contains(worker));
        going[*source] = staying.is_none().then_some((holders[0], 0.0));
        tasks[*source].pinned.get_or_insert(staying.unwrap_or(holders[0]));
    }
    if going.iter().any(Option::is_some) {
        let share = tasks.iter().map(|task| task.work).sum::<f64>() / hosts.len() as f64;
        let mut order = Vec::from_iter(0..kept.len());
        order.sort_by_key(|&index| tasks[index].rank);
        for index in order {
            let followed = follow(graph, &graph.processes[index], &going).filter(|(_, work)| *work <= share);
            going[index] = going[index].or(followed);
            kept[index] = going[index].map(|(worker, _)| worker).or(kept[index]);
        }
    }
    !holders.is_empty()
}

/// A process goes where most of its input comes from, unless that is dealt out to all workers.
fn follow(graph: &Graph, process: &GraphProcess, going: &[Option<(usize, f64)>]) -> Option<(usize, f64)> {
    let (mut all, mut by_worker) = (0.0, BTreeMap::<usize, (f64, f64)>::new());
    for channel in process.inputs.iter().map(|&id| graph.channel(id)) {
        all += channel.traffic;
        let writer = channel.writer as usize;
        if let Some((worker, work)) = going[writer].filter(|_| graph.processes[writer].outputs.len() < WIDE) {
            let sums = by_worker.entry(worker).or_default();
            *sums = (sums.0 + channel.traffic, sums.1.max(work));
        }
    }
    let (worker, (_, work)) = by_worker.into_iter().find(|(_, (traffic, _))| 2.0 * traffic > all)?;
    Some((worker, work + process.cost))
}

/// What listening takes of each host, in the units of a task's work.
pub(super) fn loads(hosts: &[Host]) -> impl Iterator<Item = f64> {
    hosts.iter().map(|host| host.listening.traffic() * host.crossing)
}
