//! Each channel's weight, and the factor by which the calibrator turns its voltages `v` into samples `q`.
//!
//! `q = round(v * conj(g) * (scale / |g|^2))` in `f32`, each part clipped to ±127, with
//! `scale = 9 / (16 * 14.277)`. So raw noise of deviation `16 |g|` in each part becomes noise of deviation 9.
//! `g` is 1 in integrations 0 and 1, and solution `n - 2` in integration `n`, times any given gain. `q` and
//! the weight are 0 in a channel that is flagged or masked. A channel of a saturated block, or with over 50
//! times that noise's power, is saturated: its weight and its first `q` are 0. The beamformer zeroes the
//! rest, after it has used them if more than half of the antennas are saturated in that channel and block.
//! Any other weight is that of the gain's quality.
//!
//! With cable delays `t`, an input is first delayed by `k = round((max(t) - t) * sample_rate)` samples, or by
//! none unless the manifest says `wideband`. Its factor is then multiplied by
//! `exp(2 pi i (centre * t + (f - centre) * (t + k / sample_rate - max(t))))`. With a phase centre `d0`, it
//! is also multiplied by `conj(a(r, d0))`, as that is in the middle of the block. The sky model and the beams
//! then have `d - d0` for each direction `d`.

use bytemuck::Zeroable;
use kahn_dsp::{NOISE_GAIN, SPECTRA};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::phasing::Phasing;
use crate::band::Band;
use crate::channel::solution::Solution;
use crate::elements::{Cf32, Factor};
use crate::given::PackedGains;
use crate::units::{CALIBRATED_DEVIATION, MOST_POWER, RAW_DEVIATION};
use crate::{check_integration, takes_solution};

/// Brings a channel of an antenna whose gain is 1 to [`CALIBRATED_DEVIATION`].
const SCALE: f32 = CALIBRATED_DEVIATION / (RAW_DEVIATION * NOISE_GAIN);

/// The level of a channel of that antenna's noise.
const NOISE_LEVEL: f32 = 2.0 * SPECTRA as f32 * (RAW_DEVIATION * NOISE_GAIN) * (RAW_DEVIATION * NOISE_GAIN);

/// Decides for each channel of an antenna's block what the calibrator multiplies it by, and what weight it has.
/// From the third integration on, it reads new solutions at the start of each.
///
/// A channel that is flagged is zeroed. One that is saturated is marked, and goes no further than the beams. One
/// whose solution has no weight is passed on all the same, or it could never be solved; the solver zeroes its
/// visibilities.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Weigher {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// Blocks in an integration.
    pub integration: u64,
    /// Its cable and the phase centre, if there is either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phasing: Option<Phasing>,
    /// Whether an operator has flagged the whole antenna.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub flagged: bool,
    /// Each channel's gain, if any is known beforehand. The solutions are multiplied by it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<PackedGains>,
}

pub const LEVELS: In<f32> = In::new(0, "levels");
pub const SOLUTIONS: In<Solution> = In::new(1, "solutions");
pub const FACTORS: Out<Factor> = Out::new(0, "factors");
pub const WEIGHTS: Out = Out::new(1, "weights");

#[derive(Default, Serialize, Deserialize)]
pub struct Applied {
    next_block: u64,
    solutions: Token<Solution>,
}

impl Kind for Weigher {
    const NAME: &str = "weigher";
    const KEEPS_TIME: bool = true;
    const SETTINGS: Settings = Settings::named(&["flagged"]);
    type State = Applied;
    type Input = (Token<f32>, Option<Token<Solution>>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        ensure!(
            self.given.as_ref().is_none_or(|given| given.0.len() == self.band.channels),
            "`given` needs a gain for each channel"
        );
        let factor_bytes = self.band.channels * size_of::<Factor>();
        declare.input(LEVELS);
        declare.input(SOLUTIONS);
        declare.output(FACTORS, Size::Exactly(factor_bytes)).traffic(self.band.per_second(factor_bytes));
        declare
            .output(WEIGHTS, Size::Exactly(self.band.channels))
            .traffic(self.band.per_second(self.band.channels));
        declare.state_bytes = self.band.channels * size_of::<Solution>() + 16;
        declare.cost = self.band.wide_cost(2.0);
        Ok(())
    }

    fn read(&self, state: &Applied, reads: &mut Reads) -> Read<Self::Input> {
        let is_due = takes_solution(state.next_block, self.integration);
        Ok((reads.read(LEVELS)?, is_due.then(|| reads.read(SOLUTIONS)).transpose()?))
    }

    fn fire(
        &mut self,
        state: &mut Applied,
        (levels, solutions): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        if let Some(solutions) = solutions {
            state.solutions = solutions;
        } else if state.next_block == 0 {
            let none: Vec<_> = (0..self.band.channels)
                .map(|channel| Solution::NONE.in_channel(self.band, channel))
                .collect();
            state.solutions = Token::from_slice(&none);
        }
        let (mut block, mut weights) =
            (vec![Factor::zeroed(); self.band.channels], vec![0; self.band.channels]);
        for (channel, (solution, &level)) in state.solutions.iter().zip(levels.iter()).enumerate() {
            if level > 0.0 && !self.flagged {
                let given =
                    self.given.as_ref().map(|given| given.0[channel]).filter(|&it| it != Complex32::ZERO);
                let gain = given.map_or(solution.gain, |given| given * solution.gain);
                let power = gain.norm_sqr();
                let is_saturated = level > MOST_POWER * NOISE_LEVEL * power;
                block[channel] =
                    Factor { factor: Cf32(gain.conj() * (SCALE / power)), saturated: is_saturated.into() };
                weights[channel] = if is_saturated { 0 } else { solution.quality.weight as u8 };
            }
        }
        if let Some(phasing) = &self.phasing {
            let phases = phasing.factors(self.band, state.next_block);
            block.iter_mut().zip(phases).for_each(|(channel, phase)| channel.factor.0 *= phase);
        }
        writes.write(FACTORS, Token::from_slice(&block));
        writes.write(WEIGHTS, Token::from_slice(&weights));
        state.next_block += 1;
        Ok(())
    }
}
