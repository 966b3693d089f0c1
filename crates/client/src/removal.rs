//! Removing a job, in steps that can each be taken again.
//!
//! The design is explained in `journal/decisions/operating-commands.md`.

use std::time::Duration;

use anyhow::{Context, Result};
use kahn_protocol::ledger::{Change, Job, JobChange, JobState};

use crate::client::unix_time;
use crate::{Client, bad_input};

/// After a job is halted, its workers' puts may still arrive for about this long.
const LATE_PUT_SECONDS: f64 = 2.0;

impl Client {
    /// Forgets a job that has stopped, and deletes all of its objects. The log keeps the job's folder until
    /// that is empty, so any later call finishes what an interrupted one has left. One with the [name of those
    /// remains](name_of_remains) does only that.
    pub async fn remove(&mut self, name: &str) -> Result<()> {
        let is_half_removed = self
            .ledger()
            .removed
            .iter()
            .any(|(folder, removed)| removed == name || name_of_remains(folder) == name);
        let is_forgotten = |client: &Self| {
            client.record(name).is_err()
                && client.ledger().forgotten.values().any(|forgotten| forgotten == name)
        };
        match self.record(name).cloned() {
            Ok(job) => self.forget(name, &job).await?,
            Err(_) if is_forgotten(self) => {
                self.commit(|client| Ok(is_forgotten(client).then(|| Change::Remove(name.into())))).await?
            }
            Err(_) if is_half_removed => {}
            Err(unknown) => return Err(unknown),
        }
        for (folder, name) in self.ledger().removed.clone() {
            let emptied = self.empty(&folder).await;
            emptied.with_context(|| {
                format!("some objects of job `{name}` are left; run `kahn rm {}`", name_of_remains(&folder))
            })?;
        }
        self.store.log().refill_reserve().await;
        self.confirm_changes().await
    }

    /// Stops and removes the job of this folder, unless it has stopped or has a checkpoint beyond its live input's start.
    /// Returns whether it did.
    pub async fn withdraw(&mut self, name: &str, folder: &str) -> Result<bool> {
        let cancel = |job: &Job| {
            let has_used_input = job.checkpoint.iter().flat_map(|it| &it.fed).any(|&(_, offset)| offset > 0);
            let is_blank = job.submission.folder == folder && !has_used_input && !job.state.has_stopped();
            Ok(is_blank.then(|| Change::Job(name.into(), JobChange::Cancel)))
        };
        if !self.try_to_change_job(name, cancel).await? {
            return Ok(false);
        }
        self.remove(name).await.map(|()| true)
    }

    async fn forget(&mut self, name: &str, job: &Job) -> Result<()> {
        let removal = |job: &Job| match job.state.has_stopped() {
            true => Ok(Some(Change::Remove(name.into()))),
            false => Err(bad_input(format!(
                "job `{name}` has not stopped; run `kahn stop {name}` or `kahn cancel {name}` first"
            ))),
        };
        self.change_job(name, removal).await?;
        if job.state != JobState::Finished && job.origin.is_some() && self.leader().is_some() {
            let age = unix_time() - job.stopped_at.unwrap_or(0.0);
            tokio::time::sleep(Duration::from_secs_f64(
                (LATE_PUT_SECONDS - age).clamp(0.0, LATE_PUT_SECONDS),
            ))
            .await;
        }
        Ok(())
    }

    async fn empty(&mut self, folder: &str) -> Result<()> {
        self.patience.retry(|| self.store.remove_named_logs(folder)).await?;
        self.delete_folder(folder).await?;
        let emptied = || Change::Emptied(folder.into());
        self.commit(|client| Ok(client.ledger().removed.contains_key(folder).then(emptied))).await
    }
}

/// What to call a removed job's folder in advice. The job's own name may be another's by the time that is followed.
pub fn name_of_remains(folder: &str) -> &str {
    folder.rsplit_once('/').map_or(folder, |(_, name)| name)
}
