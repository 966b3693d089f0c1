//! Following the log, and appending to it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt, Shared, TryFutureExt, ready};
use kahn_network::did_you_mean;
use kahn_protocol::checkpoint::twin_of;
use kahn_protocol::ledger::{self, Change, Extent, Job, JobChange, Ledger, LogTail, Record};
use kahn_protocol::limits::LEADER_ABSENCE;
use kahn_store::{Patience, Share, Store, Tail};

use crate::stand_in::StandIn;
use crate::{bad_input, opening_error};

/// A busy log is taken in batches.
const SHORTEST_POLL: Duration = Duration::from_millis(10);
const LONGEST_POLL: Duration = Duration::from_millis(500);

const UNCONFIRMED: &str = "the change is in the log, but the store has not confirmed it, so an older snapshot of etcd \
                           would undo it; see `kahn status`, and take a new snapshot";

/// A store, and the state of its cluster when the log was last read.
#[derive(Clone)]
pub struct Client {
    pub(crate) store: Store,
    pub(crate) patience: Patience,
    ledger: Ledger,
    /// The one job whose archive it reads, or with `None` it reads all.
    pub(crate) focus: Option<String>,
    /// The folder of the job that it [keeps to](Self::keep_to_its_job).
    kept_folder: Option<String>,
    pub(crate) opened_at: Instant,
    /// When the log was last read, and since when it has been seen to have no new beat.
    read_at: Option<Instant>,
    pub(crate) quiet_since: Instant,
    /// When the leader last wrote, if that was since the first read.
    pub(crate) beat_seen_at: Option<Instant>,
    /// See [`Self::offer_workers`].
    pub(crate) offers_workers: bool,
    /// Why no leader can write to the log, if that is known.
    pub(crate) log_trouble: Option<String>,
    /// Ends when output may be handed over.
    pub(crate) noted: Shared<BoxFuture<'static, ()>>,
    pub(crate) stand_in: Option<Arc<dyn StandIn>>,
}

impl Client {
    /// Opens a store that exists.
    pub async fn open(location: &str) -> Result<Self> {
        Self::opened(Patience::BRIEF.retry(|| Store::open_existing(location)).await, None).await
    }

    /// Opens a store that exists, to look at one job, or at none if the name is empty. That spares reading the
    /// records of others that have moved from the log to the store.
    pub async fn open_for(location: &str, job: &str) -> Result<Self> {
        Self::opened(Patience::BRIEF.retry(|| Store::open_existing(location)).await, Some(job.into())).await
    }

    /// As [`Client::open_for`], but it does [without the objects](Store::open_even_without_objects) if those are out of
    /// reach and the log has all of the job's record.
    pub async fn open_to_look_at(location: &str, job: &str) -> Result<Self> {
        let store = Patience::BRIEF.retry(|| Store::open_even_without_objects(location)).await;
        let client = Self::opened(store, Some(job.into())).await?;
        match client.store.absence_of_objects().is_some() && client.job(job).is_err() {
            true => Self::open_for(location, job).await,
            false => Ok(client),
        }
    }

    /// Opens a store, and sets it up if it is a new directory.
    pub async fn open_or_create(location: &str) -> Result<Self> {
        Self::opened(Patience::BRIEF.retry(|| Store::open(location)).await, None).await
    }

    /// As [`Client::open_or_create`], to submit or look at one job.
    pub async fn open_or_create_for(location: &str, job: &str) -> Result<Self> {
        Self::opened(Patience::BRIEF.retry(|| Store::open(location)).await, Some(job.into())).await
    }

    pub(crate) async fn opened(store: kahn_store::Result<Store>, focus: Option<String>) -> Result<Self> {
        let store = store.map_err(opening_error)?;
        store.bookmark().await;
        let mut client = Self {
            store,
            patience: Patience::BRIEF,
            ledger: Ledger::default(),
            focus,
            kept_folder: None,
            opened_at: Instant::now(),
            read_at: None,
            quiet_since: Instant::now(),
            beat_seen_at: None,
            offers_workers: false,
            log_trouble: None,
            noted: ready(()).boxed().shared(),
            stand_in: None,
        };
        client.refresh().await?;
        Ok(client)
    }

    /// From now on the name that it was opened for means only the job that has it now, and never a later one.
    pub fn keep_to_its_job(mut self) -> Self {
        let job = self.focus.as_ref().and_then(|name| self.ledger.jobs.get(name));
        self.kept_folder = job.map(|job| job.submission.folder.clone());
        self
    }

    /// Begins a [note](Store::mark_sight) of what has been read of the log. Output is fetched meanwhile, since a tail's
    /// is soon deleted, and handed over after it.
    pub fn mark_sight_before_output(&mut self) {
        let store = self.store.clone();
        self.noted = tokio::spawn(async move { store.mark_sight().await }).map(drop).boxed().shared();
    }

