//! A run's vacant seats, and filling each with a new life.
//!
//! The life is logged first, so that nothing more is committed for the one before, and its plan has all that was. Its
//! worker then restores the seat's floors. The others are told only once every new life is ready for their messages.
//!
//! The design is explained in `journal/decisions/lives.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::placement::Slot;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::ledger::RunChange;
use kahn_protocol::lives::Seat;
use kahn_protocol::load::Load;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::planted::Planted;

use super::attempt::{Attempt, Basis};
use super::candidates::{Chosen, candidates, last_unseating};
use super::floors::{Search, Whole};
use super::placement::Placement;
use super::planning::{Shortage, Terms, plan};
use super::room;
use super::roster::Roster;
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::log::OnCommit;
use crate::leader::members::{Member, Share};
use crate::leader::scope::Scope;

/// A seat that needs more new lives than this between two checkpoints is no better off for them.
const MOST_LIVES: u32 = 2;

type Parts = Vec<(Link, u64, WorkerPlan)>;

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
    /// The plans of the lives that have none.
    attempt: Option<Attempt<Result<Parts, String>>>,
    /// How many lives are on their way into the log.
    pub unlogged: usize,
    /// How many new lives each has been sent since the last checkpoint.
    recent_lives: BTreeMap<Seat, u32>,
    /// Those in which a process has ended since then. Their floors may be of no use until its writers have passed that.
    with_endings: BTreeSet<Seat>,
    /// By shard, as in its last [`Load`].
    unserved: BTreeMap<Slot, BTreeSet<Seat>>,
    /// The spares that are connected to the present lives, and the members' count of changes when it last looked.
    warm: (BTreeSet<Link>, u64),
}

impl Seats {
    /// For an adopted run, whose lives in these seats have their plans and have not started.
    pub fn adopted(restoring: &[Seat]) -> Self {
        let vacant = restoring.iter().map(|&seat| (seat, Vacancy::Restoring)).collect();
        Self { vacant, ..Self::default() }
    }

    pub fn are_full(&self) -> bool {
        self.vacant.is_empty()
    }

    pub fn note_checkpoint(&mut self) {
        self.recent_lives.clear();
        self.with_endings.clear();
    }

    pub fn note_load(&mut self, load: &mut Load) {
        self.unserved.insert(load.slot, std::mem::take(&mut load.unserved));
    }

    pub fn note_ending(&mut self, seat: Seat) {
        self.with_endings.insert(seat);
    }

    /// Whether nothing is known of a seat's floors that would keep a life from starting, and so restart the job.
    pub fn is_safe_to_move(&self, seat: Seat) -> bool {
        !self.with_endings.contains(&seat) && !self.unserved.values().any(|seats| seats.contains(&seat))
    }

    /// Whether a seat's worker has had its plan, so that its death may be the doing of a process.
    pub fn is_planned(&self, seat: Seat) -> bool {
        self.vacant.get(&seat) != Some(&Vacancy::Unplanned)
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
        let mut spares = spares(scope, roster);
        // The last leader logged a life for this worker, and never sent it a plan.
        let is_unused = |(_, it): &(Link, &Member)| {
            it.contact() == roster.layout.workers[seat as usize] && !it.runs.contains_key(&scope.run)
        };
        spares.extend(candidates(scope, false).into_iter().find(is_unused).filter(|_| self.is_planned(seat)));
        placement.rank(scope, &mut spares);
        spares.sort_by_key(|(_, it)| (it.is_quiet(scope.io.now), last_unseating(scope, it)));
        spares.into_iter().map(|(_, member)| member).find(would_do).map(Member::contact)
    }

    /// Logs a seat's next life. From now on the last one has no link, so its news is not taken.
    pub fn vacate(&mut self, scope: &mut Scope, roster: &mut Roster, seat: Seat, next: Contact) {
        roster.layout.workers[seat as usize] = next;
        roster.links.retain(|_, index| *index != seat as usize || Planted::AnySaves.is_on());
        self.vacant.insert(seat, Vacancy::Unplanned);
        self.attempt = None;
        scope.commit(RunChange::Life(seat, next));
        scope.then(OnCommit::Seat);
        self.unlogged += 1;
    }

