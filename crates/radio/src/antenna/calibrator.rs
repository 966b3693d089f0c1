use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::{SPECTRA, calibrate};
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{Factor, Sample, Voltage};
use crate::spares::{self, SPARE_BYTES};
use crate::{check_length, saturation, selected_isa};

/// Multiplies each channel of a block by its factor, and requantizes to 8 + 8 bits. It marks the saturated ones.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Calibrator {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const VOLTAGES: In<Voltage> = In::new(0, "voltages");
pub const FACTORS: In<Factor> = In::new(1, "factors");
pub const CALIBRATED: Out<Sample> = Out::new(0, "calibrated");

impl Kind for Calibrator {
    const NAME: &str = "calibrator";
    const VERSION: u32 = 2;
    type State = ();
    type Input = (Token<Voltage>, Token<Factor>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let bytes = self.band.block_bytes::<Sample>();
        declare.input(VOLTAGES);
        declare.input(FACTORS);
        declare.output(CALIBRATED, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.wide_cost(60.0);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(VOLTAGES)?, reads.read(FACTORS)?))
    }

    fn fire(&mut self, (): &mut (), (voltages, factors): Self::Input, writes: &mut Writes) -> Result<()> {
        check_length("voltages", &voltages, self.band.block_samples())?;
        check_length("factors", &factors, self.band.channels)?;
        let gains: Vec<_> = factors.iter().map(|channel| channel.factor).collect();
        let mut calibrated = spares::take(voltages.len());
        let out = cast_slice_mut(calibrated.make_mut());
        calibrate(selected_isa()?, cast_slice(&voltages), cast_slice(&gains), out);
        for (row, _) in
            out.chunks_mut(SPECTRA).zip(factors.iter()).filter(|(_, channel)| channel.saturated == 1)
        {
            saturation::mark(row);
        }
        spares::give(voltages);
        writes.write(CALIBRATED, calibrated);
        Ok(())
    }
}
