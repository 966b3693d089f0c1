//! A job's state under this leader, and the steps by which a run begins and ends.

use std::collections::BTreeSet;

use kahn_network::ProcessId;
use kahn_protocol::ledger::{self, JobChange, JobState, RunId};
use kahn_protocol::time::Time;
use kahn_protocol::usage::Usage;

use super::adoption::Adoption;
use super::balance::History;
use super::cleanup::Cleanup;
use super::deaths::Deaths;
use super::fed::Fed;
use super::findings::OpenStall;
use super::launch::Launch;
use super::lifecycle::{Interruption, Lifecycle};
use super::loading::Loader;
use super::loss::Loss;
use super::manifests::Manifests;
use super::placement::Placement;
use super::purpose::Purpose;
use super::retries::Retries;
use super::run::Run;
use super::spreading::Spreads;
use crate::io::Io;
use crate::leader::beside::Pending;
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;

pub(super) enum State {
    /// An earlier leader started the run, and its workers are reporting.
    Adopting(Adoption),
    /// A new run is on its way into the log.
    Beginning,
    /// Since this time it has needed its graph, its checkpoint's manifests, and workers.
    Preparing(Time),
    Placed(Box<Run>),
    /// Every sink has ended. The job stops once what it no longer needs is deleted, or at this time.
    Tidying(Time),
    /// Its end is on its way into the log.
    Stopping,
}

impl State {
    fn may_become(&self, next: &Self) -> bool {
        match next {
            Self::Adopting(_) => false,
            Self::Beginning | Self::Tidying(_) => {
                matches!(self, Self::Adopting(_) | Self::Preparing(_) | Self::Placed(_))
            }
            Self::Preparing(_) => matches!(self, Self::Beginning),
            Self::Placed(_) => matches!(self, Self::Adopting(_) | Self::Preparing(_)),
            Self::Stopping => true,
        }
    }
}

type Step = Box<dyn FnOnce(&mut Job, &mut Scope) + Send>;
/// Gives a step, once its answer has come.
type Sequel = Box<dyn FnMut() -> Option<Step> + Send>;

pub(in crate::leader) struct Job {
    folder: String,
    /// How often the job had been mended. After another it has another graph.
    mends: u32,
    pub(super) run: RunId,
    pub(super) state: State,
    pub(super) purpose: Purpose,
    pub(super) lifecycle: Lifecycle,
    pub(super) loader: Loader,
    /// `None` until the graph is loaded.
    pub(super) placement: Option<Placement>,
    pub(super) launch: Launch,
    /// What waits for planning, in its present state.
    sequels: Vec<Sequel>,
    pub(super) manifests: Manifests,
    pub(super) cleanup: Cleanup,
    pub(super) fed: Fed,
    pub(super) loss: Loss,
    pub(super) retries: Retries,
    /// Between runs, what the last one has left for balancing.
    pub(super) moves: History,
    /// The true deadlocks already in the log, by all their processes: after a stop, a replay may end in another.
    pub(super) deadlocks: BTreeSet<BTreeSet<ProcessId>>,
    /// Between runs, a stall that goes on.
    pub(super) stall: Option<OpenStall>,
    pub(super) last_usage: Usage,
    pub(super) deaths: Deaths,
    /// The backlogs that have been spread since it last lost a worker.
    pub(super) spreads: Spreads,
}

impl Job {
    /// `silence` is for how long the last leader had gone unheard, if that is known.
    pub fn new(scope: &mut Scope, silence: Option<Time>) -> Self {
        let mut job = Self {
            folder: scope.job.submission.folder.clone(),
            mends: scope.job.mends,
            run: scope.run,
            state: State::Adopting(Adoption::default()),
            lifecycle: Lifecycle::new(scope, silence),
            loader: Loader::default(),
            placement: None,
            launch: Launch::default(),
            sequels: vec![],
            manifests: Manifests::default(),
            cleanup: Cleanup::default(),
            fed: Fed::default(),
            loss: Loss::default(),
            retries: Retries::default(),
            moves: History::default(),
            purpose: Purpose::Work,
            deadlocks: BTreeSet::new(),
            stall: None,
            last_usage: Usage::default(),
            deaths: Deaths::new(scope.io.now),
            spreads: Default::default(),
        };
        if scope.job.state == JobState::Waiting {
            if scope.job.started_run > 0 {
                job.retries.note_resubmission(scope.io.now);
            }
            job.begin(scope);
        } else if scope.job.started_run != scope.run {
            job.restart(scope, Interruption::NewLeader);
        }
        job
    }

