//! Whether this process may still use the store that it opened.

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::marks::Marks;
use crate::{Error, Result};

/// Between marks, which cost the store a few calls each. A restore of etcd takes longer, so a process that has
/// appended this lately would notice one by itself.
const REST: Duration = Duration::from_secs(2);
/// The log must go on while the objects are out of reach, so it waits no longer for them.
const DETOUR: Duration = Duration::from_millis(500);
/// A reader waits no longer for the note of what it has seen.
const NOTING_TIME: Duration = Duration::from_secs(3);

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
    /// See [`Store::copying_logs`](crate::Store::copying_logs).
    pub has_uncopied_appends: AtomicBool,
    is_marking: AtomicBool,
    has_marked: tokio::sync::Mutex<bool>,
    /// When the last look for puts began, and what it found. It is held while one lasts.
    last_look: tokio::sync::Mutex<(Instant, Result<()>)>,
    has_look_failed: AtomicBool,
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
            has_uncopied_appends: false.into(),
            is_marking,
            has_marked,
            last_look: (Instant::now(), Ok(())).into(),
            has_look_failed: false.into(),
        })
    }

    pub fn may_read(&self) -> Result<()> {
        self.superseded.borrow().clone().map_or(Ok(()), Err)
    }

    pub fn may_write(&self) -> Result<()> {
        self.read_only.clone().map_or_else(|| self.may_read(), Err)
    }

    /// A check that is too slow to wait for goes on. If it were dropped, every try would begin one, and so lose its race.
    pub async fn may_append(self: &Arc<Self>) -> Result<()> {
        if self.marks.is_some() && self.current_at().elapsed() >= REST {
            let guard = self.clone();
            _ = timeout(DETOUR, tokio::spawn(async move { guard.confirm().await })).await;
        }
        self.may_write()
    }

    /// Objects that were last seen to be older get nothing. Nor is a put made in vain while looks fail.
    pub async fn may_put(&self) -> Result<()> {
        self.may_write()?;
        if self.marks.as_ref().is_some_and(Marks::were_older) {
            self.confirm().await?;
        }
        if self.has_look_failed.load(SeqCst) { self.vouch().await } else { Ok(()) }
    }

    pub async fn may_delete(&self) -> Result<()> {
        self.may_put().await?;
        self.confirm_lately().await
    }

    /// Fails unless the objects are seen to be the newest, by a look that begins after this call. Calls that wait for
    /// the same look share it.
    pub async fn vouch(&self) -> Result<()> {
        let Some(marks) = &self.marks else { return Ok(()) };
        let asked_at = Instant::now();
        let mut last = self.last_look.lock().await;
        if last.0 <= asked_at {
            *last =
                (Instant::now(), if marks.is_newest_there().await { Ok(()) } else { self.confirm().await });
            self.has_look_failed.store(last.1.is_err(), SeqCst);
        }
        last.1.clone()
    }

    pub async fn has_etcd(&self) -> bool {
        let Some(marks) = &self.marks else { return false };
        marks.in_etcd().await.is_ok()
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
        self.has_uncopied_appends.store(true, SeqCst);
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

    /// As [`Guard::mark_all`], with no write to etcd.
    pub async fn cover_all(&self) -> Result<()> {
        let Some(marks) = &self.marks else { return Ok(()) };
        marks.note_sight(self.may_write()).await
    }

    /// See [`Store::mark_sight`](crate::Store::mark_sight).
    pub async fn mark_sight(&self) -> bool {
        matches!(timeout(NOTING_TIME, self.cover_all()).await, Ok(Ok(())))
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
