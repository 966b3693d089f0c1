//! What a job has lately waited for, and how late each of its workers is. The leader reads this from [glances](crate::glance).

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::load::CoreTime;
use crate::usage::StageId;

/// Where a chain of waits can end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Root {
    /// A thread that has work to do, whether or not its machine lets it run.
    Cpu,
    /// Tokens or credit that are on their way between workers, or are being gathered for a write.
    Network,
    /// An antenna's samples, which come later than those of the others.
    Holder,
    /// The store, or the worker that takes output there.
    Store,
    /// A backlog on the worker's disk.
    Disk,
    /// A worker that has stopped reporting, or has yet to start.
    Silence,
    /// Live input.
    Input,
    /// A paced source's clock.
    Clock,
}

impl Root {
    /// Whether a job that keeps up waits for it too.
    pub fn is_natural(self) -> bool {
        matches!(self, Self::Input | Self::Clock)
    }
}

/// One worker's part in a wait.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holdup {
    /// The worker.
    pub worker: SocketAddr,
    /// What is waited for there.
    pub cause: Root,
    /// The process that takes most of the thread, or else at which the chain ends.
    pub process: String,
    /// Its stage.
    pub stage: StageId,
    /// The other end, if most of it is one link's.
    pub peer: Option<SocketAddr>,
    /// Its part of the time.
    pub share: f64,
    /// As [`Pace::late_seconds`].
    pub late_seconds: f64,
}

impl fmt::Display for Holdup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, process, .. } = self;
        match (self.cause, self.peer) {
            (Root::Cpu, _) => {
                write!(f, "the machine {worker}, which has a thread busy with `{process}`")
            }
            (Root::Network, Some(peer)) => write!(f, "the link between workers {worker} and {peer}"),
            (Root::Network, None) => write!(f, "the network of worker {worker}"),
            (Root::Holder, _) => {
                write!(f, "the holders or listeners of `{process}`, which worker {worker} reads")
            }
            (Root::Store, _) => write!(f, "the store, to take what `{process}` saves on worker {worker}"),
            (Root::Disk, _) => write!(f, "the disk of worker {worker}, which has a backlog of `{process}`"),
            (Root::Silence, _) => write!(f, "worker {worker}, which has `{process}` and is silent"),
            (Root::Input, _) => write!(f, "the live input of `{process}`"),
            (Root::Clock, _) => write!(f, "the clock of `{process}`"),
        }
    }
}

/// How one worker keeps up with its part of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The worker.
    pub worker: SocketAddr,
    /// How far the latest process that waits for this worker, wherever it runs, is behind its stage's median.
    /// The seconds are those of the job's mean pace.
    pub late_seconds: f64,
    /// What that process waits for here.
    pub late_for: Option<Root>,
    /// The part of the time for which the job's sinks have waited for it, leaving out clocks and input.
    pub share: f64,
    /// The part of the time for which its busiest thread has had something of the job to fire.
    pub busy: Option<f64>,
    /// What its threads have had of their cores, for all jobs.
    pub cores: Option<CoreTime>,
}

/// What a job's sinks have waited for in the last three seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdups {
    /// The greatest, in order. Clocks and input are left out.
    pub waits: Vec<Holdup>,
    /// The parts of all the time.
    pub causes: BTreeMap<Root, f64>,
    /// In the order of the job's workers.
    pub workers: Vec<Pace>,
}

impl Holdups {
    /// The greatest, unless the clock and live input have had more of the time than all the rest.
    pub fn into_chief(self) -> Option<Holdup> {
        let natural: f64 = self.causes.iter().filter(|(root, _)| root.is_natural()).map(|it| it.1).sum();
        self.waits.into_iter().next().filter(|_| natural < 0.5)
    }
}
