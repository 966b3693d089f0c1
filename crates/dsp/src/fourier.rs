//! Fourier transforms of up to 16 points in 16-bit fixed point, of which the filter bank is made.

use crate::lanes::{Complex, Lanes};

/// The longest of them.
pub(crate) const RADIX: usize = 16;

/// Which sums saturate. The others are a little faster, and must not overflow.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Saturate {
    Never,
    AtTheEnd,
    Always,
}

impl Saturate {
    /// For all but the last sums.
    #[inline(always)]
    fn earlier(self) -> Self {
        if self == Self::Always { self } else { Self::Never }
    }
}

/// The transform of the first `L` points, halved if they are 8 or 16.
#[inline(always)]
pub(crate) fn transform<V: Lanes, const L: usize>(x: &[Complex<V>], saturate: Saturate) -> [Complex<V>; L] {
    let mut out = [Complex::zero(); L];
    match L {
        2 => out.copy_from_slice(&two_points(x[0], x[1], saturate)),
        4 => out.copy_from_slice(&four_points([x[0], x[1], x[2], x[3]], saturate)),
        8 => {
            let even = twiddled_column::<V, 0>([x[0], x[2], x[4], x[6]], saturate);
            let odd = twiddled_column::<V, 2>([x[1], x[3], x[5], x[7]], saturate);
            for a in 0..4 {
                [out[a], out[a + 4]] = two_points(even[a], odd[a], saturate);
            }
        }
        _ => out.copy_from_slice(&sixteen_points(x, saturate)),
    }
    out
}

/// Half the transform of the first 16 points.
#[inline(always)]
pub(crate) fn sixteen_points<V: Lanes>(x: &[Complex<V>], saturate: Saturate) -> [Complex<V>; RADIX] {
    let columns = [
        twiddled_column::<V, 0>([x[0], x[4], x[8], x[12]], saturate),
        twiddled_column::<V, 1>([x[1], x[5], x[9], x[13]], saturate),
        twiddled_column::<V, 2>([x[2], x[6], x[10], x[14]], saturate),
        twiddled_column::<V, 3>([x[3], x[7], x[11], x[15]], saturate),
    ];
    let mut out = [Complex::zero(); RADIX];
    for a in 0..4 {
        [out[a], out[a + 4], out[a + 8], out[a + 12]] =
            four_points([columns[0][a], columns[1][a], columns[2][a], columns[3][a]], saturate);
    }
    out
}

/// The product with a complex Q15 factor, each of the four real products rounded.
#[inline(always)]
pub(crate) fn twiddled<V: Lanes>(value: Complex<V>, factor: Complex<V>, saturate: Saturate) -> Complex<V> {
    let (direct, crossed) = (value.scale(factor.re), value.scale(factor.im));
    Complex {
        re: sum_and_difference(direct.re, crossed.im, saturate).1,
        im: sum_and_difference(direct.im, crossed.re, saturate).0,
    }
}

#[inline(always)]
fn twiddled_column<V: Lanes, const STEP: usize>(x: [Complex<V>; 4], saturate: Saturate) -> [Complex<V>; 4] {
    let [u0, u1, u2, u3] = four_points(x, saturate.earlier());
    [halved(u0, 0), halved(u1, STEP), halved(u2, 2 * STEP), halved(u3, 3 * STEP)]
}

/// Halves `value` and turns it clockwise.
#[inline(always)]
fn halved<V: Lanes>(value: Complex<V>, sixteenths: usize) -> Complex<V> {
    const COSINES: [i16; 14] =
        [16384, 15137, 11585, 6270, 0, -6270, -11585, -15137, -16384, -15137, -11585, -6270, 0, 6270];
    match [COSINES[sixteenths], COSINES[sixteenths + 4]] {
        [re, 0] => value.scale(V::splat_i16(re)),
        [re, im] => value.mul(Complex { re: V::splat_i16(re), im: V::splat_i16(im) }),
    }
}

#[inline(always)]
fn four_points<V: Lanes>([a, b, c, d]: [Complex<V>; 4], saturate: Saturate) -> [Complex<V>; 4] {
    let [even_sum, even_difference] = two_points(a, c, saturate.earlier());
    let [odd_sum, odd_difference] = two_points(b, d, saturate.earlier());
    let [first, third] = two_points(even_sum, odd_sum, saturate);
    let (re1, re3) = sum_and_difference(even_difference.re, odd_difference.im, saturate);
    let (im3, im1) = sum_and_difference(even_difference.im, odd_difference.re, saturate);
    [first, Complex { re: re1, im: im1 }, third, Complex { re: re3, im: im3 }]
}

#[inline(always)]
fn two_points<V: Lanes>(a: Complex<V>, b: Complex<V>, saturate: Saturate) -> [Complex<V>; 2] {
    let (re, im) = (sum_and_difference(a.re, b.re, saturate), sum_and_difference(a.im, b.im, saturate));
    [Complex { re: re.0, im: im.0 }, Complex { re: re.1, im: im.1 }]
}

#[inline(always)]
fn sum_and_difference<V: Lanes>(a: V, b: V, saturate: Saturate) -> (V, V) {
    match saturate {
        Saturate::Never => (a.add_i16(b), a.sub_i16(b)),
        _ => (a.saturating_add_i16(b), a.saturating_sub_i16(b)),
    }
}
