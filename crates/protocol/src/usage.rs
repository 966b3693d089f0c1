//! The counters that a shard reports once a second, summed by stage.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use crate::delay::{Delay, Hop};
use crate::holdup::Holdups;
use crate::time::{SECOND, Time};

/// Rates and trends cover this long. It is longer than the observation's integration, so that its correlators never
/// seem idle.
pub const TREND_SPAN: Time = 14 * SECOND;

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
    /// The capacity that queues now have for speed, beyond what they started with or have grown to.
    pub slack_bytes: u64,
    /// The weight that queues now have on disks.
    pub spilled_bytes: u64,
    /// How long the first of those disks to fill will last, if one is filling.
    pub spill_seconds_left: Option<u64>,
    /// What a failure would cost, if the run raises floors.
    pub floors: Option<FloorUsage>,
    /// Why a backlog has long kept the job from taking a checkpoint. The leader adds this.
    pub no_checkpoint: Option<String>,
    /// For each live source that still reads, the offsets of its next token in its stream.
    pub next_tokens: BTreeMap<ProcessId, Range<u64>>,
    /// For each sink, the length of the output that it has handed over. The leader takes these out.
    pub written: BTreeMap<ProcessId, u64>,
    /// How saving keeps up. The leader adds this.
    pub saving: Option<Box<Saving>>,
    /// What it waits for. The leader adds this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holdups: Option<Box<Holdups>>,
    /// The recent delays, by stage.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub delays: BTreeMap<StageId, BTreeMap<Hop, Delay>>,
}

/// How a run's floors stand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FloorUsage {
    /// The most time that any shard has spent in firings since its floor.
    pub replay: Time,
    /// How many shards have no floor.
    pub missing: u32,
    /// How many have dropped tokens that a reader's floor needs.
    pub incomplete: u32,
    /// The most memory that floors and kept tokens take on any worker.
    pub bytes: u64,
}

impl FloorUsage {
    fn and(self, other: Self) -> Self {
        Self {
            replay: self.replay.max(other.replay),
            missing: self.missing + other.missing,
            incomplete: self.incomplete + other.incomplete,
            bytes: self.bytes.max(other.bytes),
        }
    }
}

/// How a run's output gets into the store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saving {
    /// How long the oldest output that is not saved has waited.
    pub wait: Time,
    /// For how long no sink has had a token, as far as this leader has seen.
    #[serde(default)]
    pub still: Time,
    /// How long ago the earlier reading was taken: [`TREND_SPAN`], unless the run or its leader is younger.
    pub span: Time,
    /// The wait then.
    pub earlier_wait: Time,
    /// What each sink had saved then, by its number.
    pub earlier_saved: BTreeMap<ProcessId, u64>,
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
    /// Whether any of them is a paced source, even one that has ended.
    pub is_paced: bool,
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
    /// How many have their reader waiting.
    pub empty: u32,
    /// How many of those readers have another of them too.
    pub joined: u32,
    /// The longest of their backlogs.
    pub backlog: Backlog,
    /// The same, of those whose reader has not waited for seconds.
    pub busy_backlog: Backlog,
}

/// Three measures of the wait of the tokens in a queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// Their part of all that has been written since the job first started.
    pub part: f32,
    /// How long they will take at their reader's recent pace.
    pub seconds: f32,
    /// How long the oldest has been there. After an outage it was due much earlier.
    pub least_seconds: f32,
}

impl Backlog {
    /// The greater of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            part: self.part.max(other.part),
            seconds: self.seconds.max(other.seconds),
            least_seconds: self.least_seconds.max(other.least_seconds),
        }
    }

    /// Their wait, if the whole stream stands for so many seconds. Either of the first two may be far too much.
    pub fn wait(self, stream_seconds: f64) -> f64 {
        f64::from(self.seconds).min(f64::from(self.part) * stream_seconds).max(self.least_seconds.into())
    }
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
        self.slack_bytes += other.slack_bytes;
        self.spilled_bytes += other.spilled_bytes;
        self.floors = self.floors.into_iter().chain(other.floors).reduce(FloorUsage::and);
        self.next_tokens.extend(other.next_tokens.clone());
        self.written.extend(&other.written);
        self.spill_seconds_left = self.spill_seconds_left.into_iter().chain(other.spill_seconds_left).min();
        for (&stage, delays) in &other.delays {
            delays.iter().for_each(|(&hop, delay)| self.add_delay(stage, hop, delay));
        }
    }

    /// Adds the delays of more of a stage's processes.
    pub fn add_delay(&mut self, stage: StageId, hop: Hop, delay: &Delay) {
        self.delays.entry(stage).or_default().entry(hop).and_modify(|sum| sum.add(delay)).or_insert(*delay);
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
    /// Adds the counters of more processes.
    pub fn add(&mut self, other: &Self) {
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
        self.is_paced |= other.is_paced;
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
            sum.empty += queues.empty;
            sum.joined += queues.joined;
            sum.backlog = sum.backlog.max(queues.backlog);
            sum.busy_backlog = sum.busy_backlog.max(queues.busy_backlog);
        }
    }
}
