//! What a [`Node`](crate::Node) asks of its driver, and what it is told.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_process::engine::Batch;
use kahn_protocol::control::{Control, Gatherers, Listening, Traffic};
use kahn_protocol::ledger::{LogTail, WorkerId};
use kahn_protocol::lives::Tenure;
use kahn_protocol::load::{CoreTime, MachineTime};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{Moment, NEVER, SECOND, Time};
use kahn_retry::Backoff;
use kahn_shard::{Order, Report, Saving, ShardSeed};
use serde::{Deserialize, Serialize};

pub use crate::worker::Split;

/// A quiet journal is an answer too, so that any request which lasts is the store's doing.
pub const QUIET_AFTER: Time = SECOND;

/// A larger object is worth a call of its own.
pub const LARGEST_GATHERED: u64 = 1 << 20;
/// While a gatherer has so many puts under way, its next object goes on gathering. So a slow store gets fewer calls.
pub const GATHERED_AT_ONCE: usize = 4;
/// It does so for this long at most, since those puts may be stuck.
pub const LONGEST_GATHERING: Time = SECOND / 2;
/// A gatherer keeps output for this long after it has put it. A follower that keeps up has asked by then.
pub const RECENT_OUTPUT: Time = 4 * SECOND;
/// The [patience](Gathering::patience) of a checkpoint's objects. Output has less.
pub const CHECKPOINT_PATIENCE: Time = 3 * SECOND / 2;

/// Names a request to the store until it is answered.
pub type Ticket = u64;

/// A connection that carries [`Control`] messages, in order, until it closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// One that this node asked for.
    Dialed(u64),
    /// One that the driver accepted and numbered.
    Accepted(u64),
    /// Between a leader and its own worker. The driver never sees it.
    Own,
}

/// A request to the store, the log or the journal. Each may be repeated.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are the arguments of the like-named calls of kahn-store")]
pub enum Request {
    /// Answered by [`Reply::Done`] once it is durable. A `gatherer` may give it its turn, and confirm it.
    Put { name: String, chunks: Vec<Bytes>, gatherer: Option<Gatherers> },
    /// Answered by [`Reply::Stored`] once the bytes are durable. The object's name is `name`, or that of a request
    /// gathered with this one, followed by a dot and more.
    PutUnique { name: String, chunks: Vec<Bytes>, is_read_back: bool, gathering: Option<Gathering> },
    /// Stores each of these objects again, as its [twin](kahn_protocol::checkpoint::twin_of), unless it has one or has
    /// gone. Answered by [`Reply::Done`].
    Twin { names: Vec<String> },
    /// Answered by [`Reply::Bytes`] or [`Reply::Missing`].
    Get { name: String, range: Range<u64> },
    /// Answered by [`Reply::Names`].
    List { prefix: String },
    /// Answered by [`Reply::Done`].
    Delete { names: Vec<String> },
    /// Like [`Request::Delete`], but far cheaper, for the object of a [`Request::PutUnique`] that nobody was told of.
    Discard { name: String },
    /// Answered by [`Reply::Tail`].
    ReadLog { from: u64 },
    /// Like [`Request::ReadLog`], but while there is no such record the answer is put off, for a time.
    WatchLog { from: u64 },
    /// Answered by [`Reply::Appended`] or [`Reply::Yield`]. If it `stops_job`, the store then gets a copy of the log,
    /// since no later deletion may call for one.
    Append { index: u64, record: Bytes, stops_job: bool },
    /// Answered by [`Reply::Done`].
    Compact { index: u64, snapshot: Bytes },
    /// Answered by [`Reply::Tokens`] once there are `least` bytes, or the stream has ended, and by
    /// [`Reply::Quiet`] if neither is so after `patience`.
    ReadJournal { folder: String, source: String, offset: u64, least: u64, most: u64, patience: Time },
    /// Frees what it can of each live source's bytes below an offset. Antennas are kept together, and those
    /// that are `over` have no say in that. Answered by [`Reply::Done`].
    TrimJournal { folder: String, needed: BTreeMap<String, u64>, over: Vec<String> },
    /// Answered by [`Reply::Lengths`]. It fails while any of them is unknown.
    MeasureJournal { folder: String },
    /// Answered by [`Reply::Names`]: the live sources that have freed any of their input.
    ListFreed { folder: String },
    /// Ends these live sources' streams where they are. Answered by [`Reply::Done`].
    EndJournal { folder: String, sources: Vec<String> },
}

