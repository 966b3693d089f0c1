//! The handle to a store.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use kahn_transport::Credentials;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::bookmark::Bookmark;
use crate::descriptor::{self, Descriptor};
use crate::files::off_thread;
use crate::guard::Guard;
use crate::location::Location;
use crate::log::{Copies, NamedLogs};
use crate::mounts::Mounts;
use crate::objects::{DISBELIEF, Objects};
use crate::origin::Origin;
use crate::place::Place;
use crate::settings::Settings;
use crate::site::{MARKS, OBJECTS, Root, Site};
use crate::{Error, InitOptions, Log, Patience, Result};

const NO_ROOM_FOR_COPY: &str = "the store has no room for a copy of the log, so take a new snapshot of etcd";

const COPY_EVERY: Duration = Duration::from_secs(3);

/// A shared file system may show another machine's files late.
const DIRECTORY_DISBELIEF: Duration = Duration::from_secs(10);

/// When an object may be needed. Making sure that it can be read at once takes a second call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadBack {
    /// A job may have to wait for it.
    Soon,
    /// It can do without being read for two minutes, should a server fail just after taking it.
    Later,
}

/// How soon a put that stands still is made again.
#[derive(Clone, Copy, Debug)]
pub enum Urgency {
    /// As soon as it is later than others of its size have been.
    Urgent,
    /// Only after seconds. It is for the large puts that all workers make at once.
    Patient,
}

/// A cluster's objects, log and keys. Clones share their connections.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Parts>);

pub(crate) struct Parts {
    pub location: Location,
    pub place: Place,
    pub descriptor: Descriptor,
    pub credentials: Credentials,
    pub guard: Arc<Guard>,
    pub objects: Objects,
    pub log: Log,
    pub named_logs: NamedLogs,
    /// A log in the directory is restored with the objects, and needs none.
    pub copies: Option<Copies>,
    /// It is known if the store was opened to write.
    pub origin: OnceLock<Origin>,
    pub has_caught_up: OnceLock<bool>,
}

impl Store {
    /// Opens a store, to write to it. A directory is set up if need be, by any number of processes at once; an `s3://`
    /// location must have been through [`Store::init`].
    pub async fn open(location: &str) -> Result<Self> {
        Site::new(location, Settings::from_environment())?.open().await
    }

    /// Opens a store without creating anything. If there is none, the error [is "not found"](crate::Error::is_not_found).
    pub async fn open_existing(location: &str) -> Result<Self> {
        Site::new(location, Settings::from_environment())?.open_existing().await
    }

    /// Like [`Store::open_existing`]. But if a bucket that has a [bookmark](Store::bookmark) doesn't answer, it opens
    /// only the logs, to be read, and all else fails at once.
    pub async fn open_even_without_objects(location: &str) -> Result<Self> {
        Site::new(location, Settings::from_environment())?.open_even_without_objects().await
    }

    /// When a bucket's store was set up, or last given a key or addresses, if it has one. The variables take the place of the
    /// environment's.
    pub async fn described_at(
        location: &str,
        variables: BTreeMap<String, String>,
    ) -> Result<Option<SystemTime>> {
        Site::new(location, Settings(variables))?.objects().await?.listed_time(descriptor::NAME).await
    }

    /// Why only its logs have been opened, if so.
    pub fn absence_of_objects(&self) -> Option<&Error> {
        self.0.objects.absence.as_ref()
    }

    /// Notes how to reach a bucket's logs and workers, for this user on this machine, if it can.
    pub async fn bookmark(&self) {
        let (site, store) = (
            Site { location: self.0.location.clone(), settings: Settings::from_environment() },
            self.0.clone(),
        );
        if let Some(bookmark) = Bookmark::of(&site).filter(|_| self.0.guard.may_write().is_ok()) {
            _ = off_thread(self, move || Ok(bookmark.write(&store.descriptor, &store.place))).await;
        }
    }

    /// Opens a copy of a store, only to read it, as it would be once [`Store::init`] had adopted it.
    pub async fn open_copy(location: &str, options: &InitOptions) -> Result<Self> {
        Site::new(location, Settings::from_environment())?.open_copy(options).await
    }

    /// Sets a store up, and opens it.
    ///
    /// An existing store keeps its keys and its log. It takes new etcd addresses if they lead to that log.
    pub async fn init(location: &str, options: InitOptions) -> Result<Self> {
        Site::new(location, Settings::from_environment())?.init(options).await
    }

