//! `feed`, `capture` and `antenna-sim`: input that cannot be replayed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use kahn_client::ledger::Job;
use kahn_client::{Client, bad_input};
use kahn_ingest::{Antenna, Antennas, Journal, Progress, Refused};
use kahn_network::{ByteSize, Network, did_you_mean};
use kahn_recordings::{Reader, SAMPLE_RATE, Selection};

use super::JobArgument;
use crate::journal_events::with_stall_events;
use crate::terminal::{Output, note};

const LOOK_AT_JOB_EVERY: Duration = Duration::from_secs(1);
const NUMBER: &str = "{}";

#[derive(Args)]
pub struct Feed {
    #[command(flatten)]
    job: JobArgument,
    /// The name of a `live` process
    source: String,
    /// Where the input starts in the source's stream; bytes that it already has are skipped
    #[arg(long, value_name = "N", default_value_t = 0)]
    offset: u64,
    /// Print how many of the stream's bytes are durable, at the start and whenever that grows
    #[arg(long)]
    acks: bool,
    /// Don't end the stream at the end of the input
    #[arg(long)]
    keep_open: bool,
}

impl Feed {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.store.open().await?;
        let (name, source) = (&self.job.name, &self.source);
        let job = client.job(name)?;
        check_source(job, source)?;
        let folder = job.submission.folder.clone();
        // A pipe's usual 64 KiB costs a hand-over between threads for each.
        rustix::pipe::fcntl_setpipe_size(std::io::stdin(), 1 << 20).ok();
        let (mut output, mut printed, mut has_gaps) = (Output::open()?, None, false);
        let acknowledge = |Progress { durable, gap_bytes, .. }| {
            has_gaps = gap_bytes > 0;
            if self.acks && printed.replace(durable) != Some(durable) {
                // Samples matter more than whoever was listening.
                output.line(durable).ok();
            }
        };
        let feed = kahn_ingest::Feed { offset: self.offset, keep_open: self.keep_open };
        let journal = Journal::new(client.store().clone());
        let (reporter, fed) =
            (client.clone(), feed.run(&journal, &folder, source, tokio::io::stdin(), acknowledge));
        let told = async {
            journal.wait_for_end(&folder, source).await.ok()?;
            news_of_stop(&mut client, &journal, name, source).await
        };
        // A stop must also reach a feeder whose input is quiet.
        let fed = tokio::select! {
            biased;
            fed = with_stall_events(&reporter, (name, source), &journal, fed) => fed,
            Some(news) = told => bail!(news),
        };
        // Bytes for which a stop has put a gap are skipped like any that the source has, but are not durable.
        if fed.as_ref().map_or_else(|error| error.is::<Refused>(), |()| has_gaps)
            && let Some(news) = news_of_stop(&mut client, &journal, name, source).await
        {
            bail!(news);
        }
        fed.map_err(blame)
    }
}

/// What to tell a feeder, if a stop has ended its stream.
async fn news_of_stop(client: &mut Client, journal: &Journal, name: &str, source: &str) -> Option<String> {
    client.refresh().await.ok()?;
    let job = client.job(name).ok().filter(|job| job.stopping.is_some())?;
    let progress = journal.progress(&job.submission.folder).await.ok()?;
    let Progress { durable: length, gap_bytes, .. } =
        *progress.get(source).filter(|progress| progress.ended)?;
    let position = job.stop_positions().and_then(|positions| positions.get(source)?.bytes);
    let used = position.map_or(length, |position| position.min(length));
    let gaps = if gap_bytes > 0 { format!(" ({gap_bytes} of them in gaps)") } else { String::new() };
    Some(format!("job `{name}` was stopped: `{source}` ends after {used} bytes{gaps}, and takes no more"))
}

/// The antennas that a capture takes, or that are imitated.
#[derive(Args)]
struct Streams {
    /// VDIF station numbers, such as 0-11,20
    #[arg(long, value_name = "NUMBERS", value_parser = parse_stations)]
    stations: BTreeSet<u16>,
    /// Complex samples a second, of each antenna
    #[arg(long, value_name = "HZ", default_value_t = SAMPLE_RATE)]
    sample_rate: u32,
}

impl Streams {
    fn samples(&self, duration: Duration) -> u64 {
        (duration.as_secs_f64() * f64::from(self.sample_rate)).round() as u64
    }
}

#[derive(Args)]
pub struct Capture {
    #[command(flatten)]
    job: JobArgument,
    /// Where to take packets, and over TCP the peer's questions
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Where the other capture of these stations listens
    #[arg(long, value_name = "ADDR")]
    peer: Option<SocketAddr>,
    /// The only addresses from which to take packets, with commas between
    #[arg(long, value_name = "IPS", value_delimiter = ',', required = true)]
    senders: Vec<IpAddr>,
    #[command(flatten)]
    streams: Streams,
    /// The live source of each station, with {} for its number
    #[arg(long, value_name = "NAME", default_value = "antenna_{}")]
    source: String,
    /// The time of the first sample, as a Unix second or like 2027-01-05T14:00:00Z [default: the second in
    /// which antennas are first heard]
    #[arg(long, value_name = "TIME", value_parser = parse_start)]
    start: Option<u64>,
    /// End the streams after this long [default: go on until the job has finished]
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Option<Duration>,
    /// How many seconds late a packet may be
    #[arg(long, value_name = "S", default_value = "0.3", value_parser = parse_seconds)]
    lateness: Duration,
    /// The most samples to hold while the journal cannot be written
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory: ByteSize,
}