/// How a small object may be put together with other workers'. One over [`LARGEST_GATHERED`] only takes turns with theirs.
#[derive(Clone, Debug)]
pub struct Gathering {
    /// The workers that may do it.
    pub by: Gatherers,
    /// Only requests with the same group share an object, since they are deleted together.
    pub group: String,
    /// How long the first of them waits for others.
    pub window: Time,
    /// For how long it lets more urgent ones take their turns first. With none, it is also repeated as soon as it is late.
    pub patience: Time,
}

/// Where some bytes are in the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    /// The object's name.
    pub object: String,
    /// Their offset in it.
    pub start: u64,
    /// Its length, with whatever was gathered into it.
    pub object_bytes: u64,
    /// The gatherer that was asked first, if the other has put it.
    pub overtaken: Option<WorkerId>,
    /// How long it waited for its turn.
    pub queued: Time,
}

impl Request {
    /// Whether it is for the cluster's log.
    pub fn is_for_log(&self) -> bool {
        matches!(
            self,
            Self::ReadLog { .. } | Self::WatchLog { .. } | Self::Append { .. } | Self::Compact { .. }
        )
    }

    /// Its length, if it is a put.
    pub fn put_bytes(&self) -> Option<u64> {
        let (Self::Put { chunks, .. } | Self::PutUnique { chunks, .. }) = self else { return None };
        Some(chunks.iter().map(|chunk| chunk.len() as u64).sum())
    }

    /// What it waits for, in words. Live input may be on workers' disks.
    pub(crate) fn task(&self) -> String {
        match self {
            Self::Put { name, .. } | Self::PutUnique { name, .. } => format!("the store to take {name}"),
            Self::Get { name, .. } => format!("the store to deliver {name}"),
            Self::ReadJournal { source, .. } => {
                format!("the holders or the store to deliver the journal of `{source}`")
            }
            _ => "the store to answer".into(),
        }
    }
}

/// The answer to a [`Request`].
#[derive(Debug)]
pub enum Reply {
    /// It is done.
    Done,
    /// The bytes are here.
    Stored(Stored),
    /// The bytes asked for.
    Bytes(Bytes),
    /// There is no such object, or the store has lost the input that was asked for.
    Missing,
    /// The objects under the prefix.
    Names(Vec<String>),
    /// The end of the log.
    Tail(LogTail),
    /// Whether this record now has that index.
    Appended(bool),
    /// It has, and a client that keeps losing asks for this long in which to append.
    Yield(Time),
    /// Tokens of a live source, and whether they are its last.
    Tokens(Batch, bool),
    /// The journal answers, and does not have the bytes yet.
    Quiet,
    /// How many bytes each live source that was ever written to has acknowledged.
    Lengths(BTreeMap<String, u64>),
}

impl Reply {
    /// Cuts a live source's bytes into tokens. The driver does this, so that the node's thread copies nothing.
    pub fn tokens(pieces: &[Bytes], token_bytes: u64, is_last: bool) -> Self {
        let (size, mut batch) = (token_bytes as usize, Batch::default());
        let (mut straddling, mut lacking) = (Vec::new(), 0);
        for piece in pieces {
            let (end, rest) = piece.split_at(lacking.min(piece.len()));
            straddling.extend((lacking > 0).then_some(end));
            lacking -= end.len();
            if lacking == 0 && !straddling.is_empty() {
                batch.push_pieces(&std::mem::take(&mut straddling));
            }
            let mut tokens = rest.chunks_exact(size);
            tokens.by_ref().for_each(|token| batch.push_bytes(token));
            if !tokens.remainder().is_empty() {
                straddling.push(tokens.remainder());
                lacking = size - tokens.remainder().len();
            }
        }
        if is_last && !straddling.is_empty() {
            batch.push_pieces(&std::mem::take(&mut straddling));
        }
        Self::Tokens(batch, is_last)
    }
}

/// Work that would keep a node from its heartbeats.
pub struct Task(Box<dyn FnOnce() + Send>);

