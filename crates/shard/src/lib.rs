//! One thread's processes and queues.
//!
//! A driver gives a [`Shard`] its orders and messages, calls [`Shard::run`] while there is work and
//! [`Shard::attend`] when the thread is busy with a long firing, and delivers the [`Outbox`] after each.

#![forbid(unsafe_code)]

mod agenda;
mod batching;
mod channel;
mod closing;
mod cut;
pub mod detector;
mod inspect;
mod load;
mod message;
mod outside;
mod relay;
mod schedule;
mod share;
mod sources;
mod start;
mod usage;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kahn_network::ProcessId;
use kahn_network::placement::Seat;
use kahn_process::engine::{Ending, Ports, Process, Queue};
use kahn_protocol::budget::Account;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::load::ProcessLoad;
use kahn_protocol::time::{NEVER, SECOND, Time};

pub use self::inspect::{ProcessView, QueueView, WaitView};
pub use self::message::*;
pub use self::schedule::{Firing, Turn};
pub use self::start::ShardSeed;

/// What a process is doing. A blocked process waits on exactly one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    Ready,
    /// It is in a long firing, outside the shard.
    Firing,
    /// For a token on this end.
    Read(usize),
    /// For this end to stop being overfull.
    Write(usize),
    /// For its clock, or to learn where it ends.
    Timer,
    /// For its part of a checkpoint to be taken.
    Saving,
    Over(Ending),
}

/// A process, and the shard's notes on it.
struct Slot {
    id: ProcessId,
    /// `None` during a long firing, and once it is over.
    process: Option<Box<dyn Process>>,
    ports: Ports,
    wait: Wait,
    /// When it began this wait, or last ran.
    since: Time,
    /// Differs for every wait on a channel.
    wait_number: u32,
    /// Outputs that its last firing overfilled, the first on top.
    overfull: Vec<usize>,
    /// Outputs whose readers still read.
    open_outputs: usize,
    /// Index into [`Shard::tallies`].
    tally: usize,
    pace: agenda::Pace,
    load: ProcessLoad,
    limit: sources::Limit,
    cut: cut::CutProgress,
    watch: detector::Watch,
}

/// Something to do at a set time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    /// A paced source is due.
    Due(usize),
    /// See whether a process is still waiting.
    Watch(usize),
    /// See whether a checkpoint has waited long enough.
    Patience,
    /// Let grown queues decay, and report usage.
    Housekeeping,
}

/// One thread's part of a run.
pub struct Shard {
    seat: Seat,
    slots: Vec<Slot>,
    /// Apart from `ends`, so that a firing can borrow them all.
    queues: Vec<Queue>,
    ends: Vec<channel::End>,
    tallies: Vec<usage::Tally>,
    account: Account,
    now: Time,
    /// The job's age and this worker's clock at the start. `None` until then, and after a failure.
    started: Option<(Time, Time)>,
    agenda: agenda::Agenda,
    /// Room for the slots of a [relay].
    line: Vec<usize>,
    idleness: load::Idleness,
    alarms: BinaryHeap<Reverse<(Time, Alarm)>>,
    /// Ends whose credit may have changed.
    owed_credit: Vec<usize>,
    /// Ends and processes that wait for room to stage bytes for the store.
    awaiting_store: VecDeque<outside::StoreWaiter>,
    restoring: start::Restoring,
    wave: cut::Wave,
    detector: detector::Detector,
    is_auditing: bool,
    token_bytes: u64,
    outbox: Outbox,
}

impl Shard {
    /// Takes a message from another shard.
    pub fn receive(&mut self, now: Time, message: Message) {
        self.now = now;
        match message {
            Message::Channel(end, message) => self.receive_on_channel(end as usize, message),
            Message::Detector(message) => self.detector.inbox.push_back(*message),
        }
    }

    /// Takes an order from the worker.
    pub fn obey(&mut self, now: Time, order: Order) {
        self.now = now;
        match order {
            Order::Restore(slot, piece, _staged) => self.restore(slot as usize, piece),
            Order::Arm => self.arm(),
            Order::StagingRoom => self.resume_staging(),
            Order::Reclaim { squeeze } => self.reclaim(squeeze, &[]),
            Order::Fed(end, batch, is_last) => self.take_fed(end as usize, &batch, is_last),
            Order::Directive(Directive::Go(age)) => self.go(age),
            Order::Directive(Directive::Checkpoint { wave, committed, workers }) => {
                self.order_wave(wave, committed, workers)
            }
            Order::Directive(Directive::Urge(wave)) => self.urge_wave(wave),
            Order::Directive(Directive::Abandon(wave)) => self.abandon_wave(wave),
            Order::Directive(Directive::ReportLoad) => self.report_load(),
            Order::Directive(Directive::Stick(processes)) => self.stick(&processes),
            Order::Directive(Directive::Survey { holds }) => self.survey(holds),
            Order::Directive(Directive::EndSourcesAt(positions)) => self.end_sources_at(&positions),
            Order::Directive(Directive::Predict(prediction)) => self.predict(prediction),
            Order::Directive(Directive::Why(process, number)) => self.explain(process, number),
        }
    }

    /// Does everything that is due except fire processes.
    pub fn attend(&mut self, clock: &impl kahn_protocol::time::Clock) {
        self.now = clock.now();
        while let Some(&Reverse((due, alarm))) = self.alarms.peek()
            && due <= self.now
        {
            self.alarms.pop();
            match alarm {
                Alarm::Due(slot) if self.slots[slot].wait == Wait::Timer => self.wake(slot),
                Alarm::Due(_) => {}
                Alarm::Watch(slot) => self.detector.due.push((due, slot)),
                Alarm::Patience => self.review_patience(),
                Alarm::Housekeeping => {
                    self.decay();
                    self.report_slow_replay();
                    self.report_held_up_sinks();
                    self.outbox.reports.push(Report::Usage(self.usage()));
                    self.set_alarm(self.now + SECOND, Alarm::Housekeeping);
                    self.now = clock.now();
                }
            }
        }
        self.detect(clock);
        self.send_credit();
    }

    /// When [`Shard::attend`] next has something to do, if nothing arrives before.
    pub fn next_alarm(&self) -> Time {
        self.alarms.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    /// Where it runs.
    pub fn seat(&self) -> Seat {
        self.seat
    }

    /// What it has to say.
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    fn set_alarm(&mut self, due: Time, alarm: Alarm) {
        self.alarms.push(Reverse((due, alarm)));
    }

    fn notify(&mut self, notice: Notice) {
        self.outbox.reports.push(Report::Notice(notice));
    }

    /// Stops the shard for good. The leader then fails the job.
    fn fail(&mut self, slot: usize, error: &anyhow::Error) {
        self.halt(Notice::Failed(self.slots[slot].id, format!("{error:#}")));
    }

    fn halt(&mut self, why: Notice) {
        self.started = None;
        self.void_waves();
        self.notify(why);
    }

    /// Processes are in order of id.
    fn slot_of(&self, process: ProcessId) -> Option<usize> {
        self.slots.binary_search_by_key(&process, |slot| slot.id).ok()
    }
}
