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
use serde::{Deserialize, Serialize};

use crate::array::AntennaMap;
use crate::array::map::Array;
use crate::replica::{decode, encode};

/// The map that a disk's worker followed last.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    /// The store, as the worker was given it.
    location: String,
    pub(super) cluster: String,
    pub(super) map: Arc<AntennaMap>,
    pub(super) statements: BTreeMap<Station, Statement>,
}

impl Memo {
    pub(super) fn of(location: &str, cluster: &str, array: &Array) -> Option<Self> {
        let (map, statements) = (array.map.clone()?, array.statements.clone());
        Some(Self { location: location.into(), cluster: cluster.into(), map, statements })
    }

    /// A disk's, if it is of the store at this location, and has this address listen. It blocks.
    pub fn read(directory: &Path, location: &str, address: SocketAddr) -> Option<Self> {
        let memo: Self = decode(&kahn_disk::noted_map(directory)?).ok()?;
        (memo.location == location && !memo.map.listening(address).stations.is_empty()).then_some(memo)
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
