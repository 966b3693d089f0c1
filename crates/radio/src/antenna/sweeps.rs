//! Tells a pulse that is bright enough to be flagged from a burst of interference. Within one channel they look the
//! same, but the pulse comes later in each lower channel.

use kahn_dsp::beamform::{POWERS, SPECTRA_PER_POWER};
use kahn_dsp::{Ci16, SPECTRA};

/// Flagged channels up to this far apart are judged together, as a pulse at the limit is flagged only in some.
const LONGEST_STEP: usize = 8;

/// Fewer channels line up by chance too often.
const FEWEST_CHANNELS: usize = 5;

/// The least delay across a run of channels, in beam values, and in standard errors.
const LEAST_DELAY: f64 = 2.0;
const LEAST_SIGNIFICANCE: f64 = 5.0;

/// Those of the `flagged` channels, which ascend, that a sweep runs through.
pub fn swept<'a>(voltages: &'a [Ci16], flagged: &'a [usize]) -> impl Iterator<Item = usize> + 'a {
    let runs = flagged.chunk_by(|lower, higher| higher - lower <= LONGEST_STEP);
    runs.filter(|run| run.len() >= FEWEST_CHANNELS && is_sweep(voltages, run)).flatten().copied()
}

/// Fits a straight line to the channels' times.
fn is_sweep(voltages: &[Ci16], channels: &[usize]) -> bool {
    let point = |&channel: &usize| [channel as f64, burst_time(&voltages[channel * SPECTRA..][..SPECTRA])];
    let (points, count): (Vec<_>, _) = (channels.iter().map(point).collect(), channels.len() as f64);
    let mean = [0, 1].map(|axis| points.iter().map(|point| point[axis]).sum::<f64>() / count);
    let moment = |a: usize, b: usize| points.iter().map(|p| (p[a] - mean[a]) * (p[b] - mean[b])).sum::<f64>();
    let slope = moment(0, 1) / moment(0, 0);
    let explained = slope * moment(0, 1);
    let scatter = (moment(1, 1) - explained) / (count - 2.0);
    -slope * (channels[channels.len() - 1] - channels[0]) as f64 >= LEAST_DELAY
        && explained >= LEAST_SIGNIFICANCE * LEAST_SIGNIFICANCE * scatter
}

/// The mean time, in beam values, of the power that is in the upper half of a channel's range.
fn burst_time(voltages: &[Ci16]) -> f64 {
    // The shift keeps the sum of 32 squares within 31 bits.
    let square = |&part: &i16| (i32::from(part) * i32::from(part)) >> 6;
    let parts = bytemuck::cast_slice::<_, i16>(voltages).as_chunks::<{ 2 * SPECTRA_PER_POWER }>().0;
    let powers: [i64; POWERS] =
        std::array::from_fn(|time| parts[time].iter().map(square).sum::<i32>().into());
    let (least, most) = powers.iter().fold((i64::MAX, 0), |(least, most), &p| (p.min(least), p.max(most)));
    let excess = powers.map(|power| (2 * power - least - most).max(0));
    let weighted: i64 = (0..).zip(excess).map(|(time, excess)| time * excess).sum();
    weighted as f64 / excess.iter().sum::<i64>().max(1) as f64
}
