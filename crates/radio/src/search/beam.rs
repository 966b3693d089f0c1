use kahn_dsp::CHANNELS;
use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::subband::SUBBAND_CHANNELS;
use crate::band::Band;

const SUBBAND_COUNT: usize = CHANNELS / SUBBAND_CHANNELS;

/// Joins one beam's subbands. It writes the powers as `[time][channel]`, and for the search as `[channel][time]`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BeamAssembler {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const SUBBANDS: In<f32> = In::new(0, "subband");
pub const SPECTRA: Out<f32> = Out::new(0, "powers");
pub const SERIES: Out<f32> = Out::new(1, "series");

impl Kind for BeamAssembler {
    const NAME: &str = "beam_assembler";
    const VERSION: u32 = 2;
    type State = ();
    type Input = Vec<Token<f32>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let bytes = CHANNELS * POWERS * size_of::<f32>();
        declare.input_row(SUBBANDS, SUBBAND_COUNT);
        for port in [SPECTRA, SERIES] {
            declare.output(port, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        }
        declare.cost = self.band.cost(40.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(SUBBANDS, SUBBAND_COUNT)
    }

    fn fire(&mut self, (): &mut (), subbands: Self::Input, writes: &mut Writes) -> Result<()> {
        let series = Token::from_pieces(subbands.iter().map(|subband| &subband[..]));
        let mut spectra = Token::zeroed(CHANNELS * POWERS);
        let by_time = spectra.make_mut().as_chunks_mut::<CHANNELS>().0;
        for (channel, powers) in series.as_chunks::<POWERS>().0.iter().enumerate() {
            for (spectrum, &power) in by_time.iter_mut().zip(powers) {
                spectrum[channel] = power;
            }
        }
        writes.write(SPECTRA, spectra);
        writes.write(SERIES, series);
        Ok(())
    }
}
