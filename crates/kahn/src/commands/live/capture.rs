//! `capture`: journalling antennas' packets.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use jiff::Timestamp;
use kahn_client::{Client, bad_input};
use kahn_ingest::Journal;
use kahn_network::{ByteSize, Network};
use kahn_vdif::parse_station;

use super::{LOOK_AT_JOB_EVERY, Streams, blame, check_source, parse_seconds, unless_removed};
use crate::address;
use crate::commands::JobArgument;
use crate::commands::instrument_of;
use crate::commands::observe::band_of;
use crate::journal_events::{with_gap_events, with_stall_events};
use crate::terminal::note;

const NUMBER: &str = "{}";

#[derive(Args)]
pub struct Capture {
    #[command(flatten)]
    job: JobArgument,
    /// Where to take packets, and over TCP the peer's questions
    #[arg(long, value_name = "ADDR", value_parser = address::socket)]
    listen: SocketAddr,
    /// Where the other capture of these stations listens
    #[arg(long, value_name = "ADDR", value_parser = address::socket)]
    peer: Option<SocketAddr>,
    /// The only hosts from which to take packets, with commas between
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true, value_parser = address::host)]
    senders: Vec<std::vec::Vec<IpAddr>>,
    #[command(flatten)]
    streams: Streams,
    /// The live source of each station, with {} for its number
    #[arg(long, value_name = "NAME", default_value = "antenna_{}")]
    source: String,
    /// The time of the first sample, as a Unix second or like 2027-01-05T14:00:00Z [default: the array file's
    /// start, or else the second in which antennas are first heard]
    #[arg(long, value_name = "TIME", value_parser = parse_start)]
    start: Option<u64>,
    /// End the streams after this long [default: go on until the job has finished]
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Option<Duration>,
    /// How many seconds late a packet may be
    #[arg(long, value_name = "S", default_value = "0.3", value_parser = parse_seconds)]
    lateness: Duration,
    /// Accept the delay with which these stations' packets come now, with commas between
    #[arg(long, value_name = "STATIONS", value_delimiter = ',', value_parser = parse_station)]
    remeasure: Vec<u16>,
    /// The most samples to hold while the journal cannot be written
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory: ByteSize,
}

impl Capture {
    pub async fn run(mut self) -> Result<()> {
        let mut client = self.job.open().await?;
        let network = client.network(client.job(&self.job.name)?).await?;
        self.streams.sample_rate = choose_rate(&network, self.streams.sample_rate)?;
        let (name, stations) = (&self.job.name, &self.streams.stations);
        if stations.len() > 1 && !self.source.contains(NUMBER) {
            bail!(bad_input(format!("with several stations, --source needs {NUMBER} for the number")));
        }
        let source = |(&station, label): (&u16, &String)| (station, self.source.replace(NUMBER, label));
        let job = client.job(name)?;
        let capture = kahn_ingest::Capture {
            listen: self.listen,
            peer: self.peer,
            senders: self.senders.concat(),
            stations: stations.iter().map(source).collect(),
            sample_rate: self.streams.sample_rate(),
            sideband: band_of(&network).map(|band| band.sideband),
            start: choose_start(&network, self.start)?,
            samples: self.seconds.map(|seconds| self.streams.samples(seconds)),
            lateness: self.lateness,
            remeasure: self.remeasure.clone(),
            memory: self.memory.0,
        };
        capture.stations.values().try_for_each(|source| check_source(job, source))?;
        let (journal, folder) = (Journal::new(client.store().clone()), job.submission.folder.clone());
        let (reporter, first) =
            (client.clone(), capture.stations.values().next().cloned().unwrap_or_default());
        let sources = Vec::from_iter(capture.stations.values().cloned());
        let captured = reporter.store().copying_logs(capture.run(&journal, &folder));
        let captured = with_stall_events(&reporter, (name, &first), &journal, captured);
        let outcome = tokio::select! {
        captured = with_gap_events(&reporter, (name, &sources), &journal, captured) => captured.map_err(blame),
        finished = until_final(&mut client, name) => finished,
        };
        unless_removed(&mut client, name, &folder, outcome).await?;
        client.confirm_input().await?;
        client.refresh().await?;
        match client.job(name)? {
            job if job.stopping.is_some() => {
                note(format!("job `{name}` was stopped, and needs no more samples"))
            }
            job if job.state.is_final() => note(format!("job `{name}` needs no more samples")),
            _ => {}
        }
        Ok(())
    }
}

fn choose_rate(network: &Network, given: Option<u32>) -> Result<Option<u32>> {
    let Some(band) = band_of(network) else { return Ok(given) };
    if band.channelized {
        bail!(bad_input(
            "a capture takes only samples; give antennas that send spectra a `sender`, for workers to listen"
        ));
    }
    let observed = band.sample_rate;
    let rate = given.unwrap_or(observed as u32);
    if f64::from(rate) != observed {
        bail!(bad_input(format!(
            "the job observes {observed} samples a second, and the capture would take {rate}: give `sample_rate` and `centre_frequency` in the array file"
        )));
    }
    Ok(Some(rate))
}

/// An observation takes its first sample to be from its array's `start`, and turns its phases from there.
fn choose_start(network: &Network, given: Option<u64>) -> Result<Option<u64>> {
    let Some(array) =
        instrument_of(network).and_then(|instrument| instrument.params.get("site")?["start"].as_f64())
    else {
        return Ok(given);
    };
    let starts = format!("the job's array starts at Unix second {array}");
    match given {
        Some(given) if given as f64 != array => {
            note(format!("{starts}; with another --start, its phases are wrong"))
        }
        Some(_) => {}
        None if array.fract() != 0.0 => {
            bail!(bad_input(format!("{starts}, and a capture on a whole second")))
        }
        None => {
            let ago = Timestamp::now().as_second() - array as i64;
            note(match ago {
                ..0 => format!("{starts}, in {} s; packets from before then are dropped", -ago),
                _ => format!("{starts}, {ago} s ago; whatever no capture has taken since is a gap"),
            });
        }
    }
    Ok(given.or(Some(array as u64)))
}

/// A job that has failed, or was cancelled, may be resumed and will then want what came meanwhile.
async fn until_final(client: &mut Client, name: &str) -> Result<()> {
    while !client.poll(name).await?.state.is_final() {
        tokio::time::sleep(LOOK_AT_JOB_EVERY).await;
    }
    Ok(())
}

fn parse_start(text: &str) -> Result<u64> {
    text.parse().or_else(|_| {
        let time: Timestamp = text.parse()?;
        anyhow::ensure!(time.subsec_nanosecond() == 0, "it must be a whole second");
        Ok(time.as_second().try_into()?)
    })
}
