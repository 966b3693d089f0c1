//! A run's vacant seats, and filling each with a new life.
//!
//! The life is logged first, so that nothing more is committed for the one before, and its plan has all that was. Its
//! worker then restores the seat's floors. The others are told only once every new life is ready for their messages.
//!
//! The design is explained in `journal/decisions/lives.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::control::Control;
use kahn_protocol::ledger::{RunChange, WorkerId};
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;
use kahn_protocol::planted::Planted;

use super::candidates::{Chosen, candidates};
use super::floors::{Search, Whole};
use super::placement::Placement;
use super::planning::{Shortage, Terms, plan};
use super::room;
use super::roster::Roster;
use crate::io::Link;
use crate::leader::members::{Member, Share};
use crate::leader::scope::Scope;

/// A seat that needs more new lives than this between two checkpoints is no better off for them.
const MOST_LIVES: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Vacancy {
    /// Its life waits for the log, and then for the seat's floors to be sealed.
    Unplanned,
    Restoring,
    Ready,
}

#[derive(Default)]
pub(super) struct Seats {
    vacant: BTreeMap<Seat, Vacancy>,
    /// How many new lives each has had since the last checkpoint.
    recent_lives: BTreeMap<Seat, u32>,
    /// As [`Job::unseated`](kahn_protocol::ledger::Job::unseated), with those that the log doesn't have yet.
    unseated: BTreeSet<WorkerId>,
    /// The spares that are connected to the present lives, and the members' count of changes when it last looked.
    warm: (BTreeSet<Link>, u64),
}

impl Seats {
    /// For an adopted run, whose lives in these seats have their plans and have not started.
    pub fn adopted(scope: &Scope, restoring: &[Seat]) -> Self {
        let vacant = restoring.iter().map(|&seat| (seat, Vacancy::Restoring)).collect();
        Self { vacant, unseated: scope.job.unseated.iter().copied().collect(), ..Self::default() }
    }

    pub fn are_full(&self) -> bool {
        self.vacant.is_empty()
    }

    pub fn note_checkpoint(&mut self) {
        self.recent_lives.clear();
    }

    /// Workers know a run by its number alone, so none has two lives in one.
    pub fn spares<'a>(&self, scope: &'a Scope, roster: &Roster) -> Chosen<'a> {
        let (mut spares, own) = (candidates(scope, false), BTreeSet::from_iter(&roster.layout.workers));
        spares.retain(|(_, it)| !own.contains(&it.contact()) && !self.unseated.contains(&it.contact().id));
        spares.retain(|(_, it)| !it.is_quiet);
        spares
    }

    /// The best worker for a seat's next life, unless that could not start or would not help.
    pub fn spare_for(
        &self,
        scope: &Scope,
        placement: &Placement,
        roster: &Roster,
        seat: Seat,
    ) -> Option<Contact> {
        let held = scope.members.iter().flat_map(|(_, member)| member.floors.keys());
        let held = BTreeSet::from_iter(held.filter(|id| id.run == scope.run).map(|id| id.slot));
        if self.recent_lives.get(&seat) >= Some(&MOST_LIVES)
            || !roster.shards_of(seat).all(|it| held.contains(it))
        {
            return None;
        }
        let would_do = |member: &&Member| {
            let mut next = roster.layout.clone();
            next.workers[seat as usize] = member.contact();
            held.iter().all(|slot| slot.worker != seat || slot.thread < member.profile.threads)
                && room::has_room(scope, placement, &roster.layout, &next)
        };
        let mut spares = self.spares(scope, roster);
        placement.rank(scope, &mut spares);
        spares.into_iter().map(|(_, member)| member).find(would_do).map(Member::contact)
    }

    /// Logs a seat's next life. From now on the last one has no link, so its news is not taken.
    pub fn vacate(&mut self, scope: &mut Scope, roster: &mut Roster, seat: Seat, next: Contact) {
        assert!(!self.unseated.contains(&next.id), "a worker has one life in a run");
        self.unseated.insert(std::mem::replace(&mut roster.layout.workers[seat as usize], next).id);
        roster.links.retain(|_, index| *index != seat as usize || Planted::AnySaves.is_on());
        self.vacant.insert(seat, Vacancy::Unplanned);
        *self.recent_lives.entry(seat).or_default() += 1;
        scope.commit(RunChange::Life(seat, next));
        scope.commits.is_urgent = true;
    }

    /// Sends each new life its plan, once it can. An error says why one can have none.
    pub fn fill(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        roster: &mut Roster,
    ) -> Result<(), String> {
        for (&seat, vacancy) in self.vacant.iter_mut().filter(|(_, it)| **it == Vacancy::Unplanned) {
            let (index, graph) = (seat as usize, placement.graph());
            if scope.job.started_run != scope.run || scope.job.workers[index] != roster.layout.workers[index]
            {
                continue;
            }
            let floors = match Whole::of_seat(scope, graph, seat, roster.processes_of(seat).len()) {
                Search::Pending => continue,
                Search::Missing(flaw) => return Err(flaw.describe(graph)),
                Search::Found(floors) => floors,
            };
            roster.set_slots(floors.slots());
            let (link, reserved, mut plan) = plan_life(scope, placement, roster, seat, &floors)?;
            assert!(plan.life > 0 && !plan.shards.is_empty(), "a life is planned after it is logged");
            floors.restore_in(&mut plan);
            scope.members.add_run(link, scope.run, Share { reserved, ..Share::default() });
            scope.io.send(link, Control::Prepare(Box::new(plan)));
            roster.links.insert(link, index);
            *vacancy = Vacancy::Restoring;
        }
        Ok(())
    }

    /// Returns whether that fills the last of them.
    pub fn note_ready(&mut self, seat: Seat) -> bool {
        let Some(vacancy) = self.vacant.get_mut(&seat) else { return false };
        *vacancy = Vacancy::Ready;
        if self.vacant.values().all(|&vacancy| vacancy == Vacancy::Ready) {
            (self.vacant, self.warm) = Default::default();
        }
        self.are_full()
    }

    /// Has the spares connect to the run's workers, since a new connection can take seconds.
    pub fn warm_spares(&mut self, scope: &mut Scope, roster: &Roster) {
        if std::mem::replace(&mut self.warm.1, scope.members.changes) == scope.members.changes {
            return;
        }
        let spares =
            Vec::from_iter(self.spares(scope, roster).iter().map(|&(link, it)| (link, it.contact())));
        for (link, spare) in spares.into_iter().filter(|&(link, _)| self.warm.0.insert(link)) {
            scope.io.send(link, Control::Warm([&roster.layout.workers[..], &[spare]].concat()));
        }
    }
}

fn plan_life(
    scope: &Scope,
    placement: &Placement,
    roster: &Roster,
    seat: Seat,
    floors: &Whole,
) -> Result<(Link, u64, kahn_protocol::plan::WorkerPlan), String> {
    let (layout, find) = (&roster.layout, |worker: &Contact| scope.members.find(worker.id));
    let own = find(&layout.workers[seat as usize]).expect("a life ends with its worker");
    // A worker that has gone had no processes, so any other may stand for it.
    let chosen = layout.workers.iter().map(|worker| find(worker).unwrap_or(own)).collect();
    match plan(scope, placement, &floors.pieces, &chosen, Terms::Life(layout, seat)) {
        Ok(mut plans) => Ok(plans.parts.swap_remove(seat as usize)),
        Err(Shortage::Lasting(why)) => Err(why),
        Err(_) => unreachable!("only a run that may go anywhere waits"),
    }
}
