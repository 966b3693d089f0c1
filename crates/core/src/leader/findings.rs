//! What the leader does with the detectors' findings: it records them, predicts growth, stops processes
//! that can no longer matter, and judges when a job is out of memory.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;

use super::describe::Describer;
use super::job::{Context, Driver, Phase};
use super::launch::CROWDED_OUT;
use super::stalls::Stalls;
use super::writer::Sequel;
use crate::control::{Answer, Control, Why};
use crate::io::{Io, Link};
use crate::ledger::{EventKind, GrowthReason, JobState};
use crate::shard::detector::{Finding, Grew, Hop};
use crate::shard::{Directive, Prediction};
use crate::time::{MILLISECOND, NEVER, SECOND, Time, milliseconds};

/// This many like channels must need a capacity, within this time, before the rest are given it.
const PROOFS: usize = 3;
const PROOF_LIFE: Time = 2 * SECOND;
/// Every sink must stay held this long after the last change, for the job to be out of memory.
const CONFIRMATION: Time = SECOND;
/// Beside other jobs it takes longer, for word of the memory that they hold.
const SHARED_CONFIRMATION: Time = 2500 * MILLISECOND;
/// A cycle that stays parked this long is reported, even while other sinks go on.
const PARKED_REPORT: Time = 3 * SECOND;
const PRUNING_DELAY: Time = 50 * MILLISECOND;

/// A sink that waits on a cycle which cannot grow.
struct Held {
    signature: u64,
    since: Time,
    seen_at: Time,
    cycle: Vec<Hop>,
}

pub(super) struct Findings {
    is_over: Vec<bool>,
    over_at: Time,
    prune_at: Time,
    /// By class: each channel's latest proven capacity, and the latest prediction.
    proofs: BTreeMap<u32, BTreeMap<ChannelId, (u64, Time)>>,
    predicted: BTreeMap<u32, (u64, Time)>,
    held: BTreeMap<ProcessId, Held>,
    /// Cycles by their least process.
    reported_parked: BTreeSet<ProcessId>,
    stuck: BTreeSet<ProcessId>,
    questions: BTreeMap<u64, Link>,
    pub stalls: Stalls,
}

fn least_process(cycle: &[Hop]) -> ProcessId {
    cycle.iter().map(|hop| hop.process).min().expect("a cycle has a member")
}

impl Findings {
    pub fn new(processes: usize) -> Self {
        Self {
            is_over: vec![false; processes],
            over_at: 0,
            prune_at: 0,
            proofs: BTreeMap::new(),
            predicted: BTreeMap::new(),
            held: BTreeMap::new(),
            reported_parked: BTreeSet::new(),
            stuck: BTreeSet::new(),
            questions: BTreeMap::new(),
            stalls: Stalls::default(),
        }
    }

    pub fn note_over(&mut self, now: Time, processes: &[ProcessId]) {
        for process in processes {
            self.is_over[*process as usize] = true;
            self.held.remove(process);
        }
        (self.over_at, self.prune_at) = (now, self.prune_at.min(now + PRUNING_DELAY));
    }

    /// The running processes from which no running sink can be reached. Shards stop these by themselves,
    /// except on a loop, whose members keep each other's outputs open.
    fn useless(&self, graph: &Graph) -> Vec<ProcessId> {
        let mut is_settled = self.is_over.clone();
        let mut reached: Vec<usize> =
            (0..is_settled.len()).filter(|&id| graph.processes[id].role == Role::Sink).collect();
        while let Some(id) = reached.pop() {
            if !std::mem::replace(&mut is_settled[id], true) {
                reached.extend(
                    graph.processes[id]
                        .inputs
                        .iter()
                        .map(|&input| graph.channels[input as usize].writer as usize),
                );
            }
        }
        (0..).zip(is_settled).filter(|(_, is_settled)| !is_settled).map(|(id, _)| id).collect()
    }

