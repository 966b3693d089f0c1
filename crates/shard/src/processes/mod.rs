//! The shard's processes: their instances, what each waits for, and what they have cost.
//!
//! `stage`, `saving` and `apart` have every call of a kind's code, and `sources` the limits that end a stopped job.

mod apart;
mod saving;
mod settings;
mod sources;
mod stage;

use std::ops::Index;

use index_vec::IndexVec;
use kahn_network::ProcessId;
use kahn_process::engine::{self, Ending, InputPort, OutputPort, Ports};
use kahn_protocol::budget::Excess;
use kahn_protocol::load::ProcessLoad;
use kahn_protocol::plan::{Beyond, ShardPlan};
use kahn_protocol::time::Time;
use kahn_protocol::usage::StageId;

pub(crate) use self::apart::Attempt;
pub use self::saving::Saving;
pub(crate) use self::sources::Limit;
pub use self::stage::Firing;
pub(crate) use self::stage::Outgrown;
use crate::index::{ProcessIndex, QueueIndex};

/// What a process is doing. A blocked process waits on exactly one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    Ready,
    /// It is in a long firing, outside the shard.
    Firing,
    /// For a token in this queue.
    Read(QueueIndex),
    /// For this queue to stop being overfull.
    Write(QueueIndex),
    /// For its clock, to learn where it ends, or for an attempt.
    Timer,
    /// For its part of a checkpoint to be taken.
    Saving,
    Over(Ending),
}

/// One process. Other parts only read it.
pub(crate) struct Process {
    pub id: ProcessId,
    pub is_sink: bool,
    /// Its kind is not trusted, or runs other code. This and the next two are known once it is open.
    pub runs_users_code: bool,
    /// It is a sink of a user's own kind.
    pub is_own_sink: bool,
    /// And it has an `open`.
    has_own_open: bool,
    /// As in [`Directive::GuardEndings`](kahn_protocol::directive::Directive::GuardEndings). So are all its readers.
    pub is_guarded: bool,
    /// What a sink last said that it has yet to write again outside the store. It is not 0 before the sink has started.
    pub left_outside: u64,
    /// Its state held nothing after its last firing, or as it started.
    pub is_blank: bool,
    /// The bytes of a source's gaps that the leader has been told of in this run.
    gaps_told: u64,
    /// It reads the journal.
    is_live: bool,
    /// As in [`Kind::step`](kahn_process::Kind::step), once it is open.
    pub step: Option<f64>,
    pub ports: Ports,
    pub wait: Wait,
    /// When it began this wait, or last ran.
    pub since: Time,
    /// When it blocked, however often the wait has been [renewed](Processes::renew_wait) since.
    pub blocked_since: Time,
    /// What it blocked on then.
    pub last_wait: Wait,
    /// While it is ready or firing, when it last ran or was woken. A quiet source stays still until it has fired.
    pub still_since: Time,
    /// Differs for every wait.
    pub wait_number: u32,
    /// Index into [`Processes::tallies`].
    pub tally: usize,
    pub load: ProcessLoad,
    pub limit: Limit,
    /// The position at which its settings next change, or it is held for that.
    setting_at: Option<u64>,
    settable: Option<Box<settings::Settable>>,
    /// About the longest that its recent firings took.
    pub firing_time: Time,
    /// Its calls are [dear](crate::batches), and what the latest took besides their firings.
    pub fires_in_batches: bool,
    overhead: Time,
    /// Since when it has let others go first.
    pub giving_way_since: Option<Time>,
    /// `None` during a long firing, and once it has been closed.
    instance: Option<Box<dyn engine::Process>>,
    /// It has this instead, while it is an open sink that is set apart.
    apart: Option<Box<apart::Apart>>,
    /// Its instance is with another thread, which saves it.
    pub is_away: bool,
    /// The size of its serialized state: as declared, and when that was last large.
    pub state_bytes: u64,
    pub saved_bytes: u64,
    /// For a user's kind, while it is open.
    excess: Option<Box<Excess>>,
    /// Outputs that its last firing overfilled, the first on top.
    overfull: Vec<QueueIndex>,
    /// Outputs whose readers still read.
    open_outputs: usize,
}

