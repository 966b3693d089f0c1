//! One worker's control plane: its election, its runs, and the leader if it leads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kahn_process::Registry;
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{BEAT, Control, News, Profile, Timings};
use kahn_protocol::ledger::{Ledger, WorkerId};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{Moment, SECOND, Time};

use crate::election::{Election, Outcome, open_link};
use crate::io::{Action, Input, Io, Link};
use crate::leader::Leader;
use crate::worker::Worker;

/// What a node is made from.
pub struct NodeConfig {
    /// Who and where it is.
    pub contact: Contact,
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

/// Everything of a worker but its shards. Give it each [`Input`] with [`Node::handle`], and after some of
/// them, or at the time that it asked for, call [`Node::advance`] and carry out every [`Node::action`].
pub struct Node {
    io: Io,
    profile: Profile,
    registry: Arc<Registry>,
    election: Election,
    leader: Option<Leader>,
    worker: Worker,
    /// The links that workers keep to this one, in case it takes the lead.
    standbys: BTreeMap<Link, WorkerId>,
    status_at: Time,
    is_leaving: bool,
    actions: VecDeque<Action>,
}

impl Node {
    /// A node that knows nothing yet.
    pub fn new(
        NodeConfig { contact, threads, budget, registry, timings, only_job }: NodeConfig,
        moment: Moment,
    ) -> Self {
        let kinds = registry.iter().map(|kind| (kind.name.to_owned(), kind.version)).collect();
        let profile = Profile {
            contact,
            threads,
            memory: budget.limit(),
            kinds,
            code: registry.code(),
            only_job,
            timings,
        };
        Self {
            io: Io::new(moment),
            election: Election::new(profile.clone(), moment.now),
            profile,
            registry,
            leader: None,
            worker: Worker::new(budget),
            standbys: BTreeMap::new(),
            status_at: 0,
            is_leaving: false,
            actions: Default::default(),
        }
    }

    /// Whether it believes that it leads.
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Takes one input.
    pub fn handle(&mut self, moment: Moment, input: Input) {
        self.set_time(moment);
        let io = &mut self.io;
        match input {
            Input::Answer(ticket, result) => match &mut self.leader {
                _ if self.worker.owns(ticket) => self.worker.take_answer(io, ticket, result),
                Some(leader) => leader.take_answer(io, ticket, result),
                None => {
                    let outcome = self.election.take_answer(io, ticket, result);
                    self.follow(outcome);
                }
            },
            Input::Received(link @ Link::Dialed(_), message) if self.election.link() == Some(link) => {
                match self.election.hear(io, &message) {
                    Outcome::Unchanged => self.worker.obey(io, message),
                    outcome => self.follow(outcome),
                }
            }
            Input::Received(link, Control::Summons(leader, index)) if self.election.is_standby(link) => {
                let outcome = self.election.summon(io, leader, index);
                self.follow(outcome);
            }
            Input::Received(Link::Dialed(_), _) => {}
            Input::Received(link, Control::Standby(worker)) => _ = self.standbys.insert(link, worker),
            Input::Received(link, Control::Summons(leader, index)) => {
                io.act(Action::HangUp(link));
                if self.leader.is_none() {
                    let outcome = self.election.summon(io, leader, index);
                    self.follow(outcome);
                }
            }
            Input::Drain | Input::Received(_, Control::Drain) => {
                self.is_leaving = true;
                self.worker.announce_leaving();
            }
            Input::Received(link, message) => match &mut self.leader {
                Some(leader) => leader.receive(io, link, message),
                None => {
                    self.standbys.remove(&link);
                    io.send(link, Control::NotLeader(self.profile.contact.id));
                    io.act(Action::HangUp(link));
                }
            },
            Input::Closed { link: link @ Link::Dialed(_), refused } => {
                let outcome = self.election.closed(io, link, refused);
                self.follow(outcome);
            }
            Input::Closed { link, .. } => {
                self.standbys.remove(&link);
                self.leader.iter_mut().for_each(|leader| leader.closed(io, link));
            }
            Input::Report(run, thread, report) => self.worker.take_report(io, run, thread, report),
            Input::PeerLost(run, peer) => self.worker.pass_on(run, News::PeerLost(peer)),
            Input::Hung(run, process) => self.worker.pass_on(run, News::Hung(process)),
        }
    }

