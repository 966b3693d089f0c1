//! How long to pause before another try.

use std::marker::PhantomData;
use std::time::Duration;

use crate::Span;

/// Pauses that double with each failure in a row, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff<T = Duration> {
    first: Duration,
    longest: Duration,
    next: Duration,
    unit: PhantomData<T>,
}

/// A blip costs hardly anything, and the end of a long outage is noticed within a heartbeat.
impl<T: Span> Default for Backoff<T> {
    fn default() -> Self {
        Self::between(Duration::from_millis(25), Duration::from_millis(500))
    }
}

impl<T: Span> Backoff<T> {
    /// For tries that cost more than a call.
    pub fn new(first: T, longest: T) -> Self {
        Self::between(first.duration(), longest.duration())
    }

    pub(crate) fn between(first: Duration, longest: Duration) -> Self {
        assert!(!first.is_zero() && first <= longest, "pauses grow");
        Self { first, longest, next: first, unit: PhantomData }
    }

    /// Counts a failure, and returns the pause that follows it.
    pub fn pause(&mut self) -> T {
        let doubled = self.longest.min(2 * self.next);
        T::from_duration(std::mem::replace(&mut self.next, doubled))
    }

    /// A try has succeeded.
    pub fn reset(&mut self) {
        self.next = self.first;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_limit_and_a_success_forgets_them() {
        let mut backoff = Backoff::new(10_u64, 50);
        assert_eq!([(); 5].map(|()| backoff.pause()), [10, 20, 40, 50, 50]);
        backoff.reset();
        assert_eq!(backoff.pause(), 10);
    }
}
