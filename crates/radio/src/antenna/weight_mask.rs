use std::collections::VecDeque;

use kahn_process::prelude::*;

use crate::band::Band;
use crate::channel::solution::Solution;
use crate::check_integration;
use crate::units::{SOLUTION_DELAY, STATION_ANTENNAS};

/// Takes the weight from a station's blocks wherever the applied gain was unsolved, or their integration shows that it
/// was wrong. So the weights wait in their queue until that integration has been solved. They end with the array's
/// shortest input. It also tells which blocks are in the visibilities' sums, with weight or without.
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
    /// Whether there is a sky model, or gains are given. Otherwise no gain is meant to be solved.
    #[serde(default)]
    pub calibrates: bool,
    /// Whether gains are given, so that the first integrations are calibrated too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_given: bool,
}

/// For each integration, a token for each antenna.
pub const SOLUTIONS: In<Solution> = In::new(0, "solutions");
/// For each block, a token for each antenna.
pub const UNMASKED: In = In::new(1, "unmasked");
/// For each integration, how many blocks it has.
pub const BLOCKS: In<u64> = In::new(2, "blocks");
pub const WEIGHTS: Out = Out::new(0, "weights");
pub const SUMMED: Out = Out::new(1, "summed");

#[derive(Default, Serialize, Deserialize)]
pub struct Masking {
    /// Tokens of weights so far, and by the end of this integration.
    rows: u64,
    end: u64,
    /// For each output, `[antenna][channel]`: 0 where it has no weight in this integration.
    masks: [Token; 2],
    /// The same for the coming integrations: 0 where their gains are unsolved.
    solved: VecDeque<Token>,
}

impl WeightMask {
    /// What a mask leaves of the token of weights with this number.
    fn masked(&self, mut row: Token, mask: &[u8], number: u64) -> Result<Token> {
        let kept = mask.chunks(self.band.channels).nth(number as usize % self.antennas);
        let kept = kept.context("the mask has too few antennas")?;
        row.make_mut().iter_mut().zip(kept).for_each(|(weight, kept)| *weight &= kept);
        Ok(row)
    }
}

impl Kind for WeightMask {
    const NAME: &str = "weight_mask";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 3;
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
        for port in [WEIGHTS, SUMMED] {
            declare.output(port, Size::Exactly(self.band.channels)).traffic(self.band.per_second(bytes));
        }
        declare.state_bytes = (2 + SOLUTION_DELAY as usize) * bytes + 64;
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

    fn fire(&mut self, state: &mut Masking, (next, row): Self::Input, writes: &mut Writes) -> Result<()> {
        if let Some((blocks, solutions)) = next {
            let blocks = blocks.first().filter(|blocks| (1..=self.integration).contains(blocks));
            state.end += blocks.context("that is no integration's number of blocks")? * self.antennas as u64;
            let all = solutions.iter().flat_map(|solutions| solutions.iter());
            let mask =
                |keeps: fn(&Solution) -> bool| Vec::from_iter(all.clone().map(|it| u8::from(keeps(it))));
            let mut held = mask(|solution| solution.was_wrong == 0);
            if self.calibrates {
                state.solved.push_back(Token::from_slice(&mask(|solution| solution.quality.is_solved())));
                match (state.solved.len() > SOLUTION_DELAY as usize)
                    .then(|| state.solved.pop_front())
                    .flatten()
                {
                    Some(solved) => {
                        held.iter_mut().zip(solved.iter()).for_each(|(held, solved)| *held &= solved)
                    }
                    None if self.has_given => {}
                    None => held.fill(0),
                }
            }
            let summed = mask(|solution| matches!(solution.was_wrong, 0 | Solution::IN_DOUBT));
            state.masks = [held, summed].map(|mask| Token::from_slice(&mask));
        }
        for (port, mask) in [WEIGHTS, SUMMED].into_iter().zip(&state.masks) {
            writes.write(port, self.masked(row.clone(), mask, state.rows)?);
        }
        state.rows += 1;
        Ok(())
    }
}
