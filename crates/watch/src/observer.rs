//! Looking at the cluster, on behalf of all viewers at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use kahn_client::{Client, NO_WORKER};
use kahn_ingest::{DiskStatus, Journal};
use kahn_process::Registry;
use kahn_process::engine::guarded;
use kahn_protocol::ledger::JobState;
use kahn_protocol::plan::Contact;
use kahn_protocol::usage::Usage;
use serde::Serialize;
use tokio::time::timeout;

use crate::job::{JobView, JobWatch, Reading};
use crate::troubles::disk_trouble;
use crate::workers::{Worker, WorkerRates};

/// Counters change once a second, so looking more often would show nothing new.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A page must be able to say that the store is down.
const PATIENCE: Duration = Duration::from_secs(3);
/// For all of a snapshot's readings together, since a scrape has 10 s.
const WHOLE_PATIENCE: Duration = Duration::from_secs(8);
/// Alarms that take longer to read are shown at the next look, if recent ones are known.
const ALARM_PATIENCE: Duration = Duration::from_millis(500);
/// A job that nobody has asked about for this long is no longer followed.
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// The cluster at one moment.
#[derive(Default, Serialize)]
pub struct Cluster {
    pub time: f64,
    /// Set if the log could not be read, so that the jobs are shown as they last were.
    pub store_trouble: Option<String>,
    /// Why there are no workers or counters to show.
    pub leader_trouble: Option<String>,
    /// The jobs that have not stopped come first, and then the newest.
    pub jobs: Vec<JobSummary>,
    pub workers: Vec<Worker>,
    pub disks: Option<DiskStatus>,
    /// Names the holders of the journal that don't answer.
    pub disk_trouble: Option<String>,
    #[serde(skip)]
    pub leader: Option<Contact>,
    /// When the log was read. Machines that are silent make `time` later.
    #[serde(skip)]
    log_time: f64,
    #[serde(skip)]
    usage: BTreeMap<String, Usage>,
}

#[derive(Serialize)]
pub struct JobSummary {
    pub name: String,
    pub state: JobState,
    pub saved_bytes: u64,
    pub stopped_at: Option<f64>,
}

/// Which jobs are wanted in full.
pub enum Wanted {
    Named(String),
    First,
    NotStopped,
}

pub struct Snapshot {
    pub cluster: Arc<Cluster>,
    pub jobs: Vec<Arc<JobView>>,
    /// Why a wanted job is missing.
    pub trouble: Option<String>,
}

struct Followed {
    watch: JobWatch,
    view: Option<Arc<JobView>>,
    wanted_at: Instant,
}

pub struct Observer {
    client: Client,
    /// For reading events and output, while the other goes on following the log.
    archive: Arc<Client>,
    registry: Registry,
    journal: Journal,
    cluster: Arc<Cluster>,
    looked_at: Option<Instant>,
    worker_rates: WorkerRates,
    /// By the network's object, since a name may be used again, and a job may be mended.
    followed: BTreeMap<String, Followed>,
}

impl Observer {
    pub async fn open(location: &str, registry: Registry) -> Result<Self> {
        let client = Client::open_or_create(location).await?;
        let (archive, journal) =
            (Arc::new(Client::open(location).await?), Journal::new(client.store().clone()));
        let (cluster, worker_rates, followed) = Default::default();
        Ok(Self { client, archive, registry, journal, cluster, looked_at: None, worker_rates, followed })
    }

    /// A client of the same store, which doesn't follow the log.
    pub fn archive(&self) -> &Arc<Client> {
        &self.archive
    }

    pub async fn snapshot(&mut self, wanted: Wanted) -> Snapshot {
        let deadline = Deadline(Instant::now() + WHOLE_PATIENCE);
        let is_stale = self.looked_at.is_none_or(|at| at.elapsed() >= FRESH_FOR);
        if is_stale {
            self.cluster = Arc::new(self.look(deadline).await);
            self.followed.retain(|_, followed| followed.wanted_at.elapsed() < FORGET_AFTER);
            self.followed.values_mut().for_each(|followed| followed.view = None);
        }
        let mut snapshot = Snapshot { cluster: self.cluster.clone(), jobs: vec![], trouble: None };
        let jobs = self.cluster.jobs.iter();
        let names = match wanted {
            Wanted::Named(name) => vec![name],
            Wanted::First => jobs.take(1).map(|job| job.name.clone()).collect(),
            Wanted::NotStopped => {
                jobs.filter(|job| !job.state.has_stopped()).map(|job| job.name.clone()).collect()
            }
        };
        for name in names {
            match self.job(&name, deadline).await {
                Ok(view) => snapshot.jobs.push(view),
                Err(error) => snapshot.trouble = Some(format!("{error:#}")),
            }
        }
        if is_stale {
            self.looked_at = Some(Instant::now());
        }
        snapshot
    }

