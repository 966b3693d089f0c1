use std::array::from_fn;
use std::collections::VecDeque;
use std::ops::Range;

use kahn_dsp::beamform::{POWERS, SPECTRA_PER_POWER};
use kahn_process::prelude::*;

use super::noise::{Noise, with_variances};
use super::subband::SUBBAND_CHANNELS;
use super::unrest::Unrest;
use super::{DEVIATION_STEPS, Search, block_values};
use crate::band::Band;
use crate::elements::single;
use crate::median;
use crate::units::ALIASED_CHANNEL;

/// A subband's levels within this share of each other are the same but for noise, whose deviation is 1% in one
/// polarisation.
const SAME_LEVEL: f32 = 0.025;

/// The same for the whole band's levels, whose deviation is 0.35% in 256 channels.
const SAME_BAND_LEVEL: f64 = 0.015;

/// How many values on each side of a block's edge show that the level jumps there, and that it does so at once.
const EDGES: [usize; 2] = [8, 2];

/// A channel that is this far under its baseline has lost antennas.
const DIP: f32 = 0.85;

/// Turns a beam's powers into their deviations from each channel's running median, which is taken over several
/// times the widest pulse. Both are `[channel][time]`.
///
/// While the beam's level keeps stepping, a block's neighbours cannot tell its level, so each part of the band takes
/// its own. With each block it writes how many channels those parts have, or else 0.
///
/// If the beam's Stokes Q, U and V are connected, they tell its noise, which is greater where one polarisation is
/// weak or out.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Baseline {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// What is searched for.
    pub search: Search,
    /// How many blocks on each side the median takes in.
    #[serde(skip)]
    pub reach: usize,
}

pub const POWERS_IN: In<f32> = In::new(0, "powers");
pub const STOKES: In<f32> = In::new(1, "stokes");
pub const DEVIATIONS: Out<i16> = Out::new(0, "deviations");
pub const PARTS: Out<u16> = Out::new(1, "parts");

#[derive(Default, Serialize, Deserialize)]
pub struct Window {
    /// Each channel's mean in the latest blocks, or 0 where it has no weight.
    means: VecDeque<Token<f32>>,
    /// For each of those blocks, how many steps the beam had taken by its start.
    steps: VecDeque<u32>,
    /// Each channel's mean at the end of the last block, over each of [`EDGES`].
    ends: [Token<f32>; 2],
    unrest: Unrest,
    /// The powers of the blocks whose later neighbours are still to come. Each is followed by its channels'
    /// [variances](with_variances), if those are known.
    waiting: VecDeque<Token<f32>>,
}

impl Window {
    /// Adds a block, and keeps the means of the latest `length`.
    ///
    /// Gaps, flags and gains change the whole band just at a block's edge, which a pulse takes its sweep to do. So a
    /// change between two blocks is a step if most of it comes there.
    fn push(&mut self, band: Band, powers: Token<f32>, length: usize) {
        let (block, (powers, noise)) = (powers.clone(), Noise::after(band, &powers));
        let means = channel_means(powers, 0..POWERS);
        let change = self.means.back().and_then(|last| band_level(&means, last)).unwrap_or(1.0);
        let [jump, sudden] =
            from_fn(|n| band_level(&channel_means(powers, 0..EDGES[n]), &self.ends[n]).unwrap_or(1.0));
        let is_step = jump.max(1.0 / jump) > same_band_level(band, &noise, EDGES[0])
            && (sudden - change).abs() < (sudden - 1.0).abs();
        self.unrest.push(band, &noise, powers, is_step, length);
        self.steps.push_back(self.steps.back().map_or(0, |steps| steps.wrapping_add(is_step.into())));
        self.means.push_back(means);
        self.ends = EDGES.map(|values| channel_means(powers, POWERS - values..POWERS));
        self.waiting.push_back(block);
        if self.means.len() > length {
            self.means.pop_front();
            self.steps.pop_front();
        }
    }
}

