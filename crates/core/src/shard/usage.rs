//! The counters that a shard reports once a second. They are summed by stage before they leave it, so what
//! they cost a worker or the leader doesn't depend on the number of processes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::channel::Far;
use super::{Shard, Wait};
use crate::time::Time;

/// A stage's index in [`Stages::readable`](kahn_network::Stages::readable).
pub type StageId = u32;

/// Counters since the start of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// By kind.
    pub kinds: BTreeMap<String, KindUsage>,
    /// By stage.
    pub stages: BTreeMap<StageId, StageUsage>,
    /// How many shards have counted.
    pub shards: u32,
    /// The sum of the times for which they had run. Rates need it, as shards report at different moments.
    pub shard_nanoseconds: Time,
    /// Time spent looking for deadlocks.
    pub detector_nanoseconds: Time,
    /// Bytes of the detector's messages to other workers.
    pub detector_bytes: u64,
    /// Bytes of tokens sent to other workers.
    pub token_bytes: u64,
}

/// Counters for the processes of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KindUsage {
    /// Firings.
    pub firings: u64,
    /// Time spent in them, by the clock.
    pub nanoseconds: Time,
    /// Weight written.
    pub written_bytes: u64,
    /// Weight now in the queues that they write, on their own workers.
    pub queued_bytes: u64,
    /// The capacity of those queues.
    pub capacity_bytes: u64,
    /// How far the latest of them, if paced, is behind its clock.
    pub lag_nanoseconds: Time,
}

/// Counters for the processes of one stage.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StageUsage {
    /// Firings.
    pub firings: u64,
    /// Time spent in them, by the clock.
    pub nanoseconds: Time,
    /// How many wait for a token.
    pub reading: u32,
    /// How many wait for room in a queue.
    pub writing: u32,
    /// How many wait for the store.
    pub saving: u32,
    /// How many will never fire again.
    pub ended: u32,
    /// How far the latest of them is behind its clock, if any is paced.
    pub lag_nanoseconds: Option<Time>,
    /// How much of their journals they have read since the job first started, if they are live sources.
    pub fed_bytes: Option<u64>,
    /// The channels that they write, by the readers' stage.
    pub outputs: BTreeMap<StageId, QueueUsage>,
}

/// Counters for the channels from one stage to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct QueueUsage {
    /// Weight written.
    pub written_bytes: u64,
    /// Weight now queued, at either end.
    pub queued_bytes: u64,
    /// Their capacity.
    pub capacity_bytes: u64,
    /// How many have their writer waiting.
    pub full: u32,
}

impl Usage {
    /// Adds another shard's or worker's counters.
    pub fn add(&mut self, other: &Usage) {
        other.kinds.iter().for_each(|(kind, usage)| self.kinds.entry(kind.clone()).or_default().add(usage));
        other.stages.iter().for_each(|(&stage, usage)| self.stages.entry(stage).or_default().add(usage));
        self.shards += other.shards;
        self.shard_nanoseconds += other.shard_nanoseconds;
        self.detector_nanoseconds += other.detector_nanoseconds;
        self.detector_bytes += other.detector_bytes;
        self.token_bytes += other.token_bytes;
    }

    /// For how long the counters have been counting, on average.
    pub fn mean_nanoseconds(&self) -> Time {
        self.shard_nanoseconds / Time::from(self.shards.max(1))
    }

    /// How far the latest paced source is behind its clock, if one still runs.
    pub fn lag_nanoseconds(&self) -> Option<Time> {
        self.stages.values().filter_map(|stage| stage.lag_nanoseconds).max()
    }

    /// How much of their journals the live sources have read, if there are any.
    pub fn fed_bytes(&self) -> Option<u64> {
        self.stages.values().filter_map(|stage| stage.fed_bytes).reduce(u64::saturating_add)
    }
}

impl<'a> std::iter::Sum<&'a Usage> for Usage {
    fn sum<I: Iterator<Item = &'a Usage>>(parts: I) -> Self {
        let mut total = Self::default();
        parts.for_each(|part| total.add(part));
        total
    }
}

impl KindUsage {
    fn add(&mut self, other: &Self) {
        self.firings += other.firings;
        self.nanoseconds += other.nanoseconds;
        self.written_bytes += other.written_bytes;
        self.queued_bytes += other.queued_bytes;
        self.capacity_bytes += other.capacity_bytes;
        self.lag_nanoseconds = self.lag_nanoseconds.max(other.lag_nanoseconds);
    }
}

impl StageUsage {
    fn add(&mut self, other: &Self) {
        self.firings += other.firings;
        self.nanoseconds += other.nanoseconds;
        self.reading += other.reading;
        self.writing += other.writing;
        self.saving += other.saving;
        self.ended += other.ended;
        self.lag_nanoseconds = self.lag_nanoseconds.max(other.lag_nanoseconds);
        if let Some(bytes) = other.fed_bytes {
            *self.fed_bytes.get_or_insert(0) += bytes;
        }
        for (&reader, queues) in &other.outputs {
            let sum = self.outputs.entry(reader).or_default();
            sum.written_bytes += queues.written_bytes;
            sum.queued_bytes += queues.queued_bytes;
            sum.capacity_bytes += queues.capacity_bytes;
            sum.full += queues.full;
        }
    }
}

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
