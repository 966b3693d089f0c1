//! Stopping a job early: choosing where its sources end, so that all that is saved stays right.
//!
//! Nothing in the log may depend on a source's tokens beyond its end. Output is safe once this run has
//! replayed it. An ended sink or a checkpoint is never replayed, so each is committed only after a survey,
//! together with how far the sources had then come.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::control::Control;
use kahn_protocol::directive::{Directive, Survey};
use kahn_protocol::ledger::{Job, RunChange, RunId, StopPosition, Stopping};

use super::job::{Context, Driver, Phase};
use super::run::Placed;
use super::writer::Sequel;
use crate::io::Io;

type Pending = Vec<(RunChange, Option<Sequel>)>;

/// How far a run has come with a request to stop.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Replaying,
    Replayed,
    Holding,
    Told,
}

/// A run's surveys of its sources, one at a time.
#[derive(Default)]
pub(super) struct Surveys {
    progress: Progress,
    /// Shards that have yet to answer.
    unanswered: usize,
    holds: bool,
    found: Survey,
    /// What waits for the survey under way, and for the next.
    covered: Pending,
    uncovered: Pending,
    /// The sinks that have ended in this run.
    ended: BTreeSet<ProcessId>,
}

impl Placed {
    /// Tells each worker where its sources end, once that is in the log.
    pub fn tell_stop_positions(&mut self, io: &mut Io, run: RunId, job: &Job, graph: &Graph) {
        let Some(positions) = job.stop_positions().filter(|_| self.surveys.progress != Progress::Told) else {
            return;
        };
        self.surveys.progress = Progress::Told;
        let mut by_worker = vec![BTreeMap::new(); self.workers.len()];
        for (name, position) in positions {
            let source = graph.find(name).expect("the positions were chosen for this network");
            by_worker[self.places[source as usize].seat.worker as usize].insert(source, position.tokens);
        }
        for (&link, &index) in &self.links {
            let directive = Directive::EndSourcesAt(std::mem::take(&mut by_worker[index]));
            io.send(link, Control::Direct(run, directive));
        }
    }
}

impl Driver {
    /// Commits a change once the log knows how far the sources had come when it was made.
    pub fn commit_after_survey(&mut self, change: RunChange, sequel: Option<Sequel>) {
        let Phase::Placed(placed) = &mut self.phase else { return };
        if let RunChange::EndSink { sink, .. } = change {
            placed.surveys.ended.insert(sink);
        }
        placed.surveys.uncovered.push((change, sequel));
    }

    pub fn advance_surveys(&mut self, context: &mut Context) {
        let job = &context.writer.ledger().jobs[&self.name];
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        if !placed.unready.is_empty() {
            return;
        }
        placed.tell_stop_positions(context.io, self.run, job, &loaded.graph);
        let surveys = &mut placed.surveys;
        if !surveys.uncovered.is_empty()
            && job.sinks.iter().all(|(id, sink)| sink.ending.is_some() || surveys.ended.contains(id))
        {
            // Nothing is left to stop, and a process that doesn't return must not keep the job from its end.
            let pending = surveys.covered.drain(..).chain(surveys.uncovered.drain(..));
            let endings = pending.filter(|(change, _)| matches!(change, RunChange::EndSink { .. })).collect();
            return self.commit_pending(context, endings);
        }
        let is_choosing = job.stopping.is_some()
            && self.audit.is_none()
            && matches!(surveys.progress, Progress::Replaying | Progress::Replayed);
        if surveys.unanswered > 0 || !is_choosing && surveys.uncovered.is_empty() {
            return;
        }
        let holds = is_choosing && surveys.progress == Progress::Replayed;
        if holds {
            surveys.progress = Progress::Holding;
        }
        surveys.covered = std::mem::take(&mut surveys.uncovered);
        surveys.holds = holds;
        placed.surveys.unanswered = placed.shards();
        placed.direct(context.io, self.run, &Directive::Survey { holds });
    }

    pub fn take_survey(&mut self, context: &mut Context, part: Survey) {
        let job = &context.writer.ledger().jobs[&self.name];
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        let surveys = &mut placed.surveys;
        surveys.found.reached.extend(part.reached);
        surveys.found.is_replaying |= part.is_replaying;
        surveys.unanswered -= 1;
        if surveys.unanswered > 0 {
            return;
        }
        let Survey { mut reached, is_replaying } = std::mem::take(&mut surveys.found);
        if surveys.progress == Progress::Replaying && !is_replaying {
            surveys.progress = Progress::Replayed;
        }
        let stopping = job.stopping.as_ref().filter(|_| surveys.holds);
        let positions = stopping.map(|stopping| choose_positions(job, stopping, &loaded.graph, &reached));
        let mut pending = std::mem::take(&mut surveys.covered);
        reached.retain(|(source, position)| job.reached.get(source).unwrap_or(&0) < position);
        if !pending.is_empty() && !reached.is_empty() {
            pending.insert(0, (RunChange::Reached(reached), None));
        }
        pending.extend(positions.map(|positions| (RunChange::EndSourcesAt(positions), None)));
        self.commit_pending(context, pending);
    }

    fn commit_pending(&self, context: &mut Context, pending: Pending) {
        for (change, sequel) in pending {
            self.commit(context, change);
            sequel.into_iter().for_each(|sequel| context.writer.then(self.run, sequel));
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
    let fed_bytes = |source: ProcessId| match graph.process(source).role {
        Role::Live { token_bytes } => Some(token_bytes as u64),
        _ => None,
    };
    let least = |&(source, position): &(ProcessId, u64)| {
        let fed = stopping.fed.get(&source).zip(fed_bytes(source)).map(|(bytes, each)| bytes.div_ceil(each));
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
