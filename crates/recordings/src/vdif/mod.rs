//! The VLBI Data Interchange Format: a sequence of timestamped frames.

mod extent;
mod file;
mod framer;
mod header;
mod packet;
mod stream;
mod thread;
mod time;

pub use framer::Framer;
pub use header::{FrameFormat, FrameHeader};
pub use packet::{parse_station, station_name, strip_vtp};
pub(crate) use stream::{Cursor, Stream};
pub use time::{unix_second, unix_second_near};
