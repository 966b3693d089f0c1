//! A run's vacant seats, and filling each with a new life.
//!
//! The life is logged first, so that nothing more is committed for the one before, and its plan has all that was. Its
//! worker then restores the seat's floors. Each life goes as soon as it is ready, and until then the others hold their
//! messages for it.
//!
//! The design is explained in `journal/decisions/lives.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::placement::Slot;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::ledger::{Cause, EventKind, RunChange};
use kahn_protocol::lives::{Epoch, Seat};
use kahn_protocol::load::Load;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::time::{Time, milliseconds};
use kahn_protocol::usage::Usage;

use super::attempt::{Attempt, Basis};
use super::candidates::{Chosen, candidates, last_unseating};
use super::floors::{Search, Whole};
use super::frontier::Frontier;
use super::lodging::busy_hosts;
use super::placement::Placement;
use super::planning::{Shortage, Terms, plan};
use super::room;
use super::roster::{Post, Roster};
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::log::OnCommit;
use crate::leader::members::{Member, Share};
use crate::leader::scope::Scope;

/// A seat that loses more workers than this between two checkpoints is no better off for them.
const MOST_LIVES: u32 = 2;
/// Each try goes over all the processes, and workers are much alike.
const MOST_BUSY_TRIED: usize = 16;

pub(super) type Parts = Vec<(Link, u64, WorkerPlan)>;

/// A seat's next worker, and the post of the copy there that takes over, if one does.
pub(super) type Heir = (Contact, Option<Post>);

#[derive(Default)]
struct Vacancy {
    /// How many of its lives are on their way into the log.
    unlogged: usize,
    /// A life has no plan until it is logged, and the seat's floors are sealed.
    is_planned: bool,
    /// Set if the seat only moves: from which worker, why, and since when.
    moved: Option<(Contact, Cause, Time)>,
}

#[derive(Default)]
pub(super) struct Seats {
    vacant: BTreeMap<Seat, Vacancy>,
    /// The plans of some lives that have none, and their seats.
    attempt: Option<Attempt<Result<Parts, String>>>,
    attempted: Vec<Seat>,
    /// The life that each seat had before its present one.
    former: BTreeMap<Seat, Post>,
    /// How many new lives each has been sent since the last checkpoint, but for moves.
    recent_lives: BTreeMap<Seat, u32>,
    /// Those in which a process has ended since then. Their floors may be of no use until its writers have passed that.
    with_endings: BTreeSet<Seat>,
    /// By shard, as in its last [`Load`].
    unserved: BTreeMap<Slot, BTreeSet<Seat>>,
    /// The spares that are connected to the present lives, and the members' count of changes when it last looked.
    warm: (BTreeSet<Link>, u64),
}

impl Seats {
    /// For an adopted run, in which some lives may have their plans and not have started.
    pub fn adopted(roster: &Roster) -> Self {
        let restoring = roster.posts.iter().filter(|(_, post)| !post.is_briefed);
        let vacant = restoring.map(|(&seat, _)| (seat, Vacancy { is_planned: true, ..Vacancy::default() }));
        Self { vacant: vacant.collect(), ..Self::default() }
    }

    pub fn are_full(&self) -> bool {
        self.vacant.is_empty()
    }

    pub fn vacant(&self) -> impl Iterator<Item = Seat> {
        self.vacant.keys().copied()
    }

    pub fn is_vacant(&self, seat: Seat) -> bool {
        self.vacant.contains_key(&seat)
    }

    /// How many lives are on their way into the log.
    pub fn unlogged(&self) -> usize {
        self.vacant.values().map(|vacancy| vacancy.unlogged).sum()
    }

    /// Whether any is vacant for more than a move.
    pub fn awaits_any(&self) -> bool {
        self.vacant.values().any(|vacancy| vacancy.moved.is_none())
    }

