//! Since when no fault has stood in the way of each kind of promise.

use kahn_protocol::time::Time;

use crate::faults::Fault;

/// What a fault can hold up. Each includes those before it.
#[derive(Clone, Copy)]
pub enum Reach {
    /// Saving and restoring.
    Store,
    /// The leader and its log, and so every report.
    Log,
    /// The threads, messages and disks of a run that goes on, and so the growth of its queues.
    Queues,
}

impl Reach {
    pub fn of(fault: Fault) -> Self {
        use Fault::*;
        match fault {
            SlowKeys | KeyRevoked | StoreCutOff => Self::Store,
            // A run that loses a worker is over, and any other needs neither that worker nor a leader to grow.
            Crash | LeaderCrash | PowerCut | CrashAll | LostCheckpoint | Drain => Self::Log,
            SeatCrash | KeeperCrash | CrashWithKeeper | Unkept | Estranged | DomainCrash | DomainPowerCut => {
                Self::Log
            }
            LogCutOff | FlakyStore | ClockJump | Cancel | Stop | StopDropping | Set | SetFilters | Mend => {
                Self::Log
            }
            BadDisk | FullDisk | SlowMachine | SlowPaths | SilentPairs | SlowMessages | Pause | Freeze
            | Panic => Self::Queues,
            Reset | Isolate | Halves | OneWay | Pair | Unheard | DeafLeader | OldCopy { .. } => Self::Queues,
        }
    }
}

/// When the last fault so far has healed, or will.
#[derive(Clone, Copy, Default)]
pub struct Calm {
    /// Of all faults.
    pub since: Time,
    /// Of those that reach the log.
    pub log_since: Time,
    /// Of those that reach queues.
    pub queues_since: Time,
}

impl Calm {
    pub fn disturb(&mut self, reach: Reach, until: Time) {
        let times = [&mut self.since, &mut self.log_since, &mut self.queues_since];
        times.into_iter().take(reach as usize + 1).for_each(|since| *since = until.max(*since));
    }
}
