//! Copies of a process's queues, on which it can fire and leave the real ones as they are.

use super::{InputPort, Ports, Queue, TokenSizes};

/// What a process has read and written here counts only once it is [taken over](StandIns::take_over).
#[derive(Debug)]
pub struct StandIns {
    /// The ports for these queues.
    pub ports: Ports,
    /// The outputs', and then the inputs'.
    pub queues: Vec<Queue>,
}

impl StandIns {
    /// Each input gets the tokens that so many firings could read, but none from any index that `until` has for it. It gets more than
    /// one firing's only up to `weight`.
    pub fn new(real: &Ports, queues: &[Queue], until: &[u64], firings: u32, weight: u64) -> Self {
        let (ports, mut copies) = real.detached_outputs();
        for (copy, port) in copies.iter_mut().zip(&real.outputs) {
            copy.pause_above = queues[port.queue].pause_above.saturating_sub(queues[port.queue].weight());
        }
        let mut inputs = vec![];
        for (port, &until) in real.inputs.iter().zip(until.iter().chain(std::iter::repeat(&u64::MAX))) {
            let (queue, each) = (&queues[port.queue], port.most_tokens());
            let end = until.min(queue.head() + u64::from(firings) * u64::from(each));
            let mut copy = Queue::new(TokenSizes { largest: 0, uniform: false });
            copy.drop_below(queue.head());
            copy.resume_at(queue.head());
            copy.push_batch(queue.copy(queue.head(), end, each.into(), weight));
            if let Some(ending) = queue.ending().filter(|_| copy.pushed() >= queue.pushed()) {
                copy.end(ending);
            }
            inputs.push(InputPort::new(copies.len(), each));
            copies.push(copy);
        }
        Self { ports: Ports::new(inputs, ports.outputs), queues: copies }
    }

    /// By input, the index below which tokens are here, or have been read here.
    pub fn offered(&self) -> impl Iterator<Item = u64> {
        self.inputs().iter().map(|copy| copy.pushed().max(copy.head()))
    }

    fn inputs(&self) -> &[Queue] {
        &self.queues[self.ports.outputs.len()..]
    }

    /// Whether the real queues still have at hand all that was read here.
    pub fn fit(&self, real: &Ports, queues: &[Queue]) -> bool {
        let real = real.inputs.iter().map(|port| &queues[port.queue]);
        real.zip(self.inputs()).all(|(queue, copy)| copy.head() <= queue.head() + queue.readable())
    }

    /// Does to the real queues what was done here. They must [fit](StandIns::fit).
    pub fn take_over(&mut self, real: &mut Ports, queues: &mut [Queue]) {
        let written = real.first_output_position(queues);
        for (port, copy) in self.inputs().iter().enumerate() {
            real.consume_below(queues, port, copy.head());
            let queue = &mut queues[real.inputs[port].queue];
            queue.want_below(copy.wanted());
            copy.written_at_end().into_iter().for_each(|more| queue.note_end_seen(written + more));
        }
        real.take_writes(queues, &mut self.ports, &mut self.queues);
    }
}
