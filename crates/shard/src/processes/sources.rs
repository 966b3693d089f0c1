//! Where the shard's sources stand, and where they must end when the job is stopped.

use std::time::Duration;

use kahn_process::engine::Queue;
use kahn_protocol::time::Time;

use super::{Process, Processes, Wait};
use crate::index::ProcessIndex;

/// How far a source may go, as a [position](kahn_process::engine::Ports::source_position).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Limit {
    None,
    /// It waits here while the leader chooses where it ends.
    Hold(u64),
    End(u64),
}

impl Process {
    /// How far a paced source is behind its clock, when the job is this old.
    pub fn lag(&self, age: Duration) -> Option<Time> {
        let due = self.ports.due().filter(|_| self.is_open())?;
        Some(age.saturating_sub(due).as_nanos() as Time)
    }

    /// A position that a source has not passed, even once its present firing is over.
    pub fn source_position(&self, queues: &[Queue]) -> u64 {
        match self.wait {
            Wait::Firing => self.ports.source_position_after_firing(queues),
            _ => self.ports.source_position(queues),
        }
    }

    /// The firings that cannot take it past its limit.
    #[inline]
    pub fn firings_allowed(&self, queues: &[Queue]) -> u64 {
        match self.limit {
            Limit::None => u64::MAX,
            Limit::Hold(position) | Limit::End(position) => self.ports.firings_to_reach(position, queues),
        }
    }
}

impl Processes {
    /// Has a process's next firing be taken to last this long.
    pub fn expect_firing_time(&mut self, index: ProcessIndex, time: Time) {
        self.all[index].firing_time = time;
    }

    pub fn set_limit(&mut self, index: ProcessIndex, limit: Limit) {
        self.all[index].limit = limit;
    }
}