impl Process {
    /// Whether it waits for the clock or for live input.
    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.wait == Wait::Timer || self.is_live && matches!(self.wait, Wait::Read(_))
    }

    #[inline]
    pub fn input(&self, port: usize) -> QueueIndex {
        self.ports.inputs[port].queue.into()
    }

    #[inline]
    pub fn output(&self, port: usize) -> QueueIndex {
        self.ports.outputs[port].queue.into()
    }

    pub fn inputs(&self) -> impl Iterator<Item = QueueIndex> {
        self.ports.inputs.iter().map(|port| port.queue.into())
    }

    pub fn outputs(&self) -> impl Iterator<Item = QueueIndex> {
        self.ports.outputs.iter().map(|port| port.queue.into())
    }

    pub fn ending(&self) -> Option<Ending> {
        if let Wait::Over(ending) = self.wait { Some(ending) } else { None }
    }

    /// Whether its kind's code has yet to be synced and dropped.
    pub fn is_open(&self) -> bool {
        self.instance.is_some() || self.is_away || self.wait == Wait::Firing || self.is_apart()
    }
}

/// The firings of one stage in one shard.
pub(crate) struct Tally {
    pub stage: StageId,
    pub kind: String,
    pub firings: u64,
    pub nanoseconds: Time,
}

pub(crate) struct Processes {
    /// In order of id.
    all: IndexVec<ProcessIndex, Process>,
    tallies: Vec<Tally>,
    firing: Option<ProcessIndex>,
    /// What the leader has yet to be told of what kinds have said or done.
    pub notices: Vec<kahn_protocol::directive::Notice>,
}

impl Index<ProcessIndex> for Processes {
    type Output = Process;

    #[inline]
    fn index(&self, index: ProcessIndex) -> &Process {
        &self.all[index]
    }
}

