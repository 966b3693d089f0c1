//! The store, the log and the journal, in memory.

use std::collections::BTreeMap;
use std::ops::BitOr;

use bytes::Bytes;
use kahn_core::io::{
    GATHERED_AT_ONCE, Gathering, Input, LARGEST_GATHERED, LONGEST_GATHERING, Reply, Request, Stored, Ticket,
};
use kahn_protocol::ledger::{self, Ledger, LogTail};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use super::{Event, World};
use crate::calm::Reach;
use crate::check::Checker;
use crate::faults::Occasion;
use crate::spread;

pub(super) const SLOW_KEY: Time = 25 * SECOND;

/// What an erasure-coded store spends on a call with its checks, and on a byte.
const CALL_PRICE: Time = 80 * MILLISECOND;
const BYTE_PRICE: Time = 27;
pub const WORK_IN_SPELL: &str = "milliseconds of work offered to a store in its slow spell";
pub const USUAL_WORK: &str = "milliseconds of work offered to a store in as long before";

pub(super) struct Storage {
    /// When a store of limited cores will have done what it has been asked.
    busy_until: Time,
    pub objects: BTreeMap<String, Bytes>,
    /// By gatherer and group: the object that takes more bytes, and until when.
    gathered: BTreeMap<(u64, String), (String, Time)>,
    /// The same times, as its gatherer sees them.
    priced: BTreeMap<(u64, String), Time>,
    /// By gatherer: when the store will have got to each of its puts.
    under_way: BTreeMap<u64, Vec<Time>>,
    /// The requests that wait for the next record.
    watches: Vec<(usize, Ticket, u64)>,
    /// The log is trimmed up to this index.
    snapshot: (u64, Bytes),
    records: Vec<Bytes>,
    /// By job and live source: its journal is trimmed below this offset.
    journal_starts: BTreeMap<(usize, String), u64>,
}

impl Storage {
    pub fn new(index: u64) -> Self {
        let snapshot = (index, ledger::encode(&Ledger { index, ..Ledger::default() }));
        Self {
            busy_until: 0,
            objects: BTreeMap::new(),
            gathered: BTreeMap::new(),
            watches: vec![],
            snapshot,
            records: vec![],
            journal_starts: BTreeMap::new(),
            priced: BTreeMap::new(),
            under_way: BTreeMap::new(),
        }
    }

    /// Whether bytes that are offered now become part of an object that has been paid for.
    fn joins_object(&mut self, now: Time, gathering: &Gathering) -> bool {
        self.priced.retain(|_, until| now <= *until);
        let group = (gathering.by.first.id, gathering.group.clone());
        if self.priced.contains_key(&group) {
            return true;
        }
        let under_way = self.under_way.entry(gathering.by.first.id).or_default();
        under_way.retain(|&until| now < until);
        let wait = under_way.iter().nth_back(GATHERED_AT_ONCE - 1).map_or(0, |&until| until - now);
        under_way.push(self.busy_until);
        self.priced.insert(group, now + gathering.window + wait.min(LONGEST_GATHERING));
        false
    }
}