impl Kind for Baseline {
    const NAME: &str = "baseline";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 3;
    type State = Window;
    /// The powers and the other Stokes parameters, or `None` once the input has ended.
    type Input = Option<(Token<f32>, Vec<Token<f32>>)>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let (reach, bytes) =
            (self.search.grid(self.band)?.baseline_reach(), block_values(self.band) * size_of::<i16>());
        declare.input(POWERS_IN);
        if declare.connected.inputs > 1 {
            declare.input_row(STOKES, 3);
        }
        declare
            .output(DEVIATIONS, Size::Exactly(bytes))
            .tokens(reach as u32 + 1)
            .traffic(self.band.per_second(bytes));
        declare
            .output(PARTS, Size::Exactly(size_of::<u16>()))
            .tokens(reach as u32 + 1)
            .traffic(self.band.per_second(size_of::<u16>()));
        declare.state_bytes =
            (2 * reach + 1) * ((block_values(self.band) + 2 * self.band.channels) * size_of::<f32>() + 16);
        declare.cost = self.band.wide_cost(40.0 + 30.0 * reach as f64);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.reach = self.search.grid(self.band)?.baseline_reach();
        Ok(())
    }

    fn read(&self, window: &Window, reads: &mut Reads) -> Read<Self::Input> {
        match reads.read_or_none(POWERS_IN)? {
            None if window.waiting.is_empty() => reads.end(),
            None => Ok(None),
            Some(powers) => Ok(Some((powers, reads.read_row(STOKES, reads.input_count() - 1)?))),
        }
    }

    fn fire(&mut self, window: &mut Window, powers: Self::Input, writes: &mut Writes) -> Result<()> {
        let ready = match powers {
            Some((powers, stokes)) => {
                ensure!(
                    stokes.iter().chain([&powers]).all(|values| values.len() == block_values(self.band)),
                    "a block of a beam has {} values",
                    block_values(self.band)
                );
                window.push(self.band, with_variances(powers, &stokes), 2 * self.reach + 1);
                if window.means.len() > 2 * self.reach { window.waiting.len() - self.reach } else { 0 }
            }
            None => 1,
        };
        let Window { means, steps, unrest, waiting, .. } = window;
        let part = unrest.part(self.band);
        for _ in 0..ready {
            let own = means.len() - waiting.len();
            let block = waiting.pop_front().context("no block is waiting")?;
            let (powers, noise) = Noise::after(self.band, &block);
            let levelled = levelled(self.band, &noise, means, steps, own);
            let subbands = (0..self.band.channels).step_by(SUBBAND_CHANNELS);
            let mut baseline: Vec<_> =
                subbands.flat_map(|first| subband_baseline(&noise, &levelled, own, first)).collect();
            for (level, &mean) in
                baseline.iter_mut().zip(means[own].iter()).filter(|(level, mean)| **mean < DIP * **level)
            {
                *level = mean;
            }
            if self.band.is_aliased(ALIASED_CHANNEL) {
                // A bright pulse would pass through it twice.
                baseline[ALIASED_CHANNEL] = 0.0;
            }
            baseline[..self.search.first_channel].fill(0.0);
            if let Some(part) = part {
                for (levels, means) in baseline.chunks_mut(part).zip(means[own].chunks(part)) {
                    let factor = band_level(means, levels).unwrap_or(1.0);
                    levels.iter_mut().for_each(|level| *level *= factor);
                }
            }
            writes.write(PARTS, single(part.unwrap_or(0) as u16));
            writes.write(DEVIATIONS, deviations(self.band, &noise, powers, &baseline));
        }
        Ok(())
    }
}

/// Each channel's mean over some of a block's times.
pub(super) fn channel_means(powers: &[f32], times: Range<usize>) -> Token<f32> {
    let mut means =
        powers.chunks(POWERS).map(|row| row[times.clone()].iter().sum::<f32>() / times.len() as f32);
    Token::repeat_with(powers.len() / POWERS, || means.next().unwrap_or_default())
}

/// The median ratio of the channels that have weight in both.
pub(super) fn band_level(means: &[f32], units: &[f32]) -> Option<f32> {
    let both = means.iter().zip(units).filter(|&(&mean, &unit)| mean > 0.0 && unit > 0.0);
    median(&mut both.map(|(mean, unit)| mean / unit).collect::<Vec<_>>())
}

/// The greatest ratio that noise gives two of the band's levels, each over this many values.
fn same_band_level(band: Band, noise: &Noise, values: usize) -> f32 {
    let terms = (band.channels * values) as f64 * f64::from(noise.polarisations);
    (1.0 + SAME_BAND_LEVEL * ((256 * POWERS) as f64 / terms).sqrt()) as f32
}

