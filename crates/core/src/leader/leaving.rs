//! Whether the jobs could go on without a worker, which a client asks before it drains one.
//!
//! The design is explained in `journal/decisions/draining.md`.

use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Unbounded};

use bytesize::ByteSize;
use kahn_protocol::control::{Answer, Control};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::Leader;
use super::beside::Pending;
use super::job::Promised;
use crate::io::{Io, Link};

/// A job that has just moved is still rebuilding its backlogs. The answer waits for that, up to this long.
const LONGEST_WAIT: Time = 3 * SECOND;
/// The client has told the worker by then, unless it has died.
const APPROVAL_TIME: Time = 10 * SECOND;

/// A question that has yet to be answered.
pub(super) struct Departure {
    pub client: Link,
    address: SocketAddr,
    asked_at: Time,
    /// The last job that was asked, and what it and those before it would take on the other workers.
    check: Option<(String, Pending<Result<Promised, String>>)>,
}

impl Departure {
    pub fn new(client: Link, address: SocketAddr, asked_at: Time) -> Self {
        Self { client, address, asked_at, check: None }
    }
}

impl Leader {
    /// They are checked one at a time, so that no two count on each other's room.
    pub(super) fn answer_departures(&mut self, io: &mut Io) {
        let mut departures = std::mem::take(&mut self.departures);
        departures.sort_by_key(|departure| departure.check.is_none());
        for mut departure in departures {
            let is_turn = self.departures.iter().all(|earlier| earlier.check.is_none());
            match is_turn.then(|| self.may_leave(io, &mut departure)).flatten() {
                Some(answer) => io.send(departure.client, Control::Answer(answer.map(Answer::MayLeave))),
                None => self.departures.push(departure),
            }
        }
    }

    /// Any worker may come to lead, and a job whose network none of those that stay could hold would then stop.
    fn why_none_could_lead(&self, now: Time, leaver: Link) -> Option<String> {
        let staying = self.members.iter().filter(|&(link, member)| link != leaver && !member.is_going(now));
        let most = staying.map(|(_, member)| member.profile.memory).max()?;
        let (name, &bytes) = self.members.leading.iter().find(|(_, bytes)| **bytes > most)?;
        let needed = ByteSize(bytes);
        Some(format!(
            "the job `{name}` cannot go on without it: no other worker has the {needed} to lead a network this large"
        ))
    }

    /// All jobs are judged together, and without the workers that may leave already. `None` if it is too soon to say.
    fn may_leave(
        &mut self,
        io: &mut Io,
        departure: &mut Departure,
    ) -> Option<Result<Option<Contact>, String>> {
        let found = self.members.iter().find(|(_, member)| member.contact().address == departure.address);
        let Some((link, contact)) = found.map(|(link, member)| (link, member.contact())) else {
            departure.check = None;
            // It may be on its way from the last leader.
            return (io.now >= self.members.arrivals.took_over_at + LONGEST_WAIT).then_some(Ok(None));
        };
        if let Some(why) = self.why_none_could_lead(io.now, link) {
            return Some(Err(why));
        }
        let mut is_known = true;
        self.with_jobs(io, |_, _| true, |job, scope| is_known &= job.is_known_without(scope, link));
        if !is_known && departure.check.is_none() && io.now < departure.asked_at + LONGEST_WAIT {
            return None;
        }
        let first = || (String::new(), Pending::ready(Ok(Promised::new())));
        let (last, answer) = departure.check.get_or_insert_with(first);
        loop {
            let mut promised = match answer.take()? {
                Ok(promised) => promised,
                Err(why) => return Some(Err(why)),
            };
            let Some((next, _)) = self.jobs.range::<String, _>((Excluded(&*last), Unbounded)).next() else {
                break;
            };
            last.clone_from(next);
            self.with_jobs(
                io,
                |name, _| name == last,
                |job, scope| *answer = job.check_without(scope, link, std::mem::take(&mut promised)),
            );
        }
        self.members.expect_to_leave(link, io.now + APPROVAL_TIME);
        Some(Ok(Some(contact)))
    }
}
