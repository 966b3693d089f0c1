//! All that the detector sees of a shard, and all that it may do to one.

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Activity, DiskUse, Evidence};
use kahn_protocol::time::Time;

/// A process's index in its shard.
pub type Local = u32;

/// One of a shard's processes.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    /// Its index in the graph.
    pub id: ProcessId,
    /// Whether the job's output ends in it.
    pub is_sink: bool,
}

/// What a process waits on. It is never more than one thing.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// A token, or room for one.
    Channel(Blocked),
    /// Nothing that another process could give it: what it does instead, and since when.
    Outside(Activity, Time),
}

/// A wait on a channel.
#[derive(Clone, Copy, Debug)]
pub struct Blocked {
    /// The channel.
    pub channel: ChannelId,
    /// The position at which the process is blocked.
    pub evidence: Evidence,
    /// Changes whenever the process begins a wait, or its evidence changes.
    pub number: u32,
    /// When the wait got this number.
    pub since: Time,
    /// The channel's other end.
    pub peer: Peer,
    /// Whether the channel lies on a cycle of the graph, with directions ignored. No other can deadlock.
    pub on_cycle: bool,
    /// Whether it waits to write, and either has another output or writes a feedback channel.
    pub is_root: bool,
    /// Channels between the same kinds and ports have the same class.
    pub class: u32,
}

impl Blocked {
    pub(crate) fn is_write(&self) -> bool {
        matches!(self.evidence, Evidence::Write { .. })
    }
}

/// Where the other end of a channel is.
#[derive(Clone, Copy, Debug)]
pub enum Peer {
    /// At this process of the same shard, so the wait is known to hold.
    Here(Local),
    /// In another shard, which must judge the wait.
    There(Slot),
}

/// What one end of a channel says of a wait at its other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// It cannot end until this process moves.
    Holds(Local),
    /// Tokens or credit that end it are on their way, or held back.
    InFlight,
    /// This process has written the tokens, and they wait for a checkpoint to save them.
    Saving(Local),
}

/// A shard's end of a channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueState {
    /// Its share of the capacity.
    pub share: u64,
    /// The weight that it holds.
    pub fill: u64,
    /// Its worker's free memory.
    pub room: u64,
    /// Whether its run has lent memory there that backlogs are promised.
    pub has_lent: bool,
    /// What it could do with its worker's disk.
    pub disk: DiskUse,
    /// The index of the next token to enter it.
    pub position: u64,
    /// Weight that has entered it in this run.
    pub written: u64,
    /// Weight that has left it in this run.
    pub consumed: u64,
    /// When its reader last took a token. `None` if the reader is elsewhere, or has not started.
    pub read_at: Option<Time>,
}

/// The writer's end of a channel that holds more than its share.
#[derive(Clone, Copy, Debug)]
pub struct Overfull {
    /// The weight of the whole tokens that must leave it.
    pub excess: u64,
    /// The reader's shard and its share as last heard, if that is another.
    pub far: Option<(Slot, u64)>,
    /// When the writer last blocked, however many tokens it has sent since.
    pub since: Time,
}

/// Where a queue gets more room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Medium {
    /// In memory, but for what queues need in order to spill.
    SpareMemory,
    /// On its worker's disk.
    Disk,
    /// In whatever memory is left.
    Memory,
}

/// Why a queue must grow, and by how much at least.
#[derive(Clone, Copy, Debug)]
pub struct Need<'a> {
    /// The least share that frees the writer.
    pub least: u64,
    /// What the whole row of full queues holds, in this queue's bytes.
    pub backlog: u64,
    /// How much memory it may have.
    pub claim: Claim,
    /// Where the room is to come from.
    pub medium: Medium,
    /// Other full queues of the same waits. Shrinking them to make room would not help.
    pub spared: &'a [ChannelId],
    /// The least member of the cycle that it is on, or the sink that it starves.
    pub cycle: ProcessId,
}

/// The waits of one shard.
pub trait Waits {
    /// What a process waits on now.
    fn wait(&self, process: Local) -> Wait;

    /// Judges a wait on a channel, by positions. A read holds if the token has not been written. A write holds
    /// if every token sent has arrived, and no credit that was issued or is owed admits the next.
    fn judge(&self, channel: ChannelId, evidence: Evidence) -> Judgement;

    /// This shard's end of a channel.
    fn queue(&self, channel: ChannelId) -> QueueState;

    /// The channels of a class that lie on a cycle and are written here.
    fn written(&self, class: u32) -> Vec<ChannelId>;

    /// A channel that is written here, if it holds more than its share.
    fn overfull(&self, channel: ChannelId) -> Option<Overfull>;
}

/// What the detector may do to a shard's queues.
pub trait Queues: Waits {
    /// Sends any tokens or credit that this end of a channel holds back.
    fn flush(&mut self, channel: ChannelId);

    /// Raises this end's share, and issues any credit for it at once. Returns the new share, or `None` if there
    /// is no room.
    fn grow(&mut self, channel: ChannelId, need: Need) -> Option<u64>;

    /// Raises this end's share to between `least` and `wish`, from its fair part of the memory for predictions.
    /// Returns the new share, or `None` if that is too little.
    fn grow_as_predicted(&mut self, channel: ChannelId, least: u64, wish: u64) -> Option<u64>;
}
