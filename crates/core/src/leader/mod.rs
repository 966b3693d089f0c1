//! The leader: it places jobs, commits their output and checkpoints, and recovers them.
//!
//! Tokens and probes never pass through it. All that it knows is in the log or in the workers' reports, so any
//! worker can replace it and adopt its runs.
//!
//! The design is explained in `journal/decisions/leader.md`.

mod answers;
mod arrivals;
mod backlog;
mod beside;
mod gatherers;
mod health;
mod history;
mod job;
mod late_puts;
mod leaving;
mod log;
mod members;
mod output_gap;
mod scope;
mod tries;
mod unsaved;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_process::Registry;
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{Control, Heartbeat, News, Profile, RunReport};
use kahn_protocol::ledger::{EventKind, JobState, Reason, RunId, WorkerId};
use kahn_protocol::lives::{Seat, Tenure};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, SECOND, Time, milliseconds};

pub(crate) use self::beside::MOST_AT_ONCE;
use self::gatherers::Gathering;
use self::health::Health;
use self::history::History;
use self::job::Job;
use self::late_puts::LatePuts;
use self::leaving::Departure;
use self::log::Log;
use self::members::{Members, Share};
use self::output_gap::OutputGap;
use self::scope::{OwnWorker, Scope};
use self::tries::Tries;
use self::unsaved::Unsaved;
use crate::election::{Loss, Victory};
use crate::io::{Action, Closing, Io, Link, Reply, Ticket};

/// Jobs' timers are looked at this often.
const TICK: Time = 25 * MILLISECOND;
/// A leader that has had no job for a while looks for one less often.
const REST_AFTER: Time = 2 * SECOND;
const RESTING_TICK: Time = 200 * MILLISECOND;

pub(crate) struct Leader {
    contact: Contact,
    own: OwnWorker,
    members: Members,
    health: Health,
    history: History,
    log: Log,
    output_gap: OutputGap,
    gathering: Gathering,
    /// One for each job that has not stopped, by name.
    jobs: BTreeMap<String, Job>,
    departures: Vec<Departure>,
    late_puts: LatePuts,
    unsaved: BTreeMap<RunId, Unsaved>,
}

impl Leader {
    pub fn new(
        contact: Contact,
        Victory { ledger, predecessor }: Victory,
        registry: Arc<Registry>,
        budget: Arc<Budget>,
        (most_at_once, makes_copies, spreads_seats): (usize, bool, bool),
        io: &mut Io,
    ) -> Self {
        let mut leader = Self {
            contact,
            history: History::new(&budget),
            own: OwnWorker {
                registry,
                budget,
                most_at_once,
                makes_copies,
                spreads_seats,
                launches: Default::default(),
                needs_memory: false,
            },
            members: Members::new(io.now, predecessor.lost),
            health: Health::default(),
            log: Log::new(contact, ledger, io),
            output_gap: OutputGap::new(io.now),
            gathering: Gathering::default(),
            jobs: BTreeMap::new(),
            departures: vec![],
            late_puts: LatePuts::default(),
            unsaved: BTreeMap::new(),
        };
        let silence = predecessor.heard_at.map(|heard_at| io.now.saturating_sub(heard_at));
        leader.take_up_jobs(io, silence);
        leader
    }

    pub fn is_deposed(&self) -> bool {
        self.log.is_deposed()
    }

    /// Whether another leader could carry on from here with nothing rolled back.
    pub fn is_at_rest(&self) -> bool {
        self.jobs.iter().all(|(name, job)| job.is_at_rest(&self.log.ledger().jobs[name]))
    }

    /// Whether its own worker's queues should give back memory, for a job's graph.
    pub fn take_need_for_memory(&mut self) -> bool {
        std::mem::take(&mut self.own.needs_memory)
    }

    /// Returns for how long it has led.
    pub fn step_down(&mut self, io: &mut Io) -> Time {
        self.members.iter().for_each(|(link, _)| io.act(Action::HangUp(link)));
        self.departures.iter().for_each(|departure| io.act(Action::HangUp(departure.client)));
        self.jobs.values_mut().for_each(|job| job.cancel_requests(io));
        self.late_puts.cancel(io);
        io.now - self.members.arrivals.took_over_at
    }