    pub fn run(&self) -> RunId {
        self.run
    }

    /// Whether the job in the log is still this one.
    pub fn is_current(&self, job: &ledger::Job, last_run: RunId) -> bool {
        // Runs reach the log in order, so a higher number is still on its way.
        let is_same_run = job.run == self.run || self.run > last_run;
        !job.state.has_stopped()
            && (&job.submission.folder, job.mends) == (&self.folder, self.mends)
            && is_same_run
    }

    pub(super) fn placed(&self) -> Option<&Run> {
        if let State::Placed(run) = &self.state { Some(run) } else { None }
    }

    pub fn cancel_requests(&mut self, io: &mut Io) {
        self.loader.cancel(io);
        self.manifests.cancel(io);
        self.cleanup.cancel(io);
        self.fed.cancel(io);
        self.loss.cancel(io);
    }

    /// Takes a step once an answer has come, which may be at once, unless the run has ended by then.
    pub(super) fn then<T: Send + 'static>(
        &mut self,
        scope: &mut Scope,
        answer: Pending<T>,
        step: impl FnOnce(&mut Self, &mut Scope, T) + Send + 'static,
    ) {
        if let Some(answer) = answer.take() {
            return step(self, scope, answer);
        }
        let mut step = Some(step);
        self.sequels.push(Box::new(move || {
            let (answer, step) = (answer.take()?, step.take()?);
            Some(Box::new(move |job, scope| step(job, scope, answer)))
        }));
    }

    pub(super) fn take_answered_steps(&mut self, scope: &mut Scope) {
        while let Some((at, step)) = self.sequels.iter_mut().zip(0..).find_map(|(it, at)| Some((at, it()?))) {
            drop(self.sequels.remove(at));
            step(self, scope);
        }
    }

    pub(super) fn enter(&mut self, next: State) -> Option<Box<Run>> {
        assert!(self.state.may_become(&next), "a job's states come in order");
        (self.launch, self.sequels) = Default::default();
        let State::Placed(run) = std::mem::replace(&mut self.state, next) else { return None };
        self.last_usage = Usage { delays: Default::default(), ..run.usage.values().sum() };
        Some(run)
    }

    /// Once the new run is in the log the old one can commit nothing, so what it starts from is settled.
    pub(super) fn begin(&mut self, scope: &mut Scope) {
        if let Some(balance) = self.enter(State::Beginning).and_then(|run| run.balance) {
            self.moves = balance
                .into_history(self.placement.as_ref().is_some_and(|placement| placement.wish.is_some()));
        }
        self.placement.iter_mut().for_each(|placement| placement.queued.note_restart());
        self.lifecycle.note_new_run();
        self.stall = OpenStall::outlasting_its_run(scope.job).or(self.stall.take());
        self.run = scope.commits.new_run();
        scope.run = self.run;
        scope.commits.push(scope.name, JobChange::Begin(self.run));
        scope.then(OnCommit::Prepare);
    }

    /// Rolls the job back to its last checkpoint.
    pub(super) fn restart(&mut self, scope: &mut Scope, interruption: Interruption) {
        let is_hit = self.hit_by(&interruption);
        self.restart_run(scope);
        self.note_interruption(scope, interruption, &is_hit);
    }

    pub(super) fn restart_run(&mut self, scope: &mut Scope) {
        if self.placed().is_some_and(Run::is_in_service) || matches!(self.state, State::Adopting(_)) {
            self.retries.note_end(scope.io.now);
        }
        self.begin(scope);
    }

    /// By process: whether its worker has died. It is empty if none has, or while a run is being adopted.
    pub(super) fn hit_by(&self, interruption: &Interruption) -> Vec<bool> {
        let (Some(run), mut dead) = (self.placed(), interruption.dead()) else { return vec![] };
        if dead.is_empty() {
            return vec![];
        }
        let has_run =
            |seats: Vec<_>| seats.is_empty() || seats.iter().any(|&seat| run.seats.is_planned(seat));
        dead.retain(|&worker| has_run(run.roster.seats_of(worker)));
        run.roster.layout.is_on(&dead)
    }

    /// A run or a life has ended, and the next has been begun.
    pub(super) fn note_interruption(
        &mut self,
        scope: &mut Scope,
        interruption: Interruption,
        is_hit: &[bool],
    ) {
        if interruption.may_leave_zombie() {
            self.retries.note_zombie(scope.io.now);
        }
        let dead = interruption.dead();
        self.lifecycle.interrupt(scope, interruption);
        if let Some(dead) = dead.first() {
            self.deaths.log(scope, dead.id, is_hit);
        }
    }
}
