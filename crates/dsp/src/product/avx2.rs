//! The AVX2 kernel.
//!
//! Small terms go through `vpmaddubsw`, which cannot saturate on them, and are summed in 16 bits for as long a
//! *run* as the Cauchy-Schwarz inequality proves safe. That takes one multiplication for 32 products. All other
//! terms are widened to 16 bits for `vpmaddwd`, which takes two.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};

use super::matrix::{Line, Matrix, Quad, Terms};
use super::{GROUP, Kernel, Tile};

/// The runs that are tried, in quads.
const RUNS: [usize; 3] = [16, 32, 64];

/// A 16-bit lane gains at most 2 * 52 * 75 from a small quad, so this run is safe for any of them.
const SAFE_RUN: usize = 4;

/// Energies are summed in 16 bits, in units of 2 to this power.
const ENERGY_SHIFT: i32 = 3;

/// A packed operand has the same lines for each of Gauss's products: for each run a seed and its quads, and then
/// two lines for each widened quad. Columns are made unsigned by adding 128, and a row's seed takes that off.
pub(super) struct Plan {
    small: Vec<usize>,
    widened: Vec<usize>,
    run: usize,
}

impl Plan {
    #[target_feature(enable = "avx2")]
    pub fn new(terms: Terms, rows: &Matrix, columns: &Matrix) -> Plan {
        let of_rows = greatest_energies(rows, &terms.small);
        let of_columns =
            if std::ptr::eq(rows, columns) { of_rows } else { greatest_energies(columns, &terms.small) };
        let safe = |&index: &usize| {
            let (row, column) = (of_rows[index], of_columns[index]);
            (row[0] * column[1]).max(row[1] * column[0]) <= (i16::MAX as u64).pow(2)
        };
        let run = (0..RUNS.len()).rfind(safe).map_or(SAFE_RUN, |index| RUNS[index]);
        Plan { small: terms.small, widened: [terms.medium, terms.large].concat(), run }
    }

    fn small_len(&self) -> usize {
        self.small.len() + self.small.len().div_ceil(self.run)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn pack<const ROWS: bool>(&self, group: &[Quad], packed: &mut [Line]) {
        let (first, rest) = packed.split_at_mut(self.packed_len() / 3);
        let (second, third) = rest.split_at_mut(first.len());
        let products = [first, second, third];
        let (zero, offset) = (_mm256_setzero_si256(), _mm256_set1_epi8(i8::MIN));
        let mut line = 0;
        for run in self.small.chunks(self.run) {
            let mut seeds = [Line([zero; 2]); 3];
            for (index, &quad) in run.iter().enumerate() {
                for half in 0..2 {
                    let [re, im] = group[quad].map(|line| line.0[half]);
                    let operands =
                        gauss::<ROWS>(re, im, |x, y| _mm256_add_epi8(x, y), |x, y| _mm256_sub_epi8(x, y));
                    for (p, operand) in operands.into_iter().enumerate() {
                        let to = &mut products[p][line + 1 + index].0[half];
                        *to = if ROWS { operand } else { _mm256_xor_si256(operand, offset) };
                        if ROWS {
                            let seed = &mut seeds[p].0[half];
                            *seed = _mm256_sub_epi16(*seed, _mm256_maddubs_epi16(offset, operand));
                        }
                    }
                }
            }
            (0..3).for_each(|p| products[p][line] = seeds[p]);
            line += 1 + run.len();
        }
        for &quad in &self.widened {
            for half in 0..2 {
                let [re, im] = group[quad].map(|line| line.0[half]);
                let high_bytes = [(re, im), (_mm256_slli_epi16::<8>(re), _mm256_slli_epi16::<8>(im))];
                for (index, (re, im)) in high_bytes.into_iter().enumerate() {
                    let (re, im) = (_mm256_srai_epi16::<8>(re), _mm256_srai_epi16::<8>(im));
                    let operands =
                        gauss::<ROWS>(re, im, |x, y| _mm256_add_epi16(x, y), |x, y| _mm256_sub_epi16(x, y));
                    (0..3).for_each(|p| products[p][line + index].0[half] = operands[p]);
                }
            }
            line += 2;
        }
    }
}

/// The operands of Gauss's products, for rows or for columns.
#[inline(always)]
fn gauss<const ROWS: bool>(
    re: __m256i,
    im: __m256i,
    add: impl Fn(__m256i, __m256i) -> __m256i,
    subtract: impl Fn(__m256i, __m256i) -> __m256i,
) -> [__m256i; 3] {
    if ROWS { [add(re, im), im, re] } else { [re, subtract(im, re), subtract(cast([0u8; 32]), add(re, im))] }
}

/// For each of [`RUNS`], bounds on the sum of squares that a 16-bit lane meets in a run: in the parts, and in
/// their sums and differences.
#[target_feature(enable = "avx2")]
fn greatest_energies(matrix: &Matrix, small: &[usize]) -> [[u64; 2]; RUNS.len()] {
    let zero = _mm256_setzero_si256();
    let mut greatest = [[zero; 2]; RUNS.len()];
    for group in matrix.groups() {
        for half in 0..2 {
            let mut running = [[zero; 4]; RUNS.len()];
            for (index, piece) in small.chunks(RUNS[0]).enumerate() {
                let mut energies = [zero; 4];
                for &quad in piece {
                    let [re, im] = group[quad].map(|line| line.0[half]);
                    let operands = [re, im, _mm256_add_epi8(re, im), _mm256_sub_epi8(re, im)];
                    for (energy, operand) in energies.iter_mut().zip(operands) {
                        let squares =
                            _mm256_maddubs_epi16(_mm256_abs_epi8(operand), _mm256_abs_epi8(operand));
                        *energy = _mm256_add_epi16(*energy, _mm256_srli_epi16::<ENERGY_SHIFT>(squares));
                    }
                }
                for ((run, running), greatest) in RUNS.iter().zip(&mut running).zip(&mut greatest) {
                    for kind in 0..4 {
                        let before =
                            if (index * RUNS[0]).is_multiple_of(*run) { zero } else { running[kind] };
                        running[kind] = _mm256_adds_epu16(before, energies[kind]);
                        greatest[kind / 2] = _mm256_max_epu16(greatest[kind / 2], running[kind]);
                    }
                }
            }
        }
    }
    std::array::from_fn(|index| {
        greatest[index].map(|lanes| match cast::<_, [u16; 16]>(lanes).into_iter().fold(0, u16::max) {
            u16::MAX => u64::from(u32::MAX),
            // Each quad's share was rounded down, by less than one unit.
            units => (u64::from(units) + RUNS[index] as u64) << ENERGY_SHIFT,
        })
    })
}

impl Kernel for Plan {
    const STRIP: usize = 1;

