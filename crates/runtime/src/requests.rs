//! Carrying out a node's requests to the store, the log and the journal.
//!
//! A call takes memory that no budget counts, so only so many are under way at once. The others wait in order, as small values.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kahn_core::io::{Input, QUIET_AFTER, Reply, Request};
use kahn_ingest::{Journal, Lost};
use kahn_protocol::checkpoint::twin_of;
use kahn_protocol::control::Traffic;
use kahn_protocol::ledger::LogTail;
use kahn_protocol::limits::HEARTBEAT;
use kahn_store::{Store, Tail};
use tokio::sync::Semaphore;

use crate::gathering::Puts;
use crate::inputs::Inputs;

/// A worker makes one call of each sort at a time for so much of its memory. One takes some 50 kB.
const MEMORY_PER_CALL: u64 = 2 << 20;

#[derive(Clone)]
pub(crate) struct Storage(Arc<Parts>);

struct Parts {
    store: Store,
    journal: Journal,
    puts: Arc<Puts>,
    turns: Turns,
}

/// Each sort has its own, so that output never waits for a locked object or a dead holder.
struct Turns {
    puts: Semaphore,
    objects: Semaphore,
    journals: Semaphore,
}

impl Turns {
    fn new(memory: u64) -> Self {
        let turns = || Semaphore::new((memory / MEMORY_PER_CALL).clamp(1, u32::MAX.into()) as usize);
        Self { puts: turns(), objects: turns(), journals: turns() }
    }

    /// The log has few calls, and none may wait. A live source has one read, which waits for its input.
    fn of(&self, request: &Request) -> Option<&Semaphore> {
        use Request::*;
        match request {
            Put { .. } | PutUnique { .. } => Some(&self.puts),
            Twin { .. } | Get { .. } | List { .. } | Delete { .. } | Discard { .. } => Some(&self.objects),
            TrimJournal { .. } | MeasureJournal { .. } | ListFreed { .. } | EndJournal { .. } => {
                Some(&self.journals)
            }
            ReadLog { .. } | WatchLog { .. } | Append { .. } | Compact { .. } | ReadJournal { .. } => None,
        }
    }
}

impl Storage {
    pub fn new(store: Store, journal: Journal, puts: Arc<Puts>, memory: u64) -> Self {
        Self(Arc::new(Parts { journal, store, puts, turns: Turns::new(memory) }))
    }

    pub async fn perform(&self, request: Request) -> Result<Reply> {
        let _turn = match self.0.turns.of(&request) {
            Some(turns) => Some(turns.acquire().await?),
            None => None,
        };
        Box::pin(self.0.call(request)).await
    }
}

impl Parts {
    /// The journal's calls are boxed, since every request would otherwise take as much as they do.
    async fn call(&self, request: Request) -> Result<Reply> {
        let (objects, log) = (&self.store, self.store.log());
        Ok(match request {
            Request::Put { name, chunks, gatherer } => {
                self.puts.put_named(name, chunks, gatherer).await.map(|()| Reply::Done)?
            }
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
            Request::Append { index, record, stops_job } => {
                let has_won = log.append(index, record).await?;
                if has_won && stops_job {
                    objects.copy_logs_soon();
                }
                match has_won {
                    true if let Some(turn) = log.take_turn() => Reply::Yield(turn.as_nanos() as u64),
                    has_won => Reply::Appended(has_won),
                }
            }
            Request::Compact { index, snapshot } => {
                log.compact(index, snapshot).await.map(|()| Reply::Done)?
            }
            Request::ReadJournal { folder, source, offset, least, most, patience } => {
                let patience = Duration::from_nanos(patience);
                let read =
                    Box::pin(self.journal.read_within(&folder, &source, offset, (least, most), patience));
                match read.await {
                    Err(error) if error.is::<Lost>() => Reply::Missing,
                    read => {
                        read?.map_or(Reply::Quiet, |(pieces, is_last)| Reply::tokens(&pieces, least, is_last))
                    }
                }
            }
            Request::MeasureJournal { folder } => {
                let progress = Box::pin(self.journal.known_progress(&folder)).await?;
                Reply::Lengths(progress.into_iter().map(|(source, it)| (source, it.durable)).collect())
            }
            Request::ListFreed { folder } => {
                let progress = Box::pin(self.journal.progress(&folder)).await?.into_iter();
                Reply::Names(progress.filter(|(_, it)| it.trimmed > 0).map(|(source, _)| source).collect())
            }
            Request::EndJournal { folder, sources } => {
                let ends = sources.into_iter().map(|source| (source, 0)).collect();
                Box::pin(self.journal.end(&folder, &ends)).await?;
                Reply::Done
            }
            Request::TrimJournal { folder, needed, over } => {
                // The next checkpoint tries again, and a job's end need not wait for it.
                let needed = |source: &str| needed.get(source).copied().unwrap_or(0);
                let trimmed = Box::pin(self.journal.trim_without(&folder, needed, &over)).await;
                trimmed.unwrap_or_else(|error| tracing::warn!("cannot trim the journal: {error:#}"));
                Reply::Done
            }
        })
    }
}

/// Tells the node of the process's calls to the bucket, whoever has made them.
pub(crate) async fn report_traffic(inputs: Inputs) {
    let mut told = Traffic::default();
    loop {
        tokio::time::sleep(Duration::from_nanos(HEARTBEAT)).await;
        let [calls, bytes, repeated_bytes] = kahn_store::traffic();
        let traffic = Traffic { calls, bytes, repeated_bytes };
        if std::mem::replace(&mut told, traffic) != traffic {
            inputs.give(Input::Traffic(traffic));
        }
    }
}

fn reply_with(Tail { snapshot, records }: Tail) -> Reply {
    Reply::Tail(LogTail { snapshot, records })
}
