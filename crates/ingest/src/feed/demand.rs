//! How much of a stream its job will read.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::troubles::Troubles;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A job's say in what is fed to it. Each offset that it gives is at most `end`, or `None` while that is being decided.
pub trait Demand {
    /// How far the stream should be written.
    fn wanted(&self, end: u64) -> impl Future<Output = Result<Option<u64>>> + Send;

    /// How much of the stream, which is durable up to `end`, may be acknowledged.
    fn confirmed(&self, end: u64) -> impl Future<Output = Result<Option<u64>>> + Send;

    /// Whether there is no use in waiting for it to read more of the stream, which is durable up to `end`.
    fn is_waiting(&self, end: u64) -> impl Future<Output = bool> + Send;

    /// How many live sources it has.
    fn sources(&self) -> u64 {
        1
    }
}

/// The job will not read the stream from this offset on.
#[derive(Debug, thiserror::Error)]
#[error("the job takes no more than {0} bytes")]
pub struct Unwanted(pub u64);

pub struct Everything;

impl Demand for Everything {
    async fn wanted(&self, end: u64) -> Result<Option<u64>> {
        Ok(Some(end))
    }

    async fn confirmed(&self, end: u64) -> Result<Option<u64>> {
        Ok(Some(end))
    }

    async fn is_waiting(&self, _: u64) -> bool {
        true
    }
}

pub async fn decided<Answer: Future<Output = Result<Option<u64>>>>(
    troubles: &Troubles,
    ask: impl Fn() -> Answer,
) -> Result<u64> {
    loop {
        match troubles.persist(&ask).await? {
            Some(offset) => return Ok(offset),
            None => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}
