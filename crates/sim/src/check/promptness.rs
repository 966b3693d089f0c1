//! The five-second promises, each of which holds while no fault reaches what it needs.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::ProcessId;
use kahn_process::Role;
use kahn_protocol::budget::{Budget, Claim};
use kahn_protocol::time::{NEVER, SECOND, Time};
use kahn_shard::WaitView;

use super::Checker;
use super::picture::{Picture, from_least};
use crate::calm::Calm;

const DEADLOCK_LIMIT: Time = 5 * SECOND;
/// Five seconds, and time for the last inquiry and for the log.
const STALL_LIMIT: Time = 6 * SECOND;
const MANY_STALLS: usize = 24;
/// How much later the event that counts the rest of them may come.
const FOLD: Time = SECOND;

/// Memory comes and goes, so a starved queue must have had room for this much of its limit.
const ROOM_FOR: Time = SECOND * 3 / 2;
/// A reader that is busy elsewhere for this long is not coming back, so its queue may have all of the memory.
const ABANDONED_LIMIT: Time = 33 * SECOND;
/// By then a user has read the stall's report, and acts on it.
const USER_PATIENCE: Time = 45 * SECOND;

impl Checker<'_> {
    pub fn note_firing(&mut self, span: Range<Time>) {
        if span.end - span.start >= SECOND / 2 {
            self.naps = span.start..span.end.max(self.naps.end);
        }
    }

    pub fn note_piece(&mut self, now: Time) {
        self.runs.values_mut().for_each(|picture| picture.saved_at = now);
    }

    pub fn audit(&mut self, now: Time, calm: Calm) {
        self.input.disturbed_until = calm.log_since;
        let (run, graph) = (self.job().run, &self.workload.graph);
        let has_stall = self.job().stall.is_some();
        let Some(picture) = self.runs.get_mut(&run) else { return };
        let is_live = |&sink: &ProcessId| !matches!(picture.processes[sink as usize].wait, WaitView::Over(_));
        let chains: Vec<_> = graph.sinks().filter(is_live).map(|sink| picture.chain(sink)).collect();
        picture.was_out_of_memory |= chains.iter().all(|chain| is_out_of_memory(picture, chain));
        if !picture.is_running() {
            return;
        }
        picture.note_positions(now);
        check_budgets(picture);
        // A true deadlock's members are stopped by their own threads, so a long firing delays that.
        let is_logged = |cycle: &[ProcessId]| {
            let names = cycle.iter().map(|&id| graph.process(id).name.clone()).collect();
            self.reported.contains(&from_least(crate::detours::without_stages(names)))
        };
        check_deadlocks(
            picture,
            &chains,
            now,
            calm,
            |cycle| if is_logged(cycle) { self.naps.end } else { 0 },
        );

        // A firing that holds its thread delays everything but the report of it.
        let free_since = calm.log_since.max(self.naps.end);
        let silent_since = if now < self.naps.end { calm.log_since.max(self.naps.start) } else { free_since };
        for (id, channel) in picture.channels.iter().enumerate() {
            let is_overdue = |since: Time| now >= since.max(free_since) + SECOND;
            assert!(!channel.unreported_since.is_some_and(is_overdue), "channel {id} grew in silence");
        }
        let last_stall_at = self.stalls.values().copied().max();
        for chain in &chains {
            let (sink, fed_at) =
                (&graph.process(chain[0]).name, picture.processes[chain[0] as usize].moved_at);
            let due_at = picture.still_since(chain).max(silent_since) + STALL_LIMIT;
            // Of many stalls at once, the leader logs only the first one by one. A later event counts the rest.
            let is_counted =
                |found_at, due_at| now < due_at + FOLD || last_stall_at.is_some_and(|at| at >= found_at);
            // A change of cause is found later, and must be counted too, but cannot be before it is found.
            let are_counted = |&(first, last): &(Time, Time)| {
                first >= fed_at && is_counted(first, due_at) && is_counted(last, due_at.max(last + FOLD))
            };
            let is_folded =
                self.stalls.len() >= MANY_STALLS && self.found_stalls.get(&chain[0]).is_some_and(are_counted);
            let is_reported = is_folded || self.stalls.get(sink).is_some_and(|&at| at >= fed_at);
            let is_overdue = now >= due_at;
            assert!(is_reported || !is_overdue, "{sink} waits in silence: {chain:?} in {picture}");
            assert!(
                has_stall || !is_overdue,
                "the status doesn't say that {sink} waits: {chain:?} in {picture}"
            );
            let is_hopeless =
                check_starvation(picture, chain, now, calm.queues_since.max(self.naps.end), calm.since);
            self.is_starved_of_memory |= is_hopeless && is_reported && now >= calm.since + USER_PATIENCE;
        }
    }
}

fn is_out_of_memory(picture: &Picture, chain: &[ProcessId]) -> bool {
    let Some(member) = picture.awaited(chain[chain.len() - 1]) else { return false };
    let remedies = picture.remedies(&picture.chain(member), NEVER);
    !remedies.is_empty() && remedies.iter().all(|(bytes, budget)| *bytes > budget.room())
}

