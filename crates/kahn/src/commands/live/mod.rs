//! The commands for input that cannot be replayed, and what they share.

mod antenna_sim;
mod capture;
mod feed;
mod spool;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use kahn_client::bad_input;
use kahn_client::ledger::Job;
use kahn_ingest::Refused;
use kahn_network::did_you_mean;
use kahn_recordings::SAMPLE_RATE;

pub use self::antenna_sim::AntennaSim;
pub use self::capture::Capture;
pub use self::feed::Feed;
pub use self::spool::Spool;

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

fn check_source(job: &Job, source: &str) -> Result<()> {
    let names = job.submission.live_sources.iter().map(|(_, name)| name.as_str());
    if names.clone().any(|name| name == source) {
        return Ok(());
    }
    let hint = if names.len() == 0 { "it has none".into() } else { did_you_mean(source, names) };
    Err(bad_input(format!("the job has no live source `{source}`; {hint}")))
}

/// What the journal refuses is the request's fault.
fn blame(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Refused>() { bad_input(error) } else { error }
}

fn parse_seconds(text: &str) -> Result<Duration> {
    const YEAR: f64 = 365.0 * 86_400.0;
    match text.parse()? {
        seconds @ 0.0..=YEAR => Ok(Duration::from_secs_f64(seconds)),
        _ => bail!("it must be from 0 to a year"),
    }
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
