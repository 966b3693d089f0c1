//! `observe`: a radio array's observation.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use kahn_client::{Client, Cursor, Selection, bad_input};
use kahn_network::{Network, ProcessSpec};
use kahn_process::Registry;
use kahn_radio::elements::{BLOCK_BYTES, Candidate};
use kahn_radio::{Band, Instrument, Observation, RecordingFormat};
use serde::Deserialize;

use super::local_cluster::LocalCluster;
use super::reference::export_meaning;
use crate::exit::Exit;
use crate::terminal::{note, print, print_json};

const MOST_PULSES_SHOWN: usize = 20;
const INSTEAD: &str = "Instead of running";

#[derive(Args)]
pub struct Observe {
    #[command(flatten)]
    observation: Observation,
    #[command(flatten)]
    cluster: LocalCluster,
    /// Print the network as JSON, for `submit`
    #[arg(long, group = "instead", help_heading = INSTEAD)]
    print: bool,
    /// Print what the generators put in the sky, as JSON
    #[arg(long, group = "instead", help_heading = INSTEAD)]
    truth: bool,
    /// Write the generators' samples to this directory, for --input
    #[arg(long, value_name = "DIR", group = "instead", help_heading = INSTEAD)]
    record: Option<PathBuf>,
    /// The format of those recordings
    #[arg(long, default_value = "vdif", requires = "record", help_heading = INSTEAD)]
    format: RecordingFormat,
    /// Use the one-thread reference executor, and write each sink's bytes to DIR/NAME.bin
    #[arg(long, value_name = "DIR", group = "instead", help_heading = INSTEAD)]
    reference: Option<PathBuf>,
}

impl Observe {
    pub async fn run(self, registry: &Registry) -> Result<Exit> {
        let network = self.observation.network().map_err(bad_input)?;
        let graph = network.resolve(registry).map_err(bad_input)?;
        self.observation.doubts()?.into_iter().for_each(note);
        if self.print {
            print(network.to_json())?;
        } else if self.truth {
            print_json(&self.observation.truth()?)?;
        } else if let Some(directory) = &self.record {
            self.observation.record(directory, self.format)?;
        } else if let Some(directory) = &self.reference {
            return export_meaning(&graph, registry, &BTreeMap::new(), &BTreeMap::new(), directory);
        } else {
            let outcome = self.cluster.run(&network, &graph, registry).await?;
            if outcome.exit == Exit::Success {
                let cores = (!outcome.was_resumed).then(|| self.cluster.cores());
                summarize(&outcome.client, &network.name, band_of(&network).unwrap_or_default(), cores)
                    .await?;
            }
            return Ok(outcome.exit);
        }
        Ok(Exit::Success)
    }
}

/// The process that describes the array, which only an observation has.
pub fn instrument_of(network: &Network) -> Option<&ProcessSpec> {
    network.processes.iter().find(|process| process.kind == "instrument")
}

/// What an observation's antennas sample, or `None` for any other network.
pub fn band_of(network: &Network) -> Option<Band> {
    Instrument::deserialize(&instrument_of(network)?.params).ok().map(|instrument| instrument.band)
}

/// Tells of the pulses and, if the whole observation ran at one go on `cores`, of its speed.
async fn summarize(client: &Client, name: &str, band: Band, cores: Option<u32>) -> Result<()> {
    let (job, mut bytes) = (client.job(name)?, Vec::new());
    let collect = |_, saved: &[u8]| {
        bytes.extend_from_slice(saved);
        Ok(())
    };
    client
        .read_output(job, &Selection::named(job, &["candidates"])?, &mut Cursor::default(), collect)
        .await?;
    let candidates: Vec<Candidate> = bytemuck::pod_collect_to_vec(&bytes);
    let pulses: Vec<_> = candidates.iter().filter(|candidate| candidate.confirmed == 1).collect();
    print(format!("\nband: {band}"))?;
    print(format!("confirmed pulses: {} of {} candidates", pulses.len(), candidates.len()))?;
    for Candidate { time, beam, measure, snr, .. } in pulses.into_iter().take(MOST_PULSES_SHOWN) {
        print(format!(
            "  at {time:.3} s in beam {beam}: dispersion measure {measure:.0}, signal-to-noise {snr:.1}"
        ))?;
    }

    let (Some(cores), Some(start), Some(stop)) = (cores, job.origin, job.stopped_at) else { return Ok(()) };
    let blocks = client.status(name)?.sinks["verdicts"].saved_bytes as f64;
    let antennas = Selection::named(job, &["dump_*"])?.sinks.len();
    let (sky, elapsed) = (blocks * band.block_seconds(), stop - start);
    let rate = blocks * (antennas * BLOCK_BYTES) as f64 / elapsed / 1e6;
    print(format!(
        "{sky:.1} s of sky from {antennas} antennas in {elapsed:.1} s: {rate:.0} MB/s on {cores} cores, {:.1} MB/s per core",
        rate / f64::from(cores)
    ))
}
