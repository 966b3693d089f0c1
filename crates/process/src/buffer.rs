//! The memory of tokens that don't fit in a word.
//!
//! It is counted by hand, and not with an `Arc`, for the sake of light stages: a short buffer is one allocation,
//! and a buffer with one owner is shared and dropped with no locked instruction.

#![allow(unsafe_code)]

use std::alloc::{Layout, alloc, alloc_zeroed, dealloc, handle_alloc_error};
use std::cell::Cell;
use std::fmt;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicUsize, fence};

use bytemuck::Pod;
use bytes::BufMut;
use bytes::buf::UninitSlice;

use crate::engine::heap::uncounted;

const LINE_BYTES: usize = 64;
/// Longer bytes live apart from their header, so that a power of two fills its allocation exactly.
const APART_FROM: usize = 1024;

struct Header {
    owners: AtomicUsize,
    len: usize,
    bytes: NonNull<u8>,
}

/// Reference-counted bytes. They are aligned to 8, or to 64 if there are more than 64.
pub struct Buffer(NonNull<Header>);

// SAFETY: the count is atomic, and the bytes are changed only through the `&mut` of their sole owner.
unsafe impl Send for Buffer {}
// SAFETY: as for `Send`.
unsafe impl Sync for Buffer {}

/// The block that holds the bytes, and where in it they start. Any space before them is the header's.
#[inline(always)]
fn layout(len: usize) -> (Layout, usize) {
    if len <= LINE_BYTES {
        return (Layout::new::<(Header, [u8; LINE_BYTES])>(), size_of::<Header>());
    }
    let offset = if len < APART_FROM { LINE_BYTES } else { 0 };
    (
        Layout::from_size_align(offset + len, LINE_BYTES).expect("a token fits in memory").pad_to_align(),
        offset,
    )
}

/// The blocks of buffers of up to a line, which are all alike. A light stage drops one and makes one in each
/// firing, and a call of the allocator costs as much as the rest of that.
struct Spares([Cell<Option<NonNull<u8>>>; 2]);

thread_local! {
    static SPARES: Spares = const { Spares([const { Cell::new(None) }; 2]) };
}

impl Spares {
    #[inline(always)]
    fn take() -> Option<NonNull<u8>> {
        SPARES.try_with(|spares| spares.0.iter().find_map(Cell::take)).ok()?
    }

    /// Returns whether there was room for it.
    #[inline(always)]
    fn keep(block: NonNull<u8>) -> bool {
        let keep =
            |spares: &Self| Some(spares.0.iter().find(|slot| slot.get().is_none())?.replace(Some(block)));
        matches!(SPARES.try_with(keep), Ok(Some(_)))
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        // SAFETY: each is an unused block with this layout.
        self.0
            .iter()
            .filter_map(Cell::take)
            .for_each(|block| unsafe { dealloc(block.as_ptr(), layout(0).0) });
    }
}

impl Buffer {
    /// Unless they are zeroed, the bytes must all be written before the buffer is read or shared.
    #[inline(always)]
    fn allocate(len: usize, is_zeroed: bool) -> Self {
        let (layout, offset) = layout(len);
        let spare = if len <= LINE_BYTES && !is_zeroed { Spares::take() } else { None };
        let block = spare.unwrap_or_else(|| {
            let _uncounted = uncounted();
            // SAFETY: the layout is never empty.
            let block = unsafe { if is_zeroed { alloc_zeroed(layout) } else { alloc(layout) } };
            NonNull::new(block).unwrap_or_else(|| handle_alloc_error(layout))
        });
        // SAFETY: the block has `offset + len` bytes.
        let header = Header { owners: AtomicUsize::new(1), len, bytes: unsafe { block.add(offset) } };
        if offset == 0 {
            let _uncounted = uncounted();
            return Self(NonNull::from(Box::leak(Box::new(header))));
        }
        // SAFETY: the block is aligned for a header, and has room for one before the bytes.
        unsafe { block.cast().write(header) };
        Self(block.cast())
    }

    /// # Safety
    /// It must have no other owner, and must not be used again.
    #[inline]
    unsafe fn free(header: NonNull<Header>) {
        // SAFETY: this undoes `allocate`, with the same layout.
        unsafe {
            let Header { bytes, len, .. } = *header.as_ref();
            if len <= LINE_BYTES && Spares::keep(header.cast()) {
                return;
            }
            let (layout, offset) = layout(len);
            let _uncounted = uncounted();
            if offset == 0 {
                drop(Box::from_raw(header.as_ptr()));
            }
            dealloc(bytes.sub(offset).as_ptr(), layout);
        }
    }

