//! Tied-array power beams of one frequency channel.

use crate::{Ci8, Isa, SPECTRA};

/// Spectra summed in one value of a beam.
pub const SPECTRA_PER_POWER: usize = 16;

/// Values of a beam in one block.
pub const POWERS: usize = SPECTRA / SPECTRA_PER_POWER;

/// The integer that stands for a weight of 1, and the largest that either part of a weight may be.
pub const WEIGHT_SCALE: i8 = 63;

/// The nearest integer weight to one of magnitude 1 at most.
pub fn quantize_weight(re: f32, im: f32) -> Ci8 {
    let [re, im] = [re, im].map(|part| libm::rintf(part.clamp(-1.0, 1.0) * f32::from(WEIGHT_SCALE)) as i8);
    Ci8 { re, im }
}

/// The most that [`form_beams`] keeps allocated in each thread that calls it.
pub fn scratch_bytes(antennas: usize, beams: usize) -> usize {
    (antennas + 64) * (beams + 64) * 8
}

/// Forms the beams of one block, given as [`SPECTRA`] samples for each antenna.
///
/// `weights` holds one weight for each antenna, beam after beam. A beam's voltage is the sum over antennas of
/// `weight * sample`, with no conjugate. `powers` gets [`POWERS`] values for each beam, beam after beam: the
/// squared magnitudes of [`SPECTRA_PER_POWER`] voltages, summed exactly and then rounded.
pub fn form_beams(_isa: Isa, antennas: &[&[Ci8]], weights: &[Ci8], powers: &mut [f32]) {
    for (weights, powers) in weights.chunks(antennas.len()).zip(powers.chunks_mut(POWERS)) {
        let mut voltages = [[0i32; 2]; SPECTRA];
        for (w, samples) in weights.iter().zip(antennas) {
            for ([re, im], x) in voltages.iter_mut().zip(*samples) {
                *re += w.re as i32 * x.re as i32 - w.im as i32 * x.im as i32;
                *im += w.re as i32 * x.im as i32 + w.im as i32 * x.re as i32;
            }
        }
        for (power, voltages) in powers.iter_mut().zip(voltages.chunks(SPECTRA_PER_POWER)) {
            *power = voltages.as_flattened().iter().map(|&v| i64::from(v).pow(2)).sum::<i64>() as f32;
        }
    }
}
