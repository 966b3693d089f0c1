//! One job's life under this leader: a series of runs, each begun in the log, placed, and ended by a failure, a
//! move or the job's end. [`Job`] changes the state and routes between the parts, which do the rest.

mod adoption;
mod attendance;
mod balance;
mod branches;
mod changes;
mod checkpoints;
mod cleanup;
mod costs;
mod deaths;
mod fed;
mod findings;
mod gauge;
mod headway;
mod joins;
mod laps;
mod lifecycle;
mod light;
mod loading;
mod loops;
mod loss;
mod manifests;
mod moves;
mod order;
mod pausing;
mod placement;
mod queued;
mod reads;
mod retries;
mod room;
mod roster;
mod run;
mod settings;
mod speeds;
mod spreading;
mod states;
mod store_waits;
mod trial;
mod twins;
mod unlike;
mod warm_up;

use std::collections::BTreeSet;

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_process::engine::Ending;
use kahn_protocol::control::{Control, News, RunReport};
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::{self, EventKind, JobChange, JobState, RunChange, RunId};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::Usage;

use self::adoption::{Adopted, Adoption};
use self::balance::History;
use self::checkpoints::Complete;
use self::cleanup::Cleanup;
use self::deaths::Deaths;
use self::fed::Fed;
use self::lifecycle::{Interruption, Lifecycle, Wait};
use self::light::Whole;
pub(super) use self::light::is_part_needed;
use self::loading::Loader;
use self::manifests::Manifests;
use self::moves::Move;
use self::placement::{Placement, Refusal, Shortage};
use self::retries::Retries;
pub(super) use self::room::Promised;
use self::run::{Outcome, Run};
use super::log::OnCommit;
use super::scope::Scope;
use crate::election::Loss;
use crate::io::{Io, Link, Reply, Ticket};
use crate::worker::{awaits_commit, lasting_part};

/// A store may hang on an old object for minutes. What is left then stays until the job is removed.
const TIDYING_TIMEOUT: Time = 3 * SECOND;
const AUDIT_TIME: Time = 20 * SECOND;

enum State {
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

/// A last run, after a replay went wrong. It saves nothing, and tries to catch the process at fault.
struct Audit {
    divergence: String,
    until: Time,
}

pub(super) struct Job {
    folder: String,
    /// How often the job had been mended. After another it has another graph.
    mends: u32,
    run: RunId,
    state: State,
    lifecycle: Lifecycle,
    loader: Loader,
    /// `None` until the graph is loaded.
    placement: Option<Placement>,
    manifests: Manifests,
    cleanup: Cleanup,
    fed: Fed,
    loss: loss::Loss,
    retries: Retries,
    /// Between runs, what the last one has left for balancing.
    moves: History,
    audit: Option<Audit>,
    /// The true deadlocks already in the log, by all their processes: after a stop, a replay may end in another.
    deadlocks: BTreeSet<BTreeSet<ProcessId>>,
    last_usage: Usage,
    deaths: Deaths,
    /// The backlogs that have been spread since it last lost a worker.
    spreads: spreading::Spreads,
    rescue: Option<pausing::Rescue>,
    /// When it gives up waiting for a mend.
    pause_until: Option<Time>,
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
            manifests: Manifests::default(),
            cleanup: Cleanup::default(),
            fed: Fed::default(),
            loss: loss::Loss::default(),
            retries: Retries::default(),
            moves: History::default(),
            audit: None,
            deadlocks: BTreeSet::new(),
            last_usage: Usage::default(),
            deaths: Deaths::new(scope.io.now),
            spreads: Default::default(),
            rescue: None,
            pause_until: None,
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

    fn placed(&self) -> Option<&Run> {
        if let State::Placed(run) = &self.state { Some(run) } else { None }
    }

    pub fn is_placed(&self) -> bool {
        matches!(self.state, State::Placed(_) | State::Adopting(_))
    }

    /// Whether it waits for more than workers that may be on their way.
    pub fn is_held(&self) -> bool {
        let is_for_arrivals =
            |wait: &Wait| matches!(wait, Wait::Wanted(_) | Wait::OwnWorkers | Wait::Newcomers);
        !self.is_placed() && self.lifecycle.waits_for().is_some_and(|wait| !is_for_arrivals(wait))
    }

    pub fn needs_other_leader(&self) -> bool {
        matches!(
            self.lifecycle.waits_for(),
            Some(
                Wait::Store { is_hopeless: true }
                    | Wait::LeaderLacksKinds { has_fitter: true }
                    | Wait::LeaderTooSmall(_)
            )
        )
    }

