//! Checking the replay of a sink that may write outside the store.
//!
//! What such a sink has written cannot be compared with anything. But it is fixed by the tokens that the sink has
//! read, so their positions and checksum go to the log, as a stored sink's bytes do. A restored sink's tokens are
//! summed just before it fires, and must give that checksum at those positions.
//!
//! A user's sink has them logged *before* it reads them: see `permits`.

use kahn_network::ProcessId;
use kahn_process::engine::Queue;
use kahn_protocol::ledger::Consumed;

use super::outside::Diverged;
use super::permits::Permitted;
use super::{Channels, Far};
use crate::index::QueueIndex;

/// The checksum of all that one sink has read since its job began.
pub(super) struct InputSum {
    sink: ProcessId,
    /// By port: the queue, and the index below which its tokens are in `sum`.
    pub inputs: Vec<(QueueIndex, u64)>,
    sum: u64,
    /// What the log has, less what has been read again, until the sink has caught up with it.
    pub logged: Option<Consumed>,
    has_fired: bool,
    /// Set if it reads only what the log has.
    pub permitted: Option<Permitted>,
}

fn checksum(port: usize, queue: &Queue, from: u64, to: u64) -> u64 {
    queue.checksum(from..to).wrapping_mul(2 * port as u64 + 1)
}

impl InputSum {
    pub fn new(sink: ProcessId, inputs: &[u32], logged: Option<Consumed>) -> Self {
        let inputs = inputs.iter().map(|&queue| (QueueIndex::from_raw(queue), 0)).collect();
        Self { sink, inputs, sum: 0, logged, has_fired: false, permitted: None }
    }

    fn is_behind(&self, logged: &Consumed) -> bool {
        self.lack(logged) > 0
    }

    fn lack(&self, logged: &Consumed) -> u64 {
        let lacks = self
            .inputs
            .iter()
            .zip(&logged.positions)
            .map(|(&(_, summed), position)| position.saturating_sub(summed));
        lacks.fold(0, u64::saturating_add)
    }

    /// All that is summed, or that the log has.
    pub fn claim(&self) -> Consumed {
        let logged = |port: usize| self.logged.as_ref().map_or(0, |logged| logged.positions[port]);
        Consumed {
            positions: self
                .inputs
                .iter()
                .enumerate()
                .map(|(port, &(_, summed))| summed.max(logged(port)))
                .collect(),
            checksum: self.sum.wrapping_add(self.logged.as_ref().map_or(0, |logged| logged.checksum)),
        }
    }

    /// Leaves out the tokens that are summed but not yet read.
    pub fn consumed(&self, queues: &[Queue]) -> Consumed {
        let mut consumed = Consumed { positions: vec![], checksum: self.sum };
        for (port, &(index, summed)) in self.inputs.iter().enumerate() {
            let queue = &queues[index.index()];
            consumed.positions.push(queue.head());
            consumed.checksum = consumed.checksum.wrapping_sub(checksum(port, queue, queue.head(), summed));
        }
        consumed
    }
}

impl Channels {
    pub(super) fn input_sum(&mut self, output: QueueIndex) -> &mut Option<Box<InputSum>> {
        let Far::Store(sink) = &mut self.ends[output].far else { panic!("only a sink has output") };
        &mut sink.input_sum
    }

    /// Goes on from a snapshot, whose inputs are in place. With no sum, the checking begins anew if the log has none either.
    pub(super) fn restore_input_sum(&mut self, output: QueueIndex, sum: Option<u64>) {
        let Some(mut input) = self.input_sum(output).take() else { return };
        let Some(sum) = sum.or(input.logged.is_none().then_some(0)) else { return };
        input.inputs.iter_mut().for_each(|(queue, summed)| *summed = self.queues[*queue].head());
        input.logged = input.logged.take().filter(|logged| input.is_behind(logged));
        input.logged.iter_mut().for_each(|logged| logged.checksum = logged.checksum.wrapping_sub(sum));
        input.sum = sum;
        *self.input_sum(output) = Some(input);
    }

