//! Which spools a cluster has, and which of them should hold an object.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::lane::ObjectId;
use crate::replica::State;

pub const LOG: &str = "spools";
/// A lane moves to other spools after this many records: often enough to spread a backlog over all the
/// disks, and seldom enough that connections are used again.
const RECORDS_PER_STAY: u64 = 256;

/// A spool directory, and where it was last served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub id: u64,
    pub address: SocketAddr,
    /// Holders with the same one may be lost together.
    pub machine: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Roster(pub BTreeMap<u64, Holder>);

impl State for Roster {
    type Change = Holder;

    fn apply(&mut self, holder: Holder) {
        self.0.retain(|_, other| other.address != holder.address);
        self.0.insert(holder.id, holder);
    }
}

/// Objects of a lane with the same stay rank the spools alike.
pub fn stay(object: ObjectId) -> u64 {
    object.born / RECORDS_PER_STAY
}

impl Roster {
    /// Every spool, in the order in which writers, menders and readers all try them. Agreement saves time,
    /// and nothing else depends on it.
    pub fn ranked(&self, lane: &str, object: ObjectId) -> Vec<Holder> {
        let key = u64::from(crc32fast::hash(lane.as_bytes())) << 32 ^ stay(object);
        let mut holders: Vec<_> = self.0.values().cloned().collect();
        holders.sort_by_cached_key(|holder| Rng::with_seed(key ^ holder.id).u64(..));
        holders
    }
}
