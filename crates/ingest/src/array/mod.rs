//! The workers' own journal of an array's antennas: its map, the jobs that read it, and the service that holds it.
//!
//! The rules are in [`kahn_journal`]. This is their network, log and disk.
//!
//! Its logs are stored as postcard. A listener's sign of life may end after its count.

mod accepted;
mod backlog;
mod bystander;
mod delays;
mod doubted;
mod ending;
mod gaps;
mod giving_up;
mod halts;
mod history;
mod jobs;
mod leaving;
mod links;
mod map;
mod progress;
mod proposal;
mod reading;
mod retuning;
mod service;
mod survey;

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use kahn_journal::{Cluster, Station, find_missing};
use kahn_retry::Domains;
use kahn_store::Store;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

pub use self::bystander::{Bystander, Held};
pub(crate) use self::ending::Purpose;
use self::jobs::Jobs;
pub use self::links::HOLDER_GREETING;
use self::links::Links;
pub use self::map::{AntennaMap, Binding, FOLLOWED_WITHIN, Route};
use self::map::{Bound, Change, Runs, UNCONFIRMED, is_same_stream};
pub use self::proposal::Proposal;
pub use self::service::{DiskSettings, Memo, Service, is_missing_frames};
use self::survey::CALLS_AT_ONCE;
pub use self::survey::DiskStatus;
use crate::Refused;
use crate::replica::Replica;

const NO_MAP: &str = "the cluster has no map of antennas";

/// A cluster's array of antennas. Clones share their connections.
#[derive(Clone)]
pub struct Array(Arc<Parts>);

struct Parts {
    links: Links,
    log: OnceCell<Arc<Replica<map::Array>>>,
    readers: Mutex<reading::Readers>,
    /// By the job's folder.
    accepted: tokio::sync::Mutex<HashMap<String, Arc<accepted::Index>>>,
    /// Until when the view of the log is fresh enough to read samples by.
    lease: tokio::sync::Mutex<Instant>,
    /// The workers that the leader hears, if it has said.
    members: watch::Sender<Option<BTreeSet<SocketAddr>>>,
}

impl Array {
    pub(crate) fn new(store: Store) -> Self {
        Self(Arc::new(Parts {
            links: Links::new(store),
            log: OnceCell::new(),
            readers: Mutex::default(),
            accepted: Default::default(),
            lease: Instant::now().into(),
            members: watch::Sender::new(None),
        }))
    }

    /// Has its calls to holders go over a worker's streams, which outlive their connections. It must have made none yet.
    pub fn call_over(&self, streams: Arc<kahn_transport::Streams>) {
        assert!(self.0.links.streams.set(streams).is_ok(), "it has called a holder already");
    }

    async fn log(&self) -> Result<&Arc<Replica<map::Array>>> {
        let open = || async { Replica::open(self.0.links.store.named_log("array/map").await?).await };
        self.0.log.get_or_try_init(open).await
    }

    /// The map, if the cluster has one.
    pub async fn map(&self) -> Result<Option<Arc<AntennaMap>>> {
        let log = self.log().await?;
        log.refresh().await?;
        Ok(log.view().state.map.clone())
    }

    /// Workers follow the new map within a second. What a job still needs must stay in it.
    pub async fn set_map(&self, map: AntennaMap) -> Result<()> {
        map.check()?;
        let old = self.map().await?;
        // Nothing more would be released for these jobs, and the disks would keep all while their gaps waited for that.
        let mut spent = self.log().await?.view().state.jobs.clone();
        spent.retain(|_, job| job.needed.is_none() && fits(&job.binding, &map).is_err());
        for folder in spent.keys() {
            self.end_finished(folder).await?;
        }
        if old.is_some_and(|old| old.sample_rate != map.sample_rate) {
            // Holders place gaps by the map's rate, so this is the last chance for finished jobs' gaps.
            let folders = Vec::from_iter(self.log().await?.view().state.jobs.keys().cloned());
            for folder in folders {
                self.log_gaps(&folder).await?;
            }
        }
        let decide = |array: &map::Array| {
            for (folder, job) in array.jobs.iter().filter(|(_, job)| job.needed.is_some()) {
                fits(&job.binding, &map)
                    .with_context(|| Refused(format!("the job in {folder} reads the array")))?;
            }
            let is_retuned =
                array.map.as_ref().is_some_and(|old| !is_same_stream(&old.spectra, &map.spectra));
            if is_retuned && array.retuned_at != Some(UNCONFIRMED) {
                return Ok(Some(Change::RetunedAt(UNCONFIRMED)));
            }
            Ok((array.map.as_deref() != Some(&map)).then(|| Change::map(map.clone(), self.0.links.date())))
        };
        let log = self.log().await?;
        log.change(decide).await?;
        if log.view().state.retuned_at == Some(UNCONFIRMED) {
            log.change(decide).await?;
            self.confirm_retuning().await?;
        }
        Ok(())
    }

    /// The failure domains by which holders choose who stands in for a listener.
    pub async fn domains(&self) -> Result<Arc<Domains>> {
        let log = self.log().await?;
        log.refresh().await?;
        Ok(log.view().state.domains.clone())
    }

    /// Replaces those.
    pub async fn set_domains(&self, domains: Domains) -> Result<()> {
        let decide =
            |array: &map::Array| Ok((*array.domains != domains).then(|| Change::Domains(domains.clone())));
        self.log().await?.change(decide).await
    }

    /// Refuses a binding that the map cannot serve.
    pub async fn check_binding(&self, binding: &Binding) -> Result<()> {
        fits(binding, &*self.map().await?.ok_or(Refused(NO_MAP.into()))?)
    }

