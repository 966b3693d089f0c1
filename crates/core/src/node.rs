//! One worker's control plane: its election, its runs, and the leader if it leads.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kahn_process::Registry;
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{Control, News, Profile, Status, Timings, Traffic};
use kahn_protocol::directive::Notice;
use kahn_protocol::floors::{FloorId, Height};
use kahn_protocol::ledger::RunId;
use kahn_protocol::limits::{HEARTBEAT, LEADER_DOUBT};
use kahn_protocol::lives::{Seat, Tenure};
use kahn_protocol::load::{CoreTime, MachineTime};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{Moment, Time};
use kahn_shard::Report;

use crate::election::{Election, Victory};
use crate::io::{Action, Closing, Input, Io, Link};
use crate::leader::{Leader, MOST_AT_ONCE};
use crate::starts::Starts;
use crate::worker::Worker;

/// What a node is made from.
pub struct NodeConfig {
    /// Who and where it is.
    pub contact: Contact,
    /// As in [`Profile`].
    pub domain: Option<String>,
    /// Threads for processes.
    pub threads: u32,
    /// Its memory.
    pub budget: Arc<Budget>,
    /// The kinds that it can run.
    pub registry: Arc<Registry>,
    /// How fast its threads are.
    pub timings: Timings,
    /// As in [`Profile`].
    pub only_job: Option<String>,
}

enum Role {
    Follower(Box<Election>),
    Leader(Box<Leader>),
}

/// Everything of a worker but its shards. Give it each [`Input`] with [`Node::handle`], and after some of
/// them, or at the time that it asked for, call [`Node::advance`] and carry out every [`Node::action`].
pub struct Node {
    io: Io,
    profile: Profile,
    registry: Arc<Registry>,
    budget: Arc<Budget>,
    role: Role,
    worker: Worker,
    starts: Starts,
    /// The link to a leader on which its worker has said hello.
    greeted: Option<Link>,
    /// The links that workers keep to this one, in case it takes the lead.
    standby_links: BTreeSet<Link>,
    status_at: Time,
    machine: Option<MachineTime>,
    cores: Option<CoreTime>,
    traffic: Traffic,
    has_new_listening: bool,
    is_leaving: bool,
    most_at_once: usize,
    makes_copies: bool,
    spreads_seats: bool,
    actions: VecDeque<Action>,
}

impl Node {
    /// A node that knows nothing yet.
    pub fn new(
        NodeConfig { contact, domain, threads, budget, registry, timings, only_job }: NodeConfig,
        moment: Moment,
    ) -> Self {
        let kinds = registry.iter().map(|kind| (kind.name.to_owned(), kind.version)).collect();
        let profile = Profile {
            contact,
            domain,
            threads,
            memory: budget.limit(),
            set_aside: budget.set_aside(),
            kinds,
            code: registry.code(),
            only_job,
            timings,
            listening: Default::default(),
            starting: BTreeSet::new(),
        };
        Self {
            io: Io::new(moment),
            role: Role::Follower(Election::new(contact, moment.now).into()),
            profile,
            registry,
            worker: Worker::new(contact.id, budget.clone()),
            budget,
            starts: Starts::default(),
            greeted: None,
            standby_links: BTreeSet::new(),
            status_at: 0,
            machine: None,
            cores: None,
            traffic: Traffic::default(),
            has_new_listening: false,
            is_leaving: false,
            most_at_once: MOST_AT_ONCE,
            makes_copies: true,
            spreads_seats: true,
            actions: Default::default(),
        }
    }

    /// Has it treat every network as a large one, which is planned in a [`Task`](crate::io::Task).
    pub fn plan_all_beside(&mut self) {
        self.most_at_once = 0;
    }

    /// Has it stop a seat before its next life replays, whenever it leads, and start no copies.
    pub fn move_plainly(&mut self) {
        self.makes_copies = false;
    }

    /// Has it move slow workers' seats only to spares, and only in paced and live jobs, whenever it leads.
    pub fn move_only_to_spares(&mut self) {
        self.spreads_seats = false;
    }

    /// Whether it believes that it leads.
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// If it leads, has it move a seat as it would a late one, unless that is not safe.
    pub fn move_seat(&mut self, moment: Moment, run: RunId, seat: Seat, host: Contact) {
        self.set_time(moment);
        if let Role::Leader(leader) = &mut self.role {
            leader.move_seat(&mut self.io, run, seat, host);
        }
    }

