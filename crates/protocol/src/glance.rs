//! What every process of a run is doing at the same moments, a few times a second.
//!
//! Shards count those moments from the job's age, so their glances add up to a picture of the whole run with no message
//! but the heartbeats. [`holdup`](crate::holdup) is what the leader reads from them.

use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::time::{MILLISECOND, Time};
use crate::usage::StageId;

/// The time between two glances. It is no round number, so that they don't keep step with a paced source.
pub const TICK: Time = 197 * MILLISECOND;

/// A job's age, in whole [`TICK`]s.
pub type Tick = u64;

/// What a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Doing {
    /// It fires, or waits for its turn on the thread. If it has waited on a channel since the last glance, this is the
    /// latest, with the tokens that its end has been given.
    Work(Option<(ChannelId, u64)>),
    /// It waits for a token of this channel, of which it has been given so many.
    Read(ChannelId, u64),
    /// It waits for room in this channel.
    Write(ChannelId),
    /// It waits for its clock, or has since the last glance.
    Clock,
    /// The same, for live input.
    Input,
    /// It waits for room on the way to the store, or for its state to be saved.
    Store,
    /// It waits for a backlog on its worker's disk.
    Disk,
    /// It will never fire again.
    Over,
}

/// A process at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sight {
    /// What it is doing.
    pub doing: Doing,
    /// The most tokens that it has read from an input, or written to an output if it has none.
    pub position: u64,
    /// How many more that input has for it, or are due by its clock. `None` for any other source.
    pub backlog: Option<u64>,
}

/// A shard at one moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Scene {
    /// In order of id.
    pub processes: Vec<Sight>,
    /// How many tokens have been written for other shards, in order of channel. An entry holds up to the next one.
    pub written: Vec<(ChannelId, u64)>,
    /// The process that has had the thread most since the last glance.
    pub busiest: Option<ProcessId>,
}

impl Scene {
    /// How many tokens the shard has written to a channel that another reads.
    pub fn written_to(&self, channel: ChannelId) -> u64 {
        self.written[..self.written.partition_point(|&(first, _)| first <= channel)]
            .last()
            .map_or(0, |it| it.1)
    }
}

/// What a shard's processes of one stage have done since its start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Firings {
    /// The stage.
    pub stage: StageId,
    /// How many of its processes are here, and may fire again.
    pub processes: u32,
    /// Their firings.
    pub count: u64,
    /// The time in those, by the clock.
    pub nanoseconds: Time,
}

/// A [`Scene`] that stays packed until someone asks what holds the job up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glance {
    /// The shard's thread.
    pub thread: u32,
    /// When it was taken. It stands for all the ticks since the last one.
    pub tick: Tick,
    /// For how long the shard has had something to fire, since its start.
    pub busy: Time,
    /// For how long it has run.
    pub elapsed: Time,
    /// The same stages in every glance of a shard, in the same order.
    pub firings: Vec<Firings>,
    scene: Bytes,
}

impl Glance {
    /// Takes the fields of the same names.
    pub fn new(
        thread: u32,
        tick: Tick,
        [busy, elapsed]: [Time; 2],
        firings: Vec<Firings>,
        scene: &Scene,
    ) -> Self {
        let scene = postcard::to_stdvec(scene).expect("a vector has room").into();
        Self { thread, tick, busy, elapsed, firings, scene }
    }

    /// Unpacks it.
    pub fn scene(&self) -> Option<Scene> {
        postcard::from_bytes(&self.scene).ok()
    }
}
