//! Sparing the cluster a process that kills its workers without a word.
//!
//! That looks just like workers that are killed from outside, so it never fails a job. Such a process kills whichever
//! worker it is on. So deaths are counted for each process, and the more one has had, the more seldom its job is tried.
//!
//! After three deaths with nothing saved in between, the job's runs begin up to 1 s apart. Each further death doubles
//! that, up to 10 minutes.

use kahn_network::{Graph, ProcessId};
use kahn_protocol::ledger::{JobChange, RunId, WorkerId};
use kahn_protocol::time::{SECOND, Time, scramble};

use super::wait::Wait;
use crate::leader::scope::Scope;

/// A process may lose its worker so many times, while the job commits nothing, at no cost.
const FREE_DEATHS: u32 = 2;
/// With one more, the job's runs begin up to this far apart. Each further death doubles that.
const FIRST_SPACING: Time = SECOND;
const LONGEST_SPACING: Time = 600 * SECOND;
/// The most processes that are named as suspects.
const MOST_NAMED: usize = 4;

/// The log has only the highest count. A new leader takes every process to have that one.
pub(super) struct Deaths {
    /// By process, in the present series of deaths: how far its count is below the job's.
    behind: Vec<u32>,
    /// The last worker whose death has raised the job's count, though the log may not have that yet.
    counted: Option<WorkerId>,
    /// When the job was last placed, or this leader took it up.
    pub tried_at: Time,
}

impl Deaths {
    pub fn new(now: Time) -> Self {
        Self { behind: vec![], counted: None, tried_at: now }
    }

    /// Takes whether each process was on a worker that has died.
    pub fn log(&mut self, scope: &mut Scope, worker: WorkerId, is_hit: &[bool]) {
        let is_log_behind = self.counted.is_some_and(|last| !scope.job.dead.contains(&last));
        if self.note(scope.job.deaths == 0 && !is_log_behind, is_hit) {
            self.counted = Some(worker);
            scope.commits.push(scope.name, JobChange::Died(worker));
        }
    }

    /// Returns whether the job's count rises.
    fn note(&mut self, is_first: bool, is_hit: &[bool]) -> bool {
        if is_first {
            self.behind.clear();
        }
        self.behind.resize(is_hit.len(), 0);
        let rises = is_hit.is_empty() || self.suspects().any(|process| is_hit[process as usize]);
        for (behind, &is_hit) in self.behind.iter_mut().zip(is_hit) {
            *behind = *behind + u32::from(rises) - u32::from(is_hit);
        }
        rises
    }

    /// The processes that have lost their worker most often.
    fn suspects(&self) -> impl Iterator<Item = ProcessId> {
        (0..).zip(&self.behind).filter(|(_, behind)| **behind == 0).map(|(process, _)| process)
    }

    /// Says so, if it is too soon for another run.
    pub fn awaited(&self, scope: &Scope, graph: &Graph) -> Option<Wait> {
        // Only the connection of a worker that has come back was closed.
        let alive = scope.job.dead.iter().filter(|&&id| scope.members.link_of(id).is_some()).count();
        let deaths = scope.job.deaths.saturating_sub(alive as u32);
        if scope.io.now >= self.tried_at + spacing(deaths, scope.run) {
            return None;
        }
        let names = self.suspects().map(|id| format!("`{}`", graph.process(id).name));
        let who = match Vec::from_iter(names.take(MOST_NAMED + 1)) {
            names if (1..=MOST_NAMED).contains(&names.len()) => format!("process {}", names.join(" or ")),
            _ => "one of its processes".into(),
        };
        Some(Wait::Deaths(deaths, who))
    }
}

/// Jobs that have lost the same workers are tried at different times, which parts the culprit from its neighbours.
fn spacing(deaths: u32, run: RunId) -> Time {
    let Some(doublings) = deaths.checked_sub(FREE_DEATHS + 1) else { return 0 };
    let longest = FIRST_SPACING.saturating_mul(2_u64.saturating_pow(doublings)).min(LONGEST_SPACING);
    longest - scramble(run) % (longest / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The job's count after workers with these of six processes have died, and who is suspected.
    fn after(victims: &[&[usize]]) -> (u32, Vec<ProcessId>) {
        let (mut deaths, mut count) = (Deaths::new(0), 0);
        for victim in victims {
            let is_hit = Vec::from_iter((0..6).map(|process| victim.contains(&process)));
            count += u32::from(deaths.note(count == 0, &is_hit));
        }
        (count, deaths.suspects().collect())
    }

    #[test]
    fn runs_are_spaced_ever_further_and_differently_for_each_job() {
        let spacings = |deaths| Vec::from_iter((1..=20).map(|run| spacing(deaths, run)));
        assert_eq!(spacings(2), [0; 20]);
        for (deaths, longest) in [(3, SECOND), (5, 4 * SECOND), (u32::MAX, LONGEST_SPACING)] {
            let spacings = spacings(deaths);
            let (least, most) = (*spacings.iter().min().unwrap(), *spacings.iter().max().unwrap());
            assert!(longest / 2 < least && least + longest / 4 < most && most <= longest, "{spacings:?}");
        }
    }

    #[test]
    fn deaths_count_only_as_far_as_one_process_could_have_caused_them() {
        assert_eq!(after(&[&[0], &[1], &[2], &[3], &[4]]).0, 1);
        assert_eq!(after(&[&[0, 1, 2], &[2, 3], &[1, 2, 5]]), (3, vec![2]));
        assert_eq!(after(&[&[0], &[1], &[0], &[1], &[1], &[0]]), (3, vec![0, 1]));
    }
}
