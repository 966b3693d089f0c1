//! The bulk of a stopped job's record, which moves to the store so that old jobs cost a worker no memory.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use super::{Job, Sink};

/// A job with fewer sinks and sources stays whole in the log.
const FEWEST_ENTRIES: usize = 32;

/// What a job keeps for each of its sinks and sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archive {
    sinks: BTreeMap<ProcessId, Sink>,
    reached: BTreeMap<ProcessId, u64>,
}

impl Job {
    /// Whether its archive is due to move to the store.
    pub fn needs_archiving(&self) -> bool {
        self.state.has_stopped()
            && self.archive.is_none()
            && self.sinks.len() + self.reached.len() >= FEWEST_ENTRIES
    }

    /// Whether its archive must be read before its sinks are known.
    pub fn lacks_archive(&self) -> bool {
        self.archive.is_some() && self.sinks.is_empty() && self.reached.is_empty()
    }

    /// A copy of what would be archived.
    pub fn to_archive(&self) -> Archive {
        Archive { sinks: self.sinks.clone(), reached: self.reached.clone() }
    }

    /// Takes back what was archived.
    pub fn fill_from(&mut self, Archive { sinks, reached }: Archive) {
        (self.sinks, self.reached) = (sinks, reached);
    }
}
