//! For how long to prefer others to one that has failed.

use std::ops::Add;
use std::time::Duration;

use crate::{Backoff, Span};

const FIRST_TERM: Duration = Duration::from_secs(15);

/// The health of one worker or server, on a clock of `Instant`s. It is never a ban: a suspect is used last.
#[derive(Clone, Copy, Debug)]
pub struct Suspicion<Instant, T = Duration> {
    until: Option<Instant>,
    terms: Backoff<T>,
}

impl<Instant: Copy + Ord + Add<T, Output = Instant>, T: Span> Suspicion<Instant, T> {
    /// The more it costs to try a suspect in vain, the longer its longest term should be.
    pub fn new(longest_term: T) -> Self {
        Self { until: None, terms: Backoff::between(FIRST_TERM, longest_term.duration()) }
    }

    /// It has failed. Failures during a term are taken for the same fault; the first after it earns twice as long.
    pub fn blame(&mut self, now: Instant) {
        if !self.holds(now) {
            self.until = Some(now + self.terms.pause());
        }
    }

    /// It has succeeded.
    pub fn clear(&mut self) {
        self.until = None;
        self.terms.reset();
    }

    /// Whether it is a suspect.
    pub fn holds(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// The end of its last term, unless it has succeeded since.
    pub fn until(&self) -> Option<Instant> {
        self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    #[test]
    fn one_fault_earns_one_term_however_many_calls_it_fails() {
        let mut suspicion = Suspicion::new(60 * SECOND);
        (0..5).for_each(|second| suspicion.blame(second * SECOND));
        assert!(suspicion.holds(14 * SECOND) && !suspicion.holds(15 * SECOND));
        suspicion.blame(20 * SECOND);
        assert_eq!(suspicion.until(), Some(50 * SECOND));
        suspicion.clear();
        assert!(!suspicion.holds(21 * SECOND));
    }
}