    /// Stores the chunks, back to back, and returns once they are durable.
    ///
    /// A name is a path such as `jobs/x/out/3-17`. It must not be the folder of another name. A put that
    /// failed may be repeated, with the same bytes, by the same process.
    pub async fn put(&self, name: &str, chunks: Vec<Bytes>) -> Result<()> {
        self.put_unconfirmed(name, chunks, Urgency::Urgent).await?;
        self.confirm_put(name).await
    }

    /// The first half of [`Store::put`]. The object may be lost unless [`Store::confirm_put`] follows.
    pub async fn put_unconfirmed(&self, name: &str, chunks: Vec<Bytes>, urgency: Urgency) -> Result<()> {
        self.0.guard.may_put().await?;
        self.objects_for(urgency).put(name, chunks).await
    }

    /// Like [`Store::put`], for a caller that records the name which it returns. That is `name`, a dot and a random
    /// number, so it is never used twice, and a read needs no search for an attempt that overtook the first.
    pub async fn put_unique(&self, name: &str, chunks: Vec<Bytes>, read_back: ReadBack) -> Result<String> {
        let name = self.put_unique_unconfirmed(name, chunks, read_back, Urgency::Urgent).await?;
        self.confirm_put(&name).await.map(|()| name)
    }

    /// The first half of [`Store::put_unique`]. The object may be lost unless [`Store::confirm_put`] follows.
    pub async fn put_unique_unconfirmed(
        &self,
        name: &str,
        chunks: Vec<Bytes>,
        read_back: ReadBack,
        urgency: Urgency,
    ) -> Result<String> {
        self.0.guard.may_put().await?;
        self.objects_for(urgency).put_unique(name, chunks, read_back).await
    }

