//! Telling a process that kills its workers without a word from workers that are killed from outside.
//!
//! Such a process kills whichever worker it is on, and only while it runs. So deaths are counted for each process,
//! and before its last tries a job waits until workers have stopped dying without it.

use kahn_network::ProcessId;
use kahn_protocol::time::{SECOND, Time};

/// After a process has lost its worker so many times, while the job committed nothing, the job is tried apart from
/// others like it. After so many, it fails.
pub(in crate::leader) const PROBATION_DEATHS: u32 = 2;
pub(super) const FATAL_DEATHS: u32 = 5;
/// By the job's deaths: for how long no worker must have died before it is tried again.
const CALM_BEFORE_TRY: [Time; FATAL_DEATHS as usize] = [0, 0, 0, SECOND, 10 * SECOND];

/// The log has only the highest count. A new leader takes every process to have that one.
#[derive(Default)]
pub(super) struct Deaths {
    /// By process, in the present series of deaths: how far its count is below the job's.
    behind: Vec<u32>,
    /// When any worker last died, in one of the job's runs or not.
    pub last_at: Time,
}

impl Deaths {
    /// Takes whether each process was on a worker that has died. Returns whether the job's count rises.
    pub fn note(&mut self, so_far: u32, is_hit: &[bool]) -> bool {
        if so_far == 0 {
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
    pub fn suspects(&self) -> impl Iterator<Item = ProcessId> {
        (0..).zip(&self.behind).filter(|(_, behind)| **behind == 0).map(|(process, _)| process)
    }

    pub fn next_try_at(&self, so_far: u32) -> Time {
        self.last_at + CALM_BEFORE_TRY[so_far as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The job's count after workers with these of six processes have died, and who is suspected.
    fn after(victims: &[&[usize]]) -> (u32, Vec<ProcessId>) {
        let (mut deaths, mut count) = (Deaths::default(), 0);
        for victim in victims {
            let is_hit = Vec::from_iter((0..6).map(|process| victim.contains(&process)));
            count += u32::from(deaths.note(count, &is_hit));
        }
        (count, deaths.suspects().collect())
    }

    #[test]
    fn deaths_count_only_as_far_as_one_process_could_have_caused_them() {
        assert_eq!(after(&[&[0], &[1], &[2], &[3], &[4]]).0, 1);
        assert_eq!(after(&[&[0, 1, 2], &[2, 3], &[1, 2, 5]]), (3, vec![2]));
        assert_eq!(after(&[&[0], &[1], &[0], &[1], &[1], &[0]]), (3, vec![0, 1]));
    }
}
