//! Which lane holds each of a job's live sources.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::replica::State;

/// A source's lane, and its number there. Whoever first writes to the source chooses it, for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub lane: usize,
    pub source: usize,
}

/// What offset 0 of every captured source stands for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub unix_second: u64,
    pub sample_rate: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Catalog {
    pub seats: BTreeMap<String, Seat>,
    pub lanes: usize,
    pub origin: Option<Origin>,
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// The next lane holds these sources.
    Lane(Vec<String>),
    Origin(Origin),
}

impl State for Catalog {
    type Change = Entry;

    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Lane(names) => {
                let seats = (0..).map(|source| Seat { lane: self.lanes, source });
                self.seats.extend(names.into_iter().zip(seats));
                self.lanes += 1;
            }
            Entry::Origin(origin) => self.origin = Some(origin),
        }
    }
}