    /// The store.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The state of the cluster, as last read.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// A job, as last read.
    pub fn job(&self, name: &str) -> Result<&Job> {
        let job = self.record(name)?;
        match job.archive.as_ref().filter(|_| job.lacks_archive()) {
            Some(extent) => {
                bail!("the sinks of job `{name}` are listed in {}, which cannot be read", extent.object)
            }
            None => Ok(job),
        }
    }

    /// A job as the log has it, which may lack its archive.
    pub(crate) fn record(&self, name: &str) -> Result<&Job> {
        let job = self.ledger.jobs.get(name).ok_or_else(|| {
            let names = self.ledger.jobs.keys().map(String::as_str);
            let hint = if names.len() == 0 { "it has none".into() } else { did_you_mean(name, names) };
            bad_input(format!("the store {} has no job `{name}`; {hint}", self.store))
        })?;
        let kept = self.kept_folder.as_ref().filter(|_| self.focus.as_deref() == Some(name));
        if kept.is_some_and(|folder| *folder != job.submission.folder) {
            bail!("job `{name}` was removed, and another has its name now");
        }
        Ok(job)
    }

    /// Reads what is new in the log.
    pub async fn refresh(&mut self) -> Result<()> {
        let (log, began) = (self.store.log(), Instant::now());
        let tail = self.patience.retry(|| log.read(self.ledger.index + 1)).await?;
        // The log may have been down meanwhile, for the leader too.
        if began.elapsed() > Duration::from_nanos(LEADER_ABSENCE / 2) {
            self.quiet_since = Instant::now();
        }
        self.take_in(tail).await
    }

    /// Until the log is next read, this is why no leader is seen.
    pub fn note_log_trouble(&mut self, trouble: String) {
        self.log_trouble = Some(trouble);
    }

    async fn take_in(&mut self, tail: Tail) -> Result<()> {
        let (beat, now) = (self.ledger.beat, Instant::now());
        self.ledger.catch_up(&LogTail { snapshot: tail.snapshot, records: tail.records })?;
        if let Some(last_read) = self.read_at.replace(now).filter(|_| self.ledger.beat != beat) {
            // It came after the last read, which may be long ago. Only its date can tell more.
            let age = Duration::try_from_secs_f64((unix_time() - self.ledger.beat).abs()).ok();
            (self.beat_seen_at, self.quiet_since) =
                (age.and_then(|age| now.checked_sub(age)).max(Some(last_read)), now);
        }
        self.read_archives().await;
        // A leader that cannot write to the log cannot say so there.
        self.log_trouble = None;
        if self.ledger.leader.is_some() && self.leader().is_none() {
            let full = self.store.log().check_room().await.err().filter(kahn_store::Error::is_full);
            self.log_trouble = full.map(|error| format!("the log is full: {error}"));
        }
        Ok(())
    }

    /// One that cannot be read costs only its own job, and is tried again the next time. It is waited for only by a
    /// client that is about that job.
    async fn read_archives(&mut self) {
        let is_wanted = |name: &String| self.focus.as_ref().is_none_or(|focus| focus == name);
        let lacking = self.ledger.jobs.iter().filter(|(name, job)| job.lacks_archive() && is_wanted(name));
        let lacking: Vec<_> =
            lacking.filter_map(|(name, job)| Some((name.clone(), job.archive.clone()?))).collect();
        for (name, extent) in lacking {
            let once = async {
                let bytes = self.store.look_for_range(&extent.object, extent.range.clone()).await?;
                extent.verify(&bytes)?;
                Ok(bytes)
            };
            let bytes = if self.focus.is_some() { self.read_extent(&extent).await } else { once.await };
            let archive = bytes.and_then(|bytes| ledger::decode(&bytes));
            if let (Ok(archive), Some(job)) = (archive, self.ledger.jobs.get_mut(&name)) {
                job.fill_from(archive);
            }
        }
    }

    /// Waits for the next record, for half a second at most, and reads the job again. From now on the
    /// client rides out an unavailable store for as long as it takes.
    pub async fn poll(&mut self, name: &str) -> Result<&Job> {
        self.patience = Patience::ENDLESS;
        let folder = self.job(name)?.submission.folder.clone();
        tokio::time::sleep(SHORTEST_POLL).await;
        let log = self.store.log();
        self.take_in(self.patience.retry(|| log.wait(self.ledger.index + 1, LONGEST_POLL)).await?).await?;
        let job = self.ledger.jobs.get(name).filter(|job| job.submission.folder == folder);
        job.with_context(|| format!("job `{name}` was removed"))
    }

    /// Returns once the job has stopped.
    pub async fn wait(&mut self, name: &str) -> Result<&Job> {
        while !self.job(name)?.state.has_stopped() {
            self.poll(name).await?;
        }
        self.job(name)
    }

