//! Seeing that each seat of a run has a keeper, and that no floor outlasts its use.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::directive::Directive;
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::RunChange;
use kahn_protocol::limits::FLOOR_PERIOD;
use kahn_protocol::lives::{Epoch, Seat};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Time;
use kahn_retry::Whereabouts;

use super::choice::choose_keepers;
use crate::leader::job::roster::Roster;
use crate::leader::scope::Scope;

#[derive(Default)]
pub(in crate::leader::job) struct Keepers {
    /// The keeper of all the seats of each of the run's workers.
    chosen: BTreeMap<Contact, Contact>,
    /// What each life has been told.
    told: BTreeMap<(Seat, Epoch), Option<Contact>>,
    /// The keepers that some had before, until the next has their floors and the log says so.
    former: BTreeMap<(Seat, Epoch), Contact>,
    /// The keepers of the lives whose ends are on their way into the log.
    ending: BTreeMap<(Seat, Epoch), Contact>,
    /// The members' count of changes, when it last looked.
    seen: u64,
    /// When floors were last ordered to rise, and the seats that have yet to say that they have.
    raised_at: Option<Time>,
    rising: BTreeSet<Seat>,
}

impl Keepers {
    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster) {
        let has_new_lives =
            !roster.briefed().map(|(seat, post)| (seat, post.life)).eq(self.told.keys().copied());
        if std::mem::replace(&mut self.seen, scope.members.changes) != self.seen || has_new_lives {
            if has_new_lives {
                self.rising.clear();
            }
            self.appoint(scope, roster);
            self.drop_former_copies(scope);
            drop_replaced(scope, roster);
        }
    }

    pub fn keeper_of(&self, seat: Seat, life: Epoch) -> Option<Contact> {
        *self.told.get(&(seat, life))?
    }

    fn appoint(&mut self, scope: &mut Scope, roster: &Roster) {
        let (workers, members) = (&roster.layout.workers, || scope.members.iter().map(|(_, member)| member));
        let own = BTreeSet::from_iter(workers);
        let fit = members().filter(|member| !member.status.is_leaving && member.profile.can_run(scope.job));
        // One that has lost its seat for silence is still a member for a while.
        let fit = fit.filter(|member| own.contains(&member.contact()) || !member.is_quiet(scope.io.now));
        let candidates = fit.map(|member| (member.contact(), own.contains(&member.contact()))).collect();
        let keepers = &mut self.chosen;
        // An earlier leader's choice shows in the copies.
        for member in members().filter(|_| self.told.is_empty()) {
            let copies = member.floors.iter().filter(|(id, held)| held.is_copy && is_current(scope, id));
            keepers.extend(copies.map(|(id, _)| (workers[id.slot.worker as usize], member.contact())));
        }
        // A seat may have come to its keeper.
        keepers.retain(|worker, keeper| worker != keeper);
        let seats =
            Vec::from_iter(BTreeSet::from_iter(roster.shards.iter().map(|slot| roster.worker(slot.worker))));
        let whereabouts = |worker: Contact| {
            let member = scope.members.find(worker.id);
            member.map_or(Whereabouts::new(worker.address, None), |(_, member)| member.whereabouts())
        };
        choose_keepers(keepers, &seats, &candidates, whereabouts);
        let before = std::mem::take(&mut self.told);
        for (seat, post) in roster.briefed() {
            let keeper = keepers.get(&roster.worker(seat)).copied();
            self.told.insert((seat, post.life), keeper);
            if before.get(&(seat, post.life)) != Some(&keeper) {
                roster.tell(scope.io, seat, Directive::Keeper(keeper));
                if let Some(&Some(former)) = before.get(&(seat, post.life)) {
                    self.former.entry((seat, post.life)).or_insert(former);
                }
            }
        }
    }

    /// Once a seat's keeper has a floor, any other copy falls behind what is released. The seat's own word may not
    /// reach its former keeper, nor this leader's, so the log tells the next.
    fn drop_former_copies(&mut self, scope: &mut Scope) {
        let mut kept = BTreeMap::new();
        for (_, member) in scope.members.iter() {
            let keeper = member.contact();
            let is_ward = |id: &FloorId| self.told.get(&(id.slot.worker, id.life)) == Some(&Some(keeper));
            let wards = member.floors.keys().filter(|id| is_current(scope, id) && is_ward(id));
            kept.extend(wards.map(|&id| (id, keeper)));
        }
        self.former.retain(|life, _| self.told.contains_key(life));
        for (id, &keeper) in &kept {
            if let Some(former) = self.former.remove(&(id.slot.worker, id.life)).filter(|&it| it != keeper) {
                scope.commit(RunChange::FormerKeeper(id.slot.worker, id.life, former.id));
            }
        }
        scope.members.drop_floors(scope.io, |id, holder| {
            holder.zip(kept.get(id)).is_some_and(|(holder, &keeper)| holder != keeper)
        });
    }

    pub fn note_ending(&mut self, seat: Seat, life: Epoch) {
        self.ending.extend(self.keeper_of(seat, life).map(|keeper| ((seat, life), keeper)));
    }

    /// A keeper may have floors of a life that has ended, and not have said so yet. Those of the life before would then lack
    /// tokens, so it is taken to have them until it denies that.
    pub fn note_logged(&mut self, scope: &mut Scope, roster: &Roster) {
        let ended = self.ending.extract_if(.., |&(seat, life), _| life != scope.job.lives.of(seat));
        for ((seat, life), keeper) in ended.filter(|&((_, life), _)| life > 0) {
            for &slot in roster.shards_of(seat) {
                scope.members.expect_floor(keeper, FloorId { run: scope.run, slot, life });
            }
        }
    }

    /// A move waits for fresh floors.
    pub fn urge(&mut self, scope: &mut Scope, roster: &Roster) {
        let now = scope.io.now;
        if self.rising.is_empty() && self.raised_at.is_none_or(|at| now >= at + FLOOR_PERIOD) {
            (self.raised_at, self.rising) = (Some(now), roster.briefed().map(|(seat, _)| seat).collect());
            roster.direct(scope.io, &Directive::RaiseFloors);
        }
    }

    /// Once every worker has raised its floors, returns when they were ordered to.
    pub fn note_raised(&mut self, seat: Seat) -> Option<Time> {
        self.raised_at.filter(|_| self.rising.remove(&seat) && self.rising.is_empty())
    }
}

fn is_current(scope: &Scope, id: &FloorId) -> bool {
    (id.run, id.life) == (scope.run, scope.job.lives.of(id.slot.worker))
}

/// The floors of an earlier life or run stay until keepers have those that follow them.
fn drop_replaced(scope: &mut Scope, roster: &Roster) {
    let floors = scope.members.iter().flat_map(|(_, member)| &member.floors);
    let kept = floors.filter(|(id, held)| held.is_copy && is_current(scope, id));
    let kept = BTreeMap::from_iter(kept.map(|(id, _)| (id.slot, id.life)));
    scope.members.drop_floors(scope.io, |id, _| id.run == scope.run && kept.get(&id.slot) > Some(&id.life));
    if kept.len() == roster.shards.len() {
        tracing::debug!("every floor of {} is kept", scope.name);
        for (&run, _) in scope.job.floors.range(..scope.run) {
            scope.commit(RunChange::DropFloors(run));
        }
        // A worker that is away may come back with one.
        if scope.job.floors.get(&scope.run).is_some_and(|least| *least != scope.job.lives) {
            scope.commit(RunChange::DropEarlierLives(scope.job.lives.epoch()));
        }
    }
}
