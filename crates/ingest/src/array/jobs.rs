//! The little that a holder needs of the cluster's own log, which it reads only then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kahn_journal::{Block, Station};
use kahn_protocol::ledger::{self, Event, EventKind, Job, JobChange, JobState, Ledger, LogTail, Record};
use kahn_store::Store;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use crate::Complaints;
use crate::array::map::{Bound, Change};
use crate::array::{Array, Binding};
use crate::packets::moment;

/// Some holder or other looks for jobs that are over about this often.
const SWEEP_EVERY: Duration = Duration::from_secs(4);

pub struct Jobs {
    store: Store,
    ledger: Mutex<Ledger>,
}

fn in_folder<'a>(ledger: &'a Ledger, folder: &str) -> Option<(&'a String, &'a Job)> {
    ledger.jobs.iter().find(|(_, job)| job.submission.folder == folder)
}

fn beginning(job: &Job, binding: &Binding) -> Option<JobChange> {
    job.antenna_token_bytes.is_none().then_some(JobChange::AntennasBegun(binding.token_bytes))
}

impl Jobs {
    pub fn new(store: Store) -> Self {
        Self { store, ledger: Mutex::default() }
    }

    async fn ledger(&self) -> Result<MutexGuard<'_, Ledger>> {
        let mut ledger = self.ledger.lock().await;
        let tail = self.store.log().read(ledger.index + 1).await?;
        ledger.catch_up(&LogTail { snapshot: tail.snapshot, records: tail.records })?;
        Ok(ledger)
    }

    /// A large job's state takes megabytes.
    pub async fn forget(&self) {
        *self.ledger.lock().await = Ledger::default();
    }

    /// The block after the last of a station's that any job's checkpoint has used, or whose gaps are in the events of
    /// a job that still reads.
    pub async fn mark(&self, array: &Array, station: Station) -> Result<Block> {
        let (ledger, log) = (self.ledger().await?, array.log().await?);
        log.refresh().await?;
        let array = &log.view().state;
        let mark = |(folder, Bound { binding, logged, needed, .. }): (&String, &Bound)| {
            let (_, job) = in_folder(&ledger, folder)?;
            let sources = job.submission.live_sources.iter();
            let readers = sources.filter(|(_, name)| binding.stations.get(name) == Some(&station));
            let tokens = readers.clone().map(|(id, _)| job.reached.get(id).copied().unwrap_or(0)).max()?;
            // A holder may have died between an event and its note of that.
            let placed = readers.filter_map(|(_, name)| job.gaps_told.get(name).copied());
            // Once a job needs nothing, its log may pass over blocks that were never released.
            let told = needed.map_or(0, |_| placed.fold(logged.to, u64::max));
            let bytes = tokens.checked_mul(binding.token_bytes).unwrap_or(0).max(told);
            let bytes = array.cut(folder, station).map_or(bytes, |cut| cut.at.min(bytes));
            (bytes > 0).then(|| binding.blocks(bytes).end)
        };
        Ok(array.jobs.iter().filter_map(mark).max().unwrap_or(0))
    }

    /// What `look` finds in a job, unless that has been removed.
    pub async fn look<T>(&self, folder: &str, look: impl FnOnce(&Job) -> T) -> Result<Option<T>> {
        Ok(in_folder(&*self.ledger().await?, folder).map(|(_, job)| look(job)))
    }

    /// Logs the event, if any, that `make` makes in view of the job as it then is.
    pub async fn report(
        &self,
        folder: &str,
        binding: &Binding,
        make: impl Fn(&Job) -> Option<EventKind>,
    ) -> Result<()> {
        self.report_gaps(folder, binding, 0, make).await
    }

    /// The same, for an event that counts its sources' gaps up to an offset, even those that it does not place.
    pub async fn report_gaps(
        &self,
        folder: &str,
        binding: &Binding,
        counted_to: u64,
        make: impl Fn(&Job) -> Option<EventKind>,
    ) -> Result<()> {
        self.change(folder, |job, time| {
            let Some(kind) = make(job) else { return vec![] };
            let told = match &kind {
                EventKind::Gap { ranges, .. } if !ranges.is_empty() => ranges
                    .iter()
                    .map(|(source, gaps)| {
                        (source.clone(), gaps.last().map_or(0, |last| last[1]).max(counted_to))
                    })
                    .collect(),
                EventKind::Lost { .. } => BTreeMap::new(),
                _ => return vec![JobChange::Report(Event { time, kind })],
            };
            beginning(job, binding)
                .into_iter()
                .chain([JobChange::ReportGaps(Event { time, kind }, told)])
                .collect()
        })
        .await
    }

    /// Tells a job that waits for its start that its antennas have come to it.
    pub async fn report_beginning(&self, folder: &str, binding: &Binding) -> Result<()> {
        self.change(folder, |job, _| {
            Vec::from_iter(beginning(job, binding).filter(|_| !job.state.is_final()))
        })
        .await
    }

    /// Logs the changes that `make` makes in view of the job and the time.
    async fn change(&self, folder: &str, make: impl Fn(&Job, f64) -> Vec<JobChange>) -> Result<()> {
        loop {
            let (ledger, time) = (self.ledger().await?, moment().date.as_secs_f64());
            let Some((name, job)) = in_folder(&ledger, folder) else { return Ok(()) };
            let changes =
                Vec::from_iter(make(job, time).into_iter().map(|it| ledger::Change::Job(name.clone(), it)));
            if changes.is_empty() {
                return Ok(());
            }
            let record = ledger::encode(&Record { author: crate::unique(), time, changes });
            if self.store.log().append(ledger.index + 1, record).await? {
                return Ok(());
            }
        }
    }

    /// Frees what jobs keep that have finished, or have been removed.
    pub async fn release_spent(self: Arc<Self>, array: Array) {
        let (log, mut complaints) = (array.log().await.expect("it is open"), Complaints::default());
        loop {
            let machines = log.view().state.machines();
            sleep(SWEEP_EVERY.mul_f64((2.0 * fastrand::f64() * machines as f64).max(0.5))).await;
            // A job is submitted before it is bound, so the bindings are listed first.
            let folders = Vec::from_iter(log.view().state.jobs.keys().cloned());
            for folder in folders {
                if let Err(error) = self.release_if_spent(&array, folder).await {
                    complaints
                        .make(format_args!("cannot tell whether jobs still need their samples: {error:#}"));
                }
            }
            self.forget().await;
        }
    }

    pub async fn release_if_spent(&self, array: &Array, folder: String) -> Result<()> {
        match self.look(&folder, |job| job.state).await? {
            Some(JobState::Finished) => {
                array.trim(&folder, |_| u64::MAX).await?;
                array.end_finished(&folder).await
            }
            Some(_) => Ok(()),
            None => {
                self.store.confirm_current().await?;
                let log = array.log().await?;
                log.change(|array| {
                    Ok(array.jobs.contains_key(&folder).then(|| Change::Forget(folder.clone())))
                })
                .await
            }
        }
    }
}
