//! What is known of a job's needs, and which workers a run gets by that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_network::placement::{Host, station_of};
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::plan::Contact;

use super::candidates::{Chosen, Promised, contacts, last_unseating, memory_of, run_bytes};
use super::costs::{Costs, SLOW};
use super::loading::Loaded;
use super::order::Order;
use super::queued::Queued;
use super::roster::Layout;
use super::speeds;
use super::states::States;
use crate::io::Link;
use crate::leader::beside::{Pending, Turn};
use crate::leader::members::Member;
use crate::leader::scope::Scope;
use crate::plan::Planner;

/// Leading so many takes about as much as a seat does, so the leader's worker counts as half a worker.
pub(super) const BUSY_LEADER_SEATS: usize = 100;

/// What an earlier run has shown that the job lacks.
#[derive(Clone, Default)]
pub(super) enum Lack {
    #[default]
    None,
    /// It ran out of memory on this many workers with this budget together, after losing some, in this way.
    Workers(usize, u64, String),
    /// It ran out of memory on these workers, because other jobs held it. It waits for its turn on them.
    Turn(Vec<Contact>),
    /// Other jobs have taken more of these workers' memory than was set aside for them.
    Room(Vec<Contact>),
}

#[derive(Clone)]
pub(super) struct Placement {
    /// Tasks share it.
    pub loaded: Arc<Loaded>,
    turn: Turn,
    /// Whether it reads antennas that workers listen to.
    pub has_antennas: bool,
    pub costs: Costs,
    pub queued: Queued,
    pub states: States,
    /// Where the last run's processes were, and where a move means to put them.
    pub last: Option<Layout>,
    pub wish: Option<Layout>,
    pub lack: Lack,
    pub order: Order,
    /// Whether its runs try every firing twice.
    pub is_audit: bool,
    /// The sinks that its runs set apart.
    pub apart: BTreeSet<ProcessId>,
}

impl Placement {
    pub fn new(loaded: Loaded) -> Self {
        let costs = Costs::new(&loaded.graph);
        let has_antennas = loaded.graph.processes.iter().any(|process| station_of(process).is_some());
        let (queued, states, last, wish, lack, order, is_audit, apart, turn) = Default::default();
        let loaded = Arc::new(loaded);
        Self { loaded, turn, has_antennas, costs, queued, states, last, wish, lack, order, is_audit, apart }
    }

    pub fn is_large(&self, scope: &Scope) -> bool {
        self.graph().processes.len() + self.graph().channels.len() > scope.own.most_at_once
    }

