//! Putting an object so that no key is ever written twice, and finding it again.
//!
//! In a bucket, only a put that is itself acknowledged is durable: one that failed may leave a key that can
//! be read but has too few copies, or that stays locked, and overwriting can lose it. So every attempt after
//! the first goes to a new *spare* key, `NAME~/RANDOM`, where a read looks if the plain key fails it.

use std::collections::HashSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::MutexGuard;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::time::timeout;

use super::errors::passing;
use super::{Objects, patience};
use crate::error::Kind;
use crate::{Error, Result, files};

/// Large objects are seldom read soon, and pages that are used again cost less than new ones.
const UNCACHED_BYTES: usize = 1 << 20;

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

    async fn put_copy(&self, path: &Path, place: &str, chunks: Vec<Bytes>, is_unused: bool) -> Result<()> {
        let payload = PutPayload::from_iter(chunks);
        let patience = patience(payload.content_length() as u64);
        if let Some(file) = self.local_path(path) {
            self.call(place, patience, |server| server.put(path, payload.clone())).await?;
            if payload.content_length() >= UNCACHED_BYTES {
                tokio::task::spawn_blocking(move || files::forget_cached(&file));
            }
            return Ok(());
        }
        let is_unused = AtomicBool::new(is_unused);
        let attempt = |server| put_new_key(server, path, payload.clone(), is_unused.swap(false, Relaxed));
        self.call(place, patience, attempt).await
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

    async fn spares(&self, path: &Path, place: &str) -> Result<Vec<Path>> {
        if self.directory.is_some() {
            return Ok(Vec::new());
        }
        let folder = spare_folder(path);
        let listing = |server: &dyn ObjectStore| server.list(Some(&folder)).map_ok(|object| object.location);
        self.call(place, patience(0), |server| listing(server).try_collect()).await
    }
}

async fn put_new_key(
    server: &dyn ObjectStore,
    path: &Path,
    payload: PutPayload,
    is_plain_key_unused: bool,
) -> object_store::Result<()> {
    if is_plain_key_unused {
        // The condition only guards against a caller that uses a name twice.
        match server.put_opts(path, payload.clone(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => {}
            result => {
                result?;
                return confirm_readable(server, path).await;
            }
        }
    }
    let spare = spare_folder(path).join(format!("{:016x}", fastrand::u64(..)));
    server.put(&spare, payload).await?;
    confirm_readable(server, &spare).await
}

/// MinIO acknowledges a put before it has unlocked the key. If that server then falls silent, nobody can read
/// the object for over a minute.
async fn confirm_readable(server: &dyn ObjectStore, path: &Path) -> object_store::Result<()> {
    server.head(path).await.map(drop).map_err(passing)
}

/// Starts the second read when the first fails or is slow. If both fail, an error that may pass wins, since
/// that copy may be the good one.
async fn either_copy(
    first: impl Future<Output = Result<Bytes>>,
    second: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    let (mut first, mut second) = (pin!(first), pin!(second));
    let (first, second) = match timeout(patience(0).ask_another, &mut first).await {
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

/// A `~` in a caller's name is escaped, so this is nobody's.
fn spare_folder(path: &Path) -> Path {
    Path::parse(format!("{path}~")).expect("a path may end in a tilde")
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use tokio::time::sleep;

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
