//! The simulated cluster, and the loop that steps it from one event to the next.

mod client;
mod disk;
mod lane;
mod mending;
mod mishaps;
mod moving;
mod relays;
mod renumbering;
mod storage;
mod watching;
mod weather;
mod wires;
mod worker;

use std::collections::BTreeMap;

use fastrand::Rng;
use kahn_core::io::{Closing, Input, Request, Ticket};
use kahn_protocol::ledger::{RunId, WorkerId};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

pub use self::mending::Habit;
use self::mishaps::Mishaps;
use self::storage::Storage;
#[cfg(test)]
pub use self::storage::{USUAL_WORK, WORK_IN_SPELL};
pub use self::weather::Weather;
use self::wires::Connection;
use self::worker::Worker;
use crate::check::{Availability, Checker};
use crate::faults::{Occasion, Trap};
use crate::kinds::{METER, Meter};
use crate::scenario::{Hardware, Scenario, Workload};
use crate::{Summary, Tally, spread};

const TICK: Time = 250 * MILLISECOND;
/// Jobs must stop within this long of the last fault, pacing aside, and within this many steps.
const PATIENCE: Time = 600 * SECOND;
const MOST_STEPS: u64 = 5_000_000;

/// Workers and connections are named by their indexes, which are never reused.
enum Event {
    Tick,
    Move,
    Boot {
        machine: usize,
    },
    Node {
        worker: usize,
    },
    Lane {
        worker: usize,
        thread: usize,
    },
    /// The oldest packet that this side of a connection has sent is due.
    Arrive {
        connection: usize,
        side: usize,
    },
    /// This side learns that the connection is broken.
    Broken {
        connection: usize,
        side: usize,
        how: Closing,
    },
    /// A request reaches the store. Without a ticket, its sender has been told that it failed.
    Perform {
        worker: usize,
        ticket: Option<Ticket>,
        request: Box<Request>,
    },
    Give {
        worker: usize,
        input: Box<Input>,
    },
    /// A thread beside the node's finishes its task.
    Task {
        worker: usize,
        task: kahn_core::io::Task,
    },
    /// Another thread has something for a lane.
    Post {
        worker: usize,
        thread: u32,
        mail: Box<lane::Mail>,
    },
    Strike {
        trap: Trap,
        machine: usize,
    },
    Resubmit {
        job: usize,
    },
}

struct Machine {
    hardware: Hardware,
    worker: Option<usize>,
    /// Its wall clock's error, in seconds.
    skew: f64,
}

