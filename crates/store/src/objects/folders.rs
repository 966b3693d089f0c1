//! Listing folders, and deleting many objects at once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use percent_encoding::percent_decode_str;

use super::Objects;
use super::errors::{convert, is_throttling};
use crate::endpoints::Timeouts;
use crate::error::{At, optional};
use crate::s3::Server;
use crate::{Error, Patience, Result, Store, files};

/// These calls take as long as the folder is large.
const LISTING: Timeouts = Timeouts::fixed(Duration::from_secs(10), Duration::from_secs(300));
const DELETING: Timeouts = Timeouts::fixed(Duration::from_secs(60), Duration::from_secs(300));

/// S3's limit, for a page of a listing too.
const KEYS_PER_DELETE: usize = 1000;
const BULK_DELETES_AT_ONCE: usize = 4;
const DELETES_AT_ONCE: usize = 32;

impl Store {
    /// How many objects [`Store::remove_folder`] has deleted from a bucket, through this handle and its clones.
    /// A directory's are not counted: deleting them one by one would follow a link put in a folder's place.
    pub fn removed_objects(&self) -> u64 {
        self.0.objects.removed.load(Relaxed)
    }
}

impl Objects {
    pub fn local_path(&self, path: &Path) -> Option<PathBuf> {
        let below = path.prefix_match(&self.prefix).into_iter().flatten();
        Some(below.fold(self.directory.clone()?, |directory, part| directory.join(part.as_ref())))
    }

    /// Holds a few pages of names at a time, and gives up only when one step has failed for minutes.
    pub async fn remove_folder(&self, folder: &str) -> Result<()> {
        let (path, place) = self.locate(folder)?;
        let (path, place) = (&path, &place);
        if let Some(directory) = self.local_path(path) {
            let _held = self.hold().await?;
            let remove = move || optional(std::fs::remove_dir_all(&directory).at(&directory)).map(drop);
            return tokio::task::spawn_blocking(remove)
                .await
                .map_err(|error| Error::unavailable(place, error))?;
        }
        let (patience, mut last) = (Patience::BRIEF.for_object(), path.clone());
        loop {
            let pages = |server: &dyn ObjectStore| {
                let keys = server.list_with_offset(Some(path), &last).map_ok(|object| object.location);
                keys.take(KEYS_PER_DELETE * BULK_DELETES_AT_ONCE).try_collect::<Vec<_>>()
            };
            let keys = patience.retry(|| self.call(place, LISTING, pages)).await?;
            self.delete_keys(&keys, place, patience).await?;
            self.removed.fetch_add(keys.len() as u64, Relaxed);
            // Some tools keep a folder as a key that ends in a slash. Its path lacks that, so it is listed again.
            let Some(furthest) = keys.into_iter().max().filter(|key| *key > last) else { return Ok(()) };
            last = furthest;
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
            let first = names.iter().filter_map(|name| self.locate(name).ok()).map(|(key, _)| key).min();
            let mut keys =
                Vec::from_iter(self.keys(&path, first, &place).await?.into_iter().map(|key| key.location));
            keys.retain(|key| names.contains(self.name_of(key.as_ref()).as_str()));
            self.delete_keys(&keys, &place, Patience::NONE).await?;
            if let Some(directory) = self.local_path(&path) {
                let mut unfinished = self.unfinished(&path, &place).await?;
                unfinished.retain(|(name, _)| names.contains(name.as_str()));
                let is_below_top = !folder.is_empty();
                let clear = move || {
                    remove_files(unfinished)?;
                    // Only an empty one goes.
                    _ = is_below_top.then(|| std::fs::remove_dir(directory));
                    Ok(())
                };
                files::off_thread(&place, clear).await?;
            }
        }
        Ok(())
    }

    pub async fn clear_unfinished(&self, folder: &str) -> Result<()> {
        let ((path, place), _held) = (self.locate_folder(folder)?, self.hold().await?);
        let unfinished = self.unfinished(&path, &place).await?;
        files::off_thread(&place, move || remove_files(unfinished)).await
    }

