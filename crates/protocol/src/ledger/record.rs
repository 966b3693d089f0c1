//! The records of the log.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use kahn_network::changes::{Positions, SettingChange};
use kahn_network::{Graph, Network, ProcessId};
use kahn_process::engine::Ending;
use kahn_process::{Registry, Role};
use serde::{Deserialize, Serialize};

pub use super::job::given_up::GivenUpChange;
pub use super::job::losses::{Stretches, length, outside};
use super::{Archive, Cause, Event, RunId, WorkerId};
use crate::graph::{self, StoredGraph};
use crate::plan::Contact;
use crate::usage::Usage;

/// Built-in kinds that the first release lacked. In one of its jobs, such a name is that of a user's own kind.
const LATER_KINDS: [&str; 6] = ["command", "python", "read_lines", "read_records", "tail", "write_file"];

/// One entry of the log. A record with no changes shows that the leader is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Who wrote it, which also keeps two writers' records for one index from being equal.
    pub author: WorkerId,
    /// When, in Unix seconds.
    pub time: f64,
    /// What changes, in order.
    pub changes: Vec<Change>,
}

/// A change to the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// This worker leads. The last leader must read this before it can append again, and then stops.
    Lead(Contact),
    /// A new job with this name.
    Submit(String, Submission, JobOptions),
    /// Forget this job, if it has stopped. Its objects are deleted next.
    Remove(String),
    /// Nothing is left in this folder of a removed job.
    Emptied(String),
    /// A change to the job with this name.
    Job(String, JobChange),
    /// The log is from a backup. Later runs have higher numbers than this, and output that it has forgotten is kept.
    Restore(RunId),
    /// After a restore, the store has these jobs' folders, each with its job's name.
    Found(BTreeMap<String, String>),
}

/// A change to a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobChange {
    /// It is submitted again, which resumes it if it was stopped before its end.
    Resubmit(JobOptions),
    /// A user vouches that kinds with these fingerprints can carry it on.
    AcceptCode(BTreeMap<String, u64>),
    /// As [`JobChange::Resubmit`], for a job that was archived.
    Reopen(JobOptions, Archive),
    /// Its [`Archive`] is in the store, as it was when the job stopped at this time.
    Archive(Extent, f64),
    /// A user stops it.
    Cancel,
    /// Something happened outside its runs.
    Report(Event),
    /// A `gap` or `lost` event, which raises [`Job::gaps_told`](super::Job::gaps_told) to these.
    ReportGaps(Event, BTreeMap<String, u64>),
    /// Holders have come to the first samples of its antennas, whose tokens have this size.
    AntennasBegun(u64),
    /// Only in format 6.
    GivenUp(GivenUpChange),
    /// Before format 6: a live source has come to its end. It is ignored, since its last tokens may never have been read.
    InputUsed(RunId, ProcessId),
    /// Its journal cannot be written, or with `None`, nobody says so any more.
    JournalTrouble(Option<JournalTrouble>),
    /// A user asks for its sources to end, so that it finishes.
    AskToStop {
        /// As in [`Stopping`].
        fed: BTreeMap<ProcessId, u64>,
    },
    /// As in [`Stopping::drops_input`].
    DropInput,
    /// As in [`Stopping::ends_short`].
    EndShort,
    /// A user asks for these changes of settings.
    AskToSet(Vec<SettingChange>),
    /// A user asks it to stand still, so that these processes can be changed.
    AskToPause(Vec<ProcessId>),
    /// The same for a job that has stopped, with its archive if it has one. It runs only to repeat what it has saved.
    ResumeToPause(Vec<ProcessId>, Option<Archive>),
    /// It goes on as it was.
    EndPause,
    /// It goes on with another network.
    Mend(Box<super::Mend>),
    /// A user has exported these sinks up to these offsets, and wants that freed.
    Free(Vec<(ProcessId, u64)>),
    /// A new run begins, and the last can commit no more.
    Begin(RunId),
    /// Its last run ended because this worker died or closed its connection.
    Died(super::WorkerId),
    /// Something that counts only if this run is the latest.
    InRun(RunId, RunChange),
    /// The oldest of its recent history has moved to the store.
    CloseChapter {
        /// The chapter.
        extent: Extent,
        /// As in the chapter.
        first_output: u64,
        /// As in the chapter.
        first_event: u64,
        /// How many outputs it holds.
        outputs: usize,
        /// How many events it holds.
        events: usize,
    },
}

