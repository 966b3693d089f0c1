//! Making sure that a store's directory is still at its path.
//!
//! While its file system is unmounted, the path leads to the disk beneath. Every object would seem lost, and new
//! ones would be hidden by the next mount.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::{AtFlags, Mode, OFlags, open, openat, statat};

use crate::site::OBJECTS;
use crate::{Error, Result, descriptor};

pub struct Anchor {
    pub root: PathBuf,
    pub cluster: String,
    /// That of its folder of objects, if it lasts.
    pub inode: Option<u64>,
}

/// The store's directory, open. A plain unmount is refused meanwhile.
pub struct Held(OwnedFd);

impl Anchor {
    /// Blocks.
    pub fn hold(&self) -> Result<Held> {
        let hold = || {
            let root = open(&self.root, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
            let file = openat(&root, descriptor::NAME, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
            let found = statat(&root, OBJECTS, AtFlags::empty())?.st_ino;
            let is_same = io::read_to_string(File::from(file))?.contains(&self.cluster)
                && self.inode.is_none_or(|inode| inode == found);
            if is_same { Ok(Held(root)) } else { Err(io::Error::other("another has taken its place")) }
        };
        hold().map_err(|error| gone(self.root.display(), error))
    }
}

impl Held {
    /// Fails unless this very directory has the file. It blocks.
    pub fn check_has(&self, path: &str) -> Result<()> {
        statat(&self.0, path, AtFlags::empty()).map(drop).map_err(|error| gone(path, error.into()))
    }
}

pub fn gone(place: impl std::fmt::Display, error: io::Error) -> Error {
    Error::unavailable(place, format!("the store is not where it was; is its file system mounted? {error}"))
}
