//! The counters that a shard reports once a second. They are summed by stage before they leave it, so what
//! they cost a worker or the leader doesn't depend on the number of processes.

use std::collections::BTreeMap;

use kahn_protocol::time::Time;
use kahn_protocol::usage::{KindUsage, StageId, StageUsage, Usage};

use super::channel::Far;
use super::{Shard, Wait};

/// The firings of one stage in one shard: all that is counted while processes run.
pub(super) struct Tally {
    pub stage: StageId,
    pub kind: String,
    pub firings: u64,
    pub nanoseconds: Time,
}

impl Shard {
    /// Its counters.
    pub fn usage(&self) -> Usage {
        let mut usage = Usage {
            shards: 1,
            shard_nanoseconds: self.started.map_or(0, |(_, at)| self.now - at),
            detector_nanoseconds: self.detector.nanoseconds,
            detector_bytes: self.detector.bytes,
            token_bytes: self.token_bytes,
            ..Usage::default()
        };
        for &Tally { stage, firings, nanoseconds, .. } in &self.tallies {
            usage.stages.insert(stage, StageUsage { firings, nanoseconds, ..StageUsage::default() });
        }
        self.count_processes(&mut usage.stages);
        let kinds = self.count_queues(&mut usage.stages);
        for (tally, queues) in self.tallies.iter().zip(kinds) {
            let lag_nanoseconds = usage.stages[&tally.stage].lag_nanoseconds.unwrap_or(0);
            let (firings, nanoseconds) = (tally.firings, tally.nanoseconds);
            let kind = KindUsage { firings, nanoseconds, lag_nanoseconds, ..queues };
            usage.kinds.entry(tally.kind.clone()).or_default().add(&kind);
        }
        usage
    }

    fn count_processes(&self, stages: &mut BTreeMap<StageId, StageUsage>) {
        for slot in &self.slots {
            let stage = stages.entry(self.tallies[slot.tally].stage).or_default();
            match slot.wait {
                Wait::Read(_) => stage.reading += 1,
                Wait::Write(end) if self.ends[end].is_channel() => {
                    stage.writing += 1;
                    stage.outputs.entry(self.ends[end].stages.1).or_default().full += 1;
                }
                Wait::Write(_) | Wait::Saving => stage.saving += 1,
                Wait::Over(_) => stage.ended += 1,
                Wait::Ready | Wait::Firing | Wait::Timer => {}
            }
            if slot.ports.inputs.is_empty() {
                stage.lag_nanoseconds = stage.lag_nanoseconds.max(self.lag(slot));
            }
        }
    }

    /// Also returns the sums of the queues that each tally's processes write.
    fn count_queues(&self, stages: &mut BTreeMap<StageId, StageUsage>) -> Vec<KindUsage> {
        let mut kinds = vec![KindUsage::default(); self.tallies.len()];
        for (end, queue) in self.ends.iter().zip(&self.queues) {
            let mut own = KindUsage { queued_bytes: queue.weight(), ..KindUsage::default() };
            let token_bytes = end.footprint.sizes.heaviest();
            if let Some(writer) = end.writer {
                own.written_bytes = queue.written_weight();
                own.capacity_bytes = (end.share.limit + end.far_share()).max(token_bytes);
                kinds[self.slots[writer].tally].add(&own);
            }
            let stage = stages.entry(end.stages.0).or_default();
            if end.is_channel() {
                let queues = stage.outputs.entry(end.stages.1).or_default();
                queues.written_bytes += own.written_bytes;
                queues.queued_bytes += own.queued_bytes;
                queues.capacity_bytes += own.capacity_bytes;
            } else if matches!(end.far, Far::Journal(_)) {
                let position =
                    end.reader.map_or(0, |source| self.slots[source].ports.source_position(&self.queues));
                *stage.fed_bytes.get_or_insert(0) += position * token_bytes;
            }
        }
        kinds
    }
}
