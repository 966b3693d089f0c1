//! The linearizable log.
//!
//! The design is explained in `journal/decisions/store-and-log.md`.

mod backups;
mod copies;
mod directory;
mod etcd;
mod frame;
mod mark;
mod named;
mod pieces;
mod reserve;
mod restores;
mod turns;
mod witness;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub(crate) use backups::direction;
use bytes::Bytes;
pub(crate) use copies::Copies;
pub(crate) use directory::{Absence, DirectoryLog};
pub(crate) use etcd::EtcdLog;
pub(crate) use named::NamedLogs;
pub(crate) use witness::Witness;

use tokio::time::{Instant, sleep};

pub use self::backups::Direction;
pub use self::copies::FLEETING_LOGS;
pub use self::reserve::Share;
use self::turns::{LONGEST_TURN, Turns, USUAL_TURN};
use crate::error::Kind;
use crate::files::off_thread;
use crate::guard::{Guard, went_back};
use crate::{Error, Result};

/// A log that cannot be watched is read again after a quarter of the wait so far, and from a fifth of this up to this.
const LONGEST_POLL: Duration = Duration::from_millis(25);

/// Durable records, numbered from 1 without gaps, whose oldest can be folded into a snapshot.
#[derive(Clone)]
pub struct Log {
    backend: Backend,
    turns: Turns,
    longest_turn: Duration,
    guard: Arc<Guard>,
    /// The newest record that this handle, or a clone, has read or written.
    seen: Arc<AtomicU64>,
    /// Another may be removed and made again, which is no sign of a restore.
    is_clusters: bool,
    share: Share,
}

#[derive(Clone)]
pub(crate) enum Backend {
    Directory(Arc<DirectoryLog>),
    Etcd(Arc<EtcdLog>),
}

/// How an append went.
pub(crate) enum Attempt {
    Won {
        request: Option<Bytes>,
    },
    Lost,
    /// The log lacks the record before.
    Short,
}

/// The end of a log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tail {
    /// If the first record asked for was trimmed: an index, and the state after that record.
    pub snapshot: Option<(u64, Bytes)>,
    /// The records after the snapshot, or else from the first asked for.
    pub records: Vec<Bytes>,
}

impl Log {
    pub(crate) fn new(backend: Backend, guard: Arc<Guard>, is_clusters: bool) -> Self {
        Self {
            backend,
            guard,
            is_clusters,
            share: Share::None,
            turns: Turns::default(),
            longest_turn: USUAL_TURN,
            seen: Arc::default(),
        }
    }

    /// A handle for the records that lead to more room. A log in a directory takes a few of them on a full disk.
    pub fn with_reserve(&self, share: Share) -> Self {
        Self { share, ..self.clone() }
    }

    /// A handle for a user's command, for which the other writers pause longer if it is far away.
    pub fn with_long_turns(&self) -> Self {
        Self { longest_turn: LONGEST_TURN, ..self.clone() }
    }

    /// How long the next append would wait for a writer that keeps losing. The caller then sees to that.
    pub fn take_turn(&self) -> Option<Duration> {
        self.turns.take()
    }

    /// Puts room aside again for [`Log::with_reserve`], if there is some. A compaction does that too.
    pub async fn refill_reserve(&self) {
        if let (Backend::Directory(log), true) =
            (&self.backend, self.is_clusters && self.guard.may_write().is_ok())
        {
            _ = blocking(log, DirectoryLog::refill_reserve).await;
        }
    }

    /// The same for the next removal of a job, out of a folder that is about to be deleted.
    pub(crate) async fn refill_reserve_from(&self, folder: PathBuf) {
        if let Backend::Directory(log) = &self.backend {
            let refill = move |log: &DirectoryLog| {
                log.refill_reserve_from(&folder);
                Ok(())
            };
            _ = blocking(log, refill).await;
        }
    }

    /// Makes sure that the log exists, so that this handle fails once it is removed. An append does that too.
    pub async fn make(&self) -> Result<()> {
        self.guard.may_write()?;
        let Backend::Etcd(log) = &self.backend else { return Ok(()) };
        self.guard.heed(log.make().await)
    }

    /// Tries to make `record` the record at `index`, which must follow one that the caller has read.
    ///
    /// Returns true if these bytes are durably there, also when an earlier try put them there, so
    /// records must be unique. Returns false if the index holds another record or has been trimmed; in
    /// the second case only the snapshot can tell whose record it was. After an error, try again to find out.
    pub async fn append(&self, index: u64, record: Bytes) -> Result<bool> {
        numbered(index)?;
        self.guard.may_append().await?;
        let (request, seen) = (self.turns.wait(self.longest_turn).await, self.seen.load(SeqCst));
        let share = self.share;
        let attempt = match &self.backend {
            Backend::Directory(log) => {
                blocking(log, move |log| log.append(index, &record, request, share)).await
            }
            Backend::Etcd(log) => log.append(index, record, request).await,
        };
        let has_won = match self.guard.heed(attempt)? {
            Attempt::Short if index - 1 <= seen => return Err(self.gone_back().await),
            Attempt::Short => return Err(beyond_the_end(self.place(), index - 1)),
            attempt => self.turns.note(attempt),
        };
        if has_won {
            self.seen.fetch_max(index, SeqCst);
            self.guard.note_append();
        }
        Ok(has_won)
    }

