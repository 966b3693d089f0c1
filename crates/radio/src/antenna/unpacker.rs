//! What takes the channelizer's place where the antennas send spectra.
//!
//! A voltage is the value that was sent, times 14 if that has 8+8 bits and times 90 if it has 4+4. So noise of deviation
//! 16, or 2.5, is that of a gain of 1. The parts of 8-bit VDIF get their half step, which is 7. A lower sideband's channels
//! are put in ascending order, and their parts swapped. A channel that lacks any of the block's values is a **gap**, and
//! all of its voltages are 0.

use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::SPECTRA;
use kahn_process::prelude::*;
use kahn_spectra::Spectra;

use crate::band::{Band, Sideband};
use crate::elements::{Sample, Voltage};
use crate::spares::{self, SPARE_BYTES};

/// Takes a block of 1,024 spectra as the workers keep them, and writes its voltages and the values that were sent, both as
/// `[channel][spectrum]`. A channel with a gap has only zeros for voltages.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Unpacker {
    /// What the antennas sample.
    pub band: Band,
    /// What they send.
    pub spectra: Spectra,
}

pub const STREAM: In = In::new(0, "stream");
pub const VOLTAGES: Out<Voltage> = Out::new(0, "voltages");
pub const SENT: Out<Sample> = Out::new(1, "sent");

/// What a block takes of an input's stream.
pub fn stream_bytes(spectra: &Spectra) -> usize {
    SPECTRA * spectra.spectrum_bytes()
}

impl Kind for Unpacker {
    const NAME: &str = "unpacker";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        self.spectra.check()?;
        ensure!(self.spectra.channels == self.band.channels, "`spectra` and `band` differ in their channels");
        let (voltages, sent) = (self.band.block_bytes::<Voltage>(), self.band.block_bytes::<Sample>());
        declare.input(STREAM);
        declare.output(VOLTAGES, Size::Exactly(voltages)).traffic(self.band.per_second(voltages));
        declare.output(SENT, Size::Exactly(sent)).traffic(self.band.per_second(sent));
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.wide_cost(70.0);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(STREAM)
    }

    fn fire(&mut self, (): &mut (), mut stream: Token, writes: &mut Writes) -> Result<()> {
        let (spectra, length) = (&self.spectra, stream_bytes(&self.spectra));
        ensure!(stream.len() <= length, "read {} bytes, but a block has {length}", stream.len());
        if stream.len() < length {
            // A night may stop part of the way through a block.
            stream = Token::from_pieces([&stream[..], &vec![0; length - stream.len()]].into_iter());
        }
        let (mut voltages, mut sent) =
            (spares::take(self.band.block_samples()), spares::take(self.band.block_samples()));
        let (parts, values) = (cast_slice_mut::<Voltage, i16>(voltages.make_mut()), sent.make_mut());
        let scale = if spectra.bits == 4 { 90 } else { 14 };
        let (offset, is_lower) =
            (scale / 2 * i16::from(spectra.is_half_a_step_low()), self.band.sideband == Sideband::Lower);
        spectra.unpack(&stream, |channel, codes| {
            let values = &mut values[channel * SPECTRA..][..SPECTRA];
            let channel = if is_lower { spectra.channels - 1 - channel } else { channel };
            let parts = &mut parts[2 * channel * SPECTRA..][..2 * SPECTRA];
            if !spectra.decode(codes, values) {
                return parts.fill(0);
            }
            parts
                .iter_mut()
                .zip(cast_slice::<_, i8>(values))
                .for_each(|(to, &part)| *to = i16::from(part) * scale + offset);
            if is_lower {
                parts.as_chunks_mut::<2>().0.iter_mut().for_each(|pair| pair.reverse());
            }
        });
        writes.write(VOLTAGES, voltages);
        writes.write(SENT, sent);
        Ok(())
    }
}
