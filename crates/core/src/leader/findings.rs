//! What the leader does with the detectors' findings, and how it asks for one.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::control::{Answer, Control, Why};
use kahn_protocol::directive::Directive;
use kahn_protocol::finding::{Finding, Grew};
use kahn_protocol::ledger::{EventKind, GrowthReason};
use kahn_protocol::time::milliseconds;

use super::describe::Describer;
use super::job::{Context, Driver, Phase};
use super::predictions::Predictor;
use super::stalls::Stalls;
use super::writer::Sequel;
use crate::io::{Io, Link};

#[derive(Default)]
pub(super) struct Findings {
    predictor: Predictor,
    /// True deadlocks by their least process.
    stuck: BTreeSet<ProcessId>,
    questions: BTreeMap<u64, Link>,
    pub stalls: Stalls,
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
                        let class = loaded.classes[grew.channel as usize];
                        predictions.extend(findings.predictor.predict(now, class, &grew));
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
            Finding::Deadlock(cycle) if findings.stuck.insert(cycle.processes[0]) => {
                if !self.deadlocks.contains(&cycle.processes.iter().copied().collect()) {
                    events.push(EventKind::Deadlock {
                        cycle: describe.names(&cycle.processes),
                        waits: describe.waits(&cycle.hops),
                    });
                }
                // Its members stop only once the report is durable, so no sink is ever stuck without one.
                context.writer.then(self.run, Sequel::Stick(cycle.processes));
            }
            Finding::Deadlock(_) | Finding::Resumed(_) => {}
            Finding::Parked { signature, cycle } => placed.exhaustion.note_parked(now, signature, cycle),
            Finding::Held { sink, wait_number, cycle } => {
                placed.exhaustion.note_held(now, sink, wait_number, cycle)
            }
            Finding::Stall { sink, chain, lacks_memory, .. } => {
                let memory =
                    if lacks_memory { ", and there is no memory to grow the full queues" } else { "" };
                let cause = format!("sink `{}` waits: {}{memory}", describe.name(sink), describe.end(&chain));
                let mut names = describe.chain(&chain);
                if names.first() != Some(&describe.name(sink)) {
                    names.insert(0, describe.name(sink));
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

    pub fn record_folded_stalls(&mut self, context: &mut Context) {
        if let Phase::Placed(placed) = &mut self.phase
            && let Some(stall) = placed.findings.stalls.take_folded(context.io.now)
        {
            self.record(context, stall);
        }
    }
}
