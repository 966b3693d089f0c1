//! Which token belongs at each index of each channel.
//!
//! Processes run far past what the sinks need, so the reference executor cannot say. This fires them on demand,
//! one firing at a time, and so takes none of the short cuts of a burst.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kahn_network::changes::{SettingChange, schedule};
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{
    Batch, Blocked, Ending, InputPort, OutputPort, Ports, Process, Queue, Run, TokenSizes,
};
use kahn_process::{Role, Schedule, Start, Token};

use crate::kinds::{METER, Meter, REGISTRY};
use crate::scenario::Workload;

const ANY_SIZES: TokenSizes = TokenSizes { largest: u32::MAX, uniform: false };

/// Some tokens of a channel.
pub(super) type Span = (ChannelId, Range<u64>);

/// The first token from `read` on that none of these has.
pub(super) fn covered_from<'a>(channel: ChannelId, read: u64, spans: impl Iterator<Item = &'a Span>) -> u64 {
    let mut own = Vec::from_iter(spans.filter(|(of, _)| *of == channel).map(|(_, tokens)| tokens));
    own.sort_by_key(|tokens| tokens.start);
    own.iter().fold(read, |end, tokens| if tokens.start <= end { end.max(tokens.end) } else { end })
}

struct Node {
    process: Box<dyn Process>,
    ports: Ports,
    /// For a source: the position at which it ends.
    stop: Option<u64>,
    changes: Option<Schedule>,
}

pub(super) struct RightTokens<'a> {
    workload: &'a Workload,
    nodes: Vec<Node>,
    /// By channel, followed by those of live sources.
    queues: Vec<Queue>,
    /// By channel and index.
    checksums: Vec<Vec<u32>>,
}

fn checksums(run: Run) -> impl Iterator<Item = u32> {
    let (len, count) = run.shape();
    (0..count).map(move |index| crc32fast::hash(&run.bytes()[index * len..][..len]))
}

impl<'a> RightTokens<'a> {
    /// The sources named in `stops` end at those positions.
    pub fn new(workload: &'a Workload, stops: &BTreeMap<String, u64>, settings: &[SettingChange]) -> Self {
        let (graph, mut queues, mut nodes) = (&workload.graph, vec![], vec![]);
        for channel in &graph.channels {
            let queue = queues.push_mut(Queue::new(ANY_SIZES));
            channel.initial.iter().for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
        }
        let checksums = queues.iter().map(|queue| queue.runs().flat_map(checksums).collect()).collect();
        for spec in &graph.processes {
            let input = |&id: &ChannelId| InputPort::new(id as usize, graph.channel(id).read_tokens);
            let output =
                |&id: &ChannelId| OutputPort::new(id as usize, graph.channel(id).write_tokens, usize::MAX);
            let mut ports = Ports::new(
                spec.inputs.iter().map(input).collect(),
                spec.outputs.iter().map(output).collect(),
            );
            if let Role::Live { token_bytes } = spec.role {
                ports.inputs.push(InputPort::new(queues.len(), 1));
                let fed = queues.push_mut(Queue::new(ANY_SIZES));
                let tokens = workload.feeds[&spec.name].bytes.chunks(token_bytes);
                tokens.for_each(|bytes| fed.push(Token::from_slice(bytes)));
                fed.end(Ending::Ended);
            }
            let kind = REGISTRY.get(&spec.kind).expect("the graph was resolved");
            let process = (kind.instantiate)(&spec.params).expect("the reference has run it");
            nodes.push(Node {
                process,
                ports,
                stop: stops.get(&spec.name).copied(),
                changes: schedule(spec, &REGISTRY, settings),
            });
        }
        Self { workload, nodes, queues, checksums }
    }

    pub fn check(&mut self, channel: ChannelId, first: u64, batch: &Batch) {
        let meter = METER.with_borrow(Meter::clone);
        for (index, saved) in (first..).zip(batch.runs().flat_map(checksums)) {
            self.fill(channel, index + 1, 0);
            assert!(
                self.checksums[channel as usize].get(index as usize) == Some(&saved),
                "a checkpoint has the wrong token at {index} of channel {channel}"
            );
        }
        METER.set(meter);
    }

    /// The checksums of a channel's first tokens, as far as it has so many.
    pub fn first(&mut self, channel: ChannelId, tokens: u64) -> &[u32] {
        let meter = METER.with_borrow(Meter::clone);
        self.fill(channel, tokens, 0);
        METER.set(meter);
        let all = &self.checksums[channel as usize];
        &all[..all.len().min(tokens as usize)]
    }

    /// Runs a channel's writer until it has written this many tokens, or has ended.
    fn fill(&mut self, channel: ChannelId, tokens: u64, depth: usize) {
        assert!(depth <= self.nodes.len(), "a checkpoint has a token that lies beyond a true deadlock");
        let is_short = |queue: &Queue| queue.pushed() < tokens && queue.ending().is_none();
        while is_short(&self.queues[channel as usize]) {
            if let Some(input) = self.fire(self.workload.graph.channel(channel).writer) {
                self.fill(input, self.queues[input as usize].wanted(), depth + 1);
            }
        }
    }

    /// Returns the channel that it must wait for instead, if any.
    fn fire(&mut self, id: ProcessId) -> Option<ChannelId> {
        let (spec, queues) = (self.workload.graph.process(id), &mut self.queues);
        let Node { process, ports, stop, changes } = &mut self.nodes[id as usize];
        if let Some(schedule) = changes {
            let (position, kind) =
                (schedule.position(ports, queues).0, REGISTRY.get(&spec.kind).expect("it runs"));
            let make = |params| (kind.instantiate)(&params);
            schedule.catch_up(process, (position, Start::Reference), make).expect("no kind here fails");
        }
        let is_stopped = stop.is_some_and(|position| ports.firings_to_reach(position, queues) == 0);
        match if is_stopped { Some(Blocked::Ended) } else { process.read(queues, ports, Duration::MAX) } {
            Some(Blocked::Reading(port)) => return Some(spec.inputs[port]),
            Some(_) => spec.outputs.iter().for_each(|&output| queues[output as usize].end(Ending::Ended)),
            None => {
                let (mut detached, mut written) = ports.detached_outputs();
                process.fire(&mut written, &mut detached).expect("no kind here fails");
                for (&output, queue) in spec.outputs.iter().zip(&written) {
                    self.checksums[output as usize].extend(queue.runs().flat_map(checksums));
                }
                ports.take_writes(queues, &mut detached, &mut written);
            }
        }
        None
    }
}
