//! Judging when a job is out of memory: every running sink stays behind a cycle that has no room to grow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_protocol::finding::Cycle;
use kahn_protocol::ledger::{EventKind, JobState};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::describe::Describer;
use super::job::{Context, Driver, Phase};
use super::launch::CROWDED_OUT;

/// Every sink must stay held this long after the last change, for the job to be out of memory.
const CONFIRMATION: Time = SECOND;
/// Beside other jobs it takes longer, for word of the memory that they hold.
const SHARED_CONFIRMATION: Time = 2500 * MILLISECOND;
/// A cycle that stays parked this long is reported, even while other sinks go on.
const PARKED_REPORT: Time = 3 * SECOND;

/// A sink that waits on a cycle which cannot grow.
struct Held {
    /// The number of its wait, and the cycle's signature.
    waits: (u32, u64),
    since: Time,
    seen_at: Time,
    cycle: Arc<Cycle>,
}

#[derive(Default)]
pub(super) struct Exhaustion {
    held: BTreeMap<ProcessId, Held>,
    /// Cycles that cannot grow, by signature, with when each was last reported.
    parked: BTreeMap<u64, (Arc<Cycle>, Time)>,
    /// When a process last ended, and so gave memory back.
    over_at: Time,
    /// Cycles by their least process.
    reported: BTreeSet<ProcessId>,
}

impl Exhaustion {
    pub fn note_parked(&mut self, now: Time, signature: u64, cycle: Cycle) {
        if self.parked.insert(signature, (Arc::new(cycle), now)).is_none() {
            self.parked.retain(|_, (_, seen_at)| now < *seen_at + PARKED_REPORT);
        }
    }

    pub fn note_held(&mut self, now: Time, sink: ProcessId, wait_number: u32, signature: u64) {
        // Both findings are repeated, so one that comes before its cycle can be dropped.
        let Some((cycle, _)) = self.parked.get(&signature) else { return };
        let (waits, cycle) = ((wait_number, signature), cycle.clone());
        let known = self.held.get(&sink).filter(|held| held.waits == waits);
        let since = known.map_or(now, |held| held.since);
        self.held.insert(sink, Held { waits, since, seen_at: now, cycle });
    }

    pub fn note_over(&mut self, now: Time, processes: &[ProcessId]) {
        processes.iter().for_each(|process| drop(self.held.remove(process)));
        self.over_at = now;
    }
}

impl Driver {
    pub fn judge_exhaustion(&mut self, context: &mut Context) {
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        let exhaustion = &mut placed.exhaustion;
        let Some(changed_at) = exhaustion.held.values().map(|held| held.since.max(exhaustion.over_at)).max()
        else {
            return;
        };
        let job = &context.writer.ledger().jobs[&self.name];
        let hops = exhaustion.held.values().flat_map(|held| &held.cycle.hops);
        let involved = BTreeSet::from_iter(hops.map(|hop| placed.workers[hop.seat.worker as usize]));
        let members = context.members.iter().map(|(_, member)| member);
        let shared =
            members.filter(|member| member.reserved.len() > 1 && involved.contains(&member.profile.contact));
        let shared: Vec<_> = shared.collect();
        let confirmed_at = changed_at.max(context.members.released_at)
            + if shared.is_empty() { CONFIRMATION } else { SHARED_CONFIRMATION };
        let is_confirmed = |sink| exhaustion.held.get(sink).is_some_and(|held| held.seen_at >= confirmed_at);
        let is_out = job.sinks.iter().all(|(id, sink)| sink.ending.is_some() || is_confirmed(id));
        // It might fit alone, so it makes way and waits its turn.
        let crowded = shared.iter().filter(|member| member.is_crowded(&self.name));
        let crowded: Vec<_> = crowded.map(|member| member.profile.contact).collect();
        if is_out && !crowded.is_empty() {
            self.crowded_out_of = crowded;
            return self.restart(context, CROWDED_OUT.into());
        }
        let (is_short_handed, workers) =
            (placed.workers.len() < job.most_workers as usize, placed.workers.len());
        let describe =
            Describer { graph: &loaded.graph, workers: &placed.workers, store_waits: &placed.store_waits };
        let mut events = vec![];
        let is_lasting = |held: &Held| crowded.is_empty() && held.seen_at >= held.since + PARKED_REPORT;
        for held in exhaustion.held.values().filter(|held| is_out || is_lasting(held)) {
            if exhaustion.reported.insert(held.cycle.processes[0]) {
                let backlog = ByteSize(held.cycle.backlog);
                let advice = format!(
                    "The full queues hold {backlog}. Give their workers a larger --memory, or the job more workers, \
                     and run or submit it again: it resumes from its checkpoint."
                );
                events.push(EventKind::OutOfMemory {
                    cycle: describe.names(&held.cycle.processes),
                    waits: describe.waits(&held.cycle.hops),
                    advice,
                });
            }
        }
        events.into_iter().for_each(|event| self.record(context, event));
        match is_out {
            // It ran on more workers before a failure, so it waits for them instead of giving up.
            true if is_short_handed => {
                self.too_few_workers = workers;
                self.restart(
                    context,
                    format!("its queues do not fit on the {workers} workers that are left"),
                );
            }
            true => self.stop(
                context,
                JobState::OutOfMemory,
                Some("a queue must grow, and there is no memory left".into()),
            ),
            false => {}
        }
    }
}