    /// Sums all that a sink could read in so many firings. Returns whether it is a sink that is checked.
    pub fn sum_input(&mut self, output: QueueIndex, firings: u32) -> Result<bool, Diverged> {
        self.sum_ahead(output, |_, read_tokens| u64::from(firings) * read_tokens)
    }

    /// The same for some of each input's next tokens, given its port and the most that a firing reads there.
    pub(super) fn sum_ahead(
        &mut self,
        output: QueueIndex,
        most: impl Fn(usize, u64) -> u64,
    ) -> Result<bool, Diverged> {
        let Some(mut input) = self.input_sum(output).take() else { return Ok(false) };
        for (port, (index, summed)) in input.inputs.iter_mut().enumerate() {
            let (queue, footprint) = (&self.queues[*index], self.ends[*index].footprint);
            let most = most(port, footprint.read_tokens.into());
            let (from, to) = (*summed, queue.head() + queue.readable().min(most));
            if from < to {
                input.sum = input.sum.wrapping_add(checksum(port, queue, from, to));
                if let Some(logged) = &mut input.logged {
                    let again = checksum(port, queue, from, to.min(logged.positions[port]));
                    logged.checksum = logged.checksum.wrapping_sub(again);
                }
                *summed = to;
            }
        }
        if let Some(logged) = input.logged.as_ref().filter(|logged| !input.is_behind(logged)) {
            if logged.checksum != 0 {
                return Err(Diverged);
            }
            input.logged = None;
        }
        input.has_fired = true;
        *self.input_sum(output) = Some(input);
        Ok(true)
    }

    /// Takes the tokens that a sink has not read out of its sum again, since they may be about to leave memory.
    pub fn unsum_input(&mut self, output: QueueIndex) {
        let Some(mut input) = self.input_sum(output).take() else { return };
        if input.permitted.is_some() {
            // The log may have all of them, and must never be told less.
            let Consumed { positions, checksum } = input.claim();
            input.logged = Some(Consumed { positions, checksum: checksum.wrapping_sub(input.sum) });
        }
        for (port, (index, summed)) in input.inputs.iter_mut().enumerate() {
            let queue = &self.queues[*index];
            let (from, to) =
                (queue.head().min(*summed), std::mem::replace(summed, queue.head().min(*summed)));
            input.sum = input.sum.wrapping_sub(checksum(port, queue, from, to));
            if let Some(logged) = &mut input.logged {
                let again = checksum(port, queue, from, to.min(logged.positions[port]));
                logged.checksum = logged.checksum.wrapping_add(again);
            }
        }
        *self.input_sum(output) = Some(input);
    }

    /// How far each checked sink has read, if it has fired since the last call and is past its replay.
    pub fn take_consumed(&mut self) -> Vec<(ProcessId, Consumed)> {
        let mut consumed = vec![];
        for &output in &self.checked_sinks {
            if let Far::Store(sink) = &mut self.ends[output].far
                && let Some(input) = &mut sink.input_sum
                && std::mem::take(&mut input.has_fired)
                && input.logged.is_none()
                && input.permitted.is_none()
                && self.queues[output].ending().is_none()
            {
                consumed.push((input.sink, input.consumed(&self.queues.raw)));
            }
        }
        consumed
    }

    pub fn checked_sinks(&self) -> usize {
        self.checked_sinks.len()
    }

    /// If this is a checked sink's output: the tokens that it read in an earlier run, and has yet to read again.
    pub fn input_to_replay(&self, output: QueueIndex) -> u64 {
        let input = self.ends[output].sink().and_then(|sink| sink.input_sum.as_ref());
        let input = input.filter(|_| self.queues[output].ending().is_none());
        input.and_then(|input| Some(input.lack(input.logged.as_ref()?).max(1))).unwrap_or(0)
    }

    /// Whether any checked sink has some.
    pub fn is_input_replaying(&self) -> bool {
        self.checked_sinks.iter().any(|&output| self.input_to_replay(output) > 0)
    }
}
