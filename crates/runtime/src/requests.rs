//! Carrying out a node's requests to the store, the log and the journal.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kahn_core::io::{QUIET_AFTER, Reply, Request};
use kahn_ingest::{Journal, Lost};
use kahn_protocol::checkpoint::twin_of;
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
    pub fn new(store: Store, journal: Journal, puts: Arc<Puts>) -> Self {
        Self { journal, store, puts }
    }

    pub async fn perform(&self, request: Request) -> Result<Reply> {
        let (objects, log) = (&self.store, self.store.log());
        Ok(match request {
            Request::Put { name, chunks } => objects.put(&name, chunks).await.map(|()| Reply::Done)?,
            Request::PutUnique { name, chunks, is_read_back, gathering } => {
                Reply::Stored(self.puts.put(name, chunks, is_read_back, gathering).await?)
            }
            Request::Twin { names } => {
                for name in names {
                    objects.duplicate(&name, &twin_of(&name)).await?;
                }
                Reply::Done
            }
            Request::Get { name, range } => match objects.get_range(&name, range).await {
                Err(error) if error.is_not_found() || error.is_corrupt() => Reply::Missing,
                found => Reply::Bytes(found?),
            },
            Request::List { prefix } => Reply::Names(objects.list(&prefix).await?),
            Request::Delete { names } => objects.delete_all(&names).await.map(|()| Reply::Done)?,
            Request::Discard { name } => objects.discard(&name).await.map(|()| Reply::Done)?,
            Request::ReadLog { from } => reply_with(log.read(from).await?),
            Request::WatchLog { from } => {
                reply_with(log.wait(from, Duration::from_nanos(QUIET_AFTER)).await?)
            }
            Request::Append { index, record } => match log.append(index, record).await? {
                true if let Some(turn) = log.take_turn() => Reply::Yield(turn.as_nanos() as u64),
                has_won => Reply::Appended(has_won),
            },
            Request::Compact { index, snapshot } => {
                log.compact(index, snapshot).await.map(|()| Reply::Done)?
            }
            Request::ReadJournal { folder, source, offset, least, most, patience } => {
                let patience = Duration::from_nanos(patience);
                match self.journal.read_within(&folder, &source, offset, (least, most), patience).await {
                    Err(error) if error.is::<Lost>() => Reply::Missing,
                    read => {
                        read?.map_or(Reply::Quiet, |(pieces, is_last)| Reply::tokens(&pieces, least, is_last))
                    }
                }
            }
            Request::MeasureJournal { folder } => {
                let progress = self.journal.known_progress(&folder).await?;
                Reply::Lengths(progress.into_iter().map(|(source, it)| (source, it.durable)).collect())
            }
            Request::ListFreed { folder } => {
                let progress = self.journal.progress(&folder).await?.into_iter();
                Reply::Names(progress.filter(|(_, it)| it.trimmed > 0).map(|(source, _)| source).collect())
            }
            Request::EndJournal { folder, sources } => {
                self.journal.end(&folder, &sources.into_iter().map(|source| (source, 0)).collect()).await?;
                Reply::Done
            }
            Request::TrimJournal { folder, needed, over } => {
                // The next checkpoint tries again, and a job's end need not wait for it.
                let needed = |source: &str| needed.get(source).copied().unwrap_or(0);
                let trimmed = self.journal.trim_without(&folder, needed, &over).await;
                trimmed.unwrap_or_else(|error| tracing::warn!("cannot trim the journal: {error:#}"));
                Reply::Done
            }
        })
    }
}

fn reply_with(Tail { snapshot, records }: Tail) -> Reply {
    Reply::Tail(LogTail { snapshot, records })
}
