//! The first bytes of a job's output, which it has found in another's file and so has never written.
//!
//! Its checkpoint is past them. So when the rest differs they are copied beside that file, which can then be moved away.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::label::path_beside;

/// Where they are kept, for the file at this real path.
pub fn path_of(written: &Path) -> PathBuf {
    path_beside(written, "-beginning")
}

/// A durable copy of so many of a file's first bytes, which has yet to get its name beside this real path.
pub fn copy(mut file: &File, length: u64, written: &Path) -> io::Result<NamedTempFile> {
    let mut new = NamedTempFile::new_in(written.with_file_name(""))?;
    new.as_file().set_permissions(file.metadata()?.permissions())?;
    file.rewind()?;
    if io::copy(&mut file.take(length), &mut new)? < length {
        return Err(io::Error::other("it has been cut short"));
    }
    new.as_file().sync_all().map(|()| new)
}

pub fn keep(file: &File, length: u64, written: &Path) -> io::Result<()> {
    copy(file, length, written)?.persist(path_of(written))?;
    sync_folder(written)
}

/// Makes the file anew, of so many of the bytes that were kept.
pub fn put_back(length: u64, written: &Path) -> io::Result<()> {
    copy(&File::open(path_of(written))?, length, written)?.persist_noclobber(written)?;
    sync_folder(written)
}

/// For a job that has the file to itself. Whatever stays only takes room.
pub fn forget(written: &Path) {
    _ = fs::remove_file(path_of(written));
}

fn sync_folder(written: &Path) -> io::Result<()> {
    File::open(written.with_file_name(""))?.sync_all()
}
