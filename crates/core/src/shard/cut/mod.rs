//! A checkpoint's wave through one shard.
//!
//! Each process is cut at a firing boundary of its own. The cuts make a checkpoint if, on each channel, the
//! tokens from the reader's position up to the writer's (the marker) are saved too. A process therefore
//! waits to read up to its markers, and then nothing need be saved. It never holds an input back: a reader
//! that is ahead just drops some tokens after a restore.

mod saving;

use anyhow::ensure;
use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::{Queue, guarded};

use self::saving::Duty;
pub(super) use self::saving::EndCut;
use crate::checkpoint::{Cut, Piece, PortCut, TokenSpan};
use crate::shard::channel::Far;
use crate::shard::outside::{STAGED_BATCH_BYTES, StoreWaiter};
use crate::shard::{Alarm, ChannelMessage, Report, Shard, Wait, WaveMessage};
use crate::time::{MILLISECOND, SECOND, Time};

/// Saving this little is cheaper than waiting for it to be read.
const TRIFLING_WEIGHT: u64 = 512;
/// A shard waits a second for its queues to be read, and a second more for each this many bytes in them...
const PATIENT_BYTES_PER_SECOND: u64 = 10 << 20;
/// ...or for its worker's share of this many, since a backlog that is spread thin still goes to one store.
const JOB_PATIENT_BYTES_PER_SECOND: u64 = 100 << 20;
/// The longest wait, for queues or for a state to be cheap to save.
const MOST_PATIENCE: Time = 120 * SECOND;
const REVIEW_PERIOD: Time = 250 * MILLISECOND;

/// The checkpoint under way.
#[derive(Default)]
pub(super) struct Wave {
    number: u64,
    is_active: bool,
    /// The last one that was committed, once the order for this one has come.
    committed: Option<u64>,
    began: Time,
    /// When the shard's sources had all cut. Before that, its readers have no marker to read up to.
    patient_since: Time,
    patient_bytes_per_second: u64,
    is_impatient: bool,
    is_overdue: bool,
    /// Processes still to cut, and ends with tokens still to save.
    unfinished: usize,
    fed: Vec<(ProcessId, u64)>,
}

impl Wave {
    /// After a failure nothing of the shard may be saved.
    pub fn void(&mut self) {
        (self.number, self.is_active) = (u64::MAX, false);
    }
}

/// A process's part in the wave.
#[derive(Default)]
pub(super) struct CutProgress {
    state_bytes: u64,
    is_pending: bool,
    is_hurried: bool,
    awaits_staging: bool,
    /// The inputs before this one need no more waiting for.
    next_input: usize,
    /// Inputs whose tokens are being saved.
    saving: Vec<usize>,
}

impl CutProgress {
    pub fn new(state_bytes: u64) -> Self {
        Self { state_bytes, ..Self::default() }
    }

    pub fn is_logging(&self) -> bool {
        !self.saving.is_empty()
    }
}

impl Shard {
    pub(super) fn order_wave(&mut self, number: u64, committed: u64, workers: u32) {
        if self.join_wave(number) {
            self.wave.committed = Some(committed);
            self.wave.patient_bytes_per_second =
                PATIENT_BYTES_PER_SECOND.min(JOB_PATIENT_BYTES_PER_SECOND / u64::from(workers));
            self.set_alarm(self.now + REVIEW_PERIOD, Alarm::Patience);
            self.cut_all();
        }
    }

    /// A marker can overtake the order, so either begins a wave. Returns whether it is the one under way.
    fn join_wave(&mut self, number: u64) -> bool {
        if number > self.wave.number {
            self.clear_wave(true);
            self.wave = Wave {
                number,
                is_active: true,
                began: self.now,
                patient_since: self.now,
                unfinished: self.slots.len(),
                ..Wave::default()
            };
        }
        number == self.wave.number && self.wave.is_active
    }

    pub(super) fn abandon_wave(&mut self, number: u64) {
        if self.join_wave(number) {
            self.wave.is_active = false;
            self.clear_wave(false);
        }
    }

    fn clear_wave(&mut self, is_pending: bool) {
        for index in 0..self.ends.len() {
            let cut = &mut self.ends[index].cut;
            let was_saving = cut.duty != Duty::None;
            cut.clear();
            if was_saving {
                self.release_held(index);
            }
        }
        for slot in 0..self.slots.len() {
            self.slots[slot].cut =
                CutProgress { is_pending, ..CutProgress::new(self.slots[slot].cut.state_bytes) };
            self.unhold(slot);
        }
    }

