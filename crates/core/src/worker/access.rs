//! Whether the store answers this worker.
//!
//! One slow request says nothing of that, as some server of a store is always slow. So a worker that waits
//! tries small objects under fresh keys, and goes on trying after its runs have gone, until one is answered.
//! It does so only in the turns that the leader gives it.
//! If those pass while a put keeps failing, it tries objects of that size, since a path may drop only large packets.
//! It also makes the reads that others fail, so that the leader knows whether a move would help.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use kahn_protocol::control::{Heartbeat, Read, StoreAccess};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits::{HEARTBEAT, PATH_TIMEOUT, SILENCE, STORE_OVERDUE};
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
    was_prompt: bool,
    /// When the answers have come without a break. While it waits for a turn, those to the leader count too.
    served: Range<Time>,
    /// Since when it has wanted an answer, and since when it has tried in vain for that.
    waiting_since: Option<Time>,
    trying_since: Option<Time>,
    turn_until: Time,
    /// Whether the store answers the leader.
    is_up: bool,
    tried_at: Time,
    /// The size of a put that has just failed, until the next answer shows whether an outage was beginning.
    failed_bytes: Option<usize>,
    /// The size of the put that fails though the store answers. Only an object as large ends the trying.
    failing_bytes: Option<usize>,
    /// When such an object last passed.
    cleared_at: Option<Time>,
    /// The tries under way, with their sizes and starts.
    open: BTreeMap<Ticket, (usize, Time)>,
    /// The read under way for the leader, with its number, and the number of the last that worked.
    reading: Option<(Ticket, u64)>,
    has_read: Option<u64>,
    /// The gatherer that has been overtaken with all urgent output during this time.
    overtaken: Option<(WorkerId, Range<Time>)>,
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
            was_prompt: false,
            served: 0..0,
            waiting_since: None,
            trying_since: None,
            turn_until: 0,
            is_up: true,
            tried_at: 0,
            failed_bytes: None,
            failing_bytes: None,
            cleared_at: None,
            open,
            reading: None,
            has_read: None,
            overtaken: None,
        }
    }

    fn is_served(&self, now: Time) -> bool {
        self.answered_at.is_some_and(|at| now < at + STORE_OVERDUE)
    }

    pub fn served_for(&self, now: Time) -> Time {
        if self.served.contains(&now) { now - self.served.start } else { 0 }
    }

    pub fn status(&self, now: Time) -> StoreAccess {
        let (is_served, waited) = (self.is_served(now), self.waiting_since.map(|since| now - since));
        let tried = self.trying_since.map_or(0, |since| now - since);
        // Once may be the doing of a slow key.
        let is_lasting = |(_, time): &(WorkerId, Range<Time>)| {
            time.end >= time.start + HEARTBEAT && now < time.end + 2 * HEARTBEAT
        };
        StoreAccess {
            is_served,
            is_prompt: is_served && self.was_prompt,
            is_unanswered: tried >= SHORTEST_GAP || !is_served && waited >= Some(SHORTEST_GAP),
            waited,
            tried,
            latency: self.latency.mean(),
            has_read: self.has_read,
            overtaken: self.overtaken.clone().filter(is_lasting).map(|(id, _)| id),
        }
    }

    /// The store has done what it was asked to at this time.
    pub fn note_answer(&mut self, now: Time, asked_at: Option<Time>) {
        let failed_bytes = self.failed_bytes.take();
        if !self.served.contains(&now) {
            self.served.start = now;
        } else if failed_bytes.is_some() {
            self.failing_bytes = failed_bytes;
            self.waiting_since.get_or_insert(now);
        }
        (self.answered_at, self.served.end) = (Some(now), now + STORE_OVERDUE);
        if self.failing_bytes.is_none() {
            (self.waiting_since, self.trying_since) = (None, None);
        }
        if let Some(asked_at) = asked_at {
            self.latency.note(now - asked_at);
            self.was_prompt = now - asked_at < SHORTEST_GAP;
        }
    }

    /// Urgent output is stored, perhaps by the second gatherer in place of this one.
    pub fn note_gathered(&mut self, now: Time, overtaken: Option<WorkerId>) {
        let since =
            self.overtaken.take().filter(|(id, _)| Some(*id) == overtaken).map_or(now, |(_, it)| it.start);
        self.overtaken = overtaken.map(|id| (id, since..now));
    }

    /// Asks for a turn, unless there has been an answer a moment ago.
    pub fn doubt(&mut self, now: Time) {
        if self.answered_at.is_none_or(|at| now >= at + SHORTEST_GAP) {
            self.waiting_since.get_or_insert(now);
        }
    }

    pub fn obey(&mut self, now: Time, heartbeat: &Heartbeat) {
        self.is_up = heartbeat.has_store;
        self.turn_until = if heartbeat.tries_store { now + SILENCE } else { now };
        if heartbeat.tries_store {
            self.doubt(now);
        }
        let awaits_turn = self.waiting_since.is_some() && self.trying_since.is_none();
        if awaits_turn && self.is_up && self.served.contains(&now) {
            self.served.end = now + STORE_OVERDUE;
        }
    }

    /// A request that was first made at `since` has been answered, or has failed. A failure counts only if the put
    /// has long waited while the store answered, for any other may be from an outage or a store that is behind.
    pub fn note_outcome(&mut self, now: Time, request: &Request, since: Time, is_done: bool) {
        let Some(bytes) = request.put_bytes().map(|bytes| bytes as usize) else { return };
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
        if let Some(((bytes, asked_at), Reply::Stored(stored))) = self.open.remove(&ticket).zip(reply) {
            self.note_passed(io.now, bytes);
            self.note_answer(io.now, None);
            self.was_prompt = io.now - asked_at < SHORTEST_GAP;
            let ticket = io.number();
            io.act(Action::Request(ticket, Request::Discard { name: stored.object }));
        }
    }

    pub fn advance(&mut self, io: &mut Io) {
        let has_turn = self.waiting_since.is_some() && io.now < self.turn_until;
        self.trying_since = has_turn.then(|| self.trying_since.unwrap_or(io.now));
        let Some(since) = self.trying_since else { return };
        // A store that answers nobody has yet to get to the last ones.
        let behind = if self.is_up { 0 } else { 2 * self.open.len() as Time * SHORTEST_GAP };
        if io.now < self.tried_at + ((io.now - since) / 10).max(behind).clamp(SHORTEST_GAP, LONGEST_GAP) {
            return;
        }
        let bytes = self.failing_bytes.unwrap_or(1);
        // Several large ones would add to the load of a store that is only slow.
        if self.open.values().any(|&(open, _)| open > FILLER.len()) {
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
        let put = Request::PutUnique { name, chunks, is_read_back: false, gathering: None };
        io.act(Action::Request(ticket, put));
        self.open.insert(ticket, (bytes, io.now));
        self.tried_at = io.now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker ends up unanswered, if the store answers small objects outside `outage`, and a put fails in
    /// these seconds and is then on its way.
    fn is_blamed(outage: Range<u64>, failing: Range<u64>) -> bool {
        let (mut access, put) =
            (Access::new(0), Request::Put { name: "a".into(), chunks: vec!["large".into()], gatherer: None });
        for second in 0..100 {
            if failing.contains(&second) {
                access.note_outcome(second * SECOND, &put, 0, false);
            }
            if !outage.contains(&second) {
                access.note_answer(second * SECOND, None);
            }
        }
        access.status(100 * SECOND).waited.is_some()
    }

    #[test]
    fn failures_at_the_edges_of_an_outage_say_nothing_of_a_workers_path() {
        assert!(!is_blamed(30..45, 30..55));
        assert!(!is_blamed(0..0, 5..10));
        assert!(is_blamed(0..0, 5..100) && is_blamed(30..45, 30..100));
    }
}
