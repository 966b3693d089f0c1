//! A file with an index that a log is known to have reached.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use super::padded;
use crate::files;

pub struct Mark(pub PathBuf);

impl Mark {
    /// It is not synced, since an older mark is still true.
    pub fn set(&self, index: u64) -> std::io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0);
        // A copy of the store that was made of hard links shares it.
        if fs::metadata(&self.0).is_ok_and(|mark| mark.nlink() > 1) {
            fs::remove_file(&self.0)?;
        }
        let file = open().or_else(|_| {
            _ = self.0.parent().map(files::make_private_directory);
            open()
        });
        // Twice, so that a read which meets a write is seen to be torn.
        file?.write_all_at(padded(index).repeat(2).as_bytes(), 0)
    }

    pub fn get(&self) -> u64 {
        let text = fs::read_to_string(&self.0).unwrap_or_default();
        let halves = text.split_at_checked(text.len() / 2).filter(|(one, other)| one == other);
        halves.and_then(|(index, _)| index.parse().ok()).unwrap_or(0)
    }
}