/// The means, with every block at the level that is usual for the band between the steps on either side of block `own`.
///
/// Flags and gains make steps, and next to a step a plain median is the most extreme value of its side: an error
/// that adds up over the channels like a pulse. So steps are followed in the levels of many channels, which have
/// less noise: first the band's, and then, as a step may vary across the band, each subband's.
fn levelled(
    band: Band,
    noise: &Noise,
    window: &VecDeque<Token<f32>>,
    steps: &VecDeque<u32>,
    own: usize,
) -> Vec<Vec<f32>> {
    let same = same_band_level(band, noise, POWERS);
    let levels: Vec<_> = window.iter().map(|means| band_level(means, &window[own])).collect();
    let between =
        levels.iter().zip(steps).filter_map(|(level, &taken)| level.filter(|_| taken == steps[own]));
    let usual = median(&mut between.collect::<Vec<_>>());
    // A block under the usual level holds no pulse, so its own level is the right one.
    let usual = usual.filter(|&usual| usual <= same).unwrap_or(1.0);
    let scaled = |(means, level): (&Token<f32>, Option<f32>)| {
        let is_step = |factor: &f32| factor.max(1.0 / factor) > same;
        let factor = level.map(|level| usual / level).filter(is_step).unwrap_or(1.0);
        means.iter().map(|mean| mean * factor).collect()
    };
    window.iter().zip(levels).map(scaled).collect()
}

/// The level without pulses, in block `own`, of the channels from `first` on.
fn subband_baseline(noise: &Noise, window: &[Vec<f32>], own: usize, first: usize) -> Vec<f32> {
    let same = SAME_LEVEL / noise.polarisations.sqrt();
    let count = SUBBAND_CHANNELS.min(window[own].len() - first);
    let rows: Vec<_> = window.iter().map(|means| &means[first..][..count]).collect();
    let mut values = Vec::with_capacity(rows.len().max(SUBBAND_CHANNELS));
    let mut median_ratio = |pairs: &mut dyn Iterator<Item = (f32, f32)>| {
        values.clear();
        values.extend(pairs.filter(|&(mean, unit)| mean > 0.0 && unit > 0.0).map(|(mean, unit)| mean / unit));
        median(&mut values).unwrap_or_default()
    };
    let plain = Vec::from_iter((0..count).map(|c| median_ratio(&mut rows.iter().map(|row| (row[c], 1.0)))));
    let levels: Vec<_> =
        rows.iter().map(|row| median_ratio(&mut row.iter().copied().zip(plain.iter().copied()))).collect();

    let mut usual = median_ratio(&mut levels.iter().map(|&level| (level, 1.0)));
    for _ in 0..2 {
        let near = levels.iter().filter(|&&level| (level - usual).abs() <= same * usual);
        if let count @ 1.. = near.clone().count() {
            usual = near.sum::<f32>() / count as f32;
        }
    }
    let level = if levels[own] < (1.0 - 2.0 * same) * usual { levels[own] } else { usual };
    (0..count)
        .map(|c| level * median_ratio(&mut rows.iter().zip(&levels).map(|(row, &level)| (row[c], level))))
        .collect()
}

fn deviations(band: Band, noise: &Noise, powers: &[f32], baseline: &[f32]) -> Token<i16> {
    // The channels that have weight make up for the noise of those that have none.
    let live = baseline.iter().filter(|&&level| level > 0.0).count().max(band.channels.div_ceil(16));
    let steps = DEVIATION_STEPS as f32
        * ((SPECTRA_PER_POWER * band.polarisations * band.channels) as f32 / live as f32).sqrt();
    let mut deviations = Token::zeroed(powers.len());
    let rows = deviations.make_mut().chunks_mut(POWERS).zip(powers.chunks(POWERS));
    for (channel, (deviations, powers)) in rows.enumerate().filter(|&(channel, _)| baseline[channel] > 0.0) {
        let level = baseline[channel];
        let scale = steps / level / noise.variance(channel).sqrt();
        for (deviation, power) in deviations.iter_mut().zip(powers) {
            // Truncating a positive number is far quicker than `round`, where that has no instruction.
            *deviation = ((((power - level) * scale).min(32_000.0) + 256.5) as i32 - 256) as i16;
        }
    }
    deviations
}
