//! Stopping the processes that can no longer matter to any sink.

use std::collections::BTreeMap;

use kahn_network::{Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::lives::Epoch;
use kahn_protocol::time::{MILLISECOND, NEVER, Time};

const DELAY: Time = 50 * MILLISECOND;

pub(super) struct Pruning {
    is_over: Vec<bool>,
    due: Time,
}

impl Pruning {
    pub fn new(processes: usize) -> Self {
        Self { is_over: vec![false; processes], due: 0 }
    }

    pub fn note_over(&mut self, now: Time, processes: &[ProcessId]) {
        processes.iter().for_each(|&process| self.is_over[process as usize] = true);
        self.due = self.due.min(now + DELAY);
    }

    pub fn has_endings(&self) -> bool {
        self.is_over.contains(&true)
    }

    pub fn revive(&mut self, processes: &[ProcessId]) {
        processes.iter().for_each(|&process| self.is_over[process as usize] = false);
    }

    /// The running processes from which no running sink can be reached. Shards stop these by themselves,
    /// except on a loop, whose members keep each other's outputs open.
    fn useless(&self, graph: &Graph) -> Vec<ProcessId> {
        let mut is_settled = self.is_over.clone();
        let mut reached: Vec<usize> =
            (0..is_settled.len()).filter(|&id| graph.processes[id].role == Role::Sink).collect();
        while let Some(id) = reached.pop() {
            if !std::mem::replace(&mut is_settled[id], true) {
                let inputs = graph.processes[id].inputs.iter();
                reached.extend(inputs.map(|&input| graph.channels[input as usize].writer as usize));
            }
        }
        (0..).zip(is_settled).filter(|(_, is_settled)| !is_settled).map(|(id, _)| id).collect()
    }

    /// The processes to stop now. A life after this epoch may have yet to write what those that are over have read.
    pub fn due(&mut self, now: Time, graph: &Graph, epoch: Epoch) -> BTreeMap<ProcessId, Epoch> {
        if now < self.due {
            return BTreeMap::new();
        }
        self.due = NEVER;
        self.useless(graph).into_iter().map(|id| (id, epoch)).collect()
    }
}
