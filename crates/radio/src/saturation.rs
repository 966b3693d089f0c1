//! Saturated samples are no good for visibilities, but the brightest pulses consist of them. So they travel as far as
//! the beamformer, with a mark on each row of one antenna, channel and block.

use bytemuck::{cast_slice, cast_slice_mut, fill_zeroes};
use kahn_dsp::{Ci8, SPECTRA};
use kahn_process::Token;

use crate::elements::Sample;

/// Takes the place of a row's first sample. Calibration clips to ±127, so it never gives this.
const MARK: Ci8 = Ci8 { re: i8::MIN, im: 0 };

pub fn mark(row: &mut [Ci8]) {
    row[0] = MARK;
}

/// The saturated rows among a channel's packets, each as its packet and its first sample.
pub struct SaturatedRows(Vec<(usize, usize)>);

impl SaturatedRows {
    /// Finds them, and puts zeros in place of their marks.
    pub fn unmark(packets: &mut [Token<Sample>]) -> Self {
        let mut rows = Vec::new();
        for (number, packet) in packets.iter_mut().enumerate() {
            for first in (0..packet.len()).step_by(SPECTRA) {
                if cast_slice::<_, Ci8>(packet)[first] == MARK {
                    cast_slice_mut(packet.make_mut())[first] = Ci8::default();
                    rows.push((number, first));
                }
            }
        }
        Self(rows)
    }

    /// Whether most antennas are saturated, as by the sky. A few would only drown what the others hear.
    pub fn are_most_of(&self, antennas: usize) -> bool {
        2 * self.0.len() > antennas
    }

    pub fn zero(&self, packets: &mut [Token<Sample>]) {
        for &(packet, first) in &self.0 {
            fill_zeroes(&mut packets[packet].make_mut()[first..][..SPECTRA]);
        }
    }
}
