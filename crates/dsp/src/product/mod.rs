//! Exact products `X Yᴴ` of matrices of complex bytes, the work of both the correlator and the beamformer.
//!
//! With `x = a + ib` and `y = c + id`, three real products make `x conj(y)` (Gauss's method):
//!
//! | product | row operand | column operand | adds to |
//! | --- | --- | --- | --- |
//! | 0 | `a + b` | `c` | both parts |
//! | 1 | `b` | `d - c` | the real part |
//! | 2 | `a` | `-c - d` | the imaginary part |
//!
//! Small operands allow further short cuts. Integer sums don't depend on their order, so the terms are sorted
//! by size (see [`Terms`]) and each kernel takes the fastest route that is exact for each class.

mod avx2;
mod avx2_paired;
mod avx512;
mod matrix;

use std::cell::RefCell;

pub(crate) use matrix::Matrix;
use matrix::{Line, Quad, Terms};

use crate::Isa;
use crate::isa::Level;
use crate::tile::{COLUMN_BYTES, GROUP, Tile};

/// Which tiles of the product are wanted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shape {
    Full,
    LowerTriangle,
}

/// A way to multiply, planned for one pair of matrices.
///
/// The methods are unsafe because they need the instruction set that the kernel is named after.
trait Kernel {
    /// Groups of columns that are packed and multiplied together.
    const STRIP: usize;

    /// Lines in a packed group of rows; a packed strip has `STRIP` times as many.
    fn packed_len(&self) -> usize;
    unsafe fn pack_rows(&self, group: &[Quad], packed: &mut [Line]);
    unsafe fn pack_columns(&self, groups: &[&[Quad]], packed: &mut [Line]);

    /// Adds to the tiles at `places`, one for each leading group of the strip, and prefetches `upcoming`.
    unsafe fn multiply(
        &self,
        rows: &[Line],
        strip: &[Line],
        tiles: &mut [Tile],
        places: &[usize],
        upcoming: &[Quad],
    );
}

/// A thread's buffers, kept between calls so that they stay mapped.
#[derive(Default)]
pub(crate) struct Scratch {
    pub rows: Matrix,
    pub columns: Matrix,
    pub packed: Vec<Line>,
}

thread_local! {
    pub(crate) static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// The operands of a product, and where its tiles go.
pub(crate) struct Product<'a, Place> {
    pub rows: &'a Matrix,
    pub columns: &'a Matrix,
    pub shape: Shape,
    /// The index of the tile for a group of rows and a group of columns.
    pub place: Place,
}

impl<Place: Fn(usize, usize) -> usize> Product<'_, Place> {
    /// Adds the product to `tiles`, modulo 2^32.
    pub fn add_to(&self, isa: Isa, tiles: &mut [Tile], packed: &mut Vec<Line>) {
        let terms = Terms::sort(self.rows, self.columns);
        // SAFETY: an `Isa` proves that the CPU has its instruction set.
        unsafe {
            match isa.0 {
                Level::Avx512 => self.run(&avx512::Plan::new(terms), tiles, packed),
                Level::Avx2 if let Some(plan) = self.paired(&terms) => self.run(&plan, tiles, packed),
                Level::Avx2 => self.run(&avx2::Plan::new(terms, self.rows, self.columns), tiles, packed),
                Level::Portable => unreachable!("the portable paths pack nothing"),
            }
        }
    }

    /// The paired kernel's plan, if it has one that beats the plain kernel, where other terms cost twice the small.
    #[target_feature(enable = "avx2")]
    fn paired(&self, terms: &Terms) -> Option<avx2_paired::Plan> {
        let plain = terms.small.len() + 2 * (terms.medium.len() + terms.large.len());
        let plan = std::ptr::eq(self.rows, self.columns).then(|| avx2_paired::Plan::new(self.rows))??;
        (7 * plan.steps() <= 4 * plain).then_some(plan)
    }

    /// # Safety
    /// The CPU must have the kernel's instruction set.
    unsafe fn run<K: Kernel>(&self, kernel: &K, tiles: &mut [Tile], packed: &mut Vec<Line>) {
        let (row_groups, column_groups) = (self.rows.groups(), self.columns.groups());
        let strip_len = kernel.packed_len() * K::STRIP;
        let strips_at_once = (COLUMN_BYTES / (strip_len * size_of::<Line>())).max(1);
        let packed = matrix::at_least(packed, kernel.packed_len() + strips_at_once * strip_len);
        let (rows, columns) = packed.split_at_mut(kernel.packed_len());
        let triangle = self.shape == Shape::LowerTriangle;
        let mut places = Vec::with_capacity(K::STRIP);

        for (batch, groups) in column_groups.chunks(strips_at_once * K::STRIP).enumerate() {
            let first = batch * strips_at_once * K::STRIP;
            for (groups, strip) in groups.chunks(K::STRIP).zip(columns.chunks_mut(strip_len)) {
                // SAFETY: the caller's promise.
                unsafe { kernel.pack_columns(groups, strip) };
            }
            for row in if triangle { first } else { 0 }..row_groups.len() {
                // SAFETY: the caller's promise.
                unsafe { kernel.pack_rows(row_groups[row], rows) };
                let end = (first + groups.len()).min(if triangle { row + 1 } else { usize::MAX });
                let starts = (first..end).step_by(K::STRIP);
                let next = row_groups.get(row + 1).unwrap_or(&row_groups[row]);
                let mut upcoming = next.chunks(next.len().div_ceil(starts.len()));
                for (start, strip) in starts.zip(columns.chunks(strip_len)) {
                    places.clear();
                    places.extend((start..end).take(K::STRIP).map(|column| (self.place)(row, column)));
                    // SAFETY: the caller's promise.
                    unsafe { kernel.multiply(rows, strip, tiles, &places, upcoming.next().unwrap_or(next)) };
                }
            }
        }
    }
}
