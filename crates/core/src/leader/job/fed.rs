//! Finding how far live sources had been fed at a stop, and ending their streams, in case the client that asked for it has gone.

use kahn_protocol::ledger::JobChange;

use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

#[derive(Default)]
pub(super) struct Fed {
    requests: Requests<()>,
    has_asked: bool,
    has_ended: bool,
}

impl Fed {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |()| true);
        (self.has_asked, self.has_ended) = (false, false);
    }

    pub fn advance(&mut self, scope: &mut Scope) {
        self.requests.retry(scope.io);
        let (submission, folder) = (&scope.job.submission, || scope.job.submission.folder.clone());
        if scope.job.awaits_fed() {
            if !std::mem::replace(&mut self.has_asked, true) {
                self.requests.ask(scope.io, Request::MeasureJournal { folder: folder() }, ());
            }
        } else if scope.job.stopping.is_some() && !submission.live_sources.is_empty() && !self.has_ended {
            self.cancel(scope.io);
            self.has_ended = true;
            // In lockstep they end at a position, and the user chooses what becomes of one that is short of it.
            if !submission.lockstep {
                let sources = submission.live_sources.iter().map(|(_, name)| name.clone()).collect();
                self.requests.ask(scope.io, Request::EndJournal { folder: folder(), sources }, ());
            }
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
