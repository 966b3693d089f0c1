//! The leader's hand on the log: it appends changes in batches, reads what others have appended, and keeps
//! the log short.

use std::collections::BTreeSet;

use kahn_network::ProcessId;
use kahn_protocol::control::BEAT;
use kahn_protocol::ledger::{self, Change, Extent, JobChange, Ledger, Record, RunChange, RunId};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use crate::io::{Io, Reply, Request, Requests, Ticket};

/// The least time between appends, and between looks for what clients have appended.
const APPEND_GAP: Time = 5 * MILLISECOND;
const READ_GAP: Time = 25 * MILLISECOND;
/// In a large cluster, changes that nothing waits for are gathered for longer.
const GAP_PER_WORKER: Time = 250 * MICROSECOND;
const LONGEST_GAP: Time = 100 * MILLISECOND;
/// Slow enough for another worker to take over, and quick enough for clients to see that one is up.
const LAPSED_BEAT: Time = 7 * SECOND;
/// A longer record would go to the object store, whose stalls would then look like the leader's death.
const RECORD_BYTES: usize = 192 << 10;
/// The log is compacted after this many records or bytes.
const COMPACT_RECORDS: u64 = 256;
const COMPACT_BYTES: usize = 2 << 20;
/// A chapter is closed once it has this many segments and names, or fewer if its job has stopped.
const CHAPTER_ITEMS: usize = 4000;
const LAST_CHAPTER_ITEMS: usize = 50;

/// What a run does once a change is in the log.
pub(super) enum Sequel {
    Begun,
    Stick(Vec<ProcessId>),
    /// A checkpoint is committed: its number, and the objects that it needs.
    Checkpointed(u64, BTreeSet<String>),
}

enum Purpose {
    Append(Record, Vec<(RunId, Sequel)>),
    Read,
    Compact,
    Chapter(String, JobChange),
}

pub(super) struct Writer {
    contact: Contact,
    ledger: Ledger,
    changes: Vec<Change>,
    sequels: Vec<(RunId, Sequel)>,
    last_run: RunId,
    requests: Requests<Purpose>,
    /// An append or a read is under way.
    is_busy: bool,
    /// The last record had no room for all the changes.
    is_behind: bool,
    must_read: bool,
    is_broken: bool,
    appended_at: Time,
    read_at: Time,
    compacted_index: u64,
    bytes_since_compaction: usize,
}

impl Writer {
    pub fn new(contact: Contact, ledger: Ledger, io: &Io) -> Self {
        Self {
            contact,
            last_run: ledger.last_run,
            // What earlier leaders left is unknown, so a leader that soon falls must not leave it to grow.
            compacted_index: ledger.index - ledger.index % COMPACT_RECORDS,
            ledger,
            changes: vec![],
            sequels: vec![],
            requests: Requests::default(),
            is_busy: false,
            is_behind: false,
            must_read: true,
            is_broken: false,
            appended_at: io.now.saturating_sub(APPEND_GAP),
            read_at: io.now,
            bytes_since_compaction: 0,
        }
    }