    pub(super) fn review_patience(&mut self) {
        if !self.wave.is_active || self.wave.committed.is_none() || self.wave.is_overdue {
            return;
        }
        let queued: u64 = self.queues.iter().map(Queue::weight).sum();
        if self.slots.iter().any(|slot| slot.cut.is_pending && slot.ports.inputs.is_empty()) {
            self.wave.patient_since = self.now;
        }
        let waited = (self.now - self.wave.patient_since) / SECOND;
        self.wave.is_overdue = self.now - self.wave.began >= MOST_PATIENCE;
        self.wave.is_impatient = self.wave.is_overdue || waited > queued / self.wave.patient_bytes_per_second;
        if self.wave.is_impatient {
            self.cut_all();
        }
        self.set_alarm(self.now + REVIEW_PERIOD, Alarm::Patience);
    }

    pub(super) fn receive_on_wave(&mut self, end: usize, number: u64, message: WaveMessage) {
        if !self.join_wave(number) {
            return;
        }
        match message {
            WaveMessage::Marker(position) | WaveMessage::Handoff(position) => {
                let reader = self.take_marker(end, position);
                self.try_cut(reader);
            }
            WaveMessage::Hurry => self.hurry(end),
            WaveMessage::SaveRest if self.ends[end].cut.duty == Duty::Sending => {
                self.send_on_wave(end, WaveMessage::Handoff(self.queues[end].head()));
                self.begin_saving(end);
            }
            WaveMessage::SaveRest => {}
        }
    }

    /// Returns the reader, which may now be able to cut.
    fn take_marker(&mut self, end: usize, position: u64) -> usize {
        self.ends[end].cut.until = Some(position);
        self.save_tokens(end);
        let reader = self.ends[end].reader.expect("markers go to readers");
        self.unhold(reader);
        reader
    }

    fn hurry(&mut self, end: usize) {
        match self.ends[end].writer {
            Some(writer) => {
                self.slots[writer].cut.is_hurried = true;
                self.try_cut(writer);
            }
            None => self.send_on_wave(end, WaveMessage::Hurry),
        }
    }

    fn send_on_wave(&mut self, end: usize, message: WaveMessage) {
        self.send_on_channel(end, ChannelMessage::Wave(self.wave.number, message));
    }

    /// Whether a process must not fire yet: its cut is due but has no room, or it would consume tokens
    /// that are still to be saved.
    #[inline]
    pub(super) fn is_held_by_checkpoint(&mut self, slot: usize) -> bool {
        self.try_cut(slot);
        let cut = &self.slots[slot].cut;
        cut.awaits_staging
            || (cut.is_logging() && cut.saving.clone().into_iter().any(|end| self.holds_reader(end)))
    }

    fn unhold(&mut self, slot: usize) {
        if self.slots[slot].wait == Wait::Saving {
            self.wake_later(slot);
        }
    }

    pub(super) fn resume_cut(&mut self, slot: usize) {
        self.slots[slot].cut.awaits_staging = false;
        self.try_cut(slot);
        self.unhold(slot);
    }

    fn cut_all(&mut self) {
        (0..self.slots.len()).for_each(|slot| self.try_cut(slot));
    }

    /// Cuts a process if it is time, and then any in this shard that were waiting for its markers.
    #[inline]
    pub(super) fn try_cut(&mut self, slot: usize) {
        if !self.slots[slot].cut.is_pending || !self.is_time_to_cut(slot) {
            return;
        }
        let mut due = vec![slot];
        while let Some(slot) = due.pop() {
            if !self.slots[slot].cut.is_pending || !self.is_time_to_cut(slot) {
                continue;
            }
            // A sink's position is only known once its queue to the store is empty.
            let has_output = self.slots[slot].watch.is_sink()
                && !self.queues[self.slots[slot].ports.outputs[0].queue].is_empty();
            if has_output || !self.account.budget().may_stage() {
                self.slots[slot].cut.awaits_staging = true;
                self.awaiting_store.extend((!has_output).then_some(StoreWaiter::Cut(slot)));
            } else if let Err(error) = self.cut(slot, &mut due) {
                return self.fail(slot, &error);
            }
        }
    }

