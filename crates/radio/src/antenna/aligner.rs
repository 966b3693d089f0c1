use kahn_dsp::BLOCK_SAMPLES;
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::Sample;
use crate::spares::{self, SPARE_BYTES};

/// The most whole samples by which an input can be delayed.
pub const LONGEST_SHIFT: usize = 65_536;

/// Cuts a source's blocks into those of the band, and delays them by whole samples. If one of the source's blocks is
/// short, zeros fill it up. If the source lacks some at its end, the band's block is left out, as it would be a gap.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Aligner {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The delay, in samples.
    #[serde(default)]
    pub shift: usize,
}

pub const SOURCE: In<Sample> = In::new(0, "source");
pub const RAW: Out<Sample> = Out::new(0, "raw");

impl Kind for Aligner {
    const NAME: &str = "aligner";
    const VERSION: u32 = 2;
    /// The samples that are being delayed, or none at first.
    type State = Token<Sample>;
    type Input = Vec<Token<Sample>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.shift <= LONGEST_SHIFT, "`shift` is at most {LONGEST_SHIFT} samples");
        let bytes = self.band.block_bytes::<Sample>();
        declare.input(SOURCE).tokens(self.band.source_blocks(1) as u32);
        (declare.output(RAW, Size::Exactly(bytes)))
            .tokens(BLOCK_SAMPLES.div_ceil(self.band.block_samples()) as u32)
            .traffic(self.band.per_second(bytes));
        declare.state_bytes = self.shift * size_of::<Sample>() + 8;
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.wide_cost(40.0);
        Ok(())
    }

    fn read(&self, _: &Token<Sample>, reads: &mut Reads) -> Read<Self::Input> {
        (0..self.band.source_blocks(1)).map(|_| reads.read(SOURCE)).collect()
    }

    fn fire(&mut self, delayed: &mut Token<Sample>, pieces: Self::Input, writes: &mut Writes) -> Result<()> {
        ensure!(
            pieces.iter().all(|piece| piece.len() <= BLOCK_SAMPLES),
            "a source's block has {BLOCK_SAMPLES} samples"
        );
        let before = if delayed.is_empty() { Token::zeroed(self.shift) } else { std::mem::take(delayed) };
        let mut parts = pieces.iter().map(|piece| &piece[..]);
        let mut rest = &before[..];
        let mut take = |mut block: Token<Sample>| {
            let mut room = block.make_mut();
            while !room.is_empty() {
                if rest.is_empty() {
                    let Some(next) = parts.next() else { break };
                    rest = next;
                }
                let (now, later) = rest.split_at(room.len().min(rest.len()));
                let (filled, left) = room.split_at_mut(now.len());
                filled.copy_from_slice(now);
                (room, rest) = (left, later);
            }
            bytemuck::fill_zeroes(room);
            block
        };
        let samples = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        for _ in 0..samples.div_ceil(self.band.block_samples()) {
            writes.write(RAW, take(spares::take(self.band.block_samples())));
        }
        *delayed = take(Token::zeroed(self.shift));
        pieces.into_iter().for_each(spares::give);
        Ok(())
    }
}
