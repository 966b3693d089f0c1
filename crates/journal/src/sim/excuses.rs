//! The faults after which the docs allow a gap or a wait. They are judged by what befell the machines.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::RATE;
use super::world::{State, address, machine_at};
use crate::epoch::epoch_of;
use crate::{Block, Epoch, Member, Request, Station};

/// A listener is waited for until it has been down for 4 s. It is looked at every half second.
const LOST_BLOCKS: u64 = 35;
/// A disk with less room takes no samples: two windows of both stations, and what waits to be written.
const BRIM: i64 = 7000;
/// An owner decides by answers that are at most this old.
const ROUND_TIME: Duration = Duration::from_secs(6);

impl State {
    /// The least room that a machine's disk had in the time before a moment.
    fn room(&self, machine: usize, time: Duration, at: Instant) -> i64 {
        let rooms = &self.machines[machine].rooms;
        let rooms = rooms.range(at - time..=at).chain(rooms.range(..at - time).next_back());
        rooms.map(|(_, &room)| room).min().unwrap_or(i64::MAX)
    }

    /// Whether the disk of one of a station's holders is full to the brim.
    pub fn lacks_room(&self, station: Station) -> bool {
        let mut holders =
            self.logs.get(&station).into_iter().flat_map(|it| it.last()).flat_map(Epoch::addresses);
        holders.any(|it| self.room(machine_at(it), Duration::ZERO, Instant::now()) < BRIM)
    }

    /// Whether that is so, and no spares can help it.
    pub fn waits_for_room(&self, station: Station) -> bool {
        self.lacks_room(station) && !self.has_spares_for(station)
    }

    /// Whether the full ones could be replaced by machines that have had room for a while, and leave a listener.
    fn has_spares_for(&self, station: Station) -> bool {
        let Some(last) = self.logs.get(&station).and_then(|it| it.last()) else { return false };
        let (holders, now) = (last.addresses().map(machine_at), Instant::now());
        let (full, others): (Vec<_>, Vec<_>) =
            holders.iter().partition(|&&it| self.room(it, Duration::ZERO, now) < BRIM);
        let is_spare = |it: &usize| {
            let machine = &self.machines[*it];
            !holders.contains(it)
                && machine.life.is_some()
                && self.room(*it, ROUND_TIME, now) > machine.capacity as i64 / 4 + BRIM
        };
        let spares = Vec::from_iter((0..self.machines.len()).filter(is_spare));
        spares.len() >= full.len()
            && others.iter().chain(&spares).any(|it| self.listeners[&station].contains(it))
    }

    /// Notes the blocks that are sealed while a holder's disk is that full, and all of them that listen have only their reserves left.
    pub fn note_lack_of_room(&mut self, request: &Request) {
        let Request::Seal { station, epoch, records, .. } = request else { return };
        let mut epochs = self.logs[station].iter().rev();
        let epoch = epochs.clone().find(|it| it.id == *epoch).or(epochs.next()).unwrap();
        let (holders, room) =
            (epoch.addresses().map(machine_at), |it| self.room(it, ROUND_TIME, Instant::now()));
        let mut listeners = holders.into_iter().filter(|it| self.listeners[station].contains(it));
        if holders.into_iter().any(|it| room(it) < BRIM)
            && listeners.all(|it| room(it) < self.machines[it].capacity as i64 / 4 + BRIM)
        {
            self.decisions.without_room.extend(records.iter().map(|it| (*station, it.block)));
        }
    }

    /// Whether a block was decided without a machine, after the holders had given its absence up as a disk filled.
    pub fn was_given_up(
        &self,
        machine: usize,
        (station, block): (Station, Block),
        decided_at: Instant,
    ) -> bool {
        let history = &self.logs[&station];
        let epochs = history[..epoch_of(history, block).map_or(0, |index| index + 1)].iter().rev();
        let is_short =
            |it: usize, at| self.room(it, ROUND_TIME, at) < self.machines[it].capacity as i64 / 2 + BRIM;
        let is_left_out = |of: &Station, it: usize| {
            self.logs[of].iter().any(|epoch| epoch.gives_up && epoch.absent.contains(&address(it)))
        };
        let was_due = |&(of, _, at): &(Station, usize, Instant)| {
            of == station
                && at <= decided_at
                && self
                    .listeners
                    .iter()
                    .any(|(of, all)| all.iter().all(|&it| is_short(it, at) || is_left_out(of, it)))
        };
        epochs.take_while(|it| it.absent.contains(&address(machine))).any(|it| it.gives_up)
            && self.given_up.iter().any(was_due)
    }

    /// Whether a machine was down for [`LOST_BLOCKS`] on end, in a spell that touches these blocks.
    pub fn was_lost(&self, machine: usize, blocks: Range<Block>) -> bool {
        let lifeless = &self.machines[machine].lifeless;
        let ends_spell =
            |&end: &Block| lifeless.range(end + 1 - LOST_BLOCKS..=end).count() as u64 == LOST_BLOCKS;
        lifeless.range(blocks).any(ends_spell)
    }

    /// Whether a block may wait for a destroyed machine: as one that may have a missing disk of an epoch that left no
    /// witness, or as a listener with which the antenna may have been lost.
    pub fn needs_the_operator(&self, station: Station, block: Block) -> bool {
        let (history, listeners) = (&self.logs[&station], &self.listeners[&station]);
        let machine = |holder: &Member| &self.machines[machine_at(holder.address)];
        let has_no_witness = |epoch: &Epoch| {
            epoch.holders.iter().any(|it| Some(machine(it).disk_id) != it.disk)
                && epoch.holders.iter().all(|it| machine(it).is_gone || machine(it).process != it.process)
        };
        let index = epoch_of(history, block).unwrap_or(0);
        let ended = history[..index].iter().rfind(|_| block < history[index].first_sealed);
        let left = Vec::from_iter(listeners.iter().copied().filter(|&it| !self.machines[it].is_gone));
        let has_restarted = |&it: &usize| self.machines[it].lifeless.range(block - 1..).next().is_some();
        let is_silent = |from: Block| {
            !self.drafted.range((station, from)..(station, from + 9)).any(|(&(_, block), drafts)| {
                let then = self.decided_at(station, block).unwrap_or_else(Instant::now);
                drafts.iter().any(|it| left.contains(&it.machine) && it.was_left(then))
            })
        };
        has_no_witness(ended.unwrap_or(&history[index]))
            || left.len() < listeners.len()
                && (2 * left.len() < listeners.len()
                    || left.iter().all(has_restarted)
                    || (block - 9..=block + 1).any(is_silent))
    }

    /// Whether a block has a frame that only a destroyed listener may have, whose address is silent.
    pub fn awaits_a_silent_listener(&self, station: Station, block: Block) -> bool {
        let (gone, left): (Vec<usize>, Vec<_>) =
            self.listeners[&station].iter().partition(|&&it| self.machines[it].is_gone);
        let left_lack_some = (0..RATE.positions(0).end as u32).step_by(8).any(|offset| {
            let mut drafts = self.drafted.get(&(station, block)).into_iter().flatten();
            !drafts.any(|it| left.contains(&it.machine) && it.had(offset, Instant::now()))
        });
        left_lack_some && gone.iter().any(|&it| self.machines[it].is_silent)
    }
}
