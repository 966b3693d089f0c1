//! The VLBI Data Interchange Format: a sequence of timestamped frames.

mod clock;
mod extent;
mod file;
mod stream;
mod thread;

pub(crate) use clock::Mistimed;
pub use kahn_vdif::{
    FrameFormat, FrameHeader, Framer, parse_station, station_name, strip_vtp, unix_second, unix_second_near,
};
use kahn_vdif::{header, packet, time};
pub(crate) use stream::{Cursor, Stream};
