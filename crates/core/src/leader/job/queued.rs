//! The weight in each process's queues. Checkpoints leave out what can be written again, so only readings show it.

use kahn_protocol::time::{SECOND, Time};

/// A run is taken to need what the one before it had, for this long after its first reading.
const REBUILDING_TIME: Time = 30 * SECOND;
/// A total that has risen by less than this between two readings is steady.
const LEAST_RISE: u64 = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct Queued {
    /// By process: in the latest reading, and in the last of earlier runs.
    latest: Vec<u64>,
    earlier: Vec<u64>,
    /// When the present run was first read.
    first_at: Option<Time>,
    pub is_steady: bool,
}

impl Queued {
    pub fn note_reading(&mut self, now: Time, queued: Vec<u64>) {
        let total = |bytes: &[u64]| bytes.iter().sum::<u64>();
        self.is_steady = self.first_at.is_some() && total(&queued) < total(&self.latest) + LEAST_RISE;
        if now >= *self.first_at.get_or_insert(now) + REBUILDING_TIME {
            self.earlier.clear();
        }
        self.latest = queued;
    }

    pub fn note_restart(&mut self) {
        let earlier = (0..self.latest.len().max(self.earlier.len())).map(|index| self.of(index)).collect();
        *self = Self { earlier, ..Self::default() };
    }

    pub fn of(&self, process: usize) -> u64 {
        self.latest.get(process).max(self.earlier.get(process)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_counts_while_later_runs_rebuild_it() {
        let mut queued = Queued::default();
        queued.note_reading(0, vec![100 << 20, 0]);
        queued.note_restart();
        queued.note_restart();
        queued.note_reading(60 * SECOND, vec![0, 0]);
        queued.note_reading(61 * SECOND, vec![10 << 20, 5]);
        assert_eq!((queued.of(0), queued.of(1), queued.is_steady), (100 << 20, 5, false));
        queued.note_reading(90 * SECOND, vec![10 << 20, 5]);
        assert_eq!((queued.of(0), queued.is_steady), (10 << 20, true));
    }
}
