//! Spectral kurtosis: how far a channel's power is from that of Gaussian noise.

use crate::lanes::{self, Kernel, Lanes, WIDEST};
use crate::{Ci16, Isa, SPECTRA};

/// One channel's sums over a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct PowerSums {
    /// The sum of `|x|^2`.
    pub power: f32,
    /// The sum of `|x|^4`.
    pub squared_power: f32,
}

impl PowerSums {
    /// The estimator `(M + 1) / (M - 1) * (M * S2 / S1^2 - 1)` for `M` = 1,024, in `f64`; 0 for a silent channel.
    ///
    /// Gaussian noise gives 1 with a deviation of 1/16 (skewed upwards), a steady tone less and bursts more.
    pub fn kurtosis(self) -> f64 {
        let (count, power) = (SPECTRA as f64, f64::from(self.power));
        if power == 0.0 {
            return 0.0;
        }
        (count + 1.0) / (count - 1.0) * (count * f64::from(self.squared_power) / (power * power) - 1.0)
    }
}

/// Sums each channel of a block that is laid out as `[channel][spectrum]`.
///
/// # Exact arithmetic
///
/// `p = re^2 + im^2` is exact and then rounded to `f32`, and the rest is in `f32`, unfused. Partial sum `j` of 32
/// adds `p` (or `p * p`) for spectra `j`, `j + 32`, ... in order. Then the upper half of the partial sums is added to
/// the lower half until one is left.
///
/// # Panics
///
/// Unless `voltages` has [`SPECTRA`] values for each channel.
pub fn power_sums(isa: Isa, voltages: &[Ci16]) -> Vec<PowerSums> {
    assert!(voltages.len().is_multiple_of(SPECTRA), "a channel has {SPECTRA} values");
    let mut sums = vec![PowerSums::default(); voltages.len() / SPECTRA];
    lanes::run(isa, Summation { voltages, sums: &mut sums });
    sums
}

struct Summation<'a> {
    voltages: &'a [Ci16],
    sums: &'a mut [PowerSums],
}

impl Kernel for Summation<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let width = V::WIDTH / 2;
        for (channel, sums) in self.voltages.chunks_exact(SPECTRA).zip(self.sums) {
            let (mut powers, mut squares) = ([0f32; WIDEST], [0f32; WIDEST]);
            for voltages in channel.chunks_exact(WIDEST) {
                for part in 0..WIDEST / width {
                    let at = part * width;
                    let voltages = V::load(&voltages[at..]);
                    // The largest power, 2^31, wraps to its negative: drop the sign.
                    let power = voltages.dot_i16(voltages).i32_to_f32().and(V::splat_i32(i32::MAX));
                    V::load(&powers[at..]).add_f32(power).store(&mut powers[at..]);
                    V::load(&squares[at..]).add_f32(power.mul_f32(power)).store(&mut squares[at..]);
                }
            }
            *sums = PowerSums { power: fold(powers), squared_power: fold(squares) };
        }
    }
}

#[inline(always)]
fn fold(mut partial: [f32; WIDEST]) -> f32 {
    for half in [16, 8, 4, 2, 1] {
        for index in 0..half {
            partial[index] += partial[index + half];
        }
    }
    partial[0]
}
