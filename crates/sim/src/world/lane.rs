//! A thread that runs shards, in the same order of calls as the runtime's.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kahn_core::io::Input;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::finding::Finding;
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::{Lives, Tenure};
use kahn_protocol::plan::{Contact, ShardPlan};
use kahn_protocol::time::{Clock, MICROSECOND, MILLISECOND, NEVER, SECOND, Time};
use kahn_shard::{ChannelMessage, Firing, Letter, Message, Order, Report, Shard, ShardSeed, Turn};

use super::{Event, World};
use crate::calm::Reach;
use crate::faults::Occasion;
use crate::kinds::{METER, MISHAP, OUTAGES, REGISTRY};

/// How late an alarm may be noticed during a long firing.
const WATCH_PERIOD: Time = 20 * MILLISECOND;
/// Other runs wait no longer than this for one run's firing.
const TAKE_OVER_AFTER: Time = 2 * SECOND;

pub(super) enum Mail {
    Start(Tenure, Box<ShardSeed>, Arc<[Contact]>),
    Order(Tenure, Order),
    Message(Tenure, Letter),
    Stop(Tenure),
}

struct Hosted {
    id: FloorId,
    shard: Box<Shard>,
    /// A long firing, and its span.
    firing: Option<(Box<Firing>, Range<Time>)>,
    lives: Lives,
    workers: Arc<[Contact]>,
    /// By the peer's index in the run. A run never takes a second connection to a peer.
    connections: BTreeMap<u32, usize>,
    /// Until a copy takes over, it is in none of the checker's pictures.
    copy: Option<Box<ShardPlan>>,
}

pub(super) struct Lane {
    inbox: Vec<Mail>,
    shards: BTreeMap<Tenure, Hosted>,
    /// Its thread is in a long firing until then, of this run.
    free_at: Time,
    last_firing: Tenure,
    /// It holds its shards' lock until then.
    pub busy_until: Time,
    wake_at: Time,
}

impl Lane {
    pub fn new() -> Self {
        Self {
            inbox: vec![],
            shards: BTreeMap::new(),
            free_at: 0,
            last_firing: Tenure::default(),
            busy_until: 0,
            wake_at: NEVER,
        }
    }

    pub fn shard_of(&self, run: Tenure) -> Option<FloorId> {
        self.shards.get(&run).map(|hosted| hosted.id)
    }

    pub fn kept_bytes(&self) -> u64 {
        self.shards.values().map(|hosted| hosted.shard.kept_bytes()).sum()
    }

    pub fn runs(&self) -> impl Iterator<Item = RunId> {
        self.shards.keys().map(|tenure| tenure.run)
    }
}

/// Moves on by what the firings have taken, and a little at each reading.
struct LaneClock(Cell<Time>);

impl Clock for LaneClock {
    fn now(&self) -> Time {
        self.0.update(|now| now + 100 + METER.with_borrow_mut(|meter| std::mem::take(&mut meter.spent)));
        self.0.get()
    }
}

/// Only these calls are sure to be made by the lane's thread. Any other may be made by one that stands in for it.
fn on_own_thread<T>(call: impl FnOnce() -> T) -> T {
    METER.with_borrow_mut(|meter| meter.is_foreign_thread = false);
    let outcome = call();
    METER.with_borrow_mut(|meter| meter.is_foreign_thread = true);
    outcome
}

