//! The copy in the corner turn.

use bytemuck::cast_slice;
use bytes::BufMut;

use crate::{Ci8, SPECTRA};

/// Appends one channel of each block, where a block is `[channel][spectrum]`, and starts to fetch the next.
///
/// A station's packets are too many to stay in the cache, so where it can it writes straight to memory, which saves
/// reading what it will overwrite.
pub fn gather_channel<'a>(blocks: impl Iterator<Item = &'a [Ci8]>, channel: usize, packet: &mut impl BufMut) {
    for block in blocks {
        append(cast_slice(&block[channel * SPECTRA..][..SPECTRA]), packet);
    }
    crate::lanes::finish_uncached_stores();
}

fn append(row: &[u8], packet: &mut impl BufMut) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__m128i, _mm_stream_si128};

        let room = packet.chunk_mut();
        let to = room.as_mut_ptr().cast::<__m128i>();
        if room.len() >= row.len() && to.is_aligned() {
            for (index, line) in row.as_chunks::<64>().0.iter().enumerate() {
                crate::lanes::prefetch(line, row.len(), 64);
                for (part, value) in bytemuck::cast::<_, [__m128i; 4]>(*line).into_iter().enumerate() {
                    // SAFETY: the place is aligned, and no further into `room` than the value is into `row`.
                    unsafe { _mm_stream_si128(to.add(4 * index + part), value) };
                }
            }
            // SAFETY: a row is whole lines, so this many bytes have just been written.
            return unsafe { packet.advance_mut(row.len()) };
        }
    }
    packet.put_slice(row);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_follow_each_other_at_any_alignment() {
        let bytes: Vec<u8> = (0..12 * SPECTRA).map(|index| (index % 251) as u8).collect();
        let blocks = cast_slice::<_, Ci8>(&bytes).chunks(3 * SPECTRA);
        let rows = [&bytes[4 * SPECTRA..6 * SPECTRA], &bytes[10 * SPECTRA..]].concat();
        for skipped in 0..17 {
            let mut memory = vec![0; skipped + rows.len()];
            gather_channel(blocks.clone(), 2, &mut &mut memory[skipped..]);
            assert_eq!(memory[skipped..], rows);
        }
    }
}
