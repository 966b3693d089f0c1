//! Carrying out a node's requests to the store, the log and the journal.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kahn_core::io::{QUIET_AFTER, Reply, Request};
use kahn_ingest::Journal;
use kahn_protocol::ledger::LogTail;
use kahn_store::{Store, Tail};

use crate::gathering::Puts;

#[derive(Clone)]
pub(crate) struct Storage {
    store: Store,
    journal: Journal,
    puts: Arc<Puts>,
}

impl Storage {
    pub fn new(store: Store, puts: Arc<Puts>) -> Self {
        Self { journal: Journal::new(store.clone()), store, puts }
    }

    pub async fn perform(&self, request: Request) -> Result<Reply> {
        let (objects, log) = (self.journal.objects(), self.store.log());
        Ok(match request {
            Request::Put { name, chunks } => objects.put(&name, chunks).await.map(|()| Reply::Done)?,
            Request::PutUnique { name, chunks, is_read_back, gathering } => {
                Reply::Stored(self.puts.put(name, chunks, is_read_back, gathering).await?)
            }
            Request::Get { name, range } => {
                objects.get(&name, range).await?.map_or(Reply::Missing, Reply::Bytes)
            }
            Request::List { prefix } => Reply::Names(objects.list(&prefix).await?),
            Request::Delete { names } => objects.delete(names).await.map(|()| Reply::Done)?,
            Request::ReadLog { from } => reply_with(log.read(from).await?),
            Request::WatchLog { from } => {
                reply_with(log.wait(from, Duration::from_nanos(QUIET_AFTER)).await?)
            }
            Request::Append { index, record } => Reply::Appended(log.append(index, record).await?),
            Request::Compact { index, snapshot } => {
                log.compact(index, snapshot).await.map(|()| Reply::Done)?
            }
            Request::ReadJournal { folder, source, offset, least, most } => {
                let (length, patience) = (offset + least, Duration::from_nanos(QUIET_AFTER));
                if !self.journal.reaches_within(&folder, &source, length, patience).await? {
                    return Ok(Reply::Quiet);
                }
                let (bytes, is_last) = self.journal.read(&folder, &source, offset, least, most).await?;
                Reply::Fed(bytes, is_last)
            }
            Request::TrimJournal { folder, needed } => {
                // The next checkpoint tries again, and a job's end need not wait for it.
                let trimmed =
                    self.journal.trim(&folder, |source| needed.get(source).copied().unwrap_or(0)).await;
                trimmed.unwrap_or_else(|error| tracing::warn!("cannot trim the journal: {error:#}"));
                Reply::Done
            }
        })
    }
}

fn reply_with(Tail { snapshot, records }: Tail) -> Reply {
    Reply::Tail(LogTail { snapshot, records })
}
