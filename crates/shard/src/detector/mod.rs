//! Finding deadlocks by following waits, and breaking the artificial ones.
//!
//! A blocked process waits on one channel, so waits form chains. A probe follows a chain, and each wait is
//! judged by positions at the far end of its channel: tokens or credit in flight mean that it doesn't hold.
//!
//! 1. `watch`: a fork that stays write-blocked sends a small *scout*. Every artificial deadlock has one.
//! 2. `probe`: a scout that comes round starts a *proof*, a second lap that must find the very same waits.
//! 3. `growth`: one member decides for each proven set of waits, and `policy` says which queue grows.
//! 4. `inquiry`: a sink that waits long asks where its chain ends. That finds true deadlocks, starved
//!    queues and stalls, and shows which cycles matter. `merging` keeps a thousand sinks from asking the same.

mod growth;
mod inquiry;
mod merging;
mod message;
mod policy;
mod probe;
mod watch;

use std::collections::VecDeque;

use kahn_network::placement::Seat;
use kahn_protocol::directive::{Notice, Prediction};
use kahn_protocol::finding::{Finding, Grew};
use kahn_protocol::plan::Place;
use kahn_protocol::time::{Clock, Time};

pub use self::message::DetectorMessage;
use self::message::{Body, Errand};
use self::watch::Watch;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Processes;
use crate::{Message, Shard};

/// One shard's detector.
pub(super) struct Detector {
    is_enabled: bool,
    pub inbox: VecDeque<DetectorMessage>,
    /// Processes whose watch has run out, with the time for which it was set.
    pub due: Vec<(Time, ProcessIndex)>,
    allowance: watch::Allowance,
    /// Recent predictions, with the time at which each lapses.
    predictions: Vec<(Prediction, Time)>,
    /// Growths whose writers have yet to run, with the time at which each writer was seen blocked.
    unreported: Vec<(Grew, Option<Time>)>,
    watches: index_vec::IndexVec<ProcessIndex, Watch>,
    pub nanoseconds: Time,
    pub bytes: u64,
}

impl Detector {
    pub fn new(is_enabled: bool, processes: &Processes) -> Self {
        Self {
            is_enabled,
            inbox: VecDeque::new(),
            due: vec![],
            allowance: watch::Allowance::default(),
            predictions: vec![],
            unreported: vec![],
            watches: processes.iter().map(|process| Watch::new(process.is_sink)).collect(),
            nanoseconds: 0,
            bytes: 0,
        }
    }
}

impl Shard {
    /// Deals with every probe and watch that is due.
    pub(super) fn detect(&mut self, clock: &impl Clock) {
        if self.detector.inbox.is_empty() && self.detector.due.is_empty() {
            return;
        }
        let began = self.now;
        let firing_time = self.processes.tallies().iter().map(|tally| tally.nanoseconds).sum();
        self.detector.allowance.refill(self.now, self.channels.token_bytes(), firing_time);
        self.detector.predictions.retain(|(_, lapses)| *lapses > self.now);
        loop {
            if let Some(DetectorMessage(body)) = self.detector.inbox.pop_front() {
                self.handle(body);
            } else if let Some((set_for, slot)) = self.detector.due.pop() {
                self.check(slot, set_for);
            } else {
                break;
            }
        }
        self.now = clock.now();
        self.detector.nanoseconds += self.now - began;
    }

    fn handle(&mut self, body: Body) {
        match body {
            Body::Probe { end, evidence, errand } => self.arrive(QueueIndex::from_raw(end), evidence, errand),
            Body::Prove { slot, proof } => self.begin_proof(ProcessIndex::from_raw(slot), proof),
            Body::Decide(verdict) => self.decide(verdict),
            Body::Grow(growth) => self.grow(growth),
            Body::Grown { grew, seen_at } => self.detector.unreported.push((grew, Some(seen_at))),
            Body::NoRoom { slot, signature } => self.park(ProcessIndex::from_raw(slot), signature),
            Body::Answer { asker, chain } => self.take_answer(asker, chain),
            Body::Parked { asker, signature, cycle, claim } => {
                self.take_parked(asker, signature, cycle, claim)
            }
        }
    }

    fn tell(&mut self, seat: Seat, body: Body) {
        if seat == self.seat {
            return self.detector.inbox.push_back(DetectorMessage(body));
        }
        // Breaking a deadlock that has been found must not make the next one harder to find.
        let is_search = matches!(
            body,
            Body::Probe { errand: Errand::Scout(_) | Errand::Inquiry { .. }, .. } | Body::Answer { .. }
        );
        let message = Message::Detector(Box::new(DetectorMessage(body)));
        if seat.worker != self.seat.worker {
            let size = postcard::serialize_with_flavor(&message, postcard::ser_flavors::Size::default());
            let size = size.expect("counting bytes cannot fail") as u64;
            self.detector.bytes += size;
            self.detector.allowance.spend_bytes(if is_search { size } else { 0 });
        }
        self.outbox.messages.push((seat, message));
    }

    fn report(&mut self, finding: Finding) {
        self.outbox.notify(Notice::Finding(finding));
    }

    fn place(&self, index: impl index_vec::Idx) -> Place {
        Place { seat: self.seat, index: index.index() as u32 }
    }
}
