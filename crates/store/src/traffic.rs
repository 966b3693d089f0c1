//! What this process has asked of buckets.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static CALLS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_call(bytes: usize) {
    CALLS.fetch_add(1, Relaxed);
    BYTES.fetch_add(bytes as u64, Relaxed);
}

/// The calls that this process has made to buckets, and the bytes that it has offered in them. Repeats and failures count.
pub fn traffic() -> (u64, u64) {
    (CALLS.load(Relaxed), BYTES.load(Relaxed))
}
