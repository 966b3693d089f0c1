//! What every path of the correlator and the beamformer shares.

use bytemuck::cast_slice;
use wide::i16x8;

use crate::{Ci8, SPECTRA};

/// Rows or columns that are worked on together.
pub(crate) const GROUP: usize = 16;

/// The sums for a group of rows and a group of columns: for each row the real parts, then the imaginary parts.
pub(crate) type Tile = [[[i32; GROUP]; 2]; GROUP];

/// Packed columns are reused from the second-level cache, so this many bytes of them are worked on at once.
pub(crate) const COLUMN_BYTES: usize = 600 << 10;

/// A bound on the memory for a product with `lines` rows and columns in all, each of `terms` samples: their
/// transposed copies, and a packed group of rows and at least three of columns, at 6 bytes a sample.
pub(crate) fn product_bytes(lines: usize, terms: usize) -> usize {
    (terms + GROUP) * ((lines + 2 * GROUP) * size_of::<Ci8>() + 5 * GROUP * 6) + COLUMN_BYTES
}

/// One antenna's block in 16 bits, four samples to a vector.
pub(crate) fn widen(samples: &[Ci8]) -> [i16x8; SPECTRA / 4] {
    let mut wide = [i16x8::ZERO; SPECTRA / 4];
    let parts = bytemuck::cast_slice_mut::<_, i16>(&mut wide).iter_mut().zip(cast_slice::<_, i8>(samples));
    parts.for_each(|(to, &part)| *to = part.into());
    wide
}