impl Processes {
    /// None of them is open yet. Each is taken to fire for `firing_time`, until it has been timed.
    pub fn new(shard: &ShardPlan, firing_time: Time) -> Self {
        assert!(shard.processes.is_sorted_by_key(|process| process.id), "processes come in order of id");
        let mut tallies: Vec<Tally> = vec![];
        let end = |&index: &u32| (index as usize, &shard.ends[index as usize]);
        let all = shard.processes.iter().map(|plan| {
            let inputs = plan.inputs.iter().map(end);
            let inputs = inputs.map(|(queue, end)| InputPort::new(queue, end.footprint.read_tokens));
            let outputs = plan.outputs.iter().map(end).map(|(queue, end)| {
                OutputPort::new(queue, end.footprint.write_tokens, end.footprint.sizes.largest as usize)
            });
            let tally = tallies.iter().rposition(|tally| tally.stage == plan.stage).unwrap_or_else(|| {
                tallies.push(Tally {
                    stage: plan.stage,
                    kind: plan.kind.clone(),
                    firings: 0,
                    nanoseconds: 0,
                });
                tallies.len() - 1
            });
            Process {
                id: plan.id,
                is_sink: shard.is_sink(plan),
                runs_users_code: false,
                is_own_sink: false,
                has_own_open: false,
                is_guarded: false,
                left_outside: 0,
                is_blank: false,
                gaps_told: 0,
                step: None,
                is_live: plan
                    .inputs
                    .iter()
                    .any(|index| matches!(end(index).1.beyond, Beyond::Journal { .. })),
                ports: Ports::new(inputs.collect(), outputs.collect()),
                wait: Wait::Ready,
                since: 0,
                blocked_since: 0,
                last_wait: Wait::Ready,
                still_since: 0,
                wait_number: 0,
                tally,
                load: ProcessLoad::default(),
                limit: Limit::None,
                setting_at: None,
                settable: None,
                firing_time,
                fires_in_batches: false,
                overhead: 0,
                giving_way_since: None,
                instance: None,
                apart: None,
                is_away: false,
                state_bytes: plan.state_bytes,
                saved_bytes: 0,
                excess: None,
                overfull: vec![],
                open_outputs: plan.outputs.len(),
            }
        });
        Self { all: all.collect(), tallies, firing: None, notices: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn indexes(&self) -> impl Iterator<Item = ProcessIndex> + use<> {
        (0..self.len()).map(ProcessIndex::new)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Process> {
        self.all.iter()
    }

    pub fn find(&self, id: ProcessId) -> Option<ProcessIndex> {
        self.all.binary_search_by_key(&id, |process| process.id).ok()
    }

    pub fn guard(&mut self, id: ProcessId) {
        if let Some(index) = self.find(id) {
            self.all[index].is_guarded = true;
        }
    }

    pub fn tallies(&self) -> &[Tally] {
        &self.tallies
    }

    /// The process that is in a long firing.
    pub fn firing(&self) -> Option<ProcessIndex> {
        self.firing
    }

    #[inline]
    pub fn make_ready(&mut self, index: ProcessIndex, now: Time) {
        let process = &mut self.all[index];
        assert!(!matches!(process.wait, Wait::Firing | Wait::Over(_)), "only a waiting process is woken");
        process.still_since = if process.is_quiet() { process.since } else { now };
        (process.wait, process.since) = (Wait::Ready, now);
    }

    #[inline]
    pub fn block(&mut self, index: ProcessIndex, wait: Wait, now: Time) {
        let process = &mut self.all[index];
        assert!(!matches!(process.wait, Wait::Firing | Wait::Over(_)), "only a live process blocks");
        (process.wait, process.last_wait, process.blocked_since) = (wait, wait, now);
        self.renew_wait(index, now);
    }

    /// It has had a turn and not fired. A source has then been quiet since it last did, however late the turn came.
    pub fn stay_quiet(&mut self, index: ProcessIndex) {
        let process = &mut self.all[index];
        if process.is_quiet() {
            process.since = process.still_since;
        }
    }

    /// Makes its wait a new one, because what a probe saw of it no longer holds.
    #[inline]
    pub fn renew_wait(&mut self, index: ProcessIndex, now: Time) {
        let process = &mut self.all[index];
        (process.since, process.wait_number) = (now, process.wait_number.wrapping_add(1));
    }

    pub fn set_over(&mut self, index: ProcessIndex, ending: Ending, now: Time) {
        let process = &mut self.all[index];
        assert!(!process.is_open() && process.ending().is_none(), "a process is closed, and then ends once");
        (process.wait, process.since) = (Wait::Over(ending), now);
    }

    /// Notes that a reader has gone. Returns whether it was the process's last.
    pub fn close_output(&mut self, index: ProcessIndex) -> bool {
        let open = &mut self.all[index].open_outputs;
        *open = open.checked_sub(1).expect("an output is closed once");
        *open == 0
    }

    #[inline]
    pub fn edits_in_place(&self, index: ProcessIndex) -> bool {
        self.all[index].instance.as_ref().is_some_and(|instance| instance.edits_in_place())
    }

    /// Runs a kind's code, so the caller must guard it.
    #[inline]
    pub fn edit(&mut self, index: ProcessIndex, token: &mut [u8]) {
        self.all[index].instance.as_mut().expect("the process is open, and in the shard").edit(token);
    }

    #[inline]
    pub fn ports_mut(&mut self, index: ProcessIndex) -> &mut Ports {
        &mut self.all[index].ports
    }

    /// An input from which it has taken tokens since that was last returned.
    #[inline]
    pub fn pop_consumed(&mut self, index: ProcessIndex) -> Option<QueueIndex> {
        let process = &mut self.all[index];
        process.ports.pop_consumed().map(|port| process.input(port))
    }

    /// An output to which it has written since that was last returned.
    #[inline]
    pub fn pop_written(&mut self, index: ProcessIndex) -> Option<QueueIndex> {
        let process = &mut self.all[index];
        process.ports.pop_written().map(|port| process.output(port))
    }

    #[inline]
    pub fn note_overfull(&mut self, index: ProcessIndex, queue: QueueIndex) {
        self.all[index].overfull.push(queue);
    }

    /// The first output that is still overfull.
    #[inline]
    pub fn first_overfull(
        &mut self,
        index: ProcessIndex,
        is_overfull: impl Fn(QueueIndex) -> bool,
    ) -> Option<QueueIndex> {
        let overfull = &mut self.all[index].overfull;
        while overfull.pop_if(|queue| !is_overfull(*queue)).is_some() {}
        overfull.last().copied()
    }

    pub fn set_giving_way(&mut self, index: ProcessIndex, since: Option<Time>) {
        self.all[index].giving_way_since = since;
    }

    #[inline]
    pub fn count_firings(&mut self, index: ProcessIndex, firings: u32, took: Time) {
        let process = &mut self.all[index];
        let tally = &mut self.tallies[process.tally];
        tally.firings += u64::from(firings);
        tally.nanoseconds += took;
        process.load.firings += u64::from(firings);
        process.load.nanoseconds += took;
        if let Some(each) =
            took.saturating_sub(std::mem::take(&mut process.overhead)).checked_div(firings.into())
        {
            // Quick to rise, so that a process with occasional long firings stays out of the shard.
            process.firing_time = each.max(process.firing_time * 3 / 4);
        }
    }
}
