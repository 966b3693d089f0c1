//! Operands, transposed so that each of a group's 16 rows has a 32-bit lane, and measured on the way.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{Pod, Zeroable, cast, cast_slice, pod_read_unaligned};

use super::GROUP;
use crate::Ci8;

/// A cache line: 16 lanes of 32 bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub [__m256i; 2]);

/// Four terms of each row of a group: the real parts, then the imaginary parts.
pub(super) type Quad = [Line; 2];

/// The size of `a + ib` is the larger of `|a| + |b|` and `max(|a|, |b|) + PART_MARGIN`.
const PART_MARGIN: i8 = 23;

/// Up to this size parts are within 52 and their sums and differences within 75, so one of each adds up to a
/// byte. That split puts both limits equally far out in Gaussian noise.
const SMALL: u8 = 75;

/// Up to this size Gauss's operands are bytes.
const MEDIUM: u8 = 127;

/// A matrix whose rows and terms are padded with zeros to whole groups and quads.
#[derive(Default)]
pub(crate) struct Matrix {
    /// Group after group.
    quads: Vec<Quad>,
    group_count: usize,
    /// For each quad of terms, the greatest size in any row is the greatest of these bytes.
    sizes: Vec<__m256i>,
}

/// The indices of the quads of terms, by the greatest size that either matrix has in them.
#[derive(Default)]
pub(super) struct Terms {
    pub small: Vec<usize>,
    pub medium: Vec<usize>,
    pub large: Vec<usize>,
}

impl Terms {
    pub fn sort(rows: &Matrix, columns: &Matrix) -> Terms {
        assert_eq!(rows.sizes.len(), columns.sizes.len(), "both matrices have the same terms");
        let mut terms = Terms::default();
        for (index, (&row, &column)) in rows.sizes.iter().zip(&columns.sizes).enumerate() {
            match cast::<_, [u8; 64]>([row, column]).into_iter().fold(0, u8::max) {
                size if size <= SMALL => terms.small.push(index),
                size if size <= MEDIUM => terms.medium.push(index),
                _ => terms.large.push(index),
            }
        }
        terms
    }
}

/// The first `len` items of a buffer that never shrinks, with whatever they last held.
pub(super) fn at_least<T: Pod>(buffer: &mut Vec<T>, len: usize) -> &mut [T] {
    if buffer.len() < len {
        *buffer = vec![T::zeroed(); len];
    }
    &mut buffer[..len]
}

impl Matrix {
    pub(super) fn groups(&self) -> Vec<&[Quad]> {
        self.quads.chunks(self.sizes.len()).take(self.group_count).collect()
    }

    fn reset(&mut self, rows: usize, terms: usize) {
        self.group_count = rows.div_ceil(GROUP);
        self.sizes.clear();
        self.sizes.resize(terms.div_ceil(4), Zeroable::zeroed());
        at_least(&mut self.quads, self.group_count * self.sizes.len());
    }

    /// Takes each slice as a row. They are equally long.
    #[target_feature(enable = "avx2")]
    pub fn fill_from_rows(&mut self, rows: &[&[Ci8]]) {
        let terms = rows[0].len().next_multiple_of(16);
        self.reset(rows.len(), terms);
        let part_order = cast([0u8, 2, 4, 6, 1, 3, 5, 7, 8, 10, 12, 14, 9, 11, 13, 15]);
        let part_order = _mm256_broadcastsi128_si256(part_order);
        for (group, quads) in self.quads.chunks_mut(terms / 4).take(self.group_count).enumerate() {
            for half in 0..2 {
                let first = group * GROUP + half * 8;
                let [these, next]: [[&[Ci8]; 8]; 2] =
                    from_fn(|batch| from_fn(|row| rows.get(first + batch * 8 + row).copied().unwrap_or(&[])));
                let steps = quads.as_chunks_mut::<4>().0.iter_mut().zip(self.sizes.as_chunks_mut::<4>().0);
                for (step, (quads, sizes)) in steps.enumerate() {
                    let mut vectors = [_mm256_setzero_si256(); 8];
                    for row in 0..8 {
                        _mm_prefetch::<_MM_HINT_T0>(next[row].as_ptr().wrapping_add(step * 16).cast());
                        vectors[row] = _mm256_shuffle_epi8(load(these[row], step * 16), part_order);
                    }
                    let parts = transpose(vectors);
                    for index in 0..4 {
                        let (re, im) = (parts[2 * index], parts[2 * index + 1]);
                        (quads[index][0].0[half], quads[index][1].0[half]) = (re, im);
                        sizes[index] = _mm256_max_epu8(sizes[index], size(re, im));
                    }
                }
            }
        }
    }

