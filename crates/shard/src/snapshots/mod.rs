//! The shard's part of a checkpoint.
//!
//! Each process takes a snapshot at a firing boundary of its own. The snapshots make a checkpoint if, on each
//! channel, the tokens from the reader's position up to the writer's (the marker) are saved too. A process
//! therefore waits to read up to its markers, and then nothing need be saved. It never holds an input back: a
//! reader that is ahead just drops some tokens after a restore.
//!
//! This file has one checkpoint's progress, `process` each snapshot, `tokens` what lies between them, `older`
//! the way around large backlogs, and `lives` what happens when a seat moves.
//!
//! - A shard waits for its markers until 1 s after the sources that feed it have taken theirs, plus the time that saving its backlog
//!   would take, and 120 s at most. That time is reckoned at 10 MiB/s, or at its measured share of 100 MiB/s for the
//!   whole job if that is less. The reader then saves the tokens that it has, and the writer the rest.
//! - Nobody waits for the marker of a feedback channel. Its reader saves what arrives until the marker does, and has
//!   the writer take its snapshot at once if that passes 16 KiB.
//! - If a reader ends between its snapshot and the saving of its input, the checkpoint is abandoned.
//!
//! The design is explained in `journal/decisions/checkpoints.md`.

mod lives;
mod older;
mod process;
mod rewindable;
mod tokens;

use std::collections::VecDeque;

use index_vec::IndexVec;
use kahn_network::ProcessId;
use kahn_process::engine::Queue;
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{Piece, TokenSpan};
use kahn_protocol::directive::Notice;
use kahn_protocol::legacy::Saved;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

pub(crate) use self::older::Older;
use self::process::ProcessState;
pub(crate) use self::process::describe;
pub(crate) use self::rewindable::LARGEST_OLDER_STATE;
use self::tokens::{Pending, QueueState};
use crate::alarms::{Alarm, Alarms};
use crate::capacity::Capacity;
use crate::channels::Channels;
use crate::floors::Floors;
use crate::flush::Urgency;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{ChannelMessage, CheckpointMessage, Report};
use crate::outbox::Outbox;
use crate::processes::Processes;
use crate::spill::Spills;
use crate::staging::Staging;

/// A shard waits a second for its queues to be read, and a second more for each this many bytes in them...
const DRAIN_BYTES_PER_SECOND: u64 = 10 << 20;
/// ...or for its worker's measured share of this many, since a backlog that is spread thin still goes to one store.
const JOB_DRAIN_BYTES_PER_SECOND: u64 = 100 << 20;
/// An urgent checkpoint saves a backlog at once only if the worker's memory is this many times as large.
const URGENT_PARTS: u64 = 32;
/// The longest wait, for queues or for a state to be cheap to save.
const LONGEST_WAIT: Time = 120 * SECOND;
const REVIEW_PERIOD: Time = 250 * MILLISECOND;

/// What a checkpoint reads of the shard, and where its results go.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub processes: &'a Processes,
    pub channels: &'a Channels,
    pub capacity: &'a Capacity,
    pub staging: &'a mut Staging,
    pub older: &'a mut Older,
    pub floors: &'a mut Floors,
    pub spills: &'a mut Spills,
    pub alarms: &'a mut Alarms,
    pub outbox: &'a mut Outbox,
}

/// What the checkpoint asks of the other parts.
pub(crate) enum Effect {
    /// If it held this process up, that may now fire.
    ReleaseProcess(ProcessIndex),
    /// If it held this queue's tokens, they may now leave.
    ReleaseQueue(QueueIndex),
    /// From this index on the queue's reader is ahead. `u64::MAX` ends that.
    SumReadsFrom(QueueIndex, u64),
}

/// The latest checkpoint.
#[derive(Default)]
struct Checkpoint {
    number: u64,
    is_active: bool,
    is_abandoned: bool,
    /// Some reader may have yet to be sent its marker, even though the shard has done its part.
    may_owe_markers: bool,
    /// The last one that was committed, once the order for this one has come.
    committed: Option<u64>,
    began: Time,
    /// When the last source took its snapshot, here or upstream. Before that, readers have no marker to read up to.
    /// Markers carry it as an age, so the waits along a chain of full queues do not add up.
    draining_since: Time,
    /// How long the queues may take to drain, by the last review.
    patience: Time,
    drain_bytes_per_second: u64,
    /// The first second of draining is waived.
    is_urgent: bool,
    /// Queues have had their time to drain, and what is left in them is saved.
    saves_backlogs: bool,
    /// States are saved even if that is dear.
    is_overdue: bool,
    /// It has chosen which processes give older snapshots.
    has_rewound: bool,
    /// A large state waits until another's copy has gone.
    awaits_copy: bool,
    /// Snapshots still to take, and queues with tokens still to save.
    unfinished: usize,
    fed: Vec<(ProcessId, u64)>,
}

impl Checkpoint {
    fn drain_from(&mut self, now: Time, since: Time) {
        self.draining_since = since.max(self.draining_since);
        self.saves_backlogs &= now - self.draining_since >= self.patience;
    }
}

