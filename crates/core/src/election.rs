//! Finding the leader, and taking over when it is gone.
//!
//! Any worker may append a `Lead` record at any time: the log fences the last leader, so safety needs no
//! clock. The rules here only keep the lead from flapping. A worker takes over at once if the leader's
//! process is surely dead. If the leader is merely out of reach, it waits until the log is silent too.
//!
//! A thousand workers that all read the log would silence it, and so depose a healthy leader. So the leader
//! ranks them: a few heirs look at once, the others ever later, and whoever wins summons the rest.
//! Opening a link to each would take seconds, so in a large cluster all keep one to the first heir.

use kahn_protocol::control::{Control, Profile, SILENCE, reticence};
use kahn_protocol::ledger::{self, Change, Ledger, Record};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time, milliseconds, scramble};

use crate::io::{Action, Io, Link, Reply, Request, Requests, Ticket};

/// After this much silence a follower starts to watch the log.
const DOUBT: Time = SECOND;
/// Hanging up ends every run, and is needless if the leader is replaced or can still hear this worker.
const GIVE_UP: Time = 3 * SILENCE;
const READ_PERIOD: Time = 200 * MILLISECOND;
/// How long the leader's beat must be missing from the log, if it is silent and if it refuses connections.
const LOG_SILENCE: Time = 1800 * MILLISECOND;
const LOG_SILENCE_IF_REFUSED: Time = SECOND;
/// A worker that lacks some job's kinds leaves the others time to claim first.
const LOG_SILENCE_IF_UNFIT: Time = 5 * SECOND;
/// Heirs claim at random times within this.
const STAGGER: Time = 16 * MILLISECOND;
/// The others leave the first heir this long to win.
const HEAD_START: Time = 500 * MILLISECOND;
/// Workers that start together have no ranks yet, so they read less often when the log is slow.
const LONGEST_NEWCOMERS_REST: Time = 2 * SECOND;
const REDIAL_AFTER: Time = SECOND;

pub(crate) enum Outcome {
    Unchanged,
    /// The link to the leader is gone, and with it every run.
    Lost,
    Won(Box<Ledger>),
}

enum Purpose {
    Read { asked_at: Time },
    Claim(Record),
}

pub(crate) struct Election {
    profile: Profile,
    /// The leader, by the last reading of the log or the last summons.
    target: Option<Contact>,
    /// How far the log had got then.
    known_index: u64,
    dial_at: Time,
    link: Option<Link>,
    is_welcome: bool,
    heard_at: Time,
    is_refused: bool,
    /// A refusal proves the leader dead only to a worker that it has just dropped, or that has just
    /// started. To any other it may be a firewall, and taking over would start a tug of war.
    trusts_refusal: bool,
    has_joined: bool,
    reticence: Time,
    /// The part of `reticence` that is left to the first heir.
    head_start: Time,
    /// The idle link to that heir.
    standby: Option<(Contact, Link)>,
    is_leader_able: bool,
    search: Option<Search>,
    requests: Requests<Purpose>,
    retry_at: Time,
}

/// A watch on the log, kept while the leader is in doubt.
struct Search {
    ledger: Ledger,
    beat_seen_at: Time,
    /// `NEVER` while a request is open.
    read_at: Time,
}

pub(crate) fn open_link(io: &mut Io, to: Contact) -> Link {
    let link = Link::Dialed(io.number());
    io.act(Action::Dial(link, to));
    link
}

impl Election {
    pub fn new(profile: Profile, now: Time) -> Self {
        Self {
            profile,
            target: None,
            known_index: 0,
            dial_at: NEVER,
            link: None,
            is_welcome: false,
            heard_at: now,
            is_refused: false,
            trusts_refusal: true,
            has_joined: false,
            reticence: 0,
            head_start: 0,
            standby: None,
            is_leader_able: true,
            search: None,
            requests: Requests::default(),
            retry_at: NEVER,
        }
    }

    pub fn deposed(profile: Profile, now: Time) -> Self {
        Self { trusts_refusal: false, has_joined: true, ..Self::new(profile, now) }
    }

    pub fn link(&self) -> Option<Link> {
        self.link
    }

    pub fn is_standby(&self, link: Link) -> bool {
        self.standby.is_some_and(|(_, standby)| standby == link)
    }

