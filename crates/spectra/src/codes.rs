//! How a stream writes a value.
//!
//! The journal's gaps are zeros, and zero is a common value in a spectrum. So no value is written as zeros:
//!
//! | bits | a value is | what would be zeros | takes the code of | which becomes |
//! | --- | --- | --- | --- | --- |
//! | 4 | the `i8` `16 re + im + 8` | `-8i` | `-8 - 8i` | `-8 - 7i` |
//! | 8 | two `i8`, `re` and `im` | 0 | `-128i` | `-127i` |
//!
//! F-engines saturate before those last values. Both codes are nearly linear in the value, so the journal finds a fringe
//! in them, as it does in samples.

use kahn_vdif::Sample;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Spectra;
use crate::turn::Turner;

/// What is written in place of zeros.
const SPARE_BYTE: u8 = 0x80;
const SPARE_PAIR: u16 = 0x8000;

/// How a packet writes a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Coding {
    /// Two's complement. The real part comes first, or in the high four bits.
    Signed,
    /// Offset binary, as in VDIF. The real part comes first, or in the low four bits.
    Offset,
}

impl Spectra {
    /// Whether each part stands for half a step more than it says, as 8-bit VDIF's do.
    pub fn is_half_a_step_low(&self) -> bool {
        (self.coding, self.bits) == (Coding::Offset, 8)
    }

    /// Copies values from a packet to a stream.
    pub(crate) fn recode(&self, from: &[u8], to: &mut [u8]) {
        let avoid = |code: u8| code | if code == 0 { SPARE_BYTE } else { u8::from(code == SPARE_BYTE) };
        match (self.bits, self.coding) {
            (4, Coding::Signed) => to.iter_mut().zip(from).for_each(|(to, code)| *to = avoid(code ^ 0x08)),
            (4, Coding::Offset) => {
                to.iter_mut().zip(from).for_each(|(to, code)| *to = avoid(code.rotate_left(4) ^ 0x80));
            }
            (_, coding) => {
                let flip = if coding == Coding::Offset { 0x8080 } else { 0 };
                for (to, &code) in to.as_chunks_mut().0.iter_mut().zip(from.as_chunks().0) {
                    let value = u16::from_le_bytes(code) ^ flip;
                    *to = (value | if value == 0 { SPARE_PAIR } else { u16::from(value == SPARE_PAIR) << 8 })
                        .to_le_bytes();
                }
            }
        }
    }

    /// Reads a stream's values, and says whether all of them were heard. The others are 0.
    pub fn decode(&self, codes: &[u8], values: &mut [Sample]) -> bool {
        let (values, mut missing) = (bytemuck::cast_slice_mut::<_, [u8; 2]>(values), false);
        if self.bits == 4 {
            for (value, &code) in values.iter_mut().zip(codes) {
                missing |= code == 0;
                let code = if code == SPARE_BYTE { 0 } else { code | u8::from(code == 0) << 3 };
                *value = [(code as i8 >> 4) as u8, (code & 15).wrapping_sub(8)];
            }
        } else {
            for (value, &code) in values.iter_mut().zip(codes.as_chunks().0) {
                let code = u16::from_le_bytes(code);
                missing |= code == 0;
                *value = if code == SPARE_PAIR { 0 } else { code }.to_le_bytes();
            }
        }
        !missing
    }

    /// Gives `take` each channel's number and codes, from whole tiles of a stream.
    pub fn unpack(&self, tiles: &[u8], mut take: impl FnMut(usize, &[u8])) {
        let (run, wanted) = (self.tile() * self.value_bytes(), self.wanted());
        let mut take = |column, codes: &[u8]| take(column - wanted.start, codes);
        Turner::default().columns(tiles, run, self.stride, wanted.clone(), &mut take);
    }
}
