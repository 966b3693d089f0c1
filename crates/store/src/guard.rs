//! Whether this process may still use the store that it opened.

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::marks::Marks;
use crate::{Error, Result};

/// Between marks, which cost the store a few calls each. A restore of etcd takes longer, so a process that has
/// appended this lately would notice one by itself.
const REST: Duration = Duration::from_secs(2);
/// The log must go on while the objects are out of reach, so it waits no longer for them.
const DETOUR: Duration = Duration::from_millis(500);
/// A put that is in doubt waits no longer for a look at the marks, before it fails and is tried again.
const LOOKING_TIME: Duration = Duration::from_secs(3);

pub fn went_back(place: impl Display) -> Error {
    let cause = "the log has gone back in time, as when it is restored from a backup. Restore its newest backup, or \
                 give up what it has lost with `kahn init --restored`";
    Error::superseded(place, cause)
}

pub fn key_replaced(place: impl Display) -> Error {
    Error::superseded(
        place,
        "the store has been moved, restored or given a new key: start this command again",
    )
}

pub struct Guard {
    /// Why this process must not write, if so.
    read_only: Option<Error>,
    superseded: watch::Sender<Option<Error>>,
    /// A log in a directory keeps its own.
    marks: Option<Marks>,
    /// When the log was last known to be current.
    current_at: Mutex<Instant>,
    has_unmarked_appends: AtomicBool,
    is_marking: AtomicBool,
    has_marked: tokio::sync::Mutex<bool>,
    /// Since when puts have waited for a look that has yet to end.
    doubted_at: Mutex<Option<Instant>>,
    /// When the last look began. It is held while that lasts.
    looked_at: tokio::sync::Mutex<Instant>,
}

impl Guard {
    pub fn new(read_only: Option<Error>, marks: Option<Marks>) -> Arc<Self> {
        let (superseded, has_unmarked_appends, is_marking, has_marked) = Default::default();
        let current_at = Mutex::new(Instant::now());
        Arc::new(Self {
            read_only,
            superseded,
            marks,
            current_at,
            has_unmarked_appends,
            is_marking,
            has_marked,
            doubted_at: Mutex::default(),
            looked_at: Instant::now().into(),
        })
    }

    pub fn may_read(&self) -> Result<()> {
        self.superseded.borrow().clone().map_or(Ok(()), Err)
    }

    pub fn may_write(&self) -> Result<()> {
        self.read_only.clone().map_or_else(|| self.may_read(), Err)
    }

    pub async fn may_append(&self) -> Result<()> {
        _ = timeout(DETOUR, self.confirm_lately()).await;
        self.may_write()
    }

    pub async fn may_delete(&self) -> Result<()> {
        self.may_write()?;
        if self.recall().is_err() { self.confirm().await } else { self.confirm_lately().await }
    }

    /// Makes a put, which fails if it may have gone to older objects than the log's. It would be lost with them. A
    /// proxy can change servers with no sign, so the newest mark must show both before the put and after it.
    pub async fn put<T>(self: &Arc<Self>, put: impl Future<Output = Result<T>>) -> Result<T> {
        self.may_write()?;
        let Some(marks) = &self.marks else { return put.await };
        if self.recall().is_err() {
            self.await_look(Instant::now()).await?;
        }
        let (start, is_fresh) = (Instant::now(), marks.was_newest_just_seen());
        let before = async { Ok(if is_fresh { Ok(()) } else { self.vouch(marks).await }) };
        let (vouched, stored) = tokio::try_join!(before, put)?;
        vouched?;
        self.vouch(marks).await?;
        marks.recall_since(start).map(|()| stored)
    }

    /// Fails unless the objects are seen to be the newest. A look that does not end in time vouches for nothing.
    async fn vouch(self: &Arc<Self>, marks: &Marks) -> Result<()> {
        let start = Instant::now();
        if marks.is_newest_there().await {
            return Ok(());
        }
        let listed = marks.list_newest().await;
        // Only etcd can tell whether a later mark has strayed into older objects.
        self.await_look(start).await.and(listed)
    }

    async fn await_look(self: &Arc<Self>, asked_at: Instant) -> Result<()> {
        let since = *self.doubted_at().get_or_insert(asked_at);
        _ = timeout_at(since + LOOKING_TIME, tokio::spawn(self.clone().look(asked_at))).await;
        self.may_write().and(self.recall())
    }

