//! A job that the store holds up says so, and no other does.

use std::collections::BTreeMap;

use kahn_core::io::Request;
use kahn_network::ProcessId;
use kahn_protocol::ledger::{JobState, Reason, RunId, SavedObject, SinkPosition};
use kahn_protocol::limits::LONGEST_PAUSE;
use kahn_protocol::time::{SECOND, Time};
use kahn_shard::WaitView;

use super::Checker;

/// Three seconds, a worker's next look at its requests, and time for the log.
const TELLING_LIMIT: Time = 5 * SECOND;
/// A run inherits the last one's cause for five seconds from its start.
const CLEARING_LIMIT: Time = 6 * SECOND;

#[derive(Default)]
pub(super) struct Outage {
    /// A run has a request that the store ignores from this time until that.
    ignored: Option<(RunId, Time, Time)>,
    /// The live source for which that request reads, if any.
    source: Option<usize>,
    saved: (Vec<SinkPosition>, Time),
    /// When a shard was last told to go.
    pub started_at: Time,
    /// How many tokens earlier runs had written that this one has not, and when that last fell.
    to_replay: (u64, Time),
    /// When each sink last saved.
    saved_at: BTreeMap<ProcessId, Time>,
}

impl Checker<'_> {
    /// A worker's request will get nowhere before `until`, and nothing else is wrong.
    pub fn note_ignored(&mut self, request: &Request, now: Time, until: Time) {
        let run = self.job().run;
        if self.is_going() && self.outage.ignored.is_none_or(|(known, _, until)| known != run || until <= now)
        {
            self.outage.ignored = Some((run, now, until));
            self.outage.source = self.runs[&run].graph.processes.iter().position(
                |process| matches!(request, Request::ReadJournal { source, .. } if *source == process.name),
            );
        }
    }

    /// Another fault may keep the news from the log.
    pub fn note_fault(&mut self) {
        self.outage.ignored = None;
    }

    pub(super) fn note_saves(&mut self, now: Time, output: &SavedObject) {
        for segment in &output.segments {
            let last = self.outage.saved_at.insert(segment.sink, now).unwrap_or(now);
            self.tally.add("pauses of a sink for half a second", (now >= last + SECOND / 2).into());
        }
    }

    pub fn is_going(&self) -> bool {
        !self.job().state.has_stopped() && self.runs.get(&self.job().run).is_some_and(|run| run.is_running())
    }

    fn tokens_to_replay(&self) -> u64 {
        let present = &self.runs[&self.job().run];
        let alike = self.runs.values().filter(|run| std::ptr::eq(run.graph, present.graph));
        let channels = alike.flat_map(|run| run.channels.iter().zip(&present.channels));
        channels
            .map(|(then, now)| then.ends[0].pushed.saturating_sub(now.ends[0].pushed))
            .fold(0, u64::saturating_add)
    }

    pub fn audit_outage(&mut self, now: Time, calm_since: Time) {
        let saved: Vec<_> = self.job().sinks.values().map(|sink| sink.position).collect();
        if saved != self.outage.saved.0 {
            self.outage.saved = (saved, now);
        }
        if !self.is_going() {
            return;
        }
        // A source that is over needs no answer.
        let processes = &self.runs[&self.job().run].processes;
        if self.outage.source.is_some_and(|source| matches!(processes[source].wait, WaitView::Over(_))) {
            self.outage.ignored = None;
        }
        let is_paused = self.job().state == JobState::Paused && self.job().cause.is_some();
        if let Some((run, since, until)) = self.outage.ignored
            && run == self.job().run
            && (since.max(self.outage.saved.1) + TELLING_LIMIT..until).contains(&now)
        {
            assert!(is_paused, "the store holds the job up in silence: {}", self.describe());
            self.tally.add("looks at a job that the store holds up", 1);
        }
        let is_overdue = now >= calm_since.max(self.outage.started_at) + CLEARING_LIMIT;
        // The checkpoint before a failure cannot be taken in the middle of a firing. A job is also given the time
        // to replay up to there, while it gets on with that.
        let (left, (before, fell_at)) = (self.tokens_to_replay(), self.outage.to_replay);
        self.outage.to_replay = (left, if left < before { now } else { fell_at });
        let (job, picture) = (self.job(), &self.runs[&self.job().run]);
        let is_replaying = now < self.outage.started_at.max(self.outage.to_replay.1) + LONGEST_PAUSE
            && now < picture.changed_at.max(picture.saved_at) + TELLING_LIMIT;
        let is_rescued = (is_replaying || now < self.naps.end + SECOND)
            && job.cause.as_ref().is_some_and(|cause| cause.reason == Reason::Rescue);
        assert!(
            !is_paused || !is_overdue || is_rescued,
            "the job is paused for nothing: {}",
            self.describe()
        );
        self.tally.add("looks at a long pause before a failure", u64::from(is_paused && is_overdue));
    }
}
