//! The few vector operations that the per-antenna kernels need, so that each kernel is written once.
//!
//! Everything that handles a vector must be `#[inline(always)]` and free of closures: only code that is
//! inlined into [`run`]'s entry points is compiled for their instruction set.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytemuck::Pod;

use crate::isa::{Isa, Level};

/// Lanes of 16 bits in the widest vector.
pub(crate) const WIDEST: usize = 32;

/// Lanes of 16 bits in a chunk, the 128 bits within which shuffles are cheap.
pub(crate) const CHUNK: usize = 8;

/// A vector of bits, which each operation reads as the type in its name. Integers wrap unless it says otherwise.
pub(crate) trait Lanes: Pod {
    /// Lanes of 16 bits.
    const WIDTH: usize = size_of::<Self>() / 2;

    fn splat_i32(value: i32) -> Self;
    /// Chunk `n` is read from `values[n * stride..]`.
    fn load_chunks(values: &[[u8; 2 * CHUNK]], stride: usize) -> Self;
    fn splat_chunk(chunk: &[i16; CHUNK]) -> Self;

    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;

    fn add_i16(self, other: Self) -> Self;
    fn sub_i16(self, other: Self) -> Self;
    fn saturating_add_i16(self, other: Self) -> Self;
    fn saturating_sub_i16(self, other: Self) -> Self;
    fn min_i16(self, other: Self) -> Self;
    fn max_i16(self, other: Self) -> Self;
    /// `(self * other + 16384) >> 15`. CPUs disagree if both are -32768, so one must never be.
    fn mul_q15(self, other: Self) -> Self;
    fn shift_left_i16(self, bits: i32) -> Self;
    /// Multiplies unsigned bytes by `other`'s signed bytes, and adds each pair into a saturated `i16`.
    fn dot_u8_i8(self, other: Self) -> Self;
    /// Multiplies, and adds each pair into an `i32`.
    fn dot_i16(self, other: Self) -> Self;
    /// Alternates the lanes of the two vectors' low half-chunks.
    fn zip_low_i16(self, other: Self) -> Self;
    /// Alternates the lanes of the two vectors' high half-chunks.
    fn zip_high_i16(self, other: Self) -> Self;
    /// Alternates the lanes of the two whole vectors.
    fn interleave_i16(self, other: Self) -> [Self; 2];

    fn add_i32(self, other: Self) -> Self;
    fn shift_left_i32(self, bits: i32) -> Self;
    fn shift_right_u32(self, bits: i32) -> Self;
    /// The lanes of `self` and then those of `other`, saturated to `i16`.
    fn narrow_i32(self, other: Self) -> Self;
    fn i32_to_f32(self) -> Self;

    fn add_f32(self, other: Self) -> Self;
    fn sub_f32(self, other: Self) -> Self;
    fn mul_f32(self, other: Self) -> Self;
    /// Rounds to nearest even. The result must fit.
    fn f32_to_i32(self) -> Self;

    #[inline(always)]
    fn splat_i16(value: i16) -> Self {
        Self::splat_i32(doubled(value))
    }

    #[inline(always)]
    fn splat_f32(value: f32) -> Self {
        Self::splat_i32(value.to_bits() as i32)
    }

    /// Reads the start of `values`.
    #[inline(always)]
    fn load<T: Pod>(values: &[T]) -> Self {
        bytemuck::pod_read_unaligned(&bytemuck::cast_slice(values)[..size_of::<Self>()])
    }

    /// Overwrites the start of `values`.
    #[inline(always)]
    fn store<T: Pod>(self, values: &mut [T]) {
        bytemuck::cast_slice_mut(values)[..size_of::<Self>()].copy_from_slice(bytemuck::bytes_of(&self));
    }

    /// Like [`Lanes::store`], but past the cache if it can, which saves reading what it overwrites. Nothing may touch
    /// those values until [`finish_uncached_stores`].
    #[inline(always)]
    fn store_uncached<T: Pod>(self, values: &mut [T]) {
        self.store(values);
    }
}

/// Lets other threads see what has been stored past the cache.
#[inline(always)]
pub(crate) fn finish_uncached_stores() {
    // SAFETY: every x86-64 CPU has the instruction.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_sfence()
    };
}

/// Starts to fetch `count` values into the second-level cache. They may be out of range.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub(crate) fn prefetch<T>(values: &[T], first: usize, count: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..(count * size_of::<T>()).div_ceil(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        let address = values.as_ptr().wrapping_add(first).wrapping_byte_add(64 * line);
        // SAFETY: every x86-64 CPU has the instruction, and it neither faults nor changes anything at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) };
    }
}

/// Two lanes of `value`. Tables hold these because spreading 32 bits over a vector costs only a load.
pub(crate) const fn doubled(value: i16) -> i32 {
    (value as u16 as u32 * 0x1_0001) as i32
}

/// Complex numbers with `i16` parts.
#[derive(Clone, Copy)]
pub(crate) struct Complex<V> {
    pub re: V,
    pub im: V,
}

impl<V: Lanes> Complex<V> {
    #[inline(always)]
    pub fn zero() -> Self {
        Complex { re: V::zeroed(), im: V::zeroed() }
    }

    /// Spreads a pair of [`doubled`] parts.
    #[inline(always)]
    pub fn splat([re, im]: [i32; 2]) -> Self {
        Complex { re: V::splat_i32(re), im: V::splat_i32(im) }
    }

    /// 256 times a vector of [`Ci8`](crate::Ci8).
    #[inline(always)]
    pub fn from_samples(samples: V) -> Self {
        Complex { re: samples.shift_left_i16(8), im: samples.and(V::splat_i16(!0xff)) }
    }

    /// A vector of [`Ci8`](crate::Ci8), clipped to -127..=127.
    #[inline(always)]
    pub fn into_samples(self) -> V {
        let (low, high) = (V::splat_i16(-127), V::splat_i16(127));
        let (re, im) = (self.re.max_i16(low).min_i16(high), self.im.max_i16(low).min_i16(high));
        re.and(V::splat_i16(0xff)).or(im.shift_left_i16(8))
    }

    #[inline(always)]
    pub fn add(self, other: Self) -> Self {
        Complex { re: self.re.add_i16(other.re), im: self.im.add_i16(other.im) }
    }

    /// The product with a real Q15 factor.
    #[inline(always)]
    pub fn scale(self, factor: V) -> Self {
        Complex { re: self.re.mul_q15(factor), im: self.im.mul_q15(factor) }
    }

    /// The product with a complex Q15 factor, each of the four real products rounded.
    #[inline(always)]
    pub fn mul(self, factor: Self) -> Self {
        let (direct, crossed) = (self.scale(factor.re), self.scale(factor.im));
        Complex { re: direct.re.sub_i16(crossed.im), im: direct.im.add_i16(crossed.re) }
    }
}

/// A computation that can be done at any vector width.
pub(crate) trait Kernel {
    /// Must be `#[inline(always)]`.
    fn run<V: Lanes>(self);
}

/// Runs `kernel` on `isa`'s vectors.
pub(crate) fn run(isa: Isa, kernel: impl Kernel) {
    match isa.0 {
        Level::Portable => kernel.run::<portable::Portable>(),
        // SAFETY: an `Isa` exists only for a level that the CPU has.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { x86::run_avx2(kernel) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { x86::run_avx512(kernel) },
    }
}
