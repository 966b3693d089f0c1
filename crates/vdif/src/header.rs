//! A frame's header.

use anyhow::{Result, ensure};

use crate::packing::{OFFSET_BINARY, Packing};
use crate::{Sample, Sideband};

const LEGACY_HEADER_BYTES: usize = 16;
/// The length of a header that is not a legacy one.
pub const HEADER_BYTES: usize = 32;

/// Word 5 of the extended headers that state a sample rate.
const SYNC_WORD: u32 = 0xacab_feed;

/// What all frames of a stream have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameFormat {
    /// The frame's length, header included: a multiple of 8.
    pub frame_bytes: usize,
    /// Whether the header lacks its last four words.
    pub legacy: bool,
    /// A power of two.
    pub channels: usize,
    /// Bits in a real or an imaginary part.
    pub bits: usize,
    /// Whether the samples are complex.
    pub complex: bool,
}

impl FrameFormat {
    /// The header's length.
    pub fn header_bytes(&self) -> usize {
        if self.legacy { LEGACY_HEADER_BYTES } else { HEADER_BYTES }
    }

    /// The samples of each channel in a frame, or why frames of this format cannot be unpacked.
    pub fn samples(&self) -> Result<usize> {
        let &Self { frame_bytes, channels, bits, .. } = self;
        ensure!(matches!(bits, 1 | 2 | 4 | 8), "it claims {bits} bits a sample; 1, 2, 4 and 8 can be read");
        ensure!(
            frame_bytes > self.header_bytes(),
            "its length of {frame_bytes} bytes leaves no room for samples"
        );
        let payload_bytes = frame_bytes - self.header_bytes();
        let step_bits = self.packing().step_bits();
        ensure!(
            (payload_bytes * 8).is_multiple_of(step_bits),
            "its {payload_bytes} bytes are no whole number of samples of {channels} channels"
        );
        Ok(payload_bytes * 8 / step_bits)
    }

    /// Fills `samples` from one channel of a whole frame, starting at its sample `first`.
    ///
    /// # Panics
    /// May panic unless the frame has that channel and, by [`FrameFormat::samples`], those samples.
    pub fn unpack(&self, frame: &[u8], channel: usize, first: usize, samples: &mut [Sample]) {
        self.packing().unpack(&frame[self.header_bytes()..self.frame_bytes], channel, first, samples);
    }

    fn packing(&self) -> Packing {
        Packing { bits: self.bits, complex: self.complex, streams: self.channels, sign_flip: OFFSET_BINARY }
    }
}

impl std::fmt::Display for FrameFormat {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { frame_bytes, channels, bits, .. } = self;
        let values = if self.complex { "complex" } else { "real" };
        let header = self.header_bytes();
        write!(f, "{frame_bytes} bytes ({header} of header) with {channels} × {bits}-bit {values} channels")
    }
}

/// The fields of a frame's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    /// Whether the recorder marked the samples as bad. The other fields may then be wrong too.
    pub invalid: bool,
    /// Half-years since 2000: 6 bits.
    pub epoch: u8,
    /// Seconds since the epoch: 30 bits.
    pub second: u32,
    /// The frame's number within its second: 24 bits.
    pub number: u32,
    /// The version of the format: 3 bits.
    pub version: u8,
    /// The thread: 10 bits.
    pub thread: u16,
    /// The station's number, or two letters.
    pub station: u16,
    /// How the samples are laid out.
    pub format: FrameFormat,
    /// Words 4 to 7, whose meaning the top byte of the first (the EDV) gives. Zero in a legacy header.
    pub extended: [u32; 4],
}

