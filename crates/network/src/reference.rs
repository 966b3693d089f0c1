//! What a network means: a run on one thread with unbounded queues.
//!
//! A process runs only when a sink waits for it, so endless sources do no harm. Pacing is ignored.

use std::collections::BTreeMap;
use std::slice::Chunks;
use std::time::Duration;

use anyhow::{Context, ensure};
use kahn_process::engine::{
    Blocked, Ending, InputPort, OutputPort, Ports, Process, Quantum, Queue, TokenSizes, guarded,
};
use kahn_process::{KindEntry, Registry, Result, Role, Schedule, Start, Token, is_defined};

use crate::changes::{SettingChange, schedule};
use crate::{Graph, ProcessId};

/// How far a process runs past the token that is wanted of it.
const QUANTUM: Quantum = Quantum { firings: 256, bytes: 64 << 10, elapsed: Duration::MAX };

/// Sinks take turns of about this many bursts, so that one that never gets a token holds up no other.
const BURSTS_PER_TURN: usize = 1024;

/// A turn also ends at a source that has had this many bursts in the round. Otherwise some sinks would
/// draw the sources far ahead, and fill the queues of the rest.
const SOURCE_BURSTS_PER_ROUND: u32 = 2;

/// The result of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meaning {
    /// Every sink, by name.
    pub sinks: BTreeMap<String, SinkMeaning>,
    /// The cycles of empty reads on which sinks wait. Each starts at its least name, and each process in it
    /// waits on the next.
    pub cycles: Vec<Vec<String>>,
    /// Firings, over all processes.
    pub firings: u64,
}

/// What became of one sink.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SinkMeaning {
    /// What it saved. [`stream`] leaves this empty.
    pub bytes: Vec<u8>,
    /// How it stopped, or `None` if the limit on firings came first.
    pub ending: Option<Ending>,
}

impl Meaning {
    /// Whether every sink ended.
    pub fn is_finished(&self) -> bool {
        self.sinks.values().all(|sink| sink.ending == Some(Ending::Ended))
    }
}

/// Runs a network until every sink has ended or is stuck. `feeds` has the bytes of each live source.
pub fn run(graph: &Graph, registry: &Registry, feeds: &BTreeMap<String, Vec<u8>>) -> Result<Meaning> {
    let mut saved = vec![Vec::new(); graph.processes.len()];
    let mut meaning = stream(graph, registry, feeds, None, |sink, bytes| {
        saved[sink as usize].extend_from_slice(bytes);
        Ok(())
    })?;
    for (process, bytes) in graph.processes.iter().zip(saved) {
        meaning.sinks.entry(process.name.clone()).and_modify(|sink| sink.bytes = bytes);
    }
    Ok(meaning)
}

/// As [`run`], but hands each sink's bytes to `save` as they come, and stops after `most_firings`.
pub fn stream(
    graph: &Graph,
    registry: &Registry,
    feeds: &BTreeMap<String, Vec<u8>>,
    most_firings: Option<u64>,
    save: impl FnMut(ProcessId, &[u8]) -> Result<()>,
) -> Result<Meaning> {
    stream_until(graph, registry, feeds, &BTreeMap::new(), most_firings, save)
}

/// As [`stream`], for a job that was stopped: the sources named in `stops` end at those positions.
pub fn stream_until(
    graph: &Graph,
    registry: &Registry,
    feeds: &BTreeMap<String, Vec<u8>>,
    stops: &BTreeMap<String, u64>,
    most_firings: Option<u64>,
    save: impl FnMut(ProcessId, &[u8]) -> Result<()>,
) -> Result<Meaning> {
    stream_changed(graph, registry, feeds, (stops, &[]), most_firings, save)
}

/// As [`stream_until`], for a job whose settings were changed too.
pub fn stream_changed(
    graph: &Graph,
    registry: &Registry,
    feeds: &BTreeMap<String, Vec<u8>>,
    (stops, changes): (&BTreeMap<String, u64>, &[SettingChange]),
    most_firings: Option<u64>,
    mut save: impl FnMut(ProcessId, &[u8]) -> Result<()>,
) -> Result<Meaning> {
    let (owner, firings) = (kahn_process::engine::ScopeOwner::default(), most_firings.unwrap_or(u64::MAX));
    let mut executor = owner.scope().enter(|| Executor::new(graph, registry, feeds, firings))?;
    for (number, change) in changes.iter().enumerate() {
        change.check(graph, registry, &changes[..number])?;
    }
    for (node, process) in executor.nodes.iter_mut().zip(&graph.processes) {
        node.changes =
            schedule(process, registry, changes).zip(registry.get(&process.kind).copied()).map(Box::new);
    }
    for (name, &position) in stops {
        let source = graph.find(name).filter(|&id| graph.process(id).inputs.is_empty());
        let source =
            source.with_context(|| format!("there is a stop for `{name}`, which is not a source"))?;
        executor.nodes[source as usize].stop = Some(position);
    }
    let mut running: Vec<_> = graph.sinks().collect();
    while executor.firings_left > 0 && !running.is_empty() {
        executor.round += 1;
        for &sink in &running {
            executor.take_turn(sink)?;
            let saved = &mut executor.queues[executor.nodes[sink as usize].ports.outputs[0].queue];
            saved.runs().try_for_each(|run| save(sink, run.bytes()))?;
            saved.drop_below(saved.pushed());
        }
        running.retain(|&sink| executor.nodes[sink as usize].ending.is_none());
    }
    let sinks = graph.sinks().map(|sink| {
        let ending = executor.nodes[sink as usize].ending;
        (graph.process(sink).name.clone(), SinkMeaning { bytes: Vec::new(), ending })
    });
    let firings = executor.nodes.iter().map(|node| node.ports.firings()).sum();
    Ok(Meaning { sinks: sinks.collect(), cycles: executor.cycles, firings })
}

