//! The copy in the corner turn.

use bytemuck::cast_slice;
use bytes::BufMut;
use bytes::buf::UninitSlice;

use crate::{Ci8, SPECTRA};

const ROW_BYTES: usize = SPECTRA * size_of::<Ci8>();

/// Appends one channel of each block, where a block is `[channel][spectrum]`, and starts to fetch the next.
///
/// A packer's packets are too many to stay in the cache, so where it can it writes straight to memory, which saves
/// reading what it will overwrite.
///
/// # Panics
///
/// Unless `packet` has room for all of them in one piece.
pub fn gather_channel(blocks: &[&[Ci8]], channel: usize, packet: &mut impl BufMut) {
    let bytes = blocks.len() * ROW_BYTES;
    fill(blocks, channel, &mut packet.chunk_mut()[..bytes]);
    // SAFETY: `fill` has written a row for each block.
    unsafe { packet.advance_mut(bytes) };
}

/// Runs none of the caller's code, so nothing touches `room` between the uncached stores and their fence.
fn fill(blocks: &[&[Ci8]], channel: usize, room: &mut UninitSlice) {
    struct Fence;
    impl Drop for Fence {
        fn drop(&mut self) {
            crate::lanes::finish_uncached_stores();
        }
    }

    let _fence = Fence;
    for (index, block) in blocks.iter().enumerate() {
        let row = cast_slice(&block[channel * SPECTRA..][..SPECTRA]);
        copy_row(row, &mut room[index * ROW_BYTES..][..ROW_BYTES]);
    }
}

fn copy_row(row: &[u8], room: &mut UninitSlice) {
    assert!(row.len() == ROW_BYTES && room.len() == ROW_BYTES);
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__m128i, _mm_stream_si128};

        let to = room.as_mut_ptr().cast::<__m128i>();
        if to.is_aligned() {
            for (index, line) in row.as_chunks::<64>().0.iter().enumerate() {
                crate::lanes::prefetch(line, row.len(), 64);
                for (part, value) in bytemuck::cast::<_, [__m128i; 4]>(*line).into_iter().enumerate() {
                    // SAFETY: the place is aligned, and no further into `room` than the value is into `row`.
                    unsafe { _mm_stream_si128(to.add(4 * index + part), value) };
                }
            }
            return;
        }
    }
    room.copy_from_slice(row);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_follow_each_other_at_any_alignment() {
        let bytes: Vec<u8> = (0..12 * SPECTRA).map(|index| (index % 251) as u8).collect();
        let blocks: Vec<_> = cast_slice::<_, Ci8>(&bytes).chunks(3 * SPECTRA).collect();
        let rows = [&bytes[4 * SPECTRA..6 * SPECTRA], &bytes[10 * SPECTRA..]].concat();
        for skipped in 0..17 {
            let mut memory = vec![0; skipped + rows.len()];
            gather_channel(&blocks, 2, &mut &mut memory[skipped..]);
            assert_eq!(memory[skipped..], rows);
        }
    }
}
