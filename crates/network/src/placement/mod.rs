//! Choosing a worker and a thread for every process.
//!
//! Groups are dealt out first, and live antennas go to their listeners. The other processes are spread over the
//! workers by cost and traffic, and each worker's are then spread over its threads in the same way. Last, whatever overfills a worker's
//! memory is moved. The result depends only on the arguments.
//!
//! The design is explained in `journal/decisions/placement.md`.

mod bins;
mod cluster;
mod fit;
mod holders;
mod loops;
mod refine;
mod spread;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::fit::DoesNotFit;
pub use self::holders::{Listening, is_on_holders, station_of};
use self::spread::{LEAST_GAIN, Link, Task, clusters_for, improve, spread};
use crate::{ChannelId, Graph, GraphChannel, GraphProcess};

/// What a worker offers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// Threads that run processes: 1 or more.
    pub threads: u32,
    /// Bytes available for reservations.
    pub memory: u64,
    /// Bytes of its disk that restored backlogs may take.
    pub disk: u64,
    /// If other hosts' disks are on its file system: a number for that, and the bytes that all may take together.
    pub shared_disk: Option<(u64, u64)>,
    /// The speed of each thread, relative to other hosts': above 0.
    pub speed: f64,
    /// The CPU seconds that its machine spends on a byte to or from another worker.
    pub crossing: f64,
    /// What it does for live antennas, whether or not it has processes.
    pub listening: Listening,
}

impl Host {
    /// A host whose bytes cost what they do between workers of one machine.
    pub fn new(threads: u32, memory: u64, speed: f64) -> Self {
        Self {
            threads,
            memory,
            disk: 0,
            shared_disk: None,
            speed,
            crossing: LOOPBACK_SECONDS_PER_BYTE,
            listening: Listening::default(),
        }
    }
}

/// Where a process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// An index into the hosts.
    pub worker: u32,
    /// A thread of that worker.
    pub thread: u32,
}

/// The CPU time lost when a channel's ends are apart. Only the order of magnitude matters.
#[derive(Clone, Copy)]
struct Crossing {
    seconds_per_token: f64,
    seconds_per_byte: f64,
}

impl Crossing {
    /// Hosts' differences are left to their speeds.
    fn between_workers(hosts: &[Host]) -> Self {
        let mean = hosts.iter().map(|host| host.crossing).sum::<f64>() / hosts.len() as f64;
        Self { seconds_per_token: 60e-9, seconds_per_byte: 2.0 * mean }
    }

    /// What a wide process costs its worker however little it sends, since each far worker gets writes of its own.
    fn writes(self, process: &GraphProcess, hosts: &[Host]) -> f64 {
        let wide = [&process.inputs, &process.outputs].into_iter().filter(|ports| ports.len() >= WIDE);
        let peers: usize = wide.map(|ports| ports.len().min(hosts.len() / 2)).sum();
        peers as f64 * PEER_BYTES_PER_SECOND * self.seconds_per_byte / 2.0
    }

    /// For both ends together.
    fn work(self, channel: &GraphChannel) -> f64 {
        let tokens = channel.traffic / channel.sizes.heaviest() as f64;
        tokens * self.seconds_per_token + channel.traffic * self.seconds_per_byte
    }
}

const LOOPBACK_SECONDS_PER_BYTE: f64 = 0.4e-9;
const BETWEEN_THREADS: Crossing = Crossing { seconds_per_token: 40e-9, seconds_per_byte: 0.1e-9 };

/// A process with this many inputs, or outputs, is taken to have their other ends on all workers alike.
const WIDE: usize = 40;

/// The writes to one worker cost as much as sending it this much more.
const PEER_BYTES_PER_SECOND: f64 = 60e3;

/// Filling all of the memory counts as this part of the total cost, so that it settles ties.
const MEMORY_WEIGHT: f64 = 0.02;

/// Slots every process. `memory` has the bytes reserved for each; the largest `scratch_bytes` on each
/// thread also counts against its host.
pub fn place(graph: &Graph, memory: &[u64], hosts: &[Host]) -> Result<Vec<Slot>, DoesNotFit> {
    place_from(graph, memory, hosts, &[], &[], false)
}

/// Does as [`place`] does, but puts each process that `bound` has a worker for on that one, with its group, or fails.
pub fn place_bound(
    graph: &Graph,
    memory: &[u64],
    hosts: &[Host],
    bound: &[Option<usize>],
) -> Result<Vec<Slot>, DoesNotFit> {
    place_from(graph, memory, hosts, &[], bound, false)
}

/// Does as [`place`] does, but leaves each process that `kept` has a worker for on that one, if it fits. It then moves as
/// little as relieves the busiest workers: nothing for a gain of a few percent.
pub fn rebalance(
    graph: &Graph,
    memory: &[u64],
    hosts: &[Host],
    kept: &[Option<usize>],
) -> Result<Vec<Slot>, DoesNotFit> {
    place_from(graph, memory, hosts, kept, &[], true)
}

