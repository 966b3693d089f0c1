//! Listing and removing whole folders.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use percent_encoding::percent_decode_str;

use super::Objects;
use super::errors::convert;
use crate::endpoints::Patience;
use crate::error::{At, optional};
use crate::{Result, files};

/// A listing takes as long as the store is large.
const LISTING: Patience =
    Patience { ask_another: Duration::from_secs(10), give_up: Duration::from_secs(300) };

const DELETES_AT_ONCE: usize = 32;

impl Objects {
    pub(super) fn local_path(&self, path: &Path) -> Option<PathBuf> {
        let below = path.prefix_match(&self.prefix).into_iter().flatten();
        Some(below.fold(self.directory.clone()?, |directory, part| directory.join(part.as_ref())))
    }

    pub async fn remove_folder(&self, folder: &str) -> Result<()> {
        let (path, place) = self.locate(folder)?;
        if let Some(directory) = self.local_path(&path) {
            let remove = move || optional(std::fs::remove_dir_all(&directory).at(&directory));
            return files::off_thread(place, remove).await.map(drop);
        }
        // A server may not know this call, refuse it, or do only part of it.
        let at_once = |server: &Arc<dyn ObjectStore>| {
            let (server, path, place) = (server.clone(), &path, &place);
            async move { server.delete(path).await.map_err(|error| convert(place, error)) }
        };
        if let Err(error) = self.folder_removers.call(&place, LISTING, at_once).await {
            tracing::debug!(%error, "deleting a folder's objects one by one");
        }
        let delete = |key: Path| {
            let place = &place;
            async move { self.delete_key(&key, place).await }
        };
        stream::iter(self.keys(&path, &place).await?)
            .map(delete)
            .buffer_unordered(DELETES_AT_ONCE)
            .try_collect()
            .await
    }

    /// Spare keys included.
    async fn keys(&self, folder: &Path, place: &str) -> Result<Vec<Path>> {
        let listing = |server: &dyn ObjectStore| server.list(Some(folder)).map_ok(|object| object.location);
        self.call(place, LISTING, |server| listing(server).try_collect()).await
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
        let mut names: Vec<String> = self.keys(&path, &place).await?.into_iter().map(name).collect();
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }
}
