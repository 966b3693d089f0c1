//! A polyphase filter bank, which turns a block of samples into channels.
//!
//! With `x` the previous 768 samples (zeros at first) followed by the block:
//!
//! ```text
//! w(n)    = sinc((n - 511.5) / 256) * sin(pi (n + 0.5) / 1024)^2
//! v[c][s] = sum(w(n) x[256 s + n] exp(-2 pi i n (c - 128) / 256) for n in 0..1024)
//! ```
//!
//! It works in 16-bit fixed point, with an error of under 1.5 (root mean square) in each part; the
//! documentation of `kahn_dsp::channelize` gives every step. With `N` channels, `N` takes the place of 256 in
//! those two formulas, `v` is multiplied by `16 / sqrt(N)`, which keeps its noise the same, and the error is
//! under 2.2. A digitizer's offset lands in the middle channel or in channel 0, so each of those loses its
//! mean over the block, rounded with ties upwards. A mean with over twice the noise's power (`2 N / 256`
//! times, with more channels) stays, and is flagged as interference.
//!
//! A block with 32 zero samples in a row is a **gap**, and all of its `v` are 0. The night's first 224
//! samples do not count, as cables delay its start. A block is **saturated** if, going by every 64th run of
//! 256 samples, more than 5% of the parts are at ±127 or beyond. A source's short block is filled up with
//! zeros. With over 256 channels, a last block that lacks whole ones of those is left out.

use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::{Ci8, SPECTRA, channelize, history_samples};
use kahn_process::prelude::*;

use crate::band::{Band, Sideband};
use crate::elements::{Sample, Voltage};
use crate::selected_isa;
use crate::spares::{self, SPARE_BYTES};
use crate::units::ALIASED_CHANNEL;

/// Splits each raw block into channels of ascending frequency, as `[channel][spectrum]`. A block with a
/// gap, which is a run of 32 zero samples, gives only zeros. One that is saturated is marked by zeros in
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

/// This many zero samples in a row are a gap.
pub const LEAST_GAP: usize = 32;

/// Saturation is looked for in runs of this many samples.
const RUN: usize = 256;

/// The last samples of the previous block, or none at first.
#[derive(Default, Serialize, Deserialize)]
pub struct History(Token<Sample>);

/// Whether more than 5% of the parts are at full scale, going by every 64th run.
fn is_saturated(samples: &[Ci8]) -> bool {
    let runs = cast_slice::<_, i8>(samples).chunks(2 * RUN).step_by(64);
    let clipped = |parts: &[i8]| parts.iter().map(|part| u16::from(part.unsigned_abs() >= 127)).sum::<u16>();
    20 * runs.map(clipped).map(usize::from).sum::<usize>() > 2 * samples.len() / 64
}

/// Every gap holds an aligned run of half its length, and only those are looked around.
fn has_gap(samples: &[Ci8]) -> bool {
    const HALF: usize = LEAST_GAP / 2;
    let runs = cast_slice::<_, u8>(samples).as_chunks::<{ HALF * size_of::<Ci8>() }>().0.iter();
    runs.enumerate().filter(|(_, run)| **run == [0; _]).any(|(index, _)| {
        let around = index.saturating_sub(1) * HALF..samples.len().min((index + 2) * HALF);
        samples[around].windows(LEAST_GAP).any(crate::is_silent)
    })
}

impl Kind for Channelizer {
    const NAME: &str = "channelizer";
    const VERSION: u32 = 3;
    type State = History;
    type Input = Token<Sample>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let bytes = self.band.block_bytes::<Voltage>();
        declare.input(RAW);
        declare.output(VOLTAGES, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        declare.state_bytes = history_samples(self.band.channels) * size_of::<Sample>() + 8;
        declare.scratch_bytes = SPARE_BYTES + bytes / 16;
        declare.cost = self.band.wide_cost(130.0);
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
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
        let (length, kept) = (self.band.block_samples(), history_samples(self.band.channels));
        let is_first = history.is_empty();
        if is_first {
            *history = Token::zeroed(kept);
        }
        ensure!(raw.len() <= length, "read {} samples, but a block has {length}", raw.len());
        if raw.len() < length {
            // A live feed may stop part of the way through a block.
            let short = std::mem::replace(&mut raw, Token::zeroed(length));
            raw.make_mut()[..short.len()].copy_from_slice(&short);
        }
        if self.band.sideband == Sideband::Lower {
            raw.make_mut().iter_mut().for_each(Sample::mirror);
        }
        let samples: &[Ci8] = cast_slice(&raw);
        let mut voltages = spares::take(length);
        let out = cast_slice_mut(voltages.make_mut());
        channelize(selected_isa()?, cast_slice(history), samples, out);
        super::offset::remove(out);
        // The zeros with which a cable's delay starts the night are no gap, unless they are a whole run.
        if has_gap(&samples[if is_first { RUN - LEAST_GAP } else { 0 }..]) {
            bytemuck::fill_zeroes(out);
        } else if is_saturated(samples) {
            bytemuck::fill_zeroes(&mut out[ALIASED_CHANNEL * SPECTRA..][..SPECTRA]);
        }
        history.make_mut().copy_from_slice(&raw[length - kept..]);
        writes.write(VOLTAGES, voltages);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_found_wherever_it_lies() {
        for (start, length) in (0..=96).flat_map(|start| [(start, LEAST_GAP - 1), (start, LEAST_GAP)]) {
            let mut samples = [Ci8 { re: 0, im: 1 }; 128];
            samples[start..][..length].fill(Ci8::default());
            assert_eq!(has_gap(&samples), length == LEAST_GAP, "{length} from {start}");
        }
    }
}
