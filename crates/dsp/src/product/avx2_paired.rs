//! The AVX2 kernel for a matrix of moderate terms times its own conjugate.
//!
//! A loop of one addition for each multiplication leaves a fifth of AMD's vector pipes idle, and one of two
//! additions fills them. Winograd's inner product on complex numbers has that mix, and no more instructions than
//! Gauss's three products. With `z = conj(y)`, and an offset `k` in both parts that makes the first factor unsigned:
//!
//! `(x0 + z1 + k) (x1 + z0) = x0 z0 + x1 z1 + (x0 + k) x1 + (z1 + k) z0`
//!
//! The last two terms are a *bias* that belongs to the row or the column alone. Sums start at minus the biases and
//! wrap in 16 bits, for a *run* whose true sum the Cauchy-Schwarz inequality keeps in range.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::matrix::{Line, Matrix, Quad};
use super::{GROUP, Kernel, Tile};

const STRIP: usize = 2;

/// Vectors across a strip.
const VECTORS: usize = 2 * STRIP;

/// The runs that are tried are one to [`PIECES`] pieces of this many quads.
const PIECE: usize = 8;
const PIECES: usize = 4;

/// Two quads that are multiplied together, or one that is too large for that and is paired with zeros.
#[derive(Clone, Copy)]
struct Step {
    first: usize,
    second: Option<usize>,
    /// For each of the four terms, a bound on both parts of both factors without the offset.
    offset: [u8; 4],
}

impl Step {
    /// `None` if `vpmaddubsw`, which adds two terms' products, could saturate.
    fn new(first: usize, second: Option<usize>, greatest: &[[u8; 4]]) -> Option<Step> {
        let of_second = second.map_or([0; 4], |second| greatest[second]);
        let bounds: [i32; 4] = from_fn(|term| i32::from(greatest[first][term]) + i32::from(of_second[term]));
        let fits = |[a, b]: &[i32; 2]| 2 * (a * a + b * b) <= i32::from(i16::MAX);
        bounds.as_chunks().0.iter().all(fits).then(|| Step { first, second, offset: bounds.map(|b| b as u8) })
    }

    /// The first quad's parts and then the second's, for one half of a group.
    #[inline(always)]
    fn parts(&self, group: &[Quad], half: usize) -> [__m256i; 4] {
        let (first, second) = (group[self.first], self.second.map_or(Quad::zeroed(), |quad| group[quad]));
        [first[0].0[half], first[1].0[half], second[0].0[half], second[1].0[half]]
    }
}

/// A packed operand has, for each run, two slots for the seeds of the sums and then four for each step: the parts
/// of its shares in the first factor and in the second.
pub(super) struct Plan {
    runs: Vec<Vec<Step>>,
}

impl Plan {
    /// `None` if any term is too large.
    #[target_feature(enable = "avx2")]
    pub fn new(matrix: &Matrix) -> Option<Plan> {
        let (greatest, run) = measure(matrix);
        let run = run?;
        let mut runs = vec![Vec::new(); greatest.len().div_ceil(run)];
        for first in (0..greatest.len()).step_by(2) {
            let alone = |quad| Step::new(quad, None, &greatest);
            match Step::new(first, Some(first + 1), &greatest) {
                Some(pair) => runs[first / run].push(pair),
                None => runs[first / run].extend([alone(first)?, alone(first + 1)?]),
            }
        }
        Some(Plan { runs })
    }

    /// Each takes a little less time than two small quads do in the plain kernel.
    pub fn steps(&self) -> usize {
        self.runs.iter().map(Vec::len).sum()
    }
}

