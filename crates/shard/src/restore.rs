//! Putting a checkpoint's pieces back into a shard's processes and queues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kahn_network::ChannelId;
use kahn_process::engine::{Batch, Ending};
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{Piece, Snapshot};

use crate::capacity::Capacity;
use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Process;
use crate::spill::{Restored, Spills};

/// What has arrived of a checkpoint. Pieces come in any order, so they are put together at the end.
#[derive(Default)]
pub(crate) struct Restore {
    /// Restoring a state runs a kind's code, so these wait for the shard's own thread.
    snapshots: VecDeque<(ProcessIndex, Snapshot, Staged)>,
    tokens: BTreeMap<ChannelId, BTreeMap<u64, Batch>>,
    written: BTreeMap<QueueIndex, u64>,
    grown_shares: BTreeMap<QueueIndex, u64>,
    over: Vec<(ProcessIndex, Ending)>,
    /// The processes that have run before.
    pub resumed: BTreeSet<ProcessIndex>,
    /// There are no more pieces.
    pub is_complete: bool,
    pub spilled: Restored,
}

impl Restore {
    pub fn new(spilled: Restored) -> Self {
        Self { spilled, ..Self::default() }
    }

    pub fn take_piece(&mut self, process: ProcessIndex, piece: Piece, staged: Staged) {
        assert!(!self.is_complete, "no piece follows the last");
        match piece {
            Piece::Tokens { channel, first, batch } => {
                let known = self.tokens.entry(channel).or_default().entry(first).or_default();
                if batch.len() > known.len() {
                    *known = batch;
                }
            }
            Piece::Snapshot(snapshot) => self.snapshots.push_back((process, snapshot, staged)),
        }
    }

    pub fn pop_snapshot(&mut self) -> Option<(ProcessIndex, Snapshot, Staged)> {
        self.snapshots.pop_front()
    }

    /// Puts a process's ports where its snapshot had them.
    pub fn place_ports(
        &mut self,
        index: ProcessIndex,
        process: &Process,
        snapshot: &Snapshot,
        channels: &mut Channels,
    ) {
        for (queue, saved) in process.inputs().zip(&snapshot.inputs) {
            channels.queue_mut(queue).drop_below(saved.position);
            channels.queue_mut(queue).resume_at(saved.position);
            channels.restore_reader_checksum(queue, saved.checksum);
            channels.restore_closed_at(queue, saved.closed_at);
            saved
                .written_at_end
                .into_iter()
                .for_each(|written| channels.queue_mut(queue).note_end_seen(written));
            *self.grown_shares.entry(queue).or_default() += saved.grown_share;
        }
        for (queue, saved) in process.outputs().zip(&snapshot.outputs) {
            self.written.insert(queue, saved.position);
            *self.grown_shares.entry(queue).or_default() += saved.grown_share;
            channels.restore_writer_checksum(queue, saved.position, saved.checksum);
            channels.resume_output(queue, snapshot.written);
        }
        self.resumed.extend((!snapshot.is_first).then_some(index));
        self.over.extend(snapshot.ending.map(|ending| (index, ending)));
    }

    /// Ends the sinks that the log has as over. If the checkpoint is from before that, how far they had read is unknown.
    fn end_logged_sinks(&mut self, channels: &mut Channels) {
        let logged = channels.iter().filter_map(|(end, _)| end.writer.zip(end.sink()?.saved_ending));
        let mut unsaved = BTreeMap::from_iter(logged);
        self.over.iter().for_each(|(index, _)| _ = unsaved.remove(index));
        for index in channels.indexes() {
            if channels[index].reader.is_some_and(|reader| unsaved.contains_key(&reader)) {
                channels.restore_closed_at(index, u64::MAX);
            }
        }
        self.over.extend(unsaved);
    }

    /// Puts the saved tokens in their queues, and gives each queue its memory. Returns the processes that
    /// had ended.
    pub fn finish(
        mut self,
        channels: &mut Channels,
        capacity: &mut Capacity,
        spills: &mut Spills,
    ) -> Vec<(ProcessIndex, Ending)> {
        self.spilled.open_holes(channels);
        self.end_logged_sinks(channels);
        for index in channels.indexes() {
            let end = &channels[index];
            let tokens = if end.is_channel() { self.tokens.remove(&end.channel) } else { None };
            let (tokens, written) = (tokens.unwrap_or_default(), self.written.get(&index).copied());
            let (has_reader, queue) = (end.reader.is_some(), channels.queue_mut(index));
            if let Some(written) = written.filter(|_| !has_reader) {
                queue.drop_below(tokens.keys().next().map_or(written, |&first| first));
                queue.resume_at(queue.head());
            }
            for (first, batch) in tokens {
                queue.append_from(first, &batch);
            }
            if let Some(written) = written.filter(|&written| written < queue.head()) {
                queue.resume_at(written);
            }
        }
        capacity.start(channels, &self.spilled.sizes(), |index| {
            self.grown_shares.get(&index).copied().unwrap_or(0)
        });
        self.spilled.start(spills, channels, capacity);
        self.over
    }
}
