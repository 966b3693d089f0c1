//! Every worker's speed and work, as one look finds them.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::choice::{Market, Worker};
use super::efforts::{self, Seated};
use super::memory::Memory;
use crate::io::Link;
use crate::leader::job::candidates::{Chosen, candidates, last_unseating};
use crate::leader::job::costs::SLOW;
use crate::leader::job::holdups::Glances;
use crate::leader::job::placement::{BUSY_LEADER_SEATS, Placement};
use crate::leader::job::roster::Roster;
use crate::leader::job::speeds::{self, median};
use crate::leader::scope::Scope;

const LEAST_SPEED: f64 = 0.02;
/// A thread that is less busy may be slow over each firing, since its caches are cold.
const TELLING_LOAD: f64 = 0.5;

pub(in crate::leader::job) struct Survey {
    pub(super) market: Market,
    /// In the market's order.
    pub(super) workers: Vec<Seen>,
    /// By seat: its worker, and its work.
    pub(super) seats: BTreeMap<Seat, (usize, f64)>,
}

pub(super) struct Seen {
    pub contact: Contact,
    /// The parts of the usual speed that its host gives it, and that its seats show.
    pub given: f64,
    shown: Option<f64>,
    /// The part of its time for which its busiest thread has had work.
    pub busy: f64,
    /// It has a new life or a copy. So it takes no seat, and gives none unless its host withholds much.
    pub is_settling: bool,
    seats: u32,
    work: f64,
}

impl Seen {
    pub fn speed(&self) -> f64 {
        self.shown
            .filter(|_| self.busy >= TELLING_LOAD)
            .into_iter()
            .fold(self.given, f64::min)
            .max(LEAST_SPEED)
    }
}

impl Survey {
    /// `None` if no seat's worker is up.
    pub(super) fn take(
        scope: &Scope,
        placement: &Placement,
        (roster, glances): (&Roster, &Glances),
        memory: &mut Memory,
    ) -> Option<Self> {
        let (now, mut members): (_, Chosen) = (scope.io.now, scope.members.iter().collect());
        members.sort_by_cached_key(|&(link, member)| (last_unseating(scope, member), link == Link::Own));
        let places = BTreeMap::from_iter(members.iter().map(|(_, member)| member.contact()).zip(0..));
        let models = speeds::expected(placement.graph(), &members);
        let ids = BTreeSet::from_iter(roster.shards.iter().map(|shard| shard.worker));
        let seated = ids.into_iter().filter_map(|seat| {
            let worker = *places.get(&roster.worker(seat))?;
            Some((seat, Seated { worker, model: models[worker], threads: glances.efforts(seat) }))
        });
        let (ids, mut seated): (Vec<_>, Vec<_>) = seated.unzip();
        let showings = efforts::compare(&mut seated, &mut memory.usual);
        let usual = |values: Vec<f64>| (!values.is_empty()).then(|| median(values));
        let usual_work = usual(showings.iter().map(|it| it.work).filter(|&work| work > 0.0).collect());
        let usual_speed = usual(seated.iter().map(|it| members[it.worker].1.present_speed()).collect())?;
        let usual_speed = usual_speed.max(LEAST_SPEED);

        let mut workers = Vec::from_iter(members.iter().map(|(_, member)| Seen {
            contact: member.contact(),
            given: member.present_speed() / usual_speed,
            shown: None,
            busy: 0.0,
            is_settling: false,
            seats: 0,
            work: 0.0,
        }));
        let mut seats = BTreeMap::new();
        for ((seat, Seated { worker, threads, .. }), showing) in ids.into_iter().zip(seated).zip(showings) {
            let (seen, has_reported) = (&mut workers[worker], !threads.is_empty());
            let work = if has_reported { showing.work } else { usual_work.unwrap_or(1.0) };
            let speed = has_reported.then(|| memory.review(now, seat, showing)).flatten();
            seats.insert(seat, (worker, work));
            (seen.seats, seen.work) = (seen.seats + 1, seen.work + work);
            seen.shown = seen.shown.into_iter().chain(speed).reduce(f64::max);
            seen.busy = threads.iter().map(|thread| thread.busy).fold(seen.busy, f64::max);
            seen.is_settling |= memory.is_settling(now, seat);
        }

        let fit = BTreeSet::from_iter(candidates(scope, false).into_iter().map(|(link, _)| link));
        let market = members.iter().zip(&workers).zip(models).map(|((&(link, member), seen), model)| {
            let suspected = memory.suspected_speed(now, seen.contact.id).filter(|_| seen.shown.is_none());
            let expected =
                suspected.or(seen.shown).into_iter().fold(member.expected_speed() / usual_speed, f64::min);
            // A slow machine's speed wanders too far for it to be a host, even with no seat.
            let may_host = fit.contains(&link)
                && (scope.own.spreads_seats || seen.seats == 0)
                && member.expected_speed() >= SLOW * usual_speed
                && !member.is_quiet(now)
                && !seen.is_settling;
            let part = if link == Link::Own && seats.len() >= BUSY_LEADER_SEATS { 0.5 } else { 1.0 };
            // What its threads do for all jobs.
            let all = member.status.cores.filter(|_| member.other_runs(scope.run).next().is_some());
            Worker {
                machine: seen.contact.address.ip(),
                speed: model * seen.speed(),
                speed_as_host: if may_host { model * part * expected } else { 0.0 },
                is_slow: seen.speed() < SLOW,
                is_suspect: suspected.is_some(),
                seats: seen.seats,
                work: all.map_or(seen.work, |cores| seen.work.max(cores.running.into())),
            }
        });
        Some(Self { market: Market::new(market.collect()), workers, seats })
    }

    /// The workers that would relieve a seat, the best first.
    pub fn hosts(&self, seat: Seat) -> Vec<Contact> {
        let (from, work) = self.seats[&seat];
        self.market.offers(from, work).into_iter().map(|offer| self.workers[offer.host].contact).collect()
    }

    /// The part of the usual speed that a seat's worker has, if that is slow.
    pub fn slowness(&self, seat: Seat) -> Option<f64> {
        Some(self.workers[self.seats[&seat].0].speed()).filter(|&speed| speed < SLOW)
    }

    /// Counts a seat's work against the host that it is going to.
    pub(super) fn transfer(&mut self, seat: Seat, host: Contact) {
        let to = self.workers.iter().position(|it| it.contact == host);
        if let Some((&(from, work), to)) = self.seats.get(&seat).zip(to).filter(|(from, to)| from.0 != *to) {
            self.market.transfer(from, to, work);
            self.workers[to].is_settling = true;
        }
    }
}
