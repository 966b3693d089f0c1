//! What the search looks for, and the trials that follow from it in a given band.

use std::iter::successors;
use std::ops::Range;

use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::DEVIATION_STEPS;
use crate::band::{Band, is};

/// These bound the memory of a beam's search, in beam values.
const LONGEST_SWEEP: f64 = 16_384.0;
const WIDEST_BOXCAR: f64 = 4096.0;

/// Every antenna's raw samples wait for as long as the sweep, so by default it takes no more seconds than this.
const DEFAULT_SWEEP_SECONDS: f64 = 2.0;

/// About that of the nearest pulsars. A search that ends below it finds nothing.
const LEAST_USEFUL_MEASURE: f64 = 3.0;

/// A beam's trials are shared among this many boxcar filters.
const GROUPS: usize = 48;

/// The settings of the pulse search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// The least and the greatest dispersion measure of a pulse.
    pub measures: [f64; 2],
    /// The least and the greatest width of a pulse, in seconds.
    pub widths: [f64; 2],
    /// The least signal-to-noise ratio of a candidate.
    pub threshold: f64,
    /// How many blocks are dumped for a pulse. Without it, those of its whole sweep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dump_blocks: Option<u32>,
    /// Pulses of one measure that follow each other within this many seconds are one candidate.
    pub echo_gap: f64,
    /// The channels below this one are not searched.
    #[serde(default, skip_serializing_if = "is::<0>")]
    pub first_channel: usize,
}

/// The `search` table of an array file: [`Search`], with any key left out.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    measures: Option<Limits>,
    widths: Option<Limits>,
    threshold: Option<f64>,
    dump_blocks: Option<u32>,
    echo_gap: Option<f64>,
    /// In hertz.
    lowest_frequency: Option<f64>,
}

/// Exactly two numbers. As an array, TOML's reader would ignore a third.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Vec<f64>")]
struct Limits([f64; 2]);

impl TryFrom<Vec<f64>> for Limits {
    type Error = &'static str;

    fn try_from(numbers: Vec<f64>) -> Result<Self, Self::Error> {
        numbers.try_into().map(Self).map_err(|_| "expected two numbers: the least and the greatest")
    }
}

impl SearchRequest {
    /// The seeded sky's: two blocks are dumped for a pulse and all its echoes.
    pub const SEEDED: Self = Self {
        measures: None,
        widths: None,
        threshold: None,
        dump_blocks: Some(2),
        echo_gap: Some(0.8),
        lowest_frequency: None,
    };

    /// Fills in the defaults for a band, and checks the result.
    pub fn settle(self, band: Band) -> Result<Search> {
        let seconds = DEFAULT_SWEEP_SECONDS.min((LONGEST_SWEEP - 1.0) * band.power_seconds());
        let last = highest_first_channel(band);
        let first_channel = match (self.lowest_frequency, self.measures) {
            (Some(lowest), _) => {
                let [least, most] = [0, last].map(|channel| band.channel_frequency(channel));
                let first = (0..=last).find(|&channel| band.channel_frequency(channel) >= lowest);
                first.filter(|_| lowest >= least && lowest > 0.0).with_context(|| {
                    format!(
                        "`lowest_frequency` is in hertz, above 0, and from {least} to {most} in this band"
                    )
                })?
            }
            (None, Some(_)) => 0,
            (None, None) => (0..last)
                .find(|&channel| band.dispersion_delay(LEAST_USEFUL_MEASURE, channel) <= seconds)
                .unwrap_or(last),
        };
        let greatest = (seconds / band.dispersion_delay(1.0, first_channel)).min(300.0);
        let widest = ((WIDEST_BOXCAR - 1.0) * band.power_seconds()).min(0.2);
        let search = Search {
            measures: self.measures.map_or([greatest / 15.0, greatest], |given| given.0),
            widths: self.widths.map_or([0.002f64.min(widest), widest], |given| given.0),
            threshold: self.threshold.unwrap_or(8.0),
            dump_blocks: self.dump_blocks,
            echo_gap: self.echo_gap.unwrap_or(0.0),
            first_channel,
        };
        search.grid(band).map(|_| search)
    }
}

/// A search has at least a sixteenth of the band.
fn highest_first_channel(band: Band) -> usize {
    band.channels - (band.channels / 16).max(2)
}

impl Search {
    /// What its user should know, if it is of only a part of the band, or of no use.
    pub fn limitation(&self, band: Band) -> Option<String> {
        let (lowest, greatest) = (band.channel_frequency(self.first_channel) / 1e6, self.measures[1]);
        (self.first_channel > 0 || greatest < LEAST_USEFUL_MEASURE).then(|| {
            format!(
                "pulses are sought only from {lowest:.3} MHz up, and at dispersion measures of up to {greatest:.2}; the \
                 array file's `search.lowest_frequency` and `search.measures` set that"
            )
        })
    }

    /// For each channel, the share of a sweep that it takes a pulse to reach it, or else the first that is searched.
    pub(super) fn sweep_shares(&self, band: Band) -> Vec<f64> {
        let delay = |channel: usize| band.dispersion_delay(1.0, channel.max(self.first_channel));
        (0..band.channels).map(|channel| delay(channel) / delay(0)).collect()
    }

