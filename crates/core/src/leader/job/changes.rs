//! Stopping a job early: choosing where its sources end, so that all that is saved stays right.
//!
//! Nothing in the log may depend on a source's tokens beyond its end. Output is safe once this run has
//! replayed it. An ended sink or a checkpoint is never replayed, so each is committed only after a survey,
//! together with how far the sources, and the processes that have settings, had then come.
//!
//! The design is explained in `journal/decisions/stop.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::directive::{Directive, Survey, Taken};
use kahn_protocol::ledger::{Job, RunChange, StopPosition, Stopping};
use kahn_protocol::limits::{HEARTBEAT, LONGEST_SILENCE};
use kahn_protocol::time::Time;
use kahn_retry::Backoff;

use super::joins::Joins;
use super::loops::Loops;
use super::roster::Roster;
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;

/// A worker that is lost has been given up by then, and another run tells what this one could not.
const LAST_SURVEY_TIMEOUT: Time = LONGEST_SILENCE + HEARTBEAT;

type Pending = Vec<(RunChange, Option<OnCommit>)>;

/// How far a run has come with a request to stop.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Replaying,
    Replayed,
    Holding,
    Told,
}

/// A run's changes to where its sources end, and its surveys of them, one at a time.
#[derive(Default)]
pub(super) struct Changes {
    progress: Progress,
    /// Shards that have yet to answer.
    unanswered: usize,
    holds: bool,
    /// A replay may last minutes, and each survey costs every shard a message.
    backoff: Backoff<Time>,
    ask_again_at: Time,
    /// Set once a stop begins to choose.
    joins: Option<Joins>,
    /// Set once the sources are told where they end.
    loops: Option<Loops>,
    found: Survey,
    /// What waits for the survey under way, and for the next.
    covered: Pending,
    uncovered: Pending,
    /// The endings that wait for a checkpoint, each with the last that was ordered before it.
    guarded: Vec<(u64, RunChange)>,
    /// No process has ended since a survey last covered those that have settings.
    pub are_settings_covered: bool,
    /// The sinks that have ended in this run.
    ended: BTreeSet<ProcessId>,
    /// Once all have: when their endings wait for no survey any more.
    finish_at: Option<Time>,
}

impl Changes {
    /// Tells each worker where its sources end, once that is in the log.
    pub fn tell_source_ends(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        let Some(positions) = scope.job.stop_positions().filter(|_| self.progress != Progress::Told) else {
            return;
        };
        (self.progress, self.loops) = (Progress::Told, Some(Loops::new(graph, scope.io.now)));
        let mut by_worker = vec![BTreeMap::new(); roster.layout.workers.len()];
        for (name, position) in positions {
            let source = graph.find(name).expect("the positions were chosen for this network");
            by_worker[roster.index_of(source)].insert(source, position.tokens);
        }
        roster.direct_each(scope.io, |index| {
            Some(Directive::EndSourcesAt(std::mem::take(&mut by_worker[index])))
        });
    }

    /// Commits a change once the log knows how far the sources had come when it was made.
    pub fn commit_after_survey(&mut self, change: RunChange, action: Option<OnCommit>) {
        let number = if let RunChange::Checkpoint(checkpoint) = &change { checkpoint.number } else { 0 };
        self.uncovered.push((change, action));
        self.release_endings(number);
    }

    /// The same for a sink's ending, which may also have to wait for a later checkpoint than the one with this number.
    pub fn end_sink(&mut self, sink: ProcessId, ending: RunChange, after: Option<u64>) {
        self.ended.insert(sink);
        self.are_settings_covered = false;
        match after {
            Some(number) => self.guarded.push((number, ending)),
            None => self.uncovered.push((ending, None)),
        }
    }

    /// The sinks that have ended in this run, whether or not the log has that yet.
    pub fn ended(&self) -> &BTreeSet<ProcessId> {
        &self.ended
    }