    /// Sends the new lives their plans, once all can have them. An error says why one can have none.
    pub fn fill(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        roster: &mut Roster,
    ) -> Result<(), String> {
        let (graph, seats) = (placement.graph(), self.vacant.keys().copied());
        let seats = Vec::from_iter(seats.filter(|&seat| !self.is_planned(seat)));
        let is_planning = self.attempt.as_ref().is_some_and(|attempt| !attempt.answer.is_ready());
        if self.unlogged > 0 || seats.is_empty() || is_planning {
            return Ok(());
        }
        let mut found = vec![];
        for &seat in &seats {
            match Whole::of_seat(scope, graph, seat, roster.processes_of(seat).len()) {
                Search::Pending => {}
                Search::Missing(flaw) => return Err(flaw.describe(graph)),
                Search::Found(floors) => found.push(floors),
            }
        }
        if found.len() < seats.len() {
            return Ok(());
        }
        let basis = || Basis::new(scope.job, &found, |sink| seats.contains(&(roster.index_of(sink) as Seat)));
        let (basis, present) = (self.attempt.is_none().then(basis), basis());
        if let Some(basis) = basis {
            let pieces = Vec::from_iter(found.iter().flat_map(|floors| floors.pieces.iter().cloned()));
            let answer = plan_lives(scope, placement, (roster, &roster.layout.workers), &seats, &pieces);
            self.attempt = Some(Attempt::new(scope, placement, basis, answer));
        }
        let Some((answer, attempt)) = Attempt::finish(&mut self.attempt) else { return Ok(()) };
        let mut parts = match answer {
            Ok(parts)
                if attempt.still_fits(
                    scope,
                    placement,
                    &present,
                    seats.iter().map(|&seat| &parts[seat as usize]),
                ) =>
            {
                parts
            }
            Err(why) if attempt.is_of_present(scope, &present) => return Err(why),
            _ => return Ok(()),
        };
        roster.note_windows(graph, &parts);
        // Each removal leaves the lower seats' plans in their places.
        for (&seat, floors) in seats.iter().zip(found).rev() {
            let (link, reserved, mut plan) = parts.swap_remove(seat as usize);
            assert!(plan.life > 0 && !plan.shards.is_empty(), "a life is planned after it is logged");
            floors.restore_in(&mut plan);
            scope.members.add_run(
                link,
                scope.run,
                Share { life: (seat, plan.life), reserved, ..Share::default() },
            );
            scope.io.send(link, Control::Prepare(Box::new(plan)));
            roster.links.insert(link, seat as usize);
            self.vacant.insert(seat, Vacancy::Restoring);
            *self.recent_lives.entry(seat).or_default() += 1;
        }
        Ok(())
    }

    pub fn note_logged(&mut self) {
        self.unlogged -= 1;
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
        let spares = Vec::from_iter(spares(scope, roster).iter().map(|&(link, it)| (link, it.contact())));
        for (link, spare) in spares.into_iter().filter(|&(link, _)| self.warm.0.insert(link)) {
            scope.io.send(link, Control::Warm([&roster.layout.workers[..], &[spare]].concat()));
        }
    }
}

/// A worker that has lost its seat is one again as soon as it has been told to end that life.
pub(super) fn spares<'a>(scope: &'a Scope, roster: &Roster) -> Chosen<'a> {
    let (mut spares, own) = (candidates(scope, false), BTreeSet::from_iter(&roster.layout.workers));
    spares.retain(|(_, it)| !own.contains(&it.contact()) && !it.runs.contains_key(&scope.run));
    spares
}

/// Gives the parts of all the run's workers, of which only those of these seats must fit.
pub(super) fn plan_lives(
    scope: &mut Scope,
    placement: &Placement,
    (roster, workers): (&Roster, &[Contact]),
    seats: &[Seat],
    pieces: &[PieceEntry],
) -> Pending<Result<Parts, String>> {
    let (roster, workers, seats) = (roster.clone(), workers.to_vec(), seats.to_vec());
    placement.ask(scope, pieces, move |scope, placement, pieces| {
        let find = |worker: &Contact| scope.members.find(worker.id);
        let any = find(&workers[seats[0] as usize]).expect("a life ends with its worker");
        // A worker that has gone had no processes, so any other may stand for it.
        let chosen = workers.iter().map(|worker| find(worker).unwrap_or(any)).collect();
        match plan(scope, placement, pieces, &chosen, Terms::Lives(&roster, &seats)) {
            Ok(plans) => Ok(plans.parts),
            Err(Shortage::Lasting(why)) => Err(why),
            Err(_) => unreachable!("only a run that may go anywhere waits"),
        }
    })
}
