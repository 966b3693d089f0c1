//! A run's seats, and who has each.
//!
//! A seat is one worker's share of a run, and a life is one worker's time in it. The epoch counts a run's new lives, and
//! each has the number of the epoch that it begins. So every first life is 0, and no two later ones have one number.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::plan::Contact;

/// An index among a run's workers, as in a [`Slot`](kahn_network::placement::Slot).
pub type Seat = u32;

/// How many new lives a run has had, or the number of the life that made them so many.
pub type Epoch = u32;

/// One worker's time in a seat that another had before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The epoch that it begins.
    pub number: Epoch,
    /// Its worker.
    pub worker: Contact,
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
        self.0.values().map(|life| life.number).max().unwrap_or(0)
    }

    /// The number of a seat's latest life.
    pub fn of(&self, seat: Seat) -> Epoch {
        self.0.get(&seat).map_or(0, |life| life.number)
    }

    /// The seats that have changed hands.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, Life)> {
        self.0.iter().map(|(&seat, &life)| (seat, life))
    }

    /// Brings a list of the run's workers up to date. Returns the seats that have changed hands.
    pub fn seat_in(&self, workers: &mut [Contact]) -> Vec<Seat> {
        let is_new = |&(seat, life): &(Seat, Life)| {
            std::mem::replace(&mut workers[seat as usize], life.worker) != life.worker
        };
        self.iter().filter(is_new).map(|(seat, _)| seat).collect()
    }

    /// Gives a seat to a worker, which begins the next epoch.
    pub fn begin(&mut self, seat: Seat, worker: Contact) {
        self.0.insert(seat, Life { number: self.epoch() + 1, worker });
    }
}
