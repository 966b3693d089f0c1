//! Writing to the disk in batches, and freeing it.
//!
//! The design is explained in `journal/decisions/full-disks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::shelf::{Entry, Shelf};
use super::{Holder, Label, State, WINDOW};
use crate::message::Room;
use crate::planted::{Bug, planted};
use crate::world::SILENCE;
use crate::{Block, Claim, Content, Kept, Notice, Place, Station, World, blocks};

/// Room is made this often while nothing is written.
const IDLE_WAIT: Duration = Duration::from_millis(600);
/// Other owners' seals of the same block come at about the same time. Samples never wait, since a crash would lose them.
const SEALS_WAIT: Duration = Duration::from_millis(15);
/// A disk that failed is offered to no new epoch for this long.
const UNFIT_FOR: Duration = Duration::from_secs(10);
/// About what an entry takes beyond its bytes.
pub const ENTRY_BYTES: u64 = 64;
/// About what an entry takes in memory.
const INDEX_BYTES: u64 = 72;
const LEAST_SEGMENTS: u64 = 8;
/// An owner that keeps up is at work in the open segment, or the one before.
const RECENT_SEGMENTS: usize = 2;
/// Two minutes of ten antennas.
const MOST_RESERVED_BYTES: u64 = 6 << 30;

struct Segment {
    bytes: u64,
    entries: u64,
    oldest: Block,
    newest: Block,
    /// The windows that it has entries of. An owner that is behind adds old blocks to every new segment.
    windows: BTreeSet<u64>,
}

/// The least worthy segment is freed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Spent,
    Expendable,
    Kept,
}

/// What is on the disk, and on its way there.
#[derive(Default)]
pub struct Space {
    segments: BTreeMap<u32, Segment>,
    written_bytes: u64,
    entries: u64,
    most_entries: u64,
    pub unwritten_bytes: u64,
    /// See [`HolderStatus::expended_to`](crate::HolderStatus::expended_to).
    pub expended_to: Block,
    queue: Vec<(Label, Bytes)>,
    waiters: Vec<oneshot::Sender<Result<(), String>>>,
    failed_at: Option<Instant>,
    /// How long the last batch took.
    write_time: Duration,
    writing_since: Option<Instant>,
}

impl Space {
    /// The index of the entries may take this much memory.
    pub fn new(memory: u64) -> Self {
        Self { most_entries: (memory / INDEX_BYTES).max(1), ..Self::default() }
    }

    /// How much of the capacity some entries use up. A full index counts as a full disk.
    fn share(&self, capacity: u64, bytes: u64, entries: u64) -> u64 {
        bytes.max((capacity as f64 * entries as f64 / self.most_entries as f64) as u64)
    }

    fn free_bytes(&self, capacity: u64) -> u64 {
        capacity.saturating_sub(self.share(capacity, self.written_bytes + self.unwritten_bytes, self.entries))
    }

    /// The open segment is never freed. The disk limits it by its stated size, but the index or the file system may
    /// hold far less.
    fn is_segment_large(&self, capacity: u64) -> bool {
        let last = self.segments.values().next_back();
        last.is_some_and(|it| self.share(capacity, it.bytes, it.entries) > capacity / LEAST_SEGMENTS)
    }

    pub fn push(&mut self, label: Label, bytes: Bytes) {
        self.unwritten_bytes += bytes.len() as u64;
        self.queue.push((label, bytes));
    }

    /// The first entries, up to the one that passes so many bytes.
    fn take_batch(&mut self, most_bytes: u64) -> Vec<(Label, Bytes)> {
        let mut bytes = 0;
        let fits = |it: &&(Label, Bytes)| {
            let before = bytes;
            bytes += it.1.len() as u64;
            before <= most_bytes
        };
        let count = self.queue.iter().take_while(fits).count();
        self.queue.drain(..count).collect()
    }

    /// Whether there is room without the reserve, which takes only what other holders have drafted.
    pub fn has_room(&self, capacity: u64) -> bool {
        self.free_bytes(capacity) > reserve(capacity)
    }

