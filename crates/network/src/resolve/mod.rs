//! Checking a network against the kinds of a build, and turning it into a graph.

mod files;
mod flow;
mod initial;
pub(crate) mod params;
pub(crate) mod ports;
mod topology;

use std::fmt::Display;

use foldhash::{HashMap, HashMapExt};
use kahn_process::{Declaration, Element, PortCounts, Registry, Role};

use self::params::Declarer;
use self::ports::{End, Side, Wire};
use crate::error::Item;
use crate::names::natural_order;
use crate::{
    ByteSize, Graph, GraphChannel, GraphProcess, Network, NetworkError, ProcessId, SavedOutput, check_name,
    did_you_mean, limits,
};

/// With nothing declared, a channel is taken to carry this many tokens for each second of the stream.
const TOKENS_PER_SECOND: f64 = 10.0;
/// With nothing declared, a process is taken to spend this long on each token that it reads or writes,
const SECONDS_PER_TOKEN: f64 = 10e-9;
/// and this long on each of its bytes.
const SECONDS_PER_BYTE: f64 = 0.02e-9;

impl Network {
    /// Checks the network against the kinds of this build, and works out its graph.
    pub fn resolve(&self, registry: &Registry) -> Result<Graph, NetworkError> {
        self.resolve_with(registry, false)
    }

    /// As [`Network::resolve`], for a network that the first release stored: its `initial` values are their tokens' bits.
    pub fn resolve_first_format(&self, registry: &Registry) -> Result<Graph, NetworkError> {
        self.resolve_with(registry, true)
    }

    fn resolve_with(&self, registry: &Registry, initial_is_bits: bool) -> Result<Graph, NetworkError> {
        self.check_settings()?;
        let mut resolver = Resolver { initial_is_bits, ..Resolver::new(self)? };
        let ends = resolver.find_ends()?;
        resolver.declare(registry, &ends)?;
        resolver.check_files()?;
        resolver.wire(&ends)?;
        let mut graph = resolver.into_graph()?;
        if graph.sinks().next().is_none() {
            let message = "the network has no sink, so it would save nothing; add a process of kind `sink`";
            return Err(NetworkError::new(Item::Whole, Some("processes"), message));
        }
        topology::mark_cycles(&mut graph);
        topology::mark_feedback(&mut graph);
        Ok(graph)
    }

    fn check_settings(&self) -> Result<(), NetworkError> {
        const NO_CAPACITY: &str = "`capacity` is 0; use 1 for one token at a time, or leave it out";
        let whole = |key, message: &str| NetworkError::new(Item::Whole, Some(key), message);
        check_name(&self.name).map_err(|message| whole("name", &format!("the job's name: {message}")))?;
        for (key, count, most) in [
            ("processes", self.processes.len(), limits::PROCESSES),
            ("channels", self.channels.len(), limits::CHANNELS),
        ] {
            if count > most {
                return Err(whole(key, &format!("the network has {count} {key}; the most is {most}")));
            }
        }
        if self.capacity == Some(ByteSize(0)) {
            return Err(whole("capacity", NO_CAPACITY));
        }
        match self.channels.iter().position(|channel| channel.capacity == Some(ByteSize(0))) {
            Some(index) => Err(self.channel_error(index, "capacity", NO_CAPACITY)),
            None => Ok(()),
        }
    }

    pub(crate) fn process_error(
        &self,
        index: usize,
        key: Option<&str>,
        message: impl Display,
    ) -> NetworkError {
        let message = format!("process `{}`: {message}", self.processes[index].name.escape_debug());
        NetworkError::new(Item::Process(index), key, message)
    }

    pub(crate) fn channel_error(&self, index: usize, key: &str, message: impl Display) -> NetworkError {
        let (from, to) = (self.channels[index].from.escape_debug(), self.channels[index].to.escape_debug());
        NetworkError::new(Item::Channel(index), Some(key), format!("channel `{from}` -> `{to}`: {message}"))
    }
}

/// Until the graph is made, processes and channels go by their indexes in the network, so that the first
/// mistake in the file is the one reported.
struct Resolver<'a> {
    network: &'a Network,
    initial_is_bits: bool,
    by_name: HashMap<&'a str, usize>,
    declarations: Vec<Declaration>,
    /// Each process's channels, by port number.
    inputs: Vec<Vec<usize>>,
    outputs: Vec<Vec<usize>>,
    wires: Vec<Wire>,
}

impl<'a> Resolver<'a> {
    fn new(network: &'a Network) -> Result<Self, NetworkError> {
        let mut by_name = HashMap::with_capacity(network.processes.len());
        for (index, process) in network.processes.iter().enumerate() {
            check_name(&process.name).map_err(|message| network.process_error(index, None, message))?;
            if by_name.insert(process.name.as_str(), index).is_some() {
                return Err(network.process_error(index, None, "another process has this name; rename one"));
            }
        }
        Ok(Self {
            network,
            initial_is_bits: false,
            by_name,
            declarations: vec![],
            inputs: vec![],
            outputs: vec![],
            wires: vec![],
        })
    }