    fn is_time_to_cut(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        if !self.wave.is_active
            || self.wave.committed.is_none()
            || slot.wait == Wait::Firing
            || slot.cut.awaits_staging
        {
            return false;
        }
        let Some(process) = slot.process.as_ref().filter(|_| !slot.cut.is_hurried) else { return true };
        while let Some(port) = slot.ports.inputs.get(slot.cut.next_input) {
            let (end, queue) = (&self.ends[port.queue], &self.queues[port.queue]);
            let unread = |marker: u64| {
                marker.saturating_sub(queue.head()).saturating_mul(end.footprint.sizes.heaviest())
            };
            let is_reached = end
                .cut
                .until
                .is_some_and(|marker| self.wave.is_impatient || unread(marker) <= TRIFLING_WEIGHT);
            if !is_reached && !end.feedback && end.is_channel() {
                return false;
            }
            slot.cut.next_input += 1;
        }
        self.wave.is_overdue || guarded(|| Ok(process.is_cheap_to_save())).unwrap_or(true)
    }

    /// Adds to `woken` the readers in this shard that get a marker.
    fn cut(&mut self, index: usize, woken: &mut Vec<usize>) -> anyhow::Result<()> {
        let slot = &mut self.slots[index];
        slot.cut.is_pending = false;
        let state = match &mut slot.process {
            Some(process) => guarded(|| process.sync().and_then(|()| process.save()))?,
            None => vec![],
        };
        let declared = slot.cut.state_bytes;
        ensure!(
            state.len() as u64 <= declared,
            "its state takes {} bytes, but it declared {declared}",
            state.len()
        );
        let inputs: Vec<usize> = slot.ports.inputs.iter().map(|port| port.queue).collect();
        let outputs: Vec<usize> = slot.ports.outputs.iter().map(|port| port.queue).collect();
        let input = |&end: &usize| PortCut {
            position: self.queues[end].head(),
            grown_share: self.ends[end].share.grown_limit(),
        };
        let output = |&end: &usize| PortCut {
            position: self.queues[end].pushed(),
            grown_share: if self.ends[end].reader.is_none() { self.ends[end].share.grown_limit() } else { 0 },
        };
        let cut = Cut {
            ending: if let Wait::Over(ending) = slot.wait { Some(ending) } else { None },
            inputs: inputs.iter().map(input).collect(),
            outputs: outputs.iter().map(output).collect(),
            written: match outputs.first().map(|&end| &self.ends[end].far) {
                Some(Far::Store(sink)) => sink.written,
                _ => Default::default(),
            },
            state: Bytes::from(state),
        };
        let bytes = cut.state.len() + size_of::<PortCut>() * (inputs.len() + outputs.len());
        self.report_piece(index, None, Piece::Cut(cut), bytes as u64);

        for end in outputs {
            let marker = self.queues[end].pushed();
            match self.ends[end].far {
                Far::Nothing => woken.push(self.take_marker(end, marker)),
                Far::Reader(_) => {
                    self.send_on_wave(end, WaveMessage::Marker(marker));
                    (self.ends[end].cut.until, self.ends[end].cut.duty) = (Some(marker), Duty::Sending);
                    self.wave.unfinished += 1;
                    self.save_tokens(end);
                }
                _ => {}
            }
        }
        for end in inputs {
            if !self.ends[end].is_channel() {
                let offset =
                    self.queues[end].head().saturating_mul(self.ends[end].footprint.sizes.heaviest());
                self.wave.fed.push((self.slots[index].id, offset));
            } else if !self.ends[end].closed {
                self.slots[index].cut.saving.push(end);
                self.wave.unfinished += 1;
                self.begin_saving(end);
            }
        }
        self.finish_duty();
        Ok(())
    }

    fn report_piece(&mut self, slot: usize, tokens: Option<TokenSpan>, piece: Piece, bytes: u64) {
        let staged = self.account.budget().stage(bytes + STAGED_BATCH_BYTES);
        let (wave, process) = (self.wave.number, self.slots[slot].id);
        self.outbox.reports.push(Report::Piece { wave, process, tokens, piece, staged });
    }

    fn finish_duty(&mut self) {
        self.wave.unfinished -= 1;
        if self.wave.unfinished == 0 && std::mem::take(&mut self.wave.is_active) {
            let fed = std::mem::take(&mut self.wave.fed);
            self.outbox.reports.push(Report::WaveDone { wave: self.wave.number, fed });
        }
    }
}
