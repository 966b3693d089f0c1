//! Putting frames straight into the blocks that go to the disk, while they are still in the cache.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use crc32fast::Hasher;

use super::Rate;
use crate::{Block, Content};

/// A block that starts on a page of memory goes to the disk without being copied.
const PAGE: usize = 4096;
/// Blocks come back a round at a time.
const MOST_SPARES: usize = 6;

type Spares = Arc<Mutex<Vec<Vec<u8>>>>;

/// A block's memory. It is used again without being cleared.
struct Pages {
    bytes: Vec<u8>,
    block: Range<usize>,
    spares: Spares,
}

impl Pages {
    fn new(length: usize, spares: &Spares) -> Self {
        let mut bytes = spares.lock().expect("no holder panics").pop().unwrap_or_default();
        bytes.resize(length + PAGE, 0);
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE;
        Self { bytes, block: start..start + length, spares: spares.clone() }
    }

    fn block_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.block.clone()]
    }
}

impl AsRef<[u8]> for Pages {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[self.block.clone()]
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        let mut spares = self.spares.lock().expect("no holder panics");
        if spares.len() < MOST_SPARES {
            spares.push(std::mem::take(&mut self.bytes));
        }
    }
}

enum Sheet {
    /// With the checksum of its first so many bytes.
    Open(Pages, Hasher, usize),
    /// A frame that comes after this opens a copy.
    Closed(Content, Stage),
}

/// What has become of a block since its last frame.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Stage {
    Open,
    /// It has gone to the disk, and may yet be taken back.
    Undecided,
    Drafted,
}

/// One antenna's unfinished blocks. Where no frame was written, their bytes are anything.
pub struct Sheets {
    rate: Rate,
    sheets: BTreeMap<Block, Sheet>,
    opened_at: BTreeMap<Block, Duration>,
    spares: Spares,
}

/// A frame's bytes in each block that it touches, with their offset there.
fn pieces(rate: Rate, mut position: u64, mut samples: &[u8]) -> impl Iterator<Item = (Block, usize, &[u8])> {
    std::iter::from_fn(move || {
        let block = (!samples.is_empty()).then(|| rate.block(position))?;
        let Range { start, end } = rate.positions(block);
        let piece = samples.split_off(..samples.len().min((end - position) as usize))?;
        Some((block, (std::mem::replace(&mut position, end) - start) as usize, piece))
    })
}

impl Sheets {
    pub fn new(rate: Rate) -> Self {
        Self { rate, sheets: BTreeMap::new(), opened_at: BTreeMap::new(), spares: Spares::default() }
    }

    pub fn write(&mut self, position: u64, samples: &[u8]) {
        for (block, offset, piece) in pieces(self.rate, position, samples) {
            let open = || {
                let Range { start, end } = self.rate.positions(block);
                Pages::new((end - start) as usize, &self.spares)
            };
            let sheet = self.sheets.entry(block).or_insert_with(|| Sheet::Open(open(), Hasher::new(), 0));
            if let Sheet::Closed(draft, _) = sheet {
                let mut pages = open();
                pages.block_mut().copy_from_slice(&draft.samples);
                *sheet = Sheet::Open(pages, Hasher::new(), 0);
            }
            let Sheet::Open(pages, hasher, hashed) = sheet else { unreachable!("it was opened") };
            pages.block_mut()[offset..][..piece.len()].copy_from_slice(piece);
            if offset < *hashed {
                (*hasher, *hashed) = (Hasher::new(), 0);
            }
            if offset == *hashed {
                hasher.update(piece);
                *hashed += piece.len();
            }
        }
    }

    /// Whether these samples are here, as far as their blocks still are.
    pub fn has(&self, position: u64, samples: &[u8]) -> bool {
        pieces(self.rate, position, samples).all(|(block, offset, piece)| match self.sheets.get(&block) {
            Some(Sheet::Open(pages, ..)) => pages.as_ref()[offset..].starts_with(piece),
            Some(Sheet::Closed(draft, _)) => draft.samples[offset..].starts_with(piece),
            None => true,
        })
    }

    /// A copy of what was written at these positions.
    pub fn read(&self, Range { start, end }: Range<u64>) -> Bytes {
        let mut samples = Vec::new();
        for (&block, sheet) in self.sheets.range(self.rate.block(start)..=self.rate.block(end - 1)) {
            let all = self.rate.positions(block);
            let piece = (start.max(all.start) - all.start) as usize..(end.min(all.end) - all.start) as usize;
            samples.extend_from_slice(match sheet {
                Sheet::Open(pages, ..) => &pages.as_ref()[piece],
                Sheet::Closed(draft, _) => &draft.samples[piece],
            });
        }
        samples.into()
    }