fn length(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

/// The job that a folder or an object belongs to.
fn job_in(name: &str) -> usize {
    name.split('/').nth(1).and_then(|job| job.parse().ok()).expect("it is in a job's folder")
}

impl World<'_> {
    /// Sends a request on its way. One that fails may take effect before its sender is told, after, or never.
    pub(super) fn request(&mut self, worker: usize, ticket: Ticket, request: Request) {
        if let Request::TrimJournal { folder, needed, .. } = &request {
            self.checkers[job_in(folder)].note_trimming(needed);
        }
        self.worker(worker).tickets.insert(ticket);
        let is_for_log = request.is_for_log();
        let machine = self.worker(worker).machine;
        let reachable_at = self.mishaps.storage_reachable_at(machine, is_for_log).max(self.now);
        if let Request::Put { name, .. }
        | Request::PutUnique { name, .. }
        | Request::ReadJournal { folder: name, .. } = &request
            && self.mishaps.is_store_alone
            && name.starts_with("jobs/")
            && !name.contains("/chapters/")
            && !name.ends_with("-all")
        {
            self.checkers[job_in(name)].note_ignored(&request, self.now, reachable_at);
        }
        // A new leader can name no process until it has read the job's graph.
        let is_for_graph = matches!(&request, Request::Get { name, .. } if name.ends_with("/graph"));
        let reach = if is_for_log || is_for_graph { Reach::Log } else { Reach::Store };
        if reachable_at > self.now {
            self.mishaps.calm.disturb(reach, reachable_at);
        }
        let is_flaky = self.now < self.mishaps.flaky_until && self.random.u32(..3) == 0;
        let delay =
            if is_flaky { spread(&mut self.random, MILLISECOND, 4 * SECOND) } else { self.store_delay() };
        let is_slow = !is_for_log && self.now < self.mishaps.slow_keys_until && self.random.u32(..10) == 0;
        let delay = delay + if is_slow { SLOW_KEY } else { 0 };
        let delay = delay + if reachable_at > self.now { 0 } else { self.queue_at_store(&request) };
        let fails = (is_flaky || reachable_at > self.now) && self.random.u32(..3) > 0;
        if fails {
            let input = Box::new(Input::Answer(ticket, Err("no answer".into())));
            let time = self.now + spread(&mut self.random, MILLISECOND, 4 * SECOND);
            self.mishaps.calm.disturb(reach, time);
            self.schedule(time, Event::Give { worker, input });
        } else if is_flaky || is_slow {
            self.mishaps.calm.disturb(reach, reachable_at + delay);
            if is_for_graph && let Request::Get { name, .. } = &request {
                self.availability.note_late_graph(job_in(name), reachable_at + delay);
            }
        }
        if !fails || self.random.bool() {
            let (ticket, request) = ((!fails).then_some(ticket), Box::new(request));
            self.schedule(reachable_at + delay, Event::Perform { worker, ticket, request });
        }
    }

    /// How long a request waits for a store of limited cores, which does its work in order.
    fn queue_at_store(&mut self, request: &Request) -> Time {
        let Some((cores, spell)) = self.weather.store.clone() else { return 0 };
        let work = match request {
            Request::Put { chunks, .. } | Request::PutUnique { chunks, .. } => {
                let is_gathered = matches!(request, Request::PutUnique { gathering: Some(it), .. }
                    if length(chunks) <= LARGEST_GATHERED && self.storage.joins_object(self.now, it));
                CALL_PRICE * Time::from(!is_gathered) + BYTE_PRICE * length(chunks)
            }
            Request::Get { .. } | Request::List { .. } | Request::Delete { .. } | Request::Discard { .. } => {
                CALL_PRICE
            }
            _ => return 0,
        };
        let periods = [
            (spell.start.saturating_sub(spell.end - spell.start)..spell.start, USUAL_WORK),
            (spell.clone(), WORK_IN_SPELL),
        ];
        periods
            .into_iter()
            .filter(|(when, _)| when.contains(&self.now))
            .for_each(|(_, what)| self.tally.add(what, work / MILLISECOND));
        let start = self.storage.busy_until.max(self.now);
        let end = start + work / cores * if spell.contains(&start) { 20 } else { 1 };
        self.storage.busy_until = end;
        self.mishaps.calm.disturb(Reach::Store, end);
        end - self.now
    }

    fn store_delay(&mut self) -> Time {
        spread(&mut self.random, 50 * MICROSECOND, self.scenario.store_time)
    }

    pub(super) fn perform(&mut self, worker: usize, ticket: Option<Ticket>, request: Box<Request>) {
        let reply = match *request {
            Request::ReadJournal { ref folder, ref source, offset, least, most, patience } => {
                let job = job_in(folder);
                let feed = &self.scenario.workloads[job].feeds[source];
                let (total, now) = (feed.bytes.len() as u64, self.now);
                let is_enough = |&&(_, length): &&(Time, u64)| length >= total.min(offset + least);
                let (due, _) = *feed.arrivals.iter().find(is_enough).expect("the whole feed arrives");
                if now + patience < due {
                    let answer = ticket.map(|ticket| Box::new(Input::Answer(ticket, Ok(Reply::Quiet))));
                    return answer
                        .into_iter()
                        .for_each(|input| self.schedule(now + patience, Event::Give { worker, input }));
                } else if now < due {
                    return self.schedule(due, Event::Perform { worker, ticket, request });
                }
                let (_, arrived) = *feed.arrivals.iter().rfind(|(time, _)| *time <= now).expect("some has");
                let range = offset.min(total) as usize..arrived.min(offset + most) as usize;
                match self
                    .storage
                    .journal_starts
                    .get(&(job, source.clone()))
                    .is_some_and(|&start| offset < start)
                {
                    true => Err("that part of the journal is trimmed".into()),
                    false => Ok(Reply::tokens(
                        &[feed.bytes[range.clone()].to_vec().into()],
                        least,
                        range.end as u64 == total,
                    )),
                }
            }
            Request::WatchLog { from }
                if from > self.storage.snapshot.0 + self.storage.records.len() as u64 =>
            {
                return self.storage.watches.extend(ticket.map(|ticket| (worker, ticket, from)));
            }
            request => Ok(self.carry_out_on_storage(worker, request)),
        };
        if let Some(ticket) = ticket {
            let time = self.now + self.store_delay();
            self.schedule(time, Event::Give { worker, input: Box::new(Input::Answer(ticket, reply)) });
        }
    }

    fn carry_out_on_storage(&mut self, worker: usize, request: Request) -> Reply {
        let Storage { objects, gathered, snapshot, records, journal_starts, .. } = &mut self.storage;
        let position = |index: u64| index.checked_sub(snapshot.0 + 1).map(|position| position as usize);
        match request {
            Request::Put { name, chunks, .. } => {
                let bytes = if let [only] = &chunks[..] { only.clone() } else { chunks.concat().into() };
                assert!(
                    objects.get(&name).is_none_or(|old| *old == bytes),
                    "the object {name} is overwritten"
                );
                objects.insert(name, bytes);
            }
            // An object that grows stands for one that is put whole, a little later.
            Request::PutUnique { name, chunks, gathering, .. } => {
                // Only a job's puts are asked for again under the same name.
                let attempt = if name.starts_with("jobs/") { self.random.u64(..) } else { 0 };
                let mut object = format!("{name}.{attempt:x}");
                gathered.retain(|_, (_, until)| self.now <= *until);
                if let Some(gathering) = gathering.filter(|_| length(&chunks) <= LARGEST_GATHERED) {
                    let open = gathered.entry((gathering.by.first.id, gathering.group));
                    object = open.or_insert((object, self.now + gathering.window)).0.clone();
                }
                let bytes = objects.entry(object.clone()).or_default();
                let start = bytes.len() as u64;
                *bytes = [std::slice::from_ref(bytes), &chunks].concat().concat().into();
                self.tally.add("puts that share an object", (start > 0).into());
                return Reply::Stored(Stored {
                    object,
                    start,
                    object_bytes: bytes.len() as u64,
                    overtaken: None,
                    queued: 0,
                });
            }
            Request::Twin { names } => {
                for name in names {
                    if let Some(bytes) = objects.get(&name).cloned() {
                        objects.entry(kahn_protocol::checkpoint::twin_of(&name)).or_insert(bytes);
                    }
                }
            }
            Request::Get { name, .. }
                if name.contains("/checkpoints/")
                    && self.now < self.checkers[job_in(&name)].checkpoint_lost_until =>
            {
                return Reply::Missing;
            }
            Request::Get { name, range } => {
                let range = range.start as usize..range.end as usize;
                return objects.get(&name).map_or(Reply::Missing, |bytes| Reply::Bytes(bytes.slice(range)));
            }
            Request::List { prefix } => {
                let prefix = format!("{prefix}/");
                let names = objects.range(prefix.clone()..).map(|(name, _)| name);
                return Reply::Names(names.take_while(|name| name.starts_with(&prefix)).cloned().collect());
            }
            Request::Delete { names } => {
                for name in names {
                    if name.starts_with("jobs/") {
                        self.checkers[job_in(&name)].allow_deletion(&name);
                    }
                    objects.remove(&name);
                }
            }
            Request::Discard { name } => {
                assert!(name.starts_with("tries/"), "{name} is discarded");
                objects.remove(&name);
            }
            Request::ReadLog { from } | Request::WatchLog { from } => {
                let records = records[position(from).unwrap_or(0)..].to_vec();
                return Reply::Tail(LogTail {
                    snapshot: position(from).is_none().then(|| snapshot.clone()),
                    records,
                });
            }
            Request::Append { index, record, .. } if position(index) == Some(records.len()) => {
                if self.append(record) {
                    self.occasion(Occasion::Commit, Some(worker));
                }
                return Reply::Appended(true);
            }
            Request::Append { index, record, .. } => {
                return Reply::Appended(position(index).is_some_and(|position| records[position] == record));
            }
            Request::Compact { index, snapshot: state } => {
                if let Some(position) = position(index) {
                    self.tally.add("log compactions", 1);
                    records.drain(..=position);
                    *snapshot = (index, state);
                }
            }
            Request::MeasureJournal { folder } => {
                let feeds = self.scenario.workloads[job_in(&folder)].feeds.iter();
                let arrived = |feed: &crate::networks::Feed| {
                    feed.arrivals.iter().rfind(|it| it.0 <= self.now).map_or(0, |it| it.1)
                };
                return Reply::Lengths(feeds.map(|(name, feed)| (name.clone(), arrived(feed))).collect());
            }
            Request::ListFreed { folder } => {
                let freed =
                    journal_starts.iter().filter(|&((job, _), &start)| *job == job_in(&folder) && start > 0);
                return Reply::Names(freed.map(|((_, source), _)| source.clone()).collect());
            }
            // Simulated feeders get all of their bytes in first, and end their streams themselves.
            Request::EndJournal { .. } => {}
            Request::TrimJournal { folder, needed, .. } => {
                for (source, offset) in needed {
                    self.checkers[job_in(&folder)].allow_trimming(&source, offset);
                    let start = journal_starts.entry((job_in(&folder), source)).or_default();
                    *start = offset.max(*start);
                }
            }
            Request::ReadJournal { .. } => unreachable!("it may have to wait"),
        }
        Reply::Done
    }

    /// Returns whether the record commits a checkpoint.
    pub(super) fn append(&mut self, record: Bytes) -> bool {
        self.note_in_digest(crc32fast::hash(&record).into());
        self.storage.records.push(record.clone());
        for (worker, ticket, from) in std::mem::take(&mut self.storage.watches) {
            if self.workers[worker].as_ref().is_some_and(|worker| worker.tickets.contains(&ticket)) {
                self.request(worker, ticket, Request::ReadLog { from });
            }
        }
        trace!(self.trace, self.now, "LOG {:.2000}", String::from_utf8_lossy(&record));
        self.availability.read_record(self.now, &record, &self.checkers, &mut self.tally);
        let read = |checker: &mut Checker| checker.read_record(self.now, &record, &self.storage.objects);
        self.checkers.iter_mut().map(read).fold(false, BitOr::bitor)
    }
}
