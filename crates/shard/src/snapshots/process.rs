//! When one process takes its snapshot, and what that holds.

use std::sync::Arc;

use bytes::Bytes;
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{Piece, PortSnapshot, Snapshot};
use kahn_protocol::legacy::Marker;

use super::older::{Backlog, OlderSnapshot};
use super::{Context, Effect, Snapshots};
use crate::capacity::Capacity;
use crate::channels::Channels;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Process;
use crate::staging::Waiter;

/// Saving this little is cheaper than waiting for it to be read.
const TRIFLING_WEIGHT: u64 = 512;

/// A process's part in the checkpoint.
#[derive(Default)]
pub(super) struct ProcessState {
    /// It has yet to take its snapshot.
    pub is_pending: bool,
    /// A reader cannot go on without its marker.
    pub is_hurried: bool,
    /// It gives this, in place of a fresh snapshot.
    older: Option<Arc<OlderSnapshot>>,
    is_candidate: bool,
    /// It has waited for a moment when saving is cheap, so its readers' wait begins with its markers, as with a source's.
    was_put_off: bool,
    awaits_staging: bool,
    /// The inputs before this one need no more waiting for.
    next_input: usize,
    /// How many of its inputs have tokens still to save.
    pub saving: usize,
    /// For a sink: the bytes that it had written at its snapshot.
    pub written: u64,
}

impl ProcessState {
    pub fn new(is_pending: bool) -> Self {
        Self { is_pending, ..Self::default() }
    }

    pub fn may_be_held(&self) -> bool {
        self.awaits_staging || self.saving > 0
    }
}

/// A process between two firings, but for its state.
pub(crate) fn describe(process: &Process, channels: &Channels, capacity: &Capacity) -> Snapshot {
    let input = |queue: QueueIndex| PortSnapshot {
        position: channels.queue(queue).head(),
        grown_share: capacity.grown_share(channels, queue),
        checksum: channels.reader_checksum(queue),
        closed_at: channels[queue].closed_at,
        written_at_end: channels.queue(queue).written_at_end(),
    };
    let output = |queue: QueueIndex| PortSnapshot {
        position: channels.queue(queue).pushed(),
        checksum: channels.writer_checksum(queue),
        closed_at: 0,
        written_at_end: None,
        grown_share: if channels[queue].reader.is_none() { capacity.grown_share(channels, queue) } else { 0 },
    };
    let sink = process.outputs().next().and_then(|queue| channels[queue].sink());
    Snapshot {
        ending: process.ending(),
        is_first: process.is_unstarted(),
        inputs: process.inputs().map(input).collect(),
        outputs: process.outputs().map(output).collect(),
        written: sink.map(|sink| sink.written).unwrap_or_default(),
        state: Bytes::new(),
    }
}

impl Snapshots {
    /// Notes that a process's time may have come.
    #[inline]
    pub fn consider(&mut self, index: ProcessIndex) {
        if self.is_active() {
            let state = &mut self.processes[index];
            if state.is_pending && !std::mem::replace(&mut state.is_candidate, true) {
                self.candidates.push(index);
            }
        }
    }

    pub(super) fn consider_all(&mut self) {
        (0..self.processes.len()).rev().for_each(|index| self.consider(index.into()));
    }

    #[inline]
    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// A process that has read up to its markers, and whether it may wait for a moment when saving is cheap.
    pub fn next_due(&mut self, cx: &Context) -> Option<(ProcessIndex, bool)> {
        while let Some(index) = self.candidates.pop() {
            let state = &mut self.processes[index];
            state.is_candidate = false;
            if !self.checkpoint.is_active
                || self.checkpoint.committed.is_none()
                || state.awaits_staging
                || !state.is_pending
                || cx.processes[index].is_away
            {
                continue;
            }
            if !self.settle_older(cx, index) {
                continue;
            }
            let state = &self.processes[index];
            if state.is_hurried || state.older.is_some() || !cx.processes[index].is_open() {
                return Some((index, false));
            }
            if self.has_reached_markers(cx, index) && !self.is_behind(cx, index) {
                return Some((index, !self.checkpoint.is_overdue));
            }
        }
        None
    }

    pub fn put_off(&mut self, index: ProcessIndex) {
        self.processes[index].was_put_off = true;
    }

