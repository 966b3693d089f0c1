//! The polyphase filter bank, in 16-bit fixed point. Each lane of a vector works on its own spectrum.

use std::array::from_fn;
use std::f64::consts::{PI, TAU};
use std::sync::LazyLock;

use crate::lanes::{self, CHUNK, Complex, Kernel, Lanes, WIDEST, doubled};
use crate::{BLOCK_SAMPLES, CHANNELS, Ci8, Ci16, Isa, SPECTRA};

/// Taps of the filter bank.
pub const TAPS: usize = 4;

/// Samples from before a block that its first spectra need.
pub const HISTORY: usize = (TAPS - 1) * CHANNELS;

/// A channel's standard deviation over that of white input: the root of the sum of the squared [`window`].
pub const NOISE_GAIN: f32 = 14.277;

/// The transform is 16 of this length, twiddle factors, and 16 more.
const RADIX: usize = 16;
/// Chunks in one spectrum's samples.
const ROW: usize = CHANNELS / CHUNK;

/// The prototype filter at `n` in `0..1024`: `sinc((n - 511.5) / 256) * sin(pi * (n + 0.5) / 1024)^2`.
pub fn window(n: usize) -> f64 {
    let (centre, length) = (n as f64 + 0.5, (TAPS * CHANNELS) as f64);
    let angle = PI * (centre - length / 2.0) / CHANNELS as f64;
    let taper = libm::sin(PI * centre / length);
    libm::sin(angle) / angle * taper * taper
}

/// Splits a block into channels. `history` is the [`HISTORY`] samples before it (zeros at the start), and `out`
/// is `[channel][spectrum]`, in increasing frequency with zero at channel 128.
///
/// With `x` the history followed by the block, it computes
/// `out[c][s] = sum(window(n) * x[256 s + n] * exp(-2 pi i n (c - 128) / 256) for n in 0..1024)`
/// with a root-mean-square error of under 1.5 in each part. That is a third of what rounding the input to
/// 8 bits has put there. A tone gains about 256; only a clipped or full-scale one saturates its channel.
///
/// # Exact arithmetic
///
/// Let `m(a, b) = (a * b + 16384) >> 15`, and `x # w = m(x.re, w.re) - m(x.im, w.im) + i (m(x.im, w.re) +
/// m(x.re, w.im))`. `W(a, f)` is `a * exp(-2 pi i f)` with both parts rounded to integers.
///
/// - `F(x)`, for 16 points, is a transform with a gain of 1/2:
///   `u[a][b] = sum(x[4 j + b] * (-i)^(a j) for j in 0..4) # W(16384, a b / 16)`, then
///   `F(x)[a + 4 k] = sum(u[a][b] * (-i)^(k b) for b in 0..4)`.
/// - `y[n] = sum(m(256 * x[256 (s + t) + n], round(2048 * window(256 t + n))) for t in 0..4)`, part by part.
/// - `z[a][b] = F(y[b::16])[a] # W(8192, a b / 256)`.
/// - `out[(a + 16 k + 128) % 256][s] = F(z[a])[k]`, saturated. Nothing before that can overflow.
///
/// # Panics
///
/// Unless `history` has [`HISTORY`] samples, and `block` and `out` have [`BLOCK_SAMPLES`].
pub fn channelize(isa: Isa, history: &[Ci8], block: &[Ci8], out: &mut [Ci16]) {
    assert_eq!((history.len(), block.len(), out.len()), (HISTORY, BLOCK_SAMPLES, BLOCK_SAMPLES));
    lanes::run(isa, FilterBank { history, block, out });
}

struct Tables {
    window: [[[i16; CHUNK]; TAPS]; ROW],
    twiddles: [[[i32; 2]; RADIX]; RADIX],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| Tables {
    window: from_fn(|chunk| {
        from_fn(|tap| from_fn(|lane| (2048.0 * window(tap * CHANNELS + chunk * CHUNK + lane)).round() as i16))
    }),
    twiddles: from_fn(|b| {
        from_fn(|a| {
            let angle = -TAU * (a * b) as f64 / CHANNELS as f64;
            [libm::cos(angle), libm::sin(angle)].map(|part| doubled((8192.0 * part).round() as i16))
        })
    }),
});

/// The 256 points of a vector of spectra. The spare column keeps a column out of a single cache set.
type Points<V> = [[Complex<V>; RADIX + 1]; RADIX];

struct FilterBank<'a> {
    history: &'a [Ci8],
    block: &'a [Ci8],
    out: &'a mut [Ci16],
}

impl Kernel for FilterBank<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let tables = &*TABLES;
        let out = &mut self.out[..BLOCK_SAMPLES];
        let opening = [self.history, &self.block[..WIDEST * CHANNELS]].concat();
        let mut points: Points<V> = [[Complex::zero(); RADIX + 1]; RADIX];
        for group in 0..SPECTRA / V::WIDTH {
            let first = group * V::WIDTH;
            let samples = if first == 0 { &opening } else { &self.block[first * CHANNELS - HISTORY..] };
            filter(&samples[..HISTORY + V::WIDTH * CHANNELS], tables, &mut points, &out[first..]);
            for (b, twiddles) in tables.twiddles.iter().enumerate() {
                let share = V::WIDTH * CHANNELS / RADIX;
                lanes::prefetch(self.block, (first + V::WIDTH) * CHANNELS + b * share, share);
                let mut column = [Complex::zero(); RADIX];
                for a in 0..RADIX {
                    column[a] = points[a][b];
                }
                let column = transform::<V, false>(&column);
                for a in 0..RADIX {
                    points[a][b] = column[a].mul(Complex::splat(twiddles[a]));
                }
            }
            for (a, row) in points.iter().enumerate() {
                for (k, value) in transform::<V, true>(row).iter().enumerate() {
                    let channel = (a + RADIX * k + CHANNELS / 2) % CHANNELS;
                    let out = &mut out[channel * SPECTRA + first..][..V::WIDTH];
                    let [early, late] = value.re.interleave_i16(value.im);
                    early.store(out);
                    late.store(&mut out[V::WIDTH / 2..]);
                }
            }
        }
    }
}