    pub fn forgive(&mut self, pause: Time) {
        self.members.forgive(pause);
    }

    /// Acts on the jobs that `is_meant` picks.
    fn with_jobs(
        &mut self,
        io: &mut Io,
        is_meant: impl Fn(&str, &Job) -> bool,
        mut act: impl FnMut(&mut Job, &mut Scope),
    ) {
        let Self { own, members, health, log, jobs, .. } = self;
        let ((ledger, commits), count) = (log.split(), jobs.len());
        for (name, job) in jobs.iter_mut().filter(|(name, job)| is_meant(name, job)) {
            let (run, record) = (job.run(), &ledger.jobs[name]);
            act(job, &mut Scope { io, name, run, job: record, own, members, health, commits, jobs: count });
        }
    }

    /// Does nothing if the run is over.
    fn with_run(&mut self, io: &mut Io, run: RunId, act: impl FnOnce(&mut Job, &mut Scope)) {
        let mut act = Some(act);
        self.with_jobs(
            io,
            |_, job| job.run() == run,
            |job, scope| act.take().expect("a run has one job")(job, scope),
        );
    }

    pub fn move_seat(&mut self, io: &mut Io, run: RunId, seat: Seat, host: Contact) {
        let cause = Reason::UnevenLoad.saying("it was asked for");
        self.with_run(io, run, |job, scope| _ = job.move_seat(scope, seat, host, cause));
    }

    pub fn receive(&mut self, io: &mut Io, link: Link, message: Control) {
        let is_member = self.members.hear(link, io.now);
        match message {
            // A worker that has a dead leader's address dials itself, and may have won by the time it hears that.
            Control::Hello(profile, runs, floors) if link == Link::Own || profile.contact != self.contact => {
                let worker = profile.contact.id;
                self.admit(io, link, *profile, runs);
                self.members.note_floors(link, floors, &[]);
                self.drop_former_copies(io, worker);
            }
            Control::Holds(gained, lost) if is_member => self.members.note_floors(link, gained, &lost),
            Control::Sealed(outlines) if is_member => self.members.note_sealed(link, outlines),
            Control::Pinned(outlines) if is_member => {
                for (id, outline) in outlines {
                    self.with_run(io, id.run, |job, scope| {
                        if !job.take_pinned(scope, link, id, outline) {
                            scope.io.send(link, Control::Unpin(vec![id]));
                        }
                    });
                }
            }
            Control::Standby => io.send(link, Control::Elected(self.contact, self.log.ledger().index)),
            Control::Ask(question) => self.answer(io, link, question),
            Control::Listening(listening) if is_member => self.members.note_listening(link, listening),
            Control::Starting(folders) if is_member => self.members.note_starting(link, folders),
            Control::Status(mut status) if is_member => {
                for (Tenure { run, life }, glances) in std::mem::take(&mut status.glances) {
                    if let Some(job) = self.jobs.values_mut().find(|job| job.run() == run) {
                        job.note_glances(io.now, link, life, glances);
                    }
                }
                status.store.overtaken.into_iter().for_each(|id| self.gathering.note_slow(io.now, id));
                let usages = std::mem::take(&mut status.usages);
                self.members.note_status(io.now, link, status, &usages);
                let mut unsaved = std::mem::take(&mut self.unsaved);
                for (Tenure { run, life }, mut usage) in usages {
                    self.with_run(io, run, |job, scope| {
                        let written = std::mem::take(&mut usage.written);
                        job.note_usage(link, life, usage);
                        unsaved
                            .entry(run)
                            .or_default()
                            .note(scope.io.now, written, scope.job, || job.sinks_firings());
                    });
                }
                self.unsaved =
                    self.jobs.values().filter_map(|job| unsaved.remove_entry(&job.run())).collect();
            }
            Control::News(run, number, news) if is_member => {
                if let News::Output(Some(output), _) = &news {
                    self.output_gap.note_output(io.now, link, output.start);
                    let worker = self.members.get(link).expect("it is a member").contact();
                    self.gathering.note_output(io.now, worker, output);
                }
                self.with_run(io, run, |job, scope| job.take_news(scope, link, number, news));
            }
            _ => io.act(Action::HangUp(link)),
        }
    }

