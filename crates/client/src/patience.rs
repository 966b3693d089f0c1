//! Trying again when the store is unavailable.

use std::time::{Duration, Instant};

/// How long a call to the store is tried for.
#[derive(Clone, Copy, Debug)]
pub struct Patience(Duration);

impl Patience {
    /// Long enough for a store to fail over.
    pub const BRIEF: Self = Self(Duration::from_secs(15));
    pub const ENDLESS: Self = Self(Duration::MAX);

    /// For an object that the log names. When a MinIO server dies, those that it had locked can't be read for up to
    /// two minutes, while all else works.
    pub fn for_object(self) -> Self {
        Self(self.0.max(Duration::from_secs(150)))
    }

    pub async fn retry<T, F>(self, call: impl Fn() -> F) -> kahn_store::Result<T>
    where
        F: Future<Output = kahn_store::Result<T>>,
    {
        let (start, mut has_warned) = (Instant::now(), false);
        loop {
            match call().await {
                Err(error) if error.is_transient() && start.elapsed() < self.0 => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{error}; trying again");
                    }
                    let pause = start.elapsed().clamp(Duration::from_millis(20), Duration::from_secs(1));
                    tokio::time::sleep(pause).await;
                }
                outcome => return outcome,
            }
        }
    }
}
