//! `observe`: a radio array's observation.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use bytemuck::Pod;
use clap::Args;
use jiff::Timestamp;
use kahn_client::{Client, Cursor, Selection, bad_input};
use kahn_network::{ByteSize, Graph, Network, ProcessId};
use kahn_process::Registry;
use kahn_radio::elements::{Candidate, Quality, Sample};
use kahn_radio::units::SOLUTION_DELAY;
use kahn_radio::{Band, Instrument, Manifest, Observation, RecordingFormat};
use serde::Deserialize;

use super::instrument_of;
use super::live;
use super::local_cluster::LocalCluster;
use super::reference::export_meaning;
use crate::address;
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
    /// With --live, where the workers keep their disks until the job has finished
    #[arg(long, value_name = "DIR", default_value = "kahn-disks", requires = "live")]
    disks: PathBuf,
    /// Hand the job to the store's own workers, as `submit` does
    #[arg(long, group = "instead", help_heading = INSTEAD, conflicts_with_all = ["threads", "memory"])]
    submit: bool,
    /// Wait for the job of `--live --submit`, and play the antennas that the map expects from this host
    #[arg(long, value_name = "HOST", group = "instead", requires = "live", help_heading = INSTEAD)]
    send: Option<String>,
    /// Print the network as JSON, for `submit`
    #[arg(long, group = "instead", help_heading = INSTEAD)]
    print: bool,
    /// Print the memory, cores, network, disks and store that the night takes on --workers of --threads (default: 2)
    #[arg(long, group = "instead", requires = "workers", conflicts_with = "memory", help_heading = INSTEAD)]
    plan: bool,
    /// The size of those workers' disks
    #[arg(long, value_name = "SIZE", default_value = "100GiB", requires = "plan", help_heading = INSTEAD)]
    disk_size: ByteSize,
    /// Print the plan as JSON
    #[arg(long, requires = "plan", help_heading = INSTEAD)]
    json: bool,
    /// Print what the generators put in the sky, as JSON
    #[arg(long, group = "instead", help_heading = INSTEAD)]
    truth: bool,
    /// Read the recordings, and print each one's counts of missing, invalid and misplaced frames
    #[arg(long, group = "instead", help_heading = INSTEAD)]
    survey: bool,
    /// Write the generators' samples to this directory, for --input
    #[arg(long, value_name = "DIR", group = "instead", help_heading = INSTEAD)]
    record: Option<PathBuf>,
    /// The format of those recordings
    #[arg(long, default_value = "vdif", requires = "record", help_heading = INSTEAD)]
    format: RecordingFormat,
    /// Use the one-thread reference executor, and write each sink's bytes to DIR/NAME.bin
    #[arg(long, value_name = "DIR", group = "instead", help_heading = INSTEAD)]
    reference: Option<PathBuf>,
    #[command(flatten)]
    changes: super::set::LoggedChanges,
}

