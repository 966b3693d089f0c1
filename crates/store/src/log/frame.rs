//! The checksum in front of every stored record and snapshot.

use std::fmt::{self, Display};

use bytes::Bytes;

use crate::{Error, Result};

/// What a frame holds. The checksum covers this too, so a frame in the wrong place is noticed.
#[derive(Clone, Copy)]
pub enum Slot {
    Record(u64),
    Snapshot(u64),
}

impl Slot {
    pub fn header(self, payload: &[u8]) -> [u8; 4] {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(self.to_string().as_bytes());
        checksum.update(payload);
        checksum.finalize().to_le_bytes()
    }

    /// Checks a frame, and returns its payload.
    pub fn open(self, place: impl Display, frame: Bytes) -> Result<Bytes> {
        match frame.split_first_chunk() {
            Some((header, payload)) if *header == self.header(payload) => Ok(frame.slice(header.len()..)),
            _ => Err(self.damaged(place)),
        }
    }

    pub fn damaged(self, place: impl Display) -> Error {
        Error::corrupt(place, format!("{self} fails its checksum"))
    }
}

/// Part of the stored format, through the checksum and the names of large entries.
impl Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Record(index) => write!(formatter, "record-{index}"),
            Self::Snapshot(index) => write!(formatter, "snapshot-{index}"),
        }
    }
}
