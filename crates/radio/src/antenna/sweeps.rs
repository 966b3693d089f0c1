//! Tells a pulse that is bright enough to be flagged from a burst of interference. Within one channel they look the
//! same, but the pulse comes later in each lower channel.
//!
//! A bright pulse would be flagged too, so the flagged channels with a kurtosis of 0.75 or more are looked at
//! again, in runs whose neighbours are at most 8 apart. A channel's time is the mean time of its 64 values,
//! each weighted by how far it is above the middle of their range. A run of five or more is cleared if a line
//! through its times is later at its lowest channel, by two values and by five standard errors. Several
//! pulses in a block lie on no one line, so a run is also cleared if those weights repeat later in lower
//! channels: at least eight pairs of channels that are 1, 4, 16 or up to 1,024 apart have a correlation of
//! 0.5 at a lag of 2 to 24 values, and that is 0.25 more than with no lag or the opposite one. A repeating
//! chirp that rises would pass too, so the run stays flagged if, in the nearest channels that show a
//! direction, the shortest lag has the lower one early.
//!
//! A pulse that is wider than a block shows no sweep within it. So each of those channels also has an *onset*: its
//! first value above the middle of its range, in the first of the blocks in a row in which it has been looked at
//! again. The channels but the aliased one whose onset was at most 0.25 s before the block form runs too. One of
//! five or more is cleared if a line through its onsets is as much later, and explains nine tenths of their variance.

use std::ops::RangeInclusive;

use kahn_dsp::beamform::{POWERS, SPECTRA_PER_POWER};
use kahn_dsp::{Ci16, SPECTRA};
use kahn_process::prelude::*;

use crate::units::ALIASED_CHANNEL;

/// Flagged channels up to this far apart are judged together, as a pulse at the limit is flagged only in some.
const LONGEST_STEP: usize = 8;

/// Fewer channels line up by chance too often.
const FEWEST_CHANNELS: usize = 5;

/// The least delay across a run of channels, in beam values, and in standard errors.
const LEAST_DELAY: f64 = 2.0;
const LEAST_SIGNIFICANCE: f64 = 5.0;

/// Of a train's channels, this many pairs must be alike at some distance, and the lower one late by these beam values.
const FEWEST_PAIRS: usize = 8;
const LAGS: RangeInclusive<usize> = 2..=24;

/// Their least correlation at that lag, and by how much it must beat that with no lag or the opposite one.
const LEAST_LIKENESS: f64 = 0.5;
const LEAST_ADVANTAGE: f64 = 0.25;

/// In seconds: the widest pulse that is searched for, and its sweep within a channel.
const LONGEST_PULSE: f64 = 0.25;

/// The share of the onsets' variance that a line must explain. Two bursts in neighbouring bands reach three quarters.
const LEAST_STRAIGHTNESS: f64 = 0.9;

/// The length to which a channel's profile is scaled.
const UNIT: f64 = 1024.0;

/// Those of the `flagged` channels, which ascend, that a sweep runs through, or a train of them.
pub fn swept<'a>(voltages: &'a [Ci16], flagged: &'a [usize]) -> impl Iterator<Item = usize> + 'a {
    let runs = flagged.chunk_by(|lower, higher| higher - lower <= LONGEST_STEP);
    let is_swept = move |run: &&[usize]| {
        let bursts =
            Vec::from_iter(run.iter().map(|&channel| bursts(&voltages[channel * SPECTRA..][..SPECTRA])));
        is_sweep(run, &bursts) || is_train(run, &bursts)
    };
    runs.filter(|run| run.len() >= FEWEST_CHANNELS).filter(is_swept).flatten().copied()
}

/// The channels that have been flagged since some value, which counts from the start of the latest block.
#[derive(Default, Serialize, Deserialize)]
pub struct Onsets(Vec<(usize, i64)>);

impl Onsets {
    /// Goes on to a block with these `flagged` channels, which ascend.
    pub fn next(&self, voltages: &[Ci16], flagged: &[usize]) -> Self {
        let onset = |channel: usize| match self.0.binary_search_by_key(&channel, |&(channel, _)| channel) {
            Ok(at) => self.0[at].1 - POWERS as i64,
            Err(_) => {
                bursts(&voltages[channel * SPECTRA..][..SPECTRA]).iter().take_while(|&&it| it == 0).count()
                    as i64
            }
        };
        Self(flagged.iter().filter(|&&it| it != ALIASED_CHANNEL).map(|&it| (it, onset(it))).collect())
    }

