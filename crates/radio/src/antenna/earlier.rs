//! The [earlier versions](kahn_process::earlier) of the antennas' stages.

use kahn_process::earlier::Version;
use kahn_process::prelude::*;

use super::aligner::Aligner;
use super::channelizer::{Channelizer, History};
use super::rfi_filter::RfiFilter;
use super::weight_mask::{SOLUTIONS, UNMASKED, WEIGHTS, WeightMask};
use crate::channel::solution::Solution;
use crate::elements::Sample;

/// It differed only in a night's last block.
pub struct Aligner1;

impl Version for Aligner1 {
    type Kind = Aligner;
    const NAME: &str = "aligner@1";
    const DIFFERS: bool = false;
    type Stored = Token<Sample>;
    type Rest = ();

    fn convert(delayed: Token<Sample>) -> (Token<Sample>, ()) {
        (delayed, ())
    }
}

/// It left small offsets, and saw only long gaps.
pub struct Channelizer2;

impl Version for Channelizer2 {
    type Kind = Channelizer;
    const NAME: &str = "channelizer@2";
    type Stored = History;
    type Rest = ();

    fn convert(history: History) -> (History, ()) {
        (history, ())
    }

    fn fire(
        kind: &mut Channelizer,
        (history, ()): (&mut History, &mut ()),
        raw: Token<Sample>,
        writes: &mut Writes,
    ) -> Result<()> {
        kind.split(history, raw, writes, Some(40), |samples, _| samples.chunks(256).any(crate::is_silent))
    }
}

/// It flagged trains of pulses.
pub struct RfiFilter2;

impl Version for RfiFilter2 {
    type Kind = RfiFilter;
    const NAME: &str = "rfi_filter@2";
    type Stored = Option<f32>;
    type Rest = ();

    fn convert(level: Option<f32>) -> (Option<f32>, ()) {
        (level, ())
    }

    fn fire(
        kind: &mut RfiFilter,
        (level, ()): (&mut Option<f32>, &mut ()),
        input: <RfiFilter as Kind>::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        kind.filter(level, input, writes, false)
    }
}

/// It has fewer ports, so it stays for the rest of its night. Its weights tell what is in the visibilities' sums and has
/// not been found wrong. The products flag unsolved gains by their qualities.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(transparent)]
pub struct WeightMask1(WeightMask);

impl Kind for WeightMask1 {
    const NAME: &str = "weight_mask@1";
    const KEEPS_TIME: bool = true;
    /// The tokens of weights so far, and this integration's mask, `[antenna][channel]`.
    type State = (u64, Token);
    type Input = (Vec<Token<Solution>>, Token);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let WeightMask { band, antennas, .. } = self.0;
        self.0.declare(&mut Declaration::default())?;
        declare.input(SOLUTIONS).tokens(antennas as u32);
        declare.input(UNMASKED);
        declare
            .output(WEIGHTS, Size::Exactly(band.channels))
            .traffic(band.per_second(antennas * band.channels));
        declare.state_bytes = antennas * band.channels + 16;
        declare.cost = band.cost(0.3 * antennas as f64);
        Ok(())
    }

    fn read(&self, (rows, _): &Self::State, reads: &mut Reads) -> Read<Self::Input> {
        let is_due = rows.is_multiple_of(self.0.integration * self.0.antennas as u64);
        let solutions = (0..if is_due { self.0.antennas } else { 0 }).map(|_| reads.read(SOLUTIONS));
        Ok((solutions.collect::<Read<_>>()?, reads.read(UNMASKED)?))
    }

    fn fire(
        &mut self,
        (rows, mask): &mut Self::State,
        (solutions, row): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        if !solutions.is_empty() {
            let all = solutions.iter().flat_map(|solutions| solutions.iter());
            *mask = Token::from_slice(&Vec::from_iter(all.map(|solution| u8::from(solution.was_wrong == 0))));
        }
        writes.write(WEIGHTS, self.0.masked(row, mask, *rows)?);
        *rows += 1;
        Ok(())
    }
}