    fn find_ends(&self) -> Result<Vec<[End<'a>; 2]>, NetworkError> {
        let find = |index, side: Side, text: &'a str| {
            let (name, port) = text.split_once('.').unwrap_or((text, "0"));
            self.by_name.get(name).map(|&process| End { process, port }).ok_or_else(|| {
                let fix = did_you_mean(name, self.network.processes.iter().map(|process| &*process.name));
                self.network.channel_error(index, side.key(), format!("no process is called `{name}`; {fix}"))
            })
        };
        let channels = self.network.channels.iter().enumerate();
        channels
            .map(|(index, spec)| {
                Ok([find(index, Side::Output, &spec.from)?, find(index, Side::Input, &spec.to)?])
            })
            .collect()
    }

    fn declare(&mut self, registry: &Registry, ends: &[[End; 2]]) -> Result<(), NetworkError> {
        let mut connected = vec![PortCounts::default(); self.network.processes.len()];
        for [from, to] in ends {
            connected[from.process].outputs += 1;
            connected[to.process].inputs += 1;
        }
        let mut declarer = Declarer::new(registry);
        for (index, process) in self.network.processes.iter().enumerate() {
            let declared = declarer.declare(&process.kind, &process.params, connected[index]);
            let located =
                |(key, message): params::Mistake| self.network.process_error(index, key.as_deref(), message);
            self.declarations.push(declared.map_err(located)?);
        }
        Ok(())
    }

    fn into_graph(self) -> Result<Graph, NetworkError> {
        let flows = self.propagate()?;
        let initial = (0..self.wires.len()).map(|channel| self.initial_tokens(channel, &flows));
        let mut initial: Vec<_> = initial.collect::<Result<_, _>>()?;
        let Self { network, declarations, inputs, outputs, wires, .. } = &self;

        let mut process_order: Vec<usize> = (0..network.processes.len()).collect();
        process_order.sort_by(|&l, &r| natural_order(&network.processes[l].name, &network.processes[r].name));
        let channel_order: Vec<usize> =
            process_order.iter().flat_map(|&index| &outputs[index]).copied().collect();
        let (process_ids, channel_ids) = (invert(&process_order), invert(&channel_order));

        let channel = |&index: &usize| {
            let (spec, Wire { from, to }, sizes) =
                (&network.channels[index], wires[index], flows.channel(index));
            let output = &declarations[from.process].outputs[from.declared];
            let input = &declarations[to.process].inputs[to.declared];
            GraphChannel {
                writer: process_ids[from.process],
                writer_port: from.number as u32,
                reader: process_ids[to.process],
                reader_port: to.number as u32,
                capacity: spec.capacity.or(network.capacity).map(|capacity| capacity.0),
                initial: std::mem::take(&mut initial[index]),
                sizes,
                write_tokens: output.tokens,
                read_tokens: input.tokens,
                traffic: output.traffic.unwrap_or(sizes.heaviest() as f64 * TOKENS_PER_SECOND),
                feedback: false,
                on_cycle: false,
                port_names: Some([output.name, input.name].map(|name| crc32fast::hash(name.as_bytes()))),
                element: flows
                    .element(index)
                    .or(Some(input.element).filter(|&read| read != u8::TYPE))
                    .map(|name| crc32fast::hash(name.as_bytes())),
                is_traffic_guessed: output.traffic.is_none(),
            }
        };
        let process = |&index: &usize| {
            let (spec, declaration) = (&network.processes[index], &declarations[index]);
            let largest = |&channel: &usize| u64::from(flows.channel(channel).largest);
            let held =
                if declaration.holds_input_tokens { inputs[index].iter().map(largest).sum() } else { 0 };
            let ports = inputs[index].iter().chain(&outputs[index]);
            let seconds = ports.map(|channel| SECONDS_PER_TOKEN + largest(channel) as f64 * SECONDS_PER_BYTE);
            GraphProcess {
                name: spec.name.clone(),
                kind: spec.kind.clone(),
                params: spec.params.clone(),
                group: spec.group.clone(),
                role: declaration.role,
                inputs: inputs[index].iter().map(|&channel| channel_ids[channel]).collect(),
                outputs: outputs[index].iter().map(|&channel| channel_ids[channel]).collect(),
                state_bytes: (declaration.state_bytes as u64).saturating_add(held),
                table_bytes: declaration.table_bytes as u64,
                scratch_bytes: declaration.scratch_bytes as u64,
                cost: declaration.cost.unwrap_or_else(|| seconds.sum::<f64>() * TOKENS_PER_SECOND),
                saved: (declaration.role == Role::Sink).then(|| SavedOutput {
                    sizes: flows.saved(index),
                    write_tokens: declaration.outputs[0].tokens,
                }),
                may_wait: declaration.may_wait,
            }
        };
        Ok(Graph {
            name: network.name.clone(),
            processes: process_order.iter().map(process).collect(),
            channels: channel_order.iter().map(channel).collect(),
        })
    }
}

/// Where each index stands in `order`.
fn invert(order: &[usize]) -> Vec<ProcessId> {
    let mut places = vec![0; order.len()];
    for (place, &index) in (0..).zip(order) {
        places[index] = place;
    }
    places
}