    fn admit(&mut self, io: &mut Io, link: Link, profile: Profile, runs: Vec<RunReport>) {
        if let Some(earlier) = self.members.link_of(profile.contact.id) {
            self.lose(io, earlier, Loss::Reconnected);
        }
        let gatherers = self.gathering.of(profile.contact.id);
        self.members.join(io.now, link, profile, &runs);
        io.send(link, Control::Heartbeat(Heartbeat { gatherers, ..self.heartbeat(io.now) }));
        for report in runs {
            self.with_run(io, report.run, |job, scope| job.take_report(scope, link, report));
        }
        self.stop_ended_runs(io);
    }

    pub fn closed(&mut self, io: &mut Io, link: Link, how: Closing) {
        self.lose(io, link, if how == Closing::TimedOut { Loss::Silent } else { Loss::Died });
    }

    fn lose(&mut self, io: &mut Io, link: Link, loss: Loss) {
        if let Some(contact) = self.members.remove(io.now, link, loss) {
            tracing::info!("worker {} {loss}", contact.address);
            io.act(Action::HangUp(link));
            self.with_jobs(io, |_, _| true, |job, scope| job.lose_worker(scope, link, contact, loss));
        }
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) {
        if self.late_puts.owns(ticket) {
            return self.late_puts.take_answer(io, ticket, result);
        }
        if !self.log.owns(ticket) {
            let mut result = Some(result);
            let take = |job: &mut Job, scope: &mut Scope| {
                job.take_answer(scope, ticket, result.take().expect("a request has one owner"))
            };
            return self.with_jobs(io, |_, job| job.owns(ticket), take);
        }
        let committed = self.log.take_answer(io, ticket, result);
        self.take_up_jobs(io, None);
        self.stop_ended_runs(io);
        for (run, commit) in committed {
            self.with_run(io, run, |job, scope| job.take_commit(scope, commit));
        }
        if let Some((length, cause)) = self.log.take_outage() {
            self.with_jobs(
                io,
                |_, _| true,
                |_, scope| {
                    if scope.job.state == JobState::Running {
                        scope.record(EventKind::Resume {
                            paused_ms: milliseconds(length),
                            cause: cause.clone(),
                        });
                    }
                },
            );
        }
    }

    /// Keeps one [`Job`] for each that the log has live. A leader that has just won may know for how long the
    /// last was silent.
    fn take_up_jobs(&mut self, io: &mut Io, silence: Option<Time>) {
        let Self { own, members, health, log, jobs, .. } = self;
        let (ledger, commits) = log.split();
        jobs.retain(|name, job| {
            let is_current =
                ledger.jobs.get(name).is_some_and(|record| job.is_current(record, ledger.last_run));
            if !is_current {
                job.cancel_requests(io);
                commits.withdraw(name);
                members.leading.remove(name);
            }
            is_current
        });
        for (name, job) in ledger.jobs.iter().filter(|(_, job)| !job.state.has_stopped()) {
            if !jobs.contains_key(name) {
                let scope = &mut Scope {
                    io,
                    name,
                    run: job.run,
                    job,
                    own,
                    members,
                    health,
                    commits,
                    jobs: jobs.len(),
                };
                jobs.insert(name.clone(), Job::new(scope, silence));
            }
        }
    }

    /// Only the log ends a run or a life. A leader that has been replaced may not know yet, and must not stop what the next
    /// one adopts.
    fn stop_ended_runs(&mut self, io: &mut Io) {
        let ledger = self.log.ledger();
        let live = ledger.jobs.values().filter(|job| !job.state.has_stopped());
        let current = BTreeMap::from_iter(live.map(|job| (job.run, &job.lives)));
        self.members.stop_runs(io, |Tenure { run, life }, &Share { seat, is_retiring, .. }| {
            run <= ledger.last_run
                && current.get(&run).is_none_or(|lives| life < lives.of(seat) && !is_retiring)
        });
    }

