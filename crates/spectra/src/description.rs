//! What an array's F-engines send, and where that lies in a stream.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Coding;

/// A job's block has this many spectra, and so must be whole tiles.
const MOST_IN_TILE: usize = 1024;
/// The journal's blocks last this long.
const LONGEST_TILE: f64 = 0.1;
/// It is enough for a clock of whole megahertz, and a transform of 16,384 samples.
const MOST_PADDING: usize = 512;
/// Each takes a socket, with its buffer.
const MOST_GROUPS: u16 = 64;

/// An array file's `spectra`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stated {
    /// A [`Format`](crate::Format)'s name.
    pub format: String,
    /// Of a real or an imaginary part.
    pub bits: usize,
    /// In hertz, which is also spectra a second.
    pub channel_width: f64,
    /// The packets' number for the first channel that is kept.
    #[serde(default)]
    pub first_channel: u32,
    /// The Unix second from which the packets count time.
    pub sync_time: Option<u32>,
    /// The channels and spectra of a heap.
    pub heap: Option<(u32, usize)>,
    /// By how much a timestamp rises from one spectrum to the next.
    pub samples_between_spectra: Option<u64>,
    /// Over how many consecutive multicast groups an input's channels are spread.
    pub groups: Option<u16>,
}

/// The spectra that every input sends. The fields that [`Stated`] has too mean the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "`Stated` says it")]
pub struct Spectra {
    pub format: String,
    pub bits: usize,
    pub coding: Coding,
    pub first_channel: u32,
    /// How many are kept.
    pub channels: usize,
    /// The same with the padding.
    pub stride: usize,
    /// A stream's pairs of bytes in a second.
    pub rate: u32,
    /// The inputs of an antenna.
    pub polarisations: usize,
    pub sync_time: Option<u32>,
    pub heap: Option<(u32, usize)>,
    pub samples_between_spectra: Option<u64>,
    pub groups: u16,
}

impl Stated {
    /// Checks it, for so many channels and polarisations.
    pub fn settle(&self, channels: usize, polarisations: usize) -> Result<Spectra> {
        let Self { bits, channel_width, first_channel, sync_time, heap, samples_between_spectra, .. } = *self;
        let format = crate::formats::named(&self.format)?;
        check_bits(bits)?;
        ensure!(
            (10.0..=1e8).contains(&channel_width),
            "`channel_width` is in hertz, from 10 to 100e6, not {channel_width}"
        );
        let rate = |stride: usize| (stride * bits / 8) as f64 * channel_width;
        let is_whole = |&stride: &usize| {
            (stride * bits).is_multiple_of(8)
                && (rate(stride) - rate(stride).round()).abs() <= 1e-15 * rate(stride)
        };
        let lead = lead(bits, first_channel, heap);
        let stride = (lead + channels..=channels + MOST_PADDING).find(is_whole).with_context(|| {
            format!(
                "channels of {channel_width} Hz make no whole number of values in a second; give `channel_width` with \
                 all of its digits"
            )
        })?;
        let spectra = Spectra {
            format: self.format.clone(),
            bits,
            coding: format.coding(),
            first_channel,
            channels,
            stride,
            rate: rate(stride).round() as u32,
            polarisations,
            sync_time,
            heap,
            samples_between_spectra,
            groups: self.groups.unwrap_or(1),
        };
        spectra.check()?;
        format.check(&spectra)?;
        Ok(spectra)
    }
}

/// The journal counts pairs of bytes, and a pair that lay in two packets would need both. So a stream may begin with one
/// channel more.
fn lead(bits: usize, first_channel: u32, heap: Option<(u32, usize)>) -> usize {
    usize::from(bits == 4 && first_channel % 2 == 1 && heap.is_none_or(|(_, spectra)| spectra == 1))
}

fn check_bits(bits: usize) -> Result<()> {
    ensure!(matches!(bits, 4 | 8), "`bits` is 4 or 8, for each part of a value, not {bits}");
    Ok(())
}

