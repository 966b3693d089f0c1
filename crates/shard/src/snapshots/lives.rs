//! How a checkpoint goes on when a seat changes hands.
//!
//! - The snapshots that the old life has taken stand. It says which those are, and the new life takes only the others.
//! - A marker is a position, so a writer gives it again to each new life of its reader, and a new life of a writer gives
//!   those of the old one. It first sends the tokens before the marker that it could not save if it were asked to.
//! - A process takes no snapshot while it is behind a reader.
//!
//! The design is explained in `journal/decisions/guests.md`.

use kahn_protocol::legacy::{Marker, Saved};

use super::tokens::Pending;
use super::{Context, Effect, Snapshots};
use crate::channels::Far;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::CheckpointMessage;

impl Snapshots {
    /// A channel's other end has a new life, which has been told nothing.
    pub fn meet_again(&mut self, cx: &Context, queue: QueueIndex) {
        match cx.channels[queue].reader {
            // It may have to ask for its marker again.
            Some(reader) => self.effects.push_back(Effect::ReleaseProcess(reader)),
            None if self.queues[queue].until.is_some() => self.owe_marker(queue),
            None => {}
        }
    }

    pub(super) fn owe_marker(&mut self, queue: QueueIndex) {
        (self.queues[queue].owes_marker, self.checkpoint.may_owe_markers) = (true, true);
    }

    #[inline]
    pub fn owes_marker(&self, queue: QueueIndex) -> bool {
        self.checkpoint.may_owe_markers && self.queues[queue].owes_marker
    }

    /// Gives a reader in another shard the marker that it is owed, if the time has come or it cannot go on without.
    pub fn send_marker(&mut self, cx: &mut Context, index: QueueIndex, is_hurried: bool) {
        let (state, channels, queue) = (&mut self.queues[index], cx.channels, cx.channels.queue(index));
        let Some(marker) = state.handed_off.or(state.until).filter(|_| state.owes_marker) else { return };
        let reach = match channels.next_to_send(index) {
            Some((next, _)) if channels.sends_again(index) => next,
            _ if state.pending == Pending::Sending => queue.pushed(),
            _ => queue.head(),
        };
        if is_hurried || !self.has_lives || reach >= marker && !channels.awaits_reader(index) {
            state.owes_marker = false;
            let message = match state.is_rewound {
                true => CheckpointMessage::OlderMarker(marker),
                false => CheckpointMessage::Marker(marker, cx.now - self.checkpoint.draining_since),
            };
            self.tell(cx, index, message);
        }
    }

    /// Whether a process has yet to write again what a reader has had.
    pub(super) fn is_behind(&self, cx: &Context, index: ProcessIndex) -> bool {
        let is_ahead = |queue| {
            cx.channels.reader_ahead_by(queue) > 0
                || self.has_saved_beyond(queue, cx.channels.queue(queue).pushed())
        };
        self.has_lives && !self.is_frozen && cx.processes[index].outputs().any(is_ahead)
    }

    /// A restore would take such tokens for the writer's, which then writes them again. Only a marker that is late, or
    /// from a writer that has gone back, can be before them.
    pub(super) fn has_saved_beyond(&self, queue: QueueIndex, marker: u64) -> bool {
        let state = &self.queues[queue];
        self.has_lives
            && state.until.is_none()
            && matches!(state.pending, Pending::Saving { next, .. } if next > marker)
    }

    /// Ends this life's part where it is. Returns what the next must know, unless that could not go on with it.
    pub fn bequeath(&mut self, cx: &mut Context) -> Option<Vec<Saved>> {
        if self.checkpoint.committed.is_none() || self.checkpoint.is_abandoned {
            return Some(vec![]);
        }
        let input = |queue: QueueIndex| match self.queues[queue].pending {
            Pending::Saving { next, .. } => Some((next, self.queues[queue].until)),
            _ => None,
        };
        let output = |queue: QueueIndex| {
            let state = &self.queues[queue];
            let (is_older, is_open) = (state.is_rewound, state.pending == Pending::Sending);
            Some(Marker { position: state.handed_off.or(state.until)?, is_older, is_open })
        };
        let saved = self.processes.iter().zip(cx.processes.iter()).filter(|(state, _)| !state.is_pending);
        let saved = saved.map(|(state, process)| Saved {
            process: process.id,
            inputs: process.inputs().map(input).collect(),
            outputs: process.outputs().map(output).collect(),
            written: state.written,
        });
        // The next life might never write those tokens again.
        let is_saving_output = |queue| cx.channels[queue].reader.is_none() && input(queue).is_some();
        let saved = (!cx.channels.indexes().any(is_saving_output)).then(|| saved.collect())?;
        if self.is_active() {
            self.finish(cx, false);
        }
        Some(saved)
    }

    /// Takes up what earlier lives have left of the checkpoint that has just been ordered.
    pub(super) fn inherit(&mut self, cx: &mut Context) {
        let Some((_, legacy)) = self.legacy.take() else { return };
        let own = Vec::from_iter(
            legacy.iter().filter_map(|saved| Some((cx.processes.find(saved.process)?, saved))),
        );
        self.checkpoint.unfinished += 1;
        for &(index, saved) in &own {
            (self.processes[index].is_pending, self.processes[index].written) = (false, saved.written);
            self.checkpoint.unfinished -= 1;
            let process = &cx.processes[index];
            process
                .inputs()
                .chain(process.outputs())
                .for_each(|queue| self.queues[queue].is_inherited = true);
            for (queue, (next, until)) in
                process.inputs().zip(&saved.inputs).filter_map(|(it, &next)| Some((it, next?)))
            {
                if cx.channels.queue(queue).head() > next {
                    return self.spoil(cx);
                }
                let consumed_before = cx.channels.queue(queue).consumed_weight();
                self.queues[queue].pending = Pending::Saving { next, consumed_before };
                self.queues[queue].until = self.queues[queue].until.or(until);
                if self.queues[queue].until.is_some_and(|marker| marker < next) {
                    return self.spoil(cx);
                }
                self.processes[index].saving += 1;
                self.checkpoint.unfinished += 1;
            }
        }
        for &(index, saved) in &own {
            let process = &cx.processes[index];
            for (queue, marker) in
                process.outputs().zip(&saved.outputs).filter_map(|(it, &to)| Some((it, to?)))
            {
                self.mark(cx, queue, marker);
            }
            process.inputs().for_each(|queue| self.save_tokens(cx, queue));
        }
        if self.is_active() {
            self.finish_one(cx);
        }
    }

    /// A writer's snapshot is at this marker.
    pub(super) fn mark(&mut self, cx: &mut Context, queue: QueueIndex, marker: Marker) {
        self.queues[queue].is_rewound = marker.is_older;
        match cx.channels[queue].far {
            _ if !self.is_active() => {}
            Far::Nothing => self.take_marker(cx, queue, marker.position),
            Far::Reader(_) => {
                self.queues[queue].until = Some(marker.position);
                if marker.is_open {
                    self.queues[queue].pending = Pending::Sending;
                    self.checkpoint.unfinished += 1;
                }
                self.owe_marker(queue);
                self.send_marker(cx, queue, false);
                self.save_tokens(cx, queue);
            }
            _ => {}
        }
    }
}
