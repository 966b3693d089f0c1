//! Read-only views of a shard, for the simulator's checker.

use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Ending, Queue};
use kahn_protocol::plan::Footprint;

use crate::Shard;
use crate::processes::{Process, Wait};
use crate::spill::Spills;

/// What a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitView {
    /// It runs, or waits on something other than a channel.
    Free,
    /// It waits for a token.
    Read(ChannelId),
    /// It waits for room.
    Write(ChannelId),
    /// It waits for the store to take its part of a checkpoint, or for the disk.
    Saving,
    /// It will never fire again.
    Over(Ending),
}

/// One process.
#[derive(Clone, Copy, Debug)]
pub struct ProcessView {
    /// Its index in the graph.
    pub id: ProcessId,
    /// What it is doing.
    pub wait: WaitView,
}

/// One queue.
#[derive(Clone, Copy, Debug)]
pub struct QueueView<'a> {
    /// `None` for a sink's queue to the store, or a live source's from the journal.
    pub channel: Option<ChannelId>,
    /// Its writer, if that is in this shard.
    pub writer: Option<ProcessId>,
    /// Its reader, if that is in this shard.
    pub reader: Option<ProcessId>,
    /// The tokens.
    pub queue: &'a Queue,
    /// The index and weight of the next token that a writer's end sends, which for a new reader may be a kept one.
    pub next_to_send: (u64, u64),
    /// This end's share of the capacity.
    pub share: u64,
    /// Its loan of the worker's disk.
    pub loan: u64,
    /// While it spills: the weight for which it has memory besides its share.
    pub pinned: u64,
    /// Whether the disk is about to give it room or tokens.
    pub awaits_disk: bool,
    /// What its tokens cost.
    pub footprint: Footprint,
    /// The memory that is reserved for it.
    pub reserved: u64,
    /// Whether its tokens must wait for a checkpoint to save them.
    pub is_being_saved: bool,
    /// Where its head was when it was closed. The queue itself no longer shows that.
    pub closed_at: u64,
}

impl Shard {
    /// Its processes.
    pub fn processes(&self) -> impl Iterator<Item = ProcessView> {
        self.processes.iter().map(|process| ProcessView { id: process.id, wait: self.wait_view(process) })
    }

    pub(crate) fn wait_view(&self, process: &Process) -> WaitView {
        let channel = |queue| self.channels[queue].is_channel().then(|| self.channels[queue].channel);
        match process.wait {
            Wait::Read(queue) if Spills::is_awaited(self.channels.queue(queue)) => WaitView::Saving,
            Wait::Write(queue) if self.spills.is_busy(queue) => WaitView::Saving,
            Wait::Read(queue) => channel(queue).map_or(WaitView::Free, WaitView::Read),
            Wait::Write(queue) => channel(queue).map_or(WaitView::Free, WaitView::Write),
            Wait::Over(ending) => WaitView::Over(ending),
            Wait::Saving => WaitView::Saving,
            _ => WaitView::Free,
        }
    }

    /// The bytes of the sent tokens that it keeps.
    pub fn kept_bytes(&self) -> u64 {
        self.channels.kept_bytes()
    }

    /// Its queues.
    pub fn queues(&self) -> impl Iterator<Item = QueueView<'_>> {
        self.channels.indexes().zip(self.channels.iter()).map(|(index, (end, queue))| QueueView {
            channel: end.is_channel().then_some(end.channel),
            writer: end.writer.map(|process| self.processes[process].id),
            reader: end.reader.map(|process| self.processes[process].id),
            queue,
            next_to_send: self.channels.next_to_send(index).unwrap_or((queue.head(), 0)),
            share: end.share,
            loan: self.spills.loan(index).map_or(0, |loan| loan.bytes()),
            pinned: self.capacity.pinned(index),
            awaits_disk: self.spills.is_busy(index),
            footprint: end.footprint,
            is_being_saved: self.snapshots.holds_tokens(index, queue),
            closed_at: end.closed_at,
            reserved: self.capacity.reserved(&self.channels, index),
        })
    }
}
