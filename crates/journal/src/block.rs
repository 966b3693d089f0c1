//! A tenth of a second of one antenna.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::assembler::Rate;

/// A block's number: tenths of a second since the Unix epoch, whatever the sample rate.
pub type Block = u64;

const BLOCKS_PER_SECOND: u64 = 10;
/// How long a block lasts.
pub const BLOCK_TIME: Duration = Duration::from_millis(1000 / BLOCKS_PER_SECOND);
/// Times that are this many blocks apart cannot both be right.
pub(crate) const FAR: u64 = 100;

/// How many whole blocks a time lasts.
pub fn blocks(time: Duration) -> u64 {
    (time.as_millis() / BLOCK_TIME.as_millis()) as u64
}

impl Rate {
    /// A block's positions in an antenna's stream.
    pub fn positions(self, block: Block) -> Range<u64> {
        let start = |block: Block| {
            let (second, rest, rate) =
                (block / BLOCKS_PER_SECOND, block % BLOCKS_PER_SECOND, u64::from(self.0));
            2 * (second * rate + (rest * rate).div_ceil(BLOCKS_PER_SECOND))
        };
        start(block)..start(block + 1)
    }

    /// The block that has a position.
    pub fn block(self, position: u64) -> Block {
        let (sample, rate) = (position / 2, u64::from(self.0));
        sample / rate * BLOCKS_PER_SECOND + sample % rate * BLOCKS_PER_SECOND / rate
    }
}

/// What tells one version of a block from another. A block that is all gap has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The block's bytes, gaps included.
    pub length: u32,
    /// The CRC-32 of the samples, and then of the gaps' edges.
    pub checksum: u32,
    /// In order.
    pub gaps: Box<[Range<u32>]>,
}

impl Digest {
    pub(crate) fn gap_bytes(&self) -> u32 {
        self.gaps.iter().map(|gap| gap.end - gap.start).sum()
    }

    /// What lies between the gaps.
    pub(crate) fn frames(&self) -> Vec<Range<u32>> {
        let starts = [0].into_iter().chain(self.gaps.iter().map(|gap| gap.end));
        let ends = self.gaps.iter().map(|gap| gap.start).chain([self.length]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect()
    }
}

/// One version of a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Content {
    /// Which.
    pub digest: Digest,
    /// With zeros in the gaps.
    pub samples: Bytes,
}

impl Content {
    pub(crate) fn new(samples: Bytes, gaps: Box<[Range<u32>]>) -> Self {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&samples);
        Self::hashed(samples, hasher, gaps)
    }

    /// The `hasher` has had all of the samples.
    pub(crate) fn hashed(samples: Bytes, mut hasher: crc32fast::Hasher, gaps: Box<[Range<u32>]>) -> Self {
        gaps.iter().flat_map(|gap| [gap.start, gap.end]).for_each(|edge| hasher.update(&edge.to_le_bytes()));
        Self { digest: Digest { length: samples.len() as u32, checksum: hasher.finalize(), gaps }, samples }
    }

    /// The bytes in these ranges, back to back.
    pub(crate) fn gather(&self, ranges: &[Range<u32>]) -> Option<Bytes> {
        let slices = ranges.iter().map(|range| self.samples.get(range.start as usize..range.end as usize));
        Some(slices.collect::<Option<Vec<_>>>()?.concat().into())
    }

    /// The version that has what [`Content::gather`] took from another in place of this one's gaps.
    pub(crate) fn patched(&self, patch: &[u8], gaps_left: Box<[Range<u32>]>) -> Option<Self> {
        self.filled(&self.digest.gaps, patch, gaps_left)
    }

    /// The same for some ranges of its gaps.
    pub(crate) fn filled(
        &self,
        ranges: &[Range<u32>],
        mut patch: &[u8],
        gaps_left: Box<[Range<u32>]>,
    ) -> Option<Self> {
        let mut samples = self.samples.to_vec();
        for range in ranges {
            let place = samples.get_mut(range.start as usize..range.end as usize)?;
            place.copy_from_slice(patch.split_off(..place.len())?);
        }
        Some(Self::new(samples.into(), gaps_left))
    }
}

/// What two lists of gaps have in common.
pub(crate) fn common(some: &[Range<u32>], others: &[Range<u32>]) -> Box<[Range<u32>]> {
    let within = |one: &Range<u32>| {
        let (start, end) = (one.start, one.end);
        let later = &others[others.partition_point(|other| other.end <= start)..];
        let touching = later.iter().take_while(move |other| other.start < end);
        touching.map(move |other| start.max(other.start)..end.min(other.end))
    };
    some.iter().flat_map(within).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_tile_a_stream_at_any_rate() {
        for rate in [10, 37, 2_500_000, 31_999_999].map(Rate) {
            for block in 18_000_000_000..18_000_000_030 {
                let Range { start, end } = rate.positions(block);
                assert_eq!(
                    [start, end - 1, end].map(|position| rate.block(position)),
                    [block, block, block + 1]
                );
            }
            assert_eq!(rate.positions(50).start, rate.bytes(Duration::from_secs(5)));
        }
    }
}
