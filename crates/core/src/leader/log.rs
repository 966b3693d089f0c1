//! The leader's side of the log: it appends changes in batches, reads what others have appended, and keeps
//! the log short.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::ledger::{self, Change, Event, Extent, JobChange, Ledger, Record, RunChange, RunId};
use kahn_protocol::limits::{HEARTBEAT, IDLE_HEARTBEAT, LEADER_DOUBT, STALL};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, NEVER, Time};
use kahn_retry::Latency;

use super::backlog::Backlog;
use crate::io::{Io, Link, Reply, Request, Requests, Ticket};
use crate::worker::MOST_GROWTHS;

/// The least time between appends.
const APPEND_GAP: Time = 5 * MILLISECOND;
/// An append finds what clients have appended. If none follows within this, the log is watched.
const WATCH_AFTER: Time = 25 * MILLISECOND;
/// Changes that nothing waits for are gathered for four times what the log takes to answer, up to this.
const LONGEST_GAP: Time = 100 * MILLISECOND;
/// A longer record would go to the object store, whose stalls would then look like the leader's death.
const RECORD_BYTES: usize = 192 << 10;
/// A record takes no more than this many changes while others wait in the backlog.
const RECORD_CHANGES: usize = RECORD_BYTES / 100;
/// No finding makes more changes than this. A growth may be a spill too.
const FINDING_CHANGES: usize = 2 * MOST_GROWTHS;
/// The log is compacted after this many records or bytes.
const COMPACT_RECORDS: u64 = 256;
const COMPACT_BYTES: usize = 2 << 20;
/// A chapter is closed once it has this many segments and names, or fewer if its job has stopped.
const CHAPTER_ITEMS: usize = 4000;
/// Many jobs share so many, since the ledger has all of their open chapters.
const OPEN_ITEMS: usize = 2 * CHAPTER_ITEMS;
const LAST_CHAPTER_ITEMS: usize = 50;

/// What a run does once its changes are in the log.
pub(super) enum OnCommit {
    /// The run has begun.
    Prepare,
    /// A seat has its next life.
    Seat(kahn_protocol::lives::Seat),
    /// The positions at which this life of a seat has stopped are logged.
    Farewell(kahn_protocol::lives::Seat, kahn_protocol::lives::Epoch),
    /// A true deadlock is reported, so its members may stop.
    Stick(BTreeMap<ProcessId, kahn_protocol::lives::Epoch>),
    /// A checkpoint is committed, which needs these objects.
    FollowCheckpoint(BTreeSet<String>),
    /// A worker need not keep its news up to this number.
    Acknowledge(Link, u64),
}

/// What has yet to be appended.
pub(super) struct Commits {
    changes: Vec<Change>,
    /// What follows them. It is empty if they are.
    backlog: Backlog,
    actions: Vec<(RunId, OnCommit)>,
    /// Something waits for them.
    pub is_urgent: bool,
    last_run: RunId,
}

impl Commits {
    pub fn new(last_run: RunId) -> Self {
        Self { changes: vec![], backlog: Backlog::default(), actions: vec![], is_urgent: false, last_run }
    }

    pub fn new_run(&mut self) -> RunId {
        self.last_run += 1;
        self.last_run
    }

    pub fn push(&mut self, job: &str, change: JobChange) {
        let change = Change::Job(job.to_owned(), change);
        if self.backlog.is_empty() { self.changes.push(change) } else { self.backlog.push(change) }
    }

    /// For events that may be too many to hold in full.
    pub fn push_events(
        &mut self,
        job: &str,
        run: RunId,
        events: impl Iterator<Item = Event> + Send + 'static,
    ) {
        self.backlog.push_events(job, run, events);
        self.refill();
    }

    /// Keeps more changes ready than a record holds, and enough beyond those to find the end of a finding.
    fn refill(&mut self) {
        let room = (RECORD_CHANGES + FINDING_CHANGES + 1).saturating_sub(self.changes.len());
        self.changes.extend(std::iter::from_fn(|| self.backlog.pop()).take(room));
    }

    /// Drops what a job's runs have yet to append. Changes go by name, so they would otherwise fall on
    /// whatever has been submitted under that name since.
    pub fn withdraw(&mut self, job: &str) {
        let is_withdrawn =
            |change: &Change| matches!(change, Change::Job(name, _) if name == job) && !is_closing(change);
        self.changes.retain(|change| !is_withdrawn(change));
        self.backlog.withdraw(job, is_withdrawn);
        self.refill();
    }

