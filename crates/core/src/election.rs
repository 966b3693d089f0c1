//! Finding the leader, and taking over when it is gone.
//!
//! Any worker may append a `Lead` record at any time: the log fences the last leader, so safety needs no
//! clock. The rules here only keep the lead from flapping. A worker takes over at once if the leader's
//! process is surely dead. If the leader is merely out of reach, it waits until the log is silent too.
//!
//! A leader that was replaced before it was ever heard may only have been slow to take over. The next then gets longer
//! for its first word, or the lead would pass for as long as the machines are that slow.
//!
//! The leader names one standby, which looks first. Every other worker keeps a link to it, so that joining it
//! opens no connection. Until a worker has won, it reads only the end of the log.

use kahn_protocol::control::{Control, Heartbeat};
use kahn_protocol::ledger::{self, Change, Ledger, LogTail, Record};
use kahn_protocol::limits::{
    LEADER_DOUBT, LOG_SILENCE, LOG_SILENCE_IF_REFUSED, LONGEST_SILENCE, SILENCE, STANDBY_HEAD_START,
};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time, milliseconds, scramble};
use kahn_retry::Latency;

use crate::io::{Action, Io, Link, Reply, Request, Requests, Ticket};

/// The rest between two reads of the log is four times what they take, within these bounds.
const SHORTEST_REST: Time = 100 * MILLISECOND;
const LONGEST_REST: Time = 2 * SECOND;
const REST_IF_UNREADABLE: Time = 10 * SECOND;
/// Workers that find the leader dead look at random times within this.
const STAGGER: Time = 16 * MILLISECOND;

/// A won election.
pub(crate) struct Victory {
    pub ledger: Ledger,
    pub predecessor: Predecessor,
}

/// What the winner knows of the last leader.
#[derive(Clone, Copy, Default)]
pub(crate) struct Predecessor {
    /// Who it was and what became of it, unless it is alive and has given way.
    pub lost: Option<(Contact, Loss)>,
    /// When this worker last heard it doing its job, if ever.
    pub heard_at: Option<Time>,
}

/// How a worker was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    Died,
    Silent,
    Reconnected,
}

impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Died => "died or closed its connection",
            Self::Silent => "fell silent",
            Self::Reconnected => "lost touch with the leader",
        })
    }
}

enum State {
    /// There is no reason to read the log yet.
    Following,
    /// It reads the log, next at this time, which is `NEVER` while a read is under way.
    Searching { read_at: Time, log_silent_since: Time },
    /// Its `Lead` record is on its way.
    Claiming(Predecessor),
    /// It has won, and reads the whole log.
    Loading(Predecessor),
}

/// The way to the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Connection {
    Closed,
    Dialing(Link),
    Joined(Link),
}

pub(crate) struct Election {
    contact: Contact,
    state: State,
    connection: Connection,
    /// The end of the log as last known: its index, its leader and that one's beat. It has no jobs.
    head: Ledger,
    /// The idle link to the standby.
    standby: Option<(Contact, Link)>,
    /// When the leader was last heard, or first looked for.
    heard_at: Time,
    /// Since when it has asked to be replaced.
    unable_since: Option<Time>,
    has_joined: bool,
    /// Whether the leader has yet to be heard, and whether the one before it never was.
    is_unheard: bool,
    follows_unheard: bool,
    /// A refusal proves the leader dead only to a worker that it has just dropped, or that has just
    /// started. To any other it may be a firewall, and taking over would start a tug of war.
    trusts_refusal: bool,
    /// Whether the last dial that ended was refused.
    was_refused: bool,
    log_latency: Latency<Time>,
    /// Each with the time at which it was made.
    requests: Requests<Time>,
}

impl Election {
    pub fn new(contact: Contact, now: Time) -> Self {
        Self {
            contact,
            state: State::Following,
            connection: Connection::Closed,
            head: Ledger::default(),
            standby: None,
            heard_at: now,
            unable_since: None,
            has_joined: false,
            is_unheard: false,
            follows_unheard: false,
            trusts_refusal: true,
            was_refused: false,
            log_latency: Latency::default(),
            requests: Requests::default(),
        }
    }

    /// It had led for this long.
    pub fn deposed(contact: Contact, now: Time, tenure: Time) -> Self {
        Self {
            trusts_refusal: false,
            has_joined: true,
            is_unheard: tenure < LONGEST_SILENCE,
            ..Self::new(contact, now)
        }
    }

    /// The link to the leader, which may still be opening.
    pub fn link(&self) -> Option<Link> {
        match self.connection {
            Connection::Dialing(link) | Connection::Joined(link) => Some(link),
            Connection::Closed => None,
        }
    }

    fn is_joined(&self) -> bool {
        matches!(self.connection, Connection::Joined(_))
    }

