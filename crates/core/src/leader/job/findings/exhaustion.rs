//! Judging when a job is out of memory: every running sink stays behind a cycle that has no room to grow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_protocol::finding::{Cycle, DiskUse};
use kahn_protocol::ledger::EventKind;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::describe::Describer;
use crate::leader::job::endings::Endings;
use crate::leader::job::order::{has_rival_branches, is_beside_loans};
use crate::leader::scope::Scope;

/// Every sink must stay held this long after the last change, for the job to be out of memory.
const CONFIRMATION: Time = SECOND;
/// Beside other jobs it takes longer, for word of the memory that they hold.
const SHARED_CONFIRMATION: Time = 2500 * MILLISECOND;
/// Runs that end on its workers put the judgement off by no more than this, since short jobs may end for ever.
const LONGEST_DELAY: Time = 2 * SECOND;
/// A cycle that stays parked this long is reported, even while other sinks go on.
const PARKED_REPORT: Time = 3 * SECOND;

/// By then memory that was asked back has come, and the job is not yet given up.
const SPREAD_AFTER: Time = 400 * MILLISECOND;

/// A sink that waits on a cycle which cannot grow.
struct Held {
    /// The number of its wait, and the cycle's signature.
    waits: (u32, u64),
    since: Time,
    seen_at: Time,
    cycle: Arc<Cycle>,
}

#[derive(Default)]
pub(in crate::leader::job) struct Exhaustion {
    held: BTreeMap<ProcessId, Held>,
    /// Cycles that cannot grow, by signature, with when each was last reported.
    parked: BTreeMap<u64, (Arc<Cycle>, Time)>,
    /// When a process last ended, and so gave memory back.
    over_at: Time,
    /// When other jobs were last seen to hold the memory.
    crowded_at: Time,
    /// Cycles by their least process.
    reported: BTreeSet<ProcessId>,
    /// When cycles were last offered for spreading.
    offered_at: Time,
    /// A move for them is being planned, and until then the job is not given up.
    pub is_weighed: bool,
    /// Whether the job could be tried in another order of growth, and whether it is out of memory only in this one.
    pub may_retry: bool,
    pub wants_retry: bool,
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

    /// The members of the cycles that have just been proven again, and are reported as out of memory.
    pub fn parked(&self, now: Time) -> BTreeSet<ProcessId> {
        let cycles = self.parked.values().filter(|(cycle, seen_at)| {
            now < seen_at + PARKED_REPORT && self.reported.contains(&cycle.processes[0])
        });
        cycles.flat_map(|(cycle, _)| cycle.processes.iter().copied()).collect()
    }

    /// Now and then, the cycles that have held sinks for some time.
    pub fn take_lasting(&mut self, now: Time) -> Vec<Arc<Cycle>> {
        let is_due = |held: &&Held| held.seen_at >= held.since.max(self.offered_at) + SPREAD_AFTER;
        let lasting = BTreeMap::from_iter(
            self.held
                .values()
                .filter(|held| !self.is_weighed && is_due(held))
                .map(|held| (held.waits.1, held.cycle.clone())),
        );
        if !lasting.is_empty() {
            self.offered_at = now;
        }
        lasting.into_values().collect()
    }

    /// No move would help them.
    pub fn note_weighed(&mut self, now: Time) {
        (self.is_weighed, self.offered_at) = (false, now);
    }

