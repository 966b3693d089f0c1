//! Listing and removing whole folders.

use std::{path::PathBuf, time::Duration};

use futures_util::TryStreamExt;
use object_store::{ObjectStore, path::Path};
use percent_encoding::percent_decode_str;

use super::Objects;
use crate::{
    Result,
    endpoints::Patience,
    error::{At, optional},
    files,
};

/// A listing takes as long as the store is large.
const LISTING: Patience =
    Patience { first_contact: None, ask_another: Duration::from_secs(10), give_up: Duration::from_secs(300) };

impl Objects {
    pub(super) fn local_path(&self, path: &Path) -> Option<PathBuf> {
        let below = path.prefix_match(&self.prefix).into_iter().flatten();
        Some(below.fold(self.directory.clone()?, |directory, part| directory.join(part.as_ref())))
    }

    pub async fn remove_directory(&self, folder: &str) -> Result<()> {
        let (path, place) = self.locate(folder)?;
        let Some(directory) = self.local_path(&path) else { return Ok(()) };
        let remove = move || optional(std::fs::remove_dir_all(&directory).at(&directory));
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