    /// Goes on to a block that tells nothing.
    pub fn pass(&mut self) {
        self.0.iter_mut().for_each(|(_, onset)| *onset -= POWERS as i64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The channels that a sweep has reached, and may not yet have left.
    pub fn swept(&self, block_seconds: f64) -> Vec<usize> {
        let earliest = -LONGEST_PULSE / block_seconds * POWERS as f64;
        let points = self.0.iter().map(|&(channel, onset)| [channel as f64, onset as f64]);
        let points = Vec::from_iter(points.filter(|&[_, onset]| onset >= earliest));
        let runs = points.chunk_by(|lower, higher| higher[0] - lower[0] <= LONGEST_STEP as f64);
        let runs = runs.filter(|run| run.len() >= FEWEST_CHANNELS && falls(run, LEAST_STRAIGHTNESS));
        runs.flatten().map(|&[channel, _]| channel as usize).collect()
    }
}

fn is_sweep(channels: &[usize], bursts: &[Bursts]) -> bool {
    let point = |(&channel, bursts): (&usize, &Bursts)| {
        let weighted: i64 = (0..).zip(bursts).map(|(time, excess)| time * excess).sum();
        [channel as f64, weighted as f64 / bursts.iter().sum::<i64>().max(1) as f64]
    };
    falls(&Vec::from_iter(channels.iter().zip(bursts).map(point)), 0.0)
}

/// Fits a straight line to channels and their times, which must explain that share of the times' variance.
fn falls(points: &[[f64; 2]], share: f64) -> bool {
    let count = points.len() as f64;
    let mean = [0, 1].map(|axis| points.iter().map(|point| point[axis]).sum::<f64>() / count);
    let moment = |a: usize, b: usize| points.iter().map(|p| (p[a] - mean[a]) * (p[b] - mean[b])).sum::<f64>();
    let slope = moment(0, 1) / moment(0, 0);
    let explained = slope * moment(0, 1);
    let scatter = (moment(1, 1) - explained) / (count - 2.0);
    -slope * (points[points.len() - 1][0] - points[0][0]) >= LEAST_DELAY
        && explained >= share * moment(1, 1)
        && explained >= LEAST_SIGNIFICANCE * LEAST_SIGNIFICANCE * scatter
}

/// Several pulses in one block lie on no one line. But each channel still repeats a higher one a little later.
fn is_train(channels: &[usize], bursts: &[Bursts]) -> bool {
    let profile = |bursts: &Bursts| {
        let mean = bursts.iter().sum::<i64>() as f64 / POWERS as f64;
        let length = bursts.iter().map(|&it| (it as f64 - mean) * (it as f64 - mean)).sum::<f64>().sqrt();
        let scale = UNIT / length.max(1.0);
        bursts.map(|excess| ((excess as f64 - mean) * scale) as i16)
    };
    let profiles = Vec::from_iter(bursts.iter().map(profile));
    let mut distances = std::iter::successors(Some(1), |distance| Some(4 * distance)).take(6);
    let mut is_falling = None;
    distances.any(|distance| {
        let pair =
            |(channel, lower)| Some((lower, &profiles[channels.binary_search(&(channel + distance)).ok()?]));
        let pairs = Vec::from_iter(channels.iter().zip(&profiles).filter_map(pair));
        // The correlation when the lower channel's values are taken from one time on, and the higher one's from another.
        let likeness = |late: usize, early: usize| {
            let product = |(lower, higher): &(&[i16; POWERS], &[i16; POWERS])| {
                lower[late..]
                    .iter()
                    .zip(&higher[early..])
                    .map(|(&a, &b)| i32::from(a) * i32::from(b))
                    .sum::<i32>()
            };
            let overlap = (POWERS - late - early) as f64 / POWERS as f64;
            pairs.iter().map(product).map(f64::from).sum::<f64>()
                / (pairs.len() as f64 * overlap * UNIT * UNIT)
        };
        let least = LEAST_LIKENESS.max(likeness(0, 0) + LEAST_ADVANTAGE);
        if is_falling == Some(false) || pairs.len() < FEWEST_PAIRS || least > 1.0 {
            return false;
        }
        let lags = Vec::from_iter((0..=*LAGS.end()).map(|lag| (likeness(lag, 0), likeness(0, lag))));
        let beats = |one: f64, other: f64| one >= least.max(other + LEAST_ADVANTAGE);
        // In a signal that repeats, a channel that is a little early is also nearly a period late. So the direction is
        // that of the first lag that is lopsided, between the nearest channels that show one.
        if is_falling.is_none() && lags.iter().any(|&(late, early)| beats(late, early) || beats(early, late))
        {
            let mut leads = lags.iter().map(|(late, early)| late - early);
            let most = leads.clone().map(f64::abs).fold(0.0, f64::max);
            is_falling = leads.find(|lead| lead.abs() >= most / 3.0).map(|lead| lead > 0.0);
        }
        is_falling == Some(true) && lags[LAGS].iter().any(|&(late, early)| beats(late, early))
    })
}

/// For each beam value, the power that is in the upper half of a channel's range.
type Bursts = [i64; POWERS];

fn bursts(voltages: &[Ci16]) -> Bursts {
    // The shift keeps the sum of 32 squares within 31 bits.
    let square = |&part: &i16| (i32::from(part) * i32::from(part)) >> 6;
    let parts = bytemuck::cast_slice::<_, i16>(voltages).as_chunks::<{ 2 * SPECTRA_PER_POWER }>().0;
    let powers: [i64; POWERS] =
        std::array::from_fn(|time| parts[time].iter().map(square).sum::<i32>().into());
    let (least, most) = powers.iter().fold((i64::MAX, 0), |(least, most), &p| (p.min(least), p.max(most)));
    powers.map(|power| (2 * power - least - most).max(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 256 flagged channels are cleared, if `is_lit` tells where they have 30 times the noise's amplitude.
    fn cleared(is_lit: impl FnMut(usize, usize) -> bool) -> usize {
        swept(&block(is_lit), &Vec::from_iter(0..256)).count()
    }

    fn block(mut is_lit: impl FnMut(usize, usize) -> bool) -> Vec<Ci16> {
        let (mut random, mut voltages) = (fastrand::Rng::with_seed(1), Vec::new());
        for (channel, time) in (0..256).flat_map(|channel| (0..POWERS).map(move |time| (channel, time))) {
            let size = if is_lit(channel, time) { 3000 } else { 100 };
            let voltage = |_| Ci16 { re: random.i16(-size..size), im: random.i16(-size..size) };
            voltages.extend((0..SPECTRA_PER_POWER).map(voltage));
        }
        voltages
    }

    /// For each of twenty blocks of 26 ms, how many channels are flagged, and how many of them their onsets clear.
    fn cleared_by_onsets(lit: impl Fn(usize) -> std::ops::Range<usize>) -> Vec<(usize, usize)> {
        let mut onsets = Onsets::default();
        let count = |first: usize| {
            let is_lit = |channel, time| lit(channel).contains(&(first + time));
            let flagged = Vec::from_iter((1..64).filter(|&it| (0..POWERS).any(|time| is_lit(it, time))));
            onsets = onsets.next(&block(is_lit), &flagged);
            (flagged.len(), onsets.swept(0.026).len())
        };
        (0..20 * POWERS).step_by(POWERS).map(count).collect()
    }

    #[test]
    fn a_pulse_of_several_blocks_is_cleared_and_bursts_as_long_are_not() {
        for slope in [2, 10, 60] {
            let onset = |channel| 100 + slope * 63_usize.saturating_sub(channel);
            for (flagged, cleared) in cleared_by_onsets(|channel| onset(channel)..onset(channel) + 480) {
                assert_eq!(cleared, if flagged < FEWEST_CHANNELS { 0 } else { flagged }, "{slope}");
            }
        }
        let none = |counts: &[(usize, usize)]| counts.iter().all(|&(_, cleared)| cleared == 0);
        assert!(none(&cleared_by_onsets(|_| 100..580)));
        assert!(none(&cleared_by_onsets(|channel| if channel < 32 { 300..580 } else { 100..580 })));
        assert!(none(&cleared_by_onsets(|channel| 100 + 10 * channel..580 + 10 * channel)));
        assert!(none(&cleared_by_onsets(|channel| 200_usize.saturating_sub(2 * channel)..9999)[13..]));
    }

    #[test]
    fn a_train_of_pulses_is_cleared_and_one_of_bursts_or_rising_chirps_is_not() {
        for (period, slope) in
            [20, 37, 54, 64].into_iter().flat_map(|it| [0.3, 1.0, 4.4].map(|slope| (it, slope)))
        {
            let delay = |channel| (slope * channel as f64) as usize;
            assert_eq!(
                cleared(|channel, time| (time + delay(channel)) % period < 3),
                256,
                "{period}, {slope}"
            );
            assert_eq!(cleared(|_, time| time % period < 3), 0);
            let rising = cleared(|channel, time| (time + delay(255 - channel)) % period < 3);
            assert_eq!(rising, 0, "{period}, {slope}");
        }
        let mut random = fastrand::Rng::with_seed(2);
        assert_eq!(cleared(|_, _| random.u8(..20) == 0), 0);
    }
}
