//! The linearizable log.

mod directory;
mod etcd;
mod frame;
mod named;
mod turns;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use directory::DirectoryLog;
pub(crate) use etcd::EtcdLog;
pub(crate) use named::NamedLogs;

use self::turns::Turns;
use crate::files::off_thread;
use crate::{Error, Result};

/// Durable records, numbered from 1 without gaps, whose oldest can be folded into a snapshot.
#[derive(Clone)]
pub struct Log {
    backend: Backend,
    turns: Turns,
}

#[derive(Clone)]
enum Backend {
    Directory(Arc<DirectoryLog>),
    Etcd(Arc<EtcdLog>),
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
    /// Tries to make `record` the record at `index`, which must follow one that the caller has read.
    ///
    /// Returns true if these bytes are durably there, also when an earlier try put them there, so
    /// records must be unique. Returns false if the index holds another record or has been trimmed; in
    /// the second case only the snapshot can tell whose record it was. After an error, try again to find out.
    pub async fn append(&self, index: u64, record: Bytes) -> Result<bool> {
        numbered(index)?;
        let request = self.turns.wait().await;
        let attempt = match &self.backend {
            Backend::Directory(log) => blocking(log, move |log| log.append(index, &record, request)).await,
            Backend::Etcd(log) => log.append(index, record, request).await,
        };
        Ok(self.turns.note(attempt?))
    }

    /// Reads every durable record from `from` on. It is cheap when there is none.
    pub async fn read(&self, from: u64) -> Result<Tail> {
        numbered(from)?;
        match &self.backend {
            Backend::Directory(log) => blocking(log, move |log| log.read(from)).await,
            Backend::Etcd(log) => log.read(from).await,
        }
    }

    /// Stores the state after record `index`, and trims the records up to it. Does nothing if they have
    /// been trimmed already.
    pub async fn compact(&self, index: u64, snapshot: Bytes) -> Result<()> {
        match &self.backend {
            Backend::Directory(log) => blocking(log, move |log| log.compact(index, &snapshot)).await,
            Backend::Etcd(log) => log.compact(index, snapshot).await,
        }
    }
}

impl From<DirectoryLog> for Log {
    fn from(log: DirectoryLog) -> Self {
        Self { backend: Backend::Directory(Arc::new(log)), turns: Turns::default() }
    }
}

impl From<EtcdLog> for Log {
    fn from(log: EtcdLog) -> Self {
        Self { backend: Backend::Etcd(Arc::new(log)), turns: Turns::default() }
    }
}

async fn blocking<T: Send + 'static>(
    log: &Arc<DirectoryLog>,
    work: impl FnOnce(&DirectoryLog) -> Result<T> + Send + 'static,
) -> Result<T> {
    let shared = log.clone();
    off_thread(log.root.display(), move || work(&shared)).await
}

fn numbered(index: u64) -> Result<()> {
    if index == 0 { Err(Error::refused("log", "records are numbered from 1")) } else { Ok(()) }
}

/// An index as text that sorts as the number does.
fn padded(index: u64) -> String {
    format!("{index:020}")
}

fn beyond_the_end(place: impl std::fmt::Display, index: u64) -> Error {
    Error::refused(place, format!("the log doesn't reach record {index}"))
}

fn missing(place: impl std::fmt::Display, index: u64) -> Error {
    Error::corrupt(place, format!("record {index} is missing from the log"))
}
