//! A lossless code for 8-bit samples of noise, most of which fit in six bits.
//!
//! Each row of 2,048 bytes starts with a tag. A silent row has nothing more, and a loud one is copied. Any other
//! has the low six bits of each byte plus 32, and then a list of the bytes that need their top two bits too.

use wide::u8x32;

const ROW: usize = 2048;
const LANES: usize = 32;
/// The low bits of four vectors go into three.
const GROUP: usize = 4 * LANES;
const LOW_BITS_BYTES: usize = ROW / 4 * 3;
/// With more exceptions than this a row is shorter as it is.
const MOST_EXCEPTIONS: usize = 253;
/// Lower tags count a row's exceptions.
const SILENT: u8 = 254;
const PLAIN: u8 = 255;
const BIAS: u8 = 32;

/// Appends the packed form of `samples`, which is the same on every CPU.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn pack_samples(samples: &[u8], packed: &mut Vec<u8>) {
    let (rows, rest) = samples.as_chunks::<ROW>();
    let mut low = [0; LOW_BITS_BYTES];
    // There is room for one more group's, since the count is checked only between groups.
    let mut exceptions = [[0; 2]; MOST_EXCEPTIONS + GROUP];
    for row in rows {
        if row.iter().all(|&byte| byte == 0) {
            packed.push(SILENT);
            continue;
        }
        let count = pack_row(row, &mut low, &mut exceptions);
        if count > MOST_EXCEPTIONS {
            packed.push(PLAIN);
            packed.extend_from_slice(row);
        } else {
            packed.push(count as u8);
            packed.extend_from_slice(&low);
            packed.extend_from_slice(exceptions[..count].as_flattened());
        }
    }
    packed.extend_from_slice(rest);
}

/// An exception is a place in the row, with the byte's top two bits above it.
#[inline(always)]
fn pack_row(row: &[u8; ROW], low: &mut [u8; LOW_BITS_BYTES], exceptions: &mut [[u8; 2]]) -> usize {
    let mut count = 0;
    let groups = row.as_chunks::<GROUP>().0.iter().zip(low.as_chunks_mut::<{ 3 * LANES }>().0);
    for (index, (group, low)) in groups.enumerate() {
        let biased = group.map(|byte| byte.wrapping_add(BIAS));
        for part in 0..3 {
            for lane in 0..LANES {
                let top = (biased[3 * LANES + lane] << (2 + 2 * part)) & 0xc0;
                low[part * LANES + lane] = biased[part * LANES + lane] & 0x3f | top;
            }
        }
        let mut wide = 0u128;
        for (part, &vector) in biased.as_chunks::<LANES>().0.iter().enumerate() {
            let mask = u8x32::from(vector).saturating_add(u8x32::splat(64)).to_bitmask();
            wide |= u128::from(mask) << (part * LANES);
        }
        while wide != 0 {
            let at = wide.trailing_zeros() as usize;
            exceptions[count] =
                ((index * GROUP + at) as u16 | u16::from(biased[at] >> 6) << 14).to_le_bytes();
            (count, wide) = (count + 1, wide & (wide - 1));
        }
        if count > MOST_EXCEPTIONS {
            break;
        }
    }
    count
}

/// Undoes [`pack_samples`], into zeroed memory of the samples' length.
///
/// # Panics
/// If `packed` is of another length of samples.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub fn unpack_samples(mut packed: &[u8], samples: &mut [u8]) {
    let mut take = |bytes: usize| packed.split_off(..bytes).expect("packed samples are cut short");
    let (rows, rest) = samples.as_chunks_mut::<ROW>();
    for row in rows {
        match take(1)[0] {
            SILENT => {}
            PLAIN => row.copy_from_slice(take(ROW)),
            count => {
                let lows = take(LOW_BITS_BYTES).as_chunks::<{ 3 * LANES }>().0;
                for (group, low) in row.as_chunks_mut::<GROUP>().0.iter_mut().zip(lows) {
                    unpack_group(low, group);
                }
                for &exception in take(2 * usize::from(count)).as_chunks().0 {
                    let exception = u16::from_le_bytes(exception);
                    let byte = &mut row[usize::from(exception) % ROW];
                    *byte = byte.wrapping_add(((exception >> 14) as u8) << 6);
                }
            }
        }
    }
    rest.copy_from_slice(take(rest.len()));
}

#[inline(always)]
fn unpack_group(low: &[u8; 3 * LANES], group: &mut [u8; GROUP]) {
    let low = *low;
    for index in 0..3 * LANES {
        group[index] = (low[index] & 0x3f).wrapping_sub(BIAS);
    }
    for lane in 0..LANES {
        let top = |part: usize| (low[part * LANES + lane] & 0xc0) >> (2 + 2 * part);
        group[3 * LANES + lane] = (top(0) | top(1) | top(2)).wrapping_sub(BIAS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Roughly normal, with this deviation.
    fn noise(length: usize, deviation: f32) -> Vec<u8> {
        let mut random = fastrand::Rng::with_seed(length as u64);
        let mut sample = || (0..12).map(|_| random.f32()).sum::<f32>() - 6.0;
        (0..length).map(|_| (sample() * deviation).round() as i8 as u8).collect()
    }

    fn packed_length(samples: &[u8]) -> usize {
        let (mut packed, mut unpacked) = (vec![], vec![0; samples.len()]);
        pack_samples(samples, &mut packed);
        unpack_samples(&packed, &mut unpacked);
        assert!(unpacked == samples);
        packed.len()
    }

    #[test]
    fn any_bytes_come_back_exactly() {
        for length in [0, 1, ROW - 1, ROW, 3 * ROW + 77] {
            for deviation in [0.0, 0.2, 12.0, 20.0, 21.0, 22.0, 60.0, 1000.0] {
                assert!(packed_length(&noise(length, deviation)) <= length + length / ROW);
            }
        }
        for exceptions in MOST_EXCEPTIONS - 1..MOST_EXCEPTIONS + 4 {
            let mut row = [1; ROW];
            row[ROW - exceptions..].iter_mut().zip((32..224).cycle()).for_each(|(byte, wide)| *byte = wide);
            packed_length(&row);
        }
    }

    #[test]
    fn noise_takes_three_quarters_and_silence_nothing() {
        assert!(packed_length(&noise(10 * ROW, 12.0)) < 10 * ROW * 78 / 100);
        assert_eq!(packed_length(&[0; 10 * ROW]), 10);
    }
}