pub struct World<'a> {
    scenario: &'a Scenario,
    random: Rng,
    trace: bool,
    now: Time,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    machines: Vec<Machine>,
    workers: Vec<Option<Box<Worker>>>,
    worker_ids: Vec<WorkerId>,
    /// By worker: when it died.
    deaths: BTreeMap<usize, Time>,
    connections: Vec<Connection>,
    storage: Storage,
    mishaps: Mishaps,
    /// By job: what a user is about to change, the next last.
    mends: BTreeMap<usize, Vec<mending::Wish<'a>>>,
    pub habit: Habit,
    pub weather: Weather,
    pub watching: watching::Watching,
    /// By job.
    checkers: Vec<Checker<'a>>,
    availability: Availability,
    tally: Tally,
    patience: Time,
    /// When every job was first seen stopped for good.
    stopped_at: Option<Time>,
    digest: u64,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, mut random: Rng, trace: bool) -> Self {
        METER.set(Meter {
            paces: scenario
                .workloads
                .iter()
                .map(|workload| [&workload.paces[..], &crate::detours::PACES].concat())
                .collect(),
            ..Meter::default()
        });
        let machine = |&hardware| Machine { hardware, worker: None, skew: 0.0 };
        // An old log, so that it is soon compacted.
        let log_length = random.u64(150..256);
        Self {
            scenario,
            random,
            trace,
            now: 0,
            events: BTreeMap::new(),
            scheduled: 0,
            machines: scenario.machines.iter().map(machine).collect(),
            workers: vec![],
            worker_ids: vec![],
            connections: vec![],
            storage: Storage::new(log_length),
            mishaps: Mishaps::new(scenario),
            mends: BTreeMap::new(),
            habit: Habit::Pauses,
            weather: Weather::default(),
            watching: Default::default(),
            checkers: scenario
                .workloads
                .iter()
                .map(|workload| Checker::new(scenario, workload, log_length, trace))
                .collect(),
            deaths: BTreeMap::new(),
            availability: Availability::default(),
            tally: Tally::default(),
            patience: PATIENCE + scenario.workloads.iter().map(Workload::paced_time).sum::<Time>(),
            stopped_at: None,
            digest: 0,
        }
    }

    pub fn run(mut self) -> Summary {
        for machine in 0..self.machines.len() {
            let delay = spread(&mut self.random, MILLISECOND / 10, 100 * MILLISECOND);
            self.schedule(delay, Event::Boot { machine });
        }
        self.scenario.workloads.iter().for_each(|workload| self.submit(workload));
        self.schedule(TICK, Event::Tick);
        self.plan_move();
        for steps in 0..MOST_STEPS {
            let ((now, _), event) = self.events.pop_first().expect("the tick goes on");
            self.now = now;
            self.note_in_digest(now);
            let is_tick = matches!(event, Event::Tick);
            self.step(event);
            if self.checkers.iter().any(|checker| checker.is_endless) {
                self.checkers.iter().for_each(|checker| drop(checker.read_history(&self.storage.objects)));
                self.tally.add("stops that leave a loop running", 1);
                return Summary {
                    digest: self.digest,
                    tally: self.tally,
                    saves: self.availability.saves,
                    answers: BTreeMap::new(),
                };
            }
            if is_tick && self.is_done() {
                let mut tally = self
                    .checkers
                    .into_iter()
                    .map(|checker| checker.conclude(&self.storage.objects))
                    .fold(self.tally, Tally::merge);
                tally.add("steps", steps);
                tally.add("virtual seconds", now / SECOND);
                return Summary {
                    digest: self.digest,
                    tally,
                    saves: self.availability.saves,
                    answers: self.watching.answers.unwrap_or_default(),
                };
            }
        }
        panic!("the job has not stopped after {MOST_STEPS} steps");
    }

    fn step(&mut self, event: Event) {
        match event {
            Event::Tick => {
                self.schedule(self.now + TICK, Event::Tick);
                self.occasion(Occasion::Tick, None);
                self.offer_disks();
                self.watch();
                self.workers.iter().flatten().for_each(|worker| worker.audit_memory());
                self.go_on_mending();
                let calm_since = self.mishaps.calm.since;
                let is_placed = |run| self.workers.iter().flatten().any(|worker| worker.has_run(run));
                let jobs = self.checkers.iter().map(|checker| (checker.job(), is_placed(checker.job().run)));
                let staying = self.workers.iter().flatten().filter(|worker| worker.absence.is_none()).count();
                let is_draining = self.workers.iter().flatten().any(|worker| worker.absence.is_some());
                self.tally.add("quarters of a second in which a worker drains", is_draining.into());
                self.availability.audit(self.now, calm_since, is_draining.then_some(staying), jobs);
                for checker in &mut self.checkers {
                    checker.audit(self.now, self.mishaps.calm);
                    checker.audit_start(self.now, calm_since, is_draining);
                    checker.audit_outage(self.now, calm_since);
                    let is_overdue =
                        self.now >= calm_since + self.patience && !checker.job().state.is_final();
                    assert!(!is_overdue, "the job never stops: {}", checker.describe());
                }
            }
            Event::Move => self.ask_for_move(),
            Event::Boot { machine } => self.boot(machine),
            Event::Resubmit { job } => self.resubmit(job),
            Event::Node { worker } => self.step_node(worker),
            Event::Lane { worker, thread } => self.step_lane(worker, thread),
            Event::Arrive { connection, side } => self.arrive(connection, side),
            Event::Broken { connection, side, how } => self.notice_break(connection, side, how),
            Event::Perform { worker, ticket, request } => self.perform(worker, ticket, request),
            Event::Give { worker, input } => self.give(worker, *input),
            Event::Post { worker, thread, mail } if self.workers[worker].is_some() => {
                self.post(worker, thread, *mail)
            }
            Event::Task { worker, task } if self.workers[worker].is_some() => {
                task.run();
                self.give(worker, Input::TaskDone)
            }
            Event::Post { .. } | Event::Task { .. } => {}
            Event::Strike { trap, machine } => self.strike(trap, machine),
        }
    }

    fn job_of(&self, run: RunId) -> usize {
        self.checkers
            .iter()
            .position(|checker| checker.begun.contains(&run))
            .expect("a run begins in the log")
    }

    fn checker(&mut self, run: RunId) -> &mut Checker<'a> {
        let job = self.job_of(run);
        &mut self.checkers[job]
    }

    /// A worker has lost a shard of this run.
    fn halt(&mut self, run: RunId, worker: usize) {
        let id = self.worker_ids[worker];
        self.checker(run).halt(run, [id; 2]);
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.events.insert((time.max(self.now), self.scheduled), event);
    }

    fn note_in_digest(&mut self, value: u64) {
        self.digest = (self.digest.rotate_left(23) ^ value).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    }
}
