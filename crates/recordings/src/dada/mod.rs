//! The DADA format: a header of text, then samples.

mod header;
mod stream;

pub(crate) use header::{header_for, starts_header};
pub(crate) use stream::Stream;
