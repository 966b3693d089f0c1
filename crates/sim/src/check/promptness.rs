//! The five-second promises, which hold while nothing is wrong with the cluster.

use std::ops::Range;

use kahn_core::budget::Budget;
use kahn_core::shard::WaitView;
use kahn_core::time::{SECOND, Time};
use kahn_network::ProcessId;

use super::Checker;
use super::picture::Picture;

const DEADLOCK_LIMIT: Time = 5 * SECOND;
/// Five seconds, and time for the last inquiry and for the log.
const STALL_LIMIT: Time = 6 * SECOND;

/// By then a user has read the stall's report, and acts on it.
const USER_PATIENCE: Time = 15 * SECOND;

impl Checker<'_> {
    pub fn note_firing(&mut self, span: Range<Time>) {
        if span.end - span.start >= SECOND / 2 {
            self.naps = span.start..span.end.max(self.naps.end);
        }
    }

    pub fn audit(&mut self, now: Time, calm_since: Time) {
        let (run, graph) = (self.job().run, &self.scenario.graph);
        let Some(picture) = self.runs.get_mut(&run).filter(|picture| picture.is_running()) else { return };
        check_budgets(picture);

        let is_waiting =
            |&sink: &ProcessId| !matches!(picture.processes[sink as usize].wait, WaitView::Over(_));
        let chains: Vec<_> = graph.sinks().filter(is_waiting).map(|sink| picture.chain(sink)).collect();
        for chain in &chains {
            let moved_at = |&process: &ProcessId| picture.processes[process as usize].moved_at;
            let (sink, still_since) =
                (&graph.process(chain[0]).name, chain.iter().map(moved_at).fold(calm_since, Time::max));
            let is_reported = self.stalls.get(sink).is_some_and(|&at| at >= moved_at(&chain[0]));
            let is_overdue = now >= still_since.max(self.naps.start) + STALL_LIMIT;
            assert!(is_reported || !is_overdue, "{sink} waits in silence: {chain:?} in {picture}");

            // The process at the end may be busy with something else, and never come back.
            let (&last, way) = chain.split_last().expect("the sink is on its chain");
            let stopped_at = way.iter().map(moved_at).fold(calm_since.max(self.naps.end), Time::max);
            let remedies = picture.remedies(way);
            if picture.awaited(last).is_none() && !remedies.is_empty() && now >= stopped_at + DEADLOCK_LIMIT {
                let could_grow =
                    remedies.iter().any(|(bytes, budget)| bytes + budget.limit() / 4 <= budget.room());
                assert!(!could_grow, "{sink} is left to starve: {chain:?} in {picture}");
                self.is_starved_of_memory |= is_reported && now >= stopped_at + USER_PATIENCE;
            }
        }

        for index in 0..picture.episodes.len() {
            let episode = &picture.episodes[index];
            let is_awaited = chains.iter().any(|chain| chain.contains(&episode.cycle[0]));
            // A cycle that no sink waits on is promised only a fifth of the memory.
            let is_affordable = |&(bytes, budget): &(u64, &Budget)| {
                bytes + if is_awaited { 0 } else { budget.limit() - budget.limit() / 5 } <= budget.room()
            };
            let is_due = episode.is_open
                && now >= calm_since
                && (episode.is_true && is_awaited
                    || picture.remedies(&episode.cycle).iter().any(is_affordable));
            let since = episode.due_since.unwrap_or(now).max(calm_since);
            assert!(
                !is_due || now < since + DEADLOCK_LIMIT,
                "the deadlock {:?} lasts: {picture}",
                episode.cycle
            );
            picture.episodes[index].due_since = is_due.then_some(since);
        }
    }
}

/// What is reserved for each worker's queues has really been taken from its budget.
fn check_budgets(picture: &Picture) {
    let mut reserved = std::collections::BTreeMap::new();
    for (spec, channel) in picture.graph.channels.iter().zip(&picture.channels) {
        let hosts =
            [spec.writer, spec.reader].map(|process| picture.processes[process as usize].host.as_ref());
        let [Some(writer), Some(reader)] = hosts else { continue };
        let ends = if writer.0 == reader.0 { 1 } else { 2 };
        for ((seat, budget), end) in [writer, reader].into_iter().zip(channel.ends).take(ends) {
            let sum = reserved.entry(seat.worker).or_insert(0);
            *sum += end.reserved;
            assert!(
                *sum <= budget.limit() - budget.room(),
                "worker {} has queues outside its budget",
                seat.worker
            );
        }
    }
}
