//! Having one process of a cluster do something at a time, without the log.
//!
//! Each period of the date has an object, which one process can make. It keeps the others out for that period and the
//! next. Dates that are far apart defeat this, so it may spare work, but must guard no data.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use object_store::PutMode;
use tokio::time::sleep;

use crate::Result;
use crate::error::optional;
use crate::objects::Objects;

/// Does the work, unless another process that uses this folder is at it.
pub async fn alone(folder: &Objects, period: Duration, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut turn = Turn { folder, period, id: fastrand::u64(..).to_string().into(), held: Vec::new() };
    let done = async {
        if !turn.take().await? {
            return Ok(());
        }
        let keep = async {
            loop {
                sleep(period / 2).await;
                _ = turn.take().await;
            }
        };
        tokio::select! {
            done = work => done,
            never = keep => never,
        }
    }
    .await;
    for name in &turn.held {
        folder.delete(name).await?;
    }
    done
}

struct Turn<'a> {
    folder: &'a Objects,
    period: Duration,
    id: Bytes,
    held: Vec<String>,
}

impl Turn<'_> {
    async fn take(&mut self) -> Result<bool> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().div_duration_f64(self.period) as u64;
        let name = now.to_string();
        self.folder.put_in_place(&name, self.id.clone(), PutMode::Create).await?;
        if optional(self.folder.get(&name, None).await)?.as_ref() != Some(&self.id) {
            return Ok(false);
        }
        self.held.push(name);
        let mut others = self.folder.sizes("").await?;
        others.retain(|name, _| !self.held.contains(name));
        for other in others.keys() {
            if other.parse().is_ok_and(|then: u64| then.abs_diff(now) <= 1) {
                return Ok(false);
            }
            self.folder.delete(other).await?;
        }
        Ok(true)
    }
}
