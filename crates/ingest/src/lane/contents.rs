//! What a lane's log says: which object holds each byte of its sources.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;

use anyhow::{Result, bail};
use bytes::Bytes;
use crc32fast::Hasher;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Refused;
use crate::replica::State;

/// Each checksum covers this many bytes, so a reader fetches little more than it wants.
pub const CHECKED_BYTES: u64 = 64 << 10;

const MOST_FINGERPRINTS: usize = 96;

/// How far a source's stream has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The offset below which every byte is durable.
    pub durable: u64,
    /// Whether that is the stream's end.
    pub ended: bool,
    /// How many of those bytes are the zeros of gaps.
    pub gap_bytes: u64,
    /// How many the job's `lost` events have.
    #[serde(skip)]
    pub lost_bytes: u64,
    /// The offset below which bytes are no longer kept.
    pub trimmed: u64,
    /// Whether more may be durable, since the workers that would know don't answer.
    #[serde(skip)]
    pub is_unknown: bool,
    /// For an antenna that goes on: the gaps in its last seconds, and the length of those seconds, in bytes.
    #[serde(skip)]
    pub recent_gaps: Option<(u64, u64)>,
}

/// An object of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId {
    /// The index of the last record that its writer had read. See [`Contents::sealed`].
    pub born: u64,
    pub random: u64,
}

/// Names sort by birth.
impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.born, self.random)
    }
}

impl ObjectId {
    /// Just the names of objects that were born earlier sort before this.
    pub fn first_name(born: u64) -> String {
        Self { born, random: 0 }.to_string()
    }
}

/// Consecutive bytes of one source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub source: usize,
    /// The offsets that it is the record of.
    pub offsets: Range<u64>,
    /// Absent from a gap.
    pub stored: Option<Stored>,
}

/// Where a part is in its batch's object. Another writer may have committed the first bytes earlier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    /// The offset of the first stored byte.
    pub offset: u64,
    /// Its place in the object.
    pub at: u64,
    pub checksums: Vec<u32>,
}

/// What one commit adds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub object: ObjectId,
    /// The spools on which an earlier version kept the object. It is in the store once one has been imported.
    pub holders: Vec<u64>,
    /// In order of source, then of offset.
    pub parts: Vec<Part>,
}

impl Batch {
    /// The parts that hold any of these offsets of a source.
    pub fn parts_in(&self, source: usize, offsets: Range<u64>) -> impl Iterator<Item = &Part> {
        let first =
            self.parts.partition_point(|part| (part.source, part.offsets.end) <= (source, offsets.start));
        self.parts[first..]
            .iter()
            .take_while(move |part| part.source == source && part.offsets.start < offsets.end)
    }

    fn ends(&self) -> impl Iterator<Item = (usize, u64)> {
        self.parts.iter().map(|part| (part.source, part.offsets.end))
    }
}

/// An object that lists older batches, so that a long backlog doesn't swell the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub object: ObjectId,
    pub checksum: u32,
    /// When the oldest of its batches' objects was born.
    pub oldest: u64,
    /// The offset after the last byte of each source that it has.
    pub ends: BTreeMap<usize, u64>,
}

impl Page {
    pub fn new(object: ObjectId, checksum: u32, batches: &[Batch]) -> Self {
        let oldest = batches.iter().map(|batch| batch.object.born).fold(object.born, u64::min);
        let mut ends = BTreeMap::new();
        ends.extend(batches.iter().flat_map(Batch::ends));
        Self { object, checksum, oldest, ends }
    }
}

/// The checksum of some of a source's bytes, which outlives them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    pub offsets: Range<u64>,
    pub checksum: u32,
}

impl Fingerprint {
    /// Those of the bytes before `end`, in order. They shrink towards it, down to single bytes, so an input that
    /// overlaps the stream's end by any length covers most of that with whole ones.
    pub fn of_end(end: u64, mut bytes: &[u8]) -> Vec<Self> {
        let (mut fingerprints, mut after) = (Vec::new(), 0);
        while !bytes.is_empty() {
            let (rest, last) = bytes.split_at(bytes.len().saturating_sub((after as usize / 2).max(1)));
            let offsets = end - after - last.len() as u64..end - after;
            fingerprints.push(Self { offsets, checksum: crc32fast::hash(last) });
            (bytes, after) = (rest, after + last.len() as u64);
        }
        fingerprints.reverse();
        fingerprints
    }

