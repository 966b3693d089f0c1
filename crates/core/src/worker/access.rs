//! Whether the store answers this worker.
//!
//! One slow request says nothing of that, as some server of a store is always slow. So a worker that waits
//! tries small objects under fresh keys, and goes on trying after its runs have gone, until one is answered.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_protocol::control::StoreAccess;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits::STORE_OVERDUE;
use kahn_protocol::time::{SECOND, Time};
use kahn_retry::Latency;

use crate::io::{Action, Io, Request, Ticket};

/// The gap between tries is a tenth of the time that they have failed for, within these bounds.
const SHORTEST_GAP: Time = SECOND;
const LONGEST_GAP: Time = 5 * SECOND;
const MOST_OPEN: usize = 8;

pub(super) struct Access {
    worker: WorkerId,
    latency: Latency<Time>,
    answered_at: Option<Time>,
    /// Since when it has tried in vain.
    trying_since: Option<Time>,
    tried_at: Time,
    /// The tries under way, with their objects.
    open: BTreeMap<Ticket, String>,
}

impl Access {
    pub fn new(worker: WorkerId) -> Self {
        let (latency, open) = Default::default();
        Self { worker, latency, answered_at: None, trying_since: None, tried_at: 0, open }
    }

    fn is_served(&self, now: Time) -> bool {
        self.answered_at.is_some_and(|at| now < at + STORE_OVERDUE)
    }

    pub fn status(&self, now: Time) -> StoreAccess {
        let is_unanswered = self.trying_since.is_some_and(|since| now >= since + SHORTEST_GAP);
        StoreAccess { is_served: self.is_served(now), is_unanswered, latency: self.latency.mean() }
    }

    /// The store has done what it was asked to at this time.
    pub fn note_answer(&mut self, now: Time, asked_at: Option<Time>) {
        (self.answered_at, self.trying_since) = (Some(now), None);
        if let Some(asked_at) = asked_at {
            self.latency.note(now - asked_at);
        }
    }

    /// Starts trying, unless there has been an answer a moment ago.
    pub fn doubt(&mut self, now: Time) {
        if self.answered_at.is_none_or(|at| now >= at + SHORTEST_GAP) {
            self.trying_since.get_or_insert(now);
        }
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, is_done: bool) {
        if let Some(name) = self.open.remove(&ticket).filter(|_| is_done) {
            self.note_answer(io.now, None);
            let ticket = io.number();
            io.act(Action::Request(ticket, Request::Delete { names: vec![name] }));
        }
    }

    pub fn advance(&mut self, io: &mut Io) {
        let Some(since) = self.trying_since else { return };
        if io.now < self.tried_at + ((io.now - since) / 10).clamp(SHORTEST_GAP, LONGEST_GAP) {
            return;
        }
        if self.open.len() == MOST_OPEN
            && let Some((oldest, _)) = self.open.pop_first()
        {
            io.act(Action::Cancel(oldest));
        }
        let ticket = io.number();
        let name = format!("tries/{:x}-{ticket}", self.worker);
        io.act(Action::Request(
            ticket,
            Request::Put { name: name.clone(), chunks: vec![Bytes::from_static(b"?")] },
        ));
        self.open.insert(ticket, name);
        self.tried_at = io.now;
    }
}
