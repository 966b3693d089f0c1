//! One job as the log has it, and how each change alters that.

pub(super) mod given_up;
pub(super) mod losses;
pub(super) mod restore_points;

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_network::changes::SettingChange;
use kahn_process::engine::Ending;
use serde::{Deserialize, Serialize};

use super::record::*;
use super::{Event, RunId, Strays};
use crate::lives::Lives;
use crate::plan::Contact;
use crate::usage::Usage;

/// The log never learns that a worker is gone for good, so it forgets the earliest beyond so many.
const MOST_UNSEATED: usize = 256;

/// What is known of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// What was submitted.
    pub submission: Submission,
    /// How it was last asked to run.
    pub options: JobOptions,
    /// Where it stands.
    pub state: JobState,
    /// Why it is paused or has stopped.
    pub cause: Option<super::Cause>,
    /// Its latest run, or 0. Nothing from an earlier one is committed.
    pub run: RunId,
    /// Its latest run that was started on its workers, or 0.
    #[serde(default)]
    pub started_run: RunId,
    /// Its latest run of all, which may have written before the log heard that it was started. It is 0 before format 7.
    #[serde(default)]
    pub begun_run: RunId,
    /// Since when it has not been running, or has had no leader, in Unix seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paused_at: Option<f64>,
    /// Its longest stall that lasts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall: Option<Stall>,
    /// The most workers that have died under any one of its processes since it last committed anything.
    #[serde(default)]
    pub deaths: u32,
    /// Which those were, while there are any. One that is still up had only lost its connection.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dead: Vec<super::WorkerId>,
    /// The workers on which it last ran.
    pub workers: Vec<Contact>,
    /// The seats that have changed hands in its latest run.
    #[serde(default, skip_serializing_if = "Lives::is_empty")]
    pub lives: Lives,
    /// By seat of that run: the last [`RunChange::FormerKeeper`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former_keepers: BTreeMap<crate::lives::Seat, (crate::lives::Epoch, super::WorkerId)>,
    /// The last number that a copy has drawn in that run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_copy: Option<crate::lives::Epoch>,
    /// The workers that have lost a seat in any of its runs, the latest last. What was wrong with one may not be over.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unseated: Vec<super::WorkerId>,
    /// The most workers that it has had since it was last submitted.
    pub most_workers: u32,
    /// The most budget that they have had together.
    #[serde(default)]
    pub most_memory: u64,
    /// When it first started, in Unix seconds.
    pub origin: Option<f64>,
    /// The least time that has passed since then, in seconds, whatever a leader's date says.
    #[serde(default)]
    pub least_age: f64,
    /// When it stopped, in Unix seconds.
    pub stopped_at: Option<f64>,
    /// Where its [`Archive`](super::Archive) is, if that has left the log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<Extent>,
    /// Its sinks, by [number](Job::sink_number).
    pub sinks: BTreeMap<ProcessId, Sink>,
    /// A sink's number is its process's in the job's first graph. After a mend, this has that of each.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sink_numbers: BTreeMap<ProcessId, ProcessId>,
    /// By sink: how far a user has had its output freed. It stays in the log when the sinks are archived.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub freed: BTreeMap<ProcessId, u64>,
    /// How often it has been mended.
    #[serde(default)]
    pub mends: u32,
    /// After a mend, by live source: see [`Job::first_index`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_indexes: BTreeMap<String, Vec<u64>>,
    /// Set while a user wants it to stand still.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pause: Option<super::Pause>,
    /// Its last checkpoint.
    pub checkpoint: Option<Checkpoint>,
    /// The one that this replaced, if the job [cannot replay](Job::can_replay). It is kept, with the input after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare_checkpoint: Option<Checkpoint>,
    /// Whether a run has started and ended since its last checkpoint.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_missed_checkpoint: bool,
    /// The runs whose floors are among its [restore points](Job::restore_points).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub floors: BTreeMap<RunId, Lives>,
    /// Whether one of its sources follows the clock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_paced: bool,
    /// Its checkpoint and its ended sinks depend on no source beyond these positions.
    #[serde(default)]
    pub reached: BTreeMap<ProcessId, u64>,
    /// What has ended depends on no process that has settings beyond these positions.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settings_reached: BTreeMap<ProcessId, u64>,
    /// The changes of settings that users have asked for, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub settings: Vec<SettingChange>,
    /// Set once a user has asked for its sources to end.
    #[serde(default)]
    pub stopping: Option<Stopping>,
    /// By live source, how far events have its gaps: an offset if workers listen to it, and otherwise their length.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub gaps_told: BTreeMap<String, u64>,
    /// What its `lost` events have.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lost: Stretches,
    /// See [`Job::withheld_loss`].
    #[serde(default, skip_serializing_if = "given_up::GivenUp::is_empty")]
    pub given_up: given_up::GivenUp,
    /// See [`JobChange::AntennasBegun`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub antenna_token_bytes: Option<u64>,
    /// See [`RunChange::DurableAtEnd`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durable_at_end: Option<u64>,
    /// By live source: the bytes that its readers are known to have taken, or `u64::MAX` for all of an ended stream.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub taken: BTreeMap<String, u64>,
    /// The same in its latest run, of readers that will take no more.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub taken_in_run: BTreeMap<String, u64>,
    /// Once it has finished: the most tokens that any of its live sources has read, or `u64::MAX` if that is unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_to: Option<u64>,
    /// By seat: the number of its last finding in this run that the log has. It may tell a new leader again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub heard: BTreeMap<u64, u64>,
    /// Set while a feeder or a capture cannot write its journal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub journal_trouble: Option<JournalTrouble>,
    /// The runs that may have left output in the store that is not saved.
    #[serde(default)]
    pub strays: BTreeMap<RunId, Strays>,
    /// Its saved output and events since the last chapter was closed.
    pub recent: Chapter,
    /// Its last run's counters, once it has stopped.
    pub usage: Option<Usage>,
}

