//! An antenna's samples: fresh noise plus weighted streams that all antennas share.

use crate::lanes::{self, Complex, Kernel, Lanes, WIDEST, doubled};
use crate::{CHANNELS, Ci8, Isa};

/// A standard deviation for shared streams that uses most of 8 bits and never clips.
pub const STREAM_DEVIATION: f32 = 36.0;

/// The largest magnitude of a [`Source`]'s weight; larger ones are cut to it.
pub const MAX_WEIGHT: f32 = 2.8;

/// Scales the sum to samples. It is odd so that no sum is a tie, whose rounding would add an offset.
const OUTPUT_FACTOR: i16 = 511;
/// The sum's units in one step of a sample.
const UNIT: f64 = 32768.0 / OUTPUT_FACTOR as f64;

/// The weights of the two random bytes that make a triangular deviate. They differ to give it finer steps.
const BYTE_WEIGHTS: [u8; 2] = [127, 121];
/// Cancels the bytes' mean of -1/2.
const BYTE_OFFSET: i16 = 124;
/// `t * (LINEAR + CUBIC * t^2)` has a variance of 1 and a kurtosis of 3, for triangular `t` as a Q15 fraction.
const LINEAR: f64 = 2.1306;
const CUBIC: f64 = 1.0311;

/// Which noise to make, and how much.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    /// Any three numbers, such as seed, antenna and block. Different keys give independent noise.
    pub key: [u64; 3],
    /// The standard deviation of each part, from 0 to 127. Others are cut to that range.
    pub deviation: f32,
}

/// A stream and its share in an antenna's samples.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// As many samples as the output, or one period of 256.
    pub samples: &'a [Ci8],
    /// Real and imaginary part: the antenna's gain times the source's amplitude and phase.
    pub weight: [f32; 2],
}

/// Fills `out` with `noise + sum(weight * samples)`, rounded and clipped to -127..=127.
///
/// Without sources and with [`STREAM_DEVIATION`], it makes a stream. The noise is white, with a Gaussian's
/// first five moments; its tails end at 3.0 deviations.
///
/// # Exact arithmetic
///
/// Let `m(a, b) = (a * b + 16384) >> 15` and `UNIT = 32768 / 511`; `round` takes ties away from zero.
///
/// 1. With SplitMix64's `mix` and increment `G`, `h` starts at 0 and becomes `mix((h + G) ^ k)` for each `k`
///    of the key. The words `mix(h + G)`, `mix(h + 2 G)`, ... `mix(h + 32 G)`, read as little-endian
///    `u32[4][16]`, are the states of 16 xoshiro128+ generators, one in each column.
/// 2. For every 32 samples, all 16 generators draw once for the real parts and once for the imaginary.
///    The 64 little-endian bytes of a draw are 32 signed pairs `(a, b)`, and `t = 127 a + 121 b + 124`.
/// 3. A part's sum starts as `m(t, l + m(m(t, t), c))`, where `l = round(2.1306 * UNIT * deviation)` and
///    `c = round(1.0311 * UNIT * deviation)`.
/// 4. Each source in turn, with `w = round(128 * UNIT * weight)` and `x = 256 * sample`, adds
///    `m(x.re, w.re) - m(x.im, w.im)` to the real sum and `m(x.im, w.re) + m(x.re, w.im)` to the imaginary.
///    The sums saturate as `i16`, which is at four times the samples' full scale.
/// 5. The part is `m(sum, 511)`, clipped.
///
/// # Panics
///
/// If `out`'s length is not a multiple of 256, or a source's is neither that nor 256.
pub fn synthesize(isa: Isa, noise: Noise, sources: &[Source], out: &mut [Ci8]) {
    assert!(out.len().is_multiple_of(CHANNELS), "the length must be a multiple of {CHANNELS}");
    assert!(
        sources.iter().all(|source| [out.len(), CHANNELS].contains(&source.samples.len())),
        "a source has another length"
    );
    let sources: Vec<_> =
        sources.iter().map(|source| (source.samples, fixed_weight(source.weight))).collect();
    lanes::run(isa, Synthesis { noise, sources: &sources, out });
}

