//! How a process's ports map to an executor's queues, and which of them it has used.

use std::time::Duration;

use super::{Queue, TokenSizes};

/// One input of a process.
#[derive(Clone, Debug)]
pub struct InputPort {
    /// Its index among the executor's queues.
    pub queue: usize,
    pub(crate) most_tokens: u64,
    listed: bool,
}

impl InputPort {
    /// An input from which one firing may read `most_tokens`.
    pub fn new(queue: usize, most_tokens: u32) -> Self {
        Self { queue, most_tokens: most_tokens.into(), listed: false }
    }
}

/// One output of a process.
#[derive(Clone, Debug)]
pub struct OutputPort {
    /// Its index among the executor's queues.
    pub queue: usize,
    most_tokens: u32,
    largest: usize,
    last_firing: u64,
    tokens_in_firing: u32,
    listed: bool,
}

impl OutputPort {
    /// An output to which one firing may write `most_tokens` of up to `largest` bytes.
    pub fn new(queue: usize, most_tokens: u32, largest: usize) -> Self {
        Self { queue, most_tokens, largest, last_firing: 0, tokens_in_firing: 0, listed: false }
    }

    #[inline(always)]
    fn check_length(&self, port: usize, len: usize) {
        assert!(len <= self.largest, "wrote {len} bytes to output {port}, but declared {}", self.largest);
    }
}

/// The ports of one process.
#[derive(Clone, Debug, Default)]
pub struct Ports {
    /// By port number.
    pub inputs: Vec<InputPort>,
    /// By port number.
    pub outputs: Vec<OutputPort>,
    /// Inputs from which the read phase under way has taken tokens.
    pub(crate) reading: Vec<usize>,
    consumed: Vec<usize>,
    written: Vec<usize>,
    firings: u64,
    pub(crate) due: Option<Duration>,
}

impl Ports {
    /// Ports that have not been used yet.
    pub fn new(inputs: Vec<InputPort>, outputs: Vec<OutputPort>) -> Self {
        Self { inputs, outputs, ..Self::default() }
    }

    /// Firings begun through these ports.
    pub fn firings(&self) -> u64 {
        self.firings
    }

    /// For a paced source: when the last firing that it tried was due.
    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    /// How far a source has come: the tokens in all of its outputs so far, or those that it has taken from
    /// the journal if it is live. That is the same at the same firing in every run.
    pub fn source_position(&self, queues: &[Queue]) -> u64 {
        let Some(fed) = self.inputs.first().map(|port| &queues[port.queue]) else {
            return self.outputs.iter().map(|port| queues[port.queue].pushed()).sum();
        };
        // A closed queue has forgotten what was taken from it, and once restored also what it was given.
        [fed.head(), fed.pushed()].into_iter().find(|&count| count < u64::MAX).unwrap_or(0)
    }

    /// The most that [`Ports::source_position`] can be after the fire phase that is under way.
    pub fn source_position_after_firing(&self, queues: &[Queue]) -> u64 {
        self.source_position(queues) + if self.inputs.is_empty() { self.longest_step() } else { 0 }
    }

    /// The fewest firings that could bring a source to a position. It is 0 from there on.
    pub fn firings_to_reach(&self, position: u64, queues: &[Queue]) -> u64 {
        position.saturating_sub(self.source_position(queues)).div_ceil(self.longest_step().max(1))
    }

    fn longest_step(&self) -> u64 {
        let written = || self.outputs.iter().map(|port| u64::from(port.most_tokens)).sum();
        self.inputs.first().map_or_else(written, |fed| fed.most_tokens)
    }

    /// An input from which tokens have been consumed since it was last returned.
    pub fn pop_consumed(&mut self) -> Option<usize> {
        self.consumed.pop().inspect(|&port| self.inputs[port].listed = false)
    }

    /// An output that has been written to since it was last returned, latest first.
    pub fn pop_written(&mut self) -> Option<usize> {
        self.written.pop().inspect(|&port| self.outputs[port].listed = false)
    }

    /// Like outputs with queues of their own, for a fire phase that runs apart from the executor.
    pub fn detached_outputs(&self) -> (Ports, Vec<Queue>) {
        let port =
            |(queue, like): (usize, &OutputPort)| OutputPort::new(queue, like.most_tokens, like.largest);
        let queue = |_| Queue::new(TokenSizes { largest: 0, uniform: false });
        let outputs = self.outputs.iter().enumerate().map(port).collect();
        (Ports::new(vec![], outputs), self.outputs.iter().map(queue).collect())
    }

    /// Writes what was written to [`Ports::detached_outputs`].
    pub fn take_writes(&mut self, queues: &mut [Queue], detached: &mut Ports, written: &[Queue]) {
        for port in detached.written.drain(..) {
            queues[self.outputs[port].queue].append(written[port].runs());
            self.list_written(port);
        }
    }

    /// Starts the fire phase: the tokens that were read leave their queues.
    #[inline(always)]
    pub(crate) fn consume(&mut self, queues: &mut [Queue]) {
        self.firings += 1;
        while let Some(port) = self.reading.pop() {
            let input = &mut self.inputs[port];
            queues[input.queue].consume();
            list(&mut self.consumed, port, &mut input.listed);
        }
    }

    /// Notes firings that each passed a token from the only input to the only output.
    pub(crate) fn note_passed(&mut self, len: usize, firings: u64) {
        self.firings += firings;
        self.outputs[0].check_length(0, len);
        self.list_written(0);
        list(&mut self.consumed, 0, &mut self.inputs[0].listed);
    }

    /// Has [`Ports::pop_written`] return an output.
    #[inline]
    fn list_written(&mut self, port: usize) {
        list(&mut self.written, port, &mut self.outputs[port].listed);
    }

    /// Abandons the read phase: the tokens that were read will be read again.
    pub(crate) fn rewind(&mut self, queues: &mut [Queue]) {
        for port in self.reading.drain(..) {
            queues[self.inputs[port].queue].rewind();
        }
    }

    /// Holds a write to what was declared, and returns its queue.
    #[inline(always)]
    pub(crate) fn note_write(&mut self, port: usize, len: usize) -> usize {
        let output = &mut self.outputs[port];
        let earlier = if output.last_firing == self.firings { output.tokens_in_firing } else { 0 };
        assert!(earlier < output.most_tokens, "wrote more tokens to output {port} than declared");
        output.check_length(port, len);
        (output.last_firing, output.tokens_in_firing) = (self.firings, earlier + 1);
        list(&mut self.written, port, &mut output.listed);
        output.queue
    }
}

#[inline(always)]
fn list(ports: &mut Vec<usize>, port: usize, is_listed: &mut bool) {
    if !*is_listed {
        *is_listed = true;
        ports.push(port);
    }
}
