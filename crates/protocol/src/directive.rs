//! What the leader and the shards of a run tell each other.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::finding::Finding;
use crate::legacy::{Farewell, Saved};
use crate::load::Load;
use crate::time::Time;

/// What the leader tells the shards of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Directive {
    /// Start. The job first started this long ago.
    Go(Time),
    /// These lives have the run's seats. All can take messages, but for those in the seats that are listed. A new one gets
    /// this before [`Directive::Go`].
    Lives(#[serde(with = "crate::control::packed")] crate::lives::Lives, Vec<crate::lives::Seat>),
    /// Take a checkpoint.
    Checkpoint {
        /// Its number in the run, from 1.
        number: u64,
        /// The number of the last one that was committed, or 0.
        committed: u64,
        /// How many times the largest worker's backlog the whole job has, as last measured.
        spread: u32,
        /// Whether states are saved at once, even if that is dear.
        is_overdue: bool,
    },
    /// A move waits for this checkpoint, so spend no time on a backlog that is cheap to save.
    Urge(u64),
    /// The seat's next life is in the log. Stop for good, say where, and hand in what there is of the checkpoint.
    Retire,
    /// Before the [`Directive::Checkpoint`] with this number: earlier lives of the seat have saved these for it.
    Inherit(u64, Vec<Saved>),
    /// Give up this checkpoint.
    Abandon(u64),
    /// This worker keeps the seat's floors from now on, unless no other is up.
    Keeper(Option<crate::plan::Contact>),
    /// A move waits for fresh floors.
    RaiseFloors,
    /// The seat has a copy, so say how far its queues have come.
    ReportReach,
    /// To a copy: those of the logged life have come so far.
    Follow(Vec<Reached>),
    /// To a copy: it is in the log, and so much of its sinks is saved. [`Directive::Lives`] follows.
    TakeOver(BTreeMap<ProcessId, crate::ledger::SinkPosition>),
    /// Before the start: the job has turned out not to follow the clock, so keep no tokens and raise no floors.
    KeepNothing,
    /// The same, but only until it is told of a [`Directive::Keeper`]. So it keeps the sums that floors would need.
    KeepNothingYet,
    /// These processes are in a true deadlock, or can reach no sink that is still running. Each was seen so in
    /// some epoch. A later life of it goes on, since it may have yet to write again what its readers need.
    Stick(BTreeMap<ProcessId, crate::lives::Epoch>),
    /// Report how far the sources have come.
    Survey {
        /// Whether they then wait there, to be told where they end.
        holds: bool,
        /// Whether to report the processes that have settings too.
        with_settings: bool,
        /// The processes whose [`Standing`] is wanted.
        watched: Vec<ProcessId>,
    },
    /// Fire no more. These processes may be changed, so they must be saved where they are.
    Freeze(Vec<ProcessId>),
    /// Keep this process from a firing that it would not survive.
    Doom(ProcessId, Doom),
    /// Say where a process is, if its firing has lasted this long.
    ReportHang(Time),
    /// A step towards the change of settings with this number.
    Setting(u32, SettingOrder),
    /// These sources end at these positions, and the others go on.
    EndSourcesAt(BTreeMap<ProcessId, u64>),
    /// Report what each process and channel has cost.
    ReportLoad,
    /// Channels of a class have proved to need this capacity.
    Predict(Prediction),
    /// Follow the waits from this process, and report them under this number.
    Why(ProcessId, u64),
    /// Before the start: do no more than it takes to repeat what is saved.
    OnlyRepeat,
    /// These share tokens with other branches, so none may end unchecked ahead of its writer.
    GuardEndings(Vec<ProcessId>),
    /// This checkpoint is in the log, so floors may hold the endings from before it was ordered.
    Committed(u64),
}

/// How a process is stopped in time. The numbers are as in [`Notice::FailsAt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doom {
    /// It or one like it failed here in an earlier run, so from here on try each firing first.
    FailsAt(u64),
    /// It hung here, so stop it just before that firing. With `u64::MAX` it goes on, so as to show where.
    HangsAt(u64),
}

/// The capacity that like queues have just proved to need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prediction {
    /// Their class.
    pub class: u32,
    /// The capacity.
    pub capacity: u64,
    /// One of the cycles that proved it.
    pub cycle: Vec<ProcessId>,
}

