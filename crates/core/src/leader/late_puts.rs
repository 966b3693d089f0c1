//! Deleting objects that arrive after their job has been removed.
//!
//! A put may be held up on its way for any time, and its sender may be gone by then. No other job ever gets the folder.

use std::collections::{BTreeMap, VecDeque};

use kahn_protocol::ledger::Ledger;
use kahn_protocol::time::{SECOND, Time};

use crate::io::{Io, Reply, Request, Requests, Ticket};

/// A removed job's folder is looked in after this, and then after twice as long each time, for about a day.
const FIRST_REST: Time = 2 * SECOND;
const LONGEST_REST: Time = 24 * 3600 * SECOND;

#[derive(Default)]
pub(super) struct LatePuts {
    /// The emptied folders that the log last had.
    known: VecDeque<String>,
    /// By when each is next looked in, with the rest before that.
    removed: BTreeMap<(Time, String), Time>,
    requests: Requests<()>,
}

impl LatePuts {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |()| true);
    }

    pub fn advance(&mut self, io: &mut Io, ledger: &Ledger) {
        if self.known != ledger.emptied {
            let new = ledger.emptied.iter().filter(|folder| !self.known.contains(folder));
            self.removed.extend(new.map(|folder| ((io.now + FIRST_REST, folder.clone()), FIRST_REST)));
            self.known.clone_from(&ledger.emptied);
        }
        self.requests.retry(io);
        if self.requests.pending().next().is_none()
            && let Some(due) = self.removed.first_entry().filter(|first| first.key().0 <= io.now)
        {
            let ((_, folder), rest) = due.remove_entry();
            self.requests.ask(io, Request::List { prefix: folder.clone() }, ());
            if 2 * rest <= LONGEST_REST {
                self.removed.insert((io.now + 2 * rest, folder), 2 * rest);
            }
        }
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) {
        if let Some(((), Reply::Names(names))) = self.requests.answer(io, ticket, result)
            && !names.is_empty()
        {
            self.requests.ask(io, Request::Delete { names }, ());
        }
    }
}
