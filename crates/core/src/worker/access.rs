//! Whether the store answers this worker.
//!
//! One slow request says nothing of that, as some server of a store is always slow. So a worker that waits
//! tries small objects under fresh keys, and goes on trying after its runs have gone, until one is answered.
//! If those pass while a put keeps failing, it tries objects of that size, since a path may drop only large packets.
//! It also makes the reads that others fail, so that the leader knows whether a move would help.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_protocol::control::{Read, StoreAccess};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits::{PATH_TIMEOUT, STORE_OVERDUE};
use kahn_protocol::time::{SECOND, Time};
use kahn_retry::Latency;

use crate::io::{Action, Io, LARGEST_GATHERED, Reply, Request, Ticket};

/// The gap between tries is a tenth of the time that they have failed for, within these bounds.
const SHORTEST_GAP: Time = SECOND;
const LONGEST_GAP: Time = 5 * SECOND;
const MOST_OPEN: usize = 8;
/// What the tries are made of.
static FILLER: [u8; 4096] = [0; 4096];

pub(super) struct Access {
    worker: WorkerId,
    latency: Latency<Time>,
    answered_at: Option<Time>,
    /// Since when the answers have come without a break.
    served_since: Time,
    /// Since when it has tried in vain.
    trying_since: Option<Time>,
    tried_at: Time,
    /// The size of a put that has just failed, until the next answer shows whether an outage was beginning.
    failed_bytes: Option<usize>,
    /// The size of the put that fails though the store answers. Only an object as large ends the trying.
    failing_bytes: Option<usize>,
    /// When such an object last passed.
    cleared_at: Option<Time>,
    /// The tries under way, with their sizes.
    open: BTreeMap<Ticket, usize>,
    /// The read under way for the leader, with its number, and the number of the last that worked.
    reading: Option<(Ticket, u64)>,
    has_read: Option<u64>,
}

/// As much of a read as another worker can make without reserving memory.
pub(super) fn read_of(request: &Request) -> Option<Read> {
    let start_of = |start: u64, bytes: u64| start..start + bytes.min(LARGEST_GATHERED);
    match request {
        Request::Get { name, range } => {
            Some(Read::Object(name.clone(), start_of(range.start, range.end - range.start)))
        }
        Request::ReadJournal { folder, source, offset, most, .. } => {
            Some(Read::Journal(folder.clone(), source.clone(), start_of(*offset, *most)))
        }
        _ => None,
    }
}

impl Access {
    pub fn new(worker: WorkerId) -> Self {
        let (latency, open) = Default::default();
        Self {
            worker,
            latency,
            answered_at: None,
            served_since: 0,
            trying_since: None,
            tried_at: 0,
            failed_bytes: None,
            failing_bytes: None,
            cleared_at: None,
            open,
            reading: None,
            has_read: None,
        }
    }

    fn is_served(&self, now: Time) -> bool {
        self.answered_at.is_some_and(|at| now < at + STORE_OVERDUE)
    }

    pub fn served_for(&self, now: Time) -> Time {
        if self.is_served(now) { now - self.served_since } else { 0 }
    }

    pub fn status(&self, now: Time) -> StoreAccess {
        let is_unanswered = self.trying_since.is_some_and(|since| now >= since + SHORTEST_GAP);
        StoreAccess {
            is_served: self.is_served(now),
            is_unanswered,
            latency: self.latency.mean(),
            has_read: self.has_read,
        }
    }

    /// The store has done what it was asked to at this time.
    pub fn note_answer(&mut self, now: Time, asked_at: Option<Time>) {
        let failed_bytes = self.failed_bytes.take();
        if !self.is_served(now) {
            self.served_since = now;
        } else if failed_bytes.is_some() {
            self.failing_bytes = failed_bytes;
            self.trying_since.get_or_insert(now);
        }
        self.answered_at = Some(now);
        self.trying_since.take_if(|_| self.failing_bytes.is_none());
        if let Some(asked_at) = asked_at {
            self.latency.note(now - asked_at);
        }
    }

    /// Starts trying, unless there has been an answer a moment ago.
    pub fn doubt(&mut self, now: Time) {
        if self.answered_at.is_none_or(|at| now >= at + SHORTEST_GAP) {
            self.trying_since.get_or_insert(now);
        }
    }