    fn predict(&mut self, now: Time, class: u32, grew: &Grew) -> Option<Prediction> {
        let proofs = self.proofs.entry(class).or_default();
        proofs.retain(|_, (_, at)| now < *at + PROOF_LIFE);
        proofs.insert(grew.channel, (grew.to, now));
        let mut capacities: Vec<u64> = proofs.values().map(|(capacity, _)| *capacity).collect();
        capacities.sort_unstable_by(|a, b| b.cmp(a));
        let capacity = *capacities.get(PROOFS - 1)?;
        let is_known = self
            .predicted
            .get(&class)
            .is_some_and(|&(known, at)| capacity <= known && now < at + PROOF_LIFE / 2);
        (!is_known).then(|| {
            self.predicted.insert(class, (capacity, now));
            Prediction { class, capacity, cycle: grew.cycle.clone() }
        })
    }
}

impl Driver {
    pub fn take_finding(&mut self, context: &mut Context, finding: Finding) {
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        let now = context.io.now;
        let describe =
            Describer { graph: &loaded.graph, workers: &placed.workers, store_waits: &placed.store_waits };
        let (findings, mut events) = (&mut placed.findings, vec![]);
        let mut predictions = vec![];
        match finding {
            Finding::Grew(growths) => {
                for grew in growths {
                    if grew.reason == GrowthReason::Deadlock {
                        predictions.extend(findings.predict(
                            now,
                            loaded.classes[grew.channel as usize],
                            &grew,
                        ));
                    }
                    let Grew { channel, from, to, reason, stalled, cycle } = grew;
                    // A large stated capacity gets its memory only as it is needed, which is no growth.
                    let stated = loaded.graph.channels[channel as usize].capacity.unwrap_or(0);
                    if to <= stated {
                        continue;
                    }
                    let from = from.max(stated);
                    let (channel, cycle) = (
                        loaded.graph.channel_name(channel),
                        cycle.into_iter().map(|id| describe.name(id)).collect(),
                    );
                    events.push(EventKind::Grow {
                        channel,
                        from,
                        to,
                        reason,
                        stalled_ms: milliseconds(stalled),
                        cycle,
                    });
                }
            }
            Finding::Deadlock(cycle) if findings.stuck.insert(least_process(&cycle)) => {
                if !self.deadlocks.contains(&least_process(&cycle)) {
                    events.push(EventKind::Deadlock {
                        cycle: describe.names(&cycle),
                        waits: describe.waits(&cycle),
                    });
                }
                // Its members stop only once the report is durable, so no sink is ever stuck without one.
                context.writer.then(self.run, Sequel::Stick(cycle.iter().map(|hop| hop.process).collect()));
            }
            Finding::Deadlock(_) => {}
            Finding::Held { sink, signature, cycle } => {
                let since = findings
                    .held
                    .get(&sink)
                    .filter(|held| held.signature == signature)
                    .map_or(now, |held| held.since);
                findings.held.insert(sink, Held { signature, since, seen_at: now, cycle });
            }
            Finding::Stall { sink, chain, lacks_memory } => {
                let memory =
                    if lacks_memory { ", and there is no memory to grow the full queues" } else { "" };
                let cause = format!("sink `{}` waits: {}{memory}", describe.name(sink), describe.end(&chain));
                let mut names = describe.chain(&chain);
                if names.is_empty() {
                    names.push(describe.name(sink));
                }
                let stall = EventKind::Stall { chain: names, cause, waits: describe.waits(&chain.hops) };
                events.extend(findings.stalls.admit(now, stall));
            }
            Finding::Why(number, chain) => {
                let why = Why { waits: describe.waits(&chain.hops), end: describe.end(&chain) };
                if let Some(link) = findings.questions.remove(&number) {
                    context.io.send(link, Control::Answer(Ok(Answer::Why(why))));
                }
            }
        }
        for prediction in predictions {
            placed.direct(context.io, self.run, &Directive::Predict(prediction));
        }
        events.into_iter().for_each(|event| self.record(context, event));
    }