    /// Refuses a Unix second at which the map had other spectra.
    pub async fn check_start(&self, start: u64) -> Result<()> {
        let log = self.log().await?;
        log.refresh().await?;
        log.view().state.check_start(start)
    }

    /// The Unix second from which the workers that answer hold the rest of what a binding reads, if they do not hold all of
    /// it. With it comes one that may have the beginning, unless some of that is surely gone.
    /// Nothing is known of a station whose holders are not at work.
    pub async fn missing_until(&self, binding: &Binding) -> Option<(u64, Option<SocketAddr>)> {
        let find = |&station: &Station| find_missing(&self.0.links, station, binding.blocks(u64::MAX));
        let found = stream::iter(binding.stations.values()).map(find).buffer_unordered(CALLS_AT_ONCE);
        let runs = Vec::from_iter(found.collect::<Vec<_>>().await.into_iter().flatten().flatten());
        let silent = runs.iter().map(|run| run.silent).min()?;
        let ends =
            runs.iter().filter(|run| run.silent.is_some() == silent.is_some()).map(|run| run.blocks.end);
        Some((ends.max()?.div_ceil(10), silent))
    }

    /// What was given up earlier is in the job's events before it can read anything.
    pub(crate) async fn bind(&self, folder: &str, binding: Binding) -> Result<()> {
        ensure!(
            (1..=u32::MAX.into()).contains(&binding.start),
            Refused("the start must be in Unix seconds".into())
        );
        let accepted = match self.binding(folder).await? {
            None => self.store_accepted(folder, &binding).await?,
            Some(_) => None,
        };
        let decide = |array: &map::Array, told: &Runs| {
            if let Some(job) = array.jobs.get(folder) {
                let is_same = Binding { length: binding.length, ..Binding::clone(&job.binding) } == binding;
                ensure!(
                    is_same,
                    Refused("the job already reads other antennas, or from another start".into())
                );
                return Ok(None);
            }
            fits(&binding, array.map.as_ref().ok_or(Refused(NO_MAP.into()))?)?;
            array.check_start(binding.start)?;
            Ok((array.lost == *told).then(|| Change::bind(folder.into(), binding.clone(), accepted.clone())))
        };
        let (log, mut told) = (self.log().await?, Runs::new());
        loop {
            log.change(|array| decide(array, &told)).await?;
            if self.known_binding(folder).is_some() {
                return Ok(());
            }
            told = log.view().state.lost.clone();
            let jobs = Jobs::new(self.0.links.store.clone());
            jobs.report_given_up(folder, &Bound::new(binding.clone()), &told).await?;
        }
    }

    /// Says whether the samples that a bound job keeps are overwritten before any other job loses one.
    pub async fn set_expendable(&self, folder: &str, is_so: bool) -> Result<()> {
        let decide = |array: &map::Array| {
            let is_news = array.jobs.contains_key(folder) && array.expendable.contains(folder) != is_so;
            Ok(is_news.then(|| Change::Expendable(folder.into(), is_so)))
        };
        self.log().await?.change(decide).await
    }

    /// Whether they were, when the log was last read.
    pub fn is_expendable(&self, folder: &str) -> bool {
        self.0.log.get().is_some_and(|log| log.view().state.expendable.contains(folder))
    }

    /// A job's binding, if the log had one when it was last read.
    pub(crate) fn known_binding(&self, folder: &str) -> Option<Arc<Binding>> {
        Some(self.0.log.get()?.view().state.jobs.get(folder)?.binding.clone())
    }

    /// How a job reads the array, if it does.
    pub async fn binding(&self, folder: &str) -> Result<Option<Arc<Binding>>> {
        self.log().await?.refresh().await?;
        Ok(self.known_binding(folder))
    }

    /// Lets the holders free what lies below the offset from which each source is `needed`.
    pub(crate) async fn trim(&self, folder: &str, needed: impl Fn(&str) -> u64) -> Result<()> {
        let decide = |array: &map::Array| {
            let Some(Bound { binding, needed: Some(before), .. }) = array.jobs.get(folder) else {
                return Ok(None);
            };
            let least = binding.stations.keys().map(|source| needed(source)).min().unwrap_or(u64::MAX);
            anyhow::Ok((least > *before).then(|| match least {
                u64::MAX => Change::Release(folder.into()),
                least => Change::Need(folder.into(), Some(least)),
            }))
        };
        let log = self.log().await?;
        log.refresh().await?;
        if decide(&log.view().state)?.is_some() {
            self.0.links.store.prepare_to_free().await?;
            log.change(decide).await?;
        }
        self.drop_spent_backlog(folder).await
    }
}

fn fits(binding: &Binding, map: &AntennaMap) -> Result<()> {
    let [wanted, heard] =
        [&binding.spectra, &map.spectra].map(|it| it.as_ref().map_or("samples".into(), ToString::to_string));
    ensure!(
        is_same_stream(&binding.spectra, &map.spectra),
        Refused(format!("the job takes {wanted}, and the map has {heard}"))
    );
    let (wanted, heard) = (binding.sample_rate, map.sample_rate);
    ensure!(
        wanted == heard,
        Refused(format!("the job takes {wanted} samples a second, and the map has {heard}"))
    );
    match binding.stations.iter().find(|(_, station)| !map.routes.contains_key(station)) {
        Some((source, station)) => {
            Err(Refused(format!("the map has no station {station}, for `{source}`")).into())
        }
        None => Ok(()),
    }
}
