//! Whether two antennas' samples are of the same time.
//!
//! Their cross spectrum has a phase that is straight across the band, a **fringe**, if their clocks agree to within half
//! a spectrum, and a random one otherwise. Only phases count, so a tone is one channel's vote, and no model is needed.

use std::sync::{Arc, LazyLock};

use rustfft::num_complex::Complex32;
use rustfft::{Fft, FftPlannerScalar};

const POINTS: usize = 256;
/// The bytes of one spectrum's samples.
pub const PIECE: usize = 2 * POINTS;
/// A fringe is at most 16 high. Noise reaches this, at any delay, about once in 20,000 tries.
pub const FAINT: f32 = 5.0;
/// Beside a loud tone, noise has reached [`FAINT`] in both halves of a sum, and a doubted clock is tried all night.
const SURE: f32 = 8.0;
/// A fringe that was this high cannot be missed by chance.
pub const CLEAR: f32 = 11.0;
/// In a half of this many spectra, no single one makes a fringe.
const FEWEST: u64 = 32;

/// Without vector instructions, every processor gives the same bits.
static FFT: LazyLock<Arc<dyn Fft<f32>>> = LazyLock::new(|| FftPlannerScalar::new().plan_fft_forward(POINTS));

/// Without it, a strong tone leaks into every channel, and makes a fringe at any shift.
static HANN: LazyLock<[f32; POINTS]> = LazyLock::new(|| {
    std::array::from_fn(|at| (std::f64::consts::PI * at as f64 / POINTS as f64).sin().powi(2) as f32)
});

pub struct Spectrum([Complex32; POINTS]);

impl Spectrum {
    /// All have the same power, so that a pulse of interference is one spectrum's vote.
    pub fn of(piece: &[u8; PIECE]) -> Self {
        let part = |at: usize| f32::from(piece[at] as i8);
        let power = piece.iter().map(|&it| i32::from(it as i8).pow(2)).sum::<i32>();
        let scale = (power.max(1) as f32).sqrt().recip();
        Self::transform(std::array::from_fn(|at| {
            Complex32::new(part(2 * at), part(2 * at + 1)) * (HANN[at] * scale)
        }))
    }

    fn transform(mut points: [Complex32; POINTS]) -> Self {
        FFT.process_with_scratch(&mut points, &mut [Complex32::ZERO; POINTS]);
        Self(points)
    }
}

/// A sum of cross spectra.
#[derive(Clone)]
pub struct Cross([Complex32; POINTS]);

impl Default for Cross {
    fn default() -> Self {
        Self([Complex32::ZERO; POINTS])
    }
}

impl Cross {
    pub fn add(&mut self, one: &Spectrum, other: &Spectrum) {
        self.0
            .iter_mut()
            .zip(&one.0)
            .zip(&other.0)
            .for_each(|((sum, one), other)| *sum += one * other.conj());
    }

    /// Of the fringe at each delay.
    fn heights(&self) -> [f32; POINTS] {
        let phases = self.0.map(|it| it / it.norm_sqr().sqrt().max(f32::MIN_POSITIVE));
        Spectrum::transform(phases).0.map(|it| (it.norm_sqr() / POINTS as f32).sqrt())
    }

    pub fn height(&self) -> f32 {
        self.heights().into_iter().fold(0.0, f32::max)
    }
}

/// A running sum, which is looked at whenever it has doubled.
#[derive(Default)]
pub struct Halves {
    earlier: Cross,
    later: Cross,
    count: u64,
}

/// What a sum shows.
#[derive(Clone, Copy)]
pub struct Look {
    pub spectra: u64,
    pub height: f32,
    /// Whether it is high, and both of its halves have a fringe, at the same delay. A few frames cannot then vouch for all.
    pub is_proof: bool,
}

impl Halves {
    pub fn spectra(&self) -> u64 {
        self.count
    }

    pub fn height(&self) -> f32 {
        Cross(std::array::from_fn(|at| self.earlier.0[at] + self.later.0[at])).height()
    }

    pub fn add(&mut self, one: &Spectrum, other: &Spectrum) -> Option<Look> {
        (if self.count < FEWEST { &mut self.earlier } else { &mut self.later }).add(one, other);
        self.count += 1;
        (self.count > FEWEST && self.count.is_power_of_two()).then(|| {
            let mut both = self.earlier.heights().into_iter().zip(self.later.heights());
            let is_in_both = both.any(|(earlier, later)| earlier.min(later) >= FAINT);
            let later = std::mem::take(&mut self.later);
            self.earlier.0.iter_mut().zip(later.0).for_each(|(sum, more)| *sum += more);
            let height = self.earlier.height();
            Look { spectra: self.count, height, is_proof: is_in_both && height >= SURE }
        })
    }
}
