//! What a process tells the runtime before it runs: its ports, memory and cost.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::FileSum;
use crate::{Element, FED, In, Out, Params, SAVED};

/// Learns from a whole file, which a process's parameters name, what its workers should not have to read it for.
pub type Survey = fn(&Params) -> anyhow::Result<Option<serde_json::Value>>;

/// How many ports of a process the network connects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortCounts {
    /// Channels into the process.
    pub inputs: usize,
    /// Channels out of the process.
    pub outputs: usize,
}

/// The size in bytes of the tokens written to a port. A larger token fails the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// Always this size. A shorter token is allowed, but takes the same room in a queue.
    Exactly(usize),
    /// Any size up to this.
    AtMost(usize),
    /// The size, and the type, of the tokens on the inputs from number `first` on.
    LikeInputs {
        /// The first input whose tokens are passed on.
        first: usize,
    },
}

/// How a process meets the world outside the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It only uses channels.
    #[default]
    Stage,
    /// Its one output is [`SAVED`], which has no channel. A job runs until its sinks have ended.
    Sink,
    /// Its one input is [`FED`], which has no channel.
    Live {
        /// The fed bytes are cut into tokens of this size; the last may be shorter.
        token_bytes: usize,
    },
}

/// One input port, or a row of like ones.
#[derive(Clone, Debug)]
pub struct InputDeclaration {
    /// The number of the first port.
    pub first: usize,
    /// `None` for a single port called `name`; a row's ports are called `name0`, `name1` and so on.
    pub row: Option<usize>,
    /// The port's name.
    pub name: &'static str,
    /// The [`Element::TYPE`] that it reads.
    pub element: &'static str,
    /// The most tokens that one firing reads from each port.
    pub tokens: u32,
}

impl InputDeclaration {
    /// Allows one firing to read this many tokens from each port, instead of one.
    pub fn tokens(&mut self, tokens: u32) -> &mut Self {
        self.tokens = tokens;
        self
    }
}

/// One output port, or a row of like ones.
#[derive(Clone, Debug)]
pub struct OutputDeclaration {
    /// The number of the first port.
    pub first: usize,
    /// As [`InputDeclaration::row`].
    pub row: Option<usize>,
    /// The port's name.
    pub name: &'static str,
    /// The [`Element::TYPE`] that it writes.
    pub element: &'static str,
    /// The size of its tokens.
    pub size: Size,
    /// The most tokens that one firing writes to each port.
    pub tokens: u32,
    /// Bytes written to each port for each second of the stream, if known.
    pub traffic: Option<f64>,
    /// A checksum of what its element does not tell, such as a token's fields and shape, if known. Only a mend compares it.
    pub layout: Option<u32>,
}

impl OutputDeclaration {
    /// Allows one firing to write this many tokens to each port, instead of one.
    pub fn tokens(&mut self, tokens: u32) -> &mut Self {
        self.tokens = tokens;
        self
    }

    /// Estimates the bytes written to each port for each second of the stream. It guides placement.
    pub fn traffic(&mut self, bytes_per_second: f64) -> &mut Self {
        self.traffic = Some(bytes_per_second);
        self
    }
}

/// Filled in by [`Kind::declare`](crate::Kind::declare). The runtime reserves the declared memory before
/// the job starts, so that a process never waits for memory.
#[derive(Clone, Debug, Default)]
pub struct Declaration {
    /// The ports that the network connects, for kinds that take any number.
    pub connected: PortCounts,
    /// The input ports.
    pub inputs: Vec<InputDeclaration>,
    /// The output ports.
    pub outputs: Vec<OutputDeclaration>,
    /// Set by [`Declaration::sink`] and [`Declaration::live`].
    pub role: Role,
    /// The most bytes that the state takes, in memory or serialized. The first 1 KiB need not be declared.
    pub state_bytes: usize,
    /// Whether the state also keeps up to one token from each input.
    pub holds_input_tokens: bool,
    /// Memory that the process keeps but does not save, such as tables built by `open`.
    pub table_bytes: usize,
    /// Memory used only during a firing, or shared by a thread's processes. It is reserved once a thread.
    pub scratch_bytes: usize,
    /// Estimated CPU seconds for each second of the stream, if known. It guides placement.
    pub cost: Option<f64>,
    /// The seconds of the stream by which it may fall behind before anything misses its output. Its thread then runs
    /// other processes first, and its inputs get room for that backlog if there is memory.
    pub may_wait: f64,
    /// Parameters that are added when a job is submitted, by a kind that is given the name of a file. With a
    /// checksum among them, it can refuse another file that has taken that name.
    pub pinned: Params,
    /// A file that it reads, which no process of its network may write.
    pub reads_file: Option<PathBuf>,
    /// Files that are read whole when a job is submitted, each up to a length. The kind is then given
    /// [their sums](crate::FileSum::PARAMETER).
    pub summed_files: Vec<(PathBuf, u64)>,
    /// Is asked then too, once for each first file of those. Its answer comes back [with that file's sum](FileSum::survey).
    pub survey: Option<Survey>,
    /// A file that it writes, which no other process of its network may read or write.
    pub writes_file: Option<PathBuf>,
}

impl Declaration {
    /// Asks for the sums of files, and pins those that it has been given.
    pub fn sum_files(&mut self, files: Vec<(PathBuf, u64)>, given: &[FileSum]) {
        self.summed_files = files;
        if !given.is_empty() {
            self.pinned.insert(FileSum::PARAMETER.into(), serde_json::json!(given));
        }
    }

    /// Declares one input.
    pub fn input<T: Element>(&mut self, port: In<T>) -> &mut InputDeclaration {
        let declared =
            InputDeclaration { first: port.number, row: None, name: port.name, element: T::TYPE, tokens: 1 };
        self.inputs.push_mut(declared)
    }

    /// Declares a row of `count` like inputs, starting at `first`.
    pub fn input_row<T: Element>(&mut self, first: In<T>, count: usize) -> &mut InputDeclaration {
        let declared = self.input(first);
        declared.row = Some(count);
        declared
    }

    /// Declares one output.
    pub fn output<T: Element>(&mut self, port: Out<T>, size: Size) -> &mut OutputDeclaration {
        self.outputs.push_mut(OutputDeclaration {
            first: port.number,
            row: None,
            name: port.name,
            element: T::TYPE,
            size,
            tokens: 1,
            traffic: None,
            layout: None,
        })
    }

    /// Declares a row of `count` like outputs, starting at `first`.
    pub fn output_row<T: Element>(
        &mut self,
        first: Out<T>,
        count: usize,
        size: Size,
    ) -> &mut OutputDeclaration {
        let declared = self.output(first, size);
        declared.row = Some(count);
        declared
    }

    /// Makes the process a sink, which has no other outputs. What it writes to [`SAVED`] is saved in the
    /// store, exactly once.
    pub fn sink(&mut self, size: Size) -> &mut OutputDeclaration {
        self.role = Role::Sink;
        self.output(SAVED, size)
    }

    /// Makes the process a live source, which has no other inputs. It reads from [`FED`] the bytes that
    /// clients have fed to it, once they are durable.
    pub fn live(&mut self, token_bytes: usize) {
        self.role = Role::Live { token_bytes };
        self.input(FED);
    }

    /// How many ports it declares.
    pub(crate) fn port_counts(&self) -> PortCounts {
        let add = |sum: usize, row: Option<usize>| sum.saturating_add(row.unwrap_or(1));
        PortCounts {
            inputs: self.inputs.iter().map(|input| input.row).fold(0, add),
            outputs: self.outputs.iter().map(|output| output.row).fold(0, add),
        }
    }
}