    /// Has a run told when everything that has been pushed so far is in the log.
    pub fn then(&mut self, run: RunId, action: OnCommit) {
        self.is_urgent |= !matches!(action, OnCommit::Acknowledge(..));
        self.actions.push((run, action));
    }

    /// Where to cut near `count`, so that a finding's events go with its number, which tells a new leader that it is a
    /// repeat. One that overfills a record by itself is taken whole.
    fn between_findings(&self, count: usize) -> usize {
        let is_told = |change: &&Change| {
            matches!(change, Change::Job(_, JobChange::InRun(_, RunChange::Event(_) | RunChange::Stalled(_))))
        };
        let end = count + self.changes[count..].iter().take(FINDING_CHANGES).take_while(is_told).count();
        let Some(Change::Job(_, JobChange::InRun(_, RunChange::Heard(..)))) = self.changes.get(end) else {
            return count;
        };
        match end - self.changes[..end].iter().rev().take(FINDING_CHANGES).take_while(is_told).count() {
            0 => end + 1,
            start => start,
        }
    }

    /// As many changes as fit in a record, and at least one. The actions go with the last.
    fn take(&mut self) -> (Vec<Change>, Vec<(RunId, OnCommit)>) {
        let mut bytes = 0;
        let most = if self.backlog.is_empty() { self.changes.len() } else { RECORD_CHANGES };
        let overflow = self.changes.iter().take(most).position(|change| {
            bytes += ledger::encode(change).len();
            bytes > RECORD_BYTES
        });
        let count = self.between_findings(overflow.map_or(most, |count| count.max(1)));
        // A job's last endings have had no survey, so a stop must find all of them in the log or none.
        let is_ending = |change: &&Change| {
            matches!(change, Change::Job(_, JobChange::InRun(_, RunChange::EndSink { .. })))
        };
        let endings = self.changes[count..].iter().take_while(is_ending).count();
        let taken = self.changes.drain(..count + endings).collect();
        self.refill();
        self.is_urgent = !self.changes.is_empty();
        (taken, if self.is_urgent { vec![] } else { std::mem::take(&mut self.actions) })
    }
}

enum Purpose {
    Append(Record, Vec<(RunId, OnCommit)>),
    Read,
    Watch,
    Compact,
    /// Part of a job leaves the log for the store, and this change follows.
    Object(String, Box<JobChange>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    /// Somebody else may have appended.
    MustRead,
    /// An append or a read has been under way since then.
    Busy(Time),
    /// The log cannot be understood.
    Broken,
}

pub(super) struct Log {
    contact: Contact,
    ledger: Ledger,
    commits: Commits,
    requests: Requests<Purpose>,
    state: State,
    latency: Latency<Time>,
    /// For how long the log has just kept the leader waiting, and why.
    outage: Option<(Time, String)>,
    appended_at: Time,
    /// A client has its turn until then, or until it has appended.
    yields_until: Time,
    read_at: Time,
    compacted_index: u64,
    bytes_since_compaction: usize,
}

impl Log {
    pub fn new(contact: Contact, ledger: Ledger, io: &Io) -> Self {
        Self {
            contact,
            commits: Commits::new(ledger.last_run),
            // What earlier leaders left is unknown, so a leader that soon falls must not leave it to grow.
            compacted_index: ledger.index - ledger.index % COMPACT_RECORDS,
            ledger,
            requests: Requests::default(),
            state: State::Idle,
            latency: Latency::default(),
            outage: None,
            appended_at: io.now.saturating_sub(APPEND_GAP),
            yields_until: 0,
            read_at: io.now,
            bytes_since_compaction: 0,
        }
    }

    /// The committed state.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn split(&mut self) -> (&Ledger, &mut Commits) {
        (&self.ledger, &mut self.commits)
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn is_deposed(&self) -> bool {
        self.state == State::Broken || self.ledger.leader != Some(self.contact)
    }

    /// A log that is always slow would be no quicker for another leader. But the slow link may be this one's own.
    pub fn is_answering(&self, now: Time) -> bool {
        let patience = (2 * self.latency.timeout()).clamp(LEADER_DOUBT, 2 * LEADER_DOUBT);
        !matches!(self.state, State::Busy(since) if now >= since + patience)
    }

