//! The checker, which sees every shard and the log at once, and panics when a promise is broken.
//!
//! - `picture`: where every process and queue of a run really stands, and which cycles are deadlocked.
//! - `causes`: nothing grows, and nothing is reported, without cause.
//! - `regrowth`: when a queue may grow for a replay.
//! - `promptness`: no deadlock lasts, and no sink waits in silence.
//! - `costs`: detection costs in proportion to the graph.
//! - `outages`: a job that the store holds up says so.
//! - `availability`: no job is rolled back or left idle without a cause.
//! - `shortages`: nor for a lack of memory that is not real.
//! - `durable`: what the log and the store hold is right, and stays so.
//! - `freeing`: no client deletes an object that a later save names.
//! - `input`: a job that finishes frees the live input that it has used.
//! - `course`: a stop or a change of settings alters nothing that is saved.
//! - `restores`: a run restores just what a checkpoint had.
//! - `floors`: the floors are always a checkpoint, and nothing that one needs is released.
//! - `lives`: which life of each seat counts.
//! - `copies`: a life that is not in the log only reads.
//! - `tokens`: which tokens a checkpoint must hold.
//!
//! # The checks and their limits
//!
//! - Right output: every saved byte, each sink's ending and the job's final state are those of the reference executor.
//! - Nothing saved changes: no object is overwritten; at the end the whole history reads back with no gap or overlap.
//! - Checkpoints: every committed one has each process and each unread token and none beyond its writer, with the right bytes for its index, and
//!   is not ahead of the saved output. Nothing that it needs is deleted or trimmed.
//! - Restores: a run is given exactly the pieces of one run's floors, or those of the durable checkpoint.
//! - Releases: nothing is released that a usable floor would read, or before another worker holds that floor. With
//!   ample memory, no life finds kept tokens gone. Kept tokens are paid for, and a restored floor reads no freed input.
//! - Stops and changes: no floor has read a token that a `stop` or a `set` alters.
//! - Lives: each restores a floor of its seat, and no position goes back within one.
//! - Copies: a life that the log has not seated sends other seats nothing but requests, no worker holds its floors, and it
//!   runs no sink that writes outside the store. Whatever it does after taking over is judged as any life's.
//! - Fencing: a deposed leader appends nothing, and a run that is over changes nothing.
//! - True deadlocks: each one that a sink waits on is reported, and none that is false.
//! - Growth: each `deadlock` growth has a real deadlock of its own on that cycle, among the lives that its finder knows
//!   of or later ones. A `starvation` growth needs a queue
//!   that had stopped moving, or else one that keeps out tokens which the job had written to it before a recovery, while
//!   its reader waits for a source that has given all that it had then.
//!   A `predicted` one needs three like it. No stated capacity is passed without an event. No
//!   queue loses its growth unused, and grows again, over 16 times in a row.
//! - 5 seconds: no artificial deadlock lasts 5 s and no queue starves a sink for 5 s, if there is memory to grow. A
//!   starved queue may leave a quarter free for 35 s, or behind a quiet source, and a cycle that no sink waits on gets
//!   a tenth. Only faults of threads, messages and disks stop that clock. A true deadlock's report also waits for the
//!   log.
//! - Stalls: no sink waits 6 s on something still without a `stall` event, and one in the status. A fault of the store
//!   alone is no excuse.
//! - The detector's cost: while nothing moves, at most 40 probes a second cross between shards for each process. Of
//!   many deadlocks in one run, most are broken within a few laps.
//! - Outages: a job that the store keeps from saving is `paused` with a cause within 5 s, and no longer 6 s after that
//!   ends. Only the checkpoint before a failure may take longer: for a long firing, or until its replay has gained
//!   nothing for 60 s.
//! - Availability: no run is lost to a slow store, machine or path, or to the death of a leader that runs none of it,
//!   whose run is adopted within 2 s. The death of a follower rolls back only the jobs that it ran, or is given before
//!   that is known. Workers are not left idle while a job needs them, each job gets going if memory is ample, and an
//!   outage is logged at its full length.
//! - Memory: each queue's tokens fit what is reserved for it, that is taken from the budget, and all of it comes back.
//! - Threads: no code of a kind runs in a call that another thread may make for its lane.
//! - Used input: a job that finishes frees all that every reader of a live source took, by the positions of their
//!   queues, whatever faults it had. That is the whole journal, if they took all of an ended stream.
//! - Out of memory: a run is lost for memory only if that was seen to be short. When a job stops for it, every sink was
//!   over or behind a cycle with no room to grow, and the workers could not have held twice its needed backlog, or all
//!   of its tokens where that is unknown.
//!
//! Any other panic or failed job also fails the seed.

