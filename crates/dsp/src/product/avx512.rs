//! The AVX-512 kernel, built on `vpdpbusd`: unsigned bytes times signed bytes, summed in fours.
//!
//! AMD's cores have as many vector pipes that only add as pipes that multiply. Winograd's inner product puts
//! them to work on small terms, making two products from one multiplication and two additions:
//!
//! `(x0 + y1 + 128) (x1 + y0) = x0 y0 + x1 y1 + (x0 + 128) x1 + (y1 + 128) y0`
//!
//! The last two terms are a *bias* that belongs to the row or the column alone, and is taken off at the end. A
//! *triple* is one such pair of quads and one plain quad, which fills all the pipes exactly.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::matrix::{Line, Quad, Terms};
use super::{GROUP, Kernel, Tile};

const STRIP: usize = 3;

/// Rows whose sums are in registers together: 24 registers, with a full strip.
const ROWS: usize = 8;

/// On Intel's cores additions compete with multiplications, so pairing would lose.
static PAIRING_PAYS: LazyLock<bool> = LazyLock::new(|| __cpuid(0).ebx.to_le_bytes() == *b"Auth");

/// A packed operand is the biases of the real and the imaginary part, then the *slots* of each of Gauss's
/// products: triples, then single quads. Large quads have no slot in product 0 and two in the others. A slot is
/// one line of a group of rows, or `STRIP` lines of a strip.
pub(super) struct Plan {
    triples: Vec<[usize; 3]>,
    singles: Vec<usize>,
    large: Vec<usize>,
}

impl Plan {
    pub fn new(terms: Terms) -> Plan {
        let Terms { mut small, mut medium, large } = terms;
        let count = if *PAIRING_PAYS { (small.len() / 2).min((small.len() + medium.len()) / 3) } else { 0 };
        let spare = small.split_off(small.len().min(3 * count));
        let (mut small, mut singles) = (small.into_iter(), spare);
        let mut triples = Vec::with_capacity(count);
        for left in (0..count).rev() {
            let mut next = || small.next().expect("two small quads for each triple");
            let pair = [next(), next()];
            let third = if small.len() > 2 * left { small.next() } else { medium.pop() };
            triples.push([pair[0], pair[1], third.expect("three quads for each triple")]);
        }
        singles.extend(medium);
        Plan { triples, singles, large }
    }

    /// The slots of one of Gauss's products.
    fn slots(&self, product: usize) -> std::ops::Range<usize> {
        let shared = 3 * self.triples.len() + self.singles.len();
        let start = |product: usize| 2 + product * shared + product.saturating_sub(1) * 2 * self.large.len();
        start(product)..start(product + 1)
    }

    /// Splits a packed operand into its biases and its products.
    fn sections<'a, Slot>(&self, packed: &'a mut [Slot]) -> (&'a mut [Slot], [&'a mut [Slot]; 3]) {
        let sections = packed.get_disjoint_mut([0..2, self.slots(0), self.slots(1), self.slots(2)]);
        let [biases, products @ ..] = sections.expect("sections follow each other");
        (biases, products)
    }
}

impl Kernel for Plan {
    const STRIP: usize = STRIP;