/// One sink's saved output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sink {
    /// The process's name.
    pub name: String,
    /// How much is saved.
    pub position: SinkPosition,
    /// None of the job's outputs before the one with this number holds any of it.
    #[serde(default)]
    pub first_output: u64,
    /// Set once that is all.
    pub ending: Option<Ending>,
    /// How far it has read, if it may write outside the store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consumed: Option<super::Consumed>,
    /// Whether it is a user's sink that has been seen to write outside the store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub writes_outside: bool,
    /// Whether a mend has taken it out of the network. Before format 7 none recorded that, or its file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
    /// The file that it wrote, once a mend has taken it out of the network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_file: Option<std::path::PathBuf>,
    /// The offset below which it has let go of its output, as a tail.
    #[serde(default)]
    pub freed: u64,
    /// Set if it keeps only its last output.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tail: Option<super::Tail>,
}

impl Sink {
    pub(crate) fn new(name: String) -> Self {
        Self {
            name,
            position: SinkPosition::default(),
            first_output: 0,
            ending: None,
            consumed: None,
            writes_outside: false,
            is_removed: false,
            left_file: None,
            freed: 0,
            tail: None,
        }
    }

    /// Has it keep what a submission says of its process.
    pub(crate) fn keep_as(&mut self, submission: &Submission, process: ProcessId) {
        let keep = submission
            .tails
            .binary_search_by_key(&process, |(id, _)| *id)
            .ok()
            .map(|at| submission.tails[at].1);
        if keep.is_some() || self.tail.is_some() {
            self.tail.get_or_insert_default().keep = keep;
        }
    }

    fn save(&mut self, to: SinkPosition, object: &str, time: f64) {
        let freed = self.tail.as_mut().and_then(|tail| tail.add((time, to.bytes, object), self.freed));
        (self.position, self.freed) = (to, freed.unwrap_or(self.freed));
    }
}

/// A stretch of a job's history. Old ones are objects in the store, each naming the one before, so that
/// the log stays small.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chapter {
    /// The chapter before.
    pub previous: Option<Extent>,
    /// Some of those before that one, newest first, so that a reader can fetch many at once.
    #[serde(default)]
    pub earlier: Vec<Extent>,
    /// How many outputs the earlier chapters hold.
    pub first_output: u64,
    /// How many events they hold.
    pub first_event: u64,
    /// Saved output, in order.
    pub outputs: Vec<SavedObject>,
    /// Events, in order.
    pub events: Vec<Event>,
}

impl Chapter {
    const MOST_EARLIER: usize = 31;

    /// The chapters before it that it names, newest first.
    pub fn predecessors(&self) -> Vec<Extent> {
        self.previous.iter().chain(&self.earlier).cloned().collect()
    }
}

impl Job {
    /// No run after this one has reached a worker. It is 0 if none has.
    pub fn last_run(&self) -> RunId {
        self.begun_run.max(self.run).max(self.started_run)
    }