    /// The files in a directory's folder whose puts have not ended, each with its object's name.
    async fn unfinished(&self, folder: &Path, place: &str) -> Result<Vec<(String, PathBuf)>> {
        let Some(directory) = self.local_path(folder) else { return Ok(Vec::new()) };
        // object_store stages a put as "name#1". A '#' in a caller's name is escaped.
        let swept = directory.clone();
        let staged =
            files::off_thread(place, move || Ok(files::sweep(&swept, |name| name.contains('#')))).await?;
        let named = |file: PathBuf| {
            let (key, _) = file.strip_prefix(&directory).ok()?.to_str()?.rsplit_once('#')?;
            Some((self.name_of(&format!("{folder}/{key}")), file))
        };
        Ok(staged.into_iter().filter_map(named).collect())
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

    /// Spare keys included. It may leave out those that sort before `first`.
    async fn keys(&self, folder: &Path, first: Option<Path>, place: &str) -> Result<Vec<ObjectMeta>> {
        // A listing starts after a key, and keys are ASCII.
        let before = first
            .and_then(|key| Path::parse(&key.as_ref()[..key.as_ref().len() - 1]).ok())
            .filter(|key| key != folder);
        let list = |server: &dyn ObjectStore| match &before {
            Some(before) => server.list_with_offset(Some(folder), before),
            None => server.list(Some(folder)),
        };
        self.call(place, LISTING, |server| list(server).try_collect()).await
    }

    /// It lists one page at most.
    pub async fn is_empty(&self) -> Result<bool> {
        let first =
            |server: &dyn ObjectStore| server.list(Some(&self.prefix)).take(1).try_collect::<Vec<_>>();
        Ok(self.call(&self.place, LISTING, first).await?.is_empty())
    }

    /// With the objects whose puts have begun in a directory, and may never end.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.list_from(folder, "").await
    }

    /// As [`Objects::list`], but it may leave out those whose keys sort before `first`'s.
    pub async fn list_from(&self, folder: &str, first: &str) -> Result<Vec<String>> {
        let (path, place) = self.locate_folder(folder)?;
        let mut names = BTreeSet::from_iter(self.sizes_from(folder, first).await?.into_keys());
        names.extend(self.unfinished(&path, &place).await?.into_iter().map(|(name, _)| name));
        Ok(names.into_iter().collect())
    }

    /// By object: the length of its longest copy.
    pub async fn sizes(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        self.sizes_from(folder, "").await
    }

    /// See [`Objects::list_from`].
    pub async fn sizes_from(&self, folder: &str, first: &str) -> Result<BTreeMap<String, u64>> {
        let first = self.locate(first).ok().map(|(key, _)| key);
        let ((path, place), mut sizes) = (self.locate_folder(folder)?, BTreeMap::new());
        for key in self.keys(&path, first, &place).await? {
            let size = sizes.entry(self.name_of(key.location.as_ref())).or_default();
            *size = key.size.max(*size);
        }
        Ok(sizes)
    }

    /// The folders right within one.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let (path, place) = self.locate_folder(folder)?;
        let listing = self.call(&place, LISTING, |server| server.list_with_delimiter(Some(&path))).await?;
        Ok(listing.common_prefixes.iter().map(|folder| self.name_of(folder.as_ref())).collect())
    }

    fn locate_folder(&self, folder: &str) -> Result<(Path, String)> {
        match folder.trim_end_matches('/') {
            "" => Ok((self.prefix.clone(), self.place.clone())),
            folder => self.locate(folder),
        }
    }

    /// The object that a key, plain or spare, is a copy of.
    fn name_of(&self, key: &str) -> String {
        let key = key[self.prefix.as_ref().len()..].trim_start_matches('/');
        percent_decode_str(key.split_once("~/").map_or(key, |(plain, _)| plain))
            .decode_utf8_lossy()
            .into_owned()
    }
}

fn remove_files(unfinished: Vec<(String, PathBuf)>) -> Result<()> {
    unfinished.iter().try_for_each(|(_, file)| optional(std::fs::remove_file(file).at(file)).map(drop))
}
