//! Reading what a job cannot be placed without.

use anyhow::{Result, bail};
use bytes::Bytes;
use kahn_protocol::ledger::Extent;
use kahn_protocol::limits::{ORPHAN_TIMEOUT, STALL, STORE_OVERDUE};

use super::lifecycle::Wait;
use crate::io::{Io, Reply, Request, Requests, Ticket};

#[derive(Default)]
pub(super) struct Reads(Requests<Extent>);

impl Reads {
    pub fn ask(&mut self, io: &mut Io, extent: Extent) {
        self.0.ask(io, Request::Get { name: extent.object.clone(), range: extent.range.clone() }, extent);
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.0.owns(ticket)
    }

    pub fn is_done(&self) -> bool {
        self.0.pending().next().is_none()
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.0.cancel(io, |_| true);
    }

    /// Returns the checked bytes, unless the read is made again.
    pub fn take_answer(
        &mut self,
        io: &Io,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Option<Result<(Extent, Bytes)>> {
        let verified = |(extent, reply): (Extent, Reply)| {
            let Reply::Bytes(bytes) = reply else { bail!("the object {} is missing", extent.object) };
            extent.verify(&bytes).map(|()| (extent, bytes))
        };
        self.0.answer(io, ticket, result).map(verified)
    }

    /// Returns the wait to log, if a read has taken long. A store that is only slow is as slow for another leader.
    pub fn advance(&mut self, io: &mut Io) -> Option<Wait> {
        self.0.retry(io);
        self.0.overdue(io.now, STORE_OVERDUE).next()?;
        let has_failed = self.0.overdue(io.now, STALL).any(|(.., error)| error.is_some());
        Some(Wait::Store {
            is_hopeless: has_failed || self.0.overdue(io.now, ORPHAN_TIMEOUT).next().is_some(),
        })
    }
}
