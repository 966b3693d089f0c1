//! Reading a source's bytes back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Lane;
use super::contents::{Batch, CHECKED_BYTES, ObjectId, Page, Part};
use crate::Lost;
use crate::replica::decode;

const FETCHES_AT_ONCE: usize = 8;
/// A read that has its least stops after this many parts, so a backlog of tiny ones starts to flow at once.
const ENOUGH_PARTS: usize = 64;

/// However large they are, this many reads run at once.
const FEWEST_READS: u32 = 4;
const LEAST_ROOM: u64 = 512 << 10;
/// What a request to the store takes beyond its bytes.
const FETCH_OVERHEAD: u64 = 4 << 10;

const ON_SPOOLS: &str = "they were kept on spools, which `kahn spool DIR` copies to the store";

/// The memory for bytes on their way from the store, which no job's share covers.
pub struct ReadingRoom {
    /// A permit is a kibibyte.
    free: Semaphore,
    largest_share: u32,
}

impl ReadingRoom {
    pub fn new(bytes: u64) -> Self {
        let permits = u32::try_from(bytes.max(LEAST_ROOM) >> 10).unwrap_or(u32::MAX);
        Self { free: Semaphore::new(permits as usize), largest_share: permits / FEWEST_READS }
    }

    /// Waits for the largest share, since a read does not know yet what it needs.
    async fn enter(&self) -> Result<SemaphorePermit<'_>> {
        Ok(self.free.acquire_many(self.largest_share).await?)
    }
}

/// Gives back what it does not take to fetch these parts, some at a time.
fn shrink(share: &mut SemaphorePermit, found: &[Found], wanted: &Range<u64>) {
    let cost = |it: &Found| it.part.checked(wanted).map_or(0, |it| it.end - it.start) + FETCH_OVERHEAD;
    let bytes = found.iter().map(cost).max().unwrap_or(0) as usize * found.len().min(FETCHES_AT_ONCE);
    drop(share.split(share.num_permits().saturating_sub(bytes >> 10)));
}

impl Part {
    /// Those of its stored bytes that must be fetched, to check the ones at these offsets.
    fn checked(&self, wanted: &Range<u64>) -> Option<Range<u64>> {
        let [start, end] = [wanted.start.max(self.offsets.start), wanted.end.min(self.offsets.end)];
        let first = self.stored.as_ref()?.offset;
        let to = (end - first).next_multiple_of(CHECKED_BYTES).min(self.offsets.end - first);
        Some((start - first) / CHECKED_BYTES * CHECKED_BYTES..to)
    }
}

/// A part, with what it takes to fetch it.
struct Found {
    object: ObjectId,
    holders: Vec<u64>,
    part: Part,
}

impl Lane {
    /// See [`Journal::read`](crate::Journal::read).
    pub async fn read(&self, source: usize, offset: u64, least: u64, most: u64) -> Result<(Bytes, bool)> {
        let enough = offset.saturating_add(least.min(most));
        let progress = self.contents.wait_for(|contents| contents.reaching(source, enough)).await?;
        // A reader that counts in tokens of `least` bytes stands past the end, once it has had a short last one.
        let offset = if offset < progress.durable.saturating_add(least) {
            offset.min(progress.durable)
        } else {
            offset
        };
        ensure!(
            offset <= progress.durable,
            "the stream ended at offset {}, before {offset}",
            progress.durable
        );
        let end = progress.durable.min(offset.saturating_add(most));
        let bytes = self.gather(source, offset..end, enough).await;
        if bytes.is_err() {
            // They may have been trimmed, which the next try will then say.
            self.contents.refresh().await?;
        }
        let bytes = self.note_denial(source, bytes)?;
        let is_last = progress.ended && offset + bytes.len() as u64 == progress.durable;
        Ok((bytes, is_last))
    }

    /// Calls bytes [`Lost`] once the store has denied them for long, unless a spool may yet bring them.
    fn note_denial(&self, source: usize, read: Result<Bytes>) -> Result<Bytes> {
        let mut denied_since = self.denied_since.lock().expect("no holder panics");
        let since = denied_since.remove(&source).unwrap_or_else(Instant::now);
        read.map_err(|error| {
            let is_denial = error.downcast_ref().is_some_and(kahn_store::Error::is_not_found)
                && error.to_string() != ON_SPOOLS;
            denied_since.extend(is_denial.then_some((source, since)));
            if is_denial && since.elapsed() >= self.store.disbelief() { error.context(Lost) } else { error }
        })
    }