    /// What a leader needs for it, if this one has less. Otherwise 0.
    pub fn memory_lacked_to_lead(&self) -> u64 {
        if let Some(&Wait::LeaderTooSmall(needed)) = self.lifecycle.waits_for() { needed } else { 0 }
    }

    /// Whether another leader would carry on with it just as well.
    pub fn is_at_rest(&self, job: &ledger::Job) -> bool {
        match self.state {
            State::Placed(_) => job.started_run == self.run,
            State::Preparing(_) => job.state == JobState::Waiting || self.is_held(),
            State::Adopting(_) => true,
            State::Beginning | State::Tidying(_) | State::Stopping => false,
        }
    }

    /// Its run's counters, if it has one.
    pub fn usage(&self) -> Option<Usage> {
        let run = self.placed()?;
        let usage: Usage = run.usage.values().sum();
        Some(Usage { no_checkpoint: run.checkpoints.obstacle(usage.spilled_bytes > 0), ..usage })
    }

    pub fn usage_on(&self, link: Link) -> Option<&Usage> {
        self.placed()?.usage.get(&link)
    }

    pub fn note_usage(&mut self, link: Link, usage: Usage) {
        if let State::Placed(run) = &mut self.state {
            run.usage.insert(link, usage);
        }
    }

    pub fn ask_why(&mut self, io: &mut Io, client: Link, name: &str, process: &str) -> Result<(), String> {
        let (State::Placed(run), Some(placement)) = (&mut self.state, &self.placement) else {
            return Err(format!("the job `{name}` is not running"));
        };
        let id = placement
            .graph()
            .find(process)
            .ok_or_else(|| format!("the job `{name}` has no process `{process}`"))?;
        run.findings.ask_why(io, &run.roster, client, id);
        Ok(())
    }

    /// Whether it would have to find room, if this worker left along with those that are going.
    fn must_move_for(&self, scope: &Scope, link: Link) -> bool {
        let goes =
            |&own: &Link| own == link || scope.members.get(own).is_some_and(|own| own.is_going(scope.io.now));
        match &self.state {
            State::Placed(run) => run.roster.links.keys().any(goes),
            State::Tidying(_) | State::Stopping => false,
            _ => scope.job.state != JobState::Waiting && !self.is_held(),
        }
    }

    /// Whether it is known what memory the job would need, if this worker left.
    pub fn is_known_without(&self, scope: &Scope, link: Link) -> bool {
        !self.must_move_for(scope, link)
            || self.placement.as_ref().is_some_and(|placement| placement.queued.is_steady)
    }

    /// Says why, if the job could not go on without this worker. Otherwise adds what it would take on the others.
    pub fn check_without(&self, scope: &Scope, link: Link, promised: &mut Promised) -> Result<(), String> {
        let Some(placement) = self.placement.as_ref().filter(|_| self.must_move_for(scope, link)) else {
            return Ok(());
        };
        let mut others = Placement::candidates(scope, true);
        others.retain(|(other, member)| *other != link && !member.is_going(scope.io.now));
        let fits = room::check(scope, placement, others, promised);
        fits.map_err(|why| format!("the job `{}` cannot go on without it: {why}", scope.name))
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.loader.owns(ticket)
            || self.manifests.owns(ticket)
            || self.cleanup.owns(ticket)
            || self.fed.owns(ticket)
            || self.loss.owns(ticket)
    }

    pub fn cancel_requests(&mut self, io: &mut Io) {
        self.loader.cancel(io);
        self.manifests.cancel(io);
        self.cleanup.cancel(io);
        self.fed.cancel(io);
        self.loss.cancel(io);
    }

    pub fn take_answer(&mut self, scope: &mut Scope, ticket: Ticket, result: Result<Reply, String>) {
        if self.cleanup.owns(ticket) {
            self.cleanup.take_answer(scope, ticket, result);
        } else if self.fed.owns(ticket) {
            self.fed.take_answer(scope, ticket, result);
        } else if self.loss.owns(ticket) {
            self.loss.take_answer(scope.io, ticket, result);
        } else if self.manifests.owns(ticket) {
            if let Err(error) = self.manifests.take_answer(scope, ticket, result) {
                (self.manifests.damage, self.manifests.is_damage_new) = (Some(format!("{error:#}")), true);
            }
        } else {
            match self.loader.take_answer(scope, ticket, result) {
                Ok(loaded) => self.placement = loaded.map(Placement::new),
                Err(error) => self.fail(scope, format!("its network cannot be loaded: {error:#}")),
            }
        }
    }

