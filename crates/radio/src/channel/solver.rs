use std::collections::VecDeque;

use bytemuck::cast_slice;
use kahn_dsp::correlate::{baseline_count, baseline_index};
use kahn_process::prelude::*;

use super::estimates::{Estimate, Estimates};
use super::hindsight::wrong_gains;
use super::least_squares;
use super::sky_model::sky_model;
use super::solution::Solution;
use crate::band::Band;
use crate::check_integration;
use crate::elements::{Cf32, Presence};
use crate::sky::{Field, Layout};
use crate::units::SOLUTION_DELAY;

/// Fits each integration of one channel to the sky model, adds that to what is known of the antennas' gains, and
/// writes for each antenna the gain to apply and its quality. It passes the visibilities on, with zeros for those
/// that have no weight, or whose applied gain the fit contradicts.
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
pub const SOLUTIONS: Out<Solution> = Out::new(0, "solutions");
/// Each antenna's [`Quality::beam_weight`](crate::elements::Quality::beam_weight).
pub const BEAM_WEIGHTS: Out<u16> = Out::new(1, "beam_weights");
pub const VISIBILITIES: Out<Cf32> = Out::new(2, "visibilities");

#[derive(Default, Serialize, Deserialize)]
pub struct Solving {
    count: u64,
    estimates: Estimates,
    /// The last [`SOLUTION_DELAY`] sets of solutions, oldest first: those of the coming integrations.
    latest: VecDeque<Token<Solution>>,
}

impl Kind for Solver {
    const NAME: &str = "gain_solver";
    const VERSION: u32 = 2;
    type State = Solving;
    type Input = (Token<Cf32>, Token<Presence>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        crate::check_size(self.layout.antennas(), self.field.beams())?;
        crate::check_channel(self.channel)?;
        check_integration(self.integration)?;
        let (antennas, blocks) = (self.layout.antennas(), self.integration as f64);
        let [solution_bytes, weight_bytes] =
            [size_of::<Solution>(), size_of::<u16>()].map(|size| antennas * size);
        let traffic = |bytes| self.band.per_second(bytes) / blocks;
        declare.input(MEASURED);
        declare.input(PRESENCE);
        declare.output(SOLUTIONS, Size::Exactly(solution_bytes)).traffic(traffic(solution_bytes));
        declare.output(BEAM_WEIGHTS, Size::Exactly(weight_bytes)).traffic(traffic(weight_bytes));
        let visibility_bytes = baseline_count(antennas) * size_of::<Cf32>();
        declare.output(VISIBILITIES, Size::Exactly(visibility_bytes)).traffic(traffic(visibility_bytes));
        declare.state_bytes =
            antennas * (size_of::<Estimate>() + SOLUTION_DELAY as usize * size_of::<Solution>());
        declare.scratch_bytes = least_squares::scratch_bytes(antennas);
        declare.cost = self.band.cost((20.0 + 0.016 * baseline_count(antennas) as f64) / blocks);
        Ok(())
    }

    fn read(&self, _: &Solving, reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(MEASURED)?, reads.read(PRESENCE)?))
    }

    fn fire(
        &mut self,
        state: &mut Solving,
        (mut measured, presence): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        let (first, span) = (state.count * self.integration, Presence::span(&presence));
        let blocks = first + span.start..first + span.end;
        let model =
            sky_model(self.band, self.channel, &self.field.catalogue(), &self.layout.positions(), blocks);
        let mut fits = least_squares::solve(cast_slice(&measured), &presence, &model);
        let applied = match state.count >= SOLUTION_DELAY {
            true => state.latest.pop_front().context("the applied gains are lost")?,
            false => Token::repeat_with(fits.len(), || Solution::NONE.in_channel(self.channel)),
        };
        for (fit, solution) in fits.iter_mut().zip(applied.iter()) {
            *fit = fit.map(|fit| fit.before(solution.gain));
        }
        let wrong = wrong_gains(&applied, &fits);
        for (antenna, (solution, &is_wrong)) in applied.iter().zip(&wrong).enumerate() {
            if solution.quality.weight == 0 || is_wrong {
                zero_baselines(measured.make_mut(), antenna, applied.len());
            }
        }
        writes.write(VISIBILITIES, measured);
        state.estimates.update(fits, (self.integration as f64 * self.band.block_seconds()) as f32);

        let (solutions, weights): (Vec<_>, Vec<_>) = (state.estimates.solutions().into_iter().zip(wrong))
            .map(|(solution, is_wrong)| Solution { was_wrong: is_wrong.into(), ..solution })
            .map(|solution| (solution.in_channel(self.channel), solution.quality.beam_weight))
            .unzip();
        let solutions = Token::from_slice(&solutions);
        writes.write(SOLUTIONS, solutions.clone());
        writes.write(BEAM_WEIGHTS, Token::from_slice(&weights));
        state.latest.push_back(solutions);
        state.count += 1;
        Ok(())
    }
}

fn zero_baselines(visibilities: &mut [Cf32], antenna: usize, antennas: usize) {
    for other in 0..antennas {
        visibilities[baseline_index(antenna.max(other), antenna.min(other))] = bytemuck::Zeroable::zeroed();
    }
}
