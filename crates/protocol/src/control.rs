//! Messages between the leader and its workers and clients.
//!
//! A run outlives its leader. So a link to a leader starts with the whole state of the worker's runs, and then
//! carries changes, and any of these may be repeated without harm.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use kahn_network::ProcessId;
pub use kahn_network::placement::Listening;
use kahn_process::engine::Ending;
use serde::{Deserialize, Serialize};

use crate::assignment::Assignment;
use crate::budget::FileSystem;
use crate::checkpoint::PieceEntry;
use crate::directive::{Directive, Notice};
use crate::finding::Chain;
use crate::floors::{FloorId, Holding, Outline, Transfer};
use crate::glance::Glance;
use crate::holdup::Holdup;
use crate::ledger::{Extent, Job, RunId, SavedObject, SinkPosition, WaitReport, WorkerId};
use crate::lives::Tenure;
use crate::load::{CoreTime, MachineTime};
use crate::plan::{Contact, WorkerPlan};
use crate::time::Time;
use crate::usage::Usage;

/// A message on a link to or from the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum Control {
    /// From a worker: it joins, with these runs and these floors. The runs' news that it has not seen committed follows.
    Hello(Box<Profile>, Vec<RunReport>, Vec<Holding>),
    /// From a worker: it has gained these floors, and lost those.
    Holds(Vec<Holding>, Vec<FloorId>),
    /// From a worker: its answer to [`Control::Seal`], with `None` for a floor that it lacks.
    Sealed(#[serde(with = "packed")] Vec<(FloorId, Option<Outline>)>),
    /// From a worker: it is alive.
    Status(Status),
    /// From a worker: this part of its profile has changed.
    Listening(Listening),
    /// From a worker: the same.
    Starting(BTreeSet<String>),
    /// From a worker: news of a run, with a number that rises, and [names its life](Tenure::of_news).
    News(RunId, u64, News),
    /// From a worker to the standby: this link is for [`Control::Elected`], and for joining after that.
    Standby,
    /// To a worker: the leader is alive.
    Heartbeat(Heartbeat),
    /// To a worker on its link to the standby: this one now leads, as of this index of the log.
    Elected(Contact, u64),
    /// To a worker or client: the node that it reached, with this id, does not lead.
    NotLeader(WorkerId),
    /// To a worker: build and restore its part of a run.
    Prepare(#[serde(with = "packed")] Box<WorkerPlan>),
    /// To a worker: something for all its shards of a seat.
    Direct(Tenure, Directive),
    /// To a worker: what follows from a run's news, up to this number, is in the log.
    Committed(RunId, u64),
    /// To a spare: connect to the others among these workers, since it may be given a seat beside them.
    Warm(Vec<Contact>),
    /// To a worker: make a read that another keeps failing, and [give this number](StoreAccess::has_read) if it works.
    TryRead(u64, Read),
    /// To a worker: drop a seat.
    Stop(Tenure),
    /// To a worker: let these floors rise no more, and say what they hold.
    Seal(Vec<FloorId>),
    /// To a keeper: a copy is to start from these floors, so let them rise no more for now, and say what they hold.
    Pin(Vec<FloorId>),
    /// From a keeper: its answer to that, as in [`Control::Sealed`]. It tells each new leader again.
    Pinned(#[serde(with = "packed")] Vec<(FloorId, Option<Outline>)>),
    /// To a keeper: they may rise again.
    Unpin(Vec<FloorId>),
    /// To a worker: no job needs these floors.
    DropFloors(Vec<FloorId>),
    /// Between two workers, on a link of their own.
    Transfer(Transfer),
    /// From a client to any worker: leave. The link closes when it has.
    Drain,
    /// From a client.
    Ask(Question),
    /// To a client.
    Answer(Result<Answer, String>),
}

impl Control {
    /// MessagePack, with the name of every variant and field, so that a build never takes one for another.
    pub fn encode(&self) -> Bytes {
        rmp_serde::to_vec_named(self).expect("a vector has room").into()
    }

    /// Reads what [`Control::encode`] wrote. Fields that this build doesn't know are skipped.
    pub fn decode(bytes: &[u8]) -> Result<Self, rmp_serde::decode::Error> {
        rmp_serde::from_slice(bytes)
    }
}

/// A value as postcard within a message. With its fields' names, a plan would take most of a restart to send.
pub(crate) mod packed {
    use bytes::Bytes;
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_stdvec(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        postcard::from_bytes(&Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

/// The leader's state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// How far the log has got, so that a worker need read only what follows.
    pub index: u64,
    /// False if another worker should take over, such as when the log doesn't answer this one.
    pub is_able: bool,
    /// Whether the log answers it.
    pub has_log: bool,
    /// The worker that takes over first. Every other keeps a link to it.
    pub standby: Option<Contact>,
    /// Whether the store answers it or its standby.
    pub has_store: bool,
    /// Whether it is this worker's turn to try the store.
    pub tries_store: bool,
    /// How long this worker holds output that doesn't fill an object.
    pub output_gap: Time,
    /// Those of this worker.
    pub gatherers: Option<Gatherers>,
}

/// Who puts a worker's small objects in the store together with others', and gives it its turns for large ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gatherers {
    /// The one that it asks.
    pub first: Contact,
    /// The one that it asks if that fails, or is late.
    pub second: Option<Contact>,
}

/// A worker's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Its free memory.
    pub room: u64,
    /// The room for backlogs on its disk.
    pub disk_room: u64,
    /// The same if it had lent none.
    pub disk: u64,
    /// What its disk is on.
    pub file_system: Option<FileSystem>,
    /// Its resident size.
    pub resident: u64,
    /// It wants no more runs, and exits once it has none.
    pub is_leaving: bool,
    /// Its machine's counters, if it has a thread for every core.
    pub machine: Option<MachineTime>,
    /// What its threads have had of their cores.
    pub cores: Option<CoreTime>,
    /// How the store treats it.
    pub store: StoreAccess,
    /// What it has asked of the bucket.
    pub traffic: Traffic,
    /// The bytes of its runs' output that the store has taken, through whichever worker.
    pub output_bytes: u64,
    /// Those of their checkpoints.
    pub checkpoint_bytes: u64,
    /// Its runs' counters.
    pub usages: Vec<(Tenure, Usage)>,
    /// What their shards have seen since the last status.
    #[serde(with = "packed")]
    pub glances: Vec<(Tenure, Vec<Glance>)>,
}

/// What a worker has asked of the bucket since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Its calls, with repeats and failures.
    pub calls: u64,
    /// The bytes that it has offered in them.
    pub bytes: u64,
    /// The bytes that it has sent again, to the bucket or to a second gatherer, while they were on their way.
    pub repeated_bytes: u64,
}

/// How the store treats a worker.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreAccess {
    /// Whether it has had an answer lately.
    pub is_served: bool,
    /// Whether that came at once.
    pub is_prompt: bool,
    /// Whether it has waited for one for seconds.
    pub is_unanswered: bool,
    /// How long it has wanted to try fresh keys, if it does.
    pub waited: Option<Time>,
    /// How long it has tried them in vain.
    pub tried: Time,
    /// How long an answer usually takes.
    pub latency: Time,
    /// The number of the last [`Control::TryRead`] that worked.
    pub has_read: Option<u64>,
    /// A gatherer that its second keeps overtaking.
    pub overtaken: Option<WorkerId>,
}