/// Something that a run commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RunChange {
    /// Its processes are running.
    Running {
        /// Where.
        workers: Vec<Contact>,
        /// When the job first started, in Unix seconds.
        origin: f64,
        /// The budget that its workers have together.
        #[serde(default)]
        memory: u64,
    },
    /// This worker begins the next life, in this seat. Nothing more is committed for the seat's earlier lives.
    Life(crate::lives::Seat, Contact),
    /// Another worker keeps the floors of this life of a seat, so any copy that the one with this id has is out of date.
    FormerKeeper(crate::lives::Seat, crate::lives::Epoch, WorkerId),
    /// A copy of some seat has drawn this number, so no other life gets it.
    Copy(crate::lives::Epoch),
    /// As [`RunChange::Life`], for the copy that has this number.
    Takeover(crate::lives::Seat, Contact, crate::lives::Epoch),
    /// It cannot start yet, or cannot go on, for this reason.
    Hold(Cause),
    /// This is its longest stall that lasts, or with `None`, it has none.
    Stalled(Option<Stall>),
    /// The log has what follows from this seat's findings, up to the news with this number. Earlier builds gave a
    /// worker's id, but no other build adopts their runs.
    Heard(u64, u64),
    /// As [`JobChange::Died`], in logs before format 5.
    WorkerDied,
    /// The checkpoint cannot be read, so the job starts again from its beginning.
    DropCheckpoint,
    /// The job is at least this many seconds old.
    Aged(f64),
    /// The output that this earlier run never committed is deleted.
    Swept(RunId),
    /// More output is saved.
    Save(SavedObject),
    /// Sinks that may write outside the store have read this far.
    Consumed(Vec<(ProcessId, Consumed)>),
    /// As in [`Sink::writes_outside`](super::Sink::writes_outside).
    WritesOutside(ProcessId),
    /// A sink has saved all that it ever will.
    EndSink {
        /// The sink.
        sink: ProcessId,
        /// How much that is.
        at: SinkPosition,
        /// Whether it ended or is stuck.
        ending: Ending,
    },
    /// A checkpoint is complete.
    Checkpoint(Checkpoint),
    /// The floors of this earlier run cannot be restored, or are no longer needed.
    DropFloors(RunId),
    /// The lives of this epoch have all their floors kept, so those of the lives before them are not to be used.
    DropEarlierLives(crate::lives::Epoch),
    /// In logs before format 7, about a checkpoint in the memory of workers that are gone.
    Light(serde_json::Value),
    /// It stands still at its checkpoint, as a user has asked.
    Standing,
    /// The objects of these [tails](super::Tail), by number, are deleted up to these offsets.
    Dropped(Vec<(ProcessId, u64)>),
    /// One of its sources follows the clock.
    Paced,
    /// Nothing that is about to be committed depends on these sources beyond these positions.
    Reached(Vec<(ProcessId, u64)>),
    /// The same for processes that have settings, by the positions at which those change.
    SettingsReached(Vec<(ProcessId, u64)>),
    /// The readers of the live sources with these names have taken so many bytes.
    Taken(Vec<(String, u64)>),
    /// Its last sinks end with no [`RunChange::Reached`], since a shard has not answered.
    Unsurveyed,
    /// After that, no live source had more bytes than this.
    DurableAtEnd(u64),
    /// The change of settings with this number takes effect here.
    SettingAt(usize, Positions),
    /// The position that follows for it [counts all inputs](SettingChange::counts_all). A client cannot say so, since it may be
    /// of another release than the workers.
    SettingCountsAll(usize),
    /// The sources with these names end here.
    EndSourcesAt(BTreeMap<String, StopPosition>),
    /// As in [`Stopping::looping`].
    Looping(Option<String>),
    /// As in [`Stopping::unread`].
    Unread(Option<String>),
    /// Something happened.
    Event(Event),
    /// The job stops.
    Stop {
        /// How.
        state: JobState,
        /// Why, unless it finished.
        cause: Option<String>,
        /// The run's counters.
        usage: Usage,
    },
}

