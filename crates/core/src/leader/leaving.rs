//! Whether the jobs could go on without a worker, which a client asks before it drains one.
//!
//! The design is explained in `journal/decisions/draining.md`.

use std::net::SocketAddr;

use kahn_protocol::control::{Answer, Control};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::Leader;
use super::job::Promised;
use crate::io::{Io, Link};

/// A job that has just moved is still rebuilding its backlogs. The answer waits for that, up to this long.
const LONGEST_WAIT: Time = 3 * SECOND;
/// The client has told the worker by then, unless it has died.
const APPROVAL_TIME: Time = 10 * SECOND;

/// A question that has yet to be answered.
pub(super) struct Departure {
    pub client: Link,
    pub address: SocketAddr,
    pub asked_at: Time,
}

impl Leader {
    pub(super) fn answer_departures(&mut self, io: &mut Io) {
        for departure in std::mem::take(&mut self.departures) {
            match self.may_leave(io, &departure) {
                Some(answer) => io.send(departure.client, Control::Answer(answer.map(Answer::MayLeave))),
                None => self.departures.push(departure),
            }
        }
    }

    /// All jobs are judged together, and without the workers that may leave already. `None` if it is too soon to say.
    fn may_leave(&mut self, io: &mut Io, departure: &Departure) -> Option<Result<Option<Contact>, String>> {
        let found = self.members.iter().find(|(_, member)| member.contact().address == departure.address);
        let Some((link, contact)) = found.map(|(link, member)| (link, member.contact())) else {
            // It may be on its way from the last leader.
            return (io.now >= self.members.arrivals.took_over_at + LONGEST_WAIT).then_some(Ok(None));
        };
        let mut is_known = true;
        self.with_jobs(io, |_, _| true, |job, scope| is_known &= job.is_known_without(scope, link));
        if !is_known && io.now < departure.asked_at + LONGEST_WAIT {
            return None;
        }
        let (mut result, mut promised) = (Ok(()), Promised::new());
        self.with_jobs(
            io,
            |_, _| true,
            |job, scope| {
                if result.is_ok() {
                    result = job.check_without(scope, link, &mut promised);
                }
            },
        );
        if result.is_ok() {
            self.members.expect_to_leave(link, io.now + APPROVAL_TIME);
        }
        Some(result.map(|()| Some(contact)))
    }
}
