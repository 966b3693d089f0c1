//! What the leader does with the detectors' findings, and how it asks for one.

mod backlogs;
mod describe;
mod exhaustion;
mod growths;
mod predictions;
mod pruning;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::control::{Answer, Control, Why};
use kahn_protocol::directive::Directive;
use kahn_protocol::finding::Finding;
use kahn_protocol::holdup::Holdup;
use kahn_protocol::ledger::{Cause, EventKind, GrowthReason, Stall};
use kahn_protocol::lives::Epoch;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Time;

use self::backlogs::Backlogs;
pub(super) use self::describe::Describer;
pub(super) use self::exhaustion::{Exhaustion, memory_to_try};
use self::predictions::Predictor;
use self::pruning::Pruning;
pub(super) use self::stalls::Open as OpenStall;
use self::stalls::{OpenStalls, Stalls};
use super::endings::Endings;
use super::frontier::Proof;
use super::roster::Roster;
use crate::io::{Io, Link};
use crate::leader::scope::Scope;

pub(super) struct Findings {
    predictor: Predictor,
    /// This run's true deadlocks, by the epoch of their proof and their least process.
    stuck: BTreeSet<(Epoch, ProcessId)>,
    /// Those that are logged, by all their processes.
    pub known_deadlocks: BTreeSet<BTreeSet<ProcessId>>,
    /// Those whose members have yet to be stopped.
    pub proofs: Vec<Proof>,
    questions: BTreeMap<u64, (Link, Option<Holdup>)>,
    stalls: Stalls,
    open_stalls: OpenStalls,
    /// One event says that the night has yet to begin, however many sinks wait for it.
    has_told_of_night: bool,
    pub exhaustion: Exhaustion,
    backlogs: Backlogs,
    pruning: Pruning,
}

impl Findings {
    pub fn new(scope: &Scope, processes: usize) -> Self {
        Self {
            predictor: Predictor::default(),
            stuck: BTreeSet::new(),
            known_deadlocks: BTreeSet::new(),
            proofs: vec![],
            questions: BTreeMap::new(),
            stalls: Stalls::default(),
            open_stalls: OpenStalls::new(scope),
            has_told_of_night: false,
            exhaustion: Exhaustion::default(),
            backlogs: Backlogs::default(),
            pruning: Pruning::new(processes),
        }
    }

    pub fn note_over(&mut self, now: Time, processes: &[ProcessId]) {
        self.pruning.note_over(now, processes);
        self.exhaustion.note_over(now, processes);
        processes.iter().for_each(|&process| self.open_stalls.end(process));
    }

    /// Whether any process is over.
    pub fn has_endings(&self) -> bool {
        self.pruning.has_endings()
    }

    /// These processes start again from their floors.
    pub fn forget(&mut self, now: Time, processes: &[ProcessId]) {
        self.pruning.note_over(now, processes);
        self.pruning.revive(processes);
        self.exhaustion.note_over(now, processes);
        self.open_stalls.note_life(now, processes);
    }

    /// The run is starting, and an earlier one had this stall.
    pub fn inherit(&mut self, scope: &Scope, stall: OpenStall) {
        self.open_stalls.inherit(scope, stall);
    }

    /// Some process has yet to do again what its neighbour has seen.
    pub fn note_replay(&mut self, now: Time) {
        self.open_stalls.note_replay(now);
    }

    pub fn take(&mut self, scope: &mut Scope, describe: &Describer, classes: &[u32], finding: Finding) {
        let now = scope.io.now;
        match finding {
            Finding::Grew(growths) => {
                for grew in &growths {
                    self.backlogs.note(describe, grew);
                    let class = classes[grew.channel as usize];
                    if grew.reason == GrowthReason::Deadlock
                        && let Some(prediction) = self.predictor.predict(now, class, grew)
                    {
                        describe.roster.direct(scope.io, &Directive::Predict(prediction));
                    }
                }
                let events = growths::events(scope.io.unix, describe, growths);
                scope.commits.push_events(scope.name, scope.run, events);
            }
            Finding::Shed(channel) => scope.record(self.backlogs.spill_event(describe, channel)),
            Finding::Deadlock(cycle) if self.stuck.insert((cycle.epoch, cycle.processes[0])) => {
                if self.known_deadlocks.insert(cycle.processes.iter().copied().collect()) {
                    scope.record(EventKind::Deadlock {
                        cycle: describe.names(&cycle.processes),
                        waits: describe.waits(&cycle.hops),
                    });
                }
                self.proofs.push(Proof { epoch: cycle.epoch, members: cycle.processes });
            }
            Finding::Deadlock(_) => {}
            Finding::Parked { signature, cycle } => self.exhaustion.note_parked(now, signature, cycle),
            Finding::Held { sink, wait_number, cycle } => {
                self.exhaustion.note_held(now, sink, wait_number, cycle)
            }
            Finding::Resumed(sink) => self.open_stalls.resume(sink),
            Finding::Stall { sink, waited, chain, lacks_memory } => {
                let cause = describe.stall(sink, &chain, lacks_memory);
                let since = scope.io.unix - waited as f64 / 1e9;
                self.open_stalls.begin(scope.job, Stall { sink, since, cause: cause.clone() });
                let age = scope.job.origin.map_or(0.0, |origin| scope.io.unix - origin);
                if describe.awaits_night(&chain, (age * 1e9) as Time)
                    && std::mem::replace(&mut self.has_told_of_night, true)
                {
                    return self.open_stalls.keep_out_of_events(sink);
                }
                let mut names = describe.chain(&chain);
                if names.first() != Some(&describe.name(sink)) {
                    names.insert(0, describe.name(sink));
                }
                self.admit(
                    scope,
                    EventKind::Stall { chain: names, cause, waits: describe.waits(&chain.hops) },
                );
            }
            Finding::Why(number, chain) => {
                if let Some((link, waits_for)) = self.questions.remove(&number) {
                    let why =
                        Why { waits: describe.waits(&chain.hops), end: describe.end(&chain), waits_for };
                    scope.io.send(link, Control::Answer(Ok(Answer::Why(why))));
                }
            }
        }
    }

