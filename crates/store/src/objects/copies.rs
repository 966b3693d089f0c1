//! Putting an object so that no key is ever written twice, and finding it again.
//!
//! In a bucket, only a put that is itself acknowledged is durable: one that failed may leave a key that can
//! be read but has too few copies, or that stays locked, and overwriting can lose it. So each attempt has a key of
//! its own, and a late one is overtaken by the next. A caller that can record the key that won is told it. For
//! any other, the attempts after the first go to *spare* keys, `NAME~/RANDOM`, where a read looks second.

use std::collections::HashSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload};
use tokio::time::{sleep, timeout};

use super::attempts::Attempts;
use super::errors::{Absence, convert, passing};
use super::{Objects, timeouts};
use crate::endpoints::Timeouts;
use crate::error::{Kind, optional};
use crate::{Error, ReadBack, Result, files, s3};

/// Large objects are seldom read soon, and pages that are used again cost less than new ones.
const UNCACHED_BYTES: usize = 1 << 20;
/// The server is given time to copy this much.
const COPIED_BYTES: u64 = 64 << 20;
/// A store that is merely busy takes a large put sooner.
const PATIENT_DELAY: Duration = Duration::from_secs(2);

impl Objects {
    pub async fn put(&self, name: &str, chunks: Vec<Bytes>) -> Result<()> {
        let (path, place) = self.locate(name)?;
        let is_unused = self.unsettled().insert(path.clone());
        self.put_copy(&path, &place, chunks, is_unused).await?;
        self.unsettled().remove(&path);
        Ok(())
    }

    pub async fn put_again(&self, name: &str, chunks: Vec<Bytes>) -> Result<()> {
        let (path, place) = self.locate(name)?;
        self.put_copy(&path, &place, chunks, false).await
    }

    /// Returns the name that the object got: `name`, a dot, and a random number.
    pub async fn put_unique(&self, name: &str, chunks: Vec<Bytes>, read_back: ReadBack) -> Result<String> {
        let fresh_name = || format!("{name}.{:08x}", fastrand::u32(..));
        if self.directory.is_some() {
            let name = fresh_name();
            return self.put_again(&name, chunks).await.map(|()| name);
        }
        let ((_, place), payload) = (self.locate(name)?, PutPayload::from_iter(chunks));
        let (timeouts, options) = (self.put_timeouts(&payload), checked(&payload).await?);
        let (tried, attempts) = (Mutex::new(Vec::new()), Attempts::new(self, payload.content_length()));
        let put = |server, key: Path| {
            let (payload, options) = (payload.clone(), options.clone());
            tried.lock().expect("no holder panics").push(key.clone());
            async move {
                ObjectStore::put_opts(server, &key, payload, options).await?;
                if read_back == ReadBack::Soon {
                    confirm_readable(server, &key).await?;
                }
                Ok(key)
            }
        };
        let fresh_key = || self.locate(&fresh_name()).expect("its start is a valid name").0;
        let attempt = |server| attempts.make(server, fresh_key, put);
        let winner = self.unjamming(payload.content_length(), self.call(&place, timeouts, attempt)).await?;
        let tried = tried.into_inner().expect("no holder panics");
        for loser in tried.into_iter().filter(|key| *key != winner) {
            let (objects, place) = (self.clone(), place.clone());
            // It may yet arrive. One that this misses stays until its job is removed.
            tokio::spawn(async move {
                sleep(timeouts.give_up).await;
                objects.delete_key(&loser, &place).await
            });
        }
        Ok(format!("{name}.{}", winner.extension().expect("it ends in a number")))
    }

