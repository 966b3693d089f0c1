//! The memory of tokens that don't fit in a word.
//!
//! It is counted by hand, and not with an `Arc`, for the sake of light stages: a short buffer is one allocation,
//! and a buffer with one owner is shared and dropped with no locked instruction.

#![allow(unsafe_code)]

mod spares;

use std::alloc::{Layout, alloc, alloc_zeroed, dealloc, handle_alloc_error};
use std::fmt;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicUsize, fence};

use bytemuck::Pod;
use bytes::BufMut;
use bytes::buf::UninitSlice;

pub use self::spares::renew_spares;
use crate::engine::heap::uncounted;

const LINE_BYTES: usize = 64;
/// Longer bytes live apart from their header, so that a power of two fills its allocation exactly.
const APART_FROM: usize = 1024;

struct Header {
    owners: AtomicUsize,
    len: usize,
    bytes: NonNull<u8>,
    /// While it is a spare, the one below it.
    below: Option<NonNull<Header>>,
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

/// Copies a token. A call of `memcpy` would cost more than a short one's bytes do.
#[inline(always)]
pub(crate) fn copy_bytes(from: &[u8], to: &mut [MaybeUninit<u8>]) {
    #[inline(always)]
    fn copy<Word: Pod>(from: &[u8], to: &mut [MaybeUninit<u8>], at: usize) {
        // Through a number, or the compiler joins these copies into one call again.
        let word: Word = bytemuck::pod_read_unaligned(&from[at..][..size_of::<Word>()]);
        to[at..][..size_of::<Word>()].write_copy_of_slice(bytemuck::bytes_of(&word));
    }
    match from.len() {
        len @ 8..=16 => [0, len - 8].into_iter().for_each(|at| copy::<u64>(from, to, at)),
        len @ 17..=32 => [0, len - 16].into_iter().for_each(|at| copy::<u128>(from, to, at)),
        len @ 33..=64 => [0, 16, len - 32, len - 16].into_iter().for_each(|at| copy::<u128>(from, to, at)),
        _ => _ = to.write_copy_of_slice(from),
    }
}

impl Buffer {
    /// The bytes must all be written before the buffer is read or shared.
    #[inline(always)]
    fn unwritten(len: usize) -> Self {
        Self::spare(len).unwrap_or_else(|| Self::allocate(len, false))
    }

    #[inline(always)]
    fn spare(len: usize) -> Option<Self> {
        let mut header = spares::take(len)?;
        // SAFETY: nothing else refers to a spare, and its block has room for this length.
        let fields = unsafe { header.as_mut() };
        (fields.owners, fields.len) = (AtomicUsize::new(1), len);
        Some(Self(header))
    }

    /// As [`Buffer::unwritten`] unless it is zeroed, but never a spare.
    #[inline(never)]
    fn allocate(len: usize, is_zeroed: bool) -> Self {
        let _uncounted = uncounted();
        spares::begin();
        let (layout, offset) = layout(len);
        // SAFETY: the layout is never empty.
        let block = unsafe { if is_zeroed { alloc_zeroed(layout) } else { alloc(layout) } };
        let block = NonNull::new(block).unwrap_or_else(|| handle_alloc_error(layout));
        // SAFETY: the block has `offset + len` bytes.
        let bytes = unsafe { block.add(offset) };
        let header = Header { owners: AtomicUsize::new(1), len, bytes, below: None };
        if offset == 0 {
            return Self(NonNull::from(Box::leak(Box::new(header))));
        }
        // SAFETY: the block is aligned for a header, and has room for one before the bytes.
        unsafe { block.cast().write(header) };
        Self(block.cast())
    }

    /// # Safety
    /// It must have no other owner, and must not be used again.
    #[inline(never)]
    unsafe fn free(header: NonNull<Header>) {
        let _uncounted = uncounted();
        // SAFETY: this undoes `allocate`, with the same layout.
        unsafe {
            let Header { bytes, len, .. } = *header.as_ref();
            let (layout, offset) = layout(len);
            if offset == 0 {
                drop(Box::from_raw(header.as_ptr()));
            }
            dealloc(bytes.sub(offset).as_ptr(), layout);
        }
    }

    /// Moves the bytes to wherever the allocator now has room.
    pub(crate) fn relocate(&mut self) {
        let mut filling = Filling { buffer: Self::allocate(self.len(), false), filled: 0 };
        filling.put_slice(self);
        *self = filling.finish();
    }

    #[inline(always)]
    fn header(&self) -> &Header {
        // SAFETY: it lives as long as any owner.
        unsafe { self.0.as_ref() }
    }

    #[inline(always)]
    pub(crate) fn prefetch_header(&self) {
        crate::engine::prefetch(self.header());
    }

    #[inline(always)]
    fn is_unique(&mut self) -> bool {
        self.header().owners.load(Acquire) == 1
    }

    /// How many buffers have these very bytes just now, itself included.
    #[doc(hidden)]
    pub fn owners(&self) -> usize {
        self.header().owners.load(Relaxed)
    }

    /// A buffer of `len` zero bytes.
    #[inline]
    pub fn zeroed(len: usize) -> Self {
        Self::spare(len)
            .map_or_else(|| Self::allocate(len, true), |buffer| Filling { buffer, filled: 0 }.finish())
    }

    /// A buffer of `len` bytes that hold whatever was last in that memory.
    pub(crate) fn for_overwrite(len: usize) -> Self {
        let buffer = Self::unwritten(len);
        // SAFETY: it does nothing. But the compiler must take it to have written the bytes, as for all it knows it
        // has, so from here on they have fixed values.
        unsafe {
            std::arch::asm!("/* {} */", in(reg) buffer.header().bytes.as_ptr(), options(nostack, preserves_flags));
        }
        buffer
    }

    /// A copy of `bytes`.
    #[inline(always)]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut filling = Filling::new(bytes.len());
        copy_bytes(bytes, &mut filling.unfilled()[..bytes.len()]);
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
            unsafe {
                if !spares::keep(self.0) {
                    Self::free(self.0);
                }
            }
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
        Self { buffer: Buffer::unwritten(len), filled: 0 }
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