    /// Reports the largest backlog on a worker whose overdraft is wanted back.
    pub fn record_overdraft(&self, scope: &mut Scope, describe: &Describer, worker: Contact) {
        if let Some((channel, capacity, cycle)) = self.backlogs.largest(worker.id) {
            let why = format!(
                "`{}` grew to {}, into memory that the job then needed",
                describe.graph.channel_name(*channel),
                bytesize::ByteSize(*capacity)
            );
            let advice = exhaustion::advice(&why, &memory_to_try(scope, [worker].into_iter()), vec![]);
            scope.record(EventKind::OutOfMemory { cycle: describe.names(cycle), waits: vec![], advice });
        }
    }

    pub fn record_stall(&mut self, scope: &mut Scope, chain: Vec<String>, cause: Cause) {
        self.admit(scope, EventKind::Stall { chain, cause, waits: vec![] });
    }

    /// The job's status shows it until [`Finding::Resumed`] says that the process has returned.
    pub fn note_hung(&mut self, scope: &mut Scope, process: ProcessId, name: String, cause: Cause) {
        let since = scope.io.unix - kahn_protocol::limits::HUNG as f64 / 1e9;
        self.open_stalls.begin(scope.job, Stall { sink: process, since, cause: cause.clone() });
        scope.record_stall(vec![name], cause);
    }

    /// The job's status shows a sink's error for as long as it has one.
    pub fn note_down(&mut self, scope: &mut Scope, sink: ProcessId, name: String, error: Option<String>) {
        let Some(error) = error else { return self.open_stalls.note_up(sink) };
        let cause = Cause::from(format!("sink `{name}` is down, and keeps trying: {error}"));
        if self.open_stalls.note_down(Stall { sink, since: scope.io.unix, cause: cause.clone() }) {
            self.record_stall(scope, vec![name], cause);
        }
    }

    /// Its event was logged by an earlier leader.
    pub fn take_over_stall(&mut self, scope: &Scope, sink: ProcessId, waited: Time, cause: Cause) {
        self.open_stalls
            .take_over(scope.job, Stall { sink, since: scope.io.unix - waited as f64 / 1e9, cause });
    }

    fn admit(&mut self, scope: &mut Scope, stall: EventKind) {
        if let Some(stall) = self.stalls.admit(scope.io.now, stall) {
            scope.record(stall);
        }
    }

    pub fn ask_why(
        &mut self,
        io: &mut Io,
        roster: &Roster,
        client: (Link, Option<Holdup>),
        process: ProcessId,
    ) {
        let (number, worker) = (io.number(), roster.index_of(process));
        self.questions.insert(number, client);
        roster.direct_each(io, |index| (index == worker).then_some(Directive::Why(process, number)));
    }

    /// Only while no writer is behind its reader.
    pub fn prune(&mut self, scope: &mut Scope, describe: &Describer) {
        let useless = self.pruning.due(scope.io.now, describe.graph, scope.job.lives.epoch());
        if !useless.is_empty() {
            describe.roster.direct(scope.io, &Directive::Stick(useless));
        }
    }

    /// Once the job is out of memory, returns the workers on which other jobs are the reason.
    pub fn advance(
        &mut self,
        scope: &mut Scope,
        describe: &Describer,
        endings: &Endings,
    ) -> Option<Vec<Contact>> {
        if let Some(stall) = self.stalls.take_folded(scope.io.now) {
            scope.record(stall);
        }
        self.open_stalls.log(scope);
        self.exhaustion.judge(scope, describe, endings)
    }
}
