use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::subband::SUBBAND_CHANNELS;
use crate::band::Band;

/// Joins one beam's subbands. It writes the powers as `[time][channel]`, and as `[channel][time]` if a
/// search is connected.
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
        let bytes = self.band.channels * POWERS * size_of::<f32>();
        declare.input_row(SUBBANDS, self.band.channels.div_ceil(SUBBAND_CHANNELS));
        for port in [SPECTRA, SERIES].into_iter().take(declare.connected.outputs.max(1)) {
            declare.output(port, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        }
        declare.cost = self.band.wide_cost(40.0);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(SUBBANDS, self.band.channels.div_ceil(SUBBAND_CHANNELS))
    }

    fn fire(&mut self, (): &mut (), subbands: Self::Input, writes: &mut Writes) -> Result<()> {
        let channels = self.band.channels;
        let mut spectra = Token::zeroed(channels * POWERS);
        let rows = spectra.make_mut();
        // A subband fills one cache line of each spectrum, so each line is written once.
        for (first, subband) in (0..).step_by(SUBBAND_CHANNELS).zip(&subbands) {
            let (subband, _) = subband.as_chunks::<POWERS>();
            for (time, row) in (0..POWERS).zip(rows.chunks_exact_mut(channels)) {
                row[first..].iter_mut().zip(subband).for_each(|(power, channel)| *power = channel[time]);
            }
        }
        writes.write(SPECTRA, spectra);
        if writes.output_count() > 1 {
            writes.write(SERIES, Token::from_pieces(subbands.iter().map(|subband| &subband[..])));
        }
        Ok(())
    }
}