    fn objects_for(&self, urgency: Urgency) -> Cow<'_, Objects> {
        match urgency {
            Urgency::Urgent => Cow::Borrowed(&self.0.objects),
            Urgency::Patient => Cow::Owned(self.0.objects.patient()),
        }
    }

    /// Like [`Store::put`], for an object that this process or another may have stored already.
    pub async fn put_again(&self, name: &str, chunks: Vec<Bytes>) -> Result<()> {
        self.0.guard.may_put().await?;
        self.0.objects.put_again(name, chunks).await?;
        self.confirm_put(name).await
    }

    /// Stores an object once more, as `twin`, unless that is there or the object has gone.
    pub async fn duplicate(&self, name: &str, twin: &str) -> Result<()> {
        self.0.guard.may_put().await?;
        self.0.objects.duplicate(name, twin).await?;
        self.0.guard.vouch().await?;
        match self.read_back(twin).await {
            Err(error) if self.0.objects.has(name).await? => Err(error),
            _ => Ok(()),
        }
    }

    /// Fails if an object may have gone to older objects than the log's, with which it would be lost. A proxy can
    /// change servers with no sign, so the newest mark must show after the put, and the object after the mark.
    ///
    /// Any process may do this once the put has ended, since it sees both in its own bucket. Its calls share their looks at the mark.
    pub async fn confirm_put(&self, name: &str) -> Result<()> {
        self.0.guard.vouch().await?;
        self.read_back(name).await
    }

    /// A log in the directory goes wherever the objects do.
    async fn read_back(&self, name: &str) -> Result<()> {
        match self.0.descriptor.etcd.is_empty() || self.0.objects.has(name).await? {
            true => Ok(()),
            false => Err(Error::unavailable(self.0.objects.place(name), "it was put, but is not there")),
        }
    }

    /// Whether it is in a bucket. There a put ends when it is dropped, while a file's write goes on, and keeps its bytes.
    pub fn is_bucket(&self) -> bool {
        matches!(self.0.location, Location::S3 { .. })
    }

    /// Whether etcd answers, and a server of the bucket returns a greeting. That costs it next to nothing, so one that is only
    /// slow does. The caller must limit the wait.
    pub async fn is_in_reach(&self) -> bool {
        self.0.objects.greet().await && self.0.guard.has_etcd().await
    }

    /// How much more a store in a directory can take. A bucket does not say.
    pub async fn free_bytes(&self) -> Option<u64> {
        let Location::Directory(path) = self.0.location.clone() else { return None };
        let disk = tokio::task::spawn_blocking(move || rustix::fs::statvfs(path)).await.ok()?.ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Reads a whole object.
    pub async fn get(&self, name: &str) -> Result<Bytes> {
        self.0.objects.get(name, None).await
    }

    /// Reads exactly these bytes of an object that is known to have been stored, or fails.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        self.0.objects.get_stored(name, range).await
    }

    /// Like [`Store::get_range`], but takes the first "not found" for an answer, though a bucket that is
    /// restarting may be wrong. It is for callers that have somewhere else to look, or that will ask again.
    pub async fn look_for_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        self.0.objects.get(name, Some(range)).await
    }

    /// How long the store must go on denying an object for it to count as lost.
    pub fn disbelief(&self) -> Duration {
        if let Location::S3 { .. } = self.0.location { DISBELIEF } else { DIRECTORY_DISBELIEF }
    }

    /// Deletes an object, if it exists.
    pub async fn delete(&self, name: &str) -> Result<()> {
        self.0.guard.may_delete().await?;
        self.0.objects.delete(name).await
    }

    /// Deletes what this process has just stored with [`Store::put_unique`], and has named to nobody. No log or other
    /// history can need it, so this takes one call and no [copy of the logs](Store::prepare_to_free).
    pub async fn discard(&self, name: &str) -> Result<()> {
        self.0.guard.may_write()?;
        let (key, place) = self.0.objects.locate(name)?;
        self.0.objects.delete_key(&key, &place).await
    }

    /// Deletes those of the objects that exist, with a listing for each of their folders and a call for each thousand.
    pub async fn delete_all(&self, names: &[String]) -> Result<()> {
        self.prepare_to_free().await?;
        self.0.objects.delete_all(names).await?;
        self.refill_ballast().await;
        Ok(())
    }

    /// Like [`Store::delete_all`], for objects that a user has given up. It works however full the store is.
    pub async fn give_up(&self, names: &[String]) -> Result<()> {
        self.delete_as_asked(self.0.objects.delete_all(names)).await
    }

    /// Like [`Store::give_up`], for all of the objects in a folder, at any depth, with what crashed writers left there.
    pub async fn remove_folder(&self, folder: &str) -> Result<()> {
        let Parts { objects, log, .. } = &*self.0;
        let removal = async {
            if let Some(path) = objects.local_path(&objects.locate(folder)?.0) {
                log.refill_reserve_from(path).await;
            }
            objects.remove_folder(folder).await
        };
        self.delete_as_asked(removal).await
    }

    /// No job goes on from what a user has given up. So if there is no room for the log's copy, that comes second.
    async fn delete_as_asked(&self, deletion: impl Future<Output = Result<()>>) -> Result<()> {
        let prepared = self.prepare_to_free().await;
        prepared
            .clone()
            .or_else(|error| if error.is_full() { self.0.guard.may_write() } else { Err(error) })?;
        deletion.await?;
        if prepared.is_err() && self.prepare_to_free().await.is_err() {
            tracing::warn!("{NO_ROOM_FOR_COPY}");
        }
        self.refill_ballast().await;
        Ok(())
    }

    /// Comes before freeing what the logs no longer need. It copies logs that are in etcd to the store, so that a restored
    /// etcd won't need it either.
    pub async fn prepare_to_free(&self) -> Result<()> {
        self.0.guard.may_delete().await?;
        self.copy_logs()
            .await
            .map_err(|error| error.leading_to("nothing is freed until the log has been copied"))?;
        self.0.guard.may_write()
    }

    /// Returns once all that the logs hold would outlast the loss of etcd. A process that may only read does nothing.
    pub async fn copy_logs(&self) -> Result<()> {
        let Some(copies) = self.0.copies.as_ref().filter(|_| self.0.guard.may_write().is_ok()) else {
            return self.0.guard.may_read();
        };
        self.0.guard.may_delete().await?;
        self.0.guard.heed(copies.make().await)
    }

    /// Has the logs [copied](Store::copy_logs), and doesn't wait for it.
    pub fn copy_logs_soon(&self) {
        let store = self.clone();
        tokio::spawn(async move { Patience::BRIEF.for_object().retry(|| store.copy_logs()).await });
    }

    /// Runs a writer of live input, and [copies](Store::copy_logs) what it has appended every few seconds. Otherwise only
    /// a job that frees something would, and input for one that waits would go with etcd.
    pub async fn copying_logs<T>(&self, writing: impl Future<Output = T>) -> T {
        // It may fill the disk, and a copy of hard links may have come to share the reserve.
        self.0.log.refill_reserve().await;
        let (store, mut copier) = (self.clone(), JoinSet::new());
        // It is a task of its own, so that the writer never waits for it.
        copier.spawn(async move {
            let has_news = &store.0.guard.has_uncopied_appends;
            loop {
                sleep(COPY_EVERY).await;
                if has_news.swap(false, SeqCst) && store.copy_logs().await.is_err() {
                    has_news.store(true, SeqCst);
                }
            }
        });
        writing.await
    }

    pub(crate) async fn refill_ballast(&self) {
        if let Some(copies) = &self.0.copies {
            copies.ballast.refill().await;
        }
    }

    /// The full names of the objects in a folder at any depth, sorted. `jobs/x` doesn't cover `jobs/xy`.
    ///
    /// This is for collecting garbage, so it also names what crashed writers left half written.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let mut names = self.0.objects.list(prefix).await?;
        // A directory's own log keeps these among the objects.
        names.retain(|name| name.split_once('/').is_none_or(|(folder, _)| folder != MARKS));
        Ok(names)
    }

    /// Deletes what killed writers have left half written in a folder. A put that is under way there fails, and may be
    /// repeated.
    pub async fn clear_unfinished(&self, folder: &str) -> Result<()> {
        self.0.guard.may_write()?;
        self.0.objects.clear_unfinished(folder).await
    }

    /// The length of each whole object in a folder, at any depth.
    pub async fn sizes(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        self.0.objects.sizes(folder).await
    }

    /// The same in the original of a [copy](Store::open_copy), if that is a directory in sight or on the same S3 servers.
    pub async fn sizes_in_original(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        let original = self.0.copies.as_ref().and_then(|copies| copies.home.disregarded.as_ref());
        let Some(original) = original else { return Ok(BTreeMap::new()) };
        let site = Site::new(&original.location, Settings::from_environment())?;
        if let (Location::S3 { .. }, Location::Directory(_)) = (&site.location, &self.0.location) {
            return Ok(BTreeMap::new());
        }
        site.objects().await?.within(OBJECTS).sizes(folder).await
    }

    /// The full names of the folders right within one.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        self.0.objects.folders(folder).await
    }

    /// The cluster's log.
    pub fn log(&self) -> Log {
        self.0.log.clone()
    }

    /// Another log, with the guarantees of the cluster's. One that nobody has made is empty. A name is a path
    /// such as `jobs/x/index`, and must not be the folder of another log's.
    pub async fn named_log(&self, name: &str) -> Result<Log> {
        let Parts { named_logs, descriptor, guard, .. } = &*self.0;
        guard.may_read()?;
        let backend = named_logs.open(descriptor, name, guard.may_write().is_ok()).await?;
        Ok(Log::new(backend, guard.clone(), false))
    }

    /// Deletes the named logs in a folder, at any depth. Handles that have seen them fail from then on.
    pub async fn remove_named_logs(&self, folder: &str) -> Result<()> {
        self.0.guard.may_delete().await?;
        self.0.named_logs.remove(&self.0.descriptor, folder).await
    }

    /// Fails if the log has gone back in time. Call it after reading the log, and before deleting anything of
    /// your own because the log doesn't mention it.
    pub async fn confirm_current(&self) -> Result<()> {
        self.0.guard.confirm().await
    }

    /// Returns once the loss of any append so far would be noticed. That happens by itself within seconds, so
    /// this is for a process that is about to exit.
    pub async fn mark_appends(&self) -> Result<()> {
        let Some(copies) = &self.0.copies else { return Ok(()) };
        copies.ballast.make_way_for(|| self.0.guard.mark()).await
    }

    /// Like [`Store::mark_appends`], for all that the logs hold, whoever appended it. That then also outlasts the loss of
    /// etcd. Call it before telling a sender that it may let go of its input.
    pub async fn mark_logs(&self) -> Result<()> {
        self.0.guard.mark_all().await?;
        self.copy_logs().await
    }

    /// Like [`Store::mark_appends`], whoever has made them.
    pub async fn mark_all_appends(&self) -> Result<()> {
        let Some(copies) = &self.0.copies else { return Ok(()) };
        self.mark_appends().await?;
        copies.ballast.make_way_for(|| self.0.guard.cover_all()).await
    }

    /// Like [`Store::mark_logs`], for the commands that empty a store. They must work though it has no room for the log's copy.
    pub async fn mark_changes(&self) -> Result<()> {
        self.mark_all_appends().await?;
        match self.copy_logs().await {
            Err(error) if error.is_full() => tracing::warn!("{NO_ROOM_FOR_COPY}"),
            copied => copied?,
        }
        Ok(())
    }

    /// Like [`Store::mark_appends`], for a reader that is about to show what it has read. It returns false if that needs a
    /// write to the store, which fails or takes seconds.
    pub async fn mark_sight(&self) -> bool {
        self.absence_of_objects().is_none() && self.0.guard.mark_sight().await
    }

    /// Returns when a call has found that this process must [open the store anew](Error::is_superseded). If another
    /// has been mounted over it, this user's processes wait for that mount from then on.
    pub async fn superseded(&self) -> Error {
        let error = self.0.guard.superseded().await;
        if let Some((path, cluster)) = self.hider().await {
            _ = off_thread(self, move || Ok(Mounts::of_this_user().remember(&path, &cluster))).await;
        }
        error
    }

    /// Whether its directory now leads to another cluster's store, as when that has been mounted over it.
    pub async fn is_hidden(&self) -> bool {
        self.hider().await.is_some()
    }

    /// That directory, and the other cluster.
    async fn hider(&self) -> Option<(PathBuf, String)> {
        let site = Site { location: self.0.location.clone(), settings: Settings::default() };
        let Location::Directory(path) = &site.location else { return None };
        let cluster = site.load(&Root::Directory(path.clone())).await.ok()??.descriptor.cluster;
        (cluster != self.cluster_id()).then(|| (path.clone(), cluster))
    }

    /// The key with which the cluster's members recognize each other.
    pub fn credentials(&self) -> Credentials {
        self.0.credentials.clone()
    }

    /// A name that no other cluster has. It is no secret.
    pub fn cluster_id(&self) -> &str {
        &self.0.descriptor.cluster
    }

    /// Whether the job with this folder came with a copy or a backup, and so may have run further in the original.
    pub fn has_inherited(&self, folder: &str) -> bool {
        self.0.origin.get().is_some_and(|origin| origin.inherited.contains(folder))
    }

    /// Whether it is a copy of another store, and has not been put in that one's place.
    pub fn is_copy(&self) -> bool {
        self.0.origin.get().is_some_and(Origin::is_copy)
    }

    /// Whether the [`Store::init`] that gave it has brought a restored log up to date. An empty one doesn't count: a backup
    /// that has no snapshot of etcd is restored on that too.
    pub fn has_caught_up(&self) -> bool {
        self.0.has_caught_up.get() == Some(&true)
    }

    /// Whether `kahn init --take-over` has put this very store in the original's place.
    pub fn is_restored(&self) -> bool {
        self.0.origin.get().is_some_and(|origin| origin.is_restored)
    }

    /// Its location, and then what it is known by: its directory's inode and its etcd servers. A copy has none of these,
    /// while one outlasts a rename, a restore or `init --moved`. Any copy may be put at the location, so that is among
    /// them only if a copy there would have needed `kahn init`, and that has not left it one.
    pub fn names(&self) -> Vec<String> {
        let (Place { location, inode, .. }, etcd) = (&self.0.place, &self.0.descriptor.etcd);
        let is_adopted =
            self.is_restored() || if etcd.is_empty() { inode.is_none() } else { !self.is_copy() };
        let suffix = self.0.origin.get().map_or("", |origin| &origin.suffix);
        let (own, inode) =
            (is_adopted.then(|| location.clone()), inode.map(|inode| format!("inode {inode}{suffix}")));
        let prefix = if self.0.origin.get().is_some_and(Origin::may_share_urls) { "copy at " } else { "" };
        let etcd = etcd.iter().map(|url| format!("{prefix}{url}"));
        [location.clone()].into_iter().chain(own).chain(inode).chain(etcd).collect()
    }
}

/// Shows the location.
impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.location)
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Store({self})")
    }
}
