//! The one object of a bucket that has a fixed key, may be replaced, and whose absence matters.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::TryFutureExt;
use object_store::Error::{AlreadyExists, NotFound, PermissionDenied};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use super::errors::{convert_at_opening, passing};
use super::{Objects, patience};
use crate::Result;
use crate::endpoints::Patience;

impl Objects {
    /// Writes the key itself, one attempt at a time. Some S3 servers ignore [`PutMode::Create`] under faults,
    /// so that only guards against mistakes.
    pub async fn put_in_place(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<()> {
        let (path, place) = self.locate(name)?;
        let (path, bytes, mode) = (&path, &bytes, &mode);
        let attempt = |server| async move {
            match ObjectStore::put_opts(server, path, bytes.clone().into(), mode.clone().into()).await {
                Err(AlreadyExists { .. }) => Ok(()),
                other => other.map(drop),
            }
        };
        self.call(&place, Patience { ask_another: patience(0).give_up, ..patience(0) }, attempt).await
    }

    /// A server that is restarting denies objects that exist. So a denial counts only from one that has just
    /// stored another object and shown it.
    pub async fn get_or_prove_absent(&self, name: &str) -> Result<Bytes> {
        let (path, place) = self.locate(name)?;
        let attempt = |server| {
            read_or_prove_absent(server, &path, &self.prefix)
                .map_err(|error| convert_at_opening(&place, error))
        };
        self.servers.call(&place, patience(0), attempt).await
    }
}

async fn read_or_prove_absent(
    server: &Arc<dyn ObjectStore>,
    path: &Path,
    prefix: &Path,
) -> object_store::Result<Bytes> {
    match read(server, path).await {
        Err(NotFound { .. }) => check_health(server, prefix).await?,
        result => return result,
    }
    read(server, path).await
}

async fn read(server: &dyn ObjectStore, path: &Path) -> object_store::Result<Bytes> {
    server.get(path).await?.bytes().await
}

async fn check_health(server: &dyn ObjectStore, prefix: &Path) -> object_store::Result<()> {
    let trial = prefix.clone().join(format!("kahn-trial-{:016x}", fastrand::u64(..)));
    match server.put(&trial, "?".into()).await {
        // Keys that can only read can't make a second store over the first.
        Err(PermissionDenied { .. }) => return Ok(()),
        put => put?,
    };
    let shown = read(server, &trial).await;
    server.delete(&trial).await?;
    shown.map(drop).map_err(passing)
}
