//! Vectors as plain arrays: the definition of each operation.

use std::array::from_fn;

use bytemuck::{Pod, Zeroable, cast};

use super::{CHUNK, Lanes};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub(super) struct Portable([i16; CHUNK]);

/// Defines operations that work lane by lane.
macro_rules! each_lane {
    ($($name:ident: $lanes:ty = |$a:ident, $b:ident| $result:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, other: Self) -> Self {
            let (mut lanes, other): ($lanes, $lanes) = (cast(self), cast(other));
            for lane in 0..lanes.len() {
                let ($a, $b) = (lanes[lane], other[lane]);
                lanes[lane] = $result;
            }
            cast(lanes)
        }
    )*};
}

fn saturate(value: i32) -> i16 {
    value.clamp(i16::MIN.into(), i16::MAX.into()) as i16
}

impl Lanes for Portable {
    each_lane! {
        and: [i16; 8] = |a, b| a & b;
        or: [i16; 8] = |a, b| a | b;
        xor: [i32; 4] = |a, b| a ^ b;
        add_i16: [i16; 8] = |a, b| a.wrapping_add(b);
        sub_i16: [i16; 8] = |a, b| a.wrapping_sub(b);
        saturating_add_i16: [i16; 8] = |a, b| a.saturating_add(b);
        saturating_sub_i16: [i16; 8] = |a, b| a.saturating_sub(b);
        min_i16: [i16; 8] = |a, b| a.min(b);
        max_i16: [i16; 8] = |a, b| a.max(b);
        mul_q15: [i16; 8] = |a, b| ((i32::from(a) * i32::from(b) + 0x4000) >> 15) as i16;
        dot_u8_i8: [i16; 8] = |a, b| ((a & 0xff) * (b << 8 >> 8)).saturating_add((a >> 8 & 0xff) * (b >> 8));
        dot_i16: [i32; 4] = |a, b| ((a << 16 >> 16) * (b << 16 >> 16)).wrapping_add((a >> 16) * (b >> 16));
        add_i32: [i32; 4] = |a, b| a.wrapping_add(b);
        add_f32: [f32; 4] = |a, b| a + b;
        sub_f32: [f32; 4] = |a, b| a - b;
        mul_f32: [f32; 4] = |a, b| a * b;
    }

    #[inline(always)]
    fn splat_i32(value: i32) -> Self {
        cast([value; 4])
    }

    #[inline(always)]
    fn load_chunks(values: &[[u8; 2 * CHUNK]], _stride: usize) -> Self {
        cast(values[0])
    }

    #[inline(always)]
    fn splat_chunk(chunk: &[i16; CHUNK]) -> Self {
        Portable(*chunk)
    }

    #[inline(always)]
    fn shift_left_i16(self, bits: i32) -> Self {
        Portable(self.0.map(|lane| lane << bits))
    }

    #[inline(always)]
    fn zip_low_i16(self, other: Self) -> Self {
        Portable(from_fn(|lane| [self, other][lane % 2].0[lane / 2]))
    }

    #[inline(always)]
    fn zip_high_i16(self, other: Self) -> Self {
        Portable(from_fn(|lane| [self, other][lane % 2].0[CHUNK / 2 + lane / 2]))
    }

    #[inline(always)]
    fn interleave_i16(self, other: Self) -> [Self; 2] {
        [self.zip_low_i16(other), self.zip_high_i16(other)]
    }

    #[inline(always)]
    fn shift_left_i32(self, bits: i32) -> Self {
        cast(cast::<_, [i32; 4]>(self).map(|lane| lane << bits))
    }

    #[inline(always)]
    fn shift_right_u32(self, bits: i32) -> Self {
        cast(cast::<_, [u32; 4]>(self).map(|lane| lane >> bits))
    }

    #[inline(always)]
    fn narrow_i32(self, other: Self) -> Self {
        Portable(cast::<_, [i32; 8]>([self, other]).map(saturate))
    }

    #[inline(always)]
    fn i32_to_f32(self) -> Self {
        cast(cast::<_, [i32; 4]>(self).map(|lane| lane as f32))
    }

    #[inline(always)]
    fn f32_to_i32(self) -> Self {
        // Adding 1.5 * 2^52 leaves the rounded value in the low bits; `round_ties_even` may be a library call.
        const ROUNDER: f64 = (3u64 << 51) as f64;
        cast(cast::<_, [f32; 4]>(self).map(|lane| (f64::from(lane) + ROUNDER).to_bits() as i32))
    }
}
