//! How long each sink's output takes over each hop, from its shard to the log.

use std::collections::{BTreeMap, VecDeque};

use kahn_network::ProcessId;
use kahn_protocol::delay::{Hop, Meter};
use kahn_protocol::ledger::Segment;
use kahn_protocol::plan::WorkerPlan;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::{StageId, Usage};

const HOPS: [Hop; 3] = [Hop::Held, Hop::Stored, Hop::Committed];
/// While so many of a sink's writes are timed in one hop, further ones are not.
const MOST_TIMED: usize = 16;

#[derive(Default)]
struct Passage {
    /// The sink's length after each write, and when that began the hop.
    open: VecDeque<(u64, Time)>,
    meter: Meter,
}

impl Passage {
    fn begin(&mut self, now: Time, length: u64) {
        if self.open.len() < MOST_TIMED {
            self.open.push_back((length, now));
        }
    }
}

pub(super) struct Delays {
    stages: BTreeMap<ProcessId, StageId>,
    /// For the sinks that have written.
    sinks: BTreeMap<ProcessId, [Passage; HOPS.len()]>,
}

fn seconds(from: Time, to: Time) -> f64 {
    to.saturating_sub(from) as f64 / SECOND as f64
}

impl Delays {
    pub fn new(plan: &WorkerPlan) -> Self {
        let stages = plan.shards.iter().flat_map(|shard| {
            shard.processes.iter().filter(|it| shard.is_sink(it)).map(|sink| (sink.id, sink.stage))
        });
        Self { stages: stages.collect(), sinks: BTreeMap::new() }
    }

    pub fn note_written(&mut self, now: Time, sink: ProcessId, length: u64) {
        self.sinks.entry(sink).or_default()[0].begin(now, length);
    }

    /// This output has ended a hop, and begins the next.
    pub fn note_passed(&mut self, now: Time, hop: Hop, Segment { sink, to, .. }: &Segment) {
        let (Some(passages), Some(index)) = (self.sinks.get_mut(sink), HOPS.iter().position(|&it| it == hop))
        else {
            return;
        };
        while let Some((length, since)) = passages[index].open.pop_front_if(|(length, _)| *length <= to.bytes)
        {
            passages[index].meter.note(now, 1, seconds(since, now), seconds(since, now));
            passages.get_mut(index + 1).into_iter().for_each(|next| next.begin(now, length));
        }
    }

    pub fn count(&self, now: Time, usage: &mut Usage) {
        for (sink, passages) in &self.sinks {
            for (hop, Passage { open, meter }) in HOPS.into_iter().zip(passages) {
                let delay = meter.read(now, open.front().map(|&(_, since)| seconds(since, now)));
                self.stages
                    .get(sink)
                    .zip(delay)
                    .inspect(|(stage, delay)| usage.add_delay(**stage, hop, delay));
            }
        }
    }
}
