//! Immutable objects in a directory or a bucket.

mod copies;
mod descriptor;

use std::{
    collections::HashSet,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::{
    GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path,
};
use percent_encoding::percent_decode_str;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error, Result,
    endpoints::{Endpoints, Patience, Role},
    error::{Kind, optional},
    files,
    location::Location,
    s3,
    settings::Settings,
};

/// A download that has gone this long without a byte is given up.
const SILENCE: Duration = Duration::from_secs(5);
/// How long a bucket must deny a stored object for it to count as lost.
const DISBELIEF: Duration = Duration::from_secs(20);
/// A listing takes as long as the store is large.
const LISTING: Patience =
    Patience { ask_another: Duration::from_secs(10), give_up: Duration::from_secs(300) };

/// How long to wait for a call that moves `bytes`: another server is asked below 20 MB/s, and the call
/// fails below 1 MB/s.
fn patience(bytes: u64) -> Patience {
    Patience {
        ask_another: Duration::from_secs(2) + Duration::from_micros(bytes / 20),
        give_up: Duration::from_secs(30) + Duration::from_micros(bytes),
    }
}

/// The objects under one prefix.
#[derive(Clone)]
pub struct Objects {
    servers: Arc<Endpoints<Arc<dyn ObjectStore>>>,
    prefix: Path,
    place: String,
    directory: Option<PathBuf>,
    /// The objects for which a put has begun here, and none has been acknowledged.
    unsettled: Arc<Mutex<HashSet<Path>>>,
}

impl Objects {
    /// Blocks. A directory must exist.
    pub fn open(location: &Location, settings: &Settings) -> Result<Self> {
        let place = location.to_string();
        let (servers, prefix, directory) = match location {
            Location::Directory(root) => {
                let files = LocalFileSystem::new_with_prefix(root).map_err(|error| convert(&place, error))?;
                (vec![Arc::new(files.with_fsync(true)) as _], Path::default(), Some(root.clone()))
            }
            Location::S3 { bucket, prefix } => {
                let prefix = Path::parse(prefix).map_err(|error| Error::refused(&place, error))?;
                (s3::clients(&place, bucket, settings)?, prefix, None)
            }
        };
        let servers = Arc::new(Endpoints::new(servers, Role::Gateway));
        Ok(Self { servers, prefix, place, directory, unsettled: Arc::default() })
    }

    pub fn within(&self, folder: &str) -> Self {
        Self {
            servers: self.servers.clone(),
            prefix: self.prefix.clone().join(folder),
            place: self.place(folder),
            directory: self.directory.as_ref().map(|directory| directory.join(folder)),
            unsettled: self.unsettled.clone(),
        }
    }

    /// The object's name for messages.
    pub fn place(&self, name: &str) -> String {
        format!("{}/{name}", self.place)
    }