    pub fn ask_why(&mut self, io: &mut Io, link: Link, process: &str) -> Result<(), String> {
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else {
            return Err(format!("the job `{}` is not running", self.name));
        };
        let id = loaded.graph.processes.iter().position(|known| known.name == process);
        let id = id.ok_or_else(|| format!("the job `{}` has no process `{process}`", self.name))?;
        let (number, worker) = (io.number(), placed.places[id].seat.worker as usize);
        placed.findings.questions.insert(number, link);
        for (&link, _) in placed.links.iter().filter(|(_, index)| **index == worker) {
            io.send(link, Control::Direct(self.run, Directive::Why(id as ProcessId, number)));
        }
        Ok(())
    }

    pub fn review_findings(&mut self, context: &mut Context) {
        if let Phase::Placed(placed) = &mut self.phase
            && let Some(stall) = placed.findings.stalls.take_folded(context.io.now)
        {
            self.record(context, stall);
        }
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        let now = context.io.now;
        if now >= placed.findings.prune_at && placed.unready.is_empty() {
            placed.findings.prune_at = NEVER;
            let useless = placed.findings.useless(&loaded.graph);
            if !useless.is_empty() {
                placed.direct(context.io, self.run, &Directive::Stick(useless));
            }
        }
        let findings = &mut placed.findings;
        let Some(changed_at) = findings.held.values().map(|held| held.since.max(findings.over_at)).max()
        else {
            return;
        };
        let job = &context.writer.ledger().jobs[&self.name];
        let hops = findings.held.values().flat_map(|held| &held.cycle);
        let involved = BTreeSet::from_iter(hops.map(|hop| placed.workers[hop.place.seat.worker as usize]));
        let members = context.members.iter().map(|(_, member)| member);
        let shared =
            members.filter(|member| member.reserved.len() > 1 && involved.contains(&member.profile.contact));
        let shared: Vec<_> = shared.collect();
        let confirmed_at = changed_at.max(context.members.released_at)
            + if shared.is_empty() { CONFIRMATION } else { SHARED_CONFIRMATION };
        let is_confirmed = |sink| findings.held.get(sink).is_some_and(|held| held.seen_at >= confirmed_at);
        let is_out = job.sinks.iter().all(|(id, sink)| sink.ending.is_some() || is_confirmed(id));
        // It might fit alone, so it makes way and waits its turn.
        let crowded = shared.iter().filter(|member| member.is_crowded(&self.name));
        let crowded: Vec<_> = crowded.map(|member| member.profile.contact).collect();
        if is_out && !crowded.is_empty() {
            self.crowded_out_of = crowded;
            return self.restart(context, CROWDED_OUT.into());
        }
        let (is_short_handed, workers) =
            (placed.workers.len() < job.most_workers as usize, placed.workers.len());
        let describe =
            Describer { graph: &loaded.graph, workers: &placed.workers, store_waits: &placed.store_waits };
        let mut events = vec![];
        let is_lasting = |held: &Held| crowded.is_empty() && held.seen_at >= held.since + PARKED_REPORT;
        for held in findings.held.values().filter(|held| is_out || is_lasting(held)) {
            if findings.reported_parked.insert(least_process(&held.cycle)) {
                let backlog = ByteSize(
                    held.cycle.iter().filter_map(|hop| hop.full.as_ref()).map(|full| full.fill()).sum(),
                );
                let advice = format!(
                    "The full queues hold {backlog}. Give their workers a larger --memory, or the job more workers, \
                     and run or submit it again: it resumes from its checkpoint."
                );
                events.push(EventKind::OutOfMemory {
                    cycle: describe.names(&held.cycle),
                    waits: describe.waits(&held.cycle),
                    advice,
                });
            }
        }
        events.into_iter().for_each(|event| self.record(context, event));
        match is_out {
            // It ran on more workers before a failure, so it waits for them instead of giving up.
            true if is_short_handed => {
                self.too_few_workers = workers;
                self.restart(
                    context,
                    format!("its queues do not fit on the {workers} workers that are left"),
                );
            }
            true => self.stop(
                context,
                JobState::OutOfMemory,
                Some("a queue must grow, and there is no memory left".into()),
            ),
            false => {}
        }
    }
}
