//! `dump`: a stretch of the antennas' samples, from the workers' disks to VDIF files.
//!
//! The design is explained in `journal/decisions/dumps.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use kahn_client::{PartialFolder, bad_input};
use kahn_ingest::{Bystander, Held, Journal};
use kahn_network::ByteSize;
use kahn_recordings::{Sample, Writer};
use kahn_vdif::{Framer, station_name};

use super::streams::{parse_seconds, parse_stations};
use crate::commands::StoreArgument;
use crate::terminal::{counted, note, print};

const STATIONS_AT_ONCE: usize = 16;
const MOST_LINES: usize = 20;
const NANOSECONDS: u128 = 1_000_000_000;
/// No antenna gives so many zeros in a row.
const LEAST_GAP_BYTES: usize = 128;

#[derive(Args)]
pub struct Dump {
    /// Where to write each station's antenna_N.vdif
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The first sample's time: like 2027-01-05T14:00:03.2Z, or Unix seconds, or -10 for ten seconds ago
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_negative_numbers = true)]
    from: Timestamp,
    /// How much. What is still to come is waited for
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Duration,
    /// VDIF stations, such as 0-11,20 or Ef,Wb. With Ef=3, station Ef is antenna_3.vdif [default: all of the map]
    #[arg(long, value_name = "STATIONS", value_parser = parse_stations)]
    stations: Option<BTreeMap<u16, String>>,
    #[command(flatten)]
    store: StoreArgument,
}

fn parse_time(text: &str) -> Result<Timestamp> {
    let time = match text.parse::<f64>() {
        Ok(seconds) => {
            let origin = if seconds < 0.0 { Timestamp::now() } else { Timestamp::UNIX_EPOCH };
            origin.checked_add(SignedDuration::try_from_secs_f64(seconds)?)?
        }
        Err(_) => text.parse()?,
    };
    ensure!((946_684_800..2_966_371_200).contains(&time.as_second()), "VDIF's dates are from 2000 to 2063");
    Ok(time)
}

impl Dump {
    pub async fn run(self) -> Result<()> {
        ensure!(!self.seconds.is_zero(), bad_input("--seconds must be above 0"));
        let journal = Journal::new(self.store.open_for_cluster().await?.store().clone());
        let map =
            journal.array().map().await?.ok_or_else(|| bad_input("the cluster has no map of antennas"))?;
        ensure!(
            map.spectra.is_none(),
            bad_input(
                "the antennas send spectra, and `dump` writes only samples; observe that time with --start"
            )
        );
        let all = || map.routes.keys().map(|&station| (station, station_name(station))).collect();
        let stations = self.stations.clone().unwrap_or_else(all);
        if let Some(&odd) = stations.keys().find(|station| !map.routes.contains_key(station)) {
            return Err(bad_input(format!("the map has no station {}", station_name(odd))));
        }
        let (rate, samples) = (map.sample_rate, self.whole_frames(map.sample_rate)?);

        let partial = PartialFolder::create(&self.directory)?;
        let space = rustix::fs::statvfs(&self.directory)?;
        let bytes =
            (samples.end - samples.start).saturating_mul((stations.len() * size_of::<Sample>()) as u64);
        let room = space.f_bavail * space.f_frsize;
        ensure!(
            bytes + bytes / 100 <= room,
            bad_input(format!(
                "that is {}, and {} has room for {}",
                ByteSize(bytes),
                self.directory.display(),
                ByteSize(room)
            ))
        );
        let open = |(&station, label): (&u16, &String)| {
            let path = partial.new_file(&format!("antenna_{label}.vdif"))?;
            let source = journal.array().bystander(station, rate, samples.clone());
            anyhow::Ok(StationFile {
                station,
                rate,
                path,
                source,
                file: None,
                gap_samples: 0,
                missing: Vec::new(),
            })
        };
        let mut copies = stations.iter().map(open).collect::<Result<Vec<_>>>()?;
        if self.from + self.seconds > Timestamp::now() {
            note(format!("waiting for the samples up to {}", time_of(samples.end, rate)));
        }
        // The disks overwrite the oldest first, so all antennas go on together.
        while let Some(oldest) = copies.iter().filter_map(|copy| copy.source.position()).min() {
            let steps = stream::iter(&mut copies).map(|copy| copy.go_on_to(oldest + u64::from(rate)));
            steps.buffer_unordered(STATIONS_AT_ONCE).try_collect::<()>().await?;
        }

        let mut paths = Vec::new();
        for copy in &mut copies {
            if let Some((writer, _)) = copy.file.take() {
                writer.finish()?;
                paths.push(copy.path.clone());
            }
        }
        partial.finish_new(&paths)?;
        self.report(&copies, paths.len(), samples, rate)
    }