    fn packed_len(&self) -> usize {
        3 * (self.small_len() + 2 * self.widened.len())
    }

    #[target_feature(enable = "avx2")]
    unsafe fn pack_rows(&self, group: &[Quad], packed: &mut [Line]) {
        self.pack::<true>(group, packed);
    }

    #[target_feature(enable = "avx2")]
    unsafe fn pack_columns(&self, groups: &[&[Quad]], packed: &mut [Line]) {
        self.pack::<false>(groups[0], packed);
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
        let tile = &mut tiles[places[0]];
        let mut ahead = cast_slice::<_, [i32; GROUP]>(upcoming).iter().chain(tile.as_flattened());
        let steps = 9 * (self.small.len().div_ceil(self.run) + self.widened.len().div_ceil(32));
        let share = (2 * upcoming.len() + 2 * GROUP).div_ceil(steps);
        let mut prefetch =
            || ahead.by_ref().take(share).for_each(|line| _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()));

        let mut sums = [[[_mm256_setzero_si256(); 2]; GROUP]; 3];
        let products = cast_slice(rows).chunks(rows.len() / 3).zip(strip.chunks(rows.len() / 3));
        for ((rows, columns), sums) in products.zip(&mut sums) {
            let (rows, widened_rows) = rows.split_at(self.small_len());
            let (columns, widened_columns) = columns.split_at(self.small_len());
            // Twelve sums at most fit in the registers.
            for (rows, columns) in rows.chunks(self.run + 1).zip(columns.chunks(self.run + 1)) {
                prefetch();
                dot::<true, 0, 6>(rows, columns, sums);
                prefetch();
                dot::<true, 6, 5>(rows, columns, sums);
                prefetch();
                dot::<true, 11, 5>(rows, columns, sums);
            }
            for (rows, columns) in widened_rows.chunks(64).zip(widened_columns.chunks(64)) {
                prefetch();
                dot::<false, 0, 6>(rows, columns, sums);
                prefetch();
                dot::<false, 6, 5>(rows, columns, sums);
                prefetch();
                dot::<false, 11, 5>(rows, columns, sums);
            }
        }
        for (row, parts) in tile.iter_mut().enumerate() {
            for (part, total) in parts.iter_mut().enumerate() {
                let mut halves: [__m256i; 2] = cast(*total);
                for (half, total) in halves.iter_mut().enumerate() {
                    *total = _mm256_add_epi32(
                        *total,
                        _mm256_add_epi32(sums[0][row][half], sums[1 + part][row][half]),
                    );
                }
                *total = cast(halves);
            }
        }
    }
}

/// Adds the products of `COUNT` rows from `FIRST`, over one run of small quads or over widened lines.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn dot<const SMALL: bool, const FIRST: usize, const COUNT: usize>(
    rows: &[[i32; GROUP]],
    columns: &[Line],
    totals: &mut [[__m256i; 2]; GROUP],
) {
    let mut sums = [[_mm256_setzero_si256(); 2]; COUNT];
    if SMALL {
        (0..COUNT).for_each(|row| sums[row] = [_mm256_set1_epi32(rows[0][FIRST + row]); 2]);
    }
    for (x, y) in rows[SMALL.into()..].iter().zip(&columns[SMALL.into()..]) {
        for (sums, &x) in sums.iter_mut().zip(&x[FIRST..]) {
            for (sum, y) in sums.iter_mut().zip(y.0) {
                *sum = match SMALL {
                    true => _mm256_add_epi16(*sum, _mm256_maddubs_epi16(y, _mm256_set1_epi32(x))),
                    false => _mm256_add_epi32(*sum, _mm256_madd_epi16(y, _mm256_set1_epi32(x))),
                };
            }
        }
    }
    for (total, &sum) in totals[FIRST..].as_flattened_mut().iter_mut().zip(sums.as_flattened()) {
        *total =
            _mm256_add_epi32(*total, if SMALL { _mm256_madd_epi16(sum, _mm256_set1_epi16(1)) } else { sum });
    }
}
