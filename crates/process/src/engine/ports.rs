//! How a process's ports map to an executor's queues, and which of them it has used.

use std::collections::BTreeSet;
use std::time::Duration;

use super::batch::PACK_BELOW;
use super::queue::{ReadLease, WriteLease};
use super::{Queue, Run, TokenSizes};
use crate::Token;
use crate::token::Bytes;

/// How many tokens have passed a port in one firing.
#[derive(Debug, Default)]
struct Quota {
    most: u32,
    firing: u64,
    used: u32,
}

impl Quota {
    #[inline(always)]
    fn used_in(&self, firing: u64) -> u32 {
        if self.firing == firing { self.used } else { 0 }
    }

    /// Counts a token, unless that would be more than was declared. Returns whether it did.
    #[inline(always)]
    fn admit(&mut self, firing: u64) -> bool {
        let earlier = self.used_in(firing);
        if earlier < self.most {
            (self.firing, self.used) = (firing, earlier + 1);
        }
        earlier < self.most
    }
}

/// One input of a process.
#[derive(Debug)]
pub struct InputPort {
    /// Its index among the executor's queues.
    pub queue: usize,
    /// Of the tokens from its lease. The queue counts the others.
    quota: Quota,
    lease: ReadLease,
    listed: bool,
}

impl InputPort {
    /// An input from which one firing may read `most_tokens`.
    pub fn new(queue: usize, most_tokens: u32) -> Self {
        let quota = Quota { most: most_tokens, ..Quota::default() };
        Self { queue, quota, lease: ReadLease::default(), listed: false }
    }

    pub(super) fn most_tokens(&self) -> u32 {
        self.quota.most
    }

    /// What the read phase of this firing has taken stays taken.
    #[inline]
    fn return_lease(&mut self, port: usize, queue: &mut Queue, firing: u64, consumed: &mut Vec<usize>) {
        let (unfinished, head) = (self.quota.used_in(firing), queue.head());
        self.quota.used = 0;
        queue.return_front(std::mem::take(&mut self.lease), unfinished);
        if queue.head() > head {
            list(consumed, port, &mut self.listed);
        }
    }
}

/// One output of a process.
#[derive(Debug)]
pub struct OutputPort {
    /// Its index among the executor's queues.
    pub queue: usize,
    quota: Quota,
    lease: WriteLease,
    largest: usize,
    listed: bool,
}

impl OutputPort {
    /// An output to which one firing may write `most_tokens` of up to `largest` bytes.
    pub fn new(queue: usize, most_tokens: u32, largest: usize) -> Self {
        let quota = Quota { most: most_tokens, ..Quota::default() };
        Self { queue, quota, lease: WriteLease::default(), largest, listed: false }
    }

    #[inline(always)]
    fn check_length(&self, port: usize, len: usize) {
        assert!(len <= self.largest, "wrote {len} bytes to output {port}, but declared {}", self.largest);
    }
}

#[cold]
fn read_too_many(port: usize) -> ! {
    panic!("read more tokens from input {port} than declared")
}

#[cold]
fn wrote_too_many(port: usize) -> ! {
    panic!("wrote more tokens to output {port} than declared")
}

/// A series of firings, during which ports may hold leases on their queues' pages.
pub(crate) struct Bursting<'a> {
    pub queues: &'a mut [Queue],
    pub ports: &'a mut Ports,
}

impl<'a> Bursting<'a> {
    #[inline(always)]
    pub fn new(queues: &'a mut [Queue], ports: &'a mut Ports, wants_leases: bool) -> Self {
        ports.may_lease = wants_leases && !ports.feeds_itself;
        Self { queues, ports }
    }
}

impl Drop for Bursting<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        self.ports.return_leases(self.queues);
    }
}

/// The ports of one process.
#[derive(Debug, Default)]
pub struct Ports {
    /// By port number.
    pub inputs: Vec<InputPort>,
    /// By port number.
    pub outputs: Vec<OutputPort>,
    /// Inputs whose queues have tokens that the read phase under way has taken.
    reading: Vec<usize>,
    consumed: Vec<usize>,
    written: Vec<usize>,
    /// Ports that have had a lease in this burst.
    leased_inputs: Vec<usize>,
    leased_outputs: Vec<usize>,
    may_lease: bool,
    feeds_itself: bool,
    firings: u64,
    pub(crate) due: Option<Duration>,
    /// A batch that fails leaves the queues as they were. Its firings had read so many more tokens by then, or for a source written.
    pub failed_ahead: u64,
    /// A batch has found that the next firing fails. That is no error if the process ends first.
    pub is_failing: bool,
}

impl Ports {
    /// Ports that have not been used yet.
    pub fn new(inputs: Vec<InputPort>, outputs: Vec<OutputPort>) -> Self {
        let read: BTreeSet<_> = inputs.iter().map(|port| port.queue).collect();
        let feeds_itself = outputs.iter().any(|port| read.contains(&port.queue));
        Self { inputs, outputs, feeds_itself, ..Self::default() }
    }

