//! What an array's antennas sample.
//!
//! The design is explained in `journal/decisions/band.md`.

use kahn_dsp::beamform::POWERS;
use kahn_dsp::{CHANNEL_COUNTS, CHANNELS, SPECTRA};
use kahn_process::prelude::*;
pub use kahn_recordings::Sideband;

use crate::units::{ALIASED_CHANNEL, DISPERSION};

/// A pulse's sweep is measured between two channels.
const SENT_CHANNELS: std::ops::RangeInclusive<usize> = 2..=4096;

/// The part of the spectrum that every antenna samples, and how it is divided. Each stage has it among its parameters.
/// The default is the seeded sky's: 2.5 MS/s at 150 MHz, upper sideband, 256 channels and one polarisation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "Unchecked")]
pub struct Band {
    /// Complex samples a second, which is also the bandwidth in hertz.
    pub sample_rate: f64,
    /// The frequency of the middle channel, in hertz.
    pub centre_frequency: f64,
    /// Which way the raw samples' spectrum runs. Channels always ascend in frequency.
    pub sideband: Sideband,
    /// Frequency channels. A block has 1,024 spectra of them.
    #[serde(skip_serializing_if = "is::<CHANNELS>")]
    pub channels: usize,
    /// The inputs that each antenna has: 1 or 2. Those of antenna `a` are then `2 a` and `2 a + 1`.
    #[serde(skip_serializing_if = "is::<1>")]
    pub polarisations: usize,
    /// Whether the antennas send channels, and not samples.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub channelized: bool,
}

pub(crate) fn is<const USUAL: usize>(&value: &usize) -> bool {
    value == USUAL
}

/// A band. What is left out is the seeded sky's: 2.5 MS/s at 150 MHz, upper sideband.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    /// Complex samples a second.
    sample_rate: Option<f64>,
    /// The frequency of the middle channel, in hertz.
    centre_frequency: Option<f64>,
    /// Which way the raw samples' spectrum runs.
    sideband: Option<Sideband>,
    /// Frequency channels: a power of two from 64 to 4,096, or if `channelized` any number from 2.
    channels: Option<usize>,
    /// 1 or 2.
    polarisations: Option<usize>,
    /// Whether the antennas send channels, and not samples.
    #[serde(default)]
    channelized: bool,
}

impl TryFrom<Unchecked> for Band {
    type Error = kahn_process::Error;

    fn try_from(given: Unchecked) -> Result<Self> {
        let band = Self::new(given.sample_rate, given.centre_frequency, given.sideband)?;
        Self { channelized: given.channelized, ..band }.divided(given.channels, given.polarisations)
    }
}

impl Default for Band {
    fn default() -> Self {
        Self::SEEDED
    }
}

impl std::fmt::Display for Band {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "{} MS/s at {} MHz, {} sideband",
            self.sample_rate / 1e6,
            self.centre_frequency / 1e6,
            self.sideband
        )
    }
}

impl Band {
    /// The seeded sky's.
    pub const SEEDED: Self = Self {
        sample_rate: kahn_recordings::SAMPLE_RATE as f64,
        centre_frequency: 150e6,
        sideband: Sideband::Upper,
        channels: CHANNELS,
        polarisations: 1,
        channelized: false,
    };

    /// Checks a band. What is `None` is the seeded sky's.
    pub fn new(
        sample_rate: Option<f64>,
        centre_frequency: Option<f64>,
        sideband: Option<Sideband>,
    ) -> Result<Self> {
        let sample_rate = sample_rate.unwrap_or(Self::SEEDED.sample_rate);
        let centre_frequency = centre_frequency.unwrap_or(Self::SEEDED.centre_frequency);
        ensure!(
            (1e4..=1e10).contains(&sample_rate),
            "`sample_rate` is complex samples a second, from 10e3 to 10e9, not {sample_rate}"
        );
        ensure!(
            centre_frequency >= sample_rate / 2.0 && centre_frequency <= 1e12,
            "`centre_frequency` is in hertz, from half the sample rate ({}) to 1e12, not {centre_frequency}",
            sample_rate / 2.0
        );
        Ok(Self { sample_rate, centre_frequency, sideband: sideband.unwrap_or_default(), ..Self::SEEDED })
    }

    /// The same with these numbers of channels and polarisations. What is `None` is the seeded sky's.
    pub fn divided(self, channels: Option<usize>, polarisations: Option<usize>) -> Result<Self> {
        let (channels, polarisations) = (channels.unwrap_or(CHANNELS), polarisations.unwrap_or(1));
        ensure!(
            !self.channelized || SENT_CHANNELS.contains(&channels),
            "`channels` is from 2 to 4096, not {channels}"
        );
        ensure!(
            self.channelized || CHANNEL_COUNTS.contains(&channels),
            "`channels` is a power of two from 64 to 4096, not {channels}"
        );
        ensure!(matches!(polarisations, 1 | 2), "`polarisations` is 1 or 2, not {polarisations}");
        Ok(Self { channels, polarisations, ..self })
    }

    /// The same as one source sees it, whose blocks have 262,144 samples whatever the number of channels.
    pub const fn of_sources(self) -> Self {
        Self { channels: CHANNELS, polarisations: 1, channelized: false, ..self }
    }

    /// Whether a channel holds both edges of the band, and so never has weight.
    pub(crate) fn is_aliased(self, channel: usize) -> bool {
        channel == ALIASED_CHANNEL && !self.channelized
    }

    /// The samples in one input's block.
    pub const fn block_samples(self) -> usize {
        self.channels * SPECTRA
    }

    /// The size of one input's block of `T`.
    pub const fn block_bytes<T>(self) -> usize {
        self.block_samples() * size_of::<T>()
    }

    /// How many of a source's blocks it takes to fill this many of the band's.
    pub(crate) fn source_blocks(self, blocks: u64) -> u64 {
        if self.channelized { blocks } else { (blocks * self.channels as u64).div_ceil(CHANNELS as u64) }
    }

    /// Whether it is the default, which parameters leave out.
    pub fn is_seeded(&self) -> bool {
        *self == Self::SEEDED
    }

    /// The length of a block.
    pub const fn block_seconds(self) -> f64 {
        self.block_samples() as f64 / self.sample_rate
    }

    /// The time that one value of a beam covers.
    pub const fn power_seconds(self) -> f64 {
        self.block_seconds() / POWERS as f64
    }

    /// The centre of a channel, in hertz.
    pub fn channel_frequency(self, channel: usize) -> f64 {
        self.centre_frequency
            + (channel as f64 - (self.channels / 2) as f64) * self.sample_rate / self.channels as f64
    }

    /// How many seconds after the top channel a pulse reaches `channel`. It never reaches one at 0 Hz.
    pub fn dispersion_delay(self, measure: f64, channel: usize) -> f64 {
        let [frequency, top] = [channel, self.channels - 1].map(|channel| self.channel_frequency(channel));
        DISPERSION * measure * (1.0 / (frequency * frequency) - 1.0 / (top * top))
    }

    /// Turns an amount for each block into one for each second of sky.
    pub(crate) fn per_second(self, per_block: usize) -> f64 {
        per_block as f64 / self.block_seconds()
    }

    /// The cost of a process whose work grows with the channels, from its time over a block of 256.
    pub(crate) fn wide_cost(self, microseconds_per_block: f64) -> Option<f64> {
        self.of_sources().cost(microseconds_per_block)
    }

    /// A process's cost, from the time that it takes over each block.
    pub(crate) fn cost(self, microseconds_per_block: f64) -> Option<f64> {
        Some(microseconds_per_block * 1e-6 / self.block_seconds())
    }
}
