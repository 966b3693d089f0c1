//! AVX2 and AVX-512 vectors.
//!
//! The two types are private, and only the entry points that require their instruction sets name them.
//! So none of their methods can run on a CPU that lacks those.

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast, cast_slice_mut, try_from_bytes_mut};

use super::{CHUNK, Kernel, Lanes};

#[target_feature(enable = "avx2")]
pub(super) fn run_avx2(kernel: impl Kernel) {
    kernel.run::<Avx2>()
}

#[target_feature(enable = "avx2,avx512f,avx512bw,avx512dq,avx512vl")]
pub(super) fn run_avx512(kernel: impl Kernel) {
    kernel.run::<Avx512>()
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Avx2(__m256i);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Avx512(__m512i);

/// Implements [`Lanes`] from a table with one column for each instruction set.
macro_rules! lanes {
    (
        binary { $($binary:ident: $binary2:ident, $binary512:ident;)* }
        unary { $($unary:ident: $unary2:ident, $unary512:ident;)* }
        shift { $($shift:ident: $shift2:ident, $shift512:ident;)* }
        other { $(fn $other:ident $arguments:tt -> $result:ty: $other2:expr, $other512:expr;)* }
    ) => {
        lanes!(Avx2 _mm256_stream_si256 [$($binary $binary2)*] [$($unary $unary2)*] [$($shift $shift2)*]
            $($other $arguments $result: $other2;)*);
        lanes!(Avx512 _mm512_stream_si512 [$($binary $binary512)*] [$($unary $unary512)*] [$($shift $shift512)*]
            $($other $arguments $result: $other512;)*);
    };
    (
        $vector:ident $stream:ident
        [$($binary:ident $two:ident)*] [$($unary:ident $one:ident)*] [$($shift:ident $by:ident)*]
        $($other:ident $arguments:tt $result:ty: $body:expr;)*
    ) => {
        impl Lanes for $vector {
            $(lanes!($binary(self, other: Self) Self: $two(cast(self), cast(other)));)*
            $(lanes!($unary(self) Self: $one(cast(self)));)*
            $(lanes!($shift(self, bits: i32) Self: $by(self.0, _mm_cvtsi32_si128(bits)));)*
            $(lanes!($other $arguments $result: $body);)*

            #[inline(always)]
            fn store_uncached<T: Pod>(self, values: &mut [T]) {
                match try_from_bytes_mut(&mut cast_slice_mut(values)[..size_of::<Self>()]) {
                    // SAFETY: the CPU has the instruction, and the place is a whole, aligned vector.
                    Ok(place) => unsafe { $stream(std::ptr::from_mut(place), self.0) },
                    Err(_) => self.store(values),
                }
            }
        }
    };
    ($name:ident $arguments:tt $result:ty: $body:expr) => {
        #[inline(always)]
        fn $name $arguments -> $result {
            // SAFETY: the CPU has the instructions (see the module's comment), and none of them takes a pointer.
            cast(unsafe { $body })
        }
    };
}

lanes! {
    binary {
        and: _mm256_and_si256, _mm512_and_si512;
        or: _mm256_or_si256, _mm512_or_si512;
        xor: _mm256_xor_si256, _mm512_xor_si512;
        add_i16: _mm256_add_epi16, _mm512_add_epi16;
        sub_i16: _mm256_sub_epi16, _mm512_sub_epi16;
        saturating_add_i16: _mm256_adds_epi16, _mm512_adds_epi16;
        saturating_sub_i16: _mm256_subs_epi16, _mm512_subs_epi16;
        min_i16: _mm256_min_epi16, _mm512_min_epi16;
        max_i16: _mm256_max_epi16, _mm512_max_epi16;
        mul_q15: _mm256_mulhrs_epi16, _mm512_mulhrs_epi16;
        dot_u8_i8: _mm256_maddubs_epi16, _mm512_maddubs_epi16;
        dot_i16: _mm256_madd_epi16, _mm512_madd_epi16;
        zip_low_i16: _mm256_unpacklo_epi16, _mm512_unpacklo_epi16;
        zip_high_i16: _mm256_unpackhi_epi16, _mm512_unpackhi_epi16;
        add_i32: _mm256_add_epi32, _mm512_add_epi32;
        add_f32: _mm256_add_ps, _mm512_add_ps;
        sub_f32: _mm256_sub_ps, _mm512_sub_ps;
        mul_f32: _mm256_mul_ps, _mm512_mul_ps;
    }
    unary {
        i32_to_f32: _mm256_cvtepi32_ps, _mm512_cvtepi32_ps;
        f32_to_i32: _mm256_cvtps_epi32, _mm512_cvtps_epi32;
    }
    shift {
        shift_left_i16: _mm256_sll_epi16, _mm512_sll_epi16;
        shift_left_i32: _mm256_sll_epi32, _mm512_sll_epi32;
        shift_right_u32: _mm256_srl_epi32, _mm512_srl_epi32;
    }
    other {
        fn splat_i32(value: i32) -> Self: _mm256_set1_epi32(value), _mm512_set1_epi32(value);
        fn splat_chunk(chunk: &[i16; CHUNK]) -> Self:
            _mm256_broadcastsi128_si256(cast(*chunk)),
            _mm512_broadcast_i32x4(cast(*chunk));
        fn load_chunks(values: &[[u8; 2 * CHUNK]], stride: usize) -> Self:
            _mm256_set_m128i(cast(values[stride]), cast(values[0])),
            {
                let high = _mm256_set_m128i(cast(values[3 * stride]), cast(values[2 * stride]));
                _mm512_inserti64x4::<1>(_mm512_castsi256_si512(Avx2::load_chunks(values, stride).0), high)
            };
        fn interleave_i16(self, other: Self) -> [Self; 2]:
            {
                let (low, high) = (self.zip_low_i16(other).0, self.zip_high_i16(other).0);
                [_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high)]
            },
            [
                _mm512_permutex2var_epi16(self.0, cast(const { alternating_lanes(0) }), other.0),
                _mm512_permutex2var_epi16(self.0, cast(const { alternating_lanes(16) }), other.0),
            ];
        fn narrow_i32(self, other: Self) -> Self:
            _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(self.0, other.0)),
            _mm512_permutexvar_epi64(cast([0i64, 2, 4, 6, 1, 3, 5, 7]), _mm512_packs_epi32(self.0, other.0));
    }
}

/// Indices that take lanes from two vectors by turns, starting at `first`.
const fn alternating_lanes(first: usize) -> [i16; 32] {
    let mut indices = [0; 32];
    let mut lane = 0;
    while lane < 32 {
        indices[lane] = (first + lane / 2 + lane % 2 * 32) as i16;
        lane += 1;
    }
    indices
}
