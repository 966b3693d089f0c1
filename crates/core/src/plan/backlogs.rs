//! Restoring a checkpoint whose backlogs don't fit in memory, onto the disks of their readers' workers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::checkpoint::TokenSpan;
use kahn_protocol::plan::{Beyond, WorkerPlan};

use super::memory::{footprint, lasting_memory, reservations};
use super::packing::{Load, Packings, Rooms, Unit};
use super::planner::Weights;
use super::{Layout, Planner};

/// Files take more than their tokens weigh, by up to one of so many parts.
const OVERHEAD_PARTS: u64 = 8;
/// Packing only guesses at the memory that is left for backlogs. So many of its results are planned, for each guess.
const MOST_PACKINGS: usize = 4;

struct Backlog {
    channel: ChannelId,
    reader: ProcessId,
    heaviest_piece: u64,
    /// The weight for which its queue needs memory, if it is on a disk.
    in_memory: u64,
    load: Load,
}

/// The backlogs of a group, or of a process that is in none, with the largest first.
type Together = Vec<Backlog>;

impl Planner<'_> {
    /// Starts from the places that memory alone would give, and moves the readers whose backlogs don't fit there.
    pub(super) fn plan_on_disks(&self, wish: Option<&[Slot]>) -> Option<(Layout, Vec<WorkerPlan>)> {
        let sets = self.hosts.iter().any(|host| host.disk > 0).then(|| self.backlogs())?;
        let all = Vec::from_iter(sets.iter().flatten());
        let least = (!all.is_empty()).then(|| self.restoring(&all))?;
        let usual =
            Vec::from_iter(self.plan_restoring(wish, &least).ok()?.0.places.iter().map(|place| place.slot));
        let worker = |set: &Together| usual[set[0].reader as usize].worker as usize;
        let staying = Vec::from_iter(sets.iter().map(worker));
        let packings = |memory: Vec<u64>| {
            let memory = self.with_tokens(memory, &least);
            let mut of_groups = BTreeMap::<&str, u64>::new();
            for (process, bytes) in self.graph.processes.iter().zip(&memory) {
                process.group.iter().for_each(|group| *of_groups.entry(group).or_default() += bytes);
            }
            let unit = |set: &Together| Unit {
                memory: self
                    .group(set[0].reader)
                    .map_or(memory[set[0].reader as usize], |group| of_groups[group]),
                loads: set.iter().map(|backlog| backlog.load).collect(),
                usual: worker(set),
            };
            Packings::new(sets.iter().map(unit).collect(), Rooms::new(self.hosts)).take(MOST_PACKINGS)
        };
        let guesses = [reservations(self.graph, true), lasting_memory(self.graph)];
        self.plan_packed(&sets, &staying, Some(&usual)).or_else(|| {
            guesses.into_iter().flat_map(packings).find_map(|workers| self.plan_packed(&sets, &workers, None))
        })
    }

    /// Whether the checkpoint has more tokens than the memory of these workers could ever have held.
    pub fn needs_disks(&self, memory: impl Iterator<Item = u64> + Clone) -> bool {
        let weights = self.restored_weights();
        weights.values().copied().max() > memory.clone().max() || weights.values().sum::<u64>() > memory.sum()
    }

    /// Goes on from advice about memory, if larger disks would do instead.
    pub(super) fn disk_advice(&self) -> String {
        let sets = self.backlogs();
        let all = Vec::from_iter(sets.iter().flatten());
        if all.is_empty() || self.plan_restoring(None, &self.restoring(&all)).is_err() {
            return String::new();
        }
        let bytes = ByteSize(all.iter().map(|backlog| backlog.load.disk).sum());
        format!(", or a --disk with room for the {bytes} of its checkpoint's backlogs")
    }

    /// Gives each set to its worker. A backlog for which that one's disk has no room is restored into memory.
    fn plan_packed(
        &self,
        sets: &[Together],
        workers: &[usize],
        wish: Option<&[Slot]>,
    ) -> Option<(Layout, Vec<WorkerPlan>)> {
        let mut rooms = Rooms::new(self.hosts);
        let (mut on_disks, mut bound) = (vec![], vec![None; self.graph.processes.len()]);
        for (set, &worker) in sets.iter().zip(workers) {
            bound[set[0].reader as usize] = Some(worker);
            on_disks.extend(set.iter().filter(|backlog| rooms.take_disk(worker, backlog.load)));
        }
        let (layout, mut plans) =
            Planner { bound: &bound, ..*self }.plan_restoring(wish, &self.restoring(&on_disks)).ok()?;
        let chunks =
            BTreeMap::from_iter(on_disks.iter().map(|backlog| (backlog.channel, backlog.heaviest_piece)));
        let ends = plans.iter_mut().flat_map(|plan| &mut plan.shards).flat_map(|shard| &mut shard.ends);
        for end in ends.filter(|end| matches!(end.beyond, Beyond::Nothing | Beyond::Writer { .. })) {
            end.restored_chunk = chunks.get(&end.channel).copied().unwrap_or(0);
        }
        Some((layout, plans))
    }

    /// The weights that need memory, if these go to disks.
    fn restoring(&self, on_disks: &[&Backlog]) -> Weights {
        let mut restored = self.restored_weights();
        restored
            .extend(on_disks.iter().map(|backlog| ((backlog.channel, backlog.reader), backlog.in_memory)));
        restored
    }

    fn group(&self, process: ProcessId) -> Option<&str> {
        self.graph.process(process).group.as_deref()
    }

    /// Those that would take less memory on a disk, in sets that share a worker, with the largest set first.
    fn backlogs(&self) -> Vec<Together> {
        let mut spans = BTreeMap::<ChannelId, Vec<&TokenSpan>>::new();
        for piece in self.pieces {
            if let Some(span) =
                piece.tokens.as_ref().filter(|span| self.channel(span.channel).reader == piece.process)
            {
                spans.entry(span.channel).or_default().push(span);
            }
        }
        let backlog = |(channel, mut spans): (ChannelId, Vec<&TokenSpan>)| {
            spans.sort_by_key(|span| span.indexes.start);
            let follow_on = spans.windows(2).all(|two| two[0].indexes.end == two[1].indexes.start);
            let (footprint, weights) =
                (footprint(self.channel(channel), true, true), spans.iter().map(|span| span.weight));
            let (weight, heaviest_piece) =
                (weights.clone().sum::<u64>(), weights.fold(footprint.sizes.heaviest(), u64::max));
            let in_memory = footprint.least_to_spill(heaviest_piece) + footprint.write_weight();
            let load = Load {
                disk: weight + weight / OVERHEAD_PARTS,
                or_memory: footprint.grant_to_hold(weight).saturating_sub(footprint.grant_to_hold(in_memory)),
            };
            let reader = self.channel(channel).reader;
            (follow_on && in_memory < weight).then_some(Backlog {
                channel,
                reader,
                heaviest_piece,
                in_memory,
                load,
            })
        };
        let mut backlogs = Vec::from_iter(spans.into_iter().filter_map(backlog));
        backlogs.sort_by_key(|backlog| Reverse(backlog.load.disk));
        let mut sets = BTreeMap::<Result<&str, ProcessId>, Together>::new();
        for backlog in backlogs {
            sets.entry(self.group(backlog.reader).ok_or(backlog.reader)).or_default().push(backlog);
        }
        let mut sets = Vec::from_iter(sets.into_values());
        sets.sort_by_cached_key(|set| Reverse(set.iter().map(|backlog| backlog.load.disk).sum::<u64>()));
        sets
    }
}
