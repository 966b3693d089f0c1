//! The leader's part in copies. They take over or are dropped at random, whether or not they are level.

use kahn_protocol::directive::{Directive, Notice, Reached};
use kahn_protocol::lives::{Life, Seat};
use kahn_protocol::time::{Clock, MILLISECOND};
use kahn_shard::{Order, Report, Rise};

use super::{Event, Name, Outcome, Trouble, World};

pub struct Copy {
    pub name: Name,
    pub reached: Vec<Reached>,
    /// All that it has said.
    pub reports: Vec<Report>,
    /// The floors of the logged life, which its keeper does not take meanwhile.
    pub unkept: Vec<Result<Rise, u64>>,
    ended_sinks: usize,
}

impl World {
    fn ended_sinks(&self, seat: Seat) -> usize {
        let is_own = |sink: u32| self.network.processes[sink as usize].seat == seat;
        self.saved.iter().filter(|&(&sink, saved)| saved.ending.is_some() && is_own(sink)).count()
    }

    pub(super) fn begin_copy(&mut self, seat: Seat) -> Result<(), Outcome> {
        if self.copies.contains_key(&seat) || !self.floors.contains_key(&seat) || !self.waiting.is_empty() {
            return Ok(());
        }
        self.last_copy = self.last_copy.max(self.lives.epoch()) + 1;
        let (name, ended_sinks) = ((seat, self.last_copy), self.ended_sinks(seat));
        self.copies
            .insert(seat, Copy { name, reached: vec![], reports: vec![], unkept: vec![], ended_sinks });
        self.build(name, Some(Life { number: name.1, worker: self.contact(), took_over: None }))?;
        if !self.lives.is_empty() {
            self.direct([name], &Directive::Lives(self.lives.clone(), vec![]));
        }
        self.direct([name], &Directive::Go(self.clock.now()));
        self.tend(name)
    }

    pub(super) fn drop_copy(&mut self, seat: Seat) {
        let Some(Copy { name, unkept, .. }) = self.copies.remove(&seat) else { return };
        self.shards.remove(&name);
        unkept.into_iter().for_each(|rise| self.keep((seat, self.lives.of(seat)), rise));
    }

    pub(super) fn tend(&mut self, name @ (seat, _): Name) -> Result<(), Outcome> {
        let Some(copy) = self.copies.get(&seat).filter(|copy| copy.name == name) else { return Ok(()) };
        let is_gone = |report: &Report| matches!(report, Report::Notice(Notice::Unfed | Notice::MustNotCopy));
        let is_useless = copy.reports.iter().any(is_gone) || copy.ended_sinks < self.ended_sinks(seat);
        let follow = Directive::Follow(copy.reached.clone());
        match self.random.u32(..20) {
            _ if is_useless => self.drop_copy(seat),
            0 if self.trouble == Trouble::Copies => self.drop_copy(seat),
            1..=3 => return self.take_over(name),
            _ => {
                self.direct([(seat, self.lives.of(seat))], &Directive::ReportReach);
                self.direct([name], &follow);
                let pause = self.random.u64(..300 * MILLISECOND);
                self.schedule(self.clock.now() + pause, Event::Tend(name));
            }
        }
        Ok(())
    }

    fn take_over(&mut self, name @ (seat, number): Name) -> Result<(), Outcome> {
        let copy = self.copies.remove(&seat).expect("it is there");
        self.unseat(seat, Some(number));
        self.waiting.remove(&name);
        self.has_taken_over = true;
        let saved = Vec::from_iter(self.saved.iter().map(|(&sink, saved)| (sink, saved.position)));
        self.saved_at_takeover.extend(saved.iter().map(|&(sink, position)| ((name, sink), position)));
        let order = Order::Directive(Directive::TakeOver(saved.into_iter().collect()));
        self.send([None, Some(name)], Event::Order(name, order));
        self.announce();
        copy.reports.into_iter().try_for_each(|report| self.take_report(name, report))
    }
}
