//! What a job that is not running waits for.

use std::fmt;

use bytesize::ByteSize;
use kahn_protocol::ledger::{Cause, Reason};
use kahn_protocol::plan::Contact;

/// Why a job that has not stopped is not running.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// The store doesn't give the leader its graph or its checkpoint. With `is_hopeless`, another leader should try.
    Store {
        is_hopeless: bool,
    },
    /// It has no stored graph, and the leader cannot resolve its network.
    LeaderLacksKinds {
        has_fitter: bool,
    },
    /// The leader's worker is too small for a graph of this size.
    LeaderTooSmall(u64),
    /// Other jobs hold the leader's memory.
    LeaderFull,
    /// Its antennas' start is not near yet.
    Start,
    NoWorker,
    /// Too few workers have what its kinds need, and the others lack this.
    Unlike(String),
    /// It needs more workers than this, for this reason.
    TooFewWorkers(usize, String),
    /// Other jobs hold the memory that it needs, as this says.
    Memory(String),
    /// Its checkpoint has a backlog that must go on to disk.
    Disk,
    /// It was submitted for this many workers, and has not had them yet.
    Wanted(u32),
    /// Some of its workers may be on their way to this leader.
    OwnWorkers,
    Newcomers,
    /// The leader is making its plans.
    Planning,
    /// This worker may still be in a fresh start of one of its sinks, for an earlier run.
    OldStart(Contact),
    /// So many workers have died under it, and this may be to blame.
    Deaths(u32, String),
    /// A process has failed in this way, which may pass.
    Retry(String),
    /// It is on its workers, and this keeps it from saving.
    HeldUp(Cause),
    /// It is on its workers, and no longer held up.
    Starting,
}

impl Wait {
    pub fn cause(&self) -> Cause {
        let reason = match *self {
            Self::Store { .. } => Reason::StoreSilent,
            Self::HeldUp(ref cause) => cause.reason.clone(),
            Self::NoWorker | Self::Unlike(_) | Self::LeaderLacksKinds { has_fitter: false } => {
                Reason::TooFewWorkers(0)
            }
            Self::TooFewWorkers(workers, _) => Reason::TooFewWorkers(workers),
            Self::Deaths(deaths, _) => Reason::Deaths(deaths),
            _ => Reason::Other,
        };
        reason.saying(self.to_string())
    }

    /// The figures in a reason change with every try, which is no news.
    pub fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::TooFewWorkers(known, _), Self::TooFewWorkers(workers, _)) => known == workers,
            (Self::Memory(_), Self::Memory(_)) => true,
            _ => self.to_string() == other.to_string(),
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store { .. } => write!(f, "the store doesn't answer for its network or checkpoint"),
            Self::LeaderLacksKinds { .. } => {
                write!(f, "the leading worker's build lacks some of the job's kinds, or has other versions")
            }
            Self::LeaderTooSmall(bytes) => {
                write!(f, "the leading worker needs {} for a network this large", ByteSize(*bytes))
            }
            Self::LeaderFull => {
                write!(f, "other jobs hold the memory that the leading worker needs for its network")
            }
            Self::Start => write!(f, "it starts a few seconds before its first sample"),
            Self::NoWorker => write!(f, "no worker that has the job's kinds can be reached"),
            Self::Unlike(lacks) => write!(f, "too few workers have what it was submitted with: {lacks}"),
            Self::TooFewWorkers(workers, why) => {
                write!(f, "it does not fit on the {workers} workers that are left: {why}")
            }
            Self::Memory(why) => write!(f, "it does not fit beside the other jobs: {why}"),
            Self::Disk => {
                write!(f, "its checkpoint's backlog needs a disk, and its workers' are full or failing")
            }
            Self::Wanted(workers) => write!(
                f,
                "it was submitted to start on {workers} workers, and fewer are up; start more, or submit it for fewer"
            ),
            Self::OwnWorkers => write!(f, "a new leader waits for its workers, which are still reporting"),
            Self::Newcomers => write!(f, "it starts once workers have stopped joining"),
            Self::Planning => write!(f, "the leader is working out where its processes go"),
            Self::OldStart(worker) => write!(
                f,
                "an earlier run is still in a sink's `start` on worker {}, and could clear what the next writes; \
                 if that never returns, kill the worker",
                worker.address
            ),
            Self::Deaths(deaths, who) => write!(
                f,
                "{deaths} runs lost a worker before it saved anything more, so {who} may be killing them; \
                 it is tried again after a pause, or at once if it is submitted again"
            ),
            Self::Retry(cause) => write!(f, "it will be tried again: {cause}"),
            Self::HeldUp(cause) => write!(f, "it is held up: {cause}"),
            Self::Starting => write!(f, "its workers are starting it"),
        }
    }
}