    #[inline(always)]
    fn header(&self) -> &Header {
        // SAFETY: it lives as long as any owner.
        unsafe { self.0.as_ref() }
    }

    #[inline(always)]
    fn is_unique(&mut self) -> bool {
        self.header().owners.load(Acquire) == 1
    }

    /// A buffer of `len` zero bytes.
    #[inline]
    pub fn zeroed(len: usize) -> Self {
        if len <= LINE_BYTES { Filling::new(len).finish() } else { Self::allocate(len, true) }
    }

    /// A copy of `bytes`.
    #[inline(always)]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut filling = Filling::new(bytes.len());
        filling.unfilled().write_copy_of_slice(bytes);
        filling.buffer
    }

    /// The bytes, copied first if the buffer is shared.
    #[inline(always)]
    pub fn make_mut(&mut self) -> &mut [u8] {
        if !self.is_unique() {
            *self = self.copy();
        }
        // SAFETY: the bytes are initialized, and this is their only owner.
        unsafe { std::slice::from_raw_parts_mut(self.header().bytes.as_ptr(), self.header().len) }
    }

    #[inline(never)]
    fn copy(&self) -> Self {
        Self::from_bytes(self)
    }

    /// A clone, which is quicker if there was only one owner.
    #[inline(always)]
    pub(crate) fn share(&mut self) -> Self {
        if !self.is_unique() {
            return self.clone();
        }
        self.header().owners.store(2, Relaxed);
        Self(self.0)
    }
}

impl Clone for Buffer {
    #[inline(always)]
    fn clone(&self) -> Self {
        // The count has 64 bits, so it cannot be made to overflow.
        self.header().owners.fetch_add(1, Relaxed);
        Self(self.0)
    }
}

impl Drop for Buffer {
    #[inline(always)]
    fn drop(&mut self) {
        if self.is_unique() || self.header().owners.fetch_sub(1, Release) == 1 {
            fence(Acquire);
            // SAFETY: this was the last owner, and the fence follows every other's use of the bytes.
            unsafe { Self::free(self.0) }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are initialized, and only a sole owner's `&mut` can change them.
        unsafe { std::slice::from_raw_parts(self.header().bytes.as_ptr(), self.header().len) }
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
    /// Only its first `filled` bytes are initialized.
    buffer: Buffer,
    filled: usize,
}

impl Filling {
    /// Room for exactly `len` bytes.
    #[inline(always)]
    pub fn new(len: usize) -> Self {
        Self { buffer: Buffer::allocate(len, false), filled: 0 }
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
    #[inline(always)]
    pub fn finish(mut self) -> Buffer {
        if self.has_remaining_mut() {
            self.unfilled().fill(MaybeUninit::new(0));
        }
        self.buffer
    }

    #[inline(always)]
    fn unfilled(&mut self) -> &mut [MaybeUninit<u8>] {
        let Header { bytes, len, .. } = *self.buffer.header();
        // SAFETY: the buffer has `len` bytes and no other owner, and `filled` is never more.
        unsafe { std::slice::from_raw_parts_mut(bytes.add(self.filled).as_ptr().cast(), len - self.filled) }
    }
}

// SAFETY: `chunk_mut` is always the `remaining_mut` bytes that follow those written.
unsafe impl BufMut for Filling {
    #[inline(always)]
    fn remaining_mut(&self) -> usize {
        self.buffer.header().len - self.filled
    }

    unsafe fn advance_mut(&mut self, count: usize) {
        assert!(count <= self.remaining_mut(), "a buffer cannot be filled past its end");
        self.filled += count;
    }

    fn chunk_mut(&mut self) -> &mut UninitSlice {
        UninitSlice::uninit(self.unfilled())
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
    fn owners_on_many_threads_never_see_each_others_changes() {
        for len in [0, 9, 64, 65, 1023, 1024, 5000] {
            let mut original = Buffer::from_bytes(&vec![7; len]);
            assert!(original.as_ptr().addr().is_multiple_of(if len > 64 { 64 } else { 8 }));
            let owners = [original.share(), original.share(), original.clone(), original];
            std::thread::scope(|scope| {
                for (value, mut owner) in (1..).zip(owners) {
                    scope.spawn(move || {
                        owner.make_mut().iter_mut().for_each(|byte| *byte += value);
                        assert_eq!(*owner, vec![7 + value; len]);
                    });
                }
            });
        }
    }

    #[test]
    #[should_panic]
    fn it_cannot_be_filled_past_its_end() {
        Filling::new(70).put_slice(&[1; 71]);
    }
}
