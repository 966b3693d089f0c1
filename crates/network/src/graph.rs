//! A network that has been checked, with numbers for names.

use kahn_process::engine::TokenSizes;
use kahn_process::{Params, Role};
use serde::{Deserialize, Serialize};

/// An index into [`Graph::processes`].
pub type ProcessId = u32;

/// An index into [`Graph::channels`].
pub type ChannelId = u32;

/// A resolved network. Ids do not depend on the order in which a file lists things.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    /// The job's name.
    pub name: String,
    /// In order of name, with numbers in names ordered by value.
    pub processes: Vec<GraphProcess>,
    /// In order of writer, then of the writer's port.
    pub channels: Vec<GraphChannel>,
}

/// One process of a [`Graph`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphProcess {
    /// Its name.
    pub name: String,
    /// The name of its kind.
    pub kind: String,
    /// The kind's parameters.
    pub params: Params,
    /// Processes of one group share a worker.
    pub group: Option<String>,
    /// Whether it is a sink or a live source.
    pub role: Role,
    /// By port number. A live source's fed input has no channel, and is not here.
    pub inputs: Vec<ChannelId>,
    /// By port number. A sink's saved output has no channel, and is not here.
    pub outputs: Vec<ChannelId>,
    /// The most bytes in its state, with any tokens that it holds.
    pub state_bytes: u64,
    /// Memory that it keeps but does not save.
    pub table_bytes: u64,
    /// Memory that it needs only during a firing.
    pub scratch_bytes: u64,
    /// CPU seconds for each second of the stream: declared, or else estimated from its tokens.
    pub cost: f64,
    /// What it saves, if it is a sink.
    pub saved: Option<SavedOutput>,
    /// As [declared](kahn_process::Declaration::may_wait). Earlier releases stored none.
    #[serde(default)]
    pub may_wait: f64,
}

impl GraphProcess {
    /// How many of its ports have channels.
    pub fn port_counts(&self) -> kahn_process::PortCounts {
        kahn_process::PortCounts { inputs: self.inputs.len(), outputs: self.outputs.len() }
    }

    /// The memory that its parameters take as they are here, beyond what any process is allowed.
    pub fn long_params_bytes(&self) -> u64 {
        params_bytes(&self.params).saturating_sub(USUAL_PARAMS_BYTES) as u64
    }
}

const USUAL_PARAMS_BYTES: usize = 2 << 10;

fn params_bytes(params: &Params) -> usize {
    params.iter().map(|(key, value)| 2 * size_of::<String>() + key.len() + value_bytes(value)).sum()
}

fn value_bytes(value: &serde_json::Value) -> usize {
    size_of_val(value)
        + match value {
            serde_json::Value::String(text) => text.len(),
            serde_json::Value::Array(values) => values.iter().map(value_bytes).sum(),
            serde_json::Value::Object(params) => params_bytes(params),
            _ => 0,
        }
}

/// What a sink writes to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedOutput {
    /// The sizes of the tokens.
    pub sizes: TokenSizes,
    /// The most tokens that one firing writes.
    pub write_tokens: u32,
}

/// One channel of a [`Graph`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphChannel {
    /// The process that writes it.
    pub writer: ProcessId,
    /// The writer's output.
    pub writer_port: u32,
    /// The process that reads it.
    pub reader: ProcessId,
    /// The reader's input.
    pub reader_port: u32,
    /// The stated starting capacity: its own, or else the network's.
    pub capacity: Option<u64>,
    /// The values of the 8-byte tokens that it holds at the start.
    pub initial: Vec<u64>,
    /// The sizes of its tokens.
    pub sizes: TokenSizes,
    /// The most tokens that one firing writes.
    pub write_tokens: u32,
    /// The most tokens that one firing reads.
    pub read_tokens: u32,
    /// Bytes for each second of the stream: declared, or else estimated from its tokens.
    pub traffic: f64,
    /// Whether it is in a set of light channels without which the graph has no directed loop.
    pub feedback: bool,
    /// Whether it lies on a cycle when directions are ignored. If not, it is in no deadlock's cycle.
    pub on_cycle: bool,
    /// Checksums of the declared names of its output and its input. Earlier releases stored none.
    #[serde(default)]
    pub port_names: Option<[u32; 2]>,
    /// A checksum of the type of its tokens, unless they are plain bytes. Earlier releases stored none.
    #[serde(default)]
    pub element: Option<u32>,
    /// Whether `traffic` is only estimated. Earlier releases did not store this.
    #[serde(default)]
    pub is_traffic_guessed: bool,
}

