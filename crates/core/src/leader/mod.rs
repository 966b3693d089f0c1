//! The leader: it places jobs, commits their output and checkpoints, and recovers them.
//!
//! Tokens and probes never pass through it. All that it must not forget is in the log, so any worker can
//! replace it, at the price of one recovery.

mod answers;
mod balance;
mod collect;
mod costs;
mod describe;
mod exhaustion;
mod findings;
mod gauge;
mod hindrances;
mod job;
mod launch;
mod loading;
mod manifests;
mod members;
mod moves;
mod news;
mod predictions;
mod pruning;
mod run;
mod seating;
mod speeds;
mod stalls;
mod stopping;
mod waves;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_process::Registry;
use kahn_protocol::control::Control;
use kahn_protocol::ledger::{Ledger, RunId};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use self::job::{Context, Driver, Fetching};
use self::members::Members;
use self::writer::Writer;
use crate::io::{Action, Io, Link, Reply, Requests, Ticket};

/// Jobs' timers are looked at this often.
const TICK: Time = 25 * MILLISECOND;
/// A leader that has had no job for a while looks for one less often.
const REST_AFTER: Time = 2000 * MILLISECOND;
const RESTING_TICK: Time = 200 * MILLISECOND;
/// A leader that has waited this long for the log, or for a network or a manifest, invites others to lead.
const LOG_PATIENCE: Time = SECOND;
/// A log that is slow for all would be no quicker for another, and a large cluster loses much by finding out.
const LOG_PATIENCE_PER_WORKER: Time = 20 * MILLISECOND;
const STORE_PATIENCE: Time = 5 * SECOND;

pub(crate) struct Leader {
    registry: Arc<Registry>,
    members: Members,
    writer: Writer,
    /// One for each job that has not stopped, by name.
    drivers: BTreeMap<String, Driver>,
    requests: Requests<(String, Fetching)>,
}

impl Leader {
    pub fn new(contact: Contact, ledger: Ledger, registry: Arc<Registry>, io: &mut Io) -> Self {
        let (members, writer) = (Members::new(io.now), Writer::new(contact, ledger, io));
        Self { registry, members, writer, drivers: BTreeMap::new(), requests: Requests::default() }
    }

    /// Whether another worker has taken the lead, or should: its build has kinds that a job needs and this
    /// one's lacks.
    pub fn is_deposed(&self) -> bool {
        let is_fit = |is_own: bool| {
            let mut members = self.members.iter().filter(|(link, _)| (**link == Link::Own) == is_own);
            members.any(|(_, member)| member.profile.can_lead(self.writer.ledger()))
        };
        self.writer.is_deposed()
            || (self.drivers.values().any(Driver::is_held) && !is_fit(true) && is_fit(false))
    }

    /// Whether every job has had its last checkpoint under this leader.
    pub fn has_handed_over(&self) -> bool {
        self.drivers.values().all(Driver::is_handed_over)
    }

    pub fn step_down(mut self, io: &mut Io) {
        self.members.iter().for_each(|(&link, _)| io.act(Action::HangUp(link)));
        self.requests.cancel(io, |_| true);
    }

    pub fn forgive(&mut self, pause: Time) {
        self.members.forgive(pause);
    }