    /// Gives an object's bytes a second name, unless that is taken. They don't pass through this process.
    pub async fn duplicate(&self, name: &str, twin: &str) -> Result<()> {
        let ((from, place), (to, _)) = (self.locate(name)?, self.locate(twin)?);
        let sources = [vec![from.clone()], self.spares(&from, &place).await?].concat();
        if let Some(file) = self.local_path(&to) {
            let (_held, sources) =
                (self.hold().await?, Vec::from_iter(sources.iter().flat_map(|it| self.local_path(it))));
            let copy = move || {
                sources.iter().find(|it| it.exists()).map_or(Ok(()), |it| files::copy_once(it, &file))
            };
            return optional(files::off_thread(place, copy).await).map(drop);
        }
        if !self.spares(&to, &place).await?.is_empty() {
            return Ok(());
        }
        // The plain key may hold what a failed put left.
        let (source, to) = (sources.last().expect("it has the plain key"), &to);
        let attempt = |server| async move { ObjectStoreExt::copy(server, source, &spare_key(to)).await };
        optional(self.call_on_key(&place, timeouts("copy", COPIED_BYTES), Absence::IfNamed, attempt).await)
            .map(drop)
    }

    async fn put_copy(&self, path: &Path, place: &str, chunks: Vec<Bytes>, is_unused: bool) -> Result<()> {
        let payload = PutPayload::from_iter(chunks);
        let timeouts = self.put_timeouts(&payload);
        if let Some(file) = self.local_path(path) {
            let held = self.hold().await?;
            let put = |server: &s3::Server| {
                let (server, payload) = (server.plain.clone(), payload.clone());
                // Its folder may have been cleared away just as it was being made.
                async move {
                    server
                        .put(path, payload)
                        .await
                        .map_err(|error| convert(place, Absence::Impossible.judge(error)))
                }
            };
            self.servers.call(place, timeouts.one_at_a_time(), put).await?;
            if let Some(held) = held {
                let key = path.to_string();
                files::off_thread(place, move || held.check_has(&key)).await?;
            }
            if payload.content_length() >= UNCACHED_BYTES {
                tokio::task::spawn_blocking(move || files::forget_cached(&file));
            }
            return Ok(());
        }
        let (is_unused, options) = (AtomicBool::new(is_unused), checked(&payload).await?);
        let put = |server, spare| {
            put_new_key(
                server,
                (path, spare),
                payload.clone(),
                options.clone(),
                is_unused.swap(false, Relaxed),
            )
        };
        let attempts = Attempts::new(self, payload.content_length());
        let attempt = |server| attempts.make(server, || spare_key(path), put);
        self.unjamming(payload.content_length(), self.call(place, timeouts, attempt)).await
    }

    /// The same objects, for puts that are repeated only once they are surely stuck.
    pub fn patient(&self) -> Self {
        Self { is_patient: true, ..self.clone() }
    }

    fn put_timeouts(&self, payload: &PutPayload) -> Timeouts {
        let least_delay = if self.is_patient { PATIENT_DELAY } else { Duration::ZERO };
        Timeouts { least_delay, ..timeouts("put", payload.content_length() as u64) }
    }

    fn unsettled(&self) -> MutexGuard<'_, HashSet<Path>> {
        self.unsettled.lock().expect("no holder panics")
    }

    pub async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let (path, place) = self.locate(name)?;
        let read = |key| self.get_key(key, place.clone(), range.clone());
        let from_spares = async {
            let none = async { Err(Error::new(Kind::NotFound, &place, "not found")) }.boxed();
            let spares = self.spares(&path, &place).await?.into_iter();
            spares.fold(none, |others: BoxFuture<_>, spare| either_copy(read(spare), others).boxed()).await
        };
        either_copy(read(path.clone()), from_spares).await
    }

    /// Whether an object is there, at any of its keys.
    pub async fn has(&self, name: &str) -> Result<bool> {
        let (path, place) = self.locate(name)?;
        let spare = async {
            let spare = self.spares(&path, &place).await?.pop();
            spare.map(drop).ok_or_else(|| Error::new(Kind::NotFound, &place, "not found"))
        };
        Ok(optional(either_copy(self.find_key(&path, &place, Duration::ZERO), spare).await)?.is_some())
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        let (path, place) = self.locate(name)?;
        // The plain key may hold what a failed put left, which must not outlast the good copies.
        self.delete_key(&path, &place).await?;
        for spare in self.spares(&path, &place).await? {
            self.delete_key(&spare, &place).await?;
        }
        self.unsettled().remove(&path);
        Ok(())
    }

    /// A directory has them only if it is a copy of a bucket.
    async fn spares(&self, path: &Path, place: &str) -> Result<Vec<Path>> {
        let folder = spare_folder(path);
        let listing = |server: &dyn ObjectStore| server.list(Some(&folder)).map_ok(|object| object.location);
        self.call(place, timeouts("list", 0), |server| listing(server).try_collect()).await
    }
}