fn fixed_weight(weight: [f32; 2]) -> [i32; 2] {
    let [re, im] = weight.map(f64::from);
    let cut = (f64::from(MAX_WEIGHT) / (re * re + im * im).sqrt()).min(1.0);
    [re, im].map(|part| doubled((128.0 * UNIT * part * cut).round() as i16))
}

/// The four state words of 16 generators.
fn seed(key: [u64; 3]) -> [[u64; 8]; 4] {
    const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
    fn mix(z: u64) -> u64 {
        let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    }
    let hash = key.iter().fold(0u64, |hash, part| mix(hash.wrapping_add(INCREMENT) ^ part));
    let words: [u64; 32] =
        std::array::from_fn(|n| mix(hash.wrapping_add(INCREMENT.wrapping_mul(n as u64 + 1))));
    bytemuck::cast(words)
}

/// One xoshiro128+ generator in each lane of 32 bits.
#[derive(Clone, Copy)]
struct Generators<V>([V; 4]);

impl<V: Lanes> Generators<V> {
    #[inline(always)]
    fn draw(&mut self) -> V {
        let [a, b, c, d] = self.0;
        let (ac, bd) = (a.xor(c), b.xor(d));
        let rotated = bd.shift_left_i32(11).or(bd.shift_right_u32(21));
        self.0 = [a.xor(bd), b.xor(ac), ac.xor(b.shift_left_i32(9)), rotated];
        a.add_i32(d)
    }

    #[inline(always)]
    fn deviates(&mut self, linear: V, cubic: V) -> V {
        let weights = V::splat_i16(i16::from_le_bytes(BYTE_WEIGHTS));
        let triangular = weights.dot_u8_i8(self.draw()).add_i16(V::splat_i16(BYTE_OFFSET));
        triangular.mul_q15(linear.add_i16(triangular.mul_q15(triangular).mul_q15(cubic)))
    }
}

struct Synthesis<'a> {
    noise: Noise,
    sources: &'a [(&'a [Ci8], [i32; 2])],
    out: &'a mut [Ci8],
}

impl Kernel for Synthesis<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        /// Vectors summed at once, to share the cost of fetching a source's weight.
        const GROUP: usize = 4;
        /// How many samples ahead the streams are fetched.
        const AHEAD: usize = 512;
        let deviation = f64::from(self.noise.deviation.clamp(0.0, 127.0));
        let linear = V::splat_i16((LINEAR * UNIT * deviation).round() as i16);
        let cubic = V::splat_i16((CUBIC * UNIT * deviation).round() as i16);

        let (state, parts) = (seed(self.noise.key), WIDEST / V::WIDTH);
        let mut generators = [Generators([V::zeroed(); 4]); GROUP];
        for (part, generators) in generators[..parts].iter_mut().enumerate() {
            for (word, state) in generators.0.iter_mut().zip(&state) {
                *word = V::load(&state[part * V::WIDTH / 4..]);
            }
        }

        let span = GROUP * V::WIDTH;
        for (index, out) in self.out.chunks_exact_mut(span).enumerate() {
            let mut sums = [Complex::<V>::zero(); GROUP];
            for (vector, sum) in sums.iter_mut().enumerate() {
                sum.re = generators[vector % parts].deviates(linear, cubic);
                sum.im = generators[vector % parts].deviates(linear, cubic);
            }
            for &(samples, weight) in self.sources {
                let at = if samples.len() == CHANNELS { index * span % CHANNELS } else { index * span };
                lanes::prefetch(samples, at + AHEAD, span);
                let samples = &samples[at..][..span];
                for (vector, sum) in sums.iter_mut().enumerate() {
                    let samples = Complex::from_samples(V::load(&samples[vector * V::WIDTH..]));
                    let term = samples.mul(Complex::splat(weight));
                    sum.re = sum.re.saturating_add_i16(term.re);
                    sum.im = sum.im.saturating_add_i16(term.im);
                }
            }
            for (vector, sum) in sums.iter().enumerate() {
                sum.scale(V::splat_i16(OUTPUT_FACTOR)).into_samples().store(&mut out[vector * V::WIDTH..]);
            }
        }
    }
}