    /// Whether it must overwrite something before it takes so many more bytes.
    fn is_short(&self, capacity: u64, more: u64) -> bool {
        self.free_bytes(capacity) <= 2 * reserve(capacity) + more
    }

    /// How long the last batch took, or the one under way has taken if that is longer.
    pub fn write_time(&self) -> Duration {
        self.writing_since.map_or(Duration::ZERO, |since| since.elapsed()).max(self.write_time)
    }

    /// Whether a batch takes so long that the disk will not catch up.
    pub fn is_stuck(&self) -> bool {
        self.write_time() > SILENCE
    }

    pub fn is_fit(&self, capacity: u64) -> bool {
        capacity > 0 && self.failed_at.is_none_or(|at| at.elapsed() > UNFIT_FOR)
    }

    pub fn kept_bytes(&self, capacity: u64, kept: &Kept) -> u64 {
        let kept = || self.segments.values().filter(|segment| segment.worth(kept) == Worth::Kept);
        self.share(
            capacity,
            kept().map(|segment| segment.bytes).sum(),
            kept().map(|segment| segment.entries).sum(),
        )
    }
}

impl Segment {
    /// The blocks that need it. A change of epoch looks for its tail in the records of the window before them, and
    /// those of the window after them tell of their release.
    fn reach(&self) -> Range<Block> {
        self.oldest.saturating_sub(WINDOW)..self.newest + WINDOW + 1
    }

    fn worth(&self, kept: &Kept) -> Worth {
        let has_some = |Claim { blocks, .. }: &&Claim| {
            let first = self.windows.range((blocks.start / WINDOW).saturating_sub(1)..).next();
            first.is_some_and(|&first| first <= blocks.end / WINDOW + 1) && !planted(Bug::NoOverwrite)
        };
        let claims = kept.within(self.reach()).filter(has_some);
        let worth = |claim: &Claim| if claim.is_expendable { Worth::Expendable } else { Worth::Kept };
        claims.map(worth).max().unwrap_or(Worth::Spent)
    }
}

pub fn reserve(capacity: u64) -> u64 {
    MOST_RESERVED_BYTES.min(capacity / 4)
}

/// How much of a disk holds samples that no job keeps, and how much jobs can keep before any is dropped.
pub fn held_bytes(capacity: u64) -> [u64; 2] {
    [2, 1].map(|reserves| capacity - reserves * reserve(capacity))
}

impl State {
    /// What it tells owners. It never refuses what they then seal, so it leaves room for a round and a tail of each.
    pub fn room(&self, capacity: u64) -> Room {
        let under_way = 2 * WINDOW * self.stations_held() * (self.block_bytes() + 2 * ENTRY_BYTES);
        if self.space.has_room(capacity) {
            Room::Ample
        } else if self.space.free_bytes(capacity) > under_way && !planted(Bug::Reserve) {
            Room::Reserve
        } else {
            Room::None
        }
    }

    /// How much of the capacity a second of its stations uses up. Each block has a version and a seal.
    pub fn bytes_per_second(&self, capacity: u64) -> u64 {
        let count = self.stations_held() * blocks(Duration::from_secs(1));
        self.space.share(capacity, count * (self.block_bytes() + 2 * ENTRY_BYTES), 2 * count)
    }

    pub fn stations_held(&self) -> u64 {
        self.mapped_shelves().filter(|shelf| shelf.over.is_some() || shelf.held_in().is_some()).count() as u64
    }

    /// Nobody ends the last epoch of a station that the map has dropped.
    pub fn mapped_shelves(&self) -> impl Iterator<Item = &Shelf> {
        self.shelves.iter().filter(|(station, _)| self.plan.listeners.contains_key(station)).map(|it| it.1)
    }

