//! The commands for input that cannot be replayed, and what they share.

mod antenna_sim;
mod binding;
mod capture;
mod feed;
mod map;
mod rehearsal;
mod senders;
mod spool;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use kahn_client::ledger::Job;
use kahn_client::{Client, bad_input};
use kahn_ingest::Refused;
use kahn_network::did_you_mean;
use kahn_recordings::SAMPLE_RATE;
use kahn_recordings::vdif::parse_station;

pub use self::antenna_sim::AntennaSim;
pub use self::binding::Sources;
pub use self::capture::Capture;
pub use self::feed::Feed;
pub use self::map::{Map, follow_array_file};
pub use self::rehearsal::Rehearsal;
pub use self::senders::send;
pub use self::spool::Spool;

const LOOK_AT_JOB_EVERY: Duration = Duration::from_secs(1);

/// The antennas that a capture takes, or that are imitated.
#[derive(Args)]
struct Streams {
    /// VDIF stations, such as 0-11,20 or Ef,Wb. With Ef=3, station Ef is antenna 3
    #[arg(long, value_name = "STATIONS", value_parser = parse_stations)]
    stations: BTreeMap<u16, String>,
    /// Complex samples a second, of each antenna [default: that of the job's observation, or else 2500000]
    #[arg(long, value_name = "HZ")]
    sample_rate: Option<u32>,
}

impl Streams {
    fn sample_rate(&self) -> u32 {
        self.sample_rate.unwrap_or(SAMPLE_RATE)
    }

    fn samples(&self, duration: Duration) -> u64 {
        (duration.as_secs_f64() * f64::from(self.sample_rate())).round() as u64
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

/// A job's journal goes when the job is removed, and the errors of writing to it then mean nothing.
async fn unless_removed(client: &mut Client, name: &str, folder: &str, outcome: Result<()>) -> Result<()> {
    if outcome.is_err() && client.refresh().await.is_ok() {
        let is_there = client.job(name).is_ok_and(|job| job.submission.folder == folder);
        anyhow::ensure!(is_there, "job `{name}` was removed");
    }
    outcome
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

/// Each station, with what stands for it in names.
fn parse_stations(text: &str) -> Result<BTreeMap<u16, String>> {
    let mut stations = BTreeMap::new();
    for item in text.split(',').map(str::trim) {
        if let Some((station, label)) = item.split_once('=') {
            stations.insert(parse_station(station.trim())?, label.trim().into());
        } else if let Some((first, last)) = item.split_once('-') {
            let range = first.trim().parse::<u16>()?..=last.trim().parse()?;
            anyhow::ensure!(!range.is_empty(), "{first} is after {last}");
            stations.extend(range.map(|station| (station, station.to_string())));
        } else {
            stations.insert(
                parse_station(item)?,
                item.parse().map_or(item.into(), |number: u16| number.to_string()),
            );
        }
    }
    let labels: std::collections::BTreeSet<_> = stations.values().collect();
    anyhow::ensure!(labels.len() == stations.len(), "two stations would be one antenna");
    Ok(stations)
}

#[cfg(test)]
mod tests {
    #[test]
    fn stations_are_numbers_or_letters() {
        let stations = super::parse_stations("1-2, 07,Ef, Wb = 3").unwrap();
        let expected = [(1, "1"), (2, "2"), (7, "7"), (0x4566, "Ef"), (0x5762, "3")];
        assert_eq!(stations, expected.map(|(station, label)| (station, label.into())).into());
        assert!(super::parse_stations("3,Wb=3").is_err() && super::parse_stations("Eff").is_err());
    }
}