    /// Firings begun through these ports.
    pub fn firings(&self) -> u64 {
        self.firings
    }

    /// For a paced source: when the last firing that it tried was due.
    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    /// The tokens that have been read from these inputs, or with none written to the first output; and the most
    /// by which one firing can add to that.
    pub(crate) fn position_by(&self, inputs: &[InputPort], queues: &[Queue]) -> (u64, u64) {
        let each = inputs.iter().map(|port| (queues[port.queue].head(), u64::from(port.quota.most)));
        each.reduce(|sum, one| (sum.0.saturating_add(one.0), sum.1 + one.1))
            .unwrap_or_else(|| (queues[self.outputs[0].queue].pushed(), self.outputs[0].quota.most.into()))
    }

    /// The tokens written to the first output, even in the middle of a burst.
    pub(crate) fn first_output_position(&self, queues: &[Queue]) -> u64 {
        self.outputs.first().map_or(0, |port| queues[port.queue].pushed() + port.lease.tokens())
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
        let written = || self.outputs.iter().map(|port| u64::from(port.quota.most)).sum();
        self.inputs.first().map_or_else(written, |fed| fed.quota.most.into())
    }

    /// An input from which tokens have been consumed since it was last returned.
    pub fn pop_consumed(&mut self) -> Option<usize> {
        self.consumed.pop().inspect(|&port| self.inputs[port].listed = false)
    }

    /// An output that has been written to since it was last returned, latest first.
    pub fn pop_written(&mut self) -> Option<usize> {
        self.written.pop().inspect(|&port| self.outputs[port].listed = false)
    }

    /// The queues of the ports that [`Ports::pop_consumed`] is about to return.
    pub fn consumed_queues(&self) -> impl Iterator<Item = usize> {
        self.consumed.iter().map(|&port| self.inputs[port].queue)
    }

    /// The outputs that [`Ports::pop_written`] is about to return.
    pub fn written(&self) -> &[usize] {
        &self.written
    }

    /// Like outputs with queues of their own, for a fire phase that runs apart from the executor.
    pub fn detached_outputs(&self) -> (Ports, Vec<Queue>) {
        let port =
            |(queue, like): (usize, &OutputPort)| OutputPort::new(queue, like.quota.most, like.largest);
        let queue = |_| Queue::new(TokenSizes { largest: 0, uniform: false });
        let outputs = self.outputs.iter().enumerate().map(port).collect();
        (Ports::new(vec![], outputs), self.outputs.iter().map(queue).collect())
    }

    /// Writes what was written to [`Ports::detached_outputs`].
    pub fn take_writes(&mut self, queues: &mut [Queue], detached: &mut Ports, written: &mut [Queue]) {
        for port in detached.written.drain(..) {
            queues[self.outputs[port].queue].take_all(&mut written[port]);
            self.list_written(port);
        }
    }

    /// Consumes an input's tokens below an index, as firings would have.
    pub(super) fn consume_below(&mut self, queues: &mut [Queue], port: usize, end: u64) {
        let queue = &mut queues[self.inputs[port].queue];
        if queue.head() < end {
            queue.take_below(end);
            assert_eq!(queue.head() + queue.taken(), end, "the tokens are there");
            self.reading.push(port);
            self.consume_from_queues(queues);
        }
    }

    /// Counts firings that have read so many tokens of each input.
    pub(super) fn note_batch(&mut self, queues: &mut [Queue], firings: u32, read: &[u64]) {
        self.firings += u64::from(firings);
        for (port, &count) in read.iter().enumerate() {
            self.consume_below(queues, port, queues[self.inputs[port].queue].head() + count);
        }
    }

    /// As [`Ports::write`], for tokens of one length from any number of firings. There must be no lease.
    pub(super) fn write_copies(
        &mut self,
        queues: &mut [Queue],
        port: usize,
        len: usize,
        count: usize,
        bytes: &[u8],
    ) -> bool {
        self.outputs[port].check_length(port, len);
        self.list_written(port);
        let queue = &mut queues[self.outputs[port].queue];
        match len {
            ..PACK_BELOW => queue.append(std::iter::once(Run::Packed { len, count, bytes })),
            _ => bytes.chunks(len).for_each(|token| queue.push(Token::from_slice(token))),
        }
        queue.weight() <= queue.pause_above
    }

    /// The next token of the read phase, if there is one. It stays in its queue.
    #[inline(always)]
    pub(crate) fn take(&mut self, queues: &mut [Queue], port: usize) -> Option<Token> {
        let input = &mut self.inputs[port];
        if !input.lease.has_token() {
            return self.take_from_queue(queues, port);
        }
        if !input.quota.admit(self.firings) {
            read_too_many(port);
        }
        Some(input.lease.take())
    }