    /// Does what is due, and returns when to call it again at the latest.
    pub fn advance(&mut self, moment: Moment) -> Time {
        self.set_time(moment);
        loop {
            let mut next = self.worker.advance(&mut self.io);
            self.tell_leader();
            next = next.min(self.status_at);
            if let Some(leader) = &mut self.leader {
                next = next.min(leader.advance(&mut self.io));
            } else {
                let outcome = self.election.advance(&mut self.io);
                self.follow(outcome);
                next = next.min(self.election.next_due());
            }
            if let Some(leader) = self.leader.take_if(|leader| leader.is_deposed()) {
                tracing::info!("this worker no longer leads");
                leader.step_down(&mut self.io);
                self.election = Election::deposed(self.profile.clone(), self.io.now);
                self.worker.stop_all(&mut self.io);
            } else if !self.deliver_own() {
                if self.is_leaving
                    && self.leader.as_ref().map_or(self.worker.is_idle(), Leader::has_handed_over)
                {
                    self.actions.push_back(Action::Exit);
                }
                return next;
            }
        }
    }

    /// The next thing for the driver to do.
    pub fn action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn set_time(&mut self, Moment { now, unix }: Moment) {
        // A node that was itself paused has not been listening, and must not take others for silent.
        let gap = now.saturating_sub(self.io.now);
        if gap > SECOND {
            self.election.forgive(gap - BEAT);
            self.leader.iter_mut().for_each(|leader| leader.forgive(gap - BEAT));
        }
        (self.io.now, self.io.unix) = (now.max(self.io.now), unix);
    }

    fn follow(&mut self, outcome: Outcome) {
        if !matches!(outcome, Outcome::Unchanged) {
            self.worker.stop_all(&mut self.io);
        }
        if let Outcome::Won(ledger) = outcome {
            tracing::info!("this worker leads");
            self.summon_workers(&ledger);
            let mut leader = Leader::new(self.profile.contact, *ledger, self.registry.clone(), &mut self.io);
            leader.receive(&mut self.io, Link::Own, Control::Hello(self.profile.clone().into()));
            self.leader = Some(leader);
        }
    }

    fn summon_workers(&mut self, ledger: &Ledger) {
        let live = ledger.jobs.values().filter(|job| !job.state.has_stopped());
        let workers: BTreeSet<Contact> = live.flat_map(|job| &job.workers).copied().collect();
        let mut told = BTreeSet::from([self.profile.contact.id]);
        for (link, worker) in std::mem::take(&mut self.standbys) {
            self.io.send(link, Control::Summons(self.profile.contact, ledger.index));
            told.insert(worker);
        }
        for worker in workers.into_iter().filter(|worker| !told.contains(&worker.id)) {
            let link = open_link(&mut self.io, worker);
            self.io.send(link, Control::Summons(self.profile.contact, ledger.index));
            self.io.act(Action::HangUp(link));
        }
    }

    fn tell_leader(&mut self) {
        let mut messages = self.worker.take_news();
        if self.io.now >= self.status_at {
            self.status_at = self.io.now + BEAT;
            messages.push(self.worker.status());
        }
        for message in messages {
            match (&mut self.leader, self.election.link()) {
                (Some(leader), _) => leader.receive(&mut self.io, Link::Own, message),
                (None, Some(link)) => self.io.send(link, message),
                (None, None) => {}
            }
        }
    }

    /// Gives the leader's messages for its own worker to that, and the rest to the driver. Returns whether
    /// there were any of the first.
    fn deliver_own(&mut self) -> bool {
        let mut has_delivered = false;
        while let Some(action) = self.io.actions.pop_front() {
            match action {
                Action::Send(Link::Own, message) if self.leader.is_some() => {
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