/// A full queue at the start of a sink's chain must grow once it is still, whatever goes on beyond it.
/// Returns whether one has long had no room for that, where no deadlock will stop the job.
fn check_starvation(
    picture: &mut Picture,
    chain: &[ProcessId],
    now: Time,
    free_since: Time,
    calm_since: Time,
) -> bool {
    let stopped_for = |span: Time| {
        let is_stopped =
            |&&process: &&ProcessId| now >= picture.still_since(&[process]).max(free_since) + span;
        picture.remedies(&chain[..chain.iter().take_while(is_stopped).count()], now.saturating_sub(span))
    };
    // A slow store is backpressure, for which nothing may grow.
    let last = &picture.processes[chain[chain.len() - 1] as usize];
    let is_sending_held = matches!(last.wait, WaitView::Write(id) if picture.channels[id as usize].ends[0].is_being_saved)
        && picture.awaited(chain[chain.len() - 1]).is_none()
        && now < picture.saved_at.max(calm_since) + SECOND;
    let is_store_awaited = now < calm_since + SECOND
        && match last.wait {
            WaitView::Free => picture.graph.process(chain[chain.len() - 1]).role == Role::Sink,
            WaitView::Read(id) => {
                picture.channels[id as usize].ends[0].is_being_saved
                    && picture.awaited(chain[chain.len() - 1]).is_none()
            }
            _ => false,
        };
    let is_held = last.wait == WaitView::Saving
        || is_store_awaited
        || is_sending_held
        || last.held_at.is_some_and(|at| now < at + SECOND / 10);
    // A quiet source ends the wait by itself, so what deadlocks are promised stays for them.
    let end = chain[chain.len() - 1];
    let is_quiet = picture.graph.process(end).inputs.is_empty() && picture.awaited(end).is_none();
    let could_grow = |(bytes, budget): &(u64, &Budget)| {
        bytes + budget.limit() / 4 <= budget.room() && (!is_quiet || *bytes <= budget.room_for(Claim::Early))
    };
    let must_grow = || stopped_for(ABANDONED_LIMIT).iter().any(|(bytes, budget)| *bytes <= budget.room());
    let is_starved = !is_held
        && (stopped_for(DEADLOCK_LIMIT - ROOM_FOR).iter().any(could_grow) || !is_quiet && must_grow());
    let since = picture.processes[chain[0] as usize].starved_since.unwrap_or(now);
    assert!(!is_starved || now < since + ROOM_FOR, "a sink is left to starve: {chain:?} in {picture}");
    let is_hopeless = !is_held
        && picture.awaited(chain[chain.len() - 1]).is_none()
        && !stopped_for(USER_PATIENCE).is_empty();
    picture.processes[chain[0] as usize].starved_since = is_starved.then_some(since);
    is_hopeless
}

fn check_deadlocks(
    picture: &mut Picture,
    chains: &[Vec<ProcessId>],
    now: Time,
    calm: Calm,
    excused_until: impl Fn(&[ProcessId]) -> Time,
) {
    for index in 0..picture.episodes.len() {
        let episode = &picture.episodes[index];
        // A sink that still gets tokens, as the queues on its way grow, does not wait on the cycle yet.
        let is_awaited = chains.iter().any(|chain| {
            chain.contains(&episode.cycle[0])
                && picture.processes[chain[0] as usize].moved_at <= episode.due_since.unwrap_or(now)
        });
        // A cycle that no sink waits on delays no output, and may be endless. It is promised only a tenth of the memory.
        let is_affordable = |&(bytes, budget): &(u64, &Budget)| {
            bytes + if is_awaited { 0 } else { budget.limit() - budget.limit() / 10 } <= budget.room()
        };
        // A true deadlock ends by a record in the log.
        let calm_since = if episode.is_true { calm.log_since } else { calm.queues_since };
        let is_due = episode.is_open
            && now >= calm_since
            && (episode.is_true && is_awaited
                || picture.remedies(&episode.cycle, now).iter().any(is_affordable));
        let since = episode.due_since.unwrap_or(now).max(calm_since);
        let since = if is_due && episode.is_true { since.max(excused_until(&episode.cycle)) } else { since };
        assert!(!is_due || now < since + DEADLOCK_LIMIT, "the deadlock {:?} lasts: {picture}", episode.cycle);
        picture.episodes[index].due_since = is_due.then_some(since);
    }
}

/// What is reserved for each worker's queues has really been taken from its budget.
fn check_budgets(picture: &Picture) {
    let mut reserved = BTreeMap::new();
    for (spec, channel) in picture.graph.channels.iter().zip(&picture.channels) {
        let hosts =
            [spec.writer, spec.reader].map(|process| picture.processes[process as usize].host.as_ref());
        let [Some(writer), Some(reader)] = hosts else { continue };
        let ends = if writer.0 == reader.0 { 1 } else { 2 };
        for ((slot, budget), end) in [writer, reader].into_iter().zip(channel.ends).take(ends) {
            let sum = reserved.entry(slot.worker).or_insert(0);
            *sum += end.reserved;
            assert!(
                *sum <= budget.limit() - budget.room(),
                "worker {} has queues outside its budget",
                slot.worker
            );
        }
    }
}
