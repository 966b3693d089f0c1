//! The suspects: live workers that runs should do without if they can.
//!
//! Being a suspect is never a ban. A job that cannot be placed without its suspects is placed on them.
//!
//! - If a path between two workers fails in two runs in a row, one is a suspect for 15 s, and twice as long each time
//!   after.
//! - So is a worker whose download fails for 30 s, if another can make it.
//! - If the store answers others, but not one worker for 9 s, or fails all its large puts for 25 s, that worker is a
//!   suspect until the store answers it. Slowness alone doesn't count.

use std::collections::BTreeMap;

use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits::STORE_CUT_OFF;
use kahn_protocol::time::{SECOND, Time};
use kahn_retry::Suspicion;

use super::members::Members;

/// A worker whose paths fail twice in this time is a suspect.
const BLAME_MEMORY: Time = 60 * SECOND;
/// Trying a suspect again costs every job on it a recovery.
const LONGEST_SUSPICION: Time = 960 * SECOND;

/// The failures of a worker's paths to others.
#[derive(Clone)]
struct Blame {
    count: u32,
    last_at: Time,
    suspicion: Suspicion<Time, Time>,
}

impl Blame {
    fn new() -> Self {
        Self { count: 0, last_at: 0, suspicion: Suspicion::new(LONGEST_SUSPICION) }
    }

    /// Since when it has been used and has not failed.
    fn clean_since(&self) -> Time {
        self.last_at.max(self.suspicion.until().unwrap_or(0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StoreTrouble {
    /// Since then it has had no answer, while others had.
    AloneSince(Time),
    /// This lasts until the store answers it.
    CutOff,
}

#[derive(Clone, Default)]
pub(super) struct Health {
    paths: BTreeMap<WorkerId, Blame>,
    store: BTreeMap<WorkerId, StoreTrouble>,
    /// How long the store takes to answer the median worker that it has served lately.
    pub store_latency: Time,
}

impl Health {
    pub fn is_suspect(&self, id: WorkerId, now: Time) -> bool {
        self.is_cut_off(id) || self.paths.get(&id).is_some_and(|blame| blame.suspicion.holds(now))
    }

    pub fn is_cut_off(&self, id: WorkerId) -> bool {
        self.store.get(&id) == Some(&StoreTrouble::CutOff)
    }

    /// For a fault whose end only another run on that worker could show.
    pub fn suspect(&mut self, now: Time, id: WorkerId) {
        self.paths.entry(id).or_insert_with(Blame::new).suspicion.blame(now);
    }

    /// The path between two workers has failed, in a run that was placed at this time. One fault ends the run of
    /// every job on it, so only a run placed since the last blame is new evidence. When that comes, the worker
    /// with the most blame is a suspect: one is enough to settle it.
    pub fn blame_path(&mut self, now: Time, placed_at: Time, ends: [WorkerId; 2]) {
        let mut has_evidence = false;
        for id in ends {
            let blame = self.paths.entry(id).or_insert_with(Blame::new);
            if blame.count == 0 || blame.last_at <= placed_at {
                let is_recent = now < blame.clean_since() + BLAME_MEMORY;
                (blame.count, blame.last_at) = (if is_recent { blame.count + 1 } else { 1 }, now);
                has_evidence = true;
            }
        }
        let worst = ends.into_iter().max_by_key(|id| self.paths[id].count).expect("a path has ends");
        let blame = self.paths.get_mut(&worst).expect("both are blamed");
        if has_evidence && blame.count >= 2 {
            blame.suspicion.blame(now);
        }
    }

    /// Finds the workers that the store doesn't answer, while it answers at least as many others.
    pub fn review(&mut self, now: Time, members: &Members) {
        self.paths.retain(|_, blame| now < blame.clean_since() + 10 * BLAME_MEMORY);
        let accesses = || members.iter().map(|(_, member)| (member.contact().id, member.status.store));
        let unanswered = Vec::from_iter(accesses().filter(|(_, access)| access.is_unanswered));
        let served = accesses().filter(|(_, access)| access.is_served && !access.is_unanswered);
        let mut latencies: Vec<Time> = served.map(|(_, access)| access.latency).collect();
        latencies.sort_unstable();
        self.store_latency = latencies.get(latencies.len() / 2).copied().unwrap_or(self.store_latency);

        let is_alone = unanswered.iter().filter(|&&(id, _)| !self.is_cut_off(id)).count() <= latencies.len();
        let timeout = STORE_CUT_OFF.max(4 * self.store_latency);
        let trouble = |id: WorkerId, tried: Time| match self.store.get(&id) {
            Some(StoreTrouble::CutOff) => Some(StoreTrouble::CutOff),
            _ if !is_alone => None,
            Some(StoreTrouble::AloneSince(since)) if tried.min(now - since) >= timeout => {
                Some(StoreTrouble::CutOff)
            }
            known => Some(known.copied().unwrap_or(StoreTrouble::AloneSince(now))),
        };
        self.store =
            unanswered.into_iter().filter_map(|(id, it)| Some((id, trouble(id, it.tried)?))).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_cut_counts_once_however_many_jobs_it_stops() {
        let mut health = Health::default();
        (0..5).for_each(|job| health.blame_path(10 * SECOND + job, SECOND, [1, 2]));
        assert!(!health.is_suspect(1, 11 * SECOND) && !health.is_suspect(2, 11 * SECOND));

        (0..5).for_each(|job| health.blame_path(20 * SECOND + job, 11 * SECOND, [2, 3]));
        let suspects = |now| Vec::from_iter((1..=3).filter(|&id| health.is_suspect(id, now * SECOND)));
        assert_eq!((suspects(34), suspects(36)), (vec![2], vec![]));
    }
}