    /// The oldest of the least worthy segments. One with entries that an owner is at work on stays, unless that owner has
    /// fallen behind among blocks that no job keeps.
    fn next_to_free(&self) -> Option<(Worth, u32)> {
        let at_work = BTreeSet::from_iter(self.mapped_shelves().flat_map(Shelf::segments_at_work));
        let recent = self.space.segments.keys().rev().take(RECENT_SEGMENTS).min();
        let may_go = |(worth, number): &(Worth, u32)| match worth {
            Worth::Spent => !at_work.contains(number) || Some(number) < recent,
            Worth::Expendable => !at_work.contains(number),
            Worth::Kept => false,
        };
        self.space
            .segments
            .iter()
            .map(|(&number, it)| (it.worth(&self.plan.kept), number))
            .filter(may_go)
            .min()
    }

    /// Whether it can take a block that no job keeps, and overwrite nothing for it that is newer or that one does.
    pub fn has_room_for_spent(&self, capacity: u64, block: Block) -> bool {
        let is_older = |(worth, number)| worth == Worth::Spent && self.space.segments[&number].newest < block;
        // A disk that goes round has up to a segment free.
        let sizes = self.space.segments.values().map(|it| self.space.share(capacity, it.bytes, it.entries));
        !self.space.is_short(capacity, sizes.max().unwrap_or(0)) || self.next_to_free().is_some_and(is_older)
    }

    /// Adds a version that is a `draft` with a `patch` in its gaps, so that each of its samples is written once.
    pub fn add_mended(
        &mut self,
        station: Station,
        block: Block,
        content: Content,
        draft: u32,
        patch: &Bytes,
    ) {
        let shelf = self.shelf(station);
        if shelf.claim((block, content.digest.checksum)) {
        } else if shelf.versions.get(&(block, draft)).is_some_and(|it| it.base.is_none()) {
            shelf.add_unwritten(block, content.digest.clone(), content.samples);
            self.space
                .push(Label { station, block, entry: Entry::Mended(content.digest, draft) }, patch.clone());
        } else {
            self.add_version(station, block, content);
        }
    }

    /// Gives up the version that has waited longest for the disk, and returns its station. Its owner is the most likely
    /// to have fetched that already.
    pub fn drop_oldest(&mut self) -> Option<Station> {
        let checksum =
            |label: &Label| if let Entry::Version(it) = &label.entry { Some(it.checksum) } else { None };
        let (at, checksum) =
            (0..).zip(&self.space.queue).find_map(|(at, it)| Some((at, checksum(&it.0)?)))?;
        let (Label { station, block, .. }, bytes) = self.space.queue.remove(at);
        self.space.unwritten_bytes -= bytes.len() as u64;
        let shelf = self.shelf(station);
        shelf.forget((block, checksum));
        shelf.dropped = shelf.dropped.max(block + 1);
        Some(station)
    }

    /// Queues the newest drafts of a batch that has failed again, up to so many bytes. Owners can fetch them meanwhile.
    fn try_again(&mut self, labels: Vec<Label>, most_bytes: u64) {
        let mut again = Vec::new();
        for label in labels.into_iter().rev() {
            let (Entry::Version(digest) | Entry::Undated(digest, _) | Entry::Mended(digest, _)) =
                &label.entry
            else {
                continue;
            };
            let (key, is_draft) = ((label.block, digest.checksum), !matches!(label.entry, Entry::Mended(..)));
            let has_room = is_draft && self.space.unwritten_bytes < most_bytes;
            let shelf = self.shelf(label.station);
            // The withdrawal of an undecided one may have failed with it.
            match shelf.in_memory(key).filter(|_| has_room && !shelf.undecided.contains_key(&key)) {
                Some(samples) => {
                    self.space.unwritten_bytes += samples.len() as u64;
                    again.push((label, samples));
                }
                None => shelf.forget(key),
            }
        }
        self.space.queue.splice(..0, again.into_iter().rev());
    }

