//! Storing twice what a checkpoint shares with the spare one, since the loss of that would cost both.
//!
//! Nothing waits for it, so a full store still frees what it can.

use std::collections::BTreeSet;

use kahn_protocol::checkpoint::{twin_of, writer_of};

use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

#[derive(Default)]
pub(super) struct Twins {
    requests: Requests<Vec<String>>,
    /// The objects that are known to have one.
    done: BTreeSet<String>,
}

/// What must be kept of a checkpoint that has these objects.
pub(super) fn with_twins(objects: BTreeSet<String>) -> BTreeSet<String> {
    objects.into_iter().flat_map(|object| [twin_of(&object), object]).collect()
}

impl Twins {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |_| true);
    }

    /// A checkpoint with these objects has been committed.
    pub fn follow_checkpoint(&mut self, scope: &mut Scope, objects: &BTreeSet<String>) {
        let Some(last) = scope.job.checkpoint.as_ref().filter(|_| !scope.job.can_replay()) else { return };
        self.requests.retry(scope.io);
        self.done.retain(|name| objects.contains(name));
        let shared =
            objects.difference(&self.done).filter(|name| writer_of(name) != Some((last.run, last.number)));
        let names = Vec::from_iter(shared.cloned());
        if !names.is_empty() && self.requests.pending().next().is_none() {
            self.requests.ask(scope.io, Request::Twin { names: names.clone() }, names);
        }
    }

    pub fn take_answer(&mut self, io: &Io, ticket: Ticket, result: Result<Reply, String>) {
        self.done.extend(self.requests.answer(io, ticket, result).into_iter().flat_map(|(names, _)| names));
    }
}
