//! How a spilling queue divides its memory.

use kahn_protocol::plan::Footprint;

/// A disk reaches its full speed with requests of this size, if this many are under way in each direction.
const CHUNK_WEIGHT: u64 = 2 << 20;
const DEPTH: u64 = 4;

/// All in weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes {
    /// The most in one request. No token is heavier.
    pub chunk: u64,
    /// Tokens come back while the reader has less than this before it.
    pub ahead: u64,
    /// Tokens leave so as to keep this much of the share free.
    pub headroom: u64,
    /// What is left for the queue's share.
    pub share: u64,
}

impl Sizes {
    /// `None` if the queue cannot work with so little.
    pub fn within(total: u64, footprint: Footprint) -> Option<Self> {
        Self::holding(footprint.sizes.heaviest(), total, footprint)
    }

    /// The same, if chunks of this weight must fit.
    pub fn holding(chunk: u64, total: u64, footprint: Footprint) -> Option<Self> {
        Self::with_chunk(total, (total / (6 * DEPTH + 4)).min(CHUNK_WEIGHT).max(chunk), footprint)
    }

    /// The least with which a queue can spill in chunks of this weight.
    pub fn smallest(chunk: u64, footprint: Footprint) -> Self {
        Self::with_chunk(footprint.least_to_spill(chunk), chunk, footprint).expect("the least is enough")
    }

    /// The sizes in half as much, or as near to that as can be. Chunks on the disk must still fit when they return.
    pub fn halved(self, footprint: Footprint) -> Self {
        Self::with_chunk((self.share + self.returning()) / 2, self.chunk, footprint)
            .unwrap_or_else(|| Self::smallest(self.chunk, footprint))
    }

    fn with_chunk(total: u64, chunk: u64, footprint: Footprint) -> Option<Self> {
        let chunks = total.checked_sub(2 * footprint.read_weight())? / chunk;
        let depth = Some((chunks.checked_sub(2)? / 3).min(DEPTH)).filter(|&depth| depth > 0)?;
        let ahead = footprint.read_weight() + (depth - 1) * chunk;
        Some(Self { chunk, ahead, headroom: (depth + 1) * chunk, share: total - ahead - chunk })
    }

    /// The most that can have come back and not been read. It has memory besides the share, so that the reader can go
    /// on however full that is. The share is larger by the headroom, so that the writer can go on too.
    pub fn returning(self) -> u64 {
        self.ahead + self.chunk
    }
}