    fn append(&mut self, next: &Self) {
        let hasher = |it: &Self| Hasher::new_with_initial_len(it.checksum, it.offsets.end - it.offsets.start);
        let mut whole = hasher(self);
        whole.combine(&hasher(next));
        (self.offsets.end, self.checksum) = (next.offsets.end, whole.finalize());
    }
}

/// Joins two neighbours. Inputs mostly begin near either end of the stream, so those there stay the shortest.
fn shorten(fingerprints: &mut Vec<Fingerprint>) {
    let length = fingerprints.last().map_or(0, |last| last.offsets.end);
    let pair = |at: usize| (&fingerprints[at - 1].offsets, &fingerprints[at].offsets);
    let coarseness = |at| {
        let (first, second) = pair(at);
        (second.end - first.start) as f64 / first.start.min(length - second.end) as f64
    };
    let touching = (1..fingerprints.len()).filter(|&at| pair(at).0.end == pair(at).1.start);
    match touching.min_by(|&one, &other| coarseness(one).total_cmp(&coarseness(other))) {
        Some(at) => {
            let second = fingerprints.remove(at);
            fingerprints[at - 1].append(&second);
        }
        None => _ = fingerprints.remove(fingerprints.len() / 2),
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    sources: BTreeMap<usize, Progress>,
    pub pages: VecDeque<Page>,
    /// The batches after the last page.
    pub recent: VecDeque<Batch>,
    /// An object born before this may not be committed any more. Otherwise a writer that was paused
    /// could commit an object that had been collected as an orphan meanwhile.
    pub sealed: u64,
    /// Who made the last commit.
    pub writer: u64,
    /// For each source, in order. Older snapshots end before this field.
    #[serde(deserialize_with = "unless_absent")]
    fingerprints: BTreeMap<usize, Vec<Fingerprint>>,
}

pub fn unless_absent<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Commit {
        writer: u64,
        batch: Batch,
        ended: Vec<usize>,
        /// Of the batch's first part, if its writer has made finer ones than its checksums give. Older records end
        /// before this field.
        #[serde(deserialize_with = "unless_absent")]
        fingerprints: Vec<Fingerprint>,
    },
    /// The oldest recent batches move to a page.
    Fold { page: Page, batches: usize },
    /// The oldest pages, and then batches, are no longer needed.
    Trim { pages: usize, batches: usize },
}

impl Contents {
    pub fn progress(&self, source: usize) -> Progress {
        self.sources.get(&source).copied().unwrap_or_default()
    }

    pub fn fingerprints(&self, source: usize) -> &[Fingerprint] {
        self.fingerprints.get(&source).map_or(&[], |fingerprints| fingerprints)
    }

    fn take_fingerprints(&mut self, Part { source, offsets, stored }: &Part, given: Vec<Fingerprint>) {
        let Some(stored) = stored else { return };
        let starts = (stored.offset..).step_by(CHECKED_BYTES as usize);
        let pieces = starts.zip(&stored.checksums).filter(|(start, _)| *start >= offsets.start);
        let mut pieces = pieces.map(|(start, &checksum)| Fingerprint {
            offsets: start..offsets.end.min(start + CHECKED_BYTES),
            checksum,
        });
        let kept = self.fingerprints.entry(*source).or_default();
        if given.is_empty() {
            kept.extend(pieces.next());
            kept.extend(pieces.reduce(|mut rest, piece| {
                rest.append(&piece);
                rest
            }));
        }
        kept.extend(given);
        while kept.len() > MOST_FINGERPRINTS {
            shorten(kept);
        }
    }

    /// The source's progress, once it has this many bytes or has ended.
    pub fn reaching(&self, source: usize, length: u64) -> Option<Progress> {
        Some(self.progress(source)).filter(|progress| progress.ended || progress.durable >= length)
    }