/// What a new leader must know of a worker's part of a run, to adopt it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunReport {
    /// The run.
    pub run: RunId,
    /// The seat.
    pub index: u32,
    /// The number of its life in that seat.
    pub life: crate::lives::Epoch,
    /// The processes on each of its threads.
    pub processes: BTreeMap<u32, Vec<ProcessId>>,
    /// The memory that placement has set aside for it.
    pub reserved: u64,
    /// Whether the run only looks for a process that is not deterministic.
    pub is_audit: bool,
    /// The job's age, once the run has started.
    pub age: Option<Time>,
    /// What the worker has been told.
    pub assignment: Assignment,
}

/// What a worker has to offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// Who and where it is.
    pub contact: Contact,
    /// The failure domain that it has named.
    pub domain: Option<String>,
    /// Threads for processes.
    pub threads: u32,
    /// Memory for processes and queues.
    pub memory: u64,
    /// What it has set aside from that for antennas, since it has a disk.
    pub set_aside: u64,
    /// Its build's kinds, with their versions.
    pub kinds: BTreeMap<String, u32>,
    /// The fingerprints of those that are not trusted.
    pub code: BTreeMap<String, u64>,
    /// If it was started for one job, that job's folder. It runs no other.
    pub only_job: Option<String>,
    /// How fast its threads are.
    pub timings: Timings,
    /// The antennas that it listens to.
    pub listening: Listening,
    /// The folders of the jobs whose own sinks it is starting afresh, or may yet, even for a run that has ended.
    pub starting: BTreeSet<String>,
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
    /// The `--memory` that would give it this budget.
    pub fn memory_for(&self, budget: u64) -> u64 {
        crate::budget::memory_for(budget, self.threads, self.set_aside > 0)
    }

    /// Whether it is there for the job, and its build has the job's kinds with the same code.
    pub fn can_run(&self, job: &Job) -> bool {
        self.why_unfit(job).is_none()
    }

    /// Why it cannot run the job, if it cannot.
    pub fn why_unfit(&self, job: &Job) -> Option<String> {
        if self.only_job.as_ref().is_some_and(|folder| *folder != job.submission.folder) {
            return Some("it was started for another job".into());
        }
        Some(format!("it {}", job.submission.lack(|kind| self.kinds.get(kind).copied(), &self.code)?))
    }
}

