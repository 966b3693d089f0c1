//! How probes name processes and waits.

use kahn_protocol::plan::Place;
use kahn_protocol::time::scramble;
use serde::{Deserialize, Serialize};

/// A process, by its shard and its index there.
pub(crate) type Address = Place;

/// A set of waits, in a fixed size. It is a sum, so it is the same wherever on a cycle a probe begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lap {
    pub length: u32,
    pub signature: u64,
}

impl Lap {
    pub fn add(&mut self, process: u32, wait_number: u32) {
        self.length += 1;
        let wait = scramble(u64::from(process) << 32 | u64::from(wait_number));
        self.signature = self.signature.wrapping_add(wait);
    }

    /// The waits that were added after this one was `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            length: self.length - earlier.length,
            signature: self.signature.wrapping_sub(earlier.signature),
        }
    }
}
