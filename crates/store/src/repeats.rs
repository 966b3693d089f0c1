//! How many late calls a process may make a second time.
//!
//! A repeat helps when one call is stuck, and harms when the whole store is behind. So each costs a permit, which
//! comes back only if the repeat has proved its worth, or slowly as other calls succeed.
//!
//! A call is made again once it has stood still for clearly longer than recent calls of its kind and size
//! took: twice their mean, or the mean plus four deviations, and at least 0.25 s. A put is made again under
//! another key, since a slow server holds up its keys through every address. A proxy that buffers puts hides
//! their motion. So that an overloaded store behind one gets little more, a process has an allowance of two
//! repeats. It earns one back with ten calls that succeed, or at once when a repeat overtakes its first
//! attempt. With none left, one late call at a time is tried again every 10 s.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// What a process starts with, and what plain successes bring it back to.
const USUAL: usize = 2;
/// What it can save up while repeats keep helping.
const MOST: usize = 6;
const SUCCESSES_PER_REPEAT: usize = 10;

pub struct Repeats {
    permits: Semaphore,
    trial: Semaphore,
    successes: AtomicUsize,
}

pub enum Repeat<'a> {
    Paid,
    /// With no permit left, one call at a time may still find out whether the store is back.
    Trial {
        _turn: SemaphorePermit<'a>,
    },
}

impl Default for Repeats {
    fn default() -> Self {
        Self { permits: Semaphore::new(USUAL), trial: Semaphore::new(1), successes: AtomicUsize::new(0) }
    }
}

impl Repeats {
    /// Waits for a permit, or from `trial_at` on for a turn at a trial.
    pub async fn take(&self, trial_at: Instant) -> Repeat<'_> {
        let trial = async {
            sleep_until(trial_at).await;
            self.trial.acquire().await.expect("it is never closed")
        };
        tokio::select! { biased;
            Ok(permit) = self.permits.acquire() => {
                permit.forget();
                Repeat::Paid
            }
            _turn = trial => Repeat::Trial { _turn },
        }
    }

    /// For repeats that helped, or that left the store no work.
    pub fn give_back(&self, count: usize) {
        self.permits.add_permits(count.min(MOST.saturating_sub(self.permits.available_permits())));
    }

    pub fn note_success(&self) {
        let is_due = (self.successes.fetch_add(1, Relaxed) + 1).is_multiple_of(SUCCESSES_PER_REPEAT);
        if is_due && self.permits.available_permits() < USUAL {
            self.permits.add_permits(1);
        }
    }
}
