//! What a queue costs in memory.

use kahn_process::engine::TokenSizes;
use serde::{Deserialize, Serialize};

/// The most memory that a queue can take, as a function of its share of the channel's capacity.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Footprint {
    /// Its tokens.
    pub sizes: TokenSizes,
    /// The most that one firing reads from it; 0 if its reader is elsewhere.
    pub read_tokens: u32,
    /// The most that one firing writes to it; 0 if its writer is elsewhere.
    pub write_tokens: u32,
}

impl Footprint {
    /// The weight that the queue takes whatever its share, so that its reader can always fire.
    pub fn read_weight(self) -> u64 {
        u64::from(self.read_tokens) * self.sizes.heaviest()
    }

    /// The weight by which a firing can overfill it.
    pub fn write_weight(self) -> u64 {
        u64::from(self.write_tokens) * self.sizes.heaviest()
    }

    /// The memory that tokens of this weight take.
    pub fn memory(self, weight: u64) -> u64 {
        weight.saturating_mul(self.sizes.memory_per_kib()).div_ceil(1024) + self.sizes.page_slack(weight)
    }

    /// The memory that they take on their way to the store. Short tokens are copied once more.
    pub fn staged(self, weight: u64) -> u64 {
        self.memory(weight) + if self.sizes.packs() { weight } else { 0 }
    }

    /// The memory that it needs with no share at all. Placement reserves this.
    pub fn least(self) -> u64 {
        self.memory(self.read_weight() + self.write_weight())
    }

    /// The least weight for which it must have memory, to spill in chunks of this weight.
    pub fn least_to_spill(self, chunk: u64) -> u64 {
        2 * self.read_weight() + 5 * chunk
    }

    /// The further memory that a share needs.
    pub fn grant(self, share: u64) -> u64 {
        self.memory(share.max(self.read_weight()).saturating_add(self.write_weight())) - self.least()
    }

    /// The further memory that it needs while it holds this weight, which may include an overfill.
    pub fn grant_to_hold(self, weight: u64) -> u64 {
        self.grant(weight.saturating_sub(self.write_weight()))
    }

    /// The largest share, up to `wish`, whose grant is no more than `bytes`.
    pub fn affordable(self, wish: u64, bytes: u64) -> u64 {
        largest_where(wish, |share| self.grant(share) <= bytes)
    }
}

/// The largest number up to `most` that passes a test which all smaller ones pass too, or else 0.
pub fn largest_where(most: u64, passes: impl Fn(u64) -> bool) -> u64 {
    if passes(most) {
        return most;
    }
    let (mut good, mut bad) = (0, most);
    while bad - good > 1 {
        let middle = good + (bad - good) / 2;
        if passes(middle) { good = middle } else { bad = middle }
    }
    good
}