    pub fn take_outage(&mut self) -> Option<(Time, String)> {
        self.outage.take()
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io, has_heartbeat: bool) -> Time {
        let retry_at = self.requests.retry(io);
        if matches!(self.state, State::Busy(_)) || self.is_deposed() {
            return retry_at;
        }
        let gap = (4 * self.latency.mean()).clamp(APPEND_GAP, LONGEST_GAP);
        let is_watch = |purpose: &Purpose| matches!(purpose, Purpose::Watch);
        let is_watching = self.requests.pending().any(|(purpose, ..)| is_watch(purpose));
        let watch_at = if is_watching { NEVER } else { self.read_at + WATCH_AFTER.max(2 * gap) };
        let append_at = self.appended_at
            + match &self.commits {
                Commits { is_urgent: true, .. } => APPEND_GAP,
                Commits { changes, .. } if !changes.is_empty() => gap,
                _ if has_heartbeat => HEARTBEAT,
                _ => IDLE_HEARTBEAT,
            };
        let (index, append_at) = (self.ledger.index + 1, append_at.max(self.yields_until));
        if self.state == State::Idle && io.now >= append_at {
            let (changes, actions) = self.commits.take();
            let record = Record { author: self.contact.id, time: io.unix, changes };
            let bytes = ledger::encode(&record);
            self.bytes_since_compaction += bytes.len();
            let is_stop =
                |it: &Change| matches!(it, Change::Job(_, JobChange::InRun(_, RunChange::Stop { .. })));
            let append =
                Request::Append { index, record: bytes, stops_job: record.changes.iter().any(is_stop) };
            self.requests.ask(io, append, Purpose::Append(record, actions));
            self.appended_at = io.now;
        } else if self.state == State::MustRead {
            self.requests.ask(io, Request::ReadLog { from: index }, Purpose::Read);
        } else if io.now >= watch_at {
            self.requests.ask(io, Request::WatchLog { from: index }, Purpose::Watch);
            return append_at.min(retry_at);
        } else {
            return append_at.min(watch_at).min(retry_at);
        }
        self.requests.cancel(io, is_watch);
        self.state = State::Busy(io.now);
        retry_at
    }

    /// Returns the actions that are now due.
    pub fn take_answer(
        &mut self,
        io: &mut Io,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Vec<(RunId, OnCommit)> {
        let Some((purpose, reply)) = self.requests.answer(io, ticket, result) else { return vec![] };
        if let (Purpose::Append(..) | Purpose::Read, State::Busy(since)) = (&purpose, self.state) {
            (self.state, self.read_at) = (State::Idle, io.now);
            match io.now - since {
                length @ STALL.. => self.outage = Some((length, "the log answers again".into())),
                length => self.latency.note(length),
            }
        }
        match &reply {
            Reply::Yield(turn) => self.yields_until = io.now + turn,
            Reply::Tail(tail) if !tail.records.is_empty() => self.yields_until = 0,
            _ => {}
        }
        match (purpose, reply) {
            (Purpose::Append(record, actions), Reply::Appended(true) | Reply::Yield(_)) => {
                self.ledger.apply(&record);
                self.tidy(io);
                return actions;
            }
            // A client has taken the index, or a new leader has. Reading tells which.
            (Purpose::Append(record, actions), _) => {
                self.commits.changes.splice(..0, record.changes);
                self.commits.actions.splice(..0, actions);
                self.commits.is_urgent = true;
                (self.state, self.appended_at) =
                    (State::MustRead, self.appended_at.saturating_sub(APPEND_GAP));
            }
            (Purpose::Read | Purpose::Watch, Reply::Tail(tail)) => {
                self.read_at = io.now;
                if let Err(error) = self.ledger.catch_up(&tail) {
                    tracing::error!("{error:#}");
                    self.state = State::Broken;
                }
            }
            // It goes first, or the open chapter would grow by all that is waiting.
            (Purpose::Object(job, change), _) => self.commits.changes.insert(0, Change::Job(job, *change)),
            _ => {}
        }
        vec![]
    }

    fn tidy(&mut self, io: &mut Io) {
        if self.requests.pending().next().is_some() || self.commits.changes.iter().any(is_closing) {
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
        if let Some((name, job)) = self.ledger.jobs.iter().find(|(_, job)| job.needs_archiving()) {
            let object =
                format!("{}/chapters/{:x}-{}-archive", job.submission.folder, self.contact.id, io.number());
            let bytes = ledger::encode(&job.to_archive());
            let change =
                JobChange::Archive(Extent::whole(object.clone(), &bytes), job.stopped_at.unwrap_or(0.0));
            self.requests.ask(
                io,
                Request::Put { name: object, chunks: vec![bytes], gatherer: None },
                Purpose::Object(name.clone(), change.into()),
            );
        }
        let live = self.ledger.jobs.values().filter(|job| !job.state.has_stopped()).count();
        let most = (OPEN_ITEMS / live.max(1)).clamp(LAST_CHAPTER_ITEMS, CHAPTER_ITEMS);
        for (name, job) in &self.ledger.jobs {
            let recent = &job.recent;
            let items = recent.outputs.iter().map(|output| output.segments.len() + 2).sum::<usize>()
                + 8 * recent.events.len();
            if items >= if job.state.has_stopped() { LAST_CHAPTER_ITEMS } else { most } {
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
                    Request::Put { name: object, chunks: vec![bytes], gatherer: None },
                    Purpose::Object(name.clone(), change.into()),
                );
            }
        }
    }
}

/// Whether it moves a part of a job's record to the store. Those name the job's folder.
fn is_closing(change: &Change) -> bool {
    matches!(change, Change::Job(_, JobChange::CloseChapter { .. } | JobChange::Archive(..)))
}

#[cfg(test)]
pub(super) mod tests {
    use kahn_network::{Format, Network};
    use kahn_protocol::ledger::{EventKind, Stall, Submission};
    use kahn_protocol::time::Moment;

