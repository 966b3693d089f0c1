//! Which spools a cluster has, and which of them should hold an object.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::replica::State;

pub const LOG: &str = "spools";
/// The digits of a birth but for the last two. So a lane moves to other spools every 256 records: often enough
/// to spread a backlog over all the disks, and seldom enough that connections are used again.
const STAY_DIGITS: usize = 14;

/// A spool directory, and where it was last served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub id: u64,
    pub address: SocketAddr,
    /// Holders with the same one may be lost together.
    pub machine: String,
    pub takes_checkpoints: bool,
}

impl Holder {
    pub fn takes(&self, folder: &str) -> bool {
        self.takes_checkpoints || !is_checkpoints(folder)
    }
}

/// Any other folder on a spool is a lane's.
pub fn is_checkpoints(folder: &str) -> bool {
    folder.ends_with("/checkpoints")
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

/// The start of an object's name. Those of a folder with the same stay rank the spools alike.
pub fn stay<'a>(folder: &str, object: &'a str) -> &'a str {
    let start = match is_checkpoints(folder) {
        // One worker's part of one checkpoint.
        true => object.rsplit_once('-').map(|(part, _)| part),
        false => object.get(..STAY_DIGITS),
    };
    start.unwrap_or(object)
}

impl Roster {
    /// Every spool, in the order in which writers, menders and readers all try them. Agreement saves time,
    /// and nothing else depends on it.
    pub fn ranked(&self, folder: &str, object: &str) -> Vec<Holder> {
        let key = u64::from(crc32fast::hash(format!("{folder}/{}", stay(folder, object)).as_bytes()));
        let mut holders: Vec<_> = self.0.values().cloned().collect();
        holders.sort_by_cached_key(|holder| Rng::with_seed(key ^ holder.id).u64(..));
        holders
    }
}
