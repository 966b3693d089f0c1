//! Who holds which of a station's blocks.

use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Block;
use crate::block::FAR;

/// One life of a worker. After a restart it is outside every earlier epoch, so no fence needs to be on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where it, or since then its disk, is reached.
    pub address: SocketAddr,
    /// Drawn at random at each start.
    pub process: u64,
    /// Its disk's id. Logs of format 1 lack it.
    pub disk: Option<u64>,
}

/// Why a stretch of blocks is not decided yet. Jobs that need it wait, and later blocks are released meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// The epoch before may have released some of it.
    Tail,
    /// A listener that was out of reach may have heard some of it.
    Frames,
    /// By the machines' date it is still to come.
    Future,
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
    /// The first block that its owner seals. Those before it are gaps, unless they are in `doubt`.
    pub first_sealed: Block,
    /// Why the blocks before `first_sealed` are not decided.
    pub doubt: Option<Doubt>,
    /// The present, when it was begun.
    pub began: Block,
    /// The listeners that did not answer then, in order.
    pub absent: Vec<SocketAddr>,
    /// Whether the operator has given up those.
    pub gives_up: bool,
}

impl Epoch {
    pub(crate) fn addresses(&self) -> [SocketAddr; 3] {
        self.holders.map(|holder| holder.address)
    }

    /// Whether a map of these machines names none of its holders.
    pub(crate) fn is_retired(&self, machines: &[SocketAddr]) -> bool {
        !self.addresses().iter().any(|holder| machines.contains(holder))
    }

    /// Whether any of these blocks lie before those that it seals.
    pub fn passes_over(&self, blocks: &Range<Block>) -> bool {
        self.start < blocks.end && blocks.start < self.first_sealed
    }

    /// Whether it passes over the present, to a time that is far ahead of it.
    pub(crate) fn leaps(&self, date: Block) -> bool {
        (self.start..self.first_sealed).contains(&(date + FAR / 2))
    }

    /// Its doubt, with that which format 1 could not record.
    pub(crate) fn doubt_at(&self, date: Block) -> Option<Doubt> {
        self.doubt.or((self.holders[0].disk.is_none() && self.leaps(date)).then_some(Doubt::Future))
    }
}

/// The index of the epoch that a block belongs to.
pub(crate) fn epoch_of(history: &[Epoch], block: Block) -> Option<usize> {
    history.partition_point(|epoch| epoch.start <= block).checked_sub(1)
}

/// The first block from this one on that is in doubt.
pub(crate) fn next_doubt(history: &[Epoch], block: Block) -> Option<Block> {
    let later = &history[epoch_of(history, block).unwrap_or(0)..];
    later.iter().find(|it| it.doubt.is_some() && it.first_sealed > block).map(|it| it.start.max(block))
}

/// Of the blocks before `end`, the end of the last that is not in doubt.
pub fn decided_end(history: &[Epoch], mut end: Block) -> Block {
    for epoch in history.iter().rev() {
        if epoch.first_sealed < end || epoch.doubt.is_none() && epoch.start < end {
            break;
        }
        end = epoch.start;
    }
    end
}

/// The machines that may have blocks of an epoch: those that have copied them since, and its own holders.
pub fn keepers(history: &[Epoch], index: usize) -> Vec<SocketAddr> {
    let mut keepers = Vec::new();
    for address in history[index..].iter().rev().flat_map(Epoch::addresses) {
        keepers.extend((!keepers.contains(&address)).then_some(address));
    }
    keepers
}

/// Addresses, for a message.
pub(crate) fn named(addresses: impl IntoIterator<Item = SocketAddr>) -> String {
    Vec::from_iter(addresses.into_iter().map(|address| address.to_string())).join(", ")
}