    /// The commit of whatever is new in a batch, after which the sources `ending` end.
    /// `chunks` are its stored bytes.
    pub fn admit(
        &self,
        writer: u64,
        batch: &Batch,
        chunks: &[Bytes],
        ending: &[usize],
    ) -> Result<Option<Change>> {
        let mut parts: Vec<Part> = Vec::new();
        for part in &batch.parts {
            let progress = self.progress(part.source);
            let before = parts.last().filter(|before| before.source == part.source);
            let next = before.map_or(progress.durable, |before| before.offsets.end);
            if part.offsets.end <= next {
                continue;
            } else if progress.ended {
                bail!(Refused(format!("the stream ended after {next} bytes, and takes no more")));
            } else if part.offsets.start > next {
                bail!(beyond(part.offsets.start, next));
            }
            parts.push(Part { offsets: next..part.offsets.end, ..part.clone() });
        }
        let ended: Vec<_> = ending.iter().copied().filter(|&source| !self.progress(source).ended).collect();
        let is_news = !parts.is_empty() || !ended.is_empty();
        // A feeder's batch has one chunk. A capture's has many, and nothing is compared with it.
        let fingerprints = match (&parts[..], chunks) {
            ([Part { offsets, stored: Some(stored), .. }, ..], [bytes]) => {
                Fingerprint::of_end(offsets.end, &bytes[(offsets.start - stored.offset) as usize..])
            }
            _ => Vec::new(),
        };
        let batch = Batch { object: batch.object, holders: batch.holders.clone(), parts };
        Ok(is_news.then_some(Change::Commit { writer, batch, ended, fingerprints }))
    }

    /// The change that drops what lies wholly below the offset from which each source is `needed`.
    pub fn trim(&self, needed: impl Fn(usize) -> u64) -> Option<Change> {
        let is_spent = |(source, end)| end <= needed(source);
        let pages = self.pages.iter().take_while(|page| page.ends.clone().into_iter().all(is_spent)).count();
        let spent = |batch: &&Batch| pages == self.pages.len() && batch.ends().all(is_spent);
        let batches = self.recent.iter().take_while(spent).count();
        (pages + batches > 0).then_some(Change::Trim { pages, batches })
    }

    /// No object born before this is needed, now or ever.
    pub fn horizon(&self) -> u64 {
        let batches = self.recent.iter().map(|batch| batch.object.born);
        self.pages.iter().map(|page| page.oldest).chain(batches).fold(self.sealed, u64::min)
    }

    fn forget(&mut self, object: ObjectId, ends: impl IntoIterator<Item = (usize, u64)>) {
        self.sealed = self.sealed.max(object.born + 1);
        for (source, end) in ends {
            self.sources.entry(source).or_default().trimmed = end;
        }
    }
}

pub fn beyond(offset: u64, durable: u64) -> Refused {
    Refused(format!("offset {offset} would leave a hole: the source has {durable} bytes"))
}

impl State for Contents {
    type Change = Change;

    fn apply(&mut self, change: Change) {
        match change {
            Change::Commit { writer, batch, ended, mut fingerprints } => {
                self.writer = writer;
                for Part { source, offsets, stored } in &batch.parts {
                    let progress = self.sources.entry(*source).or_default();
                    progress.durable = offsets.end;
                    if stored.is_none() {
                        progress.gap_bytes += offsets.end - offsets.start;
                    }
                }
                batch
                    .parts
                    .iter()
                    .for_each(|part| self.take_fingerprints(part, std::mem::take(&mut fingerprints)));
                for source in ended {
                    self.sources.entry(source).or_default().ended = true;
                }
                if !batch.parts.is_empty() {
                    self.recent.push_back(batch);
                }
            }
            Change::Fold { page, batches } => {
                self.recent.drain(..batches);
                self.pages.push_back(page);
            }
            Change::Trim { pages, batches } => {
                for page in self.pages.drain(..pages).collect::<Vec<_>>() {
                    self.forget(page.object, page.ends);
                }
                for batch in self.recent.drain(..batches).collect::<Vec<_>>() {
                    self.forget(batch.object, batch.ends());
                }
            }
        }
    }
}
