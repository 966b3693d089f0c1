//! The delays at which a station's frames may come after a break.
//!
//! A step shows only against a [steady](super::super::floor) delay. Frames that have leapt from one, across a hole that
//! is wide enough for a step, are right only at a delay that is known: the route's least, or its last steady one.
//! Otherwise it is the delay that has changed. It may then be any that the route has had, or that of the other
//! antennas, since a sender that has been starved from the first has never shown its own.

use super::{Delay, Route, Terms};
use crate::assembler::run::{Run, Stretch};

impl Route {
    /// The slowest and the quickest lead of the delays that the route has had, while the others `lag`.
    fn leads(&self, lag: i64, terms: &Terms) -> (i64, i64) {
        let (slowest, quickest) = match self.delay.filter(|_| self.is_measured()) {
            Some(Delay { least, latest }) => (terms.time - least.max(latest), terms.time - least.min(latest)),
            None => terms.first.clone().into_inner(),
        };
        let slowest = slowest - lag;
        self.best.map_or((slowest, quickest), |best| (slowest.min(best), quickest.max(best)))
    }

    /// By how much a lead is later than any delay that the route has had, or earlier if that is negative.
    /// It is 0 within the jitter, and if `lag` explains it.
    pub(super) fn offset(&self, lead: i64, lag: i64, terms: &Terms) -> i64 {
        let (slowest, quickest) = self.leads(lag, terms);
        let offset = lead.clamp(slowest, quickest) - lead;
        if offset.abs() <= terms.jitter { 0 } else { offset }
    }

    /// The lead of the known delay that is near this one, if a frame with no delay has the lead `time`.
    fn known_near(&self, lead: i64, time: i64, terms: &Terms) -> Option<i64> {
        let Delay { least, latest } = self.delay?;
        let leads = [least, self.floor.steady_delay.unwrap_or(latest)].map(|it| time - it);
        terms.near(lead, leads.into_iter().chain(self.floor.record))
    }

    /// The quickest lead that a right clock can give a run's stretches. The quickest speaks for the backlog before it.
    pub(super) fn ceiling(&self, run: &Run, all: &[Stretch], terms: &Terms) -> Option<i64> {
        let quickest = all.iter().max_by_key(|it| it.pace.quickest)?;
        let (lead, (_, top)) = (quickest.pace.quickest, self.leads(0, terms));
        let Some(delay) = self.delay.filter(|_| self.is_measured()) else { return Some(top) };
        let (before, end) = match self.pace() {
            Some(pace) => (self.floor.settled(terms), pace.last.0),
            None => (Some(terms.time - delay.latest), 0),
        };
        let is_steady = self.floor.steadiness + run.floor.steadiness.min(0) > 0;
        // A step forward leaves a hole as wide as itself.
        let hole = quickest.first.0 as i64 - end as i64;
        Some(match before.filter(|it| is_steady && lead - it <= hole + terms.jitter) {
            Some(before) => {
                // While the time follows routes that have got slower, it passes every lead between.
                let has_followed =
                    self.pace().is_none_or(|it| it.quickest - before <= terms.tremor(before, it.typical));
                let times = run.time.into_iter().chain(has_followed.then_some(terms.time));
                times.filter_map(|it| self.known_near(lead, it, terms)).fold(before, i64::max).min(top)
            }
            None if self.is_stated => top,
            None => terms.near(lead, terms.peers).map_or(top, |it| it.max(top)),
        })
    }

    /// Notes that arrivals alone have passed a break, if the date can later show that they were wrong.
    pub(super) fn await_proof(&mut self, terms: &Terms) {
        let is_dated = |top: &i64| terms.peers[1].max(*top) <= terms.date + terms.jitter;
        self.unproved = self.unproved.or(self.floor.record.filter(is_dated));
    }

    /// The quickest lead that even unbroken frames may have. A step forward that hid in a lag shows when that ends,
    /// since frames then come before they can have been sampled.
    pub(super) fn limit(&self, terms: &Terms) -> Option<i64> {
        self.unproved.map(|_| terms.date.max(terms.peers[0]))
    }

    /// Whether a clock that was seen to step back is right again at this lead. No delay between the known ones will do.
    pub(super) fn is_set_right(&self, lead: i64, terms: &Terms) -> bool {
        !self.is_measured() || self.known_near(lead, terms.time, terms).is_some()
    }

    /// Whether one frame shows that. Those of a sender that catches up pass every delay on their way.
    pub(super) fn is_set_right_by(&self, lead: i64, terms: &Terms) -> bool {
        self.is_set_right(lead, terms)
            && self.floor.settled(terms).is_some_and(|it| lead <= it + terms.jitter)
    }

    pub(super) fn is_settled_at(&self, lead: i64, terms: &Terms) -> bool {
        self.floor.settled(terms).is_some_and(|it| (it - lead).abs() <= terms.jitter)
    }

    /// Whether that is what a steady route has had.
    pub(super) fn is_usual(&self, lead: i64, terms: &Terms) -> bool {
        self.floor.steadiness > 0 && self.is_settled_at(lead, terms)
    }

    /// Whether its kept frames had settled at this lead, though its delay may not have followed yet.
    pub(super) fn was_steady_at(&self, lead: i64, run: &Run, terms: &Terms) -> bool {
        // The last few may have had the stepped clock.
        let last = self.pace().zip(self.timely_lead).filter(|_| !run.has_stepped);
        let is_near = |it: i64| (it - lead).abs() <= terms.jitter;
        self.is_settled_at(lead, terms)
            || last.is_some_and(|(pace, timely)| is_near(pace.typical) && is_near(timely))
    }

    /// Whether it had settled at a slower lead than it once had, and this one would not make all of that up.
    pub fn falls_short(&self, lead: i64, terms: &Terms) -> bool {
        self.floor.settled(terms).is_some() && Some(lead + terms.jitter) < self.floor.record
    }
}
