//! The second lap, and the one decision that follows it.
//!
//! If every process on a cycle was seen blocked, and each wait held against that same sighting of the next
//! process, the cycle is deadlocked, whenever each was seen: the first to move would have needed its successor to
//! move earlier. Only a growth can spoil that, and a second lap that finds the very same waits rules it out.
//!
//! Whoever finds a cycle tells its least member. That member runs one proof at a time, and begins the next only
//! when it knows what became of the last. So one deadlock never grows two queues.

use std::collections::BTreeMap;

use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Cycle, Finding, Hop};
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{NEVER, Time};

use crate::alarms::Alarms;
use crate::choice::Choice;
use crate::context::Context;
use crate::limits::*;
use crate::message::{Body, Growth, Lap, Outcome, Part, Probe, Proof, Refusal, Requester, Timing};
use crate::view::{Local, Peer, Queues};

impl Proof {
    /// Follows waits from a process for as long as they stay in this shard. Returns itself once it is round.
    fn follow(mut self: Box<Self>, cx: &mut Context<impl Queues>, mut process: Local) -> Option<Box<Self>> {
        if let Some(mut hop) = self.crossing.take() {
            cx.add_far_side(&mut hop);
            self.add(hop);
        }
        loop {
            let Some(blocked) = cx.blocked(process) else { return self.fail(cx) };
            if self.lap.length == self.expected.length {
                let is_round = (cx.address(process), blocked.number) == (self.origin, self.first_wait)
                    && self.lap == self.expected;
                return if is_round { Some(self) } else { self.fail(cx) };
            }
            if self.lap.length == 0 {
                self.first_wait = blocked.number;
            }
            self.mark(cx, process);
            self.lap.add(cx.id(process), blocked.number);
            let hop = cx.hop(process, &blocked);
            match blocked.peer {
                Peer::Here(next) => {
                    self.add(hop);
                    process = next;
                }
                Peer::There(slot) => {
                    if self.part.processes.len() >= MOST_HOPS {
                        let start = self.part.start + self.part.processes.len() as u32;
                        let next = Part { attempt: self.part.attempt, start, ..Part::default() };
                        let part = Box::new(std::mem::replace(&mut self.part, next));
                        cx.post.send(self.origin.slot, Body::Part(self.origin.index, part));
                    }
                    self.crossing = Some(hop);
                    cx.cross(slot, &blocked, Probe::Proof(self));
                    return None;
                }
            }
        }
    }

    pub fn fail(&self, cx: &mut Context<impl Queues>) -> Option<Box<Self>> {
        cx.post.send(self.origin.slot, Body::Disproved(self.origin.index));
        None
    }

    fn mark(&mut self, cx: &mut Context<impl Queues>, process: Local) {
        let (now, is_awaited) = (cx.now, cx.is_awaited(process));
        let marks = cx.marks(process);
        marks.cycle = self.expected.signature;
        if is_awaited {
            marks.wanted_until = now + WANTED_FOR;
        }
        if now < marks.wanted_until {
            self.claim = Claim::Needed;
        }
        if !self.is_retry {
            marks.eager_until = now + ALERT_FOR;
            // Free scouts could not get round a longer cycle.
            if self.expected.length <= SCOUT_RANGE {
                (marks.free_scouts, marks.has_gift) = (FREE_SCOUTS, true);
            }
        }
    }

    fn add(&mut self, hop: Hop) {
        let position = self.part.start + self.part.processes.len() as u32;
        if hop.age <= self.youngest.1 {
            self.youngest = (position, hop.age);
        }
        self.choice.add(&hop, true);
        self.part.processes.push(hop.process);
        if (position as usize) < MOST_HOPS {
            self.part.hops.push(hop);
        }
    }
}

/// A cycle, as its least member knows it.
struct Case {
    lap: Lap,
    attempt: u64,
    phase: Phase,
    /// Set from the first refusal on: the last claim refused, and the pause before the last retry.
    refused: Option<(Claim, Time)>,
    /// Another cycle that was found meanwhile.
    next: Option<Lap>,
}

enum Phase {
    /// The proof is on its lap, or parts of it are on their way.
    Proving {
        began: Time,
        parts: Vec<Part>,
        members: u32,
        back: Option<Box<Proof>>,
    },
    Growing {
        claim: Claim,
        cycle: Cycle,
    },
    /// No queue had room. It is proven again at this time.
    Parked(Time),
    /// It is a true deadlock. The leader is not told again before this time.
    Reported(Time),
}

pub(crate) struct Proofs {
    cases: BTreeMap<Local, Case>,
    pub alarms: Alarms,
    pub grows_largest: bool,
    /// Every cycle matters, as if a sink waited on it.
    pub are_all_needed: bool,
}

impl Proofs {
    pub fn new(processes: usize) -> Self {
        Self {
            cases: BTreeMap::new(),
            alarms: Alarms::new(processes),
            grows_largest: false,
            are_all_needed: false,
        }
    }

    /// Drops every case. Its proof may be lost, and its waits may be of a life that is over.
    pub fn forget(&mut self) {
        self.cases.retain(|_, _| Planted::KeepProofs.is_on());
    }

    /// If this process is the least of a parked cycle.
    pub fn refusal(&self, process: Local) -> Option<Refusal> {
        let case = self.cases.get(&process)?;
        case.refused.map(|(claim, _)| Refusal { signature: case.lap.signature, claim })
    }