    fn release_endings(&mut self, checkpoint: u64) {
        let released = self.guarded.extract_if(.., |(after, _)| *after < checkpoint);
        self.uncovered.extend(released.map(|(_, ending)| (ending, None)));
    }

    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        let job = scope.job;
        self.tell_source_ends(scope, roster, graph);
        let is_waiting = !self.uncovered.is_empty() || !self.guarded.is_empty();
        if is_waiting && job.running_sinks().all(|id| self.ended.contains(&id)) {
            // Nothing will be replayed.
            self.release_endings(u64::MAX);
            let is_ending = |(change, _): &(RunChange, _)| matches!(change, RunChange::EndSink { .. });
            self.covered.retain(is_ending);
            self.uncovered.retain(is_ending);
            // A survey tells which live input is used, and so is freed, and beyond which no gap is the job's.
            let wait = if job.submission.live_sources.is_empty() { 0 } else { LAST_SURVEY_TIMEOUT };
            self.finish_at.get_or_insert(scope.io.now + wait);
        }
        if self.finish_at.is_some_and(|at| scope.io.now >= at) {
            // Nothing is left to stop, and a process that doesn't return must not keep the job from its end.
            let mut endings = Vec::from_iter(self.covered.drain(..).chain(self.uncovered.drain(..)));
            if !endings.is_empty() && !job.submission.live_sources.is_empty() {
                endings.insert(0, (RunChange::Unsurveyed, None));
            }
            return commit(scope, endings);
        }
        let is_choosing = job.stopping.is_some()
            && !job.awaits_fed()
            && matches!(self.progress, Progress::Replaying | Progress::Replayed);
        let is_due = is_choosing && scope.io.now >= self.ask_again_at
            || !self.uncovered.is_empty()
            || self.loops.as_ref().is_some_and(|loops| scope.io.now >= loops.due_at);
        if self.unanswered > 0 || !is_due {
            return;
        }
        self.holds = is_choosing && self.progress == Progress::Replayed;
        if self.holds {
            self.progress = Progress::Holding;
        }
        (self.covered, self.unanswered) = (std::mem::take(&mut self.uncovered), roster.shards);
        let is_checkpoint =
            |(change, _): &(RunChange, _)| matches!(change, RunChange::Checkpoint(_) | RunChange::Light(_));
        let with_settings = !self.covered.is_empty()
            && (!std::mem::replace(&mut self.are_settings_covered, true)
                || self.covered.iter().any(is_checkpoint));
        let watched = match is_choosing && self.progress == Progress::Replaying {
            true => self.joins.get_or_insert_with(|| Joins::new(job, graph, scope.io.now)).watched(),
            false => self.loops.as_mut().map_or(vec![], |loops| loops.watch(scope.io.now)),
        };
        roster.direct(scope.io, &Directive::Survey { holds: self.holds, with_settings, watched });
    }

    pub fn take_survey(&mut self, scope: &mut Scope, graph: &Graph, part: Survey) {
        let job = scope.job;
        self.found.reached.extend(part.reached);
        self.found.settings_reached.extend(part.settings_reached);
        self.found.is_replaying |= part.is_replaying;
        self.found.standings.extend(part.standings);
        self.found.taken.extend(part.taken);
        self.unanswered = self.unanswered.checked_sub(1).expect("each shard answers a survey once");
        if self.unanswered > 0 {
            return;
        }
        let Survey { mut reached, mut settings_reached, is_replaying, mut standings, taken } =
            std::mem::take(&mut self.found);
        if let Some(loops) = &mut self.loops {
            loops.review(scope, graph, std::mem::take(&mut standings));
        }
        let is_early = self.progress == Progress::Replaying
            && (is_replaying
                || self.joins.as_mut().is_some_and(|joins| joins.await_input(scope, graph, standings)));
        match self.progress {
            Progress::Replaying if self.joins.is_none() => {}
            Progress::Replaying if is_early => self.ask_again_at = scope.io.now + self.backoff.pause(),
            Progress::Replaying => (self.progress, self.ask_again_at) = (Progress::Replayed, 0),
            _ => {}
        }
        let stopping = job.stopping.as_ref().filter(|_| self.holds);
        let positions = stopping.map(|stopping| choose_positions(job, stopping, graph, &reached));
        let mut pending = std::mem::take(&mut self.covered);
        reached.retain(|(source, position)| job.reached.get(source).unwrap_or(&0) < position);
        if !pending.is_empty() && !reached.is_empty() {
            pending.insert(0, (RunChange::Reached(reached), None));
        }
        let taken = newly_taken(job, graph, &taken, self.finish_at.is_some());
        if !pending.is_empty() && !taken.is_empty() {
            pending.insert(0, (RunChange::Taken(taken), None));
        }
        settings_reached.retain(|(process, position)| job.settings_reached.get(process) < Some(position));
        if !settings_reached.is_empty() {
            pending.insert(0, (RunChange::SettingsReached(settings_reached), None));
        }
        pending.extend(positions.map(|positions| (RunChange::EndSourcesAt(positions), None)));
        commit(scope, pending);
    }
}

