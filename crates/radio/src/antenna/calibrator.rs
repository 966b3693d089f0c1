use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::{BLOCK_SAMPLES, CHANNELS, NOISE_GAIN, calibrate};
use kahn_process::prelude::*;
use num_complex::Complex32;

use crate::band::Band;
use crate::elements::{BLOCK_BYTES, Cf32, Sample, Voltage};
use crate::spares::{self, SPARE_BYTES};
use crate::units::{CALIBRATED_DEVIATION, RAW_DEVIATION, SOLUTION_DELAY};
use crate::{check_integration, selected_isa};

/// Brings a channel of an antenna whose gain is 1 to [`CALIBRATED_DEVIATION`].
const SCALE: f32 = CALIBRATED_DEVIATION / (RAW_DEVIATION * NOISE_GAIN);

/// Divides each channel by its gain, zeroes those of weight 0, and requantizes to 8 + 8 bits. From the third
/// integration on, it reads new gains at the start of each.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Calibrator {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// Blocks in an integration.
    pub integration: u64,
}

pub const VOLTAGES: In<Voltage> = In::new(0, "voltages");
pub const WEIGHTS: In = In::new(1, "weights");
pub const GAINS: In<Cf32> = In::new(2, "gains");
pub const CALIBRATED: Out<Sample> = Out::new(0, "calibrated");

#[derive(Serialize, Deserialize)]
pub struct Applied {
    next_block: u64,
    gains: Token<Cf32>,
}

impl Default for Applied {
    fn default() -> Self {
        Self { next_block: 0, gains: Token::from_slice(&[Cf32(Complex32::ONE); CHANNELS]) }
    }
}

impl Kind for Calibrator {
    const NAME: &str = "calibrator";
    type State = Applied;
    type Input = (Token<Voltage>, Token, Option<Token<Cf32>>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        declare.input(VOLTAGES);
        declare.input(WEIGHTS);
        declare.input(GAINS);
        declare.output(CALIBRATED, Size::Exactly(BLOCK_BYTES)).traffic(self.band.per_second(BLOCK_BYTES));
        declare.state_bytes = CHANNELS * size_of::<Cf32>() + 16;
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.cost(60.0);
        Ok(())
    }

    fn read(&self, &Applied { next_block, .. }: &Applied, reads: &mut Reads) -> Read<Self::Input> {
        let needs_gains =
            next_block.is_multiple_of(self.integration) && next_block / self.integration >= SOLUTION_DELAY;
        Ok((reads.read(VOLTAGES)?, reads.read(WEIGHTS)?, needs_gains.then(|| reads.read(GAINS)).transpose()?))
    }

    fn fire(&mut self, state: &mut Applied, input: Self::Input, writes: &mut Writes) -> Result<()> {
        let (voltages, weights, gains) = input;
        if let Some(gains) = gains {
            state.gains = gains;
        }
        let factors: Vec<[f32; 2]> = (state.gains.iter().zip(weights.iter()))
            .map(|(Cf32(gain), &weight)| gain.conj() * (f32::from(weight) * SCALE / gain.norm_sqr()))
            .map(|factor| [factor.re, factor.im])
            .collect();
        let mut calibrated = spares::take(BLOCK_SAMPLES);
        calibrate(selected_isa()?, cast_slice(&voltages), &factors, cast_slice_mut(calibrated.make_mut()));
        spares::give(voltages);
        writes.write(CALIBRATED, calibrated);
        state.next_block += 1;
        Ok(())
    }
}
