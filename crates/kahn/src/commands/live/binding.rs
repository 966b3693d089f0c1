//! Having a job's sources read the antennas that the workers listen to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use kahn_client::bad_input;
use kahn_ingest::{Binding, Journal};
use kahn_kinds::{Live, LiveAntenna};
use kahn_network::Network;
use kahn_process::Kind;
use kahn_spectra::Spectra;
use kahn_vdif::Sample;
use serde::Deserialize;

use super::blame;
use crate::commands::instrument_of;
use crate::terminal::{local_time, note};

/// A job gets this long to come up before its first sample, and more for each source.
const LEAD: Duration = Duration::from_secs(3);
const LEAD_FOR_SOURCE: Duration = Duration::from_millis(15);

/// A network's sources that name an antenna.
pub struct Sources {
    /// All but the station is the same for each.
    antenna: LiveAntenna,
    token_bytes: u64,
    stations: BTreeMap<String, u16>,
    /// Those of an observation's `instrument`.
    spectra: Option<Spectra>,
}

impl Sources {
    /// `None` if it has none.
    pub fn of(network: &Network) -> Result<Option<Self>> {
        let spectra = instrument_of(network).and_then(|it| it.params.get("spectra"));
        let (mut sources, mut spectra) = (None, spectra.map(Spectra::deserialize).transpose()?);
        for process in network.processes.iter().filter(|process| process.kind == Live::NAME) {
            let Live { size, antenna: Some(antenna) } = Live::deserialize(&process.params)? else { continue };
            let all = sources.get_or_insert_with(|| Self {
                antenna,
                token_bytes: size.0,
                stations: BTreeMap::new(),
                spectra: spectra.take(),
            });
            if (LiveAntenna { station: all.antenna.station, ..antenna }, size.0)
                != (all.antenna, all.token_bytes)
            {
                let name = &process.name;
                return Err(bad_input(format!(
                    "`{name}` may differ from the other antennas only in its `station`"
                )));
            }
            all.stations.insert(process.name.clone(), antenna.station);
        }
        if sources.is_some() && !network.lockstep {
            return Err(bad_input("a network whose sources name an `antenna` needs `lockstep = true`"));
        }
        Ok(sources)
    }

    fn lead(&self) -> Duration {
        LEAD + LEAD_FOR_SOURCE * self.stations.len() as u32
    }

    /// The Unix second at which their job should come up, if they state a start.
    pub fn job_start(&self) -> Option<u64> {
        Some(self.antenna.start?.saturating_sub(self.lead().as_secs()))
    }

    fn binding(&self, start: u64) -> Binding {
        Binding {
            start: self.antenna.start.unwrap_or(start),
            sample_rate: self.antenna.sample_rate,
            length: self.antenna.samples.map(|samples| samples * size_of::<Sample>() as u64),
            token_bytes: self.token_bytes,
            stations: self.stations.clone(),
            spectra: self.spectra.clone(),
        }
    }

    /// Refuses sources that the cluster's map cannot serve, before there is a job.
    pub async fn check(&self, journal: &Journal) -> Result<()> {
        let checked = journal.array().check_binding(&self.binding(1)).await;
        checked.map_err(|error| match error.is::<kahn_ingest::Refused>() {
            true => bad_input(format!("{error}; `kahn map` sets the map")),
            false => error,
        })
    }

    /// Refuses sources whose samples are gone. Their job would wait for good, and keep the later ones.
    pub async fn check_start(&self, journal: &Journal) -> Result<()> {
        let Some(start) = self.antenna.start else { return Ok(()) };
        journal.array().check_start(start).await.map_err(blame)?;
        let Some((from, silent)) = journal.array().missing_until(&self.binding(start)).await else {
            return Ok(());
        };
        if let Some(worker) = silent {
            bail!(
                "{worker} may hold samples from {} that the workers in reach lack, and doesn't answer. Try again once it is back. \
                 If it is gone for good, start at {} (Unix second {from}) or later",
                local_time(start as f64),
                local_time(from as f64)
            );
        }
        let held_from = journal.array().disk_status().await?.and_then(|disks| disks.held_from);
        let from = held_from.unwrap_or(from).max(from);
        Err(bad_input(format!(
            "the workers no longer hold all of the samples from {}. Start at {} (Unix second {from}) or later",
            local_time(start as f64),
            local_time(from as f64)
        )))
    }

    /// A job that is bound already keeps its start.
    pub async fn bind(&self, journal: &Journal, folder: &str) -> Result<Arc<Binding>> {
        if let Some(binding) = journal.array().binding(folder).await? {
            return Ok(binding);
        }
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let binding = self.binding((now + self.lead()).as_secs());
        journal.bind(folder, binding.clone()).await.map_err(blame)?;
        note(format!("the antennas are read from {}", local_time(binding.start as f64)));
        Ok(binding.into())
    }
}
