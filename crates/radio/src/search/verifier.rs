use std::collections::VecDeque;

use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::Boxcar;
use super::settings::HIT_SHARE;
use super::waterfall::Waterfall;
use super::{Grid, Search, block_values};
use crate::band::Band;

/// These bound the memory and the work when interference fills the beam. The strongest come first.
const MOST_HITS: usize = 4096;
const MOST_FITS: usize = 128;
pub const MOST_EVENTS: usize = 64;

/// A pulse's squared signal-to-noise ratio must exceed that of the best undispersed burst by this much.
const DISPERSION_EVIDENCE: f64 = 9.0;

/// Gaps, flags and gains change a beam's level only between blocks. So a pulse is doubtful unless it has this
/// signal-to-noise ratio within them.
const WITHIN_BLOCKS: f64 = 5.0;

/// Turns one beam's hits into events, and writes for each block those that start in it. An event with a sweep is a
/// pulse, and one without is interference.
///
/// A bright event gives hits at every trial that crosses it. So the strongest hit is fitted and erased from the
/// deviations, and each weaker one counts only with what is then left of it.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Verifier {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// What is searched for.
    pub search: Search,
    #[serde(skip)]
    pub grid: Grid,
}

pub const DEVIATIONS: In<i16> = In::new(0, "deviations");
pub const PARTS: In<u16> = In::new(1, "parts");
pub const HITS: In<Boxcar> = In::new(2, "hits");
pub const EVENTS: Out<Boxcar> = Out::new(0, "events");

#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    /// The rows of hits read, which go on after the deviations have ended.
    steps: usize,
    /// The number of the first of `blocks`.
    first_block: usize,
    /// The latest deviations, with the reported events erased.
    blocks: VecDeque<Token<i16>>,
    /// For each of `blocks`, the channels in the parts that took their own levels, or 0.
    parts: VecDeque<u16>,
    hits: Vec<Boxcar>,
}

/// The deviations that a verifier keeps: a sweep, the block that is decided, and room for fits to move back.
fn kept_blocks(grid: &Grid) -> usize {
    grid.sweep_blocks() + 1 + (grid.widest() as usize).div_ceil(POWERS)
}

impl Verifier {
    /// The events that start before `deadline`. Later ones are erased only for now, as part of them may be to come.
    fn decide(&self, evidence: &mut Evidence, deadline: i64) -> Vec<Boxcar> {
        let Evidence { first_block, blocks, parts, hits, .. } = evidence;
        let due: Vec<_> = hits.iter().copied().filter(|hit| hit.start < deadline).collect();
        if due.is_empty() {
            return Vec::new();
        }
        let shares = self.search.sweep_shares(self.band);
        let mut waterfall = Waterfall::new(&self.grid, &shares, (*first_block * POWERS) as i64, blocks);
        // A later hit matters only if its sweep catches up with one that is due.
        let last = due.iter().map(|hit| hit.end() + i64::from(hit.sweep)).fold(i64::MIN, i64::max);
        let matters = |hit: &&Boxcar| hit.start + i64::from(hit.sweep) <= last;

        let (mut events, mut postponed, mut fits) = (Vec::new(), Vec::new(), [0, 0]);
        for &hit in hits.iter().filter(matters) {
            let is_due = hit.start < deadline;
            while fits[usize::from(is_due)] < MOST_FITS {
                let left = waterfall.measured(hit);
                if left.snr < HIT_SHARE * self.search.threshold {
                    break;
                }
                fits[usize::from(is_due)] += 1;
                let pulse = waterfall.fit_pulse(left);
                let snr = waterfall.snr_within_parts(pulse, parts);
                if snr < self.search.threshold {
                    break;
                }
                let (shape, event) = self.explain(&waterfall, pulse);
                let erased = waterfall.erase(shape);
                if event.start < deadline {
                    events.push(Boxcar { snr, ..event });
                    erase_for_good(blocks, &waterfall, erased);
                } else if is_due {
                    postponed.push(pulse);
                }
            }
        }
        hits.extend(postponed);
        hits.retain(|hit| hit.start >= deadline);
        events.truncate(MOST_EVENTS);
        events
    }

    /// What fits best where a pulse seems to be, and the event to report for it.
    fn explain(&self, waterfall: &Waterfall, pulse: Boxcar) -> (Boxcar, Boxcar) {
        let burst = waterfall.fit_burst(pulse);
        if pulse.snr * pulse.snr < burst.snr * burst.snr.abs() + DISPERSION_EVIDENCE {
            (burst, burst)
        } else if self.grid.measure(pulse.sweep) < self.search.measures[0] / 2.0 {
            // Half, because noise moves the measure of a pulse that is just within the range.
            (pulse, Boxcar { sweep: 0, ..pulse })
        } else if waterfall.snr_within_blocks(pulse) < WITHIN_BLOCKS {
            (pulse, pulse.doubted())
        } else {
            (pulse, pulse)
        }
    }
}

fn erase_for_good(blocks: &mut VecDeque<Token<i16>>, waterfall: &Waterfall, erased: Boxcar) {
    for channel in erased.channels() {
        for time in waterfall.span(erased, channel) {
            blocks[time / POWERS].make_mut()[channel * POWERS + time % POWERS] =
                waterfall.value(channel, time) as i16;
        }
    }
}

impl Kind for Verifier {
    const NAME: &str = "verifier";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 3;
    const SETTINGS: Settings = Settings::named(&["search.threshold"]);
    type State = Evidence;
    /// No deviations or parts once they have ended.
    type Input = (Vec<Token<Boxcar>>, Option<Token<i16>>, Option<Token<u16>>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let grid = self.search.grid(self.band)?;
        declare.input(DEVIATIONS);
        declare.input(PARTS);
        declare.input_row(HITS, grid.groups());
        declare
            .output(EVENTS, Size::AtMost(MOST_EVENTS * size_of::<Boxcar>()))
            .traffic(self.band.per_second(16));
        let values = kept_blocks(&grid) * block_values(self.band);
        declare.state_bytes =
            (values + kept_blocks(&grid)) * size_of::<i16>() + 2 * MOST_HITS * size_of::<Boxcar>();
        declare.table_bytes = grid.sweeps.len() * size_of::<i32>();
        declare.scratch_bytes = values * size_of::<i32>();
        declare.cost = self.band.wide_cost(30.0);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.grid = self.search.grid(self.band)?;
        Ok(())
    }

    fn read(&self, _: &Evidence, reads: &mut Reads) -> Read<Self::Input> {
        Ok((
            reads.read_row(HITS, self.grid.groups())?,
            reads.read_or_none(DEVIATIONS)?,
            reads.read_or_none(PARTS)?,
        ))
    }

    fn fire(
        &mut self,
        state: &mut Evidence,
        (hits, block, part): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        state.blocks.extend(block);
        state.parts.extend(part.iter().flat_map(|part| part.first()));
        if state.blocks.len() > kept_blocks(&self.grid) {
            state.blocks.pop_front();
            state.parts.pop_front();
            state.first_block += 1;
        }
        state.hits.extend(hits.iter().flat_map(|hits| hits.iter()));
        state.hits.sort_by(|one, other| other.snr.total_cmp(&one.snr));
        state.hits.truncate(MOST_HITS);
        if let Some(block) = state.steps.checked_sub(self.grid.sweep_blocks()) {
            let events = self.decide(state, ((block + 1) * POWERS) as i64);
            writes.write(EVENTS, Token::from_slice(&events));
        }
        state.steps += 1;
        Ok(())
    }
}
