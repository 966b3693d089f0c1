//! Holding a placement to the workers' memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Host, Slot};
use crate::{ByteSize, Graph};

/// Why a job cannot be placed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DoesNotFit {
    /// There is nowhere to put it.
    #[error("there are no workers")]
    NoWorkers,
    /// One process or group is larger than any worker.
    #[error("{what} needs {needed}, but no worker has more than {largest} for processes")]
    TooLarge {
        /// The process or the group.
        what: String,
        /// The memory that it needs.
        needed: ByteSize,
        /// The memory of the largest worker.
        largest: ByteSize,
    },
    /// The workers are full before everything is placed.
    #[error(
        "the job needs at least {total_needed} and the workers have {total_available} for processes, \
         which leaves no worker the {needed} for {what}"
    )]
    Full {
        /// The first process or group for which there was no room.
        what: String,
        /// The memory that it needs.
        needed: ByteSize,
        /// The reservations of all processes.
        total_needed: ByteSize,
        /// The memory of all workers.
        total_available: ByteSize,
    },
}

/// A group, or a process that is in none.
struct Unit<'a> {
    members: &'a [usize],
    reserved: u64,
    scratch: u64,
    cost: f64,
    /// The only worker that it may have.
    bound: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct Thread {
    scratch: u64,
    cost: f64,
}

struct Worker {
    free: u64,
    threads: Vec<Thread>,
    busy: f64,
    speed: f64,
}

impl Worker {
    fn new(host: &Host) -> Self {
        let threads = vec![Thread::default(); host.threads as usize];
        Self { free: host.memory, threads, busy: 0.0, speed: host.speed * f64::from(host.threads) }
    }

    /// Whether the unit fits, on the thread that has the most scratch space already.
    fn has_room(&self, unit: &Unit) -> bool {
        let more_scratch =
            || self.threads.iter().map(|thread| unit.scratch.saturating_sub(thread.scratch)).min();
        self.free
            .checked_sub(unit.reserved)
            .is_some_and(|free| free >= unit.scratch || Some(free) >= more_scratch())
    }
}

/// Keeps the wished slots where they fit, and moves the rest to the least busy workers with room. Failing
/// that, it packs everything afresh, largest first, with no regard for balance.
pub(super) fn fit(
    graph: &Graph,
    memory: &[u64],
    hosts: &[Host],
    groups: &BTreeMap<&str, Vec<usize>>,
    bound: &[Option<usize>],
    wishes: Vec<Slot>,
) -> Result<Vec<Slot>, DoesNotFit> {
    let ungrouped: Vec<usize> =
        (0..memory.len()).filter(|&index| graph.processes[index].group.is_none()).collect();
    let mut groups: Vec<Vec<usize>> = groups.values().cloned().collect();
    // The member with the most scratch space goes first, so that the others can always share its thread.
    groups
        .iter_mut()
        .for_each(|members| members.sort_by_key(|&member| Reverse(graph.processes[member].scratch_bytes)));
    let units = groups.iter().map(Vec::as_slice).chain(ungrouped.chunks(1)).map(|members| Unit {
        members,
        reserved: total(members.iter().map(|&member| memory[member])).0,
        scratch: graph.processes[members[0]].scratch_bytes,
        cost: members.iter().map(|&member| graph.processes[member].cost).sum(),
        bound: bound[members[0]],
    });
    let mut units: Vec<_> = units.collect();
    units.sort_by_key(|unit| (unit.bound.is_none(), Reverse(unit.reserved.saturating_add(unit.scratch))));

    let mut ledger = Ledger { graph, workers: hosts.iter().map(Worker::new).collect(), slots: wishes };
    let displaced: Vec<_> = units.iter().filter(|unit| !ledger.grant_wish(unit)).collect();
    if displaced.into_iter().all(|unit| ledger.slot_by(unit, |worker| worker.busy.to_bits())) {
        return Ok(ledger.slots);
    }
    ledger.workers = hosts.iter().map(Worker::new).collect();
    let Some(unit) = units.iter().find(|unit| !ledger.slot_by(unit, |worker| worker.free)) else {
        return Ok(ledger.slots);
    };

    let first = &graph.processes[unit.members[0]];
    let what =
        first.group.as_ref().map_or(format!("process `{}`", first.name), |group| format!("group `{group}`"));
    let needed = total([unit.reserved, unit.scratch]);
    let largest = ByteSize(hosts.iter().map(|host| host.memory).max().unwrap_or(0));
    if needed > largest {
        return Err(DoesNotFit::TooLarge { what, needed, largest });
    }
    let (total_needed, total_available) =
        (total(memory.iter().copied()), total(hosts.iter().map(|host| host.memory)));
    Err(DoesNotFit::Full { what, needed, total_needed, total_available })
}

fn total(bytes: impl IntoIterator<Item = u64>) -> ByteSize {
    ByteSize(bytes.into_iter().fold(0, u64::saturating_add))
}

struct Ledger<'a> {
    graph: &'a Graph,
    workers: Vec<Worker>,
    slots: Vec<Slot>,
}

impl Ledger<'_> {
    fn grant_wish(&mut self, unit: &Unit) -> bool {
        let worker = self.slots[unit.members[0]].worker as usize;
        debug_assert!(unit.bound.is_none_or(|bound| bound == worker));
        self.workers[worker].has_room(unit).then(|| self.admit(unit, worker, true)).is_some()
    }

    /// Slots a unit on the worker with room that has the least `key`.
    fn slot_by(&mut self, unit: &Unit, key: impl Fn(&Worker) -> u64) -> bool {
        let allowed = self.workers.iter().enumerate().filter(|&(at, _)| unit.bound.is_none_or(|to| to == at));
        let with_room = allowed.filter(|(_, worker)| worker.has_room(unit));
        let chosen = with_room.min_by_key(|(_, worker)| key(worker)).map(|(index, _)| index);
        chosen.map(|worker| self.admit(unit, worker, false)).is_some()
    }

    /// Slots a unit where there is room for it. A process that can't keep its thread gets the least busy
    /// of those where it takes the least memory.
    fn admit(&mut self, unit: &Unit, index: usize, keep_threads: bool) {
        let worker = &mut self.workers[index];
        worker.free -= unit.reserved;
        worker.busy += unit.cost / worker.speed;
        for &member in unit.members {
            let (process, threads) = (&self.graph.processes[member], &mut worker.threads);
            let more_scratch = |thread: usize| process.scratch_bytes.saturating_sub(threads[thread].scratch);
            let wish = Some(self.slots[member].thread as usize);
            let cheapest =
                || (0..threads.len()).min_by_key(|&at| (more_scratch(at), threads[at].cost.to_bits()));
            let thread =
                wish.filter(|&wish| keep_threads && more_scratch(wish) <= worker.free).or_else(cheapest);
            let thread = thread.expect("a worker has a thread");
            worker.free -= more_scratch(thread);
            threads[thread].scratch = threads[thread].scratch.max(process.scratch_bytes);
            threads[thread].cost += process.cost;
            self.slots[member] = Slot { worker: index as u32, thread: thread as u32 };
        }
    }
}
