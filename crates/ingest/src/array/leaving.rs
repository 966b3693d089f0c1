//! Whether the jobs' antennas can do without a worker.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kahn_journal::{Block, Epoch, Reply, Request, Station, backlog};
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
    /// Returns once others have the samples that a worker keeps for jobs. Fails if jobs could not go on without it.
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
        let mut kept = BTreeMap::<Station, Range<Block>>::new();
        for job in self.log().await?.view().state.jobs.values() {
            let Some(needed) = job.needed else { continue };
            let from = job.binding.rate().block(job.binding.origin() + needed);
            let end = job.binding.blocks(u64::MAX).end;
            for &station in job.binding.stations.values() {
                let kept = kept.entry(station).or_insert(from..end);
                *kept = from.min(kept.start)..end.max(kept.end);
            }
        }
        // A worker that is slow to answer may still keep samples, so the stations' logs say whether it can.
        let mut histories = self.histories(kept.keys().copied().collect()).await?;
        let asked = map.machines().into_iter().chain([worker]).filter(|_| !kept.is_empty());
        let mut others = self.ask_holders(BTreeSet::from_iter(asked), 0..0).await;
        let stations = by_station(&others);
        let own = others.remove(&worker);
        let has_heard = |station: &Station| own.as_ref().is_some_and(|it| it.stations.contains_key(station));
        histories.retain(|it, history| kahn_journal::keepers(history, 0).contains(&worker) || has_heard(it));
        let has_disk = own.is_some() || !histories.is_empty();
        others.retain(|other, _| !going.contains(other));
        if has_disk && map.machines().contains(&worker) {
            ensure!(
                others.len() >= 3,
                "jobs' antennas need three workers with a disk, and the map has only {} others that answer",
                others.len()
            );
            for (station, route) in map.routes.iter().filter(|(station, _)| kept.contains_key(station)) {
                if route.listeners.contains(&worker)
                    && !route.listeners.iter().any(|it| others.contains_key(it))
                {
                    bail!("a job reads station {station}, and no other of its listeners answers");
                }
            }
        }
        let counts = histories.iter().map(async |(station, history)| match stations.get(station) {
            Some(known) => {
                let (kept, released) = (kept[station].clone(), known.released);
                self.scarce_of((worker, going), *station, history, kept.start..released).await
                    + backlog(&self.0.links, (worker, *station), history, (kept, released)).await as usize
            }
            // Nobody says how far it has come.
            None => 1,
        });
        Ok(stream::iter(counts)
            .buffer_unordered(STATIONS_AT_ONCE)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .sum())
    }

    async fn scarce_of(
        &self,
        (worker, going): (SocketAddr, &[SocketAddr]),
        station: Station,
        history: &[Epoch],
        kept: Range<Block>,
    ) -> usize {
        let (mut scarce, claims) =
            (0, self.0.log.get().map(|log| log.view().state.kept()).unwrap_or_default());
        for (index, epoch) in history.iter().enumerate() {
            let within = epoch.first_sealed.max(kept.start)
                ..history.get(index + 1).map_or(kept.end, |next| next.start);
            let holdings = |holder| {
                let request = Request::Holdings { station, epoch: epoch.id, within: within.clone() };
                async move {
                    let Reply::Holdings(runs) = self.ask_holder(holder, request).await? else { return None };
                    Some(runs)
                }
            };
            if within.is_empty() || !kahn_journal::keepers(history, index).contains(&worker) {
                continue;
            }
            let own = holdings(worker).await.unwrap_or(vec![within.clone()]);
            let others = kahn_journal::keepers(history, index)
                .into_iter()
                .filter(|it| *it != worker && !going.contains(it) && !own.is_empty());
            let others = Vec::from_iter(join_all(others.map(holdings)).await.into_iter().flatten().flatten());
            let copies = |block: &Block| others.iter().filter(|run| run.contains(block)).count();
            scarce += own
                .into_iter()
                .flatten()
                .filter(|it| claims.contains(*it) && copies(it) < COPIES_LEFT)
                .count();
        }
        scarce
    }
}
