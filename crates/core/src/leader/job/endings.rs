//! Committing the endings of a run's sinks.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_process::engine::Ending;
use kahn_protocol::ledger::{Job, RunChange, SinkPosition};
use kahn_protocol::limits::{HEARTBEAT, LONGEST_SILENCE};
use kahn_protocol::time::Time;

use super::frontier::Frontier;
use crate::leader::scope::Scope;

/// A worker that is lost has been given up by then, and another run tells what this one could not.
const LAST_SURVEY_TIMEOUT: Time = LONGEST_SILENCE + HEARTBEAT;

#[derive(Default)]
pub(super) struct Endings {
    /// The sinks that have ended in this run, whether or not the log has that yet.
    ended: BTreeMap<ProcessId, (SinkPosition, Ending)>,
    /// Those that wait for a checkpoint, each with the last that was ordered before it.
    guarded: Vec<(u64, RunChange)>,
    /// Once all have ended: when their endings wait for no survey any more.
    finish_at: Option<Time>,
}

impl Endings {
    /// An ending may have to wait for a later checkpoint than the one with this number.
    pub fn note(
        &mut self,
        frontier: &mut Frontier,
        (sink, at, ending): (ProcessId, SinkPosition, Ending),
        after: Option<u64>,
    ) {
        self.ended.insert(sink, (at, ending));
        let change = RunChange::EndSink { sink, at, ending };
        match after {
            Some(number) => self.guarded.push((number, change)),
            None => frontier.cover(change, None),
        }
    }

    pub fn into_ended(self) -> Vec<(ProcessId, SinkPosition, Ending)> {
        self.ended.into_iter().map(|(sink, (at, ending))| (sink, at, ending)).collect()
    }

    pub fn has(&self, sink: ProcessId) -> bool {
        self.ended.contains_key(&sink)
    }

    pub fn has_unlogged(&self, job: &Job) -> bool {
        self.ended.keys().any(|&sink| job.sink(sink).ending.is_none())
    }

    pub fn has_all(&self) -> bool {
        self.finish_at.is_some()
    }

    /// The checkpoint with this number is on its way into the log.
    pub fn follow_checkpoint(&mut self, frontier: &mut Frontier, checkpoint: u64) {
        let released = self.guarded.extract_if(.., |(after, _)| *after < checkpoint);
        released.for_each(|(_, ending)| frontier.cover(ending, None));
    }

    /// Returns whether the run needs no more surveys.
    pub fn advance(&mut self, scope: &mut Scope, frontier: &mut Frontier) -> bool {
        let is_live = !scope.job.submission.live_sources.is_empty();
        let is_ending = |change: &RunChange| matches!(change, RunChange::EndSink { .. });
        if self.finish_at.is_none()
            && !self.ended.is_empty()
            && scope.job.running_sinks().all(|id| self.has(id))
        {
            // Nothing will be replayed.
            let endings = frontier.take_changes().into_iter().filter(is_ending);
            endings.for_each(|ending| frontier.cover(ending, None));
            self.follow_checkpoint(frontier, u64::MAX);
            // A survey tells which live input is used, and so is freed, and beyond which no gap is the job's.
            self.finish_at = Some(scope.io.now + if is_live { LAST_SURVEY_TIMEOUT } else { 0 });
        }
        if self.finish_at.is_none_or(|at| scope.io.now < at) {
            return false;
        }
        // Nothing is left to stop, and a process that doesn't return must not keep the job from its end.
        let mut endings = frontier.take_changes().into_iter().filter(is_ending).peekable();
        if is_live && endings.peek().is_some() {
            scope.commit(RunChange::Unsurveyed);
        }
        endings.for_each(|ending| scope.commit(ending));
        true
    }
}