    /// Whether a stop waits to learn how far a live source has been fed.
    pub fn awaits_fed(&self) -> bool {
        let mut sources = self.submission.live_sources.iter();
        self.stopping.as_ref().is_some_and(|stopping| {
            stopping.positions.is_none() && sources.any(|(source, _)| !stopping.fed.contains_key(source))
        })
    }

    pub(super) fn new(submission: &Submission, options: JobOptions) -> Self {
        let sink = |(id, name): &(ProcessId, String)| {
            let mut sink = Sink::new(name.clone());
            sink.keep_as(submission, *id);
            (*id, sink)
        };
        Self {
            sinks: submission.sinks.iter().map(sink).collect(),
            submission: Submission { sinks: vec![], ..submission.clone() },
            options,
            state: JobState::Waiting,
            cause: None,
            run: 0,
            started_run: 0,
            begun_run: 0,
            paused_at: None,
            stall: None,
            deaths: 0,
            dead: vec![],
            archive: None,
            workers: vec![],
            lives: Lives::default(),
            former_keepers: BTreeMap::new(),
            last_copy: None,
            unseated: vec![],
            most_workers: 0,
            most_memory: 0,
            origin: None,
            least_age: 0.0,
            strays: BTreeMap::new(),
            stopped_at: None,
            checkpoint: None,
            spare_checkpoint: None,
            has_missed_checkpoint: false,
            floors: BTreeMap::new(),
            is_paced: false,
            reached: BTreeMap::new(),
            settings_reached: BTreeMap::new(),
            settings: vec![],
            sink_numbers: BTreeMap::new(),
            freed: BTreeMap::new(),
            mends: 0,
            first_indexes: BTreeMap::new(),
            pause: None,
            stopping: None,
            gaps_told: BTreeMap::new(),
            lost: BTreeMap::new(),
            given_up: Default::default(),
            antenna_token_bytes: None,
            durable_at_end: None,
            taken: BTreeMap::new(),
            taken_in_run: BTreeMap::new(),
            read_to: None,
            heard: BTreeMap::new(),
            journal_trouble: None,
            recent: Chapter::default(),
            usage: None,
        }
    }

    /// The offset from which the sink with this number can be read.
    pub fn first_kept(&self, sink: ProcessId) -> u64 {
        self.sinks[&sink].freed.max(self.freed.get(&sink).copied().unwrap_or(0))
    }

    /// Whether it can always start again from its beginning. Live input is freed, and a mend leaves a network behind.
    pub fn can_replay(&self) -> bool {
        self.submission.live_sources.is_empty() && self.mends == 0
    }

    /// Whether it has a live source or a paced one, and so little speed to spare for a replay. Only its kinds know
    /// whether they are paced, so it is taken to have one until it has first started.
    pub fn may_follow_clock(&self) -> bool {
        self.is_paced || !self.submission.live_sources.is_empty() || self.started_run == 0
    }

    /// Whether a run on these workers takes up floors once a machine is slow, even if it follows no clock, so that seats
    /// can leave that machine.
    pub fn may_outrun_machines(&self, workers: &[Contact]) -> bool {
        let is_spread = workers.iter().any(|worker| worker.address.ip() != workers[0].address.ip());
        self.options.balance && is_spread || !self.lives.is_empty()
    }

    /// Whether it has given its last checkpoint up for the one before.
    pub fn has_fallen_back(&self) -> bool {
        self.spare_checkpoint.as_ref().map(id_of) > self.checkpoint.as_ref().map(id_of)
    }

    /// Where its sources end, once that is settled.
    pub fn stop_positions(&self) -> Option<&BTreeMap<String, StopPosition>> {
        self.stopping.as_ref()?.positions.as_ref()
    }

    /// Whether its changes of settings count the tokens of all of a process's inputs, and so come with its next firing whatever
    /// that reads. In lockstep a position is a time, which one input tells. Its first change settles that for good.
    pub fn counts_all_inputs(&self) -> bool {
        let settled = self.settings.first().filter(|change| change.at.is_some() || change.counts_all);
        settled.map_or(!self.submission.lockstep, |change| change.counts_all)
    }

