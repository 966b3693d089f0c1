//! Restoring a checkpoint whose backlogs don't fit in memory, onto the disks of their readers' workers.

use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_network::placement::{Host, Slot};
use kahn_protocol::checkpoint::TokenSpan;
use kahn_protocol::plan::{Beyond, WorkerPlan};

use super::memory::footprint;
use super::{Layout, Planner};

/// Files take more than their tokens weigh, by up to one of so many parts.
const OVERHEAD_PARTS: u64 = 8;

struct Backlog {
    /// Its room on a disk.
    bytes: u64,
    heaviest_piece: u64,
    /// The weight for which its queue needs memory.
    in_memory: u64,
}

impl Planner<'_> {
    pub(super) fn plan_on_disks(&self, wish: Option<&[Slot]>) -> Option<(Layout, Vec<WorkerPlan>)> {
        let most = self.hosts.iter().map(|host| host.disk).max().filter(|&most| most > 0)?;
        let (backlogs, mut restored) = (self.backlogs(), self.restored_weights());
        let reader = |channel: ChannelId| self.channel(channel).reader;
        let largest = backlogs.values().map(|backlog| backlog.bytes).max()?;
        restored.extend(backlogs.iter().map(|(&id, backlog)| ((id, reader(id)), backlog.in_memory)));
        let disks_suffice = |(layout, _): &(Layout, Vec<WorkerPlan>)| {
            let mut taken = vec![0; self.hosts.len()];
            for (&channel, backlog) in &backlogs {
                taken[layout.places[reader(channel) as usize].slot.worker as usize] += backlog.bytes;
            }
            taken.iter().zip(self.hosts).all(|(&taken, host)| taken <= host.disk)
        };
        // Placement knows only of memory, so it is then kept from the workers with too little disk.
        let on_those_with = |disk: u64| {
            let host =
                |host: &Host| Host { memory: if host.disk < disk { 0 } else { host.memory }, ..host.clone() };
            let hosts = Vec::from_iter(self.hosts.iter().map(host));
            Planner { hosts: &hosts, ..*self }.plan_restoring(wish, &restored).ok().filter(disks_suffice)
        };
        let (layout, mut plans) = [0, largest, most].into_iter().find_map(on_those_with)?;
        let ends = plans.iter_mut().flat_map(|plan| &mut plan.shards).flat_map(|shard| &mut shard.ends);
        for end in ends.filter(|end| matches!(end.beyond, Beyond::Nothing | Beyond::Writer { .. })) {
            end.restored_chunk = backlogs.get(&end.channel).map_or(0, |backlog| backlog.heaviest_piece);
        }
        Some((layout, plans))
    }

    /// Those that would take less memory on a disk.
    fn backlogs(&self) -> BTreeMap<ChannelId, Backlog> {
        let mut spans = BTreeMap::<ChannelId, Vec<&TokenSpan>>::new();
        for piece in self.pieces {
            if let Some(span) =
                piece.tokens.as_ref().filter(|span| self.channel(span.channel).reader == piece.process)
            {
                spans.entry(span.channel).or_default().push(span);
            }
        }
        let backlog = |(id, mut spans): (ChannelId, Vec<&TokenSpan>)| {
            spans.sort_by_key(|span| span.indexes.start);
            let follow_on = spans.windows(2).all(|two| two[0].indexes.end == two[1].indexes.start);
            let (footprint, weights) =
                (footprint(self.channel(id), true, true), spans.iter().map(|span| span.weight));
            let (weight, heaviest_piece) =
                (weights.clone().sum::<u64>(), weights.fold(footprint.sizes.heaviest(), u64::max));
            let in_memory = footprint.least_to_spill(heaviest_piece) + footprint.write_weight();
            let backlog = Backlog { bytes: weight + weight / OVERHEAD_PARTS, heaviest_piece, in_memory };
            (follow_on && in_memory < weight).then_some((id, backlog))
        };
        spans.into_iter().filter_map(backlog).collect()
    }
}
