//! Messages between the leader and its workers and clients.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_network::ProcessId;
use kahn_process::engine::Ending;
use serde::{Deserialize, Serialize};

use crate::checkpoint::PieceEntry;
use crate::directive::{Directive, Notice};
use crate::ledger::{Extent, Job, Ledger, RunId, SavedObject, SinkPosition, WaitReport, WorkerId};
use crate::plan::{Contact, WorkerPlan};
use crate::time::{MILLISECOND, SECOND, Time};
use crate::usage::Usage;

/// How often the leader and each worker show that they are alive.
pub const BEAT: Time = 500 * MILLISECOND;
/// A worker or leader that is silent this long is given up.
pub const SILENCE: Time = 3 * SECOND;
/// So many workers look at the log as soon as the leader is in doubt, and the rest one by one, this far apart.
const HEIRS: u32 = 4;
const DELAY_PER_RANK: Time = 40 * MILLISECOND;

/// How much longer than an heir a worker waits before it looks for another leader, and between looks.
pub fn reticence(rank: u32) -> Time {
    Time::from((rank + 1).saturating_sub(HEIRS)) * DELAY_PER_RANK
}

/// A message on a [`Link`](crate::io::Link).
#[derive(Debug, Serialize, Deserialize)]
pub enum Control {
    /// From a worker: it has no runs, and wants to join.
    Hello(Box<Profile>),
    /// From a worker: it is alive.
    Status {
        /// Its free memory.
        room: u64,
        /// Its resident size.
        resident: u64,
        /// Its runs' counters.
        usages: Vec<(RunId, Usage)>,
    },
    /// From a worker: it wants no more runs, and exits once it has none.
    Leaving,
    /// From a client to any worker: leave. The link closes when it has.
    Drain,
    /// From a worker: news of a run.
    News(RunId, News),
    /// To a worker: the leader is alive.
    Beat {
        /// This worker's place in the line of those that would take over.
        rank: u32,
        /// Whether the log and the store answer it. If not, a worker that they do answer should take over.
        is_able: bool,
        /// In a large cluster, the first in that line. Every worker keeps a link to it.
        heir: Option<Contact>,
    },
    /// To the heir, from the worker with this id: the link is for a summons, and for joining after it.
    Standby(WorkerId),
    /// To a worker that may not know yet: this one has taken the lead, with the log record of this index.
    Summons(Contact, u64),
    /// To a worker or client: the node that it reached, with this id, does not lead.
    NotLeader(WorkerId),
    /// To a worker: build and restore its part of a run.
    Prepare(Box<WorkerPlan>),
    /// To a worker: something for all its shards of a run.
    Direct(RunId, Directive),
    /// To a worker: drop a run.
    Stop(RunId),
    /// From a client.
    Ask(Question),
    /// To a client.
    Answer(Result<Answer, String>),
}

/// What a worker has to offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// Who and where it is.
    pub contact: Contact,
    /// Threads for processes.
    pub threads: u32,
    /// Memory for processes and queues.
    pub memory: u64,
    /// Its build's kinds, with their versions.
    pub kinds: BTreeMap<String, u32>,
    /// The fingerprints of those that are not trusted.
    pub code: BTreeMap<String, u64>,
    /// If it was started for one job, that job's folder. It runs no other.
    pub only_job: Option<String>,
    /// How fast its threads are.
    pub timings: Timings,
}

/// The seconds that a worker took over samples of work, as it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timings {
    /// Equal for workers that run the same code on the same model of processor.
    pub model: String,
    /// For plain code.
    pub plain: f64,
    /// For the same on all its threads at once, as a mean over a longer time. `None` if it did not try.
    pub sustained: Option<f64>,
    /// For each kind that has a yardstick.
    pub kinds: BTreeMap<String, f64>,
}

impl Profile {
    /// Whether it is there for the job, and its build has the job's kinds with the same code.
    pub fn can_run(&self, job: &Job) -> bool {
        self.only_job.as_ref().is_none_or(|folder| *folder == job.submission.folder)
            && self.has_kinds(job)
            && job.submission.kind_with_other_code(&self.code).is_none()
    }