/// A job as it was submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The prefix of its objects in the store, which no other job has had.
    pub folder: String,
    /// Its network, as canonical JSON.
    pub network: Extent,
    /// Its resolved graph, unless an earlier version submitted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub graph: Option<StoredGraph>,
    /// The kinds that it uses, with their versions.
    pub kinds: BTreeMap<String, u32>,
    /// The fingerprints of those that are not trusted, and what they [need](kahn_process::Environment) of a worker.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub code: BTreeMap<String, u64>,
    /// Its sinks and their names. A job keeps these in [`Job::sinks`](super::Job::sinks) instead.
    pub sinks: Vec<(ProcessId, String)>,
    /// Those of them that keep only their last output.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tails: Vec<(ProcessId, super::Keep)>,
    /// Its live sources and their names.
    pub live_sources: Vec<(ProcessId, String)>,
    /// As in its network.
    #[serde(default)]
    pub lockstep: bool,
    /// Whether the log has known from the start how far its sources have come, which a stop needs.
    #[serde(default)]
    pub can_stop: bool,
    /// The same for the processes that have settings.
    #[serde(default)]
    pub can_set: bool,
}

/// Names those of a job's kinds of which a build has another version, if there are any.
pub fn changed_kinds(
    kinds: &BTreeMap<String, u32>,
    version_of: impl Fn(&str) -> Option<u32>,
) -> Option<String> {
    let changed = Vec::from_iter(kinds.iter().filter_map(|(kind, version)| {
        let own = version_of(kind).filter(|own| own != version)?;
        Some(format!("version {own} of the kind `{kind}`, not {version}"))
    }));
    (!changed.is_empty()).then(|| changed.join(", and "))
}

impl Submission {
    /// Describes a network whose canonical form, `json`, is or will be the object `FOLDER/network`.
    pub fn new(folder: String, network: &Network, json: &[u8], graph: &Graph, registry: &Registry) -> Self {
        let having = |is_wanted: fn(Role) -> bool| {
            let wanted = (0..).zip(&graph.processes).filter(|(_, process)| is_wanted(process.role));
            wanted.map(|(id, process)| (id, process.name.clone())).collect()
        };
        let kinds = graph.processes.iter().filter_map(|process| registry.get(&process.kind));
        let kinds: BTreeMap<_, _> = kinds.map(|kind| (kind.name, kind.version)).collect();
        Self {
            network: Extent::whole(format!("{folder}/network"), json),
            graph: None,
            folder,
            kinds: kinds.into_iter().map(|(name, version)| (name.to_owned(), version)).collect(),
            code: graph.processes.iter().flat_map(|it| registry.code_for(&it.kind, &it.params)).collect(),
            sinks: having(|role| role == Role::Sink),
            tails: graph
                .sinks()
                .filter_map(|id| Some((id, super::Keep::of(graph.process(id), registry)?)))
                .collect(),
            live_sources: having(|role| matches!(role, Role::Live { .. })),
            lockstep: network.lockstep,
            can_stop: true,
            can_set: true,
        }
    }

    /// Names the resolved graph, and returns the object that must be stored for that.
    pub fn attach_graph(&mut self, graph: &Graph) -> (String, Bytes) {
        let (name, bytes) = (format!("{}/graph", self.folder), graph::encode(graph));
        let (processes, channels) = (graph.processes.len() as u64, graph.channels.len() as u64);
        let (extent, params_bytes) = (Extent::whole(name.clone(), &bytes), graph::params_bytes(graph));
        self.graph = Some(StoredGraph { extent, processes, channels, params_bytes });
        (name, bytes)
    }

    /// Its stored graph, as it is to be run.
    ///
    /// The RFI filter of 354aa458 flags less than that of 36bdd967, with the same version and parameters. Only the state that
    /// it declared tells which has made a night's saved output.
    pub fn decode_graph(&self, bytes: &[u8]) -> Option<Graph> {
        const FILTER: &str = "rfi_filter";
        let mut graph = graph::decode(bytes)?;
        if self.kinds.get(FILTER) == Some(&3) && !self.code.contains_key(FILTER) {
            for filter in graph.processes.iter_mut().filter(|it| it.kind == FILTER && it.state_bytes == 0) {
                filter.params.insert("within_blocks".into(), true.into());
            }
        }
        Some(graph)
    }

    /// Works out the graph of its network again, by the rules under which it was submitted.
    pub fn resolve(&self, network: &Network, registry: &Registry) -> Result<Graph> {
        Ok(if self.graph.is_some() {
            network.resolve(registry)
        } else {
            network.resolve_first_format(registry)
        }?)
    }

