//! A run's seats, and who has each.
//!
//! A seat is what one worker is given as a run starts, and a life is one worker's time in it. The epoch counts a run's new lives, and
//! each has the number of the epoch that it begins. So every first life is 0, and no two later ones have one number.
//!
//! A *copy* is a life that runs beside the seat's own before the log seats it. It draws its number as it starts, and the
//! epochs skip that. It begins a later epoch if it takes over.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ledger::RunId;
use crate::plan::Contact;

/// An index among a run's workers, as in a [`Slot`](kahn_network::placement::Slot).
pub type Seat = u32;

/// How many new lives a run has had, or the number of the life that made them so many.
pub type Epoch = u32;

/// What a worker knows a seat of a run by. It may have several lives in one run, in turn or at once, and nothing that was
/// meant for one may reach another. At most one of them is a first life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenure {
    /// The run.
    pub run: RunId,
    /// The number of its life.
    pub life: Epoch,
}

impl Tenure {
    /// Its news has higher numbers than this, and that of any earlier life lower ones.
    pub fn first_news(self) -> u64 {
        u64::from(self.life) << 32
    }

    /// The life whose news has this number.
    pub fn of_news(run: RunId, number: u64) -> Self {
        Self { run, life: (number >> 32) as Epoch }
    }
}

/// One worker's time in a seat that another had before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The epoch that it begins, unless it was a copy.
    pub number: Epoch,
    /// Its worker.
    pub worker: Contact,
    /// If it was a copy, the epoch that it began by taking over.
    #[serde(default)]
    pub took_over: Option<Epoch>,
}

impl Life {
    fn since(&self) -> Epoch {
        self.took_over.unwrap_or(self.number)
    }
}

/// The latest life of each seat that has had more than one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lives(BTreeMap<Seat, Life>);

impl Lives {
    /// Whether every seat still has its first life.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The run's epoch.
    pub fn epoch(&self) -> Epoch {
        self.0.values().map(Life::since).max().unwrap_or(0)
    }

    /// The epoch that a seat's latest life began.
    pub fn since(&self, seat: Seat) -> Epoch {
        self.0.get(&seat).map_or(0, Life::since)
    }

    /// The number of a seat's latest life.
    pub fn of(&self, seat: Seat) -> Epoch {
        self.0.get(&seat).map_or(0, |life| life.number)
    }

    /// The seats that have changed hands. A worker may have several.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, Life)> {
        self.0.iter().map(|(&seat, &life)| (seat, life))
    }

    /// A seat's latest life, in the run that these are of.
    pub fn tenure(&self, run: RunId, seat: Seat) -> Tenure {
        Tenure { run, life: self.of(seat) }
    }

    /// Takes later lives, and puts their workers in a list of the run's. Returns the seats that have new ones. The
    /// follower's `own` seat keeps its worker, since that may run a copy.
    pub fn follow(&mut self, later: &Self, own: Seat, workers: &mut [Contact]) -> Vec<Seat> {
        let before = std::mem::replace(self, later.clone());
        later
            .iter()
            .filter(|&(seat, _)| seat != own)
            .for_each(|(seat, life)| workers[seat as usize] = life.worker);
        later.iter().map(|(seat, _)| seat).filter(|&seat| later.of(seat) > before.of(seat)).collect()
    }

    /// Gives a seat to a new life on a worker, or to the copy there that has this number. That begins the next epoch
    /// beyond the last number that a copy has `drawn`.
    pub fn begin(&mut self, seat: Seat, worker: Contact, copy: Option<Epoch>, drawn: Epoch) {
        let epoch = self.epoch().max(drawn) + 1;
        self.0.insert(seat, Life { number: copy.unwrap_or(epoch), worker, took_over: copy.map(|_| epoch) });
    }
}
