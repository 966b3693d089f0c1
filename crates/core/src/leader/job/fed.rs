//! Finding how far live sources had been fed at a stop, where the client that asked for it has not.

use kahn_protocol::ledger::JobChange;

use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

#[derive(Default)]
pub(super) struct Fed {
    requests: Requests<()>,
    has_asked: bool,
}

impl Fed {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |()| true);
        self.has_asked = false;
    }

    pub fn advance(&mut self, scope: &mut Scope) {
        self.requests.retry(scope.io);
        if !scope.job.awaits_fed() {
            self.cancel(scope.io);
        } else if !std::mem::replace(&mut self.has_asked, true) {
            let folder = scope.job.submission.folder.clone();
            self.requests.ask(scope.io, Request::MeasureJournal { folder }, ());
        }
    }

    pub fn take_answer(&mut self, scope: &mut Scope, ticket: Ticket, result: Result<Reply, String>) {
        let Some(((), Reply::Lengths(lengths))) = self.requests.answer(scope.io, ticket, result) else {
            return;
        };
        let sources = scope.job.submission.live_sources.iter();
        let fed = sources.map(|(id, name)| (*id, lengths.get(name).copied().unwrap_or(0))).collect();
        scope.commits.push(scope.name, JobChange::AskToStop { fed });
    }
}
