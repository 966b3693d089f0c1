//! The rules of the journal of antennas' samples, without I/O.

#![forbid(unsafe_code)]

pub mod assembler;

/// An antenna's number in its packets.
pub type Station = u16;
