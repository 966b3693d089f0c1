//! `set`: changing the settings of a running job.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use kahn_client::{NO_WORKER, bad_input};
use kahn_network::Network;
use kahn_network::changes::SettingChange;
use kahn_process::{Params, Registry};
use kahn_radio::Instrument;
use serde::Deserialize;

use super::JobArgument;
use super::observe::instrument_of;
use crate::terminal::{print, state_name};

const OBSERVATION: &str = "For an observation";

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
    /// Point a beam at a right ascension and a declination, in degrees
    #[arg(long, value_name = "BEAM=RA,DEC", value_delimiter = ' ', help_heading = OBSERVATION)]
    point: Vec<String>,
    /// Give these antennas no weight
    #[arg(long, value_name = "ANTENNAS", value_delimiter = ',', help_heading = OBSERVATION)]
    flag: Vec<usize>,
    /// Give these antennas their weight again
    #[arg(long, value_name = "ANTENNAS", value_delimiter = ',', help_heading = OBSERVATION)]
    unflag: Vec<usize>,
    /// The least signal-to-noise ratio of a candidate
    #[arg(long, value_name = "SNR", help_heading = OBSERVATION)]
    threshold: Option<f64>,
}

impl Set {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let (name, mut client) = (&self.job.name, self.job.open().await?);
        let network = client.network(client.job(name)?).await?;
        let changes = self.changes(&network).map_err(|why| bad_input(format!("{why:#}")))?;
        for number in client.ask_to_set(name, &changes, registry).await? {
            while client.job(name)?.settings.get(number).is_some_and(|change| change.at.is_none()) {
                let status = client.status(name)?;
                ensure!(
                    !status.state.is_final(),
                    "job `{name}` is {} without the change",
                    state_name(status.state)
                );
                if status.state.has_stopped() || client.leader().is_none() {
                    let cause = status.cause.unwrap_or(NO_WORKER);
                    return print(format!(
                        "the change is recorded, and is made when job `{name}` next runs ({cause})"
                    ));
                }
                client.poll(name).await?;
            }
            print(client.job(name)?.settings.get(number).context("the job has been replaced")?.to_string())?;
        }
        Ok(())
    }

    fn changes(&self, network: &Network) -> Result<Vec<SettingChange>> {
        let value = |given: &String| {
            let (key, text) =
                given.split_once('=').with_context(|| format!("write `{given}` as KEY=VALUE"))?;
            Ok((key.into(), serde_json::from_str(text).unwrap_or(text.into())))
        };
        let values: Params = self.values.iter().map(value).collect::<Result<_>>()?;
        let mut changes = Vec::from_iter(self.processes.clone().map(|processes| SettingChange {
            processes,
            values,
            at: None,
        }));
        let instrument = || -> Result<Instrument> {
            Ok(Instrument::deserialize(
                &instrument_of(network).context("the job is not an observation")?.params,
            )?)
        };
        for given in &self.point {
            let parse = || {
                let (beam, (first, second)) =
                    given.split_once('=').and_then(|(beam, at)| Some((beam, at.split_once(',')?)))?;
                Some((beam.parse().ok()?, [first.trim().parse().ok()?, second.trim().parse().ok()?]))
            };
            let (beam, place) = parse().with_context(|| format!("write --point {given} as BEAM=RA,DEC"))?;
            changes.push(instrument()?.point(beam, place)?);
        }
        for (antennas, is_flagged) in [(&self.flag, true), (&self.unflag, false)] {
            for &antenna in antennas {
                changes.extend(instrument()?.flag(antenna, is_flagged)?);
            }
        }
        if let Some(threshold) = self.threshold {
            instrument()?;
            changes.extend(Instrument::set_threshold(threshold));
        }
        ensure!(!changes.is_empty(), "nothing is to be changed; see `kahn set --help`");
        Ok(changes)
    }
}

/// The changes that the reference executor makes.
#[derive(Args)]
pub struct LoggedChanges {
    /// Make the changes of settings that `kahn status JOB --json` has printed to this file
    #[arg(long, value_name = "FILE")]
    changes: Option<PathBuf>,
}

impl LoggedChanges {
    pub fn load(&self) -> Result<Vec<SettingChange>> {
        #[derive(Deserialize)]
        struct Status {
            changes: Vec<SettingChange>,
        }
        let Some(path) = &self.changes else { return Ok(vec![]) };
        let read = || Ok::<Status, anyhow::Error>(serde_json::from_slice(&std::fs::read(path)?)?);
        Ok(read().map_err(|why| bad_input(format!("{}: {why}", path.display())))?.changes)
    }
}
