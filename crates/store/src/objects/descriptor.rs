//! The one object of a bucket that has a fixed key, may be replaced, and whose absence matters.

use std::time::SystemTime;

use bytes::Bytes;
use futures_util::TryFutureExt;
use object_store::Error::{AlreadyExists, NotFound, PermissionDenied};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutOptions};

use super::errors::{Absence, convert_at_opening, passing};
use super::{Objects, timeouts};
use crate::{Result, s3};

impl Objects {
    /// Writes the key itself, one attempt at a time. Some S3 servers ignore [`PutMode::Create`] under faults,
    /// so that only guards against mistakes.
    pub async fn put_in_place(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<()> {
        let (path, place) = self.locate(name)?;
        let payload = bytes.into();
        let options = PutOptions { mode, ..s3::checked(&payload) };
        let (path, place, payload, options) = (&path, &place, &payload, &options);
        let attempt = |server: &s3::Server| {
            let server = server.plain.clone();
            async move {
                match server.put_opts(path, payload.clone(), options.clone()).await {
                    Ok(_) | Err(AlreadyExists { .. }) => Ok(()),
                    Err(error) => Err(convert_at_opening(place, Absence::Impossible.judge(error))),
                }
            }
        };
        self.servers.call(place, timeouts("put", 0).one_at_a_time(), attempt).await
    }

    /// Whether the bucket keeps old versions of its objects.
    pub async fn keeps_versions(&self) -> Result<bool> {
        let (path, place) = self.locate(&trial_name())?;
        let put = self
            .call(&place, timeouts("put", 0).one_at_a_time(), |server| server.put(&path, "?".into()))
            .await?;
        self.delete_key(&path, &place).await.map(|()| put.version.is_some())
    }

    /// When an object beside the prefix's folders was written, if a listing has it.
    pub async fn listed_time(&self, name: &str) -> Result<Option<SystemTime>> {
        let (path, place) = self.locate(name)?;
        let list = |server| ObjectStore::list_with_delimiter(server, Some(&self.prefix));
        let listed = self.call(&place, timeouts("list", 0), list).await?.objects;
        Ok(listed.iter().find(|it| it.location == path).map(|it| it.last_modified.into()))
    }

    /// A server that is restarting denies objects that exist. So a denial counts only from one that has just
    /// stored another object and shown it. Also returns when the object was written, in Unix seconds.
    pub async fn get_or_prove_absent<'a>(&'a self, name: &str) -> Result<(Bytes, i64)> {
        let (path, place) = self.locate(name)?;
        let attempt = |server: &'a s3::Server| {
            read_or_prove_absent(&*server.plain, &path, &self.prefix)
                .map_err(|error| convert_at_opening(&place, error))
        };
        self.servers.call(&place, timeouts("get", 0), attempt).await
    }
}

/// For an object that is put only to learn something of the bucket.
pub fn trial_name() -> String {
    format!("kahn-trial-{:016x}", fastrand::u64(..))
}

async fn read_or_prove_absent(
    server: &dyn ObjectStore,
    path: &Path,
    prefix: &Path,
) -> object_store::Result<(Bytes, i64)> {
    match read(server, path).await {
        Err(NotFound { .. }) => check_health(server, prefix).await?,
        result => return result,
    }
    read(server, path).await
}

async fn read(server: &dyn ObjectStore, path: &Path) -> object_store::Result<(Bytes, i64)> {
    let reply = server.get(path).await?;
    let written = reply.meta.last_modified.timestamp();
    Ok((reply.bytes().await?, written))
}

async fn check_health(server: &dyn ObjectStore, prefix: &Path) -> object_store::Result<()> {
    let trial = prefix.clone().join(trial_name());
    match server.put(&trial, "?".into()).await {
        // Keys that can only read can't make a second store over the first.
        Err(PermissionDenied { .. }) => return Ok(()),
        put => put.map_err(|error| Absence::Impossible.judge(error))?,
    };
    let shown = read(server, &trial).await;
    server.delete(&trial).await?;
    shown.map(drop).map_err(passing)
}