    /// A keeper that has been away may have missed its replacement.
    fn drop_former_copies(&mut self, io: &mut Io, worker: WorkerId) {
        for job in self.log.ledger().jobs.values() {
            for (&seat, &(life, _)) in job.former_keepers.iter().filter(|(_, (_, id))| *id == worker) {
                self.members.drop_floors(io, |id, keeper| {
                    (id.run, id.slot.worker, id.life) == (job.run, seat, life)
                        && keeper.is_some_and(|it| it.id == worker)
                });
            }
        }
    }

    /// A leader that has been replaced doesn't know the latest runs, so it leaves their floors alone.
    fn drop_needless_floors(&mut self, io: &mut Io) {
        let ledger = self.log.ledger();
        let live = ledger.jobs.values().filter(|job| !job.state.has_stopped());
        let needed = BTreeSet::from_iter(live.flat_map(|job| job.floors.keys().chain([&job.run])));
        self.members.drop_floors(io, |id, _| id.run <= ledger.last_run && !needed.contains(&id.run));
    }

    /// Whether it should stay the leader: the log and the store answer it, and no job needs a better one.
    fn is_able(&self, now: Time) -> bool {
        self.log.is_answering(now)
            && !self.health.is_cut_off(self.contact.id)
            && !self.jobs.values().any(Job::needs_other_leader)
    }

    fn heartbeat(&self, now: Time) -> Heartbeat {
        let (index, standby) = (self.log.ledger().index, self.members.standby());
        Heartbeat {
            index,
            is_able: self.is_able(now),
            has_log: self.log.is_answering(now),
            standby,
            has_store: false,
            tries_store: false,
            output_gap: self.output_gap.get(),
            gatherers: None,
        }
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io) -> Time {
        self.output_gap.review(io.now);
        self.members.history = self.history.review(self.log.ledger());
        if self.members.is_review_due(io.now) {
            for link in self.members.silent(io.now) {
                self.lose(io, link, Loss::Silent);
            }
            let doubted = self.members.iter().filter(|(_, member)| member.is_doubted);
            for worker in Vec::from_iter(doubted.map(|(_, member)| member.contact())) {
                self.with_jobs(io, |_, _| true, |job, scope| job.doubt_worker(scope, worker));
            }
            self.health.review(io.now, &self.members);
            self.drop_needless_floors(io);
            let doubt = self.jobs.values().any(|job| job.is_freeing_overdue(io.now));
            let Tries { turns, has_store } = Tries::deal(&self.members, &self.health, doubt);
            self.output_gap.allow_for(self.log.ledger(), io.unix);
            let heartbeat = Heartbeat { has_store, ..self.heartbeat(io.now) };
            let needed = self.jobs.values().map(Job::memory_lacked_to_lead).max().unwrap_or(0);
            if self.gathering.review(io.now, &self.members, &self.health) {
                self.members.hasten_heartbeats();
            }
            let for_worker = |link, worker, heartbeat| Heartbeat {
                tries_store: turns.contains(&link),
                gatherers: self.gathering.of(worker),
                ..heartbeat
            };
            self.members.send_heartbeats(io, heartbeat, for_worker, |worker| {
                self.health.is_cut_off(worker.contact.id) || worker.memory < needed
            });
        }
        self.with_jobs(io, |_, _| true, Job::advance);
        self.answer_departures(io);
        self.late_puts.advance(io, self.log.ledger());
        // A leader that can run nothing lets its heartbeat in the log lapse, so that workers cut off from it can try.
        let is_idle = self.jobs.values().any(Job::is_held) && !self.jobs.values().any(Job::is_placed);
        // One that hears nobody writes nothing. If they live, the standby then takes over before this one gives them up.
        if self.members.may_be_cut_off(io.now) {
            return io.now + TICK;
        }
        let due = self.log.advance(io, self.is_able(io.now) && !is_idle);
        let is_resting = self.jobs.is_empty() && io.now >= self.members.changed_at() + REST_AFTER;
        if is_resting { io.now + RESTING_TICK } else { due.min(io.now + TICK) }
    }
}
