//! What a header says of the bytes that follow it.

use std::fs::File;

use anyhow::{Context, Result, bail, ensure};

use super::text::Text;
use super::tuning::{self, Tuning};
use crate::packing::OFFSET_BINARY;
use crate::reader::BUFFER_BYTES;
use crate::{Sideband, StatedBand};

const USUAL_HEADER_BYTES: u64 = 4096;

/// Instruments whose samples are interleaved in runs, which no key of the header describes. Their variants add
/// letters to these names.
const OWN_ORDER: [&str; 6] = ["BPSR", "CASPSR", "CPSR", "MEDUSA", "MKBF", "UWB"];

/// How the samples are laid out, which all files of a sequence share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Layout {
    pub complex: bool,
    pub channels: usize,
    pub polarizations: usize,
    /// Whether a channel's polarizations lie together, and not a polarization's channels.
    pub polarization_fastest: bool,
    /// Flipped in a code to make it two's complement.
    pub sign_flip: u8,
    pub sample_rate: Option<f64>,
    pub unrounded_rate: Option<f64>,
}

impl Layout {
    fn read(text: &Text) -> Result<Self> {
        let count = |key| {
            let count = text.number::<u32>(key)?.unwrap_or(1) as usize;
            ensure!((1..=BUFFER_BYTES).contains(&count), "{key} cannot be {count}");
            Ok(count)
        };
        let bits: i32 = text.number("NBIT")?.context("it has no NBIT")?;
        ensure!(bits == 8, "NBIT is {bits}; only 8-bit DADA can be read");
        let parts = count("NDIM")?;
        ensure!(parts <= 2, "NDIM is {parts}, so these are no voltages: it must be 1 (real) or 2 (complex)");
        let (complex, channels, polarizations) = (parts == 2, count("NCHAN")?, count("NPOL")?);
        let step_bytes = parts * channels * polarizations;
        ensure!(step_bytes <= BUFFER_BYTES, "NCHAN and NPOL make {step_bytes} bytes for one time step");
        for key in ["NANT", "NBEAM", "NBIN"] {
            let count = text.number::<u32>(key)?.unwrap_or(1);
            ensure!(
                count <= 1,
                "{key} is {count}; only files with channels and polarizations alone can be read"
            );
        }
        if let Some(state) = text.name("STATE")? {
            let voltages = if complex { "ANALYTIC" } else { "NYQUIST" };
            ensure!(
                state == voltages,
                "STATE is {state:.40?}, but voltages with NDIM {parts} are {voltages}"
            );
        }
        let has_own_order = |name: &&str| OWN_ORDER.iter().any(|own| name.to_ascii_uppercase().contains(own));
        if let Some(instrument) = text.value("INSTRUMENT")?.filter(has_own_order) {
            bail!("INSTRUMENT {instrument:.40} stores samples in an order of its own, which cannot be read");
        }
        let sign_flip = match text.name("ENCODING")?.map(|name| name.replace(['_', '-', ' '], "")).as_deref()
        {
            None | Some("TWOSCOMPLEMENT") => 0,
            Some("OFFSETBINARY") => OFFSET_BINARY,
            Some(other) => {
                bail!("ENCODING is {other:.40?}; only TWOSCOMPLEMENT and OFFSETBINARY can be read")
            }
        };
        let order = text.name("ORDER")?.unwrap_or("TPF".into());
        // An axis of length one can stand anywhere.
        let matters = |axis: &char| (*axis != 'F' || channels > 1) && (*axis != 'P' || polarizations > 1);
        let axes: String = order.chars().filter(matters).collect();
        ensure!(
            ["T", "TF", "TP", "TFP", "TPF"].contains(&axes.as_str()),
            "ORDER is {order:.40?}; only orders with time as the slowest axis can be read"
        );
        let sample_rate = tuning::sample_rate(text, complex, channels)?;
        Ok(Self {
            complex,
            channels,
            polarizations,
            polarization_fastest: axes == "TFP",
            sign_flip,
            sample_rate,
            unrounded_rate: tuning::unrounded_rate(text, complex, channels),
        })
    }
}

#[derive(Clone, Debug)]
pub(super) struct Header {
    pub header_bytes: u64,
    /// `FILE_SIZE`, which some recorders take to include the header and others do not.
    pub stated_bytes: Option<u64>,
    /// `OBS_OFFSET`: the bytes of the observation that come before these.
    pub observation_offset: u64,
    pub layout: Layout,
    /// The samples can be read even if this cannot.
    pub tuning: Result<Tuning, String>,
}

impl Header {
    pub fn read(file: &File, offset: u64, ignore_start: bool) -> Result<Self> {
        let text = Text::read(file, offset, USUAL_HEADER_BYTES)?;
        let stated: Option<u64> = text.number("HDR_SIZE")?;
        ensure!(
            stated.is_some() || text.value("NBIT")?.is_some(),
            "it is text with no HDR_SIZE or NBIT, so neither VDIF nor DADA"
        );
        let header_bytes = stated.unwrap_or(USUAL_HEADER_BYTES);
        ensure!((1..=BUFFER_BYTES as u64).contains(&header_bytes), "HDR_SIZE cannot be {header_bytes}");
        let present = file.metadata()?.len().saturating_sub(offset);
        ensure!(present >= header_bytes, "it is truncated after {present} of its {header_bytes} bytes");
        let text = Text::read(file, offset, header_bytes)?;
        let layout = Layout::read(&text)?;
        Ok(Self {
            header_bytes,
            stated_bytes: text.number("FILE_SIZE")?.filter(|&bytes| bytes > 0),
            observation_offset: text.number("OBS_OFFSET")?.unwrap_or(0),
            layout,
            tuning: Tuning::read(&text, &layout, ignore_start).map_err(|error| error.to_string()),
        })
    }
}

/// The header of a file with one stream of 8+8-bit samples.
pub(crate) fn header_for(band: StatedBand, payload_bytes: u64) -> Vec<u8> {
    let rate = f64::from(band.sample_rate);
    let (megahertz, microseconds) =
        (if band.sideband == Sideband::Lower { -rate } else { rate } / 1e6, 1e6 / rate);
    let centre = band.centre_frequency.map(|hertz| format!("FREQ {}\n", hertz / 1e6)).unwrap_or_default();
    let mut header = format!(
        "HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE {USUAL_HEADER_BYTES}\nDADA_VERSION 1.0\n\
         FILE_SIZE {payload_bytes}\nFILE_NUMBER 0\nOBS_OFFSET 0\nOBS_OVERLAP 0\n\
         UTC_START 2000-01-01-00:00:00\nMJD_START 51544.0\n{centre}BW {megahertz}\nTSAMP {microseconds}\n\
         NBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n# end of header\n"
    )
    .into_bytes();
    header.resize(USUAL_HEADER_BYTES as usize, 0);
    header
}