impl GraphChannel {
    /// Whether the tokens of one would be misread in the other.
    pub fn has_other_type_than(&self, other: &Self) -> bool {
        self.element.zip(other.element).is_some_and(|(own, other)| own != other)
    }
}

impl Graph {
    /// The process with this id.
    pub fn process(&self, id: ProcessId) -> &GraphProcess {
        &self.processes[id as usize]
    }

    /// The channel with this id.
    pub fn channel(&self, id: ChannelId) -> &GraphChannel {
        &self.channels[id as usize]
    }

    /// The id of the process with this name.
    pub fn find(&self, name: &str) -> Option<ProcessId> {
        let found =
            self.processes.binary_search_by(|process| crate::names::natural_order(&process.name, name));
        found.ok().map(|index| index as ProcessId)
    }

    /// The ids of the sinks.
    pub fn sinks(&self) -> impl Iterator<Item = ProcessId> + '_ {
        (0..self.processes.len() as ProcessId).filter(|&id| self.process(id).role == Role::Sink)
    }

    /// These processes, and all whose input depends on them.
    pub fn downstream_of(
        &self,
        first: impl IntoIterator<Item = ProcessId>,
    ) -> std::collections::BTreeSet<ProcessId> {
        self.follow(first, |process| &process.outputs, |channel| channel.reader)
    }

    /// These processes, and all whose tokens can reach them.
    pub fn upstream_of(
        &self,
        last: impl IntoIterator<Item = ProcessId>,
    ) -> std::collections::BTreeSet<ProcessId> {
        self.follow(last, |process| &process.inputs, |channel| channel.writer)
    }

    fn follow(
        &self,
        first: impl IntoIterator<Item = ProcessId>,
        channels: fn(&GraphProcess) -> &[ChannelId],
        far_end: fn(&GraphChannel) -> ProcessId,
    ) -> std::collections::BTreeSet<ProcessId> {
        let (mut found, mut pending) = (std::collections::BTreeSet::new(), Vec::from_iter(first));
        while let Some(id) = pending.pop() {
            if found.insert(id) {
                pending
                    .extend(channels(self.process(id)).iter().map(|&channel| far_end(self.channel(channel))));
            }
        }
        found
    }

    /// Says so, if one of a process's named ports has another number in a later graph. A row goes by its first port.
    pub fn moved_port(&self, id: ProcessId, later: &Graph, later_id: ProcessId) -> Option<String> {
        let numbers = |graph: &Graph, id: ProcessId| {
            let GraphProcess { inputs, outputs, .. } = graph.process(id);
            let mut numbers = std::collections::BTreeMap::new();
            for (side, channels, end) in [("input", inputs, 1), ("output", outputs, 0)] {
                for (number, &channel) in channels.iter().enumerate() {
                    numbers.entry((side, graph.channel(channel).port_names?[end])).or_insert(number);
                }
            }
            Some(numbers)
        };
        let new = numbers(later, later_id)?;
        let moved = |(port @ (side, _), old)| Some((side, old, *new.get(&port).filter(|&&new| new != old)?));
        let (side, old, new) = numbers(self, id)?.into_iter().filter_map(moved).min()?;
        Some(format!("its {side} {old} is now port {new}; declare its ports in their old order"))
    }

    /// A channel's name, like `a.0->b.1`.
    pub fn channel_name(&self, id: ChannelId) -> String {
        let channel = self.channel(id);
        let (writer, reader) = (&self.process(channel.writer).name, &self.process(channel.reader).name);
        format!("{writer}.{}->{reader}.{}", channel.writer_port, channel.reader_port)
    }
}
