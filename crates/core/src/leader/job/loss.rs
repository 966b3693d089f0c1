//! Finding whether a live job that has lost its only checkpoint still has all of its input.

use kahn_protocol::ledger::{Job, RunId};

use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

#[derive(Default)]
pub(super) struct Loss {
    requests: Requests<()>,
    /// The checkpoint's run and number, and why it cannot be read.
    lost: Option<((RunId, u64), String)>,
    freed: Option<Vec<String>>,
}

impl Loss {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |()| true);
        (self.lost, self.freed) = (None, None);
    }

    /// Why the job's checkpoint cannot be read, if the journal has been asked because of that.
    pub fn cause(&self, job: &Job) -> Option<String> {
        let ((id, cause), last) = self.lost.as_ref().zip(job.checkpoint.as_ref())?;
        (*id == (last.run, last.number)).then(|| cause.clone())
    }

    /// The sources that have freed any input, once the journal has said.
    pub fn freed(&mut self, scope: &mut Scope, cause: &str) -> Option<Vec<String>> {
        if self.cause(scope.job).is_none() {
            self.cancel(scope.io);
            self.lost = scope.job.checkpoint.as_ref().map(|last| ((last.run, last.number), cause.into()));
            let folder = scope.job.submission.folder.clone();
            self.requests.ask(scope.io, Request::ListFreed { folder }, ());
        }
        self.requests.retry(scope.io);
        self.freed.clone()
    }

    pub fn take_answer(&mut self, io: &Io, ticket: Ticket, result: Result<Reply, String>) {
        if let Some(((), Reply::Names(sources))) = self.requests.answer(io, ticket, result) {
            self.freed = Some(sources);
        }
    }
}
