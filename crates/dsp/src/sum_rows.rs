//! The sums of a dispersion transform.

use crate::Isa;
use crate::lanes::{self, Kernel, Lanes};

/// Cuts `starts` into runs of `terms`, and `sums` into as many equal rows. Each row becomes the sum of the rows of
/// `values` that begin at its run's starts. The sums must fit.
///
/// # Panics
///
/// If a row has under 32 values, or reaches past the end of `values`.
pub fn sum_rows<T: Copy + Into<i32>>(
    isa: Isa,
    values: &[T],
    starts: &[usize],
    terms: usize,
    sums: &mut [i32],
) {
    lanes::run(isa, RowSums { values, starts, terms, sums });
}

struct RowSums<'a, T> {
    values: &'a [T],
    starts: &'a [usize],
    terms: usize,
    sums: &'a mut [i32],
}

/// So many sums stay in registers while all their terms are added.
const RUN: usize = 32;

impl<T: Copy + Into<i32>> Kernel for RowSums<'_, T> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let length = self.sums.len() * self.terms / self.starts.len();
        assert!(length >= RUN, "a row has at least {RUN} values");
        for (starts, row) in self.starts.chunks(self.terms).zip(self.sums.chunks_mut(length)) {
            for first in (0..length).step_by(RUN) {
                // The last run overlaps the one before it.
                let (first, mut sums) = (first.min(length - RUN), [0i32; RUN]);
                for start in starts {
                    let values = &self.values[start + first..][..RUN];
                    for index in 0..RUN {
                        sums[index] = sums[index].wrapping_add(values[index].into());
                    }
                }
                row[first..][..RUN].copy_from_slice(&sums);
            }
        }
    }
}
