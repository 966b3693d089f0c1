//! A search for the ways in which backlogs fit workers' disks and memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kahn_network::placement::Host;

/// Bin packing has no quick answer in general, so the search ends after looking at so many places.
const MOST_STEPS: usize = 1 << 20;

/// What a worker has left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Room {
    disk: u64,
    memory: u64,
    /// The file system that it shares with others.
    shares: Option<u64>,
}

/// What all workers have left.
pub(super) struct Rooms {
    workers: Vec<Room>,
    file_systems: BTreeMap<u64, u64>,
}

impl Rooms {
    pub fn new(hosts: &[Host]) -> Self {
        let room = |host: &Host| Room {
            disk: host.disk,
            memory: host.memory,
            shares: host.shared_disk.map(|(id, _)| id),
        };
        Self {
            workers: hosts.iter().map(room).collect(),
            file_systems: hosts.iter().filter_map(|host| host.shared_disk).collect(),
        }
    }

    /// A backlog goes to a worker's disk whenever that has the room. Returns whether it had.
    pub fn take_disk(&mut self, worker: usize, load: Load) -> bool {
        let Room { disk, shares, .. } = &mut self.workers[worker];
        let shared = shares.and_then(|id| self.file_systems.get_mut(&id));
        let fits = load.disk <= *disk && shared.as_ref().is_none_or(|shared| load.disk <= **shared);
        if fits {
            [disk].into_iter().chain(shared).for_each(|room| *room -= load.disk);
        }
        fits
    }

    /// Returns whether it fits. If not, the worker's room must be [reset](Self::reset).
    fn take(&mut self, worker: usize, unit: &Unit) -> bool {
        let in_memory = unit.loads.iter().filter(|&&load| !self.take_disk(worker, load));
        let needed = unit.memory + in_memory.map(|load| load.or_memory).sum::<u64>();
        let memory = &mut self.workers[worker].memory;
        memory.checked_sub(needed).map(|left| *memory = left).is_some()
    }

    /// Gives a worker back the room that it had.
    fn reset(&mut self, worker: usize, room: Room) {
        let left = std::mem::replace(&mut self.workers[worker], room);
        if let Some(shared) = room.shares.and_then(|id| self.file_systems.get_mut(&id)) {
            *shared += room.disk - left.disk;
        }
    }
}

/// What a backlog takes of a disk, or else of memory.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub disk: u64,
    pub or_memory: u64,
}

/// Backlogs that must share a worker.
pub(super) struct Unit {
    /// What their readers need in any case.
    pub memory: u64,
    pub loads: Vec<Load>,
    /// The worker that is tried first.
    pub usual: usize,
}

/// Gives a worker for each unit, in every way that fits. Earlier units are the last to leave their usual workers.
pub(super) struct Packings {
    units: Vec<Unit>,
    rooms: Rooms,
    /// The workers, from the largest disk down.
    order: Vec<usize>,
    /// For each unit that has a place: which of its choices that was, and the room that it found.
    taken: Vec<(usize, Room)>,
    /// The next unit's next choice.
    choice: usize,
    steps: usize,
}

impl Packings {
    pub fn new(units: Vec<Unit>, rooms: Rooms) -> Self {
        let mut order = Vec::from_iter(0..rooms.workers.len());
        order.sort_by_key(|&worker| Reverse(rooms.workers[worker]));
        Self { units, rooms, order, taken: vec![], choice: 0, steps: 0 }
    }

    fn worker(&self, unit: usize, choice: usize) -> usize {
        choice.checked_sub(1).map_or(self.units[unit].usual, |rank| self.order[rank])
    }

    /// Takes the last unit away again, to try its next choice.
    fn back_up(&mut self) -> Option<()> {
        let (choice, room) = self.taken.pop()?;
        let worker = self.worker(self.taken.len(), choice);
        self.rooms.reset(worker, room);
        self.choice = choice + 1;
        Some(())
    }
}

impl Iterator for Packings {
    type Item = Vec<usize>;

    fn next(&mut self) -> Option<Vec<usize>> {
        while self.steps < MOST_STEPS {
            self.steps += 1;
            let (unit, choice) = (self.taken.len(), self.choice);
            if unit == self.units.len() {
                let workers = self.taken.iter().enumerate().map(|(unit, taken)| self.worker(unit, taken.0));
                let workers = workers.collect();
                self.back_up()?;
                return Some(workers);
            } else if choice > self.order.len() {
                self.back_up()?;
                continue;
            }
            let (worker, room_of) =
                (self.worker(unit, choice), |choice| self.rooms.workers[self.worker(unit, choice)]);
            let room = room_of(choice);
            // A worker with the same room as one that has been tried would do no better.
            let is_repeat = choice > 0 && [room_of(0), room_of(choice - 1)].contains(&room);
            self.choice += 1;
            if !is_repeat && self.rooms.take(worker, &self.units[unit]) {
                self.taken.push((choice, room));
                self.choice = 0;
            } else {
                self.rooms.reset(worker, room);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_on(backlogs: &[u64], hosts: &[Host]) -> Option<Vec<usize>> {
        let unit =
            |&bytes: &u64| Unit { memory: 1, loads: vec![Load { disk: bytes, or_memory: bytes }], usual: 0 };
        Packings::new(backlogs.iter().map(unit).collect(), Rooms::new(hosts)).next()
    }

    fn first(backlogs: &[u64], rooms: &[(u64, u64)]) -> Option<Vec<usize>> {
        let host = |&(disk, memory): &(u64, u64)| Host { disk, ..Host::new(1, memory, 1.0) };
        first_on(backlogs, &Vec::from_iter(rooms.iter().map(host)))
    }

    #[test]
    fn a_file_system_that_workers_share_counts_once() {
        let host = |id| Host { disk: 100, shared_disk: Some((id, 130)), ..Host::new(1, 9, 1.0) };
        assert_eq!(first_on(&[70, 60], &[7, 7].map(host)), Some(vec![0, 1]));
        assert_eq!(first_on(&[70, 61], &[7, 7].map(host)), None);
        assert_eq!(first_on(&[70, 61, 60, 60], &[7, 7, 8, 8].map(host)), Some(vec![0, 2, 3, 1]));
    }

    #[test]
    fn a_packing_is_found_that_no_greedy_order_gives() {
        assert_eq!(first(&[50, 40, 30, 30], &[(100, 9), (50, 9)]), Some(vec![1, 0, 0, 0]));
        assert_eq!(first(&[50, 40, 30, 31], &[(100, 9), (50, 9)]), None);
    }

    #[test]
    fn a_worker_with_no_disk_takes_what_fits_its_memory() {
        assert_eq!(first(&[500, 150], &[(200, 40), (0, 600)]), Some(vec![1, 0]));
    }

    #[test]
    fn a_hopeless_search_ends() {
        let rooms = Vec::from_iter((0..400).map(|worker| (1000 + worker, 9)));
        assert_eq!(first(&[900; 401], &rooms), None);
    }
}
