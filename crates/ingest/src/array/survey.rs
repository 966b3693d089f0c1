//! Asking every holder how it is doing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use kahn_journal::{Cluster, Drops, HolderStatus, Reply, Request, Station, StationStatus};
use kahn_protocol::ledger::Ledger;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::Array;

pub(super) const CALLS_AT_ONCE: usize = 128;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A worker that the leader has given up gets only this long.
const ABSENTEE_WITHIN: Duration = Duration::from_millis(250);

/// The disks of the workers in the map. Bytes count every copy.
#[derive(Clone, Debug, Serialize)]
pub struct DiskStatus {
    /// How many answered.
    pub up: usize,
    /// How many did not.
    pub down: usize,
    /// What those that answered cannot free, since jobs keep it.
    pub kept_bytes: u64,
    /// What more they could keep.
    pub free_bytes: u64,
    /// How long the first to fill would last if jobs stood still, while antennas are heard.
    pub seconds_left: Option<u64>,
    /// The job that keeps the oldest samples: its folder, until [`DiskStatus::naming_job`].
    pub kept_for: Option<String>,
    /// The Unix second from which every antenna is still held.
    pub held_from: Option<u64>,
    /// The packets that listeners are dropping, with the last cause at the one that drops most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refused: Option<Drops>,
    /// Those that did not answer.
    #[serde(skip)]
    pub silent: Vec<SocketAddr>,
    /// The stations of which those are all the listeners.
    #[serde(skip)]
    pub unheard: Vec<Station>,
}

impl DiskStatus {
    /// Puts the name of the job in place of its folder.
    pub fn naming_job(self, ledger: &Ledger) -> Self {
        let keeper =
            ledger.jobs.iter().find(|(_, job)| Some(&job.submission.folder) == self.kept_for.as_ref());
        Self { kept_for: keeper.map(|(name, _)| name.clone()), ..self }
    }
}

impl Array {
    /// The status of each of these workers that answers and has a disk. Gaps are counted `within` these positions.
    pub async fn ask_holders(
        &self,
        workers: impl IntoIterator<Item = SocketAddr>,
        within: Range<u64>,
    ) -> BTreeMap<SocketAddr, HolderStatus> {
        let ask = |worker| {
            let call = self.ask_holder(worker, Request::Status(within.clone()));
            async move {
                let Some(Reply::Status(status)) = call.await else { return None };
                Some((worker, status))
            }
        };
        let answers = stream::iter(Vec::from_iter(workers)).map(ask).buffer_unordered(CALLS_AT_ONCE);
        answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Says which workers the leader hears, so that surveys, even those under way, hardly wait for any other.
    pub fn expect_only(&self, workers: BTreeSet<SocketAddr>) {
        self.0.members.send_replace(Some(workers));
    }

    pub(super) async fn ask_holder(&self, worker: SocketAddr, request: Request) -> Option<Reply> {
        let absence = async {
            sleep(ABSENTEE_WITHIN).await;
            let mut members = self.0.members.subscribe();
            _ = members.wait_for(|members| members.as_ref().is_some_and(|all| !all.contains(&worker))).await;
        };
        tokio::select! {
            biased;
            reply = timeout(ANSWER_WITHIN, self.0.links.call(worker, request)) => reply.ok()?.ok(),
            () = absence => None,
        }
    }

    /// How the disks are doing, if the cluster has a map.
    pub async fn disk_status(&self) -> Result<Option<DiskStatus>> {
        let Some(map) = self.map().await? else { return Ok(None) };
        let (machines, log) = (map.machines(), self.log().await?);
        let holders = self.ask_holders(machines.iter().copied(), HolderStatus::WITH_OLDEST).await;
        let free = |holder: &HolderStatus| holder.capacity_bytes.saturating_sub(holder.kept_bytes);
        let stations =
            by_station(&holders).into_iter().filter(|(station, _)| map.routes.contains_key(station));
        let oldest = stations.map(|(_, it)| it.oldest.unwrap_or(it.released)).max().filter(|&it| it > 0);
        let array = &log.view().state;
        let jobs = array.jobs.iter().filter(|(folder, _)| !array.expendable.contains(*folder));
        let keepers = jobs.filter_map(|(folder, job)| Some((job.kept()?.start, folder)));
        let is_silent = |worker: &SocketAddr| !holders.contains_key(worker);
        let unheard = map.routes.iter().filter(|(_, route)| route.listeners.iter().all(is_silent));
        let refusals = || holders.values().map(|holder| &holder.refusals).filter(|it| it.packets > 0);
        let packets = refusals().map(|it| it.packets).sum();
        Ok(Some(DiskStatus {
            refused: refusals().max_by_key(|it| it.packets).map(|it| Drops { packets, ..it.clone() }),
            silent: machines.iter().copied().filter(is_silent).collect(),
            unheard: unheard.map(|(&station, _)| station).collect(),
            up: holders.len(),
            down: machines.len() - holders.len(),
            kept_bytes: holders.values().map(|holder| holder.kept_bytes).sum(),
            free_bytes: holders.values().map(free).sum(),
            seconds_left: holders
                .values()
                .filter_map(|holder| free(holder).checked_div(holder.bytes_per_second))
                .min(),
            kept_for: keepers.min().map(|(_, folder)| folder.clone()),
            held_from: oldest.map(|block| block.div_ceil(10)),
        }))
    }
}

/// The most that any holder knows of each station.
pub(super) fn by_station(holders: &BTreeMap<SocketAddr, HolderStatus>) -> BTreeMap<Station, StationStatus> {
    let mut stations = BTreeMap::<_, StationStatus>::new();
    for (&station, one) in holders.values().flat_map(|holder| &holder.stations) {
        let all = stations.entry(station).or_default();
        all.current_in = all.current_in.or(one.current_in);
        all.recent_gaps = all.recent_gaps.max(one.recent_gaps);
        all.oldest = all.oldest.into_iter().chain(one.oldest).min();
        (all.released, all.gap_bytes) = (all.released.max(one.released), all.gap_bytes.max(one.gap_bytes));
    }
    stations
}