    /// Whatever places or plans the job goes through this, so that a large one does not hold the leader up.
    pub fn ask<T: Send + 'static>(
        &self,
        scope: &mut Scope,
        pieces: &[PieceEntry],
        work: impl FnOnce(&Scope, &Self, &[PieceEntry]) -> T + Send + 'static,
    ) -> Pending<T> {
        if !self.is_large(scope) {
            return Pending::ready(work(scope, self, pieces));
        }
        let (copy, pieces) = (self.clone(), pieces.to_vec());
        Pending::beside(scope, self.turn.clone(), move |scope| work(scope, &copy, &pieces))
    }

    pub fn graph(&self) -> &Graph {
        &self.loaded.graph
    }

    pub fn classes(&self) -> &[u32] {
        &self.loaded.classes
    }

    pub fn note_checkpoint(&mut self, pieces: &[PieceEntry]) {
        self.states.note_checkpoint(&self.loaded.graph, pieces);
    }

    /// From now on, only the room that this worker reports counts while it has other runs.
    pub fn note_full(&mut self, worker: Contact) {
        match &mut self.lack {
            Lack::Room(full) if full.contains(&worker) => {}
            Lack::Room(full) => full.push(worker),
            lack => *lack = Lack::Room(vec![worker]),
        }
    }

    /// Puts the best workers first: those that it had, then the least loaded and the fastest.
    /// Listeners come first for a job that reads antennas, and after the others for any other. The
    /// leader and its standby come after those, and spares that have lost a seat or proved slow come last.
    pub fn rank(&self, scope: &Scope, chosen: &mut Chosen) {
        let (_, index) = self.last_places(scope);
        let speeds = self.hosts(scope, chosen).into_iter().map(|host| Reverse(host.speed.to_bits()));
        let speeds: BTreeMap<Link, _> = chosen.iter().map(|&(link, _)| link).zip(speeds).collect();
        let standby = scope.members.standby();
        chosen.sort_by_cached_key(|&(link, member)| {
            let load = member.other_runs(scope.run).count();
            let is_slow =
                self.costs.is_slow(member.contact().id, scope.io.now) || member.expected_speed() < SLOW;
            let is_unsuited = member.profile.listening.stations.is_empty() == self.has_antennas;
            (
                index(member),
                is_slow,
                last_unseating(scope, member),
                is_unsuited,
                load,
                link == Link::Own,
                standby == Some(member.contact()),
                speeds[&link],
            )
        });
    }

    /// How many workers it last had, and each one's index among those.
    fn last_places(&self, scope: &Scope) -> (usize, impl Fn(&Member) -> usize + use<>) {
        let before = self.last.as_ref().map_or(&scope.job.workers, |last| &last.workers);
        let before: BTreeMap<Contact, usize> = before.iter().copied().zip(0..).collect();
        (before.len(), move |member| before.get(&member.contact()).copied().unwrap_or(usize::MAX))
    }

    /// Of these, the workers that a run would get now.
    pub fn choose<'a>(&self, scope: &Scope, mut chosen: Chosen<'a>) -> Chosen<'a> {
        let (before, index) = self.last_places(scope);
        self.rank(scope, &mut chosen);
        chosen.truncate(scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize));
        // The last fill the places of those that have gone, so that the others keep theirs.
        for at in 0..chosen.len().min(before) {
            if index(chosen[at].1) != at {
                chosen[at..].rotate_right(1);
            }
        }
        chosen
    }

    /// What a worker has for the job's reservations.
    pub fn memory_on(&self, scope: &Scope, link: Link, member: &Member) -> u64 {
        let leading = if link == Link::Own { scope.members.leading_bytes() } else { 0 };
        let taken = member.other_runs(scope.run).map(|share| share.reserved).sum::<u64>() + leading;
        let mut memory = member.profile.memory.saturating_sub(taken);
        let is_full = matches!(&self.lack, Lack::Room(full) if full.contains(&member.contact()));
        if is_full && member.other_runs(scope.run).next().is_some() {
            let own: u64 = member.shares(scope.run).map(|share| share.reserved).sum();
            memory = memory.min(member.status.room + own);
        }
        memory.saturating_sub(run_bytes(scope, member))
    }

    pub fn hosts(&self, scope: &Scope, chosen: &Chosen) -> Vec<Host> {
        let shared_disk = scope.members.shared_disks(false);
        let host = |(&(link, member), speed): (&(Link, &Member), f64)| {
            let memory = self.memory_on(scope, link, member);
            let is_busy = link == Link::Own && chosen.len() >= BUSY_LEADER_SEATS;
            let speed = if is_busy { speed / 2.0 } else { speed };
            self.costs.host(
                member.contact().id,
                Host {
                    listening: member.profile.listening.clone(),
                    disk: member.status.disk_room,
                    shared_disk: shared_disk(member),
                    ..Host::new(member.profile.threads, memory, speed)
                },
                scope.io.now,
            )
        };
        chosen.iter().zip(speeds::expected(self.graph(), chosen)).map(host).collect()
    }

    /// Of these, the workers that a run would get if only their memory counted.
    pub fn roomiest<'a>(&self, scope: &Scope, mut candidates: Chosen<'a>, promised: &Promised) -> Chosen<'a> {
        let free = |(link, member): &(Link, &Member)| {
            let taken: u64 = member.other_runs(scope.run).map(|share| share.reserved).sum();
            member.profile.memory.saturating_sub(taken + promised.get(link).unwrap_or(&0))
        };
        let wanted = scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize);
        candidates.sort_by_cached_key(|candidate| Reverse(free(candidate)));
        // Those that tie with the last stay, for the usual choice among them.
        let least = candidates.get(wanted.saturating_sub(1)).map_or(0, free);
        let (mut larger, mut tied): (Chosen, Chosen) =
            candidates.into_iter().partition(|candidate| free(candidate) > least);
        tied.retain(|candidate| free(candidate) == least);
        larger.extend(self.choose(scope, tied).into_iter().take(wanted - larger.len()));
        self.choose(scope, larger)
    }

    /// Says what it lacked, if these have no more to offer than the workers on which the job ran out of memory.
    pub fn known_lack(&self, scope: &Scope, chosen: &Chosen) -> Option<String> {
        let Lack::Workers(workers, memory, why) = &self.lack else { return None };
        (chosen.len() <= *workers && memory_of(scope, &contacts(chosen)) <= *memory).then(|| why.clone())
    }

    pub fn planner<'a>(
        &'a self,
        scope: &'a Scope,
        workers: &'a [Contact],
        hosts: &'a [Host],
        pieces: &'a [PieceEntry],
    ) -> Planner<'a> {
        let Loaded { graph, classes, stages, .. } = &*self.loaded;
        Planner {
            job: scope.job,
            graph,
            classes,
            stages,
            pieces,
            workers,
            hosts,
            bound: &[],
            has_disks: scope.members.iter().any(|(_, member)| member.profile.set_aside > 0),
            audit: self.is_audit,
            apart: &self.apart,
            may_overdraw: false,
            grows_largest: self.order.grows_largest,
        }
    }
}
