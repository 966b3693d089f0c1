//! A store with a symbolic link for one of its folders. `cp -a` copies the link, so the copy has the original's very files.
//!
//! Such a folder therefore notes which directory's it is. All of this blocks.

use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{Staged, is_copy_by, sync_directory};
use crate::place::Place;
use crate::site::{LOG, MARKS, NAMED_LOGS, OBJECTS};
use crate::{Error, Result};

const NOTE: &str = "link";

const SHARED: &str = "it is the copy of a link, and may lead to the original's files, so this store can only be read. Copy \
                      a store with `cp -aL`. If the original is gone, run `kahn init --restored --take-over`";

fn folders(root: &Path) -> impl Iterator<Item = PathBuf> {
    let jobs = root.join(OBJECTS).join("jobs");
    [OBJECTS, LOG, NAMED_LOGS, MARKS].map(|name| root.join(name)).into_iter().chain([jobs])
}

/// Each folder that is a link, and whether that shows that it is a copy.
fn links(root: &Path) -> impl Iterator<Item = (PathBuf, bool)> {
    folders(root).filter_map(|folder| {
        let link = fs::symlink_metadata(&folder).ok().filter(fs::Metadata::is_symlink)?;
        Some((folder, is_copy_by(&link)))
    })
}

/// Why the store must not be written to, if so. The first to be seen is noted, unless it shows that it is a copy.
pub fn refusal(root: &Path) -> Option<Error> {
    let is_own = |(folder, is_copy): &(PathBuf, bool)| {
        let noted = fs::read(folder.join(NOTE)).ok().and_then(|json| serde_json::from_slice(&json).ok());
        if noted.is_none() && !is_copy {
            // A full disk must not keep a user from emptying it.
            _ = note(root, folder);
        }
        noted.map_or(!is_copy, |noted| Place::in_directory(root, ".").is_ok_and(|place| place.is(&noted)))
    };
    links(root).find(|link| !is_own(link)).map(|(folder, _)| Error::refused(folder.display(), SHARED))
}

/// Has the linked folders be this store's, and those whose notes came with a copy of a linked one.
pub fn claim(root: &Path) -> Result<()> {
    folders(root).filter(|it| it.is_symlink() || it.join(NOTE).is_file()).try_for_each(|it| note(root, &it))
}

fn note(root: &Path, folder: &Path) -> Result<()> {
    Staged::write(folder, &[&Place::in_directory(root, ".")?.to_json()])?.replace(&folder.join(NOTE))?;
    sync_directory(folder)
}