    pub fn take_report(&mut self, link: Link, report: RunReport) {
        if let State::Adopting(adoption) = &mut self.state {
            adoption.take_report(link, report);
        }
    }

    pub fn lose_worker(&mut self, scope: &mut Scope, link: Link, worker: Contact, loss: Loss) {
        let is_hit = match &self.state {
            State::Placed(run) => run.roster.links.contains_key(&link),
            State::Adopting(adoption) => adoption.has(link),
            _ => false,
        };
        if is_hit {
            self.spreads = Default::default();
            self.restart(scope, Interruption::Lost(vec![(worker, loss)]));
        }
    }

    pub fn take_news(&mut self, scope: &mut Scope, link: Link, number: u64, news: News) {
        let is_awaited = awaits_commit(&news);
        match (&mut self.state, &self.placement) {
            (State::Adopting(adoption), _) => {
                if let Some(News::Output(Some(output), _)) = adoption.defer(link, number, news) {
                    run::save(scope, output);
                }
            }
            (State::Placed(_), _) if self.audit.is_some() && matches!(news, News::Output(..)) => {}
            (State::Placed(run), Some(placement)) => {
                // Output is known by its offsets, but nothing tells a finding from its repeat.
                let finder =
                    run.roster.worker(link).filter(|_| is_awaited && !matches!(news, News::Output(..)));
                let is_repeat = finder.is_some_and(|finder| scope.job.heard.get(&finder.id) >= Some(&number));
                scope.commits.is_urgent |=
                    matches!(&news, News::Notice(Notice::AskFor(permit)) if permit.is_pressing);
                let news = if is_repeat { lasting_part(news) } else { Some(news) };
                let outcome = news.and_then(|news| run.take_news(scope, placement, link, news));
                if let Some(finder) = finder.filter(|_| !is_repeat) {
                    scope.commit(RunChange::Heard(finder.id, number));
                }
                if is_awaited {
                    scope.then(OnCommit::Acknowledge(link, number));
                }
                self.take_outcome(scope, outcome);
            }
            _ => {}
        }
    }

