//! Listing folders, and deleting many objects at once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use percent_encoding::percent_decode_str;

use super::Objects;
use super::errors::{convert, is_throttling};
use crate::endpoints::Timeouts;
use crate::error::{At, optional};
use crate::s3::Server;
use crate::{Error, Patience, Result, files};

/// These calls take as long as the folder is large.
const LISTING: Timeouts = Timeouts::fixed(Duration::from_secs(10), Duration::from_secs(300));
const DELETING: Timeouts = Timeouts::fixed(Duration::from_secs(60), Duration::from_secs(300));

/// S3's limit, for a page of a listing too.
const KEYS_PER_DELETE: usize = 1000;
const BULK_DELETES_AT_ONCE: usize = 4;
const DELETES_AT_ONCE: usize = 32;

impl Objects {
    pub(super) fn local_path(&self, path: &Path) -> Option<PathBuf> {
        let below = path.prefix_match(&self.prefix).into_iter().flatten();
        Some(below.fold(self.directory.clone()?, |directory, part| directory.join(part.as_ref())))
    }

    /// Holds a few pages of names at a time, and gives up only when one step has failed for minutes.
    pub async fn remove_folder(&self, folder: &str) -> Result<()> {
        let (path, place) = self.locate(folder)?;
        let (path, place) = (&path, &place);
        if let Some(directory) = self.local_path(path) {
            let remove = move || optional(std::fs::remove_dir_all(&directory).at(&directory)).map(drop);
            return tokio::task::spawn_blocking(remove)
                .await
                .map_err(|error| Error::unavailable(place, error))?;
        }
        // A server may not know this call, refuse it, or do only part of it.
        let at_once = |server: &Server| {
            let server = server.removing_folders.clone();
            async move { server.delete(path).await.map_err(|error| convert(place, error)) }
        };
        if let Err(error) = self.servers.call(place, DELETING, at_once).await {
            tracing::debug!(%error, "deleting a folder's objects by their keys");
        }
        let (patience, mut last) = (Patience::BRIEF.for_object(), path.clone());
        loop {
            let pages = |server: &dyn ObjectStore| {
                let keys = server.list_with_offset(Some(path), &last).map_ok(|object| object.location);
                keys.take(KEYS_PER_DELETE * BULK_DELETES_AT_ONCE).try_collect::<Vec<_>>()
            };
            let keys = patience.retry(|| self.call(place, LISTING, pages)).await?;
            let Some(furthest) = keys.iter().max() else { return Ok(()) };
            last = furthest.clone();
            self.delete_keys(&keys, place, patience).await?;
        }
    }

    /// Deletes objects with their spare keys, which one listing of each folder finds.
    pub async fn delete_all(&self, names: &[String]) -> Result<()> {
        let mut folders: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
        for name in names {
            folders.entry(name.rsplit_once('/').map_or("", |(folder, _)| folder)).or_default().insert(name);
        }
        for (folder, names) in folders {
            let (path, place) = self.locate_folder(folder)?;
            let mut keys = self.keys(&path, &place).await?;
            keys.retain(|key| names.contains(self.name_of(key).as_str()));
            self.delete_keys(&keys, &place, Patience::NONE).await?;
        }
        Ok(())
    }

    async fn delete_keys(&self, keys: &[Path], place: &str, patience: Patience) -> Result<()> {
        let batches = keys.chunks(KEYS_PER_DELETE).map(|batch| self.delete_batch(batch, place, patience));
        stream::iter(Vec::from_iter(batches)).buffer_unordered(BULK_DELETES_AT_ONCE).try_collect().await
    }

    async fn delete_batch(&self, keys: &[Path], place: &str, patience: Patience) -> Result<()> {
        let in_bulk = |server: &Server| {
            let deleted = server.in_bulk.delete_stream(stream::iter(keys.to_vec()).map(Ok).boxed());
            deleted.try_collect::<Vec<_>>().map_ok(|_| true).or_else(async |error| {
                match is_throttling(&error) {
                    true => Err(convert(place, error)),
                    false => Ok(false),
                }
            })
        };
        if patience.retry(|| self.servers.call(place, DELETING, in_bulk)).await? {
            return Ok(());
        }
        let singly = keys.iter().map(|key| patience.retry(move || self.delete_key(key, place)));
        stream::iter(Vec::from_iter(singly)).buffer_unordered(DELETES_AT_ONCE).try_collect().await
    }

    /// Spare keys included.
    async fn keys(&self, folder: &Path, place: &str) -> Result<Vec<Path>> {
        let listing = |server: &dyn ObjectStore| server.list(Some(folder)).map_ok(|object| object.location);
        self.call(place, LISTING, |server| listing(server).try_collect()).await
    }

    /// It lists one page at most.
    pub async fn is_empty(&self) -> Result<bool> {
        let first =
            |server: &dyn ObjectStore| server.list(Some(&self.prefix)).take(1).try_collect::<Vec<_>>();
        Ok(self.call(&self.place, LISTING, first).await?.is_empty())
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let (path, place) = self.locate_folder(folder)?;
        if let Some(directory) = self.local_path(&path) {
            // object_store stages a put as "name#1". A '#' in a caller's name is escaped.
            let sweep = move || {
                files::sweep(&directory, |name| name.contains('#'));
                Ok(())
            };
            files::off_thread(&place, sweep).await?;
        }
        let mut names: Vec<String> =
            self.keys(&path, &place).await?.iter().map(|key| self.name_of(key)).collect();
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    fn locate_folder(&self, folder: &str) -> Result<(Path, String)> {
        match folder.trim_end_matches('/') {
            "" => Ok((self.prefix.clone(), self.place.clone())),
            folder => self.locate(folder),
        }
    }

    /// The object that a key, plain or spare, is a copy of.
    fn name_of(&self, key: &Path) -> String {
        let key = key.as_ref()[self.prefix.as_ref().len()..].trim_start_matches('/');
        percent_decode_str(key.split_once("~/").map_or(key, |(plain, _)| plain))
            .decode_utf8_lossy()
            .into_owned()
    }
}