/// Applies the window to a vector's worth of spectra, and turns them so that each has a lane.
///
/// Meanwhile it fetches their places in `out`, which are too scattered for the CPU to foresee.
#[inline(always)]
fn filter<V: Lanes>(samples: &[Ci8], tables: &Tables, points: &mut Points<V>, out: &[Ci16]) {
    let chunks: &[[u8; 2 * CHUNK]] = bytemuck::cast_slice(samples);
    for (chunk, window) in tables.window.iter().enumerate() {
        for channel in chunk * CHUNK..(chunk + 1) * CHUNK {
            lanes::prefetch(out, channel * SPECTRA, V::WIDTH);
        }
        // Each chunk of a vector covers eight spectra, so that a row's next tap is simply the next row.
        let mut rows = [Complex::<V>::zero(); CHUNK + TAPS - 1];
        for (index, row) in rows.iter_mut().enumerate() {
            *row = Complex::from_samples(V::load_chunks(&chunks[index * ROW + chunk..], CHUNK * ROW));
        }
        let (mut re, mut im) = ([V::zeroed(); CHUNK], [V::zeroed(); CHUNK]);
        for row in 0..CHUNK {
            let mut sum = Complex::zero();
            for tap in 0..TAPS {
                sum = sum.add(rows[row + tap].scale(V::splat_chunk(&window[tap])));
            }
            (re[row], im[row]) = (sum.re, sum.im);
        }
        let (re, im) = (transpose(re), transpose(im));
        for lane in 0..CHUNK {
            points[chunk / 2][chunk % 2 * CHUNK + lane] = Complex { re: re[lane], im: im[lane] };
        }
    }
}

/// Transposes the 8 by 8 lanes in each chunk, by three perfect shuffles.
#[inline(always)]
fn transpose<V: Lanes>(mut rows: [V; CHUNK]) -> [V; CHUNK] {
    for _ in 0..3 {
        let before = rows;
        for row in 0..CHUNK / 2 {
            rows[2 * row] = before[row].zip_low_i16(before[row + CHUNK / 2]);
            rows[2 * row + 1] = before[row].zip_high_i16(before[row + CHUNK / 2]);
        }
    }
    rows
}

/// Half the Fourier transform of the first 16 points.
#[inline(always)]
fn transform<V: Lanes, const SATURATE: bool>(x: &[Complex<V>]) -> [Complex<V>; RADIX] {
    let columns = [
        twiddled_column::<V, 0>(x),
        twiddled_column::<V, 1>(x),
        twiddled_column::<V, 2>(x),
        twiddled_column::<V, 3>(x),
    ];
    let mut out = [Complex::zero(); RADIX];
    for a in 0..4 {
        [out[a], out[a + 4], out[a + 8], out[a + 12]] =
            butterfly::<V, SATURATE>([columns[0][a], columns[1][a], columns[2][a], columns[3][a]]);
    }
    out
}

#[inline(always)]
fn twiddled_column<V: Lanes, const B: usize>(x: &[Complex<V>]) -> [Complex<V>; 4] {
    let [u0, u1, u2, u3] = butterfly::<V, false>([x[B], x[4 + B], x[8 + B], x[12 + B]]);
    [twiddle(u0, 0), twiddle(u1, B), twiddle(u2, 2 * B), twiddle(u3, 3 * B)]
}

/// Halves `value` and turns it clockwise.
#[inline(always)]
fn twiddle<V: Lanes>(value: Complex<V>, sixteenths: usize) -> Complex<V> {
    const COSINES: [i16; 14] =
        [16384, 15137, 11585, 6270, 0, -6270, -11585, -15137, -16384, -15137, -11585, -6270, 0, 6270];
    match [COSINES[sixteenths], COSINES[sixteenths + 4]] {
        [re, 0] => value.scale(V::splat_i16(re)),
        [re, im] => value.mul(Complex { re: V::splat_i16(re), im: V::splat_i16(im) }),
    }
}

/// The Fourier transform of four points.
#[inline(always)]
fn butterfly<V: Lanes, const SATURATE: bool>([a, b, c, d]: [Complex<V>; 4]) -> [Complex<V>; 4] {
    let (even_sum, even_difference, odd_sum, odd_difference) = (a.add(c), a.sub(c), b.add(d), b.sub(d));
    let (re0, re2) = sum_and_difference::<V, SATURATE>(even_sum.re, odd_sum.re);
    let (im0, im2) = sum_and_difference::<V, SATURATE>(even_sum.im, odd_sum.im);
    let (re1, re3) = sum_and_difference::<V, SATURATE>(even_difference.re, odd_difference.im);
    let (im3, im1) = sum_and_difference::<V, SATURATE>(even_difference.im, odd_difference.re);
    [
        Complex { re: re0, im: im0 },
        Complex { re: re1, im: im1 },
        Complex { re: re2, im: im2 },
        Complex { re: re3, im: im3 },
    ]
}

#[inline(always)]
fn sum_and_difference<V: Lanes, const SATURATE: bool>(a: V, b: V) -> (V, V) {
    if SATURATE { (a.saturating_add_i16(b), a.saturating_sub_i16(b)) } else { (a.add_i16(b), a.sub_i16(b)) }
}
