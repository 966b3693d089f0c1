//! The polyphase filter bank, in 16-bit fixed point. Each lane of a vector works on its own spectrum.
//!
//! The design is explained in `journal/decisions/channelizer-kernel.md`.

use std::array::from_fn;
use std::f64::consts::{PI, TAU};
use std::sync::OnceLock;

use crate::fourier::{RADIX, Saturate, sixteen_points, transform, twiddled};
use crate::lanes::{self, CHUNK, Complex, Kernel, Lanes, WIDEST, doubled};
use crate::{Ci8, Ci16, Isa, SPECTRA};

/// Taps of the filter bank.
pub const TAPS: usize = 4;

/// The numbers of channels that it can make.
pub const CHANNEL_COUNTS: [usize; 7] = [64, 128, 256, 512, 1024, 2048, 4096];

/// A channel's standard deviation over that of white input, for any number of channels. With 256 it is the root of
/// the sum of the squared [`window`].
pub const NOISE_GAIN: f32 = 14.277;

/// How many samples from before a block its first spectra need.
pub const fn history_samples(channels: usize) -> usize {
    (TAPS - 1) * channels
}

/// The prototype filter for `N` channels at `n` in `0..4 N`: `sinc((n + 0.5) / N - 2) * sin(pi (n + 0.5) / (4 N))^2`.
pub fn window(channels: usize, n: usize) -> f64 {
    let (centre, length) = (n as f64 + 0.5, (TAPS * channels) as f64);
    let angle = PI * (centre - length / 2.0) / channels as f64;
    let taper = libm::sin(PI * centre / length);
    libm::sin(angle) / angle * taper * taper
}

/// Splits a block of [`SPECTRA`] times `N` samples into `N` channels. `history` is the [`history_samples`] before it
/// (zeros at the start), and `out` is `[channel][spectrum]`, in increasing frequency with zero at channel `N / 2`.
///
/// With `x` the history followed by the block, it computes
/// `out[c][s] = 16 / sqrt(N) * sum(window(n) * x[N s + n] * exp(-2 pi i n (c - N / 2) / N) for n in 0..4 N)`.
/// The root-mean-square error in each part is under 1.5 for 256 channels, and under 2.2 for any number. Rounding the
/// input to 8 bits has put 4 there. A tone gains about `16 sqrt(N)`, and a strong one saturates its channel.
///
/// # Exact arithmetic
///
/// Let `m(a, b) = (a * b + 16384) >> 15`, and `x # w = m(x.re, w.re) - m(x.im, w.im) + i (m(x.im, w.re) +
/// m(x.re, w.im))`. `W(a, f)` is `a * exp(-2 pi i f)` with both parts rounded to integers. Every sum of two saturates.
///
/// - `F(x)` is a Fourier transform. For 2 or 4 points it is exact. For `L` = 8 or 16 it has a gain of 1/2, and with
///   `M = L / 4` it is `u[a][b] = F(x[b::M])[a] # W(16384, a b / L)`, then `F(x)[a + 4 k] = F(u[a])[k]`.
/// - `T(x)` is `F(x)` for up to 16 points. For `L` points, with `M = L / 16`, it is
///   `z[a][b] = F(x[b::M])[a] # W(A, a b / L)`, then `T(x)[a + 16 k] = T(z[a])[k]`. `A` is 11585 if `L` is `N` and 128,
///   8192 if `L` is any other `N`, and otherwise 23170 if `N` is 512 or 2048, and else 16384.
/// - `y[n] = sum(m(256 * x[N (s + t) + n], round(2048 * window(N t + n))) for t in 0..4)`, part by part.
/// - `out[(c + N / 2) % N][s] = T(y)[c]`.
///
/// # Panics
///
/// Unless `N` is one of [`CHANNEL_COUNTS`], and `history` and `out` have their lengths.
pub fn channelize(isa: Isa, history: &[Ci8], block: &[Ci8], out: &mut [Ci16]) {
    let channels = block.len() / SPECTRA;
    assert_eq!(
        [history.len(), block.len(), out.len()],
        [history_samples(channels), out.len(), channels * SPECTRA]
    );
    match channels {
        64 => lanes::run(isa, FilterBank::<64, 4> { history, block, out }),
        128 => lanes::run(isa, FilterBank::<128, 8> { history, block, out }),
        256 => lanes::run(isa, FilterBank::<256, 16> { history, block, out }),
        512 => lanes::run(isa, FilterBank::<512, 2> { history, block, out }),
        1024 => lanes::run(isa, FilterBank::<1024, 4> { history, block, out }),
        2048 => lanes::run(isa, FilterBank::<2048, 8> { history, block, out }),
        4096 => lanes::run(isa, FilterBank::<4096, 16> { history, block, out }),
        _ => panic!("the number of channels is one of {CHANNEL_COUNTS:?}, not {channels}"),
    }
}

/// With more channels, the places in the output would push each other out of the cache, so it is written past that.
const CACHED: usize = 512;

/// For each column of a pass, the factor for each of its points.
type Twiddles = Vec<[[i32; 2]; RADIX]>;

struct Tables {
    window: Vec<[[i16; CHUNK]; TAPS]>,
    /// For the first pass, and for the second of three. Their amplitudes keep the noise's gain.
    twiddles: [Twiddles; 2],
}

