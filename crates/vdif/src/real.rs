//! Turns real samples into half as many complex ones, which cover the same band.

use crate::Sample;

/// Taps on each side of the Hilbert transformer, which has one for every second real sample.
const TAPS: usize = 32;

/// The real samples that [`real_to_complex`] needs before its first, and after its last.
pub const REAL_MARGIN: usize = 2 * TAPS;

/// Outputs made at once, whose sums stay in the nearest cache.
const RUN: usize = 512;

/// Fills `out` from real samples of `bits` bits, as they were unpacked. `real` has two for each, and
/// [`REAL_MARGIN`] more at each end. `first` is the number of `out[0]`, counted from an instant that all antennas
/// share. The middle of the band moves to zero frequency, and nothing is delayed.
///
/// # Panics
/// If `real` has another length.
pub fn real_to_complex(real: &[Sample], bits: usize, first: u64, out: &mut [Sample]) {
    assert_eq!(real.len(), 2 * (out.len() + REAL_MARGIN));
    // Narrow samples are raised to a deviation of about 16, or rounding the result would add much noise.
    let gain: f32 = match bits {
        1 => 16.0,
        2 => 3.0,
        4 => 5.0,
        _ => 1.0,
    };
    // The window is a polynomial, so that the taps have the same bits on every machine.
    let taps: [f32; TAPS] = std::array::from_fn(|tap| {
        let distance = (2 * tap + 1) as f32;
        let welch = 1.0 - distance * distance / (REAL_MARGIN * REAL_MARGIN) as f32;
        gain * welch * welch * std::f32::consts::FRAC_2_PI / distance
    });
    let (pairs, _) = real.as_chunks::<2>();
    for (start, out) in (0..).step_by(RUN).zip(out.chunks_mut(RUN)) {
        let (pairs, mut odd, mut sums) = (&pairs[start..], [0.0; RUN + 2 * TAPS], [0.0_f32; RUN]);
        odd.iter_mut().zip(pairs).for_each(|(odd, pair)| *odd = f32::from(pair[1].re));
        for (distance, tap) in taps.into_iter().enumerate() {
            let (before, after) = (&odd[TAPS - 1 - distance..], &odd[TAPS + distance..]);
            for ((sum, before), after) in sums.iter_mut().zip(before).zip(after) {
                *sum += tap * (before - after);
            }
        }
        let parts = pairs[TAPS..].iter().map(|pair| gain * f32::from(pair[0].re)).zip(sums);
        for ((out, (re, im)), number) in out.iter_mut().zip(parts).zip(first + start as u64..) {
            let sign = if number % 2 == 0 { 1.0 } else { -1.0 };
            *out = Sample { re: rounded(sign * re), im: rounded(sign * im) };
        }
    }
}

/// `as` saturates, and is far quicker than `round` where that has no instruction.
fn rounded(part: f32) -> i8 {
    (part + 0.5_f32.copysign(part)) as i8
}

#[cfg(test)]
mod tests {
    use std::f64::consts::TAU;

    use super::*;

    #[test]
    fn a_tone_keeps_its_amplitude_and_phase_and_has_no_image() {
        // In turns for each real sample, across all but the outer 3% of the band.
        for frequency in [0.015, 0.1, 0.25, 0.35, 0.485] {
            let phase = |tick: usize| TAU * frequency * (tick as f64 - REAL_MARGIN as f64 + 6.0) + 1.0;
            let tone = |tick| Sample { re: (100.0 * phase(tick).cos()).round() as i8, im: 0 };
            let mut out = [Sample::default(); 1300];
            real_to_complex(&Vec::from_iter((0..2 * (1300 + REAL_MARGIN)).map(tone)), 8, 3, &mut out);
            for (index, sample) in out.iter().enumerate() {
                let (im, re) = (TAU * (frequency - 0.25) * 2.0 * (index + 3) as f64 + 1.0).sin_cos();
                let error = (f64::from(sample.re) - 100.0 * re).hypot(f64::from(sample.im) - 100.0 * im);
                assert!(error < 3.0, "{error} at {frequency}");
            }
        }
    }
}
