//! Buffers that a thread has dropped, kept by length for the next that it makes.
//!
//! A stage mostly drops one token and makes one. The allocator costs as much as all the rest of a light firing, hands
//! out memory that has left the cache, and keeps its lists in that memory too.

use std::cell::Cell;
use std::ptr::NonNull;

use super::{Buffer, Header, LINE_BYTES};
use crate::engine::prefetch;

const LISTS: usize = 64;
/// What a thread keeps unless it calls [`renew_spares`].
const USUAL_BYTES: usize = 256 << 10;
const LONGEST: usize = 256 << 10;
/// About what a buffer takes beyond its length.
const OVERHEAD_BYTES: usize = 2 * LINE_BYTES;

/// Spares of one length, or in the first list, of any length up to a line. The last to be dropped is on top.
struct List {
    top: Cell<Option<NonNull<Header>>>,
    len: Cell<usize>,
}

struct Spares {
    /// The bytes that it may still keep. That is 0 unless [`CLEANUP`] is sure to run.
    room: Cell<usize>,
    has_begun: Cell<bool>,
    lists: [List; LISTS],
}

/// Frees the spares when their thread ends.
struct Cleanup;

thread_local! {
    // It has no destructor, so that reaching it takes no check.
    static SPARES: Spares = const {
        let lists = [const { List { top: Cell::new(None), len: Cell::new(0) } }; LISTS];
        Spares { room: Cell::new(0), has_begun: Cell::new(false), lists }
    };
    static CLEANUP: Cleanup = const { Cleanup };
}

impl Spares {
    /// The list for a length, and the length of its blocks.
    #[inline(always)]
    fn list(&self, len: usize) -> (&List, usize) {
        if len <= LINE_BYTES {
            return (&self.lists[0], LINE_BYTES);
        }
        let hash = (len as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - LISTS.ilog2());
        (&self.lists[(hash as usize).max(1)], len)
    }

    fn clear(&self, room: usize) {
        for list in &self.lists {
            while let Some(header) = list.top.get() {
                // SAFETY: a spare is live, and has no owner but its list.
                unsafe {
                    list.top.set(header.as_ref().below);
                    Buffer::free(header);
                }
            }
        }
        self.room.set(room);
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        SPARES.with(|spares| spares.clear(0));
    }
}

/// Frees the buffers that this thread has kept for new tokens, and lets it keep so many bytes of them from now on.
pub fn renew_spares(bytes: usize) {
    SPARES.with(|spares| {
        spares.has_begun.set(true);
        spares.clear(CLEANUP.try_with(|_| bytes).unwrap_or(0));
    });
}

/// A thread keeps no spares until it has shown a use for them.
#[inline]
pub(super) fn begin() {
    if !SPARES.with(|spares| spares.has_begun.get()) {
        renew_spares(USUAL_BYTES);
    }
}

/// A buffer with room for this length, to which nothing else refers.
#[inline(always)]
pub(super) fn take(len: usize) -> Option<NonNull<Header>> {
    SPARES.with(|spares| {
        let (list, len) = spares.list(len);
        let header = list.top.get().filter(|_| len == LINE_BYTES || list.len.get() == len)?;
        // SAFETY: a spare is live, and belongs to this thread alone.
        let below = unsafe { header.as_ref().below };
        if let Some(below) = below.filter(|_| len > LINE_BYTES) {
            // SAFETY: so is the one below.
            prefetch(unsafe { &below.as_ref().below });
        }
        list.top.set(below);
        spares.room.set(spares.room.get() + len + OVERHEAD_BYTES);
        Some(header)
    })
}

/// Returns whether there was room for it.
///
/// # Safety
/// It must be live and have no owner, and if it is kept it must not be used again.
#[inline(always)]
pub(super) unsafe fn keep(mut header: NonNull<Header>) -> bool {
    // SAFETY: the caller's promise.
    let fields = unsafe { header.as_mut() };
    SPARES.with(|spares| {
        let (list, len) = spares.list(fields.len);
        let fits = len == LINE_BYTES || len <= LONGEST && (list.top.get().is_none() || list.len.get() == len);
        let Some(room) = spares.room.get().checked_sub(len + OVERHEAD_BYTES).filter(|_| fits) else {
            return false;
        };
        spares.room.set(room);
        list.len.set(len);
        fields.below = list.top.replace(Some(header));
        true
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_buffer_serves_the_next_of_its_length_within_the_limit() {
        renew_spares(1 << 20);
        let lengths = Vec::from_iter((0..400).map(|index| index * 7));
        drop(Vec::from_iter(lengths.iter().map(|&len| Buffer::from_bytes(&vec![9; len]))));
        assert!(lengths.iter().all(|&len| *Buffer::zeroed(len) == vec![0; len]));

        renew_spares(2 * (5000 + OVERHEAD_BYTES));
        let buffers = [(); 3].map(|()| Buffer::zeroed(5000));
        let kept = [buffers[1].0, buffers[0].0];
        drop(buffers);
        let again = [(); 2].map(|()| Buffer::zeroed(5000));
        assert_eq!((again.each_ref().map(|buffer| buffer.0), take(5000)), (kept, None));
    }
}
