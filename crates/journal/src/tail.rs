//! Learning where an epoch ended.
//!
//! A released block is on all three disks, so one good disk knows. But a disk cannot know that it is not old.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::message::Listing;
use crate::planted::{Bug, planted};
use crate::world::ask;
use crate::{Block, Cluster, Epoch, Member, Reply, Request, Station};

/// What an epoch's holders say of its end.
pub struct Tail {
    /// The blocks that may have been released, though no holder knows that all three have them.
    pub unconfirmed: Range<Block>,
    /// The holders that answered with the epoch's own disks, as they then were.
    pub fenced: Vec<Member>,
    /// Those that did not answer.
    pub silent: Vec<SocketAddr>,
    /// Whether one has not restarted, and so knows all that it acknowledged.
    pub has_witness: bool,
    /// Whether another disk is at a holder's address. The holder's may then be elsewhere.
    pub is_shuffled: bool,
}

impl Tail {
    /// Fences an epoch's holders, and asks each once. A witness ends the wait for the others.
    pub async fn ask(cluster: &impl Cluster, station: Station, epoch: &Epoch) -> Self {
        let fence = async |holder: Member| {
            (holder, ask(cluster, holder.address, Request::Fence { station, epoch: epoch.id }).await)
        };
        let mut answers = FuturesUnordered::from_iter(epoch.holders.map(fence));
        let (mut released, mut sealed) = (epoch.first_sealed, BTreeSet::new());
        let (mut fenced, mut silent, mut has_witness, mut is_shuffled) =
            (Vec::new(), Vec::new(), false, false);
        while !has_witness && let Some((holder, answer)) = answers.next().await {
            let Ok(Reply::Listing(listing)) = answer else {
                silent.push(holder.address);
                continue;
            };
            has_witness = listing.member.process == holder.process || planted(Bug::Witness);
            let is_own = has_witness || is_own(&listing, epoch);
            is_shuffled |=
                holder.disk.map_or(listing.released == 0, |disk| Some(disk) != listing.member.disk);
            if is_own {
                released = released.max(listing.released);
                sealed.extend(listing.sealed);
                fenced.push(listing.member);
            }
        }
        let first_hole = (released..).find(|block| !sealed.contains(block)).expect("the list has an end");
        let end = sealed
            .last()
            .filter(|_| planted(Bug::FirstHole))
            .map_or(first_hole, |last| released.max(last + 1));
        silent.sort();
        Self { unconfirmed: released..end, fenced, silent, has_witness, is_shuffled }
    }

    /// Whether no later block was released, given that those before `mark` were.
    ///
    /// Two disks may be old or gone. So without a witness all three must answer, and one of them with its own disk.
    /// If those don't reach the mark, they are all old.
    pub fn is_proved(&self, mark: Block) -> bool {
        let is_all = self.silent.is_empty() || planted(Bug::Absent);
        self.has_witness || is_all && !self.fenced.is_empty() && self.unconfirmed.end >= mark
    }

    /// Whether the epoch can release no more, since another process has answered for one of its holders.
    pub fn is_over(&self) -> bool {
        self.silent.len() < 3
    }
}

fn is_own(listing: &Listing, epoch: &Epoch) -> bool {
    let is_it = |holder: &Member| match holder.disk {
        Some(_) => holder.disk == listing.member.disk,
        None => listing.has_station,
    };
    epoch.holders.iter().any(is_it)
}
