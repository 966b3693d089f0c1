//! Saying what keeps going wrong, without saying it too often.

use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A failure that passes sooner is not worth an event.
const REPORT_AFTER: Duration = Duration::from_secs(1);

/// Why a journal last could not be written for some time.
#[derive(Clone, Default)]
pub struct Troubles(watch::Sender<String>);

impl Troubles {
    pub fn subscribe(&self) -> watch::Receiver<String> {
        self.0.subscribe()
    }

    /// Repeats a call for as long as its failure may pass, and says why it waits.
    pub async fn persist<T, Call: Future<Output = Result<T>>>(
        &self,
        mut call: impl FnMut() -> Call,
    ) -> Result<T> {
        let (mut complaints, mut report_at) = (Complaints::default(), Some(Instant::now() + REPORT_AFTER));
        loop {
            match call().await {
                Err(error) if error.downcast_ref().is_some_and(kahn_store::Error::is_transient) => {
                    let trouble =
                        format!("nothing is acknowledged until the journal can be written: {error:#}");
                    complaints.make(&trouble);
                    if report_at.take_if(|due| Instant::now() >= *due).is_some() {
                        self.0.send_replace(trouble);
                    }
                    tokio::time::sleep(RETRY_AFTER).await;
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
