//! Which life of each seat the checker watches, and whether a run lacks any.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::{RunId, WorkerId};
use kahn_protocol::lives::{Epoch, Lives, Seat};
use kahn_protocol::plan::Contact;

use super::Checker;
use super::picture::Picture;

/// The pictures of epochs that are over. A replaced life may run on in one, with the shards that know of no later life.
#[derive(Default)]
pub(super) struct Pasts<'a>(Vec<(RunId, Lives, Picture<'a>)>);

impl<'a> Pasts<'a> {
    /// Those of this run and of earlier ones.
    pub fn until(&self, run: RunId) -> impl Iterator<Item = &Picture<'a>> {
        self.0.iter().filter(move |(own, ..)| *own <= run).map(|(.., picture)| picture)
    }

    /// Those that a shard is part of, if it has been told of this epoch.
    pub fn of(&mut self, id: FloorId, known: Epoch) -> impl Iterator<Item = &mut Picture<'a>> {
        self.0.iter_mut().filter_map(move |(run, lives, picture)| {
            let is_part = *run == id.run && known <= lives.epoch() && id.life <= lives.of(id.slot.worker);
            (is_part && picture.seats.is_watched(id)).then_some(picture)
        })
    }
}

#[derive(Clone, Default)]
pub(super) struct Seats {
    /// The latest life of each that has been built. A paused worker may build an earlier one after that.
    built: BTreeMap<Seat, Epoch>,
    /// The latest life of each that has been told to go, and its worker.
    going: BTreeMap<Seat, (Epoch, WorkerId)>,
    /// The first life of each worker.
    firsts: BTreeMap<WorkerId, Epoch>,
    /// Those that have a later life in the log.
    awaited: BTreeMap<Seat, Epoch>,
    /// Workers that have stopped, and pairs that have lost messages.
    broken: BTreeSet<[WorkerId; 2]>,
}

impl Seats {
    /// Whether no later life of its seat is going.
    pub fn is_watched(&self, id: FloorId) -> bool {
        self.going.get(&id.slot.worker).is_none_or(|&(life, _)| life <= id.life)
    }

    /// Whether it is the life of its seat that is going.
    pub fn is_going(&self, id: FloorId) -> bool {
        self.going.get(&id.slot.worker).is_some_and(|&(life, _)| life == id.life)
    }

    /// Returns whether no later life of that seat has been built.
    pub fn start(&mut self, seat: Seat, life: Epoch) -> bool {
        *self.built.entry(seat).and_modify(|built| *built = life.max(*built)).or_insert(life) == life
    }

    /// Whether that worker has had an earlier life in the run.
    pub fn is_return(&mut self, id: FloorId, worker: WorkerId) -> bool {
        *self.firsts.entry(worker).or_insert(id.life) < id.life
    }

    pub fn go(&mut self, id: FloorId, worker: WorkerId) {
        // What broke in an earlier life of its worker is no loss to this one.
        self.broken.retain(|workers| id.life == 0 || !workers.contains(&worker));
        self.going.insert(id.slot.worker, (id.life, worker));
        self.awaited.retain(|&seat, &mut life| seat != id.slot.worker || life > id.life);
    }

    pub fn expect(&mut self, seat: Seat, life: Epoch) {
        self.awaited.insert(seat, life);
    }

    pub fn halt(&mut self, workers: [WorkerId; 2]) {
        self.broken.insert(workers);
    }

    pub fn is_whole(&self) -> bool {
        let is_seated = |worker: &WorkerId| self.going.values().any(|(_, seated)| seated == worker);
        self.awaited.is_empty() && !self.broken.iter().any(|workers| workers.iter().all(is_seated))
    }
}

impl Checker<'_> {
    /// Whether the log would take this shard's output.
    pub(super) fn is_current(&self, id: FloorId) -> bool {
        let job = self.job();
        job.run == id.run && !job.state.has_stopped() && job.lives.of(id.slot.worker) == id.life
    }

    /// Whether the log has given its seat a later life, in a run that goes on.
    pub fn is_replaced(&self, id: FloorId) -> bool {
        self.job().run == id.run && self.job().lives.of(id.slot.worker) > id.life
    }

    /// The log is about to give a seat a new life.
    pub(super) fn note_life(&mut self, seat: Seat, host: Contact, copy: Option<Epoch>) {
        self.tally.add("lives as guests", self.job().workers.contains(&host).into());
        // The request that the store ignores may be one of the life that ends.
        self.note_fault();
        let mut lives = self.job().lives.clone();
        lives.begin(seat, host, copy, self.job().last_copy.unwrap_or(0));
        let (run, life) = (self.job().run, lives.of(seat));
        assert!(life > self.job().lives.of(seat), "a seat's lives have rising numbers");
        self.tally.add("copies that took over", copy.is_some().into());
        self.pasts.0.push((run, self.job().lives.clone(), self.runs[&run].clone()));
        self.floors.note_sources((run, life), self.job().floors.clone());
        let seats = &mut self.picture(run).seats;
        let is_second = !seats.awaited.is_empty();
        seats.expect(seat, life);
        self.tally.add("lives", 1);
        self.tally.add("lives while another was starting", is_second.into());
    }
}