    /// A first lap has found a cycle whose least member this is.
    pub fn prove(&mut self, cx: &mut Context<impl Queues>, least: Local, lap: Lap) {
        match self.cases.get_mut(&least) {
            Some(case) if case.lap == lap => {}
            Some(Case { phase: Phase::Proving { .. } | Phase::Growing { .. }, next, .. }) => {
                *next = Some(lap)
            }
            _ => self.begin(cx, least, lap, None),
        }
    }

    fn begin(
        &mut self,
        cx: &mut Context<impl Queues>,
        least: Local,
        lap: Lap,
        refused: Option<(Claim, Time)>,
    ) {
        let phase = Phase::Proving { began: cx.now, parts: vec![], members: 0, back: None };
        let attempt = cx.post.unique(cx.id(least));
        self.cases.insert(least, Case { lap, attempt, phase, refused, next: None });
        let proof = Proof {
            origin: cx.address(least),
            first_wait: 0,
            expected: lap,
            lap: Lap::default(),
            part: Part { attempt, ..Part::default() },
            crossing: None,
            choice: Choice::new(self.grows_largest),
            youngest: (0, NEVER),
            claim: Claim::Unclaimed,
            is_retry: refused.is_some(),
        };
        self.follow(cx, least, Box::new(proof));
    }

    pub fn follow(&mut self, cx: &mut Context<impl Queues>, process: Local, mut proof: Box<Proof>) {
        if self.are_all_needed {
            proof.claim = Claim::Needed;
        }
        let Some(mut proof) = proof.follow(cx, process) else { return };
        let (least, part) = (proof.origin.index, std::mem::take(&mut proof.part));
        let Some(Case { phase: Phase::Proving { back, .. }, .. }) = self.cases.get_mut(&least) else {
            panic!("a proof came back to a process that had sent none");
        };
        *back = Some(proof);
        self.take_part(cx, least, part);
    }

    /// Decides, once the proof and all of its parts are here.
    pub fn take_part(&mut self, cx: &mut Context<impl Queues>, least: Local, part: Part) {
        // A part may come after the news that its proof has failed.
        let Some(case) = self.cases.get_mut(&least).filter(|case| case.attempt == part.attempt) else {
            return;
        };
        let Phase::Proving { began, parts, members, back } = &mut case.phase else {
            panic!("a part came after its proof was complete");
        };
        *members += part.processes.len() as u32;
        assert!(*members <= case.lap.length, "a proof passed more waits than its cycle has");
        parts.push(part);
        let Some(proof) = back.take_if(|_| *members == case.lap.length) else { return };
        parts.sort_unstable_by_key(|part| part.start);

        let Proof { choice, youngest, claim, .. } = *proof;
        let mut cycle =
            Cycle { processes: vec![], hops: vec![], backlog: choice.bytes, epoch: cx.post.epoch };
        for part in parts.drain(..) {
            cycle.processes.extend(part.processes);
            cycle.hops.extend(part.hops);
        }
        let candidates = choice.of_cycle();
        if candidates.is_empty() {
            cx.report(Finding::Deadlock(cycle));
            case.phase = Phase::Reported(cx.now + 2 * PERIOD);
            return self.rest(cx, least);
        }
        let timing = Timing { lap_time: cx.age(*began), youngest };
        Growth::request(cx, Requester::Cycle(least), candidates, claim, cycle.processes.clone(), timing);
        case.phase = Phase::Growing { claim, cycle };
    }

    pub fn take_outcome(&mut self, cx: &mut Context<impl Queues>, least: Local, outcome: Outcome) {
        let case = self.cases.get_mut(&least).expect("a case stays open until its outcome");
        let pause = case.refused.map_or(FIRST_RETRY, |(_, pause)| (2 * pause).min(PERIOD));
        let Phase::Growing { claim, cycle } =
            std::mem::replace(&mut case.phase, Phase::Parked(cx.now + pause))
        else {
            panic!("an outcome came to a process that had asked for no growth");
        };
        if outcome == Outcome::Moved {
            return self.close(cx, least);
        }
        case.refused = Some((claim, pause));
        if claim == Claim::Needed {
            cx.report(Finding::Parked { signature: case.lap.signature, cycle });
        }
        self.rest(cx, least);
    }

    /// Sets the alarm of a case that is parked or reported. A cycle found meanwhile goes first.
    fn rest(&mut self, cx: &mut Context<impl Queues>, least: Local) {
        match self.cases[&least] {
            Case { next: None, phase: Phase::Parked(due) | Phase::Reported(due), .. } => {
                self.alarms.set(least, due)
            }
            _ => self.close(cx, least),
        }
    }

    /// Forgets a cycle whose waits have changed, and turns to the next.
    pub fn close(&mut self, cx: &mut Context<impl Queues>, least: Local) {
        let case = self.cases.remove(&least).expect("a case stays open until its proof has ended");
        if let Some(next) = case.next {
            self.begin(cx, least, next, None);
        }
    }

    pub fn wake(&mut self, cx: &mut Context<impl Queues>, least: Local) {
        let Some(case) = self.cases.get(&least) else { return };
        match case.phase {
            Phase::Parked(due) | Phase::Reported(due) if cx.now < due => self.alarms.set(least, due),
            Phase::Parked(_) => self.begin(cx, least, case.lap, case.refused),
            Phase::Reported(_) => self.close(cx, least),
            Phase::Proving { .. } | Phase::Growing { .. } => {}
        }
    }
}
