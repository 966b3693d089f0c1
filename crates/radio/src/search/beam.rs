use kahn_dsp::CHANNELS;
use kahn_dsp::beamform::{POWERS, SPECTRA_PER_POWER};
use kahn_process::prelude::*;

use super::subband::SUBBAND_CHANNELS;
use crate::band::Band;

const SUBBAND_COUNT: usize = CHANNELS / SUBBAND_CHANNELS;

/// The most standard deviations that one value may add to the search, so that one channel is never a pulse.
const CLIP: f32 = 12.0;

/// Joins one beam's subbands. It writes the powers as `[time][channel]`, and for the search, as
/// `[channel][time]`, their deviations from each channel's mean over the block. Flags and gains change only
/// between blocks, so neither shows in those.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BeamAssembler {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const SUBBANDS: In<f32> = In::new(0, "subband");
pub const SPECTRA: Out<f32> = Out::new(0, "powers");
pub const DEVIATIONS: Out<f32> = Out::new(1, "deviations");

impl Kind for BeamAssembler {
    const NAME: &str = "beam_assembler";
    type State = ();
    type Input = Vec<Token<f32>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let bytes = CHANNELS * POWERS * size_of::<f32>();
        declare.input_row(SUBBANDS, SUBBAND_COUNT);
        for port in [SPECTRA, DEVIATIONS] {
            declare.output(port, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        }
        declare.cost = self.band.cost(55.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(SUBBANDS, SUBBAND_COUNT)
    }

    fn fire(&mut self, (): &mut (), subbands: Self::Input, writes: &mut Writes) -> Result<()> {
        let (mut spectra, mut deviations) =
            (Token::zeroed(CHANNELS * POWERS), Token::zeroed(CHANNELS * POWERS));
        let by_time = spectra.make_mut().as_chunks_mut::<CHANNELS>().0;
        let channels = subbands.iter().flat_map(|subband| subband.as_chunks::<POWERS>().0);
        for (channel, (powers, deviations)) in
            channels.zip(deviations.make_mut().as_chunks_mut().0).enumerate()
        {
            for (spectrum, &power) in by_time.iter_mut().zip(powers) {
                spectrum[channel] = power;
            }
            let mean = powers.iter().sum::<f32>() / POWERS as f32;
            if mean > 0.0 {
                let scale = (SPECTRA_PER_POWER as f32).sqrt() / mean;
                *deviations = powers.map(|power| ((power - mean) * scale).min(CLIP));
            }
        }
        writes.write(SPECTRA, spectra);
        writes.write(DEVIATIONS, deviations);
        Ok(())
    }
}
