//! Picks one stream's samples out of packed bytes.

use crate::Sample;

/// The bit that turns an 8-bit offset-binary code into two's complement, and back.
pub const OFFSET_BINARY: u8 = 0x80;

/// How samples lie in a payload: time steps one after another, each with one sample of every stream.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    /// Bits in a real or an imaginary part: 1, 2, 4 or 8.
    pub bits: usize,
    /// Whether a sample has two parts.
    pub complex: bool,
    /// How many streams are interleaved.
    pub streams: usize,
    /// Flipped in an 8-bit code to make it two's complement. Narrower codes are always offset binary.
    pub sign_flip: u8,
}

impl Packing {
    /// The bits of one sample of every stream.
    pub fn step_bits(&self) -> usize {
        self.sample_bits() * self.streams
    }

    fn sample_bits(&self) -> usize {
        self.bits << usize::from(self.complex)
    }

    /// Fills `samples` with those of `stream`, from time step `first` of the payload on.
    pub fn unpack(&self, payload: &[u8], stream: usize, first: usize, samples: &mut [Sample]) {
        let first_bit = first * self.step_bits() + stream * self.sample_bits();
        let flip = self.sign_flip;
        match self.bits {
            8 if self.complex && self.streams == 1 => {
                let codes = &payload[first_bit / 8..][..size_of_val(samples)];
                for (part, code) in bytemuck::cast_slice_mut::<_, u8>(samples).iter_mut().zip(codes) {
                    *part = code ^ flip;
                }
            }
            8 if self.complex => {
                let (pairs, _) = payload[first_bit / 8..].as_chunks::<2>();
                for (sample, [re, im]) in samples.iter_mut().zip(pairs.iter().step_by(self.streams)) {
                    *sample = Sample { re: (re ^ flip) as i8, im: (im ^ flip) as i8 };
                }
            }
            8 => self.unpack_with(payload, first_bit, samples, |code| (code ^ flip) as i8),
            4 => self.unpack_with(payload, first_bit, samples, |code| (code & 15) as i8 - 8),
            // 10/3 is the nearest small ratio to 3.32, the best spacing of four levels for Gaussian noise.
            2 => self.unpack_with(payload, first_bit, samples, |code| [-10, -3, 3, 10][code as usize & 3]),
            _ => self.unpack_with(payload, first_bit, samples, |code| (code & 1) as i8 * 2 - 1),
        }
    }

    /// `level` is given a byte whose low bits are the code.
    fn unpack_with(
        &self,
        payload: &[u8],
        first_bit: usize,
        samples: &mut [Sample],
        level: impl Fn(u8) -> i8,
    ) {
        let part = |bit: usize| level(payload[bit / 8] >> (bit % 8));
        for (sample, bit) in samples.iter_mut().zip((first_bit..).step_by(self.step_bits())) {
            *sample = Sample { re: part(bit), im: if self.complex { part(bit + self.bits) } else { 0 } };
        }
    }
}
