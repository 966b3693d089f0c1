use kahn_process::prelude::*;

use crate::band::Band;
use crate::channel::solution::Solution;
use crate::check_integration;
use crate::units::STATION_ANTENNAS;

/// Takes the weight from a station's blocks wherever their integration's own fit shows that the applied gain was
/// wrong. So the weights wait in their queue until that integration has been solved. They end with the array's shortest
/// input.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WeightMask {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// Blocks in an integration.
    pub integration: u64,
    /// How many antennas the station has.
    pub antennas: usize,
}

/// For each integration, a token for each antenna.
pub const SOLUTIONS: In<Solution> = In::new(0, "solutions");
/// For each block, a token for each antenna.
pub const UNMASKED: In = In::new(1, "unmasked");
/// For each integration, how many blocks it has.
pub const BLOCKS: In<u64> = In::new(2, "blocks");
pub const WEIGHTS: Out = Out::new(0, "weights");

#[derive(Default, Serialize, Deserialize)]
pub struct Masking {
    /// Tokens of weights so far, and by the end of this integration.
    rows: u64,
    end: u64,
    /// `[antenna][channel]`: 0 where the gain was wrong in this integration.
    mask: Token,
}

impl Kind for WeightMask {
    const NAME: &str = "weight_mask";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 2;
    type State = Masking;
    type Input = (Option<(Token<u64>, Vec<Token<Solution>>)>, Token);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        ensure!(
            (1..=STATION_ANTENNAS).contains(&self.antennas),
            "a station has 1 to {STATION_ANTENNAS} antennas"
        );
        let bytes = self.antennas * self.band.channels;
        declare.input(SOLUTIONS).tokens(self.antennas as u32);
        declare.input(UNMASKED);
        declare.input(BLOCKS);
        declare.output(WEIGHTS, Size::Exactly(self.band.channels)).traffic(self.band.per_second(bytes));
        declare.state_bytes = bytes + 32;
        declare.cost = self.band.cost(0.3 * self.antennas as f64);
        Ok(())
    }

    fn read(&self, state: &Masking, reads: &mut Reads) -> Read<Self::Input> {
        let mut next = None;
        if state.rows == state.end {
            let solutions = (0..self.antennas).map(|_| reads.read(SOLUTIONS)).collect::<Read<_>>()?;
            next = Some((reads.read(BLOCKS)?, solutions));
        }
        Ok((next, reads.read(UNMASKED)?))
    }

    fn fire(&mut self, state: &mut Masking, (next, mut row): Self::Input, writes: &mut Writes) -> Result<()> {
        if let Some((blocks, solutions)) = next {
            let blocks = blocks.first().filter(|blocks| (1..=self.integration).contains(blocks));
            state.end += blocks.context("that is no integration's number of blocks")? * self.antennas as u64;
            let all = solutions.iter().flat_map(|solutions| solutions.iter());
            state.mask =
                Token::from_slice(&Vec::from_iter(all.map(|solution| u8::from(solution.was_wrong == 0))));
        }
        let held = state.mask.chunks(self.band.channels).nth(state.rows as usize % self.antennas);
        let held = held.context("the mask has too few antennas")?;
        row.make_mut().iter_mut().zip(held).for_each(|(weight, held)| *weight &= held);
        writes.write(WEIGHTS, row);
        state.rows += 1;
        Ok(())
    }
}