    /// Takes one input.
    pub fn handle(&mut self, moment: Moment, input: Input) {
        self.set_time(moment);
        let io = &mut self.io;
        match (input, &mut self.role) {
            (Input::Received(link, Control::Transfer(message)), _) => {
                self.worker.keeper.receive(io, link, message)
            }
            (Input::Closed { link, .. }, _) if self.worker.keeper.closed(link) => {}
            (Input::Answer(ticket, result), _) if self.worker.owns(ticket) => {
                self.worker.take_answer(io, ticket, result)
            }
            (Input::Answer(ticket, result), Role::Leader(leader)) => leader.take_answer(io, ticket, result),
            (Input::Answer(ticket, result), Role::Follower(election)) => {
                if let Some(victory) = election.take_answer(io, ticket, result) {
                    self.take_the_lead(victory);
                }
            }
            (Input::Received(link @ Link::Dialed(_), message), role) => {
                if let Role::Follower(election) = role
                    && election.receive(io, link, &message)
                {
                    self.starts.hear_leader(io.now, &message);
                    self.worker.obey(io, message);
                }
            }
            (Input::Drain | Input::Received(_, Control::Drain), _) => {
                (self.is_leaving, self.status_at) = (true, 0)
            }
            (Input::Received(link, message), Role::Leader(leader)) => leader.receive(io, link, message),
            (Input::Received(link, Control::Standby), Role::Follower(_)) => {
                _ = self.standby_links.insert(link)
            }
            (Input::Received(link, _), Role::Follower(_)) => {
                self.standby_links.remove(&link);
                io.send(link, Control::NotLeader(self.profile.contact.id));
                io.act(Action::HangUp(link));
            }
            (Input::Closed { link, how }, Role::Leader(leader)) => leader.closed(io, link, how),
            (Input::Closed { link, how }, Role::Follower(election)) => {
                self.standby_links.remove(&link);
                election.closed(io, link, how == Closing::Refused);
            }
            (Input::Report(run, thread, report), _) => {
                // The leader would plan a refused restore again at once, unless it first hears what the disk now offers.
                if matches!(report, Report::Notice(Notice::DiskLost(_))) && self.worker.is_starting(run) {
                    self.status_at = 0;
                }
                self.worker.take_report(io, run, thread, report)
            }
            (Input::Split(run, split), _) => self.worker.take_split(run, *split),
            (Input::TaskDone, _) => {}
            (Input::PeerLost(run, peer), _) => self.worker.lose_peer(run, peer),
            (Input::Listening(listening), _) => {
                (self.profile.listening, self.has_new_listening) = (listening, true);
            }
            (Input::Starting(folder), _) => self.starts.note(folder),
            (Input::Machine(time), _) => self.machine = Some(time),
            (Input::Cores(time), _) => self.cores = Some(time),
            (Input::Traffic(counts), _) => self.traffic = counts,
            (Input::Hung(run, process), _) => self.worker.pass_on(run, News::Hung(process)),
        }
    }

    /// Does what is due, and returns when to call it again at the latest.
    pub fn advance(&mut self, moment: Moment) -> Time {
        self.set_time(moment);
        loop {
            let mut next = self.worker.advance(&mut self.io);
            if let Role::Follower(election) = &mut self.role {
                next = next.min(election.advance(&mut self.io));
            }
            self.tell_leader();
            if let Role::Leader(leader) = &mut self.role {
                next = next.min(leader.advance(&mut self.io));
                if leader.take_need_for_memory() {
                    self.worker.drop_floors(&mut self.io);
                    self.worker.reclaim(&mut self.io, true, None);
                }
                if leader.is_deposed() {
                    tracing::info!("this worker no longer leads");
                    let tenure = leader.step_down(&mut self.io);
                    self.role =
                        Role::Follower(Election::deposed(self.profile.contact, self.io.now, tenure).into());
                    self.greeted = None;
                    continue;
                }
            }
            if !self.deliver_own() {
                if self.may_exit() {
                    self.actions.push_back(Action::Exit);
                }
                return next.min(self.status_at);
            }
        }
    }

    fn may_exit(&self) -> bool {
        let is_needed = matches!(&self.role, Role::Leader(leader) if !leader.is_at_rest());
        self.is_leaving && self.worker.is_idle() && self.profile.starting.is_empty() && !is_needed
    }

