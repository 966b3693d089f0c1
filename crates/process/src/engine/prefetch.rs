//! Asking for memory before it is needed.

#![allow(unsafe_code)]

/// Starts to bring a value into the cache. After a long firing nothing of a shard is there any more, and the misses
/// for a few hundred channels can as well overlap.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>() + 63).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let line = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset.min(size_of::<T>() - 1));
        // SAFETY: every x86-64 has this instruction, which never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line) };
    }
    let _ = value;
}