impl World<'_> {
    pub(super) fn post(&mut self, worker: usize, thread: u32, mail: Mail) {
        let warm_at = self.now + self.weather.cold_start;
        let lane = &mut self.worker(worker).lanes[thread as usize];
        if matches!(mail, Mail::Start(Tenure { life: 1.., .. }, ..)) {
            lane.busy_until = lane.busy_until.max(warm_at);
        }
        lane.inbox.push(mail);
        let delay = self.random.u64(..50 * MICROSECOND);
        self.wake_lane(worker, thread as usize, self.now + delay);
    }

    fn wake_lane(&mut self, worker: usize, thread: usize, time: Time) {
        let time = time.max(self.now).max(self.worker(worker).paused_until);
        let lane = &mut self.worker(worker).lanes[thread];
        let time = time.max(lane.busy_until);
        if time < lane.wake_at {
            lane.wake_at = time;
            self.schedule(time, Event::Lane { worker, thread });
        }
    }

    pub(super) fn step_lane(&mut self, index: usize, thread: usize) {
        let now = self.now;
        let Some(worker) = self.workers[index].as_mut().filter(|worker| worker.lanes[thread].wake_at == now)
        else {
            return;
        };
        let (born, lane) = (worker.born, &mut worker.lanes[thread]);
        lane.wake_at = NEVER;
        OUTAGES.with_borrow_mut(|outages| outages.now = now);
        if now < worker.paused_until.max(lane.busy_until) {
            return self.wake_lane(index, thread, now);
        }
        let (mut shards, mut free_at, mut last_firing) =
            (std::mem::take(&mut lane.shards), lane.free_at, lane.last_firing);
        // Only the lane's own thread builds a shard.
        let waiting = lane.inbox.iter().position(|mail| now < free_at && matches!(mail, Mail::Start(..)));
        let inbox: Vec<Mail> = lane.inbox.drain(..waiting.unwrap_or(lane.inbox.len())).collect();
        let (clock, mut has_changed) = (LaneClock(Cell::new(now - born)), !inbox.is_empty());
        METER.with_borrow_mut(|meter| meter.is_foreign_thread = true);
        for hosted in shards.values_mut() {
            if let Some((firing, span)) = hosted.firing.take_if(|(_, span)| span.end <= now) {
                hosted.shard.complete(clock.now(), *firing, span.end - span.start);
                has_changed = true;
            }
        }
        inbox.into_iter().for_each(|mail| self.open_mail(index, &mut shards, &clock, mail));

        // Runs take turns to go first.
        let mut turns: Vec<_> = shards.iter_mut().collect();
        turns.sort_by_key(|(tenure, _)| **tenure <= last_firing);
        let mut next = NEVER;
        for (&tenure @ Tenure { run, .. }, hosted) in turns {
            if has_changed && hosted.copy.is_none() {
                self.checker(run).observe(now, hosted.id, &hosted.lives, &hosted.shard);
            }
            let mut is_busy = false;
            if now < free_at || hosted.firing.is_some() {
                hosted.shard.attend(&clock);
            } else {
                match self.run_shard(index, run, &mut hosted.shard, &clock) {
                    Turn::Idle => {}
                    Turn::Busy => is_busy = true,
                    Turn::Fire(mut firing) => {
                        let began = born + clock.0.get();
                        on_own_thread(|| firing.fire());
                        let until = born + LaneClock(clock.0.clone()).now();
                        self.checkers.iter_mut().for_each(|checker| checker.note_firing(now..until));
                        hosted.firing = Some((firing, began..until));
                        (free_at, last_firing) = (until.min(now + TAKE_OVER_AFTER), tenure);
                    }
                }
            }
            if hosted.copy.is_none() {
                self.checker(run).observe(now, hosted.id, &hosted.lives, &hosted.shard);
            }
            // The checker runs kinds of its own, to know the right tokens.
            on_own_thread(|| self.empty_outbox(index, run, hosted));
            let alarm = if is_busy { now } else { hosted.shard.next_alarm().saturating_add(born) };
            next = next.min(alarm).min(hosted.shard.next_glance().saturating_add(born));
        }
        METER.with_borrow_mut(|meter| meter.is_foreign_thread = false);
        if now < free_at {
            next = next.checked_next_multiple_of(WATCH_PERIOD).unwrap_or(NEVER).min(free_at);
        }
        next =
            shards.values().flat_map(|hosted| &hosted.firing).map(|(_, span)| span.end).fold(next, Time::min);
        let lane = &mut self.worker(index).lanes[thread];
        (lane.shards, lane.free_at, lane.last_firing, lane.busy_until) =
            (shards, free_at, last_firing, born + clock.now());
        self.wake_lane(index, thread, next);
    }

    fn run_shard(&mut self, worker: usize, run: RunId, shard: &mut Shard, clock: &LaneClock) -> Turn {
        let machine = self.worker(worker).machine;
        let is_doomed = Some(machine) == self.mishaps.doomed;
        let is_slow = self.mishaps.slow_machine.0 == Some(machine) && self.now < self.mishaps.slow_machine.1;
        let speed = if is_slow { 0.25 } else { self.weather.speed(machine, self.now) };
        METER.with_borrow_mut(|meter| {
            (meter.run, meter.has_mishap, meter.withheld) = (run, is_doomed, 1.0 - speed)
        });
        let turn = on_own_thread(|| shard.run(clock, |_| {}));
        if !METER.with_borrow_mut(|meter| std::mem::take(&mut meter.has_mishap)) && is_doomed {
            self.mishaps.doomed = None;
            self.note_failure(run, worker);
        }
        turn
    }

    fn note_failure(&mut self, run: RunId, worker: usize) {
        self.availability.excuse([self.job_of(run)], self.now);
        self.mishaps.calm.disturb(Reach::Log, self.now);
        self.halt(run, worker);
    }

    fn open_mail(
        &mut self,
        index: usize,
        shards: &mut BTreeMap<Tenure, Hosted>,
        clock: &LaneClock,
        mail: Mail,
    ) {
        match mail {
            Mail::Start(tenure @ Tenure { run, .. }, seed, workers) => {
                let budget = self.worker(index).budget.clone();
                let id = self.checker(run).start(run, &seed.plan, budget);
                let copy = seed.plan.copy.map(|_| Box::new(seed.plan.clone()));
                let shard = Box::new(on_own_thread(|| Shard::new(*seed, &REGISTRY, |_| {})));
                let (lives, connections) = Default::default();
                shards.insert(tenure, Hosted { id, shard, firing: None, lives, workers, connections, copy });
            }
            Mail::Stop(tenure) => {
                // A seat that has moved is no loss to the others of its worker.
                if shards
                    .remove(&tenure)
                    .is_some_and(|it| it.copy.is_none() && !self.checker(tenure.run).is_replaced(it.id))
                {
                    self.halt(tenure.run, index)
                }
            }
            Mail::Order(tenure @ Tenure { run, .. }, order) => {
                let Some(Hosted { id, shard, lives, workers, connections, copy, .. }) =
                    shards.get_mut(&tenure)
                else {
                    return;
                };
                let id = *id;
                if let Order::Directive(Directive::Lives(later, _)) = &order {
                    lives
                        .follow(later, id.slot.worker, Arc::make_mut(workers))
                        .iter()
                        .for_each(|seat| _ = connections.remove(seat));
                    if let Some(plan) = copy.take_if(|_| later.of(id.slot.worker) == id.life) {
                        let (now, worker, budget) =
                            (self.now, self.worker_ids[index], self.worker(index).budget.clone());
                        self.checker(run).place(id, &plan, budget);
                        self.checker(run).go(now, id, worker, shard);
                    }
                }
                if matches!(order, Order::Directive(Directive::Go(_))) {
                    let (now, job) = (self.now, self.job_of(run));
                    let worker = self.worker_ids[index];
                    match copy {
                        Some(plan) => self.checker(run).start_copy(plan),
                        None => self.checker(run).go(now, id, worker, shard),
                    }
                    METER.with_borrow_mut(|meter| {
                        shard
                            .processes()
                            .for_each(|process| meter.paces[job][process.id as usize].start(run));
                    });
                }
                self.note_order(id, shard, &order);
                shard.obey(clock.now(), order);
            }
            Mail::Message(tenure @ Tenure { run, .. }, message) => {
                let Some(Hosted { shard, .. }) = shards.get_mut(&tenure) else { return };
                trace!(
                    self.trace,
                    self.now,
                    "run {run} {:?} gets {:.400}",
                    shard.slot(),
                    format!("{message:?}")
                );
                shard.receive(clock.now(), message);
            }
        }
    }

    /// Tells the checker of an order that a shard is about to obey.
    fn note_order(&mut self, id: FloorId, shard: &Shard, order: &Order) {
        match order {
            Order::Restore(index, piece, _) => {
                let process = shard.processes().nth(*index as usize).expect("the shard has it").id;
                self.checker(id.run).note_given(id, process, piece);
            }
            Order::FloorKept(number) => self.checker(id.run).note_kept(id, *number),
            &Order::Directive(Directive::Doom(process, _)) => {
                let job = self.job_of(id.run);
                METER.with_borrow_mut(|meter| meter.paces[job][process as usize].tried_in = id.run);
            }
            // Until now, its probes could not reach the new life.
            Order::Directive(Directive::Lives(..)) => self.mishaps.calm.disturb(Reach::Queues, self.now),
            _ => {}
        }
    }

    fn empty_outbox(
        &mut self,
        index: usize,
        run: RunId,
        Hosted { id, shard, lives, workers, connections, copy, .. }: &mut Hosted,
    ) {
        let own = shard.slot();
        for (slot, message) in shard.outbox().messages.drain(..) {
            match message.message {
                Message::Detector(_) => self.occasion(Occasion::Probe, Some(index)),
                Message::Channel(_, ChannelMessage::Attach(..)) => {
                    self.occasion(Occasion::Attach, Some(index))
                }
                _ => {}
            }
            let now = self.now;
            self.checker(run).note_message(now, *id, slot, &message.message);
            let receiver =
                if slot.worker == own.worker { id.tenure() } else { lives.tenure(run, slot.worker) };
            if workers[slot.worker as usize] == workers[own.worker as usize] {
                self.post(index, slot.thread, Mail::Message(receiver, message));
            } else {
                let connect = || self.connection_to(index, workers[slot.worker as usize]);
                let connection = *connections.entry(slot.worker).or_insert_with(connect);
                self.send_message(connection, (Some(id.tenure()), receiver), slot, message);
            }
        }
        for (to, slot, message) in shard.outbox().to_copies.drain(..) {
            let receiver = Tenure { run, life: to.number };
            if to.worker == workers[own.worker as usize] {
                self.post(index, slot.thread, Mail::Message(receiver, message));
            } else {
                let connection = self.connection_to(index, to.worker);
                self.send_message(connection, (None, receiver), slot, message);
            }
        }
        for request in shard.outbox().disk.drain(..) {
            self.ask_disk(index, id.tenure(), own, request);
        }
        for report in shard.outbox().reports.drain(..) {
            match &report {
                Report::Ready => self.occasion(Occasion::Ready, Some(index)),
                Report::Output(_) => self.occasion(Occasion::Output, Some(index)),
                Report::Piece { process, piece, .. } => {
                    self.checker(run).note_reported(run, *process, piece);
                    self.checkers.iter_mut().for_each(|checker| checker.note_piece(self.now));
                    self.occasion(Occasion::Piece, Some(index));
                }
                Report::Floor(rise) => {
                    let now = self.now;
                    self.checker(run).note_rise(now, *id, rise);
                    self.occasion(Occasion::Floor, Some(index));
                }
                Report::NoFloor(number) => self.checker(run).note_no_floor(*id, *number),
                Report::Notice(Notice::TokensGone(channel)) => {
                    self.checker(run).note_tokens_gone(*id, *channel)
                }
                Report::Notice(Notice::Over(_)) => self.occasion(Occasion::Over, Some(index)),
                Report::Notice(Notice::Spoiled(_)) => self.tally.add("checkpoints spoiled", 1),
                Report::Notice(Notice::Failed(process, error)) => {
                    assert!(error.contains(MISHAP), "process {process} failed: {error}")
                }
                Report::Notice(Notice::SinkFailedForNow(..)) => {
                    self.tally.add("sinks that ended a run", 1);
                    self.note_failure(run, index);
                }
                Report::Notice(Notice::Down(_, Some(_))) => {
                    self.tally.add("reports of sinks that are down", 1)
                }
                Report::Notice(Notice::Finding(finding)) => {
                    assert!(copy.is_none(), "a copy has found {finding:?}");
                    let now = self.now;
                    self.checker(run).judge(now, *id, lives, finding);
                    if matches!(finding, Finding::Grew(_)) {
                        self.occasion(Occasion::Growth, Some(index));
                    }
                }
                _ => {}
            }
            self.give(index, Input::Report(id.tenure(), own.thread, report));
        }
    }
}