    /// The samples that were asked for, counted from 1970, and the rest of their first and last frames.
    fn whole_frames(&self, rate: u32) -> Result<Range<u64>> {
        let frame = Framer::new(rate).map_err(bad_input)?.frame_samples() as u128;
        let first = self.from.as_nanosecond() as u128;
        let [first, end] = [first, first + self.seconds.as_nanos()].map(|time| time * u128::from(rate));
        Ok((first / (NANOSECONDS * frame) * frame) as u64..(end.div_ceil(NANOSECONDS * frame) * frame) as u64)
    }

    fn report(&self, copies: &[StationFile], files: usize, samples: Range<u64>, rate: u32) -> Result<()> {
        let during = |samples: &Range<u64>| {
            format!("{} to {}", time_of(samples.start, rate), time_of(samples.end, rate))
        };
        let mut missing = BTreeMap::<_, Vec<_>>::new();
        for copy in copies {
            for (samples, cause) in &copy.missing {
                missing.entry((during(samples), cause)).or_default().push(station_name(copy.station));
            }
        }
        let lines =
            missing.iter().map(|((when, cause), stations)| format!("{when}, {}: {cause}", listed(stations)));
        lines.take(MOST_LINES).for_each(|line| note(format!("missing: {line}")));
        if missing.len() > MOST_LINES {
            note(format!("... and {} more stretches", missing.len() - MOST_LINES));
        }
        let gapped =
            Vec::from_iter(copies.iter().filter(|it| it.gap_samples > 0).map(|it| station_name(it.station)));
        if !gapped.is_empty() {
            let seconds = copies.iter().map(|copy| copy.gap_samples).sum::<u64>() as f64 / f64::from(rate);
            note(format!("gaps, which no listener heard, of {seconds:.3} s in all: {}", listed(&gapped)));
        }
        ensure!(files > 0, "there are no samples from {}, so nothing is written", during(&samples));
        print(format!(
            "{}: {}, {}",
            self.directory.display(),
            counted(files as u64, "file"),
            during(&samples)
        ))?;
        ensure!(missing.is_empty(), "the files have the rest");
        Ok(())
    }
}

fn listed(stations: &[String]) -> String {
    const MOST_NAMED: usize = 10;
    match stations.split_at_checked(MOST_NAMED) {
        Some((named, others)) if !others.is_empty() => {
            format!("stations {} and {} more", named.join(", "), others.len())
        }
        _ => format!("station{} {}", if stations.len() > 1 { "s" } else { "" }, stations.join(", ")),
    }
}

fn time_of(sample: u64, rate: u32) -> Timestamp {
    let nanoseconds = u128::from(sample) * NANOSECONDS / u128::from(rate);
    Timestamp::from_nanosecond(nanoseconds as i128).unwrap_or(Timestamp::MAX)
}

/// One station's file, which runs from the first sample that is held to the last.
struct StationFile {
    station: u16,
    rate: u32,
    path: PathBuf,
    source: Bystander,
    /// With the sample at which it ends.
    file: Option<(Writer, u64)>,
    gap_samples: u64,
    missing: Vec<(Range<u64>, String)>,
}

impl StationFile {
    async fn go_on_to(&mut self, end: u64) -> Result<()> {
        while self.source.position().is_some_and(|next| next < end) {
            match self.source.next().await {
                (samples, Held::Samples(bytes)) => {
                    let zeros = bytes
                        .as_chunks::<LEAST_GAP_BYTES>()
                        .0
                        .iter()
                        .filter(|it| **it == [0; LEAST_GAP_BYTES]);
                    self.gap_samples += (zeros.count() * LEAST_GAP_BYTES / size_of::<Sample>()) as u64;
                    self.write(samples, bytemuck::cast_slice(&bytes)).context("nothing is written")?;
                }
                (samples, Held::Gap) => self.gap_samples += samples.end - samples.start,
                (samples, Held::Missing(cause)) => match self.missing.last_mut() {
                    Some((last, before)) if last.end == samples.start && *before == cause => {
                        last.end = samples.end
                    }
                    _ => self.missing.push((samples, cause)),
                },
            }
        }
        Ok(())
    }

    fn write(&mut self, numbers: Range<u64>, samples: &[Sample]) -> Result<()> {
        let rate = u64::from(self.rate);
        let (writer, end) = match &mut self.file {
            Some(file) => file,
            none => {
                let writer = Writer::create(&self.path, self.rate)?.of_station(self.station);
                none.insert((writer.starting_at(numbers.start / rate, numbers.start % rate)?, numbers.start))
            }
        };
        for first in (*end..numbers.start).step_by(rate as usize) {
            writer.write(&vec![Sample::default(); (numbers.start - first).min(rate) as usize])?;
        }
        *end = numbers.end;
        writer.write(samples)
    }
}
