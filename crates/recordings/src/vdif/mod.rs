//! The VLBI Data Interchange Format: a sequence of timestamped frames.

mod file;
mod framer;
mod header;
mod stream;

pub use framer::Framer;
pub use header::{FrameFormat, FrameHeader};
pub(crate) use stream::Stream;