impl Observe {
    pub async fn run(mut self, registry: &Registry) -> Result<Exit> {
        if let Some(host) = &self.send {
            let from = address::host(host).map_err(|why| bad_input(format!("--send {host}: {why}")))?;
            live::send(&mut self.cluster.store.open().await?, &self.observation, &from).await?;
            return Ok(Exit::Success);
        }
        if self.reference.is_none() && !self.changes.load()?.changes.is_empty() {
            return Err(bad_input("--changes is for --reference; `kahn set` changes a running job"));
        }
        // The reference executor needs no antennas to say what they would give.
        self.observation.live &= self.reference.is_none();
        if self.cluster.switches.mend && self.observation.array.is_some() {
            self.observation.begun =
                start_of(&self.cluster.store.open().await?, &self.observation.name).await?;
        }
        let network = self.observation.network().map_err(bad_input)?;
        let graph = network.resolve(registry).map_err(bad_input)?;
        self.observation.doubts()?.into_iter().for_each(note);
        if self.observation.live && self.observation.start.is_some() {
            note("--start only dates the simulated sky; a rehearsal begins as soon as it can");
        }
        if self.print {
            print(network.to_json())?;
        } else if self.submit {
            let submit = self.cluster.hand_over(&network, &graph, registry);
            live::follow_array_file(&self.cluster.store.open().await?, &self.observation, submit).await?;
        } else if self.plan {
            let instrument =
                instrument(&network).ok_or_else(|| bad_input("--plan needs the stage `instrument`"))?;
            let sizing = live::Sizing::of(
                &self.observation,
                (&graph, &instrument),
                self.cluster.planned_shape(),
                self.disk_size.0,
            )?;
            if self.json { print_json(&sizing)? } else { print(sizing)? }
        } else if self.truth {
            print_json(&self.observation.truth()?)?;
        } else if self.survey {
            for found in self.observation.survey().map_err(bad_input)? {
                let (antenna, path, faults) = found?;
                print(format!("antenna {antenna}, {}: {faults}", path.display()))?;
            }
        } else if let Some(directory) = &self.record {
            self.observation.record(directory, self.format)?;
        } else if let Some(directory) = &self.reference {
            return export_meaning(
                &network,
                registry,
                &BTreeMap::new(),
                (&BTreeMap::new(), &self.changes.load()?),
                directory,
            );
        } else {
            let played = self.observation.live.then_some((&self.observation, self.disks.as_path()));
            if played.is_some() {
                self.cluster.allow_for_copies();
            }
            let outcome = self.cluster.run(&network, &graph, registry, played).await?;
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

/// The second in which the job of this name began to observe, if there is one.
async fn start_of(client: &Client, name: &str) -> Result<Option<Timestamp>> {
    let Some(job) = client.ledger().jobs.get(name) else { return Ok(None) };
    let site = instrument(&client.network(job).await?).and_then(|it| it.site);
    Ok(site.map(|site| Timestamp::from_second(site.start as i64)).transpose()?)
}

/// An observation's array, band and sky, or `None` for any other network.
pub fn instrument(network: &Network) -> Option<Instrument> {
    Instrument::deserialize(&instrument_of(network)?.params).ok()
}

/// If the job is an observation: for each sink, the offset from which later products need its output, once they have been
/// made of so many `integrations`, or of all that are saved.
pub async fn needed_by_products(
    client: &Client,
    name: &str,
    integrations: Option<u64>,
) -> Result<BTreeMap<ProcessId, u64>> {
    let job = client.job(name)?;
    let lengths = Vec::from_iter(job.sinks.values().map(|sink| (sink.name.as_str(), sink.position.bytes)));
    if lengths.iter().all(|&(sink, _)| sink != "manifest") {
        return Ok(BTreeMap::new());
    }
    let Some(instrument) = instrument(&client.network(job).await?) else { return Ok(BTreeMap::new()) };
    let has_ended = job.sinks.values().all(|sink| sink.ending.is_some());
    // Verdicts that are freed or damaged date no dump.
    let verdicts = if has_ended { None } else { saved::<u8>(client, name, "verdicts", 0).await.ok() };
    let dumped = verdicts.map(|verdicts| verdicts.iter().filter(|&&verdict| verdict > 0).count() as u64);
    Ok(job
        .sinks
        .keys()
        .copied()
        .zip(instrument.needed_from(&lengths, integrations, dumped, has_ended))
        .collect())
}

/// If an earlier release has begun this observation: the network that it made, and its graph.
pub async fn as_begun(
    client: &Client,
    network: &Network,
    registry: &Registry,
) -> Result<Option<(Network, Graph)>> {
    let Some(job) = instrument_of(network).and(client.ledger().jobs.get(&network.name)) else {
        return Ok(None);
    };
    let begun = kahn_radio::as_begun(network.clone(), &client.network(job).await?);
    Ok((begun != *network).then(|| begun.resolve(registry).ok()).flatten().map(|graph| (begun, graph)))
}

/// What an observation's antennas sample.
pub fn band_of(network: &Network) -> Option<Band> {
    instrument(network).map(|instrument| instrument.band)
}

/// A sink's records, from this byte on.
async fn saved<T: Pod>(client: &Client, name: &str, sink: &str, offset: u64) -> Result<Vec<T>> {
    let (job, mut bytes) = (client.job(name)?, Vec::new());
    let selection = Selection { bytes: offset..u64::MAX, ..Selection::named(job, &[sink])? };
    let collect = |_, saved: &[u8]| {
        bytes.extend_from_slice(saved);
        Ok(())
    };
    client.read_output(job, &selection, &mut Cursor::default(), collect).await?;
    Ok(bytemuck::pod_collect_to_vec(&bytes))
}

/// Tells how many gains were solved in the end.
async fn report_gains(client: &Client, name: &str) -> Result<()> {
    let manifest: Manifest = serde_json::from_slice(&saved(client, name, "manifest", 0).await?)?;
    let table_bytes = manifest.inputs() * manifest.channels * size_of::<Quality>();
    let saved_bytes = client.status(name)?.sinks["gain_quality"].saved_bytes;
    let last = (saved_bytes / table_bytes as u64).saturating_sub(1);
    let mut had_weight = Vec::new();
    if last >= SOLUTION_DELAY {
        had_weight.resize(manifest.inputs() * manifest.channels, false);
    }
    for (station, own) in had_weight.chunks_mut(manifest.station_antennas * manifest.channels).enumerate() {
        let offset = last * manifest.integration_blocks * own.len() as u64;
        for block in saved::<u8>(client, name, &format!("weights_{station}"), offset).await?.chunks(own.len())
        {
            own.iter_mut().zip(block).for_each(|(had, &weight)| *had |= weight > 0);
        }
    }
    let table = saved(client, name, "gain_quality", last * table_bytes as u64).await?;
    print(manifest.describe_gains(&table, &had_weight))
}

fn list_pulses(pulses: &[&Candidate]) -> Result<()> {
    pulses.iter().take(MOST_PULSES_SHOWN).try_for_each(|Candidate { time, beam, measure, snr, .. }| {
        print(format!(
            "  at {time:.3} s in beam {beam}: dispersion measure {measure:.0}, signal-to-noise {snr:.1}"
        ))
    })
}

/// Tells of the pulses, the gains and, if the whole observation ran at one go on `cores`, of its speed.
async fn summarize(client: &Client, name: &str, band: Band, cores: Option<u32>) -> Result<()> {
    let job = client.job(name)?;
    if !job.freed.is_empty() {
        return Ok(());
    }
    let candidates: Vec<Candidate> = saved(client, name, "candidates", 0).await?;
    let [pulses, doubtful] = [Candidate::PULSE, Candidate::DOUBTFUL]
        .map(|class| Vec::from_iter(candidates.iter().filter(|candidate| candidate.confirmed == class)));
    print(format!("\nband: {band}"))?;
    print(format!("confirmed pulses: {} of {} candidates", pulses.len(), candidates.len()))?;
    list_pulses(&pulses)?;
    if !doubtful.is_empty() {
        print(format!("doubtful pulses, which gaps or flags may have made: {}", doubtful.len()))?;
        list_pulses(&doubtful)?;
    }

    report_gains(client, name).await?;

    let (Some(cores), Some(start), Some(stop)) = (cores, job.origin, job.stopped_at) else { return Ok(()) };
    let blocks = client.status(name)?.sinks["verdicts"].saved_bytes as f64;
    let inputs = Selection::named(job, &["dump_*"])?.sinks.len();
    let antennas = inputs / band.polarisations;
    let (sky, elapsed) = (blocks * band.block_seconds(), stop - start);
    let rate = blocks * (inputs * band.block_bytes::<Sample>()) as f64 / elapsed / 1e6;
    print(format!(
        "{sky:.1} s of sky from {antennas} antennas in {elapsed:.1} s: {rate:.0} MB/s on {cores} cores, {:.1} MB/s per core",
        rate / f64::from(cores)
    ))
}