/// The greatest part in each term, and the longest run in which no 16-bit lane meets too much energy.
#[target_feature(enable = "avx2")]
fn measure(matrix: &Matrix) -> (Vec<[u8; 4]>, Option<usize>) {
    let (zero, groups) = (_mm256_setzero_si256(), matrix.groups());
    let mut parts = vec![zero; groups[0].len()];
    let mut energies = [zero; PIECES];
    for group in groups {
        let mut running = [[zero; 2]; PIECES];
        for (index, (piece, parts)) in group.chunks(PIECE).zip(parts.chunks_mut(PIECE)).enumerate() {
            let mut energy = [zero; 2];
            for (quad, greatest) in piece.iter().zip(parts) {
                for (half, energy) in energy.iter_mut().enumerate() {
                    for line in quad {
                        let part = _mm256_abs_epi8(line.0[half]);
                        *greatest = _mm256_max_epu8(*greatest, part);
                        *energy = _mm256_adds_epu16(*energy, _mm256_maddubs_epi16(part, part));
                    }
                }
            }
            for (pieces, (running, greatest)) in (1..).zip(running.iter_mut().zip(&mut energies)) {
                for (running, energy) in running.iter_mut().zip(energy) {
                    *running = _mm256_adds_epu16(if index % pieces == 0 { zero } else { *running }, energy);
                    *greatest = _mm256_max_epu16(*greatest, *running);
                }
            }
        }
    }
    let of_terms = |rows: [[u8; 4]; 8]| from_fn(|term| rows.iter().fold(0, |most, row| row[term].max(most)));
    let fits = |lanes: &__m256i| cast::<_, [i16; 16]>(*lanes).iter().all(|&energy| energy >= 0);
    let run = energies.iter().rposition(fits).map(|index| (index + 1) * PIECE);
    (parts.into_iter().map(cast).map(of_terms).collect(), run)
}

/// Adds the product of an unsigned and a signed complex factor to the real and the imaginary sum.
#[inline]
#[target_feature(enable = "avx2")]
fn add_product([re, im]: [__m256i; 2], [a, b, c, d]: [__m256i; 4]) -> [__m256i; 2] {
    [
        _mm256_sub_epi16(_mm256_add_epi16(re, _mm256_maddubs_epi16(a, c)), _mm256_maddubs_epi16(b, d)),
        _mm256_add_epi16(_mm256_add_epi16(im, _mm256_maddubs_epi16(a, d)), _mm256_maddubs_epi16(b, c)),
    ]
}

impl Plan {
    /// Packs `WIDTH` vectors of rows or columns. Each vector of columns is stored less the one before it, so that
    /// the kernel steps through them by adding in place.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn pack<const ROWS: bool, const WIDTH: usize>(&self, groups: &[&[Quad]], packed: &mut [Line]) {
        let zero = _mm256_setzero_si256();
        let mut slots = cast_slice_mut::<_, [__m256i; WIDTH]>(packed);
        for run in &self.runs {
            let (seeds, steps) = slots.split_off_mut(..2 + 4 * run.len()).expect("it fits").split_at_mut(2);
            let mut biases = [[zero; 2]; WIDTH];
            for (step, slots) in run.iter().zip(steps.as_chunks_mut::<4>().0) {
                let offset = _mm256_set1_epi32(cast(step.offset));
                let mut before = [zero; 4];
                for (vector, bias) in biases.iter_mut().enumerate() {
                    let [a, b, c, d] = step.parts(groups[(vector / 2).min(groups.len() - 1)], vector % 2);
                    let (plain, unsigned) = if ROWS {
                        ([a, b, c, d], [_mm256_add_epi8(offset, a), _mm256_add_epi8(offset, b), c, d])
                    } else {
                        let (c, d) = (_mm256_add_epi8(offset, c), _mm256_sub_epi8(offset, d));
                        let conjugates = [c, d, a, _mm256_sub_epi8(zero, b)];
                        (from_fn(|part| _mm256_sub_epi8(conjugates[part], before[part])), conjugates)
                    };
                    (0..4).for_each(|part| slots[part][vector] = plain[part]);
                    (*bias, before) = (add_product(*bias, unsigned), unsigned);
                }
            }
            for (part, seeds) in seeds.iter_mut().enumerate() {
                *seeds = from_fn(|vector| _mm256_sub_epi16(zero, biases[vector][part]));
            }
        }
    }
}

impl Kernel for Plan {
    const STRIP: usize = STRIP;

    fn packed_len(&self) -> usize {
        2 * self.runs.len() + 4 * self.steps()
    }

    #[target_feature(enable = "avx2")]
    unsafe fn pack_rows(&self, group: &[Quad], packed: &mut [Line]) {
        self.pack::<true, 2>(&[group], packed);
    }

