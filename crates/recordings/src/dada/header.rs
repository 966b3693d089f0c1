//! The text header: a key and a value on each line.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

use crate::reader::BUFFER_BYTES;

const USUAL_HEADER_BYTES: u64 = 4096;

/// Instruments whose samples are interleaved in runs, which no key of the header describes.
const OWN_ORDER: [&str; 2] = ["CASPSR", "MKBF"];

/// How the samples are laid out, which all files of a sequence share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Layout {
    pub complex: bool,
    pub channels: usize,
    pub polarizations: usize,
    /// Whether a channel's polarizations lie together, and not a polarization's channels.
    pub polarization_fastest: bool,
    pub sample_rate: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub header_bytes: u64,
    /// `FILE_SIZE`, which some recorders take to include the header and others do not.
    pub stated_bytes: Option<u64>,
    /// `OBS_OFFSET`: the bytes of the observation that come before these.
    pub observation_offset: u64,
    /// `UTC_START` and `PICOSECONDS`, the time of the observation's first byte, in nanoseconds of Unix time.
    pub observation_start: Option<u64>,
    pub layout: Layout,
}

/// Whether these first bytes are text. A VDIF header never is: its length's top byte is at most 2.
pub(crate) fn starts_header(start: &[u8]) -> bool {
    start.len() >= 16 && start[..16].iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

struct Text(String);

impl Text {
    fn read(mut file: &File, offset: u64, most_bytes: u64) -> Result<Self> {
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(offset))?;
        file.take(most_bytes).read_to_end(&mut bytes)?;
        bytes.truncate(bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len()));
        Ok(Self(String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').to_owned()))
    }

    fn word(&self, key: &str) -> Option<&str> {
        let value = self.0.lines().find_map(|line| {
            let mut words = line.split('#').next()?.split_whitespace();
            words.next().filter(|&first| first == key).and(words.next())
        });
        value.filter(|&value| value != "unset")
    }

    fn number<T: FromStr>(&self, key: &str) -> Result<Option<T>> {
        let parse = |word: &str| word.parse().map_err(|_| anyhow!("{key} cannot be {word:.40?}"));
        self.word(key).map(parse).transpose()
    }

    fn count(&self, key: &str) -> Result<usize> {
        let count = self.number::<u32>(key)?.unwrap_or(1) as usize;
        ensure!((1..=BUFFER_BYTES).contains(&count), "{key} cannot be {count}");
        Ok(count)
    }

    fn start(&self) -> Option<u64> {
        let time = DateTime::strptime("%Y-%m-%d-%H:%M:%S%.f", self.word("UTC_START")?).ok()?;
        let nanoseconds = u64::try_from(TimeZone::UTC.to_timestamp(time).ok()?.as_nanosecond()).ok()?;
        nanoseconds.checked_add(self.number::<u64>("PICOSECONDS").ok()?.unwrap_or(0) / 1000)
    }

    fn layout(&self) -> Result<Layout> {
        let bits: i32 = self.number("NBIT")?.context("it has no NBIT")?;
        ensure!(bits == 8, "NBIT is {bits}; only 8-bit DADA can be read");
        let parts = self.count("NDIM")?;
        ensure!(parts <= 2, "NDIM is {parts}, so these are no voltages: it must be 1 (real) or 2 (complex)");
        let (channels, polarizations) = (self.count("NCHAN")?, self.count("NPOL")?);
        let step_bytes = parts * channels * polarizations;
        ensure!(step_bytes <= BUFFER_BYTES, "NCHAN and NPOL make {step_bytes} bytes for one time step");
        if let Some(instrument) = self.word("INSTRUMENT").filter(|name| OWN_ORDER.contains(name)) {
            bail!("INSTRUMENT {instrument} stores samples in an order of its own, which cannot be read");
        }
        let order = self.word("ORDER").unwrap_or("TPF");
        // An axis of length one can stand anywhere.
        let matters = |axis: &char| (*axis != 'F' || channels > 1) && (*axis != 'P' || polarizations > 1);
        let axes: String = order.chars().filter(matters).collect();
        ensure!(
            ["T", "TF", "TP", "TFP", "TPF"].contains(&axes.as_str()),
            "ORDER is {order:.40?}; only orders with time as the slowest axis can be read"
        );
        let microseconds: Option<f64> = self.number("TSAMP")?;
        let sample_rate = microseconds.map(|interval| 1e6 / interval);
        ensure!(sample_rate.is_none_or(|rate| rate > 0.0 && rate.is_finite()), "TSAMP must be positive");
        Ok(Layout {
            complex: parts == 2,
            channels,
            polarizations,
            polarization_fastest: axes == "TFP",
            sample_rate,
        })
    }
}

impl Header {
    pub fn read(file: &File, offset: u64) -> Result<Self> {
        let text = Text::read(file, offset, USUAL_HEADER_BYTES)?;
        let stated: Option<u64> = text.number("HDR_SIZE")?;
        ensure!(
            stated.is_some() || text.word("NBIT").is_some(),
            "it is text with no HDR_SIZE or NBIT, so neither VDIF nor DADA"
        );
        let header_bytes = stated.unwrap_or(USUAL_HEADER_BYTES);
        ensure!((1..=BUFFER_BYTES as u64).contains(&header_bytes), "HDR_SIZE cannot be {header_bytes}");
        let present = file.metadata()?.len().saturating_sub(offset);
        ensure!(present >= header_bytes, "it is truncated after {present} of its {header_bytes} bytes");
        let text = Text::read(file, offset, header_bytes)?;
        Ok(Self {
            header_bytes,
            stated_bytes: text.number("FILE_SIZE")?.filter(|&bytes| bytes > 0),
            observation_offset: text.number("OBS_OFFSET")?.unwrap_or(0),
            observation_start: text.start(),
            layout: text.layout()?,
        })
    }
}

/// The header of a file with one stream of 8+8-bit samples.
pub(crate) fn header_for(sample_rate: u32, payload_bytes: u64) -> Vec<u8> {
    let (megahertz, microseconds) = (f64::from(sample_rate) / 1e6, 1e6 / f64::from(sample_rate));
    let mut header = format!(
        "HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE {USUAL_HEADER_BYTES}\nDADA_VERSION 1.0\n\
         FILE_SIZE {payload_bytes}\nFILE_NUMBER 0\nOBS_OFFSET 0\nOBS_OVERLAP 0\n\
         UTC_START 2000-01-01-00:00:00\nMJD_START 51544.0\nBW {megahertz}\nTSAMP {microseconds}\n\
         NBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n# end of header\n"
    )
    .into_bytes();
    header.resize(USUAL_HEADER_BYTES as usize, 0);
    header
}