    fn stand_by(&mut self, io: &mut Io, heir: Option<Contact>) {
        if let Some((_, link)) = self.standby.take_if(|(known, _)| Some(*known) != heir) {
            io.act(Action::HangUp(link));
        }
        if let (Some(heir), None) = (heir, self.standby) {
            let link = open_link(io, heir);
            io.send(link, Control::Standby(self.profile.contact.id));
            self.standby = Some((heir, link));
        }
    }

    pub fn forgive(&mut self, pause: Time) {
        self.heard_at += pause;
    }

    pub fn hear(&mut self, io: &mut Io, message: &Control) -> Outcome {
        match *message {
            // Another worker may have been given a dead leader's address.
            Control::NotLeader(id) => {
                return self.drop_link(io, self.target.is_some_and(|target| target.id != id));
            }
            Control::Beat { rank, is_able, heir } => {
                self.stand_by(io, heir.filter(|&heir| heir != self.profile.contact));
                self.head_start = if self.standby.is_some() { HEAD_START } else { 0 };
                (self.reticence, self.is_leader_able) = (reticence(rank) + self.head_start, is_able)
            }
            // It was sent before the link became this one, and the Hello has yet to be answered.
            Control::Summons(..) => return Outcome::Unchanged,
            _ => {}
        }
        (self.heard_at, self.is_welcome, self.has_joined, self.is_refused) = (io.now, true, true, false);
        if self.is_leader_able {
            self.end_search(io);
        }
        Outcome::Unchanged
    }

    pub fn summon(&mut self, io: &mut Io, leader: Contact, index: u64) -> Outcome {
        if index <= self.known_index || Some(leader) == self.target {
            return Outcome::Unchanged;
        }
        self.known_index = index;
        self.end_search(io);
        self.turn_to(io, leader)
    }

    fn turn_to(&mut self, io: &mut Io, leader: Contact) -> Outcome {
        let outcome = self.drop_link(io, false);
        (self.target, self.heard_at, self.trusts_refusal) = (Some(leader), io.now, !self.has_joined);
        self.is_leader_able = true;
        self.dial(io);
        outcome
    }

    fn end_search(&mut self, io: &mut Io) {
        // A claim under way may yet succeed, and must be seen through.
        if self.search.is_some()
            && !self.requests.pending().any(|(purpose, ..)| matches!(purpose, Purpose::Claim(_)))
        {
            self.requests.cancel(io, |_| true);
            self.search = None;
        }
    }

    pub fn closed(&mut self, io: &mut Io, link: Link, refused: bool) -> Outcome {
        self.standby.take_if(|(_, standby)| *standby == link);
        if self.link != Some(link) {
            return Outcome::Unchanged;
        }
        let was_welcome = self.is_welcome;
        let outcome = self.drop_link(io, refused);
        if was_welcome {
            self.trusts_refusal = io.now < self.heard_at + SILENCE;
            self.dial(io);
        }
        outcome
    }

    fn drop_link(&mut self, io: &mut Io, refused: bool) -> Outcome {
        self.link.take().into_iter().for_each(|link| io.act(Action::HangUp(link)));
        let turn = self.reticence + scramble(self.profile.contact.id ^ io.now) % STAGGER;
        // Each look at the log is followed by a dial, but a reticent worker seldom looks.
        self.dial_at = if refused || self.reticence < REDIAL_AFTER { NEVER } else { io.now + REDIAL_AFTER };
        if let Some(search) =
            self.search.as_mut().filter(|search| refused && !self.is_refused && search.read_at != NEVER)
        {
            search.read_at = io.now + turn;
        }
        (self.is_welcome, self.is_refused) = (false, refused);
        Outcome::Lost
    }

    fn dial(&mut self, io: &mut Io) {
        self.dial_at = NEVER;
        if let (Some(target), None) = (self.target, self.link) {
            let standby = self.standby.take_if(|(heir, _)| *heir == target);
            let link = standby.map_or_else(|| open_link(io, target), |(_, link)| link);
            io.send(link, Control::Hello(self.profile.clone().into()));
            self.link = Some(link);
        }
    }

