//! One channel's block from a whole array, for the tests and the benchmark of the per-channel kernels.

use kahn_dsp::{Ci8, SPECTRA, beamform};

/// A seeded source of samples.
pub struct Noise(pub u64);

impl Noise {
    /// A number from 0 up to `end`.
    pub fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((self.0 >> 32) * end) >> 32
    }

    fn polar(&mut self, radius: f32) -> (f32, f32) {
        let (sin, cos) = (self.below(1 << 24) as f32 / (1 << 24) as f32 * std::f32::consts::TAU).sin_cos();
        (radius * cos, radius * sin)
    }

    /// Gaussian samples with `rms` in each part; about 3% of the antennas are flagged.
    pub fn gaussian(&mut self, antennas: usize, rms: f32) -> Vec<Vec<Ci8>> {
        let flagged: Vec<_> = (0..antennas).map(|antenna| antenna > 0 && self.below(32) == 0).collect();
        block(antennas, |antenna, _| {
            let radius = (-2.0 * ((self.below(1 << 31) + 1) as f32 / (1u32 << 31) as f32).ln()).sqrt();
            let (re, im) = self.polar(if flagged[antenna] { 0.0 } else { rms * radius });
            [re, im].map(|part| part.round().clamp(-127.0, 127.0) as i8)
        })
    }

    /// Uniform samples at full scale.
    pub fn uniform(&mut self, antennas: usize) -> Vec<Vec<Ci8>> {
        block(antennas, |_, _| [(); 2].map(|()| (self.below(255) as i16 - 127) as i8))
    }

    /// Weights of magnitude 1 and any phase.
    pub fn weights(&mut self, count: usize) -> Vec<Ci8> {
        (0..count).map(|_| self.polar(1.0)).map(|(re, im)| beamform::quantize_weight(re, im)).collect()
    }
}

/// The block with `sample(antenna, time)` in it.
pub fn block(antennas: usize, mut sample: impl FnMut(usize, usize) -> [i8; 2]) -> Vec<Vec<Ci8>> {
    (0..antennas)
        .map(|antenna| (0..SPECTRA).map(|time| bytemuck::cast(sample(antenna, time))).collect())
        .collect()
}

/// A block as the kernels take it.
pub fn slices(block: &[Vec<Ci8>]) -> Vec<&[Ci8]> {
    block.iter().map(Vec::as_slice).collect()
}
