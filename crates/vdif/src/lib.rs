//! Frames of the VLBI Data Interchange Format, and the samples in them. Files of them are read by `kahn-recordings`.

#![forbid(unsafe_code)]

mod framer;
pub mod header;
pub mod packet;
pub mod packing;
mod real;
pub mod time;

use bytemuck::{Pod, Zeroable};
pub use framer::Framer;
pub use header::{FrameFormat, FrameHeader, Maker};
use kahn_process::Element;
pub use packet::{Overrun, parse_station, station_name, strip_vtp};
pub use real::{REAL_MARGIN, real_to_complex};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use time::{unix_second, unix_second_near};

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