/// The size of a source's tokens, if it is live.
fn token_bytes(graph: &Graph, source: ProcessId) -> Option<u64> {
    match graph.process(source).role {
        Role::Live { token_bytes } => Some(token_bytes as u64),
        _ => None,
    }
}

/// The bytes of each live source that all its readers have taken, where that is news. Until the job's end, only a
/// reader that will take no more counts: no later run can tell of it.
fn newly_taken(job: &Job, graph: &Graph, taken: &[Taken], is_end: bool) -> Vec<(String, u64)> {
    let taken = taken.iter().filter(|it| is_end || it.is_all).map(|it| (it.channel, it.tokens));
    let taken = BTreeMap::from_iter(taken);
    let own = |&id: &ChannelId| match *taken.get(&id)? {
        u64::MAX => Some(u64::MAX),
        tokens => Some(job.first_index(graph, id).map_or(0, |first| tokens.saturating_sub(first))),
    };
    let news = |(source, name): &(ProcessId, String)| {
        // It is unknown if that of any reader is.
        let tokens = graph.process(*source).outputs.iter().map(own).min()??;
        let bytes = tokens.saturating_mul(token_bytes(graph, *source)?);
        (job.taken_in_run.get(name) < Some(&bytes)).then(|| (name.clone(), bytes))
    };
    job.submission.live_sources.iter().filter_map(news).collect()
}

fn fed_tokens(stopping: &Stopping, graph: &Graph, source: ProcessId) -> Option<u64> {
    Some(stopping.fed.get(&source)?.div_ceil(token_bytes(graph, source)?))
}

fn commit(scope: &mut Scope, pending: Pending) {
    for (change, action) in pending {
        scope.commit(change);
        if let Some(action) = action {
            scope.then(action);
        }
    }
}

/// A live source that is not in lockstep gets no position: it ends with its stream, which the client ends.
fn choose_positions(
    job: &Job,
    stopping: &Stopping,
    graph: &Graph,
    held: &[(ProcessId, u64)],
) -> BTreeMap<String, StopPosition> {
    let fed_bytes = |source| token_bytes(graph, source);
    let least = |&(source, position): &(ProcessId, u64)| {
        let fed = fed_tokens(stopping, graph, source);
        position.max(job.reached.get(&source).copied().unwrap_or(0)).max(fed.unwrap_or(0))
    };
    // At least one token, so that a source that only writes a header still does.
    let common = job.submission.lockstep.then(|| held.iter().map(least).fold(1, u64::max));
    let position = |held @ &(source, _): &(ProcessId, u64)| {
        let tokens = common.or_else(|| fed_bytes(source).is_none().then(|| least(held)))?;
        let bytes = fed_bytes(source).map(|each| tokens.saturating_mul(each));
        Some((graph.process(source).name.clone(), StopPosition { tokens, bytes }))
    };
    held.iter().filter_map(position).collect()
}