/// What a shard tells the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// A process failed, which fails the job.
    Failed(ProcessId, String),
    /// A process failed with an error that it has marked as temporary.
    FailedForNow(ProcessId, String),
    /// A process holds so many bytes, and its worker has no room for more. The error fails the job if no other has.
    Outgrown(ProcessId, u64, String),
    /// The run overdrew its worker's memory, which has now come to its cap. The shard has stopped.
    OutOfMemory,
    /// The shard has lost the tokens that it had on its worker's disk, for this reason. It has stopped.
    DiskLost(String),
    /// A channel's reader needs tokens that its writer no longer keeps. The writer's shard has stopped.
    TokensGone(ChannelId),
    /// A sink's replayed output differs from what it has saved.
    Diverged(ProcessId),
    /// Seconds into the run, this sink still has this many saved bytes to get again.
    Replaying(ProcessId, u64),
    /// Sinks that may write outside the store have read this far.
    Consumed(Vec<(ProcessId, crate::ledger::Consumed)>),
    /// These processes will never fire again.
    Over(Vec<ProcessId>),
    /// This source has played so many bytes of zeros since the job began, for this reason.
    Damaged(ProcessId, u64, String),
    /// This checkpoint cannot be completed.
    Spoiled(u64),
    /// The same, for a light checkpoint.
    LightSpoiled(u64),
    /// The answer to [`Directive::Retire`], with `None` if it must count as lost.
    Retired(Option<Box<Farewell>>),
    /// One of its sources follows the clock.
    Paced,
    /// The answer to [`Directive::ReportLoad`].
    Load(Load),
    /// The detector found something.
    Finding(Finding),
    /// The failure that follows came when this process had read so many tokens, or written them if it has no inputs.
    FailsAt(ProcessId, u64),
    /// The same for the firing that was [asked about](Directive::ReportHang).
    HangsAt(ProcessId, u64),
    /// This shard's answer to [`Directive::Setting`].
    Setting(u32, kahn_network::placement::Slot, SettingAnswer),
    /// The answer to [`Directive::Survey`].
    Surveyed(Survey),
    /// A shard waits for this to be in the log.
    AskFor(Permit),
    /// This sink of a user's has a `sync`, so it writes outside the store.
    WritesOutside(ProcessId),
    /// As [`Notice::FailedForNow`], for a user's sink. It can fail alone once it is set apart.
    SinkFailedForNow(ProcessId, String),
    /// Why a sink that is set apart gets nowhere, or that it does get on. It is repeated every second.
    Down(ProcessId, Option<String>),
    /// The answer to [`Directive::ReportReach`].
    Reached(Reached),
    /// The answer to [`Directive::Follow`].
    Trails(Trail),
    /// It is a copy, and has a sink that may write outside the store. It has opened nothing.
    MustNotCopy,
    /// It is a copy, and it or a writer has dropped tokens that it needs. It runs on, since it may have taken over by now.
    Unfed,
}

/// How far a shard has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reached {
    /// Its thread.
    pub thread: u32,
    /// By end: how many tokens have left the queue.
    pub heads: Vec<u64>,
}

/// How a copy's shard stands beside the logged life's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trail {
    /// Its thread.
    pub thread: u32,
    /// How many tokens it has yet to write for other seats or the store.
    pub left: u64,
    /// Whether some process has work to do.
    pub is_busy: bool,
}

/// Leave for a shard's sinks to write outside the store. Only the job's latest run can get it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Permit {
    /// Its tokens wait in a stated capacity, so the wait limits their rate.
    pub is_pressing: bool,
    /// The shard's thread.
    pub thread: u32,
    /// When it asked, by its worker's clock.
    pub asked_at: Time,
    /// The tokens that they may read.
    pub sinks: Vec<(ProcessId, crate::ledger::Consumed)>,
}

/// How far some sources have come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// A position that each has not passed.
    pub reached: Vec<(ProcessId, u64)>,
    /// The same for processes that have settings, by the positions at which those change.
    pub settings_reached: Vec<(ProcessId, u64)>,
    /// Whether a sink has yet to write again bytes that it saved in an earlier run.
    pub is_replaying: bool,
    /// What some process has yet to do again.
    pub behind: Behind,
    /// For the processes that were asked about.
    pub standings: Vec<(ProcessId, Standing)>,
    /// For the channels from live sources.
    pub taken: Vec<Taken>,
}

