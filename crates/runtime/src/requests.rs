//! Carrying out a node's requests to the store, the log and the journal.

use anyhow::Result;
use kahn_core::io::{Reply, Request};
use kahn_core::ledger::LogTail;
use kahn_ingest::Journal;
use kahn_store::Store;
use tokio::task::JoinSet;

const DELETES_AT_ONCE: usize = 8;

#[derive(Clone)]
pub(crate) struct Storage {
    store: Store,
    journal: Journal,
}

impl Storage {
    pub fn new(store: Store) -> Self {
        Self { journal: Journal::new(store.clone()), store }
    }

    pub async fn perform(&self, request: Request) -> Result<Reply> {
        let (store, log) = (&self.store, self.store.log());
        Ok(match request {
            Request::Put { name, chunks } => store.put(&name, chunks).await.map(|()| Reply::Done)?,
            Request::Get { name, range } => match store.get_range(&name, range).await {
                Err(error) if error.is_not_found() || error.is_corrupt() => Reply::Missing,
                result => Reply::Bytes(result?),
            },
            Request::List { prefix } => Reply::Names(store.list(&prefix).await?),
            Request::Delete { names } => {
                for names in names.chunks(DELETES_AT_ONCE) {
                    let deletes = names.iter().cloned().map(|name| (store.clone(), name));
                    let deletes = JoinSet::from_iter(
                        deletes.map(|(store, name)| async move { store.delete(&name).await }),
                    );
                    deletes.join_all().await.into_iter().collect::<Result<(), _>>()?;
                }
                Reply::Done
            }
            Request::ReadLog { from } => {
                let tail = log.read(from).await?;
                Reply::Tail(LogTail { snapshot: tail.snapshot, records: tail.records })
            }
            Request::Append { index, record } => Reply::Appended(log.append(index, record).await?),
            Request::Compact { index, snapshot } => {
                log.compact(index, snapshot).await.map(|()| Reply::Done)?
            }
            Request::ReadJournal { folder, source, offset, least, most } => {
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
