//! `set`: changing the settings of a running job.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use kahn_client::{Client, NO_WORKER, bad_input};
use kahn_external::Python;
use kahn_network::Network;
use kahn_network::changes::{Positions, SettingChange};
use kahn_process::{Kind, Params, Registry};
use serde::Deserialize;

use super::JobArgument;
use crate::terminal::{print, state_name};

#[derive(Args)]
pub struct Set {
    #[command(flatten)]
    job: JobArgument,
    /// A process, or a stage such as `beamformer_*`
    #[arg(value_name = "PROCESS", requires = "values")]
    processes: Option<String>,
    /// Its new settings. A value is JSON, or else text
    #[arg(value_name = "KEY=VALUE")]
    values: Vec<String>,
    #[cfg(feature = "radio")]
    #[command(flatten)]
    observation: super::steering::Steering,
}

impl Set {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let mut client = self.job.open().await?;
        let lines = client.acknowledged(async |client| self.change(client, registry).await).await?;
        lines.into_iter().try_for_each(|line| print(line?))
    }

    /// Returns what is to be said of each change.
    async fn change(&self, client: &mut Client, registry: &Registry) -> Result<Vec<Result<String>>> {
        let (name, mut lines) = (&self.job.name, Vec::new());
        let network = client.network(client.job(name)?).await?;
        let changes = self.changes(&network).map_err(|why| bad_input(format!("{why:#}")))?;
        for number in client.ask_to_set(name, &changes, registry).await? {
            loop {
                let can_run = !client.job(name)?.state.has_stopped() && client.has_leader().await?;
                let status = client.status(name)?;
                if status.changes.get(number).is_none_or(|change| change.at.is_some()) {
                    break;
                }
                ensure!(
                    !status.state.is_final(),
                    "job `{name}` is {} without the change",
                    state_name(status.state)
                );
                if !can_run {
                    let cause = status.cause.unwrap_or(NO_WORKER);
                    lines.push(Ok(format!(
                        "the change is recorded, and is made when job `{name}` next runs ({cause})"
                    )));
                    return Ok(lines);
                }
                client.poll(name).await?;
            }
            let change = client.job(name)?.settings.get(number).context("the job has been replaced")?;
            lines.push(match change.at == Some(Positions::Each(BTreeMap::new())) {
                true => Err(bad_input(format!(
                    "nothing is changed: `{}` has ended, or so has the input whose tokens give a change its position; \
                     if it still runs, use `--mend`",
                    change.processes
                ))),
                false => Ok(self.describe(change)),
            });
        }
        lines.dedup_by(|one, other| matches!((one, other), (Ok(one), Ok(other)) if one == other));
        Ok(lines)
    }

    fn describe(&self, change: &SettingChange) -> String {
        #[cfg(feature = "radio")]
        if let Some(line) = self.observation.describe(change) {
            return line;
        }
        change.to_string()
    }

    fn changes(&self, network: &Network) -> Result<Vec<SettingChange>> {
        let value = |given: &String| {
            let (key, text) =
                given.split_once('=').with_context(|| format!("write `{given}` as KEY=VALUE"))?;
            Ok((key.into(), serde_json::from_str(text).unwrap_or(text.into())))
        };
        let values: Params = self.values.iter().map(value).collect::<Result<_>>()?;
        let change = self.processes.clone().map(|processes| SettingChange::new(processes, values, None));
        let changes = Vec::from_iter(change.map(|change| with_full_keys(change, network)));
        #[cfg(feature = "radio")]
        let changes = [changes, self.observation.changes(network)?].concat();
        ensure!(!changes.is_empty(), "nothing is to be changed; see `kahn set --help`");
        Ok(changes)
    }
}

/// A Python stage's settings lie in a table, whose name need not be typed.
fn with_full_keys(mut change: SettingChange, network: &Network) -> SettingChange {
    if network.processes.iter().any(|it| it.kind == Python::NAME && change.is_for(&it.name)) {
        let table = format!("{}.", Python::SETTINGS_TABLE);
        let full = |key: &str| format!("{table}{}", key.strip_prefix(&table).unwrap_or(key));
        change.values = change.values.into_iter().map(|(key, value)| (full(&key), value)).collect();
    }
    change
}

/// The changes that the reference executor makes.
#[derive(Args)]
pub struct LoggedChanges {
    /// Make the changes of settings that `kahn status JOB --json` has printed to this file
    #[arg(long, value_name = "FILE")]
    changes: Option<PathBuf>,
}

/// What the reference executor needs of a job's status.
#[derive(Default, Deserialize)]
pub struct Logged {
    pub changes: Vec<SettingChange>,
    /// Earlier releases did not print them.
    #[serde(default)]
    pub kinds: BTreeMap<String, u32>,
}

impl LoggedChanges {
    pub fn load(&self) -> Result<Logged> {
        let Some(path) = &self.changes else { return Ok(Logged::default()) };
        let read = || Ok::<Logged, anyhow::Error>(serde_json::from_slice(&std::fs::read(path)?)?);
        read().map_err(|why| bad_input(format!("{}: {why}", path.display())))
    }
}