    pub fn add_written(&mut self, label: Label, place: Place) {
        let empty = Segment {
            bytes: 0,
            entries: 0,
            oldest: label.block,
            newest: label.block,
            windows: BTreeSet::new(),
        };
        let segment = self.space.segments.entry(place.segment).or_insert(empty);
        let bytes = ENTRY_BYTES + u64::from(place.length);
        (segment.oldest, segment.newest) = (segment.oldest.min(label.block), segment.newest.max(label.block));
        segment.windows.insert(label.block / WINDOW);
        segment.bytes += bytes;
        segment.entries += 1;
        self.space.entries += 1;
        self.space.written_bytes += bytes;
        self.shelf(label.station).add_written(label, place);
    }
}

impl<W: World> Holder<W> {
    /// Returns once all that is queued now is synced.
    pub(super) async fn sync(&self) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        self.lock().space.waiters.push(done);
        self.wants_sync.notify_one();
        outcome.await?.map_err(|why| anyhow!("its disk failed: {why}"))
    }

    pub(super) async fn keep_writing(&self) {
        loop {
            if timeout(IDLE_WAIT, self.wants_sync.notified()).await.is_ok()
                && self.lock().space.unwritten_bytes == 0
            {
                sleep(SEALS_WAIT).await;
            }
            let (mut due, waiters) = {
                let space = &mut self.lock().space;
                (space.queue.len(), std::mem::take(&mut space.waiters))
            };
            let mut outcome = Ok(());
            while due > 0 && outcome.is_ok() {
                // A batch that hangs must leave memory for newer drafts.
                let batch = self.lock().space.take_batch(self.memory / 2);
                due = due.saturating_sub(batch.len().max(1));
                outcome = self.write(batch).await;
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.send(outcome.clone()));
            if self.lock().space.is_segment_large(self.world.capacity()) {
                self.world.close_segment().await;
            }
            self.make_room().await;
        }
    }

    async fn write(&self, entries: Vec<(Label, Bytes)>) -> Result<(), String> {
        let Some(station) = entries.first().map(|(label, _)| label.station) else { return Ok(()) };
        let labels: Vec<_> = entries.iter().map(|(label, _)| label.clone()).collect();
        let bytes: u64 = entries.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        let started = *self.lock().space.writing_since.insert(Instant::now());
        let places = self.world.write(entries).await.map_err(|error| format!("{error:#}"));
        let mut state = self.lock();
        (state.space.write_time, state.space.writing_since) = (started.elapsed(), None);
        state.space.unwritten_bytes -= bytes;
        match &places {
            Ok(places) => {
                labels.into_iter().zip(places).for_each(|(label, &place)| state.add_written(label, place))
            }
            Err(why) => {
                state.space.failed_at = Some(Instant::now());
                state.try_again(labels, self.memory / 2);
                self.world.notice(station, Notice::DiskFailing(why.clone()));
            }
        }
        places.map(drop)
    }

    /// Samples that no job keeps stay for as long as there is room, so that the next job can start among them.
    async fn make_room(&self) {
        let capacity = self.world.capacity();
        loop {
            let number = {
                let state = &mut *self.lock();
                let is_short = state.space.is_short(capacity, 0);
                let Some((worth, number)) = is_short.then(|| state.next_to_free()).flatten() else { return };
                let State { space, shelves, .. } = state;
                let segment = space.segments.remove(&number).expect("it was just found");
                space.written_bytes -= segment.bytes;
                space.entries -= segment.entries;
                if worth == Worth::Expendable {
                    space.expended_to = segment.oldest;
                }
                shelves.values_mut().for_each(|shelf| shelf.free(number, segment.newest));
                number
            };
            if self.world.free(number).await.is_err() {
                self.lock().space.failed_at = Some(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_is_kept_only_for_blocks_near_its_own() {
        let windows = [100 / WINDOW, 900 / WINDOW].into();
        let segment = Segment { bytes: 0, entries: 0, oldest: 100, newest: 900, windows };
        let is_kept = |blocks| {
            segment.worth(&[Claim { blocks, is_expendable: false }].into_iter().collect()) == Worth::Kept
        };
        assert!([0..93, 108..200, 800..893, 908..Block::MAX].into_iter().all(is_kept));
        assert!(![0..92, 120..880, 909..Block::MAX].into_iter().any(is_kept));
    }
}