struct Node<'a> {
    /// Dropped when it stops.
    process: Option<Box<dyn Process>>,
    ports: Ports,
    feed: Option<Chunks<'a, u8>>,
    /// Outputs whose readers have not stopped.
    readers: usize,
    /// For a source: the position at which it ends.
    stop: Option<u64>,
    changes: Option<Box<(Schedule, KindEntry)>>,
    is_wanted: bool,
    /// For a source: the last round in which it ran, and its bursts in that round.
    bursts: (u64, u32),
    ending: Option<Ending>,
}

struct Executor<'a> {
    graph: &'a Graph,
    nodes: Vec<Node<'a>>,
    /// By channel id, followed by those of sinks and live sources.
    queues: Vec<Queue>,
    cycles: Vec<Vec<String>>,
    firings_left: u64,
    round: u64,
}

impl<'a> Executor<'a> {
    fn new(
        graph: &'a Graph,
        registry: &Registry,
        feeds: &'a BTreeMap<String, Vec<u8>>,
        firings_left: u64,
    ) -> Result<Self> {
        for name in feeds.keys() {
            let is_live =
                graph.find(name).is_some_and(|id| matches!(graph.process(id).role, Role::Live { .. }));
            ensure!(is_live, "there is a feed for `{name}`, which is not a live source");
        }
        let mut queues: Vec<_> = graph.channels.iter().map(|channel| Queue::new(channel.sizes)).collect();
        for (queue, channel) in queues.iter_mut().zip(&graph.channels) {
            channel.initial.iter().for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
        }
        let mut nodes = Vec::with_capacity(graph.processes.len());
        for spec in &graph.processes {
            let inputs =
                spec.inputs.iter().map(|&id| InputPort::new(id as usize, graph.channel(id).read_tokens));
            let outputs = spec.outputs.iter().map(|&id| {
                let channel = graph.channel(id);
                OutputPort::new(id as usize, channel.write_tokens, channel.sizes.largest as usize)
            });
            let (mut ports, mut feed) = (Ports::new(inputs.collect(), outputs.collect()), None);
            if let Some(saved) = spec.saved {
                ports.outputs.push(OutputPort::new(
                    queues.len(),
                    saved.write_tokens,
                    saved.sizes.largest as usize,
                ));
                queues.push(Queue::new(saved.sizes));
            }
            if let Role::Live { token_bytes } = spec.role {
                let bytes = feeds
                    .get(&spec.name)
                    .with_context(|| format!("live source `{}` has no feed", spec.name))?;
                feed = Some(bytes.chunks(token_bytes));
                ports.inputs.push(InputPort::new(queues.len(), 1));
                queues.push(Queue::new(TokenSizes { largest: token_bytes as u32, uniform: true }));
            }
            let open = || {
                let entry =
                    registry.get(&spec.kind).with_context(|| format!("unknown kind `{}`", spec.kind))?;
                let mut process = (entry.instantiate)(&spec.params)?;
                let has_open = is_defined(|| process.open())?;
                let has_start = is_defined(|| process.start(Start::Reference))?;
                ensure!(
                    spec.role != Role::Sink || has_start || !has_open || !is_defined(|| process.sync())?,
                    "it writes outside the store, and has no `start` to tell it that this is only a reference run"
                );
                Ok(process)
            };
            let process = Some(guarded(open).with_context(|| format!("process `{}` failed", spec.name))?);
            nodes.push(Node {
                process,
                readers: ports.outputs.len(),
                ports,
                feed,
                stop: None,
                changes: None,
                is_wanted: false,
                bursts: (0, 0),
                ending: None,
            });
        }
        Ok(Self { graph, nodes, queues, cycles: Vec::new(), firings_left, round: 0 })
    }

