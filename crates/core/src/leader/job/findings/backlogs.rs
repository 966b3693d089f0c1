//! The largest queues that a run has grown, and their cycles, for reports that no probe brings.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::finding::Grew;
use kahn_protocol::ledger::{EventKind, WorkerId};

use super::describe::Describer;

const KEPT_FOR_A_WORKER: usize = 8;

/// By worker, the largest first: a channel with an end there, its capacity, and the cycle for which it last grew.
#[derive(Default)]
pub(in crate::leader::job) struct Backlogs(BTreeMap<WorkerId, Vec<(ChannelId, u64, Vec<ProcessId>)>>);

impl Backlogs {
    pub fn note(&mut self, describe: &Describer, grew: &Grew) {
        let channel = describe.graph.channel(grew.channel);
        for end in [channel.writer, channel.reader] {
            let largest = self.0.entry(describe.roster.host_of(end).id).or_default();
            largest.retain(|(known, ..)| *known != grew.channel);
            let rank = largest.partition_point(|(_, capacity, _)| *capacity >= grew.to);
            if rank < KEPT_FOR_A_WORKER {
                largest.insert(rank, (grew.channel, grew.to, grew.cycle.clone()));
                largest.truncate(KEPT_FOR_A_WORKER);
            }
        }
    }

    /// The largest on a worker.
    pub fn largest(&self, worker: WorkerId) -> Option<&(ChannelId, u64, Vec<ProcessId>)> {
        self.0.get(&worker)?.first()
    }

    /// If the cycle for which the queue grew is not known, it names the queue's two ends.
    pub fn spill_event(&self, describe: &Describer, id: ChannelId) -> EventKind {
        let channel = describe.graph.channel(id);
        let largest = self.0.get(&describe.roster.host_of(channel.reader).id);
        let known = largest.into_iter().flatten().find(|(known, ..)| *known == id);
        let cycle = describe.names(known.map_or(&[channel.writer, channel.reader], |(.., cycle)| cycle));
        EventKind::Spill { channel: describe.graph.channel_name(id), cycle }
    }
}
