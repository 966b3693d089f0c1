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
use std::mem::MaybeUninit;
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

/// A slot of a group of rows, as two halves.
type RowSlot = [[i32; ROWS]; GROUP / ROWS];

/// How far ahead of the kernel operands are brought from the second-level cache, in slots.
const AHEAD: usize = 6;

impl Plan {
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn multiply_strip<const WIDTH: usize>(
        &self,
        rows: &[RowSlot],
        strip: &[[__m512i; STRIP]],
        tiles: &mut [Tile],
        places: [usize; WIDTH],
        upcoming: &[Quad],
    ) {
        let mut ahead = [upcoming.as_ptr().cast(), tiles[places[0]].as_ptr().cast()];
        let mut sums = [[MaybeUninit::<[[__m512i; WIDTH]; ROWS]>::uninit(); GROUP / ROWS]; 3];
        for (product, sums) in sums.iter_mut().enumerate() {
            let slots = self.slots(product);
            for (half, sums) in sums.iter_mut().enumerate() {
                dot(&rows[slots.clone()], half, &strip[slots.clone()], self.triples.len(), &mut ahead, sums);
            }
        }
        for (column, place) in places.into_iter().enumerate() {
            for (row, parts) in tiles[place].iter_mut().enumerate() {
                // SAFETY: `dot` has filled every one of `sums`.
                let sum = |product: usize| unsafe { sums[product][row / ROWS].assume_init_ref() }[row % ROWS][column];
                for (part, total) in parts.iter_mut().enumerate() {
                    let bias = _mm512_add_epi32(
                        strip[part][column],
                        _mm512_set1_epi32(rows[part][row / ROWS][row % ROWS]),
                    );
                    let sum = _mm512_sub_epi32(_mm512_add_epi32(sum(0), sum(1 + part)), bias);
                    *total = cast(_mm512_add_epi32(cast(*total), sum));
                }
            }
        }
    }
}

/// One real product of half a group of rows with a strip, biases included. It prefetches 16 bytes more of
/// each of `ahead` for every three slots.
///
/// This is assembly because all 32 registers are in use, and the compiler's schedule spills.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vnni")]
fn dot<const WIDTH: usize>(
    rows: &[RowSlot],
    half: usize,
    strip: &[[__m512i; STRIP]],
    triples: usize,
    ahead: &mut [*const i8; 2],
    sums: &mut MaybeUninit<[[__m512i; WIDTH]; ROWS]>,
) {
    assert!(rows.len() == strip.len() && 3 * triples <= rows.len() && half < GROUP / ROWS);
    // `rsi` and `rdi` walk the operands, `rcx` counts triples and `rdx` single slots.
    // SAFETY: it reads each of the `rows.len()` slots of `rows` and `strip`, at most, and writes `sums`.
    // Prefetches don't fault. All vector registers are declared clobbered.
    unsafe {
        std::arch::asm!(
            include_str!("dot512.s"),
            width = const WIDTH,
            ahead = const AHEAD,
            inout("rsi") rows.as_ptr().cast::<[i32; ROWS]>().wrapping_add(half) => _,
            inout("rdi") strip.as_ptr() => _,
            inout("rcx") triples => _,
            inout("rdx") rows.len() - 3 * triples => _,
            inout("r8") ahead[0],
            inout("r9") ahead[1],
            in("rax") sums.as_mut_ptr(),
            clobber_abi("C"),
            options(nostack),
        );
    }
}