mod availability;
mod causes;
mod copies;
mod costs;
mod course;
mod durable;
mod floors;
mod freeing;
mod input;
mod lives;
mod outages;
mod picture;
mod promptness;
mod regrowth;
mod restores;
mod shortages;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use kahn_protocol::budget::Budget;
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::{Job, Ledger, RunId, WorkerId};
use kahn_protocol::lives::Lives;
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::time::Time;
use kahn_shard::{ChannelMessage, CheckpointMessage, Message, Shard};

pub use self::availability::{Availability, Saves};
use self::floors::Floors;
use self::freeing::Freeing;
use self::input::Input;
use self::lives::Pasts;
use self::outages::Outage;
use self::picture::Picture;
use self::restores::Restores;
use self::shortages::Shortages;
use self::tokens::RightTokens;
use crate::Tally;
use crate::scenario::{Right, Scenario, Workload};

/// Watches one job.
pub struct Checker<'a> {
    scenario: &'a Scenario,
    /// The job's network as it was submitted, and as it is.
    first: &'a Workload,
    pub workload: &'a Workload,
    /// What the job must save, which a stop changes.
    right: Right,
    right_tokens: RightTokens<'a>,
    /// The changes of settings that its mends amount to.
    mends: Vec<kahn_network::changes::SettingChange>,
    /// A stop has left the job with no end, so there is no more to learn from it.
    pub is_endless: bool,
    trace: bool,
    tally: Tally,
    /// The job's runs, by the log.
    pub begun: Vec<RunId>,
    graphs: BTreeMap<RunId, &'a kahn_network::Graph>,
    runs: BTreeMap<RunId, Picture<'a>>,
    pasts: Pasts<'a>,
    /// The writers' ends that each life of a shard has sent credit.
    credited: BTreeSet<(FloorId, Slot, u32)>,
    ledger: Ledger,
    /// The objects of the committed checkpoint.
    needed: BTreeSet<String>,
    /// How far each live source had read at the last checkpoint that found it running, or at its end.
    read_to: BTreeMap<u32, u64>,
    /// The true deadlocks in the log, each from its least name.
    reported: BTreeSet<Vec<String>>,
    /// By sink: when a stall of it was last logged.
    stalls: BTreeMap<String, Time>,
    /// The same for when a shard first found one since the sink moved, and when it last did.
    found_stalls: BTreeMap<ProcessId, (Time, Time)>,
    outage: Outage,
    /// When it last ran or restored something, or had no need to.
    going_at: Time,
    checkpointed_at: Time,
    input: Input,
    restores: Restores,
    floors: Floors,
    freeing: Freeing,
    shortages: Shortages,
    /// When a firing that holds up its thread last began, and when all of them are over.
    naps: Range<Time>,
    /// A sink is starved for good, by a queue that has no memory to grow. Only the user can help.
    pub is_starved_of_memory: bool,
    /// The store hides checkpoints until then.
    pub checkpoint_lost_until: Time,
    /// The smallest worker's budget.
    pub least_memory: u64,
    /// How often the user has restarted the workers.
    pub restarts: usize,
}

impl<'a> Checker<'a> {
    pub fn new(scenario: &'a Scenario, workload: &'a Workload, index: u64, trace: bool) -> Self {
        let (tally, runs, needed, reported, stalls) = Default::default();
        Self {
            scenario,
            first: workload,
            workload,
            graphs: BTreeMap::new(),
            right: workload.right.clone(),
            right_tokens: RightTokens::new(workload, &BTreeMap::new(), &[]),
            mends: vec![],
            is_endless: false,
            begun: vec![],
            trace,
            tally,
            runs,
            pasts: Pasts::default(),
            credited: BTreeSet::new(),
            ledger: Ledger { index, ..Ledger::default() },
            needed,
            read_to: BTreeMap::new(),
            reported,
            stalls,
            found_stalls: BTreeMap::new(),
            outage: Outage::default(),
            going_at: 0,
            checkpointed_at: 0,
            input: Input::default(),
            restores: Restores::default(),
            floors: Floors::default(),
            freeing: Freeing::default(),
            shortages: Shortages::default(),
            naps: 0..0,
            is_starved_of_memory: false,
            checkpoint_lost_until: 0,
            restarts: 0,
            least_memory: scenario.machines.iter().map(|machine| machine.memory).min().unwrap_or(0),
        }
    }

