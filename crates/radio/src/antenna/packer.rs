use bytemuck::cast_slice;
use kahn_dsp::{SPECTRA, gather_channel, pack_samples, unpack_samples};
use kahn_process::Filling;
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::Sample;
use crate::spares::{self, SPARE_BYTES};

/// The first half of the corner turn: reads a block from each of a few antennas, and writes to each
/// channel a packet of `[antenna][spectrum]`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Packer {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const ANTENNAS: In<Sample> = In::new(0, "antenna");
pub const PACKETS: Out<Sample> = Out::new(0, "channel");

impl Kind for Packer {
    const NAME: &str = "packer";
    const CODECS: &[Codec] = &[Codec { outputs: 0..usize::MAX, pack: pack_samples, unpack: unpack_samples }];
    type State = ();
    type Input = Vec<Token<Sample>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let antennas = declare.connected.inputs.max(1);
        let bytes = antennas * SPECTRA * size_of::<Sample>();
        declare.input_row(ANTENNAS, antennas);
        declare
            .output_row(PACKETS, self.band.channels, Size::Exactly(bytes))
            .traffic(self.band.per_second(bytes));
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.wide_cost(90.0 * antennas as f64);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(ANTENNAS, reads.input_count())
    }

    fn fire(&mut self, (): &mut (), blocks: Self::Input, writes: &mut Writes) -> Result<()> {
        blocks
            .iter()
            .try_for_each(|block| crate::check_length("samples", block, self.band.block_samples()))?;
        let samples: Vec<_> = blocks.iter().map(|block| cast_slice(block)).collect();
        for channel in 0..self.band.channels {
            let mut packet = Filling::new(blocks.len() * SPECTRA * size_of::<Sample>());
            gather_channel(&samples, channel, &mut packet);
            writes.write(PACKETS.nth(channel), Token::from(packet.finish()).cast());
        }
        blocks.into_iter().for_each(spares::give);
        Ok(())
    }
}
