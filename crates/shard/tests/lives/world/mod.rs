//! One shard for each life, and as little as can be of the leader, the keepers and the log.

mod copies;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastrand::Rng;
use kahn_process::Registry;
use kahn_process::engine::Ending;
use kahn_protocol::budget::{Account, Budget};
use kahn_protocol::checkpoint::Piece;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::finding::Finding;
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::lives::{Epoch, Life, Lives, Seat};
use kahn_protocol::plan::{Beyond, Contact};
use kahn_protocol::time::{Clock, MICROSECOND, MILLISECOND, SECOND, Time};
use kahn_shard::{ChannelMessage, Letter, Message, Order, Report, Rise, Shard, ShardSeed, Turn};

use self::copies::Copy;
use crate::network::{Network, Script};

type Name = (Seat, Epoch);

enum Event {
    Letter(Name, Letter),
    Order(Name, Order),
    /// A floor reaches its keeper, or the number of a report that there is none.
    Floor(Name, Result<Rise, u64>),
    Replace(Seat),
    Start(Name),
    Copy(Seat),
    /// The leader looks at a copy.
    Tend(Name),
    Checkpoint,
    /// Floors pass an ending only after a checkpoint, so the leader orders one now and then.
    Routine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Finished,
    /// The same, after a copy has taken over.
    Copied,
    /// A seat that had no floor was lost.
    NoFloor,
    TokensGone,
    Diverged,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    None,
    /// Shards are told to give back the memory of their kept tokens.
    Dropping,
    /// There is one new life, whose stages write other tokens.
    Salted,
    /// The same, for the first seat, after a sound life of the second. Its keeper takes no floor after the first second.
    SaltedLater,
    /// Seats are copied all the time, amid new lives.
    Copies,
    /// As [`Trouble::Salted`], for a copy.
    SaltedCopy,
}

impl Trouble {
    /// It is the last.
    fn salted_life(self) -> Option<Epoch> {
        match self {
            Self::None | Self::Dropping | Self::Copies => None,
            Self::Salted | Self::SaltedCopy => Some(1),
            Self::SaltedLater => Some(2),
        }
    }
}

#[derive(Default)]
struct Ticking(Cell<Time>);

impl Clock for Ticking {
    fn now(&self) -> Time {
        self.0.replace(self.0.get() + MICROSECOND)
    }
}

#[derive(Clone, Default)]
struct Saved {
    bytes: Vec<u8>,
    position: SinkPosition,
    ending: Option<Ending>,
}

pub struct World {
    random: Rng,
    trouble: Trouble,
    network: Network,
    clock: Ticking,
    /// By time and serial number.
    events: BTreeMap<(Time, u64), Event>,
    serial: u64,
    /// When the last message arrives, by sender and receiver. `None` is the leader or the keeper.
    links: BTreeMap<[Option<Name>; 2], Time>,
    shards: BTreeMap<Name, Shard>,
    lives: Lives,
    copies: BTreeMap<Seat, Copy>,
    last_copy: Epoch,
    /// By each copy that has taken over, and sink.
    saved_at_takeover: BTreeMap<(Name, u32), SinkPosition>,
    has_taken_over: bool,
    /// What each life has been told of the others.
    known: BTreeMap<Name, Lives>,
    /// The lives that have not been told to go.
    waiting: BTreeSet<Name>,
    checkpoint: u64,
    /// The lives that have yet to do their part of that checkpoint, unless it is committed or abandoned.
    unsaved: Option<BTreeSet<Name>>,
    checkpointed_at: Time,
    /// Encoded pieces, by seat and process.
    floors: BTreeMap<Seat, BTreeMap<u32, Vec<bytes::Bytes>>>,
    saved: BTreeMap<u32, Saved>,
    /// Where the ends of a salted life's stages were restored.
    salted: BTreeMap<(Name, u32), u64>,
    /// A reader has had a token that a salted life writes again.
    pub must_diverge: bool,
}