    pub fn take_commit(&mut self, scope: &mut Scope, action: OnCommit) {
        match (action, &mut self.state, &mut self.placement) {
            (OnCommit::Prepare, State::Beginning, _) => {
                self.manifests.gather(scope);
                self.state = State::Preparing(scope.io.now);
            }
            (OnCommit::Acknowledge(link, number), ..) => {
                scope.io.send(link, Control::Committed(self.run, number))
            }
            (OnCommit::Stick(processes), State::Placed(run), _) => {
                // Only now is the report known to count: the log ignores one from a run that was cancelled.
                self.deadlocks.insert(processes.iter().copied().collect());
                self.cleanup.has_deadlock = true;
                run.roster.direct(scope.io, &Directive::Stick(processes));
            }
            (OnCommit::FollowCheckpoint(objects), State::Placed(run), Some(placement)) => {
                run.checkpoints
                    .note_committed(scope.io.now, scope.health.store_latency.max(self.cleanup.duration));
                self.cleanup.recall_spare(scope, &self.manifests);
                self.manifests.note_committed(scope, &run.roster.layout);
                self.manifests.twins.follow_checkpoint(scope, &objects);
                let pieces = self.manifests.pieces().expect("a run's own checkpoints need no reading");
                placement.note_checkpoint(pieces);
                self.cleanup.follow_checkpoint(scope, placement.graph(), pieces, twins::with_twins(objects));
                // A restart loses least now.
                run.checkpoints.urged_at = None;
                let (roster, began) = (&run.roster, run.checkpoints.began);
                let (balance, replay) =
                    (run.balance.as_mut().expect("the run has started"), scope.io.now - began);
                balance.note_cycle(scope.io.now);
                let may_move = run.headway.allows_move(scope.io.now, scope.job);
                let planned = moves::for_leaver(scope, roster)
                    .or_else(|| moves::for_newcomers(scope, roster, placement, pieces, replay))
                    .or_else(|| {
                        may_move.then(|| balance.after_checkpoint(scope, roster, placement, pieces, began))?
                    });
                self.make_move(scope, planned);
            }
            (OnCommit::FollowLight, State::Placed(run), Some(placement)) => {
                run.lights.note_committed(scope.io.now, placement.costs.crossing());
                let (roster, replay) = (&run.roster, scope.io.now - run.lights.began);
                let Some(Whole { pieces, .. }) = &Whole::find(scope, roster.layout.slots.len()) else {
                    return;
                };
                let balance = run.balance.as_mut().expect("the run has started");
                let may_move = run.headway.allows_move(scope.io.now, scope.job);
                let planned = moves::for_leaver(scope, roster)
                    .or_else(|| moves::for_newcomers(scope, roster, placement, pieces, replay))
                    .or_else(|| {
                        may_move.then(|| {
                            balance.after_checkpoint(scope, roster, placement, pieces, run.lights.began)
                        })?
                    });
                self.make_move(scope, planned);
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, scope: &mut Scope) {
        self.cleanup.advance(scope.io);
        if matches!(self.state, State::Placed(_)) {
            self.fed.advance(scope);
        }
        if matches!(self.state, State::Placed(_) | State::Tidying(_)) {
            self.cleanup.drop_tails(scope);
        }
        let has_ended = || scope.job.sinks.values().all(|sink| sink.ending.is_some());
        if matches!(self.state, State::Preparing(_) | State::Placed(_))
            && !has_ended()
            && self.advance_pause(scope)
        {
            return;
        }
        match &self.state {
            State::Beginning | State::Stopping => {}
            &State::Tidying(deadline) if scope.io.now >= deadline || self.cleanup.is_done() => {
                self.conclude(scope)
            }
            State::Tidying(_) => {}
            _ if has_ended() => self.tidy_up(scope),
            _ if let Some(audit) = self.audit.as_ref().filter(|audit| scope.io.now >= audit.until) => {
                let found = &audit.divergence;
                let is_live = !scope.job.submission.live_sources.is_empty();
                let or_lost = if is_live {
                    ", unless `kahn give-up` has made gaps of input that it had used"
                } else {
                    ""
                };
                self.fail(scope, format!("{found}, so a process that feeds it is not deterministic, or differs between machines{or_lost}"));
            }
            State::Adopting(_) => self.adopt(scope),
            &State::Preparing(since) => self.prepare(scope, since),
            State::Placed(_) => self.advance_run(scope),
        }
    }

    fn adopt(&mut self, scope: &mut Scope) {
        let State::Adopting(adoption) = &mut self.state else { return };
        let wait = if self.placement.is_none() { self.loader.advance(scope) } else { None };
        let stored = scope.job.submission.graph.as_ref().map(|graph| graph.processes as usize);
        let processes = self.placement.as_ref().map(|placement| placement.graph().processes.len()).or(stored);
        match (adoption.is_whole(scope, processes), wait, &mut self.placement) {
            (Err(interruption), ..) => self.restart(scope, interruption),
            // Ending the run may be what frees the leader's memory.
            (_, Some(Wait::LeaderFull), _) => self.restart(scope, Interruption::NewLeader),
            (_, Some(wait), _) => self.wait(scope, wait, 0),
            (Ok(true), None, Some(placement)) => {
                let Adopted { roster, assignment, age, news } = std::mem::take(adoption).finish(scope);
                tracing::info!("the run of {} is adopted", scope.name);
                placement.last = Some(roster.layout.clone());
                let mut run = Run::new(scope, roster);
                run.start(scope, placement, History::default(), age);
                run.adopt(scope, &assignment);
                self.cleanup.has_deadlock =
                    assignment.directives().iter().any(|directive| matches!(directive, Directive::Stick(_)));
                self.state = State::Placed(run.into());
                self.lifecycle.note_placed();
                news.into_iter().for_each(|(link, number, news)| self.take_news(scope, link, number, news));
            }
            (Ok(false), None, Some(_)) => {
                self.lifecycle.wait_for_workers(scope, Wait::OwnWorkers, scope.members.arrivals.took_over_at)
            }
            (Ok(_), None, None) => {}
        }
    }

    fn prepare(&mut self, scope: &mut Scope, since: Time) {
        if attendance::is_early(scope) {
            return self.lifecycle.wait(scope, Wait::Start);
        }
        let wait = if self.placement.is_none() { self.loader.advance(scope) } else { None };
        let is_damage_new = std::mem::take(&mut self.manifests.is_damage_new);
        // An audit must pass again the firing that went wrong.
        let processes = self.placement.as_ref().filter(|_| self.audit.is_none());
        let light = processes.and_then(|placement| Whole::find(scope, placement.graph().processes.len()));
        if let Some(wait) = wait.or(self.manifests.advance(scope.io).filter(|_| light.is_none())) {
            return self.wait(scope, wait, since);
        }
        if let Some(lacks) = unlike::what_workers_lack(scope) {
            return self.lifecycle.wait(scope, Wait::Unlike(lacks));
        }
        let Some(placement) = &mut self.placement else { return };
        if let Some(cause) = self.retries.awaited(scope.io.now) {
            return self.lifecycle.wait(scope, Wait::Retry(cause));
        }
        let absent = attendance::awaited(scope, since);
        if light.is_none()
            && absent.is_none()
            && let Some(damage) = self.manifests.damage.clone().or(self.loss.cause(scope.job))
        {
            if !is_damage_new && self.loss.cause(scope.job).is_none() {
                // The checkpoint may have come back while the job waited for something else.
                self.manifests.forget(scope.io);
                return self.manifests.gather(scope);
            }
            return self.lose_checkpoint(scope, &damage);
        }
        let light_layout = || light.as_ref()?.layout(scope.job);
        placement.last = placement.last.take().or_else(light_layout).or(self.manifests.layout.take());
        let pieces = light.as_ref().map(|light| &light.pieces[..]).or(self.manifests.pieces());
        if let Some(wait) = absent.or_else(|| attendance::old_start(scope, placement.graph())) {
            return self.lifecycle.wait_for_workers(scope, wait, since);
        }
        let Some(pieces) = pieces else { return };
        if let Some(wait) = self.deaths.awaited(scope, placement.graph()) {
            return self.lifecycle.wait(scope, wait);
        }
        match placement.launch(scope, pieces, light.as_ref(), self.audit.is_some()) {
            Ok(roster) => {
                if light.is_some() {
                    tracing::info!("{} is restored from a light checkpoint", scope.name);
                    self.manifests.cancel(scope.io);
                } else if scope.job.light.is_some() && self.audit.is_none() {
                    tracing::warn!(
                        "{} has lost a part of its light checkpoint, and replays more",
                        scope.name
                    );
                }
                self.deaths.tried_at = scope.io.now;
                self.state = State::Placed(Run::new(scope, roster).into());
                self.lifecycle.note_placed();
            }
            Err(Refusal::NotYet) => {}
            // The durable checkpoint may hold fewer tokens, and so fit.
            Err(Refusal::Unfit(why) | Refusal::Wait(Wait::TooFewWorkers(_, why))) if light.is_some() => {
                self.lose_light(scope, &why)
            }
            Err(Refusal::Wait(wait)) => self.lifecycle.wait(scope, wait),
            Err(Refusal::Unfit(why)) => {
                self.stop(scope, JobState::OutOfMemory, Some(format!("it does not fit: {why}")))
            }
        }
    }

    /// Waits for its graph or its manifests, unless no worker could ever lead it.
    fn wait(&mut self, scope: &mut Scope, wait: Wait, since: Time) {
        let largest =
            scope.members.iter().map(|(_, member)| &member.profile).max_by_key(|profile| profile.memory);
        match (&wait, largest) {
            (&Wait::LeaderTooSmall(needed), Some(largest)) if largest.memory < needed => {
                if attendance::awaited(scope, since).is_none() {
                    let cause = format!("{wait}; try --memory {}MiB", largest.memory_for(2 * needed) >> 20);
                    self.stop(scope, JobState::OutOfMemory, Some(cause));
                }
            }
            _ => self.lifecycle.wait(scope, wait),
        }
    }

    fn advance_run(&mut self, scope: &mut Scope) {
        let (State::Placed(run), Some(placement)) = (&mut self.state, &self.placement) else { return };
        self.manifests.advance(scope.io);
        let is_audit = self.audit.is_some();
        if let Some(planned) = moves::for_leaver(scope, &run.roster) {
            if !run.is_started() || is_audit {
                return self.make_move(scope, Some(planned));
            }
            run.checkpoints.urge(scope.io.now);
        }
        let mut parked = run.findings.exhaustion.take_lasting(scope.io.now);
        parked.retain(|cycle| self.spreads.allows(scope.io.now, cycle.processes[0]));
        if !parked.is_empty() && !is_audit {
            let pieces = self.manifests.pieces().unwrap_or_default();
            if let Some(planned) =
                spreading::for_backlogs(scope, &run.roster.layout, placement, pieces, &parked)
            {
                parked.iter().for_each(|cycle| self.spreads.note(scope.io.now, cycle.processes[0]));
                return self.make_move(scope, Some(planned));
            }
        }
        if !is_audit && self.rescue.is_none() {
            let pause_cause = run.store_waits.pause_cause(scope);
            self.lifecycle.review(scope, pause_cause, run.is_started().then_some(&run.roster.layout.workers));
        }
        run.findings.exhaustion.may_retry = placement.order.may_change(scope.job);
        let outcome = run.advance(scope, placement, is_audit);
        self.take_outcome(scope, outcome);
    }

    fn take_outcome(&mut self, scope: &mut Scope, outcome: Option<Outcome>) {
        let (Some(outcome), State::Placed(run), Some(placement)) =
            (outcome, &mut self.state, &mut self.placement)
        else {
            return;
        };
        let now = scope.io.now;
        match outcome {
            Outcome::Ready => {
                run.findings.known_deadlocks = self.deadlocks.clone();
                Self::restrain(&self.rescue, scope, run);
                run.start(scope, placement, std::mem::take(&mut self.moves), None);
                if self.audit.is_none() && self.rescue.is_none() {
                    self.lifecycle.note_running(scope, &run.roster.layout.workers);
                }
            }
            // Tokens that queues share are restored once for each, so a job can hold more than it could restore.
            Outcome::Checkpoint(complete)
                if !placement.could_restore(scope, &run.roster, &complete.pieces) =>
            {
                tracing::warn!(
                    "{} keeps its last checkpoint, since its workers could not restore its backlog",
                    scope.name
                );
                run.checkpoints.refuse(now);
                run.cannot_stand |= run.frozen_after.is_some();
                run.roster.direct(scope.io, &Directive::Abandon(complete.checkpoint.number));
            }
            Outcome::Checkpoint(Complete { mut checkpoint, objects, pieces }) => {
                light::keep_input(scope.job, &mut checkpoint);
                self.manifests.note_complete((checkpoint.run, checkpoint.number), pieces);
                let then = OnCommit::FollowCheckpoint(objects);
                run.changes.commit_after_survey(RunChange::Checkpoint(checkpoint), Some(then));
            }
            Outcome::Reading => {
                placement.queued.note_reading(now, run.queued().collect());
                let (Some(balance), Some(pieces)) = (&mut run.balance, self.manifests.pieces()) else {
                    return;
                };
                if balance.wants_checkpoint() {
                    run.checkpoints.urge(now);
                }
                let planned = balance.after_reading(scope, &run.roster, placement, pieces);
                self.make_move(scope, planned);
            }
            Outcome::Broken(cause) => self.restart(scope, Interruption::Failure(cause)),
            Outcome::NoRoom(worker) => {
                placement.note_full(worker);
                let cause = format!("other jobs hold the memory of worker {}", worker.address);
                self.restart(scope, Interruption::Failure(cause));
            }
            // It might fit alone, so it makes way and waits its turn.
            Outcome::OutOfMemory(crowded) if !crowded.is_empty() => {
                placement.shortage = Shortage::Turn(crowded);
                self.restart(
                    scope,
                    Interruption::Failure("other jobs hold the memory that its queues need".into()),
                );
            }
            Outcome::OutOfMemory(_) if run.findings.exhaustion.wants_retry => {
                placement.order.change(scope.job);
                let cause = "its queues do not fit with every branch grown alike, so it tries another order";
                self.restart(scope, Interruption::Failure(cause.into()));
            }
            Outcome::OutOfMemory(_) if placement::has_had_more(scope, &run.roster.layout.workers) => {
                self.await_workers(scope, "its queues do not fit", "its queues need more memory".into())
            }
            Outcome::OutOfMemory(_) => {
                let advice = findings::memory_to_try(scope, run.roster.layout.workers.iter().copied());
                let cause = format!("a queue must grow, and there is no memory left; try {advice}");
                self.stop(scope, JobState::OutOfMemory, Some(cause));
            }
            Outcome::Unreadable(error) => self.lose_checkpoint(scope, &error),
            Outcome::LightLost(why) => self.lose_light(scope, &why),
            Outcome::Failed { cause, is_temporary, is_sink }
                if self.audit.is_none()
                    && (is_temporary || is_sink && self.retries.may_be_locked(now, run.is_started())) =>
            {
                self.retries.note_error(now, cause.clone());
                self.restart(scope, Interruption::Failure(cause));
            }
            Outcome::Outgrown { process, held, cause } => {
                placement.states.note_outgrown(process, held);
                let (layout, pieces) = (&run.roster.layout, self.manifests.pieces().unwrap_or_default());
                let may_go_on = self.audit.is_none() && self.rescue.is_none();
                if may_go_on
                    && self.spreads.allows(now, process)
                    && let Some(planned) = states::for_outgrown(scope, layout, placement, pieces, process)
                {
                    self.spreads.note(now, process);
                    self.make_move(scope, Some(planned));
                } else if may_go_on && placement::has_had_more(scope, &layout.workers) {
                    let (name, held) = (&placement.graph().process(process).name, ByteSize(held));
                    let lack = format!("process `{name}` holds {held}, and needs more memory");
                    self.await_workers(scope, "its states do not fit", lack);
                } else if let Some(cause) =
                    self.rescue.take_if(|it| it.failure.is_some()).and_then(|it| it.failure)
                {
                    // No one firing is at fault, so a run that tried each on a copy of this state would take hours for nothing.
                    self.fail(scope, cause);
                } else {
                    self.take_outcome(
                        scope,
                        Some(Outcome::Failed { cause, is_temporary: false, is_sink: false }),
                    );
                }
            }
            Outcome::Failed { cause, .. } => {
                let found =
                    self.audit.as_ref().map_or(String::new(), |audit| format!("{}; ", audit.divergence));
                self.fail_in(scope, format!("{found}{cause}"));
            }
            Outcome::Diverged(_) if let Some(audit) = &mut self.audit => {
                audit.until = audit.until.min(now + SECOND)
            }
            Outcome::Diverged(divergence) => {
                self.audit = Some(Audit { divergence: divergence.clone(), until: now + AUDIT_TIME });
                self.restart(scope, Interruption::Failure(divergence));
            }
        }
    }

    /// It ran on more or larger workers before a failure, so it waits for them instead of giving up.
    fn await_workers(&mut self, scope: &mut Scope, what: &str, lack: String) {
        let (State::Placed(run), Some(placement)) = (&self.state, &mut self.placement) else { return };
        let workers = &run.roster.layout.workers;
        placement.shortage = Shortage::Workers(workers.len(), placement::memory_of(scope, workers), lack);
        let cause = format!("{what} on the {} workers that are left", workers.len());
        self.restart(scope, Interruption::Failure(cause));
    }

    fn make_move(&mut self, scope: &mut Scope, planned: Option<Move>) {
        if let (Some(Move { cause, layout }), Some(placement)) = (planned, &mut self.placement) {
            placement.wish = layout;
            self.restart(scope, Interruption::Move(cause));
        }
    }

    /// Goes back to the spare checkpoint, or else to the beginning, unless live input has been freed since.
    fn lose_checkpoint(&mut self, scope: &mut Scope, error: &str) {
        let cause = format!("its checkpoint cannot be read: {error}");
        // The two change places. If both are lost they change back, for the user may yet put the newer one back.
        if let Some(spare) = scope.job.spare_checkpoint.clone() {
            self.manifests.forget(scope.io);
            scope.commit(RunChange::Checkpoint(spare));
            if !scope.job.has_fallen_back() {
                return self.restart(
                    scope,
                    Interruption::Failure(format!("{cause}; it goes back to the one before")),
                );
            }
        }
        if scope.job.mends > 0 {
            return self.miss_every_checkpoint(
                scope,
                format!("{cause}, and it had another network at its beginning"),
            );
        }
        let fed = Vec::from_iter(
            scope.job.checkpoint.iter().flat_map(|last| &last.fed).filter(|(_, offset)| *offset > 0),
        );
        let live = scope.job.submission.live_sources.iter();
        let read = live.filter(|(source, _)| fed.iter().any(|(read, _)| read == source));
        let mut freed = Vec::from_iter(read.map(|(_, name)| name.clone()));
        // A first checkpoint frees nothing, unless an earlier release took it.
        if !freed.is_empty() && scope.job.spare_checkpoint.is_none() {
            match self.loss.freed(scope, error) {
                Some(sources) => freed = sources,
                None if self.placed().is_some() => return self.restart(scope, Interruption::Failure(cause)),
                None => return,
            }
        }
        if let Some(name) = freed.first() {
            return self.miss_every_checkpoint(
                scope,
                format!("{cause}, and the source `{name}` no longer holds all of its input"),
            );
        }
        self.manifests.forget(scope.io);
        scope.commit(RunChange::DropCheckpoint);
        self.restart(scope, Interruption::Failure(format!("{cause}; it replays from its beginning")));
    }

    /// It has nothing to start from. A live job keeps looking, since a store may only be denying what it has.
    fn miss_every_checkpoint(&mut self, scope: &mut Scope, cause: String) {
        if scope.job.submission.live_sources.is_empty() {
            return self.fail(scope, cause);
        }
        self.manifests.forget(scope.io);
        self.loss.cancel(scope.io);
        self.retries.note_error(scope.io.now, cause.clone());
        self.restart(scope, Interruption::Failure(cause));
    }

    /// Falls back on the durable checkpoint.
    fn lose_light(&mut self, scope: &mut Scope, why: &str) {
        scope.commit(RunChange::Light(None));
        self.restart(scope, Interruption::Failure(format!("its light checkpoint cannot be restored: {why}")));
    }

    fn leave_state(&mut self, next: State) -> Option<Box<Run>> {
        let State::Placed(run) = std::mem::replace(&mut self.state, next) else { return None };
        self.last_usage = run.usage.values().sum();
        Some(run)
    }

    /// Once the new run is in the log the old one can commit nothing, so what it starts from is settled.
    fn begin(&mut self, scope: &mut Scope) {
        if let Some(balance) = self.leave_state(State::Beginning).and_then(|run| run.balance) {
            self.moves = balance
                .into_history(self.placement.as_ref().is_some_and(|placement| placement.wish.is_some()));
        }
        self.placement.iter_mut().for_each(|placement| placement.queued.note_restart());
        self.run = scope.commits.new_run();
        scope.run = self.run;
        scope.commits.push(scope.name, JobChange::Begin(self.run));
        scope.then(OnCommit::Prepare);
    }

    /// Rolls the job back to its last checkpoint.
    fn restart(&mut self, scope: &mut Scope, interruption: Interruption) {
        let dead = interruption.dead();
        // Where the processes were is not known while a run is being adopted.
        let layout = self.placed().map(|run| &run.roster.layout).filter(|_| !dead.is_empty());
        let is_hit = layout.map_or(vec![], |layout| layout.is_on(&dead));
        let counts = !dead.is_empty() && self.deaths.note(scope.job.deaths, &is_hit);
        if self.placed().is_some_and(Run::is_started) || matches!(self.state, State::Adopting(_)) {
            self.retries.note_end(scope.io.now);
        }
        if interruption.may_leave_zombie() {
            self.retries.note_zombie(scope.io.now);
        }
        self.begin(scope);
        self.lifecycle.interrupt(scope, interruption);
        if counts {
            scope.commits.push(scope.name, JobChange::Died(dead[0].id));
        }
    }

    fn tidy_up(&mut self, scope: &mut Scope) {
        self.leave_state(State::Tidying(scope.io.now + TIDYING_TIMEOUT));
        self.cancel_requests(scope.io);
        scope.members.stop_runs(scope.io, |run| run == self.run);
        self.state = State::Tidying(scope.io.now + TIDYING_TIMEOUT + self.cleanup.finish(scope));
    }

    /// Stops a job whose sinks have all ended or are stuck.
    fn conclude(&mut self, scope: &mut Scope) {
        let stuck = scope.job.sinks.values().filter(|sink| sink.ending == Some(Ending::Stuck));
        match &stuck.map(|sink| sink.name.as_str()).collect::<Vec<_>>()[..] {
            [] => self.stop(scope, JobState::Finished, None),
            [first, others @ ..] => {
                let others =
                    if others.is_empty() { String::new() } else { format!(" (like {} more)", others.len()) };
                let cause = format!("sink `{first}`{others} waits on a cycle of empty reads");
                self.stop(scope, JobState::Deadlocked, Some(cause));
            }
        }
    }

    fn fail(&mut self, scope: &mut Scope, cause: String) {
        scope.record(EventKind::Failure { cause: cause.clone(), fatal: true });
        self.stop(scope, JobState::Failed, Some(cause));
    }

    fn stop(&mut self, scope: &mut Scope, state: JobState, cause: Option<String>) {
        self.leave_state(State::Stopping);
        self.cancel_requests(scope.io);
        scope.commit(RunChange::Stop { state, cause, usage: self.last_usage.clone() });
    }
}
