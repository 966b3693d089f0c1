//! Immutable objects in a directory or a bucket.

mod copies;
mod descriptor;
mod errors;
mod folders;

use std::collections::HashSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryFutureExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt};
use tokio::time::timeout;

use self::errors::{Doubt, convert};
use crate::endpoints::{Endpoints, Patience, Role};
use crate::error::optional;
use crate::location::Location;
use crate::settings::Settings;
use crate::{Error, Result, s3};

/// A download that has gone this long without a byte is given up.
const SILENCE: Duration = Duration::from_secs(5);

/// How long to wait for a call that moves `bytes`: another server is asked below 20 MB/s, and the call
/// fails below 1 MB/s.
fn patience(bytes: u64) -> Patience {
    Patience {
        ask_another: Duration::from_secs(2) + Duration::from_micros(bytes / 20),
        give_up: Duration::from_secs(30) + Duration::from_micros(bytes),
    }
}

type Servers = Endpoints<Arc<dyn ObjectStore>>;

/// The objects under one prefix.
#[derive(Clone)]
pub struct Objects {
    servers: Arc<Servers>,
    /// The same, for deletes that take a whole folder.
    folder_removers: Arc<Servers>,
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
        let (s3::Clients { plain, removing_folders, greeting }, prefix, directory) = match location {
            Location::Directory(root) => {
                let files = LocalFileSystem::new_with_prefix(root).map_err(|error| convert(&place, error))?;
                let plain = vec![Arc::new(files.with_fsync(true)) as _];
                let clients = s3::Clients { removing_folders: plain.clone(), plain, greeting: None };
                (clients, Path::default(), Some(root.clone()))
            }
            Location::S3 { bucket, prefix } => {
                let prefix = Path::parse(prefix).map_err(|error| Error::refused(&place, error))?;
                (s3::clients(&place, bucket, settings)?, prefix, None)
            }
        };
        let [servers, folder_removers] = [plain, removing_folders]
            .map(|servers| Arc::new(Endpoints::new(servers, Role::Gateway).greeted_by(greeting.clone())));
        Ok(Self { servers, folder_removers, prefix, place, directory, unsettled: Arc::default() })
    }

    pub fn within(&self, folder: &str) -> Self {
        Self {
            servers: self.servers.clone(),
            folder_removers: self.folder_removers.clone(),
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
        let mut doubt = self.doubt();
        loop {
            match self.get(name, Some(range.clone())).await {
                Err(error) if error.is_not_found() && doubt.remains().await => {}
                result => return result,
            }
        }
    }

    pub fn doubt(&self) -> Doubt {
        Doubt::new(self.directory.is_none())
    }

    pub async fn delete_key(&self, path: &Path, place: &str) -> Result<()> {
        optional(self.call(place, patience(0), |server| server.delete(path)).await).map(drop)
    }
}
