//! Trying again when the store is unavailable.

use std::time::Duration;

use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use crate::Result;

/// How long a call to the store is tried for, while it fails in a way that may pass.
#[derive(Clone, Copy, Debug)]
pub struct Patience(Duration);

impl Patience {
    pub(crate) const NONE: Self = Self(Duration::ZERO);
    /// Long enough for a store to fail over.
    pub const BRIEF: Self = Self(Duration::from_secs(15));
    /// For a command that runs all night.
    pub const ENDLESS: Self = Self(Duration::MAX);

    /// For an object that the log names. When a MinIO server dies, those that it had locked can't be read for up to
    /// two minutes, while all else works.
    pub fn for_object(self) -> Self {
        Self(self.0.max(Duration::from_secs(150)))
    }

    /// Repeats a call, with growing pauses, and warns of its first failure.
    pub async fn retry<T, F: Future<Output = Result<T>>>(self, call: impl Fn() -> F) -> Result<T> {
        let (start, mut has_warned, mut backoff) = (Instant::now(), false, Backoff::default());
        loop {
            match call().await {
                Err(error) if error.is_transient() && start.elapsed() < self.0 => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{error}; trying again");
                    }
                    sleep(backoff.pause()).await;
                }
                outcome => return outcome,
            }
        }
    }
}
