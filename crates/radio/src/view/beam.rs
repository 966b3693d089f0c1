//! The last seconds of one beam.

use kahn_process::prelude::*;
use kahn_process::view::{Axis, Chart, Figure, Saved};

use crate::{Band, Manifest, median};

/// 6.7 s of the seeded band, which holds the sweep of any pulse that is searched for.
const POWERS_READ: usize = 1 << 20;
const COLUMNS: usize = 256;
const ROWS: usize = 64;

/// Its spectrum and its waterfall, once it has saved enough.
pub fn figures(manifest: &Manifest, band: Band, beam: usize, saved: &mut dyn Saved) -> Result<Vec<Figure>> {
    let channels = manifest.channels;
    let (first, powers) =
        saved.last_rows::<f32>(&format!("beam_{beam}"), channels, POWERS_READ / channels)?;
    let values = powers.len() / channels;
    if values == 0 {
        return Ok(vec![]);
    }
    let columns = Vec::from_iter(powers.chunks(values.div_ceil(COLUMNS) * channels).map(|run| {
        let mut sums = vec![0.0; channels];
        run.chunks(channels).for_each(|row| sums.iter_mut().zip(row).for_each(|(sum, power)| *sum += power));
        Vec::from_iter(sums.into_iter().map(|sum| sum * channels as f32 / run.len() as f32))
    }));
    let in_time = |channel| columns.iter().map(move |column: &Vec<f32>| column[channel]);
    let means = (0..channels).map(|channel| in_time(channel).sum::<f32>() / columns.len() as f32);
    let spectrum = Vec::from_iter(means.map(|mean| 10.0 * mean.log10()));
    let usual = Vec::from_iter((0..channels).map(|channel| positive_median(in_time(channel))));

    let frequencies = band.channel_frequency(0) / 1e6..band.channel_frequency(channels - 1) / 1e6;
    let frequencies = Axis::new(frequencies, "MHz");
    let seconds = |value: u64| value as f64 * band.power_seconds();
    let times = Axis::new(seconds(first)..seconds(first + values as u64), "s");
    let levels = || spectrum.iter().map(|&level| f64::from(level)).filter(|level| level.is_finite());
    let (lowest, highest) = (levels().reduce(f64::min), levels().reduce(f64::max));
    let decibels = Axis::new(lowest.unwrap_or(0.0).floor()..highest.unwrap_or(0.0).floor() + 1.0, "dB");
    Ok(vec![
        Figure {
            title: format!("Spectrum of beam {beam}"),
            note: format!("the mean of {:.1} s", times.to - times.from),
            chart: Chart::Curve { x: frequencies.clone(), value: decibels, values: spectrum },
        },
        Figure {
            title: format!("Waterfall of beam {beam}"),
            note: "power above each channel's usual level".into(),
            chart: Chart::Image {
                x: times,
                y: frequencies,
                value: Axis::new(-5.0..15.0, "%"),
                columns: columns.iter().map(|column| excess(column, &usual)).collect(),
            },
        },
    ])
}

/// A column in whole percent. Flagged antennas lower all of its channels, so its own level is taken out too.
fn excess(column: &[f32], usual: &[f32]) -> Vec<f32> {
    let ratios = Vec::from_iter(column.iter().zip(usual).map(|(power, usual)| power / usual));
    let level = positive_median(ratios.iter().copied());
    let row = |ratios: &[f32]| {
        let live = || ratios.iter().filter(|&&ratio| ratio > 0.0);
        (100.0 * (live().sum::<f32>() / live().count() as f32 / level - 1.0)).round()
    };
    ratios.chunks(ratios.len().div_ceil(ROWS)).map(row).collect()
}

/// A flagged channel has no power.
fn positive_median(values: impl Iterator<Item = f32>) -> f32 {
    median(&mut Vec::from_iter(values.filter(|&value| value > 0.0))).unwrap_or(f32::NAN)
}
