//! The DADA format: a header of text, then samples.

mod header;
mod sequels;
mod stream;
mod text;
mod tuning;

pub(crate) use header::header_for;
pub(crate) use stream::Stream;
pub(crate) use text::starts_header;
