//! Removes a digitizer's small offset, such as the half step of 8-bit VDIF. All antennas have the same one, so it
//! would correlate like a strong source, even if it is too small to show in one block. So a block's mean always goes.

use kahn_dsp::{CHANNELS, Ci16, SPECTRA};

/// The most power of an offset, over the noise of one of 256 channels. More is interference, which is left to be flagged.
const STRONGEST: i64 = 2;

/// Takes a block's voltages as `[channel][spectrum]`.
pub fn remove(voltages: &mut [Ci16]) {
    const COUNT: i64 = SPECTRA as i64;
    let channels = voltages.len() / SPECTRA;
    let strongest = STRONGEST * channels.div_ceil(CHANNELS) as i64;
    // A constant lands in the middle of the band, or at its edge if the samples were real.
    for channel in [channels / 2, 0] {
        let row = &mut voltages[channel * SPECTRA..][..SPECTRA];
        let (mut re, mut im, mut power) = (0, 0, 0);
        for [real, imaginary] in row.iter().map(|voltage| [voltage.re, voltage.im].map(i64::from)) {
            (re, im, power) = (re + real, im + imaginary, power + real * real + imaginary * imaginary);
        }
        let steady = (re * re + im * im) / COUNT;
        let noise = power - steady;
        if steady <= strongest * noise {
            let [re, im] = [re, im].map(|sum| (sum + COUNT / 2).div_euclid(COUNT) as i16);
            for voltage in row {
                *voltage = Ci16 { re: voltage.re.saturating_sub(re), im: voltage.im.saturating_sub(im) };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left of an offset on noise of power 20,000, in the middle channel.
    fn left_of(offset: i16) -> i16 {
        let noisy = |index: usize| [-100, 100].map(|noise| Ci16 { re: offset + noise, im: noise })[index % 2];
        let mut voltages = Vec::from_iter((0..CHANNELS * SPECTRA).map(noisy));
        remove(&mut voltages);
        voltages[CHANNELS / 2 * SPECTRA].re + 100
    }

    #[test]
    fn offsets_of_any_size_go_and_tones_stay() {
        assert_eq!([15, -40, 128, 450].map(left_of), [0, 0, 0, 450]);
    }
}