impl Spectra {
    /// Refuses what no stream can hold. A network file may state anything.
    pub fn check(&self) -> Result<()> {
        check_bits(self.bits)?;
        ensure!(
            (1..=1 << 16).contains(&self.channels)
                && (self.wanted().end..=self.channels + MOST_PADDING).contains(&self.stride)
                && self.spectrum_bytes().is_multiple_of(2),
            "`stride` does not fit `channels`"
        );
        ensure!(self.rate < 1 << 30, "an input has over 2 GB a second; keep fewer `channels`");
        ensure!(
            self.tile().is_power_of_two()
                && self.tile() <= MOST_IN_TILE
                && self.heap.is_none_or(|it| it.0 > 0),
            "`heap` is a heap's channels and then its spectra, which are a power of two up to {MOST_IN_TILE}"
        );
        ensure!(self.tile() as f64 <= LONGEST_TILE * self.channel_width(), "a heap may last at most 0.1 s");
        ensure!((1..=MOST_GROUPS).contains(&self.groups), "`groups` is from 1 to {MOST_GROUPS}");
        Ok(())
    }

    /// In hertz.
    pub fn channel_width(&self) -> f64 {
        2.0 * f64::from(self.rate) / self.spectrum_bytes() as f64
    }

    /// The spectra in a tile.
    pub fn tile(&self) -> usize {
        self.heap.map_or(1, |(_, spectra)| spectra)
    }

    /// The size of one complex value.
    pub fn value_bytes(&self) -> usize {
        self.bits / 4
    }

    /// What one spectrum takes of a stream.
    pub fn spectrum_bytes(&self) -> usize {
        self.stride * self.value_bytes()
    }

    pub(crate) fn tile_bytes(&self) -> u64 {
        (self.tile() * self.spectrum_bytes()) as u64
    }

    /// Those that are kept, of a tile of all the channels that packets can number.
    pub(crate) fn kept_values(&self) -> Range<u64> {
        let (first, tile) = (u64::from(self.first_channel), self.tile() as u64);
        (first - self.wanted().start as u64) * tile..(first + self.channels as u64) * tile
    }

    /// Which of a stream's channels a job gets.
    pub(crate) fn wanted(&self) -> Range<usize> {
        let lead = lead(self.bits, self.first_channel, self.heap);
        lead..lead + self.channels
    }

    /// The position of a Unix second in a stream.
    pub(crate) fn position(&self, second: u32) -> u64 {
        2 * u64::from(self.rate) * u64::from(second)
    }

    /// That of tile 0.
    pub(crate) fn origin(&self) -> u64 {
        self.position(self.sync_time.unwrap_or(0))
    }

    /// The number of the tile that begins nearest to a Unix second.
    pub fn tile_at(&self, second: u32) -> u64 {
        (self.position(second).saturating_sub(self.origin()) + self.tile_bytes() / 2) / self.tile_bytes()
    }

    /// How many bytes after a position the next tile begins, which may be none.
    pub fn bytes_to_tile(&self, position: u64) -> u64 {
        (i128::from(self.origin()) - i128::from(position)).rem_euclid(self.tile_bytes().into()) as u64
    }

    /// The same in seconds, from a Unix second.
    pub fn seconds_to_tile(&self, second: u32) -> f64 {
        self.bytes_to_tile(self.position(second)) as f64 / self.position(1) as f64
    }

    /// Whether streams of the two hold the same, however they come.
    pub fn has_stream_of(&self, other: &Self) -> bool {
        *self == Self { groups: self.groups, ..other.clone() }
    }
}

impl std::fmt::Display for Spectra {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self { format, bits, first_channel, channels, .. }, width) = (self, self.channel_width());
        write!(
            f,
            "{channels} channels of {width} Hz from channel {first_channel}, as {bits}+{bits}-bit {format}"
        )?;
        self.heap
            .iter()
            .try_for_each(|(channels, spectra)| write!(f, " in heaps of {channels} by {spectra}"))?;
        self.sync_time.iter().try_for_each(|second| write!(f, ", counted from second {second}"))
    }
}