/// What a process that has gone back has yet to do again, which its neighbour has seen it do. The last is the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Behind {
    /// Nothing.
    #[default]
    Nothing,
    /// It has yet to end. On a loop that feeds no sink, only the leader ends it.
    Ending,
    /// It has yet to write tokens that its reader has had.
    Writing,
}

impl Survey {
    /// Takes in another shard's.
    pub fn add(&mut self, other: Self) {
        self.reached.extend(other.reached);
        self.settings_reached.extend(other.settings_reached);
        self.is_replaying |= other.is_replaying;
        self.behind = self.behind.max(other.behind);
        self.standings.extend(other.standings);
        self.taken.extend(other.taken);
    }
}

/// How much of a channel its reader has taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Taken {
    /// The channel.
    pub channel: ChannelId,
    /// At least so many, counting its initial ones, or `u64::MAX` if it has ended and none is left.
    pub tokens: u64,
    /// Whether it will never take more.
    pub is_all: bool,
}

/// How far a process has come on each port.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The tokens that it has read, or `u64::MAX` for an input that it has read to its end.
    pub read: Vec<u64>,
    /// The tokens that it has written.
    pub written: Vec<u64>,
    /// The tokens that it has read or come for, or `u64::MAX` for an input at which it has found the end.
    pub asked: Vec<u64>,
    /// For an input at which it has found the end: the most that it had then written to its first output.
    pub written_at_end: Vec<Option<u64>>,
    /// The port at which it waits for a token, so all that follows from those before is written.
    pub awaited_input: Option<usize>,
    /// The port at which it waits for room.
    pub full_output: Option<usize>,
    /// It will never fire again.
    pub is_over: bool,
    /// Its state held nothing after its last whole firing.
    pub is_blank: bool,
}

/// The steps of a change of settings. Any may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SettingOrder {
    /// Say whether anything is still being replayed. That includes writing these channels up to these positions.
    AskAboutReplay(Vec<(ChannelId, u64)>),
    /// Hold some processes a firing ahead, and say where.
    Hold {
        /// Tells this order from others.
        round: u64,
        /// Those, each with the number of the change that lets it go, and all that are downstream of them.
        processes: Vec<(ProcessId, Option<u32>)>,
        /// Those that are held already may go on by so many tokens from where they are.
        further: u64,
    },
    /// The change is in the log.
    Make {
        /// As a JSON object.
        values: String,
        /// The processes, each with the position at which it takes effect, if it does.
        positions: Vec<(ProcessId, Option<u64>)>,
    },
}

/// A shard's answer to a [`SettingOrder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SettingAnswer {
    /// How its replay stands.
    Replaying(Replaying),
    /// To the hold of this round.
    Held(u64, Held),
}

/// How a shard's replay stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replaying {
    /// How much is left, in no particular unit.
    pub left: u64,
    /// How many channels the question named.
    pub owed: usize,
    /// How far the readers here that have ended had read their channels.
    pub closed: Vec<(ChannelId, u64)>,
    /// The processes that are kept for good from a firing that fails or hangs.
    pub stopped: Vec<ProcessId>,
    /// Those of them, and the sinks, that have something left.
    pub behind: Vec<ProcessId>,
}

/// How some processes stand, that are held for changes of settings or are downstream of such.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Held {
    /// Where they are held, if they can get there.
    pub holds: BTreeMap<ProcessId, u64>,
    /// The last position of each whose counted input has ended, and that may go on with its others.
    pub ends: BTreeMap<ProcessId, u64>,
    /// How much they have yet to repeat of what is saved or has been read, in bytes and tokens alike.
    pub left: u64,
    /// One has come to its hold.
    pub is_waiting: bool,
    /// One has work to do.
    pub is_busy: bool,
}

impl Held {
    /// Takes in another shard's.
    pub fn add(&mut self, other: Self) {
        self.holds.extend(other.holds);
        self.ends.extend(other.ends);
        self.left = self.left.saturating_add(other.left);
        self.is_waiting |= other.is_waiting;
        self.is_busy |= other.is_busy;
    }
}
