//! How much of the heap a process holds.
//!
//! The program's allocator tells each thread's count of every block that it gives or takes back. A process's heap is
//! the sum of the changes during calls of its code. Tokens and queues are left out, since one process allocates them
//! and another frees them.
//!
//! The design is explained in `journal/decisions/heaps.md`.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// More than any thread allocates.
const UNLIMITED: i64 = i64::MAX / 2;

thread_local! {
    /// What the running process may still allocate before it passes its limit.
    static ROOM: Cell<i64> = const { Cell::new(UNLIMITED) };
}

static CHILDREN: AtomicU64 = AtomicU64::new(0);

/// Tells how much is resident in all the programs that kinds have started.
pub fn note_children(bytes: u64) {
    CHILDREN.store(bytes, Relaxed);
}

/// What [`note_children`] was last told. It counts against the worker's memory.
pub fn children() -> u64 {
    CHILDREN.load(Relaxed)
}

static HAS_ROOM: OnceLock<fn(u64) -> bool> = OnceLock::new();

/// Sets the function that answers [`has_room_for_children`].
pub fn set_room_for_children(has_room: fn(u64) -> bool) {
    _ = HAS_ROOM.set(has_room);
}

/// Whether kinds' programs may together hold so much more than was declared. Outside a worker they always may.
pub fn has_room_for_children(undeclared: u64) -> bool {
    HAS_ROOM.get().is_none_or(|has_room| has_room(undeclared))
}

/// Tells this thread's count of bytes that were allocated, or freed if they are negative.
#[inline(always)]
pub fn count(bytes: i64) {
    ROOM.set(ROOM.get().wrapping_sub(bytes));
}

/// Whether this thread runs a process that has passed its [`Heap`]'s limit.
pub fn is_past_limit() -> bool {
    ROOM.get() < 0
}

/// Puts the thread's count back when it is dropped.
#[must_use]
pub(crate) struct Uncounted(i64);

/// Leaves what happens in the rest of a scope out of the count.
#[inline(always)]
pub(crate) fn uncounted() -> Uncounted {
    Uncounted(ROOM.replace(UNLIMITED))
}

impl Drop for Uncounted {
    #[inline(always)]
    fn drop(&mut self) {
        ROOM.set(self.0);
    }
}

/// One process's count.
#[derive(Debug)]
pub struct Heap {
    held: i64,
    limit: i64,
}

impl Heap {
    /// An empty heap. Past `limit`, the allocator may refuse what would take the worker over its cap.
    pub fn new(limit: u64) -> Self {
        Self { held: 0, limit: limit.min(UNLIMITED as u64) as i64 }
    }

    /// What it has allocated and not freed. Memory that it handed to another thread still counts.
    pub fn bytes(&self) -> u64 {
        self.held.max(0) as u64
    }

    /// Runs some of the process's code.
    #[inline]
    pub fn measure<T>(&mut self, call: impl FnOnce() -> T) -> T {
        self.measure_within(self.limit, call)
    }

    /// As [`Heap::measure`], for a call that briefly takes more than the process will hold.
    pub fn measure_unlimited<T>(&mut self, call: impl FnOnce() -> T) -> T {
        self.measure_within(UNLIMITED, call)
    }

    #[inline]
    fn measure_within<T>(&mut self, limit: i64, call: impl FnOnce() -> T) -> T {
        let _outside = Uncounted(ROOM.replace(limit - self.held));
        let outcome = call();
        self.held = limit - ROOM.get();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heap_counts_only_its_own_calls() {
        let mut heap = Heap::new(100);
        count(1000);
        heap.measure(|| {
            count(70);
            let _uncounted = uncounted();
            count(500);
            assert!(!is_past_limit());
        });
        assert!(heap.measure(|| (count(40), is_past_limit()).1));
        assert!(!is_past_limit());
        heap.measure(|| count(-30));
        assert_eq!(heap.bytes(), 80);
    }
}
