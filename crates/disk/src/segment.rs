//! A segment file: batches, each of which starts on a page and is synced before the next is written.
//!
//! A batch is a header and then its entries' bytes, of which those of 64 KiB or more start on a page.
//! All numbers are little-endian `u32`.
//!
//! | part | holds |
//! | --- | --- |
//! | the header | a magic number, the list's length, and a CRC-32 of the list and of where the batch is |
//! | the list, for each entry | its label's length, its bytes' length and CRC-32, and the label |

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::{Buf, BufMut};
use rustix::fs::{Advice, fadvise};

use crate::direct::{self, Buffer, PAGE};
use crate::{Entry, Place};

const MAGIC: u32 = u32::from_le_bytes(*b"kahn");
const HEADER_BYTES: usize = 12;
const ALIGNED_BYTES: u32 = 64 << 10;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub file_bytes: u64,
    pub entry_bytes: u64,
}

struct Listed {
    label: Vec<u8>,
    place: Place,
    checksum: u32,
}

pub struct Segment {
    pub path: PathBuf,
    pub disk: u64,
    pub number: u32,
}

impl Segment {
    /// Samples or another file's old pages can then never pass for a batch.
    fn checksum(&self, start: u64, list: &[u8]) -> u32 {
        let place = [self.disk, self.number.into(), start].map(u64::to_le_bytes);
        crc32fast::hash(&[place.as_flattened(), list].concat())
    }

    /// Returns the entries' places, and the batch's end.
    pub fn append(
        &self,
        file: &File,
        start: u64,
        entries: &[Entry],
        buffer: &mut Buffer,
    ) -> Result<(Vec<Place>, u64)> {
        let mut list = Vec::new();
        for Entry { label, bytes, checksum } in entries {
            list.put_slice(
                [label.len() as u32, bytes.len() as u32, checksum.unwrap_or_else(|| crc32fast::hash(bytes))]
                    .map(u32::to_le_bytes)
                    .as_flattened(),
            );
            list.put_slice(label);
        }
        let header = [MAGIC, list.len() as u32, self.checksum(start, &list)].map(u32::to_le_bytes);
        let listed = self.parse(start, &list).context("the batch is too long")?;
        let places = Vec::from_iter(listed.into_iter().map(|it| it.place));
        let heading = [(start, header.as_flattened()), (start + HEADER_BYTES as u64, &list)];
        let bodies = places.iter().zip(entries).map(|(place, entry)| (place.offset.into(), &entry.bytes[..]));
        let end = buffer.write(file, start, heading.into_iter().chain(bodies))?;
        file.sync_data()?;
        Ok((places, end))
    }

    fn parse(&self, start: u64, mut list: &[u8]) -> Option<Vec<Listed>> {
        let (mut offset, mut entries) =
            (u32::try_from(start + (HEADER_BYTES + list.len()) as u64).ok()?, Vec::new());
        while !list.is_empty() {
            let [label, length, checksum] = [(); 3].map(|()| list.try_get_u32_le().ok());
            if length? >= ALIGNED_BYTES {
                offset = offset.checked_next_multiple_of(PAGE as u32)?;
            }
            let (label, place) =
                (list.split_off(..label? as usize)?, Place { segment: self.number, offset, length: length? });
            entries.push(Listed { label: label.into(), place, checksum: checksum? });
            offset = offset.checked_add(place.length)?;
        }
        Some(entries)
    }

    fn batch_at(&self, file: &File, start: u64, file_bytes: u64) -> io::Result<Option<Vec<Listed>>> {
        let mut header = [[0; 4]; 3];
        file.read_exact_at(header.as_flattened_mut(), start)?;
        let [magic, length, checksum] = header.map(u32::from_le_bytes);
        if magic != MAGIC || start + HEADER_BYTES as u64 + u64::from(length) > file_bytes {
            return Ok(None);
        }
        let mut list = vec![0; length as usize];
        file.read_exact_at(&mut list, start + HEADER_BYTES as u64)?;
        Ok(self.parse(start, &list).filter(|_| self.checksum(start, &list) == checksum))
    }

    /// Only the last batch can be torn, so only its bytes are read. A damaged header costs just its own batch.
    pub fn scan(&self, found: &mut impl FnMut(&[u8], Place)) -> io::Result<Usage> {
        let file = File::open(&self.path)?;
        // A process that was killed may have left it unsynced.
        file.sync_all()?;
        _ = fadvise(&file, 0, None, Advice::Random);
        let mut usage = Usage { file_bytes: file.metadata()?.len(), entry_bytes: 0 };
        let (file_bytes, mut start, mut last) = (usage.file_bytes, 0, Vec::<Listed>::new());
        let mut pass_on = |Listed { label, place, .. }| {
            usage.entry_bytes += u64::from(place.length);
            found(&label, place);
        };
        while start + PAGE as u64 <= file_bytes {
            if let Some(batch) = self.batch_at(&file, start, file_bytes)? {
                start = batch.last().map_or(start, |it| u64::from(it.place.offset + it.place.length) - 1);
                std::mem::replace(&mut last, batch).into_iter().for_each(&mut pass_on);
            }
            start = (start + 1).next_multiple_of(PAGE as u64);
        }
        let is_intact = |Listed { place, checksum, .. }: &Listed| {
            let bytes = direct::read(&self.path, place.offset.into(), place.length as usize);
            bytes.is_ok_and(|bytes| crc32fast::hash(&bytes) == *checksum)
        };
        last.into_iter().filter(is_intact).for_each(pass_on);
        Ok(usage)
    }
}
