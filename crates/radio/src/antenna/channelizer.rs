use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::{BLOCK_SAMPLES, CHANNELS, Ci8, HISTORY, SPECTRA, channelize};
use kahn_process::prelude::*;

use super::VOLTAGE_BYTES;
use crate::band::{Band, Sideband};
use crate::elements::{Sample, Voltage};
use crate::selected_isa;
use crate::spares::{self, SPARE_BYTES};
use crate::units::ALIASED_CHANNEL;

/// Splits each raw block into 256 channels of ascending frequency, as `[channel][spectrum]`. A block with a
/// gap, which is a spectrum's worth of zero samples, gives only zeros. One that is saturated is marked by zeros in
/// the aliased channel, which is never used.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Channelizer {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const RAW: In<Sample> = In::new(0, "raw");
pub const VOLTAGES: Out<Voltage> = Out::new(0, "voltages");

/// The last samples of the previous block.
#[derive(Serialize, Deserialize)]
pub struct History(Token<Sample>);

impl Default for History {
    fn default() -> Self {
        Self(Token::zeroed(HISTORY))
    }
}

/// Whether more than 5% of the parts are at full scale, going by every 64th spectrum.
fn is_saturated(samples: &[Ci8]) -> bool {
    let spectra = cast_slice::<_, i8>(samples).chunks(2 * CHANNELS).step_by(64);
    let clipped = |parts: &[i8]| parts.iter().map(|part| u16::from(part.unsigned_abs() >= 127)).sum::<u16>();
    20 * spectra.map(clipped).map(usize::from).sum::<usize>() > 2 * BLOCK_SAMPLES / 64
}

impl Kind for Channelizer {
    const NAME: &str = "channelizer";
    const VERSION: u32 = 2;
    type State = History;
    type Input = Token<Sample>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(RAW);
        declare.output(VOLTAGES, Size::Exactly(VOLTAGE_BYTES)).traffic(self.band.per_second(VOLTAGE_BYTES));
        declare.state_bytes = HISTORY * size_of::<Sample>() + 8;
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.cost(130.0);
        Ok(())
    }

    fn read(&self, _: &History, reads: &mut Reads) -> Read<Token<Sample>> {
        reads.read(RAW)
    }

    fn fire(
        &mut self,
        History(history): &mut History,
        mut raw: Token<Sample>,
        writes: &mut Writes,
    ) -> Result<()> {
        ensure!(raw.len() <= BLOCK_SAMPLES, "read {} samples, but a block has {BLOCK_SAMPLES}", raw.len());
        if raw.len() < BLOCK_SAMPLES {
            // A live feed may stop part of the way through a block.
            let short = std::mem::replace(&mut raw, Token::zeroed(BLOCK_SAMPLES));
            raw.make_mut()[..short.len()].copy_from_slice(&short);
        }
        if self.band.sideband == Sideband::Lower {
            raw.make_mut().iter_mut().for_each(Sample::mirror);
        }
        let samples: &[Ci8] = cast_slice(&raw);
        let mut voltages = spares::take(BLOCK_SAMPLES);
        let out = cast_slice_mut(voltages.make_mut());
        channelize(selected_isa()?, cast_slice(history), samples, out);
        super::offset::remove(out);
        if samples.chunks(CHANNELS).any(crate::is_silent) {
            bytemuck::fill_zeroes(out);
        } else if is_saturated(samples) {
            bytemuck::fill_zeroes(&mut out[ALIASED_CHANNEL * SPECTRA..][..SPECTRA]);
        }
        history.make_mut().copy_from_slice(&raw[BLOCK_SAMPLES - HISTORY..]);
        writes.write(VOLTAGES, voltages);
        Ok(())
    }
}
