//! How noisy a beam's power is. Two equal, independent polarisations halve its variance, and one that is out does not.

use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::baseline::channel_means;
use super::block_values;
use crate::band::Band;
use crate::median;

/// That of one block.
pub struct Noise<'a> {
    variances: &'a [f32],
    /// How many equal polarisations would give the usual channel's variance.
    pub polarisations: f32,
}

impl<'a> Noise<'a> {
    /// Parts a block of [`with_variances`].
    pub fn after(band: Band, block: &'a [f32]) -> (&'a [f32], Self) {
        let (powers, variances) = block.split_at(block_values(band));
        let mut known = Vec::from_iter(variances.iter().copied().filter(|&variance| variance > 0.0));
        let polarisations = band.polarisations as f32 / median(&mut known).unwrap_or(1.0);
        (powers, Self { variances, polarisations })
    }

    /// As a multiple of that with equal polarisations.
    pub fn variance(&self, channel: usize) -> f32 {
        self.variances.get(channel).map_or(1.0, |variance| variance.max(1.0))
    }
}

/// A block's powers, and then, if there are Q, U and V, each channel's [`Noise::variance`], or 0 if it has no weight.
pub fn with_variances(powers: Token<f32>, stokes: &[Token<f32>]) -> Token<f32> {
    if stokes.is_empty() {
        return powers;
    }
    let polarised = Vec::from_iter(stokes.iter().map(|values| channel_means(values, 0..POWERS)));
    let variance = |(channel, &power): (usize, &f32)| {
        let shares = polarised.iter().map(|means| means[channel] / power);
        if power > 0.0 { 1.0 + shares.map(|share| share * share).sum::<f32>() } else { 0.0 }
    };
    let variances = Vec::from_iter(channel_means(&powers, 0..POWERS).iter().enumerate().map(variance));
    Token::from_pieces([&powers[..], &variances].into_iter())
}