    /// Checks the settings, and works out their trials.
    pub fn grid(&self, band: Band) -> Result<Grid> {
        let ([least, greatest], [narrowest, widest]) = (self.measures, self.widths);
        let last = highest_first_channel(band);
        ensure!(self.first_channel <= last, "`first_channel` is at most {last}");
        let (value, values_per_measure) =
            (band.power_seconds(), band.dispersion_delay(1.0, self.first_channel) / band.power_seconds());
        ensure!(
            0.0 <= least && least <= greatest && greatest * values_per_measure <= LONGEST_SWEEP,
            "`measures` is the least and the greatest dispersion measure, from 0 to {:.4} in this band; a higher \
             `lowest_frequency` allows more",
            LONGEST_SWEEP / values_per_measure
        );
        ensure!(
            0.0 < narrowest && narrowest <= widest && widest / value <= WIDEST_BOXCAR,
            "`widths` is the least and the greatest width in seconds, above 0 and up to {:.4} in this band",
            WIDEST_BOXCAR * value
        );
        ensure!(
            (6.0..=1e6).contains(&self.threshold),
            "`threshold` is from 6, which noise often reaches, to 1e6"
        );
        ensure!(self.dump_blocks.is_none_or(|blocks| blocks <= 4096), "`dump_blocks` is at most 4096");
        ensure!((0.0..=60.0).contains(&self.echo_gap), "`echo_gap` is in seconds, from 0 to 60");

        let (narrowest, widest) = (((narrowest / value) as i32).max(1), (widest / value).ceil() as i32);
        let longest = (greatest * values_per_measure).ceil() as i32;
        let sweeps = successors(Some(0), |&sweep| {
            (sweep < longest).then(|| longest.min(sweep + sweep_step(band.channels, sweep, narrowest)))
        });
        // Each is at most half as wide again as the last: 1, 2, 3, 4, 6, 8, 12 and so on.
        let widths = successors(Some(narrowest), |&width| {
            (width < widest).then(|| widest.min(width + (1 << width.ilog2() >> 1).max(1)))
        });
        Ok(Grid {
            sweeps: sweeps.collect(),
            widths: widths.collect(),
            values_per_measure,
            channels: band.channels,
            is_coarse: self.widths[0] < value,
        })
    }
}

/// Trials may be further apart where a pulse is wide in any case: it takes a channel's share of its sweep to cross it.
fn sweep_step(channels: usize, sweep: i32, narrowest: i32) -> i32 {
    (1 + sweep / (3 * channels as i32 / 2)).max(narrowest / 2)
}

/// The trials of a search. Times are in beam values.
#[derive(Clone, Debug, Default)]
pub struct Grid {
    /// For each trial, how much later it reaches the search's first channel than the top channel. They rise from 0.
    pub sweeps: Vec<i32>,
    /// The boxcars' widths, rising.
    pub widths: Vec<i32>,
    /// The sweep of a dispersion measure of 1.
    pub values_per_measure: f64,
    /// How many channels a sweep crosses.
    pub channels: usize,
    /// Whether the narrowest pulses are shorter than a value.
    pub is_coarse: bool,
}

impl Grid {
    /// The longest sweep.
    pub fn longest(&self) -> i32 {
        self.sweeps[self.sweeps.len() - 1]
    }

    /// The widest boxcar.
    pub fn widest(&self) -> i32 {
        self.widths[self.widths.len() - 1]
    }

    /// A sweep's dispersion measure.
    pub fn measure(&self, sweep: i32) -> f64 {
        f64::from(sweep) / self.values_per_measure
    }

    /// How many groups of neighbouring trials there are.
    pub fn groups(&self) -> usize {
        GROUPS.min(self.sweeps.len())
    }

    /// A group's trials.
    pub(super) fn group(&self, group: usize) -> Range<usize> {
        let [first, end] = [group, group + 1].map(|group| group * self.sweeps.len() / self.groups());
        first..end
    }

    /// How far a group's dedispersed series are behind the deviations.
    pub(super) fn group_lag(&self, group: usize) -> i32 {
        self.sweeps[self.group(group).end - 1] + 1
    }

    /// The widths that a trial is filtered with. A wide boxcar sees the same at many trials, and takes a few of them.
    pub(super) fn widths_of(&self, trial: usize) -> &[i32] {
        let step = sweep_step(self.channels, self.sweeps[trial], self.widths[0]);
        let is_taken = |&width: &i32| trial.is_multiple_of(1 << (width / (2 * step)).max(1).ilog2());
        &self.widths[..self.widths.partition_point(is_taken)]
    }

    /// How many blocks on each side of a block its baseline is taken from.
    pub(super) fn baseline_reach(&self) -> usize {
        (3 * self.widest() as usize).div_ceil(POWERS).max(3)
    }

    /// How many more blocks of deviations it takes until every boxcar that starts in a block is summed.
    pub(crate) fn sweep_blocks(&self) -> usize {
        ((self.longest() + 1 + self.widest()) as usize).div_ceil(POWERS)
    }

    /// The standard deviation of a sum of deviations. The baseline has taken a little of what is wide.
    pub(super) fn noise(&self, channels: usize, width: i32) -> f64 {
        let baseline_values = ((2 * self.baseline_reach() + 1) * POWERS) as f64;
        let kept = 1.0 - f64::from(width.min(self.widest())) / baseline_values;
        DEVIATION_STEPS * (channels as f64 * f64::from(width) * kept).sqrt()
    }
}

/// The whole values by which a sweep delays a channel with this share of it.
pub fn delay(sweep: i32, share: f64) -> i32 {
    (f64::from(sweep) * share + 0.5) as i32
}

/// A boxcar on the grid may miss a pulse's middle, width and sweep, so this share of the threshold earns a closer look.
pub const HIT_SHARE: f64 = 0.7;
