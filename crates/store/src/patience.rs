//! Trying again when the store is unavailable.

use std::time::Duration;

use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use crate::Result;

const LONGEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REFUSAL: Duration = Duration::from_secs(30);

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

    /// Like [`Patience::retry`], but a bucket that has restarted is given the time to take writes again. MinIO serves
    /// reads some 17 s before that.
    pub async fn retry_put<T, F: Future<Output = Result<T>>>(self, put: impl Fn() -> F) -> Result<T> {
        let start = Instant::now();
        match self.retry(&put).await {
            Err(error) if error.is_unavailable() && start.elapsed() < LONGEST_REFUSAL => {
                Self(LONGEST_REFUSAL.saturating_sub(start.elapsed())).retry(put).await
            }
            outcome => outcome,
        }
    }

    /// Repeats a call without end, and rests for a tenth of the wait so far. It is for opening a store, which a whole
    /// cluster may try while that is being set up.
    pub async fn await_store<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
        let (start, call) = (Instant::now(), &call);
        let rested = || async move {
            sleep((start.elapsed() / 10).min(LONGEST_REST).mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            call().await
        };
        Self::ENDLESS.retry(rested).await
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_put_outlasts_the_refusals_of_a_restarted_bucket_and_no_more() {
        use crate::error::Kind::{Full, Unavailable};
        for (kind, seconds, succeeds) in
            [(Unavailable, 20, true), (Unavailable, 40, false), (Full, 20, false)]
        {
            let start = Instant::now();
            let put = || async move {
                let is_back = start.elapsed().as_secs() >= seconds;
                is_back.then_some(()).ok_or(crate::Error::new(kind, "the store", "it refuses"))
            };
            assert_eq!(Patience::BRIEF.retry_put(put).await.is_ok(), succeeds);
        }
    }

    /// The store takes 200 calls a second and refuses the rest, and `init` needs a second in which it refuses none.
    #[tokio::test(start_paused = true)]
    async fn six_hundred_waiting_workers_soon_leave_the_store_room() {
        let calls = Cell::new(0);
        let open = || async {
            calls.set(calls.get() + 1);
            Err::<(), _>(crate::Error::unavailable("the store", "slow down"))
        };
        let workers = futures_util::future::join_all((0..600).map(|_| Patience::await_store(open)));
        let init = async {
            sleep(Duration::from_secs(1)).await;
            while calls.take() > 200 {
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            _ = workers => unreachable!("they wait without end"),
            room = tokio::time::timeout(Duration::from_secs(60), init) => room.unwrap(),
        }
    }
}
