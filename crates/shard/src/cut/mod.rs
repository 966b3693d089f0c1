//! A checkpoint's wave through one shard.
//!
//! Each process is cut at a firing boundary of its own. The cuts make a checkpoint if, on each channel, the
//! tokens from the reader's position up to the writer's (the marker) are saved too. A process therefore
//! waits to read up to its markers, and then nothing need be saved. It never holds an input back: a reader
//! that is ahead just drops some tokens after a restore.
//!
//! This file has the wave itself, `process` each cut, and `saving` the tokens between cuts.

mod process;
mod saving;

use kahn_network::ProcessId;
use kahn_process::engine::Queue;
use kahn_protocol::checkpoint::{Piece, TokenSpan};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

pub(super) use self::process::CutProgress;
use self::saving::Duty;
pub(super) use self::saving::EndCut;
use crate::outside::STAGED_BATCH_BYTES;
use crate::{Alarm, ChannelMessage, Report, Shard, WaveMessage};

/// A shard waits a second for its queues to be read, and a second more for each this many bytes in them...
const PATIENT_BYTES_PER_SECOND: u64 = 10 << 20;
/// ...or for its worker's share of this many, since a backlog that is spread thin still goes to one store.
const JOB_PATIENT_BYTES_PER_SECOND: u64 = 100 << 20;
/// An urgent checkpoint saves a backlog at once only if the worker's memory is this many times as large.
const URGENT_PARTS: u64 = 32;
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
    /// The first second of patience is waived.
    is_urgent: bool,
    is_impatient: bool,
    is_overdue: bool,
    /// Processes still to cut, and ends with tokens still to save.
    unfinished: usize,
    fed: Vec<(ProcessId, u64)>,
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

    pub(super) fn urge_wave(&mut self, number: u64) {
        if self.join_wave(number) {
            self.wave.is_urgent = true;
            self.review_patience();
        }
    }

    pub(super) fn abandon_wave(&mut self, number: u64) {
        if self.join_wave(number) {
            self.wave.is_active = false;
            self.clear_wave(false);
        }
    }

    /// After a failure nothing of the shard may be saved.
    pub(super) fn void_waves(&mut self) {
        (self.wave.number, self.wave.is_active) = (u64::MAX, false);
        self.ends.iter_mut().for_each(|end| end.cut.clear());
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
            self.slots[slot].cut.reset(is_pending);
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
        let waited = (self.now - self.wave.patient_since) / SECOND
            + u64::from(self.wave.is_urgent && queued <= self.account.budget().limit() / URGENT_PARTS);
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
