use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::Boxcar;
use super::settings::HIT_SHARE;
use super::{Grid, Search};
use crate::band::Band;

/// The most hits that a filter reports for a block.
const MOST_HITS: usize = 32;

/// Filters one group of a beam's dedispersed series with boxcars of every width. For each block it writes the hits:
/// the boxcars that come near the threshold, less those that a stronger one of about their width overlaps.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BoxcarFilter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// What is searched for.
    pub search: Search,
    /// Which group of trials, from those of the least dispersion up.
    pub trials: usize,
    #[serde(skip)]
    pub tables: Tables,
}

pub const SERIES: In<i32> = In::new(0, "series");
pub const HITS: Out<Boxcar> = Out::new(0, "hits");

#[derive(Default)]
pub struct Tables {
    lag: i64,
    /// Each width, and the standard deviation of its sums.
    widths: Vec<(usize, f64)>,
    /// Each trial's sweep, and how many of the widths it is filtered with.
    trials: Vec<(i32, usize)>,
}

impl Tables {
    fn new(grid: &Grid, group: usize) -> Self {
        Self {
            lag: grid.group_lag(group).into(),
            widths: grid
                .widths
                .iter()
                .map(|&width| (width as usize, grid.noise(grid.channels, width)))
                .collect(),
            trials: grid
                .group(group)
                .map(|trial| (grid.sweeps[trial], grid.widths_of(trial).len()))
                .collect(),
        }
    }

    /// How many earlier values a trial with this many widths needs.
    fn tail(&self, widths: usize) -> usize {
        self.widths[..widths].last().map_or(0, |&(width, _)| width - 1)
    }

    fn tails_len(&self) -> usize {
        self.trials.iter().map(|&(_, widths)| self.tail(widths)).sum()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tails {
    blocks_read: i64,
    /// The end of each trial's series so far, one trial after another.
    values: Token<i32>,
}

impl Kind for BoxcarFilter {
    const NAME: &str = "boxcar_filter";
    const KEEPS_TIME: bool = true;
    const SETTINGS: Settings = Settings::named(&["search.threshold"]);
    type State = Tails;
    type Input = Token<i32>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let grid = self.search.grid(self.band)?;
        ensure!(self.trials < grid.groups(), "`trials` must be under {}", grid.groups());
        declare.input(SERIES);
        declare.output(HITS, Size::AtMost(MOST_HITS * size_of::<Boxcar>())).traffic(self.band.per_second(16));
        declare.state_bytes = Tables::new(&grid, self.trials).tails_len() * size_of::<i32>();
        declare.cost = self.band.cost(5.0);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.tables = Tables::new(&self.search.grid(self.band)?, self.trials);
        Ok(())
    }

    fn read(&self, _: &Tails, reads: &mut Reads) -> Read<Token<i32>> {
        reads.read(SERIES)
    }

    fn fire(&mut self, state: &mut Tails, series: Token<i32>, writes: &mut Writes) -> Result<()> {
        let (tables, least) = (&self.tables, HIT_SHARE * self.search.threshold);
        if state.blocks_read == 0 {
            state.values = Token::zeroed(tables.tails_len());
        }
        let first = state.blocks_read * POWERS as i64 - tables.lag;
        let (mut tails, mut hits, mut totals) = (state.values.make_mut(), Vec::new(), Vec::new());
        for (&(sweep, widths), latest) in tables.trials.iter().zip(series.chunks(POWERS)) {
            let tail = tails.split_off_mut(..tables.tail(widths)).context("the state is too short")?;
            running_totals(tail, latest, &mut totals);
            let ends = &totals[tail.len() + 1..];
            for &(width, noise) in &tables.widths[..widths] {
                let sums = ends.iter().zip(&totals[tail.len() + 1 - width..]).map(|(end, start)| end - start);
                // Nearly always there is none, and this loop has no branch.
                if sums.clone().fold(false, |any, sum| any | (sum >= least * noise)) {
                    let start = first + 1 - width as i64;
                    let hit = |(sum, start)| {
                        Boxcar::across_band(self.band.channels, start, width as i32, sweep, sum / noise)
                    };
                    hits.extend(sums.zip(start..).filter(|&(sum, _)| sum >= least * noise).map(hit));
                }
            }
            keep_latest(tail, latest);
        }
        writes.write(HITS, Token::from_slice(&strongest_apart(hits)));
        state.blocks_read += 1;
        Ok(())
    }
}

/// The sum before each value, and after the last. They are whole numbers, and exact.
fn running_totals(tail: &[i32], latest: &[i32], totals: &mut Vec<f64>) {
    let mut total = 0;
    totals.clear();
    totals.push(0.0);
    for values in [tail, latest] {
        totals.extend(values.iter().map(|&value| {
            total += i64::from(value);
            total as f64
        }));
    }
}

fn keep_latest(tail: &mut [i32], latest: &[i32]) {
    let new = tail.len().min(latest.len());
    let old = tail.len() - new;
    tail.copy_within(new.., 0);
    tail[old..].copy_from_slice(&latest[latest.len() - new..]);
}

/// A narrow pulse may lie under a brighter neighbour's wide side lobe, so only like widths hide each other.
fn strongest_apart(mut hits: Vec<Boxcar>) -> Vec<Boxcar> {
    let mut kept = Vec::new();
    while let Some(best) = hits.iter().copied().reduce(Boxcar::or_stronger).filter(|_| kept.len() < MOST_HITS)
    {
        let is_alike = |hit: &Boxcar| hit.width <= 4 * best.width && best.width <= 4 * hit.width;
        hits.retain(|hit| !(is_alike(hit) && hit.start <= best.end() && best.start <= hit.end()));
        kept.push(best);
    }
    kept
}
