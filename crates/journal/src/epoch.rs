//! Who holds which of a station's blocks.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Block;

/// One life of a worker. After a restart it is outside every earlier epoch, so no fence needs to be on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where it is reached.
    pub address: SocketAddr,
    /// Drawn at random at each start.
    pub process: u64,
}

/// A record of a station's log. It lasts from its `start` until that of the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Drawn at random, so that a log which was restored from a backup never uses one again.
    pub id: u64,
    /// The first is the owner.
    pub holders: [Member; 3],
    /// Its first block.
    pub start: Block,
    /// The first block that its owner seals. Those before it are gaps, since no holder heard them.
    pub first_sealed: Block,
}

impl Epoch {
    pub(crate) fn addresses(&self) -> [SocketAddr; 3] {
        self.holders.map(|holder| holder.address)
    }
}

/// The index of the epoch that a block belongs to.
pub(crate) fn epoch_of(history: &[Epoch], block: Block) -> Option<usize> {
    history.partition_point(|epoch| epoch.start <= block).checked_sub(1)
}

/// The machines that may have blocks of an epoch: those that have copied them since, and its own holders.
pub(crate) fn keepers(history: &[Epoch], index: usize) -> Vec<SocketAddr> {
    let mut keepers = Vec::new();
    for address in history[index..].iter().rev().flat_map(Epoch::addresses) {
        keepers.extend((!keepers.contains(&address)).then_some(address));
    }
    keepers
}
