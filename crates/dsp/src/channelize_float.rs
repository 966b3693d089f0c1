//! A trial of the filter bank's transform in `f32`, to weigh against fixed point. It doesn't saturate.

use crate::lanes::{Complex, Lanes};

#[inline(always)]
fn mul<V: Lanes>(x: Complex<V>, [re, im]: [f32; 2]) -> Complex<V> {
    let (re, im) = (V::splat_f32(re), V::splat_f32(im));
    Complex { re: x.re.mul_f32(re).sub_f32(x.im.mul_f32(im)), im: x.re.mul_f32(im).add_f32(x.im.mul_f32(re)) }
}

#[inline(always)]
fn pair<V: Lanes>(a: Complex<V>, b: Complex<V>) -> [Complex<V>; 2] {
    [
        Complex { re: a.re.add_f32(b.re), im: a.im.add_f32(b.im) },
        Complex { re: a.re.sub_f32(b.re), im: a.im.sub_f32(b.im) },
    ]
}

#[inline(always)]
fn butterfly<V: Lanes>([a, b, c, d]: [Complex<V>; 4]) -> [Complex<V>; 4] {
    let ([p, q], [r, s]) = (pair(a, c), pair(b, d));
    let ([x0, x2], [u, v]) = (pair(p, r), pair(q, Complex { re: s.im, im: s.re }));
    [x0, Complex { re: u.re, im: v.im }, x2, Complex { re: v.re, im: u.im }]
}

#[inline(always)]
fn column<V: Lanes, const B: usize>(x: &[Complex<V>]) -> [Complex<V>; 4] {
    const R: f32 = std::f32::consts::FRAC_1_SQRT_2;
    const C: [f32; 14] = [
        1.0,
        0.9238795,
        R,
        0.38268343,
        0.0,
        -0.38268343,
        -R,
        -0.9238795,
        -1.0,
        -0.9238795,
        -R,
        -0.38268343,
        0.0,
        0.38268343,
    ];
    let [a, b, c, d] = butterfly([x[B], x[4 + B], x[8 + B], x[12 + B]]);
    if B == 0 {
        return [a, b, c, d];
    }
    [a, mul(b, [C[B], C[B + 4]]), mul(c, [C[2 * B], C[2 * B + 4]]), mul(d, [C[3 * B], C[3 * B + 4]])]
}

#[inline(always)]
fn transform<V: Lanes>(x: &[Complex<V>]) -> [Complex<V>; 16] {
    let c = [column::<V, 0>(x), column::<V, 1>(x), column::<V, 2>(x), column::<V, 3>(x)];
    let mut out = [Complex::zero(); 16];
    for a in 0..4 {
        [out[a], out[a + 4], out[a + 8], out[a + 12]] = butterfly([c[0][a], c[1][a], c[2][a], c[3][a]]);
    }
    out
}

#[inline(always)]
pub(crate) fn half<V: Lanes, const HALF: usize>(
    points: &[[Complex<V>; 17]; 16],
    work: &mut [[Complex<V>; 17]; 16],
    twiddles: &[[[f32; 2]; 16]; 16],
    next: (&[crate::Ci8], usize),
    out: &mut [crate::Ci16],
) {
    for (b, twiddles) in twiddles.iter().enumerate() {
        crate::lanes::prefetch(next.0, next.1 + (HALF * 16 + b) * V::WIDTH * 8, V::WIDTH * 8);
        let mut column = [Complex::zero(); 16];
        for a in 0..16 {
            let word = points[a][b].re.interleave_i16(points[a][b].im)[HALF];
            column[a] = Complex {
                re: word.shift_left_i32(16).i32_to_f32(),
                im: word.and(V::splat_i32(!0xffff)).i32_to_f32(),
            };
        }
        let column = transform(&column);
        for a in 0..16 {
            work[a][b] = mul(column[a], twiddles[a]);
        }
    }
    for (a, row) in work.iter().enumerate() {
        for (k, x) in transform(row).iter().enumerate() {
            let word = x.re.f32_to_i32().and(V::splat_i32(0xffff)).or(x.im.f32_to_i32().shift_left_i32(16));
            word.store(&mut out[(a + 16 * k + 128) % 256 * 1024 + HALF * V::WIDTH / 2..]);
        }
    }
}