impl Task {
    pub(crate) fn new(work: impl FnOnce() + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    /// Does it. The node finds the result by itself.
    pub fn run(self) {
        (self.0)()
    }
}

impl std::fmt::Debug for Task {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Task")
    }
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// Answer with [`Input::Answer`].
    Request(Ticket, Request),
    /// No answer is wanted any more.
    Cancel(Ticket),
    /// End a put as soon as its memory can be free. It is still answered.
    Abort(Ticket),
    /// Connect. Messages may be sent at once; a failure is an [`Input::Closed`].
    Dial(Link, Contact),
    /// Send a message, unless the link has closed.
    Send(Link, Control),
    /// Close a link, after what has been sent. No more of its input is wanted.
    HangUp(Link),
    /// A run has these workers, to which its shards' messages go.
    StartRun(Tenure, Vec<Contact>),
    /// Open connections for shards' messages to the others among these workers.
    Warm(Vec<Contact>),
    /// Build a shard on the thread that its slot names.
    StartShard(Tenure, ShardSeed),
    /// Give an order to a run's shard on this thread, after any given before.
    Order(Tenure, u32, Order),
    /// Call [`Saving::save`] on a thread of its own, and give the run's shard on this thread an [`Order::Saved`].
    Save(Tenure, u32, Box<Saving>),
    /// Call [`Split::split`] on a thread of its own, and answer with [`Input::Split`].
    Split(Tenure, Box<Split>),
    /// Call [`Task::run`] on a thread of its own, and answer with [`Input::TaskDone`].
    Beside(Task),
    /// Drop a run's shards, and any message for it from now on.
    StopRun(Tenure),
    /// The worker is drained: end it.
    Exit,
}

/// How a link came to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// Nothing listens at the address, so the worker is surely gone.
    Refused,
    /// The other machine closed it, as it does when its worker dies.
    Ended,
    /// The other machine stopped answering, which says nothing of its worker.
    TimedOut,
}

/// Something that has happened.
#[derive(Debug)]
pub enum Input {
    /// A request has been answered, or has failed for this reason and may or may not have taken effect.
    Answer(Ticket, Result<Reply, String>),
    /// A message has come.
    Received(Link, Control),
    /// A link has closed or could not be opened.
    Closed {
        /// Which.
        link: Link,
        /// How.
        how: Closing,
    },
    /// A run's shard on this thread has reported.
    Report(Tenure, u32, Report),
    /// A large state has been split.
    Split(Tenure, Box<Split>),
    /// A task has run.
    TaskDone,
    /// Messages of a run to this worker may have been lost.
    PeerLost(Tenure, kahn_protocol::ledger::WorkerId),
    /// This process has kept its shard for seconds without returning.
    Hung(Tenure, ProcessId),
    /// A shard is to start users' sinks afresh. It holds this, its job's folder, until it has or never will. That comes
    /// before its report that it is ready.
    Starting(std::sync::Weak<String>),
    /// The counters of the machine, which this worker has to itself.
    Machine(MachineTime),
    /// What its threads have had of their cores.
    Cores(CoreTime),
    /// What the worker has asked of the bucket so far.
    Traffic(Traffic),
    /// The map of antennas asks this of the worker.
    Listening(Listening),
    /// The worker is to hand its work over, and exit.
    Drain,
}

/// The time, and the actions so far, as the parts of a node share them.
pub(crate) struct Io {
    pub now: Time,
    pub unix: f64,
    pub actions: VecDeque<Action>,
    numbers: u64,
}