    /// The objects that the store must have, each with its least length.
    pub async fn objects(&self) -> Result<Vec<(String, u64)>> {
        self.contents.refresh().await?;
        let needs = |batch: &Batch| {
            let end =
                |part: &Part| part.stored.as_ref().map(|stored| stored.at + part.offsets.end - stored.offset);
            let length = batch.parts.iter().filter_map(end).max().filter(|_| batch.holders.is_empty())?;
            Some((self.object_name(batch.object), length))
        };
        let (pages, mut objects) = {
            let contents = &self.contents.view().state;
            (contents.pages.clone(), Vec::from_iter(contents.recent.iter().filter_map(needs)))
        };
        for page in &pages {
            objects.extend(self.batches_of(page).await?.iter().filter_map(needs));
        }
        Ok(objects)
    }

    async fn gather(&self, source: usize, wanted: Range<u64>, enough: u64) -> Result<Bytes> {
        let (mut next, mut bytes) = (wanted.start, Vec::new());
        while next < wanted.end && (next < enough || bytes.is_empty()) {
            let mut share = self.room.enter().await?;
            let found = self.find(source, next..wanted.end).await?;
            let is_next = found.first().is_some_and(|first| first.part.offsets.contains(&next));
            ensure!(is_next, "the bytes at offset {next} have been trimmed from the journal");
            let end = found.last().map_or(next, |last| last.part.offsets.end.min(wanted.end));
            shrink(&mut share, &found, &(next..end));
            bytes.reserve((end - next) as usize);
            let mut fetches =
                stream::iter(found).map(move |found| self.fetch(found, next..end)).buffered(FETCHES_AT_ONCE);
            while let Some(fetched) = fetches.try_next().await? {
                bytes.extend_from_slice(&fetched);
            }
            next = end;
        }
        Ok(bytes.into())
    }

    /// Some of the first parts that hold these offsets.
    async fn find(&self, source: usize, offsets: Range<u64>) -> Result<Vec<Found>> {
        let search = |batches: &mut dyn Iterator<Item = &Batch>| {
            let found = batches.flat_map(|batch| {
                batch.parts_in(source, offsets.clone()).map(|part| Found {
                    object: batch.object,
                    holders: batch.holders.clone(),
                    part: part.clone(),
                })
            });
            found.take(ENOUGH_PARTS).collect()
        };
        let page = {
            let contents = &self.contents.view().state;
            let reaches = |page: &&Page| page.ends.get(&source).is_some_and(|&end| end > offsets.start);
            match contents.pages.iter().find(reaches) {
                Some(page) => page.clone(),
                None => return Ok(search(&mut contents.recent.iter())),
            }
        };
        Ok(search(&mut self.batches_of(&page).await?.iter()))
    }

    async fn batches_of(&self, page: &Page) -> Result<Arc<[Batch]>> {
        let cached = self.page.lock().expect("no holder panics").clone();
        if let Some((_, batches)) = cached.filter(|(object, _)| *object == page.object) {
            return Ok(batches);
        }
        let name = self.object_name(page.object);
        let bytes = self.store.get(&name).await?;
        ensure!(crc32fast::hash(&bytes) == page.checksum, "the journal's object {name} is corrupt");
        let batches: Arc<[Batch]> = decode(&bytes).context(name)?;
        *self.page.lock().expect("no holder panics") = Some((page.object, batches.clone()));
        Ok(batches)
    }

    /// The bytes of a part that lie within `wanted`.
    async fn fetch(&self, Found { object, holders, part }: Found, wanted: Range<u64>) -> Result<Bytes> {
        let (start, end) = (wanted.start.max(part.offsets.start), wanted.end.min(part.offsets.end));
        let length = (end - start) as usize;
        let Some((Range { start: from, end: to }, stored)) = part.checked(&wanted).zip(part.stored) else {
            return Ok(vec![0; length].into());
        };
        let first_block = from / CHECKED_BYTES;
        let (name, range) = (self.object_name(object), stored.at + from..stored.at + to);
        let is_intact = |bytes: &[u8]| {
            let mut blocks =
                bytes.chunks(CHECKED_BYTES as usize).zip(&stored.checksums[first_block as usize..]);
            bytes.len() as u64 == to - from && blocks.all(|(block, &sum)| crc32fast::hash(block) == sum)
        };
        let bytes = self.store.look_for_range(&name, range).await.context(match holders[..] {
            [] => "no copy of them is within reach",
            _ => ON_SPOOLS,
        })?;
        ensure!(is_intact(&bytes), "the journal's object {name} is corrupt");
        Ok(bytes.slice((start - stored.offset - from) as usize..).slice(..length))
    }
}