    /// Reads every durable record from `from` on. It is cheap when there is none.
    pub async fn read(&self, from: u64) -> Result<Tail> {
        numbered(from)?;
        self.guard.may_read()?;
        let seen = self.seen.load(SeqCst);
        let tail = match &self.backend {
            Backend::Directory(log) => blocking(log, move |log| log.read(from, seen)).await,
            Backend::Etcd(log) => log.read(from, seen).await,
        };
        let Some(tail) = self.guard.heed(tail)? else { return Err(self.gone_back().await) };
        Ok(self.note_seen(from, tail))
    }

    fn note_seen(&self, from: u64, tail: Tail) -> Tail {
        if tail != Tail::default() {
            let before = tail.snapshot.as_ref().map_or(from - 1, |(index, _)| *index);
            self.seen.fetch_max(before + tail.records.len() as u64, SeqCst);
        }
        tail
    }

    /// Like [`Log::read`], for one who asks often and expects nothing. It may not notice that the store is superseded.
    pub async fn read_news(&self, from: u64) -> Result<Tail> {
        if let (Backend::Etcd(log), 2..) = (&self.backend, from)
            && log.ends_at(from - 1).await?
        {
            return self.guard.may_read().map(|()| Tail::default());
        }
        self.read(from).await
    }

    /// Waits until the deadline for records from `from` on, and returns one or more. A log that cannot be watched is only
    /// read.
    pub async fn watch(&self, from: u64, deadline: Instant) -> Result<Tail> {
        if let Backend::Etcd(log) = &self.backend
            && let Some(tail) = self.guard.heed(log.watch(from, self.seen.load(SeqCst), deadline).await)?
        {
            return self.guard.may_read().map(|()| self.note_seen(from, tail));
        }
        self.read(from).await
    }

    /// Like [`Log::read`], but if there is no such record yet, waits up to `timeout` for one.
    pub async fn wait(&self, from: u64, timeout: Duration) -> Result<Tail> {
        self.wait_polling(from, timeout, LONGEST_POLL).await
    }

    /// Like [`Log::wait`], for one who needs the news of a log that cannot be watched only within `poll`.
    pub async fn wait_polling(&self, from: u64, timeout: Duration, poll: Duration) -> Result<Tail> {
        let (start, deadline) = (Instant::now(), Instant::now() + timeout);
        loop {
            let tail = self.watch(from, deadline).await?;
            if tail != Tail::default() || Instant::now() >= deadline {
                return Ok(tail);
            }
            sleep((start.elapsed() / 4).max(poll / 5).min(poll)).await;
        }
    }

    /// Stores the state after record `index`, and trims the records up to it. Does nothing if they have
    /// been trimmed already.
    pub async fn compact(&self, index: u64, snapshot: Bytes) -> Result<()> {
        self.guard.may_write()?;
        self.guard.heed(match &self.backend {
            Backend::Directory(log) => blocking(log, move |log| log.compact(index, &snapshot)).await,
            Backend::Etcd(log) => log.compact(index, snapshot).await,
        })?;
        self.refill_reserve().await;
        Ok(())
    }

    /// Fails if there is no room for an append. A leader cannot put that in the log.
    pub async fn check_room(&self) -> Result<()> {
        match &self.backend {
            Backend::Directory(log) => blocking(log, DirectoryLog::check_room).await,
            Backend::Etcd(log) => log.home.check_room().await,
        }
    }

    async fn gone_back(&self) -> Error {
        if !self.is_clusters {
            return Error::corrupt(self.place(), "a journal's log has lost records, or has been removed");
        }
        self.guard.denounce().await;
        self.guard.heed::<()>(Err(went_back(self.place()))).expect_err("it passes the error on")
    }

    fn place(&self) -> String {
        match &self.backend {
            Backend::Directory(log) => log.root.display().to_string(),
            Backend::Etcd(log) => log.home.etcd.place().into(),
        }
    }
}

async fn blocking<T: Send + 'static>(
    log: &Arc<DirectoryLog>,
    work: impl FnOnce(&DirectoryLog) -> Result<T> + Send + 'static,
) -> Result<T> {
    let shared = log.clone();
    off_thread(log.root.display(), move || shared.checked(work)).await
}

fn numbered(index: u64) -> Result<()> {
    if index == 0 { Err(Error::refused("log", "records are numbered from 1")) } else { Ok(()) }
}

/// An index as text that sorts as the number does.
pub(crate) fn padded(index: u64) -> String {
    format!("{index:020}")
}

fn beyond_the_end(place: impl std::fmt::Display, index: u64) -> Error {
    Error::refused(place, format!("the log doesn't reach record {index}"))
}

fn missing(place: impl std::fmt::Display, index: u64) -> Error {
    Error::corrupt(place, format!("record {index} is missing from the log"))
}

fn removed(place: impl std::fmt::Display) -> Error {
    Error::new(Kind::NotFound, place, "the job has been removed, and its journal with it")
}
