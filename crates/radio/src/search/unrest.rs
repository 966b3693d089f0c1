//! Whether a beam's level keeps changing from block to block, and how finely across the band.
//!
//! The design is explained in `journal/decisions/steps-are-subtracted.md`.

use std::collections::VecDeque;

use kahn_dsp::SPECTRA;
use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::baseline::{band_level, channel_means};
use super::noise::Noise;
use crate::band::Band;

/// No change counts for more than this many standard deviations, so that a few bright events decide nothing.
const MOST_CHANGE: f32 = 3.0;

/// By chance, the mean of `n` excesses stays under this over `sqrt(n)`: three times its deviation.
const CHANCE: f32 = 6.0;

/// Gaps, flags and gains change a beam only at the blocks' edges, but noise and pulses do so as much at their middles.
#[derive(Default, Serialize, Deserialize)]
pub struct Unrest {
    /// Each channel's mean over the second half of the last block.
    last_half: Token<f32>,
    /// For each of the latest blocks, the [`changes`] at its start less those at its middle.
    excesses: VecDeque<Vec<f32>>,
}

impl Unrest {
    /// Adds a block, and keeps the edges within the latest `length`. A step of the whole band that the baseline
    /// follows in any case does not count.
    pub fn push(&mut self, band: Band, noise: &Noise, powers: &[f32], is_step: bool, length: usize) {
        let [first, second] = [0..POWERS / 2, POWERS / 2..POWERS].map(|times| channel_means(powers, times));
        if !self.last_half.is_empty() {
            let (edge, middle) =
                (changes(band, noise, &self.last_half, &first), changes(band, noise, &first, &second));
            let mut excess: Vec<_> = edge.iter().zip(middle).map(|(edge, middle)| edge - middle).collect();
            if is_step {
                excess.pop();
            }
            self.excesses.push_back(excess);
        }
        if self.excesses.len() == length {
            self.excesses.pop_front();
        }
        self.last_half = second;
    }

    /// The channels in the narrowest parts of the band whose steps are greater than their noise.
    pub fn part(&self, band: Band) -> Option<usize> {
        let is_restless = |&scale: &usize| {
            let excesses = self.excesses.iter().filter_map(|excess| excess.get(scale));
            let (edges, total) = (excesses.clone().count(), excesses.sum::<f32>());
            let count = edges * (band.channels >> (scale + 1)).max(1);
            edges > 0 && total / edges as f32 > 1.0 + CHANCE / (count as f32).sqrt()
        };
        (0..=band.channels.ilog2() as usize).find(is_restless).map(|scale| 1 << scale)
    }
}

/// The mean squares by which neighbouring parts of 1, 2, 4 and more channels change differently between two halves of
/// blocks, and last the square of the whole band's change. Noise gives 1 for each.
fn changes(band: Band, noise: &Noise, before: &[f32], after: &[f32]) -> Vec<f32> {
    let change = |ratio: f32| (SPECTRA as f32 * noise.polarisations).sqrt() * (ratio - 1.0) / (ratio + 1.0);
    let square = |change: f32, scale: f32| (change * change * scale).min(MOST_CHANGE * MOST_CHANGE);
    let level = band_level(after, before).unwrap_or(1.0);
    let of_channel = |(&before, &after): (&f32, &f32)| {
        let ratio = if before > 0.0 && after > 0.0 { after / before / level } else { 1.0 };
        change(ratio).clamp(-MOST_CHANGE, MOST_CHANGE)
    };
    let mut sums: Vec<_> = before.iter().zip(after).map(of_channel).collect();
    let mut squares = Vec::new();
    while let pairs @ [_, ..] = sums.as_chunks().0 {
        let scale = pairs.len() as f32 / band.channels as f32;
        let total: f32 = pairs.iter().map(|[low, high]| square(high - low, scale)).sum();
        squares.push(total / pairs.len() as f32);
        sums = pairs.iter().map(|[low, high]| low + high).collect();
    }
    // A median has π/2 of a mean's variance.
    squares.push(square(change(level), band.channels as f32 * std::f32::consts::FRAC_2_PI));
    squares
}