pub(crate) struct Snapshots {
    checkpoint: Checkpoint,
    processes: IndexVec<ProcessIndex, ProcessState>,
    queues: IndexVec<QueueIndex, QueueState>,
    /// Processes whose time may have come. Saving runs a kind's code, so it waits for the shard's own thread.
    candidates: Vec<ProcessIndex>,
    effects: VecDeque<Effect>,
    /// No process fires any more, so no queue drains and no state becomes cheaper.
    is_frozen: bool,
    /// Some seat of the run has had more than one.
    pub has_lives: bool,
    /// For the order with this number.
    pub legacy: Option<(u64, Vec<Saved>)>,
}

impl Snapshots {
    pub fn new(processes: usize, queues: usize) -> Self {
        Self {
            checkpoint: Checkpoint::default(),
            processes: std::iter::repeat_with(Default::default).take(processes).collect(),
            queues: std::iter::repeat_with(Default::default).take(queues).collect(),
            candidates: vec![],
            effects: VecDeque::new(),
            is_frozen: false,
            has_lives: false,
            legacy: None,
        }
    }

    /// Whether a checkpoint is under way. Otherwise nothing here holds anything up.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.checkpoint.is_active
    }

    pub fn number(&self) -> u64 {
        self.checkpoint.number
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Takes the leader's order.
    pub fn begin(&mut self, cx: &mut Context, number: u64, committed: u64, spread: u32, is_overdue: bool) {
        if self.join(cx.now, number) {
            (self.checkpoint.committed, self.checkpoint.is_overdue) = (Some(committed), is_overdue);
            self.checkpoint.drain_bytes_per_second =
                DRAIN_BYTES_PER_SECOND.min(JOB_DRAIN_BYTES_PER_SECOND / u64::from(spread));
            cx.alarms.set(cx.now + REVIEW_PERIOD, Alarm::Checkpoint);
            self.consider_all();
            self.inherit(cx);
        }
    }

    /// A marker can overtake the order, so either begins a checkpoint. Returns whether it is under way.
    fn join(&mut self, now: Time, number: u64) -> bool {
        if number > self.checkpoint.number {
            self.clear(true);
            self.checkpoint = Checkpoint {
                number,
                is_active: true,
                began: now,
                draining_since: now,
                unfinished: self.processes.len(),
                ..Checkpoint::default()
            };
        }
        number == self.checkpoint.number && self.checkpoint.is_active
    }

    /// From now on, checkpoints save everything as it is.
    pub fn wait_for_nothing(&mut self, cx: &mut Context) {
        self.is_frozen = true;
        self.review(cx);
    }

    pub fn urge(&mut self, cx: &mut Context, number: u64) {
        if self.join(cx.now, number) {
            self.checkpoint.is_urgent = true;
            self.review(cx);
        }
    }

    pub fn abandon(&mut self, now: Time, number: u64) {
        if self.join(now, number) {
            (self.checkpoint.is_active, self.checkpoint.is_abandoned) = (false, true);
            self.clear(false);
        }
    }

    /// After a failure nothing of the shard may be saved.
    pub fn void(&mut self) {
        (self.checkpoint.number, self.checkpoint.is_active) = (u64::MAX, false);
        self.queues.iter_mut().for_each(QueueState::clear);
    }

    fn clear(&mut self, is_pending: bool) {
        for (index, queue) in self.queues.iter_mut_enumerated() {
            if queue.pending != Pending::None {
                self.effects.push_back(Effect::ReleaseQueue(index));
            }
            if queue.until.is_some() {
                self.effects.push_back(Effect::SumReadsFrom(index, u64::MAX));
            }
            queue.clear();
        }
        for (index, process) in self.processes.iter_mut_enumerated() {
            if process.may_be_held() {
                self.effects.push_back(Effect::ReleaseProcess(index));
            }
            *process = ProcessState::new(is_pending);
        }
        self.candidates.clear();
    }

    /// Sees whether the checkpoint has waited long enough for queues to drain.
    pub fn review(&mut self, cx: &mut Context) {
        let checkpoint = &mut self.checkpoint;
        if !checkpoint.is_active
            || checkpoint.committed.is_none()
            || checkpoint.is_overdue
                && checkpoint.saves_backlogs
                && checkpoint.patience == 0
                && cx.spills.is_empty()
        {
            return;
        }
        let queued = cx.channels.queues().iter().map(Queue::weight).sum::<u64>() + cx.spills.all_stored();
        let mut processes = self.processes.iter().zip(cx.processes.iter());
        if processes.any(|(state, process)| state.is_pending && process.ports.inputs.is_empty()) {
            checkpoint.draining_since = cx.now;
        }
        let is_waived = checkpoint.is_urgent && queued <= cx.capacity.budget().limit() / URGENT_PARTS;
        let seconds = u64::from(!is_waived) + queued / checkpoint.drain_bytes_per_second;
        let waits_no_more = self.is_frozen || cx.now - checkpoint.began >= LONGEST_WAIT;
        checkpoint.is_overdue |= waits_no_more;
        checkpoint.patience = if waits_no_more { 0 } else { seconds * SECOND };
        checkpoint.saves_backlogs = cx.now - checkpoint.draining_since >= checkpoint.patience;
        if checkpoint.saves_backlogs {
            self.consider_all();
        }
        cx.alarms.set(cx.now + REVIEW_PERIOD, Alarm::Checkpoint);
    }

    /// Takes a message from the other end of a channel.
    pub fn receive(&mut self, cx: &mut Context, queue: QueueIndex, number: u64, message: CheckpointMessage) {
        if number == self.checkpoint.number && matches!(message, CheckpointMessage::Hurry) {
            self.send_marker(cx, queue, true);
        }
        if !self.join(cx.now, number) {
            return;
        }
        // A writer's new life has not been asked.
        self.queues[queue].has_asked &= matches!(message, CheckpointMessage::Handoff(_));
        match message {
            CheckpointMessage::Marker(position, age) => {
                self.checkpoint.drain_from(cx.now, cx.now.saturating_sub(age));
                self.take_marker(cx, queue, position)
            }
            CheckpointMessage::Handoff(position) => self.take_marker(cx, queue, position),
            CheckpointMessage::OlderMarker(position) => {
                self.queues[queue].is_rewound = true;
                self.take_marker(cx, queue, position)
            }
            CheckpointMessage::Hurry => self.hurry(cx, queue),
            // It answers its reader's next request, once it has written the tokens again.
            CheckpointMessage::SaveRest
                if self.queues[queue].until > Some(cx.channels.queue(queue).pushed()) =>
            {
                self.owe_marker(queue)
            }
            CheckpointMessage::SaveRest if self.queues[queue].pending == Pending::Sending => {
                let head = *self.queues[queue].handed_off.insert(cx.channels.queue(queue).head());
                self.tell(cx, queue, CheckpointMessage::Handoff(head));
                self.begin_saving(cx, queue);
            }
            CheckpointMessage::SaveRest => {}
        }
    }

    fn take_marker(&mut self, cx: &mut Context, queue: QueueIndex, position: u64) {
        if self.has_saved_beyond(queue, position) {
            return self.spoil(cx);
        }
        self.queues[queue].until = Some(position);
        self.queues[queue].had_ended = cx.channels.queue(queue).ending().is_some();
        self.save_tokens(cx, queue);
        let reader = cx.channels[queue].reader.expect("markers go to readers");
        // An older snapshot has no checksum to compare the sum with.
        if self.processes[reader].is_pending
            && !self.queues[queue].is_rewound
            && !self.queues[queue].is_inherited
        {
            self.effects.push_back(Effect::SumReadsFrom(queue, position));
        }
        self.effects.push_back(Effect::ReleaseProcess(reader));
        self.consider(reader);
    }

    fn hurry(&mut self, cx: &mut Context, queue: QueueIndex) {
        match cx.channels[queue].writer {
            Some(writer) => {
                self.processes[writer].is_hurried = true;
                self.consider(writer);
            }
            None => self.tell(cx, queue, CheckpointMessage::Hurry),
        }
    }

    fn tell(&self, cx: &mut Context, queue: QueueIndex, message: CheckpointMessage) {
        let far = cx.channels[queue].far_place().expect("the channel has another end");
        cx.outbox.held.hold(queue, far, ChannelMessage::Checkpoint(self.checkpoint.number, message));
        // A marker travels with the tokens around it. Every other message frees a process that is held.
        let urgency = if matches!(message, CheckpointMessage::Marker(..) | CheckpointMessage::OlderMarker(_))
        {
            Urgency::Soon
        } else {
            Urgency::Now
        };
        cx.outbox.held.schedule(cx.now, queue, urgency);
    }

    fn report_piece(
        &mut self,
        cx: &mut Context,
        process: ProcessIndex,
        tokens: Option<TokenSpan>,
        piece: Piece,
        (bytes, copy): (u64, Option<Staged>),
    ) {
        let (number, process) = (self.checkpoint.number, cx.processes[process].id);
        let staged = copy.unwrap_or_else(|| cx.staging.charge(bytes));
        cx.outbox.reports.push(Report::Piece { number, process, tokens, piece, staged });
    }

    fn spoil(&mut self, cx: &mut Context) {
        cx.outbox.notify(Notice::Spoiled(self.checkpoint.number));
        self.abandon(cx.now, self.checkpoint.number);
    }

    fn finish_one(&mut self, cx: &mut Context) {
        let checkpoint = &mut self.checkpoint;
        assert!(checkpoint.is_active && checkpoint.unfinished > 0, "each task is counted once");
        checkpoint.unfinished -= 1;
        if checkpoint.unfinished == 0 {
            self.finish(cx, true);
        }
    }

    fn finish(&mut self, cx: &mut Context, is_last: bool) {
        let (number, fed) = (self.checkpoint.number, std::mem::take(&mut self.checkpoint.fed));
        self.checkpoint.is_active = false;
        cx.outbox.reports.push(Report::CheckpointDone { number, fed, is_last });
    }
}