    /// What keeps a build from running it, given the build's version of each kind and its fingerprints.
    pub fn lack(
        &self,
        version_of: impl Fn(&str) -> Option<u32>,
        code: &BTreeMap<String, u64>,
    ) -> Option<String> {
        let of_kinds = match self.kinds.keys().find(|kind| version_of(kind).is_none()) {
            Some(kind) => Some(format!("lacks the kind `{kind}`")),
            None => changed_kinds(&self.kinds, version_of).map(|changed| format!("has {changed}")),
        };
        self.unmet_need(code)
            .map(|need| format!("lacks {need}"))
            .or(of_kinds)
            .or_else(|| Some(format!("has other code for the kind `{}`", self.kind_with_other_code(code)?)))
    }

    /// Something of its kinds' [environments](kahn_process::Environment) that is not among these fingerprints. A flag
    /// comes first, since a worker without it has looked for nothing else.
    pub fn unmet_need(&self, code: &BTreeMap<String, u64>) -> Option<&str> {
        let unmet = self.code.iter().filter(|&(need, &own)| own == 0 && !code.contains_key(need));
        unmet.map(|(need, _)| need.as_str()).min_by_key(|need| !need.starts_with("--"))
    }

    /// One of its kinds that has other code in a build with these fingerprints.
    pub fn kind_with_other_code(&self, code: &BTreeMap<String, u64>) -> Option<&str> {
        let changed = self.code.iter().find(|&(kind, own)| code.get(kind) != Some(own)).map(|(kind, _)| kind);
        // A build's own kind may have the name of a built-in one. A job with no graph is older than fingerprints.
        let is_replaced = |kind: &&String| match self.graph {
            Some(_) => code.contains_key(*kind) && !self.code.contains_key(*kind),
            None => LATER_KINDS.contains(&kind.as_str()) && !code.contains_key(*kind),
        };
        changed.or(self.kinds.keys().find(is_replaced)).map(String::as_str)
    }

    /// Whether both have the same network, by its checksum, and the same kinds with the same code.
    pub fn has_the_sums_of(&self, other: &Self) -> bool {
        (self.network.crc, &self.kinds, &self.code) == (other.network.crc, &other.kinds, &other.code)
    }
}

/// A sink's wait on something that doesn't move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// The sink.
    pub sink: ProcessId,
    /// When it began to wait, in Unix seconds.
    pub since: f64,
    /// What it waits on.
    pub cause: Cause,
}

/// Why a live source's input is not being journalled. Its writer repeats this while it lasts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JournalTrouble {
    /// The source's name.
    pub source: String,
    /// Why.
    pub cause: String,
    /// When it was last said, by the writer's date.
    pub time: f64,
}

/// A user's request that a job's sources end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stopping {
    /// When, in Unix seconds.
    pub asked_at: f64,
    /// The bytes that each live source had acknowledged at some time after that, once known. It ends no sooner.
    pub fed: BTreeMap<ProcessId, u64>,
    /// Where the sources end, by name, once the leader has chosen that. It never changes.
    pub positions: Option<BTreeMap<String, StopPosition>>,
    /// A channel of a loop that goes on in this run with no more from the sources, so that the job may never end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub looping: Option<String>,
    /// A channel whose live input is not being used in this run, and would be lost if the generators ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unread: Option<String>,
    /// The user lets the generators end all the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drops_input: bool,
    /// The user ends a live stream in lockstep before the others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_short: bool,
}

/// Where a source ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopPosition {
    /// It fires no more once it has written this many tokens, or read them if it is live.
    pub tokens: u64,
    /// For a live source: the offset in its stream.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
}

/// How a job is to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobOptions {
    /// It starts once this many workers are up, and leaves any more as spares. `None` uses all that are up.
    pub workers: Option<u32>,
    /// Whether to look for deadlocks. Off is for measuring what that costs.
    pub detect: bool,
    /// Whether to measure costs and move processes. Off is for measuring what that gains.
    pub balance: bool,
    /// It takes no memory before this Unix second, unless its antennas begin sooner.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub starts_at: Option<u64>,
}

impl Default for JobOptions {
    fn default() -> Self {
        Self { workers: None, detect: true, balance: true, starts_at: None }
    }
}

/// Where a job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// It has not started since it was submitted.
    Waiting,
    /// It runs.
    Running,
    /// It is between a failure and its recovery, or the store holds it up.
    Paused,
    /// Every sink has ended.
    Finished,
    /// Every sink has ended or is stuck, and one is stuck.
    Deadlocked,
    /// No sink can get further without more memory.
    OutOfMemory,
    /// A process failed.
    Failed,
    /// A user stopped it.
    Cancelled,
}

impl JobState {
    /// Whether nothing more happens unless it is submitted again.
    pub fn has_stopped(self) -> bool {
        !matches!(self, Self::Waiting | Self::Running | Self::Paused)
    }