    /// The committed state.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn is_deposed(&self) -> bool {
        self.is_broken || self.ledger.leader != Some(self.contact)
    }

    /// Since when it has been trying to append or read.
    pub fn waiting_since(&self) -> Option<Time> {
        let mut pending = self.requests.pending();
        pending
            .find(|(purpose, ..)| matches!(purpose, Purpose::Append(..) | Purpose::Read))
            .map(|(_, since, _)| since)
    }

    pub fn new_run(&mut self) -> RunId {
        self.last_run += 1;
        self.last_run
    }

    pub fn commit(&mut self, job: &str, change: JobChange) {
        self.changes.push(Change::Job(job.to_owned(), change));
    }

    /// Drops what a job's runs have yet to append. Changes go by name, so they would otherwise fall on
    /// whatever has been submitted under that name since.
    pub fn withdraw(&mut self, job: &str) {
        self.changes.retain(|change| !matches!(change, Change::Job(name, JobChange::Begin(_) | JobChange::InRun(..)) if name == job));
    }

    /// Has a run told when everything given to [`Writer::commit`] so far is in the log.
    pub fn then(&mut self, run: RunId, sequel: Sequel) {
        self.sequels.push((run, sequel));
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io, beats: bool, workers: usize) -> Time {
        let retry_at = self.requests.retry(io);
        if self.is_busy || self.is_deposed() {
            return retry_at;
        }
        let has_changes = !self.changes.is_empty() || !self.sequels.is_empty();
        let gap = (workers as Time * GAP_PER_WORKER).min(LONGEST_GAP);
        let read_at = self.read_at + READ_GAP.max(2 * gap);
        let append_at = match (has_changes, beats) {
            (true, _) if self.sequels.is_empty() && !self.is_behind => self.appended_at + APPEND_GAP.max(gap),
            (true, _) => self.appended_at + APPEND_GAP,
            (false, true) => self.appended_at + BEAT,
            (false, false) => self.appended_at + LAPSED_BEAT,
        };
        let index = self.ledger.index + 1;
        if !self.must_read && io.now >= append_at {
            let record = Record { author: self.contact.id, time: io.unix, changes: self.take_changes() };
            let bytes = ledger::encode(&record);
            self.bytes_since_compaction += bytes.len();
            let sequels = if self.is_behind { vec![] } else { std::mem::take(&mut self.sequels) };
            let purpose = Purpose::Append(record, sequels);
            self.requests.ask(io, Request::Append { index, record: bytes }, purpose);
            (self.is_busy, self.appended_at) = (true, io.now);
        } else if self.must_read || io.now >= read_at {
            self.requests.ask(io, Request::ReadLog { from: index }, Purpose::Read);
            (self.is_busy, self.must_read) = (true, false);
        }
        if self.is_busy { retry_at } else { append_at.min(read_at).min(retry_at) }
    }

    /// As many as fit in a record, and at least one.
    fn take_changes(&mut self) -> Vec<Change> {
        let mut bytes = 0;
        let overflow = self.changes.iter().position(|change| {
            bytes += ledger::encode(change).len();
            bytes > RECORD_BYTES
        });
        let count = overflow.map_or(self.changes.len(), |count| count.max(1));
        // A job's last endings have had no survey, so a stop must find all of them in the log or none.
        let is_ending = |change: &&Change| {
            matches!(change, Change::Job(_, JobChange::InRun(_, RunChange::EndSink { .. })))
        };
        let endings = self.changes[count..].iter().take_while(is_ending).count();
        let taken = self.changes.drain(..count + endings).collect();
        self.is_behind = !self.changes.is_empty();
        taken
    }

    /// Returns the sequels that are now due.
    pub fn take_answer(
        &mut self,
        io: &mut Io,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Vec<(RunId, Sequel)> {
        let Some((purpose, reply)) = self.requests.answer(io, ticket, result) else { return vec![] };
        if matches!(purpose, Purpose::Append(..) | Purpose::Read) {
            (self.is_busy, self.read_at) = (false, io.now);
        }
        match (purpose, reply) {
            (Purpose::Append(record, sequels), Reply::Appended(true)) => {
                self.ledger.apply(&record);
                self.tidy(io);
                return sequels;
            }
            // A client has taken the index, or a new leader has. Reading tells which.
            (Purpose::Append(record, sequels), _) => {
                self.changes.splice(..0, record.changes);
                self.sequels.splice(..0, sequels);
                (self.must_read, self.appended_at) = (true, self.appended_at.saturating_sub(APPEND_GAP));
            }
            (Purpose::Read, Reply::Tail(tail)) => {
                if let Err(error) = self.ledger.catch_up(&tail) {
                    tracing::error!("{error:#}");
                    self.is_broken = true;
                }
            }
            (Purpose::Chapter(job, change), _) => self.commit(&job, change),
            _ => {}
        }
        vec![]
    }

    fn tidy(&mut self, io: &mut Io) {
        let is_closing = |change: &Change| matches!(change, Change::Job(_, JobChange::CloseChapter { .. }));
        if self.requests.pending().next().is_some() || self.changes.iter().any(is_closing) {
            return;
        }
        if self.ledger.index >= self.compacted_index + COMPACT_RECORDS
            || self.bytes_since_compaction >= COMPACT_BYTES
        {
            (self.compacted_index, self.bytes_since_compaction) = (self.ledger.index, 0);
            let request =
                Request::Compact { index: self.ledger.index, snapshot: ledger::encode(&self.ledger) };
            return self.requests.ask(io, request, Purpose::Compact);
        }
        for (name, job) in &self.ledger.jobs {
            let recent = &job.recent;
            let items = recent.outputs.iter().map(|output| output.segments.len() + 2).sum::<usize>()
                + 8 * recent.events.len();
            if items >= if job.state.has_stopped() { LAST_CHAPTER_ITEMS } else { CHAPTER_ITEMS } {
                let object =
                    format!("{}/chapters/{:x}-{}", job.submission.folder, self.contact.id, io.number());
                let bytes = ledger::encode(recent);
                let change = JobChange::CloseChapter {
                    extent: Extent::whole(object.clone(), &bytes),
                    first_output: recent.first_output,
                    first_event: recent.first_event,
                    outputs: recent.outputs.len(),
                    events: recent.events.len(),
                };
                self.requests.ask(
                    io,
                    Request::Put { name: object, chunks: vec![bytes] },
                    Purpose::Chapter(name.clone(), change),
                );
            }
        }
    }
}
