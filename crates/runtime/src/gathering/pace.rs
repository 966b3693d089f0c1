//! How long a gatherer's puts take, by which others tell a slow gatherer from a slow store.

use std::time::Duration;

use tokio::time::Instant;

/// A gatherer that has had no put for this long may try again whether the store is quick.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Pace {
    under_way: usize,
    /// When a put last ended, or began while none was under way.
    moved_at: Option<Instant>,
    last: Duration,
}

impl Pace {
    pub fn begin(&mut self) -> Instant {
        if self.under_way == 0 {
            (self.last, self.moved_at) = (self.get(), Some(Instant::now()));
        }
        self.under_way += 1;
        Instant::now()
    }

    pub fn end(&mut self, start: Instant) {
        *self = Self { under_way: self.under_way - 1, moved_at: Some(Instant::now()), last: start.elapsed() };
    }

    /// One put that is stuck says nothing, while later ones pass.
    pub fn get(&self) -> Duration {
        let still = self.moved_at.map_or(MEMORY, |at| at.elapsed());
        match self.under_way {
            0 if still >= MEMORY => Duration::ZERO,
            0 => self.last,
            _ => self.last.max(still),
        }
    }
}
