//! Reading what a job cannot be placed without.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use kahn_protocol::checkpoint::{is_of_mend, twin_of};
use kahn_protocol::ledger::Extent;
use kahn_protocol::limits::{STALL, STORE_OVERDUE};
use kahn_protocol::time::{SECOND, Time};

use super::wait::Wait;
use crate::io::{Io, Reply, Request, Requests, Ticket};

/// A bucket that denies an object is doubted for two minutes, which would begin again under another leader.
const LONGEST_SILENCE: Time = 150 * SECOND;

#[derive(Default)]
pub(super) struct Reads(Requests<Read>);

struct Read {
    extent: Extent,
    is_of_twin: bool,
}

impl Reads {
    pub fn ask(&mut self, io: &mut Io, extent: Extent) {
        self.send(io, Read { extent, is_of_twin: false });
    }

    fn send(&mut self, io: &mut Io, read: Read) {
        let Extent { object, range, .. } = read.extent.clone();
        let name = if read.is_of_twin { twin_of(&object) } else { object };
        self.0.ask(io, Request::Get { name, range }, read);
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
        io: &mut Io,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Option<Result<(Extent, Bytes)>> {
        let (Read { extent, is_of_twin }, reply) = self.0.answer(io, ticket, result)?;
        let verified = match reply {
            Reply::Bytes(bytes) => extent.verify(&bytes).map(|()| bytes),
            _ => Err(anyhow!("the object {} is missing", extent.object)),
        };
        if verified.is_err() && !is_of_twin && is_of_mend(&extent.object) {
            self.send(io, Read { extent, is_of_twin: true });
            return None;
        }
        Some(verified.map(|bytes| (extent, bytes)))
    }

    /// Returns the wait to log, if a read has taken long. A store that is only slow is as slow for another leader.
    pub fn advance(&mut self, io: &mut Io) -> Option<Wait> {
        self.0.retry(io);
        self.0.overdue(io.now, STORE_OVERDUE).next()?;
        let has_failed = self.0.overdue(io.now, STALL).any(|(.., error)| error.is_some());
        Some(Wait::Store {
            is_hopeless: has_failed || self.0.overdue(io.now, LONGEST_SILENCE).next().is_some(),
        })
    }
}