    async fn look(&mut self, deadline: Deadline) -> Cluster {
        let store_trouble =
            deadline.promptly(self.client.refresh()).await.err().map(|error| format!("{error:#}"));
        let unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let log_time = unix_time();
        if let Some(trouble) = &store_trouble {
            self.client.note_log_trouble(format!("the log could not be read: {trouble}"));
        }
        // While the log is out of reach, the last leader may well be alive.
        let leader = if store_trouble.is_some() { self.client.ledger().leader } else { self.client.leader() };
        let overview =
            async { kahn_runtime::overview(self.client.store(), leader.context(NO_WORKER)?).await };
        let (overview, disks) =
            tokio::join!(deadline.promptly(overview), deadline.promptly(self.journal.array().disk_status()));
        let (workers, usage, leader_trouble) = match overview {
            Ok(overview) => (overview.workers, overview.jobs, None),
            Err(error) => (vec![], BTreeMap::new(), Some(format!("{error:#}"))),
        };
        let disks = disks.ok().flatten();
        let disk_trouble = disks.as_ref().and_then(|disks| disk_trouble(disks, None));
        let statuses = self.client.ledger().jobs.keys().filter_map(|name| self.client.status(name).ok());
        let mut jobs = Vec::from_iter(statuses.map(|status| JobSummary {
            name: status.name.into(),
            state: status.state,
            saved_bytes: status.saved_bytes(),
            stopped_at: status.stopped_at,
        }));
        let recency = |job: &JobSummary| job.stopped_at.unwrap_or(f64::INFINITY);
        jobs.sort_by(|left, right| recency(right).total_cmp(&recency(left)));
        Cluster {
            time: unix_time(),
            log_time,
            store_trouble,
            leader_trouble,
            jobs,
            workers: self.worker_rates.update(workers),
            disks: disks.map(|disks| disks.naming_job(self.client.ledger())),
            disk_trouble,
            leader,
            usage,
        }
    }

    async fn job(&mut self, name: &str, deadline: Deadline) -> Result<Arc<JobView>> {
        let (job, status) = (self.client.job(name)?, self.client.status(name)?);
        let (folder, key) = (&job.submission.folder, &job.submission.network.object);
        if !self.followed.contains_key(key) {
            let watch = deadline
                .promptly(JobWatch::new(&self.client, job, &self.registry))
                .await
                .context("cannot read the network")?;
            self.followed.insert(key.clone(), Followed { watch, view: None, wanted_at: Instant::now() });
        }
        let followed = self.followed.get_mut(key).expect("it was just added");
        followed.wanted_at = Instant::now();
        if let Some(view) = &followed.view {
            return Ok(view.clone());
        }
        followed.watch.read_events(&self.archive, job).await;
        let progress = crate::input_progress(&self.archive, &self.journal, job);
        let live = async { tokio::try_join!(progress, self.journal.array().binding(folder)) };
        let (journal, binding) = match job.submission.live_sources.is_empty() {
            true => (None, None),
            false => deadline.promptly(live).await.ok().unzip(),
        };
        let binding = binding.flatten();
        let disks = binding.as_ref().and(self.cluster.disks.as_ref());
        let usage = self.cluster.usage.get(name);
        let views = followed.watch.views.clone().map(|views| (views, Arc::new(job.clone())));
        if let Some((views, job)) = views.as_ref().filter(|_| job.state == JobState::Running) {
            let patience = if views.known_alarms().is_some() { ALARM_PATIENCE } else { PATIENCE };
            _ = timeout(deadline.within(patience), views.read_alarms(&self.archive, job)).await;
        }
        let workers = &self.cluster.workers;
        let reading = Reading {
            time: self.cluster.time,
            job,
            status,
            usage,
            journal,
            disks,
            log_time: self.cluster.log_time,
            binding,
            log_trouble: self.cluster.store_trouble.clone(),
            views,
            workers,
        };
        // One job must not take the others' page and metrics with it.
        let view = guarded(|| Ok(followed.watch.view(reading))).context("the job cannot be shown")?;
        Ok(followed.view.insert(Arc::new(view)).clone())
    }
}

#[derive(Clone, Copy)]
struct Deadline(Instant);

impl Deadline {
    fn within(self, patience: Duration) -> Duration {
        patience.min(self.0.saturating_duration_since(Instant::now()))
    }

    async fn promptly<T>(self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let patience = self.within(PATIENCE);
        timeout(patience, request)
            .await
            .ok()
            .with_context(|| format!("no answer in {:.0} s", patience.as_secs_f64()))?
    }
}
