use std::ops::RangeInclusive;

use bytemuck::cast_slice;
use kahn_dsp::{CHANNELS, power_sums};
use kahn_process::prelude::*;

use super::VOLTAGE_BYTES;
use crate::band::Band;
use crate::elements::Voltage;
use crate::selected_isa;

/// Gaussian noise falls outside these limits about once in 50,000 times.
const CLEAN_KURTOSIS: RangeInclusive<f64> = 0.75..=1.35;

/// Gives each channel of a block a weight of 1, or of 0 if its spectral kurtosis is not that of noise. The
/// calibrator zeroes those of weight 0.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RfiFilter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const VOLTAGES: In<Voltage> = In::new(0, "voltages");
pub const PASSED: Out<Voltage> = Out::new(0, "voltages");
pub const WEIGHTS: Out = Out::new(1, "weights");
/// 1 for each flagged channel, or an empty token for a gap.
pub const FLAGS: Out = Out::new(2, "flags");

impl Kind for RfiFilter {
    const NAME: &str = "rfi_filter";
    type State = ();
    type Input = Token<Voltage>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(VOLTAGES);
        declare.output(PASSED, Size::Exactly(VOLTAGE_BYTES)).traffic(self.band.per_second(VOLTAGE_BYTES));
        declare.output(WEIGHTS, Size::Exactly(CHANNELS)).traffic(self.band.per_second(CHANNELS));
        declare.output(FLAGS, Size::Exactly(CHANNELS)).traffic(self.band.per_second(CHANNELS));
        declare.cost = self.band.cost(30.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<Voltage>> {
        reads.read(VOLTAGES)
    }

    fn fire(&mut self, (): &mut (), voltages: Token<Voltage>, writes: &mut Writes) -> Result<()> {
        let sums = power_sums(selected_isa()?, cast_slice(&voltages));
        let weights = sums.map(|sums| u8::from(CLEAN_KURTOSIS.contains(&sums.kurtosis())));
        let is_gap = sums.iter().all(|sums| sums.power == 0.0);
        let flags = weights.map(|weight| 1 - weight);
        writes.write(FLAGS, Token::from_slice(if is_gap { &[] } else { &flags }));
        writes.write(PASSED, voltages);
        writes.write(WEIGHTS, Token::from_slice(&weights));
        Ok(())
    }
}