/// What a worker tells the leader about a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// Its shards are restored.
    Ready,
    /// Other jobs will not give up the memory that it needs.
    NoRoom,
    /// The checkpoint cannot be read, for this reason.
    Unreadable(String),
    /// Output is durable in the store, and these sinks have no more.
    Output(Option<SavedObject>, Vec<(ProcessId, SinkPosition, Ending)>),
    /// Its part of a checkpoint is durable, and so is its sinks' output up to their snapshots.
    Part(Part),
    /// The answer to [`Directive::RaiseFloors`]: its keeper has them.
    Raised,
    /// It cannot restore its floors, for this reason.
    FloorsLost(String),
    /// From one of its shards.
    Notice(Notice),
    /// It cannot reach this worker, which had a seat in this epoch. That life may be over already.
    PeerLost(WorkerId, crate::lives::Epoch),
    /// It has waited seconds for the store, or with `None`, no longer does.
    StoreWait(Option<StoreWait>),
    /// This process doesn't return.
    Hung(ProcessId),
    /// A stall that an earlier leader has logged has now lasted so long. With no chain, the process doesn't return;
    /// with one, it is a sink, and the flag says whether memory is lacking.
    StillStalled(ProcessId, Time, Option<(Chain, bool)>),
}

/// What a worker waits for the store to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreWait {
    /// The sinks whose output waits, and the sources whose input does.
    pub processes: Vec<ProcessId>,
    /// The oldest request, in words.
    pub task: String,
    /// How that last failed, if it has had any answer.
    pub error: Option<String>,
    /// A read that has long been failing, while the store has taken this worker's puts.
    pub failing_read: Option<Read>,
}

/// Bytes that a run needs from the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Read {
    /// Of the object with this name.
    Object(String, std::ops::Range<u64>),
    /// Of the journal of the job with this folder, and its source with this name.
    Journal(String, String, std::ops::Range<u64>),
}

/// One life's part of a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The checkpoint.
    pub number: u64,
    /// Where its pieces are listed.
    pub manifest: Extent,
    /// That list.
    pub pieces: Vec<PieceEntry>,
    /// The objects that hold them.
    pub objects: Vec<String>,
    /// Bytes written for it.
    pub bytes: u64,
    /// Where its live sources were at their snapshots.
    pub fed: Vec<(ProcessId, u64)>,
    /// Whether it leaves nothing to a later life.
    pub is_last: bool,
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
    /// Which workers are leaving.
    Going,
    /// Which workers may have just put the object with this name.
    Gatherers(String),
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
    /// To [`Question::Going`]: for each live worker, whether it is leaving or has just been allowed to.
    Going(BTreeMap<SocketAddr, bool>),
    /// To [`Question::Gatherers`].
    Gatherers(Vec<Contact>),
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
    /// The failure domain that it has named.
    pub domain: Option<String>,
    /// Whether it leads.
    pub is_leader: bool,
    /// Whether it puts other workers' small objects in the store.
    pub is_gatherer: bool,
    /// Threads for processes.
    pub threads: u32,
    /// Memory for processes and queues.
    pub memory: u64,
    /// How much of that is free.
    pub room: u64,
    /// Memory for antennas' samples.
    pub set_aside: u64,
    /// Its resident size, a few seconds ago at most.
    pub resident: u64,
    /// The weight in its queues.
    pub queued_bytes: u64,
    /// Bytes of tokens that its runs have sent to other workers.
    pub sent_bytes: u64,
    /// Its calls to the bucket, with repeats and failures.
    pub store_calls: u64,
    /// The bytes that it has offered in them.
    pub store_put_bytes: u64,
    /// See [`Status::output_bytes`].
    pub store_output_bytes: u64,
    /// See [`Status::checkpoint_bytes`].
    pub store_checkpoint_bytes: u64,
    /// See [`Traffic::repeated_bytes`].
    pub store_repeated_bytes: u64,
    /// The time that they have spent in firings, on all threads.
    pub busy_nanoseconds: Time,
    /// How long the oldest had run when that was counted.
    pub counted_nanoseconds: Time,
    /// The jobs that have processes on it.
    pub jobs: Vec<String>,
    /// The jobs that it cannot run, each with the reason.
    pub cannot_run: BTreeMap<String, String>,
}

/// A chain of waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Why {
    /// Each waits on the next.
    pub waits: Vec<WaitReport>,
    /// What the last one waits on, in words.
    pub end: String,
    /// What the first has waited for most in the last seconds, clocks and input aside.
    pub waits_for: Option<Holdup>,
}
