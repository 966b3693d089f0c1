//! Writing to the disk in batches, and freeing it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::shelf::Entry;
use super::{Holder, Label, State, WINDOW};
use crate::planted::{Bug, planted};
use crate::{Block, Digest, Notice, Place, Station, World};

/// Room is made this often while nothing is written.
const IDLE_WAIT: Duration = Duration::from_millis(600);
/// Other owners' seals of the same block come at about the same time. Samples never wait, since a crash would lose them.
const SEALS_WAIT: Duration = Duration::from_millis(15);
/// A disk that failed is offered to no new epoch for this long.
const UNFIT_FOR: Duration = Duration::from_secs(10);
/// About what an entry takes beyond its bytes.
const ENTRY_BYTES: u64 = 64;
/// About what an entry takes in memory.
const INDEX_BYTES: u64 = 72;
/// Enough for the reach of ten antennas.
const MOST_RESERVED_BYTES: u64 = 6 << 30;

#[derive(Default)]
struct Segment {
    bytes: u64,
    entries: u64,
    newest: Block,
}

/// What is on the disk, and on its way there.
#[derive(Default)]
pub struct Space {
    segments: BTreeMap<u32, Segment>,
    written_bytes: u64,
    entries: u64,
    most_entries: u64,
    pub unwritten_bytes: u64,
    queue: Vec<(Label, Bytes)>,
    waiters: Vec<oneshot::Sender<Result<(), String>>>,
    failed_at: Option<Instant>,
    /// How long the last batch took.
    pub write_time: Duration,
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

    pub fn push(&mut self, label: Label, bytes: Bytes) {
        self.unwritten_bytes += bytes.len() as u64;
        self.queue.push((label, bytes));
    }

    /// Whether there is room without the reserve, which is kept for the blocks that a job needs next.
    pub fn has_room(&self, capacity: u64) -> bool {
        self.free_bytes(capacity) > reserve(capacity)
    }

    pub fn is_fit(&self, capacity: u64) -> bool {
        capacity > 0 && self.failed_at.is_none_or(|at| at.elapsed() > UNFIT_FOR)
    }

    pub fn kept_bytes(&self, capacity: u64, keep: Block) -> u64 {
        let kept = || self.segments.values().filter(|segment| segment.is_kept(keep));
        self.share(
            capacity,
            kept().map(|segment| segment.bytes).sum(),
            kept().map(|segment| segment.entries).sum(),
        )
    }
}

impl Segment {
    /// A change of epoch looks for its tail in the records of the window before what is kept, too.
    fn is_kept(&self, keep: Block) -> bool {
        self.newest + WINDOW >= keep && !planted(Bug::NoOverwrite)
    }
}

pub fn reserve(capacity: u64) -> u64 {
    MOST_RESERVED_BYTES.min(capacity / 4)
}

impl State {
    /// Spares the disk a draft that was repaired before its turn came. The `repaired` version has all of its frames.
    pub fn drop_unwritten(&mut self, station: Station, block: Block, draft: u32, repaired: &Digest) {
        let names_it = |(label, _): &&(Label, Bytes)| {
            let checksum = match &label.entry {
                Entry::Version(digest) => Some(digest.checksum),
                Entry::Seal { checksum, .. } => *checksum,
                Entry::Sender(_) => None,
            };
            (label.station, label.block, checksum) == (station, block, Some(draft))
        };
        let queue = &mut self.space.queue;
        let named = Vec::from_iter(queue.iter().enumerate().filter(|(_, it)| names_it(it)).map(|(at, _)| at));
        // Another epoch may have sealed the draft as it is.
        if let [at] = named[..]
            && matches!(queue[at].0.entry, Entry::Version(_))
            && draft != repaired.checksum
        {
            self.space.unwritten_bytes -= queue.remove(at).1.len() as u64;
            self.shelf(station).forget((block, draft));
        }
    }

    pub fn add_written(&mut self, label: Label, place: Place) {
        let (segment, bytes) =
            (self.space.segments.entry(place.segment).or_default(), ENTRY_BYTES + u64::from(place.length));
        (segment.bytes, segment.newest) = (segment.bytes + bytes, segment.newest.max(label.block));
        segment.entries += 1;
        self.space.entries += 1;
        self.space.written_bytes += bytes;
        self.shelves.entry(label.station).or_default().add_written(label, place);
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
            let (entries, waiters) = {
                let space = &mut self.lock().space;
                (std::mem::take(&mut space.queue), std::mem::take(&mut space.waiters))
            };
            let outcome = self.write(entries).await;
            waiters.into_iter().for_each(|waiter| _ = waiter.send(outcome.clone()));
            self.make_room().await;
        }
    }

    async fn write(&self, entries: Vec<(Label, Bytes)>) -> Result<(), String> {
        let Some(station) = entries.first().map(|(label, _)| label.station) else { return Ok(()) };
        let labels: Vec<_> = entries.iter().map(|(label, _)| label.clone()).collect();
        let bytes: u64 = entries.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        let started = Instant::now();
        let places = self.world.write(entries).await.map_err(|error| format!("{error:#}"));
        let mut state = self.lock();
        state.space.write_time = started.elapsed();
        state.space.unwritten_bytes -= bytes;
        match &places {
            Ok(places) => {
                labels.into_iter().zip(places).for_each(|(label, &place)| state.add_written(label, place))
            }
            Err(why) => {
                state.space.failed_at = Some(Instant::now());
                for Label { station, block, entry } in labels {
                    if let Entry::Version(digest) = entry {
                        state.shelf(station).forget((block, digest.checksum));
                    }
                }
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
                let State { space, shelves, plan, .. } = &mut *self.lock();
                let is_short = space.free_bytes(capacity) <= 2 * reserve(capacity);
                let mut spent = space.segments.extract_if(.., |_, segment| !segment.is_kept(plan.keep));
                let Some((number, segment)) = is_short.then(|| spent.next()).flatten() else { return };
                space.written_bytes -= segment.bytes;
                space.entries -= segment.entries;
                shelves.values_mut().for_each(|shelf| shelf.free(number, segment.newest));
                number
            };
            if self.world.free(number).await.is_err() {
                self.lock().space.failed_at = Some(Instant::now());
            }
        }
    }
}