    use super::*;

    fn commits() -> Commits {
        Commits::new(1)
    }

    /// A ledger of so many small jobs.
    pub fn ledger_of(jobs: usize) -> Ledger {
        let (registry, mut ledger) = (kahn_kinds::registry(), Ledger::default());
        let text = "name = 'j'\nprocesses = { a.kind = 'count', b.kind = 'sink' }\nchannels = [{ from = 'a', to = 'b' }]";
        let (network, graph) = Network::parse(text, Format::Toml, &registry).unwrap();
        let submission = Submission::new(String::new(), &network, b"", &graph, &registry);
        let submit = |job: usize| Change::Submit(job.to_string(), submission.clone(), Default::default());
        ledger.apply(&Record { author: 0, time: 0.0, changes: (0..jobs).map(submit).collect() });
        ledger
    }

    #[test]
    fn many_jobs_close_their_chapters_sooner_than_one() {
        let closed = |jobs: usize| {
            let (mut ledger, mut io) = (ledger_of(jobs), Io::new(Moment { now: 0, unix: 0.0 }));
            let event = Event { time: 0.0, kind: EventKind::Spill { channel: String::new(), cycle: vec![] } };
            ledger.jobs.values_mut().for_each(|job| job.recent.events = vec![event.clone(); 100]);
            Log::new(Contact { id: 0, address: ([127, 0, 0, 1], 1).into() }, ledger, &io).tidy(&mut io);
            io.actions.len()
        };
        assert_eq!((closed(2), closed(100)), (0, 100));
    }

    /// Whether the record that takes the first of a finding's changes takes its number too.
    fn is_kept_whole(bytes_before: usize, changes: usize) -> bool {
        let mut commits = commits();
        let stall = RunChange::Stalled(Some(Stall { sink: 0, cause: "x".repeat(1000).into(), since: 0.0 }));
        let finding = std::iter::repeat_n(stall, changes).chain([RunChange::Heard(1, 1)]);
        for change in [RunChange::Hold("x".repeat(bytes_before).into())].into_iter().chain(finding) {
            commits.push("job", JobChange::InRun(1, change));
        }
        let first = commits.take().0;
        first.len() == 1 && commits.take().0.len() == changes + 1 || first.len() == changes + 2
    }

    #[test]
    fn a_finding_is_not_parted_from_its_number() {
        assert!((RECORD_BYTES - 4000..RECORD_BYTES).step_by(100).all(|before| is_kept_whole(before, 2)));
    }

    #[test]
    fn a_finding_that_overfills_a_record_is_not_parted_from_its_number() {
        assert!(is_kept_whole(0, RECORD_BYTES / 1000 + 1), "it is parted");
    }

    #[test]
    fn a_flood_of_findings_is_cut_only_between_them() {
        for name in [1, 30, 500] {
            let mut commits = commits();
            for number in 0..100 {
                let kind = EventKind::Spill { channel: "x".repeat(name), cycle: vec![] };
                commits.push_events(
                    "job",
                    1,
                    std::iter::repeat_n(Event { time: 0.0, kind }, FINDING_CHANGES),
                );
                commits.push("job", JobChange::InRun(1, RunChange::Heard(1, number)));
            }
            let records = std::iter::repeat_with(|| commits.take().0).take_while(|record| !record.is_empty());
            let lengths = Vec::from_iter(records.map(|record| record.len()));
            assert!(lengths.len() > 5 && lengths.iter().all(|length| length % (FINDING_CHANGES + 1) == 0));
            assert_eq!(lengths.iter().sum::<usize>(), 100 * (FINDING_CHANGES + 1));
        }
    }
}