    async fn look(self: Arc<Self>, asked_at: Instant) {
        let mut looked_at = self.looked_at.lock().await;
        if *looked_at <= asked_at {
            *looked_at = Instant::now();
            while self.confirm().await.is_err_and(|error| error.is_transient())
                && self.recall().is_ok()
                && asked_at.elapsed() < LOOKING_TIME
            {
                sleep(LOOKING_TIME / 16).await;
            }
        }
        *self.doubted_at() = None;
    }

    fn recall(&self) -> Result<()> {
        self.marks.as_ref().map_or(Ok(()), Marks::recall)
    }

    fn doubted_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.doubted_at.lock().expect("no holder panics")
    }

    async fn confirm_lately(&self) -> Result<()> {
        if self.current_at().elapsed() < REST { Ok(()) } else { self.confirm().await }
    }

    pub async fn confirm(&self) -> Result<()> {
        if let Some(marks) = &self.marks {
            self.heed(marks.check().await)?;
            *self.current_at() = Instant::now();
        }
        self.may_read()
    }

    fn current_at(&self) -> MutexGuard<'_, Instant> {
        self.current_at.lock().expect("no holder panics")
    }

    /// Passes a result on, and fails all later calls if it says that the store is superseded.
    pub fn heed<T>(&self, result: Result<T>) -> Result<T> {
        if let Some(error) = result.as_ref().err().filter(|error| error.is_superseded()) {
            self.superseded.send_modify(|first| _ = first.get_or_insert_with(|| error.clone()));
        }
        result
    }

    pub async fn superseded(&self) -> Error {
        let mut receiver = self.superseded.subscribe();
        let error = receiver.wait_for(Option::is_some).await.expect("the sender is alive");
        error.clone().expect("it was waited for")
    }

    /// The cluster's log lacks a record that this process has seen.
    pub async fn denounce(&self) {
        if let Some(marks) = self.marks.as_ref().filter(|_| self.may_write().is_ok()) {
            _ = timeout(REST, marks.denounce()).await;
        }
    }

    pub fn note_append(self: &Arc<Self>) {
        *self.current_at() = Instant::now();
        self.has_unmarked_appends.store(true, SeqCst);
        if self.marks.is_some() && !self.is_marking.swap(true, SeqCst) {
            tokio::spawn(self.clone().keep_marking());
        }
    }

    async fn keep_marking(self: Arc<Self>) {
        loop {
            if let Err(error) = self.mark_unless_another_does().await {
                tracing::debug!(%error, "the store has no mark of the last appends");
                sleep(REST).await;
            }
            self.is_marking.store(false, SeqCst);
            let has_work = self.has_unmarked_appends.load(SeqCst) && self.may_write().is_ok();
            if !has_work || self.is_marking.swap(true, SeqCst) {
                return;
            }
        }
    }

    /// One mark covers the appends of every process, so many writers cost the store no more than one.
    async fn mark_unless_another_does(&self) -> Result<()> {
        let has_marked = *self.has_marked.lock().await;
        if let Some(marks) = self.marks.as_ref().filter(|_| has_marked) {
            let (since, before) = (Instant::now(), marks.in_etcd().await?);
            sleep(REST.mul_f64(1.0 + fastrand::f64() / 2.0)).await;
            if marks.in_etcd().await? != before {
                let current_at = self.current_at();
                self.has_unmarked_appends.fetch_and(*current_at >= since, SeqCst);
                return Ok(());
            }
        }
        self.mark().await
    }

    /// See [`Store::mark_sight`](crate::Store::mark_sight).
    pub async fn mark_sight(&self) {
        if let Some(marks) = self.marks.as_ref().filter(|_| self.may_write().is_ok()) {
            _ = timeout(LOOKING_TIME, marks.note_sight()).await;
        }
    }

    /// As [`Guard::mark`], for other processes' appends too.
    pub async fn mark_all(&self) -> Result<()> {
        self.has_unmarked_appends.store(true, SeqCst);
        self.mark().await
    }

    /// Returns once the store would notice the loss of any append so far.
    pub async fn mark(&self) -> Result<()> {
        let mut has_marked = self.has_marked.lock().await;
        let Some(marks) = self.marks.as_ref().filter(|_| self.has_unmarked_appends.swap(false, SeqCst))
        else {
            return Ok(());
        };
        *has_marked = true;
        self.heed(marks.advance().await).inspect_err(|_| self.has_unmarked_appends.store(true, SeqCst))
    }
}