    fn split<'a>(&'a mut self, io: &'a mut Io) -> (&'a mut BTreeMap<String, Driver>, Context<'a>) {
        let Self { registry, members, writer, drivers, requests } = self;
        (drivers, Context { io, registry, members, writer, requests })
    }

    fn drive_all(&mut self, io: &mut Io, mut act: impl FnMut(&mut Driver, &mut Context)) {
        let (drivers, mut context) = self.split(io);
        drivers.values_mut().for_each(|driver| act(driver, &mut context));
    }

    fn drive_job(&mut self, io: &mut Io, name: &str, act: impl FnOnce(&mut Driver, &mut Context)) {
        let (drivers, mut context) = self.split(io);
        if let Some(driver) = drivers.get_mut(name) {
            act(driver, &mut context);
        }
    }

    /// Does nothing if the run is over.
    fn drive_run(&mut self, io: &mut Io, run: RunId, act: impl FnOnce(&mut Driver, &mut Context)) {
        let (drivers, mut context) = self.split(io);
        if let Some(driver) = drivers.values_mut().find(|driver| driver.run == run) {
            act(driver, &mut context);
        }
    }

    pub fn receive(&mut self, io: &mut Io, link: Link, message: Control) {
        let is_member = self.members.hear(link, io.now);
        match message {
            // A worker that has a dead leader's address dials itself, and may have won by the time it hears that.
            Control::Hello(profile) if self.members.link_of(profile.contact.id) != Some(Link::Own) => {
                if let Some(earlier) = self.members.link_of(profile.contact.id) {
                    self.lose(io, earlier, "lost touch with the leader");
                }
                self.members.join(io, link, *profile);
            }
            Control::Leaving if is_member => self.members.note_leaving(link),
            Control::Ask(question) => self.answer(io, link, question),
            Control::Status { room, resident, usages } if is_member => {
                self.members.note_memory(link, room, resident);
                for (run, usage) in usages {
                    self.drive_run(io, run, |driver, context| driver.note_usage(context, link, usage));
                }
            }
            Control::News(run, news) if is_member => {
                self.drive_run(io, run, |driver, context| driver.take_news(context, link, news));
            }
            _ => io.act(Action::HangUp(link)),
        }
    }

    pub fn closed(&mut self, io: &mut Io, link: Link) {
        self.lose(io, link, "died or closed its connection");
    }

    fn lose(&mut self, io: &mut Io, link: Link, how: &str) {
        if let Some(contact) = self.members.remove(link) {
            tracing::info!("worker {} {how}", contact.address);
            io.act(Action::HangUp(link));
            self.drive_all(io, |driver, context| driver.lose_worker(context, link, contact, how));
        }
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) {
        if !self.requests.owns(ticket) {
            let committed = self.writer.take_answer(io, ticket, result);
            self.match_drivers_to_jobs(io);
            for (run, sequel) in committed {
                self.drive_run(io, run, |driver, context| driver.take_sequel(context, sequel));
            }
        } else if let Some(((name, fetching), reply)) = self.requests.answer(io, ticket, result) {
            self.drive_job(io, &name, |driver, context| driver.take_reply(context, fetching, reply));
        }
    }

    fn match_drivers_to_jobs(&mut self, io: &mut Io) {
        let (drivers, mut context) = self.split(io);
        drivers.retain(|_, driver| {
            let is_current = driver.is_current(&context);
            if !is_current {
                driver.retire(&mut context);
                context.writer.withdraw(&driver.name);
            }
            is_current
        });
        let is_new = |name: &&String| !drivers.contains_key(*name);
        let live = context.writer.ledger().jobs.iter().filter(|(_, job)| !job.state.has_stopped());
        for name in live.map(|(name, _)| name).filter(is_new).cloned().collect::<Vec<_>>() {
            drivers.insert(name.clone(), Driver::new(name, &mut context));
        }
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io) -> Time {
        let is_needed =
            |fetching: &Fetching| matches!(fetching, Fetching::Network(_) | Fetching::Manifest(_));
        let late = self
            .requests
            .pending()
            .filter(|((_, fetching), since, _)| is_needed(fetching) && io.now >= since + STORE_PATIENCE);
        let unread: BTreeSet<String> = late.map(|((job, _), ..)| job.clone()).collect();
        for name in &unread {
            let cause = "the store doesn't answer for its network or checkpoint".into();
            self.drive_job(io, name, |driver, context| driver.hold(context, cause));
        }
        // A new leader rolls every job back, and may fare no better with the store.
        let log_patience = LOG_PATIENCE.max(self.members.count() as Time * LOG_PATIENCE_PER_WORKER);
        let is_able = self.writer.waiting_since().is_none_or(|since| io.now < since + log_patience)
            && (unread.is_empty() || self.drivers.values().any(Driver::is_placed));
        for link in self.members.beat(io, is_able) {
            self.lose(io, link, "was silent for 3 s");
        }
        self.drive_all(io, Driver::advance);
        // A leader that can run nothing lets its beat lapse, so that workers cut off from it can try.
        let is_idle =
            self.drivers.values().any(Driver::is_held) && !self.drivers.values().any(Driver::is_placed);
        let due =
            self.writer.advance(io, is_able && !is_idle, self.members.count()).min(self.requests.retry(io));
        let is_resting = self.drivers.is_empty()
            && io.now >= self.members.released_at.max(self.members.changed_at) + REST_AFTER;
        if is_resting { io.now + RESTING_TICK } else { due.min(io.now + TICK) }
    }
}
