use kahn_dsp::beamform::POWERS;
use kahn_dsp::{Isa, sum_rows};
use kahn_process::prelude::*;

use super::settings::delay;
use super::subband::SUBBAND_CHANNELS;
use super::{Grid, Search, block_values};
use crate::band::Band;
use crate::selected_isa;

/// Sums one beam's channels along every trial sweep, and writes to each group of trials its `[trial][time]`.
///
/// It is a tree of two levels. Within a subband the trials of a group differ by less than a value, so they share the
/// subbands' sums, and each trial adds a row for each 16 channels.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Dedisperser {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// What is searched for.
    pub search: Search,
    #[serde(skip)]
    pub tree: Tree,
}

pub const DEVIATIONS: In<i16> = In::new(0, "deviations");
pub const SERIES: Out<i32> = Out::new(0, "series");

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// Each channel's latest deviations, one channel after another. The higher a channel, the more it needs.
    rows: Token<i16>,
    /// The blocks of zeros that have followed the input's end.
    flushed: usize,
}

/// Where each sum finds its terms.
#[derive(Default)]
pub struct Tree {
    /// Where each channel's row ends in [`History::rows`].
    row_ends: Vec<usize>,
    groups: Vec<Group>,
    flush_blocks: usize,
}

struct Group {
    /// The length of a subband's sum: a block, and the spread of the trials' delays.
    span: usize,
    /// For each channel, where its part of its subband's sum starts in the history.
    channels: Vec<usize>,
    /// For each trial and subband, where its part starts among the subbands' sums.
    subbands: Vec<usize>,
}

impl Tree {
    fn new(grid: &Grid, shares: &[f64]) -> Self {
        let middles = Vec::from_iter(shares.chunks(SUBBAND_CHANNELS).map(|shares| shares[shares.len() / 2]));
        let middle = |subband: usize| middles[subband];
        let (mut row_lengths, subbands) = (vec![POWERS; shares.len()], middles.len());
        let group = |group| {
            let (sweeps, lag) = (&grid.sweeps[grid.group(group)], grid.group_lag(group));
            let (first, shared, last) = (sweeps[0], sweeps[sweeps.len() / 2], sweeps[sweeps.len() - 1]);
            let offset =
                |sweep, subband| (delay(sweep, middle(subband)) - delay(first, middle(subband))) as usize;
            let span = POWERS + (0..subbands).map(|subband| offset(last, subband)).fold(0, usize::max);
            let age = |channel: usize| {
                let middle = middle(channel / SUBBAND_CHANNELS);
                let delay = delay(first, middle) + delay(shared, shares[channel]) - delay(shared, middle);
                let age = (POWERS as i32 + lag - delay) as usize;
                row_lengths[channel] = row_lengths[channel].max(age);
                age
            };
            let channels = (0..shares.len()).map(age).collect();
            let parts = |&sweep| (0..subbands).map(move |subband| subband * span + offset(sweep, subband));
            Group { span, channels, subbands: sweeps.iter().flat_map(parts).collect() }
        };
        let mut groups: Vec<_> = (0..grid.groups()).map(group).collect();
        let ends = row_lengths.iter().scan(0, |end, length| {
            *end += length;
            Some(*end)
        });
        let row_ends: Vec<_> = ends.collect();
        for group in &mut groups {
            group.channels.iter_mut().zip(&row_ends).for_each(|(age, end)| *age = end - *age);
            // The history's padding of zeros stands for the channels that the last subband lacks.
            group.channels.resize(subbands * SUBBAND_CHANNELS, row_ends[row_ends.len() - 1]);
        }
        Self { row_ends, groups, flush_blocks: grid.sweep_blocks() }
    }

    /// A sum may run past the end of its rows, into values that no trial uses, so the last row is padded.
    fn history_len(&self) -> usize {
        self.row_ends[self.row_ends.len() - 1]
            + self.groups.iter().map(|group| group.span).fold(0, usize::max)
    }

    fn append(&self, rows: &mut [i16], block: &[i16]) {
        let mut start = 0;
        for (&end, latest) in self.row_ends.iter().zip(block.chunks(POWERS)) {
            rows.copy_within(start + POWERS..end, start);
            rows[end - POWERS..end].copy_from_slice(latest);
            start = end;
        }
    }
}

impl Group {
    fn series(&self, isa: Isa, rows: &[i16], subbands: &mut Vec<i32>) -> Token<i32> {
        let count = self.channels.len() / SUBBAND_CHANNELS;
        subbands.resize(count * self.span, 0);
        sum_rows(isa, rows, &self.channels, SUBBAND_CHANNELS, subbands);
        let mut series = Token::zeroed(self.subbands.len() / count * POWERS);
        sum_rows(isa, subbands, &self.subbands, count, series.make_mut());
        series
    }
}

impl Kind for Dedisperser {
    const NAME: &str = "dedisperser";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 2;
    type State = History;
    /// `None` once the input has ended, while the last sweeps are completed with zeros.
    type Input = Option<Token<i16>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let grid = self.search.grid(self.band)?;
        let (trials, groups) = (grid.sweeps.len(), grid.groups());
        let bytes = trials.div_ceil(groups) * POWERS * size_of::<i32>();
        declare.input(DEVIATIONS);
        declare.output_row(SERIES, groups, Size::Exactly(bytes)).traffic(self.band.per_second(bytes));
        declare.state_bytes =
            Tree::new(&grid, &self.search.sweep_shares(self.band)).history_len() * size_of::<i16>();
        declare.table_bytes = (groups * self.band.channels + trials * self.band.channels / SUBBAND_CHANNELS)
            * size_of::<usize>();
        declare.cost = self.band.wide_cost(4.0 * groups as f64);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.tree = Tree::new(&self.search.grid(self.band)?, &self.search.sweep_shares(self.band));
        Ok(())
    }

    fn read(&self, history: &History, reads: &mut Reads) -> Read<Self::Input> {
        match reads.read_or_none(DEVIATIONS)? {
            None if history.flushed == self.tree.flush_blocks => reads.end(),
            deviations => Ok(deviations),
        }
    }

    fn fire(&mut self, history: &mut History, deviations: Self::Input, writes: &mut Writes) -> Result<()> {
        if history.rows.is_empty() {
            history.rows = Token::zeroed(self.tree.history_len());
        }
        history.flushed += usize::from(deviations.is_none());
        self.tree.append(
            history.rows.make_mut(),
            &deviations.unwrap_or_else(|| Token::zeroed(block_values(self.band))),
        );
        let (isa, mut subbands) = (selected_isa()?, Vec::new());
        for (number, group) in self.tree.groups.iter().enumerate() {
            writes.write(SERIES.nth(number), group.series(isa, &history.rows, &mut subbands));
        }
        Ok(())
    }
}
