//! The allocator, and keeping what it holds back from counting against `--memory`.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Below this, huge pages round too much memory up.
const HUGE_PAGES_FROM: u64 = 1 << 30;

pub(crate) fn configure(memory: u64) {
    if memory < HUGE_PAGES_FROM
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!("huge pages cannot be turned off: {error}");
    }
}

/// Gives this thread's freed memory back to the system: all of it, or what has lain unused for a while.
pub(crate) fn give_back(all: bool) {
    // SAFETY: `mi_collect` has no preconditions, and touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(all) }
}

/// The process's resident size.
pub(crate) fn resident() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
