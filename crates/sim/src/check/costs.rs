//! Detection costs in proportion to the graph, and is no slower for the hundredth deadlock than for the first.

use kahn_protocol::ledger::RunId;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::Checker;
use crate::faults::Fault;
use crate::scenario::AMPLE_MEMORY;

/// While nothing moves, the detectors send no more than this many probes in a second, for each process.
const PROBES_PER_PROCESS: usize = 40;
/// So many deadlocks in one run show what is usual.
const MANY_DEADLOCKS: usize = 24;

impl Checker<'_> {
    /// Counts the probes that have crossed between shards, in a second in which no process has moved.
    pub(super) fn note_probes(&mut self, now: Time, run: RunId, probes: usize) {
        let picture = self.picture(run);
        let (since, count) = &mut picture.idle_probes;
        if *since < picture.changed_at || now >= *since + SECOND {
            (*since, *count) = (now, 0);
        }
        *count += probes;
        let most = PROBES_PER_PROCESS * (picture.graph.processes.len() + 20);
        assert!(
            *count <= most,
            "{count} probes in a second, for {} processes",
            picture.graph.processes.len()
        );
    }

    /// Most short cycles are broken within a few laps, if memory is ample and messages are not slowed.
    pub(super) fn check_deadlock_times(&self) {
        let (scenario, run) = (self.scenario, self.job().run);
        if scenario.traps.iter().any(|trap| matches!(trap.fault, Fault::SlowMessages))
            || self.least_memory < AMPLE_MEMORY
        {
            return;
        }
        let episodes = self.runs.get(&run).into_iter().flat_map(|picture| &picture.episodes);
        let broken: Vec<_> =
            episodes.filter(|episode| episode.is_spent && episode.cycle.len() < 20).collect();
        let limit = |length: usize| 50 * MILLISECOND + 4 * length as Time * scenario.message_time;
        let slow = broken.iter().filter(|episode| episode.lasted > limit(episode.cycle.len())).count();
        let slow_part = if scenario.traps.is_empty() && self.naps.is_empty() { 4 } else { 2 };
        assert!(
            broken.len() < MANY_DEADLOCKS || slow_part * slow < broken.len(),
            "{slow} of {} deadlocks were slow",
            broken.len()
        );
    }
}