    pub(super) fn apply(&mut self, change: &JobChange, time: f64) {
        let is_live = !self.state.has_stopped();
        match change {
            JobChange::Archive(extent, stopped_at)
                if !is_live
                    && self.stopped_at.is_some_and(|at| (at - stopped_at).abs() < 1e-5)
                    && extent.object.starts_with(&format!("{}/", self.submission.folder)) =>
            {
                (self.archive, self.sinks, self.reached) =
                    (Some(extent.clone()), BTreeMap::new(), BTreeMap::new());
            }
            JobChange::Reopen(options, archive) if !self.state.is_final() && self.archive.is_some() => {
                self.archive = None;
                self.fill_from(archive.clone());
                self.apply(&JobChange::Resubmit(*options), time);
            }
            JobChange::Resubmit(options) if !self.state.is_final() && self.archive.is_none() => {
                (self.options, self.most_workers, self.most_memory, self.deaths) = (*options, 0, 0, 0);
                self.pause.iter_mut().for_each(|pause| pause.stopped = None);
                if !is_live {
                    self.pause = None;
                    // One that was cancelled before it began has nothing to resume.
                    let has_begun = self.origin.is_some() || self.state != JobState::Cancelled;
                    (self.paused_at, self.stall) = (self.stopped_at.filter(|_| has_begun), None);
                    (self.state, self.cause, self.stopped_at, self.run) = (JobState::Waiting, None, None, 0);
                }
            }
            JobChange::AcceptCode(code) => self.submission.code = code.clone(),
            JobChange::Cancel if is_live => {
                (self.state, self.cause, self.stopped_at) =
                    (JobState::Cancelled, Some("it was cancelled".into()), Some(time));
            }
            JobChange::Report(event) => self.recent.events.push(event.clone()),
            JobChange::ReportGaps(event, told) => {
                self.note_losses(event);
                for (source, &told) in told {
                    let before = self.gaps_told.entry(source.clone()).or_default();
                    *before = told.max(*before);
                }
            }
            JobChange::InputUsed(..) => {}
            JobChange::GivenUp(change) => self.change_given_up(change, time),
            JobChange::AntennasBegun(token_bytes) => self.antenna_token_bytes = Some(*token_bytes),
            JobChange::JournalTrouble(trouble) => self.journal_trouble = trouble.clone(),
            JobChange::AskToStop { fed } if !self.state.is_final() => {
                let stopping = self.stopping.get_or_insert(Stopping { asked_at: time, ..Default::default() });
                for (&source, &bytes) in fed.iter().filter(|_| stopping.positions.is_none()) {
                    stopping.fed.entry(source).or_insert(bytes);
                }
            }
            JobChange::DropInput => self.stopping.iter_mut().for_each(|stopping| stopping.drops_input = true),
            JobChange::EndShort => self.stopping.iter_mut().for_each(|stopping| stopping.ends_short = true),
            JobChange::AskToSet(changes) if !self.state.is_final() => {
                self.settings.extend_from_slice(changes)
            }
            JobChange::AskToPause(changed) if is_live => {
                self.pause.get_or_insert(super::Pause {
                    changed: changed.clone(),
                    is_ready: false,
                    stopped: None,
                });
            }
            JobChange::ResumeToPause(changed, archive) if !is_live => {
                let (options, stopped) = (self.options, Some((self.state, self.cause.clone())));
                let reopen = |archive| JobChange::Reopen(options, archive);
                self.apply(&archive.clone().map_or(JobChange::Resubmit(options), reopen), time);
                if !self.state.has_stopped() {
                    self.pause = Some(super::Pause { changed: changed.clone(), is_ready: false, stopped });
                }
            }
            JobChange::Free(offsets) => raise(&mut self.freed, offsets),
            JobChange::EndPause if is_live && self.pause.is_some() => {
                match self.pause.take().and_then(|pause| pause.stopped) {
                    Some(stopped) => ((self.state, self.cause), self.stopped_at) = (stopped, Some(time)),
                    None => self.end_pause(time),
                }
            }
            JobChange::Mend(mend) if !self.state.is_final() => self.mend((**mend).clone(), time),
            JobChange::Begin(run) if is_live => {
                self.pause.iter_mut().for_each(|pause| pause.is_ready = false);
                self.has_missed_checkpoint =
                    self.started_run > self.checkpoint.as_ref().map_or(0, |it| it.run);
                (self.run, self.begun_run, self.stall) = (*run, *run, None);
                (self.lives, self.last_copy, self.former_keepers) = Default::default();
                self.heard.clear();
                self.taken_in_run.clear();
                self.stopping.iter_mut().for_each(|it| (it.looping, it.unread) = (None, None));
                self.pause(time);
            }
            JobChange::Died(worker) if is_live => {
                if self.deaths == 0 {
                    self.dead.clear();
                }
                if !self.dead.contains(worker) {
                    self.dead.push(*worker);
                    self.deaths += 1;
                }
            }
            JobChange::InRun(run, change) if is_live && *run == self.run => self.apply_in_run(change, time),
            // The chapter may be that of a job which has since been removed, and whose name this one has taken.
            JobChange::CloseChapter { extent, first_output, first_event, outputs, events }
                if extent.object.starts_with(&format!("{}/", self.submission.folder))
                    && (*first_output, *first_event)
                        == (self.recent.first_output, self.recent.first_event) =>
            {
                let recent = &mut self.recent;
                recent.earlier.splice(..0, recent.previous.replace(extent.clone()));
                recent.earlier.truncate(Chapter::MOST_EARLIER);
                recent.first_output += recent.outputs.drain(..*outputs).len() as u64;
                recent.first_event += recent.events.drain(..*events).len() as u64;
                recent.outputs.shrink_to_fit();
                recent.events.shrink_to_fit();
            }
            _ => {}
        }
    }