    /// Whether its output is complete, so that submitting it again does nothing.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Finished | Self::Deadlocked)
    }
}

/// Checksummed bytes within an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The object's name.
    pub object: String,
    /// Which of its bytes.
    pub range: Range<u64>,
    /// Their CRC-32.
    pub crc: u32,
}

impl Extent {
    /// The whole of an object that holds `bytes`.
    pub fn whole(object: String, bytes: &[u8]) -> Self {
        Self { object, range: 0..bytes.len() as u64, crc: crc32fast::hash(bytes) }
    }

    /// Checks what was read from the store.
    pub fn verify(&self, bytes: &[u8]) -> Result<()> {
        let is_right =
            bytes.len() as u64 == self.range.end - self.range.start && crc32fast::hash(bytes) == self.crc;
        ensure!(is_right, "bytes {:?} of the object {} are corrupt", self.range, self.object);
        Ok(())
    }
}

/// The length and CRC-32 of the start of a sink's output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkPosition {
    /// The length.
    pub bytes: u64,
    /// The checksum.
    pub crc: u32,
}

impl SinkPosition {
    /// Moves past some more of the output.
    pub fn advance(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc);
        hasher.update(bytes);
        *self = Self { bytes: self.bytes + bytes.len() as u64, crc: hasher.finalize() };
    }
}

/// The tokens that a sink has read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumed {
    /// How many, by input.
    pub positions: Vec<u64>,
    /// A sum over all of them.
    pub checksum: u64,
}

/// An object that holds output, back to back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedObject {
    /// Its name.
    pub object: String,
    /// Where this output starts in it. The rest is other workers'.
    #[serde(default)]
    pub start: u64,
    /// At most one for each sink.
    pub segments: Vec<Segment>,
    /// The bytes of the shortest, which the object holds as well.
    #[serde(default)]
    pub copies: super::Copies,
}

impl SavedObject {
    /// The segments, each with its bytes' place in the object.
    pub fn ranges(&self) -> impl Iterator<Item = (&Segment, Range<u64>)> {
        self.segments.iter().scan(self.start, |end, segment| {
            let start = std::mem::replace(end, *end + segment.to.bytes - segment.from.bytes);
            Some((segment, start..*end))
        })
    }
}

/// A stretch of one sink's output.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "StoredSegment", into = "StoredSegment")]
pub struct Segment {
    /// The sink.
    pub sink: ProcessId,
    /// Where it starts.
    pub from: SinkPosition,
    /// Where it ends.
    pub to: SinkPosition,
}

/// Segments are most of the log, so they are stored without field names.
type StoredSegment = (ProcessId, u64, u32, u64, u32);

impl From<StoredSegment> for Segment {
    fn from((sink, bytes, crc, length, last_crc): StoredSegment) -> Self {
        Self {
            sink,
            from: SinkPosition { bytes, crc },
            to: SinkPosition { bytes: bytes + length, crc: last_crc },
        }
    }
}

impl From<Segment> for StoredSegment {
    fn from(Segment { sink, from, to }: Segment) -> Self {
        (sink, from.bytes, from.crc, to.bytes - from.bytes, to.crc)
    }
}

/// A complete checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The run that took it.
    pub run: RunId,
    /// Its number in that run.
    #[serde(rename = "wave")]
    pub number: u64,
    /// Each worker's manifest, or one that has them all.
    pub manifests: Vec<Extent>,
    /// The offset from which each live source reads after a restore. Earlier bytes are no longer needed.
    pub fed: Vec<(ProcessId, u64)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_must_have_the_jobs_own_kinds_and_no_others_in_their_place() {
        let extent = Extent::whole(String::new(), &[]);
        let first_release = serde_json::json!({
            "folder": "", "network": extent, "kinds": {"add": 1, "read_lines": 1}, "sinks": [], "live_sources": [],
        });
        let mut job: Submission = serde_json::from_value(first_release).unwrap();
        let (plain, own) = (BTreeMap::new(), BTreeMap::from([("read_lines".into(), 7)]));
        assert_eq!([&plain, &own].map(|code| job.kind_with_other_code(code)), [Some("read_lines"), None]);
        job.graph =
            serde_json::from_value(serde_json::json!({"extent": extent, "processes": 0, "channels": 0}))
                .unwrap();
        assert_eq!([&plain, &own].map(|code| job.kind_with_other_code(code)), [None, Some("read_lines")]);
    }
}
