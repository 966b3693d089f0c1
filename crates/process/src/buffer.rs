//! The memory of long tokens.

use std::fmt;
use std::mem::MaybeUninit;
use std::ops::Deref;

use bytemuck::{Pod, Zeroable};
use bytes::BufMut;
use bytes::buf::UninitSlice;
use triomphe::Arc;

const LINE_BYTES: usize = 64;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE_BYTES]);

#[derive(Clone)]
struct Lines {
    lines: Vec<Line>,
    len: usize,
}

/// Reference-counted bytes, aligned to 64. The count lives apart from the bytes, so that a buffer whose
/// size is a power of two fills its allocation exactly.
#[derive(Clone)]
pub struct Buffer(Arc<Lines>);

impl Buffer {
    /// A buffer of `len` zero bytes.
    pub fn zeroed(len: usize) -> Self {
        Self(Arc::new(Lines { lines: bytemuck::zeroed_vec(len.div_ceil(LINE_BYTES)), len }))
    }

    /// A copy of `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut filling = Filling::new(bytes.len());
        filling.put_slice(bytes);
        filling.finish()
    }

    /// The bytes, copied first if the buffer is shared.
    #[inline(always)]
    pub fn make_mut(&mut self) -> &mut [u8] {
        let Lines { lines, len } = Arc::make_mut(&mut self.0);
        &mut bytemuck::cast_slice_mut(lines)[..*len]
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.0.lines)[..self.0.len]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}

/// A [`Buffer`] that is written from its start to its end, and so needs no clearing first.
pub struct Filling {
    /// Empty until it is finished: the bytes are in its spare capacity.
    lines: Vec<Line>,
    filled: usize,
    len: usize,
}

#[allow(unsafe_code)]
impl Filling {
    /// Room for exactly `len` bytes.
    #[inline]
    pub fn new(len: usize) -> Self {
        Self { lines: Vec::with_capacity(len.div_ceil(LINE_BYTES)), filled: 0, len }
    }

    /// Writes as many elements as there is room for.
    #[inline(always)]
    pub(crate) fn put_each<T: Pod>(&mut self, mut next: impl FnMut() -> T) {
        let bytes = self.remaining_mut() / size_of::<T>() * size_of::<T>();
        for place in self.unfilled()[..bytes].chunks_exact_mut(size_of::<T>()) {
            place.write_copy_of_slice(bytemuck::bytes_of(&next()));
        }
        self.filled += bytes;
    }

    /// The buffer, in which whatever was not written is zero.
    #[inline]
    pub fn finish(mut self) -> Buffer {
        self.unfilled().fill(MaybeUninit::new(0));
        // SAFETY: these lines are within the capacity. Their first `filled` bytes were written, and the rest just now.
        unsafe { self.lines.set_len(self.len.div_ceil(LINE_BYTES)) };
        Buffer(Arc::new(Lines { lines: self.lines, len: self.len }))
    }

    /// From the first unwritten byte to the end of the last line.
    #[inline]
    fn unfilled(&mut self) -> &mut [MaybeUninit<u8>] {
        let lines = &mut self.lines.spare_capacity_mut()[..self.len.div_ceil(LINE_BYTES)];
        // SAFETY: it is the same memory, and a line is nothing but bytes.
        let bytes = unsafe { std::slice::from_raw_parts_mut(lines.as_mut_ptr().cast(), size_of_val(lines)) };
        &mut bytes[self.filled..]
    }
}

#[allow(unsafe_code)]
// SAFETY: `chunk_mut` is always the `remaining_mut` bytes that follow those written.
unsafe impl BufMut for Filling {
    fn remaining_mut(&self) -> usize {
        self.len - self.filled
    }

    unsafe fn advance_mut(&mut self, count: usize) {
        assert!(count <= self.remaining_mut(), "a buffer cannot be filled past its end");
        self.filled += count;
    }

    fn chunk_mut(&mut self) -> &mut UninitSlice {
        let remaining = self.remaining_mut();
        UninitSlice::uninit(&mut self.unfilled()[..remaining])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_not_written_is_zero() {
        for (len, written) in [(0, 0), (1, 1), (64, 64), (200, 70), (200, 0)] {
            drop(Buffer::from_bytes(&vec![9; len]));
            let mut filling = Filling::new(len);
            filling.put_bytes(7, written);
            assert_eq!(filling.remaining_mut(), len - written);
            assert_eq!(*filling.finish(), [vec![7; written], vec![0; len - written]].concat());
        }
    }

    #[test]
    #[should_panic]
    fn it_cannot_be_filled_past_its_end() {
        Filling::new(70).put_slice(&[1; 71]);
    }
}
