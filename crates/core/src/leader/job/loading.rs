//! Loading a job's graph, within the memory of the leader's worker.
//!
//! Leading takes 3 KiB for each process, 1 KiB for each channel, 36 bytes for each initial token, and up to 96 bytes for
//! each element of a long list in the network's parameters.

use anyhow::Result;
use kahn_network::{Graph, Network, Stages};
use kahn_protocol::budget::Account;
use kahn_protocol::ledger::Submission;
use kahn_protocol::time::{MILLISECOND, Time};
use kahn_protocol::usage::StageId;

use super::reads::Reads;
use super::wait::Wait;
use crate::io::{Io, Link, Reply, Ticket};
use crate::leader::beside::{Pending, Turn};
use crate::leader::scope::Scope;
use crate::plan::{Planner, reservations};

/// The leader's memory for each process and channel of a job.
const GRAPH_BYTES: (u64, u64) = (3 << 10, 1 << 10);
/// The most memory that resolving a network takes, for each byte of its JSON.
const RESOLVING_BYTES: u64 = 24;
/// How often the worker's queues are asked for memory, and how many times before the job says that it waits.
const RECLAIM_GAP: Time = 100 * MILLISECOND;
const QUIET_RECLAIMS: u32 = 10;

/// A job's graph, and what follows from it.
pub(super) struct Loaded {
    pub graph: Graph,
    pub classes: Vec<u32>,
    pub stages: Vec<StageId>,
    /// By process, if none of its channels is remote.
    pub least_memory: Vec<u64>,
    _memory: Account,
}

#[derive(Default)]
pub(super) struct Loader {
    /// Set while a read is under way.
    memory: Option<Account>,
    /// The stored graph is of no use, so the network must be resolved again.
    must_resolve: bool,
    reads: Reads,
    /// The graph that is being made of what was read, unless that is a stored one of no use.
    graph: Option<Pending<Result<Option<Loaded>>>>,
    /// How often it has asked for memory, and when last.
    reclaims: (u32, Time),
}

impl Loader {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.reads.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.reads.cancel(io);
        self.graph = None;
    }

    fn needed_memory(&self, submission: &Submission) -> u64 {
        match submission.graph.as_ref().filter(|_| !self.must_resolve) {
            Some(graph) => {
                graph.processes * GRAPH_BYTES.0 + graph.channels * GRAPH_BYTES.1 + graph.params_bytes
            }
            None => (submission.network.range.end - submission.network.range.start) * RESOLVING_BYTES,
        }
    }

    /// Starts reading once it can. Returns what it waits for, if that is worth telling.
    pub fn advance(&mut self, scope: &mut Scope) -> Option<Wait> {
        if self.memory.is_some() {
            return self.reads.advance(scope.io);
        } else if self.graph.is_some() {
            return None;
        }
        let submission = &scope.job.submission;
        let stored = submission.graph.as_ref().filter(|_| !self.must_resolve);
        let has_kind = |(kind, version): (&String, &u32)| {
            scope.own.registry.get(kind).is_some_and(|kind| kind.version == *version)
        };
        if stored.is_none() && !submission.kinds.iter().all(has_kind) {
            let has_fitter = scope.members.iter().any(|(_, member)| member.profile.can_run(scope.job));
            return Some(Wait::LeaderLacksKinds { has_fitter });
        }
        let (bytes, mut memory) = (self.needed_memory(submission), Account::new(&scope.own.budget));
        if memory.try_reserve(bytes) {
            scope.members.leading.insert(scope.name.to_owned(), bytes);
            self.memory = Some(memory);
            self.reads.ask(scope.io, stored.map_or(&submission.network, |graph| &graph.extent).clone());
            return None;
        }
        // The graphs of jobs that wait are not given up for it.
        let has_runs = scope.members.get(Link::Own).is_none_or(|own| !own.runs.is_empty());
        let graphs = if scope.members.iter().all(|(_, member)| member.runs.is_empty()) {
            scope.members.leading_bytes()
        } else {
            0
        };
        if bytes + if has_runs { 0 } else { graphs } > scope.own.budget.limit() {
            return Some(Wait::LeaderTooSmall(bytes + graphs));
        }
        if scope.io.now >= self.reclaims.1 + RECLAIM_GAP {
            self.reclaims = (self.reclaims.0 + 1, scope.io.now);
            scope.own.needs_memory = true;
        }
        (self.reclaims.0 > QUIET_RECLAIMS).then_some(Wait::LeaderFull)
    }

    pub fn take_answer(&mut self, scope: &mut Scope, ticket: Ticket, result: Result<Reply, String>) {
        let Some(read) = self.reads.take_answer(scope.io, ticket, result) else { return };
        let memory = self.memory.take().expect("memory is reserved before reading");
        let must_resolve = scope.job.submission.graph.is_none() || self.must_resolve;
        let load = move |scope: &Scope| {
            let submission = &scope.job.submission;
            let graph = if must_resolve {
                Some(
                    submission
                        .resolve(&Network::from_json(str::from_utf8(&read?.1)?)?, &scope.own.registry)?,
                )
            } else {
                read.ok().and_then(|(_, bytes)| submission.decode_graph(&bytes))
            };
            Ok(graph.map(|graph| Loaded::new(graph, memory)))
        };
        let is_small =
            self.needed_memory(&scope.job.submission) <= scope.own.most_at_once as u64 * GRAPH_BYTES.0;
        self.graph = Some(if is_small {
            Pending::ready(load(scope))
        } else {
            Pending::beside(scope, Turn::default(), load)
        });
    }

    /// Gives the graph once.
    pub fn take_graph(&mut self, scope: &mut Scope) -> Result<Option<Loaded>> {
        let Some(loaded) = self.graph.as_ref().and_then(Pending::take) else { return Ok(None) };
        self.graph = None;
        let loaded = loaded?;
        if loaded.is_some() {
            tracing::debug!("the graph of {} is loaded", scope.name);
        } else {
            scope.members.leading.remove(scope.name);
            self.must_resolve = true;
        }
        Ok(loaded)
    }
}

impl Loaded {
    fn new(graph: Graph, memory: Account) -> Self {
        let processes = graph.processes.iter().map(|process| (process.name.as_str(), process.kind.as_str()));
        let stages = Stages::readable(processes).stage_of.into_iter().map(|stage| stage as StageId).collect();
        let (classes, least_memory) = (Planner::classes(&graph), reservations(&graph, false));
        Self { classes, least_memory, stages, graph, _memory: memory }
    }
}
