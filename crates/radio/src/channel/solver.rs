use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytemuck::cast_slice;
use kahn_dsp::correlate::baseline_count;
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::least_squares::{self, ModelSource};
use crate::band::Band;
use crate::check_integration;
use crate::elements::{Cf32, Presence};
use crate::sky::{Field, Layout, steering};
use crate::units::{BLOCK_FLUX, SOLUTION_DELAY};

/// A gain whose power is outside these limits is taken for a failed solution.
const CREDIBLE_POWER: RangeInclusive<f32> = 1.0 / 256.0..=256.0;

/// Solves each integration of one channel for the antennas' gains, against the sky model. An antenna that
/// cannot be solved keeps the gain that was applied to it.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Solver {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The frequency channel.
    pub channel: usize,
    /// The antennas.
    pub layout: Layout,
    /// The sky model.
    pub field: Field,
    /// Blocks in an integration.
    pub integration: u64,
}

pub const MEASURED: In<Cf32> = In::new(0, "measured");
pub const PRESENCE: In<Presence> = In::new(1, "presence");
pub const GAINS: Out<Cf32> = Out::new(0, "gains");

#[derive(Default, Serialize, Deserialize)]
pub struct Solutions {
    count: u64,
    /// The last [`SOLUTION_DELAY`], oldest first: what the calibrators divide the coming integrations by.
    latest: VecDeque<Token<Cf32>>,
}

impl Solver {
    /// The sources that are up in the middle of an integration.
    fn model(&self, integration: u64) -> Vec<ModelSource> {
        let (catalogue, positions) = (self.field.catalogue(), self.layout.positions());
        let seconds = (integration as f64 + 0.5) * self.integration as f64 * self.band.block_seconds();
        let frequency = catalogue.phase_frequency(self.band, self.channel);
        let sources =
            catalogue.sources.iter().map(|source| (catalogue.turned(source.direction, seconds), source.flux));
        let model = sources.filter(|(direction, _)| direction[2] > 0.0).map(|(direction, flux)| {
            let amplitude = (flux * f64::from(BLOCK_FLUX)).sqrt();
            let voltages =
                positions.iter().map(|&position| steering(position, direction, frequency) * amplitude);
            voltages.map(|voltage| Complex32::new(voltage.re as f32, voltage.im as f32)).collect()
        });
        model.collect()
    }
}

impl Kind for Solver {
    const NAME: &str = "gain_solver";
    type State = Solutions;
    type Input = (Token<Cf32>, Token<Presence>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        let (antennas, blocks) = (self.layout.antennas(), self.integration as f64);
        let bytes = antennas * size_of::<Cf32>();
        declare.input(MEASURED);
        declare.input(PRESENCE);
        declare.output(GAINS, Size::Exactly(bytes)).traffic(self.band.per_second(bytes) / blocks);
        declare.state_bytes = SOLUTION_DELAY as usize * (bytes + 16);
        declare.scratch_bytes = least_squares::scratch_bytes(antennas);
        declare.cost = self.band.cost((10.0 + 0.015 * baseline_count(antennas) as f64) / blocks);
        Ok(())
    }

    fn read(&self, _: &Solutions, reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(MEASURED)?, reads.read(PRESENCE)?))
    }

    fn fire(&mut self, state: &mut Solutions, input: Self::Input, writes: &mut Writes) -> Result<()> {
        let (measured, presence) = input;
        let applied = if state.count >= SOLUTION_DELAY { state.latest.pop_front() } else { None };
        let mut gains =
            applied.unwrap_or_else(|| Token::from_slice(&vec![Cf32(Complex32::ONE); presence.len()]));
        let residuals = least_squares::solve(cast_slice(&measured), &presence, &self.model(state.count));
        correct(bytemuck::cast_slice_mut(gains.make_mut()), &residuals);
        writes.write(GAINS, gains.clone());
        state.latest.push_back(gains);
        state.count += 1;
        Ok(())
    }
}

/// Multiplies the applied gains by what was left of them. Visibilities cannot show a phase that all antennas
/// share, so it is chosen to make the sum of the solved gains real and positive.
fn correct(gains: &mut [Complex32], residuals: &[Complex32]) {
    let solved = gains.iter().zip(residuals).map(|(gain, residual)| gain * residual);
    let solved: Vec<_> =
        solved.map(|gain| CREDIBLE_POWER.contains(&gain.norm_sqr()).then_some(gain)).collect();
    let sum: Complex32 = solved.iter().flatten().sum();
    let turn = if sum.norm_sqr() > 0.0 { sum.conj() / sum.norm_sqr().sqrt() } else { Complex32::ONE };
    for (gain, solved) in gains.iter_mut().zip(solved) {
        *gain = solved.map_or(*gain, |solved| solved * turn);
    }
}
