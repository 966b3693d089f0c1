//! Keeping a live antenna's source, and its first stages, on a worker that has its samples anyway.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::spread::Task;
use super::{Host, Slot, WIDE};
use crate::{Graph, GraphProcess};

/// A byte that is heard in a datagram and journalled costs this much more than one between workers.
const LISTENING_COST: f64 = 1.4;
/// A holder with less than this part of the speed of an antenna's fastest is not given its source.
const FAR_SLOWER: f64 = 0.6;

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
pub fn is_on_holders(graph: &Graph, slots: &[Slot], hosts: &[Host]) -> bool {
    holders(graph, hosts).iter().all(|(source, holders)| holders.contains(&(slots[*source].worker as usize)))
}

/// Where one of an antenna's first stages belongs.
#[derive(Clone, Copy, Default)]
struct Home {
    worker: usize,
    /// The work from the source up to it.
    work: f64,
    /// Whether the source was elsewhere.
    is_new: bool,
}

/// Pins each source to a holder: the one that it is `kept` on, or else the first, but never a slow one. A source that comes to a holder
/// brings its first stages, which `kept` gains. Returns whether anything is pinned.
pub(super) fn pin(graph: &Graph, hosts: &[Host], tasks: &mut [Task], kept: &mut [Option<usize>]) -> bool {
    let (holders, mut homes) = (holders(graph, hosts), vec![None; kept.len()]);
    if holders.is_empty() {
        return false;
    }
    for (source, mut holders) in holders {
        let fastest = holders.iter().map(|&host| hosts[host].speed).fold(0.0, f64::max);
        holders.retain(|&host| hosts[host].speed >= FAR_SLOWER * fastest);
        let staying = kept[source].filter(|worker| holders.contains(worker));
        let worker = *tasks[source].pinned.get_or_insert(staying.unwrap_or(holders[0]));
        homes[source] = Some(Home { worker, work: 0.0, is_new: staying.is_none() });
    }
    let share = tasks.iter().map(|task| task.work).sum::<f64>() / hosts.len() as f64;
    let mut order = Vec::from_iter(0..kept.len());
    order.sort_by_key(|&index| tasks[index].rank);
    for index in order {
        let followed = follow(graph, &graph.processes[index], &homes).filter(|home| home.work <= share);
        homes[index] = homes[index].or(followed);
        kept[index] = homes[index].filter(|home| home.is_new).map(|home| home.worker).or(kept[index]);
    }
    true
}

/// A process belongs where most of what it reads from first stages is made, unless that is dealt out to all workers.
fn follow(graph: &Graph, process: &GraphProcess, homes: &[Option<Home>]) -> Option<Home> {
    let (mut all, mut by_worker) = (0.0, BTreeMap::<usize, (f64, Home)>::new());
    for channel in process.inputs.iter().map(|&id| graph.channel(id)) {
        let writer = channel.writer as usize;
        if let Some(from) = homes[writer].filter(|_| graph.processes[writer].outputs.len() < WIDE) {
            let (traffic, home) = by_worker.entry(from.worker).or_default();
            (all, *traffic) = (all + channel.traffic, *traffic + channel.traffic);
            *home = Home {
                work: home.work.max(from.work + process.cost),
                is_new: home.is_new || from.is_new,
                ..from
            };
        }
    }
    by_worker.into_values().find(|(traffic, _)| 2.0 * traffic > all).map(|(_, home)| home)
}

/// What listening takes of each host, in the units of a task's work.
pub(super) fn loads(hosts: &[Host]) -> impl Iterator<Item = f64> {
    hosts.iter().map(|host| host.listening.traffic() * host.crossing)
}
