//! Telling which of the files that a sink's parameters name it writes to.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kahn_network::NamedFiles;
use kahn_process::Params;

const OWNER_WRITES: u32 = 0o200;

/// Those that were not empty before the sink was opened, each with its time then.
#[derive(Default)]
pub(super) struct Named(Vec<(PathBuf, Option<SystemTime>)>);

fn modified(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|file| file.modified()).ok()
}

impl Named {
    pub fn of(params: &Params) -> Self {
        let named = NamedFiles::of([("", params)].into_iter());
        Self(named.with_bytes().map(|path| (path.into(), modified(path))).collect())
    }

    /// Those that are open for writing, or have changed.
    pub fn written(&self) -> Vec<String> {
        let written = self.0.iter().filter(|(path, time)| modified(path) != *time || is_open_to_write(path));
        written.map(|(path, _)| path.display().to_string()).collect()
    }
}

/// The mode of a descriptor's link shows what it was opened for.
fn is_open_to_write(path: &Path) -> bool {
    let (Ok(file), Ok(links)) = (path.metadata(), fs::read_dir("/proc/self/fd")) else { return false };
    let is_same = |other: Metadata| (other.dev(), other.ino()) == (file.dev(), file.ino());
    links.flatten().any(|link| {
        link.metadata().is_ok_and(|link| link.mode() & OWNER_WRITES != 0)
            && link.path().metadata().is_ok_and(is_same)
    })
}
