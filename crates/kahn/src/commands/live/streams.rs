//! The arguments that the commands for antennas share.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use kahn_vdif::{SAMPLE_RATE, parse_station};

/// The antennas that a capture takes, or that are imitated.
#[derive(Args)]
pub struct Streams {
    /// VDIF stations, such as 0-11,20 or Ef,Wb. With Ef=3, station Ef is antenna 3
    #[arg(long, value_name = "STATIONS", value_parser = parse_stations)]
    pub stations: BTreeMap<u16, String>,
    /// Complex samples a second, of each antenna [default: that of the job's observation, or else 2500000]
    #[arg(long, value_name = "HZ")]
    pub sample_rate: Option<u32>,
}

impl Streams {
    pub fn sample_rate(&self) -> u32 {
        self.sample_rate.unwrap_or(SAMPLE_RATE)
    }

    pub fn samples(&self, duration: Duration) -> u64 {
        (duration.as_secs_f64() * f64::from(self.sample_rate())).round() as u64
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration> {
    const YEAR: f64 = 365.0 * 86_400.0;
    match text.parse()? {
        seconds @ 0.0..=YEAR => Ok(Duration::from_secs_f64(seconds)),
        _ => bail!("it must be from 0 to a year"),
    }
}

/// Each station, with what stands for it in names.
pub fn parse_stations(text: &str) -> Result<BTreeMap<u16, String>> {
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