    /// A process may give an older snapshot only if its writers have given theirs, from no later. So one that was
    /// chosen to waits for its markers, and may then have to make do with a later snapshot. Returns whether it
    /// need not wait.
    fn settle_older(&mut self, cx: &Context, index: ProcessIndex) -> bool {
        let Some(chosen) = &self.processes[index].older else { return true };
        let inputs = || {
            let inputs = cx.processes[index].inputs().enumerate();
            inputs
                .filter(|&(_, queue)| cx.channels[queue].is_channel())
                .map(|(port, queue)| (port, &self.queues[queue]))
        };
        if !self.processes[index].is_hurried && inputs().any(|(_, queue)| queue.until.is_none()) {
            return false;
        }
        let is_fed = |snapshot: &&Arc<OlderSnapshot>| {
            inputs().all(|(port, queue)| queue.is_rewound && queue.until <= Some(snapshot.inputs[port]))
        };
        let older = cx.older.since(index, chosen).find(is_fed).cloned();
        self.processes[index].older = older;
        true
    }

    fn has_reached_markers(&mut self, cx: &Context, index: ProcessIndex) -> bool {
        let saves_spilled = self.saves_spilled(cx);
        let (process, next_input) = (&cx.processes[index], &mut self.processes[index].next_input);
        while *next_input < process.ports.inputs.len() {
            let input = process.input(*next_input);
            let (end, queue) = (&cx.channels[input], cx.channels.queue(input));
            let is_reached = self.queues[input].until.is_some_and(|marker| {
                let unread = marker.saturating_sub(queue.head());
                self.checkpoint.saves_backlogs
                    || unread.saturating_mul(end.footprint.sizes.heaviest()) <= TRIFLING_WEIGHT
            });
            let is_reached =
                is_reached && (self.is_frozen || !self.queues[input].is_spilled(queue) || saves_spilled);
            if !is_reached && !end.feedback && end.is_channel() {
                return false;
            }
            *next_input += 1;
        }
        true
    }

    /// Chooses the processes that give older snapshots.
    fn rewind(&mut self, cx: &Context) {
        self.checkpoint.has_rewound = true;
        let is_pending = |index: ProcessIndex| self.processes[index].is_pending;
        let far_back = |queue: QueueIndex| {
            let state = &self.queues[queue];
            state.until.map_or(Some(0), |marker| state.is_rewound.then_some(marker))
        };
        for (index, snapshot) in
            cx.older.choose(Backlog::Large, cx.processes, cx.channels, is_pending, far_back)
        {
            self.processes[index].older = Some(snapshot);
            self.consider(index);
        }
    }

    /// The state that a process gives, if that is an older one.
    pub fn older_state(&self, index: ProcessIndex) -> Option<Bytes> {
        self.processes[index].older.as_ref().map(|older| older.state.clone())
    }

    /// The charge for a copy of a large state, and the bytes that it covers. Without one, the process goes on, and
    /// is tried again.
    pub fn room_for_copy(&mut self, cx: &mut Context, index: ProcessIndex) -> Option<(Staged, u64)> {
        let charge = cx.staging.charge_copy();
        self.checkpoint.awaits_copy |= charge.is_none();
        charge.map(|charge| (charge, cx.processes[index].reserved_copy()))
    }

    pub fn resume_copies(&mut self) {
        if std::mem::take(&mut self.checkpoint.awaits_copy) {
            self.consider_all();
        }
    }

    /// Records a state that another thread has serialized for the checkpoint with this number.
    pub fn record_large(
        &mut self,
        cx: &mut Context,
        number: u64,
        index: ProcessIndex,
        state: Bytes,
        charge: Staged,
    ) {
        if !self.is_active() || self.checkpoint.number != number {
            return;
        }
        self.processes[index].older = None;
        if !self.abandon_if_spilled(cx, index) {
            let copy = Some(charge).filter(|_| state.len() as u64 > cx.staging.budget().large_state());
            self.record(cx, index, state, copy);
        }
    }

    /// Whether there is room for a snapshot that is due. If not, the process waits for [`Snapshots::resume`].
    pub fn admit(&mut self, cx: &mut Context, index: ProcessIndex) -> bool {
        if self.abandon_if_spilled(cx, index) {
            return false;
        }
        let process = &cx.processes[index];
        // A reader that is still ahead from an earlier run may end before its own snapshot.
        if process.is_guarded && process.outputs().any(|queue| cx.channels.is_being_checked(queue)) {
            self.spoil(cx);
            return false;
        }
        // A sink's position is only known once its queue to the store is empty.
        let has_output = process.is_sink && !cx.channels.queue(process.output(0)).is_empty();
        // Not sooner, as the processes downstream are saved soon after, and that should be at a cheap moment too.
        if !self.checkpoint.has_rewound && cx.older.has_history(index) {
            self.rewind(cx);
            // It is now a candidate again.
            if self.processes[index].older.is_some() {
                return false;
            }
        }
        // It would be synced again with every try.
        if process.saved_bytes > cx.staging.budget().large_state() && self.checkpoint.awaits_copy {
            return false;
        }
        let has_room = !has_output && cx.staging.admit(Waiter::Snapshot(index));
        self.processes[index].awaits_staging = !has_room;
        has_room
    }