fn place_from(
    graph: &Graph,
    memory: &[u64],
    hosts: &[Host],
    kept: &[Option<usize>],
    bound: &[Option<usize>],
    may_move: bool,
) -> Result<Vec<Slot>, DoesNotFit> {
    assert_eq!(memory.len(), graph.processes.len(), "each process has a reservation");
    assert!(hosts.iter().all(|host| host.threads > 0 && host.speed > 0.0), "every host can run processes");
    if hosts.is_empty() {
        return Err(DoesNotFit::NoWorkers);
    }
    let mut tasks = tasks_of(graph, memory, hosts);
    let mut groups = BTreeMap::<&str, Vec<usize>>::new();
    for (index, process) in graph.processes.iter().enumerate() {
        process.group.iter().for_each(|group| groups.entry(group).or_default().push(index));
    }
    let speeds: Vec<f64> = hosts.iter().map(|host| host.speed * f64::from(host.threads)).collect();
    deal_groups(&groups, &mut tasks, &speeds);
    let mut bound = bound.to_vec();
    bound.resize(tasks.len(), None);
    for members in groups.values() {
        let worker = members.iter().find_map(|&member| bound[member]);
        members.iter().for_each(|&member| bound[member] = worker);
    }
    tasks.iter_mut().zip(&bound).for_each(|(task, worker)| task.pinned = worker.or(task.pinned));
    let mut kept = kept.to_vec();
    kept.resize(tasks.len(), None);
    let has_antennas = holders::pin(graph, hosts, &mut tasks, &mut kept);
    for (worker, work) in holders::loads(hosts).enumerate().filter(|(_, work)| *work > 0.0) {
        tasks.push(Task { work, sockets: 0.0, writes: 0.0, kind: "", rank: 0, pinned: Some(worker) });
    }
    // Groups are dealt afresh, since they must stay evenly spread.
    let mut staying = tasks.clone();
    staying.iter_mut().zip(kept).for_each(|(task, worker)| task.pinned = task.pinned.or(worker));

    let (crossing, waking) = (Crossing::between_workers(hosts), loops::waking_work(graph));
    let links = graph
        .channels
        .iter()
        .zip(&waking)
        .map(|(channel, &waking)| link(channel, crossing, waking, |process| process));
    let links: Vec<_> = links.collect();
    let mut workers = spread(&staying, &links, &speeds);
    if may_move || has_antennas {
        let (clusters, slack) =
            (clusters_for(&tasks, &links, hosts.len()), if may_move { LEAST_GAIN } else { 0.0 });
        workers = improve(&tasks, &links, &speeds, &clusters, workers, slack).0;
    }
    workers.truncate(graph.processes.len());
    let wishes = choose_threads(graph, &tasks, &waking, &workers, hosts);
    fit::fit(graph, memory, hosts, &groups, &bound, wishes)
}

/// The work of the busiest thread, with what its crossings cost, over its speed. A job that is held up by
/// nothing else runs in proportion to the inverse.
pub fn bottleneck(graph: &Graph, slots: &[Slot], hosts: &[Host]) -> f64 {
    let listening = |(host, work): (&Host, f64)| vec![work / f64::from(host.threads); host.threads as usize];
    let mut loads: Vec<_> = hosts.iter().zip(holders::loads(hosts)).map(listening).collect();
    let mut add = |slot: Slot, work: f64| loads[slot.worker as usize][slot.thread as usize] += work;
    graph.processes.iter().zip(slots).for_each(|(process, &slot)| add(slot, process.cost));
    let between_workers = Crossing::between_workers(hosts);
    let mut wide_kinds = BTreeSet::new();
    for (process, &slot) in graph.processes.iter().zip(slots) {
        let writes = between_workers.writes(process, hosts);
        if writes > 0.0 && wide_kinds.insert((slot, &process.kind)) {
            add(slot, writes);
        }
    }
    for (channel, waking) in graph.channels.iter().zip(loops::waking_work(graph)) {
        let ends = [channel.writer, channel.reader].map(|process| slots[process as usize]);
        if ends[0] != ends[1] {
            let crossing = if ends[0].worker == ends[1].worker { BETWEEN_THREADS } else { between_workers };
            ends.into_iter().for_each(|slot| add(slot, (crossing.work(channel) + waking) / 2.0));
        }
    }
    let times = loads.iter().zip(hosts).flat_map(|(loads, host)| loads.iter().map(|load| load / host.speed));
    times.fold(0.0, f64::max)
}

