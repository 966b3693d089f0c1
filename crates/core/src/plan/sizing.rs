//! The capacities and windows with which a run's queues start.

use std::collections::BTreeMap;

use kahn_network::placement::Seat;

use super::Planner;
use super::footprint::largest_where;
use super::{Beyond, EndPlan, ShardPlan};
use crate::budget::discretionary;

/// Unstated capacities, if memory allows: a burst that stays in cache, and enough to cover a round trip.
const LOCAL_CAPACITY: u64 = 32 << 10;
const REMOTE_CAPACITY: u64 = 512 << 10;
/// A busy channel gets room for so many seconds of its traffic, up to so many bytes. Within a thread that makes
/// its bursts long, and between two it spares them running in step.
const BUSY_LOCAL: (f64, u64) = (300e-6, 128 << 10);
const BUSY_REMOTE: (f64, u64) = (30e-3, 16 << 20);
/// The most tokens in those remote capacities: for all of a writer's ports, but for each at least the second.
const WRITER_TOKENS: u64 = 1 << 18;
const PORT_TOKENS: u64 = 2048;

/// Tokens in flight wait in the writer's memory for its socket, so the writer sets the window and pays.
pub(super) fn agree_on_windows(shards: &mut BTreeMap<Seat, ShardPlan>) {
    let mut windows = vec![];
    for shard in shards.values_mut() {
        for end in &mut shard.ends {
            if let Beyond::Reader(reader) = end.beyond {
                let heaviest = end.footprint.sizes.heaviest();
                let window = std::mem::take(&mut end.share).max(heaviest);
                shard.windows += end.footprint.grant(window - heaviest);
                windows.push((reader, window));
            }
        }
        shard.reserved += shard.windows;
    }
    for (reader, agreed) in windows {
        let end =
            &mut shards.get_mut(&reader.seat).expect("every seat has a shard").ends[reader.index as usize];
        if let Beyond::Writer { window, .. } = &mut end.beyond {
            *window = agreed;
        }
    }
}

impl Planner<'_> {
    /// A writer's ports share its rate, so each of many needs fewer tokens to cover a round trip. Any more
    /// would only be seconds of work waiting, which hides from balancing where the work is going.
    fn deepest(&self, end: &EndPlan) -> u64 {
        let ports = self.graph.process(self.channel(end.channel).writer).outputs.len() as u64;
        (WRITER_TOKENS / ports).max(PORT_TOKENS) * end.footprint.sizes.heaviest()
    }

    /// Shares out the discretionary part of one worker's room: some for speed, most of the rest for stated capacities.
    /// Where that is too little the largest are cut down first; growth restores any that prove needed.
    /// A writer's end is given its window as a share, until [`agree_on_windows`].
    pub(super) fn size_queues(&self, mut shards: Vec<&mut ShardPlan>, room: u64) {
        let wish = |end: &EndPlan| {
            let heaviest = end.footprint.sizes.heaviest();
            let busy =
                |(seconds, most): (f64, u64)| most.min((self.channel(end.channel).traffic * seconds) as u64);
            let remote = || REMOTE_CAPACITY.max(2 * heaviest).max(busy(BUSY_REMOTE));
            match end.beyond {
                Beyond::Store { .. } | Beyond::Journal { .. } => None,
                Beyond::Reader(_) => Some((false, remote())),
                _ if let Some(stated) = self.channel(end.channel).capacity => Some((true, stated)),
                Beyond::Writer { .. } => Some((false, remote().min(self.deepest(end)))),
                Beyond::Nothing => Some((false, LOCAL_CAPACITY.max(busy(BUSY_LOCAL)))),
            }
        };
        let mut left = discretionary(room);
        for stated in [false, true] {
            let allowed = match (stated, self.job.options.detect) {
                (false, _) => (left / 2).min(room / 8),
                (true, true) => left / 4 * 3,
                // Nothing would restore a capacity that was cut down.
                (true, false) => room / 4 * 3,
            };
            let ends = shards.iter_mut().flat_map(|shard| &mut shard.ends);
            let mut ends: Vec<_> =
                ends.filter_map(|end| Some((wish(end).filter(|wish| wish.0 == stated)?.1, end))).collect();
            let cost = |level: u64| {
                ends.iter()
                    .map(|(wish, end)| end.footprint.grant(level.min(*wish)))
                    .fold(0, u64::saturating_add)
            };
            let highest = ends.iter().map(|(wish, _)| *wish).max().unwrap_or(0).min(1 << 50);
            let level = largest_where(highest, |level| cost(level) <= allowed);
            left = left.saturating_sub(cost(level));
            ends.iter_mut().for_each(|(wish, end)| end.share = level.min(*wish));
        }
    }
}
