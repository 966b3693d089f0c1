//! The correlator of one frequency channel: every baseline, summed exactly in integers.
//!
//! The design is explained in `journal/decisions/correlator-kernel.md`.

mod sums;

use bytemuck::cast;
pub use sums::{MAX_BLOCKS, baseline_count, baseline_index, carries_len, read_out, sums_len};
use wide::{i16x8, i32x4};

use crate::isa::Level;
#[cfg(target_arch = "x86_64")]
use crate::product::{Product, SCRATCH, Shape};
use crate::tile::{GROUP, Tile, product_bytes, widen};
use crate::{Ci8, Isa, SPECTRA};

/// The most memory that [`accumulate`] uses, and keeps, in each thread that calls it.
pub fn scratch_bytes(antennas: usize) -> usize {
    product_bytes(antennas, SPECTRA)
}

/// Adds one block, given as [`SPECTRA`] samples for each antenna, to an integration.
///
/// An integration is `sums`, which starts as [`sums_len`] zeros and is fastest when aligned to 64 bytes, and
/// `carries`, which starts empty and stays so until a sum nears the range of `i32` (65 blocks at full scale).
/// Both hold the same values on every instruction set. It is exact for any samples and up to [`MAX_BLOCKS`]
/// blocks, and fastest when no antenna has an RMS above 11 in each part.
pub fn accumulate(isa: Isa, antennas: &[&[Ci8]], sums: &mut [i32], carries: &mut Vec<i16>) {
    assert!(!antennas.is_empty(), "there is an antenna");
    assert!(antennas.iter().all(|samples| samples.len() == SPECTRA), "a block has {SPECTRA} samples");
    let tiles = sums::as_tiles(antennas.len(), sums);
    sums::make_room(antennas.len(), tiles, carries);
    match isa.0 {
        Level::Portable => accumulate_portably(antennas, tiles),
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 | Level::Avx512 => SCRATCH.with_borrow_mut(|scratch| {
            // SAFETY: both instruction sets include AVX2.
            unsafe { scratch.columns.fill_from_rows(antennas) };
            let matrix = &scratch.columns;
            let product =
                Product { rows: matrix, columns: matrix, shape: Shape::LowerTriangle, place: baseline_index };
            product.add_to(isa, tiles, &mut scratch.packed);
        }),
    }
}

/// Dot products of 16-bit values, two at a time.
fn accumulate_portably(antennas: &[&[Ci8]], tiles: &mut [Tile]) {
    for (row_group, rows) in antennas.chunks(GROUP).enumerate() {
        let turned = |x| i16x8::from_array(cast(cast::<_, [[i16; 2]; 4]>(x).map(|[re, im]| [im, -re])));
        let rows: Vec<Vec<_>> =
            rows.iter().map(|x| widen(x).into_iter().map(|x| [x, turned(x)]).collect()).collect();
        for (j, y) in antennas.iter().take((row_group + 1) * GROUP).enumerate() {
            let y = widen(y);
            for (row, sums) in rows.iter().zip(&mut tiles[baseline_index(row_group, j / GROUP)]) {
                let (mut re, mut im) = (i32x4::ZERO, i32x4::ZERO);
                for (x, &y) in row.iter().zip(&y) {
                    re += x[0].dot(y);
                    im += x[1].dot(y);
                }
                sums[0][j % GROUP] += re.reduce_add();
                sums[1][j % GROUP] += im.reduce_add();
            }
        }
    }
}