    pub fn forgive(&mut self, pause: Time) {
        self.heard_at += pause;
    }

    /// Takes a message on a link that it has dialled. Returns whether that came from the leader.
    pub fn receive(&mut self, io: &mut Io, link: Link, message: &Control) -> bool {
        match *message {
            Control::Elected(leader, index) => {
                if index > self.head.index && Some(leader) != self.head.leader {
                    self.head = Ledger { index, leader: Some(leader), ..Ledger::default() };
                    self.end_search(io);
                    self.turn_to_leader(io);
                }
                return false;
            }
            _ if self.link() != Some(link) => return false,
            // Another worker may have been given a dead leader's address.
            Control::NotLeader(id) => {
                self.hang_up(io, self.head.leader.is_some_and(|leader| leader.id != id));
                return false;
            }
            Control::Heartbeat(heartbeat) => self.take_heartbeat(io, heartbeat),
            _ => {}
        }
        (self.connection, self.heard_at) = (Connection::Joined(link), io.now);
        (self.has_joined, self.was_refused) = (true, false);
        (self.is_unheard, self.follows_unheard) = (false, false);
        if self.unable_since.is_none() {
            self.end_search(io);
        }
        true
    }

    fn take_heartbeat(&mut self, io: &mut Io, Heartbeat { index, is_able, standby, .. }: Heartbeat) {
        self.unable_since = (!is_able).then(|| self.unable_since.unwrap_or(io.now));
        if matches!(self.state, State::Following) {
            self.head.index = self.head.index.max(index);
        }
        self.keep_link_to(io, standby.filter(|&standby| standby != self.contact));
    }

    fn keep_link_to(&mut self, io: &mut Io, standby: Option<Contact>) {
        if let Some((_, link)) = self.standby.take_if(|(known, _)| Some(*known) != standby) {
            io.act(Action::HangUp(link));
        }
        if let (Some(standby), None) = (standby, self.standby) {
            let link = io.dial(standby);
            io.send(link, Control::Standby);
            self.standby = Some((standby, link));
        }
    }

    /// A claim under way may yet succeed, and must be seen through.
    fn end_search(&mut self, io: &mut Io) {
        if matches!(self.state, State::Searching { .. }) {
            self.requests.cancel(io, |_| true);
            self.state = State::Following;
        }
    }

    fn turn_to_leader(&mut self, io: &mut Io) {
        self.follows_unheard =
            std::mem::replace(&mut self.is_unheard, true) && self.has_joined && !self.was_refused;
        self.hang_up(io, false);
        (self.heard_at, self.unable_since, self.trusts_refusal) = (io.now, None, !self.has_joined);
        self.dial(io);
    }

    pub fn closed(&mut self, io: &mut Io, link: Link, refused: bool) {
        self.standby.take_if(|(_, standby)| *standby == link);
        if self.link() == Some(link) {
            let was_joined = self.is_joined();
            self.hang_up(io, refused);
            if was_joined {
                self.trusts_refusal = io.now < self.heard_at + SILENCE;
                self.dial(io);
            }
        }
    }

    fn hang_up(&mut self, io: &mut Io, refused: bool) {
        if let Some(link) = self.link() {
            io.act(Action::HangUp(link));
        }
        self.connection = Connection::Closed;
        let was_refused = std::mem::replace(&mut self.was_refused, refused);
        if let State::Searching { read_at, .. } = &mut self.state
            && *read_at != NEVER
            && refused
            && !was_refused
        {
            *read_at = io.now + scramble(self.contact.id ^ io.now) % STAGGER;
        }
    }

    fn dial(&mut self, io: &mut Io) {
        if let (Some(leader), None) =
            (self.head.leader.filter(|leader| leader.id != self.contact.id), self.link())
        {
            let kept = self.standby.take_if(|(standby, _)| *standby == leader);
            self.connection = Connection::Dialing(kept.map_or_else(|| io.dial(leader), |(_, link)| link));
        }
    }

    /// When the leader comes into doubt, if nothing more is heard.
    fn doubt_at(&self) -> Time {
        let head_start = if self.standby.is_some() { STANDBY_HEAD_START } else { 0 };
        let silent_at = self.heard_at + if self.link().is_some() { LEADER_DOUBT } else { 0 };
        silent_at.min(self.unable_since.unwrap_or(NEVER)) + head_start
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io) -> Time {
        if self.is_joined() && io.now >= self.heard_at + LONGEST_SILENCE {
            tracing::info!("the leader has been silent for {:.0} ms", milliseconds(io.now - self.heard_at));
            self.trusts_refusal = false;
            self.hang_up(io, false);
        }
        if matches!(self.state, State::Following) && io.now >= self.doubt_at() {
            self.state = State::Searching { read_at: io.now, log_silent_since: io.now };
        }
        let due = match &mut self.state {
            State::Searching { read_at, .. } if io.now >= *read_at => {
                *read_at = NEVER;
                self.requests.ask(io, Request::ReadLog { from: self.head.index + 1 }, io.now);
                NEVER
            }
            State::Searching { read_at, .. } => *read_at,
            State::Following => self.doubt_at(),
            State::Claiming(_) | State::Loading(_) => NEVER,
        };
        let give_up_at = if self.is_joined() { self.heard_at + LONGEST_SILENCE } else { NEVER };
        due.min(give_up_at).min(self.requests.retry(io))
    }

