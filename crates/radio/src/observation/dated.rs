//! VDIF files of an observation's raw samples, with the times at which they were taken.

use std::path::Path;

use kahn_process::prelude::*;
use kahn_recordings::{Maker, Writer};

use super::manifest::shift_of;
use super::{Instrument, Manifest};

/// What products give as a seeded array's start: noon on 1 January 2000.
const NOMINAL_START: f64 = 946_728_000.0;
const NOT_SAMPLES: &str = "its antennas send spectra, and only samples are written as VDIF";

impl Instrument {
    /// A new VDIF file for an input's samples from this one on, which is played as this observation heard them.
    pub fn vdif_writer(&self, path: &Path, first_sample: u64) -> Result<Writer> {
        ensure!(self.spectra.is_none(), NOT_SAMPLES);
        let writer = writer(path, self.band.sample_rate, self.field.catalogue().wideband)?;
        let Some(site) = self.site else { return Ok(writer) };
        dated(writer, site.start, self.band.sample_rate, first_sample as i64)
    }
}

impl Manifest {
    /// A new VDIF file for an input's dumped blocks from this one on.
    pub fn dump_writer(&self, path: &Path, input: usize, block: u64) -> Result<Writer> {
        ensure!(self.spectra.is_none(), NOT_SAMPLES);
        let (rate, is_wideband) = (self.sample_rate, self.catalogue.wideband);
        // Dumps are taken after the aligner has delayed the input.
        let (shift, _) = shift_of(&self.labels, input, rate, is_wideband);
        let first = (block * (self.block_spectra * self.channels) as u64) as i64 - shift as i64;
        let start = self.site.map_or(NOMINAL_START, |site| site.start);
        dated(writer(path, rate, is_wideband)?.of_station(input as u16), start, rate, first)
    }
}

fn writer(path: &Path, sample_rate: f64, is_wideband: bool) -> Result<Writer> {
    ensure!(f64::from(sample_rate as u32) == sample_rate, "VDIF cannot state {sample_rate} samples a second");
    let maker = if is_wideband { Maker::Antenna } else { Maker::Generator };
    Ok(Writer::create(path, sample_rate as u32)?.made_by(maker))
}

fn dated(writer: Writer, start: f64, sample_rate: f64, first_sample: i64) -> Result<Writer> {
    // An `f64` keeps a date only to a quarter of a microsecond.
    let microseconds = (start.fract() * 1e6).round();
    let (sample, rate) =
        ((microseconds * sample_rate / 1e6).round() as i64 + first_sample, sample_rate as i64);
    writer.starting_at(
        (start as u64).saturating_add_signed(sample.div_euclid(rate)),
        sample.rem_euclid(rate) as u64,
    )
}
