//! How urgent a run's bytes are.
//!
//! No network says so. But nobody who waits for a result asks for it in large tokens, which take long to fill. So small tokens
//! go first, then large ones by their size, and checkpoints last.
//!
//! The design is explained in `journal/decisions/urgent-output-first.md`.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::ledger::Segment;
use kahn_protocol::time::Time;

use super::window::LEAST_BYTES;
use crate::io::CHECKPOINT_PATIENCE;

/// A token of a megabyte lets others pass for 0.2 s.
const PATIENCE_PER_BYTE: Time = 200;

/// The most urgent is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Prompt,
    /// Tokens that each fill the narrowest window.
    Bulk,
    Checkpoint,
}

impl Class {
    /// Checkpoints share a window with bulk.
    pub fn lane(self) -> usize {
        usize::from(self != Self::Prompt)
    }
}

struct OnItsWay {
    class: Class,
    token_bytes: u64,
    /// The offset at which it ends.
    end: u64,
}

/// The sinks that have output on its way.
#[derive(Default)]
pub(super) struct Classes(BTreeMap<ProcessId, OnItsWay>);

impl Classes {
    /// A sink changes its class only while it has nothing on its way, so its output stays in order.
    pub fn sort(&mut self, sink: ProcessId, token_bytes: u64, end: u64) -> Class {
        let class = if token_bytes >= LEAST_BYTES { Class::Bulk } else { Class::Prompt };
        let output = self.0.entry(sink).or_insert(OnItsWay { class, token_bytes, end });
        output.end = end;
        output.class
    }

    pub fn note_stored(&mut self, segment: &Segment) {
        if self.0.get(&segment.sink).is_some_and(|output| output.end == segment.to.bytes) {
            self.0.remove(&segment.sink);
        }
    }

    /// For how long an object with these segments lets more urgent ones pass.
    pub fn patience(&self, segments: &[Segment]) -> Time {
        let bulk = segments.iter().flat_map(|it| self.0.get(&it.sink)).filter(|it| it.class == Class::Bulk);
        let smallest = bulk.map(|output| output.token_bytes).min().unwrap_or(0);
        (smallest * PATIENCE_PER_BYTE).min(CHECKPOINT_PATIENCE * 2 / 3)
    }
}