    #[inline(never)]
    fn take_from_queue(&mut self, queues: &mut [Queue], port: usize) -> Option<Token> {
        let input = &mut self.inputs[port];
        let (queue, had_lease) = (&mut queues[input.queue], input.lease.is_open());
        if had_lease {
            input.return_lease(port, queue, self.firings, &mut self.consumed);
            if queue.taken() > 0 {
                self.reading.push(port);
            }
        }
        queue.assert_not_lent();
        if queue.taken() == queue.readable() {
            return None;
        } else if queue.taken() >= input.quota.most.into() {
            read_too_many(port);
        }
        if queue.taken() == 0 {
            if let Some(token) = queue.take_long() {
                self.reading.push(port);
                return Some(token);
            } else if let Some(lease) = self.may_lease.then(|| queue.lend_front()).flatten() {
                input.lease = lease;
                input.quota.admit(self.firings);
                self.leased_inputs.extend((!had_lease).then_some(port));
                return Some(input.lease.take());
            }
            self.reading.push(port);
        }
        Some(queue.take())
    }

    /// Starts the fire phase: the tokens that were read leave their queues.
    #[inline(always)]
    pub(crate) fn consume(&mut self, queues: &mut [Queue]) {
        self.firings += 1;
        if !self.reading.is_empty() {
            self.consume_from_queues(queues);
        }
    }

    #[inline(never)]
    fn consume_from_queues(&mut self, queues: &mut [Queue]) {
        while let Some(port) = self.reading.pop() {
            let input = &mut self.inputs[port];
            queues[input.queue].consume();
            list(&mut self.consumed, port, &mut input.listed);
        }
    }

    /// Writes a token. Returns whether its queue is still within [`Queue::pause_above`].
    #[inline(always)]
    pub(crate) fn write(&mut self, queues: &mut [Queue], port: usize, token: Token) -> bool {
        let output = &mut self.outputs[port];
        if !output.quota.admit(self.firings) {
            wrote_too_many(port);
        }
        match token.bytes {
            Bytes::Word(word) if output.lease.has_room_for(8) => output.lease.put(&word.to_ne_bytes()),
            Bytes::Shared(buffer) if output.lease.has_room_for(buffer.len()) => output.lease.put(&buffer),
            bytes => return self.write_otherwise(queues, port, Token::new(bytes)),
        }
        true
    }

    #[inline(never)]
    fn write_otherwise(&mut self, queues: &mut [Queue], port: usize, token: Token) -> bool {
        let output = &mut self.outputs[port];
        let len = token.len();
        if output.lease.has_room_for(len) {
            output.lease.put(&token);
            return true;
        }
        let (queue, had_lease) = (&mut queues[output.queue], output.lease.is_open());
        if had_lease {
            queue.return_back(std::mem::take(&mut output.lease));
        }
        queue.assert_not_lent();
        output.check_length(port, len);
        queue.push(token);
        // A process with very many outputs may write each only once in a burst.
        if output.listed
            && len < PACK_BELOW
            && self.may_lease
            && let Some(lease) = queue.lend_back()
        {
            output.lease = lease;
            self.leased_outputs.extend((!had_lease).then_some(port));
        }
        list(&mut self.written, port, &mut output.listed);
        queue.weight() <= queue.pause_above
    }

    /// Ends a burst. What an unfinished read phase took from a lease will be read again.
    #[inline(never)]
    fn return_leases(&mut self, queues: &mut [Queue]) {
        self.may_lease = false;
        while let Some(port) = self.leased_inputs.pop() {
            let input = &mut self.inputs[port];
            if input.lease.is_open() {
                input.return_lease(port, &mut queues[input.queue], self.firings, &mut self.consumed);
                queues[input.queue].rewind();
            }
        }
        while let Some(port) = self.leased_outputs.pop() {
            let output = &mut self.outputs[port];
            if output.lease.is_open() {
                queues[output.queue].return_back(std::mem::take(&mut output.lease));
            }
        }
    }

    /// Notes firings that each passed a token of up to this length from the only input to the only output, and whether
    /// the queue of each was used for that.
    #[inline(always)]
    pub fn note_edited(&mut self, len: usize, firings: u64, (used_input, used_output): (bool, bool)) {
        self.firings += firings;
        self.outputs[0].check_length(0, len);
        if used_output {
            self.list_written(0);
        }
        if used_input {
            list(&mut self.consumed, 0, &mut self.inputs[0].listed);
        }
    }

    /// Has [`Ports::pop_written`] return an output.
    #[inline]
    fn list_written(&mut self, port: usize) {
        list(&mut self.written, port, &mut self.outputs[port].listed);
    }

    /// Abandons the read phase: the tokens that were read will be read again.
    pub fn rewind(&mut self, queues: &mut [Queue]) {
        for port in self.reading.drain(..) {
            queues[self.inputs[port].queue].rewind();
        }
    }
}

#[inline(always)]
fn list(ports: &mut Vec<usize>, port: usize, is_listed: &mut bool) {
    if !*is_listed {
        *is_listed = true;
        ports.push(port);
    }
}
