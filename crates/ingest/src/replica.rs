//! A local copy of the state that a log's records add up to.
//!
//! As stored, a lane's snapshot or commit may end before its checksums of freed bytes.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kahn_store::{Log, Tail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

/// The first byte of every record, snapshot and page, unless a log has a later format of its own.
const FORMAT: u8 = 1;
const RECORDS_PER_SNAPSHOT: u64 = 256;
const SHORTEST_POLL: Duration = Duration::from_millis(10);
const LONGEST_POLL: Duration = Duration::from_millis(200);
/// Polling adds one part in this many to a silence.
const POLL_SHARE: u32 = 20;

pub fn encode(value: &impl Serialize) -> Bytes {
    encode_as(FORMAT, value)
}

fn encode_as(format: u8, value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![format]).expect("a vector grows").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_as(FORMAT, bytes)
}

pub fn decode_as<T: DeserializeOwned>(format: u8, bytes: &[u8]) -> Result<T> {
    let body = bytes.strip_prefix(&[format]).context("the journal was written by a newer kahn")?;
    postcard::from_bytes(body).context("the journal's log cannot be read")
}

/// What a log describes.
pub trait State: Default + Serialize + DeserializeOwned + Send + 'static {
    /// One record. Its writer has checked it against the very state to which it is applied.
    type Change: Serialize + DeserializeOwned;

    /// The format in which it is written. One that raises this must read the earlier ones.
    const FORMAT: u8 = FORMAT;

    fn apply(&mut self, change: Self::Change);

    fn from_snapshot(bytes: &[u8]) -> Result<Self> {
        decode_as(Self::FORMAT, bytes)
    }

    fn from_record(bytes: &[u8]) -> Result<Self::Change> {
        decode_as(Self::FORMAT, bytes)
    }
}

/// The state after record `index`.
#[derive(Default)]
pub struct View<S> {
    pub index: u64,
    pub state: S,
    /// How often the log has been read, with or without news.
    reads: u64,
}

struct Polling {
    next: Instant,
    last_news: Instant,
}

pub struct Replica<S> {
    log: Log,
    view: Mutex<View<S>>,
    polling: tokio::sync::Mutex<Polling>,
}

impl<S: State> Replica<S> {
    pub async fn open(log: Log) -> Result<Arc<Self>> {
        let polling = Polling { next: Instant::now(), last_news: Instant::now() }.into();
        let replica = Self { log, view: Mutex::default(), polling };
        replica.refresh().await?;
        Ok(Arc::new(replica))
    }

    /// See [`Log::make`].
    pub async fn make(&self) -> Result<()> {
        Ok(self.log.make().await?)
    }

    /// What was last read, which may be out of date.
    pub fn view(&self) -> MutexGuard<'_, View<S>> {
        self.view.lock().expect("no holder panics")
    }

    /// Takes in everything that was committed before this call.
    pub async fn refresh(&self) -> Result<()> {
        let index = self.view().index;
        self.take_in(index, self.log.read_news(index + 1).await?)
    }

    /// Like [`Replica::refresh`], but first waits for a new record, for as long as `patience`. A log that cannot be
    /// watched is read at least every `poll`.
    pub async fn await_news(&self, patience: Duration, poll: Duration) -> Result<()> {
        let index = self.view().index;
        self.take_in(index, self.log.wait_polling(index + 1, patience, poll).await?)
    }

    fn take_in(&self, mut index: u64, tail: Tail) -> Result<()> {
        let mut view = self.view();
        view.reads += 1;
        if let Some((trimmed, snapshot)) = tail.snapshot {
            index = trimmed;
            if index > view.index {
                (view.index, view.state) = (index, S::from_snapshot(&snapshot)?);
            }
        }
        for record in tail.records.iter().skip((view.index - index) as usize) {
            view.state.apply(S::from_record(record)?);
            view.index += 1;
        }
        Ok(())
    }

    /// Waits until `look` finds something. All who wait share one watch of the log, or one poll.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&S) -> Option<T>) -> Result<T> {
        loop {
            let (seen, reads) = {
                let view = self.view();
                match look(&view.state) {
                    Some(found) => return Ok(found),
                    None => (view.index, view.reads),
                }
            };
            let mut polling = self.polling.lock().await;
            if self.view().index > seen || self.view().reads > reads {
                continue;
            }
            sleep_until(polling.next).await;
            let asked = Instant::now();
            self.take_in(seen, self.log.watch(seen + 1, asked + LONGEST_POLL).await?)?;
            if self.view().index > seen {
                polling.last_news = Instant::now();
            }
            let pause = polling.last_news.elapsed() / POLL_SHARE;
            polling.next = asked + pause.clamp(SHORTEST_POLL, LONGEST_POLL);
        }
    }

    /// Like [`Replica::wait_for`], but gives up at the first look after the deadline.
    pub async fn wait_until<T>(
        &self,
        deadline: std::time::Instant,
        look: impl Fn(&S) -> Option<T>,
    ) -> Result<Option<T>> {
        let is_late = || std::time::Instant::now() >= deadline;
        self.wait_for(|state| Some(look(state)).filter(|found| found.is_some() || is_late())).await
    }

    /// Commits the change, if any, that `decide` makes of the latest state. It is asked again whenever
    /// another writer got in first. After an error the change may still take effect.
    pub async fn change(&self, mut decide: impl FnMut(&S) -> Result<Option<S::Change>>) -> Result<()> {
        loop {
            self.refresh().await?;
            let (index, record) = {
                let view = self.view();
                let Some(change) = decide(&view.state)? else { return Ok(()) };
                (view.index + 1, encode_as(S::FORMAT, &change))
            };
            if self.log.append(index, record.clone()).await? {
                return self.adopt(index, &record);
            }
        }
    }

    fn adopt(&self, index: u64, record: &[u8]) -> Result<()> {
        let mut view = self.view();
        if view.index < index {
            view.state.apply(S::from_record(record)?);
            view.index = index;
        }
        if index.is_multiple_of(RECORDS_PER_SNAPSHOT) {
            let (log, index, snapshot) = (self.log.clone(), view.index, encode_as(S::FORMAT, &view.state));
            // If this fails, the next snapshot does its work.
            tokio::spawn(async move {
                if let Err(error) = log.compact(index, snapshot).await {
                    tracing::warn!("cannot compact the journal's log: {error}");
                }
            });
        }
        Ok(())
    }
}
