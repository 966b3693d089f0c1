//! Having an etcd that has reached its quota take writes again.
//!
//! It stays full until its history is compacted, each member's file is rewritten, and its alarm is taken back. None of
//! that deletes a key, and an etcd that is still too large raises the alarm again.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::messages::{Alarm, AlarmRequest, Alarms, Compaction, Status};
use super::{Client, encode};
use crate::error::optional;
use crate::objects::Objects;
use crate::{Error, Result, turn};

/// Between one process's tries.
const REST: Duration = Duration::from_secs(10);
/// A member answers nothing else while it rewrites its file.
const LONGEST: Duration = Duration::from_secs(300);

impl Client {
    /// Tries that in the background, unless this process just has, or another is at it. They take turns in this folder,
    /// so that only one member at a time is silent.
    pub fn make_room(self: &Arc<Self>, turns: Objects) {
        let client = self.clone();
        tokio::spawn(async move {
            let Ok(mut tried_at) = client.room_made_at.try_lock() else { return };
            if tried_at.is_some_and(|at| at.elapsed() < REST) {
                return;
            }
            let late = |_| Err(Error::unavailable(&client.place, "no answer"));
            let reclaim = async { timeout(LONGEST, client.reclaim()).await.unwrap_or_else(late) };
            if let Err(error) = turn::alone(&turns, REST, reclaim).await {
                tracing::warn!(
                    "cannot make room in etcd; use etcdctl's `compact`, `defrag` and `alarm disarm`: {error}"
                );
            }
            *tried_at = Some(Instant::now());
        });
    }

    async fn reclaim(&self) -> Result<()> {
        let nothing = encode(&());
        let status = |member| self.call_member::<Status>(member, "Maintenance/Status", &nothing);
        let mut members = Vec::new();
        for member in self.members.all() {
            // One that is down raises the alarm again when it is back, if it must.
            if let Ok(Ok(status)) = timeout(super::TIMEOUTS.give_up, status(member)).await {
                members.push((member, status));
            }
        }
        // The leader's silence may cost an election, which is then the only one.
        members.sort_by_key(|(_, status)| status.is_leader());
        for (member, before) in members {
            let compaction = encode(&Compaction { revision: before.revision(), is_awaited: true });
            optional(self.call_member::<()>(member, "KV/Compact", &compaction).await)?;
            let Status { bytes, bytes_in_use, .. } = status(member).await?;
            if bytes_in_use < bytes / 10 * 9 {
                self.call_member::<()>(member, "Maintenance/Defragment", &nothing).await?;
            }
        }
        let Alarms { raised } = self.call("Maintenance/Alarm", &AlarmRequest::default()).await?;
        for alarm in raised.iter().filter(|alarm| alarm.kind == Alarm::NO_SPACE) {
            self.call::<()>("Maintenance/Alarm", &alarm.disarming()).await?;
        }
        Ok(())
    }
}