    /// The object's path, in which awkward characters are escaped, and its place.
    pub fn locate(&self, name: &str) -> Result<(Path, String)> {
        let place = self.place(name);
        if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(Error::refused(place, "no part of an object's name may be empty, \".\" or \"..\""));
        }
        Ok((name.split('/').fold(self.prefix.clone(), Path::join), place))
    }

    async fn call<'a, T, Attempt: Future<Output = object_store::Result<T>>>(
        &'a self,
        place: &str,
        patience: Patience,
        attempt: impl Fn(&'a dyn ObjectStore) -> Attempt,
    ) -> Result<T> {
        let attempt =
            |server: &'a Arc<dyn ObjectStore>| attempt(&**server).map_err(|error| convert(place, error));
        // A slow disk gains nothing from being asked twice.
        let ask_another = if self.directory.is_some() { patience.give_up } else { patience.ask_another };
        self.servers.call(place, Patience { ask_another, ..patience }, attempt).await
    }

    pub async fn get_key(&self, path: Path, place: String, range: Option<Range<u64>>) -> Result<Bytes> {
        let options = GetOptions::new().with_range(range.clone());
        let reply = self.call(&place, patience(0), |server| server.get_opts(&path, options.clone())).await?;
        if let Some(range) = range.filter(|range| *range != reply.range) {
            return Err(Error::corrupt(
                place,
                format!("wanted bytes {range:?}, but it has {}", reply.meta.size),
            ));
        }
        let length = reply.range.end - reply.range.start;
        let stalled = |_| Error::unavailable(&place, "the download stalled");
        let GetResultPayload::Stream(mut stream) = reply.payload else {
            let read = timeout(patience(length).give_up, reply.bytes()).await.map_err(stalled)?;
            return read.map_err(|error| convert(&place, error));
        };
        let mut bytes = BytesMut::with_capacity(length as usize);
        while let Some(chunk) = timeout(SILENCE, stream.next()).await.map_err(stalled)? {
            bytes.extend_from_slice(&chunk.map_err(|error| convert(&place, error))?);
        }
        Ok(bytes.freeze())
    }

    /// Reads part of an object that is known to have been stored.
    pub async fn get_stored(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let since = Instant::now();
        loop {
            match self.get(name, Some(range.clone())).await {
                Err(error) if error.is_not_found() && self.doubt_denial(since).await => {}
                result => return result,
            }
        }
    }

    /// An S3 cluster that is restarting says for a while that its objects don't exist. Returns, after a
    /// pause, whether a read that began at `since` and was denied should be made again.
    pub async fn doubt_denial(&self, since: Instant) -> bool {
        let is_doubtful = self.directory.is_none() && since.elapsed() < DISBELIEF;
        if is_doubtful {
            sleep(DISBELIEF / 50).await;
        }
        is_doubtful
    }

    pub async fn delete_key(&self, path: &Path, place: &str) -> Result<()> {
        optional(self.call(place, patience(0), |server| server.delete(path)).await).map(drop)
    }

    fn local_path(&self, path: &Path) -> Option<std::path::PathBuf> {
        let below = path.prefix_match(&self.prefix).into_iter().flatten();
        Some(below.fold(self.directory.clone()?, |directory, part| directory.join(part.as_ref())))
    }

    pub async fn remove_directory(&self, folder: &str) -> Result<()> {
        let (path, place) = self.locate(folder)?;
        let Some(directory) = self.local_path(&path) else { return Ok(()) };
        let remove = move || optional(crate::error::At::at(std::fs::remove_dir_all(&directory), &directory));
        files::off_thread(place, remove).await.map(drop)
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let (path, place) = match folder.trim_end_matches('/') {
            "" => (self.prefix.clone(), self.place.clone()),
            folder => self.locate(folder)?,
        };
        if let Some(directory) = self.local_path(&path) {
            // object_store stages a put as "name#1". A '#' in a caller's name is escaped.
            let sweep = move || {
                files::sweep(&directory, |name| name.contains('#'));
                Ok(())
            };
            files::off_thread(&place, sweep).await?;
        }
        let start = self.prefix.as_ref().len();
        let name = |path: Path| {
            let key = path.as_ref()[start..].trim_start_matches('/');
            percent_decode_str(key.split_once("~/").map_or(key, |(plain, _)| plain))
                .decode_utf8_lossy()
                .into_owned()
        };
        let listing =
            |server: &dyn ObjectStore| server.list(Some(&path)).map_ok(|object| name(object.location));
        let mut names: Vec<String> =
            self.call(&place, LISTING, |server| listing(server).try_collect()).await?;
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }
}

/// Makes any error one that may pass, for a server that denies an object which it has just stored.
fn passing(error: object_store::Error) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: error.into() }
}

fn convert(place: &str, error: object_store::Error) -> Error {
    use object_store::Error::{InvalidPath, NotFound, PermissionDenied, Unauthenticated};
    match error {
        NotFound { source, .. } if source.to_string().contains("NoSuchBucket") => {
            Error::refused(place, "the bucket doesn't exist")
        }
        NotFound { .. } => Error::new(Kind::NotFound, place, "not found"),
        InvalidPath { .. } | PermissionDenied { .. } | Unauthenticated { .. } => Error::refused(place, error),
        // object_store has no variant for this, in either back end.
        _ if ["InvalidRange", "range was invalid"].iter().any(|text| error.to_string().contains(text)) => {
            Error::corrupt(place, "it ends before the bytes wanted")
        }
        _ => Error::caused_by(Kind::Unavailable, place, &error),
    }
}
