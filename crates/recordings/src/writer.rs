//! Stores one stream of samples as a recording.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::{Maker, Sample, Sideband, dada, vdif};

/// What a new file says of its band. VDIF has room only for the rate.
#[derive(Clone, Copy, Debug)]
pub struct StatedBand {
    /// Complex samples a second.
    pub sample_rate: u32,
    /// In hertz.
    pub centre_frequency: Option<f64>,
    /// Which way the spectrum runs.
    pub sideband: Sideband,
}

impl From<u32> for StatedBand {
    fn from(sample_rate: u32) -> Self {
        Self { sample_rate, centre_frequency: None, sideband: Sideband::Upper }
    }
}

#[derive(Debug)]
enum Format {
    Vdif(vdif::Framer),
    Dada { band: StatedBand, payload_bytes: u64 },
}

/// Writes 8+8-bit samples that a [`Reader`](crate::Reader) gives back exactly. Unless told otherwise it is dated
/// 2000-01-01, so that the same samples always make the same file.
#[derive(Debug)]
pub struct Writer {
    path: PathBuf,
    file: BufWriter<File>,
    format: Format,
}

impl Writer {
    /// Creates a file in the format that its extension names: `vdif` or `dada`. It replaces no file.
    pub fn create(path: &Path, band: impl Into<StatedBand>) -> Result<Self> {
        let band @ StatedBand { sample_rate, .. } = band.into();
        let create = || {
            ensure!(sample_rate > 0, "the sample rate must be positive");
            let (format, header) = match path.extension().and_then(|extension| extension.to_str()) {
                Some("vdif") => (Format::Vdif(vdif::Framer::new(sample_rate)?), Vec::new()),
                // Until `finish` corrects the size, the file reads as truncated.
                Some("dada") => (Format::Dada { band, payload_bytes: 0 }, dada::header_for(band, 1 << 62)),
                _ => bail!("its name must end in .vdif or .dada"),
            };
            let mut file = BufWriter::with_capacity(64 << 10, File::create_new(path)?);
            file.write_all(&header)?;
            Ok(Self { path: path.to_owned(), file, format })
        };
        create().with_context(|| failure(path))
    }

    /// Has a VDIF file say what made its samples.
    pub fn made_by(mut self, maker: Maker) -> Self {
        if let Format::Vdif(framer) = &mut self.format {
            framer.name(maker);
        }
        self
    }

    /// Has a VDIF file name its station, and mark the frames that are all gap as invalid.
    pub fn of_station(mut self, station: u16) -> Self {
        if let Format::Vdif(framer) = &mut self.format {
            framer.of_station(station);
        }
        self
    }

    /// Dates a VDIF file: its first sample is the one that is `sample` after a Unix second. Zeros fill that frame up to it.
    pub fn starting_at(mut self, second: u64, sample: u64) -> Result<Self> {
        let Format::Vdif(framer) = &mut self.format else { bail!("only VDIF files can be dated") };
        framer.start_at(second, sample).with_context(|| failure(&self.path))?;
        Ok(self)
    }

    /// Appends samples.
    pub fn write(&mut self, samples: &[Sample]) -> Result<()> {
        match &mut self.format {
            Format::Vdif(framer) => framer.write(samples, &mut self.file),
            Format::Dada { payload_bytes, .. } => {
                *payload_bytes += size_of_val(samples) as u64;
                self.file.write_all(bytemuck::cast_slice(samples))
            }
        }
        .with_context(|| failure(&self.path))
    }

    /// Completes the file and syncs it. The last VDIF frame is filled up with zero samples.
    pub fn finish(self) -> Result<()> {
        let Self { path, mut file, format } = self;
        let finish = || {
            match format {
                Format::Vdif(framer) => framer.finish(&mut file).and_then(|()| file.flush())?,
                Format::Dada { band, payload_bytes } => {
                    file.flush()?;
                    file.get_ref().write_all_at(&dada::header_for(band, payload_bytes), 0)?;
                }
            }
            file.get_ref().sync_all()
        };
        finish().with_context(|| failure(&path))
    }
}

fn failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
