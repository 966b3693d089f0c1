//! Keeping a job's doubted samples until it is removed. Each listener copies its own to the job's folder.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kahn_journal::{Cluster, Holder, Reply, Request, Station, blocks};
use tokio::time::sleep;

use super::Array;
use super::jobs::Jobs;
use super::map::Bound;
use super::service::Machine;
use crate::Complaints;
use crate::replica::{decode, encode};

const SECOND: Duration = Duration::from_secs(1);
/// A listener sets no frame aside that is this far behind.
const FINAL_AFTER: Duration = Duration::from_secs(7);
/// The disks keep what a job still needs, so copying keeps only this far ahead of that. A stopped job's then ends.
const LEAD: Duration = Duration::from_secs(30);

/// One second of a station: runs of samples, each with its position.
type Runs = Vec<(u64, Bytes)>;

fn folder_of(folder: &str, station: Station) -> String {
    format!("{folder}/doubted/{station}")
}

impl Array {
    /// The next samples that a worker has set aside among these positions, which it moves on.
    pub(super) async fn next_aside(
        &self,
        worker: SocketAddr,
        request: impl Fn(Range<u64>) -> Request,
        within: &mut Range<u64>,
    ) -> Result<Option<(u64, Bytes)>> {
        if within.is_empty() {
            return Ok(None);
        }
        match self.ask_holder(worker, request(within.clone())).await {
            Some(Reply::Aside(start, samples)) => {
                let (first, last) = (start.max(within.start), within.end.min(start + samples.len() as u64));
                within.start = last;
                Ok(Some((first, samples.slice((first - start) as usize..(last - start) as usize))))
            }
            Some(_) => Ok(None),
            None => bail!("{worker} has stopped answering; try again"),
        }
    }

    /// Hands over what the store, and the workers that answer, have of a job's doubted samples, each piece with the
    /// offset that it claimed. Several listeners give the same piece.
    pub async fn read_doubted(
        &self,
        folder: &str,
        mut take: impl FnMut(&str, u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some((binding, map)) = self.binding(folder).await?.zip(self.map().await?) else { return Ok(()) };
        let (origin, end) = (binding.origin(), binding.origin() + binding.length.unwrap_or(u64::MAX / 4));
        // A disk may free its samples once they are copied, so the store comes last.
        for (worker, status) in self.ask_holders(map.machines(), 0..0).await {
            for (source, &station) in binding.stations.iter().filter(|it| status.stations.contains_key(it.1))
            {
                let mut within = origin..end;
                while let Some((position, samples)) =
                    self.next_aside(worker, |within| Request::Aside { station, within }, &mut within).await?
                {
                    take(source, position - origin, &samples)?;
                }
            }
        }
        let store = &self.0.links.store;
        let names = store.sizes(&format!("{folder}/doubted")).await?;
        for (source, &station) in &binding.stations {
            let prefix = folder_of(folder, station) + "/";
            for name in names.keys().filter(|it| it.starts_with(&prefix)) {
                let bytes = store.get(name).await?;
                ensure!(name.ends_with(&format!("-{:08x}", crc32fast::hash(&bytes))), "{name} is damaged");
                for (position, samples) in decode::<Runs>(&bytes)?.into_iter().filter(|it| it.0 < end) {
                    take(
                        source,
                        position - origin,
                        &samples[..samples.len().min((end - position) as usize)],
                    )?;
                }
            }
        }
        Ok(())
    }

    /// No log names a job's doubted samples, so a copy of the store is compared with its original, unless that is gone.
    pub(crate) async fn originals_doubted_objects(&self, folder: &str) -> BTreeMap<String, u64> {
        self.0.links.store.sizes_in_original(&format!("{folder}/doubted")).await.unwrap_or_default()
    }

    /// Copies this worker's doubted samples to the folders of their jobs. It never returns.
    pub(super) async fn keep_copying_doubted(
        self,
        holder: Arc<Holder<Machine>>,
        jobs: Arc<Jobs>,
        me: SocketAddr,
    ) {
        let (log, mut complaints) = (self.log().await.expect("it is open"), Complaints::default());
        let mut reached = BTreeMap::<String, BTreeMap<Station, u64>>::new();
        let mut salvages = 0;
        loop {
            sleep(SECOND).await;
            let now = holder.salvages();
            if std::mem::replace(&mut salvages, now) != now {
                reached.clear();
            }
            let bound = log.view().state.jobs.clone();
            reached.retain(|folder, _| bound.contains_key(folder));
            for (folder, job) in &bound {
                let reached = reached.entry(folder.clone()).or_default();
                if let Err(error) = self.copy_doubted((&holder, me), &jobs, folder, job, reached).await {
                    complaints
                        .make(format_args!("cannot copy doubted samples to the store for now: {error:#}"));
                }
            }
        }
    }

    async fn copy_doubted(
        &self,
        (holder, me): (&Holder<Machine>, SocketAddr),
        jobs: &Jobs,
        folder: &str,
        job @ Bound { binding, logged, .. }: &Bound,
        reached: &mut BTreeMap<Station, u64>,
    ) -> Result<()> {
        let (rate, origin, store) = (binding.rate(), binding.origin(), &self.0.links.store);
        let used = job.unmoved().map_or(binding.length.unwrap_or(logged.to), |it| it + rate.bytes(LEAD));
        let end = origin + used.min(binding.length.unwrap_or(u64::MAX));
        for &station in binding.stations.values() {
            while let Some((first, over)) =
                holder.next_aside(station, *reached.get(&station).unwrap_or(&origin))
            {
                let second = first / rate.bytes(SECOND);
                let until = (second + 1) * rate.bytes(SECOND);
                if first >= end
                    || rate.block(until) + blocks(FINAL_AFTER) > over.unwrap_or(self.0.links.date())
                {
                    break;
                }
                let (mut runs, mut within) = (Vec::<(u64, Vec<u8>)>::new(), first..until);
                while let Some((position, samples)) =
                    self.next_aside(me, |within| Request::Aside { station, within }, &mut within).await?
                {
                    match runs.last_mut().filter(|(start, run)| start + run.len() as u64 == position) {
                        Some((_, run)) => run.extend_from_slice(&samples),
                        None => runs.push((position, samples.into())),
                    }
                }
                if !runs.is_empty() {
                    // Listeners that have heard the same frames store one object.
                    let bytes =
                        encode(&Runs::from_iter(runs.into_iter().map(|(start, run)| (start, run.into()))));
                    let name =
                        format!("{}/{second}-{:08x}", folder_of(folder, station), crc32fast::hash(&bytes));
                    store.put_again(&name, vec![bytes]).await?;
                    if jobs.look(folder, |_| ()).await?.is_none() {
                        store.confirm_current().await?;
                        return store.delete(&name).await.context("its job was removed meanwhile");
                    }
                }
                reached.insert(station, until);
            }
        }
        Ok(())
    }
}