pub(super) async fn checked(payload: &PutPayload) -> Result<PutOptions> {
    let payload = payload.clone();
    files::off_thread("a put's checksum", move || Ok(s3::checked(&payload))).await
}

async fn put_new_key(
    server: &dyn ObjectStore,
    (path, spare): (&Path, Path),
    payload: PutPayload,
    options: PutOptions,
    is_plain_key_unused: bool,
) -> object_store::Result<()> {
    if is_plain_key_unused {
        // The condition only guards against a caller that uses a name twice.
        match server
            .put_opts(path, payload.clone(), PutOptions { mode: PutMode::Create, ..options.clone() })
            .await
        {
            Err(object_store::Error::AlreadyExists { .. }) => {}
            result => {
                result?;
                return confirm_readable(server, path).await;
            }
        }
    }
    server.put_opts(&spare, payload, options).await?;
    confirm_readable(server, &spare).await
}

/// MinIO acknowledges a put before it has unlocked the key. If that server then falls silent, nobody can read
/// the object for over a minute, and a job that must read it back stands still.
async fn confirm_readable(server: &dyn ObjectStore, path: &Path) -> object_store::Result<()> {
    server.head(path).await.map(drop).map_err(passing)
}

/// Starts the second read when the first fails or is slow. If both fail, an error that may pass wins, since
/// that copy may be the good one.
async fn either_copy<T>(
    first: impl Future<Output = Result<T>>,
    second: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (mut first, mut second) = (pin!(first), pin!(second));
    let (first, second) = match timeout(timeouts("get", 0).ask_another, &mut first).await {
        Ok(Ok(bytes)) => return Ok(bytes),
        Ok(failed) => (failed, second.await),
        Err(_) => tokio::select! {
            read = &mut first => if read.is_ok() { return read } else { (read, second.await) },
            read = &mut second => if read.is_ok() { return read } else { (first.await, read) },
        },
    };
    match (first, second) {
        (Ok(bytes), _) | (_, Ok(bytes)) => Ok(bytes),
        (Err(first), Err(second)) if second.is_transient() && !first.is_transient() => Err(second),
        (Err(first), Err(second)) => Err(if first.is_not_found() { second } else { first }),
    }
}

fn spare_key(path: &Path) -> Path {
    spare_folder(path).join(format!("{:016x}", fastrand::u64(..)))
}

/// A `~` in a caller's name is escaped, so this is nobody's.
pub(super) fn spare_folder(path: &Path) -> Path {
    Path::parse(format!("{path}~")).expect("a path may end in a tilde")
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    async fn fail(kind: Kind) -> Result<Bytes> {
        Err(Error::new(kind, "copy", "failed"))
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_may_come_back_is_not_called_lost() {
        for definite in [Kind::NotFound, Kind::Corrupt] {
            assert!(either_copy(fail(definite), fail(Kind::Unavailable)).await.unwrap_err().is_transient());
            assert!(either_copy(fail(Kind::Unavailable), fail(definite)).await.unwrap_err().is_transient());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_copy_hides_no_good_one() {
        let slow = async {
            sleep(Duration::from_secs(9)).await;
            Ok(Bytes::from("good"))
        };
        assert_eq!(either_copy(pending(), either_copy(slow, pending())).await.unwrap(), "good");
    }
}
