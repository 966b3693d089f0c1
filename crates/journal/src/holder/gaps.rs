//! Finding a station's gaps in what is durable: its epochs, and the seals on this disk.

use std::ops::Range;

use super::shelf::Shelf;
use crate::assembler::Rate;
use crate::epoch::epoch_of;
use crate::{Block, Digest, Gaps};

/// One look covers at most so many steps, since the listener waits meanwhile.
const MOST_STEPS: usize = 3000;
/// A station that loses frames all the time would otherwise flood the log.
const MOST_RANGES: usize = 500;

impl Shelf {
    /// The gaps among these positions, up to the first block that is not here or not released.
    pub fn gaps(&self, rate: Rate, within: Range<u64>) -> Gaps {
        let mut gaps = Gaps { known_to: within.start, ..Gaps::default() };
        for _ in 0..MOST_STEPS {
            let block = rate.block(gaps.known_to);
            let Some((end, digest)) = self.released_run(block).filter(|_| gaps.known_to < within.end) else {
                break;
            };
            let (start, end) = (rate.positions(block).start, rate.positions(end).start.min(within.end));
            match digest {
                Some(digest) => digest.gaps.iter().for_each(|gap| {
                    gaps.add(start + u64::from(gap.start)..end.min(start + u64::from(gap.end)))
                }),
                None => gaps.add(start..end),
            }
            gaps.known_to = end;
        }
        gaps
    }

    /// The end of a released run of blocks from this one: a single block with its digest, or else all gap.
    fn released_run(&self, block: Block) -> Option<(Block, Option<&Digest>)> {
        let index = epoch_of(&self.history, block)?;
        let epoch = &self.history[index];
        if block < epoch.first_sealed {
            return epoch.doubt.is_none().then_some((epoch.first_sealed, None));
        }
        let is_released = index + 1 < self.history.len() || block < self.released_in(epoch.id);
        match self.seal(block, epoch.id).filter(|_| is_released)?.checksum {
            Some(checksum) => Some((block + 1, Some(&self.versions.get(&(block, checksum))?.digest))),
            None => Some((block + 1, None)),
        }
    }
}

impl Gaps {
    fn add(&mut self, gap: Range<u64>) {
        let gap = gap.start.max(self.known_to)..gap.end;
        self.bytes += gap.end.saturating_sub(gap.start);
        let has_room = self.ranges.len() < MOST_RANGES;
        match self.ranges.last_mut() {
            _ if gap.is_empty() => {}
            Some(last) if last.end == gap.start => last.end = gap.end,
            _ => self.ranges.extend(has_room.then_some(gap)),
        }
    }
}
