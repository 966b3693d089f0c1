//! What this process has asked of buckets.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static CALLS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);
static REPEATED: AtomicU64 = AtomicU64::new(0);

/// Notes that bytes which were on their way to the store are sent again.
pub fn count_repeat(bytes: usize) {
    REPEATED.fetch_add(bytes as u64, Relaxed);
}

pub(crate) fn count_call(bytes: usize) {
    CALLS.fetch_add(1, Relaxed);
    BYTES.fetch_add(bytes as u64, Relaxed);
}

/// The calls that this process has made to buckets, repeats and failures included, the bytes that it has offered in them, and
/// the bytes of its [repeats](count_repeat).
pub fn traffic() -> [u64; 3] {
    [&CALLS, &BYTES, &REPEATED].map(|count| count.load(Relaxed))
}