    /// Follows the waits from a sink, and runs the process at the far end.
    fn take_turn(&mut self, sink: ProcessId) -> Result<()> {
        // Each process, with the queue on which the one before it waits.
        let mut waits = vec![(sink, None::<usize>)];
        self.nodes[sink as usize].is_wanted = true;
        let (mut bursts, mut deepest) = (0, 0);
        while bursts < BURSTS_PER_TURN + deepest
            && self.firings_left > 0
            && let Some(&(id, wanted)) = waits.last()
        {
            let node = &mut self.nodes[id as usize];
            let is_met = |queue: &Queue| queue.pushed() >= queue.wanted();
            if node.ending.is_some() || wanted.is_some_and(|queue| is_met(&self.queues[queue])) {
                node.is_wanted = false;
                waits.pop();
                continue;
            }
            if self.graph.process(id).inputs.is_empty() {
                node.bursts = (self.round, if node.bursts.0 == self.round { node.bursts.1 + 1 } else { 1 });
                if node.bursts.1 > SOURCE_BURSTS_PER_ROUND {
                    break;
                }
            }
            let firings_left = self.firings_left;
            let blocked = self.burst(id).with_context(|| format!("process `{}` failed", self.name(id)))?;
            if self.firings_left < firings_left {
                bursts += 1;
            } else if let Some(port) = blocked {
                let channel = self.graph.process(id).inputs[port];
                let writer = self.graph.channel(channel).writer;
                if std::mem::replace(&mut self.nodes[writer as usize].is_wanted, true) {
                    self.report_cycle(
                        waits.iter().map(|wait| wait.0).skip_while(|&id| id != writer).collect(),
                    );
                } else {
                    waits.push((writer, Some(channel as usize)));
                    deepest = deepest.max(waits.len());
                }
            }
        }
        waits.iter().for_each(|&(id, _)| self.nodes[id as usize].is_wanted = false);
        Ok(())
    }

    /// Runs a process for a while. Returns the input on whose channel it then waits, if any.
    fn burst(&mut self, id: ProcessId) -> Result<Option<usize>> {
        let Node { process, ports, feed, stop, changes, .. } = &mut self.nodes[id as usize];
        let process = process.as_mut().expect("a stopped process is not run");
        let mut allowed = stop.map_or(u64::MAX, |position| ports.firings_to_reach(position, &self.queues));
        if allowed == 0 {
            return self.stop(id, Ending::Ended).map(|()| None);
        }
        if let Some((schedule, kind)) = changes.as_deref_mut() {
            let (position, _) = schedule.position(ports, &self.queues);
            if schedule.next().is_some_and(|next| next <= position) {
                let make = |params| (kind.instantiate)(&params);
                guarded(|| schedule.catch_up(process, (position, Start::Reference), make))?;
            }
            allowed = allowed.min(schedule.firings_to_reach(
                schedule.next().unwrap_or(u64::MAX),
                ports,
                &self.queues,
            ));
        }
        let quantum =
            Quantum { firings: self.firings_left.min(allowed).min(QUANTUM.firings.into()) as u32, ..QUANTUM };
        let burst = guarded(|| process.run(&mut self.queues, ports, quantum))?;
        self.firings_left -= u64::from(burst.firings);
        match (burst.blocked, feed) {
            (Some(Blocked::Reading(_)), Some(feed)) => {
                let queue = &mut self.queues[ports.inputs[0].queue];
                match feed.next() {
                    Some(bytes) => queue.push(Token::from_slice(bytes)),
                    None => queue.end(Ending::Ended),
                }
            }
            (Some(Blocked::Reading(port)), None) => return Ok(Some(port)),
            (Some(Blocked::Ended), _) => self.stop(id, Ending::Ended)?,
            (Some(Blocked::Stuck), _) => self.stop(id, Ending::Stuck)?,
            (Some(Blocked::Until(_)) | None, _) => {}
        }
        Ok(None)
    }

    /// Marking the channels of a cycle makes each member stuck when it next reads.
    fn report_cycle(&mut self, cycle: Vec<ProcessId>) {
        for &output in cycle.iter().flat_map(|&id| &self.graph.process(id).outputs) {
            self.queues[output as usize].end(Ending::Stuck);
        }
        let mut names: Vec<String> = cycle.iter().map(|&id| self.name(id).into()).collect();
        let least = (0..names.len()).min_by_key(|&index| &names[index]).unwrap_or(0);
        names.rotate_left(least);
        self.cycles.push(names);
    }

    /// Stops a process, and those that wrote only for it, so that no tokens pile up unread.
    fn stop(&mut self, id: ProcessId, ending: Ending) -> Result<()> {
        let mut stopping = vec![id];
        while let Some(id) = stopping.pop() {
            let Some(mut process) = self.nodes[id as usize].process.take() else { continue };
            guarded(|| process.sync())?;
            self.nodes[id as usize].ending = Some(ending);
            let spec = self.graph.process(id);
            spec.outputs.iter().for_each(|&output| self.queues[output as usize].end(ending));
            for &input in &spec.inputs {
                self.queues[input as usize].drop_below(u64::MAX);
                let writer = self.graph.channel(input).writer;
                self.nodes[writer as usize].readers -= 1;
                stopping.extend((self.nodes[writer as usize].readers == 0).then_some(writer));
            }
        }
        Ok(())
    }

    fn name(&self, id: ProcessId) -> &'a str {
        &self.graph.process(id).name
    }
}
