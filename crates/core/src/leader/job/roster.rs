//! Who runs what in a run.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::{Epoch, Seat, Tenure};
use kahn_protocol::plan::{Contact, WorkerPlan};
use serde::{Deserialize, Serialize};

use super::candidates::candidates;
use crate::io::{Io, Link};
use crate::leader::scope::Scope;
use crate::plan::windows;

/// The worker of each seat, and each process's slot among those. It is stored after a merged manifest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Layout {
    /// One that has guests is here more than once.
    pub workers: Vec<Contact>,
    pub slots: Vec<Slot>,
}

impl Layout {
    pub fn distinct_workers(&self) -> BTreeSet<Contact> {
        self.workers.iter().copied().collect()
    }

    /// By process: whether it is on one of these workers.
    pub fn is_on(&self, workers: &[Contact]) -> Vec<bool> {
        self.slots.iter().map(|slot| workers.contains(&self.workers[slot.worker as usize])).collect()
    }

    /// By worker: the weight of the tokens that it would restore from these pieces.
    pub fn restored_weights(&self, pieces: &[PieceEntry]) -> Vec<u64> {
        let mut restored = vec![0; self.workers.len()];
        for (piece, tokens) in pieces.iter().filter_map(|piece| Some((piece, piece.tokens.as_ref()?))) {
            restored[self.slots[piece.process as usize].worker as usize] += tokens.weight;
        }
        restored
    }

    /// For a new run, in which each worker has one seat. A spare takes the place of a guest's host, and of a worker that has
    /// no processes and is lost. If there is none, the guest joins its host's seat, and the other is left out.
    pub fn for_new_run(&self, scope: &Scope) -> Self {
        let live = BTreeSet::from_iter(candidates(scope, true).iter().map(|(_, member)| member.contact()));
        let (own, busy) =
            (self.distinct_workers(), BTreeSet::from_iter(self.slots.iter().map(|slot| slot.worker)));
        let (mut spares, mut workers, mut indexes) = (live.difference(&own), vec![], vec![]);
        let mut firsts = BTreeMap::new();
        for (index, worker) in (0..).zip(&self.workers) {
            let (next, first) = (workers.len() as u32, firsts.get(worker).copied());
            let stays = first.is_none() && (busy.contains(&index) || live.contains(worker));
            let taken = if stays { Some(worker) } else { spares.next() };
            firsts.extend(stays.then_some((worker, next)));
            indexes.push(first.filter(|_| taken.is_none()).unwrap_or(next));
            workers.extend(taken);
        }
        let slots = self.slots.iter().map(|&slot| Slot { worker: indexes[slot.worker as usize], ..slot });
        Self { workers, slots: slots.collect() }
    }
}

/// Where a seat's life is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Post {
    pub link: Link,
    pub life: Epoch,
    /// A new life is told nothing until it is ready, and then all at once.
    pub is_briefed: bool,
}

#[derive(Clone)]
pub(super) struct Roster {
    run: RunId,
    pub layout: Layout,
    /// For the seats that have processes. A new life has none until it has its plan.
    pub posts: BTreeMap<Seat, Post>,
    pub shards: BTreeSet<Slot>,
    /// By channel, as they were planned. A new leader has none until it has planned a life.
    pub windows: Vec<u64>,
}

impl Roster {
    pub fn new(run: RunId, layout: Layout, posts: BTreeMap<Seat, Post>) -> Self {
        let busy = BTreeSet::from_iter(layout.slots.iter().map(|slot| slot.worker));
        assert!(posts.keys().all(|seat| busy.contains(seat)), "only a seat that has processes has a post");
        Self { run, shards: layout.slots.iter().copied().collect(), layout, posts, windows: vec![] }
    }

    /// Takes the windows from the plans of the whole run, unless it has them.
    pub fn note_windows(&mut self, graph: &Graph, parts: &[(Link, u64, WorkerPlan)]) {
        if self.windows.is_empty() {
            self.windows = windows(graph.channels.len(), parts.iter().map(|(.., plan)| plan));
        }
    }

    pub fn worker(&self, seat: Seat) -> Contact {
        self.layout.workers[seat as usize]
    }

    /// The seat that this life of a worker's has, unless it has been replaced.
    pub fn seat_of(&self, link: Link, life: Epoch) -> Option<Seat> {
        self.posts.iter().find(|(_, post)| (post.link, post.life) == (link, life)).map(|(&seat, _)| seat)
    }

    /// A worker's seats that have processes.
    pub fn seats_of(&self, worker: Contact) -> Vec<Seat> {
        let seats = (0..).zip(&self.layout.workers).filter(|(_, own)| **own == worker).map(|(seat, _)| seat);
        seats.filter(|&seat| self.shards_of(seat).next().is_some()).collect()
    }

    /// The workers that wait for this run to let them go.
    pub fn leavers(&self, scope: &Scope) -> impl Iterator<Item = Contact> {
        let leaving = scope.members.iter().filter(|(_, member)| member.status.is_leaving);
        let seated = leaving.filter(|(link, _)| self.posts.values().any(|post| post.link == *link));
        seated.map(|(_, member)| member.contact())
    }

    pub fn leaver(&self, scope: &Scope) -> Option<Contact> {
        self.leavers(scope).next()
    }

    /// The seats whose lives take directives.
    pub fn briefed(&self) -> impl Iterator<Item = (Seat, Post)> {
        self.posts.iter().filter(|(_, post)| post.is_briefed).map(|(&seat, &post)| (seat, post))
    }

    pub fn shards_of(&self, worker: Seat) -> impl Iterator<Item = &Slot> {
        self.shards.range(Slot { worker, thread: 0 }..=Slot { worker, thread: u32::MAX })
    }

    pub fn processes_of(&self, seat: Seat) -> Vec<ProcessId> {
        (0..).zip(&self.layout.slots).filter(|(_, slot)| slot.worker == seat).map(|(id, _)| id).collect()
    }

    /// How many shards each of the [`briefed`](Self::briefed) has.
    pub fn shards_by_seat(&self) -> BTreeMap<Seat, usize> {
        self.briefed().map(|(seat, _)| (seat, self.shards_of(seat).count())).collect()
    }

    pub fn index_of(&self, process: ProcessId) -> usize {
        self.layout.slots[process as usize].worker as usize
    }

    pub fn host_of(&self, process: ProcessId) -> Contact {
        self.layout.workers[self.index_of(process)]
    }

    pub fn direct(&self, io: &mut Io, directive: &Directive) {
        self.direct_each(io, |_| Some(directive.clone()));
    }

    /// Sends each seat a directive of its own.
    pub fn direct_each(&self, io: &mut Io, mut directive: impl FnMut(usize) -> Option<Directive>) {
        for (seat, _) in self.briefed() {
            directive(seat as usize).into_iter().for_each(|directive| self.tell(io, seat, directive));
        }
    }

    pub fn tell(&self, io: &mut Io, seat: Seat, directive: Directive) {
        let Post { link, life, .. } = self.posts[&seat];
        io.send(link, Control::Direct(Tenure { run: self.run, life }, directive));
    }
}
