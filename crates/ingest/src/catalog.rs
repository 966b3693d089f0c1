//! Which lane holds each of a job's live sources, and what its captures have agreed on and measured.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use kahn_journal::Station;
use kahn_journal::assembler::Measurement;
use serde::{Deserialize, Serialize};

use crate::replica::{State, decode, decode_as};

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

/// Where a capture listens, and its peer, which tells two apart that listen at a wildcard or a group.
pub type Post = (IpAddr, Option<SocketAddr>);

pub type Routes = BTreeMap<(Post, Station), Measurement>;

#[derive(Default, Serialize, Deserialize)]
pub struct Catalog {
    pub seats: BTreeMap<String, Seat>,
    pub lanes: usize,
    pub origin: Option<Origin>,
    pub routes: Routes,
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// The next lane holds these sources.
    Lane(Vec<String>),
    Origin(Origin),
    Routes(Routes),
}

impl State for Catalog {
    type Change = Entry;
    const FORMAT: u8 = 2;

    fn from_snapshot(bytes: &[u8]) -> Result<Self> {
        let [1, ..] = bytes else { return decode_as(Self::FORMAT, bytes) };
        let (seats, lanes, origin) = decode(bytes)?;
        Ok(Self { seats, lanes, origin, routes: Routes::new() })
    }

    fn from_record(bytes: &[u8]) -> Result<Entry> {
        if let [1, ..] = bytes { decode(bytes) } else { decode_as(Self::FORMAT, bytes) }
    }

    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Lane(names) => {
                let seats = (0..).map(|source| Seat { lane: self.lanes, source });
                self.seats.extend(names.into_iter().zip(seats));
                self.lanes += 1;
            }
            Entry::Origin(origin) => self.origin = Some(origin),
            Entry::Routes(routes) => self.routes.extend(routes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_format_of_a_catalog_is_read() {
        let mut catalog = Catalog::from_snapshot(&[1, 1, 1, b'a', 0, 0, 1, 1, 7, 9]).unwrap();
        catalog.apply(Catalog::from_record(&[1, 0, 1, 1, b'b']).unwrap());
        let Origin { unix_second, sample_rate } = catalog.origin.unwrap();
        assert_eq!(
            (catalog.seats["a"].lane, catalog.seats["b"].lane, unix_second, sample_rate),
            (0, 1, 7, 9)
        );
    }
}
