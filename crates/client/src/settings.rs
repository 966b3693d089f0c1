//! Changing the settings of a job that has not finished.

use anyhow::Result;
use kahn_network::changes::SettingChange;
use kahn_process::Registry;
use kahn_protocol::ledger::{Change, JobChange};

use crate::{Client, bad_input};

impl Client {
    /// Logs changes, all or none, if the job's processes can take them. Returns their numbers in
    /// [`Job::settings`](kahn_protocol::ledger::Job::settings), where the leader then gives them their positions.
    pub async fn ask_to_set(
        &mut self,
        name: &str,
        changes: &[SettingChange],
        registry: &Registry,
    ) -> Result<std::ops::Range<usize>> {
        let submission = self.job(name)?.submission.clone();
        if !submission.can_set {
            return Err(bad_input(format!("job `{name}` was submitted by a kahn without `set`")));
        }
        let network = self.network(self.job(name)?).await?;
        let graph = network.resolve(registry).map_err(bad_input)?;
        let first = std::sync::atomic::AtomicUsize::new(0);
        self.change_job(name, |job| {
            if job.state.is_final() {
                return Err(bad_input(format!("job `{name}` has ended")));
            } else if job.submission.network != submission.network {
                return Err(bad_input(format!("job `{name}` has just been given another network")));
            }
            SettingChange::check_room(changes, &job.settings).map_err(bad_input)?;
            let mut all = job.settings.clone();
            for change in changes {
                let change = SettingChange { at: None, counts_all: false, ..change.clone() };
                change.check(&graph, registry, &all).map_err(|why| bad_input(format!("{why:#}")))?;
                all.push(change);
            }
            first.store(job.settings.len(), std::sync::atomic::Ordering::Relaxed);
            Ok(Some(Change::Job(name.into(), JobChange::AskToSet(all.split_off(job.settings.len())))))
        })
        .await?;
        let first = first.into_inner();
        Ok(first..first + changes.len())
    }
}
