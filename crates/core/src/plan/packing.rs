//! A search for the ways in which backlogs fit workers' disks and memory.

use std::cmp::Reverse;

/// Bin packing has no quick answer in general, so the search ends after looking at so many places.
const MOST_STEPS: usize = 1 << 20;

/// What a worker has left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Room {
    pub disk: u64,
    pub memory: u64,
}

/// What a backlog takes of a disk, or else of memory.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub disk: u64,
    pub or_memory: u64,
}

impl Load {
    /// It goes to a disk whenever that has the room.
    pub fn takes_disk(self, room: &mut u64) -> bool {
        room.checked_sub(self.disk).map(|left| *room = left).is_some()
    }
}

/// Backlogs that must share a worker.
pub(super) struct Unit {
    /// What their readers need in any case.
    pub memory: u64,
    pub loads: Vec<Load>,
    /// The worker that is tried first.
    pub usual: usize,
}

impl Unit {
    fn leaves(&self, Room { mut disk, memory }: Room) -> Option<Room> {
        let in_memory = self.loads.iter().filter(|load| !load.takes_disk(&mut disk));
        let needed = self.memory + in_memory.map(|load| load.or_memory).sum::<u64>();
        Some(Room { disk, memory: memory.checked_sub(needed)? })
    }
}

/// Gives a worker for each unit, in every way that fits. Earlier units are the last to leave their usual workers.
pub(super) struct Packings {
    units: Vec<Unit>,
    rooms: Vec<Room>,
    /// The workers, from the largest disk down.
    order: Vec<usize>,
    /// For each unit that has a place: which of its choices that was, and the room that it found.
    taken: Vec<(usize, Room)>,
    /// The next unit's next choice.
    choice: usize,
    steps: usize,
}

impl Packings {
    pub fn new(units: Vec<Unit>, rooms: Vec<Room>) -> Self {
        let mut order = Vec::from_iter(0..rooms.len());
        order.sort_by_key(|&worker| Reverse(rooms[worker]));
        Self { units, rooms, order, taken: vec![], choice: 0, steps: 0 }
    }

    fn worker(&self, unit: usize, choice: usize) -> usize {
        choice.checked_sub(1).map_or(self.units[unit].usual, |rank| self.order[rank])
    }

    /// Takes the last unit away again, to try its next choice.
    fn back_up(&mut self) -> Option<()> {
        let (choice, room) = self.taken.pop()?;
        let worker = self.worker(self.taken.len(), choice);
        (self.rooms[worker], self.choice) = (room, choice + 1);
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
                (self.worker(unit, choice), |choice| self.rooms[self.worker(unit, choice)]);
            // A worker with the same room as one that has been tried would do no better.
            let is_repeat = choice > 0 && [room_of(0), room_of(choice - 1)].contains(&self.rooms[worker]);
            self.choice += 1;
            if let Some(left) = self.units[unit].leaves(self.rooms[worker]).filter(|_| !is_repeat) {
                self.taken.push((choice, std::mem::replace(&mut self.rooms[worker], left)));
                self.choice = 0;
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(backlogs: &[u64], rooms: &[(u64, u64)]) -> Option<Vec<usize>> {
        let unit =
            |&bytes: &u64| Unit { memory: 1, loads: vec![Load { disk: bytes, or_memory: bytes }], usual: 0 };
        let rooms = rooms.iter().map(|&(disk, memory)| Room { disk, memory }).collect();
        Packings::new(backlogs.iter().map(unit).collect(), rooms).next()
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
