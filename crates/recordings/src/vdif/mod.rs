//! The VLBI Data Interchange Format: a sequence of timestamped frames.

mod file;
mod framer;
mod header;
mod stream;
mod time;

pub use framer::Framer;
pub use header::{FrameFormat, FrameHeader};
pub(crate) use stream::Stream;
pub use time::unix_second;
