//! Immutable objects in a directory or a bucket.

mod attempts;
mod copies;
mod descriptor;
mod errors;
mod folders;
mod jams;
mod spread;

use std::collections::HashSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryFutureExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt};
use tokio::time::timeout;

pub use self::descriptor::trial_name;
pub use self::errors::DISBELIEF;
use self::errors::{Absence, Doubt, convert};
use self::jams::Jam;
use crate::anchor::{Anchor, Held};
use crate::endpoints::{Endpoints, Role, Timeouts};
use crate::error::optional;
use crate::location::Location;
use crate::settings::Settings;
use crate::{Error, Result, files, s3};

/// A download that has gone this long without a byte is given up.
pub const SILENCE: Duration = Duration::from_secs(5);

/// The timeouts of a call that moves `bytes`. It fails below 1 MB/s. Until one like it has been timed, another
/// server is asked below 20 MB/s.
pub fn timeouts(call: &'static str, bytes: u64) -> Timeouts {
    Timeouts {
        ask_another: Duration::from_secs(1) + Duration::from_micros(bytes / 20),
        give_up: Duration::from_secs(30) + Duration::from_micros(bytes),
        kind: Some((call, (bytes >> 17).max(1).ilog2())),
        may_stretch: call == "put",
        least_delay: Duration::ZERO,
    }
}

/// The objects under one prefix.
#[derive(Clone)]
pub struct Objects {
    servers: Arc<Endpoints<s3::Server>>,
    jam: Arc<Jam>,
    prefix: Path,
    place: String,
    directory: Option<PathBuf>,
    anchor: Option<Arc<Anchor>>,
    /// The objects for which a put has begun here, and none has been acknowledged.
    unsettled: Arc<Mutex<HashSet<Path>>>,
    /// How many have gone with their folders.
    removed: Arc<AtomicU64>,
    is_patient: bool,
    /// Why they are out of reach, if they are not even tried.
    pub absence: Option<Error>,
}

impl Objects {
    /// Blocks. A directory must exist.
    pub fn open(location: &Location, settings: &Settings) -> Result<Self> {
        let place = location.to_string();
        let (servers, greeting, prefix, directory) = match location {
            Location::Directory(root) => {
                let files = LocalFileSystem::new_with_prefix(root).map_err(|error| convert(&place, error))?;
                let plain: Arc<dyn ObjectStore> = Arc::new(files.with_fsync(true));
                let server = s3::Server { in_bulk: plain.clone(), plain };
                (vec![server], None, Path::default(), Some(root.clone()))
            }
            Location::S3 { bucket, prefix } => {
                let prefix = Path::parse(prefix).map_err(|error| Error::refused(&place, error))?;
                let (servers, greeting) = s3::servers(&place, bucket, settings)?;
                (servers, Some(greeting), prefix, None)
            }
        };
        let servers = Arc::new(Endpoints::new(servers, Role::Gateway).greeted_by(greeting));
        let (jam, (unsettled, removed)) = (Jam::new(&prefix).into(), Default::default());
        Ok(Self {
            servers,
            jam,
            prefix,
            place,
            directory,
            anchor: None,
            unsettled,
            removed,
            is_patient: false,
            absence: None,
        })
    }

    /// From now on, calls fail while the directory is not that store's.
    pub fn anchored(self, anchor: Anchor) -> Self {
        Self { anchor: Some(anchor.into()), ..self }
    }

    async fn hold(&self) -> Result<Option<Held>> {
        self.absence.clone().map_or(Ok(()), Err)?;
        let Some(anchor) = self.anchor.clone() else { return Ok(None) };
        files::off_thread(&self.place, move || anchor.hold().map(Some)).await
    }

    pub fn within(&self, folder: &str) -> Self {
        Self {
            prefix: self.prefix.clone().join(folder),
            place: self.place(folder),
            directory: self.directory.as_ref().map(|directory| directory.join(folder)),
            ..self.clone()
        }
    }

    pub async fn greet(&self) -> bool {
        self.servers.greet().await.is_some()
    }

    pub fn is_directory(&self) -> bool {
        self.directory.is_some()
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
        timeouts: Timeouts,
        attempt: impl Fn(&'a dyn ObjectStore) -> Attempt,
    ) -> Result<T> {
        self.call_on_key(place, timeouts, Absence::Impossible, attempt).await
    }

    async fn call_on_key<'a, T, Attempt: Future<Output = object_store::Result<T>>>(
        &'a self,
        place: &str,
        timeouts: Timeouts,
        absence: Absence,
        attempt: impl Fn(&'a dyn ObjectStore) -> Attempt,
    ) -> Result<T> {
        let absence = if self.directory.is_some() { Absence::Believed } else { absence };
        let attempt = |server: &'a s3::Server| {
            attempt(&*server.plain).map_err(move |error| convert(place, absence.judge(error)))
        };
        // A slow disk gains nothing from being asked twice.
        let timeouts = if self.directory.is_some() { timeouts.one_at_a_time() } else { timeouts };
        let _held = self.hold().await?;
        let answer = self.servers.call(place, timeouts, attempt).await;
        if answer.as_ref().is_err_and(Error::is_not_found) {
            self.hold().await?;
        }
        answer
    }

    pub async fn get_key(&self, path: Path, place: String, range: Option<Range<u64>>) -> Result<Bytes> {
        let options = GetOptions::new().with_range(range.clone());
        let reply = self
            .call_on_key(&place, timeouts("get", 0), Absence::Believed, |server| {
                server.get_opts(&path, options.clone())
            })
            .await?;
        if let Some(range) = range.filter(|range| *range != reply.range) {
            return Err(Error::corrupt(
                place,
                format!("wanted bytes {range:?}, but it has {}", reply.meta.size),
            ));
        }
        let length = reply.range.end - reply.range.start;
        let stalled = |_| Error::unavailable(&place, "the download stalled");
        let bytes = if let GetResultPayload::Stream(mut stream) = reply.payload {
            let mut bytes = BytesMut::with_capacity(length as usize);
            while let Some(chunk) = timeout(SILENCE, stream.next()).await.map_err(stalled)? {
                bytes.extend_from_slice(&chunk.map_err(|error| convert(&place, error))?);
            }
            bytes.freeze()
        } else {
            let read = timeout(timeouts("get", length).give_up, reply.bytes()).await.map_err(stalled)?;
            read.map_err(|error| convert(&place, error))?
        };
        if bytes.len() as u64 != length {
            return Err(Error::unavailable(
                place,
                format!("the reply has {} of {length} bytes", bytes.len()),
            ));
        }
        Ok(bytes)
    }

    /// Fails unless a key is there. One that a dead server has locked is given up as a stalled download is.
    pub async fn find_key(&self, path: &Path, place: &str, least_delay: Duration) -> Result<()> {
        let timeouts = Timeouts { give_up: SILENCE, may_stretch: true, least_delay, ..timeouts("get", 0) };
        self.call_on_key(place, timeouts, Absence::Believed, |server| server.head(path)).await.map(drop)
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
        let timeouts = timeouts("delete", 0);
        optional(self.call_on_key(place, timeouts, Absence::IfNamed, |server| server.delete(path)).await)
            .map(drop)
    }
}
