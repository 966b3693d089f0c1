use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::{BLOCK_SAMPLES, calibrate};
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{BLOCK_BYTES, Cf32, Sample, Voltage};
use crate::selected_isa;
use crate::spares::{self, SPARE_BYTES};

/// Multiplies each channel of a block by its factor, and requantizes to 8 + 8 bits.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Calibrator {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const VOLTAGES: In<Voltage> = In::new(0, "voltages");
pub const FACTORS: In<Cf32> = In::new(1, "factors");
pub const CALIBRATED: Out<Sample> = Out::new(0, "calibrated");

impl Kind for Calibrator {
    const NAME: &str = "calibrator";
    const VERSION: u32 = 2;
    type State = ();
    type Input = (Token<Voltage>, Token<Cf32>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(VOLTAGES);
        declare.input(FACTORS);
        declare.output(CALIBRATED, Size::Exactly(BLOCK_BYTES)).traffic(self.band.per_second(BLOCK_BYTES));
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.cost(60.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(VOLTAGES)?, reads.read(FACTORS)?))
    }

    fn fire(&mut self, (): &mut (), (voltages, factors): Self::Input, writes: &mut Writes) -> Result<()> {
        let mut calibrated = spares::take(BLOCK_SAMPLES);
        let out = cast_slice_mut(calibrated.make_mut());
        calibrate(selected_isa()?, cast_slice(&voltages), cast_slice(&factors), out);
        spares::give(voltages);
        writes.write(CALIBRATED, calibrated);
        Ok(())
    }
}