impl World {
    pub fn new(seed: u64, trouble: Trouble) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut network = Network::draw(&mut random);
        if matches!(trouble, Trouble::Copies | Trouble::SaltedCopy) {
            network.first_own_sink = 9;
        }
        let (clock, events, serial, links, shards, lives, known) = Default::default();
        let (waiting, checkpoint, floors, saved, salted, must_diverge) = Default::default();
        Self {
            random,
            trouble,
            network,
            clock,
            events,
            serial,
            links,
            shards,
            lives,
            copies: BTreeMap::new(),
            last_copy: 0,
            saved_at_takeover: BTreeMap::new(),
            has_taken_over: false,
            known,
            waiting,
            checkpoint,
            unsaved: None,
            checkpointed_at: 0,
            floors,
            saved,
            salted,
            must_diverge,
        }
    }

    pub fn run(&mut self) -> Outcome {
        let (seats, length) = (self.network.seats, self.network.milliseconds * MILLISECOND + SECOND);
        (0..seats).for_each(|seat| self.schedule(0, Event::Start((seat, 0))));
        self.schedule(SECOND, Event::Routine);
        let trouble = self.trouble;
        let mut last_fault = if self.trouble == Trouble::SaltedLater { length } else { 2 * SECOND };
        for fault in 0..self.trouble.salted_life().unwrap_or_else(|| self.random.u32(1..=8)) {
            let longest = [50 * MILLISECOND, SECOND, length / 2][self.random.usize(..3)];
            last_fault += self.random.u64(..longest);
            let (seat, other, before) =
                (self.random.u32(..seats), self.random.u32(..seats), self.random.u64(..SECOND));
            let seat = if self.trouble == Trouble::SaltedLater { 1 - fault } else { seat };
            let is_copy = self.trouble == Trouble::SaltedCopy;
            self.schedule(last_fault, if is_copy { Event::Copy(seat) } else { Event::Replace(seat) });
            self.schedule(last_fault - before, Event::Checkpoint);
            if self.trouble == Trouble::Dropping {
                self.schedule(last_fault - before, Event::Order((other, 0), Order::DropFloor));
            }
        }
        for _ in (0..40).filter(|_| trouble == Trouble::Copies) {
            let (time, seat) = (self.random.u64(..length), self.random.u32(..seats));
            self.schedule(time, Event::Copy(seat));
        }
        loop {
            if let Err(outcome) = self.step() {
                return outcome;
            } else if self.clock.0.get() > last_fault + 5 * SECOND && self.is_finished() && !self.must_diverge
            {
                return if self.has_taken_over { Outcome::Copied } else { Outcome::Finished };
            }
            assert!(self.clock.0.get() < last_fault + length + 600 * SECOND, "it hangs");
        }
    }

    fn is_finished(&self) -> bool {
        let sinks = self.network.processes.iter().filter(|process| process.output.is_some()).count();
        self.saved.values().filter(|saved| saved.ending.is_some()).count() == sinks
    }

    fn current(&self) -> Vec<Name> {
        (0..self.network.seats).map(|seat| (seat, self.lives.of(seat))).collect()
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.serial += 1;
        self.events.insert((time, self.serial), event);
    }

    fn send(&mut self, link: [Option<Name>; 2], event: Event) {
        let longest = if self.random.u32(..50) == 0 { 700 * MILLISECOND } else { 5 * MILLISECOND };
        let last = self.links.entry(link).or_default();
        *last = (self.clock.now() + self.random.u64(..longest)).max(*last);
        let time = *last;
        self.schedule(time, event);
    }

    fn direct(&mut self, names: impl IntoIterator<Item = Name>, directive: &Directive) {
        for name in names {
            self.send([None, Some(name)], Event::Order(name, Order::Directive(directive.clone())));
        }
    }

    fn step(&mut self) -> Result<(), Outcome> {
        let alarm = self.shards.iter().map(|(&name, shard)| (shard.next_alarm(), name)).min();
        let next = self.events.first_key_value().map_or(Time::MAX, |(&(time, _), _)| time);
        if let Some((time, name)) = alarm.filter(|&(time, _)| time.max(self.clock.0.get()) < next) {
            self.clock.0.set(time.max(self.clock.0.get()));
            return self.serve(name, |_, _| {});
        }
        self.clock.0.set(next.max(self.clock.0.get()));
        match self.events.pop_first().expect("something is due").1 {
            Event::Letter(name, letter) => {
                if let Message::Channel(end, ChannelMessage::Attach(attach, _)) = &letter.message {
                    self.must_diverge |=
                        self.salted.get(&(name, *end)).is_some_and(|&from| from < attach.0.received);
                }
                self.serve(name, |shard, now| shard.receive(now, letter))?
            }
            Event::Order(name, order) => {
                if let Order::Directive(Directive::Lives(lives, _)) = &order {
                    self.known.insert(name, lives.clone());
                }
                self.serve(name, |shard, now| shard.obey(now, order))?
            }
            Event::Floor((0, 0), _) if self.trouble == Trouble::SaltedLater && next > SECOND => {}
            Event::Floor(name, rise)
                if self.current().contains(&name)
                    && let Some(copy) = self.copies.get_mut(&name.0) =>
            {
                copy.unkept.push(rise)
            }
            Event::Copy(seat) => self.begin_copy(seat)?,
            Event::Tend(name) => self.tend(name)?,
            Event::Floor(name, rise) if self.current().contains(&name) => self.keep(name, rise),
            Event::Start(name) if self.current().contains(&name) => self.start(name)?,
            Event::Routine => {
                self.schedule(self.clock.now() + SECOND / 4, Event::Routine);
                if self.unsaved.is_none() && self.clock.now() >= self.checkpointed_at + SECOND {
                    self.schedule(self.clock.now(), Event::Checkpoint);
                }
            }
            Event::Checkpoint if self.waiting.is_empty() && self.unsaved.is_none() => {
                self.unsaved = Some(self.current().into_iter().collect());
                (self.checkpoint, self.checkpointed_at) = (self.checkpoint + 1, self.clock.now());
                let (number, committed, spread, is_overdue) = (self.checkpoint, 0, 1, true);
                self.direct(self.current(), &Directive::Checkpoint { number, committed, spread, is_overdue });
            }
            Event::Replace(seat) => self.replace(seat),
            Event::Floor(..) | Event::Start(_) | Event::Checkpoint => {}
        }
        Ok(())
    }

    fn replace(&mut self, seat: Seat) {
        self.drop_copy(seat);
        self.unseat(seat, None);
        let delay = [MILLISECOND, 100 * MILLISECOND, 2 * SECOND][self.random.usize(..3)];
        self.schedule(self.clock.0.get() + delay, Event::Start((seat, self.lives.of(seat))));
    }

    fn contact(&self) -> Contact {
        Contact { id: self.serial, address: ([127, 0, 0, 1], 0).into() }
    }

    /// The old life dies with some of its last messages, or goes on as one that is cut off from the leader would.
    fn unseat(&mut self, seat: Seat, copy: Option<Epoch>) {
        let (old, now) = ((seat, self.lives.of(seat)), self.clock.now());
        if self.random.bool() {
            self.shards.remove(&old);
            let cut = now + self.random.u64(..5 * MILLISECOND);
            let is_own = |event: &Event| matches!(event, Event::Letter(_, letter) if (letter.seat, letter.life) == old);
            self.events.retain(|&(time, _), event| time < cut || !is_own(event));
        }
        self.lives.begin(seat, self.contact(), copy, self.last_copy);
        self.abandon();
        self.waiting.remove(&old);
        self.waiting.insert((seat, self.lives.of(seat)));
    }

    fn build(&mut self, name @ (seat, life): Name, copy: Option<Life>) -> Result<(), Outcome> {
        let is_salted = self.trouble.salted_life() == Some(life);
        for stage in self.network.processes.iter_mut().filter(|process| process.output.is_none()) {
            stage.script.salt = is_salted.into();
        }
        let plan = self.network.plan(seat, life, copy, |sink| {
            let Saved { position, ending, .. } = self.saved.get(&sink).cloned().unwrap_or_default();
            Beyond::Store { saved: position, is_tail: false, ending, consumed: None }
        });
        let (budget, mut registry) = (Arc::new(Budget::new(256 << 20, 64 << 20)), Registry::default());
        let mut seed = ShardSeed { plan: plan.clone(), account: Account::new(&budget) };
        assert!(seed.account.try_reserve(plan.reserved));
        let mut shard = Shard::new(seed, registry.add::<Script>().add::<Script<false>>().trust_all(), |_| {});
        for (index, process) in (0..).zip(&plan.processes).filter(|_| life > 0) {
            for bytes in &self.floors.get(&seat).ok_or(Outcome::NoFloor)?[&process.id] {
                let piece = Piece::decode(bytes).unwrap();
                if is_salted && let Piece::Snapshot(snapshot) = &piece {
                    let ends =
                        process.outputs.iter().zip(&snapshot.outputs).filter(|_| snapshot.ending.is_none());
                    self.salted.extend(ends.map(|(&end, port)| ((name, end), port.position)));
                }
                shard.obey(self.clock.now(), Order::Restore(index, piece, budget.stage_fetched(0)));
            }
        }
        self.shards.insert(name, shard);
        self.serve(name, |shard, now| shard.obey(now, Order::Arm))
    }

    fn start(&mut self, name: Name) -> Result<(), Outcome> {
        self.waiting.insert(name);
        self.build(name, None).map(|()| self.announce())
    }

    fn announce(&mut self) {
        if self.current().iter().all(|name| self.shards.contains_key(name)) {
            if !self.lives.is_empty() {
                let copies = self.copies.values().map(|copy| copy.name);
                self.direct(
                    [self.current(), copies.collect()].concat(),
                    &Directive::Lives(self.lives.clone(), vec![]),
                );
            }
            let waiting = std::mem::take(&mut self.waiting);
            self.direct(waiting, &Directive::Go(self.clock.now()));
        }
    }

    fn abandon(&mut self) {
        self.unsaved = None;
        self.direct(self.current(), &Directive::Abandon(self.checkpoint));
    }

    fn keep(&mut self, name @ (seat, _): Name, rise: Result<Rise, u64>) {
        let number = rise.as_ref().map_or_else(|&number| number, |rise| rise.number);
        self.send([None, Some(name)], Event::Order(name, Order::FloorKept(number)));
        let Ok(rise) = rise else { return drop(self.floors.remove(&seat)) };
        if rise.is_whole {
            self.floors.insert(seat, BTreeMap::new());
        }
        let Some(floor) = self.floors.get_mut(&seat) else { return };
        for process in rise.processes {
            let owed = process.owed.into_iter();
            let tokens = owed.map(|(span, batch)| Piece::Tokens {
                channel: span.channel,
                first: span.indexes.start,
                batch,
            });
            let pieces = tokens.chain([Piece::Snapshot(process.snapshot)]);
            floor.insert(process.process, pieces.map(|piece| piece.encode().concat().into()).collect());
        }
    }

    /// Tells a shard something, lets it run, and delivers what it says.
    fn serve(&mut self, name: Name, tell: impl FnOnce(&mut Shard, Time)) -> Result<(), Outcome> {
        let Some(shard) = self.shards.get_mut(&name) else { return Ok(()) };
        tell(shard, self.clock.now());
        loop {
            match shard.run(&self.clock, |_| {}) {
                Turn::Idle => break,
                Turn::Busy => {}
                Turn::Fire(mut firing) => {
                    firing.fire();
                    shard.complete(self.clock.now(), *firing, MICROSECOND);
                }
            }
        }
        let (messages, reports) =
            (std::mem::take(&mut shard.outbox().messages), std::mem::take(&mut shard.outbox().reports));
        for (copy, slot, letter) in std::mem::take(&mut shard.outbox().to_copies) {
            let to = (slot.worker, copy.number);
            self.send([Some(name), Some(to)], Event::Letter(to, letter));
        }
        let known = self.known.get(&name).cloned().unwrap_or_default();
        for (slot, letter) in messages {
            let to = (slot.worker, known.of(slot.worker));
            self.send([Some(name), Some(to)], Event::Letter(to, letter));
        }
        if let Some(copy) = self.copies.get_mut(&name.0).filter(|copy| copy.name == name) {
            copy.reports.extend(reports);
            return Ok(());
        }
        let is_current = self.current().contains(&name);
        reports.into_iter().filter(|_| is_current).try_for_each(|report| self.take_report(name, report))
    }

    fn take_report(&mut self, name: Name, report: Report) -> Result<(), Outcome> {
        match report {
            Report::Floor(rise) => self.send([Some(name), None], Event::Floor(name, Ok(rise))),
            Report::NoFloor(number) => self.send([Some(name), None], Event::Floor(name, Err(number))),
            Report::Notice(Notice::Reached(reached)) => {
                self.copies.get_mut(&name.0).into_iter().for_each(|copy| copy.reached = vec![reached.clone()])
            }
            Report::Output(output) => {
                let floor = self.saved_at_takeover.get(&(name, output.sink)).copied().unwrap_or_default();
                let Some(output) = output.beyond(floor).map_err(|_| Outcome::Diverged)? else {
                    return Ok(());
                };
                let (saved, bytes) = (
                    self.saved.entry(output.sink).or_default(),
                    Vec::from_iter(output.batch.tokens()).concat(),
                );
                assert_eq!(saved.position, output.from, "output is repeated or skipped");
                saved.bytes.extend(&bytes[bytes.len() - (output.to.bytes - output.from.bytes) as usize..]);
                (saved.position, saved.ending) = (output.to, output.ending);
                let right = self.network.processes[output.sink as usize].output.as_ref().unwrap();
                // With salt, what no reader had yet may differ.
                if self.trouble.salted_life().is_some() {
                    return Ok(());
                }
                assert!(right.starts_with(&saved.bytes), "the output is wrong");
                assert!(
                    saved.ending.is_none_or(|ending| ending == Ending::Ended && saved.bytes == *right),
                    "the output is short"
                );
            }
            Report::CheckpointDone { number, .. } if number == self.checkpoint => {
                let done = self.unsaved.take_if(|unsaved| unsaved.remove(&name) && unsaved.is_empty());
                self.direct(done.map_or(vec![], |_| self.current()), &Directive::Committed(number));
            }
            Report::Notice(Notice::Spoiled(number)) if number == self.checkpoint => self.abandon(),
            Report::Notice(Notice::AskFor(permit)) => {
                self.send([None, Some(name)], Event::Order(name, Order::Permit(permit)))
            }
            Report::Notice(Notice::TokensGone(_)) => return Err(Outcome::TokensGone),
            Report::Notice(Notice::Diverged(_)) => return Err(Outcome::Diverged),
            Report::Notice(notice @ (Notice::Failed(..) | Notice::Finding(Finding::Deadlock(_)))) => {
                panic!("{notice:?}")
            }
            _ => {}
        }
        Ok(())
    }
}