    pub fn take_answer(
        &mut self,
        io: &mut Io,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Option<Victory> {
        let (asked_at, reply) = self.requests.answer(io, ticket, result)?;
        match (&self.state, reply) {
            (&State::Searching { log_silent_since, .. }, Reply::Tail(tail)) => {
                self.log_latency.note(io.now - asked_at);
                self.take_tail(io, &tail, asked_at, log_silent_since);
            }
            (&State::Claiming(predecessor), Reply::Appended(true) | Reply::Yield(_)) => {
                self.state = State::Loading(predecessor);
                self.requests.ask(io, Request::ReadLog { from: 1 }, io.now);
            }
            (State::Claiming(_), _) => self.search_again(io.now),
            (&State::Loading(predecessor), Reply::Tail(tail)) => {
                let mut ledger = Ledger::default();
                match ledger.catch_up(&tail) {
                    Ok(()) if ledger.leader == Some(self.contact) => {
                        self.hang_up(io, false);
                        self.keep_link_to(io, None);
                        return Some(Victory { ledger, predecessor });
                    }
                    Ok(()) => self.search_again(io.now),
                    Err(error) => self.rest_after(io.now, &error),
                }
            }
            _ => unreachable!("a reply fits the state in which its request was made"),
        }
        None
    }

    /// Somebody else has appended. If that was a client, the leader has been silent for as long as before.
    fn search_again(&mut self, now: Time) {
        self.state = State::Searching { read_at: now, log_silent_since: now.saturating_sub(LOG_SILENCE) };
    }

    fn rest_after(&mut self, now: Time, error: &anyhow::Error) {
        tracing::error!("{error:#}");
        self.state = State::Searching { read_at: now + REST_IF_UNREADABLE, log_silent_since: now };
    }

    fn take_tail(&mut self, io: &mut Io, tail: &LogTail, asked_at: Time, mut log_silent_since: Time) {
        let (leader, beat) = (self.head.leader, self.head.beat);
        let result = self.head.catch_up(tail);
        self.head.jobs.clear();
        if let Err(error) = result {
            return self.rest_after(io.now, &error);
        }
        if self.head.beat != beat {
            log_silent_since = io.now;
        }
        let rest = (4 * self.log_latency.mean()).clamp(SHORTEST_REST, LONGEST_REST);
        self.state = State::Searching { read_at: io.now + rest, log_silent_since };
        match self.head.leader.filter(|other| other.id != self.contact.id) {
            None => self.claim(io, None),
            Some(other) if Some(other) != leader => self.turn_to_leader(io),
            Some(other) => self.judge(io, other, asked_at.saturating_sub(log_silent_since)),
        }
    }

    fn judge(&mut self, io: &mut Io, leader: Contact, log_silence: Time) {
        let patience = if self.follows_unheard { LONGEST_SILENCE } else { SILENCE };
        if self.was_refused && (self.trusts_refusal || log_silence >= LOG_SILENCE_IF_REFUSED) {
            self.claim(io, Some((leader, Loss::Died)));
        } else if log_silence >= LOG_SILENCE && io.now >= self.heard_at + patience {
            self.claim(io, Some((leader, Loss::Silent)));
        } else if log_silence >= LOG_SILENCE && self.unable_since.is_some() {
            self.claim(io, None);
        } else {
            self.dial(io);
        }
    }

    fn claim(&mut self, io: &mut Io, lost: Option<(Contact, Loss)>) {
        tracing::info!(
            ?lost,
            silent_ms = milliseconds(io.now.saturating_sub(self.heard_at)),
            "claiming the lead"
        );
        let record =
            Record { author: self.contact.id, time: io.unix, changes: vec![Change::Lead(self.contact)] };
        let append =
            Request::Append { index: self.head.index + 1, record: ledger::encode(&record), stops_job: false };
        self.requests.ask(io, append, io.now);
        let heard_at = self.has_joined.then_some(self.heard_at.min(self.unable_since.unwrap_or(NEVER)));
        self.state = State::Claiming(Predecessor { lost, heard_at });
    }
}
