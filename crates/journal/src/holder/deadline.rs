//! Giving a listener up, once waiting for it is about to cost newer samples.
//!
//! A job that waits for one antenna frees no other's, so the disks that fill first may be any in the map.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::reach::CENSUS_AT_ONCE;
use super::{Holder, Plan};
use crate::world::announce;
use crate::{BLOCK_TIME, Epoch, HolderStatus, Notice, Reply, Request, Station, World};

/// A job that goes on frees the disks only after two checkpoints, for which it needs about so many blocks' time.
const BLOCKS_TO_FREE: u64 = 300;

impl<W: World> Holder<W> {
    /// Has this epoch do without the absent, if the disks are nearly full.
    pub(super) async fn give_up_if_due(&self, station: Station, epoch: &Epoch, listener: SocketAddr) {
        if self.can_wait().await {
            return;
        }
        let give_up = |history: &mut Vec<Epoch>| {
            history.iter_mut().filter(|it| it.id == epoch.id).for_each(|it| it.gives_up = true)
        };
        if let Ok(history) = self.world.amend(station, give_up).await {
            self.world.notice(station, Notice::GaveUp(listener));
            announce(&self.world, station, &history).await;
        }
    }

    /// All of a machine's stations share an answer, which holds for half of the time that it found.
    async fn can_wait(&self) -> bool {
        let mut until = self.can_wait_until.lock().await;
        if *until <= Some(Instant::now()) {
            let spare = self.blocks_to_spare().await.unwrap_or(BLOCKS_TO_FREE);
            if spare == 0 {
                return false;
            }
            *until = Some(Instant::now() + BLOCK_TIME * (spare / 2).min(BLOCKS_TO_FREE) as u32);
        }
        true
    }

    async fn blocks_to_spare(&self) -> Option<u64> {
        let mut machines = self.lock().plan.machines.clone();
        machines.retain(|&it| !self.is_silent(it));
        let ask = |address| async move {
            let Ok(Reply::Status(it)) = self.ask(address, Request::Status(0..0)).await else { return None };
            Some((address, it))
        };
        let answers: Vec<_> =
            stream::iter(machines).map(ask).buffer_unordered(CENSUS_AT_ONCE).collect().await;
        Some(self.lock().plan.leeway(&answers.into_iter().flatten().collect())?.spare)
    }
}

/// How near the disks are to dropping samples, in blocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leeway {
    /// How long jobs can stand still, and yet free room in time.
    pub spare: u64,
    /// The room that is left after that.
    pub margin: u64,
}

impl HolderStatus {
    /// It has none while it holds no station.
    fn leeway(&self) -> Option<Leeway> {
        let per_block = self.bytes_per_second * BLOCK_TIME.as_millis() as u64 / 1000;
        let (all, kept) = (self.capacity_bytes.checked_div(per_block)?, self.kept_bytes / per_block);
        let margin = BLOCKS_TO_FREE.min(all / 3);
        Some(Leeway { spare: all.saturating_sub(kept + margin), margin })
    }
}

impl Plan {
    /// That of the antenna which is the first to have no listener that keeps it, as far as these holders tell.
    fn leeway(&self, holders: &BTreeMap<SocketAddr, HolderStatus>) -> Option<Leeway> {
        let of = |listener: &SocketAddr| holders.get(listener)?.leeway();
        self.listeners.values().filter_map(|listeners| listeners.iter().filter_map(of).max()).min()
    }

    /// That, and the same until any listener drops what it alone may hear, or under three disks have room. Those two
    /// leave out a disk that is too small even for the last so many blocks, since freeing older ones cannot help it.
    pub fn leeways(&self, holders: &BTreeMap<SocketAddr, HolderStatus>, blocks: u64) -> Vec<Leeway> {
        let mut all = Vec::from_iter(holders.values());
        all.sort_by_key(|it| it.leeway().map(Reverse));
        let disks =
            self.listeners.values().flatten().filter_map(|it| holders.get(it)).chain(all.get(2).copied());
        let can_be_helped = |it: &&HolderStatus| {
            HolderStatus { kept_bytes: 0, stations: BTreeMap::new(), refusals: Default::default(), ..**it }
                .leeway()
                .is_some_and(|it| it.spare > blocks)
        };
        disks.filter(can_be_helped).filter_map(HolderStatus::leeway).chain(self.leeway(holders)).collect()
    }
}