    /// The last leader, which is now replaced, last wrote at this time.
    pub(super) fn lose_leader(&mut self, time: f64) {
        if self.state == JobState::Running {
            self.paused_at.get_or_insert(time);
        }
    }

    fn pause(&mut self, time: f64) {
        if self.state == JobState::Running {
            self.state = JobState::Paused;
            self.paused_at.get_or_insert(time);
        }
    }

    fn apply_in_run(&mut self, change: &RunChange, time: f64) {
        self.place_given_up_before(change, time);
        match change {
            RunChange::Running { workers, origin, memory } => {
                self.most_memory = self.most_memory.max(*memory);
                (self.state, self.cause, self.origin) = (JobState::Running, None, Some(*origin));
                self.most_workers = self.most_workers.max(workers.len() as u32);
                (self.workers, self.started_run, self.paused_at) = (workers.clone(), self.run, None);
                self.strays.entry(self.run).or_default();
                if workers.len() > 1 && self.may_follow_clock() || self.may_outrun_machines(workers) {
                    self.floors.entry(self.run).or_default();
                }
            }
            &RunChange::FormerKeeper(seat, life, id) => _ = self.former_keepers.insert(seat, (life, id)),
            &RunChange::Copy(number) => self.last_copy = self.last_copy.max(Some(number)),
            &RunChange::Life(seat, worker) | &RunChange::Takeover(seat, worker, _) => {
                let copy = if let &RunChange::Takeover(.., number) = change { Some(number) } else { None };
                let last = std::mem::replace(&mut self.workers[seat as usize], worker).id;
                self.unseated.retain(|&id| id != last);
                self.unseated.push(last);
                self.unseated.drain(..self.unseated.len().saturating_sub(MOST_UNSEATED));
                self.lives.begin(seat, worker, copy, self.last_copy.unwrap_or(0));
                self.taken_in_run.clear();
                self.strays.entry(self.run).or_default().note_life();
            }
            RunChange::Stalled(stall) => self.stall = stall.clone(),
            RunChange::Heard(seat, number) => _ = self.heard.insert(*seat, *number),
            RunChange::WorkerDied => self.deaths += 1,
            RunChange::DropCheckpoint => {
                (self.checkpoint, self.spare_checkpoint, self.floors) = Default::default()
            }
            RunChange::DropFloors(run) => _ = self.floors.remove(run),
            &RunChange::DropEarlierLives(epoch) if epoch == self.lives.epoch() => self.drop_others_floors(),
            RunChange::Light(_) | RunChange::DropEarlierLives(_) => {}
            RunChange::Standing => {
                self.pause.iter_mut().for_each(|pause| pause.is_ready = true);
                self.apply_in_run(&RunChange::Hold("it is paused, to be mended".into()), time);
            }
            RunChange::Dropped(offsets) => {
                for (number, offset) in offsets {
                    if let Some(tail) = self.sinks.get_mut(number).and_then(|sink| sink.tail.as_mut()) {
                        tail.objects.retain(|(_, end, _)| end > offset);
                    }
                }
            }
            RunChange::Paced => self.is_paced = true,
            RunChange::Aged(seconds) => self.least_age = self.least_age.max(*seconds),
            RunChange::Swept(run) => drop(self.strays.remove(run)),
            RunChange::Hold(cause) => {
                self.cause = Some(cause.clone());
                self.pause(time);
            }
            RunChange::Save(output) => {
                let mut output = output.clone();
                output.segments.iter_mut().for_each(|segment| segment.sink = self.sink_number(segment.sink));
                let follows = |segment: &Segment| {
                    self.sinks.get(&segment.sink).is_some_and(|sink| sink.position == segment.from)
                };
                if output.segments.iter().all(follows) {
                    let number = self.recent.first_output + self.recent.outputs.len() as u64;
                    for segment in &output.segments {
                        self.sinks.entry(segment.sink).and_modify(|sink| {
                            if segment.from.bytes == 0 {
                                sink.first_output = number;
                            }
                            sink.save(segment.to, &output.object, time);
                        });
                    }
                    self.strays.entry(self.run).or_default().note_saved(&output.object);
                    self.recent.outputs.push(output);
                    self.deaths = 0;
                }
            }
            RunChange::Consumed(sinks) => {
                for (id, consumed) in sinks {
                    if let Some(sink) = self.sinks.get_mut(&self.sink_number(*id)) {
                        sink.consumed = Some(consumed.clone());
                    }
                }
            }
            RunChange::WritesOutside(id) => {
                if let Some(sink) = self.sinks.get_mut(&self.sink_number(*id)) {
                    sink.writes_outside = true;
                }
            }
            RunChange::EndSink { sink, at, ending } => {
                if let Some(sink) =
                    self.sinks.get_mut(&self.sink_number(*sink)).filter(|sink| sink.position == *at)
                {
                    sink.ending.get_or_insert(*ending);
                }
            }
            RunChange::Checkpoint(checkpoint) => {
                // An earlier run's is committed again once its manifests are merged.
                if checkpoint.run == self.run {
                    self.strays.entry(self.run).or_default().note_checkpoint(checkpoint.number);
                    self.has_missed_checkpoint = false;
                    self.drop_earlier_floors();
                }
                let last = self.checkpoint.replace(checkpoint.clone());
                if let Some(last) = last.filter(|last| id_of(last) != id_of(checkpoint) && !self.can_replay())
                {
                    self.spare_checkpoint = Some(last);
                }
                self.deaths = 0;
            }
            RunChange::Reached(reached) => raise(&mut self.reached, reached),
            RunChange::Taken(taken) => {
                self.taken_in_run.extend(taken.iter().cloned());
                for (source, bytes) in taken {
                    let most = self.taken.entry(source.clone()).or_default();
                    *most = (*bytes).max(*most);
                }
            }
            RunChange::Unsurveyed => self.read_to = Some(u64::MAX),
            RunChange::DurableAtEnd(bytes) => self.durable_at_end = Some(*bytes),
            RunChange::SettingsReached(reached) => raise(&mut self.settings_reached, reached),
            RunChange::SettingCountsAll(number) => {
                if let Some(change) = self.settings.get_mut(*number).filter(|change| change.at.is_none()) {
                    change.counts_all = true;
                }
            }
            RunChange::SettingAt(number, at) => {
                self.drop_others_floors();
                if let Some(change) = self.settings.get_mut(*number) {
                    change.at.get_or_insert_with(|| at.clone());
                }
            }
            RunChange::EndSourcesAt(positions) => {
                self.drop_others_floors();
                if let Some(stopping) = &mut self.stopping {
                    stopping.positions.get_or_insert_with(|| positions.clone());
                }
            }
            RunChange::Looping(channel) => {
                self.stopping.iter_mut().for_each(|stopping| stopping.looping.clone_from(channel))
            }
            RunChange::Unread(channel) => {
                self.stopping.iter_mut().for_each(|stopping| stopping.unread.clone_from(channel))
            }
            RunChange::Event(event) => self.recent.events.push(event.clone()),
            RunChange::Stop { state, cause, usage } => {
                (self.state, self.cause, self.stopped_at) =
                    (*state, cause.clone().map(Into::into), Some(time));
                (self.usage, self.floors) = (Some(usage.clone()), BTreeMap::new());
                if state.is_final() {
                    let reached =
                        |(source, _): &(ProcessId, _)| self.reached.get(source).copied().unwrap_or(0);
                    self.read_to = self.read_to.or(self.submission.live_sources.iter().map(reached).max());
                    (self.taken, self.taken_in_run) = Default::default();
                    (self.checkpoint, self.reached, self.settings_reached) = Default::default();
                    self.spare_checkpoint = None;
                }
            }
        }
    }
}

fn id_of(checkpoint: &Checkpoint) -> (RunId, u64) {
    (checkpoint.run, checkpoint.number)
}

fn raise(furthest: &mut BTreeMap<ProcessId, u64>, reached: &[(ProcessId, u64)]) {
    for &(process, position) in reached {
        let known = furthest.entry(process).or_default();
        *known = position.max(*known);
    }
}