impl Capture {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.store.open().await?;
        let (name, stations) = (&self.job.name, &self.streams.stations);
        if stations.len() > 1 && !self.source.contains(NUMBER) {
            bail!(bad_input(format!("with several stations, --source needs {NUMBER} for the number")));
        }
        let source = |&station: &u16| (station, self.source.replace(NUMBER, &station.to_string()));
        let capture = kahn_ingest::Capture {
            listen: self.listen,
            peer: self.peer,
            senders: self.senders,
            stations: stations.iter().map(source).collect(),
            sample_rate: self.streams.sample_rate,
            start: self.start,
            samples: self.seconds.map(|seconds| self.streams.samples(seconds)),
            lateness: self.lateness,
            memory: self.memory.0,
        };
        let job = client.job(name)?;
        capture.stations.values().try_for_each(|source| check_source(job, source))?;
        warn_of_another_start(&client.network(job).await?, self.start);
        let (journal, folder) = (Journal::new(client.store().clone()), job.submission.folder.clone());
        let (reporter, first) =
            (client.clone(), capture.stations.values().next().cloned().unwrap_or_default());
        let captured = with_stall_events(&reporter, (name, &first), &journal, capture.run(&journal, &folder));
        tokio::select! {
            captured = captured => captured.map_err(blame)?,
            finished = until_final(&mut client, name) => finished?,
        }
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

/// An observation takes its first sample to be from its array's `start`, and turns its phases from there.
fn warn_of_another_start(network: &Network, start: Option<u64>) {
    let instrument = network.processes.iter().find(|process| process.kind == "instrument");
    let expected = instrument.and_then(|instrument| instrument.params.get("site")?["start"].as_f64());
    if let Some(expected) = expected.filter(|&expected| start.map(|start| start as f64) != Some(expected)) {
        note(format!(
            "the job's array starts at Unix second {expected}; without that --start, its phases are wrong"
        ));
    }
}

/// A job that has failed, or was cancelled, may be resumed and will then want what came meanwhile.
async fn until_final(client: &mut Client, name: &str) -> Result<()> {
    while !client.poll(name).await?.state.is_final() {
        tokio::time::sleep(LOOK_AT_JOB_EVERY).await;
    }
    Ok(())
}

#[derive(Args)]
pub struct AntennaSim {
    /// Where to send each packet, with commas between
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true)]
    to: Vec<SocketAddr>,
    #[command(flatten)]
    streams: Streams,
    /// How long to send
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Duration,
    /// Play DIR/antenna_N.vdif as station N [default: noise]
    #[arg(long, value_name = "DIR")]
    input: Option<PathBuf>,
    /// Write what station N sent to DIR/antenna_N.bin, with zeros for packets that no address got
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// The chance that a packet to one address is lost
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    loss: f64,
    /// The chance that it comes twice
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    repeat: f64,
    /// The chance that it comes 50 ms late
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    reorder: f64,
    /// Chooses the noise and the faults
    #[arg(long, value_name = "K", default_value_t = 1)]
    seed: u64,
}

impl AntennaSim {
    pub fn run(self) -> Result<()> {
        let each = self.streams.stations.iter().map(|&station| self.antenna(station));
        let each = each.collect::<Result<_>>().map_err(bad_input)?;
        let Self { to, streams, seconds, loss, repeat, reorder, seed, .. } = self;
        let (sample_rate, samples) = (streams.sample_rate, streams.samples(seconds));
        Antennas { to, sample_rate, samples, seed, loss, repeat, reorder }.send(each).map_err(blame)
    }

    fn antenna(&self, station: u16) -> Result<Antenna> {
        let selection =
            Selection { sample_rate: Some(self.streams.sample_rate.into()), ..Selection::default() };
        let open = |input: &PathBuf| Reader::open(&input.join(format!("antenna_{station}.vdif")), &selection);
        let recording = self.input.as_ref().map(open).transpose()?;
        let Some(directory) = &self.record else {
            return Ok(Antenna { station, recording, record: Box::new(std::io::sink()) });
        };
        let path = directory.join(format!("antenna_{station}.bin"));
        let file = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Antenna { station, recording, record: Box::new(file) })
    }
}

fn check_source(job: &Job, source: &str) -> Result<()> {
    let names = job.submission.live_sources.iter().map(|(_, name)| name.as_str());
    if names.clone().any(|name| name == source) {
        return Ok(());
    }
    let hint = if names.len() == 0 { "it has none".into() } else { did_you_mean(source, names) };
    Err(bad_input(format!("the job has no live source `{source}`; {hint}")))
}

pub fn blame(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Refused>() { bad_input(error) } else { error }
}

fn parse_seconds(text: &str) -> Result<Duration> {
    const YEAR: f64 = 365.0 * 86_400.0;
    match text.parse()? {
        seconds @ 0.0..=YEAR => Ok(Duration::from_secs_f64(seconds)),
        _ => bail!("it must be from 0 to a year"),
    }
}

fn parse_start(text: &str) -> Result<u64> {
    text.parse().or_else(|_| {
        let time: jiff::Timestamp = text.parse()?;
        anyhow::ensure!(time.subsec_nanosecond() == 0, "it must be a whole second");
        Ok(time.as_second().try_into()?)
    })
}

fn parse_stations(text: &str) -> Result<BTreeSet<u16>> {
    let mut stations = BTreeSet::new();
    for range in text.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let range = first.trim().parse::<u16>()?..=last.trim().parse()?;
        anyhow::ensure!(!range.is_empty(), "{first} is after {last}");
        stations.extend(range);
    }
    Ok(stations)
}