impl FrameHeader {
    /// Parses the start of a frame. Any bits make a header: [`FrameFormat::samples`] checks their sense.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let mut words = [0; 8];
        for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
            *word = u32::from_le_bytes(*bytes);
        }
        let field = |word: usize, low: u32, bits: u32| (words[word] >> low) & ((1 << bits) - 1);
        let format = FrameFormat {
            frame_bytes: field(2, 0, 24) as usize * 8,
            legacy: field(0, 30, 1) == 1,
            channels: 1 << field(2, 24, 5),
            bits: field(3, 26, 5) as usize + 1,
            complex: field(3, 31, 1) == 1,
        };
        ensure!(bytes.len() >= format.header_bytes(), "its header is truncated after {} bytes", bytes.len());
        let [_, _, _, _, extended @ ..] = words;
        Ok(Self {
            invalid: field(0, 31, 1) == 1,
            epoch: field(1, 24, 6) as u8,
            second: field(0, 0, 30),
            number: field(1, 0, 24),
            version: field(2, 29, 3) as u8,
            thread: field(3, 16, 10) as u16,
            station: field(3, 0, 16) as u16,
            format,
            extended: if format.legacy { [0; 4] } else { extended },
        })
    }

    /// Appends the header to `bytes`. Each field is cut to its width.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let field = |value: u32, low: u32, bits: u32| (value & ((1 << bits) - 1)) << low;
        let format = &self.format;
        let words = [
            field(self.invalid.into(), 31, 1)
                | field(format.legacy.into(), 30, 1)
                | field(self.second, 0, 30),
            field(self.epoch.into(), 24, 6) | field(self.number, 0, 24),
            field(self.version.into(), 29, 3)
                | field(format.channels.trailing_zeros(), 24, 5)
                | field((format.frame_bytes / 8) as u32, 0, 24),
            field(format.complex.into(), 31, 1)
                | field(format.bits.saturating_sub(1) as u32, 26, 5)
                | field(self.thread.into(), 16, 10)
                | u32::from(self.station),
        ];
        let words = words.into_iter().chain(self.extended).take(format.header_bytes() / 4);
        bytes.extend(words.flat_map(u32::to_le_bytes));
    }

    /// The samples per second of each channel, which EDV 1 and 3 headers state.
    pub fn sample_rate(&self) -> Option<u64> {
        let [word, sync, ..] = self.extended;
        let unit = if word & 1 << 23 == 0 { 1_000 } else { 1_000_000 };
        // The field is a bandwidth, which real samples need twice the rate to cover.
        let rate = u64::from(word & 0x7f_ffff) * unit * if self.format.complex { 1 } else { 2 };
        (matches!(word >> 24, 1 | 3) && sync == SYNC_WORD && rate > 0).then_some(rate)
    }

    /// Which way the spectrum runs, which EDV 3 headers state.
    pub fn sideband(&self) -> Option<Sideband> {
        let [word, sync, _, flags] = self.extended;
        let sideband = if flags & 1 << 16 == 0 { Sideband::Lower } else { Sideband::Upper };
        (word >> 24 == 3 && sync == SYNC_WORD).then_some(sideband)
    }

    /// What made the samples.
    pub fn maker(&self) -> Maker {
        let is_named = |maker: &Maker| self.extended[0] >> 24 == 1 && self.extended[2..] == maker.name();
        [Maker::Generator, Maker::Antenna].into_iter().find(is_named).unwrap_or_default()
    }

    /// Whether a channel's samples are marked as good. An EDV 4 header has a bit for each group of channels.
    pub fn is_valid(&self, channel: usize) -> bool {
        let [word, sync, low, high] = self.extended;
        let (groups, mask) = ((word >> 16 & 0xff).min(64) as usize, u64::from(high) << 32 | u64::from(low));
        let has_mask = word >> 24 == 4 && sync == SYNC_WORD && groups > 0;
        !self.invalid && (!has_mask || mask >> (channel * groups / self.format.channels) & 1 == 1)
    }

    /// The extended words of an EDV 1 header for complex samples at this many kHz.
    pub(crate) fn stating_rate(kilohertz: u32) -> [u32; 4] {
        [1 << 24 | kilohertz, SYNC_WORD, 0, 0]
    }
}

/// What kahn says of the samples in its own files, where an EDV 1 header has room for the recorder's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub enum Maker {
    /// Nothing.
    #[default]
    Unnamed,
    /// They have the same phases at every frequency, as generators' do.
    Generator,
    /// They came from the sky.
    Antenna,
}

impl Maker {
    pub(crate) fn name(self) -> [u32; 2] {
        match self {
            Self::Unnamed => [0; 2],
            Self::Generator => [*b"kahn", *b" sim"].map(u32::from_le_bytes),
            Self::Antenna => [*b"kahn", *b" sky"].map(u32::from_le_bytes),
        }
    }
}