    /// Returns whether the process would have had to save tokens that are on the disk, and may not.
    fn abandon_if_spilled(&mut self, cx: &mut Context, index: ProcessIndex) -> bool {
        let is_spilled = self.processes[index].older.is_none()
            && !self.saves_spilled(cx)
            && cx.processes[index]
                .inputs()
                .any(|input| self.queues[input].is_spilled(cx.channels.queue(input)));
        if is_spilled {
            self.spoil(cx);
        }
        is_spilled
    }

    pub fn resume(&mut self, index: ProcessIndex) {
        self.processes[index].awaits_staging = false;
        self.consider(index);
        self.effects.push_back(Effect::ReleaseProcess(index));
    }

    /// Whether tokens that a process reads now may have to be saved first.
    #[inline]
    pub fn is_saving_inputs(&self, index: ProcessIndex) -> bool {
        self.is_active() && self.processes[index].saving > 0
    }

    /// Whether a process must not fire yet: its snapshot is due but has no room, or it would consume tokens
    /// that are still to be saved.
    pub fn holds_process(&mut self, cx: &mut Context, index: ProcessIndex) -> bool {
        let process = &cx.processes[index];
        self.processes[index].awaits_staging
            || (self.is_saving_inputs(index) && process.inputs().any(|input| self.holds_reader(cx, input)))
    }

    /// Reports a process's snapshot, sends its markers, and begins to save its inputs.
    pub fn record(&mut self, cx: &mut Context, index: ProcessIndex, state: Bytes, copy: Option<Staged>) {
        assert!(std::mem::take(&mut self.processes[index].is_pending), "a process is saved once");
        let older = self.processes[index].older.take();
        cx.older.note_durable(index, older.as_ref());
        if self.processes[index].was_put_off || cx.processes[index].ports.inputs.is_empty() {
            self.checkpoint.drain_from(cx.now, cx.now);
        }
        let (process, channels, capacity) = (&cx.processes[index], cx.channels, cx.capacity);
        cx.floors.note_durable(index, older.as_ref().map_or(process.load.firings, |older| older.firings));
        let mut snapshot = Snapshot { state, ..describe(process, channels, capacity) };
        if let Some(older) = &older {
            snapshot.ending = None;
            let ports = snapshot.inputs.iter_mut().chain(&mut snapshot.outputs);
            ports.zip(older.inputs.iter().chain(&older.outputs)).for_each(|(port, &at)| port.position = at);
            // Its readers had passed these positions before they could know to sum what they read.
            snapshot.inputs.iter_mut().chain(&mut snapshot.outputs).for_each(|port| port.checksum = None);
        }
        let ports = snapshot.inputs.iter_mut().chain(&mut snapshot.outputs);
        for (port, queue) in ports.zip(process.inputs().chain(process.outputs())) {
            // Two lives have nothing to compare, unless the sum is a running one.
            port.checksum.take_if(|_| self.queues[queue].is_inherited && !channels.has_running_sum(queue));
        }
        self.processes[index].written = snapshot.written.bytes;
        let [read, written] = [&snapshot.inputs, &snapshot.outputs]
            .map(|ports| ports.iter().map(|port| port.position).collect::<Vec<_>>());
        let bytes = snapshot.state.len()
            + size_of::<PortSnapshot>() * (snapshot.inputs.len() + snapshot.outputs.len());
        self.report_piece(cx, index, None, Piece::Snapshot(snapshot), (bytes as u64, copy));

        for (queue, position) in process.outputs().zip(written) {
            self.mark(cx, queue, Marker { position, is_older: older.is_some(), is_open: true });
        }
        if !self.is_active() {
            return;
        }
        for (queue, position) in process.inputs().zip(read) {
            let end = &channels[queue];
            self.effects.push_back(Effect::SumReadsFrom(queue, u64::MAX));
            if !end.is_channel() {
                self.checkpoint.fed.push((process.id, end.offset_of(position)));
            } else if !end.closed && older.is_none() {
                self.processes[index].saving += 1;
                self.checkpoint.unfinished += 1;
                self.begin_saving(cx, queue);
            }
        }
        self.finish_one(cx);
    }
}