    /// Takes each slice as a column, with real and imaginary parts swapped. They are equally long, and the rows
    /// within a group change places.
    #[target_feature(enable = "avx2")]
    pub fn fill_from_swapped_columns(&mut self, columns: &[&[Ci8]]) {
        self.reset(columns[0].len(), columns.len().next_multiple_of(16));
        let part_order = cast([0u8, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15]);
        let part_order = _mm256_broadcastsi128_si256(part_order);
        let quads_in_group = self.sizes.len();
        for (index, greatest) in self.sizes.iter_mut().enumerate() {
            let [these, next]: [[&[Ci8]; 4]; 2] = [index, index + 2]
                .map(|quad| from_fn(|term| columns.get(quad * 4 + term).copied().unwrap_or(&[])));
            for (group, at) in (0..columns[0].len()).step_by(GROUP).enumerate() {
                let mut x = [_mm256_setzero_si256(); 4];
                for term in 0..4 {
                    _mm_prefetch::<_MM_HINT_T0>(next[term].as_ptr().wrapping_add(at).cast());
                    x[term] = _mm256_shuffle_epi8(load(these[term], at), part_order);
                }
                let re = [_mm256_unpacklo_epi8(x[0], x[1]), _mm256_unpacklo_epi8(x[2], x[3])];
                let im = [_mm256_unpackhi_epi8(x[0], x[1]), _mm256_unpackhi_epi8(x[2], x[3])];
                let re = [_mm256_unpacklo_epi16(re[0], re[1]), _mm256_unpackhi_epi16(re[0], re[1])];
                let im = [_mm256_unpacklo_epi16(im[0], im[1]), _mm256_unpackhi_epi16(im[0], im[1])];
                self.quads[group * quads_in_group + index] = [Line(im), Line(re)];
                *greatest =
                    _mm256_max_epu8(*greatest, _mm256_max_epu8(size(re[0], im[0]), size(re[1], im[1])));
            }
        }
    }
}

/// The 16 samples from `at`, with zeros for those past the end.
#[inline(always)]
fn load(samples: &[Ci8], at: usize) -> __m256i {
    #[cold]
    fn padded(samples: &[Ci8], at: usize) -> [Ci8; 16] {
        from_fn(|index| samples.get(at + index).copied().unwrap_or_default())
    }
    match samples.get(at..at + 16) {
        Some(samples) => pod_read_unaligned(cast_slice(samples)),
        // A small array has many rows that are all padding.
        None if at >= samples.len() => Zeroable::zeroed(),
        None => cast(padded(samples, at)),
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn size(re: __m256i, im: __m256i) -> __m256i {
    let (re, im) = (_mm256_abs_epi8(re), _mm256_abs_epi8(im));
    let part = _mm256_add_epi8(_mm256_max_epu8(re, im), _mm256_set1_epi8(PART_MARGIN));
    _mm256_max_epu8(part, _mm256_adds_epu8(re, im))
}

/// Transposes 8 by 8 words of 32 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose(rows: [__m256i; 8]) -> [__m256i; 8] {
    let (mut pairs, mut fours, mut eights) = (rows, rows, rows);
    for i in [0, 2, 4, 6] {
        pairs[i] = _mm256_unpacklo_epi32(rows[i], rows[i + 1]);
        pairs[i + 1] = _mm256_unpackhi_epi32(rows[i], rows[i + 1]);
    }
    for (i, to) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
        fours[to] = _mm256_unpacklo_epi64(pairs[i], pairs[i + 2]);
        fours[to + 1] = _mm256_unpackhi_epi64(pairs[i], pairs[i + 2]);
    }
    for i in 0..4 {
        eights[i] = _mm256_permute2x128_si256::<0x20>(fours[i], fours[i + 4]);
        eights[i + 4] = _mm256_permute2x128_si256::<0x31>(fours[i], fours[i + 4]);
    }
    eights
}