fn tasks_of<'a>(graph: &'a Graph, memory: &[u64], hosts: &[Host]) -> Vec<Task<'a>> {
    let total_cost: f64 = graph.processes.iter().map(|process| process.cost).sum();
    let total_memory: f64 = hosts.iter().map(|host| host.memory as f64).sum();
    let cost_of_byte = MEMORY_WEIGHT * total_cost / total_memory.max(1.0);
    // Processes that declare no cost at all are still spread, by number.
    let least_cost = 1e-6 * total_cost.max(1e-9) / graph.processes.len() as f64;
    let (part_apart, crossing) = (1.0 - 1.0 / hosts.len() as f64, Crossing::between_workers(hosts));
    let sockets = |ports: &[ChannelId]| {
        let wide = ports.iter().filter(|_| ports.len() >= WIDE);
        wide.map(|&id| crossing.work(graph.channel(id))).sum::<f64>() * part_apart / 2.0
    };
    let processes = graph.processes.iter().zip(memory).zip(upstream_first(graph));
    let tasks = processes.map(|((process, &bytes), rank)| {
        let sockets = sockets(&process.inputs) + sockets(&process.outputs);
        let work = process.cost.max(least_cost) + sockets + bytes as f64 * cost_of_byte;
        Task {
            work,
            sockets,
            writes: crossing.writes(process, hosts),
            kind: &process.kind,
            rank,
            pinned: None,
        }
    });
    tasks.collect()
}

/// Ranks processes so that writers come before their readers, and each chain is unbroken.
fn upstream_first(graph: &Graph) -> Vec<usize> {
    let count = graph.processes.len();
    let (mut ranks, mut is_seen, mut next_rank) = (vec![0; count], vec![false; count], count);
    let is_source =
        |&index: &usize| graph.processes[index].inputs.iter().all(|&id| graph.channel(id).feedback);
    let mut stack: Vec<_> = (0..count).filter(is_source).map(|process| (process, false)).collect();
    while let Some((process, is_leaving)) = stack.pop() {
        if is_leaving {
            next_rank -= 1;
            ranks[process] = next_rank;
        } else if !std::mem::replace(&mut is_seen[process], true) {
            stack.push((process, true));
            let outputs = graph.processes[process].outputs.iter().map(|&id| graph.channel(id));
            stack.extend(
                outputs.filter(|channel| !channel.feedback).map(|channel| (channel.reader as usize, false)),
            );
        }
    }
    ranks
}

/// Gives each group, heaviest first, to the least loaded of the workers that have the fewest.
fn deal_groups(groups: &BTreeMap<&str, Vec<usize>>, tasks: &mut [Task], speeds: &[f64]) {
    let work = |members: &[usize]| members.iter().map(|&member| tasks[member].work).sum::<f64>();
    let mut groups: Vec<_> = groups.values().map(|members| (work(members), members)).collect();
    groups.sort_by(|left, right| right.0.total_cmp(&left.0));
    // The bits of floats that aren't negative are ordered as the floats are.
    let mut workers: BTreeSet<_> = (0..speeds.len()).map(|worker| (0, 0f64.to_bits(), worker)).collect();
    for (work, members) in groups {
        let (count, busy, worker) = workers.pop_first().expect("there are workers");
        members.iter().for_each(|&member| tasks[member].pinned = Some(worker));
        workers.insert((count + 1, (f64::from_bits(busy) + work / speeds[worker]).to_bits(), worker));
    }
}

fn choose_threads(
    graph: &Graph,
    tasks: &[Task],
    waking: &[f64],
    workers: &[usize],
    hosts: &[Host],
) -> Vec<Slot> {
    let mut local_tasks = vec![Vec::new(); hosts.len()];
    let mut local_index = Vec::with_capacity(tasks.len());
    for (task, &worker) in tasks.iter().zip(workers) {
        local_index.push(local_tasks[worker].len());
        local_tasks[worker].push(Task { pinned: None, sockets: 0.0, writes: 0.0, ..*task });
    }
    let mut local_links = vec![Vec::new(); hosts.len()];
    for (channel, &waking) in graph.channels.iter().zip(waking) {
        let worker = workers[channel.writer as usize];
        if worker == workers[channel.reader as usize] {
            local_links[worker].push(link(channel, BETWEEN_THREADS, waking, |process| local_index[process]));
        }
    }
    let on_host = |(worker, host): (usize, &Host)| {
        let (tasks, links) = (&local_tasks[worker], &local_links[worker]);
        let mut threads = spread(tasks, links, &vec![1.0; host.threads as usize]);
        refine::rejoin(tasks, links, &mut threads);
        threads
    };
    let threads: Vec<_> = hosts.iter().enumerate().map(on_host).collect();
    let slot = |(&worker, index): (&usize, usize)| Slot {
        worker: worker as u32,
        thread: threads[worker][index] as u32,
    };
    workers.iter().zip(local_index).map(slot).collect()
}

fn link(channel: &GraphChannel, crossing: Crossing, waking: f64, task_of: impl Fn(usize) -> usize) -> Link {
    Link {
        from: task_of(channel.writer as usize),
        to: task_of(channel.reader as usize),
        work: crossing.work(channel) + waking,
    }
}
