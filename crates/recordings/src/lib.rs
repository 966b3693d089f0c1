//! VDIF and DADA recordings: a [`Reader`], a [`Writer`], and the [`Recording`] kind of source.
//!
//! ```
//! use kahn_recordings::{Position, Reader, SAMPLE_RATE, Sample, Selection, Writer};
//!
//! let directory = tempfile::tempdir()?;
//! let path = directory.path().join("antenna.vdif");
//! let written = [Sample { re: -128, im: 127 }; 4000];
//! let mut writer = Writer::create(&path, SAMPLE_RATE)?;
//! writer.write(&written)?;
//! writer.finish()?;
//!
//! let mut read = [Sample::default(); 4000];
//! Reader::open(&path, &Selection::default())?.read(&mut Position::default(), &mut read)?;
//! assert_eq!(read, written);
//! # anyhow::Ok(())
//! ```
//!
//! | item | use |
//! | --- | --- |
//! | `Reader` | Decodes one stream into `Sample`s, with about 1 MiB of buffer and an index of a VDIF file's breaks, and counts its `Faults` |
//! | `Player`, `real_to_complex` | Give complex samples from a chosen instant on |
//! | `Writer` | Stores 8+8-bit samples as `.vdif` (EDV 1) or `.dada`, dated 2000-01-01 unless it is given a time. They read back exactly; the last VDIF frame is filled up with zeros |
//! | `vdif::FrameHeader`, `vdif::Framer` | Parse, encode and unpack single frames, and cut samples into frames |
//!
//! `cargo run --release --example recording -- help` lists a tool that converts between recordings and bare
//! samples, and times the decoder.
//!
//! The design is explained in `journal/decisions/recordings.md`.

#![forbid(unsafe_code)]

mod dada;
mod faults;
mod player;
mod reader;
mod reads;
mod recording;
mod source_file;
pub mod vdif;
mod writer;

pub use faults::Faults;
use kahn_process::{Environment, Kind, Registry};
use kahn_vdif::packing;
pub use kahn_vdif::{Maker, REAL_MARGIN, SAMPLE_RATE, Sample, Sideband, real_to_complex};
pub use player::{Player, Progress};
pub use reader::{Description, Position, Reader, Selection, is_same_rate};
pub use recording::Recording;
pub use writer::{StatedBand, Writer};

/// The samples in one of an antenna's blocks.
pub const BLOCK_SAMPLES: usize = 262_144;

/// Adds the `recording` kind. It opens a worker's files, so only a worker that allows programs has it.
pub fn register(registry: &mut Registry) {
    registry.add::<Recording>().add_environment(Environment::plain(Recording::NAME));
}
