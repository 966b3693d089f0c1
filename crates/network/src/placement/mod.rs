//! Choosing a worker and a thread for every process.
//!
//! Groups are dealt out first. The other processes are spread over the workers by cost and traffic, and
//! each worker's are then spread over its threads in the same way. Last, whatever overfills a worker's
//! memory is moved. The result depends only on the arguments.

mod cluster;
mod fit;
mod spread;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::fit::DoesNotFit;
use self::spread::{Link, Task, spread};
use crate::{Graph, GraphChannel};

/// What a worker offers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// Threads that run processes: 1 or more.
    pub threads: u32,
    /// Bytes available for reservations.
    pub memory: u64,
    /// The speed of each thread, relative to other hosts': above 0.
    pub speed: f64,
}

/// Where a process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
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

const BETWEEN_WORKERS: Crossing = Crossing { seconds_per_token: 60e-9, seconds_per_byte: 0.4e-9 };
const BETWEEN_THREADS: Crossing = Crossing { seconds_per_token: 40e-9, seconds_per_byte: 0.1e-9 };

/// Filling all of the memory counts as this part of the total cost, so that it settles ties.
const MEMORY_WEIGHT: f64 = 0.02;

/// Seats every process. `memory` has the bytes reserved for each; the largest `scratch_bytes` on each
/// thread also counts against its host.
pub fn place(graph: &Graph, memory: &[u64], hosts: &[Host]) -> Result<Vec<Seat>, DoesNotFit> {
    place_pinned(graph, memory, hosts, &BTreeMap::new())
}

/// Like [`place`], but keeps some processes on given workers, if they fit there.
pub fn place_pinned(
    graph: &Graph,
    memory: &[u64],
    hosts: &[Host],
    pins: &BTreeMap<u32, usize>,
) -> Result<Vec<Seat>, DoesNotFit> {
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
    for (&process, &worker) in pins {
        let group = graph.processes[process as usize].group.as_ref().map(|group| &groups[group.as_str()]);
        group
            .unwrap_or(&vec![process as usize])
            .iter()
            .for_each(|&member| tasks[member].pinned = Some(worker));
    }

    let links = graph.channels.iter().map(|channel| link(channel, BETWEEN_WORKERS, |process| process));
    let workers = spread(&tasks, &links.collect::<Vec<_>>(), &speeds);
    let wishes = choose_threads(graph, &tasks, &workers, hosts);
    fit::fit(graph, memory, hosts, &groups, wishes)
}

fn tasks_of<'a>(graph: &'a Graph, memory: &[u64], hosts: &[Host]) -> Vec<Task<'a>> {
    let total_cost: f64 = graph.processes.iter().map(|process| process.cost).sum();
    let total_memory: f64 = hosts.iter().map(|host| host.memory as f64).sum();
    let cost_of_byte = MEMORY_WEIGHT * total_cost / total_memory.max(1.0);
    // Processes that declare no cost at all are still spread, by number.
    let least_cost = 1e-6 * total_cost.max(1e-9) / graph.processes.len() as f64;
    let processes = graph.processes.iter().zip(memory).zip(upstream_first(graph));
    let tasks = processes.map(|((process, &bytes), rank)| Task {
        work: process.cost.max(least_cost) + bytes as f64 * cost_of_byte,
        kind: &process.kind,
        rank,
        pinned: None,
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

fn choose_threads(graph: &Graph, tasks: &[Task], workers: &[usize], hosts: &[Host]) -> Vec<Seat> {
    let mut local_tasks = vec![Vec::new(); hosts.len()];
    let mut local_index = Vec::with_capacity(tasks.len());
    for (task, &worker) in tasks.iter().zip(workers) {
        local_index.push(local_tasks[worker].len());
        local_tasks[worker].push(Task { pinned: None, ..*task });
    }
    let mut local_links = vec![Vec::new(); hosts.len()];
    for channel in &graph.channels {
        let worker = workers[channel.writer as usize];
        if worker == workers[channel.reader as usize] {
            local_links[worker].push(link(channel, BETWEEN_THREADS, |process| local_index[process]));
        }
    }
    let on_host = |(worker, host): (usize, &Host)| {
        spread(&local_tasks[worker], &local_links[worker], &vec![1.0; host.threads as usize])
    };
    let threads: Vec<_> = hosts.iter().enumerate().map(on_host).collect();
    let seat = |(&worker, index): (&usize, usize)| Seat {
        worker: worker as u32,
        thread: threads[worker][index] as u32,
    };
    workers.iter().zip(local_index).map(seat).collect()
}

fn link(channel: &GraphChannel, crossing: Crossing, task_of: impl Fn(usize) -> usize) -> Link {
    let tokens = channel.traffic / channel.sizes.heaviest() as f64;
    Link {
        from: task_of(channel.writer as usize),
        to: task_of(channel.reader as usize),
        work: tokens * crossing.seconds_per_token + channel.traffic * crossing.seconds_per_byte,
    }
}