    fn has_kinds(&self, job: &Job) -> bool {
        job.submission.kinds.iter().all(|(kind, version)| self.kinds.get(kind) == Some(version))
    }

    /// Placing a job takes its kinds, so a leader needs those of every job.
    pub fn can_lead(&self, ledger: &Ledger) -> bool {
        ledger.jobs.values().all(|job| job.state.has_stopped() || self.has_kinds(job))
    }
}

/// What a worker tells the leader about a run.
#[derive(Debug, Serialize, Deserialize)]
pub enum News {
    /// Its shards are restored.
    Ready,
    /// Other jobs will not give up the memory that it needs.
    NoRoom,
    /// The checkpoint cannot be read, for this reason.
    Unreadable(String),
    /// Output is durable in the store, and these sinks have no more.
    Output(Option<SavedObject>, Vec<(ProcessId, SinkPosition, Ending)>),
    /// Its part of a checkpoint is durable, and so is its sinks' output up to their cuts.
    Part(Part),
    /// From one of its shards.
    Notice(Notice),
    /// It cannot reach the worker with this index.
    PeerLost(u32),
    /// It has waited seconds for the store, or with `None`, no longer does.
    StoreWait(Option<StoreWait>),
    /// This process doesn't return.
    Hung(ProcessId),
}

/// What a worker waits for the store to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreWait {
    /// The sinks whose output waits, and the sources whose input does.
    pub processes: Vec<ProcessId>,
    /// The oldest request, in words.
    pub task: String,
    /// How that last failed, if it has had any answer.
    pub error: Option<String>,
    /// Whether another worker might fare better.
    pub may_be_local: bool,
}

/// One worker's part of a checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    /// The checkpoint.
    pub wave: u64,
    /// Where its pieces are listed.
    pub manifest: Extent,
    /// That list.
    pub pieces: Vec<PieceEntry>,
    /// The objects that hold them.
    pub objects: Vec<String>,
    /// Bytes written for it.
    pub bytes: u64,
    /// Where its live sources were cut.
    pub fed: Vec<(ProcessId, u64)>,
}

/// What a client may ask the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    /// How the cluster is doing.
    Overview,
    /// Whether the jobs could go on without the worker at this address.
    MayLeave(SocketAddr),
    /// What a process waits on now.
    Why {
        /// The job's name.
        job: String,
        /// The process's name.
        process: String,
    },
}

/// The answer to a [`Question`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// To [`Question::Overview`].
    Overview(Overview),
    /// To [`Question::MayLeave`]: they could. `None` if there is no such worker.
    MayLeave(Option<Contact>),
    /// To [`Question::Why`].
    Why(Why),
}

/// The cluster now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The live workers.
    pub workers: Vec<WorkerView>,
    /// Each running job's counters, since its last start or recovery.
    pub jobs: BTreeMap<String, Usage>,
}

/// One live worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerView {
    /// Where it listens.
    pub address: String,
    /// Whether it leads.
    pub is_leader: bool,
    /// Threads for processes.
    pub threads: u32,
    /// Memory for processes and queues.
    pub memory: u64,
    /// How much of that is free.
    pub room: u64,
    /// Its resident size, a few seconds ago at most.
    pub resident: u64,
    /// The weight in its queues.
    pub queued_bytes: u64,
    /// Bytes of tokens that its runs have sent to other workers.
    pub sent_bytes: u64,
    /// The time that they have spent in firings, on all threads.
    pub busy_nanoseconds: Time,
    /// How long the oldest had run when that was counted.
    pub counted_nanoseconds: Time,
    /// The jobs that have processes on it.
    pub jobs: Vec<String>,
}

/// A chain of waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Why {
    /// Each waits on the next.
    pub waits: Vec<WaitReport>,
    /// What the last one waits on, in words.
    pub end: String,
}
