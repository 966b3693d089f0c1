//! Keeping a thread and its Python on one core, since they take turns.
//!
//! Left alone, the kernel wakes each on another, idle core. That core must first be woken itself, and has none of the
//! tokens in its cache.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::child::Child;

/// The kernel cannot move either away from a busy core while they are held, so this often one firing is left to it.
/// Firings that take longer are thus all left to it.
const HELD_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Handoff {
    /// The core that Python is held to.
    held: Option<usize>,
    freed_at: Option<Instant>,
}

/// This thread stays on its core until this is dropped.
pub struct Together(CpuSet);

impl Handoff {
    pub fn begin(&mut self, python: &Child) -> Option<Together> {
        let (allowed, core) = (sched_getaffinity(None).ok()?, sched_getcpu());
        if self.freed_at.is_none_or(|time| time.elapsed() >= HELD_FOR) || core >= CpuSet::MAX_CPU {
            self.freed_at = Some(Instant::now());
            self.held.take().inspect(|_| python.set_cores(&allowed));
            return None;
        }
        let mut own = CpuSet::new();
        own.set(core);
        if self.held.replace(core) != Some(core) {
            python.set_cores(&own);
        }
        sched_setaffinity(None, &own).ok().map(|()| Together(allowed))
    }
}

impl Drop for Together {
    fn drop(&mut self) {
        _ = sched_setaffinity(None, &self.0);
    }
}
