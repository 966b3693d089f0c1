//! The probe of a first lap.

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use super::lap::{Address, Lap};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Scout {
    /// It has found a cycle if it comes back to either. The second moves up to the scout after `span` waits, and
    /// the span then doubles, so a cycle that it only runs into is found too (Brent's method).
    pub origin: Anchor,
    pub moving: Anchor,
    pub span: u32,
    /// How many more waits it may follow without an allowance.
    pub range: u32,
    /// How many more processes it gives a free scout.
    pub gifts: u32,
    /// For how many milliseconds the processes that it meets stay alert.
    pub alert_for: u16,
}

impl Scout {
    pub fn new(process: ProcessId, address: Address, range: u32) -> Self {
        let origin = Anchor::new(process, address);
        Self { origin, moving: origin, span: 4, range, gifts: 0, alert_for: 0 }
    }
}

/// A process that a scout has passed, the waits since, and the least process among them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub process: ProcessId,
    pub lap: Lap,
    pub least: (ProcessId, Address),
}

impl Anchor {
    pub fn new(process: ProcessId, address: Address) -> Self {
        Self { process, lap: Lap::default(), least: (process, address) }
    }

    pub fn add(&mut self, process: ProcessId, address: Address, wait_number: u32) {
        self.lap.add(process, wait_number);
        if process < self.least.0 {
            self.least = (process, address);
        }
    }
}