    pub fn advance(&mut self, io: &mut Io) -> Outcome {
        let silence = io.now.saturating_sub(self.heard_at);
        let mut outcome = Outcome::Unchanged;
        if io.now >= self.dial_at {
            self.dial(io);
        }
        if self.is_welcome && silence >= GIVE_UP + self.reticence {
            tracing::info!("the leader has been silent for {:.0} ms", milliseconds(silence));
            self.trusts_refusal = false;
            outcome = self.drop_link(io, false);
        }
        if !self.is_welcome || silence >= DOUBT || !self.is_leader_able {
            // A worker that has just been dropped first learns whether the leader still takes connections.
            let read_at = if self.link.is_some() && !self.is_welcome { io.now + READ_PERIOD } else { io.now };
            let search = self.search.get_or_insert_with(|| Search {
                ledger: Ledger::default(),
                beat_seen_at: io.now,
                read_at: read_at + self.reticence,
            });
            if io.now >= search.read_at {
                search.read_at = NEVER;
                self.requests.ask(
                    io,
                    Request::ReadLog { from: search.ledger.index + 1 },
                    Purpose::Read { asked_at: io.now },
                );
            }
        }
        self.retry_at = self.requests.retry(io);
        outcome
    }

    pub fn next_due(&self) -> Time {
        let doubt = if self.search.is_none() { self.heard_at + DOUBT } else { NEVER };
        let give_up = if self.is_welcome { self.heard_at + GIVE_UP + self.reticence } else { self.dial_at };
        self.search.as_ref().map_or(NEVER, |search| search.read_at).min(doubt).min(give_up).min(self.retry_at)
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) -> Outcome {
        let (Some(answer), Some(search)) = (self.requests.answer(io, ticket, result), &mut self.search)
        else {
            return Outcome::Unchanged;
        };
        search.read_at = io.now + READ_PERIOD.max(self.reticence);
        match answer {
            (Purpose::Read { asked_at }, Reply::Tail(tail)) => {
                if !self.has_joined {
                    search.read_at += (4 * (io.now - asked_at)).min(LONGEST_NEWCOMERS_REST);
                }
                let beat = search.ledger.beat;
                if let Err(error) = search.ledger.catch_up(&tail) {
                    tracing::error!("{error:#}");
                    search.read_at += 10 * SECOND;
                    return Outcome::Unchanged;
                }
                if search.ledger.beat != beat {
                    search.beat_seen_at = io.now;
                }
                if search.ledger.index < self.known_index {
                    return Outcome::Unchanged;
                }
                self.known_index = search.ledger.index;
                let (leader, log_silence) =
                    (search.ledger.leader, asked_at.saturating_sub(search.beat_seen_at));
                self.consider(io, leader, log_silence)
            }
            (Purpose::Claim(record), Reply::Appended(true)) => {
                let mut ledger = std::mem::take(&mut search.ledger);
                ledger.apply(&record);
                self.drop_link(io, false);
                self.stand_by(io, None);
                self.search = None;
                Outcome::Won(Box::new(ledger))
            }
            _ if self.is_welcome => {
                self.search = None;
                Outcome::Unchanged
            }
            _ => {
                search.read_at = io.now;
                Outcome::Unchanged
            }
        }
    }

    fn consider(&mut self, io: &mut Io, leader: Option<Contact>, log_silence: Time) -> Outcome {
        let leader = leader.filter(|leader| leader.id != self.profile.contact.id);
        if let Some(leader) = leader.filter(|&leader| Some(leader) != self.target) {
            return self.turn_to(io, leader);
        }
        let is_dead = self.is_refused && (self.trusts_refusal || log_silence >= LOG_SILENCE_IF_REFUSED);
        let is_silent = log_silence >= LOG_SILENCE
            && (io.now >= self.heard_at + SILENCE + self.head_start || !self.is_leader_able);
        match &mut self.search {
            Some(search)
                if (leader.is_none() || is_dead || is_silent)
                    && (self.profile.can_lead(&search.ledger) || log_silence >= LOG_SILENCE_IF_UNFIT) =>
            {
                let (contact, silence) = (self.profile.contact, io.now.saturating_sub(self.heard_at));
                tracing::info!(
                    refused = self.is_refused,
                    able = self.is_leader_able,
                    silent_ms = milliseconds(silence),
                    silent_in_log_ms = milliseconds(log_silence),
                    "claiming the lead"
                );
                let record =
                    Record { author: contact.id, time: io.unix, changes: vec![Change::Lead(contact)] };
                let append =
                    Request::Append { index: search.ledger.index + 1, record: ledger::encode(&record) };
                search.read_at = NEVER;
                self.requests.ask(io, append, Purpose::Claim(record));
            }
            _ => self.dial(io),
        }
        Outcome::Unchanged
    }
}
