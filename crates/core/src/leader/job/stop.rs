//! Stopping a job early: choosing where its sources end, beyond its [frontier](super::frontier).
//!
//! The design is explained in `journal/decisions/stop.md`.

use std::collections::BTreeMap;

use kahn_network::{Graph, ProcessId};
use kahn_protocol::directive::{Directive, Survey};
use kahn_protocol::ledger::{Job, RunChange, StopPosition, Stopping};

use super::findings::Exhaustion;
use super::frontier::{Frontier, token_bytes};
use super::joins::Joins;
use super::loops::Loops;
use super::roster::Roster;
use crate::leader::scope::Scope;

/// How far a run has come with a request to stop.
#[derive(Default)]
pub(super) enum Stop {
    #[default]
    Unasked,
    /// It waits for its replay, and for the live input that its generators are joined to.
    Replaying(Box<Joins>),
    Replayed,
    /// The survey under way holds the sources.
    Holding,
    /// Their positions are on their way into the log.
    Chosen,
    /// The sources know where they end.
    Told(Loops),
}

impl Stop {
    /// Tells each worker where its sources end, once that is in the log.
    pub fn tell(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        let Some(positions) = scope.job.stop_positions().filter(|_| !matches!(self, Self::Told(_))) else {
            return;
        };
        *self = Self::Told(Loops::new(graph, scope.io.now));
        let mut by_worker = vec![BTreeMap::new(); roster.layout.workers.len()];
        for (name, position) in positions {
            let source = graph.find(name).expect("the positions were chosen for this network");
            by_worker[roster.index_of(source)].insert(source, position.tokens);
        }
        roster.direct_each(scope.io, |index| {
            Some(Directive::EndSourcesAt(std::mem::take(&mut by_worker[index])))
        });
    }

    /// Begins a survey, if it or the frontier needs one.
    pub fn survey(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph, frontier: &mut Frontier) {
        let (now, job) = (scope.io.now, scope.job);
        if frontier.is_free() && matches!(self, Self::Unasked) && job.stopping.is_some() && !job.awaits_fed()
        {
            *self = Self::Replaying(Joins::new(job, graph, now).into());
        }
        let is_due =
            matches!(self, Self::Replayed) || matches!(self, Self::Told(loops) if now >= loops.due_at);
        if !(is_due && frontier.is_free() || frontier.is_due(now, matches!(self, Self::Replaying(_)))) {
            return;
        }
        match self {
            Self::Unasked | Self::Holding | Self::Chosen => frontier.ask(scope, roster, false, vec![]),
            Self::Replaying(joins) => frontier.ask(scope, roster, false, joins.watched()),
            Self::Replayed => {
                *self = Self::Holding;
                frontier.ask(scope, roster, true, vec![]);
            }
            Self::Told(loops) => frontier.ask(scope, roster, false, loops.watch(now)),
        }
    }

    pub fn take_survey(
        &mut self,
        scope: &mut Scope,
        graph: &Graph,
        frontier: &mut Frontier,
        exhaustion: &Exhaustion,
        found: Survey,
    ) {
        match self {
            Self::Replaying(joins) => {
                let parked = exhaustion.parked(scope.io.now);
                match found.is_replaying || joins.await_input(scope, graph, found.standings, &parked) {
                    true => frontier.ask_again_later(scope.io.now),
                    false => *self = Self::Replayed,
                }
            }
            Self::Holding => {
                let stopping = scope.job.stopping.as_ref().expect("a stop is never taken back");
                scope.commit(RunChange::EndSourcesAt(choose_positions(
                    scope.job,
                    stopping,
                    graph,
                    &found.reached,
                )));
                *self = Self::Chosen;
            }
            Self::Told(loops) => loops.review(scope, graph, found.standings),
            Self::Unasked | Self::Replayed | Self::Chosen => {}
        }
    }
}

fn fed_tokens(stopping: &Stopping, graph: &Graph, source: ProcessId) -> Option<u64> {
    Some(stopping.fed.get(&source)?.div_ceil(token_bytes(graph, source)?))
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
    // A generator's position is the sum over its outputs, and in lockstep each of them counts the time.
    let width = |source| match fed_bytes(source) {
        Some(_) => 1,
        None => graph.process(source).outputs.len().max(1) as u64,
    };
    let steps = |held @ &(source, _): &(ProcessId, u64)| least(held).div_ceil(width(source));
    // At least one token, so that a source that only writes a header still does.
    let common = job.submission.lockstep.then(|| held.iter().map(steps).fold(1, u64::max));
    let position = |held @ &(source, _): &(ProcessId, u64)| {
        let in_step = common.map(|steps| steps.saturating_mul(width(source)));
        let tokens = in_step.or_else(|| fed_bytes(source).is_none().then(|| least(held)))?;
        let bytes = fed_bytes(source).map(|each| tokens.saturating_mul(each));
        Some((graph.process(source).name.clone(), StopPosition { tokens, bytes }))
    };
    held.iter().filter_map(position).collect()
}
