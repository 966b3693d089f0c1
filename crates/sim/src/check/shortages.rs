//! A run may be ended for lack of memory only if the checker has seen that lack for itself.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::{Cause, Reason};
use kahn_protocol::time::{SECOND, Time};
use kahn_shard::Rise;

use super::Checker;
use crate::scenario::AMPLE_MEMORY;

/// A worker that has dropped its floors takes no others for this long.
const ABSTENTION: Time = 10 * SECOND;
/// Time for a shortage to come into the log.
const NEWS: Time = 2 * SECOND;
/// More than a worker is charged for a piece of a floor, beyond its bytes.
const PIECE_BYTES: u64 = 256;

#[derive(Default)]
pub(super) struct Shortages {
    /// The memory for each process's last floor, and for all of them.
    floors: (BTreeMap<ProcessId, u64>, u64),
    risen_at: Time,
    /// When a worker last had too little for them, or for something that they must yield to.
    short_at: Option<Time>,
    /// When one last had too little to start a run.
    unstartable_at: Option<Time>,
}

impl Shortages {
    pub fn note_rise(&mut self, now: Time, rise: &Rise) {
        self.risen_at = now;
        for floor in &rise.processes {
            let pieces =
                floor.owed.iter().map(|(span, _)| span.weight).chain([floor.snapshot.state.len() as u64]);
            let bytes = pieces.map(|bytes| bytes + PIECE_BYTES).sum();
            self.floors.1 = self.floors.1 + bytes - self.floors.0.insert(floor.process, bytes).unwrap_or(0);
        }
    }
}

impl Checker<'_> {
    /// `wanted` is what the worker has been refused, and `awaited` what it must find to start a run.
    pub fn note_room(&mut self, now: Time, budget: &Budget, wanted: u64, awaited: u64) {
        if budget.room() < awaited {
            self.shortages.unstartable_at = Some(now);
        }
        if budget.room() < wanted.max(self.shortages.floors.1).max(budget.limit() / 16) {
            self.shortages.short_at = Some(now);
        }
    }

    /// Whether this cause of a failure is a lack of memory, and is true.
    pub fn lacks_memory_for(&self, now: Time, cause: &Cause) -> bool {
        let Shortages { risen_at, short_at, unstartable_at, .. } = self.shortages;
        let is_tight = self.least_memory < AMPLE_MEMORY;
        if matches!(cause.reason, Reason::NoRoomToGrow | Reason::QueuesTooLarge) {
            self.runs.last_key_value().is_some_and(|(_, picture)| picture.was_out_of_memory)
        } else if cause.reason == Reason::NoRoomToStart {
            is_tight && self.scenario.workloads.len() > 1 && unstartable_at.is_some_and(|at| now < at + NEWS)
        } else if cause.contains("no memory for one of them") {
            short_at.is_some_and(|at| risen_at < at + ABSTENTION)
        } else {
            is_tight
                && short_at.is_some()
                && cause.starts_with("its floors cannot be restored")
                && cause.contains("--memory")
        }
    }
}