impl Io {
    pub fn new(Moment { now, unix }: Moment) -> Self {
        Self { now, unix, actions: VecDeque::new(), numbers: 0 }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn send(&mut self, link: Link, message: Control) {
        self.act(Action::Send(link, message));
    }

    pub fn dial(&mut self, to: Contact) -> Link {
        let link = Link::Dialed(self.number());
        self.act(Action::Dial(link, to));
        link
    }

    /// A number that this node has not used before.
    pub fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

/// Requests that have not succeeded yet, each with its purpose. One that fails is made again.
pub(crate) struct Requests<P> {
    open: BTreeMap<Ticket, Open<P>>,
}

struct Open<P> {
    request: Request,
    purpose: P,
    since: Time,
    tried_at: Time,
    retry_at: Time,
    backoff: Backoff<Time>,
    error: Option<String>,
    is_wanted: bool,
}

impl<P> Default for Requests<P> {
    fn default() -> Self {
        Self { open: BTreeMap::new() }
    }
}

impl<P> Requests<P> {
    pub fn ask(&mut self, io: &mut Io, request: Request, purpose: P) {
        let ticket = io.number();
        io.act(Action::Request(ticket, request.clone()));
        self.open.insert(
            ticket,
            Open {
                request,
                purpose,
                since: io.now,
                tried_at: io.now,
                retry_at: NEVER,
                backoff: Backoff::default(),
                error: None,
                is_wanted: true,
            },
        );
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    /// A wanted request, with when it was first and last made.
    pub fn wanted(&self, ticket: Ticket) -> Option<(&Request, Time, Time)> {
        self.open
            .get(&ticket)
            .filter(|open| open.is_wanted)
            .map(|open| (&open.request, open.since, open.tried_at))
    }

    pub fn answer(&mut self, io: &Io, ticket: Ticket, result: Result<Reply, String>) -> Option<(P, Reply)> {
        let open = self.open.get_mut(&ticket)?;
        match result {
            Err(error) if open.is_wanted => {
                if open.error.is_none() {
                    tracing::warn!("{error}");
                }
                (open.retry_at, open.error) = (io.now + open.backoff.pause(), Some(error));
                None
            }
            result => self
                .open
                .remove(&ticket)
                .filter(|open| open.is_wanted)
                .map(|open| open.purpose)
                .zip(result.ok()),
        }
    }

    /// Repeats the failed requests that are due, and returns when the next one is.
    pub fn retry(&mut self, io: &mut Io) -> Time {
        self.retry_in_order(io, |_| None::<()>)
    }

    /// Like [`Requests::retry`], but of the failed requests that have the same `queue`, it repeats only the oldest.
    pub fn retry_in_order<Q: Ord>(&mut self, io: &mut Io, queue: impl Fn(&P) -> Option<Q>) -> Time {
        let (mut failing, mut next) = (BTreeSet::new(), NEVER);
        for (&ticket, open) in self.open.iter_mut().filter(|(_, open)| open.error.is_some()) {
            if queue(&open.purpose).is_some_and(|queue| !failing.insert(queue)) {
                continue;
            }
            if open.retry_at <= io.now {
                (open.retry_at, open.tried_at) = (NEVER, io.now);
                io.actions.push_back(Action::Request(ticket, open.request.clone()));
            }
            next = next.min(open.retry_at);
        }
        next
    }

    /// Gives up some requests. A put under way is aborted, and keeps its purpose until it ends, for that holds its memory.
    pub fn cancel(&mut self, io: &mut Io, is_unwanted: impl Fn(&P) -> bool) {
        self.open.retain(|&ticket, open| {
            if !open.is_wanted || !is_unwanted(&open.purpose) {
                return true;
            }
            open.is_wanted = false;
            let is_kept = open.request.put_bytes().is_some() && open.retry_at == NEVER;
            io.act(if is_kept { Action::Abort(ticket) } else { Action::Cancel(ticket) });
            is_kept
        });
    }

    /// The node has stood still for this long, which is not the store's doing.
    pub fn forgive(&mut self, pause: Time) {
        self.open.values_mut().for_each(|open| open.since += pause);
    }

    /// The wanted requests that have lasted this long, oldest first, with their purposes and last errors.
    pub fn overdue(&self, now: Time, length: Time) -> impl Iterator<Item = (&P, &Request, Option<&str>)> {
        let overdue = self.open.values().take_while(move |open| now >= open.since + length);
        overdue
            .filter(|open| open.is_wanted)
            .map(|open| (&open.purpose, &open.request, open.error.as_deref()))
    }

    /// The wanted requests, oldest first: their purposes, when they were first made, and their last errors.
    pub fn pending(&self) -> impl Iterator<Item = (&P, Time, Option<&str>)> {
        self.open
            .values()
            .filter(|open| open.is_wanted)
            .map(|open| (&open.purpose, open.since, open.error.as_deref()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_do_not_depend_on_the_pieces_that_they_come_in() {
        let stream = Vec::from_iter((0..50_000).map(|at| (at % 251) as u8));
        for (piece, token) in [(7, 8), (100, 8), (3_000, 20_000), (20_000, 20_000), (30_000, 9_000)] {
            let pieces = Vec::from_iter(stream.chunks(piece).map(Bytes::copy_from_slice));
            let Reply::Tokens(batch, _) = Reply::tokens(&pieces, token as u64, true) else { unreachable!() };
            assert!(batch.tokens().eq(stream.chunks(token)), "{piece}, {token}");
        }
    }
}
