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

#![forbid(unsafe_code)]

mod dada;
mod faults;
mod packing;
mod player;
mod reader;
mod real;
mod recording;
mod source_file;
pub mod vdif;
mod writer;

use bytemuck::{Pod, Zeroable};
pub use faults::Faults;
use kahn_process::{Element, Registry};
pub use player::{Player, Progress};
pub use reader::{Description, Position, Reader, Selection, is_same_rate};
pub use real::{REAL_MARGIN, real_to_complex};
pub use recording::Recording;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use writer::{StatedBand, Writer};

/// The samples in one of an antenna's blocks.
pub const BLOCK_SAMPLES: usize = 262_144;

/// The seeded sky's samples per second, which also stands in for an unknown rate in estimates of cost.
pub const SAMPLE_RATE: u32 = 2_500_000;

/// One complex voltage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Sample {
    /// The real part.
    pub re: i8,
    /// The imaginary part.
    pub im: i8,
}

impl Sample {
    /// Turns a stream's spectrum round. Swapping the parts conjugates the sample and turns it by a right angle,
    /// and unlike negating one it is exact for -128.
    pub fn mirror(&mut self) {
        *self = Self { re: self.im, im: self.re };
    }
}

/// Which way the spectrum of a stream runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Sideband {
    /// Higher frequencies in the samples are higher on the sky.
    #[default]
    Upper,
    /// Higher frequencies in the samples are lower on the sky.
    Lower,
}

impl std::fmt::Display for Sideband {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if *self == Self::Upper { "upper" } else { "lower" })
    }
}

impl std::str::FromStr for Sideband {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

impl Element for Sample {
    const TYPE: &'static str = "ci8";
}

/// Adds the `recording` kind.
pub fn register(registry: &mut Registry) {
    registry.add::<Recording>();
}
