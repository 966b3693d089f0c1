//! Vectors of 128 bits, in whatever instructions every CPU of the target has.

use bytemuck::{Pod, Zeroable, cast};
use wide::{f32x4, i16x8, i32x4, u16x8, u32x4};

use super::{CHUNK, Lanes};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Portable(i16x8);

/// Defines operations on two vectors, which are read as the given type.
macro_rules! binary {
    ($($name:ident: $lanes:ty = |$a:ident, $b:ident| $result:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, other: Self) -> Self {
            let ($a, $b): ($lanes, $lanes) = (cast(self), cast(other));
            cast($result)
        }
    )*};
}

impl Lanes for Portable {
    binary! {
        and: i16x8 = |a, b| a & b;
        or: i16x8 = |a, b| a | b;
        xor: i16x8 = |a, b| a ^ b;
        add_i16: i16x8 = |a, b| a + b;
        sub_i16: i16x8 = |a, b| a - b;
        saturating_add_i16: i16x8 = |a, b| a.saturating_add(b);
        saturating_sub_i16: i16x8 = |a, b| a.saturating_sub(b);
        min_i16: i16x8 = |a, b| a.min(b);
        max_i16: i16x8 = |a, b| a.max(b);
        mul_q15: i16x8 = |a, b| a.mul_scale_round(b);
        dot_u8_i8: i16x8 = |a, b| {
            let (low, high): (i16x8, i16x8) = (a & i16x8::splat(0xff), cast(cast::<_, u16x8>(a) >> 8));
            (low * (b << 8i32 >> 8i32)).saturating_add(high * (b >> 8))
        };
        dot_i16: i16x8 = |a, b| a.dot(b);
        zip_low_i16: i16x8 = |a, b| a.interleave_low(b);
        zip_high_i16: i16x8 = |a, b| a.interleave_high(b);
        add_i32: i32x4 = |a, b| a + b;
        narrow_i32: i32x4 = |a, b| i16x8::from_i32x8_saturate(cast([a, b]));
        add_f32: f32x4 = |a, b| a + b;
        sub_f32: f32x4 = |a, b| a - b;
        mul_f32: f32x4 = |a, b| a * b;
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
        cast(*chunk)
    }

    #[inline(always)]
    fn shift_left_i16(self, bits: i32) -> Self {
        Portable(self.0 << bits)
    }

    #[inline(always)]
    fn interleave_i16(self, other: Self) -> [Self; 2] {
        [self.zip_low_i16(other), self.zip_high_i16(other)]
    }

    #[inline(always)]
    fn shift_left_i32(self, bits: i32) -> Self {
        cast(cast::<_, i32x4>(self) << bits)
    }

    #[inline(always)]
    fn shift_right_u32(self, bits: i32) -> Self {
        cast(cast::<_, u32x4>(self) >> bits)
    }

    #[inline(always)]
    fn i32_to_f32(self) -> Self {
        cast(cast::<_, i32x4>(self).round_float())
    }

    #[inline(always)]
    fn f32_to_i32(self) -> Self {
        // `round_int` alone leaves ties unspecified.
        cast(cast::<_, f32x4>(self).round_ties_even().round_int())
    }
}