    /// The job, as the log has it.
    pub fn job(&self) -> &Job {
        &self.ledger.jobs[&self.workload.network.name]
    }

    pub fn start(&mut self, run: RunId, plan: &ShardPlan, budget: Arc<Budget>) -> FloorId {
        let id = FloorId { run, slot: plan.slot, life: plan.life };
        if plan.copy.is_none() {
            self.place(id, plan, budget);
        }
        self.floors.start(id, plan);
        id
    }

    pub fn place(&mut self, id @ FloorId { run, .. }: FloorId, plan: &ShardPlan, budget: Arc<Budget>) {
        let picture = self.runs.entry(run).or_insert_with(|| Picture::new(self.graphs[&run]));
        self.pasts.of(id, id.life).for_each(|past| past.place(plan, budget.clone()));
        // A worker that was paused may start a life that is long over.
        if !self.floors.has_successor(id) {
            picture.place(plan, budget);
        }
    }

    pub fn go(&mut self, now: Time, id: FloorId, worker: WorkerId, shard: &Shard) {
        self.outage.started_at = now;
        self.pasts.of(id, id.life).for_each(|past| past.go(now, id, worker, shard));
        if self.picture(id.run).seats.is_watched(id) {
            if id.life > 0 {
                self.check_life(id);
            }
            let is_return = self.picture(id.run).seats.is_return(id, worker);
            self.tally.add("shards on a worker that had an earlier life", is_return.into());
            self.picture(id.run).go(now, id, worker, shard);
        }
    }

    /// Two of the run's workers have lost their connection, or one, named twice, a shard. The rest may still act on what they saw of it.
    pub fn halt(&mut self, run: RunId, workers: [WorkerId; 2]) {
        self.runs.get_mut(&run).into_iter().for_each(|picture| picture.seats.halt(workers));
    }

    pub fn observe(&mut self, now: Time, id @ FloorId { run, .. }: FloorId, lives: &Lives, shard: &Shard) {
        for past in self.pasts.of(id, lives.epoch()).filter(|past| past.seats.is_going(id)) {
            past.observe(now, shard);
        }
        if !self.picture(run).seats.is_watched(id) {
            return self.tally.add("steps of a life beside its successor", 1);
        }
        self.note_taken(id, shard);
        if self.picture(run).seats.is_going(id) && self.picture(run).observe(now, shard) {
            trace!(self.trace, now, "run {run} is at {}", self.runs[&run]);
        }
    }

    /// Attaching makes the writer drop what the reader already has, so it must not be saving that by then.
    pub fn note_message(
        &mut self,
        now: Time,
        id @ FloorId { run, .. }: FloorId,
        to: Slot,
        message: &Message,
    ) {
        self.check_letter(id, to, message);
        match *message {
            Message::Channel(end, ChannelMessage::Release(below)) => self.note_release(id, (to, end), below),
            Message::Channel(end, ChannelMessage::Attach(..)) => drop(self.credited.insert((id, to, end))),
            Message::Channel(end, ChannelMessage::Checkpoint(.., CheckpointMessage::SaveRest)) => assert!(
                self.credited.contains(&(id, to, end)),
                "a writer is asked to save tokens before it knows where its reader is"
            ),
            Message::Detector(ref message) => self.note_probes(now, run, message.probes()),
            _ => {}
        }
    }

    pub fn describe(&self) -> String {
        let job = self.job();
        let picture = self.runs.get(&job.run).map(Picture::to_string);
        format!("it is {:?} ({:?}) at {picture:?}", job.state, job.cause)
    }

    fn picture(&mut self, run: RunId) -> &mut Picture<'a> {
        self.runs.get_mut(&run).expect("the run has started")
    }
}
