//! Saying what keeps going wrong, without saying it too often.

use std::fmt::Display;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use kahn_retry::Backoff;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A failure that passes sooner is not worth an event.
const REPORT_AFTER: Duration = Duration::from_secs(1);
/// A call that has had no answer for this long counts as failing.
const SILENCE: Duration = Duration::from_secs(4);

/// Whether a journal's writes are held up.
#[derive(Default)]
pub struct Trouble {
    held_writes: usize,
    cause: String,
}

impl Trouble {
    /// Why, while they are.
    pub fn cause(&self) -> Option<&str> {
        (self.held_writes > 0).then_some(&self.cause)
    }
}

#[derive(Clone, Default)]
pub struct Troubles(watch::Sender<Trouble>);

/// Counts as held up until it is dropped.
struct HeldWrite<'a>(&'a watch::Sender<Trouble>);

impl Drop for HeldWrite<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|trouble| trouble.held_writes -= 1);
    }
}

impl Troubles {
    pub fn subscribe(&self) -> watch::Receiver<Trouble> {
        self.0.subscribe()
    }

    /// Repeats a call for as long as its failure may pass, and says why it waits. The call must wait for
    /// nothing but the store.
    pub async fn persist<T, Call: Future<Output = Result<T>>>(
        &self,
        mut call: impl FnMut() -> Call,
    ) -> Result<T> {
        let (mut complaints, report_at, mut held) =
            (Complaints::default(), Instant::now() + REPORT_AFTER, None);
        let mut complain = |why: String| {
            let cause = format!("nothing is acknowledged until the journal can be written: {why}");
            complaints.make(&cause);
            if Instant::now() >= report_at {
                self.0.send_modify(|trouble| {
                    (trouble.held_writes, trouble.cause) = (trouble.held_writes + 1, cause)
                });
                held.replace(HeldWrite(&self.0));
            }
        };
        let mut backoff = Backoff::default();
        loop {
            let mut attempt = pin!(call());
            let outcome = match timeout(SILENCE, &mut attempt).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    complain("the store does not answer".into());
                    attempt.await
                }
            };
            match outcome {
                Err(error) if error.downcast_ref().is_some_and(kahn_store::Error::is_transient) => {
                    complain(format!("{error:#}"));
                    sleep(backoff.pause()).await;
                }
                outcome => return outcome,
            }
        }
    }
}

/// Warns of something that keeps happening, once in a while.
#[derive(Default)]
pub struct Complaints {
    last: Option<Instant>,
    unsaid: u64,
}

impl Complaints {
    const EVERY: Duration = Duration::from_secs(10);

    pub fn make(&mut self, complaint: impl Display) {
        if self.last.is_some_and(|last| last.elapsed() < Self::EVERY) {
            self.unsaid += 1;
            return;
        }
        match self.unsaid {
            0 => tracing::warn!("{complaint}"),
            more => tracing::warn!("{complaint} (and {more} more since the last warning)"),
        }
        *self = Self { last: Some(Instant::now()), unsaid: 0 };
    }
}