    /// Appends the change that `decide` asks for, if any. Whenever somebody else appends first, it is asked
    /// again, so the change is applied once, to exactly the state that it saw.
    pub async fn commit(&mut self, decide: impl Fn(&Self) -> Result<Option<Change>>) -> Result<()> {
        self.try_commit(decide).await.map(drop)
    }

    /// As [`Client::commit`], and returns whether there was a change. Others may have undone it since.
    pub(crate) async fn try_commit(
        &mut self,
        decide: impl Fn(&Self) -> Result<Option<Change>>,
    ) -> Result<bool> {
        let Some(change) = self.append_change(decide).await? else { return Ok(false) };
        match self.confirm(Store::mark_appends).await {
            // The commands that empty a store must act however full it is. They end with `confirm_changes`.
            Err(error) if error.is_full() && leads_to_room(&change) => Ok(true),
            confirmed => confirmed.map(|()| true).context(UNCONFIRMED),
        }
    }

    /// Gives a command's outcome only once all that the logs hold would outlast the loss of etcd. What a command
    /// acknowledges may have been logged by the leader, by an earlier try of its own, or in a journal.
    pub async fn acknowledged<T>(&mut self, command: impl AsyncFnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outcome = command(self).await?;
        self.confirm(Store::mark_all_appends).await.context(UNCONFIRMED)?;
        Ok(outcome)
    }

    async fn confirm<'a, Marked: Future<Output = kahn_store::Result<()>>>(
        &'a self,
        mark: impl Fn(&'a Store) -> Marked,
    ) -> kahn_store::Result<()> {
        self.patience.retry_put(|| mark(&self.store).and_then(|()| self.store.copy_logs())).await
    }

    /// As [`Client::acknowledged`], after the deletions that make room. It does without the log's copy on a full store.
    pub async fn confirm_changes(&self) -> Result<()> {
        self.patience.retry(|| self.store.mark_changes()).await.context(UNCONFIRMED)
    }

    /// As [`Client::commit`], for news that nobody is told is safe, so it needs only the log. It returns whether there was any.
    pub async fn append(&mut self, decide: impl Fn(&Self) -> Result<Option<Change>>) -> Result<bool> {
        Ok(self.append_change(decide).await?.is_some())
    }

    async fn append_change(
        &mut self,
        decide: impl Fn(&Self) -> Result<Option<Change>>,
    ) -> Result<Option<Change>> {
        self.refresh().await?;
        loop {
            let Some(change) = decide(self)? else { return Ok(None) };
            let log = self.store.log().with_long_turns().with_reserve(share_of(&change));
            let mut record = Record { author: fastrand::u64(..), time: unix_time(), changes: vec![change] };
            let (index, bytes) = (self.ledger.index + 1, ledger::encode(&record));
            if self.patience.retry(|| log.append(index, bytes.clone())).await? {
                self.ledger.apply(&record);
            } else {
                // It may be there all the same, if a reply was lost and the log has been trimmed since.
                self.refresh().await?;
                let is_there = self.ledger.requests.has(index, record.author);
                if !is_there.context(
                    "the log answered too late to tell whether the change was made; see `kahn status`",
                )? {
                    continue;
                }
            }
            return Ok(record.changes.pop());
        }
    }

    /// Returns once all live input so far would outlast the loss of etcd. It comes before an exit with 0.
    pub async fn confirm_input(&self) -> Result<()> {
        Ok(Patience::ENDLESS.retry(|| self.store.mark_logs()).await?)
    }

    /// As [`Client::read_extent`], for a part of a checkpoint, whose object may have a twin.
    pub(crate) async fn read_piece(&self, extent: &Extent) -> Result<Bytes> {
        for object in [extent.object.clone(), twin_of(&extent.object)] {
            if let Ok(bytes) = self.store.look_for_range(&object, extent.range.clone()).await
                && extent.verify(&bytes).is_ok()
            {
                return Ok(bytes);
            }
        }
        self.read_extent(extent).await
    }

    /// Reads bytes that the log names, and checks them.
    pub async fn read_extent(&self, extent: &Extent) -> Result<Bytes> {
        let bytes = self
            .patience
            .for_object()
            .retry(|| self.store.get_range(&extent.object, extent.range.clone()))
            .await;
        let bytes = bytes.with_context(|| format!("the object {} cannot be read", extent.object))?;
        extent.verify(&bytes)?;
        Ok(bytes)
    }
}

fn share_of(change: &Change) -> Share {
    match change {
        Change::Remove(_) => Share::All,
        Change::Job(_, JobChange::Cancel) => Share::AllButOne,
        Change::Job(_, JobChange::Free(_)) => Share::Most,
        _ => Share::None,
    }
}

fn leads_to_room(change: &Change) -> bool {
    share_of(change) != Share::None || matches!(change, Change::Emptied(_))
}

pub(crate) fn unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