    /// Once the job is out of memory, returns the workers on which other jobs are the reason.
    /// The log may lack some of the `endings`, for a checkpoint that the backlog prevents.
    pub fn judge(
        &mut self,
        scope: &mut Scope,
        describe: &Describer,
        endings: &Endings,
    ) -> Option<Vec<Contact>> {
        let changed_at = self.held.values().map(|held| held.since.max(self.over_at)).max();
        let changed_at = changed_at.filter(|_| !self.is_weighed)?;
        let hops = self.held.values().flat_map(|held| &held.cycle.hops);
        let involved = BTreeSet::from_iter(hops.map(|hop| describe.roster.host_of(hop.process)));
        let members = involved.iter().filter_map(|worker| Some(scope.members.find(worker.id)?.1));
        let released_at = members.clone().map(|member| member.released_at).max().unwrap_or(0);
        let shared: Vec<_> = members.filter(|member| member.other_runs(scope.run).next().is_some()).collect();
        let crowded = shared.iter().filter(|member| member.is_crowded(scope.run));
        let crowded: Vec<_> = crowded.map(|member| member.contact()).collect();
        let mut settled_at = released_at.clamp(changed_at, changed_at + LONGEST_DELAY);
        if crowded.is_empty() {
            // What they held must be tried before the job is given up.
            settled_at = settled_at.max(self.crowded_at);
        } else {
            self.crowded_at = scope.io.now;
        }
        let confirmed_at = settled_at + if shared.is_empty() { CONFIRMATION } else { SHARED_CONFIRMATION };
        let is_confirmed = |sink| self.held.get(&sink).is_some_and(|held| held.seen_at >= confirmed_at);
        let mut running = scope.job.running_sinks().filter(|&sink| !endings.has(sink)).peekable();
        let is_out = running.peek().is_some() && running.all(is_confirmed);
        drop(running);
        let has_rivals = || {
            let cycles = BTreeSet::from_iter(self.held.values().map(|held| held.waits.1));
            let has_others = |held: &Held| has_rival_branches(&held.cycle) || is_beside_loans(&held.cycle);
            cycles.len() > 1 || self.held.values().any(has_others)
        };
        self.wants_retry = is_out && self.may_retry && has_rivals();
        if self.wants_retry {
            return Some(crowded);
        }
        let is_lasting = |held: &&Held| is_out || held.seen_at >= held.since + PARKED_REPORT;
        for held in self.held.values().filter(is_lasting).filter(|_| crowded.is_empty()) {
            if self.reported.insert(held.cycle.processes[0]) {
                let backlog = ByteSize(held.cycle.backlog);
                let memory = memory_to_try(
                    scope,
                    held.cycle.hops.iter().map(|hop| describe.roster.host_of(hop.process)),
                );
                let sides = held
                    .cycle
                    .hops
                    .iter()
                    .flat_map(|hop| &hop.full)
                    .map(|full| full.far.unwrap_or(full.near));
                let advice = advice(
                    &format!("The full queues hold {backlog}"),
                    &memory,
                    sides.map(|side| side.disk).collect(),
                );
                let (cycle, waits) =
                    (describe.names(&held.cycle.processes), describe.waits(&held.cycle.hops));
                scope.record(EventKind::OutOfMemory { cycle, waits, advice });
            }
        }
        is_out.then_some(crowded)
    }
}

/// `disks` are those of the full queues' readers.
pub(super) fn advice(backlog: &str, memory: &str, disks: Vec<DiskUse>) -> String {
    let has = |disk| disks.contains(&disk);
    let (why, remedy) = match () {
        _ if has(DiskUse::Failing) => {
            (", and a worker's disk keeps failing, as its log says", "a sound disk or ")
        }
        _ if has(DiskUse::Full) || has(DiskUse::Spilling) => {
            (", and no disk takes more", "more room on disk or ")
        }
        _ if has(DiskUse::Possible) => (", and lack the memory for the seven tokens that spilling takes", ""),
        _ => ("", ""),
    };
    format!(
        "{backlog}{why}. Give their workers {remedy}more memory, such as {memory}, and run or \
         submit the job again: it resumes from its checkpoint."
    )
}

/// The option that doubles the budget of the largest of these workers.
pub(in crate::leader::job) fn memory_to_try(scope: &Scope, workers: impl Iterator<Item = Contact>) -> String {
    let profiles =
        workers.filter_map(|worker| scope.members.find(worker.id)).map(|(_, member)| &member.profile);
    let memory = profiles.map(|profile| profile.memory_for(profile.memory.saturating_mul(2))).max();
    format!("--memory {}MiB", memory.unwrap_or(0) >> 20)
}
