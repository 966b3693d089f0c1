//! The rules by which every part of kahn deals with a peer, a store or a log that fails.
//!
//! - [`Latency`] says when a call is late.
//! - [`Backoff`] says when to make it again.
//! - [`Suspicion`] says for how long to prefer others.
//! - [`Whereabouts`] says which others are likely to fail with it.
//!
//! None reads a clock, so they serve the state machines and the code that does I/O alike.
//!
//! The design is explained in `journal/decisions/retries.md`.

#![forbid(unsafe_code)]

mod backoff;
mod domain;
mod latency;
mod suspicion;

use std::time::Duration;

pub use crate::backoff::Backoff;
pub use crate::domain::{Domains, Whereabouts};
pub use crate::latency::Latency;
pub use crate::suspicion::Suspicion;

/// A length of time: a [`Duration`], or the nanoseconds in which the state machines count.
pub trait Span: Copy {
    /// Converts from a `Duration`.
    fn from_duration(duration: Duration) -> Self;
    /// Converts to one.
    fn duration(self) -> Duration;
}

impl Span for Duration {
    fn from_duration(duration: Duration) -> Self {
        duration
    }

    fn duration(self) -> Duration {
        self
    }
}

impl Span for u64 {
    fn from_duration(duration: Duration) -> Self {
        duration.as_nanos() as u64
    }

    fn duration(self) -> Duration {
        Duration::from_nanos(self)
    }
}