impl Tables {
    fn of(channels: usize) -> &'static Self {
        static TABLES: [OnceLock<Tables>; CHANNEL_COUNTS.len()] = [const { OnceLock::new() }; _];
        let taps = |chunk: usize| {
            let weight = |n| (2048.0 * window(channels, n)).round() as i16;
            from_fn(|tap| from_fn(|lane| weight(tap * channels + chunk * CHUNK + lane)))
        };
        let twiddles = |length: usize, amplitude: f64| {
            let factor = |steps: usize| {
                let angle = -TAU * steps as f64 / length as f64;
                [libm::cos(angle), libm::sin(angle)].map(|part| doubled((amplitude * part).round() as i16))
            };
            (0..length / RADIX).map(|b| from_fn(|a| factor(a * b))).collect()
        };
        TABLES[(channels / CHANNEL_COUNTS[0]).ilog2() as usize].get_or_init(|| Self {
            window: (0..channels / CHUNK).map(taps).collect(),
            twiddles: [
                twiddles(channels, if channels == 128 { 11585.0 } else { 8192.0 }),
                twiddles(channels / RADIX, if matches!(channels, 512 | 2048) { 23170.0 } else { 16384.0 }),
            ],
        })
    }
}

/// `N` channels, by one or two passes of 16 points and a last of `LAST`.
///
/// The points of a vector of spectra are 16 rows, and each has a spare one that keeps a column out of a single cache set.
struct FilterBank<'a, const N: usize, const LAST: usize> {
    history: &'a [Ci8],
    block: &'a [Ci8],
    out: &'a mut [Ci16],
}

impl<const N: usize, const LAST: usize> Kernel for FilterBank<'_, N, LAST> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let (tables, columns, history) = (Tables::of(N), N / RADIX, history_samples(N));
        let out = &mut self.out[..N * SPECTRA];
        let opening = [self.history, &self.block[..WIDEST * N]].concat();
        let mut points = vec![Complex::<V>::zero(); N + RADIX];
        let points = &mut points[..N + RADIX];
        for group in 0..SPECTRA / V::WIDTH {
            let first = group * V::WIDTH;
            let samples = if first == 0 { &opening } else { &self.block[first * N - history..] };
            filter::<V, N>(&samples[..history + V::WIDTH * N], tables, points, &out[first..]);
            for (b, twiddles) in tables.twiddles[0][..columns].iter().enumerate() {
                let share = V::WIDTH * RADIX;
                lanes::prefetch(self.block, (first + V::WIDTH) * N + b * share, share);
                pass(&mut points[b..], columns + 1, twiddles, Saturate::Never);
            }
            for (a, row) in points.chunks_exact_mut(columns + 1).enumerate() {
                if columns > LAST {
                    for (b, twiddles) in tables.twiddles[1][..LAST].iter().enumerate() {
                        pass(&mut row[b..], LAST, twiddles, Saturate::Always);
                    }
                }
                for part in 0..columns / LAST {
                    // With 256 channels nothing can overflow before the last sums.
                    let saturate = if N == 256 { Saturate::AtTheEnd } else { Saturate::Always };
                    for (k, value) in transform::<V, LAST>(&row[part * LAST..], saturate).iter().enumerate() {
                        let channel = (a + RADIX * part + N / LAST * k + N / 2) % N;
                        let out = &mut out[channel * SPECTRA + first..][..V::WIDTH];
                        let [early, late] = value.re.interleave_i16(value.im);
                        if N <= CACHED {
                            early.store(out);
                            late.store(&mut out[V::WIDTH / 2..]);
                        } else {
                            early.store_uncached(out);
                            late.store_uncached(&mut out[V::WIDTH / 2..]);
                        }
                    }
                }
            }
        }
        lanes::finish_uncached_stores();
    }
}

/// Transforms 16 points that are `stride` apart, and applies their twiddle factors.
#[inline(always)]
fn pass<V: Lanes>(
    points: &mut [Complex<V>],
    stride: usize,
    twiddles: &[[i32; 2]; RADIX],
    saturate: Saturate,
) {
    let (points, mut column) = (&mut points[..=(RADIX - 1) * stride], [Complex::zero(); RADIX]);
    for a in 0..RADIX {
        column[a] = points[a * stride];
    }
    let column = sixteen_points(&column, saturate);
    for a in 0..RADIX {
        points[a * stride] = twiddled(column[a], Complex::splat(twiddles[a]), saturate);
    }
}

/// Applies the window to a vector's worth of spectra, and turns them so that each has a lane.
///
/// Meanwhile it fetches their places in `out`, which are too scattered for the CPU to foresee.
#[inline(always)]
fn filter<V: Lanes, const N: usize>(
    samples: &[Ci8],
    tables: &Tables,
    points: &mut [Complex<V>],
    out: &[Ci16],
) {
    let row_chunks = N / CHUNK;
    let chunks: &[[u8; 2 * CHUNK]] = bytemuck::cast_slice(samples);
    for (chunk, window) in tables.window[..row_chunks].iter().enumerate() {
        for channel in (chunk * CHUNK..(chunk + 1) * CHUNK).filter(|_| N <= CACHED) {
            lanes::prefetch(out, channel * SPECTRA, V::WIDTH);
        }
        // Each chunk of a vector covers eight spectra, so that a row's next tap is simply the next row.
        let mut rows = [Complex::<V>::zero(); CHUNK + TAPS - 1];
        for (index, row) in rows.iter_mut().enumerate() {
            *row = Complex::from_samples(V::load_chunks(
                &chunks[index * row_chunks + chunk..],
                CHUNK * row_chunks,
            ));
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
            let n = chunk * CHUNK + lane;
            points[n + n / (N / RADIX)] = Complex { re: re[lane], im: im[lane] };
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
