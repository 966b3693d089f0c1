//! Which bytes a firing has read, for files that show no sign of a change.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

/// Reads that are closer than this are noted as one.
const NEAR_BYTES: u64 = 64 << 10;

/// Each with its file's inode.
pub(crate) type Spans = Vec<(u64, Range<u64>)>;

thread_local! {
    static NOTED: RefCell<Option<Spans>> = const { RefCell::new(None) };
}

/// Does some work, and tells what that has [`read`], if it `is_wanted`.
pub(crate) fn noting<T>(is_wanted: bool, work: impl FnOnce() -> T) -> (T, Spans) {
    NOTED.set(is_wanted.then(Spans::new));
    (work(), NOTED.take().unwrap_or_default())
}

pub(crate) fn read(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(bytes, offset)?;
    NOTED.with_borrow_mut(|spans| {
        let Some(spans) = spans else { return Ok(()) };
        let (inode, end) = (file.metadata()?.ino(), offset + bytes.len() as u64);
        match spans.last_mut() {
            Some((last, span)) if *last == inode && (span.start..span.end + NEAR_BYTES).contains(&offset) => {
                span.end = span.end.max(end)
            }
            _ => spans.push((inode, offset..end)),
        }
        Ok(())
    })
}
