//! mimalloc, with a count of the bytes that it is asked for.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_void;

use kahn_process::engine::heap;
use libmimalloc_sys as mi;
use rustix::mm::{Advice, madvise};

/// A thread reports what it allocates in lumps of this size, to keep off a shared counter.
const LUMP_BYTES: usize = 64 << 10;
/// Every block is aligned to this.
const WORD: usize = size_of::<usize>();
/// Up to this size mimalloc looks for an aligned block by itself.
const SMALL_BYTES: usize = 1024;
/// A longer block that grows is moved this much at a time.
const MOVE_BYTES: usize = 1 << 20;

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

thread_local! {
    /// What this thread may allocate before it next reports. Its first allocation is reported.
    static UNTIL_REPORT: Cell<usize> = const { Cell::new(0) };
}

/// Counts a new block that replaces `freed` bytes. Returns whether it may be allocated.
#[inline]
fn admit(bytes: usize, freed: usize) -> bool {
    let growth = bytes as i64 - freed as i64;
    heap::count(growth);
    let left = UNTIL_REPORT.get().checked_sub(bytes);
    UNTIL_REPORT.set(left.unwrap_or(LUMP_BYTES));
    let is_admitted = left.is_some() || super::before_allocating((LUMP_BYTES + bytes) as u64);
    if !is_admitted {
        heap::count(-growth);
    }
    is_admitted
}

/// Copies a block, and gives its pages back as it goes, so that a vector that doubles is never resident twice.
///
/// # Safety
/// Both are `len` bytes long and apart, and `from` is not read again.
unsafe fn move_bytes(from: *mut u8, to: *mut u8, len: usize) {
    let page = rustix::param::page_size();
    let mut done = 0;
    while done < len {
        let end = len.min((from.addr() + done + MOVE_BYTES) / page * page - from.addr());
        let whole = (from.addr() + done).next_multiple_of(page) - from.addr();
        // SAFETY: all of this lies within the blocks, and only whole pages that have been copied are dropped.
        unsafe {
            to.add(done).copy_from_nonoverlapping(from.add(done), end - done);
            if whole + page <= end {
                _ = madvise(from.add(whole).cast(), (end - whole) / page * page, Advice::LinuxDontNeed);
            }
        }
        done = end;
    }
}

/// Asked for an alignment, mimalloc adds it to the size, which makes a 64 KiB token take 80 KiB. But its
/// plain blocks are nearly always aligned already.
#[inline]
fn allocate(
    layout: Layout,
    plain: unsafe extern "C" fn(usize) -> *mut c_void,
    aligned: unsafe extern "C" fn(usize, usize) -> *mut c_void,
) -> *mut u8 {
    if !admit(layout.size(), 0) {
        return std::ptr::null_mut();
    }
    // SAFETY: mimalloc takes any size and any power of two, and the block that is freed is its own.
    unsafe {
        if layout.align() <= WORD || layout.size() > SMALL_BYTES {
            let block = plain(layout.size());
            if block.addr() & (layout.align() - 1) == 0 {
                return block.cast();
            }
            mi::mi_free(block);
        }
        aligned(layout.size(), layout.align()).cast()
    }
}

// SAFETY: every block comes from mimalloc, with the size and alignment asked for. `admit` neither
// allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocate(layout, mi::mi_malloc, mi::mi_malloc_aligned)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        allocate(layout, mi::mi_zalloc, mi::mi_zalloc_aligned)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        heap::count(-(layout.size() as i64));
        // SAFETY: the caller gives a live block of this allocator's.
        unsafe { mi::mi_free(block.cast()) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !admit(size, layout.size()) {
            return std::ptr::null_mut();
        }
        // SAFETY: as for `dealloc`. A block that is moved is shorter than the new one, and is then freed.
        unsafe {
            if layout.size() <= 2 * MOVE_BYTES || size <= mi::mi_usable_size(block.cast()) {
                return mi::mi_realloc_aligned(block.cast(), size, layout.align()).cast();
            }
            let grown = mi::mi_malloc_aligned(size, layout.align()).cast::<u8>();
            if !grown.is_null() {
                move_bytes(block, grown, layout.size());
                mi::mi_free(block.cast());
            }
            grown
        }
    }
}

/// Stops mimalloc giving free memory back each second, for the kernel to clear it again.
pub(super) fn keep_free_memory() {
    /// `mi_option_purge_delay`, which the bindings leave out. With "never", [`collect`] would do nothing.
    const PURGE_DELAY: mi::mi_option_t = 15;
    const DAY_MILLISECONDS: std::ffi::c_long = 86_400_000;
    // SAFETY: this option is a plain number that may change at any time.
    unsafe { mi::mi_option_set(PURGE_DELAY, DAY_MILLISECONDS) }
}

/// Frees this thread's empty pages for others to use, and with `all` gives free memory back to the system.
pub(super) fn collect(all: bool) {
    // SAFETY: `mi_collect` has no preconditions, and touches only memory that is free.
    unsafe { mi::mi_collect(all) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_vector_keeps_its_bytes_as_it_grows() {
        let mut words = Vec::new();
        for len in [300_001, 700_003, 3_000_000] {
            words.reserve_exact(len - words.len());
            words.extend(words.len()..len);
            assert!(words.iter().copied().eq(0..len));
        }
    }

    #[test]
    fn blocks_are_aligned_and_tokens_are_not_padded() {
        for size in [1, 8, 192, 1024, 1025, 1088, 5000, 20 << 10, 64 << 10, 600_000] {
            for align in [1, 8, 16, 64, 4096] {
                let layout = Layout::from_size_align(size, align).unwrap();
                // SAFETY: the layout is not empty, and each block is read within its size and freed once.
                unsafe {
                    for block in [(); 8].map(|()| ALLOCATOR.alloc_zeroed(layout)) {
                        assert!(block.addr().is_multiple_of(align) && *block.add(size - 1) == 0);
                        assert!(size != 64 << 10 || mi::mi_usable_size(block.cast()) == size);
                        let block = ALLOCATOR.realloc(block, layout, 3 * size);
                        assert!(block.addr().is_multiple_of(align));
                        ALLOCATOR.dealloc(block, Layout::from_size_align(3 * size, align).unwrap());
                    }
                }
            }
        }
    }
}
