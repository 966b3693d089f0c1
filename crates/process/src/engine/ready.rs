//! The tokens that are ready for a process, for a kind that does many firings in one call.
//!
//! The design is explained in `journal/decisions/python-batches.md`.

use std::time::Duration;

use super::{Ports, Queue, Run};

/// How far a batch of firings may go.
#[derive(Clone, Copy, Debug)]
pub struct BatchLimits {
    /// The most firings.
    pub firings: u32,
    /// About the most that it may read, and that it may write.
    pub bytes: u64,
    /// No firing but the first begins after this long.
    pub time: Duration,
}

/// A process's queues, between two firings. What a batch does here must be what its firings would have done one by one.
/// It finds no input's end, and never blocks: those are left to [`Kind::read`](crate::Kind::read).
pub struct Ready<'a> {
    pub(super) queues: &'a mut [Queue],
    pub(super) ports: &'a mut Ports,
    /// The batch's limits.
    pub limits: BatchLimits,
    pub(super) firings: u32,
    /// As in [`Writes`](crate::Writes).
    pub(super) allowance: i64,
}

impl Ready<'_> {
    /// An input's next tokens, which stay in their queue.
    pub fn tokens(&self, port: usize) -> impl Iterator<Item = &[u8]> {
        self.queues[self.ports.inputs[port].queue].runs().flat_map(Run::tokens)
    }

    /// How many those are.
    pub fn count(&self, port: usize) -> u64 {
        self.queues[self.ports.inputs[port].queue].readable()
    }

    /// Whether an input is empty, and an earlier firing has found its end.
    pub fn is_spent(&self, port: usize) -> bool {
        let queue = &self.queues[self.ports.inputs[port].queue];
        queue.written_at_end().is_some() && queue.ending() == Some(super::Ending::Ended) && queue.is_empty()
    }

    /// The weight that an output may yet take, and the least that a token weighs. A firing that passes it must be the last.
    pub fn room(&self, port: usize) -> (u64, u64) {
        let queue = &self.queues[self.ports.outputs[port].queue];
        let part = self.limits.bytes / self.ports.outputs.len() as u64;
        (queue.pause_above.saturating_sub(queue.weight()).min(part), queue.weigh(0))
    }

    /// Counts firings, which have read so many tokens of each input. This comes before their writes.
    pub fn note_firings(&mut self, firings: u32, read: &[u64]) {
        self.firings += firings;
        self.ports.note_batch(self.queues, firings, read);
    }

    /// Writes tokens of one length, which lie back to back.
    pub fn write(&mut self, port: usize, len: usize, count: usize, bytes: &[u8]) {
        let has_room = self.ports.write_copies(self.queues, port, len, count, bytes);
        self.allowance = if has_room { self.allowance - bytes.len() as i64 } else { 0 };
    }

    /// Ends the burst after its writes, since the firing after them has failed: see [`Ports::is_failing`].
    pub fn note_that_next_fails(&mut self) {
        (self.ports.is_failing, self.allowance) = (true, 0);
    }

    /// Says where the batch has failed, in place of its firings and writes: see [`Ports::failed_ahead`].
    pub fn note_failure(&mut self, ahead: u64) {
        self.ports.failed_ahead = ahead;
    }
}
