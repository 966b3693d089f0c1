//! Cutting short the inquiries that could learn nothing new.
//!
//! A thousand sinks may wait all night behind one process. An inquiry that has come by reads alone has nothing
//! of its own on the way, so it can stop at a reader that has just moved, or that a sink with a lower number
//! has just asked about. The lowest is never stopped for another, even on a cycle.

use kahn_network::ProcessId;
use kahn_protocol::finding::Hop;
use kahn_protocol::time::Time;

use super::message::Manner;
use super::watch::PERIOD;
use crate::Shard;
use crate::index::ProcessIndex;
use crate::processes::Wait;

/// A wait is young until it is this old, or half as old as the sink's.
const YOUTH: Time = PERIOD / 2;
/// A spokesman asks once a period.
const TERM: Time = PERIOD * 3 / 2;

/// The sink whose inquiries go on from a process.
#[derive(Clone, Copy)]
pub(super) struct Spokesman {
    sink: ProcessId,
    until: Time,
    is_alarmed: bool,
}

impl Shard {
    /// Whether an inquiry that has passed these waits need not follow this process's.
    pub(super) fn cuts_short(&mut self, slot: ProcessIndex, manner: Manner, hops: &[Hop]) -> bool {
        let (now, watch, slot) = (self.now, &mut self.detector.watches[slot], &self.processes[slot]);
        let (Some(sink), Wait::Read(_)) = (hops.first(), slot.wait) else { return false };
        if hops.iter().any(|hop| hop.full.is_some()) {
            return false;
        }
        if manner == Manner::Routine && now - slot.since < YOUTH.min(sink.age / 2) {
            return true;
        }
        match watch.spokesman.filter(|other| other.sink < sink.process && now < other.until) {
            Some(other) => manner == Manner::Routine && !other.is_alarmed,
            None => {
                let is_alarmed = manner == Manner::Alarmed;
                watch.spokesman = Some(Spokesman { sink: sink.process, until: now + TERM, is_alarmed });
                false
            }
        }
    }
}
