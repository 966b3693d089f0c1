//! Packing a port's tokens for the way between two machines.

use std::ops::Range;

/// A lossless code for the tokens of some outputs. See [`Kind::CODECS`](crate::Kind::CODECS).
///
/// Its functions must be quick and must not block: they run on any of a worker's threads. Every token is checked
/// against a checksum once it is unpacked, so a code that loses something fails the job.
#[derive(Clone, Debug)]
pub struct Codec {
    /// The numbers of the outputs.
    pub outputs: Range<usize>,
    /// Appends a token's packed form to an empty vector. If that is no shorter, the token is sent as it is.
    pub pack: fn(token: &[u8], packed: &mut Vec<u8>),
    /// Writes the token into zeroed memory of its length.
    pub unpack: fn(packed: &[u8], token: &mut [u8]),
}
