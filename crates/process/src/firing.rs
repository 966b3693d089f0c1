//! A process's view of its channels during the two phases of a firing.

use crate::engine::{Blocked, Ending, Ports, Queue};
use crate::{Element, In, Out, Token};

/// Why a read gave no token. Pass it on with `?`: the firing does not happen even if it is ignored.
#[derive(Debug)]
pub struct Halt(());

/// The result of reading.
pub type Read<T> = Result<T, Halt>;

/// The read phase. There is no way to poll, to choose between ports or to time out, so timing cannot
/// change what a process reads.
pub struct Reads<'a> {
    pub(crate) queues: &'a mut [Queue],
    pub(crate) ports: &'a mut Ports,
    pub(crate) halted: Option<Blocked>,
}

impl Reads<'_> {
    /// Blocks until a token arrives. If the channel has ended, the process ends.
    #[inline(always)]
    pub fn read<T: Element>(&mut self, port: In<T>) -> Read<Token<T>> {
        match self.read_or_none(port)? {
            Some(token) => Ok(token),
            None => self.end(),
        }
    }

    /// Blocks until a token arrives, or gives `None` once the channel has ended.
    #[inline(always)]
    pub fn read_or_none<T: Element>(&mut self, port: In<T>) -> Read<Option<Token<T>>> {
        if self.halted.is_some() {
            return Err(Halt(()));
        }
        if let Some(token) = self.ports.take(self.queues, port.number) {
            return Ok(Some(token.cast()));
        }
        self.halted = why_empty(self.queues, self.ports, port.number);
        if self.halted.is_some() { Err(Halt(())) } else { Ok(None) }
    }

    /// Reads one token from each of the `count` ports from `first` on, in order.
    pub fn read_row<T: Element>(&mut self, first: In<T>, count: usize) -> Read<Vec<Token<T>>> {
        // Looking first spares taking and dropping the earlier tokens each time that a later one is late.
        let row = first.number..first.number + count;
        let is_empty = |queue: &Queue| queue.taken() == queue.readable();
        if let Some(port) = row.clone().find(|&port| is_empty(&self.queues[self.ports.inputs[port].queue])) {
            self.read(In::<T>::new(port, first.name))?;
        }
        let queue = |port: usize| &self.queues[self.ports.inputs[port].queue];
        row.clone().for_each(|port| queue(port).prefetch_first_segment());
        row.for_each(|port| queue(port).prefetch_first_token());
        let mut tokens = Vec::with_capacity(count);
        for index in 0..count {
            tokens.push(self.read(first.nth(index))?);
        }
        Ok(tokens)
    }

    /// Ends the process, and with it its output channels.
    pub fn end<T>(&mut self) -> Read<T> {
        self.halted.get_or_insert(Blocked::Ended);
        Err(Halt(()))
    }

    /// How many inputs the process has.
    #[inline(always)]
    pub fn input_count(&self) -> usize {
        self.ports.inputs.len()
    }
}

/// What a read of an empty queue comes to, unless its channel has ended.
#[inline]
fn why_empty(queues: &mut [Queue], ports: &Ports, port: usize) -> Option<Blocked> {
    let input = ports.inputs[port].queue;
    let queue = &mut queues[input];
    match queue.ending().filter(|_| queue.hole().is_empty()) {
        Some(Ending::Ended) => {
            let written = ports.first_output_position(queues);
            queues[input].note_end_seen(written);
            None
        }
        Some(Ending::Stuck) => Some(Blocked::Stuck),
        None => {
            queue.want_next();
            Some(Blocked::Reading(port))
        }
    }
}

/// The fire phase.
pub struct Writes<'a> {
    pub(crate) queues: &'a mut [Queue],
    pub(crate) ports: &'a mut Ports,
    /// Bytes left to write before the process should let others run.
    pub(crate) allowance: i64,
}

impl Writes<'_> {
    /// Writes a token. It never blocks: if the queue is now overfull, the next firing waits.
    #[inline(always)]
    pub fn write<T: Element>(&mut self, port: Out<T>, token: Token<T>) {
        let len = token.as_bytes().len() as i64;
        let has_room = self.ports.write(self.queues, port.number, token.cast());
        self.allowance = if has_room { self.allowance - len } else { 0 };
    }

    /// How many outputs the process has.
    #[inline(always)]
    pub fn output_count(&self) -> usize {
        self.ports.outputs.len()
    }
}