    #[target_feature(enable = "avx2")]
    unsafe fn pack_columns(&self, groups: &[&[Quad]], packed: &mut [Line]) {
        self.pack::<false, VECTORS>(groups, packed);
    }

    #[target_feature(enable = "avx2")]
    unsafe fn multiply(
        &self,
        rows: &[Line],
        strip: &[Line],
        tiles: &mut [Tile],
        places: &[usize],
        upcoming: &[Quad],
    ) {
        let (mut rows, mut strip) = (cast_slice(rows), cast_slice(strip));
        let mut totals = [[[_mm256_setzero_si256(); 2]; VECTORS]; GROUP];
        let calls = self.runs.len() * GROUP;
        let mut far =
            [Prefetcher::new(upcoming, calls), Prefetcher::new(&tiles[places[0]..][..places.len()], calls)];
        for run in &self.runs {
            let len = 2 + 4 * run.len();
            let (these_rows, columns) = (&rows[..len], &strip[..len]);
            (rows, strip) = (&rows[len..], &strip[len..]);
            for (row, totals) in totals.iter_mut().enumerate() {
                far.iter_mut().for_each(Prefetcher::step);
                match places.len() {
                    1 => dot::<2>(these_rows, row, columns, totals),
                    _ => dot::<VECTORS>(these_rows, row, columns, totals),
                }
            }
        }
        for (column, &place) in places.iter().enumerate() {
            for (parts, totals) in tiles[place].iter_mut().zip(&totals) {
                for (part, sums) in parts.iter_mut().enumerate() {
                    let halves: [__m256i; 2] = cast(*sums);
                    let sum = |half: usize| _mm256_add_epi32(halves[half], totals[2 * column + half][part]);
                    *sums = cast([sum(0), sum(1)]);
                }
            }
        }
    }
}

/// Fetches some memory in equal shares.
struct Prefetcher {
    next: *const i8,
    lines: usize,
}

impl Prefetcher {
    fn new<T>(memory: &[T], steps: usize) -> Self {
        Self { next: memory.as_ptr().cast(), lines: size_of_val(memory).div_ceil(64 * steps) }
    }

    #[inline(always)]
    fn step(&mut self) {
        for _ in 0..self.lines {
            // SAFETY: every x86-64 CPU has the instruction, and it neither faults nor changes anything.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(self.next) };
            self.next = self.next.wrapping_add(64);
        }
    }
}

/// Adds one row's products with the first `WIDTH` vectors of columns, over a run. It also fetches that row's share
/// of the next run's operands.
#[inline]
#[target_feature(enable = "avx2")]
fn dot<const WIDTH: usize>(
    rows: &[[i32; GROUP]],
    row: usize,
    columns: &[[__m256i; VECTORS]],
    totals: &mut [[__m256i; 2]; VECTORS],
) {
    let seed = |part: usize, vector: usize| {
        _mm256_add_epi16(_mm256_set1_epi32(rows[part][row]), columns[part][vector])
    };
    let mut sums: [[__m256i; 2]; WIDTH] = from_fn(|vector| [seed(0, vector), seed(1, vector)]);
    let next_rows = rows.as_ptr_range().end.cast::<i8>().wrapping_add(row * size_of_val(rows) / GROUP);
    let next_columns =
        columns.as_ptr_range().end.cast::<i8>().wrapping_add(row * size_of_val(columns) / GROUP);
    for (step, (x, y)) in rows[2..].as_chunks::<4>().0.iter().zip(columns[2..].as_chunks::<4>().0).enumerate()
    {
        _mm_prefetch::<_MM_HINT_T0>(next_rows.wrapping_add(16 * step));
        _mm_prefetch::<_MM_HINT_T0>(next_columns.wrapping_add(32 * step));
        let mut factors = [0, 1, 2, 3].map(|part| _mm256_set1_epi32(x[part][row]));
        for (vector, sums) in sums.iter_mut().enumerate() {
            for part in 0..4 {
                factors[part] = _mm256_add_epi8(factors[part], y[part][vector]);
            }
            *sums = add_product(*sums, factors);
        }
    }
    for (total, &sum) in totals.as_flattened_mut().iter_mut().zip(sums.as_flattened()) {
        *total = _mm256_add_epi32(*total, _mm256_madd_epi16(sum, _mm256_set1_epi16(1)));
    }
}