    /// If a user's sink is still in a fresh start at this time, the worker must be killed. Each heartbeat puts it off.
    pub fn start_deadline(&self) -> Time {
        self.starts.deadline()
    }

    /// The most memory that any run on its worker waits for, in order to start.
    pub fn awaited_memory(&self) -> u64 {
        self.worker.awaited_memory()
    }

    /// The floors that its worker holds, as their owner or their keeper.
    pub fn floors(&self) -> impl Iterator<Item = (FloorId, Height)> {
        self.worker.keeper.floors()
    }

    /// The keeper that its worker was last told of, for each of its runs that raise floors.
    pub fn keepers(&self) -> impl Iterator<Item = (Tenure, Option<Contact>)> {
        self.worker.keepers()
    }

    /// The next thing for the driver to do.
    pub fn action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn set_time(&mut self, Moment { now, unix }: Moment) {
        // A node that was itself paused has not been listening, and must not take others for silent.
        let gap = now.saturating_sub(self.io.now);
        if gap > LEADER_DOUBT {
            self.worker.forgive(gap - HEARTBEAT);
            match &mut self.role {
                Role::Follower(election) => election.forgive(gap - HEARTBEAT),
                Role::Leader(leader) => leader.forgive(gap - HEARTBEAT),
            }
        }
        (self.io.now, self.io.unix) = (now.max(self.io.now), unix);
    }

    fn take_the_lead(&mut self, victory: Victory) {
        tracing::info!("this worker leads");
        let (registry, budget) = (self.registry.clone(), self.budget.clone());
        let mut leader = Leader::new(
            self.profile.contact,
            victory,
            registry,
            budget,
            (self.most_at_once, self.makes_copies, self.spreads_seats),
            &mut self.io,
        );
        for link in std::mem::take(&mut self.standby_links) {
            leader.receive(&mut self.io, link, Control::Standby);
        }
        (self.role, self.greeted) = (Role::Leader(leader.into()), None);
        self.tell_leader();
    }

    fn tell_leader(&mut self) {
        let link = match &self.role {
            Role::Leader(_) => Some(Link::Own),
            Role::Follower(election) => election.link(),
        };
        let mut messages = vec![];
        let starting = self.starts.folders();
        let has_new_starts = std::mem::replace(&mut self.profile.starting, starting) != self.profile.starting;
        if std::mem::replace(&mut self.greeted, link) != link && link.is_some() {
            let (runs, floors) = (self.worker.rejoin(self.io.now), self.worker.keeper.rejoin());
            messages.push(Control::Hello(self.profile.clone().into(), runs, floors));
            self.status_at = 0;
        }
        if std::mem::take(&mut self.has_new_listening) {
            messages.push(Control::Listening(self.profile.listening.clone()));
        }
        if has_new_starts {
            messages.push(Control::Starting(self.profile.starting.clone()));
        }
        if self.io.now >= self.status_at {
            self.status_at = self.io.now + HEARTBEAT;
            messages.push(Control::Status(Status {
                is_leaving: self.is_leaving,
                machine: self.machine,
                cores: self.cores,
                glances: self.worker.take_glances(),
                traffic: self.traffic,
                ..self.worker.status(self.io.now)
            }));
        }
        messages.extend(self.worker.keeper.take_news());
        messages.extend(self.worker.take_news());
        for message in messages {
            match (&mut self.role, link) {
                (Role::Leader(leader), _) => leader.receive(&mut self.io, Link::Own, message),
                (Role::Follower(_), Some(link)) => self.io.send(link, message),
                (Role::Follower(_), None) => {}
            }
        }
    }

    /// Gives the leader's messages for its own worker to that, and the rest to the driver. Returns whether
    /// there were any of the first.
    fn deliver_own(&mut self) -> bool {
        let mut has_delivered = false;
        while let Some(action) = self.io.actions.pop_front() {
            match action {
                Action::Send(Link::Own, message) if self.is_leader() => {
                    self.starts.hear_leader(self.io.now, &message);
                    self.worker.obey(&mut self.io, message);
                    has_delivered = true;
                }
                Action::Send(Link::Own, _) | Action::HangUp(Link::Own) => {}
                action => self.actions.push_back(action),
            }
        }
        has_delivered
    }
}
