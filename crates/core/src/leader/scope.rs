//! The rest of the leader, as the parts of one job see it.

use std::sync::Arc;

use kahn_process::Registry;
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::{Cause, Event, EventKind, Job, JobChange, RunChange, RunId};

use super::beside::Queue;
use super::health::Health;
use super::log::{Commits, OnCommit};
use super::members::Members;
use crate::io::Io;

/// The worker that leads.
#[derive(Clone)]
pub(super) struct OwnWorker {
    pub registry: Arc<Registry>,
    pub budget: Arc<Budget>,
    /// As [`MOST_AT_ONCE`](super::beside::MOST_AT_ONCE).
    pub most_at_once: usize,
    /// Whether a seat that only moves may do so by a copy.
    pub makes_copies: bool,
    /// Whether slow workers' seats may go to busy ones, and unpaced jobs take up floors for that.
    pub spreads_seats: bool,
    /// The runs of larger networks that wait to be placed.
    pub launches: Queue,
    /// A job's graph waits for memory that the worker's queues hold.
    pub needs_memory: bool,
}

pub(super) struct Scope<'a> {
    pub io: &'a mut Io,
    pub name: &'a str,
    /// The job's latest run, which may still be on its way into the log.
    pub run: RunId,
    /// The job as it is committed.
    pub job: &'a Job,
    pub own: &'a mut OwnWorker,
    pub members: &'a mut Members,
    pub health: &'a mut Health,
    pub commits: &'a mut Commits,
    /// How many jobs have not stopped.
    pub jobs: usize,
}

impl Scope<'_> {
    pub fn commit(&mut self, change: RunChange) {
        self.commits.push(self.name, JobChange::InRun(self.run, change));
    }

    /// Has the job told once all that it has committed so far is in the log, unless the run is over by then.
    pub fn then(&mut self, action: OnCommit) {
        self.commits.then(self.run, action);
    }

    pub fn record(&mut self, kind: EventKind) {
        self.commit(RunChange::Event(Event { time: self.io.unix, kind }));
    }

    pub fn record_stall(&mut self, chain: Vec<String>, cause: impl Into<Cause>) {
        self.record(EventKind::Stall { chain, cause: cause.into(), waits: vec![] });
    }
}
