//! Applying complex gains and requantizing to 8 + 8 bits.

use crate::lanes::{self, Complex, Kernel, Lanes};
use crate::{Ci8, Ci16, Isa, SPECTRA};

/// Keeps every product within `i32`.
const MAX_GAIN: f32 = 16384.0;

/// Multiplies each channel by its gain (real and imaginary part; zero for a flagged channel) and requantizes.
/// `voltages` and `out` are `[channel][spectrum]`.
///
/// # Exact arithmetic
///
/// `x.re * g.re - x.im * g.im` and `x.re * g.im + x.im * g.re` in `f32`, unfused, rounded to nearest even and
/// clipped to -127..=127. A gain with a part that is NaN or beyond ±16,384 counts as zero.
///
/// # Panics
///
/// Unless `voltages` and `out` have [`SPECTRA`] values for each gain.
pub fn calibrate(isa: Isa, voltages: &[Ci16], gains: &[[f32; 2]], out: &mut [Ci8]) {
    assert_eq!([voltages.len(), out.len()], [gains.len() * SPECTRA; 2]);
    lanes::run(isa, Calibration { voltages, gains, out });
}

struct Calibration<'a> {
    voltages: &'a [Ci16],
    gains: &'a [[f32; 2]],
    out: &'a mut [Ci8],
}

impl Kernel for Calibration<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let channels = self.voltages.chunks_exact(SPECTRA).zip(self.out.chunks_exact_mut(SPECTRA));
        for ((voltages, out), &[re, im]) in channels.zip(self.gains) {
            if [re, im] == [0.0; 2] || !(re.abs() <= MAX_GAIN && im.abs() <= MAX_GAIN) {
                out.fill(Ci8::default());
                continue;
            }
            // A part is cheapest to unpack into the top of an `i32`, so the gain makes up for that.
            let gain = [V::splat_f32(re / 65536.0), V::splat_f32(im / 65536.0)];
            for (voltages, out) in voltages.chunks_exact(V::WIDTH).zip(out.chunks_exact_mut(V::WIDTH)) {
                let [early_re, early_im] = rounded_product(V::load(voltages), gain);
                let [late_re, late_im] = rounded_product(V::load(&voltages[V::WIDTH / 2..]), gain);
                let (re, im) = (early_re.narrow_i32(late_re), early_im.narrow_i32(late_im));
                lanes::prefetch(voltages, SPECTRA, V::WIDTH);
                Complex { re, im }.into_samples().store_uncached(out);
            }
        }
        lanes::finish_uncached_stores();
    }
}

#[inline(always)]
fn rounded_product<V: Lanes>(voltages: V, [gain_re, gain_im]: [V; 2]) -> [V; 2] {
    let re = voltages.shift_left_i32(16).i32_to_f32();
    let im = voltages.and(V::splat_i32(!0xffff)).i32_to_f32();
    [
        re.mul_f32(gain_re).sub_f32(im.mul_f32(gain_im)).f32_to_i32(),
        re.mul_f32(gain_im).add_f32(im.mul_f32(gain_re)).f32_to_i32(),
    ]
}