    /// The blocks that are here.
    pub fn blocks(&self) -> impl Iterator<Item = (Block, Stage)> {
        let stage = |sheet: &Sheet| if let Sheet::Closed(_, stage) = sheet { *stage } else { Stage::Open };
        self.sheets.iter().map(move |(&block, sheet)| (block, stage(sheet)))
    }

    /// For how long a block has been open, from the first call that found it so.
    pub fn open_for(&mut self, block: Block, now: Duration) -> Duration {
        now.saturating_sub(*self.opened_at.entry(block).or_insert(now))
    }

    /// A block with zeros in these gaps, unless that is just what it gave before, at this stage.
    pub fn draft(&mut self, block: Block, gaps: Box<[Range<u32>]>, stage: Stage) -> Option<Content> {
        self.opened_at.remove(&block);
        let (mut pages, mut hasher, mut hashed) = match self.sheets.remove(&block)? {
            Sheet::Open(pages, hasher, hashed) => (pages, hasher, hashed),
            Sheet::Closed(draft, before) if draft.digest.gaps == gaps => {
                let news = (before < stage).then(|| draft.clone());
                self.sheets.insert(block, Sheet::Closed(draft, stage));
                return news;
            }
            Sheet::Closed(draft, _) => {
                let mut pages = Pages::new(draft.samples.len(), &self.spares);
                pages.block_mut().copy_from_slice(&draft.samples);
                (pages, Hasher::new(), 0)
            }
        };
        gaps.iter().for_each(|gap| pages.block_mut()[gap.start as usize..gap.end as usize].fill(0));
        if gaps.first().is_some_and(|gap| (gap.start as usize) < hashed) {
            (hasher, hashed) = (Hasher::new(), 0);
        }
        hasher.update(&pages.as_ref()[hashed..]);
        let draft = Content::hashed(Bytes::from_owner(pages), hasher, gaps);
        self.sheets.insert(block, Sheet::Closed(draft.clone(), stage));
        Some(draft)
    }

    /// Lets go of the blocks that end by this position.
    pub fn release(&mut self, position: u64) {
        self.sheets.extract_if(..self.rate.block(position), |_, _| true).count();
        self.opened_at.retain(|block, _| self.sheets.contains_key(block));
    }

    /// Drops the last block if they take more than `capacity`, and returns where it began.
    pub fn shed(&mut self, capacity: u64) -> Option<u64> {
        let is_over = self.sheets.len().saturating_sub(2) as u64 * self.rate.positions(0).end > capacity;
        let (block, _) = is_over.then(|| self.sheets.pop_last())??;
        Some(self.rate.positions(block).start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drafts_have_what_was_last_written_in_any_order_and_never_change() {
        let (rate, mut random) = (Rate(5000), fastrand::Rng::with_seed(1));
        let (mut sheets, mut model, mut drafts) = (Sheets::new(rate), vec![0; 400_000], Vec::new());
        for block in 0..390 {
            let start = rate.positions(block).start as usize;
            sheets.write(start as u64, &model[start..start + 1000]);
            for _ in 0..random.usize(..8) {
                let position = start + random.usize(..1000);
                let samples = &mut model[position..position + random.usize(1..1500)];
                random.fill(samples);
                sheets.write(position as u64, samples);
                assert!(sheets.has(position as u64, samples) && !sheets.has(position as u64, &[!samples[0]]));
                let gap = random.bool().then(|| random.u32(..500)..random.u32(500..=1000));
                if let Some(draft) = random
                    .bool()
                    .then(|| sheets.draft(block, gap.iter().cloned().collect(), Stage::Drafted))
                    .flatten()
                {
                    gap.iter().for_each(|gap| model[start..][gap.start as usize..gap.end as usize].fill(0));
                    let samples = Bytes::copy_from_slice(&model[start..start + 1000]);
                    drafts.push((draft, Content::new(samples, gap.into_iter().collect())));
                }
            }
            sheets.release(start as u64 + 1000);
        }
        assert!(drafts.len() > 300);
        assert!(drafts.iter().all(|(it, right)| it.digest == right.digest && it.samples == right.samples));
    }
}
