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
        let input = &self.ports.inputs[port.number];
        let queue = &mut self.queues[input.queue];
        if queue.taken() == queue.readable() {
            return self.read_empty(port.number).map(|()| None);
        }
        assert!(
            queue.taken() < input.most_tokens,
            "read more tokens from input {} than declared",
            port.number
        );
        if queue.taken() == 0 {
            self.ports.reading.push(port.number);
        }
        Ok(Some(queue.take().cast()))
    }

    /// Reads one token from each of the `count` ports from `first` on, in order.
    pub fn read_row<T: Element>(&mut self, first: In<T>, count: usize) -> Read<Vec<Token<T>>> {
        // Looking first spares taking and dropping the earlier tokens each time that a later one is late.
        let row = first.number..first.number + count;
        let is_empty = |queue: &Queue| queue.taken() == queue.readable();
        if let Some(port) =
            row.into_iter().find(|&port| is_empty(&self.queues[self.ports.inputs[port].queue]))
        {
            self.read(In::<T>::new(port, first.name))?;
        }
        (0..count).map(|index| self.read(first.nth(index))).collect()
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

    fn read_empty(&mut self, port: usize) -> Read<()> {
        let queue = &mut self.queues[self.ports.inputs[port].queue];
        self.halted = Some(match queue.ending().filter(|_| queue.hole().is_empty()) {
            Some(Ending::Ended) => return Ok(()),
            Some(Ending::Stuck) => Blocked::Stuck,
            None => {
                queue.want_next();
                Blocked::Reading(port)
            }
        });
        Err(Halt(()))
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
        let (number, len) = (port.number, token.as_bytes().len());
        let queue = &mut self.queues[self.ports.note_write(number, len)];
        queue.push(token.cast());
        self.allowance = if queue.weight() > queue.pause_above { 0 } else { self.allowance - len as i64 };
    }

    /// How many outputs the process has.
    #[inline(always)]
    pub fn output_count(&self) -> usize {
        self.ports.outputs.len()
    }
}
