//! The VLBI Data Interchange Format: a sequence of timestamped frames.
//!
//! The design is explained in `journal/decisions/damaged-recordings.md`.

mod damaged;
mod file;
mod order;
mod rate;
mod refusal;
mod run;
mod stream;
mod survey;
mod thread;
mod track;

pub use kahn_vdif::{
    FrameFormat, FrameHeader, Framer, parse_station, station_name, strip_vtp, unix_second, unix_second_near,
};
use kahn_vdif::{header, packet, time};
pub use refusal::{Refusal, Ruling};
pub(crate) use stream::Stream;
pub(crate) use survey::Survey;
