//! Telling the file that a job was submitted with from another of its name.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use kahn_process::prelude::*;

const PIECE_BYTES: u64 = 64 << 10;
/// A file of data can be too long to read at every start, so only so many pieces of it are summed.
const SAMPLED_PIECES: u64 = 64;

/// A file's length, and a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Identity {
    /// In bytes.
    pub length: u64,
    /// A CRC-32.
    pub checksum: u32,
}

impl Identity {
    pub(crate) fn of_whole(path: &Path) -> Result<Self> {
        let (file, length) = open(path)?;
        Self::of(&file, length, u64::MAX)
    }

    /// Of a file that may be long, and must not grow.
    pub(crate) fn of_sample(path: &Path) -> Result<Self> {
        Self::of_data(path, None).map(|(_, own)| own)
    }

    /// Opens a file of data. It may have grown since it was `pinned`.
    pub(crate) fn of_data(path: &Path, pinned: Option<Self>) -> Result<(File, Self)> {
        let (file, length) = open(path)?;
        let own = Self::of(&file, pinned.map_or(length, |pinned| pinned.length.min(length)), SAMPLED_PIECES)?;
        ensure!(
            pinned.is_none_or(|pinned| pinned == own),
            "{} is not the file that the job was submitted with; put that back, or start a new job",
            path.display()
        );
        Ok((file, own))
    }

    /// Whether a file of data is too long for this to cover all of it.
    pub(crate) fn is_of_a_sample(self) -> bool {
        self.length > SAMPLED_PIECES * PIECE_BYTES
    }

    fn of(file: &File, length: u64, most_pieces: u64) -> Result<Self> {
        let (mut crc, mut piece) = (crc32fast::Hasher::new(), vec![0; PIECE_BYTES.min(length) as usize]);
        let (count, last) = (length.div_ceil(PIECE_BYTES).min(most_pieces), length - piece.len() as u64);
        for index in 0..count {
            file.read_exact_at(&mut piece, (last.div_ceil((count - 1).max(1)) * index).min(last))?;
            crc.update(&piece);
        }
        Ok(Self { length, checksum: crc.finalize() })
    }
}

fn open(path: &Path) -> Result<(File, u64)> {
    let unreadable = || format!("{} cannot be read", path.display());
    // Opening a pipe would block.
    ensure!(
        fs::metadata(path).with_context(unreadable)?.is_file(),
        "{} is no regular file; send what cannot be read twice to a `live` source, with `kahn feed`",
        path.display()
    );
    let file = File::open(path).with_context(unreadable)?;
    let length = file.metadata()?.len();
    Ok((file, length))
}