    fn packed_len(&self) -> usize {
        self.slots(2).end
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    unsafe fn pack_rows(&self, group: &[Quad], packed: &mut [Line]) {
        let (biases, products) = self.sections(cast_slice_mut::<_, __m512i>(packed));
        let operands = |quad: usize| {
            let [a, b]: [__m512i; 2] = cast(group[quad]);
            [_mm512_add_epi8(a, b), b, a]
        };
        let offset = _mm512_set1_epi8(i8::MIN);
        let (mut paired, mut plain) = ([_mm512_setzero_si512(); 3], [_mm512_setzero_si512(); 3]);
        let mut slot = 0;
        for triple in &self.triples {
            let x = [operands(triple[0]), operands(triple[1]), operands(triple[2])];
            for p in 0..3 {
                products[p][slot..][..3].copy_from_slice(&[x[0][p], x[1][p], x[2][p]]);
                paired[p] = _mm512_dpbusd_epi32(paired[p], _mm512_xor_si512(x[0][p], offset), x[1][p]);
                plain[p] = _mm512_dpbusd_epi32(plain[p], offset, x[2][p]);
            }
            slot += 3;
        }
        for &quad in &self.singles {
            for (p, x) in operands(quad).into_iter().enumerate() {
                products[p][slot] = x;
                plain[p] = _mm512_dpbusd_epi32(plain[p], offset, x);
            }
            slot += 1;
        }
        for &quad in &self.large {
            let [_, b, a] = operands(quad);
            for (p, x, last_offset) in [(1, [a, b], offset), (2, [b, a], _mm512_set1_epi8(127))] {
                products[p][slot..][..2].copy_from_slice(&x);
                paired[p] = _mm512_dpbusd_epi32(paired[p], offset, x[0]);
                plain[p] = _mm512_dpbusd_epi32(plain[p], last_offset, x[1]);
            }
            slot += 2;
        }
        let bias = |p: usize| _mm512_add_epi32(paired[p], plain[p]);
        biases.copy_from_slice(&[_mm512_add_epi32(bias(0), bias(1)), _mm512_add_epi32(bias(0), bias(2))]);
    }

    /// In a pair's slots each group is stored less the one before it. The kernel then steps through the groups
    /// by adding in place, which saves the two registers that it doesn't have.
    #[target_feature(enable = "avx512bw,avx512vnni")]
    unsafe fn pack_columns(&self, groups: &[&[Quad]], packed: &mut [Line]) {
        let (biases, products) = self.sections(cast_slice_mut::<_, [__m512i; STRIP]>(packed));
        let zero = _mm512_setzero_si512();
        let unsigned = |y| _mm512_xor_si512(y, _mm512_set1_epi8(i8::MIN));
        let operands = |quad: Quad| {
            let [c, d]: [__m512i; 2] = cast(quad);
            [c, _mm512_sub_epi8(d, c), _mm512_sub_epi8(zero, _mm512_add_epi8(c, d))]
        };
        let mut bias = [[zero; 3]; STRIP];
        for (index, triple) in self.triples.iter().enumerate() {
            let mut before = [[zero; 2]; 3];
            for (column, (group, bias)) in groups.iter().zip(&mut bias).enumerate() {
                let y = [operands(group[triple[0]]), operands(group[triple[1]]), operands(group[triple[2]])];
                for p in 0..3 {
                    let (pair, slots) = ([y[0][p], unsigned(y[1][p])], &mut products[p][3 * index..][..3]);
                    slots[0][column] = _mm512_sub_epi8(pair[0], before[p][0]);
                    slots[1][column] = _mm512_sub_epi8(pair[1], before[p][1]);
                    slots[2][column] = unsigned(y[2][p]);
                    bias[p] = _mm512_dpbusd_epi32(bias[p], pair[1], pair[0]);
                    before[p] = pair;
                }
            }
        }
        for (column, (group, bias)) in groups.iter().zip(bias).enumerate() {
            biases[0][column] = _mm512_add_epi32(bias[0], bias[1]);
            biases[1][column] = _mm512_add_epi32(bias[0], bias[2]);
            let mut slot = 3 * self.triples.len();
            for &quad in &self.singles {
                for (p, y) in operands(group[quad]).into_iter().enumerate() {
                    products[p][slot][column] = unsigned(y);
                }
                slot += 1;
            }
            for &quad in &self.large {
                let [c, d]: [__m512i; 2] = cast(group[quad]);
                // The offset of `-d` is 127, so that it fits when `d` is -128.
                for (p, last) in [(1, unsigned(d)), (2, _mm512_sub_epi8(_mm512_set1_epi8(127), d))] {
                    (products[p][slot][column], products[p][slot + 1][column]) = (unsigned(c), last);
                }
                slot += 2;
            }
        }
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    unsafe fn multiply(
        &self,
        rows: &[Line],
        strip: &[Line],
        tiles: &mut [Tile],
        places: &[usize],
        upcoming: &[Quad],
    ) {
        let (rows, strip) = (cast_slice(rows), cast_slice(strip));
        match *places {
            [a] => self.multiply_strip(rows, strip, tiles, [a], upcoming),
            [a, b] => self.multiply_strip(rows, strip, tiles, [a, b], upcoming),
            [a, b, c] => self.multiply_strip(rows, strip, tiles, [a, b, c], upcoming),
            _ => unreachable!("a strip has one to three groups"),
        }
    }
}

impl Plan {
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn multiply_strip<const WIDTH: usize>(
        &self,
        rows: &[[[i32; ROWS]; GROUP / ROWS]],
        strip: &[[__m512i; STRIP]],
        tiles: &mut [Tile],
        places: [usize; WIDTH],
        upcoming: &[Quad],
    ) {
        let mut upcoming = upcoming.as_ptr().cast::<i8>();
        let mut shared = [[_mm512_setzero_si512(); WIDTH]; ROWS];
        for half in 0..GROUP / ROWS {
            for product in 0..3 {
                let slots = self.slots(product);
                let ahead = [upcoming, tiles[places[product.min(WIDTH - 1)]].as_ptr().cast()];
                let ahead = [ahead[0], ahead[1].wrapping_add(half * 1024)];
                upcoming = upcoming.wrapping_add(1366);
                let sums = dot::<WIDTH>(&rows[slots.clone()], half, &strip[slots], self.triples.len(), ahead);
                if product == 0 {
                    shared = sums;
                    continue;
                }
                let part = product - 1;
                for column in 0..WIDTH {
                    let tile = &mut tiles[places[column]][half * ROWS..][..ROWS];
                    for row in 0..ROWS {
                        let bias =
                            _mm512_add_epi32(strip[part][column], _mm512_set1_epi32(rows[part][half][row]));
                        let sum =
                            _mm512_sub_epi32(_mm512_add_epi32(sums[row][column], shared[row][column]), bias);
                        tile[row][part] = cast(_mm512_add_epi32(cast(tile[row][part]), sum));
                    }
                }
            }
        }
    }
}

/// One real product of half a group of rows with a strip, biases included.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vnni")]
fn dot<const WIDTH: usize>(
    rows: &[[[i32; ROWS]; GROUP / ROWS]],
    half: usize,
    strip: &[[__m512i; STRIP]],
    triples: usize,
    mut ahead: [*const i8; 2],
) -> [[__m512i; WIDTH]; ROWS] {
    let mut sums = [[_mm512_setzero_si512(); WIDTH]; ROWS];
    let plain = |sums: &mut [[__m512i; WIDTH]; ROWS], x: &[i32; ROWS], y: &[__m512i; STRIP]| {
        for row in 0..ROWS {
            for column in 0..WIDTH {
                sums[row][column] =
                    _mm512_dpbusd_epi32(sums[row][column], y[column], _mm512_set1_epi32(x[row]));
            }
        }
    };
    let ((paired_rows, rows), (paired_strip, strip)) =
        (rows.split_at(3 * triples), strip.split_at(3 * triples));
    for (x, y) in paired_rows.as_chunks::<3>().0.iter().zip(paired_strip.as_chunks::<3>().0) {
        for pointer in &mut ahead {
            _mm_prefetch::<_MM_HINT_T0>(*pointer);
            *pointer = pointer.wrapping_add(16);
        }
        for row in 0..ROWS {
            let (mut unsigned, mut signed) =
                (_mm512_set1_epi32(x[0][half][row]), _mm512_set1_epi32(x[1][half][row]));
            for column in 0..WIDTH {
                unsigned = _mm512_add_epi8(unsigned, y[1][column]);
                signed = _mm512_add_epi8(signed, y[0][column]);
                sums[row][column] = _mm512_dpbusd_epi32(sums[row][column], unsigned, signed);
            }
        }
        plain(&mut sums, &x[2][half], &y[2]);
    }
    for (x, y) in rows.iter().zip(strip) {
        for pointer in &mut ahead {
            _mm_prefetch::<_MM_HINT_T0>(*pointer);
            *pointer = pointer.wrapping_add(5);
        }
        plain(&mut sums, &x[half], y);
    }
    sums
}
