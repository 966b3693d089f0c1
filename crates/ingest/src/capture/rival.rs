//! Knowing, through the log, that a capture which cannot be asked holds frames.
//!
//! A gap takes no put, so a capture that hears nothing could go on while the store holds up one that hears all. So one
//! whose frames do not reach the journal leaves signs in a log of the lane's own, which take no put either.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::peer::GIVE_UP_AFTER;
use crate::lane::Writer;
use crate::replica::{Replica, State};

pub const SIGN_EVERY: Duration = Duration::from_millis(250);
/// If looks are further apart, the log may have been down for the other capture too.
const LONGEST_ABSENCE: Duration = Duration::from_millis(1500);

/// By writer: how many signs it has left, and how many bytes it held at the last.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Signs(BTreeMap<u64, (u64, u64)>);

impl State for Signs {
    type Change = (u64, (u64, u64));

    fn apply(&mut self, (writer, sign): Self::Change) {
        self.0.insert(writer, sign);
    }
}

struct Seen {
    signs: Signs,
    looked_at: Instant,
    /// When another writer last may have signed, and what it then held.
    last: Option<(Instant, u64)>,
}

pub struct Rival {
    log: Arc<Replica<Signs>>,
    writer: u64,
    seen: Mutex<Seen>,
}

impl Rival {
    pub async fn open(writer: &Writer) -> Result<Self> {
        let log = Replica::<Signs>::open(
            writer.lane.store.named_log(&format!("{}-signs", writer.lane.name)).await?,
        )
        .await?;
        log.make().await?;
        let seen = Seen { signs: log.view().state.clone(), looked_at: Instant::now(), last: None };
        Ok(Self { log, writer: writer.id, seen: seen.into() })
    }

    pub async fn sign(&self, held: u64) -> Result<()> {
        let count = |signs: &Signs| signs.0.get(&self.writer).map_or(0, |it| it.0);
        self.log.change(|signs| Ok(Some((self.writer, (count(signs) + 1, held))))).await
    }

    /// How many bytes the other capture may hold that the journal lacks. Call it often.
    pub async fn held(&self) -> Result<u64> {
        let seen = &mut *self.seen.lock().await;
        self.log.refresh().await?;
        let (signs, now) = (self.log.view().state.clone(), Instant::now());
        let news =
            signs.0.iter().filter(|(it, sign)| **it != self.writer && seen.signs.0.get(it) != Some(sign));
        let unknown = (now - seen.looked_at > LONGEST_ABSENCE).then_some(u64::MAX);
        let last = news.map(|(_, sign)| sign.1).max().or(unknown).map(|held| (now, held)).or(seen.last);
        *seen = Seen { signs, looked_at: now, last };
        Ok(last.filter(|(at, _)| now - *at < GIVE_UP_AFTER).map_or(0, |(_, held)| held))
    }
}
