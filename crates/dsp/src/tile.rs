//! What every path of the correlator and the beamformer shares.

use bytemuck::cast_slice;
use wide::i16x8;

use crate::{Ci8, SPECTRA};

/// Rows or columns that are worked on together.
pub(crate) const GROUP: usize = 16;

/// The sums for a group of rows and a group of columns: for each row the real parts, then the imaginary parts.
pub(crate) type Tile = [[[i32; GROUP]; 2]; GROUP];

/// One antenna's block in 16 bits, four samples to a vector.
pub(crate) fn widen(samples: &[Ci8]) -> [i16x8; SPECTRA / 4] {
    let mut wide = [i16x8::ZERO; SPECTRA / 4];
    let parts = bytemuck::cast_slice_mut::<_, i16>(&mut wide).iter_mut().zip(cast_slice::<_, i8>(samples));
    parts.for_each(|(to, &part)| *to = part.into());
    wide
}
