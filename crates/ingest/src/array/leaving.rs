//! Whether the antennas can do without a worker.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kahn_journal::{Block, Epoch, Kept, Reply, Request, Station, backlog, hand_over, keepers};
use tokio::time::{Instant, sleep};

use super::Array;
use super::survey::by_station;
use crate::Complaints;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Far longer than a change of holders takes, after which copying begins.
const PATIENCE: Duration = Duration::from_secs(20);
/// What is left when one of three holders leaves, until the next has copied the blocks.
const COPIES_LEFT: usize = 2;
const STATIONS_AT_ONCE: usize = 16;

impl Array {
    /// Returns once others have a worker's samples: those that jobs keep, and the rest as far back as the others' disks
    /// reach. Fails if an antenna could not be held without it.
    /// Those that are `going` too don't count.
    pub async fn await_relief(&self, worker: SocketAddr, going: &[SocketAddr]) -> Result<()> {
        let (mut least, mut moved_at, mut complaints) = (usize::MAX, Instant::now(), Complaints::default());
        loop {
            let scarce = self.scarce_blocks(worker, going).await?;
            if scarce == 0 {
                return Ok(());
            } else if scarce < least {
                (least, moved_at) = (scarce, Instant::now());
            }
            let why =
                format!("{worker} keeps {scarce} blocks of samples that fewer than two other workers have");
            ensure!(moved_at.elapsed() < PATIENCE, "{why}, and nobody is copying them");
            complaints.make(format_args!("{why}; waiting for their copies"));
            sleep(LOOK_EVERY).await;
        }
    }

    async fn scarce_blocks(&self, worker: SocketAddr, going: &[SocketAddr]) -> Result<usize> {
        let Some(map) = self.map().await? else { return Ok(0) };
        // A worker that is slow to answer may still keep samples, so the stations' logs say whether it can.
        let mut histories = self.histories(map.routes.keys().copied().collect()).await?;
        let asked = map.machines().into_iter().chain([worker]).filter(|_| !map.routes.is_empty());
        let mut others = self.ask_holders(BTreeSet::from_iter(asked), 0..0).await;
        let stations = by_station(&others);
        let own = others.remove(&worker);
        let has_heard = |station: &Station| own.as_ref().is_some_and(|it| it.stations.contains_key(station));
        histories.retain(|it, history| keepers(history, 0).contains(&worker) || has_heard(it));
        let has_disk = own.is_some() || !histories.is_empty();
        others.retain(|other, _| !going.contains(other));
        if has_disk && map.machines().contains(&worker) {
            ensure!(
                others.len() >= 3,
                "the antennas need three workers with a disk, and the map has only {} others that answer",
                others.len()
            );
            for (station, route) in &map.routes {
                if route.listeners.contains(&worker)
                    && !route.listeners.iter().any(|it| others.contains_key(it))
                {
                    bail!(
                        "it listens to station {station}, and no other of its listeners answers; map that to others first"
                    );
                }
            }
        }
        let kept = &self.log().await?.view().state.kept();
        let counts = histories.iter().map(async |(&station, history)| {
            // Nobody may say how far it has come.
            let Some(released) = stations.get(&station).map(|known| known.released) else { return 1 };
            let scarce = self.scarce_of((worker, going), station, history, (kept, released)).await;
            let (needed, spent): (Vec<_>, Vec<_>) = scarce.into_iter().partition(|&it| kept.contains(it));
            let mut takers =
                Vec::from_iter(history.last().into_iter().flat_map(|it| it.holders.map(|it| it.address)));
            takers.retain(|it| *it != worker && !going.contains(it));
            let links = &self.0.links;
            let left = match needed.is_empty() && takers.len() >= COPIES_LEFT {
                true if !spent.is_empty() => {
                    tracing::warn!(
                        "{worker} hands on {} blocks of station {station} that no job keeps",
                        spent.len()
                    );
                    hand_over(links, (worker, station), history, &spent, &takers).await
                }
                _ => needed.len() + spent.len(),
            };
            left + backlog(links, (worker, station), history, released).await as usize
        });
        Ok(stream::iter(counts)
            .buffer_unordered(STATIONS_AT_ONCE)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .sum())
    }

    /// A worker's released blocks that too few others have, in order. If it doesn't answer, it is taken to have the kept
    /// ones. It asks itself again before it leaves.
    async fn scarce_of(
        &self,
        (worker, going): (SocketAddr, &[SocketAddr]),
        station: Station,
        history: &[Epoch],
        (kept, released): (&Kept, Block),
    ) -> Vec<Block> {
        let mut scarce = Vec::new();
        for (index, epoch) in history.iter().enumerate() {
            let within = epoch.first_sealed..history.get(index + 1).map_or(released, |next| next.start);
            let holdings = |holder| {
                let request = Request::Holdings { station, epoch: epoch.id, within: within.clone() };
                async move {
                    let Reply::Holdings(runs) = self.ask_holder(holder, request).await? else { return None };
                    Some(runs)
                }
            };
            let keepers = keepers(history, index);
            if within.is_empty() || !keepers.contains(&worker) {
                continue;
            }
            let own = match holdings(worker).await {
                Some(runs) => Vec::from_iter(runs.into_iter().flatten()),
                None => {
                    (within.start.max(kept.first())..within.end).filter(|&it| kept.contains(it)).collect()
                }
            };
            let others =
                keepers.into_iter().filter(|it| *it != worker && !going.contains(it) && !own.is_empty());
            let others = Vec::from_iter(join_all(others.map(holdings)).await.into_iter().flatten().flatten());
            let copies = |block: &Block| others.iter().filter(|run| run.contains(block)).count();
            scarce.extend(own.into_iter().filter(|it| copies(it) < COPIES_LEFT));
        }
        scarce
    }
}
