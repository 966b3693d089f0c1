//! What an operator sees of a cluster.

#![forbid(unsafe_code)]

mod lag;

pub use lag::Lag;
