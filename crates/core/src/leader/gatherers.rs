//! Which workers gather the others' small objects, and give the turns for large ones.
//!
//! All that those others save waits for a gatherer, so it must be on a quick machine. It keeps nothing, so it is replaced as
//! soon as there is a better one: when its host withholds its cores, or another gatherer keeps overtaking it.
//!
//! The design is explained in `journal/decisions/urgent-output-first.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use kahn_protocol::control::Gatherers;
use kahn_protocol::ledger::{SavedObject, WorkerId};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::health::Health;
use super::members::{Member, Members};
use crate::io::{Link, RECENT_OUTPUT};

/// More would make a gatherer's share of the traffic a burden to its own processes.
const WORKERS_PER_GATHERER: usize = 50;
/// A slow spell says little of a machine after this long.
const MEMORY: Time = 30 * SECOND;
/// A machine is slow below this part of the best one's speed.
const SLOW: f64 = 0.7;

#[derive(Default)]
pub(super) struct Gathering {
    /// Each stands in for the one before it. There are two even if one has all the work.
    chosen: Vec<Contact>,
    /// How many have workers of their own.
    needed: usize,
    slow_at: BTreeMap<WorkerId, Time>,
    /// When each was last among the chosen.
    chosen_at: BTreeMap<Contact, Time>,
    /// The newest objects, each with the worker whose output begins it.
    outputs: VecDeque<(Time, String, Contact)>,
}

impl Gathering {
    pub fn note_slow(&mut self, now: Time, id: WorkerId) {
        self.slow_at.insert(id, now);
    }

    /// Returns whether any worker now has other gatherers.
    pub fn review(&mut self, now: Time, members: &Members, health: &Health) -> bool {
        let top_speed = members.iter().map(|(_, member)| member.expected_speed()).fold(0.0, f64::max);
        let slow = members.iter().filter(|(_, member)| member.expected_speed() < SLOW * top_speed);
        self.slow_at.extend(slow.map(|(_, member)| (member.contact().id, now)));
        self.slow_at.retain(|_, at| now < *at + MEMORY);
        let busy = members.iter().filter(|(_, member)| !member.runs.is_empty()).count();
        let needed = busy.div_ceil(WORKERS_PER_GATHERER).max(1);
        let mut chosen: Vec<&Member> = vec![];
        for place in 0..needed.max(2) {
            let flaws = |&(link, member): &(Link, &Member)| {
                let id = member.contact().id;
                let risk = member.whereabouts().shared_risk(chosen.iter().map(|it| it.whereabouts()));
                (
                    member.is_doubted || member.status.is_leaving || health.is_suspect(id, now),
                    self.slow_at.contains_key(&id),
                    link == Link::Own,
                    self.chosen.get(place) != Some(&member.contact()),
                    self.is_done_by(member.contact()),
                    !self.chosen.contains(&member.contact()),
                    risk,
                    Reverse(member.expected_speed().to_bits()),
                )
            };
            let free =
                members.iter().filter(|(_, member)| !chosen.iter().any(|it| std::ptr::eq(*it, *member)));
            let best = free.min_by_key(flaws);
            chosen.extend(best.map(|(_, member)| member));
        }
        let chosen = Vec::from_iter(chosen.into_iter().map(Member::contact));
        self.chosen_at.extend(chosen.iter().map(|&gatherer| (gatherer, now)));
        self.chosen_at.retain(|_, at| now < *at + RECENT_OUTPUT);
        let has_changed = (needed, &chosen) != (self.needed, &self.chosen);
        (self.needed, self.chosen) = (needed, chosen);
        has_changed
    }

    pub fn of(&self, worker: WorkerId) -> Option<Gatherers> {
        let own = self.chosen.iter().take(self.needed).position(|it| it.id == worker);
        let place = own.or_else(|| Some(worker.checked_rem(self.needed as u64)? as usize))?;
        let first = *self.chosen.get(place)?;
        let second = self.chosen[(place + 1) % self.chosen.len()];
        Some(Gatherers { first, second: (second != first).then_some(second) })
    }

    /// A worker that has done without its gatherers has put such an object itself.
    pub fn note_output(&mut self, now: Time, worker: Contact, output: &SavedObject) {
        while self.outputs.pop_front_if(|(at, ..)| now >= *at + RECENT_OUTPUT).is_some() {}
        self.outputs.extend((output.start == 0).then(|| (now, output.object.clone(), worker)));
    }

    /// Those that may have put this object, and still have its bytes.
    pub fn makers_of(&self, object: &str) -> Vec<Contact> {
        let own = self.outputs.iter().filter(|(_, name, _)| name == object).map(|(.., worker)| worker);
        self.chosen_at.keys().chain(own).copied().collect()
    }

    /// Whether it has workers of its own.
    pub fn is_done_by(&self, worker: Contact) -> bool {
        self.chosen.iter().take(self.needed).any(|it| *it == worker)
    }
}
