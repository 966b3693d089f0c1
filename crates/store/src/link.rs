//! A store whose `objects` is a symbolic link. `cp -a` copies the link, so the copy has the original's very objects.
//!
//! Those therefore note which link is theirs. A rename keeps it, and a copy has another. All of this blocks.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::files::{Staged, is_copy_by, sync_directory};
use crate::place::has_lasting_inodes;
use crate::site::OBJECTS;
use crate::{Error, Result};

const NOTE: &str = "link";

const SHARED: &str = "its `objects` is the copy of a link, and may lead to the original's, so it can only be read. Copy \
                      the store with `cp -aL`. If the original is gone, run `kahn init --restored --take-over`";

pub struct Link {
    root: PathBuf,
    identity: String,
    is_copy: bool,
}

impl Link {
    pub fn of(root: &Path) -> Option<Self> {
        let link = fs::symlink_metadata(root.join(OBJECTS)).ok().filter(fs::Metadata::is_symlink)?;
        let identity = match has_lasting_inodes(root) {
            true => link.ino().to_string(),
            false => root.canonicalize().ok()?.display().to_string(),
        };
        Some(Self { root: root.into(), identity, is_copy: is_copy_by(&link) })
    }

    /// Why the store must not be written to, if so. The first link to be seen is noted, unless it shows that it is a copy.
    pub fn refusal(&self) -> Option<Error> {
        let is_own = match fs::read_to_string(self.root.join(OBJECTS).join(NOTE)) {
            Ok(noted) => noted == self.identity,
            Err(_) if self.is_copy => false,
            Err(_) => {
                // A full disk must not keep a user from emptying it.
                _ = self.claim();
                true
            }
        };
        (!is_own).then(|| Error::refused(self.root.display(), SHARED))
    }

    pub fn claim(&self) -> Result<()> {
        let objects = self.root.join(OBJECTS);
        Staged::write(&objects, &[self.identity.as_bytes()])?.replace(&objects.join(NOTE))?;
        sync_directory(&objects)
    }
}
