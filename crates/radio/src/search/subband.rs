use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::gathered;

/// Channels in a subband. The last may have fewer.
pub const SUBBAND_CHANNELS: usize = 16;

/// Reads all beams of 16 neighbouring channels, and writes to each beam its `[channel][time]`. Turning in two
/// steps takes a tenth of the tokens that a channel from each beamformer to each beam would.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Subband {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const CHANNELS: In<f32> = In::new(0, "channel");
pub const BEAMS: Out<f32> = Out::new(0, "beam");

impl Kind for Subband {
    const NAME: &str = "subband";
    type State = ();
    type Input = Vec<Token<f32>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let rest = self.band.channels % SUBBAND_CHANNELS;
        let channels = if rest > 0 && declare.connected.inputs == rest { rest } else { SUBBAND_CHANNELS };
        let (beams, bytes) = (declare.connected.outputs.max(1), channels * POWERS * size_of::<f32>());
        declare.input_row(CHANNELS, channels);
        declare.output_row(BEAMS, beams, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        declare.cost = self.band.cost(3.0 * beams as f64);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(CHANNELS, reads.input_count())
    }

    fn fire(&mut self, (): &mut (), channels: Self::Input, writes: &mut Writes) -> Result<()> {
        for beam in 0..writes.output_count() {
            writes.write(BEAMS.nth(beam), gathered(&channels, beam, POWERS));
        }
        Ok(())
    }
}