    /// The seat that this life of a worker's had until the present one.
    pub fn replaced(&self, link: Link, life: Epoch) -> Option<Seat> {
        self.former.iter().find(|(_, post)| (post.link, post.life) == (link, life)).map(|(&seat, _)| seat)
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
    pub fn is_safe_to_move(&self, roster: &Roster, seat: Seat) -> bool {
        !self.with_endings.contains(&seat)
            && self.unserved.len() == roster.shards.len()
            && !self.unserved.values().any(|seats| seats.contains(&seat))
    }

    /// Whether a seat's worker has had its plan, so that its death may be the doing of a process.
    pub fn is_planned(&self, seat: Seat) -> bool {
        self.vacant.get(&seat).is_none_or(|vacancy| vacancy.is_planned)
    }

    /// The best worker for the next life of a seat that must leave its own, unless that could not start or would not help.
    pub fn host_for(
        &self,
        scope: &Scope,
        placement: &Placement,
        (roster, usage): (&Roster, &BTreeMap<Seat, Usage>),
        seat: Seat,
    ) -> Option<Contact> {
        if self.recent_lives.get(&seat) >= Some(&MOST_LIVES) || !has_floors(scope, roster, seat, None) {
            return None;
        }
        let mut hosts = spares(scope, roster);
        // The last leader logged a life for this worker, and never sent it a plan.
        let is_unused = |(_, it): &(Link, &Member)| {
            it.contact() == roster.worker(seat) && it.shares(scope.run).all(|share| share.seat != seat)
        };
        hosts.extend(candidates(scope, false).into_iter().find(is_unused).filter(|_| self.is_planned(seat)));
        placement.rank(scope, &mut hosts);
        hosts.sort_by_key(|(_, it)| (it.is_quiet(scope.io.now), last_unseating(scope, it)));
        let busy = std::iter::once_with(|| busy_hosts(scope, roster, usage, seat)).flatten();
        let mut hosts = hosts.into_iter().chain(busy.take(MOST_BUSY_TRIED)).map(|(_, member)| member);
        hosts.find(|host| has_room_for(scope, placement, roster, seat, host)).map(Member::contact)
    }

    /// Logs a seat's next life. From now on the last one has no post, so its news is not taken.
    pub fn vacate(
        &mut self,
        scope: &mut Scope,
        roster: &mut Roster,
        seat: Seat,
        (next, copy): Heir,
        moved_for: Option<Cause>,
    ) {
        let last = std::mem::replace(&mut roster.layout.workers[seat as usize], next);
        self.former.extend(roster.posts.remove_entry(&seat));
        let vacancy = self.vacant.entry(seat).or_default();
        let moved = moved_for.map(|cause| (last, cause, scope.io.now));
        *vacancy = Vacancy { unlogged: vacancy.unlogged + 1, is_planned: copy.is_some(), moved };
        roster.posts.extend(copy.map(|post| (seat, post)));
        self.attempt.take_if(|_| self.attempted.contains(&seat));
        scope.commit(
            copy.map_or(RunChange::Life(seat, next), |copy| RunChange::Takeover(seat, next, copy.life)),
        );
        scope.then(OnCommit::Seat(seat));
    }

    /// Sends their plans to the new lives that can have them. An error says why one can have none.
    pub fn fill(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        roster: &mut Roster,
        frontier: &mut Frontier,
    ) -> Result<(), String> {
        if self.attempt.as_ref().is_some_and(|attempt| !attempt.answer.is_ready()) {
            return Ok(());
        }
        let (graph, is_fresh) = (placement.graph(), self.attempt.is_none());
        let (mut seats, mut found, mut hosts) = (vec![], vec![], BTreeSet::new());
        for (&seat, _) in self.vacant.iter().filter(|(_, it)| !it.is_planned && it.unlogged == 0) {
            match Whole::of_seat(scope, graph, seat, roster.processes_of(seat).len()) {
                Search::Missing(flaw) => return Err(flaw.describe(graph)),
                // A worker's next guest is planned with the memory that this one leaves.
                Search::Found(floors)
                    if (is_fresh || self.attempted.contains(&seat)) && hosts.insert(roster.worker(seat)) =>
                {
                    seats.push(seat);
                    found.push(floors);
                }
                Search::Found(_) | Search::Pending => {}
            }
        }
        let basis = || Basis::new(scope.job, &found, |sink| seats.contains(&(roster.index_of(sink) as Seat)));
        let (basis, present) = ((is_fresh && !seats.is_empty()).then(basis), basis());
        if let Some(basis) = basis {
            let pieces = Vec::from_iter(found.iter().flat_map(|floors| floors.pieces.iter().cloned()));
            let answer = plan_lives(scope, placement, (roster, &roster.layout.workers), &seats, &pieces);
            (self.attempt, self.attempted) =
                (Some(Attempt::new(scope, placement, basis, answer)), seats.clone());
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
            frontier.keep_input(&floors.fed);
            scope.members.add_run(link, plan.tenure(), Share { seat, reserved, ..Share::default() });
            roster.posts.insert(seat, Post { link, life: plan.life, is_briefed: false });
            scope.io.send(link, Control::Prepare(Box::new(plan)));
            let vacancy = self.vacant.get_mut(&seat).expect("only vacant seats are planned");
            vacancy.is_planned = true;
            *self.recent_lives.entry(seat).or_default() += u32::from(vacancy.moved.is_none());
        }
        Ok(())
    }

    pub fn note_logged(&mut self, seat: Seat) {
        self.vacant.get_mut(&seat).expect("a life is logged before it is ready").unlogged -= 1;
    }

    /// Logs the event of a move. Returns whether the seat was vacant for more than that.
    pub fn note_ready(&mut self, scope: &mut Scope, roster: &mut Roster, seat: Seat) -> bool {
        roster.posts.entry(seat).and_modify(|post| post.is_briefed = true);
        self.warm = Default::default();
        let Some((last, cause, since)) = self.vacant.remove(&seat).and_then(|it| it.moved) else {
            return true;
        };
        let replaced = [(last.address.to_string(), roster.worker(seat).address.to_string())].into();
        scope.record(EventKind::Move { replaced, paused_ms: milliseconds(scope.io.now - since), cause });
        false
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
    spares.retain(|(_, it)| !own.contains(&it.contact()) && !it.has_run(scope.run));
    spares
}

/// Whether some worker holds a floor for each of a seat's shards, or else whether this life itself does. A keeper's
/// copy may have been emptied since it was reported.
pub(super) fn has_floors(scope: &Scope, roster: &Roster, seat: Seat, life: Option<Epoch>) -> bool {
    let floors = scope.members.iter().flat_map(|(_, member)| &member.floors);
    let floors = floors.filter(|(id, held)| {
        (id.run, id.slot.worker) == (scope.run, seat)
            && life.is_none_or(|life| id.life == life && !held.is_copy)
            && !held.processes.is_empty()
    });
    let held = BTreeSet::from_iter(floors.map(|(id, _)| id.slot));
    roster.shards_of(seat).all(|shard| held.contains(shard))
}

/// Whether a worker has the threads and the memory for a seat, beside those that it has.
pub(super) fn has_room_for(
    scope: &Scope,
    placement: &Placement,
    roster: &Roster,
    seat: Seat,
    host: &Member,
) -> bool {
    let mut next = roster.layout.clone();
    next.workers[seat as usize] = host.contact();
    roster.shards_of(seat).all(|slot| slot.thread < host.profile.threads)
        && room::has_room(scope, placement, &roster.layout, &next)
}

/// Gives the parts of all the run's workers, of which only those of these seats must fit.
pub(super) fn plan_lives(
    scope: &mut Scope,
    placement: &Placement,
    (roster, workers): (&Roster, &[Contact]),
    seats: &[Seat],
    pieces: &[PieceEntry],
) -> Pending<Result<Parts, String>> {
    let (mut roster, workers, seats) = (roster.clone(), workers.to_vec(), seats.to_vec());
    roster.layout.workers.clone_from(&workers);
    placement.ask(scope, pieces, move |scope, placement, pieces| {
        let find = |worker: &Contact| scope.members.find(worker.id);
        let any = find(&workers[seats[0] as usize]).ok_or("its worker has gone")?;
        // A worker that has gone had no processes, so any other may stand for it.
        let chosen = workers.iter().map(|worker| find(worker).unwrap_or(any)).collect();
        match plan(scope, placement, pieces, &chosen, Terms::Lives(&roster, &seats)) {
            Ok(plans) => Ok(plans.parts),
            Err(Shortage::Lasting(why)) => Err(why),
            Err(_) => unreachable!("only a run that may go anywhere waits"),
        }
    })
}
