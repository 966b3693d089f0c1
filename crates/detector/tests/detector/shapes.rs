//! Parts of networks.

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::finding::Activity;
use kahn_protocol::time::{NEVER, Time};

use crate::world::Step::*;
use crate::world::World;

impl World {
    /// A source of so many tokens, which then goes quiet.
    pub fn source(&mut self, worker: u32, tokens: u64) -> ChannelId {
        let output = self.channel(false);
        self.process(worker, &[Write(output, tokens)], &[Pause(Activity::Quiet, NEVER)]);
        output
    }

    /// A source of one token after each gap.
    pub fn paced(&mut self, worker: u32, gap: Time) -> ChannelId {
        let output = self.channel(false);
        self.process(worker, &[], &[Pause(Activity::Quiet, gap), Write(output, 1)]);
        output
    }

    pub fn sink(&mut self, worker: u32, input: ChannelId) -> ProcessId {
        self.process(worker, &[], &[Read(input, 1)])
    }

    /// Stages that pass tokens on, each on the worker given.
    pub fn line(&mut self, input: ChannelId, workers: impl IntoIterator<Item = u32>) -> ChannelId {
        let on_cycle = self.channels[input as usize].on_cycle;
        workers.into_iter().fold(input, |input, worker| {
            let output = self.channel(on_cycle);
            self.process(worker, &[], &[Read(input, 1), Write(output, 1)]);
            output
        })
    }

    pub fn fork(&mut self, worker: u32, input: ChannelId, on_cycle: bool) -> [ChannelId; 2] {
        let outputs = [self.channel(on_cycle), self.channel(on_cycle)];
        self.process(worker, &[], &[Read(input, 1), Write(outputs[0], 1), Write(outputs[1], 1)]);
        outputs
    }

    /// A stage that drops its first tokens.
    pub fn skip(&mut self, worker: u32, input: ChannelId, tokens: u64) -> ChannelId {
        let output = self.channel(self.channels[input as usize].on_cycle);
        self.process(worker, &[Read(input, tokens)], &[Read(input, 1), Write(output, 1)]);
        output
    }

    pub fn zip(&mut self, worker: u32, first: ChannelId, second: ChannelId) -> ChannelId {
        let output = self.channel(false);
        self.process(worker, &[], &[Read(first, 1), Read(second, 1), Write(output, 1)]);
        output
    }

    /// A fork on the first worker, one branch of which is so many tokens late. They meet on the third.
    pub fn uneven(&mut self, workers: [u32; 3], input: ChannelId, late_by: u64) -> ChannelId {
        let [early, late] = self.fork(workers[0], input, true);
        let late = self.skip(workers[1], late, late_by);
        self.zip(workers[2], late, early)
    }
}
