//! The copy of the map on a worker's disk, by which it listens until it can read the store.
//!
//! The design is explained in `journal/decisions/listening-without-the-store.md`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use kahn_journal::assembler::Statement;
use kahn_journal::{Block, Claim, Plan, Station};
use kahn_spectra::Spectra;
use serde::{Deserialize, Serialize};

use crate::array::map::{Array, Change};
use crate::array::{AntennaMap, Route};
use crate::lane::unless_absent;
use crate::replica::{decode, encode};

/// The map that a disk's worker followed last.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    /// The store, as the worker was given it.
    location: String,
    pub(super) cluster: String,
    pub(super) map: Arc<AntennaMap>,
    pub(super) statements: BTreeMap<Station, Statement>,
    /// The first segment that was written by this map while the store could not be asked about it.
    pub(super) unchecked_from: Option<u32>,
    /// The map's. An older memo ends before them.
    #[serde(deserialize_with = "unless_absent")]
    spectra: Option<Spectra>,
}

impl Memo {
    pub(super) fn of(location: &str, cluster: &str, array: &Array) -> Option<Self> {
        let (map, statements) = (array.map.clone()?, array.statements.clone());
        Some(Self {
            location: location.into(),
            cluster: cluster.into(),
            spectra: map.spectra.clone(),
            map,
            statements,
            unchecked_from: None,
        })
    }

    /// A disk's, if it is of the store at this location, and has this address listen. It blocks.
    pub fn read(directory: &Path, location: &str, address: SocketAddr) -> Option<Self> {
        let memo = Self::on(directory)?;
        (memo.location == location && !memo.map.listening(address).stations.is_empty()).then_some(memo)
    }

    pub(super) fn on(directory: &Path) -> Option<Self> {
        let mut memo: Self = decode(&kahn_disk::noted_map(directory)?).ok()?;
        Arc::make_mut(&mut memo.map).spectra.clone_from(&memo.spectra);
        Some(memo)
    }

    /// The stations of which it lets packets through that the present map does not.
    pub(super) fn outdated(&self, present: Option<&AntennaMap>) -> Vec<Station> {
        let AntennaMap { sideband, routes, .. } = &*self.map;
        let present = present.filter(|it| it.has_streams_of(&self.map) && it.sideband == *sideband);
        let holds = |station: &Station, old: &Route| {
            let new = present.and_then(|it| it.routes.get(station));
            new.is_some_and(|new| {
                new.group == old.group && old.senders.iter().all(|it| new.senders.contains(it))
            })
        };
        routes.iter().filter(|(station, old)| !holds(station, old)).map(|it| *it.0).collect()
    }

    /// A log that has gone back to a backup may have forgotten this map, whose listeners still have what they heard.
    pub(super) fn reminder(&self, array: &Array) -> Option<Change> {
        let (mut routes, outdated) = (self.map.routes.clone(), self.outdated(array.map.as_deref()));
        routes.retain(|station, _| !outdated.contains(station));
        array.recalling(&routes)
    }

    pub(super) fn write(&self, directory: &Path) -> Result<()> {
        kahn_disk::note_map(directory, &encode(self))
    }

    /// As [`Service::needed_memory`](super::Service::needed_memory).
    pub fn needed_memory(&self, address: SocketAddr) -> u64 {
        self.map.memory_of(address)
    }

    /// Jobs may have been submitted since, so it keeps everything.
    pub(super) fn plan(&self) -> Plan {
        let mut array = Array::default();
        (array.map, array.statements) = (Some(self.map.clone()), self.statements.clone());
        Plan {
            kept: [Claim { blocks: 0..Block::MAX, is_expendable: false }].into_iter().collect(),
            ..array.plan()
        }
    }
}
