//! How much of each antenna's latest data has weight, from the `weights` sinks.

use kahn_process::prelude::*;
use kahn_process::view::{Axis, Figure, Saved, Weight};

use super::antennas::{map, named};
use crate::Manifest;
use crate::units::{CHANNELS, FULL_INTEGRATION, SOLUTION_DELAY};

/// Fewer cannot be solved.
const LEAST_ANTENNAS: usize = 3;

pub enum Weights {
    /// Each input's share, of the channels that can have any.
    Shares(Vec<f64>),
    /// None is to be expected, for this reason.
    Uncalibrated(&'static str),
    Freed,
}

const FREED: &str = "the latest weights have been freed";

impl Weights {
    /// Reads the last blocks that every station has saved, since gains were first applied.
    pub fn read(manifest: &Manifest, saved: &mut dyn Saved) -> Result<Self> {
        let (inputs, members, channels) = (manifest.inputs(), manifest.station_antennas, manifest.channels);
        let calibrates = !manifest.catalogue.sources.is_empty();
        if calibrates && manifest.given.is_none() && manifest.positions.len() < LEAST_ANTENNAS {
            return Ok(Self::Uncalibrated("none: calibration takes three antennas"));
        }
        let stations = Vec::from_iter((0..inputs.div_ceil(members)).map(|station| {
            (format!("weights_{station}"), (members.min(inputs - station * members) * channels) as u64)
        }));
        let (mut kept, mut end) = (0, u64::MAX);
        for (sink, row) in &stations {
            (kept, end) = (kept.max(saved.freed(sink)?.div_ceil(*row)), end.min(saved.length(sink)? / row));
        }
        let applied = if calibrates && manifest.given.is_none() {
            SOLUTION_DELAY * manifest.integration_blocks
        } else {
            0
        };
        let blocks = (FULL_INTEGRATION * CHANNELS as u64).div_ceil(channels.max(CHANNELS) as u64);
        let first = end.saturating_sub(blocks).max(applied).max(kept);
        match end {
            0 => return Ok(Self::Uncalibrated("no integration is saved yet")),
            _ if end <= applied => return Ok(Self::Uncalibrated("none until the third integration")),
            _ if end <= first => return Ok(Self::Freed),
            _ => {}
        }
        let reads = Vec::from_iter(stations.iter().map(|(sink, row)| (&**sink, first * row..end * row)));
        saved.read_ahead(&reads)?;
        let (wanted, mut shares) = (manifest.wanted_channels(), Vec::with_capacity(inputs));
        let whole = ((end - first) * wanted.len().max(1) as u64) as f64;
        for (sink, row) in &stations {
            let mut counts = vec![0_u16; *row as usize];
            for block in saved.read(sink, first * row..end * row)?.chunks(counts.len()) {
                counts.iter_mut().zip(block).for_each(|(count, &weight)| *count += u16::from(weight > 0));
            }
            let share = |counts: &[u16]| wanted.iter().map(|&it| f64::from(counts[it])).sum::<f64>() / whole;
            shares.extend(counts.chunks(channels).map(share));
        }
        Ok(Self::Shares(shares))
    }

    pub fn summary(&self, manifest: &Manifest) -> Result<Option<Weight>> {
        ensure!(!matches!(self, Self::Freed), FREED);
        let Self::Shares(shares) = self else { return Ok(None) };
        let without = lacking(shares).map(|input| format!("antenna {}", manifest.input_name(input)));
        Ok(Some(Weight { share: mean(shares), without: without.collect() }))
    }

    pub fn figure(&self, manifest: &Manifest) -> Figure {
        let (note, shares) = match self {
            Self::Shares(shares) => {
                let without = named(manifest, lacking(shares)).map(|names| format!("; without: {names}"));
                let percent = 100.0 * mean(shares);
                (format!("{percent:.1}% of the data has weight{}", without.unwrap_or_default()), &shares[..])
            }
            Self::Uncalibrated(reason) => (reason.to_string(), &[][..]),
            Self::Freed => (FREED.into(), &[][..]),
        };
        let values = (0..manifest.inputs()).map(|input| {
            (shares.get(input).map(|share| (100.0 * share) as f32), shares.get(input).is_some_and(lacks))
        });
        Figure { title: "Weights".into(), note, chart: map(manifest, Axis::new(0.0..100.0, "%"), values) }
    }
}

fn lacks(share: &f64) -> bool {
    *share < Weight::LEAST
}

fn lacking(shares: &[f64]) -> impl Iterator<Item = usize> {
    (0..shares.len()).filter(|&input| lacks(&shares[input]))
}

fn mean(shares: &[f64]) -> f64 {
    shares.iter().sum::<f64>() / shares.len() as f64
}
