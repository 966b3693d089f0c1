//! Deleting objects that arrive after their job has been removed.
//!
//! A put may be held up on its way for any time, and its sender may be gone by then. No other job ever gets the folder.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::ledger::Ledger;
use kahn_protocol::time::{SECOND, Time};

use crate::io::{Io, Reply, Request, Requests, Ticket};

/// A removed job's folder is looked in after this, and then after twice as long each time, for about a day.
const FIRST_REST: Time = 2 * SECOND;
const LONGEST_REST: Time = 24 * 3600 * SECOND;

#[derive(Default)]
pub(super) struct LatePuts {
    /// The jobs' folders, with those that `rm` has yet to empty, at this index of the log.
    known: (u64, BTreeSet<String>),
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
        let (index, known) = &mut self.known;
        let folders = || ledger.jobs.values().map(|job| &job.submission.folder).chain(ledger.removed.keys());
        if std::mem::replace(index, ledger.index) != ledger.index
            && (folders().count() != known.len() || !folders().all(|folder| known.contains(folder)))
        {
            let earlier = std::mem::replace(known, folders().cloned().collect());
            let gone = earlier.into_iter().filter(|folder| !known.contains(folder));
            self.removed.extend(gone.map(|folder| ((io.now + FIRST_REST, folder), FIRST_REST)));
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