    /// A request that was first made at `since` has been answered, or has failed. A failure counts only if the put
    /// has long waited while the store answered, for any other may be from an outage or a store that is behind.
    pub fn note_outcome(&mut self, now: Time, request: &Request, since: Time, is_done: bool) {
        let (Request::Put { chunks, .. } | Request::PutUnique { chunks, .. }) = request else { return };
        let bytes = chunks.iter().map(Bytes::len).sum();
        if is_done {
            self.note_passed(now, bytes);
        } else if self.served_for(now).min(now - since) >= PATH_TIMEOUT
            && self.failing_bytes.is_none()
            && self.cleared_at.is_none_or(|at| now >= at + LONGEST_GAP)
        {
            self.failed_bytes = Some(bytes);
        }
    }

    fn note_passed(&mut self, now: Time, bytes: usize) {
        self.failed_bytes.take_if(|failed| *failed <= bytes);
        if self.failing_bytes.take_if(|failing| *failing <= bytes).is_some() {
            self.cleared_at = Some(now);
        }
    }

    pub fn try_read(&mut self, io: &mut Io, number: u64, read: Read) {
        if self.reading.is_none() {
            let request = match read {
                Read::Object(name, range) => Request::Get { name, range },
                Read::Journal(folder, source, range) => Request::ReadJournal {
                    folder,
                    source,
                    offset: range.start,
                    least: 1,
                    most: range.end - range.start,
                    patience: crate::io::QUIET_AFTER,
                },
            };
            let ticket = io.number();
            self.reading = Some((ticket, number));
            io.act(Action::Request(ticket, request));
        }
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket) || self.reading.is_some_and(|(open, _)| open == ticket)
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, reply: Option<Reply>) {
        if let Some((_, number)) = self.reading.take_if(|(open, _)| *open == ticket) {
            self.has_read = reply.is_some().then_some(number);
        }
        if let Some((bytes, Reply::Stored(stored))) = self.open.remove(&ticket).zip(reply) {
            self.note_passed(io.now, bytes);
            self.note_answer(io.now, None);
            let ticket = io.number();
            io.act(Action::Request(ticket, Request::Discard { name: stored.object }));
        }
    }

    pub fn advance(&mut self, io: &mut Io) {
        let Some(since) = self.trying_since else { return };
        if io.now < self.tried_at + ((io.now - since) / 10).clamp(SHORTEST_GAP, LONGEST_GAP) {
            return;
        }
        let bytes = self.failing_bytes.unwrap_or(1);
        // Several large ones would add to the load of a store that is only slow.
        if self.open.values().any(|&open| open > FILLER.len()) {
            return;
        }
        if self.open.len() == MOST_OPEN
            && let Some((oldest, _)) = self.open.pop_first()
        {
            io.act(Action::Cancel(oldest));
        }
        let ticket = io.number();
        let name = format!("tries/{:x}-{ticket}", self.worker);
        let chunk = |start: usize| Bytes::from_static(&FILLER[..FILLER.len().min(bytes - start)]);
        let chunks = (0..bytes).step_by(FILLER.len()).map(chunk).collect();
        let put = Request::PutUnique { name, chunks, is_read_back: true, gathering: None };
        io.act(Action::Request(ticket, put));
        self.open.insert(ticket, bytes);
        self.tried_at = io.now;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Whether a worker ends up unanswered, if the store answers small objects outside `outage`, and a put fails in
    /// these seconds and is then on its way.
    fn is_blamed(outage: Range<u64>, failing: Range<u64>) -> bool {
        let (mut access, put) =
            (Access::new(0), Request::Put { name: "a".into(), chunks: vec!["large".into()] });
        for second in 0..100 {
            if failing.contains(&second) {
                access.note_outcome(second * SECOND, &put, 0, false);
            }
            if !outage.contains(&second) {
                access.note_answer(second * SECOND, None);
            }
        }
        access.status(100 * SECOND).is_unanswered
    }

    #[test]
    fn failures_at_the_edges_of_an_outage_say_nothing_of_a_workers_path() {
        assert!(!is_blamed(30..45, 30..55));
        assert!(!is_blamed(0..0, 5..10));
        assert!(is_blamed(0..0, 5..100) && is_blamed(30..45, 30..100));
    }
}
